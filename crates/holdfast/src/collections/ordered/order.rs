//! How keys are ordered. A key is one or more numbers of one type, and is stored so that its bytes sort as those do.

use smallvec::SmallVec;

use crate::Result;
use crate::collections::handle::invalid;

/// A key as it is stored.
pub(super) type Key = SmallVec<[u8; 16]>;

const UNSIGNED: u64 = 1;
const SIGNED: u64 = 2;
const FLOAT: u64 = 3;
const SIGN: u8 = 0x80;

/// The type of a key's numbers: `HF_UNSIGNED(bytes)` and the like in C.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order(pub u64);

impl Order {
    /// Integers of so many bytes. With one, keys are compared as bytes.
    pub const fn unsigned(bytes: u8) -> Order {
        Order(UNSIGNED << 8 | bytes as u64)
    }

    /// Likewise, with a sign.
    pub const fn signed(bytes: u8) -> Order {
        Order(SIGNED << 8 | bytes as u64)
    }

    /// NaN is no key, and -0 is 0.
    pub const fn float(bytes: u8) -> Order {
        Order(FLOAT << 8 | bytes as u64)
    }

    fn class(self) -> u64 {
        self.0 >> 8
    }

    fn width(self) -> usize {
        usize::from(self.0 as u8)
    }

    pub(super) fn check(self, key_bytes: usize) -> Result<()> {
        let is_number =
            matches!((self.class(), self.width()), (UNSIGNED | SIGNED, 1 | 2 | 4 | 8 | 16) | (FLOAT, 4 | 8));
        if !is_number || !key_bytes.is_multiple_of(self.width()) {
            return Err(invalid(format!(
                "keys of {key_bytes} bytes cannot have the order {:#x}: an ordered map's key is one or more integers \
                 of 1, 2, 4, 8 or 16 bytes, or floats of 4 or 8",
                self.0
            )));
        }
        Ok(())
    }

    pub(super) fn encode(self, key: &[u8]) -> Result<Key> {
        let mut stored = Key::from_slice(key);
        for number in stored.chunks_exact_mut(self.width()) {
            if self.class() == FLOAT {
                let float = match number.len() {
                    4 => bytemuck::pod_read_unaligned::<f32>(number).into(),
                    _ => bytemuck::pod_read_unaligned::<f64>(number),
                };
                if float.is_nan() {
                    return Err(invalid(
                        "NaN has no place in an order, so it can be neither a key nor a bound",
                    ));
                }
                if float == 0.0 {
                    number.fill(0);
                }
            }
            number.reverse();
            self.flip(number, number[0] & SIGN != 0);
        }
        Ok(stored)
    }

    pub(super) fn decode(self, stored: &mut [u8]) {
        for number in stored.chunks_exact_mut(self.width()) {
            self.flip(number, number[0] & SIGN == 0);
            number.reverse();
        }
    }

    fn flip(self, number: &mut [u8], is_negative: bool) {
        match self.class() {
            FLOAT if is_negative => number.iter_mut().for_each(|byte| *byte = !*byte),
            FLOAT | SIGNED => number[0] ^= SIGN,
            _ => {}
        }
    }
}

/// The stored key that comes next, if there is one.
pub(super) fn after(key: &[u8]) -> Option<Key> {
    let mut next = Key::from_slice(key);
    let carry = key.iter().rposition(|&byte| byte != u8::MAX)?;
    next[carry] += 1;
    next[carry + 1..].fill(0);
    Some(next)
}

pub(super) fn before(key: &[u8]) -> Option<Key> {
    let mut previous = Key::from_slice(key);
    let borrow = key.iter().rposition(|&byte| byte != 0)?;
    previous[borrow] -= 1;
    previous[borrow + 1..].fill(u8::MAX);
    Some(previous)
}
