//! A leader's sessions with executors, the processes that run calls on their own copies of busy lines.
//!
//! An executor's procedures must see one state, as any try must. So the leader *watches* each line that it has sent: a
//! foreign write revokes the line when it is prepared, and the executor hears of that before any promise about a later time,
//! since a session is an ordered stream.
//!
//! A batch of a thousand calls would nearly always lose to some other section. So the leader also *holds* the lines. A writing
//! try that reads one waits while the line is recalled, and a prepare that writes one is refused. A hold ends when the
//! executor gives the line back, falls silent, or is overdue. It decides who wins, never what is right.
//!
//! All of this lives in the leader's memory. Under its successor the executor starts a new session, with no lines.

mod holdings;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ceiling::Promised;
use holdfast_wire::channel::Channel;
use holdfast_wire::ids::{Age, Epoch, Peer, Term};
use holdfast_wire::message::{
    CLAIM_LAPSE, CallId, Event, ExecutorKey, FromExecutor, Order, ProcedureId, Reach, SessionId, ToExecutor,
};
use holdfast_wire::space::{LineMask, Lines, OFFSET_LIMIT, PAGE_BYTES, PageNo, each_line};
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;

use self::holdings::Holdings;
use super::pointers::Scope;
use super::ranges::PageRanges;

/// One executor for each key and each build of a program is usual. More appear for a moment when one is chosen.
const MAX_SESSIONS: usize = 1024;
/// A session that outgrows these is ended.
const MAX_PAGES_PER_SESSION: usize = 1 << 20;
const MAX_FETCHES_PER_SESSION: usize = 1 << 17;
/// A round serves a session no more than this, so that its messages and the leader's pauses stay small.
const MAX_BYTES_PER_ROUND: usize = 1 << 20;
const MAX_EXPLORATIONS_PER_ROUND: usize = 64;

/// What the sessions need of their leader.
pub trait Source {
    /// The lines' present bytes, and the time since which they hold.
    fn read(&mut self, lines: Lines) -> Result<(Bytes, Time), Unreadable>;
    /// What pointers in the lines lead to, at this home.
    fn leads(&self, lines: Lines, scope: Scope) -> Vec<Lines>;
    /// Whether a section that is older than `age` has claimed the lines, or waits for them. Without an age, whether any is in line.
    fn is_claimed(&self, lines: Lines, age: Option<Age>) -> bool;
    /// Raises the clock to `at`, and returns how far the leader may promise, unless that falls short.
    fn reach(&mut self, at: Time) -> Option<Promised>;
    /// Whether calls gather at any of the lines.
    fn is_busy(&self, lines: Lines) -> bool;
}

pub enum Unreadable {
    /// A prepared write covers the lines, or their slot is in mid-move.
    NotYet,
    NotHere,
}

/// What the rest of the leader must learn.
#[derive(Debug, PartialEq, Eq)]
pub enum Notice {
    /// Holds on the page that somebody waited for have ended, or are being kept for an older call.
    Stirred(PageNo),
    /// The executor would rather run the calls that want these lines than give them back.
    Summoned(Lines),
    Declined(SessionId, CallId),
    /// It has lived to hear that it is superseded, and runs none of the calls that were taken from it.
    LetGo(SessionId),
    /// None of its batches will be accepted any more.
    Ended {
        session: SessionId,
        is_orderly: bool,
    },
}

struct Session {
    id: SessionId,
    /// A copy of the executor's program has a connection of its own, and cannot use the session.
    peer: Peer,
    epoch: Epoch,
    attempt: u64,
    channel: Channel<Event, Order>,
    procedures: Vec<ProcedureId>,
    reach: Reach,
    lines: Holdings,
    fetches: VecDeque<(Lines, Option<Age>)>,
    unexplored: Vec<Lines>,
    sync: Option<(u64, Time)>,
    /// Each with the section that waits.
    unsent_recalls: Vec<(Lines, Age)>,
    /// The segment with the last [`Event::Superseded`], until that is acknowledged.
    superseded_in: Option<u64>,
}

/// For each page, the fetches that calls wait for.
type Rivals = FxHashMap<PageNo, Vec<(SessionId, LineMask, Age)>>;

pub struct Executors {
    term: Term,
    opened: u64,
    sessions: BTreeMap<SessionId, Session>,
    pub notices: Vec<Notice>,
}

fn is_valid(lines: Lines) -> bool {
    lines.mask != 0 && lines.page < OFFSET_LIMIT / PAGE_BYTES as u64
}

impl Executors {
    pub fn new(term: Term) -> Executors {
        Executors { term, opened: 0, sessions: BTreeMap::new(), notices: Vec::new() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    pub fn is_session_of(&self, session: SessionId, peer: Peer) -> bool {
        self.sessions.get(&session).is_some_and(|session| session.peer == peer)
    }

    /// Where calls of the procedure go. Every home chooses the first by rank among the executors that reach the whole
    /// cluster, or among the others if none does, so that they all come to choose the same.
    pub fn choose(&self, procedure: ProcedureId) -> Option<SessionId> {
        let able = self.sessions.values().filter(|session| session.procedures.contains(&procedure));
        let rank = |it: &&Session| {
            (it.reach != Reach::Whole, procedure.key().rank(it.epoch), std::cmp::Reverse(it.id))
        };
        able.min_by_key(rank).map(|session| session.id)
    }

    /// The executor's epoch, if it says that it is cut off from part of the cluster.
    pub fn cut_off(&self, session: SessionId) -> Option<Epoch> {
        self.sessions.get(&session).filter(|it| it.reach == Reach::Partial).map(|session| session.epoch)
    }

    /// Does nothing if the session has ended.
    pub fn send(&mut self, session: SessionId, event: Event) {
        if let Some(session) = self.sessions.get_mut(&session) {
            if matches!(event, Event::Superseded) {
                session.superseded_in = Some(session.channel.next_sequence());
            }
            session.channel.push(event);
        }
    }

    /// Returns the answer, if it does not travel in a session.
    pub fn receive(&mut self, from: Peer, message: FromExecutor, now: Now) -> Option<ToExecutor> {
        match message {
            FromExecutor::Open { epoch, key, attempt } => {
                let session = self.open(from, epoch, key, attempt, now)?;
                Some(ToExecutor::Opened { attempt, session })
            }
            FromExecutor::Orders(id, segment) => {
                let Some(session) = self.sessions.get_mut(&id).filter(|session| session.peer == from) else {
                    return Some(ToExecutor::Closed(id));
                };
                for order in session.channel.receive(now, segment) {
                    session.obey(order, &mut self.notices, now);
                }
                if session.superseded_in.take_if(|it| session.channel.is_acknowledged(*it)).is_some() {
                    self.notices.push(Notice::LetGo(id));
                }
                None
            }
            FromExecutor::Close(id) => {
                self.end_where(true, |session| (session.id, session.peer) == (id, from));
                None
            }
        }
    }

    fn open(
        &mut self,
        peer: Peer,
        epoch: Epoch,
        key: ExecutorKey,
        attempt: u64,
        now: Now,
    ) -> Option<SessionId> {
        if let Some(session) = self.sessions.values().find(|it| (it.peer, it.attempt) == (peer, attempt)) {
            return Some(session.id);
        }
        // A coordinator serves one executor of each key at a time, which has one session here. So it has given up the earlier ones.
        // Through another gateway it is another peer, and only its epoch shows that it is the same.
        let is_same =
            |session: &Session| session.id.key == key && (session.peer == peer || session.epoch == epoch);
        self.end_where(false, |session| is_same(session) && session.attempt < attempt);
        if self.sessions.len() >= MAX_SESSIONS {
            return None;
        }
        self.opened += 1;
        let id = SessionId { term: self.term, number: self.opened, key };
        let session = Session {
            id,
            peer,
            epoch,
            attempt,
            channel: Channel::new(now),
            procedures: Vec::new(),
            reach: Reach::Unknown,
            lines: Holdings::default(),
            fetches: VecDeque::new(),
            unexplored: Vec::new(),
            sync: None,
            unsent_recalls: Vec::new(),
            superseded_in: None,
        };
        self.sessions.insert(id, session);
        Some(id)
    }

    fn end_where(&mut self, is_orderly: bool, ends: impl Fn(&Session) -> bool) {
        self.sessions.retain(|&id, session| {
            if !ends(session) {
                return true;
            }
            let awaited = session.lines.pages().filter(|&page| session.lines.of(page).recalled != 0);
            self.notices.extend(awaited.map(Notice::Stirred));
            self.notices.push(Notice::Ended { session: id, is_orderly });
            false
        });
    }

    pub fn note_disconnected(&mut self, peer: Peer) {
        self.end_where(false, |session| session.peer == peer);
    }

    /// The page's lines that some executor holds.
    pub fn held_lines(&self, page: PageNo) -> LineMask {
        self.sessions.values().fold(0, |mask, session| mask | session.lines.of(page).held)
    }

    /// Whether some executor keeps any of the lines for a call that is older than those who wait for them.
    pub fn is_kept(&self, lines: Lines) -> bool {
        self.sessions.values().any(|session| session.lines.of(lines.page).kept & lines.mask != 0)
    }

    /// The lines among these that the session does not hold.
    pub fn not_held_by(&self, session: SessionId, lines: Lines) -> Lines {
        let held = self.sessions.get(&session).map_or(0, |session| session.lines.of(lines.page).held);
        Lines { mask: lines.mask & !held, ..lines }
    }

    /// Whether some executor other than `asker` holds any of the lines. If so they are recalled.
    #[inline]
    pub fn recall(&mut self, lines: Lines, by: Age, asker: Option<SessionId>) -> bool {
        let mut is_held = false;
        for session in self.sessions.values_mut().filter(|session| Some(session.id) != asker) {
            if session.lines.of(lines.page).held & lines.mask != 0 {
                is_held = true;
                // Lines that it has not been sent yet are recalled once it has.
                let mask = session.lines.recall(lines, by) & session.lines.of(lines.page).watched;
                session.unsent_recalls.extend((mask != 0).then_some((Lines { mask, ..lines }, by)));
            }
        }
        is_held
    }

    /// A prepare that changes the lines has been accepted. If it is a batch, its executor has the new bytes of what it wrote.
    #[inline]
    pub fn note_write(&mut self, lines: Lines, is_add: bool, writer: Option<SessionId>) {
        for session in self.sessions.values_mut() {
            if Some(session.id) != writer {
                let is_spared =
                    planted(Bug::ExecutorNotTold) || (writer.is_some() && planted(Bug::AnyBatchTakenForOwn));
                if !is_spared {
                    session.revoke(lines, &mut self.notices);
                }
            } else if !is_add {
                session.lines.hold_and_watch(lines);
            }
        }
    }

    /// A prepare that zeroes these pages has been accepted.
    pub fn note_zero(&mut self, ranges: &PageRanges) {
        for session in self.sessions.values_mut() {
            for page in session.lines.pages_in(ranges) {
                session.revoke(Lines { page, mask: LineMask::MAX }, &mut self.notices);
            }
        }
    }

    /// Another home may write these pages.
    pub fn note_departure(&mut self, leaves: impl Fn(PageNo) -> bool) {
        if planted(Bug::ExecutorNotToldOfMove) {
            return;
        }
        for session in self.sessions.values_mut() {
            let pages: Vec<PageNo> = session.lines.pages().filter(|&page| leaves(page)).collect();
            for page in pages {
                session.revoke(Lines { page, mask: LineMask::MAX }, &mut self.notices);
            }
        }
    }

    /// Ends the sessions of executors that are silent or fenced, and the holds that were recalled long ago.
    pub fn lapse(&mut self, now: Now, is_fenced: impl Fn(Epoch) -> bool) {
        self.end_where(false, |session| {
            session.channel.silence(now) > CLAIM_LAPSE
                || is_fenced(session.epoch)
                || session.lines.page_count() > MAX_PAGES_PER_SESSION
                || session.fetches.len() > MAX_FETCHES_PER_SESSION
        });
        for session in self.sessions.values_mut() {
            // Its batch is stuck at some other home, for which this home's sections must not wait.
            for lines in session.lines.overdue(now, CLAIM_LAPSE) {
                session.share(lines, &mut self.notices);
            }
        }
    }

    /// Answers the fetches and syncs that can be answered, and returns the round's events.
    pub fn serve(&mut self, source: &mut impl Source, now: Now) -> Vec<(Peer, ToExecutor)> {
        let mut messages = Vec::new();
        let fetching = self.sessions.values().filter(|session| !session.fetches.is_empty());
        let fetching: Vec<SessionId> = fetching.map(|session| session.id).collect();
        let rivals = if fetching.len() > 1 { self.needed_fetches() } else { Rivals::default() };
        for id in fetching {
            self.serve_fetches(id, &rivals, source);
        }
        for session in self.sessions.values_mut() {
            for lines in std::mem::take(&mut session.unexplored) {
                session.suggest(source.leads(lines, Scope::ALL_WALKS), Event::Explored);
            }
            for (lines, by) in session.unsent_recalls.drain(..) {
                session.channel.push(Event::Recall { lines, by, is_busy: source.is_busy(lines) });
                session.lines.note_recall_sent(lines, now);
            }
            if let Some((round, at)) = session.sync
                && let Some(until) = source.reach(at)
            {
                session.sync = None;
                session.channel.push(Event::Synced { round, until });
            }
            session
                .channel
                .flush(now, |events| messages.push((session.peer, ToExecutor::Events(session.id, events))));
        }
        messages
    }

    /// Whether the last round left fetches that it could have served.
    pub fn is_behind(&self) -> bool {
        self.sessions
            .values()
            .any(|session| session.fetches.front().is_some_and(|(_, needed)| needed.is_none()))
    }

    fn needed_fetches(&self) -> Rivals {
        let mut rivals = Rivals::default();
        for session in self.sessions.values() {
            for &(lines, needed) in &session.fetches {
                rivals.entry(lines.page).or_default().extend(needed.map(|age| (session.id, lines.mask, age)));
            }
        }
        rivals
    }

    fn serve_fetches(&mut self, id: SessionId, rivals: &Rivals, source: &mut impl Source) {
        let mut room = MAX_BYTES_PER_ROUND;
        for _ in 0..self.sessions[&id].fetches.len() {
            let fetches = &mut self.session(id).fetches;
            let Some((lines, needed)) = (room > 0).then(|| fetches.pop_front()).flatten() else { break };
            room = room.saturating_sub(lines.len_bytes());
            match needed {
                Some(age) => self.serve_needed(id, lines, age, rivals, source),
                None => self.serve_unless_in_use(id, lines, rivals, source),
            }
        }
    }

    fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("it is being served")
    }

    /// The hold begins while the fetch waits for a lock, or a stream of younger sections could keep the line locked for ever.
    fn serve_needed(
        &mut self,
        id: SessionId,
        lines: Lines,
        age: Age,
        rivals: &Rivals,
        source: &mut impl Source,
    ) {
        let has_hold = self.sessions[&id].lines.of(lines.page).held & lines.mask == lines.mask;
        // An older fetch gets all its lines at once or none, so one of them that is free must be left for it.
        let is_ahead = |&(rival, mask, its_age): &_| rival != id && mask & lines.mask != 0 && its_age < age;
        let must_yield = rivals.get(&lines.page).is_some_and(|rivals| rivals.iter().any(is_ahead));
        if !has_hold
            && (self.recall(lines, age, Some(id)) || must_yield || source.is_claimed(lines, Some(age)))
        {
            return self.session(id).fetches.push_back((lines, Some(age)));
        }
        let session = self.sessions.get_mut(&id).expect("it is being served");
        match source.read(lines) {
            Ok(read) => {
                session.deliver(lines, read);
                session.suggest(source.leads(lines, Scope::ONE_WALK), Event::Leads);
            }
            Err(Unreadable::NotYet) => {
                session.lines.hold(lines);
                session.fetches.push_back((lines, Some(age)));
            }
            Err(Unreadable::NotHere) => {
                session.release(lines, &mut self.notices);
                session.channel.push(Event::Withheld(lines));
            }
        }
    }

    /// A line that another executor's call waits for is in use. Otherwise this one could give it back and get it again for ever.
    fn serve_unless_in_use(
        &mut self,
        id: SessionId,
        lines: Lines,
        rivals: &Rivals,
        source: &mut impl Source,
    ) {
        let is_held = |it: &Session| it.id != id && it.lines.of(lines.page).held & lines.mask != 0;
        let is_awaited = |&(rival, mask, _): &_| rival != id && mask & lines.mask != 0;
        let is_in_use = self.sessions.values().any(is_held)
            || rivals.get(&lines.page).is_some_and(|rivals| rivals.iter().any(is_awaited))
            || source.is_claimed(lines, None);
        match if is_in_use { Err(Unreadable::NotYet) } else { source.read(lines) } {
            Ok(read) => self.session(id).deliver(lines, read),
            Err(Unreadable::NotYet) if lines.mask.count_ones() > 1 => {
                for line in each_line(lines.mask) {
                    self.serve_unless_in_use(id, Lines { mask: 1 << line, ..lines }, rivals, source);
                }
            }
            Err(_) => self.session(id).channel.push(Event::Withheld(lines)),
        }
    }
}

impl Session {
    fn obey(&mut self, order: Order, notices: &mut Vec<Notice>, now: Now) {
        match order {
            Order::Offer(procedures) => self.procedures = procedures,
            Order::Fetch { lines, needed } if is_valid(lines) => self.fetches.push_back((lines, needed)),
            Order::Fetch { lines, .. } => self.channel.push(Event::Withheld(lines)),
            Order::Reach(reach) => self.reach = reach,
            Order::Explore(lines)
                if is_valid(lines) && self.unexplored.len() < MAX_EXPLORATIONS_PER_ROUND =>
            {
                self.unexplored.push(lines);
            }
            Order::Explore(_) => {}
            Order::Urge(lines, age) => self.urge(lines, age),
            Order::Keep(lines, _) | Order::Share(lines) | Order::Release(lines) | Order::Summon(lines)
                if !is_valid(lines) => {}
            Order::Keep(lines, rival) => {
                self.lines.keep(lines, rival, now);
                notices.push(Notice::Stirred(lines.page));
            }
            Order::Summon(lines) => {
                let held = Lines { mask: self.lines.share(lines).held, ..lines };
                if held.mask != 0 {
                    self.lines.hold(held);
                    notices.push(Notice::Summoned(held));
                }
                notices.push(Notice::Stirred(lines.page));
            }
            Order::Share(lines) => self.share(lines, notices),
            Order::Release(lines) => _ = self.release(lines, notices),
            Order::Sync { round, at } => self.sync = Some((round, at)),
            Order::Decline(call) => notices.push(Notice::Declined(self.id, call)),
        }
    }

    fn urge(&mut self, urged: Lines, age: Age) {
        for (lines, needed) in &mut self.fetches {
            if lines.page == urged.page && lines.mask & urged.mask != 0 {
                *needed = needed.map(|before| before.min(age));
            }
        }
    }

    fn deliver(&mut self, lines: Lines, (bytes, since): (Bytes, Time)) {
        self.lines.hold_and_watch(lines);
        self.channel.push(Event::Lines { lines, bytes, since });
        self.unsent_recalls.extend(self.lines.recalls_among(lines));
    }

    fn suggest(&mut self, mut leads: Vec<Lines>, event: fn(Vec<Lines>) -> Event) {
        leads.retain_mut(|lines| {
            lines.mask &= !self.lines.of(lines.page).watched;
            lines.mask != 0
        });
        if !leads.is_empty() {
            self.channel.push(event(leads));
        }
    }

    fn share(&mut self, lines: Lines, notices: &mut Vec<Notice>) {
        if self.lines.share(lines).recalled != 0 {
            notices.push(Notice::Stirred(lines.page));
        }
    }

    /// Returns the lines that were watched.
    fn release(&mut self, lines: Lines, notices: &mut Vec<Notice>) -> LineMask {
        let before = self.lines.remove(lines);
        if before.recalled != 0 {
            notices.push(Notice::Stirred(lines.page));
        }
        before.watched
    }

    fn revoke(&mut self, lines: Lines, notices: &mut Vec<Notice>) {
        let mask = self.release(lines, notices);
        if mask != 0 {
            self.channel.push(Event::Revoked(Lines { mask, ..lines }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Unclaimed;

    impl Source for Unclaimed {
        fn read(&mut self, lines: Lines) -> Result<(Bytes, Time), Unreadable> {
            Ok((vec![0; lines.len_bytes()].into(), Time::ZERO))
        }

        fn is_claimed(&self, _: Lines, _: Option<Age>) -> bool {
            false
        }

        fn leads(&self, _: Lines, _: Scope) -> Vec<Lines> {
            Vec::new()
        }

        fn reach(&mut self, _: Time) -> Option<Promised> {
            None
        }

        fn is_busy(&self, _: Lines) -> bool {
            false
        }
    }

    /// Otherwise the younger, which needs both lines too, gets each in turn as it gives the other back, and neither ever has both.
    #[test]
    fn a_fetch_does_not_overtake_an_older_one_that_waits_for_its_line_and_another() {
        let mut executors = Executors::new(1);
        let [younger, older] = [1, 2].map(|nth| {
            executors.open(Peer::Compute(nth), nth, ExecutorKey::default(), 0, Now::ZERO).unwrap()
        });
        let lines = |mask| Lines { page: 0, mask };
        let fetch = |mask, born| Order::Fetch {
            lines: lines(mask),
            needed: Some(Age { born: Time(born), tie_break: 0 }),
        };
        let rounds = [
            vec![(younger, fetch(0b01, 2))],
            vec![(older, fetch(0b11, 1))],
            vec![(younger, fetch(0b10, 2)), (younger, Order::Release(lines(0b01)))],
        ];
        for orders in rounds {
            orders
                .into_iter()
                .for_each(|(id, order)| executors.session(id).obey(order, &mut Vec::new(), Now::ZERO));
            executors.serve(&mut Unclaimed, Now::ZERO);
        }
        assert_eq!([older, younger].map(|id| executors.session(id).lines.of(0).held), [0b11, 0]);
    }

    /// The executor that has the line gives it back, and asks for it again in the same breath.
    #[test]
    fn a_line_that_a_call_waits_for_is_not_sent_ahead_to_another_executor() {
        let mut executors = Executors::new(1);
        let [eager, needy] = [1, 2].map(|nth| {
            executors.open(Peer::Compute(nth), nth, ExecutorKey::default(), 0, Now::ZERO).unwrap()
        });
        let lines = |mask| Lines { page: 0, mask };
        let ahead = |mask| (eager, Order::Fetch { lines: lines(mask), needed: None });
        let needed = Some(Age { born: Time(1), tie_break: 0 });
        let rounds = [
            vec![ahead(0b01)],
            vec![(needy, Order::Fetch { lines: lines(0b11), needed })],
            vec![(eager, Order::Release(lines(0b01))), ahead(0b101)],
        ];
        for orders in rounds {
            for (id, order) in orders {
                executors.session(id).obey(order, &mut Vec::new(), Now::ZERO);
            }
            executors.serve(&mut Unclaimed, Now::ZERO);
        }
        assert_eq!([needy, eager].map(|id| executors.session(id).lines.of(0).held), [0b11, 0b100]);
    }
}
