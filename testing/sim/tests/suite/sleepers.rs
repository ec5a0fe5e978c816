//! A program sleeps through its fence, and so does most of its home, with all their clocks stopped. What it commits after it has
//! woken is refused (P4), though neither the home's clock nor its leases can tell.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use holdfast_client::executor::{ExecutorConfig, Procedures, Ran, Workspace, execute};
use holdfast_client::{Failure, Mode, Sent, Try, send_call};
use holdfast_sim::world::{Envelope, Job, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::message::{Call, ProcedureId};
use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::{Epoch, GroupId, Message, Peer};

use crate::calls::NoPointers;
use crate::fences::{W, is_fenced, is_news_from_root, stage_word};
use crate::stage::*;

/// The programs and two of home 2's three machines are stopped. The root runs on, and fences the programs. Nothing is cut off.
fn sleep_through_the_fence(world: &mut World, programs: &[Peer]) {
    let leader = world.leader(GroupId::Home(2)).unwrap();
    let mut replicas = world.view().unwrap().homes[2].members.clone();
    replicas.sort_by_key(|&node| node != leader);
    let stopped = [programs, &[Peer::Node(replicas[0]), Peer::Node(replicas[1])]].concat();
    let paused_at = world.now();
    stopped.iter().for_each(|&peer| world.pause(peer));
    world.run_for(10 * SECOND);
    assert!(is_fenced(world));
    stopped.iter().for_each(|&peer| world.thaw(peer, paused_at));
}

#[test]
pub fn a_commit_that_is_called_after_its_fence_is_refused() {
    let (mut world, a, b) = stage_word(Setup::new(9, 3, 3));
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, W);
    sleep_through_the_fence(&mut world, &[a]);
    put(&mut attempt, W, 42);
    let result = commit(&mut world, a, attempt);
    assert_eq!(read(&mut world, b, [W]), Ok([5]), "a write that was made 7 s after its fence got {result:?}");
    assert_eq!(result, Err(Failure::Fenced));
}

/// With and without cells, and whether or not the root's news reaches the nodes that have woken.
fn assert_refused_after_the_fence(change: fn(&mut Try<Program>)) {
    for (cells, is_news_late) in [(0, false), (0, true), (3, false), (3, true)] {
        let mut setup = Setup::new(9, 3, 3);
        setup.layout.cells = cells;
        let (mut world, a, b) = stage_word(setup);
        let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, W);
        sleep_through_the_fence(&mut world, &[a]);
        world.intercept(move |it| is_news_late && is_news_from_root(it));
        change(&mut attempt);
        let result = commit(&mut world, a, attempt);
        assert_eq!(result, Err(Failure::Fenced), "{cells} cells; the news is late: {is_news_late}");
        world.stop_intercepting();
        assert_eq!(read(&mut world, b, [W]), Ok([5]));
    }
}

#[test]
fn so_is_a_write_through_cells() {
    assert_refused_after_the_fence(|attempt| put(attempt, W, 42));
}

#[test]
fn so_is_an_add() {
    assert_refused_after_the_fence(|attempt| attempt.add(W, 1).unwrap());
}

#[test]
fn so_is_a_try_that_has_only_a_name() {
    assert_refused_after_the_fence(|attempt| assert_eq!(attempt.name().id.witness, 2));
}

#[test]
fn so_is_a_try_that_is_large_enough_to_be_staged() {
    assert_refused_after_the_fence(|attempt| {
        attempt.write(W, &vec![1; RUN_BYTES as usize + (128 << 10)]).unwrap()
    });
}

const RAISE: ProcedureId = ProcedureId(1);

/// Adds 1 to [`W`].
#[derive(Clone, Default)]
struct Raiser {
    /// Its runs get no further than the read.
    dithers: Rc<Cell<bool>>,
}

impl Procedures for Raiser {
    fn defined(&mut self) -> &[ProcedureId] {
        &[RAISE]
    }

    fn run(&mut self, _: &Call, workspace: &mut Box<Workspace>) -> Ran {
        let mut word = [0; 8];
        if workspace.read(W, &mut word).is_ok() {
            match self.dithers.get() {
                true => _ = workspace.postpone(),
                false => _ = workspace.write(W, &(u64::from_le_bytes(word) + 1).to_le_bytes()),
            }
        }
        Ran::Succeeded(Bytes::new())
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}

/// The executor ends with its process's epoch.
fn start_executor(world: &mut World, peer: Peer) -> Raiser {
    let raiser = Raiser::default();
    let mut its_raiser = raiser.clone();
    world.spawn(peer, async move |program| {
        let geometry = Box::new(NoPointers);
        let config = ExecutorConfig { memory_bytes: 1 << 20, geometry, expect_random_access: |_| {} };
        execute(|| program.clone(), program.shared(), config, &mut its_raiser).await;
    });
    world.run_for(100 * MILLI);
    raiser
}

/// The job tells whether the call has run.
fn raise(world: &mut World, caller: Peer) -> Job<bool> {
    world.spawn(caller, async |mut program| {
        let shared = program.shared();
        let sent = send_call(&mut program, &shared, RAISE, W, Bytes::new(), Vec::new(), || {}).await;
        matches!(sent, Ok(Sent::Returned { .. }))
    })
}

fn is_batch_of(envelope: &Envelope, epoch: Epoch) -> bool {
    let Some(prepare) = prepare_in(envelope) else { return false };
    prepare.batch.as_ref().is_some_and(|batch| prepare.key.epoch == epoch || batch.callers.contains(&epoch))
}

/// A call outlives a fence: it runs again under its caller's next epoch.
#[test]
fn a_call_that_is_made_after_its_callers_fence_is_in_no_batch_under_that_epoch() {
    for executor_sleeps in [false, true] {
        let (mut world, caller, executor) = stage_word(Setup::new(9, 3, 3));
        let epoch = world.epoch_of(caller).unwrap();
        start_executor(&mut world, executor);
        let first = raise(&mut world, caller);
        assert!(world.finish(first));
        sleep_through_the_fence(&mut world, &[caller, executor][..1 + usize::from(executor_sleeps)]);
        world.intercept(move |it| {
            is_news_from_root(it) || it.to == caller && matches!(it.message, Message::FromRoot(_))
        });
        raise(&mut world, caller);
        let batch = world.run_until_sent(2 * SECOND, move |it| is_batch_of(it, epoch));
        assert!(batch.is_none(), "the executor sleeps too: {executor_sleeps}");
        let reader = world.attach();
        assert_eq!(read(&mut world, reader, [W]), Ok([6]));
    }
}

/// The call has had its stamp, and the executor has its line.
#[test]
fn an_executor_commits_no_run_that_it_makes_after_its_fence() {
    let (mut world, executor, reader) = stage_word(Setup::new(9, 3, 3));
    let epoch = world.epoch_of(executor).unwrap();
    let raiser = start_executor(&mut world, executor);
    let first = raise(&mut world, executor);
    assert!(world.finish(first));
    raiser.dithers.set(true);
    raise(&mut world, executor);
    world.run_for(20 * MILLI);
    sleep_through_the_fence(&mut world, &[executor]);
    raiser.dithers.set(false);
    world.intercept(move |it| {
        is_news_from_root(it) || it.to == executor && matches!(it.message, Message::FromRoot(_))
    });
    assert!(world.run_until_sent(2 * SECOND, move |it| is_batch_of(it, epoch)).is_none());
    assert_eq!(read(&mut world, reader, [W]), Ok([6]));
}
