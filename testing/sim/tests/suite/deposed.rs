//! A leader that has been deposed, and does not know it, has stale state beside a fresh view.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{HomeReply, HomeRequest, ReplicaBody, Shipment, SlotPart};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::view::SLOTS_PER_HOME;
use holdfast_wire::{GroupId, HomeId, Message, Peer};

use crate::stage::*;

const PAGE: u64 = PAGE_BYTES as u64;
/// The server's own. With a small one, a ceiling is passed before a wrong promise can do harm.
const REAL_CEILING_STEP: u64 = 1 << 20;

/// `a` has X, Y and Z in its cache, and a reader that has touched only home 0, and nothing that is cached.
fn stage_with_an_old_reader() -> (World, Peer, Peer, Try<Program>) {
    let (mut world, a, b) = stage_with(Setup { ceiling_step: REAL_CEILING_STEP, ..Setup::new(5, 2, 3) });
    assert_eq!(read(&mut world, a, [X, Z, Y]), Ok([0, 0, 0]));
    // In home 0's next run, since the misses of X and Z have warmed all of theirs.
    let (old_reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, 2 * RUN_BYTES);
    (world, a, b, old_reader)
}

/// Reads enough cached pages that Y, too, is taken from the cache.
fn increment_y(world: &mut World, peer: Peer) {
    let body = async move |attempt: &mut Try<Program>| {
        get(attempt, X).await?;
        get(attempt, Z).await?;
        let value = get(attempt, Y).await?;
        put(attempt, Y, value + 1);
        Ok(())
    };
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

fn is_loaded(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::ToHome(_, HomeRequest::Loaded { .. }, _))
}

#[test]
pub fn a_deposed_leader_cannot_poison_a_cache() {
    let (mut world, a, b, mut old_reader) = stage_with_an_old_reader();
    let deposed = Peer::Node(2);
    let far_side = [Peer::Node(3), Peer::Node(4), b];
    let links: Vec<_> = far_side.into_iter().flat_map(|peer| [(deposed, peer), (peer, deposed)]).collect();
    world.cut(&links);
    world.pause(deposed);
    // `a` gets stamps, but the news of the new leader is late.
    world.intercept(move |envelope| envelope.to == a && envelope.from != deposed && !is_stamp(envelope));
    write(&mut world, b, Y, 100);
    world.resume(deposed);

    // The deposed leader accepts a write to another line of Y's page, at a time far past its ceiling.
    let doomed = world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, Y + 512, 7);
        attempt.commit().await
    });
    assert!(world.run_until_sent(SECOND, |envelope| is_prepare(envelope, 1)).is_some());
    world.run_for(5 * MILLI);
    // The old reader asks what has changed, at a time under that ceiling. Its own answer is right.
    assert_eq!(world.perform(a, async move |_| get(&mut old_reader, Y).await), Ok(0));

    world.stop_intercepting();
    world.mend(&links);
    assert!(world.finish(doomed).is_err());
    await_whole(&mut world);
    world.run_for(5 * SECOND);
    for _ in 0..4 {
        assert_eq!(read(&mut world, a, [X, Z, Y]), Ok([0, 0, 100]));
    }
    increment_y(&mut world, a);
    assert_eq!(read(&mut world, b, [Y]), Ok([101]));
}

/// No deposed leader ever answers here. A slot is given from a time in the future, which is past the committed ceiling
/// if another group has just failed over. Then the leader dies before its followers have heard of that.
#[test]
fn a_slot_that_was_never_given_cannot_poison_a_cache() {
    let (mut world, a, b, mut old_reader) = stage_with_an_old_reader();
    world.intercept(is_loaded);
    order_move(&mut world, b, 1, 0);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let acknowledgements = world.stop_intercepting();

    // Node 2's appends for home 1 are slow. Node 0 dies, so the root fails over and the stamps leap.
    world.intercept(|envelope| match &envelope.message {
        Message::Replica(it) if it.group == GroupId::Home(1) && envelope.from == Peer::Node(2) => {
            matches!(&it.body, ReplicaBody::Raft(raft) if !raft.entries.is_empty())
        }
        _ => is_loaded(envelope),
    });
    world.kill(Peer::Node(0), Death::Killed);
    world.run_for(300 * MILLI);
    world.start(0);
    acknowledgements.iter().filter(|it| it.to == Peer::Node(2)).for_each(|it| world.deliver(it));
    world.run_for(20 * MILLI);
    let job = world.spawn(a, async move |_| get(&mut old_reader, Y).await);
    let lists_a_page = |envelope: &Envelope| match &envelope.message {
        Message::FromHome(1, HomeReply::Notice(_, notice), _) => notice.changed.iter().flatten().count() > 0,
        _ => false,
    };
    assert!(world.run_until_sent(SECOND, lists_a_page).is_some());
    assert_eq!(world.finish(job), Ok(0));

    // The successor starts the move again, and meanwhile commits a write.
    world.kill(Peer::Node(2), Death::Killed);
    world.intercept(is_loaded);
    write(&mut world, b, Y, 100);
    for _ in 0..4 {
        assert_eq!(read(&mut world, a, [Y]), Ok([100]));
    }
}

// In the rest, home 0 is on nodes 0 to 2, home 1 on 3 to 5, and home 2 on 6 to 8.

const SLOT: SlotId = 2;
const SLEEPER: Peer = Peer::Node(6);
const PAGES: u64 = 256;

/// The first word of each of the slot's first pages.
fn words() -> impl Iterator<Item = u64> {
    let run = |page| u64::from(SLOT) + page / PAGES_PER_RUN * 3 * u64::from(SLOTS_PER_HOME);
    (0..PAGES).map(move |page| run(page) * RUN_BYTES + page % PAGES_PER_RUN * PAGE)
}

fn write_all(world: &mut World, peer: Peer, value: u64) {
    let body = async move |attempt: &mut Try<Program>| {
        words().for_each(|at| put(attempt, at, value));
        Ok(())
    };
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

/// How many pages hold 0, 1 and 2, for a new compute node.
fn count_values(world: &mut World) -> [u64; 3] {
    let peer = world.attach();
    let body = async |attempt: &mut Try<Program>| {
        let mut counts = [0; 3];
        for at in words() {
            counts[get(attempt, at).await? as usize] += 1;
        }
        Ok(counts)
    };
    world.perform(peer, async move |program| run(&program, Mode::ReadOnly, body).await).unwrap()
}

fn await_arrival(world: &mut World, at: HomeId) {
    let has_arrived = |world: &World| world.view().unwrap().slots[SLOT as usize] == at;
    assert!(world.run_until(10 * SECOND, has_arrived), "the move does not end");
}

/// Home 2's leader sleeps while the slot is written and goes to home 1. It wakes up `delay` after the slot is ordered on to
/// home 0, and hears everybody but its followers. No message is held back or reordered.
fn wake_during_a_later_move(delay: Micros, earlier_failovers: u32) {
    let (mut world, a, _) = stage_with(Setup { ceiling_step: REAL_CEILING_STEP, ..Setup::new(9, 3, 3) });
    for _ in 0..earlier_failovers {
        fail_over(&mut world, 2);
        assert!(world.run_until(20 * SECOND, |world| world.is_whole() && world.has_preferred_leaders()));
    }
    write_all(&mut world, a, 1);
    world.run_for(100 * MILLI);

    let links: Vec<_> =
        [7, 8].map(Peer::Node).into_iter().flat_map(|it| [(SLEEPER, it), (it, SLEEPER)]).collect();
    world.cut(&links);
    world.pause(SLEEPER);
    write_all(&mut world, a, 2);
    order_move(&mut world, a, SLOT, 1);
    await_arrival(&mut world, 1);
    world.run_for(SECOND);
    assert_eq!(count_values(&mut world), [0, 0, PAGES]);

    order_move(&mut world, a, SLOT, 0);
    world.run_for(delay);
    world.resume(SLEEPER);
    world.run_for(SECOND);
    world.mend(&links);
    await_whole(&mut world);
    await_arrival(&mut world, 0);
    assert_eq!(count_values(&mut world), [0, 0, PAGES], "woken after {delay} us");
}

/// Both homes' leaders are in their first term, so their shipments differ only in where they come from.
#[test]
fn a_deposed_leader_cannot_mix_its_pages_into_a_later_move() {
    (0..=300).step_by(10).for_each(|delay_ms| wake_during_a_later_move(delay_ms * MILLI, 0));
}

/// Home 2 has had more elections than home 1, so the stale shipment has the higher term.
#[test]
pub fn a_deposed_leader_cannot_displace_a_later_move() {
    (0..=300).step_by(10).for_each(|delay_ms| wake_during_a_later_move(delay_ms * MILLI, 1));
}

/// The receiver does not count on the sender's care.
#[test]
pub fn a_home_takes_a_slot_only_from_the_home_that_the_move_names() {
    let (mut world, a, _) = stage_with(Setup::new(9, 3, 3));
    write_all(&mut world, a, 2);
    let is_load =
        |envelope: &Envelope| matches!(envelope.message, Message::ToHome(_, HomeRequest::Load(_), _));
    world.intercept(is_load);
    order_move(&mut world, a, SLOT, 0);
    world.run_for(500 * MILLI);
    let by_move = world.view().unwrap().moves[&SLOT].number;
    let send_part = |world: &mut World, shipment| {
        let part = SlotPart { slot: SLOT, shipment, part: 0, bytes: Vec::new().into() };
        let message = Message::between_homes(0, HomeRequest::Load(part));
        world.deliver(&Envelope { from: Peer::Node(3), to: Peer::Node(0), message });
    };
    // Had either been logged, the true shipment would not be let in.
    send_part(&mut world, Shipment { by_move, from: 1, term: 9, attempt: 1 });
    send_part(&mut world, Shipment { by_move: by_move + 1, from: 2, term: 1, attempt: 1 });
    world.run_for(100 * MILLI);
    world.stop_intercepting();
    await_arrival(&mut world, 0);
    assert_eq!(count_values(&mut world), [0, 0, PAGES]);
}
