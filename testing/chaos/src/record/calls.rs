//! Carries out the checker's plans as calls, and records each.
//!
//! The checker sees only the run whose output came back. What any other run finds wrong on its face, such as half of a
//! write, is recorded by the process that made the run.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::thread::sleep;

use anyhow::{Context, Result};
use holdfast::{Addr, Error, RawProcedure, Section};
use holdfast_checker::{Call, Client, ClientId, Ending, Event, Failure, Micros, Op, OpenTry, Try, TryId};

use super::Recorder;
use super::driver::AFTER_REFUSAL;
use crate::clock::Clock;
use crate::history_file::Writer;

const PROCEDURE: &[u8] = b"chaos";
const OUTPUT_BYTES: usize = 1024;
/// Callers' threads are numbered from here, and the runs that found flaws are recorded as the thread before.
const FIRST_THREAD: u16 = 1 << 15;
/// An executor touches its file this often.
const SIGN_EVERY: Micros = 100_000;

/// A recorder touches this file while it runs other processes' calls.
pub fn executor_path(dir: &Path, process: u16) -> PathBuf {
    dir.join(format!("p{process}.executor"))
}

struct Procedure {
    base: Addr,
    process: u16,
    clock: Clock,
    history: Arc<Writer>,
    sign: PathBuf,
    signed_at: AtomicU64,
    flawed_runs: AtomicU32,
}

pub fn define(recorder: &Recorder) -> Result<()> {
    let procedure = Procedure {
        base: recorder.data.base,
        process: recorder.args.process,
        clock: recorder.clock,
        history: recorder.history.clone(),
        sign: executor_path(&recorder.args.dir, recorder.args.process),
        signed_at: AtomicU64::new(0),
        flawed_runs: AtomicU32::new(0),
    };
    let body = Box::new(move |section: &mut Section, input: &[u8], output: &mut [u8]| {
        procedure.run(section, input, output)
    });
    let raw = RawProcedure {
        body,
        output_len: OUTPUT_BYTES,
        code: define as *const () as usize,
        stays_in_caller: false,
        state: None,
    };
    Ok(recorder.space.define_raw_shared(PROCEDURE, &[], raw)?)
}

impl Procedure {
    fn run(&self, section: &mut Section, input: &[u8], output: &mut [u8]) -> holdfast::Result<()> {
        let call: Call = postcard::from_bytes(input).expect("the input is a call");
        if call.id().client.process != self.process {
            self.sign();
        }
        let mut open = call.run();
        let result = self.follow(&mut open, section);
        let mut record = open.into_record();
        self.report_flaws(&mut record);
        result?;
        postcard::to_slice(&record, output).expect("a plan's record fits");
        if call.fails() { Err(Error::Cancelled) } else { Ok(()) }
    }

    fn follow(&self, open: &mut OpenTry, section: &mut Section) -> holdfast::Result<()> {
        let mut bytes = Vec::new();
        while let Some(op) = open.next_op() {
            match op {
                Op::Read { offset, len } => {
                    bytes.resize(len, 0);
                    section.read(self.base + offset, &mut bytes)?;
                    open.got(&bytes, 0);
                }
                Op::Write { offset, bytes } => section.write(self.base + offset, &bytes)?,
                Op::Add { offset, delta } => section.add(self.base + offset, delta)?,
            }
        }
        Ok(())
    }

    fn sign(&self) {
        let period = self.clock.now() / SIGN_EVERY;
        if self.signed_at.swap(period, Ordering::Relaxed) != period {
            // Only the choice of a victim depends on it.
            _ = std::fs::File::create(&self.sign);
        }
    }

    /// Moves the run's flaws to a try of this process's, without its reads: those may be of calls that are never saved.
    fn report_flaws(&self, record: &mut Try) {
        if record.flaws.is_empty() {
            return;
        }
        let client = ClientId { process: self.process, thread: FIRST_THREAD - 1 };
        let id = TryId { client, number: self.flawed_runs.fetch_add(1, Ordering::Relaxed) + 1 };
        let flawed = Try {
            id,
            began: self.clock.now(),
            reads: Vec::new(),
            writes: Vec::new(),
            sums: Vec::new(),
            adds: Vec::new(),
            flaws: std::mem::take(&mut record.flaws),
            ..*record
        };
        let ended = Event::Ended { id, took: 0, ending: Ending::Failed(Failure::Dropped) };
        if let Err(error) = self.history.append([Event::Tried(flawed), ended]) {
            eprintln!("error: {error:#}");
            std::process::exit(1);
        }
    }
}

/// One thread that makes calls.
pub struct Caller<'a> {
    recorder: &'a Recorder<'a>,
    client: Client,
}

impl<'a> Caller<'a> {
    pub fn new(recorder: &'a Recorder<'a>, nth: u16) -> Caller<'a> {
        let id = ClientId { process: recorder.args.process, thread: FIRST_THREAD + nth };
        Caller { recorder, client: Client::new(recorder.shape, id, recorder.args.seed) }
    }

    pub fn random_call(&mut self) -> Result<()> {
        let Recorder { args, space, data, clock, history, .. } = self.recorder;
        let call = self.client.busy_call(clock.now());
        history.append([call.announce()])?;
        if args.sync {
            history.flush()?;
        }
        let mut output = [0; OUTPUT_BYTES];
        let input = postcard::to_stdvec(&call)?;
        let result = space.call_raw(PROCEDURE, data.base + call.about(), &input, |_| Ok(&mut output));
        let failure = match result {
            Ok(()) => {
                let record = postcard::from_bytes(&output).context("a call returned no record")?;
                return history.append(call.returned(record, clock.now()));
            }
            Err(Error::Cancelled) if call.fails() => Failure::Dropped,
            Err(Error::Unavailable(_)) => Failure::Unavailable,
            Err(Error::NoSpace(_)) => Failure::NoSpace,
            Err(error) => {
                eprintln!("{}: {error}", call.id());
                Failure::Unexpected
            }
        };
        history.append([call.failed(failure, clock.now())])?;
        if failure != Failure::Dropped {
            sleep(AFTER_REFUSAL);
        }
        Ok(())
    }
}
