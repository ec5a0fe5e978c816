//! Decides whether a run's updates are each there exactly once, and whole. No I/O.
//!
//! A scan adds each record's tally for the run into one of up to a million **buckets**. Replaying the
//! acknowledged sections takes their amounts out again. Amounts are random 64-bit numbers, so every bucket ends at
//! zero only if nothing was lost, doubled, applied in part or made up.
//!
//! A thread whose process died may have committed sections after the last that it published. Those are a prefix
//! of a known sequence, and show in the buckets: where a bucket holds exactly the amount of such a section, that
//! section committed, and so did the thread's earlier ones. Taking them out uncovers more, until all is zero.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::picks::{Picker, Picks};
use super::record::{Lane, OPENING_BALANCE, RECORD_BYTES, Sealed};
use crate::team::MAX_CHECK_TASKS;
use crate::team::job::map_in_parallel;

const MIN_PIECE_RECORDS: u64 = (4 << 20) / RECORD_BYTES as u64;
const MAX_BUCKETS: u64 = 1 << 20;
/// The search for unpublished sections ends when it has tried about so many at once and found none.
const MAX_CANDIDATES: u64 = 1 << 22;
/// Replaying takes a set of buckets for each thread that shares in it.
const REPLAY_SHARES: usize = 8;

/// Set in a thread's progress once it has stopped, knowing the outcome of all its sections.
/// The other bits count its acknowledged sections.
pub const STOPPED: u64 = 1 << 63;

/// How the records are cut into pieces for loading and scanning, each with its own buckets.
#[derive(Clone, Copy, Debug)]
pub struct Pieces {
    /// In the whole data.
    pub records: u64,
    piece_records: u64,
    piece_buckets: u64,
}

impl Pieces {
    /// The pieces grow with the data, so that their number and the number of buckets stay bounded.
    pub fn new(records: u64) -> Pieces {
        let piece_records = records.div_ceil(MAX_CHECK_TASKS).next_power_of_two().max(MIN_PIECE_RECORDS);
        let piece_buckets =
            piece_records.min(MAX_BUCKETS / records.div_ceil(piece_records).next_power_of_two());
        Pieces { records, piece_records, piece_buckets }
    }

    /// How many pieces there are. The last may be short.
    pub fn count(self) -> u64 {
        self.records.div_ceil(self.piece_records)
    }

    /// The numbers of the records in one piece.
    pub fn records_of(self, piece: u64) -> std::ops::Range<u64> {
        piece * self.piece_records..self.records.min((piece + 1) * self.piece_records)
    }

    /// Both sizes are powers of two, and this is on the path of every replayed pick.
    fn bucket_of(self, record: u64) -> usize {
        let piece = record >> self.piece_records.trailing_zeros();
        (piece * self.piece_buckets + (record & (self.piece_buckets - 1))) as usize
    }
}

/// What a scan found in some consecutive pieces.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sums {
    /// How many records failed their checksum. They are in no other sum.
    pub damaged: u64,
    /// The number of the first such record.
    pub first_damaged: Option<u64>,
    /// The balances, less the opening balances and all that other runs in the lanes moved. Leaving that out
    /// makes it zero over all records even if those runs go on during the scan.
    pub imbalance: u64,
    /// The audited run's writes.
    pub writes: u64,
    /// For each bucket, the sum of what the audited run moved into its records.
    pub buckets: Vec<u64>,
}

impl Sums {
    /// All zero, with the buckets of one piece.
    pub fn for_piece(pieces: Pieces) -> Sums {
        Sums { buckets: vec![0; pieces.piece_buckets as usize], ..Sums::default() }
    }

    /// Counts one record into its piece's sums.
    pub fn count(&mut self, number: u64, sealed: &Sealed, audited: Option<Lane>, owners: &[Lane]) {
        let Some(record) = sealed.open(number) else {
            self.damaged += 1;
            self.first_damaged.get_or_insert(number);
            return;
        };
        let others = owners.iter().filter(|&&lane| Some(lane) != audited);
        let explained = others.fold(OPENING_BALANCE, |sum, &lane| sum.wrapping_add(record.tally(lane).moved));
        self.imbalance = self.imbalance.wrapping_add(record.balance.wrapping_sub(explained));
        if let Some(tally) = audited.map(|lane| record.tally(lane)) {
            self.writes += u64::from(tally.writes);
            let bucket = number as usize & (self.buckets.len() - 1);
            self.buckets[bucket] = self.buckets[bucket].wrapping_add(tally.moved);
        }
    }

    /// Joins the sums of all pieces, in order.
    pub fn join(pieces: impl IntoIterator<Item = Sums>) -> Sums {
        pieces.into_iter().fold(Sums::default(), |mut all, piece| {
            all.damaged += piece.damaged;
            all.first_damaged = all.first_damaged.or(piece.first_damaged);
            all.imbalance = all.imbalance.wrapping_add(piece.imbalance);
            all.writes += piece.writes;
            all.buckets.extend(piece.buckets);
            all
        })
    }

    /// What is wrong with the records, whoever wrote them.
    pub fn damage(&self) -> Option<String> {
        self.first_damaged
            .map(|first| format!("{} records fail their checksum, first record {first}", self.damaged))
    }
}

/// What the audit of one run concluded.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// Each acknowledged section is there once; so are `recovered` more, of threads that died; and nothing else.
    Exact {
        /// Sections whose threads saw them commit.
        acknowledged: u64,
        /// Sections that committed after the last that a dead thread had published.
        recovered: u64,
    },
    /// Why that cannot be told.
    Unknowable(String),
    /// The data cannot have come from the run's sections; the text says how it differs.
    Wrong(String),
}

/// What is left of a scan once some sections are taken out.
struct Remainder<'a> {
    picker: &'a Picker,
    pieces: Pieces,
    writes: i64,
    buckets: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Thread {
    seat: u64,
    index: u64,
    /// The sections that are known to have committed.
    committed: u64,
    stopped: bool,
}

impl Remainder<'_> {
    fn picks(&self, thread: Thread, sequence: u64) -> Picks {
        self.picker.picks(thread.seat, thread.index, sequence)
    }

    fn take_out(&mut self, thread: Thread, sequences: std::ops::Range<u64>) {
        for sequence in sequences {
            for pick in self.picks(thread, sequence) {
                let bucket = &mut self.buckets[self.pieces.bucket_of(pick.record)];
                *bucket = bucket.wrapping_sub(pick.amount);
                self.writes -= 1;
            }
        }
    }

    /// Finds and takes out the sections that `threads` committed unpublished, and returns their number.
    fn recover(&mut self, threads: &mut [Thread]) -> u64 {
        let (mut recovered, mut reach) = (0, 4);
        while self.writes > 0 && !threads.is_empty() {
            let before = recovered;
            for thread in threads.iter_mut() {
                let shows = |&sequence: &u64| {
                    let picks = self.picks(*thread, sequence);
                    picks.iter().any(|pick| self.buckets[self.pieces.bucket_of(pick.record)] == pick.amount)
                };
                if let Some(last) = (thread.committed..thread.committed + reach).rev().find(shows) {
                    self.take_out(*thread, thread.committed..last + 1);
                    recovered += last + 1 - thread.committed;
                    thread.committed = last + 1;
                }
            }
            if recovered == before {
                if reach > self.writes as u64 || reach * threads.len() as u64 > MAX_CANDIDATES {
                    break;
                }
                reach *= 4;
            }
        }
        recovered
    }
}

/// Compares a scan with the `progress` of each seat's threads.
pub fn audit(picker: &Picker, pieces: Pieces, progress: &[Vec<u64>], sums: &Sums) -> Result<Finding> {
    let mut threads = Vec::new();
    for (seat, counts) in (0..).zip(progress) {
        threads.extend((0..).zip(counts).map(|(index, count)| Thread {
            seat,
            index,
            committed: count & !STOPPED,
            stopped: count & STOPPED != 0,
        }));
    }
    let acknowledged = threads.iter().map(|thread| thread.committed).sum();
    let mut rest = Remainder { picker, pieces, writes: sums.writes as i64, buckets: sums.buckets.clone() };
    let shares = map_in_parallel(REPLAY_SHARES, |share| {
        let mut part = Remainder { picker, pieces, writes: 0, buckets: vec![0; sums.buckets.len()] };
        for &thread in threads.iter().skip(share).step_by(REPLAY_SHARES) {
            part.take_out(thread, 0..thread.committed);
        }
        Ok(part)
    })?;
    for share in shares {
        rest.writes += share.writes;
        rest.buckets.iter_mut().zip(share.buckets).for_each(|(sum, part)| *sum = sum.wrapping_add(part));
    }

    threads.retain(|thread| !thread.stopped);
    let recovered = rest.recover(&mut threads);
    let unsettled = rest.buckets.iter().filter(|&&bucket| bucket != 0).count() as i64;
    let is_balanced = rest.buckets.iter().fold(0u64, |sum, bucket| sum.wrapping_add(*bucket)) == 0;
    Ok(if unsettled == 0 && rest.writes == 0 {
        Finding::Exact { acknowledged, recovered }
    } else if is_balanced && !threads.is_empty() && unsettled > 0 && rest.writes >= 2 * unsettled {
        // No bucket need hold a lone amount, so the search may be stuck with nothing wrong.
        Finding::Unknowable("a process died with too many sections unpublished for so little data".into())
    } else {
        let kind = match rest.writes {
            _ if !is_balanced => "a section is there in part",
            ..0 => "acknowledged sections are lost",
            0 => "the sections that are there are not the acknowledged ones",
            1.. => "sections are there twice, or although they failed",
        };
        Finding::Wrong(format!("{kind}: {:+} writes, in {unsettled} groups of records", rest.writes))
    })
}

#[cfg(test)]
#[path = "audit_tests.rs"]
mod tests;
