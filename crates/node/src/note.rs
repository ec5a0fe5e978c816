//! The file `note` in a node's directory: what it must remember of the cluster even if it holds no replica.
//!
//! It has a copy. A damaged note cannot be mended before the root has a leader, and that election may depend on it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use holdfast_storage::DirHandle;
use holdfast_wire::note::Note;
use holdfast_wire::{Now, message};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

/// Each attempt makes the round wait for the disk.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Written in this order, so the first is never the older.
const NAMES: [&str; 2] = ["note", "note.copy"];

pub struct NoteFile {
    dir: Arc<DirHandle>,
    /// What the disk is known to hold.
    written: Note,
    /// Set while the last attempt has failed.
    retry_at: Option<Now>,
}

impl NoteFile {
    /// A note of which both files are damaged is like one that is lost: the node learns it again from the others.
    pub fn recall(dir: Arc<DirHandle>) -> (NoteFile, Note) {
        let [first, copy] = NAMES.map(|name| read_from(dir.open_file(name, OFlags::RDONLY), Path::new(name)));
        // The last process may have got no further than a rename.
        let is_written = first == copy && dir.flush_names().is_ok();
        // The last start is not kept up here, and may be of a future that was given up.
        let note = Note { last_start: 0, ..first.or(copy).unwrap_or_default() };
        let written = if is_written { note.clone() } else { Note::default() };
        (NoteFile { dir, written, retry_at: None }, note)
    }

    /// The note of a directory that is not locked yet, and need not exist.
    pub fn peek(dir: &Path) -> Note {
        DirHandle::open(dir).map(|dir| NoteFile::recall(dir.into()).1).unwrap_or_default()
    }

    pub fn is_behind(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Waits for the disk, but only when the note has changed, which is rare. Returns whether the disk holds it.
    #[must_use]
    pub fn follow(&mut self, note: &Note, now: Now) -> bool {
        // That is no reason to wait for the disk.
        self.written.last_start = note.last_start;
        // An attempt that failed may have left its note in place of the last.
        if *note == self.written && !self.is_behind() {
            return true;
        }
        if self.retry_at.is_some_and(|due| now < due) {
            return false;
        }
        let path = NAMES[0];
        let result = NAMES.iter().try_for_each(|name| write_in(&self.dir, Path::new(name), note));
        match (&result, self.is_behind()) {
            (Err(error), false) => tracing::warn!(%error, %path, "cannot write, and will keep trying"),
            (Ok(()), true) => tracing::info!(%path, "written at last"),
            _ => {}
        }
        self.retry_at = result.is_err().then_some(now + RETRY_AFTER);
        if result.is_ok() {
            self.written.clone_from(note);
        }
        result.is_ok()
    }
}

pub fn read(path: &Path) -> Option<Note> {
    read_from(File::open(path), path)
}

fn read_from(file: io::Result<File>, path: &Path) -> Option<Note> {
    let mut bytes = Vec::new();
    match file.and_then(|mut file| file.read_to_end(&mut bytes)).map(|_| parse(&bytes)) {
        Ok(Some(note)) => Some(note),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        _ => {
            tracing::warn!(path = %path.display(), "damaged or unreadable, and will be written again");
            None
        }
    }
}

pub fn write(path: &Path, note: &Note) -> io::Result<()> {
    let name = path.file_name().ok_or(io::ErrorKind::InvalidFilename)?;
    write_in(&DirHandle::open(&path.with_file_name("."))?, Path::new(name), note)
}

pub fn write_in(dir: &DirHandle, name: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    message::encode(value, &mut bytes);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let new = name.with_extension("new");
    let mut file = dir.create_file(&new, OFlags::WRONLY | OFlags::TRUNC, 0o666)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    dir.rename(new, name)?;
    dir.flush_names()
}

/// What [`write_in`] encoded, if the checksum is right.
pub fn checked_body(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

fn parse(bytes: &[u8]) -> Option<Note> {
    // An older note lacks the last fields, which then read as zeros. A newer one's further fields are ignored.
    let padded = [checked_body(bytes)?, &[0; 64]].concat();
    Some(message::decode(&padded).ok()?.0)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn recall(dir: &Path) -> (NoteFile, Note) {
        NoteFile::recall(DirHandle::open(dir).unwrap().into())
    }

    fn note(root_members: &[u32]) -> Note {
        Note { root_members: root_members.to_vec(), ..Note::default() }
    }

    #[test]
    fn the_last_note_is_recalled_and_a_damaged_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, none) = recall(dir.path());
        assert_eq!(none, Note::default());
        for note in [note(&[3, 14, 15]), note(&[2])] {
            assert!(file.follow(&note, Now::ZERO));
            assert_eq!(recall(dir.path()).1, note);
        }
        let bytes = fs::read(dir.path().join("note")).unwrap();
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert_eq!((parse(&damaged), parse(&bytes[..at])), (None, None));
        }
    }

    #[test]
    fn a_note_of_format_18_is_read() {
        let Note { history, added, root_changed_at, root_members, restore_mark, leavers, milestone, .. } =
            note(&[3]);
        let mut bytes = Vec::new();
        message::encode(
            &(history, added, root_changed_at, root_members, restore_mark, leavers, milestone),
            &mut bytes,
        );
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        assert_eq!(parse(&bytes), Some(note(&[3])));
    }

    #[test]
    fn a_note_outlasts_damage_to_each_of_its_files_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        assert!(recall(dir.path()).0.follow(&note(&[3]), Now::ZERO));
        for name in ["note", "note.copy", "note"] {
            fs::write(dir.path().join(name), "rotten").unwrap();
            let (mut file, recalled) = recall(dir.path());
            assert_eq!(recalled, note(&[3]));
            assert!(file.follow(&recalled, Now::ZERO));
        }
    }

    #[test]
    fn it_is_written_to_the_directory_that_it_was_recalled_from() {
        let (dir, moved) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (mut file, _) = recall(dir.path());
        fs::rename(&dir, &moved).and_then(|()| fs::create_dir(&dir)).unwrap();
        assert!(file.follow(&note(&[3]), Now::ZERO));
        assert_eq!([&dir, &moved].map(|it| NoteFile::peek(it.path())), [Note::default(), note(&[3])]);
    }

    #[test]
    fn a_write_that_fails_is_tried_again_until_it_succeeds() {
        let dir = tempfile::tempdir().unwrap();
        let obstacle = dir.path().join("note.new");
        let (mut file, _) = recall(dir.path());
        let mut follow = |now| {
            let is_written = file.follow(&note(&[3]), now);
            assert_eq!(is_written, !file.is_behind());
            (recall(dir.path()).1, file.is_behind())
        };
        fs::create_dir(&obstacle).unwrap();
        (0..3).for_each(|nth| assert_eq!(follow(RETRY_AFTER * nth), (Note::default(), true)));
        fs::remove_dir(&obstacle).unwrap();
        assert_eq!(
            follow(RETRY_AFTER * 5 / 2),
            (Note::default(), true),
            "every round would wait for the disk"
        );
        assert_eq!(follow(RETRY_AFTER * 3), (note(&[3]), false));
    }
}
