//! A witness's duties: to tell anyone what became of a try, and never to change the answer.
//!
//! A program that loses its connection in mid-commit knows only the try's id. The id names one participant, the witness, which keeps
//! the outcome. "Committed" is easy to stand by. "Aborted" is not, for the prepare may still be on its way. So the witness first logs
//! that the id is closed, answers when that is applied, and refuses the id from the moment of the question.

use std::collections::BTreeMap;

use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::Evidence;
use holdfast_wire::ids::{Epoch, HomeId, TryId, TryKey};
use holdfast_wire::message::{Decision, HomeReply, Prepare};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::acks::UnloggedAcks;
use super::reply;
use super::tries::Tries;
use super::unapplied::Unapplied;
use crate::home::claims::Waiter;
use crate::home::command::{Command, Yes};
use crate::home::state::State;
use crate::host::Host;
use crate::stamps::StampQueue;

const MAX_STRANGERS: usize = 1024;

const MAX_ASKERS_OF_ONE_TRY: usize = 16;

pub(super) struct Witness {
    home: HomeId,
    /// The tries that this home witnesses, by id, from their yes until their decision is applied. One try has an id at a time.
    witnessed: FxHashMap<(Epoch, u64), TryKey>,
    /// Who asked for the outcome of which id, while the answer is on its way through the log. No such id gets a yes.
    askers: BTreeMap<(Epoch, u64), Vec<Waiter>>,
    /// No commit here has a later time. Outcomes are kept without their times, so this goes with each in its place.
    latest_commit: Time,
    /// Questions about epochs that this leader has not heard of. Closing an invented id would leave a record that never ages,
    /// so each waits for a view that is newer than itself. An epoch that this view still lacks had not begun.
    pub strangers: StampQueue<(Waiter, TryId), MAX_STRANGERS>,
    pub acks: UnloggedAcks,
}

impl Witness {
    /// `stamp` was asked for after this leader was elected.
    pub fn new(home: HomeId, stamp: Time) -> Witness {
        Witness {
            home,
            witnessed: FxHashMap::default(),
            askers: BTreeMap::new(),
            latest_commit: stamp,
            strangers: StampQueue::default(),
            acks: UnloggedAcks::default(),
        }
    }

    pub fn latest_commit(&self) -> Time {
        self.latest_commit
    }

    /// Call before anybody is told of it.
    pub fn note_commit(&mut self, time: Time) {
        self.latest_commit = self.latest_commit.max(time);
    }

    /// Whether the prepare's id is witnessed here, and is closed or in use.
    pub fn refuses(&self, prepare: &Prepare, state: &State) -> bool {
        let Some(witness) = prepare.witness else { return false };
        let id = (prepare.key.epoch, witness.serial);
        let is_closed = self.askers.contains_key(&id) || state.books.outcome(id.0, id.1).is_some();
        // A copy of the program may have sent another try under the same id.
        let is_taken = self.witnessed.contains_key(&id);
        (is_taken && !planted(Bug::CopiesShareIds)) || (is_closed && !planted(Bug::WitnessAcceptsClosedId))
    }

    /// Whether somebody waits for the log to have an outcome.
    pub fn is_asked(&self) -> bool {
        !self.askers.is_empty()
    }

    /// An earlier leader gave this yes.
    pub fn inherit(&mut self, yes: &Yes) {
        self.witnessed.extend(yes.witness.map(|witness| ((yes.key.epoch, witness.serial), yes.key)));
    }

    pub fn note_yes(&mut self, yes: &Yes) {
        let Some(witness) = yes.witness else { return };
        let other = self.witnessed.insert((yes.key.epoch, witness.serial), yes.key);
        assert!(other.is_none() || planted(Bug::CopiesShareIds), "two tries are prepared under one id");
    }

    /// The log has the try's decision, which is about to be applied.
    pub fn note_decision(
        &mut self,
        key: TryKey,
        decision: Decision,
        log: &mut Unapplied,
        state: &State,
        cx: &mut Host,
    ) {
        if let Some(witness) = state.prepared.get(&key).and_then(|prepared| prepared.yes.witness) {
            let epoch = key.epoch;
            let serial = witness.serial;
            self.witnessed.remove(&(epoch, serial));
            if decision != Decision::Abort {
                self.answer_askers(epoch, serial, Some(Outcome::Committed), evidence_of(key, state), cx);
            } else if planted(Bug::AbortLeavesIdOpen) {
                self.answer_askers(epoch, serial, Some(Outcome::Aborted), Evidence::default(), cx);
            } else if self.askers.contains_key(&(epoch, serial)) {
                log.push(Command::Close { epoch, serial });
            }
        }
    }

    /// A [`Command::Close`] is applied.
    pub fn note_closed(&mut self, epoch: Epoch, serial: u64, state: &State, cx: &mut Host) {
        let books = &state.books;
        self.answer_askers(
            epoch,
            serial,
            books.outcome(epoch, serial),
            books.ledgers.evidence(epoch, serial),
            cx,
        );
    }

    /// The epoch of each witnessed try whose decision is not applied.
    pub fn undecided(&self) -> impl ExactSizeIterator<Item = Epoch> {
        self.witnessed.keys().map(|&(epoch, _)| epoch)
    }

    /// Answers now, or when the log allows. Returns a try that has to be settled first.
    #[must_use]
    pub fn handle_ask_outcome(
        &mut self,
        asker: Waiter,
        id: TryId,
        tries: &Tries,
        log: &mut Unapplied,
        state: &State,
        cx: &mut Host,
    ) -> Option<TryKey> {
        let TryId { epoch, serial, witness } = id;
        if witness != self.home {
            return None;
        }
        let key = self.witnessed.get(&(epoch, serial));
        // An abort is told only once the id is closed, or a copy of the program could still commit under it.
        let has_committed = |key: &&TryKey| matches!(state.decision_of(**key), Some(Decision::Commit(_)));
        let books = &state.books;
        let answer = match key.filter(has_committed) {
            Some(&key) => Some((Outcome::Committed, evidence_of(key, state))),
            None => {
                books.outcome(epoch, serial).map(|outcome| (outcome, books.ledgers.evidence(epoch, serial)))
            }
        };
        let open =
            key.and_then(|&key| tries.get(key).map(|open| (key, open.settling.is_none() && !open.decided)));
        if let (None, Some((outcome, evidence))) = (open, answer) {
            reply(self.home, asker.0, HomeReply::Outcome(asker.1, outcome, evidence, self.latest_commit), cx);
            return None;
        }
        if open.is_none() && epoch >= cx.view.next_epoch {
            self.strangers.push((asker, id));
            return None;
        }
        let askers = self.askers.entry((epoch, serial)).or_default();
        let is_first = askers.is_empty();
        if !askers.contains(&asker) && askers.len() < MAX_ASKERS_OF_ONE_TRY {
            askers.push(asker);
        }
        match open {
            Some((key, true)) => return Some(key),
            None if is_first => log.push(Command::Close { epoch, serial }),
            _ => {}
        }
        None
    }

    fn answer_askers(
        &mut self,
        epoch: Epoch,
        serial: u64,
        outcome: Option<Outcome>,
        evidence: Evidence,
        cx: &mut Host,
    ) {
        let Some(outcome) = outcome else { return };
        for (peer, request) in self.askers.remove(&(epoch, serial)).unwrap_or_default() {
            reply(self.home, peer, HomeReply::Outcome(request, outcome, evidence, self.latest_commit), cx);
        }
    }
}

/// Of a try that is still prepared.
fn evidence_of(key: TryKey, state: &State) -> Evidence {
    let witness = state.prepared.get(&key).and_then(|prepared| prepared.yes.witness);
    Evidence { tag: Some(key.tag), salt: witness.map(|witness| witness.salt) }
}
