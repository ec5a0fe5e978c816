//! The members that a [recovery election](super::recovery) does not wait for.
//!
//! It waits for everybody because any of them may hold a write that an old disk has forgotten. That is not so for a member that
//! is **dismissed**: the others have committed its dismissal, and with it all that it had acknowledged. They would also have had to
//! commit its return, and one of their disks would show that. A node that is **given up** may well hold such a write, but the operator
//! has said to trust the other disks.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::Members;
use holdfast_wire::ids::NodeId;

use super::recovery::{Accounts, last_intact_entry};

/// Whom one election goes on without.
#[derive(Debug, Default)]
pub(super) struct Absentees {
    /// These need not vote.
    pub excused: BTreeSet<NodeId>,
    /// The winner's entry dismisses these, even if they have voted. Otherwise it could be committed with one of them, and behind the
    /// back of a voter that goes on excusing that one.
    pub left_out: BTreeSet<NodeId>,
    /// The election rests on the operator's word, so every other voter's disk must be whole.
    pub is_by_word: bool,
}

/// The members that some of these configurations does not excuse.
pub(super) fn needed_members(configurations: &[Members], accounts: &Accounts) -> BTreeSet<NodeId> {
    let heeded = if planted(Bug::ReturnedMemberExcused) { &configurations[..1] } else { configurations };
    let is_in_doubt = configurations.iter().any(|members| may_have_lost_a_return(members, accounts));
    // A lone voter may have admitted a learner again, and promoted it, with no second disk to remember that.
    let needed = heeded.iter().flat_map(|members| {
        members.all().filter(|&node| is_in_doubt || !members.is_dismissed(node) || members.voters.len() == 1)
    });
    needed.collect()
}

/// Whether a dismissed member's return may be lost with the disks of the quorum that committed it. Only a group of three may assume
/// that one of those is right, and only if none is empty or damaged.
pub(super) fn may_have_lost_a_return(members: &Members, accounts: &Accounts) -> bool {
    let counts = |voter| !members.is_dismissed(voter);
    let counting = || accounts.iter().filter(|(node, _)| members.voters.contains(node) && counts(**node));
    let remembers = |voter| accounts.get(&voter).is_some_and(|it| it.has_been_admitted);
    let best = last_intact_entry(accounts);
    // One that has kept running may be a woken twin, which is borne beside damage, but not beside an empty disk.
    counting().any(|(_, it)| it.unsalvaged_entry > best)
        || (members.voters.len() > 3 || counting().any(|(_, it)| it.blank))
            && members.has_quorum(|voter| counts(voter) && !remembers(voter))
}

impl Absentees {
    /// `configurations` are the candidate's applied members and any later ones, and `gone` the nodes that the operator has given up.
    pub fn new(
        candidate: NodeId,
        configurations: &[Members],
        accounts: &Accounts,
        gone: &BTreeSet<NodeId>,
    ) -> Absentees {
        let latest: BTreeSet<NodeId> =
            configurations.last().into_iter().flat_map(|it| it.dismissed.iter().copied()).collect();
        // A member is sent its own return only once that is committed, or by a recall. It may be the only one that can stand.
        let has_returned = |node: &NodeId| *node == candidate && !latest.contains(node);
        let dismissed = configurations.iter().flat_map(|it| it.dismissed.iter().copied());
        let dismissed: BTreeSet<NodeId> = dismissed.filter(|node| !has_returned(node)).collect();
        let excused = &dismissed - &needed_members(configurations, accounts);

        let can_spare = |nodes: &BTreeSet<NodeId>| {
            configurations.iter().all(|members| members.has_quorum(|voter| !nodes.contains(&voter)))
        };
        if gone.is_subset(&excused) || !can_spare(gone) {
            // They are too many only if a recall, as below, is in the log and not known to be committed. It is finished then.
            let left_out = if can_spare(&dismissed) { dismissed } else { latest };
            Absentees { excused, left_out, is_by_word: false }
        } else if can_spare(&(&dismissed | gone)) {
            Absentees { excused: &excused | gone, left_out: &dismissed | gone, is_by_word: true }
        } else {
            // The quorum that counted is gone with them, so the dismissed are recalled to make it up. With one more than it
            // needs, the entry could be committed behind the back of a voter that goes on excusing them.
            let mut others: Vec<NodeId> = dismissed.into_iter().filter(|&node| node != candidate).collect();
            // It does not wait for an excused member that it leaves out. So those come first, and among them the silent or empty.
            others.sort_by_key(|node| {
                (!excused.contains(node), accounts.get(node).is_some_and(|it| !it.blank))
            });
            let mut left_out = gone.clone();
            for node in others {
                if can_spare(&(&left_out | &BTreeSet::from([node]))) {
                    left_out.insert(node);
                }
            }
            Absentees { excused: &(&excused & &left_out) | gone, left_out, is_by_word: true }
        }
    }
}
