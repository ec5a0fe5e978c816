//! Nodes that share a disk: those whose directories stand in one folder of one file system.
//!
//! Each keeps a [`Note`] of what it holds and wants in a small file, locked for as long as it runs, and reads the
//! others'. When there is room for only one checkpoint at a time, the turn is a lock on the folder. The kernel frees both
//! locks when a node dies. All this only shares out room: a note that is wrong or missing can lose nothing.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use holdfast_wire::room::Footprint;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, FlockOperation, OFlags, Stat, StatxFlags, flock, fstat, makedev, statx};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::DirHandle;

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
    /// For the [length](crate::length) of the logs. The notes of release 0.3.0 have zeros here.
    pub has_outgrown_disk: bool,
    pub written_kib_per_s: u32,
}

impl Note {
    fn encode(self) -> [u8; FILE_BYTES] {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, body) = bytes.split_at_mut(8);
        postcard::to_slice(&self, body).expect("every note fits");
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
    own: Arc<DirHandle>,
    folder: DirHandle,
    /// Differs between the directories of one file system.
    pub(crate) rank: u64,
    /// The locked file, once there was room for it, and what it holds.
    posted: Mutex<Option<(File, Note)>>,
}

impl Neighbours {
    /// `None` if the directory is a disk of its own, or the folder cannot be read.
    pub(crate) fn of(own: Arc<DirHandle>) -> Option<Neighbours> {
        let folder = own.parent().ok()?;
        let (inner, outer) = (fstat(&own).ok()?, fstat(&folder).ok()?);
        let is_shared = inner.st_dev == outer.st_dev && inner.st_ino != outer.st_ino;
        is_shared.then(|| Neighbours { own, folder, rank: inner.st_ino, posted: Mutex::new(None) })
    }

    /// It is never flushed, and if it fails, the next call tries again.
    pub(crate) fn post(&self, note: Note) {
        let mut posted = self.posted.lock();
        if posted.as_ref().is_some_and(|(_, last)| *last == note) {
            return;
        }
        let create = || {
            let file = self.own.create_file(FILE_NAME, OFlags::WRONLY, 0o600).ok()?;
            flock(&file, FlockOperation::NonBlockingLockExclusive).ok().map(|()| file)
        };
        let file = posted.take().map(|(file, _)| file).or_else(create);
        *posted = file.filter(|file| file.write_all_at(&note.encode(), 0).is_ok()).map(|file| (file, note));
    }

    /// The running neighbours' notes, and how many names had to be looked at.
    pub(crate) fn read(&self) -> (Vec<Note>, u32) {
        let (Ok(names), Ok(own)) = (self.folder.names(), fstat(&self.own)) else { return (Vec::new(), 0) };
        let note_in = |name: &OsString| {
            // In a folder that anybody can write to, it might be a pipe, or a stranger's lie.
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW;
            let file = self.folder.open_file(Path::new(name).join(FILE_NAME), flags).ok()?;
            fstat(&file).ok().filter(|it| (it.st_dev, it.st_uid) == (own.st_dev, own.st_uid))?;
            flock(&file, FlockOperation::NonBlockingLockShared).err()?;
            (0..READS_PER_NOTE).find_map(|_| Note::read(&file))
        };
        let others = names.iter().filter(|name| self.is_directory_beside(name, &own));
        (others.filter_map(note_in).collect(), names.len() as u32)
    }

    /// Asks only the kernel's cache, since the name may be another file system's mount, whose server is down.
    fn is_directory_beside(&self, name: &OsString, own: &Stat) -> bool {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT | AtFlags::SYMLINK_NOFOLLOW;
        statx(&self.folder, name, flags, StatxFlags::TYPE | StatxFlags::INO).is_ok_and(|it| {
            FileType::from_raw_mode(it.stx_mode.into()) == FileType::Directory
                && makedev(it.stx_dev_major, it.stx_dev_minor) == own.st_dev
                && it.stx_ino != own.st_ino
        })
    }

    pub(crate) fn take_turn(&self) -> bool {
        flock(&self.folder, FlockOperation::NonBlockingLockExclusive).is_ok()
    }

    pub(crate) fn end_turn(&self) {
        // Unlocking an open file cannot fail.
        let _ = flock(&self.folder, FlockOperation::NonBlockingUnlock);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_running_neighbours_are_heard_and_one_has_the_turn() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second, third] = ["a", "b", "c"].map(|name| {
            fs::create_dir(folder.path().join(name)).unwrap();
            Neighbours::of(DirHandle::open(&folder.path().join(name)).unwrap().into()).unwrap()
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

    #[test]
    fn a_note_is_posted_in_the_directory_that_was_opened() {
        let folder = tempfile::tempdir().unwrap();
        let [path, moved] = ["node", "moved"].map(|name| folder.path().join(name));
        fs::create_dir(&path).unwrap();
        let node = Neighbours::of(DirHandle::open(&path).unwrap().into()).unwrap();
        fs::rename(&path, &moved).and_then(|()| fs::create_dir(&path)).unwrap();
        node.post(Note::default());
        assert!(moved.join(FILE_NAME).exists() && !path.join(FILE_NAME).exists());
        assert_eq!(node.read().0, [], "it is its own neighbour");
    }
}
