//! Reading ahead: that scans and cold programs wait seldom, and that guesses cost nobody a turn or a try.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Limp, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES, slot_of};
use holdfast_wire::{Message, Peer, message::HomeReply};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const LINE: u64 = LINE_BYTES as u64;
const START: u64 = 16 * RUN_BYTES;
const MIB: u64 = 1 << 20;

fn stage_with_cache(cache_bytes: u64) -> (World, Peer, Peer) {
    stage_for_bulk(Setup { cache_bytes: cache_bytes as usize, ..Setup::new(5, 2, 3) })
}

fn lines(len: u64) -> impl DoubleEndedIterator<Item = u64> + Clone {
    (0..len / LINE).map(|nth| START + nth * LINE)
}

async fn sum(attempt: &mut Try<Program>, words: impl Iterator<Item = u64>) -> Result<u64, Failure> {
    let mut sum = 0;
    for at in words {
        sum += get(attempt, at).await?;
    }
    Ok(sum)
}

/// The sum of the words, and the round trips that it took.
fn scan(world: &mut World, peer: Peer, mode: Mode, words: impl Iterator<Item = u64> + 'static) -> (u64, u32) {
    let job = world.spawn(peer, async move |program| {
        let mut attempt = program.begin(mode);
        (sum(&mut attempt, words).await.expect("nobody else writes"), attempt.footprint().round_trips)
    });
    world.finish(job)
}

/// Counts the bytes that homes send ahead from now on.
fn count_bytes_ahead(world: &mut World) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.intercept(move |envelope| {
        if let Message::FromHome(_, HomeReply::Ahead(ahead), _) = &envelope.message {
            counter.set(counter.get() + ahead.lines.bytes.len());
        }
        false
    });
    count
}

#[test]
fn a_scan_of_16_mib_takes_at_most_50_round_trips_with_any_cache() {
    for mode in [Mode::Writing, Mode::ReadOnly] {
        for (cache_bytes, is_backward) in [(0, false), (MIB, true), (256 * MIB, false)] {
            let (mut world, a, b) = stage_with_cache(cache_bytes);
            for nth in 0..16 {
                write(&mut world, b, START + nth * MIB + 4800 * nth, 1);
            }
            let words = Vec::from_iter(lines(16 * MIB));
            let words = if is_backward { words.into_iter().rev().collect() } else { words };
            let (sum, round_trips) = scan(&mut world, a, mode, words.into_iter());
            assert!(sum == 16 && round_trips <= 50, "{mode:?}, {cache_bytes}: {sum} in {round_trips}");
        }
    }
}

#[test]
fn a_column_of_a_table_is_read_ahead() {
    for mode in [Mode::Writing, Mode::ReadOnly] {
        let (mut world, a, _) = stage_with_cache(256 * MIB);
        let (_, round_trips) = scan(&mut world, a, mode, (0..1000).map(|row| START + row * 40_000));
        assert!(round_trips <= 20, "{mode:?}: {round_trips}");
    }
}

#[test]
fn a_scan_neither_loses_to_nor_holds_up_the_writers_just_beyond_its_end() {
    let (mut world, a, b) = stage();
    let (len, losses) = (5 * PAGE_BYTES as u64, Rc::new(Cell::new(0)));
    let lost = losses.clone();
    world.spawn(b, async move |program| {
        loop {
            let mut attempt = program.begin(Mode::Writing);
            let value = get(&mut attempt, START + len).await.expect("nothing fails");
            put(&mut attempt, START + len, value + 1);
            lost.set(lost.get() + u32::from(attempt.commit().await.is_err()));
        }
    });
    for _ in 0..50 {
        let committed = world.perform(a, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            sum(&mut attempt, lines(len)).await?;
            put(&mut attempt, X, 1);
            attempt.commit().await
        });
        assert_eq!(committed, Ok(()));
    }
    assert_eq!(losses.get(), 0);
}

#[test]
fn a_long_scan_wins_against_a_steady_writer_in_its_midst() {
    let (mut world, a, b) = stage_with_cache(256 * MIB);
    world.spawn(b, async move |program| {
        for nth in 0.. {
            let at = START + nth * 7919 * LINE % (8 * MIB);
            let body = async |attempt: &mut Try<Program>| attempt.write(at, &[1]);
            run(&program, Mode::Writing, body).await.expect("nothing fails");
        }
    });
    let job = world.spawn(a, async move |program| {
        let round_trips = Cell::new(0);
        let body = async |attempt: &mut Try<Program>| {
            let sum = sum(attempt, lines(8 * MIB)).await;
            round_trips.set(round_trips.get() + attempt.footprint().round_trips);
            attempt.write(X, &sum?.to_le_bytes())
        };
        run(&program, Mode::Writing, body).await.map(|()| round_trips.get())
    });
    let round_trips = world.finish(job).expect("it commits");
    assert!(round_trips <= 100, "{round_trips}");
}

/// Its tries have lost before they came to the scan.
#[test]
fn a_scan_is_read_ahead_however_often_its_section_has_lost() {
    for (losses, is_backward) in [1, 3, 7, 12].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, a, _) = stage_with_cache(256 * MIB);
        let round_trips = world.perform(a, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            for _ in 0..losses {
                get(&mut attempt, X).await?;
                attempt.fail(Failure::Conflict(Some(X)));
                attempt.retry().await?;
            }
            match is_backward {
                true => sum(&mut attempt, lines(MIB).rev()).await?,
                false => sum(&mut attempt, lines(MIB)).await?,
            };
            Ok::<_, Failure>(attempt.footprint().round_trips)
        });
        assert!(round_trips.is_ok_and(|count| count <= 30), "{round_trips:?} after {losses} losses");
    }
}

#[test]
fn a_scan_that_keeps_losing_needs_neither_the_home_nor_the_lines_beyond_its_end() {
    let (mut world, a, b) = stage_with(Setup::new(3, 2, 1));
    let next_home = world.view().unwrap().home_of((START + RUN_BYTES) / PAGE_BYTES as u64);
    let own = START + RUN_BYTES - PAGE_BYTES as u64;
    let mut attempt = world.perform(a, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        for _ in 0..3 {
            get(&mut attempt, START).await.expect("its home is there");
            attempt.fail(Failure::Conflict(Some(START)));
            attempt.retry().await.expect("its home is there");
        }
        attempt
    });
    world.intercept(move |envelope| envelope.to == a && is_from_home(envelope, next_home));
    let scanned = lines(own - START);
    attempt =
        world.perform(a, async move |_| sum(&mut attempt, scanned).await.map(|_| attempt).expect("it scans"));
    write(&mut world, b, own, 1);
    put(&mut attempt, START, 1);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
}

#[test]
fn a_scan_does_not_flood_a_narrow_link() {
    let (mut world, a, _) = stage_with_cache(0);
    world.limp(&[a], Limp::Narrow(300_000));
    scan(&mut world, a, Mode::Writing, lines(MIB));
    let began = world.now();
    write(&mut world, a, X, 1);
    assert!(world.now() - began < 500 * MILLI);
}

/// Sections that each read 20 random lines of so much data. Returns the round trips of all.
fn look_up_at_random(world: &mut World, peer: Peer, data_bytes: u64, sections: u32) -> u32 {
    let mut rng = SmallRng::from_rng(&mut world.rng);
    let mut section = |_| {
        let words = Vec::from_iter((0..20).map(|_| START + rng.random_range(0..data_bytes / LINE) * LINE));
        scan(world, peer, Mode::Writing, words.into_iter()).1
    };
    (0..sections).map(&mut section).sum()
}

#[test]
fn a_cold_program_warms_in_a_few_misses_for_each_run() {
    let (mut world, a, _) = stage_with_cache(256 * MIB);
    let runs = 128;
    let round_trips = look_up_at_random(&mut world, a, u64::from(runs) * RUN_BYTES, 200);
    assert!(round_trips <= 8 * runs, "{round_trips}");
}

#[test]
fn data_that_is_far_larger_than_the_cache_is_not_fetched_whole() {
    let (mut world, a, _) = stage_with_cache(4 * MIB);
    let bytes = count_bytes_ahead(&mut world);
    look_up_at_random(&mut world, a, 256 * MIB, 200);
    assert!(bytes.get() < MIB as usize, "{}", bytes.get());
}

/// Each writer adds one to a word in either half, so the halves' sums are equal, and count the commits.
#[test]
fn scans_see_whole_and_current_states_while_slots_move_and_leaders_die() {
    const HALF: u64 = 2 * RUN_BYTES;
    const STRIDE: u64 = 8 * LINE;
    for cache_bytes in [0, 256 << 20] {
        let (mut world, a, b) = stage_with(Setup { cache_bytes, ..Setup::new(5, 2, 3) });
        let returned = Rc::new(Cell::new(0));
        for seed in 0..2 {
            let returned = returned.clone();
            world.spawn(b, async move |program| {
                let mut random = SmallRng::seed_from_u64(seed);
                loop {
                    let words =
                        [0, HALF].map(|half| START + half + random.random_range(0..HALF / STRIDE) * STRIDE);
                    let body = async |attempt: &mut Try<Program>| {
                        words.iter().try_for_each(|&at| attempt.add(at, 1))
                    };
                    let has_committed = run(&program, Mode::Writing, body).await.is_ok();
                    returned.set(returned.get() + u64::from(has_committed));
                }
            });
        }
        let scans = Rc::new(Cell::new(0));
        for mode in [Mode::ReadOnly, Mode::Writing] {
            let (returned, scans) = (returned.clone(), scans.clone());
            world.spawn(a, async move |program| {
                let half = |from: u64| (from..from + HALF).step_by(STRIDE as usize);
                loop {
                    let least = returned.get();
                    let body = async |attempt: &mut Try<Program>| {
                        let sums =
                            [sum(attempt, half(START)).await?, sum(attempt, half(START + HALF)).await?];
                        assert!(sums[0] == sums[1] && sums[0] >= least, "{sums:?} after {least} commits");
                        Ok(())
                    };
                    run(&program, mode, body).await.expect("each fault is brief");
                    scans.set(scans.get() + 1);
                }
            });
        }
        for round in 0..8 {
            let (slots, scans_before) = (&world.view().unwrap().slots, scans.get());
            let slot = slot_of((START + u64::from(round % 4) * RUN_BYTES) / PAGE_BYTES as u64, slots.len());
            let to = 1 - slots[slot as usize];
            world.order_move(slot, to);
            assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().slots[slot as usize] == to));
            if round % 3 == 2 {
                fail_over(&mut world, round % 2);
                await_whole(&mut world);
            }
            assert!(world.run_until(5 * SECOND, |_| scans.get() >= scans_before + 4));
        }
        assert!(returned.get() > 100, "only {} commits", returned.get());
    }
}
