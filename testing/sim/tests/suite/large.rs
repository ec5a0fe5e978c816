//! A large free takes effect at once, and its pages are visited a few at a time. Nobody can tell, whatever happens meanwhile.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, SECOND, Seen, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::message::{HomeRequest, RootRequest};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::{GroupId, Message, Peer};

use crate::stage::*;

const PAGES: u64 = 2000;
/// The block begins in slot 0, which home 0 has.
const FIRST_PAGE: u64 = 64 * PAGES_PER_RUN;
const FIRST: u64 = FIRST_PAGE * PAGE_BYTES as u64;
/// On home 0, and among the last to be visited.
const LATE: u64 = FIRST + 62 * RUN_BYTES;

/// Every page of the block begins with a 1. A node visits two pages in a tick, so it takes many seconds over them.
fn stage_block() -> (World, Peer, Peer) {
    let mut setup = Setup { chunk_bytes: 512, ..Setup::new(5, 2, 3) };
    setup.storage.log_limit_bytes = Some(256 << 10);
    let (mut world, a, b) = stage_with(setup);
    let fill = async |attempt: &mut Try<Program>| {
        (0..PAGES).try_for_each(|nth| attempt.write(FIRST + nth * PAGE_BYTES as u64, &[1]))
    };
    world.perform(a, async move |program| run(&program, Mode::Writing, fill).await).unwrap();
    world.run_for(10 * MILLI);
    (world, a, b)
}

fn free(world: &mut World, peer: Peer) {
    let body = async |attempt: &mut Try<Program>| attempt.zero(FIRST_PAGE, PAGES);
    world.perform(peer, async move |program| run(&program, Mode::Writing, body).await).unwrap();
}

/// The sum of the pages' first words.
fn sum(world: &mut World, peer: Peer) -> u64 {
    let body = async |attempt: &mut Try<Program>| {
        let mut bytes = vec![0; PAGES as usize * PAGE_BYTES];
        attempt.read(FIRST, &mut bytes).await?;
        Ok(bytes.chunks(PAGE_BYTES).map(|page| u64::from_le_bytes(*page.first_chunk().unwrap())).sum())
    };
    world.perform(peer, async move |program| run(&program, Mode::ReadOnly, body).await).unwrap()
}

fn is_under_way(world: &World) -> bool {
    status_of(world, 0).pages > PAGES / 8
}

#[test]
fn a_large_free_shows_at_once_and_its_memory_comes_back_bit_by_bit() {
    let (mut world, a, b) = stage_block();
    let (mut old_reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, X);
    let (mut old_writer, _) = open_and_get(&mut world, b, Mode::Writing, LATE);
    free(&mut world, a);
    assert_eq!(sum(&mut world, a), 0);
    put(&mut old_writer, X, 1);
    assert_eq!(commit(&mut world, b, old_writer), Err(Failure::Conflict(Some(LATE))));
    write(&mut world, a, LATE + 8, 5);
    assert_eq!(read(&mut world, a, [LATE, LATE + 8]), Ok([0, 5]));
    assert!(is_under_way(&world));

    // It finds pages that have been visited, written again, and not visited yet, and at the end only the first kind.
    for offset in [0, 2 * PAGE_BYTES as u64] {
        let seen;
        (old_reader, seen) = world.perform(b, async move |_| {
            let mut seen = Vec::new();
            for at in [FIRST + offset, LATE + offset, LATE + offset + PAGE_BYTES as u64] {
                seen.push(get(&mut old_reader, at).await);
            }
            (old_reader, seen)
        });
        assert_eq!(seen, [Ok(1); 3]);
        assert!(world.run_until(200 * SECOND, |world| status_of(world, 0).pages == 1));
    }
}

#[test]
fn a_new_leader_carries_on_with_it() {
    let (mut world, a, _) = stage_block();
    free(&mut world, a);
    fail_over(&mut world, 0);
    assert_eq!(sum(&mut world, a), 0);
    assert!(is_under_way(&world));
    assert!(world.run_until(60 * SECOND, |world| {
        world.replicas()[&GroupId::Home(0)].iter().all(|(_, replica)| replica.pages == 0)
    }));
}

/// Node 0 has been sent half of the block when that is freed. It starts from that copy, and then leads.
#[test]
fn a_copy_and_its_checkpoint_say_what_only_counts_as_zeroed() {
    let (mut world, a, _) = stage_block();
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.drive(0).disk = MemoryDisk::new(1);
    let checkpoints = world.coverage[Seen::Checkpoint];
    while world.coverage[Seen::Checkpoint] < checkpoints + 12 {
        let body = async |attempt: &mut Try<Program>| attempt.write(X, &[7; 8 * PAGE_BYTES]);
        world.perform(a, async move |program| run(&program, Mode::Writing, body).await).unwrap();
    }
    world.start(0);
    assert!(world.run_until(20 * SECOND, |world| {
        world.replicas()[&GroupId::Home(0)].iter().any(|(_, replica)| replica.pages_received > PAGES / 4)
    }));
    free(&mut world, a);
    await_whole(&mut world);
    lose_all_power(&mut world);
    start_all(&mut world, 0..5);
    await_whole(&mut world);
    assert!(world.run_until(20 * SECOND, World::has_preferred_leaders));
    assert!(status_of(&world, 0).pages > PAGES / 16);
    assert_eq!(sum(&mut world, a), 0);
}

#[test]
fn a_slot_that_moves_meanwhile_does_not_bring_its_bytes_along() {
    let (mut world, a, _) = stage_block();
    let before = status_of(&world, 1).pages;
    // The slot's pages are on their way before they are freed.
    world.intercept(|it| matches!(it.message, Message::ToHome(_, HomeRequest::Loaded { parts: 6.., .. }, _)));
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    let message = Message::ToRoot(RootRequest::MoveSlot { slot: 62, to: 1 });
    world.deliver(&holdfast_sim::world::Envelope { from: a, to: root, message });
    assert!(world.run_until(SECOND, |world| status_of(world, 1).pages > before + 2));
    assert_eq!(world.view().unwrap().slots[62], 0);
    free(&mut world, a);
    world.stop_intercepting();
    assert!(world.run_until(60 * SECOND, |world| world.view().unwrap().slots[62] == 1));
    assert_eq!(sum(&mut world, a), 0);
}

/// Their pieces have the same names, and come to the leader straight from the programs, whose gateway it is.
#[test]
fn large_prepares_of_several_programs_are_kept_apart_at_their_gateway() {
    let mut setup = Setup::new(3, 1, 3);
    setup.layout.cells = 1;
    let mut world = World::new(setup, 1);
    await_whole(&mut world);
    let programs = [(); 9].map(|()| world.attach());
    world.run_for(SECOND);
    let jobs = Vec::from_iter((0..).zip(programs).map(|(nth, peer)| {
        world.spawn(peer, async move |program| {
            run(&program, Mode::Writing, async |it| it.write(nth << 20, &vec![1; 128 << 10])).await
        })
    }));
    jobs.into_iter().for_each(|job| assert_eq!(world.finish(job), Ok(())));
}
