//! Threads that make calls, as `hf_call` does: first in their own thread, and at an executor once they meet a busy line.

use std::rc::Rc;

use bytes::Bytes;
use holdfast_checker::{self as checker, Client, ClientId};
use holdfast_client::{BusyAddresses, Failure, Mode, Port, Sent, send_call};
use holdfast_wire::message::{ExecutorKey, ProcedureId};
use holdfast_wire::space::Lines;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::executors::Executors;
use super::{Load, is_closing, join, note_failure, procedures};
use crate::world::{Body, MadeCall, Place, Program, Stroke};
use crate::{MILLI, Micros, SECOND, Seen, spread};

/// Callers' threads are numbered from here, after those that run plain sections.
const FIRST_THREAD: u16 = 1 << 15;

/// How many threads make which calls.
#[derive(Clone, Copy, Debug)]
pub struct Calls {
    /// In each program.
    pub threads: u16,
    /// The mean pause between a thread's bursts of calls.
    pub think: Micros,
    /// The most calls in a burst.
    pub burst: u32,
    /// The share of calls that scribble. The others carry out the checker's plans.
    pub scribbles: f64,
    /// The share that are sent without having met a busy line, as if the process remembered one.
    pub sent_at_once: f64,
    /// The share whose procedure hangs in an executor.
    pub hangs: f64,
    /// How many builds of the program there are. Each has an executor of its own, and they fight over the same lines.
    pub builds: u16,
    /// How many keys the calls name, by their addresses. Each has an executor too.
    pub keys: u64,
    /// The bound on an executor's lines.
    pub executor_bytes: usize,
    /// A caller's timeout, if it is shorter than usual.
    pub timeout: Option<Micros>,
}

impl Calls {
    /// `is_timed`: every call must succeed in time, so none has a short timeout, and procedures seldom hang.
    pub fn draw(seed: u64, is_timed: bool) -> Calls {
        let mut rng = SmallRng::seed_from_u64(seed ^ 0xCA11);
        let threads = rng.random_range(1..=6);
        let burst = spread(&mut rng, 1, 8) as u32;
        Calls {
            threads,
            think: spread(&mut rng, 10 * MILLI, 80 * MILLI) * u64::from(threads) * u64::from(burst),
            burst,
            scribbles: [0.0, 0.5, 0.5, 1.0][rng.random_range(0..4)],
            sent_at_once: [0.0, 0.5, 1.0, 1.0][rng.random_range(0..4)],
            hangs: [0.0, 0.0, if is_timed { 0.001 } else { 0.01 }][rng.random_range(0..3)],
            builds: [1, 1, 1, 2][rng.random_range(0..4)],
            executor_bytes: [2 << 10, 8 << 10, 1 << 20][rng.random_range(0..3)],
            timeout: (!is_timed && rng.random_ratio(1, 3)).then(|| spread(&mut rng, 5 * MILLI, 2 * SECOND)),
            keys: [0, 0, 0, 2][rng.random_range(0..4)],
        }
    }
}

/// What the callers of one program share.
pub struct Library {
    busy: BusyAddresses,
    /// One for each key, or for none.
    executors: Vec<(ProcedureId, Rc<Executors>)>,
}

impl Library {
    pub fn new(calls: Calls, process: u16) -> Rc<Library> {
        let procedure = ProcedureId((process % calls.builds).into());
        let keys = (0..calls.keys).map(ExecutorKey::of).chain((calls.keys == 0).then(ExecutorKey::default));
        let executors =
            keys.map(|key| procedure.with_key(key)).map(|id| (id, Executors::new(id, calls.executor_bytes)));
        Rc::new(Library { busy: BusyAddresses::new(), executors: executors.collect() })
    }
}

/// How a call's runs in its caller's thread ended.
enum Here {
    /// With the run whose output counts.
    Done(Result<usize, Failure>),
    /// It met this busy line, after it had read those.
    Busy(u64, Vec<Lines>),
}

/// One thread of load.
pub async fn work(program: Program, library: Rc<Library>, load: Load, thread: u16, mut rng: SmallRng) {
    let calls = load.calls.expect("the load has calls");
    join(&program).await;
    let id = ClientId { process: program.process, thread: FIRST_THREAD + thread };
    let mut client = Client::new(load.shape, id, rng.random());
    let mut caller = Caller { program, library };
    caller.program.timeout = calls.timeout.map_or(caller.program.timeout, std::time::Duration::from_micros);
    while !is_closing(&caller.program) {
        for _ in 0..rng.random_range(1..=calls.burst) {
            let body = match rng.random_bool(calls.scribbles) {
                true => Body::Scribble(rng.random()),
                false => Body::Plan(client.call(caller.program.true_time())),
            };
            let hangs_for = rng.random_bool(calls.hangs).then(|| spread(&mut rng, 10 * MILLI, 4 * SECOND));
            caller.make(Rc::new(body), hangs_for, rng.random_bool(calls.sent_at_once)).await;
        }
        caller.program.nap(rng.random_range(1..2 * calls.think)).await;
    }
}

struct Caller {
    program: Program,
    library: Rc<Library>,
}

impl Caller {
    /// Makes one call, and records it for the checker and the oracle.
    async fn make(&self, body: Rc<Body>, hangs_for: Option<Micros>, is_sent_at_once: bool) {
        let program = &self.program;
        let call = program.books.borrow().calls.len();
        let made = MadeCall {
            process: program.cache_owner,
            epoch: program.shared().epoch(),
            body: body.clone(),
            hangs_for,
            began: program.true_time(),
            ended: None,
        };
        program.books.borrow_mut().calls.push(made);
        if let Body::Plan(plan) = &*body {
            program.record([plan.announce()]);
        }
        let result = self.call(call, procedures::about(&body), is_sent_at_once).await;
        let now = program.true_time();
        program.books.borrow_mut().calls[call].ended = Some((now, result));
        result.err().into_iter().for_each(|failure| note_failure(program, failure));
        let Body::Plan(plan) = &*body else { return };
        match result {
            Ok(run) => {
                let output = program.books.borrow().runs[run].record.clone();
                program.record(plan.returned(output.expect("a run that was stopped has no output"), now));
            }
            // It may have taken effect, like the call of a process that has died. The oracle judges whether it was too soon.
            Err(Failure::Forgotten) => {}
            Err(_) => program.record([plan.failed(checker::Failure::Unavailable, now)]),
        }
    }

    /// Returns the run whose output the caller is given.
    async fn call(&self, call: usize, about: u64, is_sent_at_once: bool) -> Result<usize, Failure> {
        let Library { busy, executors } = &*self.library;
        let (procedure, executors) =
            &executors[SmallRng::seed_from_u64(about).random_range(0..executors.len())];
        let program = &self.program;
        let (line, reads) = match busy.find(about, program.now()).or(is_sent_at_once.then_some(about)) {
            Some(line) => (line, Vec::new()),
            None => match self.run_here(call, true).await {
                Here::Done(result) => return result,
                Here::Busy(line, reads) => {
                    busy.note_busy(about, line, program.now());
                    (line, reads)
                }
            },
        };
        let input = [call as u64, procedures::pointer_to(about)].map(u64::to_le_bytes);
        let input = Bytes::copy_from_slice(input.as_flattened());
        let volunteer = || executors.volunteer(program);
        let mut port = program.clone();
        let sent = send_call(&mut port, &program.shared(), *procedure, line, input, reads, volunteer).await?;
        busy.note_sent(about, line, &sent, program.now());
        match sent {
            Sent::Returned { succeeded, result, .. } => {
                let run = crate::world::place_in_books(&result);
                assert_eq!(program.books.borrow().runs[run].succeeded, Some(succeeded));
                Ok(run)
            }
            Sent::Declined => match self.run_here(call, false).await {
                Here::Done(result) => result,
                Here::Busy(..) => panic!("a home turned away a try that was not marked as a call"),
            },
        }
    }

    async fn run_here(&self, call: usize, may_move: bool) -> Here {
        let program = &self.program;
        let mut attempt = program.begin(Mode::Writing);
        if may_move {
            attempt.mark_as_call();
        }
        loop {
            let (run, result) = procedures::run(program, call, Place::Caller(None), &mut attempt).await;
            let mut result = match result {
                Ok(true) => {
                    let is_a_read = |stroke: &Stroke| matches!(stroke, Stroke::Saw(..));
                    let only_reads = program.books.borrow().runs[run].strokes.iter().all(is_a_read);
                    let id = (!only_reads).then(|| attempt.id());
                    program.books.borrow_mut().runs[run].place = Place::Caller(id);
                    attempt.commit_and_settle().await
                }
                Ok(false) => attempt.confirm_current().await,
                Err(failure) => Err(failure),
            };
            if let Err(Failure::Conflict(_) | Failure::Fenced) = result {
                result = attempt.retry().await;
                if result.is_ok() {
                    continue;
                }
            }
            return match result {
                Err(Failure::Busy(line)) => {
                    program.note(Seen::CallMetBusyLine);
                    Here::Busy(line, attempt.lines_read())
                }
                result => Here::Done(result.map(|()| run)),
            };
        }
    }
}
