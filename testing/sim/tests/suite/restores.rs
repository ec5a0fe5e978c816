//! Only the one open restore may write, or open the cluster. `--restores` tries the same at random.

use holdfast_client::{self as client, Failure, Mode};
use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Setup, World};
use holdfast_wire::message::RootRequest;
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, GroupId, Message, Peer};

use crate::stage::*;

const BACKUP: u64 = 7;

pub fn empty_cluster() -> World {
    let mut world = World::new(Setup::new(5, 2, 3), 1);
    await_whole(&mut world);
    world
}

pub fn join(world: &mut World, peer: Peer) -> Result<Epoch, Failure> {
    world.perform(peer, async |mut program| {
        client::joined(&mut program).await.map(|()| program.epoch().expect("it has joined"))
    })
}

pub fn order(world: &mut World, step: Step) {
    let view = world.view().unwrap().clone();
    world.order(&view, vec![step]);
    world.run_for(SECOND);
}

fn begin_restore(world: &mut World) -> (Peer, Epoch) {
    let peer = world.attach_for(Purpose::Restore { after: world.view().unwrap().restorer });
    let restorer = join(world, peer).unwrap();
    order(world, Step::BeginRestore { restorer, backup: BACKUP });
    assert_eq!(world.view().unwrap().restoring, Some(BACKUP));
    (peer, restorer)
}

fn pause_until_fenced(world: &mut World, peer: Peer) {
    world.pause(peer);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().computes.is_empty()));
}

#[test]
pub fn a_fenced_restore_gets_no_second_epoch() {
    let mut world = empty_cluster();
    let (first, _) = begin_restore(&mut world);
    pause_until_fenced(&mut world, first);
    let (second, restorer) = begin_restore(&mut world);
    write(&mut world, second, X, 1);
    order(&mut world, Step::EndRestore { restorer });
    let program = world.attach();
    write(&mut world, program, X, 2);

    world.resume(first);
    world.run_for(SECOND);
    for stale in [first, second] {
        let written = world.perform(stale, async |program| {
            run(&program, Mode::Writing, async |attempt| attempt.write(X, &1u64.to_le_bytes())).await
        });
        assert_eq!(written, Err(Failure::Fenced));
    }
    assert_eq!(read(&mut world, program, [X]), Ok([2]));
}

#[test]
pub fn only_the_open_restore_can_open_the_cluster() {
    let mut world = empty_cluster();
    let (first, superseded) = begin_restore(&mut world);
    pause_until_fenced(&mut world, first);
    order(&mut world, Step::EndRestore { restorer: superseded });
    let (_, restorer) = begin_restore(&mut world);
    order(&mut world, Step::EndRestore { restorer: superseded });
    order(&mut world, Step::BeginRestore { restorer, backup: BACKUP + 1 });
    assert_eq!(world.view().unwrap().restoring, Some(BACKUP));
    let program = world.attach();
    assert!(join(&mut world, program).is_err());

    order(&mut world, Step::EndRestore { restorer });
    order(&mut world, Step::BeginRestore { restorer, backup: BACKUP });
    assert_eq!(world.view().unwrap().restoring, None);
    assert!(join(&mut world, program).is_ok());
}

#[test]
fn of_joins_that_share_a_log_entry_only_the_first_kind_gets_in() {
    let restore = Purpose::Restore { after: 0 };
    for purposes in [[restore, restore], [restore, Purpose::Program], [Purpose::Program, restore]] {
        let mut world = empty_cluster();
        world.intercept(|envelope| matches!(envelope.message, Message::ToRoot(RootRequest::Join { .. })));
        purposes.into_iter().for_each(|purpose| _ = world.attach_for(purpose));
        world.run_for(SECOND / 20);
        world.stop_intercepting().iter().for_each(|join| world.deliver(join));
        world.run_for(SECOND);
        assert_eq!(world.view().unwrap().computes.len(), 1, "{purposes:?}");
    }
}

#[test]
fn a_prepare_of_an_earlier_restore_does_not_land_on_a_later_one() {
    let mut world = empty_cluster();
    let (first, _) = begin_restore(&mut world);
    let mut attempt = write_both(&mut world, first);
    world.intercept(|envelope| is_prepare(envelope, 0) || is_prepare(envelope, 1));
    world.spawn(first, async move |_| attempt.commit().await);
    assert!(world.run_until(SECOND, |world| world.intercepted().len() == 2));
    pause_until_fenced(&mut world, first);
    let prepares = world.stop_intercepting();

    let (second, _) = begin_restore(&mut world);
    write(&mut world, second, X, 2);
    world.run_for(SECOND);
    assert_refused(&mut world, &prepares);
    assert_eq!(read(&mut world, second, [X, Y]), Ok([2, 0]));
}

fn cluster_with_a_root_of_three() -> World {
    let mut world = World::new(Setup::new(6, 2, 3).on_machines(3), 1);
    await_whole(&mut world);
    assert_eq!(world.view().unwrap().root.members, [0, 1, 2]);
    world
}

/// Node 0 went down earlier, and is all that is left of the root. The others restart, so nobody has a later view in memory.
fn force_the_root_from_node_0(world: &mut World) {
    for node in 1..6 {
        world.kill(Peer::Node(node), Death::PowerLoss);
    }
    start_all(world, [0, 3, 4, 5]);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    assert!(world.run_until(10 * SECOND, |world| world.leader(GroupId::Root).is_some()));
}

#[test]
fn a_forced_root_keeps_a_half_restored_cluster_closed() {
    let mut world = cluster_with_a_root_of_three();
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.run_for(2 * SECOND);
    let (restore, _) = begin_restore(&mut world);
    write(&mut world, restore, Y, 1);
    force_the_root_from_node_0(&mut world);
    // Or the program would be kept out for want of a map.
    world.run_for(SECOND);
    world.force(GroupId::Home(0));
    assert!(world.run_until(10 * SECOND, |world| !world.view().unwrap().forcing.is_in_census));
    assert_eq!(world.view().unwrap().restoring, Some(BACKUP));
    let program = world.attach();
    assert!(join(&mut world, program).is_err());
}

/// No node that runs has heard of the restore, so a root that went on from node 0 would let programs in.
#[test]
fn an_order_to_force_the_root_on_opens_no_half_restored_cluster() {
    let mut world = cluster_with_a_root_of_three();
    [0, 3].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    let (restore, _) = begin_restore(&mut world);
    write(&mut world, restore, Y, 1);
    world.kill(restore, Death::Killed);
    [1, 2, 4, 5].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    start_all(&mut world, [0, 3]);
    for group in [GroupId::Root, GroupId::Home(0), GroupId::Home(1)] {
        world.run_for(3 * SECOND);
        world.order_force(group, &[0, 3]);
    }
    let program = world.attach();
    let joining = world.spawn(program, async |mut program| client::joined(&mut program).await);
    world.run_for(3 * SECOND);
    assert!(!joining.is_done(), "a program was let in");

    start_all(&mut world, [1, 2, 4, 5]);
    await_whole(&mut world);
    assert!(world.finish(joining).is_err());
    assert_eq!(world.view().unwrap().restoring, Some(BACKUP));
}

/// The operator would be told to run it again, which zeroes all that was committed since.
#[test]
fn a_forced_root_does_not_reopen_a_restore_that_has_ended() {
    let mut world = cluster_with_a_root_of_three();
    let (_, restorer) = begin_restore(&mut world);
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.run_for(SECOND);
    order(&mut world, Step::EndRestore { restorer });
    let program = world.attach();
    write(&mut world, program, Y, 2);
    force_the_root_from_node_0(&mut world);
    assert_eq!(world.view().unwrap().restoring, None);
}
