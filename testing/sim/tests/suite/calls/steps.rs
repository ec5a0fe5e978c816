//! One call, and each fault of its caller, its executor or a home at each of its steps.
//!
//! The message of the step is either on its way when the fault strikes, or is lost to it, or comes long afterwards.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::GroupId;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Step {
    Sent,
    HandedOut,
    PreparedAt(HomeId),
    VotedAt(HomeId),
    Decided,
    Answered,
}

const STEPS: [Step; 8] = [
    Step::Sent,
    Step::HandedOut,
    Step::PreparedAt(0),
    Step::PreparedAt(1),
    Step::VotedAt(0),
    Step::VotedAt(1),
    Step::Decided,
    Step::Answered,
];

impl Step {
    fn is_taken_by(self, envelope: &Envelope) -> bool {
        match self {
            Step::Sent => is_send(envelope),
            Step::HandedOut => is_handing_out(envelope),
            Step::PreparedAt(home) => is_batch(envelope, home),
            Step::VotedAt(home) => {
                is_yes(envelope) && matches!(envelope.message, Message::FromHome(from, _, _) if from == home)
            }
            Step::Decided => is_decision(envelope, 0),
            Step::Answered => is_answer(envelope),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Dies(Death),
    Detaches,
    IsPaused(Micros),
    IsCutOff(Micros),
}

/// The long ones end in a fence, and the short ones only outlast a session.
const FAULTS: [Fault; 7] = [
    Fault::Dies(Death::Killed),
    Fault::Dies(Death::PowerLoss),
    Fault::Detaches,
    Fault::IsPaused(800 * MILLI),
    Fault::IsPaused(7 * SECOND),
    Fault::IsCutOff(800 * MILLI),
    Fault::IsCutOff(7 * SECOND),
];

type Remedy = Box<dyn FnOnce(&mut World)>;

impl Fault {
    /// Returns how to end it, and after how long.
    fn strike(self, world: &mut World, victim: Peer) -> (Micros, Remedy) {
        match self {
            Fault::Dies(death) => world.kill(victim, death),
            Fault::Detaches => world.detach(victim),
            Fault::IsPaused(time) => {
                world.pause(victim);
                return (time, Box::new(move |world| world.resume(victim)));
            }
            Fault::IsCutOff(time) => {
                let links = world.isolate(&[victim]);
                return (time, Box::new(move |world| world.mend(&links)));
            }
        }
        (7 * SECOND, Box::new(|_| {}))
    }
}

/// The first call has returned 1, and the second has come to the step.
struct Scene {
    world: World,
    executor: Peer,
    caller: Peer,
    /// Attached from the start, so that no cut passes it by.
    reader: Peer,
    job: Job<Answer>,
    held_back: Vec<Envelope>,
}

fn at_each_step(play: impl Fn(Scene)) {
    at_each_step_with(&Setup::new(5, 2, 3), play);
}

fn at_each_step_with(setup: &Setup, play: impl Fn(Scene)) {
    for (step, is_held_back) in STEPS.into_iter().flat_map(|step| [(step, false), (step, true)]) {
        println!("  {step:?}, held back: {is_held_back}");
        let (mut world, executor, caller) = stage_with(setup.clone());
        let reader = attach(&mut world);
        start_executor(&mut world, executor);
        let volunteer = Volunteer::new(&mut world, caller);
        assert_eq!(call(&mut world, caller), Ok(Some(1)));
        world.run_for(10 * MILLI);
        world.intercept(move |envelope| is_held_back && step.is_taken_by(envelope));
        let job = volunteer.send(&mut world);
        world.run_until_sent(SECOND, move |envelope| step.is_taken_by(envelope)).expect("the step is taken");
        let held_back = world.stop_intercepting();
        play(Scene { world, executor, caller, reader, job, held_back });
    }
}

/// What was held back comes now, and changes nothing.
fn assert_settled_at(world: &mut World, held_back: &[Envelope], total: u64) {
    held_back.iter().for_each(|envelope| world.deliver(envelope));
    world.run_for(P3_BOUND);
    assert_eq!(count(world), total);
}

#[test]
fn a_call_takes_effect_once_whatever_befalls_its_executor() {
    for fault in FAULTS {
        println!("{fault:?}");
        at_each_step(|Scene { mut world, executor, caller, job, held_back, .. }| {
            let (time, end) = fault.strike(&mut world, executor);
            world.run_for(time.min(P6_BOUND));
            assert!(job.is_done() || time < P6_BOUND, "the call is frozen");
            world.run_for(time.saturating_sub(P6_BOUND));
            end(&mut world);
            assert_eq!(world.finish(job), Ok(Some(2)));
            assert_settled_at(&mut world, &held_back, 2);
            let next = Volunteer::new(&mut world, caller).send(&mut world);
            assert_eq!(world.finish(next), Ok(Some(3)));
        });
    }
}

#[test]
fn a_call_takes_effect_once_at_most_and_before_its_callers_fence() {
    for fault in FAULTS {
        println!("{fault:?}");
        at_each_step(|Scene { mut world, caller, reader, job, held_back, .. }| {
            let epoch = world.epoch_of(caller).unwrap();
            let (time, end) = fault.strike(&mut world, caller);
            let ends_at = world.now() + time;
            if time > P3_BOUND {
                assert!(world.run_until(P3_BOUND, |world| world.view().unwrap().is_fenced(epoch)));
                let [at_fence] = read(&mut world, reader, [X]).unwrap();
                assert!((1..=2).contains(&at_fence));
                assert_settled_at(&mut world, &held_back, at_fence);
            }
            world.run_for(ends_at.saturating_sub(world.now()));
            end(&mut world);
            if world.is_up(caller) {
                assert_eq!(world.finish(job), Ok(Some(2)));
                assert_settled_at(&mut world, &held_back, 2);
            }
        });
    }
}

#[test]
fn a_call_takes_effect_once_whatever_befalls_a_leader() {
    let faults = [Fault::Dies(Death::Killed), Fault::Dies(Death::PowerLoss), Fault::IsPaused(3 * SECOND)];
    for (home, fault) in [0, 1].into_iter().flat_map(|home| faults.map(|fault| (home, fault))) {
        println!("home {home}, {fault:?}");
        at_each_step(|Scene { mut world, job, held_back, .. }| {
            let leader = Peer::Node(world.leader(GroupId::Home(home)).unwrap());
            let (time, end) = fault.strike(&mut world, leader);
            world.run_for(P6_BOUND);
            assert!(job.is_done(), "the call is frozen");
            world.run_for(time - P6_BOUND);
            end(&mut world);
            assert_eq!(world.finish(job), Ok(Some(2)));
            assert_settled_at(&mut world, &held_back, 2);
        });
    }
}

/// The results must come back from the logs, or from the checkpoints.
#[test]
fn a_call_takes_effect_once_through_a_power_loss_of_all_nodes() {
    let setups = with_and_without_timelines(Setup::new(5, 2, 3));
    for (setup, is_checkpointed) in setups.iter().flat_map(|it| [(it, false), (it, true)]) {
        at_each_step_with(setup, |Scene { mut world, caller, job, held_back, .. }| {
            if is_checkpointed {
                world.pause(caller);
                (0..3).for_each(|node| world.ask_for_checkpoint(node, GroupId::Home(0)));
                world.run_for(200 * MILLI);
                world.resume(caller);
            }
            lose_all_power(&mut world);
            world.run_for(SECOND);
            start_all(&mut world, 0..5);
            assert_eq!(world.finish(job), Ok(Some(2)));
            assert_settled_at(&mut world, &held_back, 2);
        });
    }
}
