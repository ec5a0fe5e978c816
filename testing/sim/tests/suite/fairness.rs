//! Sections wait for a busy line in order, waste none of its turns, and hold up nobody who does not need it.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Envelope, Job, Program};
use holdfast_sim::{MILLI, Micros, SECOND, World};
use holdfast_wire::Peer;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES};

use crate::regressions::slow_section;
use crate::stage::*;

const P6_BOUND: Micros = 2 * SECOND;
/// Ample for a section of a few words that waits for nobody.
const UNHINDERED: Micros = 20 * MILLI;
/// What a read and a commit add to a turn, at most.
const HAND_OVER: Micros = 3 * MILLI;

/// Reads each word, works for a while, and writes it back one higher. Returns the first word's old value, and the tries.
async fn bump(program: &Program, words: &[u64], work: Micros) -> (u64, u32) {
    let mut tries = 0;
    let body = async |attempt: &mut Try<Program>| {
        tries += 1;
        let mut first = None;
        for &at in words {
            let value = get(attempt, at).await?;
            first.get_or_insert(value);
            program.sleep(work).await;
            attempt.write(at, &(value + 1).to_le_bytes())?;
        }
        Ok(first.expect("there are words"))
    };
    let value = run(program, Mode::Writing, body).await.expect("a busy home is not unavailable");
    (value, tries)
}

/// Starts sections on [`X`] one after another, so that their ages are in that order.
fn line_up(world: &mut World, peer: Peer, count: u64, work: Micros) -> Vec<Job<(u64, u32)>> {
    let start = |_| {
        let job = world.spawn(peer, async move |program| bump(&program, &[X], work).await);
        world.run_for(MILLI / 10);
        job
    };
    (0..count).map(start).collect()
}

/// Starts threads that bump a word each, for ever, and returns their count of sections.
fn keep_bumping(
    world: &mut World,
    peer: Peer,
    words: impl Iterator<Item = u64>,
    work: Micros,
) -> Rc<Cell<u64>> {
    let sections = Rc::new(Cell::new(0));
    for at in words {
        let sections = sections.clone();
        world.spawn(peer, async move |program| {
            loop {
                bump(&program, &[at], work).await;
                sections.set(sections.get() + 1);
            }
        });
    }
    sections
}

fn time_to_bump(world: &mut World, peer: Peer, at: u64) -> Micros {
    let began = world.now();
    world.perform(peer, async move |program| bump(&program, &[at], 0).await);
    world.now() - began
}

#[test]
fn a_retry_that_waits_for_a_busy_line_gives_up_its_other_claims() {
    for (other, at_once) in [(Y, false), (Z, false), (Y, true), (Z, true)] {
        let (mut world, a, b) = stage();
        let slow = slow_section(&mut world, a, b, [X]);
        line_up(&mut world, a, 3, 0);
        let (mut retry, _) = open_and_get(&mut world, a, Mode::Writing, other);
        write(&mut world, b, other, 1);
        let waiting = world.spawn(a, async move |_| {
            put(&mut retry, other, 2);
            assert_eq!(retry.commit().await, Err(Failure::Conflict(Some(other))));
            retry.retry().await.unwrap();
            if at_once {
                retry.prefetch(&[(other, 8), (X, 8)]).await.unwrap();
            }
            get(&mut retry, other).await.unwrap();
            _ = get(&mut retry, X).await;
        });
        world.run_for(UNHINDERED);
        assert!(time_to_bump(&mut world, b, other) < UNHINDERED, "{other} with {at_once}");
        assert!(!waiting.is_done());
        world.perform(a, async move |_| drop(slow));
        world.finish(waiting);
    }
}

#[test]
fn sections_that_wait_for_a_busy_line_do_not_use_up_their_processs_limit() {
    let (mut world, a, b) = stage();
    let _slow = slow_section(&mut world, b, a, [X]);
    line_up(&mut world, a, 800, 0);
    assert!(time_to_bump(&mut world, a, Y) < UNHINDERED);
}

#[test]
fn nor_do_they_shrink_it() {
    let quiet_sections = |fighters: u64| {
        let (mut world, a, _) = stage();
        // Each reads a word of its own and then waits for X, by which time somebody else has written the first.
        for nth in 0..fighters {
            let words = [Z + nth % 50 * 64, X];
            world.spawn(a, async move |program| {
                loop {
                    bump(&program, &words, 0).await;
                }
            });
        }
        world.run_for(6 * SECOND);
        let words = (0..200).map(|nth| Y + nth * 64);
        let sections = keep_bumping(&mut world, a, words, 10 * MILLI);
        world.run_for(200 * MILLI);
        sections.get()
    };
    let (alone, beside) = (quiet_sections(0), quiet_sections(100));
    assert!(beside * 10 >= alone * 9, "{beside} sections against {alone}");
}

/// The last wait for longer than a read is kept in a line that stands still, and than their timeout.
#[test]
fn a_long_line_is_served_in_order_and_no_turn_is_wasted() {
    for (count, work) in [(600, 20 * MILLI), (150, 80 * MILLI)] {
        let (mut world, a, b) = stage();
        // Sections that found the line free could cache it, and the next ones would lose a try before they got in line.
        let slow = slow_section(&mut world, b, a, [X]);
        let line = line_up(&mut world, a, count, work);
        world.perform(b, async move |_| drop(slow));
        let began = world.now();
        let served: Vec<_> = line.into_iter().map(|job| world.finish(job)).collect();
        assert!(served.is_sorted_by_key(|&(value, _)| value), "{served:?}");
        assert!(served.iter().all(|&(_, tries)| tries <= 2), "{served:?}");
        assert!(world.now() - began < count * (work + HAND_OVER), "{}", world.now() - began);
    }
}

/// Takes its turn at [`X`], and writes something else.
fn look(world: &mut World, peer: Peer, nth: u64) -> Job<()> {
    let job = world.spawn(peer, async move |program| {
        let body = async |attempt: &mut Try<Program>| {
            get(attempt, X).await?;
            program.sleep(10 * MILLI).await;
            attempt.write(Y + nth * 64, &[1])
        };
        run(&program, Mode::Writing, body).await.unwrap()
    });
    world.run_for(MILLI / 10);
    job
}

#[test]
fn one_reader_in_a_line_of_writers_starts_no_stampede_and_many_do_not_go_one_by_one() {
    let (mut world, a, b) = stage();
    let slow = slow_section(&mut world, b, a, [X]);
    line_up(&mut world, a, 5, MILLI);
    look(&mut world, a, 0);
    let writers = line_up(&mut world, a, 50, MILLI);
    let readers: Vec<_> = (0..200).map(|nth| look(&mut world, a, nth)).collect();
    world.perform(b, async move |_| drop(slow));
    assert!(writers.into_iter().all(|job| world.finish(job).1 == 1));
    let began = world.now();
    readers.into_iter().for_each(|job| world.finish(job));
    assert!(world.now() - began < 10 * (10 * MILLI + HAND_OVER));
}

/// It is the oldest, so it is never queued, and it sends no prepare.
#[test]
fn a_try_that_ends_without_writing_hands_its_turn_on_at_once() {
    let (mut world, a, b) = stage();
    let mut oldest = world.perform(b, async |program| program.begin(Mode::Writing));
    write(&mut world, a, Y, 1);
    let sections = keep_bumping(&mut world, a, std::iter::repeat_n(X, 10), MILLI);
    world.run_for(SECOND);
    world.perform(b, async move |_| get(&mut oldest, X).await.map(drop)).unwrap();
    let before = sections.get();
    world.run_for(UNHINDERED);
    assert!(sections.get() > before);
}

#[test]
fn the_places_of_a_process_that_falls_silent_cost_the_line_little() {
    let (mut world, a, b) = stage();
    keep_bumping(&mut world, a, std::iter::repeat_n(X, 300), MILLI);
    world.run_for(2 * SECOND);
    world.pause(a);
    assert!(time_to_bump(&mut world, b, X) < P6_BOUND);
}

#[test]
fn a_long_line_outlasts_its_homes_leader() {
    let (mut world, a, b) = stage();
    let counts = [a, b].map(|peer| keep_bumping(&mut world, peer, std::iter::repeat_n(X, 100), MILLI));
    world.run_for(SECOND);
    let began = world.now();
    fail_over(&mut world, 0);
    world.run_for((began + P6_BOUND).saturating_sub(world.now()));
    let before = counts.each_ref().map(|count| count.get());
    world.run_for(200 * (MILLI + HAND_OVER));
    assert!(
        counts.iter().zip(before).all(|(count, before)| count.get() >= before + 100),
        "{counts:?}, {before:?}"
    );
}

#[test]
fn a_slow_section_over_many_busy_lines_commits() {
    let (mut world, a, b) = stage();
    let words: Vec<u64> = (0..8).map(|nth| [X, Y][nth as usize % 2] + nth * PAGE_BYTES as u64).collect();
    // The lines grow longer from one to the next, so it is queued again and again.
    for (nth, &at) in words.iter().enumerate() {
        keep_bumping(&mut world, b, std::iter::repeat_n(at, 3 << nth), 10 * MILLI);
    }
    world.run_for(SECOND);
    let slow = world.spawn(a, async move |program| bump(&program, &words, 100 * MILLI).await);
    assert!(world.run_until(20 * SECOND, |_| slow.is_done()));
    assert!(world.finish(slow).1 < 12);
}

#[test]
fn the_status_names_the_line_that_sections_wait_for() {
    let (mut world, a, b) = stage();
    let _slow = slow_section(&mut world, b, a, [X]);
    line_up(&mut world, a, 30, 0);
    world.run_for(UNHINDERED);
    assert_eq!(status_of(&world, 0).longest_lines, [(X, 30)]);
}

/// Locks the word at home 0. Returns the decision that unlocks it, which is held back.
fn lock(world: &mut World, peer: Peer, at: u64) -> Envelope {
    let before = world.intercepted().len();
    world.spawn(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        [at, Y + at].into_iter().for_each(|at| put(&mut attempt, at, 1));
        attempt.commit().await
    });
    world.run_for(5 * MILLI);
    world.intercepted()[before..].iter().find(|it| is_decision(it, 0)).expect("it has been decided").clone()
}

/// The younger has its turn on one line and waits for another, when the older comes for both.
#[test]
fn two_first_tries_do_not_wait_for_each_other() {
    let (mut world, a, b) = stage();
    let [first, second] = [X, X + LINE_BYTES as u64];
    let mut older = world.perform(b, async |program| program.begin(Mode::Writing));
    world.intercept(|it| is_decision(it, 0) || is_settling(it));
    let [unlock_first, unlock_second] = [first, second].map(|at| lock(&mut world, a, at));
    let younger = world.spawn(b, async move |program| bump(&program, &[second, first], 0).await);
    world.run_for(2 * MILLI);
    // A turn that nobody else waits for would lapse at once.
    world.spawn(b, async move |program| bump(&program, &[second], 0).await);
    world.run_for(60 * MILLI);
    world.deliver(&unlock_second);
    world.run_for(2 * MILLI);
    let older = world.spawn(b, async move |_| older.read(first, &mut [0; 2 * LINE_BYTES]).await);
    world.run_for(2 * MILLI);
    world.deliver(&unlock_first);
    world.stop_intercepting();
    let have_ended = world.run_until(100 * MILLI, |_| older.is_done() && younger.is_done());
    assert!(have_ended, "they wait for each other");
}

/// Each search is a pass over the page's queue, and a leader that made one for each read at each tick would have no time for anything else.
#[test]
fn ticks_do_not_search_for_the_places_of_reads_behind_a_lock_in_doubt() {
    const SECTIONS: u64 = 400;
    let words = [X, X + LINE_BYTES as u64];
    let (mut world, a, b) = stage();
    world.intercept(|it| is_decision(it, 0) || is_settling(it));
    world.perform(a, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        [words[0], words[1], Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
        attempt.commit().await.unwrap();
    });
    let sections = (0..SECTIONS as usize)
        .map(|nth| world.spawn(b, async move |program| bump(&program, &[words[nth % 2]], 0).await));
    let sections = Vec::from_iter(sections);
    world.run_for(SECOND);
    assert!(holdfast_server::planted::take_searches() >= SECTIONS);
    world.run_for(SECOND);
    // A read is also looked at whenever its sender asks again.
    let searches = holdfast_server::planted::take_searches();
    assert!(searches <= 10 * SECTIONS, "{searches} searches in forty ticks");
    world.stop_intercepting();
    assert!(sections.into_iter().all(|section| world.finish(section).1 == 1));
}
