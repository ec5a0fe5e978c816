//! Prepares and decisions as they lie in an entry. They are nearly all of a log, so they are written and read by hand.
//!
//! The bytes are those that serde makes of a [`Command`].

use bytes::Bytes;
use holdfast_wire::fields::{Fields, put_varint};
use holdfast_wire::ids::TryKey;
use holdfast_wire::message::{Decision, Malformed, Participants, Return, Witness, encode};
use holdfast_wire::ops::Ops;
use holdfast_wire::time::Time;
use holdfast_wire::trial::unmarked;

use super::command::{Command, Report, Yes};

const PREPARE: u8 = 1;
const DECIDE: u8 = 2;
const COMMIT: u8 = 0;
/// An option or a list that is empty.
const NOTHING: u8 = 0;

impl Yes {
    /// Appends its [`Command::Prepare`].
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(PREPARE);
        self.key.write(out);
        out.extend_from_slice(&self.proposal.0.to_le_bytes());
        put_bytes(self.participants.packed(), out);
        match (&self.witness, &self.report, &self.returns[..]) {
            (None, None, []) => out.extend_from_slice(&[NOTHING; 3]),
            extras => encode(&extras, out),
        }
        put_bytes(self.ops.packed(), out);
    }
}

/// Appends a [`Command::Decide`].
#[inline]
pub fn write_decision(key: &TryKey, decision: &Decision, out: &mut Vec<u8>) {
    out.push(DECIDE);
    key.write(out);
    match decision {
        Decision::Commit(time) => {
            out.push(COMMIT);
            out.extend_from_slice(&time.0.to_le_bytes());
        }
        Decision::Abort => encode(decision, out),
    }
}

#[inline(always)]
fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

#[inline(always)]
fn take_bytes<'a>(fields: &mut Fields<'a>) -> Result<&'a [u8], Malformed> {
    let len = fields.varint()?;
    fields.bytes(len)
}

/// A command, small enough to be moved in a few instructions.
pub enum Logged<'a> {
    Yes(LoggedYes<'a>),
    Decide(TryKey, Decision),
    Other(Box<Command<Ops<&'a [u8]>>>),
}

pub struct LoggedYes<'a> {
    pub key: TryKey,
    proposal: Time,
    participants: &'a [u8],
    witness: Option<Witness>,
    rest: Option<Box<ReportAndReturns>>,
    ops: &'a [u8],
}

type ReportAndReturns = (Option<Box<Report>>, Vec<Return>);

impl LoggedYes<'_> {
    /// Its ops stay in the entry that it was read from.
    #[inline(always)]
    pub fn within(self, entry: &Bytes) -> Yes {
        let LoggedYes { key, proposal, witness, .. } = self;
        let (report, returns) = self.rest.map(|rest| *rest).unwrap_or_default();
        let ops = Ops::new(self.ops).within(entry);
        let participants = Participants::from_packed(self.participants);
        Yes { key, proposal, participants, witness, report, returns, ops, checksum: None }
    }
}

impl<'a> Logged<'a> {
    /// Takes the first command off an entry's commands.
    #[inline(always)]
    pub fn take(commands: &mut &'a [u8]) -> Option<Logged<'a>> {
        if unmarked(commands).is_empty() {
            return None;
        }
        let mut fields = Fields(commands);
        let logged = Logged::read(&mut fields).expect("a logged entry is well formed");
        *commands = fields.0;
        Some(logged)
    }

    #[inline(always)]
    fn read(fields: &mut Fields<'a>) -> Result<Logged<'a>, Malformed> {
        let [kind @ (PREPARE | DECIDE), rest @ ..] = fields.0 else {
            return fields.encoded().map(Logged::Other);
        };
        fields.0 = rest;
        let key = fields.try_key()?;
        if *kind == DECIDE {
            let decision =
                if fields.skips([COMMIT]) { Decision::Commit(fields.time()?) } else { fields.encoded()? };
            return Ok(Logged::Decide(key, decision));
        }
        let (proposal, participants) = (fields.time()?, take_bytes(fields)?);
        let witness = if fields.skips([NOTHING]) { None } else { fields.encoded()? };
        let rest = if fields.skips([NOTHING; 2]) { None } else { Some(fields.encoded()?) };
        Ok(Logged::Yes(LoggedYes { key, proposal, participants, witness, rest, ops: take_bytes(fields)? }))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::Salt;
    use holdfast_wire::message::{Participant, decode};

    use super::*;

    /// With the optional parts that `mask` names.
    fn yes(mask: u8) -> Yes {
        let has = |bit: u8| mask >> bit & 1 == 1;
        let returned: Return = decode(&[0; 64]).unwrap().0;
        Yes {
            key: TryKey { epoch: 1, order: 300, tag: u64::MAX >> mask },
            proposal: Time(4),
            participants: (0..mask.into()).map(|home| Participant { home, term: 200 }).collect(),
            witness: has(0).then_some(Witness { serial: 5, salt: Salt([6; 8]), is_named: true }),
            report: has(1).then(|| Box::new(Report { coordinator: 7, voters: [8, 9].into_iter().collect() })),
            returns: Vec::from_iter(has(2).then_some(returned)),
            ops: Ops::from_packed(&vec![mask; 20 * usize::from(mask)]),
            checksum: None,
        }
    }

    #[test]
    fn it_writes_and_reads_what_serde_does() {
        let (mut by_hand, mut by_serde) = (Vec::new(), Vec::new());
        for yes in (0..16).map(yes) {
            let key = yes.key;
            yes.write(&mut by_hand);
            encode(&Command::Prepare(yes), &mut by_serde);
            for decision in [Decision::Abort, Decision::Commit(Time(10))] {
                write_decision(&key, &decision, &mut by_hand);
                encode(&<Command>::Decide(key, decision), &mut by_serde);
            }
        }
        assert_eq!(by_hand, by_serde);

        encode(&<Command>::Ceiling(Time(11)), &mut by_serde);
        let (entry, mut again) = (Bytes::from(by_serde), Vec::new());
        let mut rest = &entry[..];
        while let Some(logged) = Logged::take(&mut rest) {
            match logged {
                Logged::Yes(yes) => encode(&Command::Prepare(yes.within(&entry)), &mut again),
                Logged::Decide(key, decision) => encode(&<Command>::Decide(key, decision), &mut again),
                Logged::Other(command) => encode(&command, &mut again),
            }
        }
        assert_eq!(again, entry);
    }
}
