//! A group keeps what it committed through restarts, twins and changes of members, and each clause of the design is needed.

use std::time::Instant;

use holdfast_known::known_issue;
use holdfast_model::recovery::{
    Budget, Design, Disk, Faults, Group, NOTHING_LOST, Position, RECOVERS, Rule, STAMPS_ARE_FRESH, Scene,
    Scope, Set, Step, sample, shrink,
};

use stateright::Model;

use crate::{assert_story, fails, holds};

pub const NONE: Budget = Budget {
    elections: 0,
    recoveries: 0,
    writes: 0,
    admissions: 0,
    changes: 0,
    words: 0,
    settings: 0,
    restarts: 0,
    spoilings: 0,
    twins: 0,
};

pub const fn calm(among: &'static [u8], changes: u8) -> Scene {
    Scene::Calm { among, changes }
}

/// Node 0 founds the group, and leads it.
pub const FOUNDED: Scene = calm(&[0, 1, 2, 3, 4, 5, 6], 0);

pub const fn home(voters: u8, budget: Budget) -> Scope {
    Scope {
        design: Design::Admissions,
        group: Group::Home,
        nodes: voters,
        founders: Set::first(voters),
        voters: Set::first(voters),
        moves: &[],
        opening: &[FOUNDED],
        budget,
        faults: Faults::Assumed,
        registry: false,
        late_messages: false,
        liveness: false,
        without: None,
    }
}

pub const fn root(voters: u8, budget: Budget) -> Scope {
    Scope { group: Group::Root, ..home(voters, budget) }
}

/// The scope holds, but not without any one of the rules.
pub fn needs(scope: Scope, rules: &[Rule]) {
    holds(scope, 2);
    for &rule in rules {
        fails(Scope { without: Some(rule), ..scope });
    }
}

/// Random walks, which prove nothing, find no counterexample.
pub fn survives(scope: Scope, steps: usize, threads: usize) {
    let began = Instant::now();
    let verdict = sample(scope, steps, threads);
    println!("{} random steps in {:.0?}: {scope:?}", verdict.states, began.elapsed());
    if let Some(found) = verdict.counterexample {
        panic!("{scope:?}: not so that {}: {:?}", found.property, shrink(scope, found.steps));
    }
    assert!(verdict.never_seen.is_empty(), "{scope:?}: never seen: {:?}", verdict.never_seen);
}

const TWIN: Scope = home(3, Budget { elections: 1, writes: 1, admissions: 1, twins: 1, ..NONE });

#[test]
fn accounts_lose_a_write_to_a_twin() {
    let found = fails(Scope { design: Design::Accounts, ..TWIN });
    assert_eq!(found.property, NOTHING_LOST);
    assert_story!(found, Step::Twin { .. }, Step::Probe { id: 3, .. }, Step::Append { id: 3, .. });
}

/// Otherwise the counterexamples against that design might be the model's doing.
#[test]
fn accounts_bear_an_old_disk_while_the_members_stay() {
    let budget = Budget { elections: 1, writes: 1, spoilings: 1, ..NONE };
    holds(Scope { design: Design::Accounts, late_messages: true, ..home(3, budget) }, 2);
}

#[test]
fn a_root_that_grew_has_no_second() {
    let scope = Scope {
        nodes: 4,
        founders: Set::first(2),
        moves: const { &[Set::of(&[0, 2, 3])] },
        opening: const { &[FOUNDED, calm(&[0, 1, 2, 3], 4)] },
        ..root(1, Budget { elections: 1, recoveries: 1, spoilings: 1, ..NONE })
    };
    holds(scope, 2);
    let found = fails(Scope { design: Design::Accounts, ..scope });
    assert_eq!(found.property, NOTHING_LOST);
    assert_story!(
        found,
        Step::Restart { id: 0, disk: Disk::Old { .. } },
        Step::Probe { id: 0, .. },
        Step::Stand { id: 0, .. }
    );
}

/// Node 1 misses both moves, and node 2 the second.
#[test]
fn a_stale_signpost_revives_no_former_members() {
    let scope = Scope {
        nodes: 7,
        moves: const { &[Set::of(&[0, 3, 4]), Set::of(&[0, 5, 6])] },
        opening: const { &[FOUNDED, calm(&[0, 2, 3, 4], 8), calm(&[0, 3, 4, 5, 6], 8)] },
        ..home(3, Budget { elections: 1, recoveries: 1, spoilings: 1, ..NONE })
    };
    holds(scope, 4);
    let found = fails(Scope { design: Design::Accounts, ..scope });
    assert_eq!(found.property, NOTHING_LOST);
    assert_story!(
        found,
        Step::Restart { id: 0, disk: Disk::Old { .. } },
        Step::Probe { id: 0, .. },
        Step::Vote { id: 0 | 1, .. }
    );
}

#[test]
fn only_admitted_incarnations_count() {
    needs(
        TWIN,
        &[
            Rule::EachStartIsANewIncarnation,
            Rule::OnlyAdmittedVotesCount,
            Rule::OnlyAdmittedAcknowledgementsCount,
            Rule::AdmissionTakesEffectWhenLogged,
            Rule::NewcomerWaitsForTheCommit,
        ],
    );
    assert_eq!(
        fails(Scope { without: Some(Rule::OnlyAdmittedTermReportsCount), ..TWIN }).property,
        STAMPS_ARE_FRESH
    );
}

#[test]
fn a_newcomer_does_not_vote_before_it_has_its_admission() {
    needs(
        home(3, Budget { elections: 2, admissions: 1, twins: 1, ..NONE }),
        &[Rule::VoterIsAdmittedByItsOwnLog],
    );
}

#[test]
fn a_recovery_election_finds_the_best_log() {
    let budget = Budget { recoveries: 1, writes: 1, spoilings: 1, ..NONE };
    needs(
        Scope { late_messages: true, ..home(3, budget) },
        &[Rule::EveryVoterVotes, Rule::VoterComparesLogs],
    );
}

#[test]
fn a_term_has_one_recovery() {
    let budget = Budget { recoveries: 2, restarts: 1, spoilings: 1, ..NONE };
    needs(home(2, budget), &[Rule::VoteNeedsAHigherTerm, Rule::VoteIsFlushed]);
}

#[test]
fn a_recovery_ends_the_former_incarnations() {
    needs(
        home(3, Budget { elections: 1, recoveries: 1, twins: 1, ..NONE }),
        &[Rule::VoterBecomesANewIncarnation],
    );
}

#[test]
fn a_slow_election_does_not_gather_one_fault_after_another() {
    needs(home(3, Budget { recoveries: 2, spoilings: 2, ..NONE }), &[Rule::ElectionNamesItsVoters]);
}

#[test]
fn a_founding_that_is_cut_short_can_be_repeated() {
    let budget = Budget { recoveries: 1, elections: 1, spoilings: 1, ..NONE };
    let scope = Scope { opening: &[], liveness: true, ..root(3, budget) };
    holds(scope, 2);
    for rule in [Rule::WinnerTalksToItsVoters, Rule::MemberMaySayThatItIsAdmitted] {
        assert_eq!(fails(Scope { without: Some(rule), ..scope }).property, RECOVERS);
    }
}

const GROWTH: Budget = Budget { recoveries: 1, admissions: 1, changes: 2, restarts: 1, spoilings: 1, ..NONE };

#[test]
fn a_home_grows_from_one_voter() {
    let scope = Scope { nodes: 2, moves: const { &[Set::first(2)] }, liveness: true, ..home(1, GROWTH) };
    needs(
        scope,
        &[
            Rule::LearnersVote,
            Rule::PendingMembersVote,
            Rule::VoterComparesTheLastChange,
            Rule::StepWaitsForTheView,
            Rule::StartWaitsForTheView,
            Rule::OutsiderIsAdmittedToo,
        ],
    );
}

#[test]
fn the_root_grows_from_one_voter() {
    let scope =
        Scope { nodes: 3, founders: Set::first(2), moves: const { &[Set::of(&[0, 2])] }, ..root(1, GROWTH) };
    needs(scope, &[Rule::LoneVoterAsksEveryNode, Rule::LoneVoterWaitsForNotes, Rule::NoteIsDurable]);
}

/// Node 1 last hears from the root before it shrinks, and from its leader when it is about to become a learner.
#[test]
fn the_root_shrinks_to_one_voter_and_grows_again() {
    let opening = const { &[FOUNDED, Scene::Step(Step::Join)] };
    let moves = const { &[Set::of(&[0]), Set::of(&[0, 2])] };
    let budget = Budget { changes: 4, restarts: 0, ..GROWTH };
    needs(Scope { nodes: 5, moves, opening, ..root(2, budget) }, &[Rule::NotesShowTheLoneVoter]);
}

/// Node 0 stands just as it is removed. The only vote that it lacks is that of node 1, whose replaced twin is asleep.
#[test]
fn a_candidate_that_hears_of_its_removal_does_not_win() {
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::Twin { id: 1, disk: Disk::Intact }),
            calm(&[3, 0], 0),
            Scene::Step(Step::Reconfigure { leader: 3 }),
            Scene::Step(Step::Append { id: 0, term: 2, upto: Position { term: 2, index: 3 } }),
            Scene::Step(Step::Commit { leader: 3 }),
            Scene::Step(Step::StandForRecovery { id: 0, term: 3 }),
        ]
    };
    let moves = const { &[Set::of(&[1]), Set::of(&[1, 2])] };
    let scope = Scope { nodes: 3, moves, opening, ..root(2, Budget { admissions: 1, changes: 3, ..NONE }) };
    needs(scope, &[Rule::WinnerComparesTheLastChange]);
}

#[test]
fn too_many_empty_disks_stop_the_group() {
    let budget = Budget { recoveries: 1, writes: 1, restarts: 1, spoilings: 2, ..NONE };
    let scope = Scope { faults: Faults::AnyNumberEmpty, ..home(3, budget) };
    needs(scope, &[Rule::EnoughDisksAreWhole, Rule::BlankIsDurable]);

    let budget = Budget { recoveries: 2, writes: 1, spoilings: 2, ..NONE };
    needs(
        Scope { late_messages: true, faults: scope.faults, ..home(2, budget) },
        &[Rule::BlankLastsUntilAdmission],
    );
}

#[test]
fn a_pair_stops_if_its_last_voter_is_emptied() {
    let budget = Budget { recoveries: 1, changes: 2, spoilings: 1, ..NONE };
    let scope =
        Scope { moves: const { &[Set::first(1)] }, faults: Faults::AnyNumberEmpty, ..home(2, budget) };
    needs(scope, &[Rule::EnoughPendingDisksAreWhole]);
}

/// Beyond what is assumed: the only disk that acknowledged the write is emptied. Had the leader committed it while it was still
/// the only voter, the other replica could have the change but not the write, and pass for enough.
#[test]
fn too_many_empty_disks_are_noticed_just_after_a_change() {
    let budget = Budget { writes: 1, restarts: 0, ..GROWTH };
    let scope = Scope { nodes: 2, moves: const { &[Set::first(2)] }, late_messages: true, ..home(1, budget) };
    holds(scope, 2);
    needs(Scope { faults: Faults::AnyNumberEmpty, ..scope }, &[Rule::WriteWaitsForNewVoters]);
}

#[test]
fn an_emptied_root_is_not_founded_again() {
    let budget = Budget { recoveries: 1, spoilings: 3, ..NONE };
    let scope =
        Scope { nodes: 4, founders: Set::first(4), faults: Faults::AnyNumberEmpty, ..root(3, budget) };
    needs(scope, &[Rule::FoundersAskEveryNode]);
}

/// Machine 3 replaces node 0. A recovery election admits it, in an entry that node 2 never gets.
const REPLACED: Scope = Scope {
    opening: &[
        FOUNDED,
        Scene::Step(Step::Twin { id: 0, disk: Disk::Empty }),
        Scene::Step(Step::StandForRecovery { id: 1, term: 2 }),
        Scene::Step(Step::Vote { id: 2, candidate: 1 }),
        Scene::Step(Step::Vote { id: 3, candidate: 1 }),
        Scene::Step(Step::Append { id: 3, term: 2, upto: Position { term: 2, index: 2 } }),
        Scene::Step(Step::Commit { leader: 1 }),
    ],
    faults: Faults::TwinsAreFree,
    registry: true,
    ..home(3, Budget { recoveries: 1, elections: 1, spoilings: 1, ..NONE })
};

#[test]
fn a_home_bears_a_woken_twin_beside_an_old_disk() {
    needs(REPLACED, &[Rule::ViewRefusesReplacedVoters]);
}

#[test]
fn the_root_bears_a_woken_twin_as_its_one_old_disk() {
    holds(Scope { group: Group::Root, faults: Faults::Assumed, registry: false, ..REPLACED }, 2);
}

/// The root has no view to ask, and no log in reach has the successor. A second election wipes out the vote that would show it.
#[test]
fn the_root_bears_a_woken_twin_beside_an_old_disk() {
    let scope = Scope { group: Group::Root, budget: Budget { recoveries: 2, ..REPLACED.budget }, ..REPLACED };
    known_issue("twin-beside-old-disks", NOTHING_LOST, || holds(scope, 1));
}

/// The twin has kept running, and so has node 2, which voted beside its successor.
#[test]
fn the_root_bears_a_woken_twin_beside_an_empty_disk() {
    let opening = const {
        let [founded, twin, stands, first, second, append, commit] = *REPLACED.opening else { panic!() };
        &[founded, twin, Scene::Step(Step::WriteOff { id: 3 }), stands, first, second, append, commit]
    };
    let scope = Scope { opening, group: Group::Root, faults: Faults::EmptyBesideOld, ..REPLACED };
    holds(scope, 2);
}

/// Machine 2 replaces node 0 of a pair, so the twin is all that could vouch beside an empty disk.
#[test]
fn a_twin_vouches_for_nothing() {
    let opening =
        const { &[FOUNDED, Scene::Step(Step::Twin { id: 0, disk: Disk::Intact }), calm(&[2, 1], 0)] };
    let budget = Budget { recoveries: 1, writes: 1, spoilings: 1, ..NONE };
    let scope = Scope { opening, faults: Faults::EmptyBesideOld, registry: true, ..root(2, budget) };
    needs(scope, &[Rule::EmptyVoterIsNoEvidence]);
}

#[test]
fn two_woken_twins_do_not_recover_with_a_replica_that_knows_their_successors() {
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::Twin { id: 0, disk: Disk::Intact }),
            calm(&[3, 1, 2], 0),
            Scene::Step(Step::Twin { id: 1, disk: Disk::Empty }),
            calm(&[3, 4, 2], 0),
        ]
    };
    let budget = Budget { recoveries: 1, writes: 1, ..NONE };
    needs(Scope { opening, budget, ..REPLACED }, &[Rule::LogRefusesReplacedVoters]);
}

/// Any two of three may go back, since the election waits for the third.
#[test]
fn two_old_disks_do_not_recover_without_the_last_copy() {
    let budget = Budget { admissions: 1, recoveries: 1, restarts: 1, spoilings: 2, ..NONE };
    needs(Scope { faults: Faults::OneCopyLeft, ..root(3, budget) }, &[Rule::EveryVoterVotes]);
}

/// Node 3 has taken the place of node 2, which has heard nothing of that.
#[test]
fn the_roots_former_members_do_not_recover_by_themselves() {
    let scope = Scope {
        nodes: 4,
        founders: Set::first(4),
        moves: const { &[Set::of(&[0, 1, 3])] },
        opening: const { &[FOUNDED, calm(&[0, 1, 3], 4)] },
        faults: Faults::OneCopyLeft,
        ..root(3, Budget { recoveries: 1, spoilings: 2, ..NONE })
    };
    needs(scope, &[Rule::RootAsksOutsiders]);
}

/// The same among six nodes, where the former members need not ask node 3.
#[test]
fn a_node_that_they_ask_has_noted_the_newcomer() {
    let scope = Scope {
        nodes: 6,
        founders: Set::first(6),
        moves: const { &[Set::of(&[0, 1, 3])] },
        opening: const { &[FOUNDED, calm(&[0, 1, 3, 4], 2)] },
        faults: Faults::OneCopyLeft,
        ..root(3, Budget { recoveries: 1, spoilings: 2, ..NONE })
    };
    holds(scope, 2);
    // Nodes 4 and 5 hear nothing. The rule then lets no promotion happen, and without it they let the former members by.
    let unheard = Scope { opening: const { &[FOUNDED, calm(&[0, 1, 3], 2)] }, ..scope };
    assert!(std::panic::catch_unwind(|| unheard.init_states()).is_err());
    fails(Scope { without: Some(Rule::PromotionWaitsForNotes), ..unheard });
}

#[test]
fn an_empty_voter_does_not_help_an_old_disk_to_win() {
    let budget = Budget { recoveries: 1, writes: 1, words: 1, spoilings: 2, ..NONE };
    for scope in [home(3, budget), root(3, budget), root(2, Budget { words: 0, ..budget })] {
        needs(
            Scope { faults: Faults::EmptyBesideOld, liveness: true, ..scope },
            &[Rule::EmptyVoterIsNoEvidence],
        );
    }
}

#[test]
fn a_founder_that_missed_the_first_entry_needs_no_operator() {
    let budget = Budget { recoveries: 1, restarts: 1, ..NONE };
    let scope = Scope { opening: &[], faults: Faults::EmptyBesideOld, liveness: true, ..root(3, budget) };
    holds(scope, 2);
    assert_eq!(fails(Scope { without: Some(Rule::FounderIsWhole), ..scope }).property, RECOVERS);
}

/// Machine 3 replaces node 0, and wins a recovery election. Node 1 votes in that, and gets no entry of the winner's.
#[test]
fn a_member_that_only_voted_for_the_successor_exposes_a_twin() {
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::Twin { id: 0, disk: Disk::Intact }),
            Scene::Step(Step::StandForRecovery { id: 3, term: 2 }),
            Scene::Step(Step::Vote { id: 1, candidate: 3 }),
            Scene::Step(Step::Vote { id: 2, candidate: 3 }),
            calm(&[3, 2], 0),
        ]
    };
    let scope = Scope { opening, group: Group::Root, faults: Faults::EmptyBesideOld, ..REPLACED };
    holds(scope, 2);
    // A twin that stands by itself reaches that term, and is then no longer exposed.
    let budget = Budget { elections: 0, ..scope.budget };
    needs(Scope { faults: Faults::TwinsAreFree, budget, ..scope }, &[Rule::ForgottenCandidacyIsNoticed]);
    needs(Scope { group: Group::Root, ..REPLACED }, &[Rule::ForgottenCandidacyIsNoticed]);
}

/// Node 2 has restarted. Nodes 0 and 1 have committed its new admission, which has not reached it.
const UNTAKEN: &[Scene] = &[
    FOUNDED,
    Scene::Step(Step::Restart { id: 2, disk: Disk::Intact }),
    Scene::Step(Step::Admit { leader: 0, id: 2 }),
    calm(&[0, 1], 0),
];

/// Node 1 is emptied, and node 0 has kept running. An opening panics at a step that is not allowed.
#[test]
fn an_empty_disk_beside_a_restart_needs_the_word() {
    const EMPTIED: Scene = Scene::Step(Step::Restart { id: 1, disk: Disk::Empty });
    const WORD: Scene = Scene::Step(Step::WriteOff { id: 1 });
    const STANDS: Scene = Scene::Step(Step::StandForRecovery { id: 0, term: 2 });
    let scope = |opening| Scope { opening, faults: Faults::EmptyBesideOld, ..root(3, NONE) };
    holds(
        scope(const { &[UNTAKEN[0], UNTAKEN[1], UNTAKEN[2], UNTAKEN[3], EMPTIED, WORD, STANDS, FOUNDED] }),
        1,
    );
    let unattended =
        scope(const { &[UNTAKEN[0], UNTAKEN[1], UNTAKEN[2], UNTAKEN[3], EMPTIED, STANDS, FOUNDED] });
    assert!(std::panic::catch_unwind(|| unattended.init_states()).is_err());
}

/// Node 2 takes its admission after all, acknowledges a write, and comes back with a disk from before. Node 0 is emptied.
#[test]
fn an_old_disk_does_not_pass_for_an_untaken_admission() {
    let budget = Budget { recoveries: 1, writes: 1, spoilings: 2, ..NONE };
    for group in [home(3, budget), root(3, Budget { elections: 1, ..budget })] {
        let scope = Scope { opening: UNTAKEN, faults: Faults::EmptyBesideOld, ..group };
        needs(scope, &[Rule::EmptyVoterIsNoEvidence]);
    }
}

/// Node 2's new admission is only in the leader's log.
#[test]
fn nor_for_one_that_is_pending() {
    let budget = Budget { recoveries: 1, writes: 1, spoilings: 2, ..NONE };
    let scope = Scope { opening: &UNTAKEN[..3], faults: Faults::EmptyBesideOld, ..home(3, budget) };
    needs(scope, &[Rule::EmptyVoterIsNoEvidence]);
}

#[test]
fn two_recover_on_the_operators_word() {
    let budget = Budget { words: 1, admissions: 1, recoveries: 1, writes: 1, restarts: 1, ..NONE };
    holds(Scope { liveness: true, ..root(3, budget) }, 2);
}

#[test]
fn five_bear_two_words_or_an_old_disk_beside_one() {
    let opening = const { &[FOUNDED, Scene::Step(Step::GiveUp { id: 4 })] };
    holds(Scope { opening, ..root(5, Budget { words: 1, recoveries: 1, spoilings: 1, ..NONE }) }, 2);
}

/// The node comes back after all, and catches up. Then another comes back with an old disk.
#[test]
fn the_operators_word_does_not_outlast_the_disks_that_it_trusted() {
    let budget = Budget { admissions: 1, recoveries: 1, writes: 1, restarts: 1, spoilings: 1, ..NONE };
    let opening = const { &[FOUNDED, Scene::Step(Step::GiveUp { id: 2 })] };
    holds(Scope { opening, ..root(3, budget) }, 2);
    holds(Scope { opening, ..home(3, budget) }, 2);
    // If it comes back by a recovery election, the third disk need not show that.
    let budget = Budget { recoveries: 2, spoilings: 1, ..NONE };
    needs(Scope { opening, ..root(3, budget) }, &[Rule::WordNamesItsVoters]);
}

/// The word is used, and the node comes back after all. Then node 0 is replaced, and its twin wakes up.
#[test]
fn nor_does_it_outlast_the_election_for_which_it_was_given() {
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::GiveUp { id: 2 }),
            Scene::Step(Step::StandForRecovery { id: 1, term: 2 }),
            Scene::Step(Step::Vote { id: 0, candidate: 1 }),
            calm(&[1, 0, 2], 0),
            Scene::Step(Step::Twin { id: 0, disk: Disk::Intact }),
            calm(&[2, 1, 3], 0),
        ]
    };
    let budget = Budget { recoveries: 1, writes: 1, ..NONE };
    needs(Scope { opening, ..root(3, budget) }, &[Rule::WordEndsWithAnAdmission]);
}

/// Node 3 takes node 2's place.
#[test]
fn a_voter_and_its_heir_share_a_seat() {
    let opening = const { &[FOUNDED, calm(&[0, 1, 2, 3], 1)] };
    let moves = const { &[Set::of(&[0, 1, 3])] };
    let budget = Budget { changes: 2, elections: 1, writes: 1, ..NONE };
    let scope = Scope { nodes: 4, moves, opening, ..root(3, budget) };
    needs(scope, &[Rule::SwapIsJoint]);
    holds(Scope { budget: Budget { changes: 2, recoveries: 1, spoilings: 1, ..NONE }, ..scope }, 2);
}

#[test]
fn groups_of_four_and_five_hold() {
    holds(home(4, Budget { elections: 1, recoveries: 1, admissions: 1, spoilings: 1, ..NONE }), 2);
    holds(home(5, Budget { recoveries: 1, spoilings: 2, ..NONE }), 2);
}

/// Long histories, with everything in them.
pub fn storms() -> Vec<Scope> {
    let budget = Budget {
        elections: 4,
        recoveries: 5,
        writes: 4,
        admissions: 12,
        changes: 24,
        words: 0,
        settings: 0,
        restarts: 3,
        spoilings: 5,
        twins: 2,
    };
    let moving = |scope, nodes, moves| Scope { nodes, moves, ..scope };
    let emptied =
        |scope| Scope { faults: Faults::AnyNumberEmpty, budget: Budget { twins: 0, ..budget }, ..scope };
    let free = |scope| Scope { faults: Faults::TwinsAreFree, ..scope };
    let home_moves = const { &[Set::of(&[0, 3, 4]), Set::of(&[3])] };
    let root_moves = const { &[Set::of(&[0, 2, 3]), Set::of(&[2]), Set::of(&[1, 2])] };
    let small_root = Scope { founders: Set::first(2), ..moving(root(1, budget), 4, root_moves) };
    let scopes = [
        home(2, budget),
        Scope { opening: &[], ..root(3, budget) },
        home(4, budget),
        home(5, budget),
        moving(home(1, budget), 5, const { &[Set::of(&[1, 2]), Set::of(&[1, 2, 3, 4])] }),
        moving(home(3, budget), 5, home_moves),
        moving(root(3, budget), 5, const { &[Set::first(5), Set::first(1), Set::of(&[0, 3, 4])] }),
        small_root,
        moving(
            root(3, budget),
            5,
            const { &[Set::of(&[0]), Set::of(&[0, 3, 4]), Set::of(&[3]), Set::of(&[1, 4])] },
        ),
        emptied(home(5, budget)),
        emptied(Scope { nodes: 4, founders: Set::first(4), ..root(3, budget) }),
        emptied(moving(home(1, budget), 5, const { &[Set::of(&[1, 2]), Set::of(&[1, 2, 3, 4])] })),
        emptied(moving(home(3, budget), 5, home_moves)),
        emptied(moving(root(3, budget), 5, const { &[Set::first(5), Set::first(1), Set::of(&[0, 3, 4])] })),
        emptied(small_root),
        free(home(3, Budget { recoveries: 0, ..budget })),
        free(Scope { registry: true, ..home(3, budget) }),
    ];
    let storm = |scope: Scope| Scope {
        late_messages: true,
        liveness: scope.faults == Faults::Assumed || scope.registry,
        ..scope
    };
    scopes.map(storm).into()
}

#[test]
fn random_walks_find_nothing() {
    storms().into_iter().for_each(|scope| survives(scope, 40_000, 1));
}

/// The same, while the operator gives nodes up, and with any number of empty disks beside the old ones.
fn storms_with_words() -> Vec<Scope> {
    let can_spare_one = |scope: &Scope| scope.nodes > 2 && scope.faults == Faults::Assumed;
    let with_words = |scope: Scope| Scope { budget: Budget { words: 2, ..scope.budget }, ..scope };
    let with_empty_disks = |scope: Scope| Scope {
        faults: Faults::EmptyBesideOld,
        budget: Budget { twins: 0, ..scope.budget },
        liveness: false,
        ..scope
    };
    let scopes = storms().into_iter().filter(can_spare_one).map(with_words);
    let twins = with_words(Scope {
        faults: Faults::EmptyBesideOld,
        registry: true,
        liveness: false,
        opening: &[FOUNDED],
        ..storms()[1]
    });
    scopes
        .flat_map(|scope| [scope, with_empty_disks(scope)])
        .chain([twins, Scope { group: Group::Home, ..twins }])
        .collect()
}

/// A lone voter has logged the change that makes node 1 a voter, and has yet to admit node 2.
#[test]
fn no_admission_is_logged_behind_a_pending_change() {
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::Reconfigure { leader: 0 }),
            Scene::Step(Step::Commit { leader: 0 }),
            Scene::Step(Step::Publish),
            Scene::Step(Step::Admit { leader: 0, id: 1 }),
            Scene::Step(Step::Commit { leader: 0 }),
            Scene::Step(Step::Reconfigure { leader: 0 }),
            Scene::Step(Step::Commit { leader: 0 }),
            Scene::Step(Step::Append { id: 1, term: 1, upto: Position { term: 1, index: 4 } }),
            Scene::Step(Step::Publish),
            Scene::Step(Step::Reconfigure { leader: 0 }),
        ]
    };
    let budget = Budget { admissions: 1, recoveries: 1, spoilings: 1, ..NONE };
    let moves = const { &[Set::of(&[1, 2])] };
    let scope = Scope {
        nodes: 3,
        moves,
        opening,
        faults: Faults::AnyNumberEmpty,
        late_messages: true,
        ..home(1, budget)
    };
    needs(scope, &[Rule::AdmissionWaitsForPendingChanges]);
}

/// Two of three voters elect a leader while the third has applied their change, and are emptied. Its term is then used again.
#[test]
fn a_term_that_is_forgotten_with_its_voters_disks_does_no_harm() {
    let budget = Budget { recoveries: 1, writes: 1, spoilings: 2, ..NONE };
    let moves = const { &[Set::first(2)] };
    let opening = const {
        &[
            FOUNDED,
            Scene::Step(Step::Reconfigure { leader: 0 }),
            Scene::Step(Step::Append { id: 1, term: 1, upto: Position { term: 1, index: 2 } }),
            Scene::Step(Step::Commit { leader: 0 }),
            Scene::Step(Step::Stand { id: 1, term: 2 }),
            Scene::Step(Step::Vote { id: 2, candidate: 1 }),
        ]
    };
    holds(Scope { moves, opening, faults: Faults::AnyNumberEmpty, ..home(3, budget) }, 2);
}

#[test]
fn random_walks_with_words_find_nothing() {
    storms_with_words().into_iter().for_each(|scope| survives(scope, 40_000, 1));
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn long_walks_with_words_find_nothing() {
    storms_with_words().into_iter().for_each(|scope| survives(scope, 3_000_000, 4));
}

/// These rules serve the Raft library, or spare the group some waiting. No failure is known without them.
#[test]
#[ignore = "takes minutes; run with --release"]
fn long_walks_find_nothing_without_the_spare_rules() {
    for rule in
        [Rule::LeaverWaitsForThoseWhoStay, Rule::ServingMeansCommitting, Rule::OutsiderVotesAsAnEmptyDisk]
    {
        let moving = storms().into_iter().filter(|scope| !scope.moves.is_empty());
        moving.for_each(|scope| survives(Scope { without: Some(rule), ..scope }, 1_000_000, 2));
    }
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn long_walks_find_nothing() {
    storms().into_iter().for_each(|scope| survives(scope, 10_000_000, 4));
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    let both = Budget { elections: 1, recoveries: 1, ..NONE };
    let late = |scope| Scope { late_messages: true, ..scope };
    let live = |scope| Scope { liveness: true, ..scope };
    holds(live(late(home(3, Budget { writes: 1, admissions: 1, spoilings: 1, ..both }))), 4);
    holds(late(home(3, Budget { writes: 1, admissions: 1, twins: 1, ..both })), 4);
    holds(home(3, Budget { admissions: 2, spoilings: 1, twins: 1, ..both }), 4);
    holds(home(4, Budget { writes: 1, admissions: 1, spoilings: 1, ..both }), 4);
    holds(home(5, Budget { elections: 1, admissions: 1, twins: 2, ..NONE }), 4);
    holds(home(5, Budget { recoveries: 1, writes: 1, spoilings: 2, ..NONE }), 4);
    let moving = |scope, nodes, moves| live(Scope { nodes, moves, ..scope });
    let budget = Budget { admissions: 1, changes: 2, spoilings: 1, ..both };
    holds(moving(home(3, Budget { admissions: 0, ..budget }), 3, const { &[Set::first(2)] }), 4);
    holds(moving(root(2, budget), 3, const { &[Set::first(3)] }), 4);
}
