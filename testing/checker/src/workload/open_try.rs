//! One try in progress: hands out its operations one by one, and turns the answers into events.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::shape::{self, PART_BYTES, Shape};
use super::{Plan, Step, lane_delta};
use crate::history::{Ending, Event, Flaw, Micros, Try, TryId, Version};

/// Offsets count from the start of the load's range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    /// Answer with [`OpenTry::got`] before taking the next operation.
    Read {
        /// From the start of the load's range.
        offset: u64,
        /// How many bytes.
        len: usize,
    },
    /// Needs no answer.
    Write {
        /// From the start of the load's range.
        offset: u64,
        /// All of them are to be written there.
        bytes: Vec<u8>,
    },
    /// A wrapping add to an aligned `i64`. Needs no answer.
    Add {
        /// From the start of the load's range.
        offset: u64,
        /// What to add.
        delta: i64,
    },
}

/// A try that a driver is carrying out, and what it has seen so far.
#[derive(Clone, Debug)]
pub struct OpenTry {
    shape: Shape,
    id: TryId,
    began: Micros,
    lane: u8,
    ops: VecDeque<(Step, Op)>,
    /// The read that awaits its bytes.
    reading: Option<(Step, u64)>,
    /// What the first part or half of the present step held.
    first_word: Option<u64>,
    /// What each register that was read or written must read as from now on.
    known: FxHashMap<u32, Version>,
    /// Taken when it is handed out as an event.
    record: Option<Try>,
}

impl OpenTry {
    pub(super) fn new(shape: Shape, plan: &Plan, id: TryId, retry: bool, lane: u8, began: Micros) -> OpenTry {
        let delta = lane_delta(lane) as i64;
        let mut ops = VecDeque::new();
        for &step in &plan.steps {
            let mut push = |op| ops.push_back((step, op));
            match step {
                Step::Read(register) => {
                    shape.parts(register).for_each(|offset| push(Op::Read { offset, len: PART_BYTES }));
                }
                Step::Write(register) => shape
                    .parts(register)
                    .for_each(|offset| push(Op::Write { offset, bytes: shape::encode(id, offset).to_vec() })),
                Step::Sum(counter) => {
                    shape.halves(counter).into_iter().for_each(|offset| push(Op::Read { offset, len: 8 }));
                }
                Step::Add(counter) => {
                    let [up, down] = shape.halves(counter);
                    push(Op::Add { offset: up, delta });
                    push(Op::Add { offset: down, delta: -delta });
                }
            }
        }
        let record = Try {
            id,
            read_only: plan.read_only,
            retry,
            only_home: plan.only_home,
            began,
            first_read: None,
            commit_called: None,
            reads: Vec::new(),
            writes: Vec::new(),
            sums: Vec::new(),
            adds: Vec::new(),
            flaws: Vec::new(),
        };
        let known = FxHashMap::default();
        OpenTry { shape, id, began, lane, ops, reading: None, first_word: None, known, record: Some(record) }
    }

    /// The name that the try has in the record, and writes to registers.
    pub fn id(&self) -> TryId {
        self.id
    }

    /// The reads still to come, for a driver that prefetches.
    pub fn reads_ahead(&self) -> impl Iterator<Item = (u64, usize)> {
        self.ops.iter().filter_map(|(_, op)| match *op {
            Op::Read { offset, len } => Some((offset, len)),
            _ => None,
        })
    }

    /// `None` when it is time to commit.
    pub fn next_op(&mut self) -> Option<Op> {
        assert!(self.reading.is_none(), "the last read was not answered");
        let (step, op) = self.ops.pop_front()?;
        let record = self.record.as_mut()?;
        match (step, &op) {
            (_, &Op::Read { offset, .. }) => self.reading = Some((step, offset)),
            (Step::Write(register), _) if !record.writes.contains(&register) => {
                record.writes.push(register);
                self.known.insert(register, Some(self.id));
            }
            (Step::Add(counter), _) if !record.adds.contains(&(counter, self.lane)) => {
                record.adds.push((counter, self.lane));
            }
            _ => {}
        }
        Some(op)
    }

    /// The bytes that the last [`Op::Read`] returned.
    pub fn got(&mut self, bytes: &[u8], now: Micros) {
        let (step, offset) = self.reading.take().expect("no read was asked for");
        let record = self.record.as_mut().expect("a read was handed out, so the try is open");
        record.first_read.get_or_insert(now.saturating_sub(self.began));
        match step {
            Step::Read(register) => {
                let second_part = self.shape.parts(register).next() != Some(offset);
                let Some(saw) = shape::decode(bytes, offset) else {
                    return record.flaws.push(Flaw::Garbled { register, bytes: bytes.to_vec() });
                };
                match self.known.get(&register) {
                    None => {
                        self.known.insert(register, saw);
                        record.reads.push((register, saw));
                    }
                    Some(&expected) if expected == saw => {}
                    Some(&first) if second_part => {
                        record.flaws.push(Flaw::Torn { register, parts: [first, saw] })
                    }
                    Some(&expected) => record.flaws.push(Flaw::Changed { register, expected, saw }),
                }
            }
            Step::Sum(counter) => {
                let word = u64::from_le_bytes(bytes.try_into().expect("eight bytes were asked for"));
                let Some(first) = self.first_word.take() else { return self.first_word = Some(word) };
                if first.wrapping_add(word) != 0 {
                    return record.flaws.push(Flaw::Unbalanced { counter, halves: [first, word] });
                }
                let added = record.adds.contains(&(counter, self.lane));
                record
                    .sums
                    .push((counter, first.wrapping_sub(if added { lane_delta(self.lane) } else { 0 })));
            }
            Step::Write(_) | Step::Add(_) => unreachable!("these steps read nothing"),
        }
    }

    /// Call just before commit, and save the event first: the process may not live to see the answer.
    pub fn committing(&mut self, now: Micros) -> Option<Event> {
        let commit_called = Some(now.saturating_sub(self.began));
        self.record.take().map(|record| Event::Tried(Try { commit_called, ..record }))
    }

    /// What a run of a [`Call`](super::Call) has seen and done.
    pub fn into_record(self) -> Try {
        self.record.expect("a run of a call does not call commit")
    }

    /// Call when the try is over, however far it got.
    pub fn end(self, ending: Ending, now: Micros) -> impl Iterator<Item = Event> {
        let ended = Event::Ended { id: self.id, took: now.saturating_sub(self.began), ending };
        self.record.map(Event::Tried).into_iter().chain([ended])
    }
}
