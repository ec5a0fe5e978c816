//! The messages of a call: from its caller to its witness, from there to an executor, and back inside a batch.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ceiling::Promised;
use crate::channel::Segment;
use crate::ids::{Age, Epoch, Tag, Term, TryId};
use crate::kept::Kept;
use crate::lease::Lease;
use crate::serials::Serials;
use crate::space::{Lines, OFFSET_LIMIT};
use crate::time::{Reading, Time};

/// The most that a call's input or result may hold.
pub const MAX_CALL_BYTES: usize = 64 << 10;
/// The most entries in [`Call::reads`].
pub const MAX_CALL_HINTS: usize = 64;
/// How often a process sends a [`Poll`] to each witness of its calls. The witness counts on it, to tell who is alive.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A hash of a procedure's name, the length of its output and the build of its program. The highest byte is a call's [`ExecutorKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcedureId(pub u128);

impl ProcedureId {
    const KEY_SHIFT: u32 = u128::BITS - u8::BITS;

    /// The same procedure, as that key's executor runs it.
    pub fn with_key(self, key: ExecutorKey) -> ProcedureId {
        ProcedureId(self.0 & (u128::MAX >> u8::BITS) | u128::from(key.0) << Self::KEY_SHIFT)
    }

    /// Whose executor runs it.
    pub fn key(self) -> ExecutorKey {
        ExecutorKey((self.0 >> Self::KEY_SHIFT) as u8)
    }
}

/// Tells apart the executors that work side by side. The default is for the calls that name no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExecutorKey(u8);

impl ExecutorKey {
    /// Each executor has threads, and a session with every home, so keys share so many. A prime also parts keys that are addresses.
    pub const COUNT: u64 = 61;

    /// For a key that a program has named.
    pub fn of(key: u64) -> ExecutorKey {
        ExecutorKey(1 + (key % Self::COUNT) as u8)
    }

    /// Every home prefers the process of the lowest rank. Without a key that is the oldest, and keys spread over all.
    pub fn rank(self, epoch: Epoch) -> u64 {
        if self == ExecutorKey::default() {
            return epoch;
        }
        xxhash_rust::xxh3::xxh3_64_with_seed(&epoch.to_le_bytes(), self.0.into())
    }
}

/// Names one sending of a call. It is numbered like a try of its caller's, but calls have serials of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId {
    /// Its witness is the home of the busy line.
    pub id: TryId,
    /// Tells it from the call of a copy of its program, which counts alike.
    pub tag: Tag,
}

/// A call on its way to an executor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Its name.
    pub id: CallId,
    /// What to run.
    pub procedure: ProcedureId,
    /// The offset of the busy line that sent it here.
    pub about: u64,
    /// The procedure's argument.
    pub input: Bytes,
    /// A hint: what it had read in its caller's process before it met the busy line.
    pub reads: Vec<Lines>,
    /// Set when it is sent again: the latest time that its caller knew at first. With that it keeps its place among the sections
    /// that wait for its lines. Otherwise it is as old as its arrival at the executor.
    pub born: Option<Time>,
}

impl Call {
    /// For one that came over the network.
    pub fn is_valid(&self) -> bool {
        self.input.len() <= MAX_CALL_BYTES
            && self.reads.len() <= MAX_CALL_HINTS
            && self.about < OFFSET_LIMIT
            && self.id.id.serial < u64::MAX
    }
}

/// From a caller to its call's witness. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromCaller {
    /// Answered by [`ToCaller::Ended`], however long that takes, unless the leader drops the call.
    Send {
        /// What to have run.
        call: Call,
        /// A recent reading of the leader's clock. It shows that the caller was alive then.
        echo: Reading,
        /// How many executors may have died with the call so far. It outlasts the leader's memory.
        lost_executors: u8,
    },
    /// Closes the call, unless it commits. Answered by [`ToCaller::Ended`].
    Withdraw(CallId),
    /// Answered by [`ToCaller::Standing`] at once.
    Poll(Box<Poll>),
}

/// From a witness to a caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCaller {
    /// The call's outcome, which is durable.
    Ended(CallId, CallOutcome),
    /// No executor has the call's procedure. The caller should start one.
    Volunteer(CallId),
    /// Answers a [`Poll`].
    Standing(Box<Standing>),
    /// An executor has died with the call. No other gets it until its caller has sent it again, and counted that one.
    Outlived(CallId),
}

/// How a call has ended. Whichever it is, no further run of it can commit under its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    /// A batch has committed with a run of it.
    Returned {
        /// [`Return::succeeded`].
        succeeded: bool,
        /// [`Return::result`].
        result: Bytes,
        /// Whether calls still gather at its line.
        is_busy: bool,
    },
    /// It has had no effect, and should run in its caller's process.
    Declined,
    /// It has had no effect, because its caller withdrew it or was fenced.
    Withdrawn,
    /// It has had no effect, because a [copy](crate::copies) of the program has committed another call under its id.
    Taken,
    /// The id has been acknowledged.
    Forgotten,
}

/// Keeps an epoch's calls waiting at a witness, and asks which those are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// The caller's, when it sent them.
    pub epoch: Epoch,
    /// Counts the epoch's polls of this witness.
    pub round: u64,
    /// The last [`Standing::reading`] of this leader.
    pub echo: Option<Reading>,
    /// The calls whose outcomes the caller has. The witness may drop their records.
    pub ended: Serials,
}

/// How an epoch's calls stand at their witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// [`Poll::epoch`].
    pub epoch: Epoch,
    /// [`Poll::round`].
    pub round: u64,
    /// The leader's clock.
    pub reading: Reading,
    /// The serials of the calls that the leader will answer on this connection without more ado, ascending.
    pub waiting: Vec<Range<u64>>,
    /// Whether [`Poll::ended`] was all in the log already.
    pub is_acknowledged: bool,
}

impl Standing {
    /// Whether the call with this serial waits.
    pub fn lists(&self, serial: u64) -> bool {
        let place = self.waiting.partition_point(|range| range.end <= serial);
        self.waiting.get(place).is_some_and(|range| range.contains(&serial))
    }
}

/// What a run of a call returned. It reaches the caller only by way of the witness's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    /// The call.
    pub call: CallId,
    /// False for a run that failed or was cancelled, and wrote nothing.
    pub succeeded: bool,
    /// The output, or the failure. Only the library knows what the bytes mean.
    pub result: Kept<Bytes>,
}

/// What a batch's prepare has besides that of an ordinary try.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPart {
    /// The executor's session with this home. Its own writes do not revoke its lines, so no other session will do.
    pub session: SessionId,
    /// The calls of which this home is the witness.
    pub returns: Vec<Return>,
    /// The epochs of all the batch's callers, at whichever witness, ascending. A fence of any of them stops the batch.
    pub callers: Vec<Epoch>,
    /// No caller's epoch ends before this time. It is the executor's own [lease](crate::lease), if its view is as new as that and
    /// fences none of them, and otherwise zero.
    pub callers_lease: Time,
    /// This home is the batch's witness, and is sent its prepare only once every other has durably voted yes, at a time no later
    /// than that prepare's `after`. So its own yes commits the batch, at its own proposal.
    pub votes_last: bool,
}

impl BatchPart {
    /// The time below which the batch must be proposed, at a node that holds the lease `nodes` and knows of no caller's fence.
    /// So a batch comes before the fence of each of its callers, as their own tries would.
    pub fn callers_last_until(&self, nodes: &Lease) -> Time {
        self.callers_lease.max(nodes.until.time())
    }
}

/// Names one session between an executor and a home's leader. The leader chooses it, and never uses it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    /// The leader's term.
    pub term: Term,
    /// Counts that leader's sessions.
    pub number: u64,
    /// The executor's.
    pub key: ExecutorKey,
}

/// From an executor to a home's leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromExecutor {
    /// Asks for a session. Answered by [`ToExecutor::Opened`].
    Open {
        /// The executor's epoch. Calls go to the first by [rank](ExecutorKey::rank) that offers their procedure.
        epoch: Epoch,
        /// A process has one executor for each.
        key: ExecutorKey,
        /// Counts the process's requests for a session, so that a repeat opens no second one.
        attempt: u64,
    },
    /// The next orders of a session.
    Orders(SessionId, Segment<Order>),
    /// Ends a session. Not answered.
    Close(SessionId),
}

impl FromExecutor {
    pub(super) fn followed_time(&self) -> Time {
        let FromExecutor::Orders(_, orders) = self else { return Time::ZERO };
        let time_of = |order: &Order| if let Order::Sync { at, .. } = order { *at } else { Time::ZERO };
        orders.items().iter().map(time_of).max().unwrap_or_default()
    }
}

/// From a home's leader to an executor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToExecutor {
    /// Answers [`FromExecutor::Open`].
    Opened {
        /// As it was asked.
        attempt: u64,
        /// The new session.
        session: SessionId,
    },
    /// The next events of a session.
    Events(SessionId, Segment<Event>),
    /// The sender has no such session with this connection, and never will.
    Closed(SessionId),
}

impl ToExecutor {
    /// Which of the process's executors it is for.
    pub fn key(&self) -> ExecutorKey {
        let (ToExecutor::Opened { session, .. }
        | ToExecutor::Events(session, _)
        | ToExecutor::Closed(session)) = self;
        session.key
    }

    pub(super) fn latest_time(&self) -> Time {
        let ToExecutor::Events(_, events) = self else { return Time::ZERO };
        let time_of = |event: &Event| match event {
            Event::Lines { since, .. } => *since,
            Event::Synced { until, .. } => until.time(),
            _ => Time::ZERO,
        };
        events.items().iter().map(time_of).max().unwrap_or_default()
    }
}

/// What an executor asks of a home, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The procedures that it can run.
    Offer(Vec<ProcedureId>),
    /// Send these lines, hold them, and report any other's write to them. Each is answered by [`Event::Lines`] or
    /// [`Event::Withheld`].
    Fetch {
        /// The lines.
        lines: Lines,
        /// If a call waits for them, its place in line. Without one, lines that others are using are withheld.
        needed: Option<Age>,
    },
    /// Stop holding these lines, but go on reporting writes to them.
    Share(Lines),
    /// These recalled lines are needed by an older call that is getting on, so their holds are not overdue, and whoever waits is queued.
    /// The age is that of the recall which this answers. An older section's may be on its way.
    Keep(Lines, Age),
    /// The executor has dropped these lines.
    Release(Lines),
    /// Answered by [`Event::Synced`], once the home can vouch for the time `at`.
    Sync {
        /// Counts the session's syncs. Only the last needs an answer.
        round: u64,
        /// A time that the root has issued.
        at: Time,
    },
    /// The call should run in its caller's process.
    Decline(CallId),
    /// An older call waits for lines that are being fetched. The fetch takes its place in line.
    Urge(Lines, Age),
    /// The executor's reach has changed, or the session is new.
    Reach(Reach),
    /// Calls will probably need much of what this line leads to. Answered by [`Event::Explored`], if at all.
    Explore(Lines),
    /// From level 3. Answers a call's recall: crowds use these lines, so they count as busy, and the calls that want them are to be
    /// sent. Anybody else recalls them again.
    Summon(Lines),
}

/// How much of the cluster an executor reaches. Its witnesses cannot see that for themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// It has just started, and some homes have yet to answer.
    Unknown,
    /// The root and every home, unless one has been away for no longer than a failover takes.
    Whole,
    /// It is cut off from one of them, or everybody is. Its witnesses look for a process that does better.
    Partial,
}

/// What a home tells an executor, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// Run this.
    Call(Call),
    /// No batch that the home has yet to accept can commit the call, unless it is handed to this session again.
    Cancel(CallId),
    /// Lines that were fetched.
    Lines {
        /// Which.
        lines: Lines,
        /// Their bytes, one line after another.
        bytes: Bytes,
        /// They hold from this time on, up to the last [`Event::Synced`] before they are revoked.
        since: Time,
    },
    /// A hint: pointers lead here from the lines that a call has just needed.
    Leads(Vec<Lines>),
    /// Lines that were fetched and will not come.
    Withheld(Lines),
    /// Another section waits for these lines.
    Recall {
        /// Which.
        lines: Lines,
        /// That section's place in line.
        by: Age,
        /// Whether calls still gather at any of them.
        is_busy: bool,
    },
    /// Another executor gets this home's calls of some procedure from now on. Those that this one had have been cancelled.
    Superseded,
    /// Somebody else may write these lines.
    Revoked(Lines),
    /// Every order up to the sync has been carried out.
    Synced {
        /// The sync's.
        round: u64,
        /// Up to this time, only the session's own batches write the lines that have not been revoked.
        until: Promised,
    },
    /// A hint: the objects of this home that a line leads to, by their first lines.
    Explored(Vec<Lines>),
}
