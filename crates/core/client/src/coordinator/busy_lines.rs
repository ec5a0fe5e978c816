//! The tail of a long line waits here, in the program, where waiting costs nothing.
//!
//! At a home, each read that waits is renewed, repeated and passed over at every turn, so a line of thousands would slow its own
//! front. A read that would be behind dozens of older ones of this coordinator is therefore *held*. To its try that is the same as being
//! queued at the home. It is sent once it is near the front, so the home still serves the oldest of all programs first.
//!
//! A line holds reads only while its home keeps saying that the sent ones are queued. Otherwise all are sent, and time out as any other.

use std::collections::{BTreeMap, VecDeque};

use holdfast_wire::ids::{Age, HomeId};
use holdfast_wire::message::{Claim, Read, RequestId, When};
use holdfast_wire::space::Lines;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::questions::Rounds;
use crate::port::{Caller, Query, Question, Questions, TryNo};

/// So many cost a home little. It then has a successor at hand, and shows the operator a long line as one.
const LEAST_SENT: usize = 32;

/// A try's reads that have not been sent.
pub struct Held<T> {
    pub ticket: T,
    pub deadline: Now,
    pub caller: Caller,
    pub asked: Questions,
}

impl<T> Held<T> {
    /// Once sent, they need time to hear that they are queued, or their home would be blamed.
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.deadline.saturating_sub(clock.now()) <= clock.timers().stall
    }
}

pub struct BusyLines<T> {
    /// By the offset of a read's first line.
    lines: FxHashMap<u64, Line<T>>,
    /// Those that hold some reads, and may have room for them by now.
    stirred: Vec<u64>,
}

struct Line<T> {
    /// The reads that are at the home. Those of a round that has failed stay until the next sweep.
    sent: Vec<(Age, RequestId)>,
    held: BTreeMap<(Age, TryNo), (Now, Held<T>)>,
    /// When the latest ones were answered.
    served: VecDeque<Now>,
    /// When the home last said that one is queued.
    queued_at: Now,
}

impl<T> Line<T> {
    fn forget_served(&mut self, clock: &Clock) {
        let lately = (clock.timeouts.lag() * 2).max(clock.timers().tick);
        self.served.drain(..self.served.partition_point(|&at| clock.since(at) > lately));
    }

    /// Sections that only read are let through together, so the front grows with those lately served. A line in doubt counts as short.
    fn is_near_front(&self, age: Age, clock: &Clock) -> bool {
        self.sent.iter().filter(|&&(other, _)| other < age).count() < LEAST_SENT + 2 * self.served.len()
            || clock.since(self.queued_at) >= clock.timeouts.queued_for()
    }
}

/// The lines at which a question takes its place. A call's waits at the home are what brings it to an executor, so those are left alone.
fn lines_of(question: &Question) -> impl Iterator<Item = u64> {
    let extents = match &question.query {
        Query::Read(Read { when: When::Latest { age, claim, .. }, extents, .. })
            if *claim != Claim::Never && !age.is_of_call() =>
        {
            &extents[..]
        }
        _ => &[],
    };
    extents.iter().map(|&extent| Lines::from(extent).offset())
}

impl<T> BusyLines<T> {
    pub fn new() -> BusyLines<T> {
        BusyLines { lines: FxHashMap::default(), stirred: Vec::new() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// A home has said that this read waits behind older sections.
    pub fn note_queued(&mut self, home: HomeId, request: RequestId, rounds: &Rounds<T>, clock: &Clock) {
        let Some((caller, question)) = rounds.open_question(request).filter(|it| it.1.home == home) else {
            return;
        };
        for offset in lines_of(question) {
            let new = || Line {
                sent: Vec::new(),
                held: BTreeMap::new(),
                served: VecDeque::new(),
                queued_at: Now::ZERO,
            };
            let Line { sent, queued_at, .. } = self.lines.entry(offset).or_insert_with(new);
            *queued_at = clock.now();
            if !sent.contains(&(caller.age, request)) {
                sent.push((caller.age, request));
            }
        }
    }

    /// The round that begins with this request has been sent.
    pub fn note_sent(&mut self, first: RequestId, rounds: &Rounds<T>) {
        for (request, (caller, question)) in (first..).map_while(|it| Some((it, rounds.open_question(it)?))) {
            for offset in lines_of(question) {
                if let Some(line) = self.lines.get_mut(&offset) {
                    line.sent.push((caller.age, request));
                }
            }
        }
    }

    /// Call before the round has the answer.
    pub fn note_answer(&mut self, request: RequestId, rounds: &Rounds<T>, clock: &Clock) {
        for offset in rounds.open_question(request).into_iter().flat_map(|(_, question)| lines_of(question)) {
            if let Some(line) = self.lines.get_mut(&offset)
                && let Some(place) = line.sent.iter().position(|&(_, sent)| sent == request)
            {
                line.sent.swap_remove(place);
                line.served.push_back(clock.now());
                self.stirred.push(offset);
            }
        }
    }

    /// Holds the reads, or gives them back to be sent.
    pub fn hold(&mut self, mut reads: Held<T>, clock: &Clock) -> Option<Held<T>> {
        let Caller { age, number, is_starved, .. } = reads.caller;
        let is_far_back = |offset: &u64| {
            self.lines.get(offset).is_some_and(|line| {
                line.held.first_key_value().is_some_and(|(first, _)| first.0 < age)
                    || !line.is_near_front(age, clock)
            })
        };
        let offset = reads.asked.questions.iter().flat_map(lines_of).find(is_far_back);
        let Some(offset) = offset.filter(|_| reads.asked.may_lose && !is_starved && !reads.is_due(clock))
        else {
            return Some(reads);
        };
        let line = self.lines.get_mut(&offset).expect("it was just seen");
        reads.asked.was_queued = true;
        line.held.insert((age, number), (clock.now(), reads));
        None
    }

    /// The next reads that are near the front of their line. They may yet be far back in another.
    #[inline]
    pub fn next_to_send(&mut self, clock: &Clock) -> Option<Held<T>> {
        while let Some(offset) = self.stirred.last() {
            if let Some(line) = self.lines.get_mut(offset)
                && let Some(&(age, _)) = line.held.keys().next()
                && line.is_near_front(age, clock)
            {
                return line.held.pop_first().map(|(_, (_, reads))| reads);
            }
            self.stirred.pop();
        }
        None
    }

    /// Forgets the lines that nobody waits for, and returns the reads that are over.
    pub fn sweep(
        &mut self,
        is_over: impl Fn(&Held<T>) -> bool,
        rounds: &Rounds<T>,
        clock: &Clock,
    ) -> Vec<Held<T>> {
        let mut over = Vec::new();
        self.lines.retain(|&offset, line| {
            line.sent.retain(|&(_, request)| rounds.open_question(request).is_some());
            line.forget_served(clock);
            if !line.held.is_empty() {
                self.stirred.push(offset);
            }
            let keys = Vec::from_iter(
                line.held.iter().filter(|(_, (_, reads))| is_over(reads)).map(|(&key, _)| key),
            );
            over.extend(keys.iter().filter_map(|key| line.held.remove(key)).map(|(_, reads)| reads));
            !line.sent.is_empty() || !line.held.is_empty()
        });
        over
    }

    /// Of the lines whose first read has been held for a second, the one for which most wait, and their number.
    pub fn overloaded(&self, clock: &Clock) -> Option<(u64, usize)> {
        let is_overloaded = |line: &Line<T>| {
            line.held.values().next().is_some_and(|&(since, _)| clock.since(since) > clock.timers().outage)
        };
        let lines = self.lines.iter().filter(|(_, line)| is_overloaded(line));
        lines
            .map(|(&offset, line)| (offset, line.sent.len() + line.held.len()))
            .max_by_key(|&(_, count)| count)
    }
}
