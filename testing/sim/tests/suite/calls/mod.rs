//! Calls, with the real executor: the words in which their scenarios are written.
//!
//! The usual procedure adds 1 to [`X`] and to [`Y`], and returns the new value, then its input. Its calls are about [`X`], so home 0 is their
//! witness, and home 1 only takes part. The values that calls return show how often each took effect, and in what order.

mod aftermath;
mod busy;
pub mod chains;
mod circles;
mod gathering;
mod last_votes;
pub mod leftovers;
mod lost_homes;
mod neighbours;
mod places;
mod reruns;
mod saturated;
pub mod sharing;
mod side_by_side;
mod steps;
pub mod traps;
mod walled;
mod warming;

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use holdfast_client::executor::{ExecutorConfig, Geometry, Procedures, Ran, Workspace, execute};
use holdfast_client::{Failure, Mode, Sent, Try, send_call};
use holdfast_sim::world::{Envelope, Job, Program};
use holdfast_sim::{MILLI, Micros, SECOND, World, load};
use holdfast_wire::message::{
    Call, Event, FromCaller, HomeReply, HomeRequest, ProcedureId, ToCaller, ToExecutor,
};
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::{HomeId, Message, Peer};

use crate::stage::*;

const BUMP: ProcedureId = ProcedureId(1);
/// Adds to [`Y`] alone, for a scenario in which it must never take effect.
const BUMP_Y: ProcedureId = ProcedureId(2);
/// Reads and raises [`Y`] alone, so its witness need have none of its lines.
const RAISE_Y: ProcedureId = ProcedureId(3);
/// Raises many lines of [`Z`]'s page, one after another.
const WALK: ProcedureId = ProcedureId(4);
/// Reads [`Z`], and then waits for something that never comes, as for room in a heap whose home is away.
const DITHER: ProcedureId = ProcedureId(5);
/// Takes the first node off a chain of pointers.
const POP: ProcedureId = ProcedureId(6);
/// Touches the heap's books as an allocation does.
const ALLOCATE: ProcedureId = ProcedureId(7);
const VISIT: ProcedureId = ProcedureId(8);
/// Only reads [`Y`].
const LOOK: ProcedureId = ProcedureId(9);
/// Raises the word in the line after [`Z`], and then only reads [`Z`].
const CONSULT: ProcedureId = ProcedureId(10);
/// Is declined after its run, as a C++ call that throws.
const THROW: ProcedureId = ProcedureId(11);
/// Raises the words that its input names, and returns the last.
const RAISE: ProcedureId = ProcedureId(20);
const P3_BOUND: Micros = 5 * SECOND;
const P6_BOUND: Micros = 2 * SECOND;

pub struct NoPointers;

impl Geometry for NoPointers {
    fn offset_of(&self, _: u64) -> Option<u64> {
        None
    }

    fn entry_of(&self, _: u64) -> u64 {
        unreachable!("there are no pointers")
    }

    fn block_len(&self, _: u64, _: &[u8; LINE_BYTES]) -> Option<u64> {
        None
    }
}

/// A process's procedures, and the test's view of them.
#[derive(Clone, Default)]
struct Bumper {
    /// The runs that came to their end, whatever became of them.
    runs: Rc<Cell<u64>>,
    /// The greatest value that any of those wrote.
    highest: Rc<Cell<u64>>,
    /// The other runs.
    stops: Rc<Cell<u64>>,
    declines: Rc<Cell<bool>>,
    /// Its runs get nowhere, as if somebody kept taking its lines.
    is_stuck: Rc<Cell<bool>>,
    /// Its runs all end as [`DITHER`]'s do.
    waits_for_room: Rc<Cell<bool>>,
    /// Its executor crawls.
    has_pointers: bool,
}

fn bump(workspace: &mut Workspace) -> Result<u64, Failure> {
    let mut words = [[0; 8]; 2];
    workspace.read(X, &mut words[0])?;
    workspace.read(Y, &mut words[1])?;
    assert_eq!(words[0], words[1], "a procedure has seen part of a call");
    let value = u64::from_le_bytes(words[0]) + 1;
    [X, Y].into_iter().try_for_each(|at| workspace.write(at, &value.to_le_bytes()))?;
    Ok(value)
}

fn raise_y(workspace: &mut Workspace) -> Result<u64, Failure> {
    let mut word = [0; 8];
    workspace.read(Y, &mut word)?;
    let value = u64::from_le_bytes(word) + 1;
    workspace.write(Y, &value.to_le_bytes())?;
    Ok(value)
}

impl Procedures for Bumper {
    fn defined(&mut self) -> &[ProcedureId] {
        &[BUMP, BUMP_Y, RAISE_Y, WALK, DITHER, POP, ALLOCATE, VISIT, LOOK, CONSULT, THROW, RAISE]
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        if self.declines.get() {
            return Ran::Declined;
        }
        if call.procedure == THROW {
            _ = workspace.read(X, &mut [0; 8]);
            return Ran::Declined;
        }
        if self.is_stuck.get() {
            workspace.postpone();
        }
        if call.procedure == BUMP_Y {
            return workspace.add(Y, 1).map_or(Ran::Failed(Bytes::new()), |()| Ran::Succeeded(Bytes::new()));
        }
        let procedure = match call.procedure {
            _ if self.waits_for_room.get() => gathering::dither,
            RAISE_Y => raise_y,
            WALK => gathering::walk,
            DITHER => gathering::dither,
            POP => warming::pop,
            ALLOCATE => warming::allocate,
            VISIT => warming::visit,
            LOOK => sharing::look,
            CONSULT => circles::consult,
            _ => bump,
        };
        let result = match call.procedure {
            RAISE => lost_homes::raise(&call.input, workspace),
            _ => procedure(workspace),
        };
        let Ok(value) = result else {
            self.stops.set(self.stops.get() + 1);
            return Ran::Failed(Bytes::new());
        };
        self.highest.set(self.highest.get().max(value));
        self.runs.set(self.runs.get() + 1);
        Ran::Succeeded([&value.to_le_bytes()[..], &call.input].concat().into())
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}

fn executor_config(geometry: Box<dyn Geometry>) -> ExecutorConfig {
    ExecutorConfig { memory_bytes: 1 << 20, geometry, expect_random_access: |_| {} }
}

async fn run_executor(program: &Program, bumper: &mut Bumper) {
    let config =
        executor_config(if bumper.has_pointers { Box::new(warming::Lined) } else { Box::new(NoPointers) });
    execute(|| program.clone(), program.shared(), config, bumper).await;
}

fn attach(world: &mut World) -> Peer {
    let peer = world.attach();
    world.perform(peer, async |program| load::join(&program).await);
    peer
}

/// Has the process execute until it dies, and waits for its sessions to open.
fn start_executor(world: &mut World, peer: Peer) -> Bumper {
    start_executor_with(world, peer, Bumper::default())
}

fn start_executor_with(world: &mut World, peer: Peer, bumper: Bumper) -> Bumper {
    let mut its_bumper = bumper.clone();
    world.spawn(peer, async move |program| {
        loop {
            run_executor(&program, &mut its_bumper).await;
            program.sleep(MILLI).await;
        }
    });
    world.run_for(100 * MILLI);
    bumper
}

/// A process that starts an executor when it is asked to, as the library does.
#[derive(Clone)]
struct Volunteer {
    peer: Peer,
    is_asked: Rc<Cell<bool>>,
    bumper: Bumper,
}

impl Volunteer {
    fn new(world: &mut World, peer: Peer) -> Volunteer {
        let volunteer = Volunteer { peer, is_asked: Rc::default(), bumper: Bumper::default() };
        let Volunteer { is_asked, mut bumper, .. } = volunteer.clone();
        world.spawn(peer, async move |program| {
            loop {
                if is_asked.get() {
                    run_executor(&program, &mut bumper).await;
                    is_asked.set(false);
                }
                program.sleep(MILLI).await;
            }
        });
        volunteer
    }

    fn send(&self, world: &mut World) -> Job<Answer> {
        let is_asked = self.is_asked.clone();
        world.spawn(self.peer, async move |program| send_bump(program, || is_asked.set(true)).await)
    }
}

/// None: the call was declined.
type Answer = Result<Option<u64>, Failure>;

async fn send_bump(mut program: Program, volunteer: impl FnMut()) -> Answer {
    let shared = program.shared();
    Ok(value_of(send_call(&mut program, &shared, BUMP, X, Bytes::new(), Vec::new(), volunteer).await?))
}

fn value_of(sent: Sent) -> Option<u64> {
    let Sent::Returned { succeeded, result, .. } = sent else { return None };
    assert!(succeeded);
    Some(u64::from_le_bytes(result[..8].try_into().expect("the procedure returns a word")))
}

/// Sends a call from a process that never starts an executor.
fn send(world: &mut World, peer: Peer) -> Job<Answer> {
    world.spawn(peer, async |program| send_bump(program, || {}).await)
}

fn call(world: &mut World, peer: Peer) -> Answer {
    let job = send(world, peer);
    world.finish(job)
}

/// The procedure, in a try.
async fn bump_here(attempt: &mut Try<Program>) -> Result<u64, Failure> {
    let value = get(attempt, X).await? + 1;
    assert_eq!(get(attempt, Y).await? + 1, value, "a try has seen part of a call");
    [X, Y].into_iter().for_each(|at| put(attempt, at, value));
    attempt.commit_and_settle().await?;
    Ok(value)
}

/// Runs the call in its own process, until it commits or meets a busy line.
async fn run_here(program: &Program, is_marked: bool) -> Result<u64, Failure> {
    let mut attempt = program.begin(Mode::Writing);
    if is_marked {
        attempt.mark_as_call();
    }
    loop {
        match bump_here(&mut attempt).await {
            Err(Failure::Conflict(_) | Failure::Fenced) => attempt.retry().await?,
            result => return result,
        }
    }
}

/// How many calls have taken effect, by a process that has had no part in them.
fn count(world: &mut World) -> u64 {
    let reader = attach(world);
    let [x, y] = read(world, reader, [X, Y]).expect("the homes serve");
    assert_eq!(x, y, "a call has taken effect in part");
    x
}

fn is_send(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::ToHome(_, HomeRequest::Caller(FromCaller::Send { .. }), _))
}

fn is_handing_out(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::FromHome(_, HomeReply::Executor(ToExecutor::Events(_, events)), _)
        if events.items().iter().any(|event| matches!(event, Event::Call(_))))
}

fn is_batch(envelope: &Envelope, home: HomeId) -> bool {
    is_to_home(envelope, home) && prepare_in(envelope).is_some_and(|prepare| prepare.batch.is_some())
}

fn is_answer(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FromHome(_, HomeReply::Caller(ToCaller::Ended(..), _), _))
}
