//! What can happen to a stopped node's directory. None of this knows the disk format.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{run, tool};

const BLOCK_BYTES: usize = 4096;
/// In each file that is damaged.
const DAMAGED_BLOCKS: usize = 3;
/// What is free on a node's own file system at first.
const ROOM_BYTES: u64 = 256 << 20;

pub fn wipe(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::create_dir(dir)?)
}

/// The node must be stopped or paused.
pub fn save_copy(dir: &Path) -> Result<()> {
    if dir.with_extension("old").exists() {
        fs::remove_dir_all(dir.with_extension("old"))?;
    }
    copy(dir, &dir.with_extension("old"))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    run(tool("cp").args(["-a", "--sparse=always"]).arg(from).arg(to)).map(drop)
}

/// Leaves no directory in its place.
pub fn unmount(dir: &Path) -> Result<()> {
    Ok(fs::rename(dir, dir.with_extension("unmounted"))?)
}

/// Discards what took its place meanwhile.
pub fn mount_again(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::rename(dir.with_extension("unmounted"), dir)?)
}

pub fn go_back_to_copy(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::rename(dir.with_extension("old"), dir)?)
}

/// Replaces `dir` by a link into a small file system in memory, which can be filled without harm to others.
pub fn move_to_own_file_system(dir: &Path) -> Result<()> {
    let mount = dir.with_extension("own");
    let used: u64 = fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len())).sum::<Result<_>>()?;
    fs::create_dir_all(&mount)?;
    run(tool("mount")
        .args(["-t", "tmpfs", "-o", &format!("size={}", used + ROOM_BYTES), "tmpfs"])
        .arg(&mount))?;
    run(tool("mv").arg(dir).arg(mount.join("node")))?;
    Ok(symlink(mount.join("node"), dir)?)
}

pub fn move_back(dir: &Path) -> Result<()> {
    let mount = dir.with_extension("own");
    fs::remove_file(dir)?;
    run(tool("mv").arg(mount.join("node")).arg(dir))?;
    run(tool("umount").arg(&mount)).map(drop)
}

/// Takes all the room on the directory's own file system, and returns how much that was.
pub fn fill(dir: &Path) -> Result<u64> {
    let mut filler = File::create(dir.with_extension("own").join("filler"))?;
    loop {
        match filler.write_all(&[1; 16 * BLOCK_BYTES]) {
            Err(error) if error.kind() == ErrorKind::StorageFull => return Ok(filler.metadata()?.len()),
            written => written?,
        }
    }
}

pub fn unfill(dir: &Path) -> Result<()> {
    Ok(fs::remove_file(dir.with_extension("own").join("filler"))?)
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
