//! Storage's parts, on four threads, so that neither a checkpoint nor housekeeping delays a flush.
//!
//! The channels are bounded by their users. The server stops taking input at [`MAX_UNFLUSHED_BYTES`], the
//! protocol sends a file's next chunk only when an earlier one is written, and each op has one answer.

mod page_readers;

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::thread::Builder;
use std::time::{Duration, Instant};

use holdfast_storage::{Checkpoints, Keeper, Log, Recall, Result, Scrubber, Storage};
use holdfast_transport::Waker;
use holdfast_wire::disk::{DiskEvent, DiskOp, Record};

use self::page_readers::PageReaders;
use crate::Error;
use crate::metrics::Metrics;

/// A last resort: the protocol stops taking entries at half of this.
const MAX_UNFLUSHED_BYTES: u64 = 256 << 20;
/// How often an idle log looks whether its end record must be written again.
const QUIET: Duration = Duration::from_secs(1);
/// How often batches that wait for a segment or for room are tried again.
const RETRY: Duration = Duration::from_millis(2);
/// A disk that hangs must not keep the node from stopping.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

struct Batch {
    number: u64,
    records: Vec<Record>,
    /// How long after its flush has begun the next may begin.
    flush_period: Duration,
}

pub(crate) struct DiskThreads {
    log: Sender<Batch>,
    checkpoints: Sender<DiskOp>,
    reader: Sender<DiskOp>,
    page_readers: PageReaders,
    answers: Receiver<Result<DiskEvent>>,
    /// Each unflushed batch's number and size.
    unflushed: VecDeque<(u64, u64)>,
    unflushed_bytes: u64,
}

/// A thread's way back to the server.
#[derive(Clone)]
struct Answers {
    sender: Sender<Result<DiskEvent>>,
    waker: Waker,
}

impl Answers {
    fn send(&self, answer: Result<DiskEvent>) {
        if self.sender.send(answer).is_ok() {
            self.waker.wake();
        }
    }

    fn spawn(
        &self,
        builder: Builder,
        work: impl FnOnce(&Answers) -> Result<()> + Send + 'static,
    ) -> std::result::Result<(), Error> {
        let answers = self.clone();
        let thread = move || match catch_unwind(AssertUnwindSafe(|| work(&answers))) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => answers.send(Err(error)),
            // A node that lived on without this thread would look healthy and save nothing.
            Err(_panic) => std::process::abort(),
        };
        let spawned = builder.spawn(thread);
        spawned.map(drop).map_err(|cause| Error::System("start a thread", cause))
    }
}

impl DiskThreads {
    pub fn start(
        storage: Storage,
        waker: Waker,
        metrics: Metrics,
    ) -> std::result::Result<DiskThreads, Error> {
        let (log, batches) = channel();
        let (checkpoints, ops) = channel();
        let (reader, reads) = channel();
        let (nudge, nudges) = sync_channel(1);
        let (sender, answers) = channel();
        let back = Answers { sender, waker };
        let named = |name: &str| Builder::new().name(name.into());
        back.spawn(named("log"), move |back| run_log(storage.log, &batches, &nudge, back, &metrics))?;
        back.spawn(named("checkpoints"), move |back| run_checkpoints(storage.checkpoints, &ops, back))?;
        back.spawn(named("keeper"), move |back| run_keeper(storage.keeper, &nudges, back))?;
        back.spawn(named("reader"), move |back| run_reader(storage.recall, storage.scrubber, &reads, back))?;
        let page_readers = PageReaders::new(storage.page_reader, back);
        Ok(DiskThreads {
            log,
            checkpoints,
            reader,
            page_readers,
            answers,
            unflushed: VecDeque::new(),
            unflushed_bytes: 0,
        })
    }

    /// A thread that is gone has left its error for [`DiskThreads::next_event`], so sends need no check.
    pub fn submit(&mut self, op: DiskOp, flush_period: Duration) {
        match op {
            DiskOp::Append { batch, records } => {
                let bytes = records.iter().map(memory_bytes).sum();
                self.unflushed.push_back((batch, bytes));
                self.unflushed_bytes += bytes;
                let _ = self.log.send(Batch { number: batch, records, flush_period });
            }
            DiskOp::Read { .. }
            | DiskOp::ReadChunks { .. }
            | DiskOp::FindPieces { .. }
            | DiskOp::Replay { .. } => drop(self.reader.send(op)),
            DiskOp::ReadPages { .. } | DiskOp::Probe { .. } => self.page_readers.submit(op),
            op => drop(self.checkpoints.send(op)),
        }
    }

    pub fn next_event(&mut self) -> Result<Option<DiskEvent>> {
        let event = self.answers.try_recv().ok().transpose()?;
        if let Some(DiskEvent::Flushed { batch }) = event {
            let flushed = self.unflushed.partition_point(|(number, _)| *number <= batch);
            self.unflushed_bytes -= self.unflushed.drain(..flushed).map(|(_, bytes)| bytes).sum::<u64>();
        }
        Ok(event)
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes
    }

    pub fn is_swamped(&self) -> bool {
        self.unflushed_bytes >= MAX_UNFLUSHED_BYTES
    }

    /// Lets the threads finish what they were given, and waits for them.
    pub fn stop(self) -> Result<()> {
        drop((self.log, self.checkpoints, self.reader, self.page_readers));
        let deadline = Instant::now() + STOP_TIMEOUT;
        while let Ok(answer) = self.answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            answer?;
        }
        Ok(())
    }
}

fn memory_bytes(record: &Record) -> u64 {
    let data_bytes = if let Record::Entry { entry, .. } = record { entry.data.len() } else { 0 };
    (size_of::<Record>() + data_bytes) as u64
}

fn run_log(
    mut log: Log,
    batches: &Receiver<Batch>,
    keeper: &SyncSender<()>,
    answers: &Answers,
    metrics: &Metrics,
) -> Result<()> {
    loop {
        let timeout = if log.is_idle() { QUIET } else { RETRY };
        let mut first = match batches.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            received => received.ok(),
        };
        loop {
            let mut period = Duration::ZERO;
            for Batch { number, records, flush_period } in first.take().into_iter().chain(batches.try_iter())
            {
                log.append(number, records);
                period = flush_period;
            }
            let began = Instant::now();
            let flushed = log.flush()?.map(|event| answers.send(Ok(event))).is_some();
            if log.needs_keeper() {
                // If the channel is full, the keeper has been nudged already.
                let _ = keeper.try_send(());
            }
            if !flushed {
                break;
            }
            let took = began.elapsed();
            log.note_flush_time(took);
            metrics.note_flush(took);
            std::thread::sleep(period.max(log.period()).saturating_sub(began.elapsed()));
        }
    }
}

fn run_checkpoints(mut checkpoints: Checkpoints, ops: &Receiver<DiskOp>, answers: &Answers) -> Result<()> {
    for op in ops {
        if let Some(event) = checkpoints.perform(op)? {
            answers.send(Ok(event));
        }
    }
    Ok(())
}

fn run_keeper(mut keeper: Keeper, nudges: &Receiver<()>, answers: &Answers) -> Result<()> {
    let origin = Instant::now();
    loop {
        keeper.tend(origin.elapsed())?.into_iter().for_each(|event| answers.send(Ok(event)));
        if nudges.recv_timeout(keeper.timeout()) == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
    }
}

fn run_reader(
    mut recall: Recall,
    mut scrubber: Scrubber,
    reads: &Receiver<DiskOp>,
    answers: &Answers,
) -> Result<()> {
    let origin = Instant::now();
    loop {
        match reads.recv_timeout(scrubber.timeout(origin.elapsed())) {
            Ok(op) => answers.send(Ok(recall.perform(op))),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        scrubber.step(origin.elapsed()).into_iter().for_each(|event| answers.send(Ok(event)));
    }
}
