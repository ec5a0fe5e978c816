//! Frames cut the decrypted stream into messages: a length of four bytes, little-endian, then the encoding.

use bytes::Bytes;
use holdfast_wire::message::{self, MAX_MESSAGE_BYTES, Message};
use holdfast_wire::trial;
use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = 4;

/// Why a frame could not be made or read.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// Its length, in bytes, is more than any message may have.
    #[error("a frame of {0} bytes is over the limit")]
    Oversized(usize),
    /// Its body is not the encoding of what was expected.
    #[error(transparent)]
    Malformed(#[from] message::Malformed),
    /// Bytes are left over after the encoded value.
    #[error("a frame goes on after its message")]
    Trailing,
    /// It lacks an excerpt's tag, or is too short for the heading.
    #[error("a frame that should be an excerpt is none")]
    NoExcerpt,
}

/// How much of the stream the frame with this body takes.
pub fn size_of(body: &[u8]) -> u64 {
    (LENGTH_BYTES + body.len()) as u64
}

/// Appends `value` to `out` as one frame, or nothing if it is too long.
pub fn encode<T: Serialize>(value: &T, out: &mut Vec<u8>) -> Result<(), FrameError> {
    frame(out, |out| message::encode(value, out))
}

/// Likewise for a message.
#[inline]
pub fn write(message: &Message, out: &mut Vec<u8>) -> Result<(), FrameError> {
    frame(out, |out| {
        out.extend(trial::mark());
        message.write(out)
    })
}

#[inline]
fn frame(out: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) -> Result<(), FrameError> {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    write_body(out);
    let len = out.len() - start - LENGTH_BYTES;
    if len > MAX_MESSAGE_BYTES {
        out.truncate(start);
        return Err(FrameError::Oversized(len));
    }
    out[start..start + LENGTH_BYTES].copy_from_slice(&(len as u32).to_le_bytes());
    Ok(())
}

/// Decodes a frame's body, which must hold exactly one value.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, FrameError> {
    match message::decode(body)? {
        (value, []) => Ok(value),
        _ => Err(FrameError::Trailing),
    }
}

/// Likewise for a message. See [`Message::read_with`].
#[inline(always)]
pub fn read<T>(
    body: &[u8],
    share: impl FnOnce(&[u8]) -> Bytes,
    take: impl FnOnce(Message) -> T,
) -> Result<T, FrameError> {
    Message::read_with(
        trial::unmarked(body),
        share,
        #[inline(always)]
        |message, rest| if rest.is_empty() { Ok(take(message)) } else { Err(FrameError::Trailing) },
    )?
}

/// Finds the frames in a stream. It copies only a frame that is split between two reads.
#[derive(Default)]
pub struct Splitter {
    /// The start of a frame. Grows with the bytes that arrive, whatever length they announce.
    partial: Vec<u8>,
}

impl Splitter {
    /// Whether it holds no part of a frame.
    pub fn is_between_frames(&self) -> bool {
        self.partial.is_empty()
    }

    /// Passes the body of each frame that `bytes` completes to `deliver`.
    pub fn feed<E: From<FrameError>>(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while !self.partial.is_empty() {
            let missing = wanted_bytes(&self.partial)? - self.partial.len();
            if missing == 0 {
                deliver(&std::mem::take(&mut self.partial)[LENGTH_BYTES..])?;
            } else if bytes.is_empty() {
                return Ok(());
            } else {
                let (more, rest) = bytes.split_at(missing.min(bytes.len()));
                self.partial.extend_from_slice(more);
                bytes = rest;
            }
        }
        while let Some((frame, rest)) = bytes.split_at_checked(wanted_bytes(bytes)?) {
            deliver(&frame[LENGTH_BYTES..])?;
            bytes = rest;
        }
        self.partial.extend_from_slice(bytes);
        Ok(())
    }
}

/// The size of the frame that starts with `bytes`, or of its length while that is incomplete.
fn wanted_bytes(bytes: &[u8]) -> Result<usize, FrameError> {
    match bytes.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize) {
        len if len > MAX_MESSAGE_BYTES => Err(FrameError::Oversized(len)),
        len => Ok(LENGTH_BYTES + len),
    }
}
