//! Streaming the state to a new file, so that the log before it can be reused.
//!
//! Once the file is sealed, one atomic batch names it as the new base and restates the entries that follow
//! it. So the group then needs nothing older from the log, even if it has entries that never commit.

use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::disk::{DiskEvent, DiskOp, FileId, Members, Record};
use holdfast_wire::ids::Position;
use holdfast_wire::time::Now;

use super::Replica;
use crate::host::Host;
use crate::machine::{StateMachine, Streamed};

/// Chunks handed to the disk and not yet written.
const MAX_CHUNKS_IN_FLIGHT: usize = 8;
/// The pace of a checkpoint that is not urgent, for each byte that one group logs: a slower one gathers too many patches.
const BYTES_PER_GROUPS_BYTE: f64 = 4.0;
/// Its bounds, for each byte that the node logs. About 0.7 would just keep up with the log of a shared disk.
const LEAST_BYTES_PER_NODES_BYTE: f64 = 0.9;
const MOST_BYTES_PER_NODES_BYTE: f64 = 1.5;
const MOST_SLOWDOWN: u64 = 8;

/// Spaces out a stream's chunks to a rate, allowing a short burst after a long round.
#[derive(Debug)]
pub struct Pace {
    pub next_at: Now,
}

impl Pace {
    const BURST: Duration = Duration::from_millis(5);

    pub fn take<S>(&mut self, bytes_per_s: u64, cx: &Host<S>) -> bool {
        let due = cx.clock.now >= self.next_at;
        if due {
            let gap = Duration::from_secs_f64(cx.settings.chunk_bytes as f64 / bytes_per_s as f64);
            self.next_at = self.next_at.max(cx.clock.now.saturating_sub(Self::BURST)) + gap;
        }
        due
    }
}

#[derive(Debug)]
pub(super) struct Checkpoint {
    /// Also names the stream.
    file: FileId,
    chunks_in_flight: usize,
    pace: Pace,
    is_urgent: bool,
    /// When, and how much the node had logged by then.
    began: (Now, u64),
    end: Option<(Position, Members)>,
    sealed: bool,
}

impl Checkpoint {
    /// A burst slows its node down, and with it every section that touches the node. So it takes the time that it has.
    fn bytes_per_s<S>(&self, cx: &Host<S>) -> u64 {
        let most = cx.settings.checkpoint_bytes_per_s;
        if self.is_urgent || cx.health.disk_low {
            return most;
        }
        let log_bytes_per_s =
            (cx.disk.logged_bytes() - self.began.1) as f64 / (cx.clock.now - self.began.0).as_secs_f64();
        let times = (BYTES_PER_GROUPS_BYTE / cx.budget.replica_count as f64)
            .clamp(LEAST_BYTES_PER_NODES_BYTE, MOST_BYTES_PER_NODES_BYTE);
        ((log_bytes_per_s * times) as u64).clamp(most.div_ceil(MOST_SLOWDOWN), most)
    }

    pub fn next_wake(&self) -> Option<Now> {
        (self.end.is_none() && self.chunks_in_flight < MAX_CHUNKS_IN_FLIGHT).then_some(self.pace.next_at)
    }

    /// The entries after this index must stay in memory, to be restated.
    pub fn end_index(&self) -> Option<u64> {
        self.end.as_ref().map(|(at, _)| at.index)
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn begin_checkpoint(&mut self, is_urgent: bool, cx: &mut Host<M::Shared>) {
        let checkpoint = self.checkpoint.get_or_insert_with(|| {
            let file = cx.random();
            self.machine.open_stream(file);
            let (pace, began) = (Pace { next_at: cx.clock.now }, (cx.clock.now, cx.disk.logged_bytes()));
            Checkpoint { file, chunks_in_flight: 0, pace, is_urgent, began, end: None, sealed: false }
        });
        checkpoint.is_urgent |= is_urgent;
    }

    pub(super) fn abandon_checkpoint(&mut self, cx: &mut Host<M::Shared>) {
        if let Some(Checkpoint { file, .. }) = self.checkpoint.take() {
            self.machine.close_stream(file);
            cx.disk.submit(DiskOp::Discard { file });
        }
    }

    pub(super) fn handle_checkpoint_file(&mut self, event: &DiskEvent, cx: &mut Host<M::Shared>) {
        let Some(checkpoint) = &mut self.checkpoint else { return };
        match *event {
            DiskEvent::ChunkWritten { file } if file == checkpoint.file => checkpoint.chunks_in_flight -= 1,
            DiskEvent::Sealed { file } if file == checkpoint.file => checkpoint.sealed = true,
            DiskEvent::FileFailed { file } if file == checkpoint.file => self.abandon_checkpoint(cx),
            _ => {}
        }
    }

    /// Where in the log the machine's state stands.
    pub(super) fn stream_end(&self) -> (Position, Members) {
        (self.log().position(self.applied()).expect("the applied entry is kept"), self.members.clone())
    }

    pub(super) fn advance_checkpoint(&mut self, cx: &mut Host<M::Shared>) {
        let Some(mut checkpoint) = self.checkpoint.take() else { return };
        let file = checkpoint.file;
        if let (true, Some((at, members))) = (checkpoint.sealed, &checkpoint.end) {
            tracing::debug!(group = %self.group, index = at.index, "checkpoint written");
            let force = self.force_due_with_base();
            self.write_base(Some(file), *at, members.clone(), cx);
            if let Some(generation) = force {
                self.go_on_alone(generation, Bytes::new(), cx);
            }
            return;
        }
        while checkpoint.next_wake().is_some() && checkpoint.pace.take(checkpoint.bytes_per_s(cx), cx) {
            let (chunks, last) = match self.machine.stream(file, cx.settings.chunk_bytes) {
                Streamed::More(chunks) => (chunks, false),
                Streamed::Last(chunks) => (chunks, true),
                Streamed::Overrun => return cx.disk.submit(DiskOp::Discard { file }),
            };
            checkpoint.chunks_in_flight += chunks.len();
            chunks.into_iter().for_each(|bytes| cx.disk.submit(DiskOp::Chunk { file, bytes }));
            if last {
                checkpoint.end = Some(self.stream_end());
                cx.disk.submit(DiskOp::Seal { file });
            }
        }
        self.checkpoint = Some(checkpoint);
    }

    pub(super) fn write_base(
        &mut self,
        file: Option<FileId>,
        at: Position,
        members: Members,
        cx: &mut Host<M::Shared>,
    ) {
        let group = self.group;
        // A copy, or what mends a damaged log, holds state that is nowhere else on the disk.
        if self.needs_base || at.index > self.raft.flushed() {
            self.base_batch = cx.disk.batch();
        }
        self.end_damage(cx);
        cx.disk.log(Record::Base { group, file, at, members });
        for entry in self.log().after(at.index) {
            cx.disk.log(Record::Entry { group, entry: entry.clone() });
        }
        for entry in self.loose_entries() {
            cx.disk.log(Record::Loose { group, entry: entry.clone() });
        }
        if self.comparison.is_borrowed {
            cx.disk.log(Record::Origin { group, is_borrowed: true });
        }
        self.write_state(cx);
    }
}
