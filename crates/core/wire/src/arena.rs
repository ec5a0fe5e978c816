//! Room for many small payloads that are soon dropped, without an allocation for each.

use bytes::{Bytes, BytesMut};

use crate::prefetch::prefetch_to_write;
use crate::space::PAGE_BYTES;

const CHUNK_BYTES: usize = 16 << 10;
/// How far ahead of the last payload the chunk is fetched.
const AHEAD_BYTES: usize = 1 << 10;

/// Payloads share a chunk, which is used again as soon as they have all gone. Whoever keeps one for long must copy it.
/// One of a page or more has a buffer of its own, since caches keep those.
#[derive(Debug, Default)]
pub struct Arena(BytesMut);

impl Arena {
    /// Empty room for a payload of this length.
    #[inline]
    pub fn take(&mut self, len: usize) -> BytesMut {
        if len >= PAGE_BYTES {
            return BytesMut::with_capacity(len);
        }
        if !self.0.try_reclaim(CHUNK_BYTES) && self.0.capacity() < len {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        let rest = self.0.split_off(len);
        prefetch_to_write(
            rest.as_ptr().wrapping_add(AHEAD_BYTES),
            len.min(rest.capacity().saturating_sub(AHEAD_BYTES)),
        );
        std::mem::replace(&mut self.0, rest)
    }

    /// A copy of the payload.
    #[inline]
    pub fn copy(&mut self, payload: &[u8]) -> Bytes {
        let mut room = self.take(payload.len());
        room.extend_from_slice(payload);
        room.freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_stays_as_it_is_and_its_room_is_used_again_once_it_has_gone() {
        let mut arena = Arena::default();
        let place = arena.copy(&[1; 100]).as_ptr();
        assert_eq!(arena.copy(&[2; 300]).as_ptr(), place);
        let payload = |len: usize| vec![len as u8; len];
        let kept = Vec::from_iter((0..2 * PAGE_BYTES).map(|len| arena.copy(&payload(len))).step_by(7));
        assert!(kept.iter().enumerate().all(|(nth, bytes)| *bytes == payload(7 * nth)));
    }
}
