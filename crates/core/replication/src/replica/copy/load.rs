//! Loading a copy from its file, after the state that it replaces has been dropped.
//!
//! To Raft and on the disk the copy is installed, and only the machine is still empty. So the replica keeps still, as if it were paused,
//! which is always safe. It answers heartbeats alone, so that its leader keeps the entries that follow the copy.

use holdfast_wire::disk::{CHUNK_HEADER_BYTES, Chunks, DiskEvent, DiskOp, FileId};

use crate::host::Host;
use crate::machine::StateMachine;

/// Each step takes the node's thread about a millisecond.
const CHUNKS_PER_STEP: usize = 4;

pub(in crate::replica) struct Loader {
    file: FileId,
    /// Of the next chunk's header.
    offset: u64,
}

impl Loader {
    pub fn begin<S>(file: FileId, cx: &mut Host<S>) -> Loader {
        let loader = Loader { file, offset: 0 };
        loader.ask(0, cx);
        loader
    }

    fn ask<S>(&self, offset: u64, cx: &mut Host<S>) {
        let most_bytes = CHUNKS_PER_STEP * cx.settings.chunk_bytes;
        cx.disk.submit(DiskOp::ReadChunks { file: self.file, offset, most_bytes });
    }

    /// Returns whether the machine is now whole.
    pub fn handle_disk<M: StateMachine>(
        &mut self,
        machine: &mut M,
        event: &DiskEvent,
        cx: &mut Host<M::Shared>,
    ) -> bool {
        let DiskEvent::ChunksRead { file, chunks, rest } = event else { return false };
        if *file != self.file {
            return false;
        }
        let is_loaded = chunks.iter().all(|chunk| {
            let offset = self.offset + CHUNK_HEADER_BYTES;
            self.offset = offset + chunk.len() as u64;
            machine.load_stored(self.file, offset, chunk).is_ok()
        });
        match *rest {
            Chunks::Ended if is_loaded => return true,
            Chunks::More(offset) if is_loaded => self.ask(offset, cx),
            _ => {
                tracing::error!("a copy cannot be read back, so the node starts again and repairs it");
                cx.alarms.must_reread_disk = true;
            }
        }
        false
    }
}
