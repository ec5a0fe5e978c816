//! The root's part in an upgrade: it has a [level](holdfast_wire::levels) written once nobody is left who could not read it.

use holdfast_wire::view::orders::Step;
use holdfast_wire::view::{Change, View};

use super::supervisor::Supervisor;
use crate::host::Host;

pub(super) fn next_change(view: &View, supervisor: &Supervisor, cx: &Host) -> Option<Change> {
    let oldest = cx.shared.config.levels.oldest;
    // The whole cluster was stopped, and has skipped a release.
    if view.level.required < oldest {
        return Some(Change::Ordered(view.order(vec![Step::Require(oldest)])));
    }
    // A node that has noted the order has no link to an older release, and none can open its directory.
    let is_due = view.level.written < view.level.required
        && view.node_ids().all(|node| supervisor.has_noted(node, view.ordered_at));
    is_due.then_some(Change::Raised(view.level.required))
}
