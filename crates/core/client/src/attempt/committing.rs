//! The end of a try: packing its ops by home for the coordinator or, if it wrote nothing and has no name, confirming its reads.

use std::ops::Range;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{Claim, MAX_TRY_BYTES};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{Extent, Lines, PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::time::Time;
use smallvec::SmallVec;

use super::reading::{MAX_FETCH_BYTES, covering};
use super::{OUT_OF_MEMORY, PAGE_RECORD_BYTES, State, TOO_LARGE, Try};
use crate::buffers::write_buffer::{Page, runs};
use crate::port::{self, Commit, Done, Failure, News, Note, Port, STAMP_LIFE, Shares, Task, Whose};

/// Of a commit's ops: as prepares, and as frames in a buffer that may double.
const COPIES_ON_THE_WAY: usize = 3;

/// What a try did at one home, in the order of packing.
enum Part<'a> {
    Zeroed(Range<PageNo>),
    /// With what was read of the page.
    Written(Lines, Page<'a>),
    OnlyRead(Lines),
}

impl<P: Port> Try<P> {
    /// Makes all of the try's writes visible and durable, or none. Only [`Failure::Unknown`] leaves open which, as does
    /// dropping the future. [`outcome`](crate::outcome) then tells.
    pub async fn commit(&mut self) -> Result<(), Failure> {
        self.begin_call()?;
        self.this.ran_through = true;
        let result = if self.shared.epoch() != Some(self.this.caller.epoch) {
            Err(Failure::Fenced)
        } else if self.this.writes.is_empty() && !self.may_be_asked_about() {
            self.confirm_reads(false).await
        } else {
            self.commit_writes().await
        };
        result.map_err(|failure| self.fail(failure))?;
        self.note_committed();
        Ok(())
    }

    /// Like [`Try::commit`], but never fails with [`Failure::Unknown`]: it asks the witness until that answers, whatever the timeout.
    pub async fn commit_and_settle(&mut self) -> Result<(), Failure> {
        let result = self.commit().await;
        let (Err(Failure::Unknown), Some(id)) = (result, self.this.id) else { return result };
        // An answer that comes after its question's deadline is dropped, so a short timeout could miss every one.
        let timeout = self.port.timeout().max(self.shared.timers.give_up * 2);
        let failure = loop {
            let deadline = self.port.now().saturating_add(timeout);
            match port::outcome_by(&mut self.port, id, Whose::Own, deadline).await {
                Ok(Outcome::Committed) => {
                    self.note_committed();
                    return Ok(());
                }
                Ok(Outcome::Aborted) => break Failure::Conflict(None),
                Ok(Outcome::Forgotten) => break Failure::Forgotten,
                Err(Failure::Unavailable(_)) if !self.shared.history.is_over() => {}
                // The history has ended, or the coordinator has.
                Err(_) => break Failure::Forgotten,
            }
        };
        self.this.state = State::Failed(failure);
        Err(failure)
    }

    /// Then its witness must decide, even if it has no writes: an update that changes no byte makes none.
    fn may_be_asked_about(&self) -> bool {
        self.this.is_named && !self.is_read_only
    }

    fn note_committed(&mut self) {
        self.count_commit(self.port.now().saturating_sub(self.began));
        self.this.state = State::Committed;
        // The witness does not keep the salt of a try without a name.
        self.this.salt.take_if(|_| !self.this.is_named);
        self.this.pinned.clear();
        self.end();
    }

    /// For a try that is open or invalid, and is to be dropped: succeeds if what it read is current, so that a decision
    /// which the program drew from that can be trusted. Otherwise the try has failed, and may be retried.
    pub async fn confirm_current(&mut self) -> Result<(), Failure> {
        if !matches!(self.this.state, State::Failed(Failure::Invalid(_))) {
            self.check()?;
        }
        self.begin_step();
        self.this.ran_through = true;
        let result = self.confirm_reads(true).await;
        result.map_err(|failure| {
            self.this.state = State::Open;
            self.fail(failure)
        })
    }

    async fn confirm_reads(&mut self, fresh: bool) -> Result<(), Failure> {
        if self.is_read_only || self.this.reads.read().next().is_none() {
            return Ok(());
        }
        // Its reads hold at its stamp already, or are pinned. But an old stamp does not show that its epoch has lasted.
        let is_old = self.port.now() >= self.this.began + STAMP_LIFE;
        if !fresh && !is_old && self.this.stamp.is_some() {
            return Ok(());
        }
        let stamp = self.stamp(fresh || is_old).await?;
        self.confirm_up_to(stamp).await
    }

    async fn commit_writes(&mut self) -> Result<(), Failure> {
        // A zero may be refused under any map but the newest, and a slow try's would never be that while slots move.
        if self.this.writes.zeroed().next().is_some() {
            self.this.slot_map = self.this.slot_map.as_of(Time::MAX, &self.shared.slot_map());
        }
        self.check_memory(
            (self.this.reads.page_count() + self.this.writes.page_count()) * PAGE_RECORD_BYTES,
        )?;
        let kept = self.lines_to_keep();
        // Nothing more will be read, and that memory is warm.
        self.this.reads.drop_pieces();
        let buffer = self.this.reads.lend_buffer();
        let (mut shares, ops) = self.pack(buffer)?;
        if ops.full_len_bytes() > MAX_TRY_BYTES {
            return Err(TOO_LARGE);
        }
        let ops = ops.into_packed();
        self.check_memory(COPIES_ON_THE_WAY * ops.len())?;
        if self.history.failed_tries > 0 && !self.history.schedule.is_rehearsing() {
            self.claim_blind_writes().await?;
        }
        let number = self.this.caller.number as usize;
        let id = self.this.id.unwrap_or_else(|| self.draw_id(shares[number % shares.len()].0));
        if shares.iter().all(|&(home, _)| home != id.witness) {
            shares.push((id.witness, 0));
        }
        self.stand_aside_in_outage(shares.iter().map(|&(home, _)| home));
        let read_at = self.this.reads.read().next().map(|_| self.read_at());
        // This is how things stand if the program drops the future that awaits the answer.
        self.this.state = State::Failed(Failure::Unknown);
        self.this.round_trips += 1;
        let result = self
            .call(Task::Commit(
                self.this.caller,
                Commit {
                    id,
                    salt: self.this.salt.expect("it is drawn with the id"),
                    is_named: self.this.is_named,
                    began: self.this.began,
                    read_at,
                    shares,
                    ops,
                    map_version: self.this.slot_map.map_version,
                    batch: Box::default(),
                    kept: kept.lines(),
                },
            ))
            .await;
        self.port.tell(Note(News::Received(id)));
        // The coordinator ends a try that it has begun to commit, but not one that timed out in the queue for that.
        (self.this.state, self.this.known) =
            (State::Open, matches!(result, Err(Failure::Overloaded | Failure::Conflict(None))));
        // Otherwise somebody else settled it, at a time that is not known here.
        if let Done::Committed(time, mut buffer) = result? {
            self.update_cache(&kept, time);
            buffer.clear();
            self.this.reads.hold_gathered(buffer, 0);
        }
        Ok(())
    }

    fn pack(&self, mut buffer: Vec<u8>) -> Result<(Shares, OpsBuilder), Failure> {
        let (slot_map, reads, writes) = (&self.this.slot_map, &self.this.reads, &self.this.writes);
        let mut parts = SmallVec::<[(HomeId, Part); 24]>::new();
        for pages in writes.zeroed() {
            let runs =
                (pages.start / PAGES_PER_RUN..pages.end.div_ceil(PAGES_PER_RUN)).take(slot_map.slots.len());
            let mut homes: Vec<HomeId> = runs.map(|run| slot_map.home_of(run * PAGES_PER_RUN)).collect();
            homes.sort_unstable();
            homes.dedup();
            parts.extend(homes.into_iter().map(|home| (home, Part::Zeroed(pages.clone()))));
        }
        let mut read_and_written = 0;
        for (number, page) in writes.pages() {
            let read = Lines { page: number, mask: reads.read_lines(number) };
            read_and_written += usize::from(read.mask != 0);
            parts.push((slot_map.home_of(number), Part::Written(read, page)));
        }
        if read_and_written < reads.page_count() {
            let only_read = reads.read().filter(|lines| writes.page(lines.page).is_none());
            parts.extend(only_read.map(|lines| (slot_map.home_of(lines.page), Part::OnlyRead(lines))));
        }
        let mut by_home = SmallVec::<[_; 24]>::from_iter(&parts);
        by_home.sort_by_key(|&&(home, _)| home);

        let size =
            |(_, part): &(_, Part)| if let Part::Written(_, page) = part { page.packed_bytes() } else { 20 };
        buffer
            .try_reserve(parts.iter().map(size).sum::<usize>().min(MAX_TRY_BYTES))
            .map_err(|_| OUT_OF_MEMORY)?;
        let (mut shares, mut ops) = (Shares::new(), OpsBuilder::within(buffer));
        for share in by_home.chunk_by(|a, b| a.0 == b.0) {
            let start = ops.len_bytes();
            for (_, part) in share {
                match *part {
                    Part::Zeroed(Range { start, end }) => {
                        ops.push(Op::Zero { first: start, count: end - start })
                    }
                    Part::Written(read, page) => page.pack(read.page, read.mask, &mut ops),
                    Part::OnlyRead(lines) => ops.push(Op::Read(lines)),
                }
            }
            shares.push((share[0].0, (ops.len_bytes() - start) as u32));
        }
        Ok((shares, ops))
    }

    /// Only a read can claim, so a retry that writes without reading reads just for that, and ignores the bytes.
    async fn claim_blind_writes(&mut self) -> Result<(), Failure> {
        let blind = self.history.blind_claims(&self.this.reads, &self.this.writes);
        let each_run = |Lines { page, mask }| {
            runs(mask).map(move |run| covering(Lines { page, mask: 1 << run.start | 1 << (run.end - 1) }))
        };
        let extents: Vec<Extent> = blind.into_iter().flat_map(each_run).collect();
        for extents in extents.chunks(MAX_FETCH_BYTES / PAGE_BYTES) {
            let questions = self.reads_of(extents, |_| self.latest(Claim::Exclusive), Vec::new());
            self.ask(questions).await?;
        }
        Ok(())
    }
}
