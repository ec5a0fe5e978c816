//! An executor's sessions with the homes, and the time at which all its lines are known to hold.
//!
//! A session is a stream in each direction. The home reports every foreign write to the session's lines before it
//! vouches for a later time, so the executor's time is simply the least of the times that its homes have vouched for.

use std::sync::Arc;
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::channel::{Channel, HEARTBEAT};
use holdfast_wire::ids::{Age, Epoch, HomeId};
use holdfast_wire::message::{
    CLAIM_LAPSE, Event, ExecutorKey, FromExecutor, Order, Reach, SessionId, ToExecutor,
};
use holdfast_wire::space::Lines;
use holdfast_wire::time::{Now, Time};

use super::queue::Queue;
use super::store::Store;
use crate::Cache;
use crate::shared::Shared;

pub struct Sessions {
    shared: Arc<Shared>,
    cache: Arc<Cache>,
    epoch: Epoch,
    key: ExecutorKey,
    homes: Vec<Phase>,
    /// Every visible line holds at this time, but for the writes of the executor's own batches. It never falls.
    time: Time,
    /// The time that the homes are being asked to vouch for. `time` does not pass it.
    target: Time,
    /// Nothing runs before `time` has reached this.
    leapt_at: Time,
    /// What the homes have been told.
    reach: Reach,
    outbox: Vec<(HomeId, FromExecutor)>,
}

enum Phase {
    Opening { attempt: u64, ask_at: Now, away_since: Now },
    Open(Box<Session>),
}

struct Session {
    id: SessionId,
    channel: Channel<Order, Event>,
    /// The time of the last sync that was sent, and that of the last that was answered.
    asked: Time,
    until: Time,
    /// Their numbers.
    round: u64,
    answered: u64,
    /// Since when a sync has been unanswered.
    waiting_since: Option<Now>,
}

/// What a home's message meant.
pub enum Report {
    Nothing,
    Opened,
    Events(Vec<Event>),
    Ended,
}

/// Whether the executor has lines or calls of the home's, which hold only for as long as that vouches for them.
fn is_relied_on(home: HomeId, store: &Store, queue: &Queue) -> bool {
    store.has_lines_of(home) || queue.has_calls_of(home)
}

impl Sessions {
    pub fn new(
        shared: Arc<Shared>,
        cache: Arc<Cache>,
        epoch: Epoch,
        key: ExecutorKey,
        homes: usize,
        now: Now,
    ) -> Sessions {
        let opening = |_| Phase::Opening { attempt: shared.new_try(), ask_at: Now::ZERO, away_since: now };
        let homes = (0..homes).map(opening);
        Sessions {
            homes: homes.collect(),
            time: Time::ZERO,
            target: shared.latest_seen(&cache),
            leapt_at: Time::ZERO,
            reach: Reach::Unknown,
            outbox: Vec::new(),
            epoch,
            key,
            shared,
            cache,
        }
    }

    pub fn time(&self) -> Time {
        self.time
    }

    fn session(&self, home: HomeId) -> Option<&Session> {
        if let Phase::Open(session) = &self.homes[home as usize] { Some(session) } else { None }
    }

    fn session_mut(&mut self, home: HomeId) -> Option<&mut Session> {
        if let Phase::Open(session) = &mut self.homes[home as usize] { Some(session) } else { None }
    }

    pub fn id(&self, home: HomeId) -> Option<SessionId> {
        self.session(home).map(|session| session.id)
    }

    /// Whether bytes that the home says hold `since` a time are part of the state at the executor's time.
    pub fn covers(&self, home: HomeId, since: Time) -> bool {
        (since <= self.time || planted(Bug::EarlyLineAdmitted)) && self.has_vouched(home)
    }

    /// Whether the home has reported all that it had to, up to the executor's time.
    pub fn has_vouched(&self, home: HomeId) -> bool {
        self.session(home).is_some_and(|session| session.until >= self.time)
    }

    /// Without a session there is nothing left to order.
    pub fn order(&mut self, home: HomeId, order: Order) {
        if let Some(session) = self.session_mut(home) {
            session.channel.push(order);
        }
    }

    pub fn fetch(&mut self, home: HomeId, lines: Lines, needed: Option<Age>) {
        let Some(session) = self.session_mut(home) else { return };
        match session.channel.last_unsent() {
            Some(Order::Fetch { lines: last, needed: as_needed })
                if (last.page, *as_needed) == (lines.page, needed) =>
            {
                last.mask |= lines.mask;
            }
            _ => session.channel.push(Order::Fetch { lines, needed }),
        }
    }

    pub fn release(&mut self, home: HomeId, lines: Lines) {
        let Some(session) = self.session_mut(home) else { return };
        match session.channel.last_unsent() {
            Some(Order::Release(last)) if last.page == lines.page => last.mask |= lines.mask,
            _ => session.channel.push(Order::Release(lines)),
        }
    }

    /// Sets about reaching `time`. It is never before the latest time that this process has met, which closes the homes
    /// to the programs that were fenced by then. Returns the new target.
    pub fn aim_at(&mut self, time: Time) -> Time {
        self.target = self.target.max(time).max(self.shared.latest_seen(&self.cache));
        self.target
    }

    /// Like cached lines, the executor's have not closed their homes to the [fences](crate::leaps) since its time. It goes for one leap
    /// at a time, or a slow executor would never catch up with frequent ones.
    pub fn follow_leaps(&mut self) {
        let last = self.cache.leaps.last();
        if self.is_past_leap() && last > self.time {
            self.leapt_at = last;
            self.aim_at(last);
        }
    }

    pub fn is_past_leap(&self) -> bool {
        self.time >= self.leapt_at
    }

    pub fn is_on_target(&self) -> bool {
        self.time == self.target
    }

    /// Asks the home to vouch for `time`, and for the target. Returns the round to wait for with [`Sessions::has_answered`].
    pub fn sync(&mut self, home: HomeId, time: Time, now: Now) -> u64 {
        let at = self.target.max(time);
        let Some(session) = self.session_mut(home) else { return u64::MAX };
        session.round += 1;
        session.asked = at.max(session.asked);
        session.waiting_since.get_or_insert(now);
        session.channel.push(Order::Sync { round: session.round, at: session.asked });
        session.round
    }

    /// Like [`Sessions::sync`], but the last one will do if it has asked for that time.
    pub fn sync_once(&mut self, home: HomeId, time: Time, now: Now) -> u64 {
        match self.session(home).filter(|session| session.asked >= time) {
            Some(session) => session.round,
            None => self.sync(home, time, now),
        }
    }

    pub fn has_answered(&self, home: HomeId, round: u64) -> bool {
        self.session(home).is_some_and(|session| session.answered >= round)
    }

    /// Call in the order of the events, so that what was revoked before is gone.
    pub fn note_synced(&mut self, home: HomeId, round: u64, until: Time, now: Now) {
        let Some(session) = self.session_mut(home) else { return };
        session.answered = round;
        session.until = session.until.max(until);
        session.waiting_since = (round < session.round).then_some(now);
    }

    /// A home of which the executor has no line and no call does not hold its time back.
    pub fn advance_time(&mut self, store: &Store, queue: &Queue) {
        let homes = (0..self.homes.len() as HomeId).filter(|&home| is_relied_on(home, store, queue));
        let untils = homes.map(|home| self.session(home).expect("they end with their session").until);
        self.time = self.time.max(untils.fold(self.target, Time::min));
    }

    pub fn receive(&mut self, home: HomeId, message: ToExecutor, now: Now) -> Report {
        let phase = &mut self.homes[home as usize];
        match (&mut *phase, message) {
            (&mut Phase::Opening { attempt: asked, .. }, ToExecutor::Opened { attempt, session })
                if attempt == asked =>
            {
                *phase = Phase::Open(Box::new(Session {
                    id: session,
                    channel: Channel::new(now),
                    asked: Time::ZERO,
                    until: Time::ZERO,
                    round: 0,
                    answered: 0,
                    waiting_since: None,
                }));
                self.order(home, Order::Reach(self.reach));
                Report::Opened
            }
            (Phase::Open(session), ToExecutor::Events(id, segment)) if id == session.id => {
                Report::Events(session.channel.receive(now, segment))
            }
            (Phase::Open(session), ToExecutor::Closed(id)) if id == session.id => Report::Ended,
            _ => Report::Nothing,
        }
    }

    /// A home that is silent, or that answers and cannot vouch for anything, as a deposed leader cannot.
    pub fn find_stuck(&self, now: Now) -> Option<HomeId> {
        (0..self.homes.len() as HomeId).find(|&home| {
            self.session(home).is_some_and(|session| {
                let waited = session.waiting_since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
                waited.max(session.channel.silence(now)) > CLAIM_LAPSE
            })
        })
    }

    /// Ends the session, and asks for another. The caller drops the home's lines.
    pub fn reopen(&mut self, home: HomeId, now: Now) {
        let silence = self.session(home).map_or(Duration::ZERO, |session| session.channel.silence(now));
        let away_since = now.saturating_sub(silence);
        self.outbox.extend(self.id(home).map(|id| (home, FromExecutor::Close(id))));
        self.homes[home as usize] =
            Phase::Opening { attempt: self.shared.new_try(), ask_at: Now::ZERO, away_since };
    }

    /// The homes that have been away for longer than a failover takes, and than the witnesses need to find another executor.
    pub fn lost_homes(&self, now: Now) -> Vec<HomeId> {
        let limit = self.shared.timers.outage + self.shared.timers.failover;
        let is_lost =
            |phase: &Phase| matches!(*phase, Phase::Opening { away_since, .. } if now > away_since + limit);
        (0..).zip(&self.homes).filter(|(_, phase)| is_lost(phase)).map(|(home, _)| home).collect()
    }

    /// Tells the homes if the executor has lost part of the cluster or limps, and when that is over.
    pub fn review_reach(&mut self, now: Now) {
        let homes_away_since = self.homes.iter().filter_map(|phase| match phase {
            Phase::Opening { away_since, .. } => Some(*away_since),
            Phase::Open(_) => None,
        });
        // Longer than a failover takes, since a successor starts cold.
        let is_long_ago = |since| now > since + self.shared.timers.outage;
        let reach = match homes_away_since.min() {
            _ if is_long_ago(self.shared.root_heard_at()) || self.shared.limps() => Reach::Partial,
            Some(since) if is_long_ago(since) => Reach::Partial,
            Some(_) => self.reach,
            None => Reach::Whole,
        };
        if std::mem::replace(&mut self.reach, reach) != reach {
            (0..self.homes.len() as HomeId).for_each(|home| self.order(home, Order::Reach(reach)));
        }
    }

    /// The round's messages.
    pub fn flush(&mut self, store: &Store, queue: &Queue, now: Now) -> Vec<(HomeId, FromExecutor)> {
        for home in 0..self.homes.len() as HomeId {
            if is_relied_on(home, store, queue) && self.session(home).is_some_and(|it| it.asked < self.target)
            {
                self.sync(home, self.target, now);
            }
            match &mut self.homes[home as usize] {
                Phase::Opening { attempt, ask_at, .. } if now >= *ask_at => {
                    *ask_at = now + HEARTBEAT;
                    self.outbox.push((
                        home,
                        FromExecutor::Open { epoch: self.epoch, key: self.key, attempt: *attempt },
                    ));
                }
                Phase::Opening { .. } => {}
                Phase::Open(session) => {
                    let id = session.id;
                    session
                        .channel
                        .flush(now, |orders| self.outbox.push((home, FromExecutor::Orders(id, orders))));
                }
            }
        }
        std::mem::take(&mut self.outbox)
    }

    /// The last messages. What has been ordered goes first, since it may decline calls.
    pub fn close(mut self, store: &Store, queue: &Queue, now: Now) -> Vec<(HomeId, FromExecutor)> {
        let mut messages = self.flush(store, queue, now);
        messages.retain(|(_, message)| !matches!(message, FromExecutor::Open { .. }));
        let homes = 0..self.homes.len() as HomeId;
        messages.extend(homes.filter_map(|home| Some((home, FromExecutor::Close(self.id(home)?)))));
        messages
    }
}
