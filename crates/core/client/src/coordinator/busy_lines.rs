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
    /// Those that hold some reads.
    long: Vec<u64>,
}

struct Line<T> {
    /// The reads that are at the home. Some may have been answered.
    sent: Vec<(Age, RequestId)>,
    held: BTreeMap<(Age, TryNo), (Now, Held<T>)>,
    /// When the latest ones were seen to have been answered.
    served: VecDeque<Now>,
    /// When the home last said that one is queued.
    queued_at: Now,
}

impl<T> Line<T> {
    /// How many reads may be at the home. Sections that only read are let through together, so it grows with those lately served.
    fn review(&mut self, rounds: &Rounds<T>, clock: &Clock) -> usize {
        for _ in self.sent.extract_if(.., |&mut (_, request)| rounds.open_question(request).is_none()) {
            self.served.push_back(clock.now());
        }
        let lately = (clock.timeouts.lag() * 2).max(clock.timers().tick);
        self.served.drain(..self.served.partition_point(|&at| clock.since(at) > lately));
        LEAST_SENT + 2 * self.served.len()
    }

    fn is_in_doubt(&self, clock: &Clock) -> bool {
        clock.since(self.queued_at) >= clock.timeouts.queued_for()
    }

    fn older_than(&self, age: Age) -> usize {
        self.sent.iter().filter(|&&(other, _)| other < age).count()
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
        BusyLines { lines: FxHashMap::default(), long: Vec::new() }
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

    /// Holds the reads, or gives them back to be sent.
    pub fn hold(&mut self, mut reads: Held<T>, rounds: &Rounds<T>, clock: &Clock) -> Option<Held<T>> {
        let Caller { age, number, is_starved, .. } = reads.caller;
        let is_far_back = |offset: &u64| {
            self.lines.get_mut(offset).is_some_and(|line| {
                let room = line.review(rounds, clock);
                line.older_than(age) >= room && !line.is_in_doubt(clock)
                    || line.held.first_key_value().is_some_and(|(first, _)| first.0 < age)
            })
        };
        let offset = reads.asked.questions.iter().flat_map(lines_of).find(is_far_back);
        let Some(offset) = offset.filter(|_| reads.asked.may_lose && !is_starved && !reads.is_due(clock))
        else {
            return Some(reads);
        };
        let line = self.lines.get_mut(&offset).expect("it was just seen");
        if line.held.is_empty() && !self.long.contains(&offset) {
            self.long.push(offset);
        }
        reads.asked.was_queued = true;
        line.held.insert((age, number), (clock.now(), reads));
        None
    }

    /// The next reads that are near the front of their line. They may yet be far back in another.
    #[inline]
    pub fn next_to_send(&mut self, from: &mut usize, rounds: &Rounds<T>, clock: &Clock) -> Option<Held<T>> {
        while let Some(offset) = self.long.get(*from) {
            let line = self.lines.get_mut(offset).expect("a line that is long is kept");
            let room = line.review(rounds, clock);
            let Some(&(age, _)) = line.held.keys().next() else {
                self.long.swap_remove(*from);
                continue;
            };
            if line.older_than(age) < room || line.is_in_doubt(clock) {
                return line.held.pop_first().map(|(_, (_, reads))| reads);
            }
            *from += 1;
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
        self.lines.retain(|_, line| {
            line.review(rounds, clock);
            let keys = Vec::from_iter(
                line.held.iter().filter(|(_, (_, reads))| is_over(reads)).map(|(&key, _)| key),
            );
            over.extend(keys.iter().filter_map(|key| line.held.remove(key)).map(|(_, reads)| reads));
            !line.sent.is_empty() || !line.held.is_empty()
        });
        self.long.retain(|offset| self.lines.contains_key(offset));
        over
    }

    /// Of the lines whose first read has been held for a second, the one for which most wait, and their number.
    pub fn overloaded(&self, clock: &Clock) -> Option<(u64, usize)> {
        let is_overloaded = |line: &&Line<T>| {
            line.held.values().next().is_some_and(|&(since, _)| clock.since(since) > clock.timers().outage)
        };
        let lines = self
            .long
            .iter()
            .filter_map(|offset| Some((*offset, self.lines.get(offset).filter(is_overloaded)?)));
        lines
            .map(|(offset, line)| (offset, line.sent.len() + line.held.len()))
            .max_by_key(|&(_, count)| count)
    }
}
