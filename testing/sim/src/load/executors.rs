//! A program's executor, as a simulated thread that runs the real [`execute`].
//!
//! A procedure takes no simulated time, so a hang is staged at the thread's port: nothing more gets out until it is over.
//! Meanwhile the program starts another executor, as the library's watchdog does.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use holdfast_client::executor::{ExecutorConfig, Procedures, Ran, Vantage, Workspace, execute};
use holdfast_client::{Completion, Note, Port, Request};
use holdfast_wire::message::{Call, CallId, ExecutorKey, ProcedureId};
use holdfast_wire::{Now, Time};

use super::procedures::{self, Pointers};
use crate::world::{Place, Program, place_in_books};
use crate::{MILLI, Micros, Seen};

/// The library gives a run up after this long.
const OVERRUN: Micros = 400 * MILLI;
/// An executor that makes more runs without waiting for anything is spinning.
const MAX_RUNS_AT_ONCE: u32 = 100_000;

/// Starts a program's executors of one key, one at a time.
pub struct Executors {
    procedure: ProcedureId,
    memory_bytes: usize,
    is_running: Cell<bool>,
    /// The calls that have hung here, and go back to their callers.
    overran: RefCell<Vec<usize>>,
}

/// What becomes of an executor's notes and requests.
#[derive(Default)]
struct Hang {
    until: Cell<Micros>,
    held_back: RefCell<Vec<Note>>,
}

impl Executors {
    pub fn new(procedure: ProcedureId, memory_bytes: usize) -> Rc<Executors> {
        Rc::new(Executors {
            procedure,
            memory_bytes,
            is_running: Cell::new(false),
            overran: RefCell::default(),
        })
    }

    pub fn volunteer(self: &Rc<Self>, program: &Program) {
        if !self.is_running.replace(true) {
            program.spawn(self.clone().run(program.clone()));
        }
    }

    async fn run(self: Rc<Self>, program: Program) {
        program.note(Seen::ExecutorStarted);
        let port = HangingPort { program: program.clone(), hang: Rc::default() };
        let config = ExecutorConfig {
            memory_bytes: self.memory_bytes,
            geometry: Box::new(Pointers),
            expect_random_access: |_| {},
        };
        let mut runner = Runner {
            executors: self.clone(),
            port: port.clone(),
            time: Time::ZERO,
            showings: Vec::new(),
            previous: None,
            latest_runs: BTreeMap::new(),
            runs_at_once: (0, 0),
            is_dismissed: false,
        };
        execute(|| port.clone(), program.shared(), config, &mut runner).await;
        port.clone().await_end_of_hang().await;
        if !runner.is_dismissed {
            self.is_running.set(false);
        }
    }
}

#[derive(Clone)]
struct HangingPort {
    program: Program,
    hang: Rc<Hang>,
}

impl HangingPort {
    async fn await_end_of_hang(&mut self) {
        self.program.sleep(self.hang.until.get().saturating_sub(self.program.true_time())).await;
        self.let_notes_out();
    }

    fn let_notes_out(&mut self) {
        if self.program.true_time() >= self.hang.until.get() {
            self.hang.held_back.take().into_iter().for_each(|note| self.program.tell(note));
        }
    }
}

impl Port for HangingPort {
    fn random(&self) -> u64 {
        self.program.random()
    }

    fn now(&self) -> Now {
        self.program.now()
    }

    fn timeout(&self) -> Duration {
        self.program.timeout()
    }

    async fn call(&mut self, request: Request) -> Completion {
        self.await_end_of_hang().await;
        let completion = self.program.call(request).await;
        self.await_end_of_hang().await;
        completion
    }

    fn tell(&mut self, note: Note) {
        self.hang.held_back.borrow_mut().push(note);
        self.let_notes_out();
    }
}

struct Runner {
    executors: Rc<Executors>,
    port: HangingPort,
    /// For the next run.
    time: Time,
    showings: Vec<(usize, bool)>,
    previous: Option<usize>,
    latest_runs: BTreeMap<CallId, usize>,
    /// When it last ran anything, and how much.
    runs_at_once: (Micros, u32),
    is_dismissed: bool,
}

impl Runner {
    fn hang(&mut self, call: usize, duration: Micros) {
        let program = self.port.program.clone();
        program.note(Seen::ProcedureHung);
        self.port.hang.until.set(program.true_time() + duration);
        self.executors.overran.borrow_mut().push(call);
        if duration > OVERRUN {
            self.is_dismissed = true;
            let executors = self.executors.clone();
            program.clone().spawn(async move {
                program.sleep(OVERRUN).await;
                executors.run(program).await;
            });
        }
    }
}

impl Procedures for Runner {
    fn defined(&mut self) -> &[ProcedureId] {
        std::slice::from_ref(&self.executors.procedure)
    }

    fn key(&self) -> ExecutorKey {
        self.executors.procedure.key()
    }

    fn note_vantage(&mut self, vantage: Vantage) {
        self.time = vantage.time;
        self.showings
            .extend(vantage.showings.iter().map(|(call, is_shown)| (self.latest_runs[call], *is_shown)));
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        assert_eq!(call.procedure, self.executors.procedure, "a call came to another build of its program");
        let program = self.port.program.clone();
        let now = program.true_time();
        self.runs_at_once = (now, if self.runs_at_once.0 == now { self.runs_at_once.1 + 1 } else { 1 });
        assert!(self.runs_at_once.1 < MAX_RUNS_AT_ONCE, "an executor spins");
        let id = call.id;
        let call = place_in_books(&call.input);
        if self.is_dismissed || self.executors.overran.borrow().contains(&call) {
            return Ran::Declined;
        }
        let place = Place::Executor { time: self.time, previous: self.previous };
        let running = pin!(procedures::run(&program, call, place, &mut **workspace));
        let Poll::Ready((run, result)) = running.poll(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("nothing in a workspace waits")
        };
        self.previous = Some(run);
        self.latest_runs.insert(id, run);
        program.books.borrow_mut().runs[run].showings = std::mem::take(&mut self.showings);
        let hangs_for = program.books.borrow().calls[call].hangs_for;
        if let Some(duration) = hangs_for.filter(|_| result.is_ok() && now >= self.port.hang.until.get()) {
            self.hang(call, duration);
        }
        let output = Bytes::copy_from_slice(&(run as u64).to_le_bytes());
        match result {
            Ok(true) => Ran::Succeeded(output),
            Ok(false) => Ran::Failed(output),
            Err(_) => Ran::Declined,
        }
    }

    fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }
}
