//! Reading the stretches of a checkpoint or a copy that does not state their scale.
//!
//! Release 0.1.0 gave each slot 2^32 places, and 0.2.0 gave it 2^33. Neither said so, and 0.2.0 passed on the stretches of 0.1.0 as
//! they were. So each stretch has two readings, and a page is zeroed only if the rest of the state proves it dead:
//!
//! - A free zeroes its pages in every slot that is held. So whichever slot was meant, what was written before it is dead in both.
//! - A dropped slot has a stretch that ends where the slot does, and that one goes last. Its end tells the scale.

use std::ops::Range;

use holdfast_pages::{PageStore, Stretch};
use holdfast_wire::ids::SlotId;
use holdfast_wire::space::{Place, page_at, places_of_slot};
use holdfast_wire::time::Time;

use super::ownership::{Ownership, OwnershipTable};

const FIRST_SCALE: u64 = 1 << 32;
const SECOND_SCALE: u64 = 1 << 33;

/// The stretches in today's places. None if a slot has come back while it was being dropped, and its new pages cannot be told from its old.
pub fn rescale(stored: &[Stretch], pages: &PageStore, owners: &OwnershipTable) -> Option<Vec<Stretch>> {
    let is_beyond_first = |slot| {
        let places = places_of_slot(slot);
        pages.known(places.start + FIRST_SCALE).next().is_some_and(|place| place < places.end)
    };
    let slots = 0..owners.slot_count() as SlotId;
    let scales: &[u64] =
        if slots.clone().any(is_beyond_first) { &[SECOND_SCALE] } else { &[SECOND_SCALE, FIRST_SCALE] };
    let mut stretches = Vec::new();
    for &scale in scales {
        // One that begins in the upper half of a slot of 0.2.0 is the end of an odd slot of 0.1.0, if it may be that release's.
        let ends_slot = |(places, time): &&Stretch| {
            *time == Time::ZERO
                && places.end % scale == 0
                && match scale {
                    FIRST_SCALE => {
                        places.end - places.start < scale || places.start == 0 && places.end == scale
                    }
                    _ => scales.len() == 1 || places.start % scale <= FIRST_SCALE,
                }
        };
        let dropped = Vec::from_iter(stored.iter().filter(ends_slot).map(|(places, _)| places.start / scale));
        for (places, time) in stored.iter().cloned() {
            let number = places.start / scale;
            if number >= u64::from(slots.end) || places.end > (number + 1) * scale {
                continue;
            }
            let (slot, is_dropped) = (number as SlotId, dropped.contains(&number));
            let today = |place| places_of_slot(slot).start + (place - number * scale);
            let places = today(places.start)..today(places.end);
            match owners.of_slot(slot) {
                _ if time == Time::ZERO && !is_dropped => {}
                Ownership::Given { kept: false, .. } => stretches.push((places, time)),
                _ if time == Time::ZERO && scale == SECOND_SCALE => stretches.push((places, time)),
                // 0.2.0 did not take the pages that arrived out of a stretch of 0.1.0.
                _ if time == Time::ZERO && held(pages, &places).next().is_some() => return None,
                _ if time == Time::ZERO => {}
                ownership if is_dropped || was_held(ownership, time) => {
                    stretches.extend(written_before(time, places, pages))
                }
                _ => {}
            }
        }
    }
    Some(stretches)
}

fn was_held(ownership: Ownership, time: Time) -> bool {
    match ownership {
        Ownership::Held { since, .. } => since <= time,
        Ownership::Given { from, since, .. } => (from..=since).contains(&time),
        Ownership::Never | Ownership::Arriving { .. } => false,
    }
}

fn held(pages: &PageStore, places: &Range<Place>) -> impl Iterator<Item = Place> {
    let known = pages.known(places.start).take_while(|it| *it < places.end);
    known.filter(|&place| pages.page(page_at(place)).is_held())
}

/// The places, but for the pages that were written at that time or later.
fn written_before(time: Time, places: Range<Place>, pages: &PageStore) -> Vec<Stretch> {
    let live = held(pages, &places).filter(|&place| pages.page(page_at(place)).written_at() >= time);
    let mut start = places.start;
    live.chain([places.end]).map(|end| (std::mem::replace(&mut start, end + 1)..end, time)).collect()
}

#[cfg(test)]
mod tests {
    use holdfast_wire::chunk::{Piece, vital_chunk};
    use holdfast_wire::message::{Malformed, encode};
    use holdfast_wire::ops::Ops;
    use holdfast_wire::space::{Extent, PAGES_PER_RUN, slot_at};
    use holdfast_wire::view::SLOTS_PER_HOME;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::command::Command;
    use super::super::state::State;
    use super::super::state::tests::{arrival, free};
    use super::*;

    fn on_scale(state: &State, scale: u64) -> Vec<Stretch> {
        let scaled = |(places, time): Stretch| {
            let first = u64::from(slot_at(places.start)) * scale;
            (first + page_at(places.start)..first + (page_at(places.end - 1) + 1).min(scale), time)
        };
        state.pages.notes().1.into_iter().map(scaled).collect()
    }

    /// Loads a checkpoint whose walk had passed each page before it counted as zeroed.
    fn reopen(state: &State, stretches: Vec<Stretch>) -> Result<State, Malformed> {
        let (mut chunk, mut rest) = (Vec::new(), Vec::new());
        for page in state.pages.known(0).map(page_at) {
            let stored = state.pages.page_before_zeroes(page);
            let bytes = &stored.read(Extent::whole(page)).unwrap()[..usize::from(stored.is_held())];
            encode(&Piece::Bytes { page, start: 0, time: stored.written_at(), bytes }, &mut chunk);
        }
        encode(&((Time::ZERO, stretches), &state.books, &state.prepared, &state.books.calendar), &mut rest);
        let mut opened = State::new(0, state.books.ownership_table.slot_count() as u32 / SLOTS_PER_HOME);
        [chunk, vital_chunk(&rest), vital_chunk(&[])].iter().try_for_each(|chunk| opened.load(chunk))?;
        Ok(opened)
    }

    fn drop_slot(state: &mut State, slot: SlotId, since: Time, is_purged: bool) {
        let given = Ownership::Given { by_move: since.0, to: 9, from: Time::ZERO, since, kept: true };
        state.books.ownership_table.set(slot, given);
        if is_purged {
            state.apply(Command::<Ops>::Purge { slot, by_move: since.0 });
        }
    }

    /// A home amid writes, frees, moves and chores, on the pages from `first` on.
    fn busy_home(seed: u64, first: u64) -> State {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut state = State::new(0, rng.random_range(1..4));
        let span = 2 * state.books.ownership_table.slot_count() as u64 * PAGES_PER_RUN;
        for time in (1..rng.random_range(2..40)).map(Time) {
            let owners = state.books.ownership_table.clone();
            let is_held = |slot| matches!(owners.of_slot(slot), Ownership::Held { .. });
            let start = first + rng.random_range(0..span);
            let (range, slot) = (start..start + rng.random_range(1..span), owners.slot_of(start));
            match rng.random_range(0..8) {
                0 => state.pages.tidy(&mut rng.random_range(0..100)),
                1 | 2 if is_held(slot) => drop_slot(&mut state, slot, time, rng.random()),
                1 | 2 if owners.of_slot(slot) == Ownership::Never => {
                    state.apply(Command::<Ops>::Load(arrival(slot, time.0)));
                    if rng.random() {
                        state
                            .books
                            .ownership_table
                            .set(slot, Ownership::Held { by_move: time.0, since: time });
                    }
                }
                step => {
                    if step % 2 == 0 {
                        free(&mut state, range.clone(), time);
                    }
                    let written = range.filter(|&page| is_held(owners.slot_of(page)) && rng.random_bool(0.3));
                    written.for_each(|page| state.pages.load(page, 0, &[time.0 as u8], time));
                }
            }
        }
        state
    }

    #[test]
    fn a_checkpoint_of_either_release_opens_whole_at_any_moment() {
        for seed in 0..300 {
            for (scale, first) in [(FIRST_SCALE, 0), (SECOND_SCALE, 0), (SECOND_SCALE, FIRST_SCALE - 500)] {
                let state = busy_home(seed, first);
                let opened = reopen(&state, on_scale(&state, scale)).unwrap();
                assert_eq!(
                    opened.pages.whole_digest(),
                    state.pages.whole_digest(),
                    "seed {seed}, {scale}, {first}"
                );
            }
        }
    }

    #[test]
    fn a_free_that_the_second_release_passed_on_spares_what_was_written_since() {
        let mut state = State::new(0, 1);
        let pages = 2 * PAGES_PER_RUN..3 * PAGES_PER_RUN;
        pages.clone().for_each(|page| state.pages.load(page, 0, &[1], Time(1)));
        free(&mut state, pages.clone(), Time(2));
        let passed_on = on_scale(&state, FIRST_SCALE);
        state.pages.load(pages.start + 3, 0, &[3], Time(3));
        assert_eq!(reopen(&state, passed_on).unwrap().pages.whole_digest(), state.pages.whole_digest());
    }

    #[test]
    fn a_slot_that_came_back_under_a_stretch_of_the_first_release_is_refused() {
        let mut state = State::new(0, 1);
        state.pages.load(2 * PAGES_PER_RUN, 0, &[1], Time(1));
        drop_slot(&mut state, 2, Time(2), true);
        let passed_on = on_scale(&state, FIRST_SCALE);
        state.apply(Command::<Ops>::Load(arrival(2, 3)));
        assert!(reopen(&state, passed_on).is_err());
    }
}
