//! The file `note` in a node's directory: what it must remember of the cluster even if it holds no replica.
//!
//! It has a copy. A damaged note cannot be mended before the root has a leader, and that election may depend on it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use holdfast_storage::DirHandle;
use holdfast_wire::keys::{Cutoffs, KeyId};
use holdfast_wire::message;
use holdfast_wire::note::Note;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::scribe::Scribe;
use crate::tenure::Tenures;

/// Written in this order, so the first is never the older.
const NAMES: [&str; 2] = ["note", "note.copy"];

/// What a note or a marker holds. New fields go at the end of [`Noted::stored`], where older releases ignore them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    pub note: Note,
    pub tenures: Tenures,
    /// For the operator: where the last of those began, or in a note, where it was written.
    pub last_path: String,
    /// In a marker: the revoked keys. They are shared, so that a round need not compare them.
    #[serde(skip)]
    pub revoked: Arc<BTreeSet<KeyId>>,
    /// In a marker: which keys count for the nodes that were added again.
    #[serde(skip)]
    pub cutoffs: Cutoffs,
}

impl Noted {
    fn stored(&self) -> impl Serialize {
        (self, self.note.trust, &*self.revoked, &self.cutoffs)
    }
}

pub struct NoteFile {
    wanted: Noted,
    scribe: Scribe<Noted>,
}

impl NoteFile {
    /// A note of which both files are damaged is like one that is lost: the node learns it again from the others.
    pub fn recall(dir: Arc<DirHandle>) -> (NoteFile, Note) {
        let [first, copy] =
            NAMES.map(|name| read_from(dir.open_file(name, OFlags::RDONLY), Path::new(name), parse));
        let was_refused = first.is_err() || copy.is_err();
        let [first, copy] = [first, copy].map(Result::unwrap_or_default);
        let may_be_whole = was_refused && first.is_none() && copy.is_none();
        // The last process may have got no further than a rename.
        let is_written = !was_refused && first == copy && dir.flush_names().is_ok();
        let mut wanted = first.or(copy).unwrap_or_default();
        // The last start is not kept up here, and may be of a future that was given up.
        wanted.note.last_start = 0;
        let write =
            move |it: &Noted| NAMES.iter().try_for_each(|name| write_in(&dir, Path::new(name), &it.stored()));
        let scribe = Scribe::new(NAMES[0], is_written.then(|| wanted.clone()), write).sparing(may_be_whole);
        let note = wanted.note.clone();
        (NoteFile { wanted, scribe }, note)
    }

    /// The note of a directory that is not locked yet, and need not exist.
    pub fn peek(dir: &Path) -> Note {
        DirHandle::open(dir).map(|dir| NoteFile::recall(dir.into()).1).unwrap_or_default()
    }

    /// The directory's own takeovers.
    pub fn tenures(&self) -> &Tenures {
        &self.wanted.tenures
    }

    /// Notes where the directory is. Returns whether its last note was written by a release that kept no tenures.
    pub fn note_path(&mut self, path: &str) -> bool {
        let was_older = self.wanted.note.history.is_founded() && self.wanted.last_path.is_empty();
        self.wanted.last_path = path.into();
        was_older
    }

    /// False if the note is lost, or of a release that kept no tenures. Those are then presumed from what the logs hold.
    pub fn has_path(&self) -> bool {
        !self.wanted.last_path.is_empty()
    }

    pub fn record(&mut self, tenures: &Tenures) {
        self.wanted.tenures = self.wanted.tenures.zip(tenures, Option::max);
    }

    /// See [`Scribe::sparing`].
    pub fn is_spared(&self) -> bool {
        self.scribe.is_spared()
    }

    pub fn stop_sparing(&mut self) {
        self.scribe.stop_sparing();
    }

    /// Returns whether the disk holds the note.
    #[must_use]
    pub fn follow(&mut self, note: &Note) -> bool {
        let kept = self.wanted.note.trust;
        self.wanted.note.last_start = note.last_start;
        // Each start and order dates the setting anew. That is for the markers, and must hold up nothing on a full disk.
        if kept.agrees_with(note.trust) {
            self.wanted.note.trust = note.trust;
        }
        if self.wanted.note == *note {
            self.wanted.note.trust = kept;
        } else {
            self.wanted.note.clone_from(note);
        }
        self.wanted.note.last_start = 0;
        self.scribe.follow(&self.wanted)
    }

    pub fn finish(&mut self, deadline: Instant) {
        self.scribe.finish(&self.wanted, deadline);
    }
}

/// None if the file is missing or damaged. After an error it may be whole.
pub fn read(path: &Path) -> io::Result<Option<Noted>> {
    read_from(File::open(path), path, parse)
}

pub fn read_from<T>(
    file: io::Result<File>,
    path: &Path,
    parse: fn(&[u8]) -> Option<T>,
) -> io::Result<Option<T>> {
    let mut bytes = Vec::new();
    match file.and_then(|mut file| file.read_to_end(&mut bytes)).map(|_| parse(&bytes)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "unreadable, and will be written again once the node has learnt what it held");
            Err(error)
        }
        Ok(None) => {
            tracing::warn!(path = %path.display(), "damaged, and will be written again");
            Ok(None)
        }
        whole => whole,
    }
}

pub fn write(path: &Path, note: &Noted) -> io::Result<()> {
    let name = path.file_name().ok_or(io::ErrorKind::InvalidFilename)?;
    write_in(&DirHandle::open(&path.with_file_name("."))?, Path::new(name), &note.stored())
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

fn parse(bytes: &[u8]) -> Option<Noted> {
    // An older note lacks the last fields, which then read as zeros. A newer one's further fields are ignored.
    let padded = [checked_body(bytes)?, &[0; 64]].concat();
    let (mut noted, trust, revoked, cutoffs): (Noted, _, _, _) = message::decode(&padded).ok()?.0;
    noted.revoked = Arc::new(revoked);
    noted.cutoffs = cutoffs;
    noted.note.trust = trust;
    Some(noted)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::scribe::tests::{eventually, while_unreadable};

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
            eventually(|| file.follow(&note));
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
        assert_eq!(parse(&bytes), Some(Noted { note: note(&[3]), ..Noted::default() }));
    }

    #[test]
    fn a_note_outlasts_damage_to_each_of_its_files_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, _) = recall(dir.path());
        eventually(|| file.follow(&note(&[3])));
        for name in ["note", "note.copy", "note"] {
            fs::write(dir.path().join(name), "rotten").unwrap();
            let (mut file, recalled) = recall(dir.path());
            assert_eq!(recalled, note(&[3]));
            eventually(|| file.follow(&recalled));
        }
    }

    #[test]
    fn a_note_that_cannot_be_read_is_kept_until_the_node_has_learnt_it_again() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, _) = recall(dir.path());
        eventually(|| file.follow(&note(&[3])));
        let (mut file, none) = while_unreadable(dir.path(), &NAMES, || recall(dir.path()));
        assert_eq!(none, Note::default());
        assert!(!file.follow(&none));
        file.finish(Instant::now() + std::time::Duration::from_secs(120));
        assert_eq!(recall(dir.path()).1, note(&[3]));
        file.stop_sparing();
        eventually(|| file.follow(&note(&[4])));
        assert_eq!(recall(dir.path()).1, note(&[4]));
    }

    #[test]
    fn only_a_change_of_the_setting_for_trusted_disks_waits_for_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, mut note) = recall(dir.path());
        eventually(|| file.follow(&note));
        fs::create_dir(dir.path().join("note.new")).unwrap();
        note.trust.follow(false, 5, 5);
        assert!(file.follow(&note));
        note.trust.follow(true, 6, 6);
        assert!(!file.follow(&note));
    }

    #[test]
    fn it_is_written_to_the_directory_that_it_was_recalled_from() {
        let (dir, moved) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (mut file, _) = recall(dir.path());
        fs::rename(&dir, &moved).and_then(|()| fs::create_dir(&dir)).unwrap();
        eventually(|| file.follow(&note(&[3])));
        assert_eq!([&dir, &moved].map(|it| NoteFile::peek(it.path())), [Note::default(), note(&[3])]);
    }

    #[test]
    fn a_write_that_fails_is_tried_again_until_it_succeeds() {
        let dir = tempfile::tempdir().unwrap();
        let obstacle = dir.path().join("note.new");
        let (mut file, _) = recall(dir.path());
        fs::create_dir(&obstacle).unwrap();
        let began = Instant::now();
        eventually(|| {
            assert!(!file.follow(&note(&[3])));
            file.scribe.has_failed()
        });
        assert_eq!(recall(dir.path()).1, Note::default());
        fs::remove_dir(&obstacle).unwrap();
        eventually(|| file.follow(&note(&[3])));
        assert!(began.elapsed().as_secs() >= 1, "every round would start a thread");
        assert_eq!((recall(dir.path()).1, file.scribe.has_failed()), (note(&[3]), false));
    }
}
