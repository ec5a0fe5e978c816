//! `holdfast chaos record`: one compute node under the checker's load.
//!
//! Besides the threads that run sections as fast as they can, some make calls. There are two that dawdle in mid-try, one that
//! reads everything every second, one for each home that touches only that home, and one that asks for the outcomes
//! of other threads' and processes' tries, open ones included.

mod calls;
mod data;
mod driver;
pub mod errands;
mod ids;
mod order;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use holdfast::{Error, SectionId, Space};
use holdfast_checker::{Answer, Event, Micros, Plan, Shape, TryId};
use rand::seq::{IndexedRandom, IteratorRandom};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::clock::Clock;
use crate::history_file::{self, Writer};
use calls::Caller;
pub use calls::executor_path;
pub use data::Data;
use driver::Driver;
pub use errands::Errand;
pub use order::DISORDER;

pub const DEFAULT_NAME: &str = "chaos";
const DAWDLE: Duration = Duration::from_millis(30);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const LOCAL_EVERY: Duration = Duration::from_millis(50);
const ASK_EVERY: Duration = Duration::from_millis(20);
const MAX_LOCAL_THREADS: u32 = 16;

#[derive(clap::Args, Debug)]
#[group(id = "record")]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Where to write. Recorders that share a directory ask about each other's tries
    #[arg(long)]
    dir: PathBuf,
    /// This process's number, from 1. Every start of every recorder needs another
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    process: u16,
    /// How long to run [default: until Ctrl-C]
    #[arg(long)]
    seconds: Option<u64>,
    /// Names the data. A check needs every record that was ever made under the name
    #[arg(long, default_value = DEFAULT_NAME)]
    name: String,
    // Off by default, since it adds a flush to each commit; that cost was not measured. It keeps the record whole through a
    // power loss, without which the check could blame the cluster. Turn it on where the recorder's own machine is reset. No
    // journal entry weighs it.
    /// Flush the record before each commit. Needed if DIR may lose power
    #[arg(long)]
    sync: bool,
    // Off by default, since different machines' monotonic clocks cannot be compared. It keeps a step of the time of day out
    // of the record, so turn it on when all recorders share a machine. There is no gain to measure, and no journal entry.
    /// Take times from this machine's monotonic clock, not the time of day. For recorders on one machine only
    #[arg(long)]
    machine_clock: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    load: Load,
}

#[derive(clap::Args, Clone, Debug)]
pub struct Load {
    /// Busy threads in each recorder
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(..=10_000))]
    threads: u16,
    /// Threads in each recorder that make calls, most of them about two busy registers
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(..=10_000))]
    pub callers: u16,
    /// How long each of those rests between sections
    #[arg(long, default_value_t = 0)]
    think_ms: u64,
    /// How many registers all recorders share. Fewer mean more conflicts
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    registers: u32,
    /// Other data, written once and read back at the end, so that copies and checkpoints take time
    #[arg(long, default_value_t = 64)]
    ballast_mib: u32,
}

impl Load {
    pub fn shape(&self) -> Shape {
        Shape::new(self.registers, self.registers.div_ceil(32), 64).with_quiet(16)
    }

    pub fn to_arguments(&self) -> [String; 5] {
        [
            format!("--threads={}", self.threads),
            format!("--callers={}", self.callers),
            format!("--think-ms={}", self.think_ms),
            format!("--registers={}", self.registers),
            format!("--ballast-mib={}", self.ballast_mib),
        ]
    }
}

/// What a recorder's threads share.
struct Recorder<'a> {
    args: &'a Args,
    space: Space,
    shape: Shape,
    data: Data,
    clock: Clock,
    history: Arc<Writer>,
    ids: ids::Slots,
    stop: Arc<AtomicBool>,
    deadline: Micros,
}

pub fn main(args: &Args) -> Result<()> {
    let recorder = Recorder::start(args)?;
    calls::define(&recorder)?;
    recorder.run_load();
    for (name, id) in ids::read_all(&args.dir)? {
        recorder.settle(name, id)?;
    }
    Driver::new(&recorder, u16::MAX).section(&Plan::sweep(&recorder.shape))?;
    recorder.history.flush()?;
    if args.seconds == Some(0) {
        recorder.data.check_ballast(&recorder.space)?;
        order::check(&recorder.space, &data::until_answered(|| Space::attach(&args.cluster))?)?;
    }
    Ok(())
}

impl Recorder<'_> {
    fn start(args: &Args) -> Result<Recorder<'_>> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            // A second signal ends a recorder that is stuck.
            signal_hook::flag::register_conditional_default(signal, stop.clone())?;
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let shape = args.load.shape();
        let space = data::until_answered(|| Space::attach(&args.cluster))?;
        let data = Data::set_up(&space, &args.name, &args.load).context("cannot set up the load's data")?;
        std::fs::create_dir_all(&args.dir)?;
        let ids = ids::Slots::create(&args.dir, args.process).with_context(|| {
            format!("cannot record as process {}; has the number been used?", args.process)
        })?;
        let history = Arc::new(Writer::create(&history_path(&args.dir, args.process), shape)?);
        let clock = if args.machine_clock { Clock::MACHINE } else { Clock::time_of_day() };
        let deadline = args.seconds.map_or(Micros::MAX, |seconds| clock.now() + seconds * 1_000_000);
        Ok(Recorder { args, space, shape, data, clock, history, ids, stop, deadline })
    }

    fn run_load(&self) {
        thread::scope(|scope| {
            let mut threads = 0..;
            let mut driver = || Driver::new(self, threads.next().expect("the range is endless"));
            let think = Duration::from_millis(self.args.load.think_ms);
            for _ in 0..self.args.load.threads {
                let mut busy = driver();
                scope.spawn(move || self.repeat(think, || busy.random_section()));
            }
            for nth in 0..self.args.load.callers {
                let mut caller = Caller::new(self, nth);
                scope.spawn(move || self.repeat(think, || caller.random_call()));
            }
            let mut slow = driver().dawdling(DAWDLE);
            scope.spawn(move || self.repeat(think, || slow.random_section()));
            let (mut patient, plan) =
                (driver().dawdling(4 * DAWDLE), Plan::never_stale(&self.shape, self.args.process));
            scope.spawn(move || self.repeat(Duration::ZERO, || patient.section(&plan)));
            let (mut sweeper, sweep) = (driver(), Plan::sweep(&self.shape));
            scope.spawn(move || self.repeat(SWEEP_EVERY, || sweeper.section(&sweep)));
            // With many homes, each process takes others.
            let (homes, first) = (self.space.home_count(), u32::from(self.args.process) * MAX_LOCAL_THREADS);
            for home in (first..first + homes.min(MAX_LOCAL_THREADS)).map(|home| home % homes) {
                let mut local = driver();
                let section = move || self.local_plan(home).map_or(Ok(()), |plan| local.section(&plan));
                scope.spawn(move || self.repeat(LOCAL_EVERY, section));
            }
            scope.spawn(|| self.repeat(errands::LOOK_EVERY, || self.run_errand()));
            self.repeat(ASK_EVERY, || self.ask_about_somebody());
        });
    }

    /// A recorder that cannot record must not go on committing, so an error ends the process.
    fn repeat(&self, rest: Duration, mut work: impl FnMut() -> Result<()>) {
        while !self.stop.load(Ordering::Relaxed) && self.clock.now() < self.deadline {
            if let Err(error) = work() {
                eprintln!("error: {error:#}");
                std::process::exit(1);
            }
            sleep(rest);
        }
    }

    /// Drawn anew each time, since slots move. None if no page of the load is on `home`.
    fn local_plan(&self, home: u32) -> Option<Plan> {
        let is_there =
            |&page: &u32| self.space.home_of(self.data.base + self.shape.page_offset(page)) == Some(home);
        let page = (0..self.shape.pages()).filter(is_there).choose(&mut rand::rng())?;
        Some(Plan::local(&self.shape, page, home))
    }

    fn ask_about_somebody(&self) -> Result<()> {
        match ids::read_all(&self.args.dir)?.choose(&mut rand::rng()) {
            Some(&(name, id)) => self.ask(name, id).map(drop),
            None => Ok(()),
        }
    }

    /// Asks until there is an answer.
    fn settle(&self, name: TryId, id: SectionId) -> Result<Answer> {
        loop {
            match self.ask(name, id)? {
                Some(answer) => return Ok(answer),
                None => sleep(ASK_EVERY),
            }
        }
    }

    fn ask(&self, about: TryId, id: SectionId) -> Result<Option<Answer>> {
        let answer = match self.space.outcome(id) {
            Ok(true) => Answer::Committed,
            Ok(false) => Answer::NotCommitted,
            Err(Error::Forgotten) => Answer::Forgotten,
            Err(Error::Unavailable(_)) => return Ok(None),
            Err(error) => return Err(error).with_context(|| format!("asking for the outcome of {about}")),
        };
        self.history.append([Event::Answer {
            about,
            asker: self.args.process,
            at: self.clock.now(),
            answer,
        }])?;
        Ok(Some(answer))
    }
}

pub fn history_path(dir: &Path, process: u16) -> PathBuf {
    dir.join(format!("p{process}.{}", history_file::EXTENSION))
}
