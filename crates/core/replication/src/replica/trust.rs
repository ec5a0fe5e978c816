//! Trusted disks: where the operator promises that no directory is put back or cloned, a majority wins a recovery election.
//!
//! A directory then forgets nothing unless it says so, and Raft's own argument holds with directories for its servers. An empty
//! directory that takes a node's number is another server. It joins by an admission that the others commit without it, which is a
//! change of members like any other. `crates/core/replication/recovery.md` has the rule.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::Members;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::Account;
use holdfast_wire::trust::DirectoryId;

use super::core::Core;
use crate::host::Host;

/// From a leader: logs the operator's setting, if the group's log has another.
pub(super) fn follow_view<S>(core: &mut Core, cx: &Host<S>) {
    let is_wanted = cx.view.group(core.group).is_some_and(|group| group.trusts_disks);
    // An older view than the log's could bring a withdrawn promise back.
    if core.members().disks.are_trusted != is_wanted
        && cx.view.version >= core.members().view_version
        && core.may_change_members()
        && !cx.identity.is_copy
    {
        tracing::info!(group = %core.group, is_wanted, "logging whether disks are trusted");
        let mut members = core.members().clone();
        members.disks.are_trusted = is_wanted;
        core.append_members(members, cx);
    }
}

/// Whether this replica's log has the setting, and its node has not seen that withdrawn. If it has, the log may be an old copy.
pub(super) fn covers_own_disk<S>(core: &Core, cx: &Host<S>) -> bool {
    let members = core.latest_members();
    members.disks.are_trusted
        && !cx.identity.is_copy
        && !cx.identity.note.trust.is_withdrawn_since(members.view_version)
}

/// The members whose disks count, if they are a quorum of each configuration and each has the setting.
///
/// `configurations` are the committed members and all later ones.
pub(super) fn majority<'a>(
    configurations: &[Members],
    answers: impl Iterator<Item = (NodeId, DirectoryId, &'a Account)>,
) -> Option<BTreeSet<NodeId>> {
    let counts = |(node, directory, account): &(NodeId, DirectoryId, &Account)| {
        let mut own = configurations.iter().filter(|members| members.all().any(|it| it == *node));
        account.trusts_disks
            && !account.blank
            && own.all(|it| {
                it.disks.directories.get(node) == Some(directory) || planted(Bug::AnyDirectoryTrusted)
            })
    };
    let trusted = BTreeSet::from_iter(answers.filter(counts).map(|(node, ..)| node));
    let suffice = |it: &Members| it.disks.are_trusted && it.has_quorum(|voter| trusted.contains(&voter));
    configurations.iter().all(suffice).then_some(trusted)
}

/// Whether disks are trusted, and the log names another directory for the node. A unanimous election would put this one in its place
/// at once, and the other could then make a majority with a member that has missed that.
pub(super) fn names_another(configurations: &[Members], node: NodeId, directory: DirectoryId) -> bool {
    let mut trusting = configurations.iter().filter(|it| it.disks.are_trusted);
    trusting.any(|it| it.disks.directories.get(&node).is_some_and(|&named| named != directory))
}
