//! How a message lies in a packet.
//!
//! Nearly all messages are of six kinds. Those have a fixed layout, and the reader chooses where their payloads go. Any other is
//! in postcard's encoding, which begins with a byte below 128. Numbers are little-endian, and have eight bytes unless stated. But
//! the home, the voucher, an epoch and a map's version are nearly always small, and are varints.
//!
//! | first byte | after the home and the voucher |
//! |---|---|
//! | 128, read | request (16), flags (1), manner (1), time, age (16), count (4), and for each extent its page, start (2) and length (2) |
//! | 129, data | request (16), flags (1), span (16), length (4), the bytes |
//! | 130, prepare | epoch, order, tag, flags (1), after, lease, read_at, age (16), the two delays (2), map_version, checksum (4), and the participants and the ops, each after its length (4) |
//! | 131, yes | epoch, order, tag, proposal |
//! | 132, commit | epoch, order, tag, time |
//!
//! The optional fields come last, in postcard's encoding. The flags say which of them there are. Those about pins are of level 3.
//!
//! A first byte of 133 begins [one of Raft's messages](super::flat_raft).

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::{SmallVec, smallvec};

use super::fields::{Fields, put_varint};
use super::{
    Claim, Decision, HomeReply, HomeRequest, Malformed, Message, Participants, Prepare, Read, RequestId,
    Vote, When, encode, flat_raft,
};
use crate::ids::{Age, HomeId, TryKey};
use crate::ops::Ops;
use crate::space::Extent;
use crate::time::{Reading, Span, Time};
use crate::voucher::Voucher;

const READ: u8 = 128;
const DATA: u8 = 129;
const PREPARE: u8 = 130;
const YES: u8 = 131;
const COMMIT: u8 = 132;
const RAFT: u8 = 133;

const EXTENT_BYTES: u64 = 12;
/// The manners of a read of the newest bytes, by their numbers. The other two follow.
const CLAIMS: [Claim; 4] = [Claim::IfContended, Claim::Shared, Claim::Exclusive, Claim::Never];
const SNAPSHOT: u8 = 4;
const PEEK: u8 = 5;

/// Appends the numbers. Their size is known to the compiler, so this is one check for room and a few stores.
macro_rules! put {
    ($out:expr, $($number:expr),+) => {{
        let (mut bytes, mut len) = ([0; 128], 0);
        $(
            let number = $number.to_le_bytes();
            bytes[len..len + number.len()].copy_from_slice(&number);
            len += number.len();
        )+
        $out.extend_from_slice(&bytes[..len]);
    }};
}

impl Message {
    /// Appends the message to a packet.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Message::ToHome(home, HomeRequest::Read(request, read), voucher) => {
                put_head(READ, home, voucher, out);
                put!(out, request);
                put_read(read, out);
            }
            Message::FromHome(
                home,
                HomeReply::Data { request, bytes, span, cursor, extras, pinned_within },
                voucher,
            ) => {
                let flags = flags([cursor.is_some(), extras.is_some(), pinned_within.is_some()]);
                put_head(DATA, home, voucher, out);
                put!(out, request, flags, span.from.0, span.until.time().0);
                put_bytes(bytes, out);
                put_optional(cursor, out);
                put_optional(extras, out);
                put_optional(pinned_within, out);
            }
            Message::ToHome(home, HomeRequest::Prepare(prepare), voucher) => {
                put_head(PREPARE, home, voucher, out);
                put_prepare(prepare, out);
            }
            Message::FromHome(home, HomeReply::Vote(key, Vote::Yes(time)), voucher) => {
                put_head(YES, home, voucher, out);
                put_key(key, out);
                put!(out, time.0)
            }
            Message::ToHome(home, HomeRequest::Decide(key, Decision::Commit(time)), voucher) => {
                put_head(COMMIT, home, voucher, out);
                put_key(key, out);
                put!(out, time.0)
            }
            Message::Replica(message) => match flat_raft::usual_body(message) {
                Some(raft) => {
                    out.push(RAFT);
                    flat_raft::write(message, raft, out);
                }
                None => encode(self, out),
            },
            other => encode(other, out),
        }
    }

    /// Takes a message off the front of `rest`. `share` is given the part that is its payload, if it has one, and may copy that
    /// or slice it out of the packet.
    #[inline]
    pub fn read(rest: &mut &[u8], share: impl FnOnce(&[u8]) -> Bytes) -> Result<Message, Malformed> {
        Message::read_with(rest, share, |message, after| {
            *rest = after;
            message
        })
    }

    /// Likewise, but gives `take` the message and what follows it. If that is inlined, the message is built where `take` wants it.
    #[inline(always)]
    pub fn read_with<'p, T>(
        packet: &'p [u8],
        share: impl FnOnce(&[u8]) -> Bytes,
        take: impl FnOnce(Message, &'p [u8]) -> T,
    ) -> Result<T, Malformed> {
        let [kind @ READ..=COMMIT, ref head @ ..] = *packet else {
            return read_other(packet).map(|(message, rest)| take(message, rest));
        };
        let mut fields = Fields(head);
        let (home, voucher) = (fields.small_varint()?, Voucher(fields.varint()?));
        Ok(match kind {
            READ => {
                let (request, read) = (fields.request()?, fields.read()?);
                take(Message::ToHome(home, HomeRequest::Read(request, read), voucher), fields.0)
            }
            DATA => take(Message::FromHome(home, fields.data(share)?, voucher), fields.0),
            PREPARE => {
                take(Message::ToHome(home, HomeRequest::Prepare(fields.prepare(share)?), voucher), fields.0)
            }
            YES => {
                let yes = HomeReply::Vote(fields.key()?, Vote::Yes(fields.time()?));
                take(Message::FromHome(home, yes, voucher), fields.0)
            }
            _ => {
                let commit = HomeRequest::Decide(fields.key()?, Decision::Commit(fields.time()?));
                take(Message::ToHome(home, commit, voucher), fields.0)
            }
        })
    }
}

/// Looks only at the message's first bytes.
#[inline]
pub(super) fn is_read_without_claim(packet: &[u8]) -> bool {
    let [READ, ref head @ ..] = *packet else { return false };
    let manner = || -> Result<u8, Malformed> {
        let mut fields = Fields(head);
        let (_home, _voucher, _request) = (fields.small_varint()?, fields.varint()?, fields.request()?);
        let [_flags, manner] = fields.array()?;
        Ok(manner)
    };
    manner().is_ok_and(|manner| {
        !matches!(CLAIMS.get(usize::from(manner)), Some(Claim::Shared | Claim::Exclusive))
    })
}

#[inline(never)]
fn read_other(packet: &[u8]) -> Result<(Message, &[u8]), Malformed> {
    let mut fields = Fields(packet);
    let message = if fields.skips([RAFT]) {
        Message::Replica(flat_raft::read(&mut fields)?)
    } else {
        fields.encoded()?
    };
    Ok((message, fields.0))
}

#[inline(always)]
fn put_head(kind: u8, home: &HomeId, voucher: &Voucher, out: &mut Vec<u8>) {
    out.push(kind);
    put_varint((*home).into(), out);
    put_varint(voucher.0, out);
}

#[inline(always)]
fn put_key(key: &TryKey, out: &mut Vec<u8>) {
    put_varint(key.epoch, out);
    put!(out, key.order, key.tag);
}

#[inline]
fn put_read(Read { when, extents, subscriber, extras, pin }: &Read, out: &mut Vec<u8>) {
    let no_age = Age { born: Time::ZERO, tie_break: 0 };
    let (manner, time, age) = match *when {
        When::Latest { at_least, age, claim } => (claim as u8, at_least, age),
        When::Snapshot(time) => (SNAPSHOT, time, no_age),
        When::Peek => (PEEK, Time::ZERO, no_age),
    };
    let flags = flags([subscriber.is_some(), extras.is_some(), pin.is_some()]);
    put!(out, flags, manner, time.0, age.born.0, age.tie_break, extents.len() as u32);
    for extent in extents {
        put!(out, extent.page, extent.start, extent.len);
    }
    put_optional(subscriber, out);
    put_optional(extras, out);
    put_optional(pin, out);
}

#[inline]
fn put_prepare(prepare: &Prepare, out: &mut Vec<u8>) {
    let Prepare { key, age, echo, witness, batch, kept, pin, .. } = prepare;
    let flags = flags([
        echo.is_some(),
        witness.is_some(),
        batch.is_some(),
        kept.is_some(),
        prepare.direct,
        prepare.trails,
        pin.is_some(),
    ]);
    put_key(key, out);
    put!(out, flags, prepare.after.0, prepare.lease.0, prepare.read_at.0);
    put!(out, age.born.0, age.tie_break, prepare.settle_delay, prepare.lag_steps);
    put_varint(prepare.map_version, out);
    put!(out, prepare.checksum);
    put_bytes(prepare.participants.packed(), out);
    put_bytes(prepare.ops.packed(), out);
    if let Some(echo) = echo {
        put_varint(echo.millis, out);
    }
    put_optional(witness, out);
    put_optional(batch, out);
    put_optional(kept, out);
    put_optional(pin, out);
}

/// The first is the lowest bit.
#[inline]
fn flags<const N: usize>(flags: [bool; N]) -> u8 {
    flags.into_iter().rfold(0, |byte, flag| byte << 1 | u8::from(flag))
}

#[inline(always)]
fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put!(out, bytes.len() as u32);
    out.extend_from_slice(bytes);
}

#[inline]
fn put_optional(field: &Option<impl Serialize>, out: &mut Vec<u8>) {
    if let Some(field) = field {
        encode(field, out);
    }
}

impl<'p> Fields<'p> {
    #[inline(always)]
    fn read(&mut self) -> Result<Read, Malformed> {
        let [has_subscriber, has_extras, has_pin] = self.flags()?;
        let ([manner], time, age) = (self.array()?, self.time()?, self.age()?);
        let when = match (CLAIMS.get(usize::from(manner)), manner) {
            (Some(&claim), _) => When::Latest { at_least: time, age, claim },
            (None, SNAPSHOT) => When::Snapshot(time),
            (None, PEEK) => When::Peek,
            (None, _) => return Err(Malformed(postcard::Error::DeserializeBadEnum)),
        };
        let mut packed = Fields(self.items(EXTENT_BYTES)?);
        let (blank, count) = ([Extent::whole(0); _], packed.0.len() / EXTENT_BYTES as usize);
        let mut extents = if count <= blank.len() {
            SmallVec::from_buf_and_len(blank, count)
        } else {
            smallvec![blank[0]; count]
        };
        for extent in &mut extents {
            *extent = Extent { page: packed.number()?, start: packed.short()?, len: packed.short()? };
        }
        Ok(Read {
            when,
            extents,
            subscriber: self.optional(has_subscriber)?,
            extras: self.optional(has_extras)?,
            pin: self.optional(has_pin)?,
        })
    }

    #[inline(always)]
    fn data(&mut self, share: impl FnOnce(&[u8]) -> Bytes) -> Result<HomeReply, Malformed> {
        let (request, [has_cursor, has_extras, is_pinned]) = (self.request()?, self.flags()?);
        Ok(HomeReply::Data {
            request,
            span: Span { from: self.time()?, until: self.encoded()? },
            bytes: share(self.items(1)?),
            cursor: self.optional(has_cursor)?,
            extras: self.optional(has_extras)?,
            pinned_within: self.optional(is_pinned)?,
        })
    }

    #[inline(always)]
    fn prepare(&mut self, share: impl FnOnce(&[u8]) -> Bytes) -> Result<Prepare, Malformed> {
        let (key, [has_echo, has_witness, has_batch, has_kept, direct, trails, has_pin]) =
            (self.key()?, self.flags()?);
        let (after, lease, read_at, age) = (self.time()?, self.time()?, self.time()?, self.age()?);
        let [settle_delay, lag_steps] = self.array()?;
        Ok(Prepare {
            key,
            after,
            lease,
            read_at,
            age,
            direct,
            trails,
            settle_delay,
            lag_steps,
            map_version: self.varint()?,
            checksum: u32::from_le_bytes(self.array()?),
            participants: Participants::from_packed(self.items(1)?),
            ops: Ops::new(share(self.items(1)?)),
            echo: if has_echo { Some(Reading { millis: self.varint()? }) } else { None },
            witness: self.optional(has_witness)?,
            batch: self.optional(has_batch)?,
            kept: self.optional(has_kept)?,
            pin: self.optional(has_pin)?,
        })
    }

    /// A count, and then so many items of this size.
    #[inline(always)]
    fn items(&mut self, item_bytes: u64) -> Result<&'p [u8], Malformed> {
        let count = u32::from_le_bytes(self.array()?);
        self.bytes(u64::from(count) * item_bytes)
    }

    #[inline(always)]
    fn flags<const N: usize>(&mut self) -> Result<[bool; N], Malformed> {
        let [byte] = self.array()?;
        Ok(std::array::from_fn(|bit| byte >> bit & 1 == 1))
    }

    #[inline(always)]
    fn short(&mut self) -> Result<u16, Malformed> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline(always)]
    fn request(&mut self) -> Result<RequestId, Malformed> {
        self.array().map(RequestId::from_le_bytes)
    }

    #[inline(always)]
    fn age(&mut self) -> Result<Age, Malformed> {
        Ok(Age { born: self.time()?, tie_break: self.number()? })
    }

    #[inline(always)]
    fn key(&mut self) -> Result<TryKey, Malformed> {
        Ok(TryKey { epoch: self.varint()?, order: self.number()?, tag: self.number()? })
    }

    #[inline(always)]
    fn optional<T: DeserializeOwned>(&mut self, is_there: bool) -> Result<Option<T>, Malformed> {
        if is_there { self.encoded().map(Some) } else { Ok(None) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ceiling::Promised;
    use crate::ids::Salt;
    use crate::message::{
        Extras, FeedCursor, IdleLines, Participant, PinId, Subscriber, Subscription, Witness,
    };
    use crate::space::Lines;
    use crate::time::Now;

    /// Each kind with the optional fields that `mask` names. No two numbers in a message are equal.
    fn samples(mask: u8) -> Vec<Message> {
        let has = |bit: u8| mask >> bit & 1 == 1;
        let (key, age) = (TryKey { epoch: 1, order: 2, tag: u64::MAX }, Age { born: Time(3), tie_break: 4 });
        let (extent, lines) = (Extent { page: 5, start: 6, len: 7 }, Lines { page: 8, mask: 9 });
        let (subscriber, until, request) = (Subscriber::of(10), Promised::forged(Time(11)), u128::MAX - 12);
        let prepare = Prepare {
            key,
            participants: (13..16).map(|home| Participant { home, term: 300 }).collect(),
            after: Time(16),
            lease: Time(17),
            echo: has(0).then(|| Reading::of(Now::from_secs(18))),
            read_at: Time(19),
            age,
            witness: has(1).then_some(Witness { serial: 20, salt: Salt([21; 8]), is_named: true }),
            direct: has(2),
            trails: !has(2),
            settle_delay: 22,
            lag_steps: 23,
            map_version: 24,
            batch: None,
            kept: has(3).then(|| Box::new(Subscription { subscriber, lines: vec![lines] })),
            pin: has(2).then_some(PinId(37)),
            ops: Ops::new(Bytes::from_static(&[25; 13])),
            checksum: 26,
        };
        let latest = CLAIMS.map(|claim| When::Latest { at_least: Time(27), age, claim });
        let reads = latest.into_iter().chain([When::Snapshot(Time(28)), When::Peek]).map(|when| Read {
            when,
            extents: vec![extent; usize::from(mask)].into(),
            subscriber: has(0).then_some(subscriber),
            extras: has(1).then(|| Box::new(Extras { object: extent, lines: [lines; 2] })),
            pin: has(2).then_some(PinId(38)),
        });
        let data = HomeReply::Data {
            request,
            bytes: vec![29; usize::from(mask)].into(),
            span: Span { from: Time(30), until },
            cursor: has(0).then_some(FeedCursor { term: 31, sequence: 32 }),
            extras: has(1).then(|| Box::new(IdleLines { pieces: Vec::new(), until, bytes: vec![33].into() })),
            pinned_within: has(2).then_some(Promised::forged(Time(39))),
        };
        let decisions = [Decision::Commit(Time(34)), Decision::Abort].map(|it| HomeRequest::Decide(key, it));
        let requests = reads.map(|read| HomeRequest::Read(request, read)).chain(decisions);
        let requests = requests.chain([HomeRequest::Prepare(prepare)]);
        let replies = [data, HomeReply::Vote(key, Vote::Yes(Time(35))), HomeReply::Vote(key, Vote::Unsure)];
        let replies = replies.map(|reply| Message::FromHome(36, reply, Voucher::of(Time::MAX)));
        requests
            .map(|request| Message::ToHome(36, request, Voucher::of(Time::MAX)))
            .chain(replies)
            .chain(flat_raft::tests::samples(mask))
            .collect()
    }

    #[test]
    fn a_packet_gives_back_the_messages_that_were_written_to_it() {
        let sent = Vec::from_iter((0..16).flat_map(samples));
        let mut packet = Vec::new();
        sent.iter().for_each(|message| message.write(&mut packet));
        let packet = Bytes::from(packet);
        let mut rest = &packet[..];
        for message in sent {
            assert_eq!(Message::read(&mut rest, |payload| packet.slice_ref(payload)).unwrap(), message);
        }
        assert!(rest.is_empty());
    }

    #[test]
    fn a_read_without_a_claim_is_known_by_its_first_bytes() {
        for message in samples(15) {
            let mut packet = Vec::new();
            message.write(&mut packet);
            let is_one =
                matches!(&message, Message::ToHome(_, HomeRequest::Read(_, it), _) if !it.when.claims());
            assert_eq!(is_read_without_claim(&packet), is_one, "{message:?}");
        }
    }

    #[test]
    fn a_message_that_is_cut_short_is_malformed() {
        for message in samples(15) {
            let mut packet = Vec::new();
            message.write(&mut packet);
            for len in 0..packet.len() {
                assert!(Message::read(&mut &packet[..len], Bytes::copy_from_slice).is_err(), "{message:?}");
            }
        }
    }
}
