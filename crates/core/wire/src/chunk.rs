//! The pieces that a group's state is cut into, for a checkpoint or a copy.

use serde::{Deserialize, Serialize};

use crate::message::{decode, encode};
use crate::ops::as_bytes;
use crate::space::{Extent, PageNo};
use crate::time::Time;

/// Patches are small, so several share a checksum. A whole page is longer than this, and ends its run.
const RUN_BYTES: usize = 1024;

/// One item of a stream.
#[derive(Debug, Serialize, Deserialize)]
pub enum Piece<'a> {
    /// No bytes: the whole page is zeroed.
    Bytes {
        /// The page that the bytes are in.
        page: PageNo,
        /// The first byte's offset within the page.
        start: u16,
        /// The logical time of the write that left these bytes.
        time: Time,
        /// The content from `start` on, which ends within the page.
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    /// Part of the rest of the home's state, which follows the pages.
    Rest(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// An add to a cold page, whose sum its sender does not know. No page is cold before level 3.
    Add {
        /// The page that the word is in.
        page: PageNo,
        /// The word's offset within the page, a multiple of 8.
        start: u16,
        /// The logical time of the add.
        time: Time,
        /// It wraps around.
        delta: i64,
    },
}

impl Piece<'_> {
    /// The bytes that it changes, and when. None unless it is a valid change to a page.
    pub fn change(&self) -> Option<(Extent, Time)> {
        let (extent, time) = match *self {
            Piece::Bytes { page, start: 0, time, bytes: [] } => (Extent::whole(page), time),
            Piece::Bytes { page, start, time, bytes } => {
                (Extent { page, start, len: bytes.len().try_into().ok()? }, time)
            }
            Piece::Add { page, start, time, .. } if start % 8 == 0 => (Extent { page, start, len: 8 }, time),
            Piece::Add { .. } | Piece::Rest(_) => return None,
        };
        extent.is_valid().then_some((extent, time))
    }
}

/// What a chunk of a checkpoint holds, as far as storage needs to know to protect it.
pub enum ChunkContent<'a> {
    /// The chunk, cut into runs that can each be loaded by themselves, with the pages that each is about.
    Pages(Vec<(&'a [u8], Vec<PageNo>)>),
    /// Without it the log cannot be applied, and no other replica has it as of the same entry.
    Vital,
}

impl<'a> ChunkContent<'a> {
    /// `None` if it is no chunk of ours.
    pub fn of(mut chunk: &'a [u8]) -> Option<ChunkContent<'a>> {
        let mut runs = Vec::new();
        while !chunk.is_empty() {
            let mut pages = Vec::new();
            let mut rest = chunk;
            while !rest.is_empty() && chunk.len() - rest.len() < RUN_BYTES {
                let (piece, later) = decode(rest).ok()?;
                match piece {
                    Piece::Bytes { page, .. } | Piece::Add { page, .. } => pages.push(page),
                    Piece::Rest(_) => return Some(ChunkContent::Vital),
                }
                rest = later;
            }
            pages.dedup();
            runs.push((&chunk[..chunk.len() - rest.len()], pages));
            chunk = rest;
        }
        Some(ChunkContent::Pages(runs))
    }
}

/// Makes a chunk of bytes that are not pages, so that storage keeps them twice.
pub fn vital_chunk(bytes: &[u8]) -> Vec<u8> {
    let mut chunk = Vec::new();
    encode(&Piece::Rest(bytes), &mut chunk);
    chunk
}

/// Undoes [`vital_chunk`].
pub fn vital_bytes(chunk: &[u8]) -> Option<&[u8]> {
    if let (Piece::Rest(bytes), []) = decode(chunk).ok()? { Some(bytes) } else { None }
}
