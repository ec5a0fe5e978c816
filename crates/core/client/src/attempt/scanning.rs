//! Copying the whole of a sparse space as of one stamp, though no read-only try may last long enough to read it all.
//!
//! The copy is made in **passes**. The first fetches every page, and each later one the lines that have changed since
//! the one before began. When a try fails, the next carries on with the same pass, which is then *mixed*. After a pass
//! every line is at least as new as the pass's first stamp. So after one that is not mixed, every line has either
//! been fetched at its stamp or has not changed since it was fetched: the copy is exact.
//!
//! A backup into a folder has a copier for each **stripe** and pass. A stripe is the runs that one home was given at the start.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::future::join_all;
use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeReply, Period};
use holdfast_wire::space::{Extent, Lines, PAGE_BYTES, PAGES_PER_RUN, PageNo, each_line, slot_of};
use holdfast_wire::time::Time;
use roaring::RoaringTreemap;

use super::reading::GARBLED;
use super::{Mode, Try};
use crate::Window;
use crate::port::{Failure, Port, Query, Question};

/// An answer this small stays in the processor's cache on its way.
const MAX_ANSWER_BYTES: usize = 128 << 10;
/// What a page is guessed to yield after the first pass. An answer that would be too long leaves pages out.
const GUESSED_CHANGE_BYTES: usize = 512;

/// About a bit for each page, where they lie close together.
type PageSet = RoaringTreemap;

/// Some lines of some pages. No page comes twice in a pass.
#[derive(Clone, Debug)]
pub struct Changes {
    /// One entry for each page.
    pub lines: Vec<Lines>,
    /// Those lines, one after another.
    pub bytes: Bytes,
}

impl Changes {
    /// Each page's lines, with their bytes end to end.
    pub fn pages(&self) -> impl Iterator<Item = (Lines, &[u8])> {
        let mut rest = &self.bytes[..];
        self.lines.iter().map_while(move |&lines| Some((lines, rest.split_off(..lines.len_bytes())?)))
    }

    /// Each stretch of adjacent lines, with its bytes.
    pub fn extents(&self) -> impl Iterator<Item = (Extent, &[u8])> {
        let (extents, mut rest) = (self.lines.iter().flat_map(|lines| lines.extents()), &self.bytes[..]);
        extents.map_while(move |extent| Some((extent, rest.split_off(..usize::from(extent.len))?)))
    }
}

/// What one step of a [`Copier`] brings.
pub enum Copied {
    /// To be laid over what came before.
    Some(Vec<Changes>),
    /// A mixed pass has ended. The next should have a new try.
    Pass,
    /// The copy is now the space as this try sees it.
    All,
}

/// Copies the whole space while others write to it, in passes that each fetch what has changed since the last.
pub struct Copier {
    window: Window,
    passes_ended: u32,
    /// Every line of the copy is at least this new.
    since: Time,
    /// Every page that was ever listed.
    listed: PageSet,
    pass: Option<Pass>,
    /// The only stripe that it copies.
    stripe: Option<HomeId>,
    /// By slot: the last listing may lack pages that were zeroed.
    is_vague: Vec<bool>,
}

struct Pass {
    stamp: Time,
    is_mixed: bool,
    pages: usize,
    ahead: PageSet,
}

impl Copier {
    /// It asks for up to `round_bytes` at once, over all homes, and never gets much more than twice what it has asked for.
    pub fn new(round_bytes: usize, timing: &holdfast_wire::layout::Timing) -> Copier {
        let window = Window::new(round_bytes, timing);
        let (listed, is_vague) = Default::default();
        Copier { window, passes_ended: 0, since: Time::ZERO, listed, pass: None, stripe: None, is_vague }
    }

    /// A new one, for one pass over a stripe of which there is a copy that is at least as new as `since`. Each step's pages
    /// come after those of the last. After the first step, see [`Copier::may_miss_zeroed_pages`].
    pub fn of_stripe(self, stripe: HomeId, since: Time) -> Copier {
        Copier { stripe: Some(stripe), since, ..self }
    }

    /// Whether some home has forgotten which pages were zeroed. The earlier copy's pages must then be [revisited](Copier::revisit).
    pub fn may_miss_zeroed_pages(&self) -> bool {
        self.is_vague.contains(&true)
    }

    /// Takes pages of the earlier copy, before the second step. Those that may have been zeroed unlisted join the pass.
    pub fn revisit(&mut self, pages: impl Iterator<Item = PageNo>) {
        let Some(pass) = &mut self.pass else { return };
        pass.ahead.extend(pages.filter(|&page| self.is_vague[slot_of(page, self.is_vague.len()) as usize]));
        pass.pages = pass.ahead.len() as usize;
    }

    /// A new one, for a cluster of so many nodes that has cells.
    pub fn through_cells(self, nodes: usize) -> Copier {
        Copier { window: self.window.through_cells(nodes), ..self }
    }

    /// The number of the present pass, from 0.
    pub fn pass(&self) -> u32 {
        self.passes_ended
    }

    /// The present pass's pages that are done, and those in all.
    pub fn progress(&self) -> (usize, usize) {
        self.pass.as_ref().map_or((0, 0), |pass| (pass.pages - pass.ahead.len() as usize, pass.pages))
    }

    /// Takes one round trip. After a failure, go on with a try that began later.
    pub async fn advance<P: Port>(&mut self, attempt: &mut Try<P>) -> Result<Copied, Failure> {
        self.advance_with(attempt, &mut []).await
    }

    /// As [`Copier::advance`], but shares the fetching with some read-only tries on other lanes. Each is new, or has helped only this `attempt`.
    pub async fn advance_with<P: Port>(
        &mut self,
        attempt: &mut Try<P>,
        helpers: &mut [&mut Try<P>],
    ) -> Result<Copied, Failure> {
        attempt.begin_call()?;
        self.step(attempt, helpers).await.map_err(|failure| attempt.fail(failure))
    }

    async fn step<P: Port>(
        &mut self,
        attempt: &mut Try<P>,
        helpers: &mut [&mut Try<P>],
    ) -> Result<Copied, Failure> {
        if attempt.mode() == Mode::Writing {
            return Err(Failure::Invalid("only a read-only section can copy the space"));
        }
        let period = Period { since: self.since, stamp: attempt.stamp(false).await? };
        let Some(pass) = &mut self.pass else {
            let ahead = self.list(attempt, period).await?;
            self.pass =
                Some(Pass { stamp: period.stamp, is_mixed: false, pages: ahead.len() as usize, ahead });
            return Ok(Copied::Some(Vec::new()));
        };
        pass.is_mixed |= period.stamp != pass.stamp;
        if !pass.ahead.is_empty() {
            let began = attempt.port.now();
            let is_in_order = self.stripe.is_some();
            let fetched =
                attempt.scan(helpers, &mut pass.ahead, period, self.window.bytes(), is_in_order).await;
            let used_bytes = fetched.as_ref().map_or(0, |&(_, used_bytes)| used_bytes);
            let took = attempt.port.now().saturating_sub(began);
            self.window.note_step(used_bytes, took, attempt.port.timeout());
            return fetched.map(|(changes, _)| Copied::Some(changes));
        }
        if !pass.is_mixed {
            return Ok(Copied::All);
        }
        (self.since, self.pass) = (pass.stamp, None);
        self.passes_ended += 1;
        Ok(Copied::Pass)
    }

    /// In order, every page that has changed in the period, and perhaps some others.
    async fn list<P: Port>(&mut self, attempt: &mut Try<P>, period: Period) -> Result<PageSet, Failure> {
        let (homes, slot_count) =
            (attempt.this.slot_map.serials.len() as HomeId, attempt.this.slot_map.slots.len());
        let (mut is_vague, mut changed) = (vec![None; slot_count], PageSet::new());
        let mut slots_of = vec![None; homes as usize];
        let is_wanted =
            |slot_or_run: u64| self.stripe.is_none_or(|it| slot_or_run % u64::from(homes) == it.into());
        let holders = (0..).zip(&attempt.this.slot_map.slots).filter(|&(slot, _)| is_wanted(slot));
        let asked = match self.stripe {
            Some(_) => BTreeSet::from_iter(holders.map(|(_, &home)| home)),
            None => BTreeSet::from_iter(0..homes),
        };
        let mut questions =
            Vec::from_iter(asked.into_iter().map(|home| Question::new(home, Query::List(period, 0))));
        while !questions.is_empty() {
            attempt.begin_call()?;
            for Question { home, answer, .. } in attempt.ask(std::mem::take(&mut questions)).await? {
                let Some(HomeReply::Listing { at, slots, vague, runs, next, .. }) = answer else {
                    return Err(GARBLED);
                };
                // A slot that has arrived meanwhile may have been missing from an earlier part.
                if at.time() != period.stamp || *slots_of[home as usize].get_or_insert(slots.clone()) != slots
                {
                    return Err(GARBLED);
                }
                for slot in slots {
                    *is_vague.get_mut(slot as usize).ok_or(GARBLED)?.get_or_insert(false) |=
                        vague.contains(&slot);
                }
                for (run, pages) in runs.into_iter().filter(|&(run, _)| is_wanted(run)) {
                    changed.extend(each_line(pages.into()).map(|nth| run * PAGES_PER_RUN + nth as u64));
                }
                questions.extend(next.map(|from| Question::new(home, Query::List(period, from))));
            }
        }
        // A slot that is in mid-move is in nobody's list.
        let is_vague = (0..).zip(is_vague).map(|(slot, it)| if is_wanted(slot) { it } else { Some(false) });
        self.is_vague = Option::from_iter(is_vague).ok_or(Failure::Conflict(None))?;
        if self.may_miss_zeroed_pages() {
            changed
                .extend(self.listed.iter().filter(|&page| self.is_vague[slot_of(page, slot_count) as usize]));
        }
        self.listed |= &changed;
        Ok(changed)
    }
}

impl<P: Port> Try<P> {
    /// Fetches the changes to some of the first pages side by side, and takes those pages off the list.
    ///
    /// Also returns how much of `round_bytes` that has used. A page counts as guessed even if it yields less: otherwise a full
    /// round of small changes would look like a link that carries little.
    async fn scan(
        &mut self,
        helpers: &mut [&mut Try<P>],
        ahead: &mut PageSet,
        period: Period,
        round_bytes: usize,
        is_in_order: bool,
    ) -> Result<(Vec<Changes>, usize), Failure> {
        let page_bytes =
            if period.since == Time::ZERO || is_in_order { PAGE_BYTES } else { GUESSED_CHANGE_BYTES };
        let count = (ahead.len() as usize).min(round_bytes.div_ceil(page_bytes));
        let mut by_home = BTreeMap::<HomeId, Vec<PageNo>>::new();
        for page in ahead.iter().take(count) {
            by_home.entry(self.this.slot_map.home_of(page)).or_default().push(page);
        }
        let parts = || {
            let homes = by_home.iter();
            homes.flat_map(|(&home, pages)| {
                pages.chunks(MAX_ANSWER_BYTES / page_bytes).map(move |it| (home, it))
            })
        };
        // A page that was left out would come after later ones.
        let share_bytes = if is_in_order { usize::MAX } else { 2 * round_bytes / parts().count() };
        let max_bytes = MAX_ANSWER_BYTES.min(share_bytes) as u32;
        let scan = |(home, pages): (HomeId, &[PageNo])| {
            Question::new(home, Query::Scan { period, pages: pages.to_vec(), max_bytes })
        };

        let (mut fetched, mut left_out) = (Vec::new(), Vec::new());
        for question in self.ask_with(helpers, parts().map(scan).collect()).await? {
            let (Query::Scan { pages, .. }, Some(HomeReply::Changes { at, masks, bytes, .. })) =
                (question.query, question.answer)
            else {
                return Err(GARBLED);
            };
            left_out
                .extend_from_slice(pages.get(masks.len()..).filter(|_| !masks.is_empty()).ok_or(GARBLED)?);
            let lines = pages.into_iter().zip(masks).map(|(page, mask)| Lines { page, mask });
            let lines: Vec<Lines> = lines.filter(|lines| lines.mask != 0).collect();
            let len_bytes: usize = lines.iter().map(|lines| lines.len_bytes()).sum();
            if len_bytes != bytes.len() || at.time() != period.stamp {
                return Err(GARBLED);
            }
            fetched.push(Changes { lines, bytes });
        }
        let fetched_bytes: usize = fetched.iter().map(|it| it.bytes.len()).sum();
        let used_bytes = fetched_bytes.max((count - left_out.len()) * page_bytes);
        ahead.remove_range(..ahead.select(count as u64).unwrap_or(PageNo::MAX));
        ahead.extend(left_out);
        Ok((fetched, used_bytes))
    }

    /// Deals the questions out to this try and its helpers. They only carry them: the stamp and the slot map are this try's.
    async fn ask_with(
        &mut self,
        helpers: &mut [&mut Try<P>],
        questions: Vec<Question>,
    ) -> Result<Vec<Question>, Failure> {
        let moment = self.moment().await?;
        let share = questions.len().div_ceil(1 + helpers.len());
        let mut questions = questions.into_iter();
        let mut asking = Vec::new();
        for attempt in std::iter::once(self).chain(helpers.iter_mut().map(|helper| &mut **helper)) {
            if attempt.this.stamp.is_none() {
                attempt.read_as_of(moment);
            }
            if questions.len() > 0 {
                attempt.begin_call()?;
                asking.push(attempt.ask(questions.by_ref().take(share).collect()));
            }
        }
        let answers: Result<Vec<_>, _> = join_all(asking).await.into_iter().collect();
        Ok(answers?.into_iter().flatten().collect())
    }
}
