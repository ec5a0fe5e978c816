//! The lines that tries have read before they had their stamps.
//!
//! Such a read cannot raise the clock far enough, since nobody knows the stamp yet. So it leaves a *pin*, and no write to its lines is
//! accepted until the clock has been raised to some stamp that was asked for after the try began. That stamp comes with the try's own
//! prepare, or else from a *sweep*: the leader asks for one, and then ends the pins that it had before asking.
//!
//! Pins are not logged. A successor starts above the ceiling, and a try counts on a pin only if its stamp is within that.

use std::collections::hash_map::Entry;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{Grant, Mandate, PinId, Prepare};
use holdfast_wire::space::{Extent, LineMask, PageNo};
use holdfast_wire::time::{Now, Reading, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::clock::Clock;
use crate::home::locks::{Access, Mode, accesses};
use crate::host::Host;
use crate::stamps::StampAsk;

/// Beyond this, reads get no pins.
const MAX_PAGES: usize = 1 << 14;
/// Any more on one page become part of the last, which then only a sweep ends.
const MAX_PINS_PER_PAGE: usize = 4;
/// A prepare with more ops that waits keeps pins off the whole home.
const MAX_OPS_AWAITING: usize = 64;

struct Pin {
    mask: LineMask,
    /// None if several tries share it.
    owner: Option<PinId>,
    /// How many sweeps had begun when it was made. Only a later one ends it.
    sweeps: u64,
    /// It was there when the leader last looked for pins that were left behind.
    is_old: bool,
}

struct Sweep {
    ask: StampAsk,
    asked_at: Now,
    reading: Reading,
}

#[derive(Default)]
pub(super) struct Pins {
    /// No list is empty.
    pages: FxHashMap<PageNo, SmallVec<[Pin; 1]>>,
    sweeps: u64,
    /// The last to have begun, until it ends.
    sweep: Option<Sweep>,
    wants_sweep: bool,
    /// When to look for pins that their tries have left behind.
    tidy_at: Now,
    /// The root has been slow to answer a sweep, and has answered none since.
    misses_root: bool,
    /// What the prepares that wait for pins will write. It gets no new ones, or they could wait for ever.
    awaited: FxHashSet<PageNo>,
    is_all_awaited: bool,
}

impl Pins {
    /// Returns whether the extents are now pinned. If not, their span is all that the try can count on.
    pub fn add(&mut self, owner: PinId, extents: &[Extent]) -> bool {
        let is_full = self.pages.len() + extents.len() > MAX_PAGES;
        let is_awaited = self.is_all_awaited || extents.iter().any(|it| self.awaited.contains(&it.page));
        if is_full || is_awaited || self.misses_root {
            self.wants_sweep |= !is_awaited;
            return false;
        }
        for extent in extents {
            let pins = self.pages.entry(extent.page).or_default();
            let mut pin =
                Pin { mask: extent.lines(), owner: Some(owner), sweeps: self.sweeps, is_old: false };
            if pins.len() == MAX_PINS_PER_PAGE
                && let Some(last) = pins.pop()
            {
                pin.mask |= last.mask;
                pin.owner = None;
            }
            pins.push(pin);
        }
        true
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.keys().copied()
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.pages.contains_key(&page)
    }

    pub fn want_sweep(&mut self) {
        self.wants_sweep = true;
    }

    /// Ends the pins for which this prepare's stamp is new enough. Its ops must be valid, and its times not wild.
    /// Returns whether another prepare may have been waiting for them.
    pub fn note_prepare(&mut self, prepare: &Prepare, clock: &mut Clock, cx: &Host) -> bool {
        // A coordinator echoes a reading only under a stamp that it asked for afterwards. So its stamp can stand in for the sweep's.
        let is_after = |sweep: &Sweep, echo| sweep.reading < echo && echo <= cx.clock.reading;
        if self.misses_root
            && self.sweep.as_ref().zip(prepare.echo).is_some_and(|(it, echo)| is_after(it, echo))
        {
            self.end_sweep(prepare.after, clock);
        }
        let Some(owner) = prepare.pin else { return false };
        clock.raise(prepare.after);
        let mut is_awaited = false;
        for page in prepare.ops.iter().filter_map(|op| op.page()) {
            if let Entry::Occupied(mut pins) = self.pages.entry(page) {
                pins.get_mut().retain(|pin| pin.owner != Some(owner));
                if pins.get().is_empty() {
                    pins.remove();
                }
                is_awaited |= self.awaited.contains(&page);
            }
        }
        is_awaited
    }

    /// Whether the prepare would change a line that is pinned. Its ops must be valid.
    #[inline]
    pub fn refuse(&self, prepare: &Prepare) -> bool {
        !self.is_empty()
            && !planted(Bug::PinIgnored)
            && accesses(&prepare.ops).any(|access| match access {
                Access::Lines { mode: Mode::Read, .. } => false,
                Access::Lines { lines, .. } => self
                    .pages
                    .get(&lines.page)
                    .is_some_and(|pins| pins.iter().any(|pin| pin.mask & lines.mask != 0)),
                Access::Zero(ranges) => self.pages().any(|page| ranges.contains(page)),
            })
    }

    /// Whether a prepare that pins refuse should wait for their end. Call again in each round, after [`Pins::forget_waiting`].
    pub fn holds_back(&mut self, prepare: &Prepare) -> bool {
        self.wants_sweep = true;
        if self.misses_root {
            return false;
        }
        for (count, op) in prepare.ops.iter().enumerate() {
            match op.page().filter(|_| count < MAX_OPS_AWAITING) {
                Some(page) => _ = self.awaited.insert(page),
                None => {
                    self.is_all_awaited = true;
                    break;
                }
            }
        }
        true
    }

    #[inline]
    pub fn forget_waiting(&mut self) {
        self.awaited.clear();
        self.is_all_awaited = false;
    }

    pub fn handle_stamp(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if let Some(sweep) = &mut self.sweep {
            sweep.ask.handle_answer(from, ask, mandate, grant);
        }
    }

    /// Ends the sweep if its stamp has come.
    #[inline]
    pub fn follow_sweep(&mut self, clock: &mut Clock, cx: &mut Host) {
        let Some(sweep) = &mut self.sweep else { return };
        let stamp = sweep.ask.poll_stamp(cx.timers.retry, cx);
        self.misses_root =
            stamp.is_none() && (self.misses_root || cx.clock.now > sweep.asked_at + cx.timers.retry);
        if let Some(stamp) = stamp {
            self.end_sweep(stamp, clock);
        }
    }

    fn end_sweep(&mut self, stamp: Time, clock: &mut Clock) {
        if !planted(Bug::SweepKeepsClock) {
            clock.raise(stamp);
        }
        self.pages.retain(|_, pins| {
            pins.retain(|pin| pin.sweeps == self.sweeps);
            !pins.is_empty()
        });
        self.sweep = None;
    }

    /// Begins a sweep if this round has wanted one, and none is under way.
    #[inline]
    pub fn begin_sweep(&mut self, cx: &mut Host) {
        if std::mem::take(&mut self.wants_sweep) && self.sweep.is_none() {
            self.sweeps += 1;
            let mut ask = StampAsk::new(Time::ZERO, cx);
            ask.poll_stamp(cx.timers.retry, cx);
            self.sweep = Some(Sweep { ask, asked_at: cx.clock.now, reading: cx.clock.reading });
        }
    }

    /// A try that never prepares here leaves its pins behind. A writer would have to wait for their sweep.
    pub fn tick(&mut self, cx: &Host) {
        if cx.clock.now >= self.tidy_at {
            self.tidy_at = cx.clock.now + cx.timers.failover;
            for pin in self.pages.values_mut().flatten() {
                self.wants_sweep |= pin.is_old;
                pin.is_old = true;
            }
        }
    }
}
