//! More calls come at once than the executor's one thread can run within the bound of P6.

use std::time::Duration;

use holdfast_client::{Completion, Note, Port, Request};
use holdfast_known::known_issue;
use holdfast_wire::Now;

use super::lost_homes::send_raise;
use super::*;

const CALLS: u64 = 3000;
const RUN_TAKES: Micros = MILLI;

/// A thread whose runs take time. Its clock shows that at once, and the world catches up after each round.
#[derive(Clone)]
struct SlowThread {
    program: Program,
    bumper: Bumper,
    ahead: Rc<Cell<Micros>>,
}

impl Port for SlowThread {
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

impl Procedures for SlowThread {
    fn defined(&mut self) -> &[ProcedureId] {
        self.bumper.defined()
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        let ran = self.bumper.run(call, workspace);
        if let Ran::Succeeded(_) = ran {
            self.ahead.set(self.ahead.get() + RUN_TAKES);
        }
        ran
    }

    async fn end_round(&mut self) {
        self.program.sleep(self.ahead.get()).await;
        self.ahead.set(0);
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}

/// As the library does it.
async fn raise_anywhere(program: Program, at: u64) {
    if send_raise(program.clone(), &[at]).await.unwrap().is_none() {
        let body = async |attempt: &mut Try<Program>| {
            let value = get(attempt, at).await?;
            attempt.write(at, &(value + 1).to_le_bytes())
        };
        run(&program, Mode::Writing, body).await.unwrap();
    }
}

/// Returns how long the slowest call took.
fn flood(lines: u64) -> Micros {
    let (mut world, executor, caller) = stage();
    world.spawn(executor, async |program| {
        let mut thread = SlowThread { program, bumper: Bumper::default(), ahead: Rc::default() };
        let port = thread.clone();
        execute(|| port.clone(), port.program.shared(), executor_config(Box::new(NoPointers)), &mut thread)
            .await;
    });
    world.run_for(100 * MILLI);
    let began = world.now();
    let word = move |nth: u64| nth % lines * LINE_BYTES as u64;
    let calls =
        (0..CALLS).map(|nth| world.spawn(caller, async move |it| raise_anywhere(it, word(nth)).await));
    let mut calls = Vec::from_iter(calls);
    while let Some(call) = calls.pop() {
        world.finish(call);
    }
    let took = world.now() - began;
    (0..lines).for_each(|nth| assert_eq!(read(&mut world, caller, [word(nth)]), Ok([CALLS / lines])));
    took
}

#[test]
fn calls_about_many_lines_go_back_to_their_callers_in_time() {
    let took = flood(CALLS / 6);
    assert!(took < P6_BOUND, "the slowest call took {took} µs");
}

#[test]
fn calls_about_one_line_keep_the_bound() {
    let took = flood(1);
    known_issue("executor-saturates", "the slowest call took", || {
        assert!(took < P6_BOUND, "the slowest call took {took} µs")
    });
}
