//! What passes between a try and its coordinator. A port's owner only carries these, in order.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::{Age, Epoch, GroupId, HomeId, Salt, TryId, TryName};
use holdfast_wire::message::{
    BatchPart, CallId, CallOutcome, Claim, FromExecutor, HomeReply, HomeRequest, Period, PinId, Plan,
    ProcedureId, Read, ReadAhead, Refusal, RequestId, ToExecutor, When,
};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::prefetch::warm;
use holdfast_wire::space::{Lines, PAGE_BYTES, PageNo, Place};
use holdfast_wire::time::{Now, Time};
use smallvec::SmallVec;

use crate::ClaimBound;
use crate::buffers::read_set::ReadSet;
use crate::buffers::write_buffer::WriteBuffer;

/// A try must commit with a stamp this young, so that a compute node which wakes up learns first whether it is fenced.
pub(super) const STAMP_LIFE: Duration = Duration::from_secs(1);

/// Empty buffers, for a [`Port`] to keep between sections.
#[derive(Default)]
pub struct Scratch {
    pub(super) reads: ReadSet,
    pub(super) writes: WriteBuffer,
    pub(super) questions: Vec<Question>,
}

/// A try's way to its coordinator.
pub trait Port {
    /// The coordinator's clock.
    fn now(&self) -> Now;
    /// The longest that one of the program's calls may wait.
    fn timeout(&self) -> Duration;
    /// Hands the request to [`Coordinator::submit`](super::Coordinator::submit), and awaits its completion.
    fn call(&mut self, request: Request) -> impl Future<Output = Completion>;
    /// Hands the note to [`Coordinator::tell`](super::Coordinator::tell).
    fn tell(&mut self, note: Note);
    /// Bits that a [copy](holdfast_wire::copies) of the process would not draw.
    fn random(&self) -> u64;

    /// How long a try may keep other sections waiting.
    fn claim_bound(&self) -> ClaimBound {
        ClaimBound::DEFAULT
    }

    /// The system's number for the calling thread, by which the operator is told whom others wait for.
    fn thread(&self) -> u32 {
        0
    }

    /// Whether the system would give the process so much more memory.
    fn has_spare_memory(&self, _bytes: usize) -> bool {
        true
    }

    /// Memory for a new section: what [`Port::keep_scratch`] was last given on this thread, if the port keeps it.
    fn take_scratch(&mut self) -> Scratch {
        Scratch::default()
    }

    /// Takes back a finished section's memory. A port may just drop it.
    fn keep_scratch(&mut self, _scratch: Scratch) {}
}

/// Why a try is over. After any of these but `Unknown` and `Forgotten`, none of its writes ever appears.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// With the offset of the line that it lost on, if there was one.
    Conflict(Option<u64>),
    /// The try's epoch has ended, or was out of touch for long enough to. The section may run again, once the compute node has joined anew.
    Fenced,
    /// This group did not answer within the timeout.
    Unavailable(GroupId),
    /// The try cannot get its turn among this compute node's other tries within the timeout.
    Overloaded,
    /// The prepares were sent, and no verdict came in time. The try may have committed, or may yet: ask for its [`outcome`].
    Unknown,
    /// The program asked for something that can never succeed, for this reason.
    Invalid(&'static str),
    /// A home has no room for the writes.
    NoSpace,
    /// The cluster has given up commits since this program attached. It gets no further epoch.
    OtherHistory,
    /// The try is [marked as a call's](crate::Try::mark_as_call), and has met the busy line at this offset.
    Busy(u64),
    /// The try is an executor's batch, and has a call of this epoch, which is fenced.
    CallerFenced(Epoch),
    /// A call can no longer commit, and its witness cannot say whether it has: a [copy](holdfast_wire::copies) of this
    /// program has collected the outcome. It must not be run again.
    Forgotten,
}

impl Failure {
    /// Of a read-only try that writes.
    pub const READ_ONLY: Failure = Failure::Invalid("a read-only section cannot write");
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Failure {
        match refusal {
            Refusal::Conflict(offset) => Failure::Conflict(Some(offset)),
            Refusal::Stale | Refusal::WrongHome => Failure::Conflict(None),
            Refusal::Fenced(_) => Failure::Fenced,
            Refusal::Busy(offset) => Failure::Busy(offset),
            Refusal::CallerFenced(epoch) => Failure::CallerFenced(epoch),
            Refusal::NoSpace => Failure::NoSpace,
            Refusal::Malformed => Failure::Invalid("a home found the request malformed"),
            Refusal::Salvage => Failure::Invalid("a salvage takes no write, and tells no outcome"),
        }
    }
}

/// Counts a coordinator's tries.
pub(super) type TryNo = u64;

/// The try that a request is made for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Caller {
    pub number: TryNo,
    /// The epoch in which it began.
    pub epoch: Epoch,
    /// And the timeline.
    pub timeline: TimelineId,
    pub age: Age,
    pub role: Role,
    /// The section's last try lost a line to another section, and not to a failover or a moving slot.
    pub was_beaten: bool,
    /// Its section has been losing for long, and it claims as a last resort.
    pub is_starved: bool,
    /// For a retry, how long its claims last.
    pub claim_bound_ms: u32,
    /// For a retry, the thread that began it.
    pub thread: u32,
}

impl Caller {
    pub fn new(number: TryNo, epoch: Epoch, timeline: TimelineId, age: Age, role: Role) -> Caller {
        Caller {
            number,
            epoch,
            timeline,
            age,
            role,
            was_beaten: false,
            is_starved: false,
            claim_bound_ms: 0,
            thread: 0,
        }
    }

    pub fn claim_bound(&self) -> Duration {
        Duration::from_millis(self.claim_bound_ms.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Reader,
    FirstTry,
    Retry,
}

/// Something that a try asks of its coordinator and waits for, with a deadline.
#[derive(Debug)]
pub struct Request {
    pub(super) deadline: Now,
    pub(super) task: Task,
}

#[derive(Debug)]
pub(super) enum Task {
    /// Waits until the compute node has an epoch.
    Join,
    /// Waits for the deadline.
    Sleep,
    /// Gets a stamp asked for after the try began or, if `fresh`, after this request.
    Stamp {
        caller: Caller,
        fresh: bool,
    },
    /// Puts questions to homes side by side; at most [`MAX_QUESTIONS`].
    Ask(Option<Caller>, Questions),
    /// Asks the scheduler when the try may start. Done with nothing, if the plan's patience ends before it is even asked.
    Schedule(Caller, Box<Plan>),
    /// Has the cache's pages extended to `at`, and waits for these homes' only. `wide`: however many homes
    /// that takes.
    Extend {
        at: Time,
        homes: Vec<HomeId>,
        wide: bool,
    },
    /// Waits until the cached lines of all homes have had a notice that reaches this time.
    Notices(Time),
    Commit(Caller, Commit),
    /// Waits, until the deadline at most, for messages to the executor with this key and number.
    Listen((holdfast_wire::message::ExecutorKey, u64)),
    /// Sends a call. At the deadline it is withdrawn, and the request goes on until the witness has answered.
    Call(Box<NewCall>),
    /// Goes on waiting for a call, after [`CallNews::Volunteer`]. The first deadline stays.
    AwaitCall(CallId),
}

impl Task {
    /// The addresses of the buffers in which its answers come back.
    pub fn buffers(&self) -> Option<[usize; 2]> {
        let Task::Ask(_, Questions { questions, gathered: Some(gathered), .. }) = self else { return None };
        Some([questions.as_ptr().addr(), gathered.as_ptr().addr()])
    }
}

/// A [`Call`](holdfast_wire::message::Call) that has no id yet.
#[derive(Debug)]
pub(super) struct NewCall {
    pub witness: HomeId,
    pub procedure: ProcedureId,
    pub about: u64,
    pub input: Bytes,
    pub reads: Vec<Lines>,
    /// The latest time that this process knew when it sent the call.
    pub born: Time,
    /// How many executors may have died with it under earlier ids.
    pub lost_executors: u8,
}

#[derive(Debug)]
pub(super) enum CallNews {
    Ended(CallOutcome),
    /// It has had no effect and never will, so it may have another id.
    Void {
        has_timed_out: bool,
        /// It was sent, and this many executors may have died with it. Otherwise zero.
        lost_executors: u8,
    },
    /// It goes on waiting, for an executor that this process should start.
    Volunteer(CallId),
}

pub(super) const MAX_QUESTIONS: usize = 1 << 12;

/// Questions on their way to the coordinator, and back with their answers.
#[derive(Debug)]
pub(super) struct Questions {
    pub questions: Vec<Question>,
    /// If there is one, the bytes of [small](Query::is_small_read) reads are moved into it, so that the try gets them in
    /// one piece and frees nothing that another thread allocated.
    pub gathered: Option<Vec<u8>>,
    pub expected_bytes: usize,
    /// They are a writing try's first reads. The coordinator holds them until it has the try's stamp, so the thread sleeps once for both.
    pub needs_stamp: bool,
    /// They may leave beside the ask for that stamp instead, and have their lines pinned.
    pub may_be_early: bool,
    /// Set on the way back: the try's stamp, if they needed it and it has come.
    pub stamp: Option<Time>,
    /// Running out of time behind another section is a conflict.
    pub may_lose: bool,
    /// Set on the way back: one of them waited behind older sections, and the try gave up its other claims. If that one has no
    /// answer, its time ran out.
    pub was_queued: bool,
    /// Set on the way back, if the try has had claims: when they lapse, or lapsed.
    pub claims_lapse_at: Option<Now>,
    /// The answer is an outcome that need be kept no longer than any other, once the program has it.
    pub ends_doubt: bool,
}

impl Questions {
    pub fn new(questions: Vec<Question>) -> Questions {
        Questions {
            questions,
            gathered: None,
            expected_bytes: 0,
            needs_stamp: false,
            may_be_early: false,
            stamp: None,
            may_lose: false,
            was_queued: false,
            claims_lapse_at: None,
            ends_doubt: false,
        }
    }

    /// Makes the reads what they would have been if the try had waited for its stamp. `latest_seen` is the process's by now.
    pub fn set_stamp(&mut self, stamp: Time, latest_seen: Time) {
        self.needs_stamp = false;
        self.stamp = Some(stamp);
        for question in &mut self.questions {
            if let Query::Read(Read { when: When::Latest { at_least, .. }, .. }) = &mut question.query {
                *at_least = stamp.max(latest_seen).max(*at_least);
            }
        }
    }

    /// Lets the reads leave without the stamp, which the try still needs before it uses their answers.
    pub fn set_pin(&mut self, pin: PinId) {
        for question in &mut self.questions {
            if let Query::Read(read) = &mut question.query {
                read.pin = Some(pin);
            }
        }
    }

    /// The questions are about to be sent.
    pub fn warm_questions(&self) {
        warm(&self.questions, 0..self.questions.len());
    }

    /// The answers are about to be written.
    pub fn warm(&self) {
        self.warm_questions();
        self.gathered.iter().for_each(|gathered| warm(gathered, 0..self.expected_bytes));
    }
}

#[derive(Debug)]
pub(super) struct Question {
    pub home: HomeId,
    pub query: Query,
    /// The caller can do without the answer, so a slow home does not hold it up.
    pub optional: bool,
    pub answer: Option<HomeReply>,
    /// Where in `Questions::gathered` the answer's bytes have been moved.
    pub gathered: Option<Range<u32>>,
    /// The coordinator's note of the route's generation when it last sent the question.
    pub sent_on: Option<u32>,
    /// And of how many requests it had named by then.
    pub sent_after: u64,
    /// It is due to be sent again, once its answer is known not to be on its way.
    pub is_overdue: bool,
}

impl Question {
    pub fn new(home: HomeId, query: Query) -> Question {
        Question {
            home,
            query,
            optional: false,
            answer: None,
            gathered: None,
            sent_on: None,
            sent_after: 0,
            is_overdue: false,
        }
    }

    pub fn optional(home: HomeId, query: Query) -> Question {
        Question { optional: true, ..Question::new(home, query) }
    }
}

/// A [`HomeRequest`] that may be repeated until it is answered.
#[derive(Clone, Debug)]
pub(super) enum Query {
    Read(Read),
    Confirm { read_at: Time, at: Time, lines: Vec<Lines> },
    Watch { read_at: Time, at: Time, lines: Vec<Lines> },
    Outcome(TryId, Whose),
    List(Period, Place),
    Scan { period: Period, pages: Vec<PageNo>, max_bytes: u32 },
    Schedule(Box<Plan>),
    Ahead(Box<ReadAhead>),
}

/// Which try a question is about, if [copies](holdfast_wire::copies) of a program have used the same id.
#[derive(Clone, Copy, Debug)]
pub(super) enum Whose {
    /// This process's, if it has one with the id.
    Own,
    /// See [`TryName::salt`].
    Named(Option<Salt>),
}

impl Query {
    /// If it is a read, it takes no place in line from now on.
    pub fn give_up_claim(&mut self) {
        if let Query::Read(Read { when: When::Latest { claim, .. }, .. }) = self {
            *claim = Claim::Never;
        }
    }

    /// Extras are not pinned, so the try would have to confirm them. And a cache has no use for a span that ends before the stamp.
    pub fn may_be_early(&self) -> bool {
        matches!(self, Query::Read(Read { when: When::Latest { .. }, subscriber: None, extras: None, .. }))
    }

    pub fn is_small_read(&self) -> bool {
        matches!(self, Query::Read(read) if read.extents.iter().all(|extent| usize::from(extent.len) < PAGE_BYTES))
    }

    /// One of the pages that it asks about, if the answer may be a page or more.
    pub fn page_if_large(&self) -> Option<PageNo> {
        match self {
            Query::Read(read) => {
                let bytes: usize = read.extents.iter().map(|extent| usize::from(extent.len)).sum();
                (bytes >= PAGE_BYTES).then(|| read.extents[0].page)
            }
            Query::Scan { pages, .. } => pages.first().copied(),
            _ => None,
        }
    }

    pub fn to_request(&self, request: RequestId) -> HomeRequest {
        match self.clone() {
            Query::Read(read) => HomeRequest::Read(request, read),
            Query::Confirm { read_at, at, lines } => HomeRequest::Confirm { request, read_at, at, lines },
            Query::Watch { read_at, at, lines } => HomeRequest::Watch { request, read_at, at, lines },
            Query::Schedule(plan) => HomeRequest::Schedule(request, plan),
            Query::Ahead(wanted) => HomeRequest::ReadAhead(request, wanted),
            Query::List(period, from) => HomeRequest::List(request, period, from),
            Query::Scan { period, pages, max_bytes } => {
                HomeRequest::Scan { request, period, pages, max_bytes }
            }
            Query::Outcome(id, _) => HomeRequest::AskOutcome(request, id),
        }
    }
}

#[derive(Debug)]
pub(super) struct Commit {
    pub id: TryId,
    pub salt: Salt,
    /// The program has taken the try's name.
    pub is_named: bool,
    /// When the try began.
    pub began: Now,
    /// A time within every span that the try read; none if it read nothing.
    pub read_at: Option<Time>,
    /// Each participant, and how many bytes of `ops` are its own. The witness is among them.
    pub shares: Shares,
    /// Packed, one share after another.
    pub ops: Vec<u8>,
    pub map_version: u64,
    /// For an executor's batch, one for each share. Otherwise empty.
    pub batch: Box<[BatchPart]>,
    /// Lines that it writes, and that the cache will keep.
    pub kept: Vec<(HomeId, Lines)>,
}

pub(super) type Shares = SmallVec<[(HomeId, u32); 12]>;

/// The coordinator's one answer to a [`Request`].
#[derive(Debug)]
pub struct Completion(pub(super) Result<Done, Failure>);

impl Completion {
    /// For a request that never reached a coordinator.
    pub fn failed(failure: Failure) -> Completion {
        Completion(Err(failure))
    }
}

#[derive(Debug)]
pub(super) enum Done {
    Nothing,
    Stamp(Time),
    Answers(Questions),
    /// At this time, with the buffer that the ops came in.
    Committed(Time, Vec<u8>),
    /// For an executor.
    Events(Vec<(HomeId, ToExecutor)>),
    Call(CallNews),
}

/// Something that a try tells its coordinator without waiting.
#[derive(Debug)]
pub struct Note(pub(super) News);

#[derive(Debug)]
pub(super) enum News {
    /// The program has the try's id, so its outcome must be kept.
    Named(Caller, TryId),
    /// The try's outcome is unknown, and the program has dropped it without taking its id.
    Unasked(TryId),
    /// The try has received the result of its commit. One whose future was dropped never does.
    Received(TryId),
    /// The program has the answer to its question about the try. The future of that may be dropped too.
    Learnt(TryId),
    Ended {
        number: TryNo,
        urgent: bool,
    },
    /// The scheduler has let the try start, and keeps others waiting until it is told.
    Started(Caller),
    /// The try goes on, without the claims that it has.
    StandsAside(TryNo),
    /// Cached lines are in use, and want a notice that is asked for at or after `since`, and that reaches `at`. With no
    /// home, all homes' do.
    WantsNotice {
        home: Option<HomeId>,
        since: Now,
        at: Time,
    },
    /// These lines are worth having in the cache.
    FetchAhead(HomeId, Lines),
    /// So is all of the run with this number, when the link has room.
    Warm(HomeId, u64),
    /// A home has said that a slot is no longer its own.
    Misrouted,
    /// This process cannot execute the procedure, so its calls of it are wanted back.
    Recall(ProcedureId),
    /// From an executor, to be sent to the homes' leaders once.
    Orders(Vec<(HomeId, FromExecutor)>),
}

/// A try that may hold claims, for somebody who does not hold the try.
#[derive(Clone, Copy, Debug)]
pub struct Claimant {
    pub(super) caller: Caller,
    /// When its section was really born, whichever others it has been put ahead of.
    pub(super) born: Time,
    /// When its claims lapse, or would if it got them now.
    pub(super) lapses_at: Now,
}

impl Claimant {
    /// Its section's place in line: at a home, the older claim goes first.
    pub fn age(&self) -> Age {
        self.caller.age
    }

    /// Whether anybody could be waiting for it, by its coordinator's clock.
    pub fn may_hold_claims(&self, now: Now) -> bool {
        now < self.lapses_at
    }

    /// What to tell its coordinator, so that nobody waits for it any longer.
    pub fn stand_aside(&self) -> Note {
        Note(News::StandsAside(self.caller.number))
    }
}

impl Note {
    /// Whether others may be waiting for this. If not, it can wait for the coordinator's next round.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self.0,
            News::Ended { urgent: true, .. } | News::StandsAside(_) | News::Recall(_) | News::Orders(_)
        )
    }
}

pub(super) async fn call(port: &mut impl Port, deadline: Now, task: Task) -> Result<Done, Failure> {
    port.call(Request { deadline, task }).await.0
}

pub(super) fn deadline(port: &impl Port) -> Now {
    port.now().saturating_add(port.timeout())
}

/// Waits until the compute node has an epoch.
pub async fn joined(port: &mut impl Port) -> Result<(), Failure> {
    call(port, deadline(port), Task::Join).await.map(drop)
}

/// Asks a try's witness for its outcome, which settles the try if it is open.
pub async fn outcome_of(port: &mut impl Port, name: TryName) -> Result<Outcome, Failure> {
    if name.salt == Some(Salt::OF_NO_WRITES) {
        return Ok(Outcome::Committed);
    }
    outcome_by(port, name.id, Whose::Named(name.salt), deadline(port)).await
}

/// [`outcome_of`] this process's own try with the id, or else of whichever has it. An id does not tell copies of a program apart.
pub async fn outcome(port: &mut impl Port, id: TryId) -> Result<Outcome, Failure> {
    outcome_by(port, id, Whose::Own, deadline(port)).await
}

/// [`outcome`], with a deadline of its own.
pub(super) async fn outcome_by(
    port: &mut impl Port,
    id: TryId,
    whose: Whose,
    deadline: Now,
) -> Result<Outcome, Failure> {
    let questions = vec![Question::new(id.witness, Query::Outcome(id, whose))];
    let task = Task::Ask(None, Questions::new(questions));
    let Done::Answers(mut answers) = call(port, deadline, task).await? else {
        unreachable!("questions are answered with answers")
    };
    if answers.ends_doubt {
        port.tell(Note(News::Learnt(id)));
    }
    match answers.questions.pop().and_then(|question| question.answer) {
        Some(HomeReply::Outcome(_, outcome, ..)) => Ok(outcome),
        Some(HomeReply::Failed(_, refusal @ Refusal::Salvage)) => Err(refusal.into()),
        Some(HomeReply::Failed(_, Refusal::Malformed)) => {
            Err(Failure::Invalid("no section of this cluster has had this id"))
        }
        // A refusal is no verdict, and a conflict would read as one.
        _ => Err(Failure::Unavailable(GroupId::Home(id.witness))),
    }
}
