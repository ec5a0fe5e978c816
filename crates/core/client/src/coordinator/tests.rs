//! The rules that take minutes to show, against a cluster of one node that agrees to everything.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use holdfast_wire::copies::Evidence;
use holdfast_wire::ids::Tag;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::layout::{Layout, NodeInfo};
use holdfast_wire::lease::Lease;
use holdfast_wire::message::{
    Assembler, Grant, HomeRequest, Mandate, Prepare, Readers, Refusal, RootReply, RootRequest, Vote,
};
use holdfast_wire::ops::Op;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::serials::Serials;
use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::time::{Reading, Span, Time, Uptime};
use holdfast_wire::view::ViewUpdate;

use super::*;
use crate::{Mode, Port, Try, forged_promise};

const STEP: Duration = Duration::from_millis(5);

struct World {
    coordinator: Coordinator<()>,
    now: Now,
    stamps: u64,
    uptime: Duration,
    assembler: Assembler,
    prepares: Vec<Prepare>,
    readers: Readers,
    silent_home: Option<HomeId>,
    votes: bool,
    expired: Serials,
    timeout: Duration,
}

#[derive(Clone)]
struct Bench(Rc<RefCell<World>>);

impl Coordinator<()> {
    /// What the program would be told now, if the witness said "committed" and gave no tag.
    fn told_if_committed(&self, id: TryId) -> Outcome {
        let progress = || progress_of(id, &self.tries, &self.waiting, &self.voting);
        self.outcomes.outcome_here(id, Outcome::Committed, None, progress)
    }
}

impl World {
    fn step(&mut self) {
        self.now += STEP;
        self.coordinator.advance(self.now);
        while self.exchange() {}
    }

    /// Returns whether pieces were among the messages. The link has no limit, so the next follow at once.
    fn exchange(&mut self) -> bool {
        let mut had_pieces = false;
        for (from, message) in self.coordinator.drain_messages().collect::<Vec<_>>() {
            let whole = if let Message::Piece(piece) = message {
                had_pieces = true;
                self.coordinator.handle_message(self.now, from, Message::PieceReceipt(piece.number));
                self.assembler.add(from, piece, self.now)
            } else {
                Some(message)
            };
            if let Some(reply) = whole.and_then(|message| self.answer(message)) {
                self.coordinator.handle_message(self.now, from, reply);
            }
        }
        had_pieces
    }

    fn answer(&mut self, message: Message) -> Option<Message> {
        let view = ViewUpdate::Changes { after: 0, changes: Vec::new() };
        Some(match message {
            Message::ToRoot(RootRequest::Join { .. }) => {
                Message::FromRoot(RootReply::Joined { epoch: 1, view })
            }
            Message::ToRoot(RootRequest::Beat(beat)) => {
                assert!(beat.readers.horizon >= self.readers.horizon);
                self.readers = beat.readers;
                self.stamps += 1;
                Message::FromRoot(RootReply::Beaten {
                    voucher: Default::default(),
                    usual_delay: None,
                    suspects: Default::default(),
                    latest: forged_promise(Time::of_stamp(self.stamps)),
                    view,
                })
            }
            Message::ToRoot(RootRequest::AskStamp { ask, .. }) => {
                self.stamps += 1;
                let stamp = forged_promise(Time::of_stamp(self.stamps));
                let lease =
                    Lease { since: Time::ZERO, until: forged_promise(Time::of_stamp(self.stamps + 1000)) };
                let grant = Grant {
                    voucher: Default::default(),
                    stamp,
                    lease,
                    voters: [(0, Some(Default::default()))][..].into(),
                    view_version: 0,
                    map_version: 0,
                    fenced: false,
                    at_risk: Vec::new(),
                    readings: Vec::new(),
                };
                let reading = Uptime { boot: 0, reading: Reading::of(self.uptime) };
                let mandate = Mandate { reading, ..Default::default() };
                Message::FromRoot(RootReply::Stamp { ask, mandate, grant: Some(grant) })
            }
            Message::WhoLeads(GroupId::Home(home)) | Message::ToHome(home, _, _)
                if self.silent_home == Some(home) =>
            {
                return None;
            }
            Message::WhoLeads(group) => Message::Leads(group, 1, Default::default()),
            Message::ToHome(home, HomeRequest::Prepare(prepare), _) => {
                self.prepares.push(prepare.clone());
                let yes = Vote::Yes(prepare.after.next().filter(|_| self.votes)?);
                Message::from_home(home, HomeReply::Vote(prepare.key, yes))
            }
            Message::ToHome(0, HomeRequest::Acknowledge(acks), _) => {
                self.expired.insert_all(&acks.expired);
                return None;
            }
            Message::ToHome(home, HomeRequest::Read(request, read), _) => {
                let bytes = vec![0; read.extents.iter().map(|it| usize::from(it.len)).sum()].into();
                let span = Span { from: Time::ZERO, until: forged_promise(Time::of_stamp(self.stamps)) };
                Message::from_home(
                    home,
                    HomeReply::Data { request, bytes, span, cursor: None, extras: None, pinned_within: None },
                )
            }
            _ => return None,
        })
    }
}

impl Port for Bench {
    fn random(&self) -> u64 {
        0
    }

    fn now(&self) -> Now {
        self.0.borrow().now
    }

    fn timeout(&self) -> Duration {
        self.0.borrow().timeout
    }

    async fn call(&mut self, request: Request) -> Completion {
        let now = self.now();
        self.0.borrow_mut().coordinator.submit(now, (), request);
        let completed = || self.0.borrow_mut().coordinator.drain_completions().next();
        poll_fn(|_| completed().map_or(Poll::Pending, |((), completion)| Poll::Ready(completion))).await
    }

    fn tell(&mut self, note: Note) {
        let now = self.now();
        self.0.borrow_mut().coordinator.tell(now, note);
    }
}

impl Bench {
    fn new() -> Bench {
        let nodes = vec![NodeInfo { address: "node:1".into(), domain: String::new() }];
        let layout = Layout {
            nodes,
            homes: 2,
            replicas: 1,
            space_bytes: 1 << 30,
            timing: Default::default(),
            cells: Default::default(),
        };
        let coordinator = Coordinator::new(
            Config::new(layout, String::new()),
            Arc::new(Cache::new(2, holdfast_wire::space::Border::Low, 0)),
            Now::ZERO,
        );
        let (prepares, readers) = Default::default();
        let world = World {
            assembler: Assembler::default(),
            coordinator,
            now: Now::ZERO,
            stamps: 0,
            uptime: Duration::from_secs(60),
            prepares,
            readers,
            silent_home: None,
            votes: true,
            expired: Serials::default(),
            timeout: Duration::from_secs(10),
        };
        let bench = Bench(Rc::new(RefCell::new(world)));
        bench.wait(1);
        bench
    }

    fn wait(&self, seconds: u64) {
        (0..Duration::from_secs(seconds).div_duration_f64(STEP) as u64)
            .for_each(|_| self.0.borrow_mut().step());
    }

    fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return value;
            }
            self.0.borrow_mut().step();
        }
    }

    fn begin(&self, mode: Mode) -> Try<Bench> {
        let shared = self.0.borrow().coordinator.shared();
        Try::begin(self.clone(), shared, mode)
    }

    fn begin_writing(&self, offsets: &[u64]) -> Try<Bench> {
        let mut attempt = self.begin(Mode::Writing);
        offsets.iter().for_each(|&offset| attempt.write(offset, &[1]).unwrap());
        attempt
    }

    /// The serials that home 0 has been told that it may forget.
    fn forgettable(&self) -> Vec<u64> {
        self.wait(1);
        let expired = &self.0.borrow().expired;
        (0..expired.bound()).filter(|&serial| expired.contains(serial)).collect()
    }

    fn commit(&self, mut attempt: Try<Bench>) -> Prepare {
        self.run(attempt.commit()).unwrap();
        self.0.borrow_mut().prepares.pop().unwrap()
    }
}

#[test]
fn an_ask_that_overtook_another_costs_no_try_but_a_clock_that_was_put_back_does() {
    for (back_ms, result) in [(3, Ok(())), (3_000, Err(Failure::Conflict(None)))] {
        let bench = Bench::new();
        let mut attempt = bench.begin_writing(&[0]);
        bench.wait(1);
        bench.0.borrow_mut().uptime -= Duration::from_millis(back_ms);
        assert_eq!(bench.run(attempt.commit()), result);
    }
}

#[test]
fn a_witness_may_forget_only_tries_that_ended_two_minutes_ago() {
    let bench = Bench::new();
    bench.commit(bench.begin_writing(&[0]));
    let mut open = bench.begin_writing(&[0]);
    assert_eq!(open.id().serial, 1);
    bench.wait(120);
    assert_eq!(bench.forgettable(), [0; 0]);
    bench.commit(bench.begin_writing(&[0]));
    bench.wait(600);
    assert_eq!(bench.forgettable(), [0, 2]);
    bench.commit(bench.begin_writing(&[0]));
    drop(open);
    bench.wait(120);
    assert_eq!(bench.forgettable(), [0, 2]);
    bench.commit(bench.begin_writing(&[0]));
    bench.wait(60);
    assert_eq!(bench.forgettable(), [0, 1, 2, 3]);
}

#[test]
fn a_clock_that_leaps_ahead_lets_nothing_be_forgotten() {
    let bench = Bench::new();
    bench.commit(bench.begin_writing(&[0]));
    bench.wait(20);
    bench.0.borrow_mut().now += Duration::from_secs(3600);
    bench.wait(20);
    bench.commit(bench.begin_writing(&[0]));
    assert_eq!(bench.forgettable(), [0; 0]);
}

#[test]
fn a_try_in_doubt_is_kept_only_while_the_program_can_ask_about_it() {
    let bench = Bench::new();
    bench.0.borrow_mut().votes = false;
    let [mut named, mut held, mut dropped] = [(); 3].map(|()| bench.begin_writing(&[0]));
    for attempt in [&mut named, &mut held, &mut dropped] {
        assert_eq!(bench.run(attempt.commit()), Err(Failure::Unknown));
    }
    named.id();
    drop((named, dropped));
    bench.wait(600);
    assert_eq!(bench.forgettable(), [2]);
}

#[test]
fn a_commit_whose_future_was_dropped_does_not_expire_with_the_losses_of_its_epoch() {
    let bench = Bench::new();
    let lost = bench.begin_writing(&[0]).id();
    let mut attempt = bench.begin_writing(&[0]);
    let id = attempt.id();
    assert!(pin!(attempt.commit()).poll(&mut Context::from_waker(Waker::noop())).is_pending());
    bench.wait(1);
    bench.0.borrow_mut().coordinator.fence();
    bench.0.borrow_mut().coordinator.clock.stay_awake_for(Duration::from_secs(3 * 24 * 3600));
    bench.wait(1);
    let coordinator = &bench.0.borrow().coordinator;
    assert_eq!(coordinator.told_if_committed(lost), Outcome::Forgotten);
    assert_eq!(coordinator.told_if_committed(id), Outcome::Committed);
}

#[test]
fn a_slow_try_commits_with_a_new_stamp() {
    let bench = Bench::new();
    let mut attempt = bench.begin_writing(&[0]);
    attempt.id();
    bench.wait(2);
    let issued = Time::of_stamp(bench.0.borrow().stamps);
    assert!(bench.commit(attempt).after > issued);
}

#[test]
fn a_reader_keeps_its_versions_without_holding_back_the_horizon() {
    let bench = Bench::new();
    let mut reader = bench.begin(Mode::ReadOnly);
    bench.run(reader.read(0, &mut [0])).unwrap();
    bench.wait(60);
    let Readers { horizon, older } = bench.0.borrow().readers.clone();
    assert!(older.len() == 1 && horizon.stamp_count() > older[0].stamp_count() + 500);
    bench.wait(600);
    assert_eq!(bench.0.borrow().readers.older, []);
}

#[test]
fn nothing_is_prepared_while_a_participant_has_no_leader() {
    let bench = Bench::new();
    bench.0.borrow_mut().silent_home = Some(1);
    let result = bench.run(bench.begin_writing(&[0, RUN_BYTES]).commit());
    assert_eq!(result, Err(Failure::Unavailable(GroupId::Home(1))));
    assert_eq!(bench.0.borrow().prepares, []);
}

#[test]
fn a_missing_vote_is_unknown_and_never_an_abort() {
    let bench = Bench::new();
    bench.commit(bench.begin_writing(&[0, RUN_BYTES]));
    bench.0.borrow_mut().silent_home = Some(1);
    assert_eq!(bench.run(bench.begin_writing(&[0, RUN_BYTES]).commit()), Err(Failure::Unknown));
}

#[test]
fn large_tries_take_turns_and_small_ones_pass() {
    let bench = Bench::new();
    bench.commit(bench.begin_writing(&[0, RUN_BYTES]));
    bench.0.borrow_mut().votes = false;
    for len in [20 << 20, 20 << 20, 1] {
        let mut attempt = bench.begin(Mode::Writing);
        attempt.write(0, &vec![1; len]).unwrap();
        assert!(pin!(attempt.commit()).poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }
    let sizes_after = |seconds| {
        bench.wait(seconds);
        let prepares = &bench.0.borrow().prepares;
        prepares
            .iter()
            .filter(|prepare| prepare.key.order > 1 && prepare.witness.is_some())
            .map(|prepare| prepare.settle_delay)
            .collect::<Vec<_>>()
    };
    assert_eq!(sizes_after(1), [20, 0]);
    assert_eq!(sizes_after(2), [20, 0, 20]);
}

#[test]
fn zeroing_keeps_its_place_among_writes() {
    let bench = Bench::new();
    let mut attempt = bench.begin_writing(&[0, 4096]);
    attempt.zero(1, 2).and_then(|()| attempt.zero(3, 1)).and_then(|()| attempt.add(8192, 7)).unwrap();
    let mut bytes = [9; 3];
    (0..)
        .zip(bytes.chunks_mut(1))
        .for_each(|(page, byte)| assert_eq!(attempt.read_at_hand(page * 4096, byte), Ok(true)));
    assert_eq!(bytes, [1, 0, 7]);
    let expected = [
        Op::Zero { first: 1, count: 3 },
        Op::Write { page: 0, start: 0, read: false, bytes: &[1] },
        Op::Add { page: 2, start: 0, delta: 7 },
    ];
    assert!(bench.commit(attempt).ops.iter().eq(expected));
}

impl Bench {
    /// Begins to commit a try of each size, with no home voting.
    fn send_unanswered(&self, sizes_mib: &[usize]) {
        self.commit(self.begin_writing(&[0, RUN_BYTES]));
        self.0.borrow_mut().votes = false;
        for size_mib in sizes_mib {
            let mut attempt = self.begin(Mode::Writing);
            attempt.write(0, &vec![1; size_mib << 20]).unwrap();
            assert!(pin!(attempt.commit()).poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
    }

    /// The unanswered tries that have been sent, and their sizes in MiB.
    fn sent(&self) -> Vec<(TryKey, u8)> {
        let world = self.0.borrow();
        let once_each = world.prepares.iter().filter(|it| it.key.order > 1 && it.witness.is_some());
        once_each.map(|prepare| (prepare.key, prepare.settle_delay)).collect()
    }
}

#[test]
fn large_tries_are_sent_in_order_as_room_is_freed() {
    let bench = Bench::new();
    // The third does not fit beside the second, the fourth would, and the last fits beside nothing.
    bench.send_unanswered(&[2, 20, 15, 1, 33]);
    (0..10).for_each(|_| bench.0.borrow_mut().step());
    let refuse = |nth: usize| {
        let key = bench.sent()[nth].0;
        let mut world = bench.0.borrow_mut();
        world.coordinator.handle_vote(0, key, Vote::No(Refusal::Stale));
        world.step();
    };
    let sizes = || bench.sent().into_iter().map(|(_, size_mib)| size_mib).collect::<Vec<_>>();
    assert_eq!(sizes(), [2, 20]);
    refuse(1);
    assert_eq!(sizes(), [2, 20, 15, 1]);
    [0, 2, 3].into_iter().for_each(refuse);
    assert_eq!(sizes(), [2, 20, 15, 1, 33]);
}

#[test]
fn a_large_try_that_gets_no_turn_fails_by_its_deadline() {
    let bench = Bench::new();
    bench.send_unanswered(&[20]);
    bench.0.borrow_mut().timeout = Duration::from_secs(1);
    let mut attempt = bench.begin(Mode::Writing);
    attempt.write(0, &vec![1; 20 << 20]).unwrap();
    assert_eq!(bench.run(attempt.commit()), Err(Failure::Overloaded));
}

#[test]
fn nothing_is_kept_of_a_commit_whose_witness_was_asked() {
    let bench = Bench::new();
    bench.0.borrow_mut().votes = false;
    assert_eq!(bench.run(bench.begin_writing(&[0]).commit()), Err(Failure::Unknown));
    let coordinator = &bench.0.borrow().coordinator;
    assert!(!coordinator.voting.is_settling_any());
}

#[test]
fn a_try_that_was_never_let_in_leaves_no_record() {
    let bench = Bench::new();
    bench.0.borrow_mut().coordinator.tries = OpenTries::new(Some(1));
    let mut running = bench.begin(Mode::Writing);
    bench.run(running.read(0, &mut [0])).unwrap();
    bench.0.borrow_mut().timeout = 4 * STEP;
    assert_eq!(bench.run(bench.begin_writing(&[0]).commit()), Err(Failure::Overloaded));
    assert_eq!(bench.0.borrow().coordinator.tries.len(), 1);
}

/// Blind writes arrive at one place, twice as fast as it serves them, but for a stall. Returns when each was answered, and how.
fn overload(stall: std::ops::Range<u64>) -> Vec<(Duration, bool)> {
    let bench = Bench::new();
    let Coordinator { stamper, router, shared, .. } = &mut bench.0.borrow_mut().coordinator;
    let (mut admission, mut tries) = (Admission::new(), OpenTries::new(Some(1)));
    let (mut clock, mut completions) =
        (Clock::new(holdfast_wire::layout::Timing::default().timers(), Now::ZERO), Completions::new());
    let (mut running, mut answers) = (None, Vec::new());
    for number in 0..1000 {
        let now = Now::from_millis(number);
        clock.set(now);
        let caller = Caller::new(number, 1, shared.timeline(), shared.new_age(number, 1), Role::FirstTry);
        tries.open(caller, stamper, &clock);
        let task = Task::Stamp { caller, fresh: false };
        let request = Request { deadline: now + Duration::from_millis(100), task };
        admission.enqueue(caller, now, request, &clock, &mut completions);
        if number % 2 == 0 && !stall.contains(&number) {
            running.and_then(|number| tries.end(number, &clock, router));
            let (came, request) = admission.admit_next(&mut tries, &clock, &mut completions).unwrap();
            let Task::Stamp { caller, .. } = request.task else { unreachable!() };
            running = Some(caller.number);
            answers.push((now - came, true));
        }
        admission.sweep(&clock, &mut completions);
        answers.extend(completions.drain().map(|(came, _)| (now - came, false)));
    }
    answers
}

#[test]
fn under_overload_arrivals_are_served_in_time_or_turned_away_at_once() {
    let answers = overload(0..0);
    let (served, refused): (Vec<_>, Vec<_>) = answers.iter().partition(|(_, is_served)| *is_served);
    assert_eq!(served.len(), 500);
    assert!(served.iter().all(|(waited, _)| waited.as_millis() <= 80), "{served:?}");
    assert!(refused.len() > 400 && refused.iter().all(|(waited, _)| waited.is_zero()), "{refused:?}");
}

#[test]
fn a_short_stall_turns_nobody_away() {
    assert!(overload(10..50).iter().take(15).all(|(_, is_served)| *is_served));
}

#[test]
fn nothing_stays_of_an_ended_epoch_once_its_doubts_are_over() {
    let bench = Bench::new();
    bench.0.borrow_mut().votes = false;
    let mut attempt = bench.begin_writing(&[0]);
    let id = attempt.id();
    assert_eq!(bench.run(attempt.commit()), Err(Failure::Unknown));
    bench.0.borrow_mut().coordinator.membership.jump_to_epoch(id.epoch + 1);
    bench.clone().tell(Note(News::Learnt(id)));
    bench.wait(200);
    let coordinator = &mut bench.0.borrow_mut().coordinator;
    coordinator.record_loss(id);
    assert!(coordinator.outcomes.is_empty());
}

/// The first id that a try which writes at offset 0 draws.
const FIRST_ID: TryId = TryId { epoch: 1, witness: 0, serial: 0 };

impl Bench {
    /// Asks about an id, and has the witness say "committed". The program receives that when the result is called.
    fn hear_committed(&self, id: TryId, tag: Option<Tag>) -> impl FnOnce() -> Outcome {
        let mut port = self.clone();
        let mut asking = Box::pin(async move { crate::outcome(&mut port, id).await });
        assert!(asking.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        let coordinator = &mut self.0.borrow_mut().coordinator;
        let request = coordinator.rounds.any_request().unwrap();
        coordinator.handle_answer(
            id.witness,
            request,
            HomeReply::Outcome(request, Outcome::Committed, Evidence { tag, salt: None }, Time::ZERO),
        );
        let ((), Completion(result)) = coordinator.drain_completions().next().unwrap();
        move || {
            self.0.borrow_mut().coordinator.completions.push((), result);
            self.run(asking).unwrap()
        }
    }

    fn told_if_committed(&self, id: TryId, tag: Option<Tag>) -> Outcome {
        self.hear_committed(id, tag)()
    }

    /// Leaves the try with [`FIRST_ID`] in doubt. Returns its tag.
    fn doubt_first_try(&self) -> Tag {
        self.0.borrow_mut().votes = false;
        let mut attempt = self.begin_writing(&[0]);
        assert_eq!(attempt.id(), FIRST_ID);
        assert_eq!(self.run(attempt.commit()), Err(Failure::Unknown));
        self.0.borrow().prepares[0].key.tag
    }

    fn pass_days(&self, days: u64) {
        self.0.borrow_mut().coordinator.clock.stay_awake_for(Duration::from_secs(days * 24 * 3600));
        self.wait(1);
    }

    fn move_to_next_epoch(&self) {
        self.0.borrow_mut().coordinator.membership.jump_to_epoch(FIRST_ID.epoch + 1);
    }
}

/// One thread has found a copy's id in the space, and is slow to take the answer. Another draws the same id meanwhile.
#[test]
fn an_answer_from_before_an_id_was_drawn_does_not_end_the_doubt_about_it() {
    let bench = Bench::new();
    let receive = bench.hear_committed(FIRST_ID, None);
    let tag = bench.doubt_first_try();
    assert_eq!(receive(), Outcome::Committed);
    assert_eq!(bench.told_if_committed(FIRST_ID, None), Outcome::Forgotten);
    assert_eq!(bench.told_if_committed(FIRST_ID, Some(!tag)), Outcome::Aborted);
}

#[test]
fn a_try_of_which_the_coordinator_has_lost_track_is_forgotten_and_not_committed() {
    let bench = Bench::new();
    bench.doubt_first_try();
    bench.0.borrow_mut().coordinator.outcomes.lose_track_of_doubts();
    assert_eq!(bench.told_if_committed(FIRST_ID, None), Outcome::Forgotten);
}

#[test]
fn an_id_that_was_not_drawn_here_is_answered_as_the_witness_says() {
    let bench = Bench::new();
    bench.doubt_first_try();
    let others =
        [TryId { serial: 1, ..FIRST_ID }, TryId { witness: 1, ..FIRST_ID }, TryId { epoch: 9, ..FIRST_ID }];
    assert_eq!(others.map(|id| bench.told_if_committed(id, None)), [Outcome::Committed; 3]);
    bench.move_to_next_epoch();
    bench.pass_days(1);
    assert_eq!(others.map(|id| bench.told_if_committed(id, None)), [Outcome::Committed; 3]);
}

#[test]
fn a_success_is_remembered_for_minutes_or_past_a_fence_for_a_day_and_not_for_ever() {
    for is_fenced in [false, true] {
        let bench = Bench::new();
        bench.commit(bench.begin_writing(&[0]));
        let told = || bench.0.borrow().coordinator.told_if_committed(FIRST_ID);
        bench.wait(125);
        if is_fenced {
            bench.move_to_next_epoch();
            bench.pass_days(1);
        }
        assert_eq!(told(), Outcome::Committed);
        bench.pass_days(2);
        bench.wait(20);
        assert_eq!(told(), Outcome::Forgotten);
    }
}

#[test]
fn a_try_in_doubt_is_known_by_its_tag_however_late_and_stays_committed_without_it() {
    let bench = Bench::new();
    let tag = bench.doubt_first_try();
    bench.move_to_next_epoch();
    bench.pass_days(30);
    assert_eq!(bench.told_if_committed(FIRST_ID, Some(tag)), Outcome::Committed);
    assert!(!bench.0.borrow().coordinator.outcomes.has_doubts());
    bench.wait(125);
    assert_eq!(bench.told_if_committed(FIRST_ID, None), Outcome::Committed);
}

#[test]
fn readers_that_stay_open_after_a_large_read_keep_nobody_waiting() {
    let bench = Bench::new();
    let mut readers = Vec::from_iter((0..100).map(|_| bench.begin(Mode::ReadOnly)));
    for reader in &mut readers {
        let began = bench.now();
        bench.run(reader.read(0, &mut [0; 128 << 10])).unwrap();
        assert!(bench.now() - began <= 4 * STEP, "{:?}", bench.now() - began);
    }
}

/// Such a try has noted the page in a cache that is no longer in use.
#[test]
fn notices_are_heeded_for_what_a_try_of_an_earlier_timeline_has_fetched_ahead() {
    let mut bench = Bench::new();
    let cache = bench.0.borrow().coordinator.router.cache.clone();
    assert!(!cache.lines.policy.may_have(3));
    bench.tell(Note(News::FetchAhead(0, holdfast_wire::space::Lines { page: 3, mask: 1 })));
    assert!(cache.lines.policy.may_have(3), "its changes would be passed over");
}
