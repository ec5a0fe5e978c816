//! What ended epochs leave behind, at their witnesses and in their programs, is bounded. None of it is dropped before its time.

use std::time::Duration;

use holdfast_client::{Copied, Copier, Failure, Mode, Port, joined, outcome};
use holdfast_sim::world::Death;
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::ids::TryId;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{GroupId, Message, Peer};

use crate::doubts::{QUICK_AGE_STEP, QUICK_DAY};
use crate::stage::*;

const HOMES: u64 = 8;
const BUDGET_BYTES: u64 = 1 << 20;

fn joins(world: &mut World, peer: Peer) -> bool {
    let has_joined = world.run_until(3 * SECOND, |world| world.epoch_of(peer).is_some());
    has_joined && world.perform(peer, async |mut program| joined(&mut program).await).is_ok()
}

/// Each home is the witness of one commit.
fn write_at_every_home(world: &mut World, peer: Peer) -> Vec<TryId> {
    world.perform(peer, async |program| {
        let mut ids = Vec::new();
        for home in 0..HOMES {
            let body = async |attempt: &mut holdfast_client::Try<_>| {
                put(attempt, home * RUN_BYTES, 1);
                Ok(attempt.id())
            };
            ids.push(run(&program, Mode::Writing, body).await.unwrap());
        }
        ids
    })
}

fn have_committed(world: &mut World, peer: Peer, ids: &[TryId]) -> bool {
    let is_committed = |&id| {
        world.perform(peer, async move |mut program| outcome(&mut program, id).await)
            == Ok(Outcome::Committed)
    };
    ids.iter().all(is_committed)
}

/// The program is paused until the root has fenced it, and then hears of that.
fn fence(world: &mut World, peer: Peer) {
    let epoch = world.epoch_of(peer).unwrap();
    world.pause(peer);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().is_fenced(epoch)));
    world.resume(peer);
    assert!(world.run_until(10 * SECOND, |world| world.epoch_of(peer) != Some(epoch)));
}

/// Each node has 64 KiB beside its pages. One program is in doubt throughout, and comes back only when no epoch is to be had.
#[test]
fn a_witness_does_not_grow_with_the_number_of_programs_that_have_crashed() {
    crash_programs_until_one_is_refused(within_a_day);
}

/// Nothing expires before the test ends.
fn within_a_day(setup: Setup) -> Setup {
    Setup { age_step: Some(QUICK_AGE_STEP * 5), ..setup }
}

fn crash_programs_until_one_is_refused(adapt: fn(Setup) -> Setup) {
    let setup = Setup {
        memory_budget_bytes: BUDGET_BYTES as usize,
        memory_limit_bytes: BUDGET_BYTES + (64 << 10) + HOMES * PAGE_BYTES as u64 * 13 / 10,
        age_step: Some(Duration::from_millis(100)),
        gives_notice: false,
        ..Setup::new(3, HOMES as u32, 3)
    };
    let (mut world, doubter, resident) = stage_with(adapt(setup));
    world.oracle = None;
    write_at_every_home(&mut world, resident);
    let mut attempt = write_both(&mut world, doubter);
    let id = attempt.id();
    world.intercept(move |envelope| {
        envelope.to == doubter && (is_yes(envelope) || matches!(envelope.message, Message::FromHome(..)))
    });
    assert_eq!(commit(&mut world, doubter, attempt), Err(Failure::Unknown));
    world.pause(doubter);
    // From now on it is as if each program crashed just before it could acknowledge its outcomes.
    world.intercept(is_acknowledgement);
    let fullness = |world: &World| world.node(0).unwrap().status(false).fullness;
    loop {
        // The limit, a sixteenth more, and a tenth for each of the two programs whose records may be unpacked.
        assert!(fullness(&world).memory_percent < 130, "it grows to {:?}", fullness(&world));
        let peer = world.attach();
        let is_refused = !joins(&mut world, peer);
        if !is_refused {
            write_at_every_home(&mut world, peer);
        }
        world.detach(peer);
        // Until its records are packed they are far larger, and the next one may have to wait for that.
        world.run_for(SECOND / 4);
        if is_refused {
            break;
        }
    }
    world.stop_intercepting();
    assert!(fullness(&world).is_full_of_outcomes && fullness(&world).memory_percent > 100);
    // In quick steps, that is more than a day.
    world.run_for(20 * SECOND);
    let percent = fullness(&world).memory_percent;
    for _ in 0..3 {
        let peer = world.attach();
        assert!(!joins(&mut world, peer));
    }
    assert!(fullness(&world).memory_percent <= percent);

    world.resume(doubter);
    world.run_for(SECOND);
    assert!(!joins(&mut world, doubter));
    assert!(have_committed(&mut world, doubter, &[id]));
    write_at_every_home(&mut world, resident);

    world.setup.memory_limit_bytes *= 2;
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    await_whole(&mut world);
    assert!(joins(&mut world, doubter));
}

/// If nothing expired, these nodes would refuse programs after a hundred or so. Each crashes before it can acknowledge its outcomes.
#[test]
fn programs_may_come_and_go_for_ever() {
    let setup = Setup {
        memory_budget_bytes: BUDGET_BYTES as usize,
        memory_limit_bytes: BUDGET_BYTES + (192 << 10) + HOMES * PAGE_BYTES as u64 * 13 / 10,
        age_step: Some(QUICK_AGE_STEP),
        gives_notice: false,
        ..Setup::new(3, HOMES as u32, 3)
    };
    let (mut world, resident, _) = stage_with(setup);
    world.oracle = None;
    write_at_every_home(&mut world, resident);
    let free_pages = |world: &World| world.node(0).unwrap().status(false).fullness.free_pages;
    // A node measures its replicas only now and then.
    world.run_for(SECOND);
    let before = free_pages(&world);
    world.intercept(is_acknowledgement);
    for nth in 0..400 {
        let peer = world.attach();
        assert!(joins(&mut world, peer), "program {nth} is refused");
        write_at_every_home(&mut world, peer);
        world.detach(peer);
        world.run_for(SECOND / 4);
    }
    assert!(free_pages(&world) + 8 < before);
    world.run_for(2 * QUICK_DAY);
    assert!(free_pages(&world) >= before, "{} pages of {before} are free", free_pages(&world));
}

/// No leader lasts for a step, and no node does either.
#[test]
fn ended_epochs_are_packed_although_all_nodes_keep_restarting() {
    let setup = Setup {
        memory_budget_bytes: BUDGET_BYTES as usize,
        memory_limit_bytes: BUDGET_BYTES + (64 << 10) + HOMES * PAGE_BYTES as u64 * 13 / 10,
        age_step: Some(Duration::from_secs(60)),
        ..Setup::new(3, HOMES as u32, 3)
    };
    let (mut world, a, b) = stage_with(setup);
    world.oracle = None;
    [a, b].into_iter().for_each(|peer| world.detach(peer));
    let is_served = |world: &mut World| {
        let peer = world.attach();
        let has_joined = joins(world, peer);
        if has_joined {
            write_at_every_home(world, peer);
        }
        world.detach(peer);
        world.run_for(SECOND / 4);
        has_joined
    };
    assert!((0..50).any(|_| !is_served(&mut world)));
    for _ in 0..3 {
        lose_all_power(&mut world);
        start_all(&mut world, 0..3);
        await_whole(&mut world);
        world.run_for(25 * SECOND);
    }
    assert!(is_served(&mut world));
}

/// Programs crash until one is refused. Node 2 is small, and the others have plenty. Nobody is attached afterwards.
fn with_one_node_full_of_outcomes(adapt: fn(Setup) -> Setup) -> World {
    let setup = Setup {
        memory_budget_bytes: BUDGET_BYTES as usize,
        age_step: Some(Duration::from_millis(100)),
        gives_notice: false,
        ..Setup::new(3, HOMES as u32, 3)
    };
    let (mut world, a, b) = stage_with(adapt(setup));
    world.oracle = None;
    write_at_every_home(&mut world, a);
    [a, b].into_iter().for_each(|peer| world.detach(peer));
    world.setup.memory_limit_bytes = BUDGET_BYTES + (64 << 10) + HOMES * PAGE_BYTES as u64 * 13 / 10;
    world.kill(Peer::Node(2), Death::Killed);
    world.start(2);
    await_whole(&mut world);
    world.intercept(is_acknowledgement);
    let is_refused = |_| {
        let peer = world.attach();
        let has_joined = joins(&mut world, peer);
        if has_joined {
            write_at_every_home(&mut world, peer);
        }
        world.detach(peer);
        world.run_for(SECOND / 4);
        !has_joined
    };
    assert!((0..500).any(is_refused));
    world.stop_intercepting();
    world.run_for(20 * SECOND);
    let is_full = |node| world.node(node).unwrap().status(false).fullness.is_full_of_outcomes;
    assert_eq!([0, 1, 2].map(is_full), [false, false, true]);
    world
}

#[test]
fn a_node_that_is_full_of_outcomes_keeps_no_backup_out_and_nobody_once_it_is_stopped() {
    let mut world = with_one_node_full_of_outcomes(within_a_day);
    let percent = |world: &World| world.node(2).unwrap().status(false).fullness.memory_percent;
    let before = percent(&world);
    for _ in 0..20 {
        let backup = world.attach_for(Purpose::Backup);
        assert!(joins(&mut world, backup), "a backup is refused");
        let pages = world.perform(backup, async |program| {
            let (mut copier, mut attempt) =
                (Copier::new(1 << 20, &Default::default()), program.begin(Mode::ReadOnly));
            let mut pages = 0;
            while let Copied::Some(changes) = copier.advance(&mut attempt).await.unwrap() {
                pages += changes.iter().flat_map(|it| it.pages()).count() as u64;
            }
            pages
        });
        assert_eq!(pages, HOMES);
        world.detach(backup);
    }
    assert!(percent(&world) <= before);

    let peer = world.attach();
    assert!(!joins(&mut world, peer));
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(5 * SECOND);
    assert!(joins(&mut world, peer));
    write_at_every_home(&mut world, peer);
}

/// The program commits and is fenced until it does not rejoin, which must be soon. Its bound is that of a few epochs.
fn with_a_program_full_of_records() -> (World, Peer, Vec<TryId>) {
    let setup = Setup { most_record_bytes: Some(5_000), ..Setup::new(3, HOMES as u32, 3) };
    let (mut world, peer, _) = stage_with(setup);
    let mut ids = Vec::new();
    for fences in 0.. {
        assert!(fences < 10, "they grow");
        ids.extend(write_at_every_home(&mut world, peer));
        fence(&mut world, peer);
        if !joins(&mut world, peer) {
            assert!(fences > 1);
            break;
        }
    }
    (world, peer, ids)
}

#[test]
fn a_program_that_is_fenced_again_and_again_keeps_a_bounded_number_of_bits() {
    let (mut world, peer, ids) = with_a_program_full_of_records();
    assert!(world.perform(peer, async |program| program.shared().is_full_of_records()));
    // The library says why only with this failure.
    let rejoined = world.perform(peer, async |mut program| {
        let (shared, deadline) = (program.shared().clone(), program.now() + program.timeout());
        shared.rejoined(&mut program, deadline).await
    });
    assert_eq!(rejoined, Err(Failure::Unavailable(GroupId::Root)));
    fail_over(&mut world, 0);
    assert!(have_committed(&mut world, peer, &ids));
}

#[test]
fn a_program_rejoins_however_often_it_was_fenced() {
    let setup = Setup { most_record_bytes: Some(5_000), ..Setup::new(3, HOMES as u32, 3) };
    let (mut world, peer, _) = stage_with(setup);
    let always_rejoins = (0..10).all(|_| {
        write_at_every_home(&mut world, peer);
        fence(&mut world, peer);
        world.run_until(12 * SECOND, |world| world.epoch_of(peer).is_some()) && joins(&mut world, peer)
    });
    holdfast_known::known_issue("fenced-too-often", "stays out", || assert!(always_rejoins, "it stays out"));
}

/// A program counts at most a second for each leap of its clock.
#[test]
fn a_program_that_is_full_of_records_rejoins_after_two_days() {
    let (mut world, peer, _) = with_a_program_full_of_records();
    for _ in 0..2 * 24 * 3600 {
        world.jump_clock(peer, SECOND);
        world.run_for(MILLI);
    }
    world.run_for(60 * SECOND);
    assert!(joins(&mut world, peer));
    write_at_every_home(&mut world, peer);
}
