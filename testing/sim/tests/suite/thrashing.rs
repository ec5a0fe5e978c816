//! Overload on busy lines costs waiting, and not throughput. All rates are in simulated time. See journal/decisions/held-requests.md.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::Program;
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::Peer;
use holdfast_wire::space::{LINE_BYTES, RUN_BYTES};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const PROGRAMS: usize = 4;
const THREADS: usize = 5_000;

/// Each section counts up some keys, which are drawn by Zipf's law.
#[derive(Clone, Copy)]
struct Load {
    keys: usize,
    exponent: f64,
    picks: usize,
    prefetches: bool,
}

const WIDE: Load = Load { keys: 4000, exponent: 0.8, picks: 8, prefetches: true };
const TRANSFERS: Load = Load { keys: 200, exponent: 1.0, picks: 2, prefetches: false };
const COUNTER: Load = Load { keys: 1, exponent: 0.0, picks: 1, prefetches: false };

#[derive(Default)]
struct Tally {
    sections: Cell<u64>,
    messages: Cell<u64>,
    /// When the next section is offered.
    next_at: Cell<Micros>,
}

#[derive(Debug)]
struct Figures {
    per_second: u64,
    /// That the programs have sent, for each section.
    messages: u64,
}

async fn count_up(attempt: &mut Try<Program>, load: Load, words: &[u64]) -> Result<(), Failure> {
    if load.prefetches {
        attempt.prefetch(&Vec::from_iter(words.iter().map(|&at| (at, 8)))).await?;
    }
    for &at in words {
        let value = get(attempt, at).await?;
        attempt.write(at, &(value + 1).to_le_bytes())?;
    }
    Ok(())
}

/// A section is offered after each `gap`, and waits for a free thread.
fn offer(load: Load, threads: usize, gap: Micros) -> (World, Peer, Rc<Tally>) {
    let setup =
        Setup { latency: 2 * MILLI, disk_latency: MILLI, ceiling_step: 1 << 20, ..Setup::new(5, 4, 3) };
    let (mut world, ..) = stage_for_bulk(setup);
    let peers = [(); PROGRAMS].map(|()| world.attach());
    let weights = (1..=load.keys).map(|rank| (rank as f64).powf(-load.exponent));
    let popularity = Rc::new(WeightedIndex::new(weights).unwrap());
    let tally = Rc::new(Tally { next_at: world.now().into(), ..Tally::default() });
    for thread in 0..threads {
        let (popularity, tally, mut rng) =
            (popularity.clone(), tally.clone(), SmallRng::from_rng(&mut world.rng));
        world.spawn(peers[thread % PROGRAMS], async move |program| {
            load::join(&program).await;
            loop {
                let due_at = tally.next_at.replace(tally.next_at.get() + gap);
                program.sleep(due_at.saturating_sub(program.true_time())).await;
                let words = Vec::from_iter(
                    (0..load.picks).map(|_| (2 + rng.sample(&*popularity) as u64) * RUN_BYTES),
                );
                let body = async |attempt: &mut Try<Program>| count_up(attempt, load, &words).await;
                run(&program, Mode::Writing, body).await.expect("a busy line is not unavailable");
                tally.sections.update(|count| count + 1);
            }
        });
    }
    let counter = tally.clone();
    world.intercept(move |envelope| {
        counter.messages.update(|count| count + u64::from(matches!(envelope.from, Peer::Compute(_))));
        false
    });
    (world, peers[0], tally)
}

fn measure(world: &mut World, tally: &Tally, warm_seconds: u64, seconds: u64) -> Figures {
    world.run_for(warm_seconds * SECOND);
    let counts = [&tally.sections, &tally.messages];
    counts.iter().for_each(|count| count.set(0));
    world.run_for(seconds * SECOND);
    let [sections, messages] = counts.map(Cell::get);
    Figures { per_second: sections / seconds, messages: messages / sections }
}

/// Finds the best rate of a few threads, and offers three times that to thousands.
fn overload(load: Load) {
    let flat_out = [16, 64, 256].map(|threads| {
        let (mut world, _, tally) = offer(load, threads, 0);
        measure(&mut world, &tally, 4, 6)
    });
    let best = flat_out.into_iter().max_by_key(|figures| figures.per_second).unwrap();
    let (mut world, peer, tally) = offer(load, THREADS, SECOND / (3 * best.per_second));
    let overloaded = measure(&mut world, &tally, THREADS as u64 / (2 * best.per_second) + 5, 10);
    eprintln!("{overloaded:?} against {best:?}");
    let began = world.now();
    let body = async |attempt: &mut Try<Program>| count_up(attempt, COUNTER, &[X + LINE_BYTES as u64]).await;
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
    assert!(world.now() - began < 200 * MILLI, "a section that needs no busy line has waited");
    assert!(overloaded.per_second * 5 >= best.per_second * 4, "{overloaded:?} against {best:?}");
    // Processors take no time here. Real ones slowed the lines by what they spent on such messages.
    assert!(overloaded.messages <= 4 * best.messages, "{overloaded:?} against {best:?}");
}

#[test]
fn wide_sections_on_skewed_keys_keep_their_rate_under_overload() {
    overload(WIDE);
}

#[test]
fn transfers_between_skewed_keys_keep_their_rate_under_overload() {
    overload(TRANSFERS);
}

#[test]
fn one_counter_keeps_its_rate_under_overload() {
    overload(COUNTER);
}
