//! `force` in a salvage, together with moves and stamps: a group that is forced on must cost the intact ones nothing.
//!
//! The root and home 0 are on nodes 0 to 2, home 1 on nodes 3 to 5, and home 2 on nodes 6 to 8.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Job, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::generation;
use holdfast_wire::ids::TryId;
use holdfast_wire::message::{FeedCursor, HomeRequest, Led, RootReply, RootRequest, Subscriber};
use holdfast_wire::space::PAGES_PER_RUN;
use holdfast_wire::time::Time;
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, HomeId, Message, NodeId, Peer, View};

use crate::stage::*;

/// A word on home 2.
const W: u64 = 2 * Y;
/// Further than a forced root leaps by itself.
const MISSED_TIME: Time = Time::of_stamp(1 << 33);

/// [`Y`] is 1.
fn stage_three_homes() -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup::new(9, 3, 3).on_machines(3));
    write(&mut world, a, Y, 1);
    (world, a)
}

fn tell_root(world: &mut World, from: Peer, message: Message) {
    let root = Peer::Node(world.leader(GroupId::Root).expect("the root has a leader"));
    world.deliver(&Envelope { from, to: root, message });
}

/// From home 1 to home 2.
fn order_y_moved(world: &mut World, from: Peer) {
    order_move(world, from, 1, 2);
}

fn has_y_moved(world: &World) -> bool {
    world.view().is_some_and(|view| view.slots[1] == 2)
}

fn answers_census(envelope: &Envelope) -> bool {
    let Message::ToRoot(RootRequest::Report(report)) = &envelope.message else { return false };
    report.led.iter().any(|led| led.holdings.is_some())
}

fn home_2_answers(envelope: &Envelope) -> bool {
    matches!(envelope.from, Peer::Node(6..)) && answers_census(envelope)
}

fn is_in_census(world: &World) -> bool {
    world.view().is_some_and(|view| view.forcing.is_in_census)
}

/// A new program runs the section as soon as it is let in. It must not end yet, since its slot may be at a home that has not answered.
fn begin_waiting<T: 'static>(
    world: &mut World,
    mode: Mode,
    body: impl AsyncFn(&mut Try<Program>) -> Result<T, Failure> + 'static,
) -> Job<Result<T, Failure>> {
    let newcomer = world.attach();
    let section = world.spawn(newcomer, async move |program| {
        holdfast_sim::load::join(&program).await;
        run(&program, mode, body).await
    });
    world.run_for(SECOND);
    assert!(is_in_census(world) && !section.is_done(), "a slot is served before it is placed");
    section
}

fn begin_waiting_read(world: &mut World, at: u64) -> Job<Result<u64, Failure>> {
    begin_waiting(world, Mode::ReadOnly, async move |attempt| get(attempt, at).await)
}

fn fresh_read(world: &mut World, at: u64) -> u64 {
    let newcomer = world.attach();
    read(world, newcomer, [at]).expect("the home serves")[0]
}

fn is_between(envelope: &Envelope, one: &[NodeId], other: &[NodeId]) -> bool {
    let (Peer::Node(from), Peer::Node(to)) = (envelope.from, envelope.to) else { return false };
    (one.contains(&from) && other.contains(&to)) || (one.contains(&to) && other.contains(&from))
}

/// Nodes 0 and 1 come back empty, and the operator forces the root on from node 2, knowing only what nodes below `reached` say.
fn force_root_from_node_2(world: &mut World, reached: NodeId) {
    (0..reached).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..2).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(world, 0..reached);
    world.run_for(2 * SECOND);
    let statuses: Vec<_> = (0..reached).map(|node| world.node(node).unwrap().status(true)).collect();
    let mut view = statuses[2].view.clone().unwrap();
    let (node, replica) = view.best_replica(GroupId::Root, statuses.iter()).unwrap();
    let survivor = Survivor::new(node, replica);
    view.salvage(statuses.iter());
    world.forget_the_past();
    world.begin_salvage();
    world.deliver(&Envelope {
        from: Peer::Node(3),
        to: Peer::Node(2),
        message: Message::ForceRoot(survivor, view),
    });
}

fn force_home_from(world: &mut World, home: HomeId, node: NodeId) {
    let status = world.node(node).unwrap().status(false);
    let replica = status.replicas.iter().find(|it| it.group == GroupId::Home(home)).unwrap();
    let view = world.view().unwrap().clone();
    world.forget_the_past();
    world.begin_salvage();
    world.order(&view, vec![Step::Force(home, Survivor::new(&status, replica))]);
}

/// Whatever became of the move, the slot is served, and can still be moved.
fn assert_y_settles_and_moves(world: &mut World, value: u64) {
    assert!(world.run_until(10 * SECOND, |world| world.view().is_some_and(|view| view.moves.is_empty())));
    assert_eq!(fresh_read(world, Y), value);
    let operator = world.attach();
    order_y_moved(world, operator);
    assert!(world.run_until(10 * SECOND, has_y_moved));
    assert_eq!(fresh_read(world, Y), value);
}

fn force_home_0(world: &mut World) {
    world.run_for(2 * SECOND);
    world.force(GroupId::Home(0));
    world.run_for(3 * SECOND);
}

/// Nodes 3 and 4 had logged that the slot is given, and fell silent before the root heard of it.
#[test]
fn a_slot_is_not_given_by_a_leader_whose_log_was_given_up() {
    let (mut world, a) = stage_three_homes();
    let says_given = |envelope: &Envelope| match &envelope.message {
        Message::ToRoot(RootRequest::Report(report)) => report.led.iter().any(|led| !led.given.is_empty()),
        _ => false,
    };
    world.intercept(move |envelope| says_given(envelope) || is_between(envelope, &[3, 4], &[5]));
    order_y_moved(&mut world, a);
    assert!(world.run_until_sent(SECOND, says_given).is_some());
    [3, 4].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.run_for(2 * SECOND);

    // The survivor ships the slot again, which takes a while.
    world.intercept(|envelope| match &envelope.message {
        Message::ToHome(_, HomeRequest::Load(part), _) => part.part > 0,
        _ => is_between(envelope, &[3, 4], &[5]),
    });
    force_home_from(&mut world, 1, 5);
    world.run_for(SECOND);
    assert_y_is_not_written(&mut world);

    [3, 4].into_iter().for_each(|node| world.resume(Peer::Node(node)));
    world.run_for(SECOND);
    world.stop_intercepting();
    world.run_for(SECOND);
    assert!(!has_y_moved(&world));
    assert_y_settles_and_moves(&mut world, 1);
}

/// Nodes 6 and 7 had acknowledged the whole slot. A try in doubt kept it at home 1, until home 2 was forced on without them.
#[test]
fn a_slot_is_not_given_to_a_home_that_was_forced_on_without_its_pages() {
    let (mut world, a) = stage_three_homes();
    world.intercept(|envelope| {
        is_prepare(envelope, 2) || is_settling(envelope) || is_between(envelope, &[6, 7], &[8])
    });
    world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        [Y + Z, W].into_iter().for_each(|at| put(&mut attempt, at, 7));
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    order_y_moved(&mut world, a);
    world.run_for(200 * MILLI);
    [6, 7].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.stop_intercepting();
    world.run_for(2 * SECOND);
    assert!(!has_y_moved(&world));
    force_home_from(&mut world, 2, 8);
    world.run_for(SECOND);
    start_all(&mut world, [6, 7]);
    assert_y_settles_and_moves(&mut world, 1);
}

/// The old home has dropped its pages. The new one has them all, but never heard that they are its own.
#[test]
fn a_forced_root_finds_a_slot_where_its_pages_are() {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    let mut has_shipped = false;
    world.intercept(move |envelope| {
        has_shipped |= matches!(envelope.message, Message::ToHome(_, HomeRequest::Load(_), _));
        has_shipped && matches!((envelope.to, &envelope.message), (Peer::Node(6..), Message::FromRoot(_)))
    });
    order_y_moved(&mut world, a);
    assert!(world.run_until(SECOND, has_y_moved));
    assert!(world.run_until(SECOND, |world| status_of(world, 1).pages == 0));
    world.run_for(100 * MILLI);
    lose_all_power(&mut world);
    world.stop_intercepting();
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// Home 2 sleeps through it all. By the view that it wakes up with, there is nothing to put right.
#[test]
fn a_forced_root_does_not_look_for_slots_by_the_views_of_the_former_history() {
    for phase in (0..25).step_by(5) {
        let (mut world, a) = stage_three_homes();
        world.kill(Peer::Node(2), Death::Killed);
        order_y_moved(&mut world, a);
        assert!(world.run_until(SECOND, has_y_moved));
        write(&mut world, a, Y, 2);
        world.run_for(SECOND);
        (6..9).for_each(|node| world.pause(Peer::Node(node)));
        force_root_from_node_2(&mut world, 6);
        force_home_0(&mut world);
        world.run_for(phase * MILLI);
        (6..9).for_each(|node| world.resume(Peer::Node(node)));
        world.run_for(3 * SECOND);
        assert_eq!(fresh_read(&mut world, Y), 2, "woken {phase} ms into a tick");
    }
}

/// Node 2 misses the stamps of 65,536 fences. Home 2 sleeps through the forcing, and still has what its word held before.
#[test]
fn a_forced_root_issues_no_stamp_from_before_an_intact_homes_writes() {
    assert_eq!(read_after_forcing_a_stale_root(6), Ok(2));
}

/// The test above passes on the times that the homes tell the root. A home that is forced on may have lost those.
#[test]
fn a_forced_root_starts_above_the_times_that_the_nodes_have_noted() {
    let mut world = force_a_stale_root(6);
    world.run_for(SECOND);
    let newcomer = world.attach();
    tell_root(&mut world, newcomer, forged_ask_for_stamp(Time::ZERO));
    let granted = world.run_until_sent(5 * SECOND, move |it| it.to == newcomer && stamp_in(it).is_some());
    let stamp = granted.as_ref().and_then(stamp_in).expect("the root serves");
    assert!(stamp > MISSED_TIME, "{stamp:?}");
}

/// The operator reaches no node that knows how far the stamps had got.
#[test]
fn a_home_shows_no_old_value_at_the_low_stamps_of_a_forced_root() {
    assert_eq!(read_after_forcing_a_stale_root(3), Ok(2));
}

/// [`W`] became 2 after [`MISSED_TIME`]. Home 2 is asleep, and nobody hears home 1.
fn force_a_stale_root(reached: NodeId) -> World {
    let (mut world, a) = stage_three_homes();
    write(&mut world, a, W, 1);
    world.kill(Peer::Node(2), Death::Killed);
    tell_root(&mut world, a, forged_ask_for_stamp(MISSED_TIME));
    world.run_for(SECOND);
    tell_root(&mut world, a, forged_ask_for_stamp(MISSED_TIME));
    world.run_for(SECOND);
    write(&mut world, a, W, 2);
    world.run_for(5 * MILLI);
    (6..9).for_each(|node| world.pause(Peer::Node(node)));
    if reached < 6 {
        (0..6).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        (0..2).for_each(|node| world.lose_note(node));
    }
    force_root_from_node_2(&mut world, reached);
    world.intercept(|envelope| matches!((envelope.from, envelope.to), (Peer::Node(3..6), _)));
    world
}

fn read_after_forcing_a_stale_root(reached: NodeId) -> Result<u64, Failure> {
    let mut world = force_a_stale_root(reached);
    world.run_for(SECOND);
    force_home_0(&mut world);
    let reader = begin_waiting(&mut world, Mode::ReadOnly, async |attempt| get(attempt, W).await);
    world.stop_intercepting();
    start_all(&mut world, reached..6);
    (6..9).for_each(|node| world.resume(Peer::Node(node)));
    world.finish(reader)
}

/// Node 2 missed the move of [`X`] to home 2, both as the root and as home 0. Home 2 is away for a while after both are forced on.
#[test]
fn a_forced_home_serves_no_slot_that_may_yet_be_found_elsewhere() {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    order_move(&mut world, a, 0, 2);
    assert!(world.run_until(2 * SECOND, |world| world.view().is_some_and(|view| view.slots[0] == 2)));
    write(&mut world, a, X, 10);
    (6..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    force_root_from_node_2(&mut world, 6);
    force_home_0(&mut world);
    let reader = begin_waiting_read(&mut world, X);
    start_all(&mut world, 6..9);
    assert_eq!(world.finish(reader), Ok(10));
    assert_salvage_takes_no_write(&mut world, X);
    assert_eq!([X, Y].map(|at| fresh_read(&mut world, at)), [10, 1]);
}

/// Node 2 missed the move of [`X`] to home 2, where it is 10. That home is lost, and the root and home 0 are forced on.
fn stage_slot_at_a_lost_home() -> World {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    order_move(&mut world, a, 0, 2);
    assert!(world.run_until(2 * SECOND, |world| world.view().is_some_and(|view| view.slots[0] == 2)));
    write(&mut world, a, X, 10);
    world.run_for(SECOND);
    lose_all_power(&mut world);
    (6..8).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    world
}

#[test]
fn forcing_a_lost_home_brings_back_its_slot_whatever_was_waiting_to_write_it() {
    for (at, zeroes) in [(3 * Y, false), (X, false), (X, true)] {
        let mut world = stage_slot_at_a_lost_home();
        let writer = begin_waiting(&mut world, Mode::Writing, async move |attempt| match zeroes {
            true => attempt.zero(0, 1),
            false => attempt.write(at, &20u64.to_le_bytes()),
        });
        force_home_from(&mut world, 2, 8);
        assert_eq!(world.finish(writer), Err(REFUSED_BY_A_SALVAGE));
        world.run_for(3 * SECOND);
        assert_eq!([X, 3 * Y].map(|at| fresh_read(&mut world, at)), [10, 0]);
    }
}

#[test]
fn a_read_that_races_with_the_return_of_a_lost_home_finds_its_slot() {
    for phase in (0..600).step_by(20) {
        let mut world = stage_slot_at_a_lost_home();
        force_home_from(&mut world, 2, 8);
        assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.forcing.losses == 2)));
        world.run_for(phase * MILLI);
        assert_eq!(fresh_read(&mut world, X), 10, "read {phase} ms after the force");
        assert_salvage_takes_no_write(&mut world, X);
    }
}

/// Home 2 has written [`Y`] and given it on, unknown to the root, which is then forced on again. Home 1 once believed it had the slot.
#[test]
fn forcing_the_root_takes_back_no_written_slot_that_is_moving_on() {
    let mut world = stage_y_found_at_home_2();
    assert_y_is_not_written(&mut world);
    world.intercept(|it| led_of(it, 2).is_some_and(|led| !led.given.is_empty()));
    let operator = world.attach();
    order_move(&mut world, operator, 1, 0);
    assert!(world.run_until(2 * SECOND, |world| !world.intercepted().is_empty()));
    lose_all_power(&mut world);
    world.stop_intercepting();
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 2);
}

/// Home 1 was forced on with an old page of [`Y`], and never hears that the slot is home 2's.
#[test]
fn a_sealed_home_gives_no_page_to_a_cache() {
    let mut world = stage_y_at_a_lost_home();
    let reader = world.attach();
    let first_read = world.spawn(reader, async |program| {
        holdfast_sim::load::join(&program).await;
        let body = async |attempt: &mut Try<Program>| {
            Ok([get(attempt, X).await?, get(attempt, Z).await?, get(attempt, Y).await?])
        };
        run(&program, Mode::ReadOnly, body).await
    });
    world.run_for(SECOND);
    world.intercept(|it| matches!((it.to, &it.message), (Peer::Node(3..6), Message::FromRoot(_))));
    force_home_from(&mut world, 2, 8);
    assert_eq!(world.finish(first_read), Ok([0, 0, 2]));
    world.intercept(move |envelope| match envelope.message {
        Message::FromRoot(RootReply::Beaten { .. }) => envelope.to == reader,
        Message::FromRoot(_) => matches!(envelope.to, Peer::Node(3..6)),
        _ => false,
    });
    let section = world.spawn(reader, async |program| {
        let body = async |attempt: &mut Try<Program>| {
            get(attempt, X).await?;
            get(attempt, Z).await?;
            get(attempt, Y).await
        };
        run(&program, Mode::Writing, body).await
    });
    world.run_for(SECOND);
    world.stop_intercepting();
    assert_eq!(world.finish(section), Ok(2));
}

/// Nodes 2 and 5 missed the move of [`Y`] to home 2. Home 1 is forced on first, and the power fails before it has logged what the map
/// says. So its generation is from before the root was forced on, and yet both have lost the move. Home 2 is away for a while.
#[test]
fn a_home_that_was_forced_on_just_before_the_root_serves_no_slot_that_may_be_elsewhere() {
    for phase in (0..3 * MILLI).step_by(250) {
        let (mut world, a) = stage_three_homes();
        [2, 5].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
        order_y_moved(&mut world, a);
        assert!(world.run_until(2 * SECOND, has_y_moved));
        write(&mut world, a, Y, 2);
        for node in [3, 4] {
            world.kill(Peer::Node(node), Death::PowerLoss);
            world.drive(node).disk = MemoryDisk::new(1);
        }
        world.start(5);
        world.run_for(2 * SECOND);
        force_home_from(&mut world, 1, 5);
        let replica_generation = |world: &World| {
            let replicas = world.node(5).unwrap().status(false).replicas;
            generation(replicas.iter().find(|it| it.group == GroupId::Home(1)).unwrap().term)
        };
        assert!((0..20_000).any(|_| {
            world.run_for(100);
            replica_generation(&world) > 0
        }));
        world.run_for(phase);
        lose_all_power(&mut world);
        force_root_from_node_2(&mut world, 6);
        force_home_0(&mut world);
        if world.leader(GroupId::Home(1)).is_none() {
            // The order had not taken effect, and has died with its root.
            force_home_from(&mut world, 1, 5);
            world.run_for(SECOND);
        }

        let reader = begin_waiting_read(&mut world, Y);
        world.run_for(SECOND);
        start_all(&mut world, 6..9);
        assert_eq!(world.finish(reader), Ok(2), "{phase} µs after the order");
        assert_y_is_not_written(&mut world);
        assert_eq!(fresh_read(&mut world, Y), 2, "{phase} µs after the order");
    }
}

/// Nodes 2 and 5 missed the move of [`Y`] to home 2, where it is 2. That home is lost, and the other groups are forced on.
fn stage_y_at_a_lost_home() -> World {
    let (mut world, a) = stage_three_homes();
    [2, 5].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    write(&mut world, a, Y, 2);
    lose_all_power(&mut world);
    [3, 4, 6, 7].into_iter().for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    force_home_from(&mut world, 1, 5);
    world.run_for(3 * SECOND);
    world
}

/// The lost home is forced on too, and the root finds [`Y`] there.
fn stage_y_found_at_home_2() -> World {
    let mut world = stage_y_at_a_lost_home();
    force_home_from(&mut world, 2, 8);
    assert!(world.run_until(5 * SECOND, |world| world.is_whole() && !is_in_census(world)));
    world
}

/// The lost home 2 is forced on, and the root does not get its answer.
fn stage_home_2_unheard() -> World {
    let mut world = stage_y_at_a_lost_home();
    world.intercept(home_2_answers);
    force_home_from(&mut world, 2, 8);
    world.run_for(SECOND);
    world
}

/// The root is forced on a second time, while home 2 is away.
fn force_root_again(world: &mut World) {
    lose_all_power(world);
    world.stop_intercepting();
    force_root_from_node_2(world, 6);
    force_home_0(world);
    assert!(is_in_census(world) && world.view().is_some_and(|view| view.history.generation() == 2));
}

fn assert_y_is_not_written(world: &mut World) {
    assert_salvage_takes_no_write(world, Y);
}

fn read_y_once_home_2_is_back(mut world: World) -> u64 {
    start_all(&mut world, 6..9);
    world.run_for(5 * SECOND);
    fresh_read(&mut world, Y)
}

/// A read is begun while home 2 is away. It must wait for that, and not take the page that home 1 still has.
fn assert_y_is_read_once_home_2_is_back(mut world: World) {
    let reader = begin_waiting_read(&mut world, Y);
    start_all(&mut world, 6..9);
    assert_eq!(world.finish(reader), Ok(2));
    assert_y_is_not_written(&mut world);
    world.run_for(5 * SECOND);
    assert_eq!(fresh_read(&mut world, Y), 2);
}

#[test]
fn a_root_that_is_forced_on_again_serves_no_old_page_of_a_slot() {
    let mut world = stage_home_2_unheard();
    force_root_again(&mut world);
    assert_y_is_read_once_home_2_is_back(world);
}

#[test]
fn a_root_that_is_forced_on_again_takes_back_no_slot_that_was_found_in_between() {
    let mut world = stage_y_found_at_home_2();
    assert_y_is_not_written(&mut world);
    force_root_again(&mut world);
    assert_eq!(read_y_once_home_2_is_back(world), 2);
}

#[test]
fn a_root_that_is_forced_on_again_brings_back_a_slot_that_nobody_has_written() {
    let mut world = stage_home_2_unheard();
    force_root_again(&mut world);
    assert_eq!(read_y_once_home_2_is_back(world), 2);
}

/// [`Y`] went to home 2, and had begun to come back. The root and home 2 lose both moves, so the map names a home that has only
/// the start of a shipment, and no other knows of the slot.
#[test]
fn a_slot_that_was_on_its_way_back_is_served_once_all_who_had_it_are_forced_on() {
    let (mut world, a) = stage_three_homes();
    [2, 8].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    world.intercept(
        |it| matches!(&it.message, Message::ToHome(_, HomeRequest::Load(part), _) if part.part > 0),
    );
    order_move(&mut world, a, 1, 1);
    world.run_for(SECOND);
    lose_all_power(&mut world);
    assert!(!world.stop_intercepting().is_empty());
    [6, 7].into_iter().for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    force_home_from(&mut world, 2, 8);
    world.run_for(3 * SECOND);
    assert_y_settles_and_moves(&mut world, 0);
}

/// The root's next copy is empty, so its log knows of no earlier forcing. The view that it salvages from home 1's nodes does.
#[test]
fn a_root_that_is_forced_on_again_from_nothing_serves_no_old_page_of_a_slot() {
    let mut world = stage_home_2_unheard();
    (0..3).chain(6..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..3).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    world.stop_intercepting();
    start_all(&mut world, 0..3);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    force_home_0(&mut world);
    assert_y_is_read_once_home_2_is_back(world);
}

/// The root has found the slot at home 2, but neither home 1 nor the root's next copy heard. So home 1 still claims it.
#[test]
fn a_root_that_has_forgotten_a_census_serves_no_old_page_of_a_slot() {
    let mut world = stage_y_at_a_lost_home();
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(SECOND);
    world.intercept(|it| matches!((it.to, &it.message), (Peer::Node(3..6), Message::FromRoot(_))));
    force_home_from(&mut world, 2, 8);
    assert!(world.run_until(5 * SECOND, |world| has_y_moved(world) && !is_in_census(world)));
    world.run_for(SECOND);
    force_root_again(&mut world);
    assert_y_is_read_once_home_2_is_back(world);
}

/// Homes 1 and 2 are never forced on. The root finds [`Y`] at home 2, which is the only one not to hear, and then forgets that again.
#[test]
fn a_root_that_has_forgotten_where_it_found_a_slot_finds_it_there_again() {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    write(&mut world, a, Y, 2);
    lose_all_power(&mut world);
    force_root_from_node_2(&mut world, 6);
    force_home_0(&mut world);

    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(SECOND);
    start_all(&mut world, 6..9);
    assert!(world.run_until_sent(5 * SECOND, home_2_answers).is_some());
    let mut is_found = false;
    world.intercept(move |envelope| {
        let Message::FromRoot(reply) = &envelope.message else { return false };
        is_found |= format!("{reply:?}").contains("Mapped {");
        is_found && matches!(envelope.to, Peer::Node(6..))
    });
    assert!(world.run_until(5 * SECOND, has_y_moved));
    world.run_for(200 * MILLI);
    lose_all_power(&mut world);
    world.stop_intercepting();
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 2);
}

/// Home 1 has a new leader, whose reports are lost. The former one still thinks that it leads when it hears of the census.
#[test]
fn a_deposed_leader_does_not_answer_a_census() {
    let (mut world, a) = stage_three_homes();
    world.run_for(200 * MILLI);

    // It wakes up to its followers' answers, so it does not step down at once.
    let former = world.leader(GroupId::Home(1)).expect("the home serves");
    let others = Vec::from_iter((3..6).filter(|&node| node != former));
    let follower = Peer::Node(others[0]);
    assert!(
        world.run_until_sent(SECOND, move |it| (it.from, it.to) == (follower, Peer::Node(former))).is_some()
    );
    world.pause(Peer::Node(former));
    world.run_for(5 * MILLI);
    world.intercept(move |envelope| match &envelope.message {
        Message::ToRoot(RootRequest::Report(report)) => {
            !report.led.is_empty() && is_between(envelope, &others, &[0, 1, 2])
        }
        _ => is_between(envelope, &others, &[former]),
    });
    assert!(world.run_until(2 * SECOND, |world| world.leader(GroupId::Home(1)) != Some(former)));
    write(&mut world, a, Y, 20);

    force_root_from_node_2(&mut world, 3);
    force_home_0(&mut world);
    world.resume(Peer::Node(former));
    let view = RootReply::Hearsay(Box::new(world.view().unwrap().clone()));
    world.deliver(&Envelope {
        from: Peer::Node(2),
        to: Peer::Node(former),
        message: Message::FromRoot(view),
    });
    assert!(!world.run_until(SECOND, |world| !is_in_census(world)));
    world.stop_intercepting();
    world.run_for(3 * SECOND);
    assert_eq!(fresh_read(&mut world, Y), 20);
}

fn led_of(envelope: &Envelope, home: HomeId) -> Option<&Led> {
    let Message::ToRoot(RootRequest::Report(report)) = &envelope.message else { return None };
    report.led.iter().find(|led| led.group == GroupId::Home(home))
}

/// Home 1 has written [`Y`] and given it on. A confused program has put its clock ahead, and the root has heard of neither.
#[test]
fn a_slot_that_is_given_on_above_the_roots_ceiling_outlasts_the_root() {
    let (mut world, writer) = stage_three_homes();
    write(&mut world, writer, Y, 20);
    let report = world.run_until_sent(SECOND, |it| led_of(it, 1).is_some()).expect("home 1 reports");
    let now = led_of(&report, 1).unwrap().settled_below.time();

    world.intercept(|it| led_of(it, 1).is_some());
    let ask = HomeRequest::AskChanges {
        request: 1,
        cursor: FeedCursor { term: 1, sequence: u64::MAX },
        at: Time::of_stamp(now.stamp_count() + 50_000),
        subscriber: Subscriber::of(1),
    };
    world.deliver(&Envelope { from: writer, to: report.from, message: vouched(1, ask) });
    order_move(&mut world, writer, 1, 0);
    let show_view = |world: &mut World| {
        let view = RootReply::Hearsay(Box::new(world.view().unwrap().clone()));
        world.deliver(&Envelope { from: report.to, to: report.from, message: Message::FromRoot(view) });
    };
    assert!(world.run_until(SECOND, |world| world.view().is_some_and(|it| !it.moves.is_empty())));
    show_view(&mut world);
    let says_given = |it: &Envelope| led_of(it, 1).is_some_and(|led| !led.given.is_empty());
    assert!(world.run_until(3 * SECOND, |world| world.intercepted().iter().any(says_given)));

    (0..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.stop_intercepting();
    force_root_from_node_2(&mut world, 3);
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// Starts the nodes with these disks, and returns the ones that they had.
fn swap_disks<const N: usize>(
    world: &mut World,
    disks: [(NodeId, MemoryDisk); N],
) -> [(NodeId, MemoryDisk); N] {
    disks.iter().for_each(|&(node, _)| world.kill(Peer::Node(node), Death::PowerLoss));
    disks.map(|(node, disk)| {
        let former = std::mem::replace(&mut world.drive(node).disk, disk);
        world.start(node);
        (node, former)
    })
}

/// [`Y`] and then [`X`] went to home 2. Homes 1 and 2 are never forced on, but are `LOST` at times, since their nodes start
/// without their disks. That happens to home 2 just as it answers, and the root's next leader has never heard from it.
#[test]
fn a_census_gives_away_no_slot_of_a_home_that_is_lost_for_a_while() {
    let empty = |node| (node, MemoryDisk::new(1));
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    // For this reader, home 1 keeps the pages that it gives.
    let reader = world.attach();
    assert_eq!(read(&mut world, reader, [Y]), Ok([1]));
    let _open = open_and_get(&mut world, reader, Mode::ReadOnly, Y);
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    write(&mut world, a, Y, 2);
    order_move(&mut world, a, 0, 2);
    assert!(world.run_until(2 * SECOND, |world| world.view().is_some_and(|view| view.slots[0] == 2)));
    lose_all_power(&mut world);
    let disks =
        [3, 4, 6, 7].map(|node| (node, std::mem::replace(&mut world.drive(node).disk, MemoryDisk::new(1))));
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);

    swap_disks(&mut world, disks);
    world.intercept(home_2_answers);
    assert!(world.run_until(5 * SECOND, |world| !world.intercepted().is_empty()));
    let root = world.leader(GroupId::Root).expect("the root has a leader");
    [root, 8].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    let disks = swap_disks(&mut world, [6, 7].map(empty));
    start_all(&mut world, [root, 8]);
    world.run_for(3 * SECOND);
    world.stop_intercepting();
    let reader = begin_waiting_read(&mut world, 3 * Y);

    swap_disks(&mut world, disks);
    assert_eq!(world.finish(reader), Ok(0));
    world.run_for(5 * SECOND);
    assert_eq!(fresh_read(&mut world, Y), 2);
}

/// [`Y`] went to home 2, and the root's copy missed that. Homes 1 and 2 are never forced on. Before the root has found the slot,
/// it is ordered from home 1 to home 0, and forcing home 0 calls that move off.
fn read_y_after_a_move_from_the_wrong_home_is_called_off(are_homes_lost: bool) -> u64 {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    write(&mut world, a, Y, 2);
    lose_all_power(&mut world);
    let disks =
        [3, 4, 6, 7].map(|node| (node, std::mem::replace(&mut world.drive(node).disk, MemoryDisk::new(1))));
    force_root_from_node_2(&mut world, if are_homes_lost { 9 } else { 3 });
    world.run_for(2 * SECOND);
    let operator = world.attach();
    order_move(&mut world, operator, 1, 0);
    force_home_0(&mut world);

    swap_disks(&mut world, disks);
    if !are_homes_lost {
        start_all(&mut world, [5, 8]);
    }
    world.run_for(5 * SECOND);
    fresh_read(&mut world, Y)
}

#[test]
fn a_move_that_is_called_off_takes_no_slot_from_a_home_that_is_away() {
    assert_eq!(read_y_after_a_move_from_the_wrong_home_is_called_off(false), 2);
}

#[test]
fn a_move_that_is_called_off_takes_no_slot_from_a_home_that_is_lost_for_a_while() {
    assert_eq!(read_y_after_a_move_from_the_wrong_home_is_called_off(true), 2);
}

/// Home 1 had given [`Y`] up when home 2 was forced on without its pages, and the root called the move off. The root's copy
/// has the move still under way, and hears from home 1 first. The slot has only been served by home 1, which is never forced on.
#[test]
fn a_forced_root_does_not_end_a_move_that_was_called_off() {
    let (mut world, a) = stage_three_homes();
    let says_given = |envelope: &Envelope| match &envelope.message {
        Message::ToRoot(RootRequest::Report(report)) => report.led.iter().any(|led| !led.given.is_empty()),
        _ => false,
    };
    world.intercept(move |envelope| says_given(envelope) || is_between(envelope, &[6, 7], &[8]));
    world.run_for(2 * SECOND);
    order_y_moved(&mut world, a);
    assert!(world.run_until_sent(2 * SECOND, says_given).is_some());
    world.run_for(200 * MILLI);
    (2..8).for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    (6..8).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    world.run_for(2 * SECOND);
    force_home_from(&mut world, 2, 8);
    assert!(world.run_until(5 * SECOND, |world| world.view().is_some_and(|view| view.moves.is_empty())));
    assert!(!has_y_moved(&world));
    start_all(&mut world, 6..8);
    world.run_for(10 * SECOND);

    lose_all_power(&mut world);
    world.stop_intercepting();
    force_root_from_node_2(&mut world, 6);
    world.run_for(3 * SECOND);
    start_all(&mut world, 6..9);
    world.run_for(5 * SECOND);
    world.force(GroupId::Home(0));
    world.run_for(5 * SECOND);
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// Nodes 3 and 4 sleep while home 1 is forced on from node 5. That node goes away, and the root is forced on without a trace of the
/// order. The sleepers wake up and answer its census, so they are the home from then on.
#[test]
fn an_order_that_the_root_has_forgotten_does_not_undo_its_census() {
    let (mut world, _) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    [3, 4].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.intercept(|it| is_between(it, &[3, 4], &[5]));
    world.run_for(2 * SECOND);
    force_home_from(&mut world, 1, 5);
    assert!(world.run_until(2 * SECOND, |world| world.view().is_some_and(|view| view.forcing.losses == 1)));
    (5..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    force_root_from_node_2(&mut world, 3);
    start_all(&mut world, 6..9);
    force_home_0(&mut world);
    [3, 4].into_iter().for_each(|node| world.resume(Peer::Node(node)));
    assert!(world.run_until(5 * SECOND, |world| !is_in_census(world)));
    assert_y_is_not_written(&mut world);

    world.stop_intercepting();
    world.start(5);
    world.run_for(5 * SECOND);
    assert!(world.is_whole(), "{}", world.describe());
    assert_eq!(fresh_read(&mut world, Y), 1);
    assert_eq!(generation(status_of(&world, 1).term), 0);
}

/// The root's nodes are empty, and have heard from no other when the order comes. The operator has.
#[test]
fn a_root_that_is_forced_on_from_an_empty_node_goes_on_from_the_others_history() {
    let (mut world, _) = stage_three_homes();
    lose_all_power(&mut world);
    for node in 0..3 {
        world.drive(node).disk = MemoryDisk::new(1);
        world.lose_note(node);
    }
    let links = world.isolate(&[0, 1, 2].map(Peer::Node));
    start_all(&mut world, 0..9);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(SECOND);
    world.mend(&links);
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// Node 5 has a try's yes, and missed both its decision and the move of [`Y`] that followed. So the try is in doubt again once home 1
/// is forced on from that node. `Y` has been written at its new home since, and is ordered back.
#[test]
fn a_try_that_a_forced_home_has_in_doubt_again_overwrites_nothing_in_a_slot_that_comes_back() {
    let (mut world, a) = stage_three_homes();
    world.intercept(|it| {
        is_decision(it, 0)
            || is_decision(it, 1)
            || is_settling(it)
            || matches!(it.message, Message::PassOn(..))
    });
    world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        [X, Y].into_iter().for_each(|at| put(&mut attempt, at, 7));
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    let decisions = Vec::from_iter(world.intercepted().iter().filter(|it| is_decision(it, 1)).cloned());
    world.kill(Peer::Node(5), Death::Killed);
    decisions.iter().for_each(|decision| world.deliver(decision));
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    let writer = world.attach();
    write(&mut world, writer, Y, 20);
    [3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.start(5);
    world.run_for(SECOND);
    force_home_from(&mut world, 1, 5);
    world.run_for(2 * SECOND);
    assert_eq!(status_of(&world, 1).prepared, 1, "{}", world.describe());

    let operator = world.attach();
    order_move(&mut world, operator, 1, 1);
    world.run_for(SECOND);
    world.stop_intercepting();
    assert!(world.run_until(10 * SECOND, |world| !has_y_moved(world)));
    world.run_for(SECOND);
    assert_eq!([X, Y].map(|at| fresh_read(&mut world, at)), [7, 20]);
}

/// Home 1's last node obeys an order to force it on, and dies before the root hears of that. The others go on, so the order is withdrawn.
fn stage_a_withdrawn_order(world: &mut World) {
    let survivor = stage_an_unheard_order(world);
    withdraw_the_order(world, survivor);
}

/// Returns the survivor, which has missed that [`Y`] became 20.
fn stage_an_unheard_order(world: &mut World) -> NodeId {
    let [first, second, survivor] = world.view().unwrap().homes[1].members[..] else { unreachable!() };
    world.intercept(move |it| is_between(it, &[first, second], &[survivor]));
    let writer = world.attach();
    write(world, writer, Y, 20);
    [first, second].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.intercept(move |it| {
        is_between(it, &[first, second], &[survivor])
            || led_of(it, 1).is_some_and(|led| generation(led.term) > 0)
    });
    world.run_for(2 * SECOND);
    force_home_from(world, 1, survivor);
    world.run_for(SECOND);
    assert!(world.intercepted().iter().any(|it| led_of(it, 1).is_some()));
    survivor
}

fn withdraw_the_order(world: &mut World, survivor: NodeId) {
    world.kill(Peer::Node(survivor), Death::Killed);
    world.stop_intercepting();
    let members = world.view().unwrap().homes[1].members.clone();
    members.into_iter().filter(|&node| node != survivor).for_each(|node| world.resume(Peer::Node(node)));
    let is_withdrawn = |world: &World| world.view().is_some_and(|it| it.is_withdrawn(GroupId::Home(1), 1));
    assert!(world.run_until(5 * SECOND, is_withdrawn));
    assert_y_is_not_written(world);
}

/// The root's copy knows that the order was withdrawn, but not that the home has since gone from nodes 4 to 6 to the idle ones.
#[test]
fn a_forced_root_does_not_put_a_home_where_a_withdrawn_order_left_a_replica() {
    let (mut world, ..) = stage_with(Setup::new(9, 2, 3).on_machines(3));
    stage_a_withdrawn_order(&mut world);
    world.run_for(SECOND);
    let old_disk = world.disk(2).copy();
    resize(&mut world, 0, &[4, 5, 6]);
    await_removal(&mut world, &[4, 5, 6]);
    await_whole(&mut world);
    assert!(world.view().unwrap().homes[1].members.iter().all(|node| [3, 7, 8].contains(node)));
    lose_all_power(&mut world);
    world.drive(2).disk = old_disk;
    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    assert!(world.leader(GroupId::Home(1)).is_some(), "{}", world.describe());
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// The root's copy has missed the withdrawal, or the order too. Node 5's replica has the later generation, and needs no other's vote.
#[test]
fn a_survivor_that_never_served_displaces_no_replica_once_the_root_has_forgotten_why() {
    for knows_of_the_order in [false, true] {
        let (mut world, _) = stage_three_homes();
        let mut old_disk = world.disk(2).copy();
        stage_an_unheard_order(&mut world);
        if knows_of_the_order {
            old_disk = world.disk(2).copy();
        }
        withdraw_the_order(&mut world, 5);
        lose_all_power(&mut world);
        world.drive(2).disk = old_disk;
        force_root_from_node_2(&mut world, 9);
        force_home_0(&mut world);
        give_the_word(&mut world, &[5]);
        assert_eq!(fresh_read(&mut world, Y), 20, "knows of the order: {knows_of_the_order}");
        await_whole(&mut world);
    }
}

/// Node 5 has led all along, by the former root's view, and its report is the first thing that the new root hears of home 1.
#[test]
fn a_forced_root_does_not_believe_a_survivor_that_has_yet_to_hear_of_it() {
    let (mut world, _) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    stage_an_unheard_order(&mut world);
    let report = world.intercepted().iter().rfind(|it| led_of(it, 1).is_some()).cloned().unwrap();
    withdraw_the_order(&mut world, 5);
    lose_all_power(&mut world);
    force_root_from_node_2(&mut world, 3);
    world.run_for(SECOND);
    tell_root(&mut world, report.from, report.message);
    start_all(&mut world, 3..9);
    force_home_0(&mut world);
    give_the_word(&mut world, &[5]);
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// Too few of the other replicas are left for an election. The home waits for another order, which goes by what the logs hold.
#[test]
fn a_survivor_that_never_served_is_kept_for_another_order_and_gets_it_only_if_it_is_the_best_copy() {
    for (wiped, value) in [(&[3][..], 20), (&[3, 4], 1)] {
        let (mut world, _) = stage_three_homes();
        world.kill(Peer::Node(2), Death::Killed);
        stage_a_withdrawn_order(&mut world);
        lose_all_power(&mut world);
        wiped.iter().for_each(|&node| world.drive(node).disk = MemoryDisk::new(1));
        force_root_from_node_2(&mut world, 9);
        force_home_0(&mut world);
        assert_eq!(world.leader(GroupId::Home(1)), None);
        world.force(GroupId::Home(1));
        world.run_for(3 * SECOND);
        assert_eq!(fresh_read(&mut world, Y), value, "{wiped:?} wiped");
    }
}

/// Node 5 has served by an order that the root's copy has missed, and nodes 3 and 4 never heard of it. `force` says so beforehand.
#[test]
fn the_operator_is_told_of_both_sides_of_an_order_that_took_effect() {
    let (mut world, _) = stage_three_homes();
    let informed = stage_an_order_in_effect(&mut world);
    lose_all_power(&mut world);
    (0..2).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(&mut world, 0..9);
    world.run_for(2 * SECOND);
    let statuses = Vec::from_iter(world.nodes().map(|node| world.node(node).unwrap().status(true)));
    let sides = |view: &View, home| view.sides_of(GroupId::Home(home), statuses.iter());
    let forgetful = statuses[2].view.as_deref().unwrap();
    assert_eq!(sides(forgetful, 1), Some([vec![3, 4], vec![5]]));
    assert_eq!([sides(forgetful, 2), sides(&informed, 1)], [None, None]);

    force_root_from_node_2(&mut world, 9);
    force_home_0(&mut world);
    // Node 5 has taken the others as learners, so neither side can elect a leader without the other.
    world.force(GroupId::Home(1));
    world.run_for(3 * SECOND);
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// [`Y`] becomes 20 on nodes 3 and 4, and stays 1 on node 5. So a read shows which side of an order has prevailed.
fn write_y_unknown_to_node_5(world: &mut World) {
    world.intercept(|it| is_between(it, &[3, 4], &[5]));
    let writer = world.attach();
    write(world, writer, Y, 20);
}

/// Node 2 is down and nodes 3 and 4 sleep, while home 1 is forced on from node 5. Returns the view then.
fn stage_an_order_in_effect(world: &mut World) -> View {
    world.kill(Peer::Node(2), Death::Killed);
    write_y_unknown_to_node_5(world);
    [3, 4].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.stop_intercepting();
    world.run_for(2 * SECOND);
    force_home_from(world, 1, 5);
    world.run_for(SECOND);
    assert_y_is_not_written(world);
    world.view().unwrap().clone()
}

/// The operator sees node 5's replica, which then goes away. The root has forgotten the order that made it, and hears from the others.
#[test]
fn a_forced_root_takes_a_homes_members_from_the_side_that_answers_its_census() {
    let (mut world, _) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    stage_a_withdrawn_order(&mut world);
    let asleep = [3, 4, 6, 7, 8].map(Peer::Node);
    asleep.into_iter().for_each(|node| world.pause(node));
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..2).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(&mut world, [0, 1, 2, 5]);
    world.run_for(2 * SECOND);
    world.force_among(GroupId::Root, &[0, 1, 2, 5]);
    world.kill(Peer::Node(5), Death::Killed);
    world.run_for(SECOND);
    asleep.into_iter().for_each(|node| world.resume(node));
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 20);
    assert_eq!(world.view().unwrap().homes[1].changed_at, status_of(&world, 1).members.changed_at);

    lose_all_power(&mut world);
    start_all(&mut world, 0..9);
    give_the_word(&mut world, &[5]);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// Node 2 missed that slot 5 went from home 2 to home 1. The root and home 0 are forced on from it, while home 2 is away.
fn stage_home_2_away() -> World {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    write(&mut world, a, W, 3);
    write(&mut world, a, 5 * Y, 4);
    order_move(&mut world, a, 5, 1);
    assert!(world.run_until(2 * SECOND, |world| world.view().is_some_and(|view| view.slots[5] == 1)));
    world.run_for(SECOND);
    (6..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    force_root_from_node_2(&mut world, 6);
    force_home_0(&mut world);
    world
}

/// A home that looks intact may be the replicas that a forgotten order discarded, and its slot may be at the one that is away.
#[test]
fn no_home_serves_while_another_is_away() {
    let mut world = stage_home_2_away();
    let readers = [Y, 5 * Y, W].map(|at| begin_waiting_read(&mut world, at));
    start_all(&mut world, 6..9);
    assert_eq!(readers.map(|reader| world.finish(reader)), [1, 4, 3].map(Ok));
}

/// The root's copy has [`Y`] at home 1, which has given it to home 2. A zero names a range, so home 1 could say yes and erase nothing.
#[test]
fn an_intact_home_takes_no_zero_for_a_slot_that_is_not_placed() {
    let (mut world, a) = stage_three_homes();
    world.kill(Peer::Node(2), Death::Killed);
    order_y_moved(&mut world, a);
    assert!(world.run_until(2 * SECOND, has_y_moved));
    world.run_for(SECOND);
    (6..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    force_root_from_node_2(&mut world, 6);
    force_home_0(&mut world);
    let zeroer = begin_waiting(&mut world, Mode::Writing, async |attempt| attempt.zero(PAGES_PER_RUN, 1));
    start_all(&mut world, 6..9);
    assert_eq!(world.finish(zeroer), Err(REFUSED_BY_A_SALVAGE));
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// Home 2 has slept through it all, and hears programs but not the root. Its clock is ahead of the stamps.
#[test]
fn no_program_reads_at_a_home_that_has_not_been_sealed() {
    let mut world = force_a_stale_root(3);
    world.intercept(|it| matches!((it.from, it.to), (Peer::Node(..6), Peer::Node(6..))));
    world.run_for(SECOND);
    start_all(&mut world, 3..6);
    force_home_0(&mut world);
    let reader = begin_waiting(&mut world, Mode::Writing, async |attempt| get(attempt, W).await);
    (6..9).for_each(|node| world.resume(Peer::Node(node)));
    let asks = |it: &Envelope| matches!((it.from, &it.message), (Peer::Compute(_), Message::ToHome(2, _, _)));
    assert!(world.run_until_sent(SECOND, asks).is_none());
    assert!(!reader.is_done());
    world.stop_intercepting();
    assert_eq!(world.finish(reader), Ok(2));
}

/// Home 1 has two voters, so the survivor must rejoin before the other can commit anything.
#[test]
fn a_survivor_that_never_served_gives_way_to_a_replica_that_needs_its_vote() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 2));
    write(&mut world, a, Y, 1);
    let [other, survivor] = world.view().unwrap().homes[1].members[..] else { unreachable!() };
    world.pause(Peer::Node(other));
    world.intercept(|it| led_of(it, 1).is_some_and(|led| generation(led.term) > 0));
    world.run_for(2 * SECOND);
    force_home_from(&mut world, 1, survivor);
    world.run_for(SECOND);
    assert!(!world.intercepted().is_empty(), "{}", world.describe());
    let root = world.view().unwrap().root.members.clone();
    lose_all_power(&mut world);
    world.stop_intercepting();
    for node in root.into_iter().filter(|node| ![other, survivor].contains(node)) {
        world.drive(node).disk = MemoryDisk::new(1);
    }
    start_all(&mut world, 0..5);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    give_the_word(&mut world, &[survivor]);
    world.run_for(5 * SECOND);
    assert!(world.leader(GroupId::Home(1)).is_some(), "{}", world.describe());
    force_home_0(&mut world);
    assert_eq!(fresh_read(&mut world, Y), 1);
}

/// A new program commits 7 to [`Y`] and [`W`], and dies. Both homes keep the try in doubt while the interception lasts.
fn commit_and_leave_in_doubt(world: &mut World) {
    world.intercept(|it| {
        is_decision(it, 1)
            || is_decision(it, 2)
            || is_settling(it)
            || matches!(it.message, Message::PassOn(..))
    });
    let writer = world.attach();
    let committed = world.perform(writer, async |program| {
        holdfast_sim::load::join(&program).await;
        let body = async |attempt: &mut Try<Program>| {
            [Y, W].into_iter().for_each(|at| put(attempt, at, 7));
            Ok(())
        };
        run(&program, Mode::Writing, body).await
    });
    assert_eq!(committed, Ok(()));
    world.kill(writer, Death::Killed);
    world.run_for(20 * MILLI);
}

/// Home 1 cannot tell a yes that it has lost from a no, after which the program may have run the section again. `force` says so.
#[test]
fn a_salvage_lacks_all_of_a_commit_in_doubt_whose_vote_it_lacks() {
    let (mut world, _) = stage_three_homes();
    world.kill(Peer::Node(5), Death::Killed);
    commit_and_leave_in_doubt(&mut world);
    [3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.stop_intercepting();
    world.start(5);
    world.run_for(2 * SECOND);
    force_home_from(&mut world, 1, 5);
    world.run_for(2 * SECOND);
    assert_eq!([Y, W].map(|at| fresh_read(&mut world, at)), [1, 0]);
}

/// As [`stage_an_order_in_effect`], but nothing that tells of it waits for the sleepers.
fn force_home_1_unknown_to_the_discarded(world: &mut World) {
    world.kill(Peer::Node(2), Death::Killed);
    [3, 4].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.cut(&[3, 4].map(|node| (Peer::Node(5), Peer::Node(node))));
    world.stop_intercepting();
    world.run_for(2 * SECOND);
    force_home_from(world, 1, 5);
    world.run_for(5 * SECOND);
}

/// Home 1's survivor dies, and the root is forced on without a trace of its order. Nodes 3 and 4 wake up, and are the home again.
fn go_back_to_the_discarded(world: &mut World) {
    (0..2).chain(5..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.stop_intercepting();
    force_root_from_node_2(world, 3);
    start_all(world, 6..9);
    force_home_0(world);
    [3, 4].into_iter().for_each(|node| world.resume(Peer::Node(node)));
    assert!(world.run_until(5 * SECOND, |world| !is_in_census(world)), "{}", world.describe());
    world.run_for(3 * SECOND);
    assert_eq!([1, 2].map(|home| status_of(world, home).prepared), [0, 0], "a try is never settled");
}

/// A vote of the survivor's would name a term that nodes 3 and 4 will never reach.
#[test]
fn a_survivor_casts_no_vote_that_the_discarded_replicas_would_have_to_deny() {
    let (mut world, _) = stage_three_homes();
    force_home_1_unknown_to_the_discarded(&mut world);
    [Y, W].into_iter().for_each(|at| assert_salvage_takes_no_write(&mut world, at));
    go_back_to_the_discarded(&mut world);
    assert_eq!([Y, W].map(|at| fresh_read(&mut world, at)), [1, 0]);
}

/// The survivor has settled the try, and on its word home 2 has forgotten the commit.
#[test]
fn discarded_replicas_that_are_the_home_again_settle_a_try_that_the_others_have_forgotten() {
    let (mut world, _) = stage_three_homes();
    commit_and_leave_in_doubt(&mut world);
    force_home_1_unknown_to_the_discarded(&mut world);
    go_back_to_the_discarded(&mut world);
    assert_eq!([Y, W].map(|at| fresh_read(&mut world, at)), [1, 7]);
}

/// Node 8 sleeps through a whole forced root, which went back to the discarded replicas. Then the others lose power, and the
/// root its disks, so that node 8's view is the only one left. Returns its links, which are cut.
fn sleep_through_a_forced_root() -> (World, Vec<(Peer, Peer)>) {
    let (mut world, _) = stage_three_homes();
    write_y_unknown_to_node_5(&mut world);
    force_home_1_unknown_to_the_discarded(&mut world);
    world.pause(Peer::Node(8));
    let links = world.isolate(&[Peer::Node(8)]);
    [0, 1, 5].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    force_root_from_node_2(&mut world, 3);
    force_home_0(&mut world);
    [3, 4].into_iter().for_each(|node| world.resume(Peer::Node(node)));
    world.mend(&[3, 4].map(|node| (Peer::Node(5), Peer::Node(node))));
    assert!(world.run_until(5 * SECOND, |world| !is_in_census(world)), "{}", world.describe());
    world.start(5);
    assert_y_is_not_written(&mut world);
    world.run_for(5 * SECOND);

    (0..8).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..3).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    (world, links)
}

#[test]
fn a_view_that_slept_through_a_forced_root_voids_neither_side_of_an_order() {
    let (mut world, links) = sleep_through_a_forced_root();
    start_all(&mut world, 0..8);
    world.mend(&links);
    world.resume(Peer::Node(8));
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    force_home_0(&mut world);
    assert!(world.run_until(5 * SECOND, |world| !is_in_census(world)), "{}", world.describe());
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// The operator saw only the sleeper and an empty node. That one hears of the later history before the order reaches it.
#[test]
fn nor_does_it_if_only_the_survivor_has_heard_of_that_root() {
    let (mut world, links) = sleep_through_a_forced_root();
    let sleeper = world.node(8).unwrap().status(true);
    world.set_note(0, Default::default());
    world.computes().into_iter().for_each(|program| world.kill(program, Death::Killed));
    world.start(0);
    world.run_for(2 * SECOND);
    let statuses = [world.node(0).unwrap().status(true), sleeper];
    let mut view = statuses[1].view.clone().unwrap();
    let (node, replica) = view.best_replica(GroupId::Root, statuses.iter()).unwrap();
    let survivor = Survivor::new(node, replica);
    view.salvage(statuses.iter());
    assert_eq!(view.history.generation(), 0);
    start_all(&mut world, 1..8);
    world.mend(&links);
    world.resume(Peer::Node(8));
    world.run_for(2 * SECOND);
    world.deliver(&Envelope {
        from: Peer::Node(8),
        to: Peer::Node(0),
        message: Message::ForceRoot(survivor, view),
    });
    force_home_0(&mut world);
    assert!(world.run_until(5 * SECOND, |world| !is_in_census(world)), "{}", world.describe());
    assert_eq!(fresh_read(&mut world, Y), 20);
}

/// A new program commits 7 to the words, and dies once it has sent the decision.
fn commit_sevens(world: &mut World, words: &'static [u64]) -> TryId {
    let writer = world.attach();
    let id = world.perform(writer, async move |program| {
        holdfast_sim::load::join(&program).await;
        let mut attempt = program.begin(Mode::Writing);
        words.iter().for_each(|&at| put(&mut attempt, at, 7));
        let id = attempt.id();
        attempt.commit().await.map(|_| id)
    });
    world.run_for(20 * MILLI);
    world.kill(writer, Death::Killed);
    id.expect("every home serves")
}

/// The real cluster may yet decide otherwise.
fn assert_no_outcome_is_told(world: &mut World, id: TryId) {
    let asker = world.attach();
    let told = world.perform(asker, async move |mut program| {
        holdfast_sim::load::join(&program).await;
        holdfast_client::outcome(&mut program, id).await
    });
    assert_eq!(told, Err(REFUSED_BY_A_SALVAGE));
}

fn lose_one_vote_of_three(unaware: &'static [HomeId]) -> (World, TryId) {
    let (world, id) = lose_one_vote_among(&[0, Y, W], unaware);
    assert_eq!(id.witness, 0);
    (world, id)
}

/// The words' homes commit, and these do not hear of it. Node 5 has missed home 1's vote, and is all that is left of that home.
fn lose_one_vote_among(words: &'static [u64], unaware: &'static [HomeId]) -> (World, TryId) {
    let (mut world, _) = stage_three_homes();
    world.kill(Peer::Node(5), Death::Killed);
    world.intercept(move |it| {
        unaware.iter().any(|&home| is_decision(it, home))
            || is_settling(it)
            || matches!(it.message, Message::PassOn(..))
    });
    let id = commit_sevens(&mut world, words);
    [3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.start(5);
    world.run_for(2 * SECOND);
    (world, id)
}

/// Home 2 has the decision, and sleeps while home 1 is forced on.
#[test]
fn a_lost_vote_undoes_no_commit_that_a_third_home_knows_of() {
    let (mut world, id) = lose_one_vote_of_three(&[0]);
    (6..9).for_each(|node| world.pause(Peer::Node(node)));
    world.stop_intercepting();
    world.force(GroupId::Home(1));
    world.run_for(2 * SECOND);
    (6..9).for_each(|node| world.resume(Peer::Node(node)));
    world.run_for(2 * SECOND);
    assert_eq!([0, Y, W].map(|at| fresh_read(&mut world, at)), [7, 1, 7]);
    assert_no_outcome_is_told(&mut world, id);
}

/// Home 2 gets the program's decision only after it has told the witness that it has none.
#[test]
fn an_intact_witness_denies_no_commit_to_a_program_after_another_home_is_forced_on() {
    let (mut world, id) = lose_one_vote_of_three(&[0, 2]);
    let late = world.stop_intercepting().into_iter().find(|it| is_decision(it, 2)).expect("it was sent");
    world.intercept(|it| {
        is_decision(it, 2)
            || (is_settling(it) && matches!(it.from, Peer::Node(6..)))
            || matches!(it.message, Message::PassOn(..))
    });
    world.force(GroupId::Home(1));
    world.run_for(3 * SECOND);
    world.deliver(&late);
    world.run_for(100 * MILLI);
    world.stop_intercepting();
    assert_eq!([0, Y, W].map(|at| fresh_read(&mut world, at)), [0, 1, 7]);
    assert_no_outcome_is_told(&mut world, id);
}

/// Home 1 is forced on without its vote. The others have the try in doubt and cannot ask. Also returns the decisions that they missed.
fn force_away_a_vote_in_doubt() -> (World, Vec<Envelope>) {
    let (mut world, _) = lose_one_vote_of_three(&[0, 2]);
    let mut late = world.stop_intercepting();
    late.retain(|it| is_decision(it, 0) || is_decision(it, 2));
    world.intercept(|it| is_settling(it) || matches!(it.message, Message::PassOn(..)));
    world.force(GroupId::Home(1));
    world.run_for(3 * SECOND);
    (world, late)
}

fn is_within_home_2(envelope: &Envelope) -> bool {
    is_between(envelope, &[6, 7, 8], &[6, 7, 8])
}

/// A new program reads [`W`] while home 2's leader has a decision that it cannot log. That leader then dies, and `late` arrives.
fn assert_w_stays_as_read(mut world: World, decide: impl FnOnce(&mut World), late: &[Envelope]) {
    let reader = world.attach();
    world.perform(reader, async |program| holdfast_sim::load::join(&program).await);
    let leader = Peer::Node(world.leader(GroupId::Home(2)).expect("it is intact"));
    world
        .intercept(|it| is_within_home_2(it) || is_settling(it) || matches!(it.message, Message::PassOn(..)));
    decide(&mut world);
    let first = world.spawn(reader, async |program| {
        run(&program, Mode::ReadOnly, async |attempt: &mut Try<Program>| get(attempt, W).await).await
    });
    world.run_for(20 * MILLI);
    world.kill(leader, Death::PowerLoss);
    late.iter().for_each(|it| world.deliver(it));
    world.stop_intercepting();
    let first = world.finish(first);
    world.run_for(2 * SECOND);
    assert_eq!(first, Ok(fresh_read(&mut world, W)), "nobody wrote in between");
}

#[test]
fn a_commit_that_a_lost_vote_may_undo_is_not_read_before_it_is_logged() {
    let (world, late) = force_away_a_vote_in_doubt();
    let decide =
        |world: &mut World| late.iter().filter(|it| is_decision(it, 2)).for_each(|it| world.deliver(it));
    assert_w_stays_as_read(world, decide, &[]);
}

#[test]
fn nor_is_the_abort_for_a_lost_vote() {
    let (mut world, mut late) = force_away_a_vote_in_doubt();
    late.retain(|it| is_decision(it, 0));
    world.stop_intercepting();
    world.intercept(move |it| is_testimony(it) || matches!(it.message, Message::PassOn(..)));
    world.run_for(SECOND);
    let mut answers = world.intercepted().to_vec();
    answers.retain(|it| is_testimony(it) && matches!(it.to, Peer::Node(6..)));
    assert_w_stays_as_read(world, |world| answers.iter().for_each(|it| world.deliver(it)), &late);
}

/// The witness, home 2, hears nothing from the root. Home 0 gets the program's decision just after it has testified.
#[test]
fn a_witness_that_has_not_heard_of_the_force_denies_no_commit_to_a_program() {
    let (mut world, id) = lose_one_vote_among(&[W, Y, 0], &[0, 2]);
    assert_eq!(id.witness, 2);
    let late = world.stop_intercepting().into_iter().find(|it| is_decision(it, 0)).expect("it was sent");
    let is_news = |it: &Envelope| matches!((it.to, &it.message), (Peer::Node(6..), Message::FromRoot(_)));
    world.intercept(move |it| {
        is_news(it)
            || is_decision(it, 0)
            || (is_settling(it) && matches!(it.from, Peer::Node(..3)))
            || matches!(it.message, Message::PassOn(..))
    });
    world.force(GroupId::Home(1));
    world.run_for(3 * SECOND);
    world.deliver(&late);
    assert_eq!(fresh_read(&mut world, 0), 7);
    assert_no_outcome_is_told(&mut world, id);
}

/// Home 2 hears nothing from the root, but goes on serving. It gets the program's decision only after the `force`.
#[test]
fn a_leader_that_has_not_heard_of_the_force_shows_no_commit_before_it_is_logged() {
    let (mut world, _) = lose_one_vote_of_three(&[0, 2]);
    let late = world.stop_intercepting().into_iter().find(|it| is_decision(it, 2)).expect("it was sent");
    let is_news = |it: &Envelope| matches!((it.to, &it.message), (Peer::Node(6..), Message::FromRoot(_)));
    let is_held =
        move |it: &Envelope| is_news(it) || is_settling(it) || matches!(it.message, Message::PassOn(..));
    world.intercept(is_held);
    world.force(GroupId::Home(1));
    world.run_for(3 * SECOND);
    assert_eq!(fresh_read(&mut world, W + 4096), 0);
    let decide = |world: &mut World| {
        world.intercept(move |it| is_held(it) || is_within_home_2(it));
        world.deliver(&late);
    };
    assert_w_stays_as_read(world, decide, &[]);
}

/// Home 2's leader enacts the decision just before the `force`, hears of that, and still cannot reach its followers.
#[test]
fn nor_does_one_that_had_enacted_it_before_the_force() {
    let (mut world, _) = lose_one_vote_of_three(&[0, 2]);
    // These use up stamps, so that home 2's ceiling is well above the one that the survivor starts from.
    let reader = world.computes()[0];
    (0..800).for_each(|_| assert_eq!(read(&mut world, reader, [W + 4096]), Ok([0])));
    let late = world.stop_intercepting().into_iter().find(|it| is_decision(it, 2)).expect("it was sent");
    world
        .intercept(|it| is_within_home_2(it) || is_settling(it) || matches!(it.message, Message::PassOn(..)));
    world.deliver(&late);
    world.force(GroupId::Home(1));
    assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.forcing.losses > 0)));
    assert_w_stays_as_read(world, |_| (), &[]);
}
