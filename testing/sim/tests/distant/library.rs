//! A program's way to make a dispatch, as the library's: in its own thread, or at an executor whose runs take time.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use holdfast_client::executor::{ExecutorConfig, Procedures, Ran, Workspace, execute};
use holdfast_client::{BusyAddresses, Completion, Failure, Mode, Note, Port, Request, Sent, send_call};
use holdfast_sim::Micros;
use holdfast_sim::world::Program;
use holdfast_wire::Now;
use holdfast_wire::message::{Call, ProcedureId};
use holdfast_wire::space::{self, SPACE_BASE};

use crate::queues::{Lines, dispatch, head};

const DISPATCH: ProcedureId = ProcedureId(1);
/// What a run of `queues --calls` takes on a real processor.
const RUN_TAKES: Micros = 25;

/// What the threads of one program share.
#[derive(Default)]
pub struct Library {
    busy: BusyAddresses,
    pub is_executing: Cell<bool>,
    pub declined: Cell<u64>,
}

impl Library {
    pub async fn call(self: &Rc<Self>, program: &Program, input: [u64; 3]) -> Result<u64, Failure> {
        let about = head(input[0]) - SPACE_BASE;
        let (line, reads) = match self.busy.find(about, program.now()) {
            Some(line) => (line, Vec::new()),
            None => match run_here(program, input, true).await {
                (Err(Failure::Busy(line)), reads) => {
                    self.busy.note_busy(about, line, program.now());
                    (line, reads)
                }
                (result, _) => return result,
            },
        };
        let bytes = input.into_iter().flat_map(u64::to_le_bytes).collect();
        let (mut port, shared) = (program.clone(), program.shared());
        let sent =
            send_call(&mut port, &shared, DISPATCH, line, bytes, reads, || self.volunteer(program)).await?;
        self.busy.note_sent(about, line, &sent, program.now());
        let Sent::Returned { result, .. } = sent else {
            self.declined.update(|count| count + 1);
            return run_here(program, input, false).await.0;
        };
        Ok(u64::from_le_bytes(result[..].try_into().expect("the procedure returns a word")))
    }

    fn volunteer(self: &Rc<Self>, program: &Program) {
        if self.is_executing.replace(true) {
            return;
        }
        let (library, mut thread) = (self.clone(), Thread { program: program.clone(), ahead: Rc::default() });
        program.spawn(async move {
            let config = ExecutorConfig {
                memory_bytes: 64 << 20,
                geometry: Box::new(Lines),
                expect_random_access: |_| {},
            };
            let port = thread.clone();
            execute(|| port.clone(), port.program.shared(), config, &mut thread).await;
            library.is_executing.set(false);
        });
    }
}

/// Also returns what its last try has read.
async fn run_here(
    program: &Program,
    input: [u64; 3],
    may_move: bool,
) -> (Result<u64, Failure>, Vec<space::Lines>) {
    let mut attempt = program.begin(Mode::Writing);
    if may_move {
        attempt.mark_as_call();
    }
    loop {
        let mut result = match dispatch(&mut attempt, input).await {
            Ok(pops) => attempt.commit_and_settle().await.map(|()| pops),
            failed => failed,
        };
        if let Err(Failure::Conflict(_) | Failure::Fenced) = result {
            let Err(failure) = attempt.retry().await else { continue };
            result = Err(failure);
        }
        return (result, attempt.lines_read());
    }
}

/// An executor's. Its clock shows a run's time at once, and the world catches up after each round.
#[derive(Clone)]
struct Thread {
    program: Program,
    ahead: Rc<Cell<Micros>>,
}

impl Port for Thread {
    fn random(&self) -> u64 {
        self.program.random()
    }

    fn now(&self) -> Now {
        self.program.now() + Duration::from_micros(self.ahead.get())
    }

    fn timeout(&self) -> Duration {
        self.program.timeout()
    }

    async fn call(&mut self, request: Request) -> Completion {
        self.program.call(request).await
    }

    fn tell(&mut self, note: Note) {
        self.program.tell(note);
    }
}

impl Procedures for Thread {
    fn defined(&mut self) -> &[ProcedureId] {
        &[DISPATCH]
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        self.ahead.update(|ahead| ahead + RUN_TAKES);
        let input = std::array::from_fn(|nth| u64::from_le_bytes(call.input.as_chunks().0[nth]));
        match pin!(dispatch(&mut **workspace, input)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(pops)) => Ran::Succeeded(pops.to_le_bytes().to_vec().into()),
            _ => Ran::Declined,
        }
    }

    async fn end_round(&mut self) {
        self.program.sleep(self.ahead.get()).await;
        self.ahead.set(0);
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}
