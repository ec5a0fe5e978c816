//! Reading and writing fields by hand, for the few messages and commands that every section has.
//!
//! Serde takes several times as long for each. Varints are as postcard's, so a layout may mix both ways.

use serde::de::Deserialize;

use crate::ids::TryKey;
use crate::message::{Malformed, decode};
use crate::time::Time;

const CUT_SHORT: postcard::Error = postcard::Error::DeserializeUnexpectedEnd;
const BAD_VARINT: postcard::Error = postcard::Error::DeserializeBadVarint;
/// Set in each byte of a varint but the last.
const MORE: u8 = 0x80;

/// Appends a varint. Half of all tags take nine bytes and half take ten, so the length of a long one decides no branch.
#[inline(always)]
pub fn put_varint(number: u64, out: &mut Vec<u8>) {
    if number < MORE.into() {
        return out.push(number as u8);
    }
    let halves = number & 0x0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    let quarters = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    let sevens = quarters & 0x007f_007f_007f_007f | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
    let end = out.len() + number.ilog2() as usize / 7 + 1;
    out.extend_from_slice(&(sevens | u64::from_le_bytes([MORE; 8])).to_le_bytes());
    out.extend_from_slice(&[(number >> 56) as u8 | MORE, 1]);
    out.truncate(end);
    out[end - 1] &= !MORE;
}

/// What is left of a packet or an entry. Its methods are all inlined, so that a value is built in its place and never moved.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// So many bytes.
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(*bytes)
    }

    /// Likewise, where they lie.
    #[inline(always)]
    pub fn bytes(&mut self, len: u64) -> Result<&'a [u8], Malformed> {
        let len = usize::try_from(len).map_err(|_| CUT_SHORT)?;
        let (bytes, rest) = self.0.split_at_checked(len).ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(bytes)
    }

    /// Takes these bytes, if they come next.
    #[inline(always)]
    pub fn skips<const N: usize>(&mut self, bytes: [u8; N]) -> bool {
        self.0.first_chunk() == Some(&bytes) && self.array::<N>().is_ok()
    }

    /// Eight bytes, little-endian.
    #[inline(always)]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    /// Likewise.
    #[inline(always)]
    pub fn time(&mut self) -> Result<Time, Malformed> {
        self.number().map(Time)
    }

    /// Undoes [`put_varint`].
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut number = 0;
        for nth in 0..8 {
            let [byte] = self.array()?;
            number |= u64::from(byte & !MORE) << (7 * nth);
            if byte < MORE {
                return Ok(number);
            }
        }
        // A tenth byte can only repeat the ninth's highest bit.
        let [ninth] = self.array()?;
        if (ninth >= MORE) & (self.0.first() != Some(&1)) {
            return Err(BAD_VARINT.into());
        }
        self.bytes((ninth / MORE).into())?;
        Ok(number | u64::from(ninth) << 56)
    }

    /// A varint that must fit in four bytes.
    #[inline(always)]
    pub fn small_varint(&mut self) -> Result<u32, Malformed> {
        Ok(self.varint()?.try_into().map_err(|_| BAD_VARINT)?)
    }

    /// Undoes [`TryKey::write`].
    #[inline(always)]
    pub fn try_key(&mut self) -> Result<TryKey, Malformed> {
        Ok(TryKey { epoch: self.varint()?, order: self.varint()?, tag: self.varint()? })
    }

    /// Anything else, by serde.
    #[inline(always)]
    pub fn encoded<T: Deserialize<'a>>(&mut self) -> Result<T, Malformed> {
        let (value, rest) = decode(self.0)?;
        self.0 = rest;
        Ok(value)
    }
}

impl TryKey {
    /// Appends what [`encode`](crate::message::encode) would.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        put_varint(self.epoch, out);
        put_varint(self.order, out);
        put_varint(self.tag, out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::encode;

    #[test]
    fn varints_are_as_postcards_and_none_is_read_from_a_part_of_it() {
        let patterns = [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15, 0];
        for number in patterns.into_iter().flat_map(|bits| (0..64).map(move |shift| bits >> shift)) {
            let (mut ours, mut theirs) = (vec![0xff], vec![0xff]);
            put_varint(number, &mut ours);
            encode(&number, &mut theirs);
            assert_eq!(ours, theirs);
            assert!((1..ours.len()).all(|end| Fields(&ours[1..end]).varint().is_err()));
            ours.push(1);
            let mut fields = Fields(&ours[1..]);
            assert_eq!((fields.varint().unwrap(), fields.0), (number, &[1][..]));
        }
    }

    #[test]
    fn a_varint_that_is_too_large_is_refused() {
        assert!(Fields(&[[0xff; 9].as_slice(), &[2]].concat()).varint().is_err());
        assert!(Fields(&[0x80, 0x80, 0x80, 0x80, 0x10]).small_varint().is_err());
    }
}
