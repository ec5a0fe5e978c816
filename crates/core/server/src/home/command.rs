//! The commands of a home's log. They are stored by position, so a new one goes at the end.

use holdfast_wire::ids::{Epoch, NodeId, SlotId, TryKey};
use holdfast_wire::message::{
    Acks, Decision, Mark, Participants, Return, Settled, SlotPart, Witness, decode,
};
use holdfast_wire::ops::Ops;
use holdfast_wire::serials::Serials;
use holdfast_wire::time::Time;
use holdfast_wire::trial::unmarked;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::calendar::Progress;
use super::call_ledger::Closure;
use super::ownership::Ownership;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command<O = Ops> {
    /// Begins an entry in which some prepare wants reports, so that no other entry need be searched.
    HasReports,
    Prepare(Yes<O>),
    Decide(TryKey, Decision),
    /// The try with this id, which is not prepared, never may be.
    Close {
        epoch: Epoch,
        serial: u64,
    },
    Ceiling(Time),
    Forget {
        settled: Settled,
        homes: u32,
    },
    /// One step of [`Ledgers::age`](super::outcomes::Ledgers::age), and a sweep of the pages zeroed before `sweep_below`.
    Age {
        live: Vec<Epoch>,
        next_epoch: Epoch,
        sweep_below: Time,
    },
    /// Ignored unless it is the next part.
    Load(SlotPart),
    Ownership(SlotId, Ownership),
    /// Drops the pages of the slot that was given in this move.
    Purge {
        slot: SlotId,
        by_move: u64,
    },
    Acknowledge(Box<Acks>),
    /// The call with this id, which is in no prepared batch, never may be.
    CloseCall {
        epoch: Epoch,
        serial: u64,
        closure: Closure,
    },
    /// The caller has the outcomes of these calls.
    AcknowledgeCalls {
        epoch: Epoch,
        ended: Serials,
    },
    /// Stops the home for the [census](holdfast_wire::view::census) of the history of this generation.
    Seal(u64),
    /// Like `Forget`, by one home's own word.
    ForgetWith(Box<Mark>),
    /// Adds to [`Books::ruled_out`](super::state::Books::ruled_out).
    RuleOut(TryKey),
    /// Alone in its entry, so that a follower can tell.
    Step(Step),
    Progress(Progress),
    /// One step of [`Expiry`](super::expiry::Expiry). Level 3.
    Expire {
        live: Vec<Epoch>,
        next_epoch: Epoch,
    },
}

/// A wide try has committed at `time`. Its first so many ops are enacted, and it stays prepared with the rest.
///
/// To everybody else that is like a try on two homes, of which only one has heard of the decision.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub key: TryKey,
    pub time: Time,
    pub ops: u32,
}

/// A logged yes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Yes<O = Ops> {
    pub key: TryKey,
    pub proposal: Time,
    pub participants: Participants,
    pub witness: Option<Witness>,
    pub report: Option<Box<Report>>,
    /// For a batch, the results of the calls that this home is the witness of.
    pub returns: Vec<Return>,
    pub ops: O,
    /// Of the ops, while they wait in memory. A log entry and a checkpoint have their own.
    #[serde(skip)]
    pub checksum: Option<u32>,
}

impl<O> Yes<O> {
    /// The same yes, with its ops held in another way.
    #[inline]
    pub fn map_ops(self, own: impl FnOnce(O) -> Ops) -> Yes {
        let Yes { key, proposal, participants, witness, report, returns, ops, checksum } = self;
        Yes { key, proposal, participants, witness, report, returns, ops: own(ops), checksum }
    }
}

impl Yes {
    pub fn bytes(&self) -> usize {
        payload_bytes(&self.ops, &self.returns)
    }
}

/// The part of a yes that can be large.
pub fn payload_bytes(ops: &Ops, returns: &[Return]) -> usize {
    ops.packed().len() + returns.iter().map(|returned| returned.result.peek().len()).sum::<usize>()
}

/// Asks the voters to tell the coordinator when they have flushed a yes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub coordinator: u64,
    pub voters: SmallVec<[NodeId; 6]>,
}

impl<'a> Command<Ops<&'a [u8]>> {
    pub fn decode_all(mut data: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let command;
            (command, data) =
                (!unmarked(data).is_empty()).then(|| decode(data).expect("a logged entry is well formed"))?;
            Some(command)
        })
    }

    pub fn is_step(data: &'a [u8]) -> bool {
        const LONGEST_BYTES: usize = 64;
        data.len() <= LONGEST_BYTES && matches!(decode(data), Ok((Self::Step(_), _)))
    }

    pub fn reports(data: &'a [u8]) -> impl Iterator<Item = (TryKey, Time, Box<Report>)> {
        // A command's first byte is its variant's number.
        let data = if data.first() == Some(&0) { data } else { &[] };
        Command::decode_all(data).filter_map(|command| match command {
            Command::Prepare(Yes { key, proposal, report: Some(report), .. }) => {
                Some((key, proposal, report))
            }
            _ => None,
        })
    }
}

#[cfg(test)]
mod golden {
    use holdfast_golden::{check, recode};

    #[test]
    fn golden_bytes_of_a_homes_log_and_state() {
        check("home-command", recode::<super::Command>);
        check("home-state", recode::<crate::home::state::Books>);
    }
}
