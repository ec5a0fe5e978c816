//! What a try did at one home, packed once by the compute node and carried unchanged into the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::space::{Extent, Lines, OFFSET_LIMIT, PAGE_BYTES, PageNo};

/// One access. A try's ops take effect in the order in which they are packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op<'a> {
    /// The try read these lines: they must not have changed since.
    Read(Lines),
    /// `read`: the try also read every line that this touches, which saves a separate `Read`.
    Write {
        page: PageNo,
        start: u16,
        read: bool,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// Adds, wrapping, to the aligned little-endian `i64` at `start`.
    Add { page: PageNo, start: u16, delta: i64 },
    /// Zeroes whole pages at no cost per byte. The range may span other homes' pages too.
    Zero { first: PageNo, count: u64 },
}

pub(crate) fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Op<'_> {
    fn is_valid(&self) -> bool {
        match *self {
            Op::Read(lines) => lines.mask != 0 && Extent::whole(lines.page).is_valid(),
            Op::Write { page, start, bytes, .. } => {
                u16::try_from(bytes.len()).is_ok_and(|len| Extent { page, start, len }.is_valid())
            }
            Op::Add { page, start, .. } => start % 8 == 0 && Extent { page, start, len: 8 }.is_valid(),
            Op::Zero { first, count } => {
                count > 0
                    && first.checked_add(count).is_some_and(|end| end <= OFFSET_LIMIT / PAGE_BYTES as u64)
            }
        }
    }
}

/// A packed list of [`Op`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ops(Bytes);

impl Ops {
    /// Stops at the first op that does not decode; [`Ops::is_valid`] tells whether there is one.
    pub fn iter(&self) -> impl Iterator<Item = Op<'_>> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take(&mut rest))
    }

    pub fn is_valid(&self) -> bool {
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            if !take(&mut rest).is_some_and(|op| op.is_valid()) {
                return false;
            }
        }
        true
    }

    pub fn len_bytes(&self) -> usize {
        self.0.len()
    }
}

fn take<'a>(rest: &mut &'a [u8]) -> Option<Op<'a>> {
    let (op, tail) = postcard::take_from_bytes(rest).ok()?;
    *rest = tail;
    Some(op)
}

#[derive(Debug, Default)]
pub struct OpsBuilder(Vec<u8>);

impl OpsBuilder {
    pub fn with_capacity(bytes: usize) -> OpsBuilder {
        OpsBuilder(Vec::with_capacity(bytes))
    }

    pub fn push(&mut self, op: Op<'_>) {
        crate::message::encode(&op, &mut self.0);
    }

    pub fn finish(self) -> Ops {
        Ops(self.0.into())
    }
}
