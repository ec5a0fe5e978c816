//! A fold for a home that is being replayed, and so can have no new base.
//!
//! A *spill* is a file of the home's pages that no base names. Cold pages are read from it until the next checkpoint, and a start
//! deletes it. So the durable state stays the old base and the whole log, and any start can spill again.

use std::sync::{Arc, Weak};

use holdfast_pages::{PageStore, Port, Selection};
use holdfast_wire::disk::{DiskEvent, DiskOp, FileId};

use crate::host::Host;

const MOST_CHUNKS_IN_FLIGHT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Streaming,
    Sealing,
    Sealed,
    /// The disk had no room for it.
    Failed,
}

/// Nothing is applied to the store meanwhile.
pub(super) struct Spill {
    port: Weak<Port>,
    file: FileId,
    chunks_in_flight: usize,
    stage: Stage,
}

impl Spill {
    pub fn begin(pages: &mut PageStore, cx: &mut Host) -> Spill {
        let file = cx.random();
        tracing::info!(home = pages.port().home(), "the replay spills a home's pages, since memory is short");
        pages.open_stream(file, Selection::Checkpoint);
        Spill { port: Arc::downgrade(pages.port()), file, chunks_in_flight: 0, stage: Stage::Streaming }
    }

    pub fn is_of(&self, pages: &PageStore) -> bool {
        std::ptr::eq(self.port.as_ptr(), Arc::as_ptr(pages.port()))
    }

    pub fn handle_disk(&mut self, event: &DiskEvent) {
        match *event {
            DiskEvent::ChunkWritten { file } if file == self.file => self.chunks_in_flight -= 1,
            DiskEvent::Sealed { file } if file == self.file => self.stage = Stage::Sealed,
            DiskEvent::FileFailed { file } if file == self.file => self.stage = Stage::Failed,
            _ => {}
        }
    }

    /// It is over once this returns that it is sealed, or has failed.
    pub fn advance(&mut self, pages: &mut PageStore, cx: &mut Host) -> Stage {
        let file = self.file;
        while self.stage == Stage::Streaming && self.chunks_in_flight < MOST_CHUNKS_IN_FLIGHT {
            let (chunks, is_last) = pages.stream(file, cx.settings.chunk_bytes).expect("no write outruns it");
            if chunks.is_empty() && !is_last {
                break;
            }
            self.chunks_in_flight += chunks.len();
            chunks.into_iter().for_each(|bytes| cx.disk.submit(DiskOp::Chunk { file, bytes }));
            if is_last {
                cx.disk.submit(DiskOp::Seal { file });
                self.stage = Stage::Sealing;
            }
        }
        if matches!(self.stage, Stage::Sealed | Stage::Failed) {
            pages.close_stream(file);
        }
        if self.stage == Stage::Sealed {
            pages.rebase(file);
            cx.shared.pager.note_spill(pages.port(), file);
        }
        self.stage
    }

    /// Its store has been dropped.
    pub fn abandon(self, cx: &mut Host) {
        cx.disk.submit(DiskOp::Discard { file: self.file });
    }
}
