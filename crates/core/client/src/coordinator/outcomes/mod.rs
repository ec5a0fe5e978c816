//! After the commit: what this process knows of its tries' outcomes, and what it lets the witnesses forget.
//!
//! A program whose commit ended as unknown is *in doubt*, and may ask the witness later. That gives it exactly-once
//! semantics, provided that two things hold:
//!
//! - The witness still has the answer. So a try is [acknowledged](acks) only once the program is not in doubt about it. A
//!   program that drops the future of a commit is in doubt too, however that commit ends.
//! - The answer is about the program's own try, and not about one that a [copy](holdfast_wire::copies) of the process made
//!   under the same id. So the process keeps [records](losses) of its own, and "committed" is checked against them.

mod acks;
mod losses;

use std::sync::Arc;

use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::{Evidence, named_outcome, own_outcome};
use holdfast_wire::ids::{Epoch, Tag, TryId};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use self::acks::Accounts;
use self::losses::{Drawn, Losses, Successes};
use super::clock::Clock;
use super::commits::Ended;
use super::router::Router;
use crate::Shared;
use crate::port::{Failure, Whose};

pub struct Outcomes {
    accounts: Accounts,
    /// The commits whose results have not reached their tries. None of them is acknowledged.
    unreceived: FxHashMap<TryId, Unreceived>,
    /// The tags of the tries that are in doubt, or whose ids a copy of this program has committed under. None of them is acknowledged.
    doubted: FxHashMap<TryId, Tag>,
    drawn: Drawn,
    successes: Successes,
    losses: Losses,
    most_record_bytes: usize,
    /// When the root last answered a beat, by the time spent awake. The epoch may have been fenced since, unknown to the witnesses
    /// too, and the tries of its last two minutes must then be kept for a day. So those minutes count only up to here.
    root_heard_at: Now,
    shared: Arc<Shared>,
}

/// What is put off until a try has its result. A loss or a success waits with the acknowledgement, to outlast it.
#[derive(Clone, Copy, Default)]
struct Unreceived {
    is_lost: bool,
    has_committed: bool,
    is_acknowledged: bool,
}

/// How far the coordinator has got with the try that has some id.
pub enum Progress {
    /// Open, or waiting to be sent.
    Unsent,
    /// Its prepares are out, with this tag.
    Sent(Tag),
    /// Neither: it has ended, or the coordinator has not heard of it.
    Unknown,
}

impl Outcomes {
    pub fn new(most_record_bytes: usize, shared: Arc<Shared>) -> Outcomes {
        Outcomes {
            accounts: Accounts::default(),
            unreceived: FxHashMap::default(),
            doubted: FxHashMap::default(),
            drawn: Drawn::default(),
            successes: Successes::default(),
            losses: Losses::default(),
            most_record_bytes,
            root_heard_at: Now::ZERO,
            shared,
        }
    }

    pub fn begin_epoch(&mut self, epoch: Epoch, clock: &Clock) {
        self.drawn.begin_epoch(epoch, self.shared.slot_map().serials.clone(), clock.awake());
    }

    /// None of the records may be dropped before its time. So the only way to bound them is to make no more.
    pub fn is_full(&self) -> bool {
        self.successes.memory_bytes() + self.losses.memory_bytes() > self.most_record_bytes
    }

    pub fn hear_root(&mut self, clock: &Clock) {
        self.root_heard_at = clock.awake();
    }

    /// The program has asked to commit the try.
    #[inline]
    pub fn await_receipt(&mut self, id: TryId) {
        self.unreceived.insert(id, Unreceived::default());
    }

    /// The try's prepares are about to be sent.
    pub fn expect(&mut self, id: TryId, live: Option<Epoch>) {
        self.accounts.expect_outcome(id, live);
    }

    /// Notes how a commit has ended, and acknowledges it unless that leaves a doubt.
    pub fn record<T>(&mut self, ended: &Ended<T>, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        match ended.result {
            Ok(_) => self.note_success(ended.id, clock),
            Err(Failure::Unknown) => {
                assert!(ended.doubt.is_some(), "a witness would forget an unknown outcome")
            }
            Err(_) => self.note_loss(ended.id, clock),
        }
        if let Some(tag) = ended.doubt {
            self.doubted.insert(ended.id, tag);
        }
        if !self.doubted.contains_key(&ended.id) || planted(Bug::DoubtAcknowledged) {
            self.acknowledge(ended.id, live, clock, router);
        }
    }

    /// The try has ended without a commit.
    pub fn record_loss(&mut self, id: TryId, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        self.note_loss(id, clock);
        self.acknowledge(id, live, clock, router);
    }

    /// The try has the result of its commit. Under a light load the program may be about to exit, so the witness is told at once.
    pub fn note_received(
        &mut self,
        id: TryId,
        is_light: bool,
        live: Option<Epoch>,
        clock: &Clock,
        router: &mut Router,
    ) {
        let Some(unreceived) = self.unreceived.remove(&id) else { return };
        if unreceived.is_lost {
            self.losses.insert(id, clock.awake());
        }
        if unreceived.has_committed {
            self.successes.insert(id, clock.awake());
        }
        if unreceived.is_acknowledged {
            self.accounts.acknowledge(id, live, clock, router);
            if is_light {
                self.flush(live, clock, router);
            }
        }
    }

    /// The program has asked about the try. If it was in doubt, it may have taken the name after the witness was told that it had not.
    pub fn note_asked(&mut self, id: TryId, live: Option<Epoch>) {
        if self.doubted.contains_key(&id) || self.unreceived.contains_key(&id) {
            self.accounts.note_doubted(id, live);
        }
    }

    /// The program has learnt this try's outcome, or can never ask.
    pub fn end_doubt(
        &mut self,
        id: TryId,
        is_light: bool,
        live: Option<Epoch>,
        clock: &Clock,
        router: &mut Router,
    ) {
        self.note_received(id, is_light, live, clock, router);
        if self.doubted.remove(&id).is_some() {
            self.acknowledge(id, live, clock, router);
            self.flush(live, clock, router);
        }
    }

    /// In this timeline the epoch is another program's, whose outcomes must not be acknowledged.
    pub fn disown(&mut self, epoch: Epoch) {
        self.accounts.close(epoch);
    }

    /// Sends the acknowledgements that were waiting for more to join them.
    pub fn flush(&mut self, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        self.accounts.flush(live, clock, router);
    }

    /// Lets the witnesses forget old tries, and later forgets them too.
    pub fn expire(&mut self, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        if !self.accounts.mark_if_due(live, self.root_heard_at, clock, router) {
            return;
        }
        self.successes.expire(live, self.root_heard_at, clock.awake());
        self.losses.expire(live, self.root_heard_at, clock.awake());
        self.drawn.expire(live, clock.awake());
    }

    /// Takes in a witness's answer to the program's question. Returns what to tell the program, and whether that ends its doubt.
    pub fn handle_answer(
        &mut self,
        id: TryId,
        whose: Whose,
        told: Outcome,
        evidence: Evidence,
        progress: impl FnOnce() -> Progress,
        clock: &Clock,
    ) -> (Outcome, bool) {
        let here = self.outcome_here(id, told, evidence.tag, progress);
        let outcome = match whose {
            Whose::Own => here,
            Whose::Named(None) => told,
            Whose::Named(Some(salt)) => match named_outcome(told, evidence, salt) {
                // The name is the other copy's, or was taken before the two parted and stands for both their tries.
                Outcome::Committed if here != Outcome::Committed => Outcome::Forgotten,
                outcome => outcome,
            },
        };
        let is_own = self.may_be_own(id);
        if is_own && here == Outcome::Committed {
            // The tag goes when the doubt ends, and the program may ask again.
            self.note_success(id, clock);
        }
        // If a copy of the program has used the id, later answers must be put right as well. "Forgotten" does not rule
        // that out, and may have overtaken the answer to an earlier question. And an answer about an id that is yet to
        // be drawn says nothing of the try that will have it.
        let ends_doubt = is_own && here == told && outcome == told && told != Outcome::Forgotten;
        (outcome, ends_doubt)
    }

    /// What a witness's answer about an id means here. If this process has a try with that id, the program asks about that
    /// one, and not about a [copy](holdfast_wire::copies)'s. So "committed" needs evidence: that try's success, or its tag.
    pub fn outcome_here(
        &self,
        id: TryId,
        answer: Outcome,
        tag: Option<Tag>,
        progress: impl FnOnce() -> Progress,
    ) -> Outcome {
        if answer != Outcome::Committed || !self.may_be_own(id) {
            return answer;
        }
        let unreceived = self.unreceived.get(&id);
        if self.losses.contains(id) || unreceived.is_some_and(|it| it.is_lost) {
            return Outcome::Aborted;
        }
        if self.successes.contains(id) || unreceived.is_some_and(|it| it.has_committed) {
            return Outcome::Committed;
        }
        if let Some(&own) = self.doubted.get(&id) {
            return own_outcome(answer, tag, own);
        }
        match progress() {
            Progress::Sent(own) => own_outcome(answer, tag, own),
            // The witness refuses a second try under the id.
            Progress::Unsent => Outcome::Aborted,
            Progress::Unknown => Outcome::Forgotten,
        }
    }

    /// Whether a try of this process has or had the id, or it is too old to tell.
    fn may_be_own(&self, id: TryId) -> bool {
        self.shared.has_had_epoch(id.epoch) && self.drawn.may_contain(id)
    }

    /// The try has ended, and the program is not in doubt about how, or will not be once it has the result.
    fn acknowledge(&mut self, id: TryId, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        match self.unreceived.get_mut(&id) {
            Some(unreceived) => unreceived.is_acknowledged = true,
            None => self.accounts.acknowledge(id, live, clock, router),
        }
    }

    fn note_loss(&mut self, id: TryId, clock: &Clock) {
        match self.unreceived.get_mut(&id) {
            Some(unreceived) => unreceived.is_lost = true,
            None => self.losses.insert(id, clock.awake()),
        }
    }

    fn note_success(&mut self, id: TryId, clock: &Clock) {
        match self.unreceived.get_mut(&id) {
            Some(unreceived) => unreceived.has_committed = true,
            None => self.successes.insert(id, clock.awake()),
        }
    }
}

#[cfg(test)]
impl Outcomes {
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.unreceived.is_empty() && self.doubted.is_empty()
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubted.is_empty()
    }

    pub fn lose_track_of_doubts(&mut self) {
        self.doubted.clear();
    }
}
