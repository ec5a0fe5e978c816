//! What can happen to a stopped node's directory. None of this knows the disk format.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{run, tool};

const BLOCK_BYTES: usize = 4096;
/// In each file that is damaged.
const DAMAGED_BLOCKS: usize = 3;

pub fn wipe(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::create_dir(dir)?)
}

/// The node must be stopped or paused.
pub fn save_copy(dir: &Path) -> Result<()> {
    run(tool("cp").args(["-a", "--sparse=always"]).arg(dir).arg(dir.with_extension("old"))).map(drop)
}

pub fn go_back_to_copy(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::rename(dir.with_extension("old"), dir)?)
}

/// Flips a bit in, zeroes or scrambles some blocks that hold data, in the newest file and in half of the others.
/// Returns the files' names.
pub fn damage(dir: &Path, rng: &mut impl Rng) -> Result<Vec<String>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            files.push((entry.metadata()?.modified()?, entry.path()));
        }
    }
    files.sort();
    let mut damaged = Vec::new();
    for (_, path) in files.into_iter().rev() {
        if !damaged.is_empty() && rng.random() {
            continue;
        }
        let bytes = fs::read(&path)?;
        let used: Vec<_> = bytes
            .chunks(BLOCK_BYTES)
            .enumerate()
            .filter(|(_, block)| block.iter().any(|&byte| byte != 0))
            .collect();
        let file = File::options().write(true).open(&path)?;
        for &(index, block) in used.choose_multiple(rng, DAMAGED_BLOCKS) {
            let mut block = block.to_vec();
            let at = rng.random_range(0..block.len());
            match rng.random_range(0..3) {
                0 => block[at] ^= 1,
                1 => block.fill(0),
                _ => rng.fill(&mut block[..]),
            }
            file.write_all_at(&block, (index * BLOCK_BYTES) as u64)?;
        }
        file.sync_all()?;
        damaged.extend(path.file_name().filter(|_| !used.is_empty()).map(|name| name.display().to_string()));
    }
    Ok(damaged)
}
