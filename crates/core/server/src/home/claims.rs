//! The lines in which sections wait for contended memory, oldest first. All of this is advisory.
//!
//! A retry *claims* what it reads, and holds off younger sections until it commits or falls silent. A first
//! try that runs into a lock or a claim takes a *turn*, which only makes later readers wait a moment, so that
//! they do not all read the same bytes and all but one fail.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{Age, Peer};
use holdfast_wire::message::{CLAIM_LAPSE, Claim, RequestId};
use holdfast_wire::space::{LineMask, Lines, PageNo};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::locks::Mode;
use super::pages::keys_in;

/// How long a turn lasts once it has come.
const TURN_LAPSE: Duration = Duration::from_millis(50);
/// Adds and blind writes take no turns, and could keep a line locked for ever. After this they give way.
const STARVED_AFTER: Duration = Duration::from_millis(50);
/// A claim's first renewal is due within a beat. One that never gets it was made by a late copy of a read, or by a compute node
/// that has died since, and after a fault a section may meet several of those in a row.
const UNRENEWED_LAPSE: Duration = Duration::from_millis(250);
/// A section that has waited this long is forgotten, unless it asks again.
const WAIT_LAPSE: Duration = Duration::from_secs(10);

/// A request that waits.
pub type Waiter = (Peer, RequestId);

#[derive(Debug)]
struct Place {
    age: Age,
    mask: LineMask,
    claim: Claim,
    /// None once the read has been answered.
    waiter: Option<Waiter>,
    /// When it began to wait, or was answered.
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
struct Holder {
    pages: SmallVec<[PageNo; 4]>,
    /// Set while it has a claim that is more than a turn.
    lapses_at: Option<Now>,
    /// Likewise: its compute node.
    peer: Option<Peer>,
}

#[derive(Debug, Default)]
pub struct Claims {
    /// Each sorted by age.
    queues: FxHashMap<PageNo, Vec<Place>>,
    holders: BTreeMap<Age, Holder>,
    /// Compute nodes whose connection closed less than [`CLAIM_LAPSE`] ago, and when.
    disconnected: BTreeMap<Peer, Now>,
    /// Pages whose queue may be able to move.
    pub stirred: Vec<PageNo>,
    /// Waiters that have lost their place and should simply be answered.
    pub dismissed: Vec<Waiter>,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    fn overlapping(&self, lines: Lines) -> impl Iterator<Item = &Place> {
        self.queues.get(&lines.page).into_iter().flatten().filter(move |place| place.mask & lines.mask != 0)
    }

    /// The page's lines on which some other section has a turn or an exclusive claim, or waits for one.
    pub fn contended_lines(&self, page: PageNo, except: Option<Age>) -> LineMask {
        let places = self.queues.get(&page).into_iter().flatten();
        let rivals = places.filter(|place| place.claim != Claim::Shared && Some(place.age) != except);
        rivals.fold(0, |mask, place| mask | place.mask)
    }

    pub fn has_holder(&self, age: Age) -> bool {
        self.holders.contains_key(&age)
    }

    pub fn must_wait(&self, lines: Lines, age: Age, claim: Claim) -> bool {
        self.overlapping(lines).any(|place| place.holds_up(age, claim))
    }

    /// Whether a section that is older than `age` has claimed the lines, or waits for them. Without an age, whether any is in line.
    /// A turn that has come does not count, since nobody says when it is over.
    pub fn is_ahead_of(&self, lines: Lines, age: Option<Age>) -> bool {
        let is_ahead = |place: &Place, age| place.age < age && !(place.is_turn() && place.waiter.is_none());
        self.overlapping(lines).any(|place| age.is_none_or(|age| is_ahead(place, age)))
    }

    /// Whether a prepare must give way to an older section.
    pub fn refuses(&self, lines: Lines, mode: Mode, age: Age, now: Now) -> bool {
        let has_waited = || self.overlapping(lines).any(|place| place.age == age);
        let mut starving = false;
        for place in self.overlapping(lines).take_while(|place| place.age < age) {
            match place.claim {
                Claim::Exclusive => return true,
                Claim::Shared if mode != Mode::Read => return true,
                Claim::Shared | Claim::IfStarved => {}
                Claim::IfContended => starving |= place.waiter.is_some() && now > place.since + STARVED_AFTER,
            }
        }
        starving && mode != Mode::Read && !has_waited()
    }

    /// A page in the range that an older section has claimed.
    pub fn refuses_zero(&self, range: std::ops::Range<PageNo>, age: Age) -> Option<PageNo> {
        let is_claimed =
            |page: &PageNo| self.queues[page].iter().any(|place| place.age < age && !place.is_turn());
        keys_in(&self.queues, range).into_iter().find(is_claimed)
    }

    /// Takes a place, or updates the one that the section has. With no waiter, the read is being answered.
    pub fn place(&mut self, lines: Lines, age: Age, claim: Claim, waiter: Option<Waiter>, now: Now) {
        let holder = self.holders.entry(age).or_default();
        if claim != Claim::IfContended {
            holder.lapses_at.get_or_insert(now + UNRENEWED_LAPSE);
        }
        let queue = self.queues.entry(lines.page).or_default();
        let own =
            queue.partition_point(|place| place.age < age)..queue.partition_point(|place| place.age <= age);
        if own.is_empty() {
            holder.pages.push(lines.page);
        }
        match queue[own.clone()].iter_mut().find(|place| (place.mask, place.claim) == (lines.mask, claim)) {
            Some(place) if place.waiter.is_some() && waiter.is_some() => place.waiter = waiter,
            Some(place) => (place.waiter, place.since) = (waiter, now),
            None => queue.insert(own.end, Place { age, mask: lines.mask, claim, waiter, since: now }),
        }
    }

    /// Marks the section's turn for these lines as come, if it waited for one.
    pub fn grant_turn(&mut self, lines: Lines, age: Age, now: Now) {
        if self.overlapping(lines).any(|place| place.age == age && place.waiter.is_some()) {
            self.place(lines, age, Claim::IfContended, None, now);
        }
    }

    /// The waiters on this page that no older claim holds up, in one pass however long the line is.
    pub fn at_front(&self, page: PageNo) -> Vec<Waiter> {
        let mut shared = 0;
        let mut exclusive = 0;
        let mut front = Vec::new();
        for section in self.queues.get(&page).map_or(&[][..], Vec::as_slice).chunk_by(|a, b| a.age == b.age) {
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

    /// Locks on these pages were freed.
    pub fn stir(&mut self, pages: std::ops::Range<PageNo>) {
        if pages.end - pages.start > 1 || self.queues.contains_key(&pages.start) {
            self.stirred.extend(keys_in(&self.queues, pages));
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

    pub fn renew(&mut self, age: Age, now: Now) {
        if let Some(Holder { lapses_at: Some(at), .. }) = self.holders.get_mut(&age) {
            *at = now + CLAIM_LAPSE;
        }
    }

    /// Gives up all of a section's places. `will_write` tells which lines it has prepared a write to.
    pub fn release(&mut self, age: Age, will_write: impl Fn(Lines) -> bool) {
        for page in self.holders.remove(&age).map(|holder| holder.pages).unwrap_or_default() {
            self.remove(page, |place| place.age == age, &will_write);
        }
    }

    fn remove(&mut self, page: PageNo, leaves: impl Fn(&Place) -> bool, will_write: impl Fn(Lines) -> bool) {
        let Some(queue) = self.queues.get_mut(&page) else { return };
        let mut unused = 0;
        let before = queue.len();
        queue.retain(|place| {
            let had_the_turn = place.is_turn() && place.waiter.is_none();
            if had_the_turn && leaves(place) && !will_write(Lines { page, mask: place.mask }) {
                unused |= place.mask;
            }
            // Nothing else would ever stir a read that still waits.
            self.dismissed.extend(place.waiter.filter(|_| leaves(place)));
            !leaves(place)
        });
        // Whoever had the turn only wanted to read. So, likely, do the others, and they need not go one by one.
        if unused != 0 {
            let dismissed = queue.extract_if(.., |place| place.is_turn() && place.mask & unused != 0);
            self.dismissed.extend(dismissed.filter_map(|place| place.waiter));
        }
        if queue.is_empty() {
            self.queues.remove(&page);
        } else if queue.len() < before {
            self.stirred.push(page);
        }
    }

    /// Drops the turns that have run out, and the claims of sections that have fallen silent.
    pub fn lapse(&mut self, now: Now, is_waiting: impl Fn(Waiter) -> bool) {
        self.disconnected.retain(|_, &mut at| now <= at + CLAIM_LAPSE);
        let is_silent = |holder: &Holder| {
            holder.lapses_at.is_some_and(|at| now > at)
                || holder.peer.is_some_and(|peer| self.disconnected.contains_key(&peer))
        };
        let silent: Vec<Age> =
            self.holders.iter().filter(|(_, h)| is_silent(h)).map(|(&age, _)| age).collect();
        silent.into_iter().for_each(|age| self.release(age, |_| false));

        let is_over = |place: &Place| {
            place.is_turn()
                && now
                    > place.since
                        + if place.waiter.is_some_and(&is_waiting) { WAIT_LAPSE } else { TURN_LAPSE }
        };
        let over = self.queues.iter().filter(|(_, queue)| queue.iter().any(is_over));
        for page in over.map(|(&page, _)| page).collect::<Vec<_>>() {
            self.remove(page, is_over, |_| false);
        }
        // A silent compute node does not ask again, so a read of its that missed its turn would hold up the whole line.
        self.stirred.extend(self.queues.keys());
        let has_place = |page: &PageNo, age: Age| {
            self.queues
                .get(page)
                .is_some_and(|queue| queue.binary_search_by_key(&age, |place| place.age).is_ok())
        };
        self.holders.retain(|&age, holder| holder.pages.iter().any(|page| has_place(page, age)));
    }
}
