//! Where the answers to a round's reads lie until they are sent. They share one buffer, which the next round uses again.

use bytes::BytesMut;

const BUFFER_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct AnswerBuffer(BytesMut);

impl AnswerBuffer {
    /// Goes back to the buffer's start, if all the answers in it have been sent.
    pub fn rewind(&mut self) {
        _ = self.0.try_reclaim(BUFFER_BYTES);
    }

    /// Empty room for an answer of this length.
    #[inline]
    pub fn take(&mut self, len: usize) -> BytesMut {
        if len > BUFFER_BYTES / 2 {
            return BytesMut::with_capacity(len);
        }
        if !self.0.try_reclaim(len) {
            self.0 = BytesMut::with_capacity(BUFFER_BYTES);
        }
        let rest = self.0.split_off(len);
        std::mem::replace(&mut self.0, rest)
    }
}
