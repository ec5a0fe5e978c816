//! Once the root has closed the cluster and fenced its writers, the space stays as it is.

use holdfast_sim::{SECOND, World};
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;

use crate::restores::{empty_cluster, join, order};
use crate::stage::*;

fn close(world: &mut World) {
    order(world, Step::Close);
    assert!(world.view().unwrap().closed_at.is_some());
    assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().closing_epochs().next().is_none()));
}

#[test]
fn a_closed_cluster_admits_a_backup_and_no_program_until_it_is_opened() {
    let mut world = empty_cluster();
    let early = world.attach();
    write(&mut world, early, X, 1);
    close(&mut world);
    let late = world.attach();
    assert!(join(&mut world, late).is_err() && join(&mut world, early).is_err());
    let backup = world.attach_for(Purpose::Backup);
    let epoch = join(&mut world, backup).unwrap();
    world.run_for(5 * SECOND);
    assert_eq!(Vec::from_iter(world.view().unwrap().computes.keys()), [&epoch]);

    order(&mut world, Step::Open);
    write(&mut world, early, X, 2);
    write(&mut world, late, X, 3);
}

#[test]
fn a_commit_that_was_in_flight_does_not_land_after_the_closing() {
    let (mut world, writer, reader) = stage();
    let mut attempt = write_both(&mut world, writer);
    world.intercept(|envelope| is_prepare(envelope, 0) || is_prepare(envelope, 1));
    world.spawn(writer, async move |_| attempt.commit().await);
    assert!(world.run_until(SECOND, |world| world.intercepted().len() >= 2));
    close(&mut world);
    let prepares = world.stop_intercepting();
    assert_refused(&mut world, &prepares);
    order(&mut world, Step::Open);
    assert_eq!(read(&mut world, reader, [X, Y]), Ok([0, 0]));
}
