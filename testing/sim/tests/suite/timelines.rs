//! A program that stays attached while every node goes back to a snapshot mixes nothing of the two pasts.

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::{Death, World};
use holdfast_sim::{MILLI, SECOND, Setup, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::note::Note;
use holdfast_wire::{GroupId, Peer, Role};

use crate::stage::*;

type Images = Vec<(MemoryDisk, Note)>;

fn setups() -> [Setup; 3] {
    let mut with_cells = Setup::new(6, 2, 3);
    with_cells.layout.cells = 2;
    [Setup::new(1, 2, 1), Setup::new(5, 2, 3), with_cells]
}

fn images(world: &mut World) -> Images {
    world.nodes().map(|node| (world.drive(node).disk.copy(), world.note(node).clone())).collect()
}

pub fn restart(world: &mut World) -> Images {
    lose_all_power(world);
    let images = images(world);
    start_all(world, world.nodes());
    await_whole(world);
    images
}

pub fn go_back(world: &mut World, images: Images) {
    lose_all_power(world);
    world.forget_the_past();
    for (node, (disk, note)) in (0..).zip(images) {
        world.drive(node).disk = disk;
        world.set_note(node, note);
        world.start(node);
    }
}

fn fill(world: &mut World, peer: Peer, value: u64) {
    [X, Y].into_iter().for_each(|at| write(world, peer, at, value));
}

/// X and Y are 1 in the images, and 2 now.
fn stage_images(setup: Setup) -> (World, Peer, Peer, Images) {
    let (mut world, a, b) = stage_with(setup);
    fill(&mut world, a, 1);
    let images = restart(&mut world);
    fill(&mut world, a, 2);
    assert_eq!(read(&mut world, b, [Z]), Ok([0]));
    (world, a, b, images)
}

fn timeline(world: &World) -> TimelineId {
    world.view().unwrap().timeline
}

#[test]
pub fn a_try_that_is_open_throughout_reads_nothing_of_the_other_past() {
    for (setup, mode) in
        setups().into_iter().flat_map(|it| [(it.clone(), Mode::ReadOnly), (it, Mode::Writing)])
    {
        let (mut world, a, b, images) = stage_images(setup);
        let (mut attempt, x) = open_and_get(&mut world, b, mode, X);
        let epoch = world.epoch_of(b);
        go_back(&mut world, images);
        let y = world.perform(b, async move |_| get(&mut attempt, Y).await);
        assert_eq!((x, y), (2, Err(Failure::Conflict(None))), "{mode:?}");
        assert_eq!([a, b].map(|peer| read(&mut world, peer, [X, Y])), [Ok([1, 1]); 2]);
        assert_eq!(world.epoch_of(b), epoch);
    }
}

#[test]
fn a_try_that_is_open_throughout_commits_nothing() {
    for setup in setups() {
        let (mut world, a, b, images) = stage_images(setup);
        let (mut attempt, x) = open_and_get(&mut world, b, Mode::Writing, X);
        put(&mut attempt, Y, x + 10);
        go_back(&mut world, images);
        assert_eq!(commit(&mut world, b, attempt), Err(Failure::Conflict(None)));
        assert_eq!(read(&mut world, a, [X, Y]), Ok([1, 1]));
    }
}

#[test]
pub fn a_home_does_not_answer_a_request_of_another_timeline() {
    let (mut world, _, b, images) = stage_images(Setup::new(1, 2, 1));
    world.intercept(move |it| it.from == b && is_read(it) && is_to_home(it, 1));
    let _reader = world.spawn(b, async |program| get(&mut program.begin(Mode::Writing), Y).await);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let reads = world.stop_intercepting();
    world.pause(b);
    go_back(&mut world, images);
    await_whole(&mut world);
    world.intercept(move |it| it.to == b && is_from_home(it, 1));
    world.deliver(&reads[0]);
    world.run_for(SECOND);
    assert!(world.intercepted().is_empty(), "{:?}", world.intercepted());
}

/// The disks are copied while the nodes run, when home 1 has the prepare and home 0 has not. Only home 0's yes gets through.
#[test]
pub fn votes_of_two_timelines_do_not_add_up() {
    let (mut world, a, b, _) = stage_images(Setup::new(1, 2, 1));
    let attempt = write_both(&mut world, b);
    world.intercept(|it| is_prepare(it, 0) || is_yes(it));
    let job = world.spawn(b, async move |_| { attempt }.commit().await);
    assert!(world.run_until(SECOND, |world| world.intercepted().iter().any(is_yes)));
    let images = images(&mut world);
    let (mut yeses, prepares): (Vec<_>, Vec<_>) = world.stop_intercepting().into_iter().partition(is_yes);
    world.deliver(&prepares[0]);
    world.run_for(SECOND / 20);
    assert!(!job.is_done());

    go_back(&mut world, images);
    world.intercept(asks_witness);
    await_whole(&mut world);
    world.run_for(SECOND / 2);
    // Home 1 has logged its yes in both pasts, so it may say so in either.
    let yes = said_within(timeline(&world), yeses.remove(0));
    world.deliver(&yes);
    world.run_for(SECOND / 20);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Err(Failure::Conflict(None)));
    assert_eq!(read(&mut world, a, [X, Y]), Ok([2, 2]));
}

#[test]
fn a_program_whose_epoch_is_of_the_lost_past_gets_a_later_one() {
    for (setup, role) in
        setups().into_iter().flat_map(|it| [(it.clone(), Role::Program), (it, Role::ReadOnly)])
    {
        let (mut world, a, _, images) = stage_images(setup);
        let late = [(); 3].map(|()| world.attach_with_key(role));
        late.into_iter().for_each(|peer| assert_eq!(read(&mut world, peer, [X, Y]), Ok([2, 2])));
        let epochs = late.map(|peer| world.epoch_of(peer));
        late.into_iter().for_each(|peer| world.pause(peer));
        go_back(&mut world, images);
        await_whole(&mut world);
        let newcomer = world.attach();
        world.perform(newcomer, async |program| load::join(&program).await);
        assert!(epochs.contains(&world.epoch_of(newcomer)), "it has the epoch that one of them had");
        late.into_iter().for_each(|peer| world.resume(peer));
        for (peer, epoch) in late.into_iter().zip(epochs) {
            assert_eq!(read(&mut world, peer, [X, Y]), Ok([1, 1]));
            assert!(world.epoch_of(peer) > epoch);
        }
        fill(&mut world, a, 3);
        assert_eq!(read(&mut world, late[2], [X, Y]), Ok([3, 3]));
    }
}

/// It would sweep the other's loads, end its claims, and take its tries for its own.
#[test]
fn a_program_disowns_each_of_its_epochs_that_the_new_timeline_gives_to_another() {
    let (mut world, _, _, images) = stage_images(Setup::new(5, 2, 3));
    let late = world.attach();
    let epochs = [(); 2].map(|()| {
        world.resume(late);
        assert!(world.run_until(10 * SECOND, |world| {
            world.epoch_of(late).is_some_and(|epoch| !world.view().unwrap().is_fenced(epoch))
        }));
        let epoch = world.epoch_of(late).unwrap();
        world.pause(late);
        assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().is_fenced(epoch)));
        epoch
    });
    go_back(&mut world, images);
    await_whole(&mut world);
    let newcomers = [(); 2].map(|()| {
        let peer = world.attach();
        world.perform(peer, async |program| load::join(&program).await);
        world.epoch_of(peer).unwrap()
    });
    assert_eq!(newcomers, epochs);
    world.resume(late);
    assert_eq!(read(&mut world, late, [X, Y]), Ok([1, 1]));
    let shared = world.perform(late, async |program| program.shared());
    assert_eq!(epochs.map(|epoch| shared.has_had_epoch(epoch)), [false; 2]);
    assert!(shared.has_had_epoch(shared.epoch().unwrap()));
}

#[test]
fn a_program_that_stays_attached_keeps_no_later_reader_from_its_old_versions() {
    let (mut world, a, b, images) = stage_images(Setup::new(5, 2, 3));
    // The stamps leap at the end of each program.
    for _ in 0..20 {
        let visitor = world.attach();
        write(&mut world, visitor, Z, 1);
        world.detach(visitor);
        world.run_for(100 * MILLI);
    }
    [a, b].into_iter().for_each(|peer| write(&mut world, peer, Z, 2));
    world.run_for(SECOND);
    go_back(&mut world, images);
    await_whole(&mut world);
    world.run_for(2 * SECOND);
    let newcomer = world.attach();
    world.perform(newcomer, async |program| load::join(&program).await);
    let (mut reader, x) = open_and_get(&mut world, newcomer, Mode::ReadOnly, X);
    write(&mut world, a, Y, 3);
    world.run_for(100 * MILLI);
    assert_eq!((x, world.perform(newcomer, async move |_| get(&mut reader, Y).await)), (1, Ok(1)));
}

#[test]
fn a_cluster_that_is_stopped_before_its_level_is_written_gets_a_timeline() {
    let mut world = World::new(Setup::new(3, 2, 3), 1);
    world.set_note_stuck(2, true);
    await_whole(&mut world);
    let level = world.view().unwrap().level;
    assert!(level.written < level.required);
    restart(&mut world);
    assert_ne!(timeline(&world), TimelineId::NONE);
}

#[test]
fn a_restart_of_one_node_at_a_time_begins_no_timeline() {
    let (mut world, _, b, _) = stage_images(Setup::new(5, 2, 3));
    let before = timeline(&world);
    assert_ne!(before, TimelineId::NONE);
    for _ in 0..4 {
        let leader = world.leader(GroupId::Root).unwrap();
        world.kill(Peer::Node(leader), Death::PowerLoss);
        world.start(leader);
        await_whole(&mut world);
    }
    assert_eq!((timeline(&world), read(&mut world, b, [X, Y])), (before, Ok([2, 2])));
}
