use std::collections::BTreeMap;

use holdfast_wire::message::decode;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::view::SLOTS_PER_HOME;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::versions::Versions;

const SLOTS: usize = 4;
const PAGES: u64 = 3 * FEW_RUNS * PAGES_PER_RUN;

fn first_byte(pages: &Pages, page: PageNo) -> u8 {
    pages.read(Extent::whole(page))[0]
}

fn load(copy: &mut Pages, mut chunk: &[u8]) {
    while !chunk.is_empty() {
        let piece;
        (piece, chunk) = decode(chunk).unwrap();
        let Piece::Bytes { page, start, time, bytes } = piece else { panic!("a stream has only pages") };
        copy.write(page, start, bytes, time);
    }
}

fn tidy_all(pages: &mut Pages) {
    pages.tidy(&mut { usize::MAX });
    assert!(!pages.has_chores());
}

/// Against a plain map, in which a zero takes effect at once. A copy is under way all the time.
#[test]
fn chores_can_be_put_off_without_anybody_seeing_it() {
    for seed in 0..30 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut pages = Pages::new(SLOTS);
        let mut plain = BTreeMap::<PageNo, (u8, Time)>::new();
        let mut copy = Pages::new(SLOTS);
        pages.open_stream(1, None);
        let mut copies = 0;
        for time in (1..2000).map(Time) {
            let page = rng.random_range(0..PAGES);
            match rng.random_range(0..20) {
                0 => {
                    let range = page..page + [1, 20, PAGES / 2][rng.random_range(0..3)];
                    let spared = rng.random_range(0..2 * SLOTS as SlotId);
                    pages.zero(range.clone(), time, |slot| slot != spared);
                    let zeroed = plain.range_mut(range).filter(|(it, _)| slot_of(**it, SLOTS) != spared);
                    zeroed.filter(|(_, it)| it.0 != 0).for_each(|(_, it)| *it = (0, time));
                }
                1 => pages.tidy(&mut rng.random_range(0..8)),
                2 => pages.sweep(Time(time.0 / 2)),
                3..8 => {
                    let (chunks, has_ended) = pages.stream(1, 3 * PAGE_BYTES).unwrap();
                    chunks.iter().for_each(|chunk| load(&mut copy, chunk));
                    if has_ended {
                        copy.take_notes(pages.notes());
                        pages = std::mem::replace(&mut copy, Pages::new(SLOTS));
                        pages.open_stream(1, None);
                        copies += 1;
                    }
                }
                _ => {
                    let value = rng.random_range(1..=255);
                    pages.write(page, 0, &[value], time);
                    plain.insert(page, (value, time));
                }
            }
            for (&page, &(value, time)) in plain.range(page..).take(5) {
                assert_eq!(first_byte(&pages, page), value, "seed {seed}, page {page}");
                assert!(pages.get(page).written_at >= time, "seed {seed}, page {page}");
            }
        }
        let held = std::iter::successors(pages.next_held(0), |place| pages.next_held(place + 1));
        let mut held = Vec::from_iter(held.map(page_at));
        held.sort_unstable();
        assert_eq!(held, Vec::from_iter(plain.iter().filter(|it| it.1.0 != 0).map(|it| *it.0)));
        let digest = pages.digest();
        tidy_all(&mut pages);
        assert_eq!((pages.digest(), pages.count()), (digest, held.len() as u64));
        assert!(copies > 2);
    }
}

fn filled(graveyard: &Graveyard) -> Pages {
    let mut pages = Pages::new(SLOTS);
    pages.graveyard = graveyard.clone();
    (0..PAGES).for_each(|page| pages.write(page, 0, &[1, 1], Time(1)));
    pages
}

#[test]
fn a_zero_visits_no_page_and_a_chore_no_more_than_its_budget() {
    let mut pages = filled(&Graveyard::default());
    pages.zero(0..PAGES, Time(2), |_| true);
    assert_eq!((pages.count(), pages.next_held(0), pages.notes().1.len()), (PAGES, None, SLOTS));
    pages.write(7, 1, &[2], Time(3));
    assert_eq!(pages.read(Extent { page: 7, start: 0, len: 2 }), [0, 2]);
    pages.tidy(&mut 5);
    assert_eq!(pages.count(), PAGES - 5);

    tidy_all(&mut pages);
    pages.sweep(Time(3));
    pages.tidy(&mut 5);
    assert_eq!(pages.emptied_count() as u64, PAGES - 1 - 5);
    tidy_all(&mut pages);
    assert_eq!((pages.known(0).count(), pages.absent_since()), (1, Time(2)));
}

#[test]
fn pages_that_are_dropped_are_freed_later() {
    let graveyard = Graveyard::default();
    drop(filled(&graveyard));
    let freed = |mut budget: usize| {
        let before = budget;
        graveyard.release(&mut budget);
        (before - budget) as u64
    };
    assert_eq!([10, usize::MAX, 10].map(freed), [10, PAGES + PAGES / PAGES_PER_RUN - 10, 0]);
}

#[test]
#[ignore = "a measurement, for journal/decisions/large-homes.md; takes 6 GiB, and wants --release"]
fn how_long_the_longest_steps_take_with_6_gib() {
    use std::time::{Duration, Instant};
    const COUNT: u64 = 6 << 18;
    const BUDGET: usize = 8192;

    /// Repeats the step until it returns false.
    fn report(name: &str, mut step: impl FnMut() -> bool) {
        let mut times = Vec::<Duration>::new();
        let mut goes_on = true;
        while goes_on {
            let began = Instant::now();
            goes_on = step();
            times.push(began.elapsed());
        }
        times.sort_unstable();
        let (count, all) = (times.len(), times.iter().sum::<Duration>());
        println!(
            "{name}: {count} steps, median {:?}, longest {:?}, {all:?} in all",
            times[count / 2],
            times[count - 1]
        );
    }
    let graveyard = Graveyard::default();
    let fill = || {
        let mut pages = Pages::new(32);
        pages.graveyard = graveyard.clone();
        report("first writes", || {
            pages.write(pages.count(), 0, &[1], Time(1));
            pages.count() < COUNT
        });
        pages
    };
    let do_chores = |pages: &mut Pages| {
        pages.tidy(&mut { BUDGET });
        pages.has_chores()
    };
    let mut pages = fill();
    report("zero", || {
        pages.zero(0..COUNT, Time(2), |_| true);
        false
    });
    report("emptying", || do_chores(&mut pages));
    pages.sweep(Time(3));
    report("sweep", || do_chores(&mut pages));
    let mut pages = Some(fill());
    report("drop", || pages.take().is_none());
    report("freeing", || {
        let mut budget = BUDGET;
        graveyard.release(&mut budget);
        budget == 0
    });
}

#[test]
fn a_bit_that_flips_in_memory_is_neither_served_nor_copied_nor_summed_anew() {
    const FLIPPED: u16 = 2100;
    let uses: [fn(&mut Pages); 5] = [
        |pages| _ = pages.read(Extent { page: 7, start: FLIPPED, len: 1 }),
        |pages| _ = pages.get(7).read(Extent::whole(7)),
        |pages| pages.write(7, FLIPPED + 1, &[1; 1500], Time(2)),
        |pages| pages.write(7, 0, &[1; FLIPPED as usize], Time(2)),
        |pages| {
            pages.open_stream(1, None);
            pages.stream(1, PAGE_BYTES);
        },
    ];
    for (nth, use_it) in uses.into_iter().enumerate() {
        for is_flipped in [false, true] {
            let mut pages = Pages::new(SLOTS);
            pages.write(7, 2000, &[5; 200], Time(1));
            if is_flipped {
                pages.table.change(7, Time::ZERO, |page| page.flip_a_bit(FLIPPED.into()));
            }
            let used = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| use_it(&mut pages)));
            assert_eq!(used.is_err(), is_flipped, "use {nth}");
        }
    }
}

/// A write of whole parts does not look at the bytes that it replaces.
#[test]
#[should_panic(expected = "has changed in memory")]
fn nor_is_it_served_as_an_old_version() {
    let mut pages = Pages::new(SLOTS);
    let mut versions = Versions::new(Time::ZERO, usize::MAX, &pages);
    let extent = Extent { page: 7, start: 512, len: 512 };
    versions.write(&mut pages, extent, &[1; 512], None, Time(1));
    pages.table.change(7, Time::ZERO, |page| page.flip_a_bit(600));
    versions.write(&mut pages, extent, &[2; 512], None, Time(3));
    versions.read_past(extent, Time(2), &pages, &mut Vec::new());
}

#[test]
fn a_lines_time_is_exact_unless_it_is_ages_before_its_pages_and_is_never_too_early() {
    let line = |nth: u16| Extent { page: 7, start: 64 * nth, len: 64 };
    for first in [5, (1 << 56) - 1, 1 << 63] {
        for (gap, is_exact) in
            [(0, true), (9, true), ((1 << 56) - 1, true), (1 << 56, false), (1 << 60, false)]
        {
            let mut pages = Pages::new(SLOTS);
            let mut versions = Versions::new(Time::ZERO, usize::MAX, &pages);
            versions.write(&mut pages, line(1), &[1; 64], None, Time(first));
            versions.write(&mut pages, line(2), &[2; 64], None, Time(first + gap));
            let [earlier, later] = [1, 2].map(|nth| pages.get(7).changed_at(1 << nth, Time::ZERO).0);
            assert!((first..=later).contains(&earlier));
            assert_eq!((earlier == first, later), (is_exact, first + gap));
        }
    }
}

/// A home may come to hold any slot, and a peer may ask about any number.
#[test]
fn no_two_pages_share_a_record_however_many_homes_there_are() {
    const END: PageNo = 1 << 32;
    for homes in [1, 3, 12, 1000] {
        let mut pages = Pages::new(homes * SLOTS_PER_HOME as usize);
        let numbers = || (0..600).chain((1..600).map(|nth| nth * 7_000_003)).chain(END - 600..END);
        numbers().for_each(|page| pages.write(page, 0, &page.to_le_bytes(), Time(1)));
        for page in numbers() {
            assert_eq!(pages.read(Extent { page, start: 0, len: 8 }), page.to_le_bytes());
            assert!([END + page, PageNo::MAX - page].iter().all(|&beyond| !pages.get(beyond).is_held()));
        }
    }
}
