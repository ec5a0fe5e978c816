//! What a home's leader does with the tries that it has open.
//!
//! Most of its steps have a fallback: whoever is not answered asks again, and whatever is left is settled. A step that
//! is missing then costs half a second and no wrong answer, so these tests take the fallback away.

use std::time::Duration;

use holdfast_client::{self as client, Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::ids::TryId;
use holdfast_wire::message::{
    Decision, HomeRequest, Participant, Prepare, Refusal, ReplicaBody, RootReply, RootRequest, Testimony,
    Vote,
};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::{Message, Peer, Time};

use crate::stage::*;

/// Home 1 is on nodes 3 to 5, away from the root and home 0.
fn stage_apart() -> (World, Peer, Peer) {
    stage_with(Setup::new(6, 2, 3).on_machines(3))
}

fn is_pulse(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_)))
}

/// Lets the first such envelope pass, and no repeat of it.
fn forbid_repeats(world: &mut World, is_request: impl Fn(&Envelope) -> bool + 'static) {
    let mut was_sent = false;
    world.intercept(move |envelope| is_request(envelope) && std::mem::replace(&mut was_sent, true));
}

fn blind_write(world: &mut World, peer: Peer, at: u64, value: u64) -> Try<Program> {
    world.perform(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, at, value);
        attempt
    })
}

/// A try on both homes that home 1 has prepared. Returns home 0's prepare, which has not arrived.
fn half_prepared(world: &mut World, peer: Peer) -> Envelope {
    let mut attempt = write_both(world, peer);
    world.intercept(|envelope| is_prepare(envelope, 0));
    world.spawn(peer, async move |_| attempt.commit().await);
    world.run_for(10 * MILLI);
    world.stop_intercepting().remove(0)
}

#[test]
fn the_leaders_votes_are_enough() {
    let (mut world, a, _) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_logged_yes(envelope) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
}

/// A report names a quorum of today's voters, and the entry before it may make those too few.
#[test]
fn nobody_reports_a_yes_that_follows_a_change_of_members() {
    let (mut world, a, _) = stage();
    resize(&mut world, 0, &[1]);
    let reconfigures = |envelope: &Envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        let ReplicaBody::Raft(raft) = &message.body else { return false };
        is_raft(envelope, "append") && raft.entries.iter().any(|entry| entry.reconfigures)
    };
    assert!(world.run_until_sent(10 * SECOND, reconfigures).is_some());
    world.intercept(|envelope| is_raft(envelope, "appended"));
    let mut attempt = blind_write(&mut world, a, X, 1);
    let job = world.spawn(a, async move |_| attempt.commit().await);
    assert!(world.run_until_sent(20 * MILLI, |envelope| is_prepare(envelope, 0)).is_some());
    assert!(world.run_until_sent(50 * MILLI, is_logged_yes).is_none());
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!(world.finish(job), Ok(()));
}

#[test]
fn a_no_is_not_followed_by_a_yes_when_prepares_come_again_and_out_of_order() {
    let (mut world, a, b) = stage();
    let holder = write_both(&mut world, b);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, b, holder), Ok(()));
    let decision = world.stop_intercepting().remove(0);
    world.intercept(|envelope| is_prepare(envelope, 0));
    for value in [2, 3] {
        let mut attempt = blind_write(&mut world, a, X, value);
        world.spawn(a, async move |_| attempt.commit().await);
        world.run_for(5 * MILLI);
    }
    let [first, second] = world.stop_intercepting().try_into().unwrap();
    world.intercept(is_settling);
    for envelope in [&second, &first, &decision] {
        world.deliver(envelope);
        world.run_for(5 * MILLI);
    }
    assert_refused(&mut world, &[second, first]);
}

#[test]
fn a_yes_is_not_followed_by_a_no_once_its_epoch_is_long_gone() {
    let (mut world, a, _) =
        stage_with(Setup { age_step: Some(Duration::from_secs(1)), ..Setup::new(5, 2, 3) });
    let prepare = half_prepared(&mut world, a);
    world.deliver(&prepare);
    world.run_for(10 * MILLI);
    world.pause(a);
    world.run_for(10 * SECOND);
    world.deliver(&prepare);
    let is_no = |envelope: &Envelope| matches!(vote_in(envelope), Some(Vote::No(_)));
    assert!(world.run_until_sent(SECOND, is_no).is_none());
}

#[test]
fn a_try_is_settled_at_the_largest_proposal() {
    for read_later in [Z, Y + Z] {
        let (mut world, a, b) = stage_apart();
        let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
        assert_eq!(attempt.id().witness, 0);
        [X, Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
        world.run_for(5 * MILLI);
        // That puts one home's clock ahead.
        open_and_get(&mut world, b, Mode::ReadOnly, read_later);
        world.intercept(move |envelope| {
            envelope.from == a && (is_decision(envelope, 0) || is_decision(envelope, 1))
        });
        assert_eq!(commit(&mut world, a, attempt), Ok(()));
        let settled =
            world.run_until_sent(SECOND, |envelope| is_decision(envelope, 1)).expect("the witness settles");
        let Message::ToHome(home, decision, _) = world.intercepted().last().unwrap().message.clone() else {
            unreachable!()
        };
        assert_eq!(settled.message, Message::between_homes(home, decision));
    }
}

#[test]
fn a_try_is_settled_as_committed_only_when_every_participant_has_said_yes() {
    let (mut world, a, b) = stage_with(Setup::new(5, 3, 3));
    let mut attempt = write_both(&mut world, a);
    put(&mut attempt, 2 * Y, 1);
    world.intercept(|envelope| is_prepare(envelope, 2) || (is_inquiry(envelope) && is_to_home(envelope, 2)));
    let job = world.spawn(a, async move |_| attempt.commit().await);
    world.run_for(2 * SECOND);
    assert!(!job.is_done());
    world.stop_intercepting();
    assert_eq!(world.finish(job), Err(Failure::Conflict(None)));
    assert_eq!(read(&mut world, b, [X, Y, 2 * Y]), Ok([0; 3]));
}

#[test]
fn only_a_node_may_testify() {
    let (mut world, a, b) = stage();
    let key = prepare_mut(&mut half_prepared(&mut world, a)).key;
    world.intercept(is_settling);
    world.run_for(SECOND);
    let message = forged_testimony(1, key, 0, Testimony::Prepared(Time(1)));
    world.deliver(&Envelope { from: b, to: Peer::Node(2), message });
    world.run_for(10 * MILLI);
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
fn a_late_pulse_does_not_set_the_clock_back() {
    let (mut world, a, b) = stage_apart();
    world.intercept(is_pulse);
    let is_for_home_1 = |envelope: &Envelope| envelope.to == Peer::Node(3);
    assert!(world.run_until(SECOND, |world| world.intercepted().iter().any(is_for_home_1)));
    let pulse = world.intercepted().iter().find(|envelope| is_for_home_1(envelope)).unwrap().clone();
    let (mut writer, _) = open_and_get(&mut world, a, Mode::Writing, Y + 2 * Z);
    [Y + Z, Y + 3 * Z].into_iter().for_each(|at| put(&mut writer, at, 1));
    world.run_for(5 * MILLI);
    let (mut reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, Y + Z);
    world.deliver(&pulse);
    assert_eq!(commit(&mut world, a, writer), Ok(()));
    assert_eq!(world.perform(b, async move |_| get(&mut reader, Y + 3 * Z).await), Ok(0));
}

#[test]
fn a_decision_below_the_proposal_does_not_change_the_past() {
    let (mut world, a, b) = stage();
    let (mut reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, Y + Z);
    world.run_for(5 * MILLI);
    let mut attempt = write_both(&mut world, a);
    put(&mut attempt, 5 * Z, 1);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let mut envelope = world.stop_intercepting().remove(0);
    let (key, _) = decision_in(&envelope).unwrap();
    envelope.message = forged_decision(0, key, Decision::Commit(Time(1)));
    world.deliver(&envelope);
    assert_eq!(world.perform(b, async move |_| get(&mut reader, 5 * Z).await), Ok(0));
}

#[test]
fn a_prepare_that_makes_no_sense_is_refused() {
    let spoilers: [fn(&mut Prepare); 2] = [
        |prepare| {
            let mut ops = OpsBuilder::default();
            ops.push(Op::Add { page: 0, start: 4095, delta: 1 });
            prepare.ops = ops.finish();
            prepare.checksum = prepare.ops.checksum();
        },
        |prepare| {
            let one_too_many = Participant { home: 2, term: 1 };
            prepare.participants = prepare.participants.iter().chain([one_too_many]).collect();
        },
    ];
    for spoil in spoilers {
        let (mut world, a, _) = stage();
        let mut envelope = half_prepared(&mut world, a);
        spoil(prepare_mut(&mut envelope));
        world.deliver(&envelope);
        let is_refusal = |envelope: &Envelope| vote_of(envelope, 0) == Some(Vote::No(Refusal::Malformed));
        assert!(world.run_until_sent(10 * MILLI, is_refusal).is_some());
    }
}

#[test]
fn a_home_without_room_refuses_writes_and_still_vouches_for_reads() {
    let (mut world, a, _) = stage_apart();
    for node in 3..6 {
        let disk = &world.drive(node).disk;
        disk.set_capacity(disk.used_bytes());
    }
    world.run_for(5 * SECOND);
    let attempt = blind_write(&mut world, a, Y, 1);
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::NoSpace));
    let (mut attempt, y) = open_and_get(&mut world, a, Mode::Writing, Y);
    put(&mut attempt, X, y + 1);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
}

#[test]
fn a_section_that_lost_does_not_lose_to_a_younger_one() {
    let (mut world, a, b) = stage();
    let (mut older, _) = open_and_get(&mut world, a, Mode::Writing, X);
    write(&mut world, b, X, 1);
    let older = world.perform(a, async move |_| {
        put(&mut older, X, 1);
        assert_eq!(older.commit().await, Err(Failure::Conflict(Some(X))));
        older.retry().await.unwrap();
        let x = get(&mut older, X).await.unwrap();
        put(&mut older, X, x + 1);
        older
    });
    let younger = blind_write(&mut world, b, X, 7);
    assert_eq!(commit(&mut world, b, younger), Err(Failure::Conflict(Some(X))));
    assert_eq!(commit(&mut world, a, older), Ok(()));
}

#[test]
fn what_a_try_does_not_read_may_change_under_it() {
    let (mut world, a, b) = stage();
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, Y);
    attempt.add(X, 1).unwrap();
    put(&mut attempt, Z, 1);
    [X, Z].into_iter().for_each(|at| write(&mut world, b, at, 10));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    assert_eq!(read(&mut world, b, [X, Z]), Ok([11, 1]));
}

#[test]
fn the_root_is_told_which_slots_are_busy() {
    let (mut world, a, _) = stage_apart();
    let mut attempt = blind_write(&mut world, a, Y, 1);
    world.spawn(a, async move |_| attempt.commit().await);
    let tells = |envelope: &Envelope| {
        let Message::ToRoot(RootRequest::Report(report)) = &envelope.message else { return false };
        report.led.iter().any(|led| led.load.contains(&(1, 1)))
    };
    assert!(world.run_until_sent(2 * SECOND, tells).is_some());
}

#[test]
fn a_blind_write_does_not_lose_to_a_commit_that_is_over() {
    let (mut world, a, _) = stage();
    let earlier = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, earlier), Ok(()));
    let decision = world.stop_intercepting().remove(0);
    world.run_for(10 * MILLI);
    // Their prepares overtake the decision. The second meets no lock, but must not overtake the first.
    world.intercept(|envelope| is_prepare(envelope, 0));
    let jobs = [X, Z].map(|at| {
        let mut attempt = blind_write(&mut world, a, at, 2);
        world.spawn(a, async move |_| attempt.commit().await)
    });
    world.run_for(10 * MILLI);
    world.stop_intercepting().iter().chain([&decision]).for_each(|envelope| world.deliver(envelope));
    jobs.into_iter().for_each(|job| assert_eq!(world.finish(job), Ok(())));
}

#[test]
fn a_read_that_waits_is_answered_as_soon_as_it_can_be() {
    // It waits for a lock.
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    put(&mut attempt, Z, 1);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let decision = world.stop_intercepting().remove(0);
    // The other pages of its run are read beside it.
    forbid_repeats(&mut world, |it| is_read_of(it, Z));
    let reader = world.spawn(b, async |program| get(&mut program.begin(Mode::ReadOnly), Z).await);
    world.run_for(10 * MILLI);
    world.deliver(&decision);
    world.run_for(50 * MILLI);
    assert!(reader.is_done());
    assert_eq!(world.finish(reader), Ok(1));

    // It waits for the ceiling.
    let (mut world, a, b) = stage_with(Setup { ceiling_step: 4, ..Setup::new(5, 2, 3) });
    world.intercept(|envelope| is_raft(envelope, "appended"));
    (0..10).for_each(|_| assert_eq!(read(&mut world, a, [Y]), Ok([0])));
    let reader = world.spawn(b, async |program| get(&mut program.begin(Mode::ReadOnly), Z).await);
    world.run_for(10 * MILLI);
    assert!(!reader.is_done());
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    world.intercept(is_read);
    world.run_for(50 * MILLI);
    assert!(reader.is_done());
}

#[test]
fn a_watch_is_not_kept_for_ever() {
    let (mut world, a, _) = stage();
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
    forbid_repeats(&mut world, |envelope| {
        matches!(envelope.message, Message::ToHome(_, HomeRequest::Watch { .. }, _))
    });
    world.spawn(a, async move |_| attempt.wait_for_change(Duration::from_secs(60)).await);
    assert!(world.run_until_sent(2 * SECOND, is_confirmation).is_some());
}

#[test]
fn a_dead_coordinators_try_is_settled_without_waiting_for_the_timeout() {
    // Its connection closes, or else it is fenced.
    for (death, within) in [(Death::Killed, 500 * MILLI), (Death::PowerLoss, 5 * SECOND)] {
        let mut setup = Setup::new(5, 2, 3);
        setup.layout.timing.settle_ms = 60_000;
        let (mut world, a, b) = stage_with(setup);
        half_prepared(&mut world, a);
        // Another's try, on other lines, must be left alone.
        let mut other = blind_write(&mut world, b, Z, 1);
        put(&mut other, Y + Z, 1);
        world.intercept(|envelope| is_prepare(envelope, 0));
        let other = world.spawn(b, async move |_| other.commit().await);
        world.run_for(10 * MILLI);
        assert_eq!(status_of(&world, 1).prepared, 2);
        world.kill(a, death);
        world.run_for(within);
        assert_eq!(status_of(&world, 1).prepared, 1);
        world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
        assert_eq!(world.finish(other), Ok(()));
    }
}

#[test]
fn a_large_try_is_given_longer_before_it_is_settled() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    attempt.write(1 << 20, &vec![1; 8 << 20]).unwrap();
    world.intercept(|envelope| is_prepare(envelope, 1));
    let job = world.spawn(a, async move |_| attempt.commit().await);
    let usual = world.setup.layout.timing.settle_ms * MILLI;
    assert!(world.run_until_sent(usual + 150 * MILLI, is_settling).is_none());
    world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
    assert_eq!(world.finish(job), Ok(()));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

#[test]
fn a_try_is_given_longer_where_commits_are_slow() {
    let (mut world, a, _) = stage();
    world.nodes().for_each(|node| world.drive(node).latency = 100 * MILLI);
    (0..200).for_each(|value| write(&mut world, a, X, value));
    let mut attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 1));
    world.spawn(a, async move |_| attempt.commit().await);
    let usual = world.setup.layout.timing.settle_ms * MILLI;
    assert!(world.run_until_sent(usual + 150 * MILLI, is_settling).is_none());
}

#[test]
fn a_silent_participant_is_asked_again_and_again_but_not_flooded() {
    let (mut world, a, _) = stage();
    half_prepared(&mut world, a);
    world.kill(a, Death::PowerLoss);
    world.intercept(is_inquiry);
    world.run_for(20 * SECOND);
    let inquiries =
        world.stop_intercepting().into_iter().filter(|envelope| envelope.to == Peer::Node(1)).count();
    assert!((50..150).contains(&inquiries), "{inquiries} in 20 s");
}

#[test]
fn a_commit_is_forgotten_though_the_other_participant_is_idle() {
    let (mut world, a, _) = stage_apart();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 1));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let to_leader = |envelope: &Envelope| is_inquiry(envelope) && envelope.to == Peer::Node(0);
    let inquiry = world.run_until_sent(SECOND, to_leader).expect("home 1 settles the try");
    assert!(world.run_until_sent(SECOND, is_testimony).is_some());
    write(&mut world, a, Z, 1);
    world.run_for(5 * SECOND);
    world.deliver(&inquiry);
    assert!(world.run_until_sent(SECOND, is_testimony).is_none());
}

#[test]
fn a_forced_home_settles_a_try_that_the_others_have_forgotten() {
    let (mut world, a, _) = stage_apart();
    // Node 5 has the yes and never gets the decision.
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 1));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    world.run_for(50 * MILLI);
    world.kill(Peer::Node(5), Death::Killed);
    world.stop_intercepting().iter().for_each(|decision| world.deliver(decision));
    write(&mut world, a, Z, 1);
    world.kill(a, Death::Killed);
    world.run_for(5 * SECOND);

    for node in [3, 4] {
        world.kill(Peer::Node(node), Death::Killed);
        world.drive(node).disk = MemoryDisk::new(1);
    }
    start_all(&mut world, 3..6);
    for _ in 0..5 {
        world.run_for(SECOND);
        world.force_a_lost_group();
    }
    await_whole(&mut world);
    world.demand_agreement(5 * SECOND);
    assert_eq!(status_of(&world, 1).prepared, 0);
    assert_salvage_takes_no_write(&mut world, Y);
}

/// Only a forced home may ask as that one does. A deposed leader that asked so could be told anything.
#[test]
fn a_home_that_was_not_forced_on_names_its_proposal_when_it_inquires() {
    let (mut world, b, _) = stage_apart();
    write(&mut world, b, Y, 2);
    half_prepared(&mut world, b);
    world.kill(b, Death::Killed);
    let inquiry = world.run_until_sent(SECOND, is_inquiry).expect("home 1 settles the try");
    assert!(inquirers_proposal(&inquiry).unwrap() < Time::MAX);
}

fn ask(world: &mut World, peer: Peer, id: TryId) -> Result<Outcome, Failure> {
    forbid_repeats(world, asks_witness);
    world.perform(peer, async move |mut program| client::outcome(&mut program, id).await)
}

#[test]
fn a_witness_answers_the_first_time_that_it_is_asked() {
    let (mut world, a, b) = stage();
    let id = write_both(&mut world, a).id();
    assert_eq!(ask(&mut world, b, id), Ok(Outcome::Aborted));

    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    assert_eq!(ask(&mut world, b, id), Ok(Outcome::Committed));
}

#[test]
fn an_abort_that_is_not_logged_yet_is_not_taken_for_a_commit() {
    let (mut world, a, b) = stage();
    let mut attempt = blind_write(&mut world, a, X, 1);
    let id = attempt.id();
    let attempt = world.perform(a, async move |_| get(&mut attempt, Y).await.map(|_| attempt)).unwrap();
    write(&mut world, b, Y, 1);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Conflict(Some(Y))));
    world.run_for(10 * MILLI);
    let abort = world.stop_intercepting().remove(0);
    world.intercept(|envelope| is_raft(envelope, "appended"));
    world.deliver(&abort);
    let job = world.spawn(b, async move |program| load::outcome(&program, id).await);
    world.run_for(20 * MILLI);
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!(world.finish(job), Some(Outcome::Aborted));
}

#[test]
fn a_witness_keeps_only_so_many_questions() {
    let (mut world, a, _) = stage();
    let real = write_both(&mut world, a).id();
    for (id, kept) in [(real, 16), (TryId { epoch: 99, ..real }, 1024)] {
        let asker = world.attach();
        assert_eq!(read(&mut world, asker, [X]), Ok([0]));
        world.intercept(is_settling);
        for _ in 0..1100 {
            world.spawn(asker, async move |mut program| client::outcome(&mut program, id).await);
        }
        world.run_for(10 * MILLI);
        let questions = world.stop_intercepting();
        world.intercept(move |envelope| {
            envelope.to == asker && matches!(envelope.message, Message::FromHome(..))
        });
        questions.iter().for_each(|question| world.deliver(question));
        world.run_for(20 * MILLI);
        assert_eq!(world.stop_intercepting().len(), kept);
        world.kill(asker, Death::Killed);
    }
}

#[test]
fn only_the_witness_tells_an_outcome() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    world.intercept(is_settling);
    world.spawn(b, async move |program| load::outcome(&program, id).await);
    world.run_for(10 * MILLI);
    let Message::ToHome(0, question, _) = world.intercepted()[0].message.clone() else { unreachable!() };
    world.deliver(&Envelope { from: b, to: Peer::Node(2), message: vouched(1, question) });
    let is_answer = |envelope: &Envelope| outcome_in(envelope).is_some();
    assert!(world.run_until_sent(SECOND, is_answer).is_none());
}

#[test]
fn each_question_about_an_unknown_epoch_waits_for_a_newer_view() {
    let (mut world, a, _) = stage_apart();
    world.run_for(SECOND);
    let next_epoch = world.view().unwrap().next_epoch;
    let id = TryId { epoch: next_epoch, witness: 1, serial: 0 };
    assert!(matches!(ask(&mut world, a, id), Err(Failure::Invalid(_))));

    // The epoch begins, and the witness hears nothing of that until after it is asked again.
    world.intercept(is_pulse);
    let newcomer = world.attach();
    world.perform(newcomer, async |program| load::join(&program).await);
    assert_eq!(ask(&mut world, a, id), Ok(Outcome::Aborted));
}

#[test]
fn an_ended_epochs_outcomes_are_kept_for_many_steps_and_then_forgotten() {
    let (mut world, a, b) =
        stage_with(Setup { age_step: Some(Duration::from_millis(200)), ..Setup::new(5, 2, 3) });
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    // It has time to acknowledge the outcome.
    world.run_for(30 * SECOND);
    world.kill(a, Death::Killed);
    world.run_for(25 * SECOND);
    assert_eq!(ask(&mut world, b, id), Ok(Outcome::Committed));
    world.run_for(15 * SECOND);
    assert_eq!(ask(&mut world, b, id), Ok(Outcome::Forgotten));
}

#[test]
fn the_status_counts_commits_and_names_the_hottest_of_many_lines() {
    let (mut world, a, b) = stage();
    let hot = 5 * 64;
    let lines: Vec<u64> = (0..400).flat_map(|line| [line * 64, hot]).collect();
    for &at in &lines {
        let (mut loser, _) = open_and_get(&mut world, a, Mode::Writing, at);
        write(&mut world, b, at, 1);
        put(&mut loser, at, 2);
        put(&mut loser, Y, 2);
        assert_eq!(commit(&mut world, a, loser), Err(Failure::Conflict(Some(at))));
    }
    let status = status_of(&world, 0);
    assert_eq!((status.commits, status.conflicts), (800, 800));
    assert_eq!(status_of(&world, 1).commits, 0);
    // Its count was halved once, to make room.
    assert!(status.hottest[0].0 == hot && (200..400).contains(&status.hottest[0].1), "{:?}", status.hottest);
    assert_eq!(status.hottest.len(), 16);
}
