//! A try over many homes is settled quickly, and with messages that grow no faster than its homes.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::{HomeId, Peer};

use crate::stage::*;

const WITNESS: HomeId = 0;

/// Every home has said yes to adding 1, and the program has died before any heard its decision. Returns another program.
fn with_a_wide_try_in_doubt(homes: u32) -> (World, Peer) {
    let (mut world, dying, other) = stage_with(Setup::new(8, homes, 3));
    world.intercept(|envelope| decision_in(envelope).is_some());
    let add = async move |attempt: &mut Try<Program>| {
        attempt.add(0, 1)?;
        assert_eq!(attempt.id().witness, WITNESS);
        (1..homes).try_for_each(|home| attempt.add(u64::from(home) * RUN_BYTES, 1))
    };
    assert_eq!(world.perform(dying, async move |program| run(&program, Mode::Writing, add).await), Ok(()));
    world.kill(dying, Death::Killed);
    (world, other)
}

/// From now on the messages that are `lost` do not arrive. Counts all that settle a try.
fn count_settling(world: &mut World, lost: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    world.intercept(move |it| {
        counted
            .set(counted.get() + u32::from(is_inquiry(it) || is_testimony(it) || decision_in(it).is_some()));
        lost(it)
    });
    count
}

fn assert_committed(world: &mut World, reader: Peer, homes: Range<HomeId>) {
    let began = world.now();
    for home in homes.clone() {
        assert_eq!(read(world, reader, [u64::from(home) * RUN_BYTES]), Ok([1]), "home {home}");
    }
    assert!(
        world.now() < began + 100 * MILLI + u64::from(homes.end) * 2 * MILLI,
        "some lines were still locked"
    );
}

#[test]
fn without_its_witness_a_wide_try_is_settled_within_a_second_by_few_messages() {
    for homes in [16, 64] {
        let (mut world, reader) = with_a_wide_try_in_doubt(homes);
        let count = count_settling(&mut world, |it| asker_in(it) == Some(WITNESS));
        world.run_for(SECOND);
        assert_committed(&mut world, reader, WITNESS + 1..homes);
        assert!(count.get() < 40 * homes, "{} messages for {homes} homes", count.get());
    }
}

#[test]
fn while_one_home_does_not_answer_the_messages_grow_no_faster_than_the_homes() {
    let [few, many] = [24, 96].map(|homes| {
        let (mut world, reader) = with_a_wide_try_in_doubt(homes);
        let count =
            count_settling(&mut world, |it| is_inquiry(it) && is_to_home(it, 5) || asker_in(it) == Some(5));
        world.run_for(2 * SECOND);
        let unsettled = count.get();
        let count = count_settling(&mut world, |_| false);
        world.run_for(SECOND);
        assert_committed(&mut world, reader, 0..homes);
        unsettled + count.get()
    });
    assert!(many < 5 * few, "{few} messages, and {many} for four times the homes");
}

#[test]
fn any_home_that_hears_all_the_others_settles_a_wide_try_in_its_turn() {
    for lucky in [1, 6, 11] {
        let (mut world, reader) = with_a_wide_try_in_doubt(12);
        count_settling(&mut world, move |it| asker_in(it).is_some_and(|asker| asker != lucky));
        world.run_for(3 * SECOND);
        assert_eq!(read(&mut world, reader, [u64::from(lucky) * RUN_BYTES]), Ok([1]));
    }
}
