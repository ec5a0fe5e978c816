//! A call's result and a try's outcome tell a process of a commit that it had no part in. Its later tries must not fall behind that.

use holdfast_client::outcome;
use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::message::RootRequest;
use holdfast_wire::outcome::Outcome;

use super::*;
use crate::fences::{
    W, assert_too_late, get_and_drop, hold_a_prepare, is_fenced, nine_without_notice, open_with_a_stamp,
    part_home_2_from_the_root, stage_word,
};

/// The caller hears nothing from the root, so only the result can tell it how late it is.
#[test]
fn what_a_call_saw_of_a_fence_closes_the_homes_for_its_caller() {
    let (mut world, worker, caller) = stage_word(nine_without_notice());
    let heir = attach(&mut world);
    start_executor(&mut world, heir);
    let open = open_with_a_stamp(&mut world, caller);
    let prepare = hold_a_prepare(&mut world, worker);
    part_home_2_from_the_root(&mut world);
    world.intercept(move |it| {
        let is_to_home_2 = is_to_home(it, 2);
        it.to == caller && matches!(it.message, Message::FromRoot(_)) || it.from == heir && is_to_home_2
    });
    world.detach(worker);
    assert!(world.run_until(100 * MILLI, is_fenced));
    assert_eq!(world.perform(heir, async |program| run_here(&program, false).await), Ok(1));
    assert_eq!(call(&mut world, caller), Ok(Some(2)));
    assert_eq!(get_and_drop(&mut world, caller, open, W), 5);
    assert_too_late(&mut world, &prepare);
}

/// Every procedure reads the word that its input names.
#[derive(Clone, Default)]
struct Looker {
    seen: Rc<Cell<Option<u64>>>,
    /// Its runs get no further than the read.
    dithers: Rc<Cell<bool>>,
}

impl Procedures for Looker {
    fn defined(&mut self) -> &[ProcedureId] {
        &[BUMP]
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        let mut word = [0; 8];
        if workspace.read(u64::from_le_bytes(call.input[..].try_into().unwrap()), &mut word).is_ok() {
            self.seen.set(Some(u64::from_le_bytes(word)));
        }
        if self.dithers.get() {
            workspace.postpone();
        }
        Ran::Succeeded(Bytes::new())
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}

impl Looker {
    fn start(world: &mut World, peer: Peer) -> Looker {
        let looker = Looker::default();
        let mut its_looker = looker.clone();
        world.spawn(peer, async move |program| {
            let geometry = Box::new(NoPointers);
            let config = ExecutorConfig { memory_bytes: 1 << 20, geometry, expect_random_access: |_| {} };
            execute(|| program.clone(), program.shared(), config, &mut its_looker).await;
        });
        world.run_for(100 * MILLI);
        looker
    }

    /// Returns as soon as a run has seen the word.
    fn look(&self, world: &mut World, caller: Peer, at: u64) -> Option<u64> {
        self.seen.take();
        world.spawn(caller, async move |mut program| {
            let (shared, input) = (program.shared(), Bytes::copy_from_slice(&at.to_le_bytes()));
            _ = send_call(&mut program, &shared, BUMP, X, input, Vec::new(), || {}).await;
        });
        world.run_until(100 * MILLI, |_| self.seen.get().is_some());
        self.seen.get()
    }
}

/// The executor's process hears nothing from the root, so only the line can tell it how late it is. The call came before the fence.
#[test]
fn what_a_procedure_saw_of_a_fence_closes_the_homes_for_its_executors_process() {
    let (mut world, worker, heir) = stage_word(nine_without_notice());
    let executor = attach(&mut world);
    let looker = Looker::start(&mut world, executor);
    let open = open_with_a_stamp(&mut world, executor);
    looker.dithers.set(true);
    assert_eq!(looker.look(&mut world, heir, X), Some(0));
    let prepare = hold_a_prepare(&mut world, worker);
    part_home_2_from_the_root(&mut world);
    world.intercept(move |it| {
        let is_to_home_2 = is_to_home(it, 2);
        it.to == executor && matches!(it.message, Message::FromRoot(_)) || it.from == heir && is_to_home_2
    });
    world.detach(worker);
    assert!(world.run_until(100 * MILLI, is_fenced));
    write(&mut world, heir, X, 7);
    assert!(world.run_until(100 * MILLI, |_| looker.seen.get() == Some(7)));
    assert_eq!(get_and_drop(&mut world, executor, open, W), 5);
    assert_too_late(&mut world, &prepare);
}

/// The executor has had the word since before the fence, and shares it, so no hold keeps the prepare out.
fn stage_shared_word() -> (World, [Peer; 3], Looker, Envelope) {
    let (mut world, worker, caller) = stage_word(nine_without_notice());
    let executor = attach(&mut world);
    let looker = Looker::start(&mut world, executor);
    for _ in 0..2 {
        assert_eq!(looker.look(&mut world, caller, W), Some(5));
        world.run_for(50 * MILLI);
    }
    assert_eq!(open_and_get(&mut world, caller, Mode::Writing, W).1, 5);
    let prepare = hold_a_prepare(&mut world, worker);
    part_home_2_from_the_root(&mut world);
    (world, [worker, caller, executor], looker, prepare)
}

#[test]
fn a_procedure_does_not_read_a_word_from_before_a_fence_without_closing_its_home() {
    let (mut world, [worker, caller, executor], looker, prepare) = stage_shared_word();
    world.intercept(move |it| it.from == caller && is_to_home(it, 2));
    world.detach(worker);
    assert!(world.run_until(100 * MILLI, is_fenced));
    write(&mut world, executor, X, 7);
    looker.dithers.set(true);
    assert_eq!(looker.look(&mut world, caller, W), Some(5));
    assert_too_late(&mut world, &prepare);
}

/// Home 2's answer for an earlier call's stamp comes only after the fence and the call.
#[test]
fn nor_if_its_executor_was_still_catching_up_with_an_earlier_call() {
    let (mut world, [worker, caller, executor], looker, prepare) = stage_shared_word();
    let is_answer = move |it: &Envelope| it.to == executor && is_from_home(it, 2);
    let is_from_caller = move |it: &Envelope| it.from == caller && is_to_home(it, 2);
    world.intercept(move |it| is_answer(it) || is_from_caller(it));
    assert_eq!(looker.look(&mut world, caller, Y), None);
    world.intercept(move |it| is_answer(it) || is_to_home(it, 2));
    world.detach(worker);
    assert!(world.run_until(100 * MILLI, is_fenced));
    write(&mut world, executor, X, 7);
    looker.dithers.set(true);
    assert_eq!(looker.look(&mut world, caller, W), None);
    let held = world.stop_intercepting();
    world.intercept(|it| is_to_home(it, 2));
    held.iter().filter(|it| is_answer(it)).for_each(|answer| world.deliver(answer));
    world.run_for(20 * MILLI);
    assert_ne!(looker.seen.get(), Some(5), "nothing has reached home 2 since the fence");
    world.intercept(is_from_caller);
    assert!(world.run_until(300 * MILLI, |_| looker.seen.get() == Some(5)));
    assert_too_late(&mut world, &prepare);
}

/// Home 2 only takes part, hears nothing from the root, and sleeps with the executor's session open. The executor lives on.
#[test]
fn a_batch_is_not_accepted_long_after_its_caller_has_died() {
    let (mut world, caller, _) = stage_word(Setup::new(9, 3, 3));
    let executor = attach(&mut world);
    let looker = Looker::start(&mut world, executor);
    let is_held = |it: &Envelope| is_batch(it, 2) || is_settling(it);
    world.intercept(is_held);
    assert_eq!(looker.look(&mut world, caller, W), Some(5));
    world.run_for(10 * MILLI);
    let prepare = world.intercepted().iter().find(|it| is_batch(it, 2)).expect("a batch is sent").clone();
    part_home_2_from_the_root(&mut world);
    let members = world.view().unwrap().homes[2].members.clone();
    members.iter().for_each(|&node| world.pause(Peer::Node(node)));
    world.intercept(move |it| {
        is_held(it) || matches!(it.message, Message::ToHome(2, HomeRequest::Executor(_), _))
    });
    world.kill(caller, Death::PowerLoss);
    world.run_for(P3_BOUND);
    members.iter().for_each(|&node| world.resume(Peer::Node(node)));
    assert_too_late(&mut world, &prepare);
}

/// Only the caller's beats are lost, so the witness wants its call to the last. Home 2 only takes part, and does not hear of the fence.
#[test]
fn nor_from_the_moment_of_its_callers_fence() {
    let mut batches = 0;
    for calls_at in [0, 300, 1_500, 2_200, 2_600].map(|ms| ms * MILLI) {
        let (mut world, caller, _) = stage_word(Setup::new(9, 3, 3));
        let executor = attach(&mut world);
        assert_eq!(read(&mut world, executor, [X]), Ok([0]));
        world.run_for(200 * MILLI);
        part_home_2_from_the_root(&mut world);
        let is_beat = |it: &Envelope| matches!(it.message, Message::ToRoot(RootRequest::Beat(_)));
        let is_held =
            move |it: &Envelope| it.from == caller && is_beat(it) || is_batch(it, 2) || is_settling(it);
        world.intercept(is_held);
        world.run_for(calls_at);
        let looker = Looker::start(&mut world, executor);
        assert_eq!(looker.look(&mut world, caller, W), Some(5));
        world.run_for(20 * MILLI);
        // Or the executor's own visits would close the home.
        world.intercept(move |it| is_held(it) || is_to_home(it, 2));
        assert!(world.run_until(P3_BOUND, is_fenced));
        if let Some(prepare) = world.intercepted().iter().find(|it| is_batch(it, 2)).cloned() {
            batches += 1;
            assert_too_late(&mut world, &prepare);
        }
    }
    assert!(batches > 0, "a caller's calls go on for a while without its beats");
}

/// Home 1's leader sleeps while it is replaced. `behind` has [`Y`] in its cache, and hears nothing of that.
fn depose_unbeknown_to(world: &mut World, behind: Peer, other: Peer) -> Peer {
    let deposed = Peer::Node(2);
    let far_side = [Peer::Node(3), Peer::Node(4), other];
    world.cut(&Vec::from_iter(far_side.into_iter().flat_map(|peer| [(deposed, peer), (peer, deposed)])));
    world.pause(deposed);
    world.intercept(move |it| {
        it.to == behind && !is_stamp(it) && !matches!(it.message, Message::FromHome(..))
    });
    deposed
}

/// What a writing try sees at [`Y`], once it has had time to get a notice from the deposed leader.
fn look_at_y(world: &mut World, peer: Peer, deposed: Peer) -> u64 {
    world.resume(deposed);
    let job = world.spawn(peer, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        get(&mut attempt, Y + LINE_BYTES as u64).await.unwrap();
        program.sleep(2 * MILLI).await;
        get(&mut attempt, Y).await.unwrap()
    });
    world.run_for(20 * MILLI);
    world.stop_intercepting();
    world.finish(job)
}

fn stage_with_real_ceilings() -> (World, Peer, Peer) {
    stage_with(Setup { ceiling_step: 1 << 20, ..Setup::new(5, 2, 3) })
}

#[test]
fn a_deposed_leader_does_not_hide_a_call_from_its_caller() {
    let (mut world, caller, executor) = stage_with_real_ceilings();
    start_executor(&mut world, executor);
    let deposed = depose_unbeknown_to(&mut world, caller, executor);
    assert_eq!(call(&mut world, caller), Ok(Some(1)));
    assert_eq!(look_at_y(&mut world, caller, deposed), 1);
}

#[test]
fn nor_a_commit_from_one_who_was_told_its_outcome() {
    let (mut world, asker, writer) = stage_with_real_ceilings();
    let deposed = depose_unbeknown_to(&mut world, asker, writer);
    write(&mut world, writer, Y, 0);
    let mut attempt = write_both(&mut world, writer);
    let id = attempt.id();
    assert_eq!(commit(&mut world, writer, attempt), Ok(()));
    let told = world.perform(asker, async move |mut program| outcome(&mut program, id).await);
    assert_eq!(told, Ok(Outcome::Committed));
    assert_eq!(look_at_y(&mut world, asker, deposed), 1);
}
