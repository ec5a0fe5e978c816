//! Reading the whole of a sparse space in one read-only try, as a backup must. Nothing is kept or cached.

use bytes::Bytes;

use super::reading::{Data, GARBLED};
use super::{Mode, Try};
use crate::compute::port::{Failure, Port, Query, Question};
use crate::message::{HomeReply, When};
use crate::space::{Extent, PAGE_BYTES, PAGES_PER_RUN, PageNo, each_line};
use crate::time::Time;

impl<P: Port> Try<P> {
    /// In order, every page that is not all zero as this try sees it, and perhaps some that are.
    pub async fn list_pages(&mut self) -> Result<Vec<PageNo>, Failure> {
        self.begin_call()?;
        self.ask_for_lists().await.map_err(|failure| self.fail(failure))
    }

    /// Fetches all the pages side by side, and returns them in any order.
    pub async fn scan(&mut self, pages: &[PageNo]) -> Result<Vec<(PageNo, Bytes)>, Failure> {
        self.begin_call()?;
        self.ask_for_pages(pages).await.map_err(|failure| self.fail(failure))
    }

    async fn snapshot(&mut self) -> Result<Time, Failure> {
        match self.mode() {
            Mode::ReadOnly => self.stamp(false).await,
            Mode::Writing => Err(Failure::Invalid("only a read-only section can scan the space")),
        }
    }

    async fn ask_for_lists(&mut self) -> Result<Vec<PageNo>, Failure> {
        let stamp = self.snapshot().await?;
        let homes = 0..self.this.chart.serials.len() as u32;
        let (mut listed, mut all_runs) = (vec![false; self.this.chart.slots.len()], Vec::new());
        for question in self.ask(homes.map(|home| Question::new(home, Query::List(stamp))).collect()).await? {
            let Some(HomeReply::Listing { slots, runs, .. }) = question.answer else { return Err(GARBLED) };
            for slot in slots {
                *listed.get_mut(slot as usize).ok_or(GARBLED)? = true;
            }
            all_runs.extend(runs);
        }
        // A slot that is in mid-move is in nobody's list.
        if listed.contains(&false) {
            return Err(Failure::Conflict(None));
        }
        all_runs.sort_unstable();
        let pages =
            |(run, mask): (u64, u16)| each_line(mask.into()).map(move |nth| run * PAGES_PER_RUN + nth as u64);
        Ok(all_runs.into_iter().flat_map(pages).collect())
    }

    async fn ask_for_pages(&mut self, pages: &[PageNo]) -> Result<Vec<(PageNo, Bytes)>, Failure> {
        let stamp = self.snapshot().await?;
        let extents: Vec<Extent> = pages.iter().copied().map(Extent::whole).collect();
        let mut fetched = Vec::with_capacity(pages.len());
        for question in self.ask(self.reads_of(&extents, |_| When::Snapshot(stamp))).await? {
            let data = Data::of(question).filter(|data| (data.span.from..=data.span.until).contains(&stamp));
            let Data { read, mut bytes, .. } = data.ok_or(GARBLED)?;
            fetched.extend(read.extents.iter().map(|extent| (extent.page, bytes.split_to(PAGE_BYTES))));
        }
        Ok(fetched)
    }
}
