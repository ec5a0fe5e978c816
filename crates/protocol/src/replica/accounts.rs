//! What a restarted replica may conclude from its peers' accounts. See [`super::recovery`].

use std::collections::BTreeMap;

use super::generation;
use crate::disk::{Members, Position};
use crate::ids::{GroupId, NodeId, Term};
use crate::message::Account;
use crate::planted::{Bug, planted};

/// Includes the asker's own.
type Accounts<'a> = BTreeMap<NodeId, &'a Account>;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Finding {
    TooFewAnswers,
    /// Confirmed peers that overlap every quorum answered, and one of them leads.
    Led(Position),
    /// Every voter answered, and those that kept their disks overlap every quorum.
    AllPresent(Position),
    /// As above, but the last leader is gone, and what it sent may still be on its way to a voter that has answered.
    /// That voter's copy and this replica's lost one could then make a quorum. So all must first leave the term.
    TermStillOpen,
    TooFewDisks,
}

fn newest_members<'a>(accounts: &Accounts<'a>) -> Option<&'a Members> {
    let known = accounts.values().filter(|account| !account.members.voters.is_empty());
    known.max_by_key(|account| (generation(account.term), account.applied)).map(|account| &account.members)
}

/// Who must answer if no leader vouches for the group. A learner may be a voter by the next members or by the last. Beside
/// two voters, it and the asker's earlier life would then be a quorum; beside more, some voter was in every quorum too.
fn all_present(members: &Members) -> impl Iterator<Item = NodeId> + '_ {
    members.all().take(if members.voters.len() == 2 { usize::MAX } else { members.voters.len() })
}

/// `never_served`: the group is known never to have acknowledged anything.
pub(super) fn weigh(accounts: &Accounts, never_served: bool, new_term: Option<Term>) -> Finding {
    let Some(members) = newest_members(accounts) else { return Finding::TooFewAnswers };
    let overlapping = members.voters.len().div_ceil(2);
    let voters = || members.voters.iter().filter_map(|voter| accounts.get(voter));

    let confirmed = || voters().filter(|account| account.confirmed);
    let term = confirmed().map(|account| account.term).max();
    if let Some(leader) = confirmed().find(|account| account.leads && Some(account.term) == term)
        && confirmed().count() >= overlapping
        // These answers need not overlap a quorum of the earlier members, in which an earlier life may have voted.
        && !leader.members_are_new
    {
        return Finding::Led(leader.last);
    }
    let answers = || all_present(members).filter_map(|node| accounts.get(&node));
    if answers().count() < all_present(members).count() {
        Finding::TooFewAnswers
    } else if never_served || voters().filter(|account| !account.blank).count() >= overlapping {
        let highest = answers().map(|account| account.term).max().unwrap_or(0);
        let has_leader = answers().any(|account| account.leads && account.term == highest);
        let all_left = new_term.is_some_and(|term| answers().all(|account| account.term >= term));
        if highest == 0 || has_leader || all_left || planted(Bug::RestartLeavesTermOpen) {
            Finding::AllPresent(answers().map(|account| account.last).max().unwrap_or_default())
        } else {
            Finding::TermStillOpen
        }
    } else {
        Finding::TooFewDisks
    }
}

/// An answer may be that of a node that was removed, with the other answers from before its removal. Its signpost tells,
/// and the members that it names must then answer too.
pub(super) fn may_have_moved_on(group: GroupId, accounts: &Accounts) -> bool {
    let members = newest_members(accounts).into_iter().flat_map(all_present);
    let mut answers = members.filter_map(|node| accounts.get(&node));
    let lacks = |named: &[NodeId]| named.iter().any(|node| !accounts.contains_key(node));
    match group {
        GroupId::Root => {
            let known = accounts.values().map(|account| account.view_version).max().unwrap_or(0);
            let mut signposts = answers.flat_map(|account| &account.signpost);
            signposts.any(|signpost| signpost.view_version > known && lacks(&signpost.members))
        }
        // A node drops a home's replica when it is removed, and has no signpost until it has heard from the root.
        GroupId::Home(_) => answers
            .any(|account| account.blank && account.signpost.as_ref().is_none_or(|it| lacks(&it.members))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Signpost;

    fn account(index: u64, confirmed: bool, leads: bool, blank: bool) -> Account {
        let members = Members { voters: vec![0, 1, 2], learners: Vec::new() };
        Account {
            term: 3,
            last: Position { term: 3, index },
            members,
            leads,
            confirmed,
            blank,
            ..Account::default()
        }
    }

    fn finding(accounts: &[Account], never_served: bool) -> Finding {
        weigh(&(0..).zip(accounts).collect(), never_served, Some(3))
    }

    #[test]
    fn one_peer_is_not_enough_even_if_it_leads() {
        let accounts = [account(1, false, false, false), account(9, true, true, false)];
        assert_eq!(finding(&accounts, false), Finding::TooFewAnswers);
    }

    #[test]
    fn half_of_four_voters_are_not_enough_while_three_could_still_elect() {
        let members = Members { voters: vec![0, 1, 2, 3], learners: Vec::new() };
        let found = |members_are_new| {
            let accounts = [
                account(1, false, false, false),
                account(9, true, true, false),
                account(9, true, false, false),
            ];
            finding(&accounts.map(|it| Account { members: members.clone(), members_are_new, ..it }), false)
        };
        assert_eq!(found(true), Finding::TooFewAnswers);
        assert_eq!(found(false), Finding::Led(Position { term: 3, index: 9 }));
    }

    #[test]
    fn after_a_power_loss_the_best_log_is_the_floor() {
        let accounts = [4, 9, 7].map(|index| account(index, false, false, false));
        assert_eq!(finding(&accounts, false), Finding::AllPresent(Position { term: 3, index: 9 }));
    }

    #[test]
    fn without_a_leader_every_voter_must_first_leave_its_term() {
        let accounts = [4, 9, 7].map(|index| account(index, true, false, false));
        for new_term in [None, Some(4)] {
            assert_eq!(weigh(&(0..).zip(&accounts).collect(), false, new_term), Finding::TermStillOpen);
        }
    }

    #[test]
    fn two_empty_disks_block_the_group_unless_it_never_served() {
        let accounts =
            [account(0, false, false, true), account(0, false, false, true), account(5, true, true, false)];
        assert_eq!(finding(&accounts, false), Finding::TooFewDisks);
        assert_eq!(finding(&accounts, true), Finding::AllPresent(Position { term: 3, index: 5 }));
    }

    fn signpost(members: &[NodeId]) -> Option<Signpost> {
        Some(Signpost { view_version: 9, members: members.to_vec() })
    }

    #[test]
    fn an_empty_disk_counts_for_a_home_only_with_the_members_that_its_own_view_names() {
        let must_wait = |signpost| {
            let empty = Account { signpost, ..account(0, false, false, true) };
            let accounts = [account(4, false, false, false), account(4, false, false, false), empty];
            may_have_moved_on(GroupId::Home(0), &(0..).zip(&accounts).collect())
        };
        assert!(must_wait(None) && must_wait(signpost(&[0, 3, 4])));
        assert!(!must_wait(signpost(&[0, 1, 2])));
    }

    #[test]
    fn a_signpost_to_the_root_is_followed_until_a_replica_knows_better() {
        let must_wait = |view_version| {
            let mut accounts = [4; 3].map(|index| account(index, false, false, false));
            (accounts[0].view_version, accounts[2].signpost) = (view_version, signpost(&[0, 3, 4]));
            may_have_moved_on(GroupId::Root, &(0..).zip(&accounts).collect())
        };
        assert!(must_wait(8) && !must_wait(9));
    }
}
