//! Followers that chase the writes by copies.
//!
//! Writes can outrun a follower in two ways. The copy's stream gathers too many patches, or the entries that follow the copy are
//! trimmed before it has taken them. Either wastes the copy, and the next would fare no better. So the leader counts those, and holds
//! its writers back, harder each time, until the follower has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::identity::Incarnation;
use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;

use crate::host::Host;
use crate::replica::core::Core;
use crate::replica::election::Election;

#[derive(Debug)]
struct Chase {
    incarnation: Incarnation,
    outruns: u32,
    stage: Stage,
    /// The follower is forgotten then, unless it has got on.
    until: Now,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    AwaitsCopy,
    Copying,
    /// It has its copy, and the entries up to this index.
    Copied(u64),
}

#[derive(Debug, Default)]
pub(super) struct Chases(BTreeMap<NodeId, Chase>);

impl Chases {
    pub fn note_begun(&mut self, follower: NodeId, core: &Core) {
        let incarnation = core.last_heard(follower);
        let new = Chase { incarnation, outruns: 0, stage: Stage::Copying, until: Now::ZERO };
        let chase = self.0.entry(follower).or_insert(new);
        if let Stage::Copied(_) = std::mem::replace(&mut chase.stage, Stage::Copying) {
            chase.note_outrun(follower, core);
        }
    }

    pub fn note_outrun(&mut self, follower: NodeId, core: &Core) {
        self.0.entry(follower).and_modify(|chase| chase.note_outrun(follower, core));
    }

    /// The follower may have to load the copy from its file, which takes no longer than it `took` to send.
    pub fn note_copied<S>(&mut self, follower: NodeId, index: u64, took: Duration, cx: &Host<S>) {
        self.0.entry(follower).and_modify(|chase| {
            chase.stage = Stage::Copied(index);
            chase.until = cx.clock.now + took + cx.timers.give_up;
        });
    }

    /// Forgets those that have caught up, and those that stand still for another reason than the writes.
    pub fn review<S>(
        &mut self,
        core: &Core,
        election: &Election,
        is_copying: impl Fn(NodeId) -> bool,
        cx: &Host<S>,
    ) {
        self.0.retain(|&follower, chase| {
            let matched = core.raft.matched(follower).unwrap_or(0);
            match chase.stage {
                Stage::Copying => {
                    chase.until = cx.clock.now + cx.timers.give_up;
                    if !is_copying(follower) {
                        chase.stage = Stage::AwaitsCopy;
                    }
                }
                _ if election.is_ready(core, follower, cx) => return false,
                Stage::Copied(index) if matched > index && !election.is_in_step(core, follower, cx) => {
                    chase.stage = Stage::Copied(matched);
                    chase.until = chase.until.max(cx.clock.now + cx.timers.give_up);
                }
                Stage::Copied(_) | Stage::AwaitsCopy => {}
            }
            cx.clock.now < chase.until && core.last_heard(follower) == chase.incarnation
        });
    }

    /// How often each follower has been outrun, and whether holding the writers back would help it just now.
    pub fn outruns(&self) -> impl Iterator<Item = (NodeId, u32, bool)> {
        self.0.iter().map(|(&follower, chase)| (follower, chase.outruns, chase.stage != Stage::AwaitsCopy))
    }
}

impl Chase {
    fn note_outrun(&mut self, follower: NodeId, core: &Core) {
        tracing::warn!(group = %core.group, follower, "writes have outrun a copy, and are held back for the next");
        self.outruns += 1;
    }
}
