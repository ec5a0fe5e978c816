//! Machines that are slow, lossy or just back: who hands over, and who does not.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use holdfast_checker::{Event, Shape};
use holdfast_client::Mode;
use holdfast_sim::load::Load;
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::links::LinkSample;
use holdfast_wire::message::{ReplicaBody, RootReply};
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::Rng;

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);

fn terms(world: &World) -> Vec<u64> {
    world.replicas().values().flatten().map(|(_, replica)| replica.term).collect()
}

/// Has the compute node write to both homes without a break.
fn keep_busy(world: &mut World, peer: Peer) {
    for at in [X, Y] {
        world.spawn(peer, async move |program| {
            loop {
                let mut attempt = program.begin(Mode::Writing);
                put(&mut attempt, at, 1);
                _ = attempt.commit().await;
                program.sleep(10 * MILLI).await;
            }
        });
    }
}

/// Tells every node that its links to and from the `lossy` ones repeat a fifth of their packets.
fn lose_packets(world: &mut World, lossy: &[NodeId], duration: Micros) {
    lose_packets_on(world, |from, to| lossy.contains(&from) || lossy.contains(&to), duration);
}

fn lose_packets_on(world: &mut World, is_lossy: impl Fn(NodeId, NodeId) -> bool, duration: Micros) {
    for _ in 0..duration / (100 * MILLI) {
        for me in world.nodes() {
            let sample =
                |node| LinkSample { node, sent: 50, sent_again: if is_lossy(me, node) { 10 } else { 0 } };
            world.report_links(me, world.nodes().filter(|&node| node != me).map(sample));
        }
        world.run_for(100 * MILLI);
    }
}

#[test]
fn a_lossy_leader_hands_over_and_gets_its_place_back_when_it_is_well() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    lose_packets(&mut world, &[0], 700 * MILLI);
    assert!(world.replicas().into_keys().all(|group| world.leader(group).is_some_and(|leader| leader != 0)));
    let before = terms(&world);
    lose_packets(&mut world, &[0], 20 * SECOND);
    assert_eq!(terms(&world), before);
    lose_packets(&mut world, &[], 10 * SECOND);
    assert!(world.has_preferred_leaders());
}

#[test]
fn a_leader_learns_from_the_others_that_it_misses_their_packets() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    lose_packets_on(&mut world, |_, to| to == 0, SECOND);
    assert!(world.replicas().into_keys().all(|group| world.leader(group).is_some_and(|leader| leader != 0)));
}

#[test]
fn nobody_hands_over_for_a_lossy_follower_or_when_all_are_lossy() {
    for lossy in [&[1][..], &[0, 1, 2, 3, 4]] {
        let (mut world, ..) = stage();
        world.run_for(SECOND);
        let before = terms(&world);
        lose_packets(&mut world, lossy, 5 * SECOND);
        lose_packets(&mut world, &[], 10 * SECOND);
        assert_eq!(terms(&world), before, "{lossy:?}");
    }
}

#[test]
fn nobody_hands_over_when_a_loss_that_all_suffer_comes_back() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    let before = terms(&world);
    for _ in 0..3 {
        lose_packets(&mut world, &[0, 1, 2, 3, 4], 2 * SECOND);
        lose_packets(&mut world, &[], 2 * SECOND);
    }
    assert_eq!(terms(&world), before);
}

/// The elections in a minute in which each envelope is a segment, and each link repeats this share of them at random.
fn elections_under(setup: Setup, is_busy: bool, percent: impl Fn([NodeId; 2]) -> u32) -> u64 {
    elections_within(60, stage_with(setup), is_busy, percent)
}

fn elections_within(
    seconds: u64,
    (mut world, a, _): (World, Peer, Peer),
    is_busy: bool,
    percent: impl Fn([NodeId; 2]) -> u32,
) -> u64 {
    if is_busy {
        keep_busy(&mut world, a);
    }
    let envelopes = Rc::new(RefCell::new(BTreeMap::<[NodeId; 2], u32>::new()));
    let counted = envelopes.clone();
    world.intercept(move |envelope| {
        if let (Peer::Node(from), Peer::Node(to)) = (envelope.from, envelope.to) {
            *counted.borrow_mut().entry([from, to]).or_default() += 1;
        }
        false
    });
    let elections = |world: &World| -> u64 {
        world.replicas().values().filter_map(|group| group.iter().map(|(_, it)| it.term).max()).sum()
    };
    let before = elections(&world);
    for _ in 0..seconds * 10 {
        world.run_for(100 * MILLI);
        let envelopes = envelopes.take();
        for me in world.nodes() {
            let samples = envelopes.range([me, 0]..[me + 1, 0]).map(|(&link, &count)| {
                let sent_again =
                    (0..count).filter(|_| world.rng.random_ratio(percent(link), 100)).count() as u32;
                LinkSample { node: link[1], sent: count + sent_again, sent_again }
            });
            let samples: Vec<_> = samples.collect();
            world.report_links(me, samples.into_iter());
        }
    }
    elections(&world) - before
}

#[test]
fn losses_that_no_hand_over_cures_do_not_keep_homes_moving() {
    for (replicas, is_busy) in [(3, true), (5, false), (5, true)] {
        let setup = || Setup::new(5, 2, replicas);
        let everywhere = [1, 2, 5].map(|percent| elections_under(setup(), is_busy, |_| percent));
        let at_two = elections_under(setup(), is_busy, |link| {
            20 * u32::from(link.iter().any(|it| [1, 4].contains(it)))
        });
        // Once in five seconds, for each of three groups.
        assert!(everywhere.iter().all(|&it| it <= 36) && at_two <= 36, "{everywhere:?}, {at_two}");
    }
}

/// All links are alike, so no node would make a better leader.
#[test]
fn a_slight_loss_that_all_suffer_causes_no_election() {
    assert_eq!([0, 1, 2].map(|percent| elections_under(Setup::new(5, 2, 5), true, |_| percent)), [0; 3]);
}

#[test]
fn nor_does_one_that_is_near_the_threshold() {
    let lossy: u64 = (3..6).map(|percent| elections_under(Setup::new(5, 2, 3), true, |_| percent)).sum();
    assert!(lossy == 0, "{lossy} needless elections in three minutes");
}

/// Most quiet links have lost nothing yet.
#[test]
fn nor_does_its_onset() {
    let elections = |seed| elections_within(2, stage_with_seed(Setup::new(5, 2, 3), seed), true, |_| 5);
    let moved = (2..42).filter(|&seed| elections(seed) > 0).count();
    assert!(moved == 0, "needless elections in {moved} of 40 onsets");
}

#[test]
fn disks_that_are_all_erratic_cause_no_hand_over() {
    let (mut world, a, _) = stage();
    keep_busy(&mut world, a);
    world.run_for(SECOND);
    let before = terms(&world);
    for _ in 0..40 {
        for node in world.nodes() {
            world.drive(node).latency = [MILLI, 100 * MILLI, 1500 * MILLI][world.rng.random_range(0..3)];
        }
        world.run_for(100 * MILLI);
    }
    world.nodes().for_each(|node| world.drive(node).latency = MILLI);
    world.run_for(15 * SECOND);
    assert_eq!(terms(&world), before);
}

#[test]
fn a_commit_waits_out_one_stall_at_most_however_the_disks_take_turns() {
    const STALL: Micros = 600 * MILLI;
    let (mut world, a, _) = stage();
    let slowest = world.spawn(a, async |program| {
        let (mut slowest, end) = (0, program.true_time() + 20 * SECOND);
        while program.true_time() < end {
            let (mut attempt, began) = (program.begin(Mode::Writing), program.true_time());
            [X, Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
            assert_eq!(attempt.commit().await, Ok(()));
            slowest = slowest.max(program.true_time() - began);
            program.sleep(10 * MILLI).await;
        }
        slowest
    });
    while !slowest.is_done() {
        for node in world.nodes() {
            let now = world.now();
            if now > world.drive(node).stalled_until + 100 * MILLI && world.rng.random_ratio(1, 50) {
                world.drive(node).stalled_until = now + STALL;
            }
        }
        world.run_for(10 * MILLI);
    }
    let slowest = world.finish(slowest);
    assert!((STALL / 2..STALL + 50 * MILLI).contains(&slowest), "it took {slowest} us");
}

#[test]
fn a_stall_of_all_disks_costs_contended_sections_little_more_than_the_stall() {
    const STALL: Micros = 800 * MILLI;
    let mut setup = Setup::new(9, 12, 3);
    setup.layout.cells = 3;
    setup.disk_latency = MILLI;
    let (mut world, ..) = stage_with(setup);
    let load = Load {
        shape: Shape::new(2048, 64, 64).with_quiet(16),
        computes: 4,
        threads: 18,
        think: 10 * MILLI,
        burst: 1,
        readers: 0.0,
        prefetches: 0.5,
        questions: 0.0,
        dawdling: 0,
        dawdlers: 20,
        backups: false,
        scribblers: 0,
        bells: false,
        slab_pages: 0,
        calls: None,
    };
    for _ in 0..load.computes {
        load.attach(&mut world);
    }
    world.run_for(SECOND / 2);
    let stalled_until = world.now() + STALL;
    world.nodes().for_each(|node| world.drive(node).stalled_until = stalled_until);
    world.run_for(STALL + 300 * MILLI);
    world.books.borrow_mut().closing = true;
    assert!(world.run_until(10 * SECOND, World::is_idle));

    let (mut section_began, mut try_began, mut slowest) = (BTreeMap::new(), BTreeMap::new(), 0);
    for event in &world.books.borrow().history {
        match event {
            Event::Tried(tried) => {
                try_began.insert(tried.id.client, tried.began);
                if !tried.retry {
                    section_began.insert(tried.id.client, tried.began);
                }
            }
            Event::Ended { id, took, .. } => {
                slowest = slowest.max(try_began[&id.client] + took - section_began[&id.client]);
            }
            _ => {}
        }
    }
    assert!((STALL..STALL + 400 * MILLI).contains(&slowest), "it took {slowest} us");
}

#[test]
fn a_leader_sits_out_a_slow_flush_and_leaves_a_stuck_disk() {
    let (mut world, a, _) = stage();
    keep_busy(&mut world, a);
    world.run_for(SECOND);
    let before = terms(&world);
    world.drive(0).latency = 700 * MILLI;
    world.run_for(100 * MILLI);
    world.drive(0).latency = MILLI;
    world.run_for(10 * SECOND);
    assert_eq!(terms(&world), before);
    world.drive(0).latency = 60 * SECOND;
    world.run_for(3 * SECOND);
    assert_eq!(world.leader(HOME), Some(1));
}

#[test]
fn a_node_that_was_paused_is_on_probation_like_one_that_restarted() {
    let (mut world, ..) = stage();
    world.run_for(3 * SECOND);
    world.pause(Peer::Node(0));
    world.run_for(10 * SECOND);
    world.resume(Peer::Node(0));
    world.run_for(2 * SECOND);
    assert_eq!(world.leader(HOME), Some(1));
    assert!(world.run_until(5 * SECOND, World::has_preferred_leaders));
}

#[test]
fn a_leader_gets_its_place_back_among_short_readers_but_waits_for_a_long_one() {
    for (reads_for, is_back) in [(300 * MILLI, true), (20 * SECOND, false)] {
        let (mut world, a, _) = stage();
        world.pause(Peer::Node(0));
        world.run_for(3 * SECOND);
        for _ in 0..3 {
            world.spawn(a, async move |program| {
                loop {
                    let mut reader = program.begin(holdfast_client::Mode::ReadOnly);
                    _ = get(&mut reader, X).await;
                    program.sleep(reads_for).await;
                }
            });
            world.run_for(100 * MILLI);
        }
        keep_busy(&mut world, a);
        world.resume(Peer::Node(0));
        assert_eq!(world.run_until(10 * SECOND, World::has_preferred_leaders), is_back);
    }
}

#[test]
fn a_waking_node_is_not_sent_the_log_once_for_each_heartbeat_that_it_slept_through() {
    let (mut world, a, _) = stage();
    keep_busy(&mut world, a);
    world.pause(Peer::Node(0));
    world.run_for(10 * SECOND);
    let missed = world.replicas()[&HOME].iter().map(|(_, it)| it.last.index).max().unwrap() as usize;
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    world.intercept(move |envelope| {
        if let Message::Replica(message) = &envelope.message
            && let ReplicaBody::Raft(raft) = &message.body
            && (envelope.to, message.group) == (Peer::Node(0), HOME)
        {
            count.set(count.get() + raft.entries.len());
        }
        false
    });
    world.resume(Peer::Node(0));
    world.run_for(200 * MILLI);
    assert!((missed / 2..3 * missed).contains(&sent.get()), "{} entries sent for {missed}", sent.get());
}

#[test]
fn tries_in_doubt_are_settled_as_soon_as_the_silent_home_has_a_new_leader() {
    for lead in (0..200).step_by(25) {
        let (mut world, a, _) = stage();
        let mut attempt = write_both(&mut world, a);
        world.pause(Peer::Node(2));
        world.run_for(lead * MILLI);
        world.spawn(a, async move |_| attempt.commit().await);
        let serves =
            |envelope: &Envelope| matches!(envelope.message, Message::Leads(GroupId::Home(1), 2.., _));
        assert!(world.run_until_sent(SECOND, serves).is_some());
        let is_settled =
            |world: &World| world.replicas()[&HOME].iter().any(|(at, it)| (*at, it.prepared) == (0, 0));
        assert!(world.run_until(30 * MILLI, is_settled), "{lead} ms into the pause");
    }
}

#[test]
fn a_lossy_leader_steps_down_even_if_it_cannot_get_through_to_its_successor() {
    let (mut world, a, _) = stage();
    keep_busy(&mut world, a);
    world.run_for(SECOND);
    lose_packets(&mut world, &[0], 300 * MILLI);
    world.intercept(|envelope| (envelope.from, envelope.to) == (Peer::Node(0), Peer::Node(1)));
    lose_packets(&mut world, &[0], 400 * MILLI);
    assert_eq!(world.leader(HOME), Some(2));
}

#[test]
fn a_lossy_leader_steps_down_even_if_its_only_sound_follower_has_fallen_behind() {
    let (mut world, a, _) = stage();
    keep_busy(&mut world, a);
    world.run_for(SECOND);
    lose_packets(&mut world, &[1], SECOND);
    lose_packets(&mut world, &[], 2 * SECOND);
    world.intercept(|envelope| {
        (envelope.from, envelope.to) == (Peer::Node(0), Peer::Node(2)) && is_raft(envelope, "append")
    });
    lose_packets(&mut world, &[0], 700 * MILLI);
    assert!(world.leader(HOME).is_some_and(|leader| leader != 0));
}

#[test]
fn a_lossy_leader_hands_over_to_followers_that_were_lossy_a_moment_ago() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    lose_packets(&mut world, &[1], SECOND);
    lose_packets(&mut world, &[2], SECOND);
    lose_packets(&mut world, &[0], 700 * MILLI);
    assert!(world.leader(HOME).is_some_and(|leader| leader != 0));
}

#[test]
fn a_hand_back_that_failed_does_not_keep_a_lossy_leader_in_its_place() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    world.pause(Peer::Node(0));
    world.run_for(2 * SECOND);
    world.resume(Peer::Node(0));
    let is_hand_back = |envelope: &Envelope| is_raft(envelope, "take-over") && envelope.to == Peer::Node(0);
    world.intercept(is_hand_back);
    assert!(world.run_until_sent(10 * SECOND, is_hand_back).is_some());
    lose_packets(&mut world, &[1], 800 * MILLI);
    assert!(world.leader(HOME).is_some_and(|leader| leader != 1));
}

#[test]
fn a_replica_that_is_catching_up_does_not_depose_the_leader_after_a_hand_over() {
    for lead in (0..50).step_by(10) {
        let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
        keep_busy(&mut world, a);
        world.run_for(SECOND);
        world.kill(Peer::Node(4), Death::PowerLoss);
        world.run_for(100 * MILLI);
        world.intercept(|envelope| envelope.to == Peer::Node(4) && is_raft(envelope, "append"));
        world.start(4);
        world.run_for(100 * MILLI + lead * MILLI);
        let term = |world: &World| world.replicas()[&HOME].iter().map(|(_, it)| it.term).max().unwrap();
        let before = term(&world);
        lose_packets(&mut world, &[0], SECOND);
        assert_eq!(term(&world), before + 1, "{lead} ms later");
    }
}

/// Two followers' accounts are from before the hand-over, and the former leader's is from after it. So none says that it leads.
#[test]
fn nor_does_one_that_gets_some_accounts_late() {
    for lead in (0..400).step_by(100) {
        let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
        keep_busy(&mut world, a);
        world.run_for(SECOND);
        world.kill(Peer::Node(4), Death::PowerLoss);
        world.run_for(100 * MILLI);
        let is_late = |envelope: &Envelope| {
            let Message::Replica(it) = &envelope.message else { return false };
            let is_account = it.group == HOME && matches!(it.body, ReplicaBody::Account { .. });
            is_account && matches!(envelope.from, Peer::Node(1 | 2))
        };
        // A replica that hears its leader does not probe.
        let is_leaders = |it: &Envelope| is_raft(it, "append") || is_raft(it, "ping");
        world.intercept(move |it| it.to == Peer::Node(4) && (is_leaders(it) || is_late(it)));
        world.start(4);
        world.run_for(100 * MILLI + lead * MILLI);
        let term = |world: &World| world.replicas()[&HOME].iter().map(|(_, it)| it.term).max().unwrap();
        let before = term(&world);
        lose_packets(&mut world, &[0], 700 * MILLI);
        let late = Vec::from_iter(world.intercepted().iter().filter(|it| is_late(it)).cloned());
        assert!(!late.is_empty());
        for account in late {
            world.deliver(&account);
            world.run_for(10 * MILLI);
        }
        assert_eq!(term(&world), before + 1, "{lead} ms later");
    }
}

#[test]
fn a_lossy_leader_hands_over_even_while_its_followers_miss_the_root() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    world.intercept(|envelope| matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_))));
    world.run_for(SECOND);
    world.stop_intercepting();
    lose_packets(&mut world, &[0], 600 * MILLI);
    assert_eq!(world.leader(HOME), Some(1));
}

#[test]
fn a_leader_whose_pulses_are_only_late_stays_for_a_while() {
    let (mut world, ..) = stage();
    world.run_for(SECOND);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(2) && matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_)))
    });
    world.run_for(3 * SECOND);
    assert_eq!(world.leader(GroupId::Home(1)), Some(2));
    world.run_for(2 * SECOND);
    assert_eq!(world.leader(GroupId::Home(1)), Some(3));
}

#[test]
fn two_leaders_that_cannot_reach_each_other_settle_through_their_followers() {
    let (mut world, a, b) = stage();
    let attempt = write_both(&mut world, a);
    let leaders = [Peer::Node(0), Peer::Node(2)];
    world.intercept(move |envelope| {
        let between_leaders = leaders.contains(&envelope.from) && leaders.contains(&envelope.to);
        (between_leaders && matches!(envelope.message, Message::ToHome(..) | Message::PassOn(..)))
            || (envelope.from == a && (is_decision(envelope, 0) || is_decision(envelope, 1)))
    });
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let committed_at = world.now();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
    assert!(world.now() < committed_at + SECOND);
}
