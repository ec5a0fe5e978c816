//! A read-only try's long reads, made in parts by several tries with its stamp.
//!
//! One try waits for each fetch before it copies the bytes out. With several, the homes, the lane and this thread all work at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::slice::ChunksMut;
use std::sync::Mutex;

use futures_util::future::try_join_all;
use holdfast_client::{Failure, Mode, Moment, Port, Try};
use holdfast_wire::Now;

use crate::lane::LanePort;
use crate::lock::lock;
use crate::{AsyncSection, Result};

/// A try fetches this much at once by itself.
pub(super) const LONGEST_SHORT_READ: usize = 4 << 20;
const PART_BYTES: usize = 1 << 20;
const PARTS_UNDER_WAY: usize = 6;
const READS_REMEMBERED: usize = 256;

/// A process's latest long reads. Most are made once, as in an export, and filling the cache would make those half as long again.
#[derive(Default)]
pub(super) struct EarlierReads(Mutex<VecDeque<Range<u64>>>);

impl EarlierReads {
    /// Returns whether the read repeats some of an earlier one.
    fn note(&self, read: Range<u64>) -> bool {
        let mut reads = lock(&self.0);
        let is_repeated = reads.iter().any(|earlier| earlier.start < read.end && read.start < earlier.end);
        reads.push_front(read);
        reads.truncate(READS_REMEMBERED);
        is_repeated
    }
}

/// The parts that are still to be read, each with its offset.
type Parts<'a> = std::iter::Zip<std::iter::StepBy<std::ops::RangeFrom<u64>>, ChunksMut<'a, u8>>;

struct LongRead<'a> {
    section: Mutex<&'a mut AsyncSection>,
    parts: Mutex<Parts<'a>>,
    moment: Moment,
    deadline: Now,
    is_cacheable: bool,
}

impl LongRead<'_> {
    async fn read_parts(&self) -> Result<(), Failure> {
        loop {
            let Some((offset, into)) = lock(&self.parts).next() else { return Ok(()) };
            let mut helper = self.begin_helper();
            let read = helper.read_part(offset, into, self.is_cacheable).await;
            read.inspect_err(|_| lock(&self.section).attempt.share_loss_of(&helper))?;
            lock(&self.section).attempt.count_help(&helper);
        }
    }

    fn begin_helper(&self) -> Try<LanePort> {
        let section = lock(&self.section);
        let shared = section.attempt.port().shared();
        let mut port = LanePort::new(&section.space().0.lane_of(shared));
        port.own_timeout = Some(self.deadline.saturating_sub(port.now()));
        let mut helper = Try::begin(port, shared.clone(), Mode::ReadOnly);
        helper.leave_uncounted();
        helper.read_as_of(self.moment);
        helper
    }
}

impl AsyncSection {
    pub(super) async fn read_long(&mut self, offset: u64, into: &mut [u8]) -> Result<()> {
        let deadline = self.attempt.port().now().saturating_add(self.attempt.port().timeout());
        let moment = self.attempt.moment().await.map_err(|failure| self.explain(failure))?;
        self.long_reads.push((offset, into.len()));
        let is_repeated = self.space().0.earlier_reads.note(offset..offset + into.len() as u64);
        let read = LongRead {
            // A program takes a snapshot for the sake of the cache.
            is_cacheable: (is_repeated || self.as_of.is_some()) && self.attempt.would_cache(into.len()),
            parts: Mutex::new((offset..).step_by(PART_BYTES).zip(into.chunks_mut(PART_BYTES))),
            section: Mutex::new(self),
            moment,
            deadline,
        };
        let result = try_join_all((0..PARTS_UNDER_WAY).map(|_| read.read_parts())).await;
        result.map(drop).map_err(|failure| {
            self.attempt.fail(failure);
            self.explain(failure)
        })
    }

    /// Has the try itself read what its helpers did, so that it can wait for a change there.
    pub(super) async fn repeat_long_reads(&mut self) -> Result<()> {
        for (offset, len) in std::mem::take(&mut self.long_reads) {
            let mut part = vec![0; LONGEST_SHORT_READ];
            for done in (0..len).step_by(part.len()) {
                self.read_at(offset + done as u64, &mut part[..LONGEST_SHORT_READ.min(len - done)]).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_testbed::Cluster;

    use crate::collections::Array;
    use crate::{Result, Section, Space};

    /// Each read has a timeout of its own.
    #[test]
    fn a_whole_array_is_copied_in_reads_of_a_bounded_length() {
        const LEN: usize = 80 << 20;
        let cluster = Cluster::start(1, 2);
        let space = Space::attach(cluster.cluster_file()).unwrap();
        space.set_timeout(std::time::Duration::from_secs(60));
        let array = space.run(|section| Array::<u8>::create(section, LEN)).unwrap();
        space.run(|section| array.write(section, LEN - 1, &[7])).unwrap();
        let copy = |section: &mut Section| -> Result<Vec<usize>> {
            assert_eq!(array.to_vec(section)?[LEN - 2..], [0, 7]);
            Ok(section.0.long_reads.iter().map(|&(_, len)| len >> 20).collect())
        };
        assert_eq!(space.run_read_only(copy), Ok(vec![32, 32, 16]));
    }
}
