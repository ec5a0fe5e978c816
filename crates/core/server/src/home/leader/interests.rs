//! What compute nodes have at stake in this home's pages, short of a lock: cached copies, and places in line.
//!
//! A cached copy must be called in before its page is written, which is the [`Feed`]'s job. An old section must not lose to younger
//! ones for ever, which is that of the [`Claims`]. The [`Executors`] have both at once. All follow the same few events in the life of a try or a slot, and the methods here
//! are all of those events. None is replicated: after a failover, caches start afresh and sections claim again.

use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::{Age, Peer, SlotId, Term};
use holdfast_wire::message::{Prepare, SessionId};
use holdfast_wire::space::{LineMask, Lines, PageNo};
use holdfast_wire::time::{Now, Time};

use super::pins::Pins;
use super::tries::Tries;
use crate::home::busy::BusyLines;
use crate::home::claims::Claims;
use crate::home::executors::Executors;
use crate::home::feed::Feed;
use crate::home::locks::{Access, Mode, accesses};
use crate::home::ranges::PageRanges;
use crate::home::state::State;
use crate::host::Host;

pub(super) struct Interests {
    /// Advisory: a claim may refuse a try or delay a read, and no answer's truth depends on one.
    pub claims: Claims,
    /// Hears of every write when it is prepared, which is before any read can be promised a time at or past it.
    pub feed: Feed,
    /// Likewise.
    pub executors: Executors,
    /// Advisory too: where calls gather, so that they go to an executor instead of getting in line.
    pub busy: BusyLines,
    /// Not advisory: the answers to early reads are true only while these keep writers out.
    pub pins: Pins,
    /// At the last tick some prepared try was overdue, so a lock may be in doubt.
    pub is_settling: bool,
}

impl Interests {
    pub fn new(term: Term, cx: &Host) -> Interests {
        // Without timelines, only this shows a cache that the term has recurred.
        let is_needed = cx.view.timeline == TimelineId::NONE;
        let first_sequence = if is_needed { cx.shared.config.first_feed_sequence } else { 0 };
        Interests {
            claims: Claims::new(&cx.timers),
            feed: Feed::new(term, first_sequence, cx.shared.config.feed_changes),
            executors: Executors::new(term),
            busy: BusyLines::new(cx.shared.config.layout.border()),
            pins: Pins::default(),
            is_settling: false,
        }
    }

    /// Whether the try must give way on these lines: to an older section, or to an executor, which is then asked for them.
    #[inline]
    pub fn refuses(&mut self, lines: Lines, mode: Mode, prepare: &Prepare, now: Now) -> bool {
        let session = prepare.batch.as_ref().map(|batch| batch.session);
        // Whoever claims a held line waits for its recall, and so for this very batch.
        let open_to_claims = || session.map_or(lines, |session| self.executors.not_held_by(session, lines));
        (self.claims.has_queue(lines.page) && self.claims.refuses(open_to_claims(), mode, prepare.age, now))
            || (mode != Mode::Read
                && !self.executors.is_empty()
                && self.executors.recall(lines, prepare.age, session))
    }

    /// The page's lines that sections are queueing for, that an executor holds, or that calls keep busy. A copy of
    /// one would soon be stale.
    pub fn contended_lines(&self, page: PageNo, except: Option<Age>) -> LineMask {
        self.claims.contended_lines(page, except) | self.executors.held_lines(page) | self.busy.of_page(page)
    }

    /// A page in the ranges on which it must.
    pub fn refuses_zero(&self, ranges: &PageRanges, age: Age) -> Option<PageNo> {
        self.claims.refuses_zero(ranges, age)
    }

    /// A try has got a yes at `proposal`, and locks this. If it is a batch, `session` is its executor's.
    #[inline]
    pub fn note_lock(&mut self, access: &Access, proposal: Time, session: Option<SessionId>) {
        match access {
            Access::Lines { mode: Mode::Read, .. } => {}
            Access::Lines { lines, mode, .. } => {
                self.feed.note_write(*lines, proposal);
                self.executors.note_write(*lines, *mode == Mode::Add, session);
            }
            Access::Zero(ranges) => {
                self.feed.note_zero(ranges, proposal);
                self.executors.note_zero(ranges);
            }
        }
    }

    /// A prepare has had its vote, yes or no. One that has lost has its ops still, and they tell whether it only read the lines that it
    /// waited for. If it counted as their writer, their readers would go one by one, and wait so long that each lost in its turn.
    pub fn note_vote(&mut self, prepare: &Prepare, tries: &Tries) {
        let changes = |access: Access, awaited: Lines| match access {
            Access::Lines { lines, mode, .. } => {
                mode != Mode::Read && lines.page == awaited.page && lines.mask & awaited.mask != 0
            }
            Access::Zero(_) => true,
        };
        let is_accepted = || tries.get(prepare.key).is_some();
        if !self.claims.is_empty() {
            self.claims.release(prepare.age, |lines| match is_accepted() {
                true => tries.locks().earliest_write(lines).is_some(),
                false => !prepare.ops.is_valid() || accesses(&prepare.ops).any(|it| changes(it, lines)),
            });
        }
    }

    /// A try has unlocked this, and some read is waiting.
    pub fn note_unlock(&mut self, access: &Access) {
        self.claims.stir(access);
    }

    /// The section's try has ended without a vote here.
    pub fn release(&mut self, age: Age) {
        self.claims.release(age, |_| false);
    }

    /// Another home may write the slot from `since` on.
    pub fn note_departure(&mut self, slot: SlotId, since: Time, state: &State) {
        let leaves = |page| state.books.ownership_table.slot_of(page) == slot;
        self.feed.note_departure(leaves, since);
        self.executors.note_departure(leaves);
    }

    pub fn note_disconnected(&mut self, peer: Peer, now: Now) {
        self.claims.note_disconnected(peer, now);
        self.executors.note_disconnected(peer);
    }
}
