//! Changes of members and `force`, stopped halfway: what must wait for what, and what is left afterwards.

use std::collections::BTreeMap;

use holdfast_server::node::{Config, Ending, Node, Restore};
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::disk::Members;
use holdfast_wire::identity::{History, Incarnation, ProcessId, Registration, generation};
use holdfast_wire::ids::Position;
use holdfast_wire::message::{ReplicaBody, ReplicaMessage, RootReply, RootRequest, decode};
use holdfast_wire::note::{Leavers, Note};
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::{GroupId, Message, NodeId, Now, Peer, View};

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);

fn replica(world: &World, node: NodeId, group: GroupId) -> Option<ReplicaStatus> {
    world.node(node).unwrap().status(false).replicas.into_iter().find(|it| it.group == group)
}

fn restart(world: &mut World, node: NodeId) {
    world.kill(Peer::Node(node), Death::PowerLoss);
    world.start(node);
}

/// The changes of home 0's members in the appends that were intercepted.
fn changes(world: &World) -> BTreeMap<Position, Members> {
    let entries = world.intercepted().iter().flat_map(|envelope| match &envelope.message {
        Message::Replica(it) => match &it.body {
            ReplicaBody::Raft(raft) => &raft.entries[..],
            _ => &[],
        },
        _ => &[],
    });
    entries.filter(|it| it.reconfigures).map(|it| (it.at, decode(&it.data).unwrap().0)).collect()
}

#[test]
fn a_leader_logs_no_second_change_while_the_first_is_not_committed() {
    for is_an_admission in [true, false] {
        let (mut world, ..) = stage();
        let before = status_of(&world, 0).last;
        world.intercept(|envelope| is_raft(envelope, "append"));
        if is_an_admission {
            restart(&mut world, 2)
        } else {
            resize(&mut world, 0, &[1])
        }
        world.run_for(SECOND);
        assert!(status_of(&world, 0).last.index < before.index + 5);
        let [(at, members)] = Vec::from_iter(changes(&world)).try_into().unwrap();
        assert_eq!(
            at,
            if is_an_admission { members.admission_of(2).unwrap().at } else { members.changed_at }
        );
        assert_eq!(members.history, world.note(0).history);
    }
}

#[test]
fn a_home_takes_no_second_step_before_the_view_shows_the_first() {
    // Home 1 is on nodes 5 to 7, away from the root.
    let (mut world, ..) = stage_with(Setup::new(10, 2, 3));
    let before = status_of(&world, 1).members;
    world.intercept(move |envelope| {
        matches!(&envelope.message, Message::ToRoot(RootRequest::Report(report))
            if report.led.iter().any(|led| led.group == GroupId::Home(1) && led.changed_at > before.changed_at))
    });
    resize(&mut world, 0, &[6]);
    assert!(world.run_until(5 * SECOND, |world| !status_of(world, 1).members.learners.is_empty()));
    world.run_for(SECOND);
    assert_eq!(status_of(&world, 1).members.voters, before.voters);
}

#[test]
fn a_newcomer_that_gets_no_log_neither_votes_nor_lets_a_voter_leave() {
    let (mut world, ..) = stage();
    world.intercept(|envelope| {
        matches!((envelope.to, &envelope.message), (Peer::Node(3..), Message::Replica(it))
            if it.group == HOME && !is_raft(envelope, "ping"))
    });
    resize(&mut world, 0, &[1]);
    world.run_for(5 * SECOND);
    let members = status_of(&world, 0).members;
    assert_eq!((members.voters, members.learners.len()), (vec![0, 1, 2], 1));
}

#[test]
fn a_replica_that_has_left_is_dropped_from_memory_disk_and_admissions() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    resize(&mut world, 0, &[1]);
    await_removal(&mut world, &[1]);
    world.run_for(2 * SECOND);
    assert!(status_of(&world, 0).members.admission_of(1).is_none());
    assert!(replica(&world, 1, HOME).is_none());
    world.isolate(&[Peer::Node(1)]);
    restart(&mut world, 1);
    assert!(replica(&world, 1, HOME).is_none_or(|it| it.last.index == 0));
}

#[test]
fn the_notes_name_a_lone_roots_member_and_the_nodes_that_left() {
    let (mut world, ..) = stage_with(Setup::new(4, 2, 1));
    resize(&mut world, 0, &[1, 2]);
    await_removal(&mut world, &[1, 2]);
    world.run_for(3 * SECOND);
    assert_eq!(world.note(3).root_members, [0]);
    assert_eq!(world.note(3).leavers.nodes, [1, 2]);
}

#[test]
fn a_probe_makes_a_node_host_a_group_only_if_it_is_asked_as_a_member() {
    // Node 9 holds neither.
    let (mut world, ..) = stage_with(Setup::new(10, 2, 3));
    // A new view would drop the home's replica again.
    world.run_for(2 * SECOND);
    for (group, to_member) in [(HOME, false), (HOME, true), (GroupId::Root, false), (GroupId::Root, true)] {
        let probe = ReplicaMessage {
            directory: Default::default(),
            group,
            from: Incarnation::default(),
            to: Incarnation::default(),
            admitted_at: None,
            batch: 0,
            seen_batch: 0,
            condition: Default::default(),
            body: ReplicaBody::Probe { round: 0, candidacy: None, to_member, nodes: u32::MAX },
        };
        world.deliver(&Envelope {
            from: Peer::Node(8),
            to: Peer::Node(9),
            message: Message::Replica(probe.into()),
        });
        world.run_for(MILLI);
        assert_eq!(replica(&world, 9, group).is_some(), to_member);
    }
}

/// Node 0 is all that is left of three.
fn stage_a_survivor() -> World {
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    write(&mut world, a, X, 1);
    [1, 2].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    world
}

#[test]
fn only_the_replica_that_the_operator_was_shown_is_forced_on() {
    let mut world = stage_a_survivor();
    let status = world.node(0).unwrap().status(true);
    let shown = Survivor::new(&status, &replica(&world, 0, GroupId::Root).unwrap());
    let view = status.view.unwrap();
    let mut of_another_layout = view.clone();
    of_another_layout.homes.clear();
    world.begin_salvage();
    let mut is_forced = |survivor, view| {
        let (from, message) = (world.attach(), Message::ForceRoot(survivor, view));
        world.deliver(&Envelope { from, to: Peer::Node(0), message });
        world.run_for(100 * MILLI);
        generation(replica(&world, 0, GroupId::Root).unwrap().term) > 0
    };
    for other in [
        Survivor { node: 1, ..shown },
        Survivor { process: ProcessId(7), ..shown },
        Survivor { term: shown.term + 1, ..shown },
        Survivor { last: Position::default(), ..shown },
    ] {
        assert!(!is_forced(other, view.clone()), "{other:?}");
    }
    assert!(!is_forced(shown, of_another_layout));
    assert!(is_forced(shown, view));
}

#[test]
fn nobody_hears_of_a_branch_before_it_is_on_the_disk() {
    let mut world = stage_a_survivor();
    world.drive(0).stalled_until = world.now() + SECOND;
    world.force(GroupId::Root);
    let has_branched = |world: &World| world.node(0).unwrap().note().history.generation() > 0;
    assert!(!world.run_until(900 * MILLI, has_branched));
    assert!(world.run_until(SECOND, has_branched));

    restart(&mut world, 0);
    start_all(&mut world, [1, 2]);
    assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
    assert_eq!(world.view().unwrap().history.generation(), 1);
}

#[test]
fn a_process_that_a_forced_root_has_forgotten_registers_again() {
    let (mut world, ..) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    // Node 5 hangs, out of the operator's reach.
    world.replace_hung(5, MemoryDisk::new(1));
    let history = world.note(0).history.clone();
    for node in 0..5 {
        world.kill(Peer::Node(node), Death::PowerLoss);
        world.drive(node).disk = MemoryDisk::new(1);
        world.set_note(node, Note { history: history.clone(), ..Note::default() });
    }
    start_all(&mut world, 0..5);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(2 * SECOND);
    assert!(!world.view().unwrap().processes.contains_key(&5));
    world.swap_twins(5);
    assert!(world.run_until(5 * SECOND, |world| {
        let view = world.node(0).unwrap().view();
        view.processes.contains_key(&5)
    }));
}

/// It may know of a later move than any other home.
#[test]
fn a_forced_root_waits_for_a_home_whose_majority_is_away() {
    // The root is on nodes 0 to 2, and home 1 on the other three.
    let (mut world, ..) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    [1, 2, 4, 5].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(2 * SECOND);
    world.force(HOME);
    world.run_for(3 * SECOND);
    assert!(world.leader(HOME).is_some() && world.view().unwrap().forcing.is_in_census);
    start_all(&mut world, [4, 5]);
    assert!(world.run_until(5 * SECOND, |world| !world.view().unwrap().forcing.is_in_census));
}

/// The driver lets in the peers of the note's history, and a root must not serve those of another.
#[test]
fn a_root_leads_only_under_a_note_of_its_own_history() {
    for (mut world, names) in [(World::new(Setup::new(3, 1, 3), 1), 1), (stage_a_survivor(), 2)] {
        if names == 2 {
            world.force(GroupId::Root);
        }
        let serves = |world: &World| world.leader(GroupId::Root).is_some();
        assert!(world.run_until(5 * SECOND, serves));
        let node = world.node(world.leader(GroupId::Root).unwrap()).unwrap();
        assert_eq!(node.note().history, node.status(true).view.unwrap().history);
        assert!(node.note().history.is_founded());
        assert_eq!(node.note().history.generation(), names - 1);
    }
}

/// The driver lets in the peers of the note's history. A view would change the note too, but only once the root serves.
#[test]
fn a_forced_root_has_left_the_former_history_before_it_is_elected() {
    let mut world = stage_a_survivor();
    world.force(GroupId::Root);
    assert!(world.run_until(SECOND, |world| {
        let root = replica(world, 0, GroupId::Root).unwrap();
        generation(root.term) == 1 && root.standing != Standing::Probing
    }));
    assert_eq!(world.leader(GroupId::Root), None);
    assert_eq!(world.node(0).unwrap().note().history.generation(), 1);
}

/// Runs for a second in which node 3 says that it is `fit` or not, and hears home 0's appends or not.
fn run_with_a_learner(world: &mut World, fit: bool, hears: bool) -> Members {
    for _ in 0..1000 {
        world.intercept(|envelope| {
            matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
                && (envelope.from == Peer::Node(3)
                    || envelope.to == Peer::Node(3) && is_raft(envelope, "append"))
        });
        world.run_for(MILLI);
        for mut envelope in world.stop_intercepting() {
            if let (Peer::Node(3), Message::Replica(message)) = (envelope.from, &mut envelope.message) {
                message.condition.fit &= fit;
            } else if !hears {
                continue;
            }
            world.deliver(&envelope);
        }
    }
    status_of(world, 0).members
}

#[test]
fn a_learner_is_promoted_only_when_it_is_both_fit_and_in_step() {
    let (mut world, a, _) = stage_with(Setup::new(4, 1, 3));
    resize(&mut world, 0, &[1]);
    assert_eq!(run_with_a_learner(&mut world, false, true).learners, [3]);
    assert_eq!(replica(&world, 3, HOME).unwrap().standing, Standing::Following);

    world.spawn(a, async |program| {
        run(&program, holdfast_client::Mode::Writing, async |it| it.write(X, &[2])).await
    });
    run_with_a_learner(&mut world, false, false);
    assert_eq!(run_with_a_learner(&mut world, true, false).learners, [3]);
    assert!(run_with_a_learner(&mut world, true, true).voters.contains(&3));
}

/// Registering would make the root take it for that machine's successor, and end that one.
#[test]
fn a_node_whose_number_a_forced_root_has_given_to_another_does_not_register() {
    for is_anothers in [false, true] {
        let (mut world, ..) = stage();
        resize(&mut world, 1, &[]);
        assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().processes.contains_key(&5)));
        let mut view = world.view().unwrap().clone();
        view.version += 1 << 32;
        view.history = view.history.branch(1);
        view.processes.remove(&5);
        if is_anothers {
            view.nodes[5].address = "another:7000".into();
        }
        world.intercept(|envelope| envelope.from == Peer::Node(5));
        let message = Message::FromRoot(RootReply::Hearsay(Box::new(view)));
        world.deliver(&Envelope { from: Peer::Node(0), to: Peer::Node(5), message });
        world.run_for(SECOND);
        let last_report = world.intercepted().iter().rev().find_map(|envelope| match &envelope.message {
            Message::ToRoot(RootRequest::Report(report)) => Some(report),
            _ => None,
        });
        assert_eq!(last_report.unwrap().unregistered.is_none(), is_anothers);
    }
}

/// Node 0 of three by itself, started with this note and told of this view.
fn node_told_of(note: &Note, change: impl FnOnce(&mut View, ProcessId)) -> Node {
    let layout = Setup::new(3, 1, 3).layout;
    let mut view = View::initial(&layout);
    let mut node =
        Restore::new(Config { note: note.clone(), ..Config::new(0, layout, 1) }).finish(Now::ZERO).unwrap();
    view.version = 5;
    change(&mut view, node.process());
    node.handle_message(Now::ZERO, Peer::Node(1), Message::FromRoot(RootReply::Hearsay(Box::new(view))));
    node
}

#[test]
fn an_old_view_takes_nothing_from_the_note() {
    let mut note =
        Note { root_changed_at: Position { term: 2, index: 9 }, root_members: vec![2], ..Note::default() };
    note.leavers = Leavers { as_of: 9, nodes: vec![1] };
    note.restore_mark.as_of = 9;
    let node = node_told_of(&note, |view, _| view.root.wanted = vec![0]);
    assert_eq!(node.view().version, 5);
    assert_eq!(node.note(), &note);
}

#[test]
fn a_view_of_a_former_history_registers_nobody() {
    let former = History::default().branch(1);
    let note = Note { history: former.branch(2), ..Note::default() };
    for (history, registered_at) in [(former, None), (note.history.clone(), Some(5))] {
        let node = node_told_of(&note, |view, process| {
            view.history = history;
            view.processes.insert(0, Registration { process, version: 5 });
        });
        assert_eq!(node.registered_at(), registered_at);
    }
}

#[test]
fn a_node_ends_on_a_peers_word_that_it_is_replaced() {
    let mut node = node_told_of(&Note::default(), |_, _| {});
    node.handle_replaced();
    node.advance(Now::from_secs(1));
    assert_eq!(node.ending(), Some(Ending::Replaced));
    assert_eq!(node.drain_messages().count(), 0);
}

/// It would otherwise take part in elections of the former root under the new history's name.
#[test]
fn a_node_gives_up_the_former_roots_log_as_soon_as_it_hears_of_the_branch() {
    let mut world = stage_a_survivor();
    world.force(GroupId::Root);
    world.run_for(SECOND);
    world.intercept(|envelope| envelope.from == Peer::Node(0));
    world.start(1);
    assert!(world.run_until(SECOND, |world| world.node(1).unwrap().note().history.generation() == 1));
    world.run_for(100 * MILLI);
    assert_eq!(replica(&world, 1, GroupId::Root).unwrap().last.index, 0);
}

/// A twin that did so would take its successor's place.
#[test]
fn a_registered_process_does_not_ask_to_be_registered_again() {
    let (mut world, ..) = stage();
    let asks = |envelope: &Envelope| matches!(&envelope.message, Message::ToRoot(RootRequest::Report(it)) if it.unregistered.is_some());
    assert!(world.run_until_sent(SECOND, asks).is_none());
}

/// A node that has lost its note learns the history from there.
#[test]
fn a_change_of_members_names_the_present_history() {
    let (mut world, ..) = stage();
    restart(&mut world, 1);
    await_whole(&mut world);
    assert_eq!(replica(&world, 1, GroupId::Root).unwrap().members.history, world.note(1).history);
}

#[test]
fn a_root_of_several_voters_recovers_with_most_of_the_other_nodes_and_no_fewer() {
    let (mut world, ..) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    lose_all_power(&mut world);
    start_all(&mut world, 0..4);
    assert!(!world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
    world.start(4);
    assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
}

#[test]
fn a_lone_root_recovers_without_the_nodes_that_no_later_note_has_back() {
    for (as_of, nodes) in [(0, Vec::new()), (u64::MAX, vec![1, 2])] {
        let (mut world, ..) = stage_with(Setup::new(4, 2, 1));
        resize(&mut world, 0, &[1, 2]);
        await_removal(&mut world, &[1, 2]);
        world.run_for(3 * SECOND);
        assert_eq!(replica(&world, 0, GroupId::Root).unwrap().members.voters, [0]);
        lose_all_power(&mut world);
        world.set_note(3, Note { leavers: Leavers { as_of, nodes }, ..world.note(3).clone() });
        start_all(&mut world, [0, 3]);
        assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
    }
}

#[test]
fn a_replica_that_the_root_has_left_stops_probing() {
    let (mut world, ..) = stage();
    resize(&mut world, 0, &[4]);
    await_removal(&mut world, &[4]);
    world.run_for(2 * SECOND);
    let left = (0..4).find(|node| !world.view().unwrap().root.members.contains(node)).unwrap();
    restart(&mut world, left);
    world.run_for(2 * SECOND);
    let is_probe = move |envelope: &Envelope| {
        envelope.from == Peer::Node(left)
            && matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Probe { .. }))
    };
    assert!(world.run_until_sent(SECOND, is_probe).is_none());
}

/// A root that is forced on from an old copy learns it from there.
#[test]
fn a_node_notes_that_a_restore_has_begun() {
    let node = node_told_of(&Note::default(), |view, _| {
        view.restoring = Some(7);
        view.restoring_as_of = 4;
    });
    assert_eq!((node.note().restore_mark.restoring, node.note().restore_mark.as_of), (Some(7), 4));
}

/// The first voter could come back with an older disk, ask only nodes that know of no second, and go on alone.
#[test]
fn a_lone_root_takes_no_second_voter_until_every_node_has_noted_its_learners() {
    let (mut world, ..) = stage_with(Setup::new(4, 2, 1));
    resize(&mut world, 0, &[1, 2]);
    await_removal(&mut world, &[1, 2]);
    world.run_for(3 * SECOND);
    resize(&mut world, 1, &[]);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().root.wanted.len() > 1));
    world.intercept(|envelope| {
        envelope.from == Peer::Node(3) && matches!(envelope.message, Message::ToRoot(RootRequest::Report(_)))
    });
    world.run_for(SECOND);
    let members = replica(&world, 0, GroupId::Root).unwrap().members;
    assert_eq!((members.voters.len(), members.learners.len()), (1, 2));
    world.stop_intercepting();
    assert!(
        world.run_until(5 * SECOND, |world| replica(world, 0, GroupId::Root).unwrap().members.voters.len()
            == 3)
    );
}

/// The root may have grown onto that node since this disk was copied.
#[test]
fn a_lone_root_waits_for_a_removed_node_that_a_later_note_has_back() {
    let (mut world, ..) = stage_with(Setup::new(4, 2, 1));
    resize(&mut world, 0, &[1, 2]);
    await_removal(&mut world, &[1, 2]);
    world.run_for(3 * SECOND);
    lose_all_power(&mut world);
    let leavers = Leavers { as_of: u64::MAX, nodes: vec![2] };
    world.set_note(3, Note { leavers, ..world.note(3).clone() });
    start_all(&mut world, [0, 3]);
    let has_a_root = |world: &World| world.leader(GroupId::Root).is_some();
    assert!(!world.run_until(5 * SECOND, has_a_root));
    world.start(1);
    assert!(world.run_until(5 * SECOND, has_a_root));
}

/// No disk says yet that the entry behind that view is committed.
#[test]
fn a_root_is_not_lost_by_a_view_that_the_end_of_its_log_leads_to() {
    let (mut world, ..) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    world.run_for(SECOND);
    let before = world.view().unwrap().version;
    resize(&mut world, 0, &[5]);
    assert!(world.run_until(SECOND, |world| world.view().unwrap().version > before));
    let view = Box::new(world.view().unwrap().clone());
    lose_all_power(&mut world);
    start_all(&mut world, 0..5);
    let message = Message::FromRoot(RootReply::Hearsay(view));
    world.deliver(&Envelope { from: Peer::Node(4), to: Peer::Node(0), message });
    assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
}

/// What waits for a stuck disk would otherwise fill the memory.
#[test]
fn a_follower_whose_disk_is_far_behind_takes_no_more_entries_and_a_leader_applies_none() {
    for stuck in [1, 0] {
        let (mut world, a, _) =
            stage_with(Setup { max_unflushed_bytes: Some(8 << 10), ..Setup::new(3, 1, 3) });
        world.drive(stuck).stalled_until = world.now() + SECOND;
        for page in 0..10 {
            world.spawn(a, async move |program| {
                let mode = holdfast_client::Mode::Writing;
                run(&program, mode, async |it| it.write(page << 12, &[1; 4096])).await
            });
            world.run_for(10 * MILLI);
        }
        let [stuck_one, sound] = [stuck, 2].map(|node| replica(&world, node, HOME).unwrap());
        match stuck {
            0 => assert!(stuck_one.applied < sound.applied),
            _ => assert!(stuck_one.last < sound.last),
        }
    }
}

/// Without node 4 nobody can take node 1's place, so it is still wanted. Without node 2, no first replica of the home can lead for good.
#[test]
fn a_leader_that_is_leaving_passes_over_another_leaver() {
    for down in [4, 2] {
        let (mut world, a, _) = stage();
        assert_eq!(world.view().unwrap().homes[0].wanted, [0, 1, 2]);
        world.kill(Peer::Node(down), Death::PowerLoss);
        world.run_for(3 * SECOND);
        write(&mut world, a, X, 1);
        resize(&mut world, 0, &[0, 1]);
        assert!(world.run_until(20 * SECOND, |world| world.leader(HOME).is_some_and(|node| node != 0)));
        assert_ne!(world.leader(HOME), Some(1), "with node {down} down");
        world.start(down);
        await_removal(&mut world, &[0, 1]);
        assert_eq!(read(&mut world, a, [X]), Ok([1]));
    }
}
