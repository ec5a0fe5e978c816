//! The reads that have no answer yet.
//!
//! A read cannot be answered while a prepared write may fall before its time, an older section is ahead of it in line, its slot is
//! moving, its time is above the ceiling, or its page is cold. It is then parked here, and tried again whenever that may have changed.
//! Trying too often is harmless, and so is dropping a request: its sender repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_wire::ids::Peer;
use holdfast_wire::message::{Claim, HomeReply, HomeRequest, MAX_WATCH, Read, When};
use holdfast_wire::space::{Extent, Lines, PageNo};
use holdfast_wire::time::Now;

use super::answers::{Blocked, PageList, Source};
use super::inbox::warm_page;
use super::interests::Interests;
use super::reply;
use crate::home::busy::{BusyLines, is_of_call};
use crate::home::claims::{Claims, Waiter};
use crate::home::locks::{Access, Locks, Mode};
use crate::home::state::State;
use crate::home::warming::MAX_WARMED_OPS;
use crate::host::Host;

/// After this long in a line that stands still a read stops waiting for older sections, and any other request is dropped, to be sent again.
/// It bounds the wait behind a slow section, which has nothing to do with failures.
const MAX_WAIT: Duration = Duration::from_secs(5);
pub(super) const MAX_WAITING_REQUESTS: usize = 1 << 17;
/// Enough to overlap their misses, and few enough for what they fetch to stay in the cache.
const READS_WARMED_TOGETHER: usize = 32;

struct Parked {
    request: HomeRequest,
    since: Now,
    /// Its entries in [`Reads::by_page`].
    pages: PageList,
    /// It no longer waits for claims, only for locks.
    dismissed: bool,
    /// Since its sender last asked.
    told: Told,
}

/// What a waiting read's sender knows. Each implies the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Told {
    Nothing,
    InLine,
    Queued,
}

impl Parked {
    fn new(request: HomeRequest, since: Now, dismissed: bool) -> Parked {
        Parked { request, since, pages: PageList::new(), dismissed, told: Told::Nothing }
    }

    /// If the read has a place in line, tells its coordinator. Behind an older one, or an older call, it gives up what else it holds.
    fn tell_its_place(&mut self, waiter: Waiter, source: &mut Source, cx: &mut Host) {
        let HomeRequest::Read(_, read @ Read { when: When::Latest { age, claim, .. }, .. }) = &self.request
        else {
            return;
        };
        if self.dismissed || *claim == Claim::Never {
            return;
        }
        let Interests { claims, executors, is_settling, .. } = &mut *source.interests;
        let now = cx.clock.now;
        let all_lines = || read.extents.iter().map(|&extent| Lines::from(extent));
        // A section that is ahead is alive, but a lock may be in doubt at a home that is lost, and the read must then time out.
        let may_be_in_doubt = |lines: &Lines| {
            stands_still(lines.page, claims, cx) && meets_lock(read, source.locks, *is_settling)
        };
        crate::planted::note_search();
        let behind = all_lines()
            .find(|&lines| claims.is_behind_older(lines, *age, *claim) || executors.is_kept(lines));
        let (told, word) = if let Some(lines) = behind.filter(|lines| !may_be_in_doubt(lines)) {
            claims.queue(lines, *age, *claim, waiter, now);
            (Told::Queued, HomeReply::Queued(waiter.1))
        } else if !read.when.claims() && all_lines().any(|lines| claims.is_in_line(lines, *age, waiter)) {
            claims.attribute(*age, waiter.0);
            (Told::InLine, HomeReply::InLine(waiter.1))
        } else {
            return;
        };
        if told > self.told {
            self.told = told;
            reply(source.home, waiter.0, word, cx);
        }
    }

    /// Whether [`Parked::tell_its_place`] is sure to have no news, since a lock may be in doubt. Thousands can wait so for long, and
    /// to find each one's place would take a pass over its page's whole queue.
    fn stays_in_doubt(&self, source: &Source, cx: &Host) -> bool {
        let HomeRequest::Read(_, read) = &self.request else { return false };
        (self.told == Told::InLine || read.when.claims())
            && read.extents.iter().all(|extent| stands_still(extent.page, &source.interests.claims, cx))
            && meets_lock(read, source.locks, source.interests.is_settling)
    }

    fn is_due(&self, claims: &Claims, now: Now) -> bool {
        let has_moved = |page| claims.moved_at(page).is_some_and(|at| now < at + MAX_WAIT);
        match &self.request {
            HomeRequest::Watch { .. } => now >= self.since + MAX_WATCH,
            _ if now < self.since + MAX_WAIT => false,
            HomeRequest::Read(_, read @ Read { when: When::Latest { age, .. }, .. }) if !self.dismissed => {
                !(claims.has_holder(*age) && read.extents.iter().any(|extent| has_moved(extent.page)))
            }
            _ => true,
        }
    }
}

fn stands_still(page: PageNo, claims: &Claims, cx: &Host) -> bool {
    claims.moved_at(page).is_none_or(|at| cx.clock.now >= at + cx.timers.stall)
}

/// Readers keep the upper nodes of a tree locked all the time. So their locks count only while some try is overdue.
fn meets_lock(read: &Read, locks: &Locks, is_settling: bool) -> bool {
    let mode = if is_settling { Mode::Write } else { Mode::Read };
    read.extents.iter().any(|&extent| locks.blocks(extent.into(), mode))
}

#[derive(Default)]
pub(super) struct Reads {
    /// This round's reads. They are answered together at its end, after its decisions, with their misses overlapped.
    fresh_reads: Vec<(Waiter, Read)>,
    /// Only kept for its capacity.
    fresh_extents: Vec<Extent>,
    /// At most [`MAX_WAITING_REQUESTS`].
    requests: BTreeMap<Waiter, Parked>,
    /// Who waits for a lock on which page, or for its bytes. Those who wait in line are in the claims instead.
    pub by_page: BTreeSet<(PageNo, Waiter)>,
    /// To be tried again in this round.
    stirred: Vec<Waiter>,
}

impl Reads {
    pub fn holds(&self, waiter: Waiter) -> bool {
        self.requests.contains_key(&waiter)
    }

    pub fn stir_all(&mut self) {
        self.stirred.extend(self.requests.keys());
    }

    pub fn stir_pages(&mut self, pages: std::ops::Range<PageNo>) {
        const FIRST: Waiter = (Peer::Node(0), 0);
        let waiting = self.by_page.range((pages.start, FIRST)..).take_while(|(page, _)| *page < pages.end);
        self.stirred.extend(waiting.map(|(_, waiter)| *waiter));
    }

    fn take(&mut self, waiter: Waiter) -> Option<Parked> {
        let mut parked = self.requests.remove(&waiter)?;
        for page in parked.pages.drain(..) {
            self.by_page.remove(&(page, waiter));
        }
        Some(parked)
    }

    /// Keeps a read for the end of the round.
    #[inline(always)]
    pub fn defer(&mut self, waiter: Waiter, read: Read) {
        self.fresh_reads.push((waiter, read));
    }

    pub fn handle_read(
        &mut self,
        waiter: Waiter,
        request: HomeRequest,
        source: &mut Source,
        state: &State,
        cx: &mut Host,
    ) {
        let earlier = self.take(waiter).map(|parked| (parked.since, parked.dismissed));
        let (since, dismissed) = earlier.unwrap_or((cx.clock.now, false));
        self.attempt(waiter, Parked::new(request, since, dismissed), source, state, cx);
        if earlier.is_none() {
            self.count_first_wait(waiter, source);
        }
    }

    fn count_first_wait(&self, waiter: Waiter, source: &mut Source) {
        if let Some(Parked { request: HomeRequest::Read(_, read), .. }) = self.requests.get(&waiter)
            && is_of_call(read)
        {
            source.count_wait(read);
        }
    }

    /// Has the calls that wait for busy lines tried again, which refuses them.
    pub fn stir_busy(&mut self, busy: &BusyLines) {
        for (&waiter, parked) in &self.requests {
            if matches!(&parked.request, HomeRequest::Read(_, read) if busy.met_by(read).is_some()) {
                self.stirred.push(waiter);
            }
        }
    }

    pub fn serve_fresh_reads(&mut self, source: &mut Source, state: &State, cx: &mut Host) {
        if self.fresh_reads.is_empty() {
            return;
        }
        let mut reads = std::mem::take(&mut self.fresh_reads);
        for batch in reads.chunks(READS_WARMED_TOGETHER) {
            self.fresh_extents.clear();
            for (_, read) in batch {
                self.fresh_extents.extend(read.extents.iter().take(MAX_WARMED_OPS));
            }
            for extent in &self.fresh_extents {
                warm_page(extent.page, source.locks, &source.interests.feed, state);
            }
            self.fresh_extents.iter().for_each(|&extent| state.pages.warm_bytes(extent));
            for (waiter, read) in batch {
                self.serve_fresh_read(*waiter, read, source, state, cx);
            }
        }
        reads.clear();
        self.fresh_reads = reads;
    }

    #[inline]
    fn serve_fresh_read(
        &mut self,
        waiter: Waiter,
        read: &Read,
        source: &mut Source,
        state: &State,
        cx: &mut Host,
    ) {
        let request = || HomeRequest::Read(waiter.1, read.clone());
        if self.holds(waiter) {
            return self.handle_read(waiter, request(), source, state, cx);
        }
        match source.read(waiter, read, false, state, cx) {
            Ok(answer) => reply(source.home, waiter.0, answer, cx),
            Err(blocked) => {
                let parked = Parked::new(request(), cx.clock.now, false);
                self.handle_blocked(waiter, parked, blocked, source, cx);
                self.count_first_wait(waiter, source);
            }
        }
    }

    fn attempt(&mut self, waiter: Waiter, parked: Parked, source: &mut Source, state: &State, cx: &mut Host) {
        let (peer, id) = waiter;
        let answer = match &parked.request {
            HomeRequest::Read(_, read) => source.read(waiter, read, parked.dismissed, state, cx),
            HomeRequest::Confirm { read_at, at, lines, .. } => {
                source.confirm(id, *read_at, *at, lines, state, cx)
            }
            HomeRequest::Watch { read_at, at, lines, .. } => {
                match source
                    .reach(*at, state, cx)
                    .and_then(|_| source.check_unchanged(*read_at, lines, state, cx))
                {
                    Ok(()) if cx.clock.now >= parked.since + MAX_WATCH => Ok(HomeReply::Confirmed {
                        request: id,
                        until: source.clock.promised(state).at_most(*read_at),
                    }),
                    Ok(()) => Err(Blocked::Wait(lines.iter().map(|lines| lines.page).collect())),
                    Err(blocked) => Err(blocked),
                }
            }
            // A notice vouches for pages as a read does, and a census may give their slot to another home before this leader hears of it.
            HomeRequest::AskChanges { .. } if source.moves.awaits_map() => {
                Err(Blocked::Wait(PageList::new()))
            }
            HomeRequest::AskChanges { cursor, at, subscriber, .. } => {
                source.reach(*at, state, cx).map(|until| {
                    HomeReply::Notice(id, source.interests.feed.notice(*subscriber, *cursor, until))
                })
            }
            HomeRequest::ReadAhead(_, wanted) => source.read_ahead(id, wanted, state, cx),
            HomeRequest::List(_, period, from) => source.list(id, *period, *from, state, cx),
            HomeRequest::Scan { period, pages, max_bytes, .. } => {
                source.scan(waiter, *period, pages, *max_bytes, state, cx)
            }
            _ => unreachable!("only reads are attempted"),
        };
        match answer {
            Ok(answer) => reply(source.home, peer, answer, cx),
            Err(blocked) => self.handle_blocked(waiter, parked, blocked, source, cx),
        }
    }

    fn handle_blocked(
        &mut self,
        waiter: Waiter,
        mut parked: Parked,
        blocked: Blocked,
        source: &mut Source,
        cx: &mut Host,
    ) {
        match blocked {
            Blocked::Refused(refusal) => {
                reply(source.home, waiter.0, HomeReply::Failed(waiter.1, refusal), cx)
            }
            Blocked::Wait(pages) if self.requests.len() < MAX_WAITING_REQUESTS => {
                self.by_page.extend(pages.iter().map(|&page| (page, waiter)));
                parked.pages = pages;
                // It waits for a moving slot, out of line, so a release would miss it and leave its later claims to lapse.
                if let HomeRequest::Read(_, Read { when: when @ When::Latest { age, .. }, .. }) =
                    parked.request
                {
                    parked.dismissed |= when.claims() && !source.interests.claims.has_holder(age);
                }
                parked.tell_its_place(waiter, source, cx);
                self.requests.insert(waiter, parked);
            }
            Blocked::Wait(_) => {}
        }
    }

    /// A try has freed these lines.
    #[inline]
    pub fn stir(&mut self, access: Access, interests: &mut Interests) {
        if self.requests.is_empty() {
            return;
        }
        interests.note_unlock(&access);
        match access {
            _ if self.by_page.is_empty() => {}
            Access::Lines { lines, .. } => self.stir_pages(lines.page..lines.page + 1),
            Access::Zero(ranges) => ranges.iter().for_each(|pages| self.stir_pages(pages)),
        }
    }

    fn note_dismissals(&mut self, claims: &mut Claims) {
        for waiter in std::mem::take(&mut claims.dismissed) {
            if let Some(parked) = self.requests.get_mut(&waiter) {
                parked.dismissed = true;
                self.stirred.push(waiter);
            }
        }
    }

    pub fn serve_waiting(&mut self, source: &mut Source, state: &State, cx: &mut Host) {
        self.note_dismissals(&mut source.interests.claims);
        let mut pages = std::mem::take(&mut source.interests.claims.stirred);
        pages.sort_unstable();
        pages.dedup();
        let mut waiters = std::mem::take(&mut self.stirred);
        waiters.extend(pages.into_iter().flat_map(|page| source.interests.claims.at_front(page)));
        waiters.sort_unstable();
        waiters.dedup();
        for waiter in waiters {
            if let Some(parked) = self.take(waiter) {
                self.attempt(waiter, parked, source, state, cx);
            }
        }
    }

    /// An older section may have come since a read began to wait, or the lock that was in doubt may have gone. Nothing tries that read
    /// again, so its section would keep its other turns, and the older one may be waiting for just those.
    pub fn tell_places(&mut self, source: &mut Source, cx: &mut Host) {
        // A read that has just lost its place must not get another.
        self.note_dismissals(&mut source.interests.claims);
        for (&waiter, parked) in self.requests.iter_mut().filter(|(_, parked)| parked.told < Told::Queued) {
            if !parked.stays_in_doubt(source, cx) {
                parked.tell_its_place(waiter, source, cx);
            }
        }
    }

    pub fn expire_waiting(&mut self, source: &mut Source, state: &State, cx: &mut Host) {
        let is_due = |parked: &Parked| parked.is_due(&source.interests.claims, cx.clock.now);
        let due: Vec<Waiter> = self.requests.iter().filter(|(_, p)| is_due(p)).map(|(&w, _)| w).collect();
        for waiter in due {
            let Some(parked) = self.take(waiter) else { continue };
            self.attempt(waiter, Parked { dismissed: true, ..parked }, source, state, cx);
            self.take(waiter);
        }
    }
}
