//! Where the operator promises honest disks, a majority recovers by itself and loses nothing, and each clause of that rule is needed.

use holdfast_model::recovery::{Budget, Disk, Faults, Group, NOTHING_LOST, Rule, Scene, Scope, Set, Step};

use crate::recovery::{FOUNDED, NONE, calm, home, needs, root, storms, survives};
use crate::{assert_story, fails, holds};

const SWITCH: Scene = Scene::Step(Step::SwitchTrust { leader: 0 });

/// Every member has committed the setting.
const fn trusting(scope: Scope) -> Scope {
    Scope { opening: &[FOUNDED, SWITCH, FOUNDED], faults: Faults::Honest, ..scope }
}

/// The machine runs on, and an empty one takes its number.
const fn replaced(id: u8) -> Scene {
    Scene::Step(Step::Twin { id, disk: Disk::Empty })
}

/// Machine 3 takes node 0's number, and commits with one of the other two. Node 0's first machine then meets the third.
#[test]
fn a_majority_of_whole_disks_loses_a_write_if_an_empty_one_joins_by_the_election() {
    let opening = const {
        &[
            FOUNDED,
            SWITCH,
            FOUNDED,
            replaced(0),
            Scene::Step(Step::StandForRecovery { id: 1, term: 2 }),
            Scene::Step(Step::Vote { id: 3, candidate: 1 }),
        ]
    };
    let scope =
        Scope { opening, ..trusting(root(3, Budget { recoveries: 1, writes: 1, admissions: 1, ..NONE })) };
    holds(scope, 2);
    let found = fails(Scope { without: Some(Rule::WinnerAdmitsOnlyTrustedDisks), ..scope });
    assert_eq!(found.property, NOTHING_LOST);
    assert_story!(found, Step::Append { id: 3, .. }, Step::Commit { leader: 1 });
}

#[test]
fn a_majority_recovers_beside_a_twin() {
    let budget = Budget { recoveries: 1, writes: 1, admissions: 1, twins: 1, ..NONE };
    holds(trusting(root(3, budget)), 2);
    holds(trusting(home(3, Budget { recoveries: 2, writes: 0, admissions: 0, ..budget })), 2);
}

/// Machine 3 has taken node 0's place, and has caught up.
#[test]
fn a_replaced_directory_makes_no_majority() {
    let opening = const { &[FOUNDED, SWITCH, FOUNDED, replaced(0), calm(&[1, 2, 3], 0)] };
    let scope =
        Scope { opening, ..trusting(root(3, Budget { recoveries: 1, writes: 1, admissions: 1, ..NONE })) };
    needs(scope, &[Rule::LogNamesTheDirectory, Rule::EveryChangeHasATrustedMajority]);
}

/// Machines 3 and 4 have taken the places of nodes 0 and 1. The first machines are unanimous with node 2.
#[test]
fn nor_do_two_win_a_unanimous_election() {
    let opening = const {
        &[FOUNDED, SWITCH, FOUNDED, replaced(0), calm(&[1, 2, 3], 0), replaced(1), calm(&[3, 2, 4], 0)]
    };
    let scope = Scope { opening, ..trusting(root(3, Budget { recoveries: 1, writes: 1, ..NONE })) };
    needs(scope, &[Rule::OtherDirectoryIsDoubted]);
}

#[test]
fn a_half_refilled_disk_makes_no_majority() {
    let budget = Budget { recoveries: 1, writes: 1, admissions: 1, spoilings: 1, ..NONE };
    needs(Scope { late_messages: true, ..trusting(home(3, budget)) }, &[Rule::TrustedDiskIsWhole]);
}

/// Node 3 takes node 2's place.
#[test]
fn a_majority_recovers_while_the_members_change() {
    let opening = const { &[FOUNDED, SWITCH, FOUNDED, calm(&[0, 1, 2, 3], 1)] };
    let moves = const { &[Set::of(&[0, 1, 3])] };
    let budget = Budget { changes: 3, recoveries: 1, writes: 1, ..NONE };
    for scope in [home(3, budget), root(3, budget)] {
        holds(Scope { nodes: 4, moves, opening, ..trusting(scope) }, 2);
    }
}

/// The setting is given and withdrawn, and a disk is put back to a time without it.
#[test]
fn a_copy_without_the_setting_is_borne_as_ever() {
    let budget = Budget { settings: 2, recoveries: 1, spoilings: 1, ..NONE };
    needs(Scope { opening: &[FOUNDED], ..trusting(home(3, budget)) }, &[Rule::TrustedDiskHasTheSetting]);
}

#[test]
fn the_setting_is_given_beside_a_twin() {
    let opening = const { &[FOUNDED, replaced(0), calm(&[1, 2, 3], 0)] };
    let budget = Budget { settings: 1, recoveries: 2, ..NONE };
    holds(Scope { opening, ..trusting(root(3, budget)) }, 2);
}

/// The long histories of the other walks, with any number of lost disks and twins. Where the setting comes and goes, there is one.
fn honest_storms() -> Vec<Scope> {
    let scopes = storms().into_iter().filter(|scope| scope.faults == Faults::Assumed);
    let variants = |scope: Scope| {
        let scope = Scope { liveness: false, ..trusting(scope) };
        let budget = Budget { words: 2, twins: 3, spoilings: 2, ..scope.budget };
        let switching = Budget { settings: 3, twins: 0, spoilings: 0, ..budget };
        let fault = match scope.group {
            Group::Home => Budget { spoilings: 1, ..switching },
            Group::Root => Budget { twins: 1, ..switching },
        };
        [Scope { budget, ..scope }, Scope { budget: fault, ..scope }]
    };
    scopes.flat_map(variants).collect()
}

#[test]
fn random_walks_with_honest_disks_find_nothing() {
    honest_storms().into_iter().for_each(|scope| survives(scope, 40_000, 1));
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn long_walks_with_honest_disks_find_nothing() {
    honest_storms().into_iter().for_each(|scope| survives(scope, 2_000_000, 2));
}
