//! One record of 256 bytes.
//!
//! Besides its balance and write count, a record has a few **lanes**. Each open run owns one lane of every
//! record, and tallies there what it did to the record. So a run can be checked by itself, whatever came before
//! it and whatever runs beside it.
//!
//! Everything is masked with a stream of random bits that starts from a fresh nonce, so every write changes all
//! 256 bytes and none of them compress.

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Four whole lines, so that different records never conflict.
pub const RECORD_BYTES: usize = 256;
/// No record crosses a page.
pub const RECORDS_PER_PAGE: u64 = 16;
/// How many runs can be audited on the same data at once.
pub const LANES: usize = 8;
/// Every record's balance when it is loaded.
pub const OPENING_BALANCE: u64 = 1_000_000;

/// What one run did to a record.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    generation: u32,
    /// How often the run wrote the record, wrapping.
    pub writes: u32,
    /// The sum of the amounts that the run added to the balance.
    pub moved: u64,
}

/// A run's claim on a lane. A lane's later owners have higher generations.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lane {
    /// Which of each record's lanes, below [`LANES`].
    pub index: usize,
    /// The run's own. A tally of any other counts as zero.
    pub generation: u32,
}

/// A record's content, without its mask and checksum.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Record {
    /// Amounts are random 64-bit numbers and sums wrap, so no two mistakes cancel.
    pub balance: u64,
    /// How often it has been credited, by all runs.
    pub writes: u64,
    lanes: [Tally; LANES],
    filler: [u64; 12],
}

/// A record as it is stored. The checksum covers the record's number too, so a misplaced one is damaged.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Sealed {
    nonce: u64,
    masked: [u64; 30],
    checksum: u64,
}

const _: () = assert!(size_of::<Sealed>() == RECORD_BYTES);

impl Record {
    /// As it is loaded: the opening balance, and no writes.
    pub fn opening() -> Record {
        Record { balance: OPENING_BALANCE, ..Record::zeroed() }
    }

    /// Adds `amount` to the balance, and tallies it in `lane` unless a later run has taken that.
    pub fn credit(&mut self, amount: u64, lane: Option<Lane>) {
        self.balance = self.balance.wrapping_add(amount);
        self.writes += 1;
        // A process that outslept its run leaves the lane to its new owner.
        if let Some(lane) = lane.filter(|lane| self.lanes[lane.index].generation <= lane.generation) {
            let Tally { writes, moved, .. } = self.tally(lane);
            let (writes, moved) = (writes.wrapping_add(1), moved.wrapping_add(amount));
            self.lanes[lane.index] = Tally { generation: lane.generation, writes, moved };
        }
    }

    /// What the lane's owner has done to this record.
    pub fn tally(&self, lane: Lane) -> Tally {
        Some(self.lanes[lane.index]).filter(|tally| tally.generation == lane.generation).unwrap_or_default()
    }

    /// Masks it and adds its checksum, for storing as record `number`.
    #[inline]
    pub fn seal(&self, number: u64, nonce: u64) -> Sealed {
        let mut sealed = Sealed { nonce, masked: mask(bytemuck::cast_ref(self), nonce), checksum: 0 };
        sealed.checksum = sealed.compute_checksum(number);
        sealed
    }
}

impl Sealed {
    /// `None` if it is damaged.
    #[inline]
    pub fn open(&self, number: u64) -> Option<Record> {
        (self.checksum == self.compute_checksum(number))
            .then(|| bytemuck::cast(mask(&self.masked, self.nonce)))
    }

    fn compute_checksum(&self, number: u64) -> u64 {
        // Up to 240 bytes the hash takes a much shorter way.
        xxh3_64_with_seed(bytemuck::bytes_of(&self.masked), number ^ self.nonce)
    }
}

/// The stream is wyrand's: one multiplication for each word.
#[inline]
fn mask(words: &[u64; 30], mut state: u64) -> [u64; 30] {
    std::array::from_fn(|nth| {
        state = state.wrapping_add(0x2d35_8dcc_aa6c_78a5);
        let product = u128::from(state) * u128::from(state ^ 0x8bb8_4b93_962e_acc9);
        words[nth] ^ product as u64 ^ (product >> 64) as u64
    })
}
