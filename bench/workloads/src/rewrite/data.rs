//! The records in the space: finding, loading, rewriting and scanning them.
//!
//! Each size of data has its own named root. It points to one allocation: the directory of runs, the job of
//! loading, and then the records.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytemuck::Zeroable;
use holdfast::{Addr, Section, Space};
use rand::{RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;
use smallvec::SmallVec;

use super::audit::{Pieces, Sums};
use super::picks::{MAX_PICKS, PAGES_PER_STRIPE, Pick};
use super::record::{LANES, Lane, RECORD_BYTES, RECORDS_PER_PAGE, Record, Sealed};
use crate::runner::{Lap, commit_once, look, update};
use crate::team::cells::{get, get_many};
use crate::team::job::Job;
use crate::team::{Directory, MAX_CHECK_TASKS, Part};

const STRIPE_RECORDS: u64 = PAGES_PER_STRIPE * RECORDS_PER_PAGE;
const STRIPE_BYTES: u64 = STRIPE_RECORDS * RECORD_BYTES as u64;
const MIN_BYTES: u64 = 1 << 20;
/// The records that one section loads, and that one scans.
const LOAD_RECORDS: u64 = 4 * STRIPE_RECORDS;
const SCAN_RECORDS: u64 = 16 * STRIPE_RECORDS;
/// How long no piece may get done before the missing ones are taken to be a dead process's.
pub const PIECE_TIMEOUT: Duration = Duration::from_secs(3);

/// The records of one size, loaded in a space.
#[derive(Clone, Copy)]
pub struct Data<'a> {
    /// The space that it lies in.
    pub space: &'a Space,
    /// How many records there are, and how loading and scanning are shared out.
    pub pieces: Pieces,
    /// The recent runs on these records.
    pub directory: Directory<'a>,
    records: Addr,
}

impl<'a> Data<'a> {
    /// Finds the data of this size, rounded up to whole stripes, and loads whatever is missing of it.
    pub fn open(space: &'a Space, bytes: u64, part: Part) -> Result<Data<'a>> {
        ensure!((MIN_BYTES..=1 << 50).contains(&bytes), "--data must be 1MiB or more, and fit in the space");
        let bytes = bytes.next_multiple_of(STRIPE_BYTES);
        let name = format!("bench/rewrite/{bytes}");
        let header_bytes = Directory::BYTES + Job::bytes(MAX_CHECK_TASKS);
        let base = update(space, |section| {
            let mut base = section.root_get(&name)?;
            if base.is_null() {
                base = section.alloc((header_bytes + STRIPE_BYTES + bytes) as usize, Addr::NULL)?;
                section.root_set(&name, base)?;
            }
            Ok(base)
        })
        .with_context(|| format!("cannot find or allocate --data {}", bytesize::ByteSize(bytes)))?;

        let data = Data {
            space,
            pieces: Pieces::new(bytes / RECORD_BYTES as u64),
            directory: Directory { space, addr: base, preferred_places: LANES },
            records: Addr((base.0 + header_bytes).next_multiple_of(STRIPE_BYTES)),
        };
        let job = Job { space, addr: base + Directory::BYTES, tasks: data.pieces.count(), owner: None };
        job.share("loading", part, PIECE_TIMEOUT, |piece| data.load(piece).map(|()| Vec::new()))?;
        Ok(data)
    }

    /// Where the record with this number starts.
    pub fn addr_of(&self, record: u64) -> Addr {
        self.records + record * RECORD_BYTES as u64
    }

    /// The home of each stripe.
    pub fn homes(&self) -> Result<Vec<u32>> {
        let firsts = (0..self.pieces.records).step_by(STRIPE_RECORDS as usize);
        firsts.map(|record| self.space.home_of(self.addr_of(record)).context("a page has no home")).collect()
    }

    fn batches(&self, piece: u64, size: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
        let records = self.pieces.records_of(piece);
        let end = records.end;
        records.step_by(size as usize).map(move |first| first..end.min(first + size))
    }

    fn load(&self, piece: u64) -> Result<()> {
        let mut rng = SplitMix64::from_rng(&mut rand::rng());
        for batch in self.batches(piece, LOAD_RECORDS) {
            let addr = self.addr_of(batch.start);
            let records: Vec<Sealed> =
                batch.map(|number| Record::opening().seal(number, rng.next_u64())).collect();
            // A slow loader may get here after others have finished its piece and begun to run.
            update(self.space, |section| match get::<[u64; 2]>(section, addr)? {
                [0, 0] => section.write(addr, bytemuck::cast_slice(&records)),
                _ => Ok(()),
            })?;
        }
        Ok(())
    }

    /// Reads one piece and sums it up. `owners` are the lanes of all the runs whose tallies count.
    pub fn scan(&self, piece: u64, audited: Option<Lane>, owners: &[Lane]) -> Result<Sums> {
        let mut sums = Sums::for_piece(self.pieces);
        for batch in self.batches(piece, SCAN_RECORDS) {
            let (addr, count) = (self.addr_of(batch.start), batch.end - batch.start);
            let records: Vec<Sealed> = look(self.space, |section| get_many(section, addr, count))?;
            batch.zip(&records).for_each(|(number, sealed)| sums.count(number, sealed, audited, owners));
        }
        Ok(sums)
    }
}

/// One thread's means of committing the measured section.
pub struct Rewriter<'a> {
    data: &'a Data<'a>,
    lane: Option<Lane>,
    nonces: SplitMix64,
    /// Holds what is rewritten for one pick: its record, or its whole page.
    buffer: Vec<Sealed>,
}

impl<'a> Rewriter<'a> {
    /// For one thread. With a `lane`, what it does is tallied there for the audit.
    pub fn new(data: &'a Data<'a>, lane: Option<Lane>, whole_pages: bool) -> Rewriter<'a> {
        let buffer = vec![Sealed::zeroed(); if whole_pages { RECORDS_PER_PAGE as usize } else { 1 }];
        Rewriter { data, lane, nonces: SplitMix64::from_rng(&mut rand::rng()), buffer }
    }

    /// Credits each pick's amount to its record, all in one section that commits exactly once.
    pub fn commit(&mut self, picks: &[Pick], lap: &mut Lap) -> Result<()> {
        let (space, len) = (self.data.space, size_of_val(&self.buffer[..]));
        let ranges: SmallVec<[(Addr, usize); MAX_PICKS]> =
            picks.iter().map(|pick| (self.data.addr_of(self.first_record(pick)), len)).collect();
        ranges.iter().for_each(|&(addr, _)| lap.touch(space.home_of(addr)));
        let mut damaged = None;
        let result = commit_once(space, lap, |section| {
            section.prefetch(&ranges)?;
            picks.iter().try_for_each(|pick| self.rewrite(section, pick, &mut damaged))
        });
        // Even a try that fails must read whole records.
        if let Some(number) = damaged {
            bail!("a section read record {number} with a wrong checksum");
        }
        result
    }

    /// Rewrites the picks in so many tries, and leaves the last one open, as a thread that hangs would.
    pub fn leave_open(&mut self, picks: &[Pick], tries: u32) -> Result<Section> {
        let mut section = self.data.space.begin()?;
        loop {
            let result = picks.iter().try_for_each(|pick| self.rewrite(&mut section, pick, &mut None));
            match result {
                Ok(()) if section.tries() >= tries => return Ok(section),
                Err(error) if !error.is_retryable() => return Err(error.into()),
                _ => section.retry()?,
            }
        }
    }

    fn first_record(&self, pick: &Pick) -> u64 {
        pick.record & !(self.buffer.len() as u64 - 1)
    }

    fn rewrite(
        &mut self,
        section: &mut Section,
        pick: &Pick,
        damaged: &mut Option<u64>,
    ) -> holdfast::Result<()> {
        let first = self.first_record(pick);
        section.read(self.data.addr_of(first), bytemuck::cast_slice_mut(&mut self.buffer))?;
        for (number, sealed) in (first..).zip(&mut self.buffer) {
            let Some(mut record) = sealed.open(number) else {
                *damaged = Some(number);
                continue;
            };
            if number == pick.record {
                record.credit(pick.amount, self.lane);
            }
            *sealed = record.seal(number, self.nonces.next_u64());
        }
        section.write(self.data.addr_of(first), bytemuck::cast_slice(&self.buffer))
    }
}
