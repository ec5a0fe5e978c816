//! The cache of lines that writing tries use: that it is right, and that it saves what it should and costs nothing else.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::message::{Claim, HomeReply, HomeRequest, RootRequest, When};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Message, Peer};

use crate::events::*;
use crate::stage::{self, fail_over, get, open_and_get, put, run, stage, stage_with, write};

const LINE: u64 = LINE_BYTES as u64;
/// Two words on home 0 and one on home 1, in pages that the stage has not read whole.
const X: u64 = stage::X + 4 * PAGE_BYTES as u64;
const Z: u64 = stage::Z + 4 * PAGE_BYTES as u64;
const Y: u64 = stage::Y + 4 * PAGE_BYTES as u64;
/// Words on homes 0 and 1 that never change, in other slots than [`X`] and [`Y`].
const QUIET: [u64; 2] = [2 * RUN_BYTES, 3 * RUN_BYTES];

/// A writing try that has had a notice from each home since it began, once the quiet words are cached.
async fn begin_informed(program: &Program) -> Try<Program> {
    let mut attempt = program.begin(Mode::Writing);
    for at in QUIET {
        get(&mut attempt, at).await.expect("the read succeeds");
    }
    program.sleep(2 * MILLI).await;
    attempt
}

/// What such a try sees at the word, and whether that took no round trip. It is then dropped, so nothing is validated.
fn look(world: &mut World, peer: Peer, at: u64) -> (u64, bool) {
    world.perform(peer, async move |program| {
        let mut attempt = begin_informed(&program).await;
        let before = attempt.footprint().round_trips;
        let value = get(&mut attempt, at).await.expect("the read succeeds");
        (value, attempt.footprint().round_trips == before)
    })
}

fn warm(world: &mut World, peer: Peer, at: u64) {
    let (value, _) = look(world, peer, at);
    assert_eq!(look(world, peer, at), (value, true));
}

fn commit_informed(world: &mut World, peer: Peer, body: impl AsyncFnOnce(&mut Try<Program>) + 'static) {
    let result = world.perform(peer, async move |program| {
        let mut attempt = begin_informed(&program).await;
        body(&mut attempt).await;
        attempt.commit().await
    });
    assert_eq!(result, Ok(()));
}

fn write_both(world: &mut World, peer: Peer) {
    let body =
        async |attempt: &mut Try<Program>| [X, Y].into_iter().try_for_each(|at| attempt.write(at, &[1]));
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

async fn increment(attempt: &mut Try<Program>, at: u64) -> Result<(), Failure> {
    let value = get(attempt, at).await?;
    put(attempt, at, value + 1);
    Ok(())
}

/// Counts the messages that are sent from now on, and lets them pass.
fn count(world: &mut World, is_counted: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.intercept(move |envelope| {
        counter.set(counter.get() + u32::from(is_counted(envelope)));
        false
    });
    count
}

fn is_about_caching(envelope: &Envelope) -> bool {
    read_in(envelope).is_some_and(|read| read.subscriber.is_some())
        || prepare_in(envelope).is_some_and(|prepare| prepare.kept.is_some())
        || matches!(
            envelope.message,
            Message::ToHome(_, HomeRequest::AskChanges { .. } | HomeRequest::FetchAhead(_), _)
        )
}

fn is_notice(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FromHome(_, HomeReply::Notice(..), _))
}

/// Words that lie on both homes, each on a page of its own.
fn chain(len: u64) -> impl Iterator<Item = u64> + Clone {
    (0..len).map(|nth| (4 + nth) * RUN_BYTES)
}

async fn walk(attempt: &mut Try<Program>, len: u64) -> Result<(), Failure> {
    for at in chain(len) {
        get(attempt, at).await?;
    }
    Ok(())
}

#[test]
pub fn every_cache_of_a_line_hears_of_its_change() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, Z);
    warm(&mut world, b, Z);
    write(&mut world, b, Z, 1);
    assert_eq!(look(&mut world, a, Z).0, 1);
}

#[test]
fn a_change_leaves_the_rest_of_its_page_cached() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, X);
    warm(&mut world, a, X + 9 * LINE);
    write(&mut world, b, X, 1);
    assert_eq!(look(&mut world, a, X + 9 * LINE), (0, true));
    // The second miss brought the whole page.
    assert_eq!(look(&mut world, a, X + 40 * LINE), (0, true));
}

#[test]
fn a_line_that_was_in_use_is_fetched_again_when_it_changes() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, X);
    write(&mut world, b, X, 1);
    for _ in 0..3 {
        look(&mut world, a, Z);
    }
    assert_eq!(look(&mut world, a, X), (1, true));
}

#[test]
pub fn a_line_is_not_fetched_ahead_under_a_prepared_write() {
    let (mut world, a, b) = stage();
    world.intercept(|envelope| is_decision(envelope, 0));
    write_both(&mut world, b);
    warm(&mut world, a, X + LINE);
    assert_eq!(look(&mut world, a, X + 2 * LINE), (0, true));
    world.stop_intercepting().iter().for_each(|decision| world.deliver(decision));
    assert_eq!(look(&mut world, a, X).0, 1);
}

#[test]
pub fn a_line_that_a_process_wrote_is_cached_until_another_does() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, X);
    commit_informed(&mut world, a, async |attempt| increment(attempt, X).await.unwrap());
    assert_eq!(look(&mut world, a, X), (1, true));
    write(&mut world, b, X, 2);
    assert_eq!(look(&mut world, a, X).0, 2);
}

#[test]
pub fn a_line_that_arrives_after_the_notice_of_its_change_is_not_kept() {
    let (mut world, a, b) = stage();
    world.intercept(|envelope| matches!(envelope.message, Message::FromHome(_, HomeReply::Ahead(_), _)));
    warm(&mut world, a, X + LINE);
    let late = world.stop_intercepting();
    write(&mut world, b, X, 1);
    look(&mut world, a, X + LINE);
    late.iter().for_each(|lines| world.deliver(lines));
    assert_eq!(look(&mut world, a, X + 2 * LINE), (0, true));
    assert_eq!(look(&mut world, a, X).0, 1);
}

#[test]
pub fn lines_do_not_outlive_their_leader() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, X);
    fail_over(&mut world, 0);
    write(&mut world, b, X, 1);
    for _ in 0..3 {
        look(&mut world, a, Z);
    }
    assert_eq!(look(&mut world, a, X).0, 1);
}

/// No try looks for the line at its old home, so it is the oracle that would find it there.
#[test]
pub fn a_home_does_not_extend_a_line_that_has_left_it() {
    let (mut world, a, b) = stage();
    warm(&mut world, a, X);
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    let message = Message::ToRoot(RootRequest::MoveSlot { slot: 0, to: 1 });
    world.deliver(&Envelope { from: b, to: root, message });
    assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().slots[0] == 1));
    world.run_for(SECOND);
    write(&mut world, b, X, 1);
    for _ in 0..3 {
        assert_eq!(look(&mut world, a, X).0, 1);
    }
}

#[test]
pub fn a_line_that_was_written_in_part_and_not_read_is_not_kept() {
    let (mut world, a, b) = stage();
    write(&mut world, b, X, 1);
    warm(&mut world, a, Z);
    commit_informed(&mut world, a, async |attempt| put(attempt, X + 8, 2));
    assert_eq!(look(&mut world, a, X), (1, false));
}

#[test]
pub fn a_line_that_was_added_to_is_not_kept() {
    let (mut world, a, b) = stage();
    write(&mut world, b, X, 1);
    warm(&mut world, a, X);
    commit_informed(&mut world, a, async |attempt| attempt.add(X, 10).unwrap());
    assert_eq!(look(&mut world, a, X).0, 11);
}

#[test]
pub fn a_try_does_not_move_up_on_a_version_that_it_did_not_read() {
    let (mut world, a, b) = stage();
    let (mut old, _) = open_and_get(&mut world, a, Mode::Writing, X);
    write_both(&mut world, b);
    world.run_for(SECOND);
    warm(&mut world, a, X);
    assert_eq!(world.perform(a, async move |_| get(&mut old, Y).await), Err(Failure::Conflict(Some(X))));
}

#[test]
fn a_try_moves_up_without_a_round_trip_where_notices_vouch_for_its_reads() {
    let (mut world, a, b) = stage();
    let (mut old, _) = open_and_get(&mut world, a, Mode::Writing, X);
    write(&mut world, b, Y, 1);
    world.run_for(SECOND);
    look(&mut world, a, Z);
    warm(&mut world, a, Y);
    let confirmations = count(&mut world, asks_to_confirm);
    assert_eq!(world.perform(a, async move |_| get(&mut old, Y).await), Ok(1));
    assert_eq!(confirmations.get(), 0);
}

#[test]
fn a_busy_process_sees_its_own_commit_before_any_notice() {
    let (mut world, a, _) = stage();
    let _others = [Z + 9 * LINE, Z + 19 * LINE].map(|at| open_and_get(&mut world, a, Mode::Writing, at));
    // The second is in a page that a read-only try has fetched.
    for at in [X, stage::X] {
        warm(&mut world, a, at);
        world.intercept(is_notice);
        write(&mut world, a, at, 1);
        assert_eq!(open_and_get(&mut world, a, Mode::Writing, at).1, 1);
        world.stop_intercepting();
    }
}

/// One program saves a pointer and tells another, whose next try must not find the null.
#[test]
pub fn a_busy_process_sees_anothers_commit_before_any_notice() {
    let (mut world, a, b) = stage();
    let _others = [Z + 9 * LINE, Z + 19 * LINE].map(|at| open_and_get(&mut world, a, Mode::Writing, at));
    for at in [X, stage::X] {
        warm(&mut world, a, at);
        world.intercept(is_notice);
        look(&mut world, a, at);
        let notices = world.stop_intercepting();
        write(&mut world, b, at, 1);
        // The last notice is from before the commit, and has only just come.
        notices.iter().for_each(|notice| world.deliver(notice));
        world.intercept(is_notice);
        world.run_for(MILLI);
        assert_eq!(open_and_get(&mut world, a, Mode::Writing, at).1, 1);
        world.stop_intercepting();
    }
}

#[test]
fn a_deposed_leader_shows_a_writing_try_nothing_from_before_it_began() {
    let (mut world, behind, writer) = stage();
    let deposed = depose_unbeknown_to(&mut world, behind, writer);
    write(&mut world, writer, Y, 1);
    world.resume(deposed);
    let job = world.spawn(behind, async |program| get(&mut program.begin(Mode::Writing), Y).await);
    world.run_for(20 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(1));
}

/// Two coordinators of one process share the cache, and each has a map of its own.
#[test]
fn a_process_sees_its_own_commit_to_a_slot_that_has_just_moved() {
    let (mut world, ahead, behind) = stage_with(Setup { shares_cache: true, ..Setup::new(5, 2, 3) });
    warm(&mut world, behind, X);
    world.intercept(move |it| it.to == behind && is_notice(it));
    look(&mut world, behind, X);
    let notices = world.stop_intercepting();
    assert!(!notices.is_empty());

    world.intercept(move |it| {
        it.to == behind && (is_notice(it) || matches!(it.message, Message::FromRoot(_)))
    });
    move_slot_0(&mut world, ahead, 1);
    write(&mut world, ahead, X, 1);

    world.stop_intercepting();
    notices.iter().for_each(|notice| world.deliver(notice));
    world.run_for(MILLI);
    let seen = world.perform(behind, async |program| get(&mut program.begin(Mode::Writing), X).await);
    assert!(matches!(seen, Ok(1) | Err(Failure::Conflict(_))), "{seen:?}");
}

fn move_slot_0(world: &mut World, from: Peer, to: u32) {
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    let message = Message::ToRoot(RootRequest::MoveSlot { slot: 0, to });
    world.deliver(&Envelope { from, to: root, message });
    assert!(world.run_until(200 * MILLI, |world| world.view().unwrap().slots[0] == to));
}

/// The writer's map is two moves old, and right again. The reader's is one move old.
#[test]
fn and_to_a_slot_that_has_moved_there_and_back() {
    let (mut world, writer, behind) = stage_with(Setup { shares_cache: true, ..Setup::new(5, 2, 3) });
    let (mut slow, _) = open_and_get(&mut world, writer, Mode::Writing, Z + 2 * RUN_BYTES);
    move_slot_0(&mut world, writer, 1);
    world.run_for(5 * SECOND);
    warm(&mut world, behind, X);
    world.intercept(move |it| it.to == behind && is_notice(it));
    look(&mut world, behind, X);
    let notices = world.stop_intercepting();

    world.intercept(move |it| {
        it.to == behind && (is_notice(it) || matches!(it.message, Message::FromRoot(_)))
    });
    move_slot_0(&mut world, writer, 0);
    put(&mut slow, X, 1);
    assert_eq!(stage::commit(&mut world, writer, slow), Ok(()));

    world.stop_intercepting();
    notices.iter().for_each(|notice| world.deliver(notice));
    world.run_for(MILLI);
    let seen = world.perform(behind, async |program| get(&mut program.begin(Mode::Writing), X).await);
    assert!(matches!(seen, Ok(1) | Err(Failure::Conflict(_))), "{seen:?}");
}

/// The stamps pass a ceiling without leaving their leases. With real ceilings, they do when several programs have just left.
fn with_low_ceilings() -> Setup {
    Setup { ceiling_step: 40, ..Setup::new(5, 2, 3) }
}

/// Home 1's leader sleeps while it is replaced, and only `behind` can reach it afterwards. That gets its stamps, and no other word of the failover.
fn depose_unbeknown_to(world: &mut World, behind: Peer, other: Peer) -> Peer {
    let deposed = Peer::Node(2);
    let far_side = [Peer::Node(3), Peer::Node(4), other];
    world.cut(&Vec::from_iter(far_side.into_iter().flat_map(|peer| [(deposed, peer), (peer, deposed)])));
    world.pause(deposed);
    world.intercept(move |it| {
        it.to == behind && !is_stamp(it) && !matches!(it.message, Message::FromHome(..))
    });
    deposed
}

/// Nobody had asked for the page when the commit returned, so the cache made no note of it.
#[test]
fn a_deposed_leader_cannot_put_a_line_from_before_an_own_commit_into_the_cache() {
    let (mut world, writer, behind) = stage_with(Setup { shares_cache: true, ..with_low_ceilings() });
    warm(&mut world, behind, X);
    world.intercept(move |it| it.to == behind && is_notice(it));
    look(&mut world, behind, X);
    let notices = world.stop_intercepting();
    let deposed = depose_unbeknown_to(&mut world, behind, writer);
    world.pause(behind);
    write(&mut world, writer, Y, 1);

    notices.iter().for_each(|notice| world.deliver(notice));
    world.run_for(MILLI);
    world.resume(behind);
    world.resume(deposed);
    let job = world.spawn(behind, async |program| {
        program.begin(Mode::Writing).fetch_ahead(Y, 8);
        program.sleep(2 * MILLI).await;
        get(&mut program.begin(Mode::Writing), Y).await
    });
    world.run_for(20 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(1));
}

/// The notice was asked for after the outcome was known, but for a reader whose stamp is older.
#[test]
fn nor_vouch_for_one_to_an_old_reader() {
    let (mut world, asker, writer) = stage_with(with_low_ceilings());
    warm(&mut world, asker, Y);
    let (mut reader, _) = open_and_get(&mut world, asker, Mode::ReadOnly, X);
    let deposed = depose_unbeknown_to(&mut world, asker, writer);
    write(&mut world, writer, stage::Y, 0);
    let id = world.perform(writer, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, Z, 1);
        let id = attempt.id();
        put(&mut attempt, Y, 1);
        attempt.commit().await.map(|()| id).unwrap()
    });
    let told =
        world.perform(asker, async move |mut program| holdfast_client::outcome(&mut program, id).await);
    assert_eq!(told, Ok(Outcome::Committed));

    world.resume(deposed);
    let job = world.spawn(asker, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        assert_eq!(get(&mut reader, stage::Y).await, Ok(0));
        get(&mut attempt, Y).await
    });
    world.run_for(20 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(1));
}

/// They take turns as if through a pipe, so neither has a rival.
#[test]
fn programs_that_take_turns_never_lose_to_their_caches() {
    let (mut world, a, b) = stage();
    let mut round_trips = 0;
    for turn in 0..60 {
        let (result, footprint) = world.perform([a, b][turn % 2], async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            walk(&mut attempt, 20).await.unwrap();
            for at in chain(20).skip(turn / 2 % 10).step_by(10) {
                increment(&mut attempt, at).await.unwrap();
            }
            (attempt.commit().await, attempt.footprint())
        });
        assert_eq!(result, Ok(()));
        round_trips += footprint.round_trips;
    }
    assert!(round_trips < 60 * 10, "{round_trips}");
}

#[test]
fn a_process_that_has_stopped_asks_for_no_notices() {
    let (mut world, a, _) = stage();
    warm(&mut world, a, X);
    world.run_for(100 * MILLI);
    let messages = count(&mut world, is_about_caching);
    world.run_for(5 * SECOND);
    assert_eq!(messages.get(), 0);
}

#[test]
fn sections_that_prefetch_all_they_read_pay_nothing_for_the_cache() {
    let (mut world, a, b) = stage();
    let messages = count(&mut world, is_about_caching);
    let jobs = [a, a, a, b, b, b].map(|peer| {
        world.spawn(peer, async |program| {
            let body = async |attempt: &mut Try<Program>| {
                attempt.prefetch(&Vec::from_iter(chain(4).map(|at| (at, 8)))).await?;
                for at in chain(4) {
                    increment(attempt, at).await?;
                }
                Ok(())
            };
            for _ in 0..20 {
                run(&program, Mode::Writing, body).await.unwrap();
            }
        })
    });
    jobs.into_iter().for_each(|job| world.finish(job));
    assert_eq!(messages.get(), 0);
}

#[test]
fn nor_do_they_when_a_prefetched_line_changes_before_it_is_read() {
    let (mut world, a, b) = stage();
    let messages = count(&mut world, is_about_caching);
    let mut attempt = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        attempt.prefetch(&[(X, 8)]).await.unwrap();
        attempt
    });
    write_both(&mut world, b);
    world.perform(a, async move |_| {
        attempt.prefetch(&[(Y, 8)]).await.unwrap();
        assert_eq!(get(&mut attempt, Y).await, Ok(1));
        messages.set(0);
        assert_eq!(get(&mut attempt, X).await, Ok(1));
        assert_eq!(messages.get(), 0);
    });
}

#[test]
fn a_retry_fetches_in_one_round_what_the_last_try_read() {
    let (mut world, a, b) = stage_with(Setup { cache_bytes: 0, ..Setup::new(5, 2, 3) });
    let mut attempt = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        walk(&mut attempt, 20).await.unwrap();
        put(&mut attempt, X, 1);
        attempt
    });
    write(&mut world, b, chain(20).last().unwrap(), 1);
    let round_trips = world.perform(a, async move |_| {
        assert!(matches!(attempt.commit().await, Err(Failure::Conflict(_))));
        attempt.retry().await.unwrap();
        walk(&mut attempt, 20).await.unwrap();
        attempt.footprint().round_trips
    });
    // The line that it lost on is fetched only when it is needed.
    assert_eq!(round_trips, 2);
}

/// Whoever waits for its first claims would wait for all those round trips, and the other readers for an exclusive claim.
#[test]
fn a_long_walk_that_loses_near_its_start_keeps_to_the_cache_and_shuts_no_reader_out() {
    let (mut world, a, _) = stage();
    chain(100).for_each(|at| warm(&mut world, a, at));
    for _ in 0..8 {
        commit_informed(&mut world, a, async |attempt| walk(attempt, 100).await.unwrap());
    }
    let exclusive_claims = count(&mut world, |it| {
        read_in(it).is_some_and(|read| matches!(read.when, When::Latest { claim: Claim::Exclusive, .. }))
    });
    let round_trips = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for _ in 0..3 {
            walk(&mut attempt, 5).await.unwrap();
            attempt.fail(Failure::Conflict(chain(1).next()));
            attempt.retry().await.unwrap();
        }
        walk(&mut attempt, 100).await.unwrap();
        attempt.footprint().round_trips
    });
    assert!(round_trips <= 4, "{round_trips}");
    assert_eq!(exclusive_claims.get(), 0);
}

/// Each try is slow enough for the writer to change some line that it has read, and never the same one twice.
#[test]
fn a_section_that_keeps_losing_on_cached_lines_claims_them_all_and_wins() {
    let (mut world, a, b) = stage();
    chain(20).for_each(|at| warm(&mut world, a, at));
    world.spawn(b, async |program| {
        for at in chain(20).cycle() {
            run(&program, Mode::Writing, async |attempt| increment(attempt, at).await).await.unwrap();
            program.sleep(20 * MILLI).await;
        }
    });
    let tries = world.perform(a, async |program| {
        let mut tries = 0;
        let body = async |attempt: &mut Try<Program>| {
            tries += 1;
            walk(attempt, 20).await?;
            program.sleep(50 * MILLI).await;
            attempt.write(X, &[1])
        };
        run(&program, Mode::Writing, body).await.unwrap();
        tries
    });
    assert!((2..=4).contains(&tries), "{tries}");
}
