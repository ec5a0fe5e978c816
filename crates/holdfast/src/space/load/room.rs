//! What a section does that finds no room, while loads that are not published may hold it.
//!
//! Nobody is told `NoSpace` before the loads that are over have been swept. Among live loads that cannot all fit, the oldest waits and
//! keeps what it has. Any other gives its memory back, waits for its elders, and loses its try. Each such wait has one deadline, within
//! the timeout. A load gives up once its rivals have stood still for some of those waits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use holdfast_wire::message::MAX_ECHO_AGE;

use super::record::{self, Rank, Rival};
use super::sweeper;
use crate::{AsyncSection, Error, Result};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A rival that computes cannot be told from one that is left open. It gets so many waits if it holds more than this load did, and else one.
const WAITS_FOR_LARGER_RIVALS: u32 = 5;
/// Loads that can never fit would otherwise give way to each other for ever.
const ROUNDS_OF_YOUNGER_RIVALS: u32 = 3;
/// After a fence, until every process has heard of it.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);

/// What a section remembers of its lack of room, through all its tries.
#[derive(Default)]
pub(crate) struct Shortages {
    /// The tries of younger loads to which it would give way, and how often it has drawn them up.
    rivals: BTreeSet<u64>,
    rounds: u32,
    /// How often it has started again only because rivals had been in its way a moment before.
    fresh_starts: u32,
    /// In a row.
    vain_waits: u32,
    /// When it first found the space or a home full.
    refused_at: Option<Instant>,
    /// Some try has rebuilt nodes of an ordered map after a removal, which needs no blocks but may need pages.
    has_reshaped: bool,
    /// A full home has refused such a try, so the next only takes its entries out.
    keeps_shapes: bool,
}

impl Shortages {
    /// Whether a removal may rebuild the nodes around it. It is then taken to do so.
    pub(crate) fn may_reshape(&mut self) -> bool {
        self.has_reshaped = true;
        !self.keeps_shapes
    }

    fn take_fresh_start(&mut self) -> bool {
        self.fresh_starts += 1;
        self.fresh_starts <= ROUNDS_OF_YOUNGER_RIVALS
    }

    fn meet(&mut self, rivals: &[Rival]) {
        if self.rounds < ROUNDS_OF_YOUNGER_RIVALS
            && rivals.iter().any(|rival| !self.rivals.contains(&rival.id))
        {
            self.rivals = rivals.iter().map(|rival| rival.id).collect();
            self.rounds += 1;
        }
    }
}

/// One step's lack of room.
#[derive(Default)]
pub(super) struct Shortage {
    deadline: Option<Instant>,
    has_met_rivals: bool,
}

impl AsyncSection {
    fn wait_for_room_ends(&self, longest: Duration) -> Instant {
        Instant::now() + longest.min(self.space().timeout() / 4 * 3)
    }

    async fn pause(&mut self) -> Result<()> {
        self.attempt.pause(LOOK_EVERY).await.map_err(|failure| self.space().describe(failure))
    }

    /// Call when a step of a load has found no room. Returns whether to make it again. A load that gives way fails with a conflict.
    pub(super) async fn make_room(&mut self, shortage: &mut Shortage) -> Result<bool> {
        let others = self.others();
        sweeper::sweep(&others).await?;
        let rivals = record::rivals(&others, self.loading().rank).await?;
        shortage.has_met_rivals |= !rivals.is_empty();
        // Somebody else may have swept since the step was refused.
        let Some(deadline) = shortage.deadline else {
            self.shortages.meet(&rivals);
            shortage.deadline = Some(self.wait_for_room_ends(LONGEST_WAIT));
            return Ok(true);
        };
        // A rival may have published what this load is building.
        self.catch_up().await?;
        let rank = self.loading().rank;
        let elders = Vec::from_iter(rivals.iter().copied().filter(|rival| rival.rank < rank));
        if !elders.is_empty() {
            return self.give_way(&elders, deadline).await;
        }
        // The homes take a moment to drop what was freed.
        let may_get_room = shortage.has_met_rivals
            || !self.shortages.rivals.is_empty()
            || others.space.0.sweeper.has_just_freed();
        if may_get_room && Instant::now() < deadline {
            return self.pause().await.map(|()| true);
        }
        let known =
            Vec::from_iter(rivals.into_iter().filter(|rival| self.shortages.rivals.contains(&rival.id)));
        // They may have let go only just now.
        if known.is_empty() && shortage.has_met_rivals && self.shortages.take_fresh_start() {
            self.step_back(&[], deadline).await?;
            return Err(Error::Conflict(None));
        }
        self.give_way(&known, deadline).await
    }

    async fn give_way(&mut self, rivals: &[Rival], deadline: Instant) -> Result<bool> {
        let load = self.loading();
        let are_larger = rivals.iter().map(|rival| rival.bytes).sum::<u64>() >= load.reserved_bytes;
        let last_seen = std::mem::replace(&mut load.last_rivals, rivals.to_vec());
        self.shortages.vain_waits = if last_seen == rivals { self.shortages.vain_waits + 1 } else { 0 };
        if rivals.is_empty()
            || self.shortages.vain_waits >= if are_larger { WAITS_FOR_LARGER_RIVALS } else { 1 }
        {
            return Ok(false);
        }
        self.step_back(rivals, deadline).await?;
        Err(Error::Conflict(None))
    }

    /// Frees the load's memory, and waits until these rivals are gone.
    async fn step_back(&mut self, rivals: &[Rival], deadline: Instant) -> Result<()> {
        let others = self.others();
        let rank = self.loading().rank;
        self.loading().ticket = None;
        sweeper::sweep(&others).await?;
        let is_awaited = |found: &Rival| rivals.iter().any(|rival| rival.rank == found.rank);
        while Instant::now() < deadline && record::rivals(&others, rank).await?.iter().any(is_awaited) {
            self.pause().await?;
        }
        // The homes take a moment to drop what was freed.
        self.pause().await
    }

    /// Call before any other try is told that there is no room. Returns whether a load may have held it, and has let it go.
    pub(crate) fn reclaim_room(&mut self) -> BoxFuture<'_, bool> {
        // If the records cannot be read, the lack of room stands.
        Box::pin(async move {
            // Loads that keep failing would always seem to be making room.
            if self.shortages.refused_at.get_or_insert_with(Instant::now).elapsed() >= LONGEST_WAIT {
                return false;
            }
            !self.is_librarys && self.in_executor.is_none() && self.sweep_and_await_fences().await == Ok(true)
        })
    }

    async fn sweep_and_await_fences(&mut self) -> Result<bool> {
        let others = self.others();
        let attachment = &others.space.0;
        let fence_time = Duration::from_millis(attachment.layout.timing.fence_ms);
        let deadline = self.wait_for_room_ends(fence_time + TIME_TO_HEAR);
        // By then no stamp spares a process that is dead now.
        let missed_by = Instant::now() + fence_time.saturating_sub(MAX_ECHO_AGE).max(fence_time / 3);
        let mut has_waited = false;
        while sweeper::may_have_records(&others).await? {
            let would_be_missed = Instant::now() >= missed_by;
            let rivals = record::rivals(&others, Rank::NONE).await?;
            // Another process's load may have died, and not be fenced yet.
            let has_lived = |epoch| {
                attachment.lane_with(epoch).is_some()
                    || would_be_missed && others.lane.shared.is_spared(epoch)
            };
            let may_be_dead = !rivals.iter().all(|rival| has_lived(rival.epoch));
            // Only now, so that a load whose fence has just come is either a rival or swept.
            sweeper::sweep(&others).await?;
            if attachment.sweeper.has_just_freed() || !may_be_dead || self.shortages.vain_waits > 0 {
                break;
            }
            if Instant::now() >= deadline {
                self.shortages.vain_waits += 1;
                return Ok(false);
            }
            self.pause().await?;
            has_waited = true;
        }
        Ok(has_waited || attachment.sweeper.has_just_freed())
    }

    /// A commit has found a home full. Returns what the try has failed with.
    pub(crate) fn explain_full_home(&mut self, error: Error) -> BoxFuture<'_, Error> {
        Box::pin(async move {
            let may_have_room = match self.load.as_ref().map(|load| load.rank) {
                // Rivals may have taken the last of the room after its chunks were saved.
                Some(rank) => {
                    let rivals = record::rivals(&self.others(), rank).await.unwrap_or_default();
                    let has_met_rivals = !rivals.is_empty() || !self.shortages.rivals.is_empty();
                    let deadline = self.wait_for_room_ends(LONGEST_WAIT);
                    has_met_rivals
                        && self.shortages.take_fresh_start()
                        && self.step_back(&rivals, deadline).await.is_ok()
                }
                None if self.shortages.has_reshaped && !self.shortages.keeps_shapes => {
                    self.shortages.keeps_shapes = true;
                    true
                }
                // The homes take a moment to drop what was freed.
                None => self.reclaim_room().await && self.pause().await.is_ok(),
            };
            if may_have_room { self.error.insert(Error::Conflict(None)).clone() } else { error }
        })
    }
}
