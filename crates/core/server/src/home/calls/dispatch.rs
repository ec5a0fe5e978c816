//! Handing the waiting calls to executors, and finding a process to be one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_wire::channel::HEARTBEAT;
use holdfast_wire::ids::Epoch;
use holdfast_wire::message::{Event, POLL_INTERVAL, ProcedureId, SessionId, ToCaller};
use holdfast_wire::time::Now;

use super::{Callers, Calls, Key, Waiting, key_of, weight};

/// Keeps a session's messages small. It is room for all of 30,000 small calls, or 2,000 of 4 KiB.
const MAX_BYTES_PER_SESSION: usize = 8 << 20;
/// How long an executor may take to open its session: one that has just been started, or one that must find a new leader.
/// Nobody else is asked to volunteer meanwhile, since a second executor would have to warm up.
const TIME_TO_OPEN: Duration = HEARTBEAT.saturating_mul(4);

pub struct Dispatch {
    backlogs: BTreeMap<ProcedureId, Backlog>,
    /// The weight of the calls that each session has been handed. None is zero.
    handed_bytes: BTreeMap<SessionId, usize>,
    /// The one session that may have calls of each procedure.
    chosen: BTreeMap<ProcedureId, SessionId>,
    /// For each procedure whose executor is cut off, the last caller that was asked to relieve it, and when.
    asked_for_relief: BTreeMap<ProcedureId, (Epoch, Now)>,
    leader_since: Now,
}

/// One procedure's calls that no executor has.
#[derive(Default)]
struct Backlog {
    /// Some may have ended or been handed out since, and are passed over.
    keys: VecDeque<Key>,
    /// Some have come back from an executor, and belong at the front.
    is_unsorted: bool,
    /// The last caller that was asked to volunteer, and when.
    asked: Option<(Epoch, Now)>,
    /// The call for which it was asked. A caller that cannot volunteer withdraws that.
    asked_for: Option<Key>,
}

impl Dispatch {
    pub fn new(now: Now) -> Dispatch {
        Dispatch {
            backlogs: BTreeMap::new(),
            handed_bytes: BTreeMap::new(),
            chosen: BTreeMap::new(),
            asked_for_relief: BTreeMap::new(),
            leader_since: now,
        }
    }

    pub(super) fn enqueue(&mut self, procedure: ProcedureId, key: Key) {
        self.backlogs.entry(procedure).or_default().keys.push_back(key);
    }

    /// The call is to be handed out anew.
    pub(super) fn requeue(&mut self, waiting: &mut Waiting) {
        self.take_back(waiting);
        waiting.handed_to = None;
        let backlog = self.backlogs.entry(waiting.call.procedure).or_default();
        backlog.keys.push_back(key_of(waiting.call.id));
        backlog.is_unsorted = true;
    }

    /// Gives the call's session room for another.
    pub(super) fn take_back(&mut self, waiting: &Waiting) {
        let Some(session) = waiting.handed_to else { return };
        let bytes = self.handed_bytes.get_mut(&session).expect("a call that is handed out is counted");
        *bytes -= weight(&waiting.call);
        if *bytes == 0 {
            self.handed_bytes.remove(&session);
        }
    }
}

impl Calls {
    /// Call in every round. `choose` names the session that a procedure's calls go to.
    #[inline]
    pub fn hand_out(&mut self, choose: impl Fn(ProcedureId) -> Option<SessionId>, now: Now) {
        let Dispatch { chosen, handed_bytes, .. } = &mut self.dispatch;
        chosen.retain(|_, session| handed_bytes.contains_key(session));
        let superseded = chosen.iter().filter(|&(&procedure, &session)| choose(procedure) != Some(session));
        for (procedure, session) in
            Vec::from_iter(superseded.map(|(&procedure, &session)| (procedure, session)))
        {
            self.take_calls_from(session, procedure);
        }
        if self.dispatch.backlogs.is_empty() {
            return;
        }
        let mut backlogs = std::mem::take(&mut self.dispatch.backlogs);
        backlogs.retain(|&procedure, backlog| {
            match choose(procedure) {
                Some(session) => self.drain(procedure, backlog, session),
                None => self.seek_volunteer(procedure, backlog, now),
            }
            !backlog.keys.is_empty()
        });
        self.dispatch.backlogs = backlogs;
    }

    /// Two executors with calls about one line would only take it from each other.
    fn take_calls_from(&mut self, session: SessionId, procedure: ProcedureId) {
        self.dispatch.chosen.remove(&procedure);
        for waiting in self.callers.handed_to(session).filter(|it| it.call.procedure == procedure) {
            self.dispatch.requeue(waiting);
            waiting.taken_from = Some(session);
            self.effects.events.push((session, Event::Cancel(waiting.call.id)));
        }
        self.effects.events.push((session, Event::Superseded));
    }

    /// The calls that were taken from the session have not killed its process.
    pub fn note_let_go(&mut self, session: SessionId) {
        for waiting in self.callers.all().filter(|it| it.taken_from == Some(session)) {
            waiting.taken_from = None;
        }
    }

    fn drain(&mut self, procedure: ProcedureId, backlog: &mut Backlog, session: SessionId) {
        self.dispatch.chosen.insert(procedure, session);
        if std::mem::take(&mut backlog.is_unsorted) {
            let arrival = |&key: &Key| self.callers.get(key).map(|waiting| waiting.arrival);
            backlog.keys.make_contiguous().sort_by_cached_key(arrival);
        }
        let mut still_taken = Vec::new();
        while self.dispatch.handed_bytes.get(&session).is_none_or(|&bytes| bytes < MAX_BYTES_PER_SESSION)
            && let Some(key) = backlog.keys.pop_front()
        {
            // One that is in a prepared batch comes back if that aborts, and one that is held once it is sent again.
            if let Some(waiting) = self.callers.get_mut(key)
                && waiting.handed_to.is_none()
                && !waiting.is_held
                && waiting.call.procedure == procedure
                && !self.prepared.contains(&key)
            {
                if waiting.taken_from.is_some_and(|earlier| earlier != session) {
                    still_taken.push(key);
                    continue;
                }
                waiting.taken_from = None;
                waiting.handed_to = Some(session);
                *self.dispatch.handed_bytes.entry(session).or_default() += weight(&waiting.call);
                self.effects.events.push((session, Event::Call(waiting.call.clone())));
            }
        }
        still_taken.into_iter().rev().for_each(|key| backlog.keys.push_front(key));
    }

    /// Asks the callers in turn, by rank, so that the homes tend to ask the same one. A caller has the procedure.
    fn seek_volunteer(&mut self, procedure: ProcedureId, backlog: &mut Backlog, now: Now) {
        let (last_asked, since) = backlog.asked.unwrap_or((0, self.dispatch.leader_since));
        let has_refused = backlog.asked_for.is_some_and(|key| self.callers.get(key).is_none());
        if now < since + TIME_TO_OPEN && !has_refused {
            return;
        }
        backlog.keys.retain(|&key| self.callers.get(key).is_some());
        backlog.asked_for = self.ask_next(procedure, backlog.keys.iter().copied(), last_asked, now);
        backlog.asked = Some((backlog.asked_for.map_or(last_asked, |(epoch, _)| epoch), now));
    }

    /// An executor that is cut off keeps its calls until a better one has appeared. If nobody reaches more than it does,
    /// none will, and it goes on with the calls that it can run.
    #[inline]
    pub fn seek_relief(&mut self, cut_off: impl Fn(SessionId) -> Option<Epoch>, now: Now) {
        let Dispatch { chosen, asked_for_relief, .. } = &mut self.dispatch;
        asked_for_relief.retain(|procedure, _| chosen.contains_key(procedure));
        let stuck =
            chosen.iter().filter_map(|(&procedure, &session)| Some((procedure, session, cut_off(session)?)));
        for (procedure, session, executor) in Vec::from_iter(stuck) {
            let asked = self.dispatch.asked_for_relief.get(&procedure).copied();
            if asked.is_some_and(|(_, at)| now < at + TIME_TO_OPEN) {
                continue;
            }
            let calls = self.callers.handed_to(session).filter(|it| it.call.procedure == procedure);
            let keys = calls.map(|waiting| key_of(waiting.call.id)).filter(|&(epoch, _)| epoch != executor);
            let keys = Vec::from_iter(keys).into_iter();
            let last_asked = asked.map_or(0, |(epoch, _)| epoch);
            let next = self.ask_next(procedure, keys, last_asked, now).map_or(last_asked, |(epoch, _)| epoch);
            self.dispatch.asked_for_relief.insert(procedure, (next, now));
        }
    }

    /// Asks the next of the calls' callers to volunteer, if any is alive. Returns its call.
    fn ask_next(
        &mut self,
        procedure: ProcedureId,
        keys: impl Iterator<Item = Key>,
        last_asked: Epoch,
        now: Now,
    ) -> Option<Key> {
        let Callers(callers) = &self.callers;
        // A caller that has missed a poll is probably dead. It may be the executor that is to be replaced.
        let is_heard = |epoch| callers[&epoch].heard.is_some_and(|(_, at)| now < at + POLL_INTERVAL * 2);
        let candidates = keys.filter(|&(epoch, _)| is_heard(epoch));
        let rank = |epoch| procedure.key().rank(epoch);
        let has_had_turn = |epoch| last_asked != 0 && rank(epoch) <= rank(last_asked);
        let next = candidates.min_by_key(|&(epoch, _)| (has_had_turn(epoch), rank(epoch)));
        if let Some(waiting) = next.and_then(|key| self.callers.get(key)) {
            self.effects.replies.push((waiting.peer, ToCaller::Volunteer(waiting.call.id)));
        }
        next
    }
}
