//! The threads that read cold pages. A disk answers many reads at once as quickly as one. They start with the first read, so a node
//! whose data fits its memory has none.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::Builder;

use holdfast_storage::{PageReader, Result};
use holdfast_wire::disk::{DiskOp, PAGE_READS_AT_ONCE};

use super::Answers;

/// They start when memory is short, and a limit on the process counts whole stacks.
const STACK_BYTES: usize = 128 << 10;

pub(super) struct PageReaders {
    reader: PageReader,
    answers: Answers,
    ops: Option<Sender<DiskOp>>,
}

impl PageReaders {
    pub fn new(reader: PageReader, answers: Answers) -> PageReaders {
        PageReaders { reader, answers, ops: None }
    }

    pub fn submit(&mut self, op: DiskOp) {
        let ops = self.ops.get_or_insert_with(|| {
            let (sender, ops) = channel();
            let ops = Arc::new(Mutex::new(ops));
            for _ in 0..PAGE_READS_AT_ONCE {
                let (reader, ops) = (self.reader.clone(), ops.clone());
                let builder = Builder::new().name("pages".into()).stack_size(STACK_BYTES);
                if let Err(error) = self.answers.spawn(builder, move |answers| run(&reader, &ops, answers)) {
                    tracing::warn!(%error, "cold pages are read by fewer threads");
                    break;
                }
            }
            sender
        });
        // If the system has refused every thread, this one reads.
        if let Err(unsent) = ops.send(op) {
            self.answers.send(Ok(self.reader.perform(unsent.0)));
        }
    }
}

fn run(reader: &PageReader, ops: &Mutex<Receiver<DiskOp>>, answers: &Answers) -> Result<()> {
    let next = || ops.lock().unwrap_or_else(PoisonError::into_inner).recv();
    while let Ok(op) = next() {
        answers.send(Ok(reader.perform(op)));
    }
    Ok(())
}
