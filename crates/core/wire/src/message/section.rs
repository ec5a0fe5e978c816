//! The messages of a section: read, prepare, decide, settle.

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::ceiling::Promised;
use crate::ids::{Age, Epoch, HomeId, SlotId, Term, TryId, TryKey};
use crate::ops::Ops;
use crate::outcome::Outcome;
use crate::serials::Serials;
use crate::space::{Extent, LineMask, Lines, PageNo};
use crate::time::{Reading, Span, Time};

/// Chosen by the asker, never reused in its incarnation, and echoed in the reply.
pub type RequestId = u64;
/// The most bytes that one [`Read`] may ask for.
pub const MAX_READ_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HomeRequest {
    /// Answered by `Data` or `Failed`.
    Read(RequestId, Read),
    /// Do these lines, read at `read_at`, still hold at `at`? Answered by `Confirmed` or `Failed`.
    Confirm {
        request: RequestId,
        read_at: Time,
        at: Time,
        lines: Vec<Lines>,
    },
    /// Waits for one of these lines to change after `read_at`. Answered by `Failed(Conflict)` when one
    /// has, or by `Confirmed` after about a second. Like a read it raises the clock, to `at`, so that a watcher too
    /// closes the home to programs that were fenced by then.
    Watch {
        request: RequestId,
        read_at: Time,
        at: Time,
        lines: Vec<Lines>,
    },
    /// Which cached pages have changed since `cursor`? Answered by `Notice` at once, with `until >= at`.
    AskChanges {
        request: RequestId,
        cursor: FeedCursor,
        at: Time,
    },
    /// Answered by `Vote`. Sent at most once.
    Prepare(Prepare),
    /// From the coordinator or from a participant that settled the try. Not answered.
    Decide(TryKey, Decision),
    /// This section no longer needs its claims here. A prepare implies it. Not answered.
    Release(Age),
    /// These sections are alive; a claim that is not renewed for [`CLAIM_LAPSE`] lapses. Not answered.
    Renew(Vec<Age>),
    /// To the witness, which settles the try if it is open. Answered by `Outcome`.
    AskOutcome(RequestId, TryId),
    /// From participant `asker`, which prepared the try at `proposal` and is settling it. `term` is the one
    /// that the prepare for the asked home named. Answered by `Testimony`, sent to home `asker`.
    Inquire {
        key: TryKey,
        term: Term,
        asker: HomeId,
        proposal: Time,
        way: Way,
    },
    Testimony {
        key: TryKey,
        from: HomeId,
        testimony: Testimony,
    },
    /// Answered by `Loaded` once it is committed.
    Load(SlotPart),
    Loaded {
        shipment: Shipment,
        parts: u64,
    },
    /// Which pages may have changed in this period? Answered by `Listing` or `Failed`.
    List(RequestId, Period),
    /// The lines of these pages that may have changed in this period, as of its end. Answered by `Failed`, or by
    /// `Changes` for as many of the first pages as make about `max_bytes`.
    Scan {
        request: RequestId,
        period: Period,
        pages: Vec<PageNo>,
        max_bytes: u32,
    },
    /// To the witness. Not answered.
    Acknowledge(Box<Acks>),
    /// Answers a `Challenge`, with the sender's epoch if the root has lately let that live.
    Echo(Reading, Option<Epoch>),
}

/// The times after `since`, up to a read-only try's `stamp`. Everything has changed since [`Time::ZERO`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub since: Time,
    pub stamp: Time,
}

/// How an inquiry travels. Two leaders may be cut off from each other, and from nobody else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    Straight,
    /// It has gone unanswered, so a follower that gets it passes it to its leader.
    AnyWay,
    /// It came through a follower, and the answer goes back through that one.
    PassedOn,
}

/// Part of a slot that is moving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotPart {
    pub slot: SlotId,
    pub shipment: Shipment,
    pub part: u64,
    pub bytes: Bytes,
}

/// One attempt to send a slot's pages to its new home.
///
/// Shipments have no order, since the terms of different homes say nothing about each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shipment {
    pub by_move: u64,
    pub from: HomeId,
    /// The sending leader's term, and its count of shipments.
    pub term: Term,
    pub attempt: u64,
}

impl Shipment {
    /// Whether it belongs to a later move, or is the same home's later attempt at the same one.
    #[inline]
    pub fn supersedes(&self, other: &Shipment) -> bool {
        let is_same_home = self.from == other.from || planted(Bug::AnyHomeShips);
        let is_later_attempt = is_same_home && (self.term, self.attempt) > (other.term, other.attempt);
        self.by_move > other.by_move || (self.by_move == other.by_move && is_later_attempt)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HomeReply {
    /// `bytes` holds the extents one after another, and all of them hold over `span`. `cursor` is set if the
    /// read asked to subscribe and every page is now subscribed: each holds until a notice after `cursor`
    /// lists it.
    Data {
        request: RequestId,
        bytes: Bytes,
        span: Span<Promised>,
        cursor: Option<FeedCursor>,
    },
    Confirmed {
        request: RequestId,
        until: Promised,
    },
    Failed(RequestId, Refusal),
    Notice(RequestId, Notice),
    Vote(TryKey, Vote),
    /// For a prepare that asked for them: this voter, in the term that the prepare named, has flushed the
    /// leader's yes. Reports from `quorum` different nodes are as good as the leader's `Vote::Yes`.
    Held {
        key: TryKey,
        proposal: Time,
        quorum: u8,
    },
    /// With the [tag](TryKey::tag) of the try that committed under the id, unless that has been acknowledged.
    Outcome(RequestId, Outcome, Option<u32>),
    /// The slots that the home answers for `at` the stamp, and their runs, each with a bit for each page. In the
    /// `vague` ones, a page that is not listed may have been zeroed.
    Listing {
        request: RequestId,
        at: Promised,
        slots: Vec<SlotId>,
        vague: Vec<SlotId>,
        runs: Vec<(u64, u16)>,
    },
    /// A mask for each page, and the lines that those name, one after another, as they are `at` the stamp.
    Changes {
        request: RequestId,
        at: Promised,
        masks: Vec<LineMask>,
        bytes: Bytes,
    },
    /// Not the answer. A read that was sent again waits behind an older section, and for no lock.
    Queued(RequestId),
    /// Some prepares have come late, and wait for an `Echo` of this.
    Challenge(Reading),
}

/// How long a claim outlives its compute node's last word of it. Renew four times as often.
pub const CLAIM_LAPSE: std::time::Duration = std::time::Duration::from_millis(600);
/// The unit of [`Prepare::settle_delay`]. A try gets one for each MiB.
pub const SETTLE_DELAY_STEP: std::time::Duration = std::time::Duration::from_millis(25);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub when: When,
    pub extents: SmallVec<[Extent; 3]>,
    /// Subscribe these pages, for a cache.
    pub subscribe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    /// A read-only try: the memory as of this stamp. The span includes it.
    Snapshot(Time),
    /// A writing try: the newest bytes, once no prepared write covers them. The span reaches `at_least`.
    Latest { at_least: Time, age: Age, claim: Claim },
    /// A hint: whatever bytes the leader has now, without waiting for anyone. The span means nothing.
    Peek,
}

impl When {
    #[inline]
    pub fn claims(self) -> bool {
        matches!(self, When::Latest { claim: Claim::Shared | Claim::Exclusive, .. })
    }
}

/// What a read asks of the home's line. Claims are advisory: safety rests on validation alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Takes turns with others only if the lines are contended now, and never fails anyone's prepare. Needs
    /// no release or renewal.
    IfContended,
    /// Until released, no younger section may write these lines.
    Shared,
    /// Until released, no younger section may read or write these lines in a commit.
    Exclusive,
    /// Waits for prepared writes alone, unless they keep coming: then it is `IfContended`.
    IfStarved,
}

/// A place in one leader's feed of changed pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedCursor {
    pub term: Term,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// Where the feed stands now.
    pub cursor: FeedCursor,
    /// Every page subscribed at or after the asked cursor, and not listed, holds until this time.
    pub until: Promised,
    /// The feed's last entries, up to `cursor`: each page is no longer subscribed, and held until the time
    /// beside it. None if the asked cursor is from another term or too old: every subscription is void.
    pub changed: Option<Vec<(PageNo, Promised)>>,
}

/// A home that takes part in a try, and the only term in which it may accept the prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participant {
    pub home: HomeId,
    pub term: Term,
}

/// A try's participants. Every replica of every one stores the list and few ever look at it, so it stays encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Participants(SmallVec<[u8; 32]>);

impl Participants {
    pub fn iter(&self) -> impl Iterator<Item = Participant> + '_ {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let participant;
            (participant, rest) = match *rest {
                // A number below 128 is encoded as itself.
                [home @ ..128, term @ ..128, ref rest @ ..] => {
                    (Participant { home: home.into(), term: term.into() }, rest)
                }
                _ => super::decode(rest).ok()?,
            };
            Some(participant)
        })
    }
}

impl FromIterator<Participant> for Participants {
    fn from_iter<I: IntoIterator<Item = Participant>>(participants: I) -> Participants {
        let encode =
            |list, participant| postcard::to_extend(&participant, list).expect("a list has no limit");
        Participants(participants.into_iter().fold(SmallVec::new(), encode))
    }
}

impl Serialize for Participants {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Participants {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Participants, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Participants(SmallVec::from_slice(bytes)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare {
    pub key: TryKey,
    /// The same list for every participant.
    pub participants: Participants,
    /// The proposal must exceed this: the greater of `read_at` and a stamp asked for after the try began.
    pub after: Time,
    /// The proposal must be below this: the end of the [lease](crate::lease) that came with that stamp.
    pub lease: Time,
    /// The last that the coordinator had heard of the leader's clock, by which the leader tells the prepare's age.
    pub echo: Option<Reading>,
    /// A time within every span that the try read.
    pub read_at: Time,
    pub age: Age,
    /// Set in the witness's prepare only.
    pub witness: Option<Witness>,
    /// Each voter also reports `Held` to the coordinator, which saves half a round trip.
    pub direct: bool,
    /// How many [`SETTLE_DELAY_STEP`]s longer than usual its prepares may take to arrive everywhere, because it is large or
    /// the cluster is slow. Settling it sooner would abort it.
    pub settle_delay: u8,
    /// The version of the map by which the try was split among its homes.
    pub map_version: u64,
    pub ops: Ops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// [`TryId::serial`].
    pub serial: u64,
}

/// What a witness may forget of an epoch's tries. Both sets only grow, so these may be lost, repeated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acks {
    pub epoch: Epoch,
    /// The tries that have ended, and about which the program is not in doubt. They may be forgotten a day after
    /// the epoch ends.
    pub ended: Serials,
    /// Those among them of which this has been true for over two minutes. They may be forgotten now.
    pub expired: Serials,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// Durable at a majority, with this proposed time.
    Yes(Time),
    /// Final: this home never has logged a yes for the try, and never will.
    No(Refusal),
    /// The prepare was out of order, or named another term. Ask the witness.
    Unsure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Another section wrote, locked or claimed the line at this offset.
    Conflict(u64),
    /// The versions that the try needs are gone, or the try was settled. A new try will do.
    Stale,
    Fenced(Epoch),
    NoSpace,
    /// The page's slot is not this home's. Get a newer view.
    WrongHome,
    Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// At the largest proposed time.
    Commit(Time),
    Abort,
}

/// What a participant knows of a try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// Its yes is durable, with this proposed time.
    Prepared(Time),
    Decided(Decision),
}
