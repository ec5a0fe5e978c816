//! Nodes that share a disk: those whose directories stand in one folder of one file system.
//!
//! Each keeps a [`Note`] of what it holds and wants in a small file, locked for as long as it runs, and reads the
//! others'. When there is room for only one checkpoint at a time, the turn is a lock on the folder. The kernel frees both
//! locks when a node dies. All this only shares out room: a note that is wrong or missing can lose nothing.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use holdfast_wire::room::Footprint;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, FlockOperation, OFlags, StatxFlags, flock, makedev, statx};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FILE_NAME: &str = "room";
const FILE_BYTES: usize = 128;
/// A note that is being rewritten may be read in part.
const READS_PER_NOTE: usize = 3;

/// One node's use of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note {
    /// The log, and the checkpoints that bases name.
    pub held_bytes: u64,
    /// The other checkpoints, whose room will soon be free again.
    pub passing_bytes: u64,
    /// What the checkpoints would take if all were written now, and the largest of them.
    pub data_bytes: u64,
    pub next_checkpoint_bytes: u64,
    /// The part of that data which no checkpoint has room for yet.
    pub growth_bytes: u64,
    /// What its replicas take for good.
    pub footprint: Footprint,
    /// The log's limit if the disk were large.
    pub wished_log_bytes: u64,
    /// While it waits for the turn: its oldest base's age, in hundredths of the log's limit.
    pub urgency: u64,
    /// Breaks ties between waiters.
    pub rank: u64,
    /// It has a checkpoint under way, or room that one has freed may not be back yet.
    pub is_trimming: bool,
}

impl Note {
    fn encode(self) -> [u8; FILE_BYTES] {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, body) = bytes.split_at_mut(8);
        postcard::to_slice(&self, body).expect("eleven numbers fit");
        checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
        bytes
    }

    fn read(file: &File) -> Option<Note> {
        let mut bytes = [0; FILE_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let (checksum, body) = bytes.split_at(8);
        postcard::from_bytes(body).ok().filter(|_| checksum == xxh3_64(body).to_le_bytes())
    }
}

/// This node's note for the others on its disk, and its way to read theirs.
pub struct Neighbours {
    own: PathBuf,
    folder: File,
    /// Differs between the directories of one file system.
    pub(crate) rank: u64,
    /// The locked file, once there was room for it, and what it holds.
    posted: Mutex<Option<(File, Note)>>,
}

impl Neighbours {
    /// `None` if the directory is a disk of its own, or the folder cannot be read.
    pub(crate) fn of(directory: &Path) -> Option<Neighbours> {
        let own = directory.canonicalize().ok()?;
        let folder = File::open(own.parent()?).ok()?;
        let metadata = own.metadata().ok()?;
        let is_shared = folder.metadata().ok()?.dev() == metadata.dev();
        is_shared.then(|| Neighbours { own, folder, rank: metadata.ino(), posted: Mutex::new(None) })
    }

    /// It is never flushed, and if it fails, the next call tries again.
    pub(crate) fn post(&self, note: Note) {
        let mut posted = self.posted.lock();
        if posted.as_ref().is_some_and(|(_, last)| *last == note) {
            return;
        }
        let create = || {
            let mut options = File::options();
            let file = options.write(true).create(true).mode(0o600).open(self.own.join(FILE_NAME)).ok()?;
            flock(&file, FlockOperation::NonBlockingLockExclusive).ok().map(|()| file)
        };
        let file = posted.take().map(|(file, _)| file).or_else(create);
        *posted = file.filter(|file| file.write_all_at(&note.encode(), 0).is_ok()).map(|file| (file, note));
    }

    /// The running neighbours' notes, and how many names had to be looked at.
    pub(crate) fn read(&self) -> (Vec<Note>, u32) {
        let Some((entries, own)) =
            self.own.parent().and_then(|folder| fs::read_dir(folder).ok()).zip(self.own.metadata().ok())
        else {
            return (Vec::new(), 0);
        };
        let paths: Vec<PathBuf> = entries.flatten().map(|entry| entry.path()).collect();
        let note_in = |path: &PathBuf| {
            // In a folder that anybody can write to, it might be a pipe, or a stranger's lie.
            let flags = (OFlags::NONBLOCK | OFlags::NOFOLLOW).bits() as i32;
            let file = File::options().read(true).custom_flags(flags).open(path.join(FILE_NAME)).ok()?;
            file.metadata().ok().filter(|it| (it.dev(), it.uid()) == (own.dev(), own.uid()))?;
            flock(&file, FlockOperation::NonBlockingLockShared).err()?;
            (0..READS_PER_NOTE).find_map(|_| Note::read(&file))
        };
        let others = paths.iter().filter(|path| **path != self.own && is_directory_on(path, own.dev()));
        (others.filter_map(note_in).collect(), paths.len() as u32)
    }

    pub(crate) fn take_turn(&self) -> bool {
        flock(&self.folder, FlockOperation::NonBlockingLockExclusive).is_ok()
    }

    pub(crate) fn end_turn(&self) {
        // Unlocking an open file cannot fail.
        let _ = flock(&self.folder, FlockOperation::NonBlockingUnlock);
    }
}

/// Asks only the kernel's cache, since the path may be another file system's mount, whose server is down.
fn is_directory_on(path: &Path, device: u64) -> bool {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT | AtFlags::SYMLINK_NOFOLLOW;
    statx(CWD, path, flags, StatxFlags::TYPE).is_ok_and(|it| {
        FileType::from_raw_mode(it.stx_mode.into()) == FileType::Directory
            && makedev(it.stx_dev_major, it.stx_dev_minor) == device
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_running_neighbours_are_heard_and_one_has_the_turn() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second, third] = ["a", "b", "c"].map(|name| {
            fs::create_dir(folder.path().join(name)).unwrap();
            Neighbours::of(&folder.path().join(name)).unwrap()
        });
        let note = |held_bytes| Note { held_bytes, ..Note::default() };
        [&first, &second, &third].into_iter().zip(1..).for_each(|(node, bytes)| node.post(note(bytes)));
        fs::write(folder.path().join("c").join(FILE_NAME), [1; FILE_BYTES]).unwrap();
        assert_eq!(first.read().0, [note(2)]);

        assert!(second.take_turn() && !first.take_turn());
        drop(second);
        assert!(first.read().0.is_empty() && first.take_turn() && !third.take_turn());
        first.end_turn();
        assert!(third.take_turn());
    }
}
