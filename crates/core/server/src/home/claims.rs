//! The lines in which sections wait for contended memory, oldest first. All of this is advisory.
//!
//! A section has one *reservation* at a home: its places in line, with one age and one expiry. Its coordinator renews and releases it.
//! A retry reserves all that it reads. Such a place is a *claim*, and refuses younger sections' prepares. A first try reserves only
//! a line that it has to wait for. Such a place is a *turn*, and makes later readers wait, so that they do not all read the same
//! bytes and all but one fail.
//!
//! A section that held one line while it waited long for another would make the first as slow as the second, and so on: a
//! convoy. So a section that waits behind an older one is *queued*. It keeps its place in that line and gives up all
//! its others, here at once and at other homes when its coordinator has been told. The oldest section is never queued, so it
//! keeps its claims and commits.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{Age, Epoch, Peer};
use holdfast_wire::message::{CLAIM_LAPSE, Claim, Renewal, RequestId};
use holdfast_wire::space::{LineMask, Lines, PageNo};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::locks::{Access, Mode};
use super::ranges::PageRanges;

/// With each unused turn in a row, this many times as many readers are let through together.
const READERS_GROWTH: usize = 4;
const MAX_LINES_REPORTED: usize = 16;

/// A request that waits.
pub type Waiter = (Peer, RequestId);

#[derive(Debug)]
struct Place {
    age: Age,
    mask: LineMask,
    claim: Claim,
    /// None once the read has been answered.
    waiter: Option<Waiter>,
    /// When it began to wait, or was first answered.
    since: Now,
}

impl Place {
    fn is_turn(&self) -> bool {
        self.claim == Claim::IfContended
    }

    /// Whether a read by another section must wait for this.
    fn holds_up(&self, age: Age, claim: Claim) -> bool {
        let has_the_turn = self.is_turn() && self.waiter.is_none() && claim == Claim::IfContended;
        let compatible = self.claim == Claim::Shared && claim != Claim::Exclusive;
        self.age != age && (has_the_turn || (self.age < age && !compatible))
    }
}

#[derive(Debug, Default)]
struct Reservation {
    pages: SmallVec<[PageNo; 4]>,
    lapses_at: Now,
    /// When it was granted the first of the places that it has.
    granted_at: Option<Now>,
    /// Its compute node, once that renews its places.
    peer: Option<Peer>,
    /// Its epoch, once its last renewal has come. Silence then no longer ends its claims, so a fence must.
    lasts_with: Option<Epoch>,
    /// The read by which it was last queued, and for which lines. It is queued for as long as that read has its place.
    queued: Option<(Lines, Waiter)>,
}

/// The places in line for one page's lines.
#[derive(Debug, Default)]
struct Queue {
    /// Sorted by age, and never empty.
    places: Vec<Place>,
    /// When a read that had waited was last answered.
    moved_at: Option<Now>,
    /// How many waiters the next unused turn lets through. None, until a turn has been used: all of them.
    presumed_readers: Option<usize>,
}

impl Queue {
    /// Whoever had the turn only wanted to read. If the others do too, they need not go one by one. But if they are a thousand
    /// writers, all would lose. So where turns have been used for writing, only a run of unused ones lets many through.
    fn let_readers_through(&mut self, unused: LineMask) -> impl Iterator<Item = Waiter> {
        let count = self.presumed_readers.unwrap_or(usize::MAX);
        self.presumed_readers =
            self.presumed_readers.map(|count| count.saturating_mul(READERS_GROWTH).max(1));
        let readers = self.places.extract_if(.., move |place| place.is_turn() && place.mask & unused != 0);
        readers.take(count).filter_map(|place| place.waiter)
    }
}

#[derive(Debug, Default)]
pub struct Claims {
    /// Adds and blind writes take no turns, and could keep a line locked for ever, so they give way to a read that has waited this long.
    patience: Duration,
    /// A reservation's first renewal is due within a beat. One that never gets it was made by a late copy of a read, or by a compute node
    /// that has died since, and after a fault a section may meet several of those in a row. A first try has no bound to add to this.
    unrenewed_lapse: Duration,
    /// At most [`CLAIM_LAPSE`].
    pub renewal_lasts: Duration,
    queues: FxHashMap<PageNo, Queue>,
    /// Has every page with a waiter. Only those need a look at each tick: one section may have claimed a million others.
    restless: FxHashSet<PageNo>,
    holders: FxHashMap<Age, Reservation>,
    /// Compute nodes whose connection closed less than [`CLAIM_LAPSE`] ago, and when.
    disconnected: BTreeMap<Peer, Now>,
    /// Pages whose queue may be able to move.
    pub stirred: Vec<PageNo>,
    /// Waiters that have lost their place and should simply be answered.
    pub dismissed: Vec<Waiter>,
}

impl Claims {
    pub fn new(timers: &Timers) -> Claims {
        Claims {
            patience: timers.heartbeat,
            unrenewed_lapse: timers.stall / 2,
            renewal_lasts: CLAIM_LAPSE,
            ..Claims::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    #[inline]
    pub fn has_queue(&self, page: PageNo) -> bool {
        self.queues.contains_key(&page)
    }

    fn overlapping(&self, lines: Lines) -> impl Iterator<Item = &Place> {
        self.places(lines.page).iter().filter(move |place| place.mask & lines.mask != 0)
    }

    fn places(&self, page: PageNo) -> &[Place] {
        self.queues.get(&page).map_or(&[], |queue| &queue.places)
    }

    /// When a read that had waited for the page was last answered, if some section has been in line ever since.
    pub fn moved_at(&self, page: PageNo) -> Option<Now> {
        self.queues.get(&page)?.moved_at
    }

    /// Whether an older section holds up this read.
    pub fn is_behind_older(&self, lines: Lines, age: Age, claim: Claim) -> bool {
        self.overlapping(lines).take_while(|place| place.age < age).any(|place| place.holds_up(age, claim))
    }

    /// The offsets of the lines for which most sections wait, with their numbers. A read of several counts for its first.
    pub fn longest_lines(&self) -> Vec<(u64, u64)> {
        let mut counts = BTreeMap::<u64, u64>::new();
        for &page in &self.restless {
            for place in self.places(page).iter().filter(|place| place.waiter.is_some()) {
                *counts.entry(Lines { page, mask: place.mask }.offset()).or_default() += 1;
            }
        }
        let mut longest: Vec<_> = counts.into_iter().filter(|&(_, count)| count > 1).collect();
        longest.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        longest.truncate(MAX_LINES_REPORTED);
        longest
    }

    /// The page's lines on which some other section has a turn or an exclusive claim, or waits for one.
    pub fn contended_lines(&self, page: PageNo, except: Option<Age>) -> LineMask {
        let places = self.places(page).iter();
        let rivals = places.filter(|place| place.claim != Claim::Shared && Some(place.age) != except);
        rivals.fold(0, |mask, place| mask | place.mask)
    }

    /// How many other sections wait for the lines. It counts no further than is of interest.
    pub fn waiting_for(&self, lines: Lines, except: Age) -> usize {
        const ENOUGH: usize = 16;
        self.overlapping(lines)
            .filter(|place| place.waiter.is_some() && place.age != except)
            .take(ENOUGH)
            .count()
    }

    pub fn has_holder(&self, age: Age) -> bool {
        self.holders.contains_key(&age)
    }

    pub fn must_wait(&self, lines: Lines, age: Age, claim: Claim) -> bool {
        self.overlapping(lines).any(|place| place.holds_up(age, claim))
    }

    /// Whether a section that is older than `age` has a place at the lines. Without an age, whether any is in line.
    pub fn is_ahead_of(&self, lines: Lines, age: Option<Age>) -> bool {
        self.overlapping(lines).any(|place| age.is_none_or(|age| place.age < age))
    }

    /// Whether a prepare must give way to an older section.
    pub fn refuses(&self, lines: Lines, mode: Mode, age: Age, now: Now) -> bool {
        let has_waited = || self.overlapping(lines).any(|place| place.age == age);
        let mut starving = false;
        for place in self.overlapping(lines).take_while(|place| place.age < age) {
            match place.claim {
                Claim::Exclusive => return true,
                Claim::Shared if mode != Mode::Read => return true,
                Claim::Shared | Claim::Never => {}
                Claim::IfContended => starving |= place.waiter.is_some() && now > place.since + self.patience,
            }
        }
        starving && mode != Mode::Read && !has_waited()
    }

    /// A page in the ranges that an older section has claimed.
    pub fn refuses_zero(&self, ranges: &PageRanges, age: Age) -> Option<PageNo> {
        let is_claimed =
            |page: &PageNo| self.places(*page).iter().any(|place| place.age < age && !place.is_turn());
        ranges.keys_of(&self.queues).into_iter().find(is_claimed)
    }

    /// Takes a place, or updates the one that the section has. With no waiter, the read is being answered.
    pub fn place(&mut self, lines: Lines, age: Age, claim: Claim, waiter: Option<Waiter>, now: Now) {
        let lapses_at = now + self.unrenewed_lapse;
        let holder =
            self.holders.entry(age).or_insert_with(|| Reservation { lapses_at, ..Reservation::default() });
        if waiter.is_some() {
            self.restless.insert(lines.page);
        } else if holder.granted_at.is_none() {
            holder.granted_at = Some(now);
            // The line must not stand still for the rest of a renewal, if that was the last.
            if claim == Claim::IfContended {
                holder.lapses_at = lapses_at;
            }
        }
        let Queue { places: queue, moved_at, .. } = self.queues.entry(lines.page).or_default();
        let own = places_of(queue, age);
        if own.is_empty() {
            holder.pages.push(lines.page);
        }
        match queue[own.clone()].iter_mut().find(|place| (place.mask, place.claim) == (lines.mask, claim)) {
            Some(place) if place.waiter.is_some() == waiter.is_some() => place.waiter = waiter,
            Some(place) => {
                if place.waiter.is_some() {
                    *moved_at = Some(now);
                }
                place.waiter = waiter;
                place.since = now;
            }
            None => queue.insert(own.end, Place { age, mask: lines.mask, claim, waiter, since: now }),
        }
    }

    /// The waiter's section is queued for these lines. It keeps that place, and those of its other reads that still wait.
    pub fn queue(&mut self, lines: Lines, age: Age, claim: Claim, waiter: Waiter, now: Now) {
        self.place(lines, age, claim, Some(waiter), now);
        self.attribute(age, waiter.0);
        self.holders.get_mut(&age).expect("it has just taken a place").queued = Some((lines, waiter));
        self.give_way(age);
    }

    /// If the section is queued, it gives up the places that it has been granted, and the other ones of the read that is queued.
    pub fn give_way(&mut self, age: Age) {
        let queued = self.holders.get(&age).and_then(|holder| holder.queued);
        let Some((lines, waiter)) = queued.filter(|&(lines, waiter)| self.is_in_line(lines, age, waiter))
        else {
            return;
        };
        let holder = self.holders.get_mut(&age).expect("it was just seen");
        holder.granted_at = None;
        holder.pages.retain(|&mut page| {
            let Some(Queue { places, .. }) = self.queues.get_mut(&page) else { return false };
            let own = places_of(places, age);
            let is_kept = |place: &Place| match place.waiter {
                Some(its) if its == waiter => (page, place.mask) == (lines.page, lines.mask),
                its => its.is_some(),
            };
            let given_up = places.extract_if(own.clone(), |place| !is_kept(place)).count();
            if places.is_empty() {
                self.queues.remove(&page);
            } else if given_up > 0 {
                self.stirred.push(page);
            }
            given_up < own.len()
        });
    }

    /// Whether this very read waits for the lines. Its section's next try may have taken its place.
    pub fn is_in_line(&self, lines: Lines, age: Age, waiter: Waiter) -> bool {
        let places = self.places(lines.page);
        places[places_of(places, age)].iter().any(|it| it.mask & lines.mask != 0 && it.waiter == Some(waiter))
    }

    /// Marks the section's turn for these lines as come, if the read waited for one.
    pub fn grant_turn(&mut self, lines: Lines, age: Age, waiter: Waiter, now: Now) {
        if self.is_in_line(lines, age, waiter) {
            self.place(lines, age, Claim::IfContended, None, now);
        }
    }

    /// The waiters on this page that no older claim holds up, in one pass however long the line is.
    pub fn at_front(&self, page: PageNo) -> Vec<Waiter> {
        let mut shared = 0;
        let mut exclusive = 0;
        let mut front = Vec::new();
        for section in self.places(page).chunk_by(|a, b| a.age == b.age) {
            for place in section {
                let ahead = if place.claim == Claim::Exclusive { shared | exclusive } else { exclusive };
                front.extend(place.waiter.filter(|_| place.mask & ahead == 0));
            }
            for place in section {
                *(if place.claim == Claim::Shared { &mut shared } else { &mut exclusive }) |= place.mask;
            }
        }
        front
    }

    /// This has been unlocked.
    pub fn stir(&mut self, access: &Access) {
        match access {
            Access::Lines { lines, .. } if self.queues.contains_key(&lines.page) => {
                self.stirred.push(lines.page)
            }
            Access::Lines { .. } => {}
            Access::Zero(ranges) => self.stirred.extend(ranges.keys_of(&self.queues)),
        }
    }

    /// Notes whose claims a section's are, once it has some.
    pub fn attribute(&mut self, age: Age, peer: Peer) {
        self.holders.entry(age).and_modify(|holder| holder.peer = Some(peer));
    }

    /// The compute node is probably dead, so its claims lapse at once, even those of its reads that still wait.
    pub fn note_disconnected(&mut self, peer: Peer, now: Now) {
        if self.holders.values().any(|holder| holder.peer == Some(peer)) {
            self.disconnected.insert(peer, now);
        }
    }

    /// The coordinator ends a try's claims at their bound, but counts from when it has all its answers. Behind a bad link that may be
    /// seconds after they were granted, so the bound is kept here too.
    pub fn renew(&mut self, Renewal { age, epoch, bound_ms, is_last, .. }: Renewal, now: Now) {
        if let Some(Reservation { lapses_at: at, lasts_with, granted_at, .. }) = self.holders.get_mut(&age) {
            let bound = Duration::from_millis(bound_ms.into()) + self.unrenewed_lapse;
            let at_last = granted_at.map(|at| at + bound);
            let usual = at_last.unwrap_or(Now::MAX).min(now + self.renewal_lasts);
            *at = at_last.filter(|_| is_last).unwrap_or(usual);
            *lasts_with = is_last.then_some(epoch);
        }
    }

    /// The section's granted claims, but perhaps not those for which nobody waits.
    fn awaited_claims(&self, age: Age) -> impl Iterator<Item = (PageNo, &Place)> {
        let own = self.holders.get(&age).map_or(&[][..], |holder| &holder.pages);
        let pages = match own.len() <= self.restless.len() {
            true => own.to_vec(),
            false => Vec::from_iter(self.restless.iter().copied()),
        };
        pages.into_iter().flat_map(move |page| {
            let places = self.places(page);
            let own = places[places_of(places, age)].iter();
            own.filter(|place| !place.is_turn() && place.waiter.is_none()).map(move |place| (page, place))
        })
    }

    /// Of the claims that the section has had for longer than any turn lasts, the one that most others wait for: its offset,
    /// their number, and how long it has been held.
    pub fn worst_holdup(&self, age: Age, now: Now) -> Option<(u64, u64, Duration)> {
        let long_held = self.awaited_claims(age).filter(|(_, held)| now >= held.since + self.unrenewed_lapse);
        let holdups = long_held.filter_map(|(page, held)| {
            let waits = |it: &&Place| it.waiter.is_some() && held.holds_up(it.age, it.claim);
            let waiting = self.places(page).iter().filter(waits);
            let masks = waiting.map(|it| it.mask & held.mask).filter(|&mask| mask != 0);
            let offset = Lines { page, mask: masks.clone().next()? }.offset();
            Some((offset, masks.count() as u64, now - held.since))
        });
        holdups.max_by_key(|&(_, waiting, _)| waiting)
    }

    /// Gives up all of a section's places. `will_write` tells which lines it has prepared a write to.
    pub fn release(&mut self, age: Age, will_write: impl Fn(Lines) -> bool) {
        for page in self.holders.remove(&age).map(|holder| holder.pages).unwrap_or_default() {
            self.leave(page, age, &will_write);
        }
    }

    fn leave(&mut self, page: PageNo, age: Age, will_write: impl Fn(Lines) -> bool) {
        let Some(queue) = self.queues.get_mut(&page) else { return };
        let mut unused = 0;
        let before = queue.places.len();
        for place in queue.places.drain(places_of(&queue.places, age)) {
            // Nothing else would ever stir a read that still waits.
            self.dismissed.extend(place.waiter);
            if place.is_turn() && place.waiter.is_none() {
                match will_write(Lines { page, mask: place.mask }) {
                    true => queue.presumed_readers = Some(0),
                    false => unused |= place.mask,
                }
            }
        }
        if unused != 0 {
            self.dismissed.extend(queue.let_readers_through(unused));
        }
        if queue.places.is_empty() {
            self.queues.remove(&page);
        } else if queue.places.len() < before {
            self.stirred.push(page);
        }
    }

    /// Drops the reservations that have run out, and those of sections that have fallen silent.
    pub fn lapse(&mut self, now: Now, is_fenced: impl Fn(Epoch) -> bool) {
        self.disconnected.retain(|_, &mut at| now <= at + CLAIM_LAPSE);
        let is_silent = |holder: &Reservation| {
            now > holder.lapses_at
                || holder.lasts_with.is_some_and(&is_fenced)
                || holder.peer.is_some_and(|peer| self.disconnected.contains_key(&peer))
        };
        let mut silent: Vec<Age> =
            self.holders.iter().filter(|(_, h)| is_silent(h)).map(|(&age, _)| age).collect();
        silent.sort_unstable();
        silent.into_iter().for_each(|age| self.release(age, |_| false));

        let has_waiter = |queue: &Queue| queue.places.iter().any(|place| place.waiter.is_some());
        self.restless.retain(|page| self.queues.get(page).is_some_and(has_waiter));
        // A silent compute node does not ask again, so a read of its that missed its turn would hold up the whole line.
        self.stirred.extend(&self.restless);
        let has_place = |page: &PageNo, age: Age| {
            self.queues.get(page).is_some_and(|queue| !places_of(&queue.places, age).is_empty())
        };
        self.holders.retain(|&age, holder| holder.pages.iter().any(|page| has_place(page, age)));
    }
}

/// Where a section's places are among a queue's, or would be.
fn places_of(places: &[Place], age: Age) -> std::ops::Range<usize> {
    places.partition_point(|place| place.age < age)..places.partition_point(|place| place.age <= age)
}

#[cfg(test)]
mod tests {
    use holdfast_wire::time::Time;

    use super::*;

    #[test]
    fn a_tick_visits_only_the_pages_where_somebody_waits() {
        let mut claims = Claims::new(&Timers::new(Duration::from_millis(200)));
        let [wide, quick] = [0, 1].map(|tie_break| Age { born: Time::ZERO, tie_break });
        for page in 0..200_000 {
            claims.place(Lines { page, mask: 1 }, wide, Claim::Shared, None, Now::ZERO);
        }
        let (lines, waiter) = (Lines { page: 7, mask: 1 }, (Peer::Compute(1), 1));
        claims.place(lines, quick, Claim::IfContended, Some(waiter), Now::ZERO);
        claims.lapse(Now::ZERO, |_| false);
        assert_eq!(claims.stirred.len(), 1);
        assert_eq!(claims.awaited_claims(wide).count(), 1, "nor does a renewal visit more");
        assert!(claims.must_wait(Lines { page: 199_999, mask: 1 }, quick, Claim::Exclusive));
    }

    /// A first try has no bound, since it claims nothing.
    #[test]
    fn the_bound_on_claims_does_not_shorten_the_renewal_of_a_place_in_line() {
        let mut claims = Claims::new(&Timers::new(Duration::from_millis(200)));
        let (age, lines) = (Age { born: Time::ZERO, tie_break: 0 }, Lines { page: 0, mask: 1 });
        let waiter = (Peer::Compute(1), 1);
        claims.place(lines, age, Claim::IfContended, Some(waiter), Now::ZERO);
        claims.renew(Renewal { age, epoch: 1, thread: 0, bound_ms: 0, is_last: false }, Now::ZERO);
        let is_in_line_after = [CLAIM_LAPSE, CLAIM_LAPSE * 2].map(|now| {
            claims.lapse(now, |_| false);
            claims.is_in_line(lines, age, waiter)
        });
        assert_eq!(is_in_line_after, [true, false]);
    }
}
