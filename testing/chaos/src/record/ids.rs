//! The id of each thread's latest try, in a file that other processes read, so that they can ask for its outcome.
//!
//! One slot for each thread keeps the 32-byte ids out of the history, and is enough: a thread moves on only once it
//! knows its try's fate.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use holdfast::SectionId;
use holdfast_checker::TryId;
use rustc_hash::FxBuildHasher;

const EXTENSION: &str = "ids";
/// The recorder's name for the try, the cluster's, and a hash by which a reader spots a slot in mid-write.
const SLOT_BYTES: usize = 8 + 32 + 8;

pub struct Slots(File);

impl Slots {
    pub fn create(dir: &Path, process: u16) -> Result<Slots> {
        Ok(Slots(File::create_new(dir.join(format!("p{process}.{EXTENSION}")))?))
    }

    pub fn publish(&self, name: TryId, id: SectionId) -> Result<()> {
        let mut slot = [&name.to_bits().to_le_bytes()[..], &id.0].concat();
        slot.extend(FxBuildHasher.hash_one(&slot[..]).to_le_bytes());
        Ok(self.0.write_all_at(&slot, u64::from(name.client.thread) * SLOT_BYTES as u64)?)
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.0.sync_data()?)
    }
}

/// The latest tries of every process, live or dead, that has recorded in `dir`.
pub fn read_all(dir: &Path) -> Result<Vec<(TryId, SectionId)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            found.extend(fs::read(&path)?.chunks_exact(SLOT_BYTES).filter_map(parse));
        }
    }
    Ok(found)
}

fn parse(slot: &[u8]) -> Option<(TryId, SectionId)> {
    let (body, hash) = slot.split_last_chunk()?;
    let (name, id) = body.split_first_chunk()?;
    let name = TryId::from_bits(u64::from_le_bytes(*name))?;
    (FxBuildHasher.hash_one(body) == u64::from_le_bytes(*hash))
        .then_some((name, SectionId(id.try_into().ok()?)))
}
