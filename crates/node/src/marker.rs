//! The marker beside the cluster file: what a node knows of its cluster even if its directory is empty or old.
//!
//! Nodes whose volumes did not mount look just like new ones, and would found a second, empty cluster. So once the cluster is
//! founded, each keeps a copy of its note outside its directory. The copy also tells an old directory of later nodes and members.
//!
//! A start line may change, and lose sight of the marker. So there is a [`Fallback`] in a place that no line names.

use std::fs::File;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, io, thread};

use holdfast_wire::Now;
use holdfast_wire::note::Note;
use parking_lot::Mutex;

use crate::note::{RETRY_AFTER, read, write};

/// All of a node's markers. An operator may name one cluster file in several ways, and it must found one cluster under them all.
pub struct Markers {
    kept: Vec<Marker>,
    /// Until the cluster is known to be founded.
    fallback: Option<Fallback>,
}

impl Markers {
    /// Adds what they know to the directory's note. A marker is kept in the `chosen` folder, or else beside the cluster file and
    /// beside the file that it is a link to. One that is found in any of these places counts, and is kept up.
    pub fn recall(
        cluster_file: &Path,
        chosen: Option<PathBuf>,
        dir: &Path,
        name: &str,
        note: &mut Note,
    ) -> Markers {
        Markers::recall_with(state_folder, cluster_file, chosen, dir, name, note)
    }

    fn recall_with(
        state_folder: fn() -> Option<PathBuf>,
        cluster_file: &Path,
        chosen: Option<PathBuf>,
        dir: &Path,
        name: &str,
        note: &mut Note,
    ) -> Markers {
        let target = cluster_file.is_symlink().then(|| fs::canonicalize(cluster_file).ok()).flatten();
        let beside =
            [cluster_file].into_iter().chain(target.as_deref()).map(|file| file.with_file_name(name));
        let paths = chosen.iter().map(|folder| folder.join(name)).chain(beside);
        let mut markers = Vec::from_iter(paths.map(|path| Marker::recall(path, note)));
        let others = markers.split_off(1);
        let is_wanted = |it: &Marker| it.exists() || chosen.is_none() && it.check_writable().is_ok();
        markers.extend(others.into_iter().filter(is_wanted));
        let fallback = Fallback { dir: dir.into(), name: name.into(), state_folder };
        Markers { kept: markers, fallback: Some(fallback) }
    }

    pub fn exist(&self) -> bool {
        self.kept.iter().any(Marker::exists) || self.fallback.as_ref().is_some_and(Fallback::forbids_founding)
    }

    /// Whether a founding could be recorded in one of them.
    pub fn check_writable(&self) -> io::Result<()> {
        self.kept.iter().map(Marker::check_writable).reduce(Result::or).expect("the first is always kept")
    }

    pub fn follow(&mut self, note: &Note, now: Now) {
        self.kept.iter_mut().for_each(|marker| marker.follow(note, now));
        if let Some(fallback) = self.fallback.take_if(|_| note.history.is_founded()) {
            fallback.write_soon();
        }
    }
}

/// An empty file in the user's state folder, which says only that the cluster was founded. A node that cannot have one does without.
struct Fallback {
    /// The node's.
    dir: PathBuf,
    name: String,
    /// Called as late as can be, since a home may be on a file server that is slow or down.
    state_folder: fn() -> Option<PathBuf>,
}

fn state_folder() -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    // Under `sudo` the home may be another's, who could not use the folders that root made there.
    let home = || env::home_dir().filter(|home| fs::metadata(home).is_ok_and(|it| it.uid() == user));
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    named.or_else(|| Some(home()?.join(".local/state"))).filter(|state| state != Path::new("/dev/null"))
}

impl Fallback {
    fn path(&self) -> Option<PathBuf> {
        Some((self.state_folder)()?.join("holdfast").join(&self.name))
    }

    fn forbids_founding(&self) -> bool {
        tracing::info!("looking for a marker in the user's state folder");
        let Some(path) = self.path().filter(|path| path.exists()) else { return false };
        tracing::warn!(marker = %path.display(), "the directory is empty, but this cluster was founded before");
        true
    }

    /// On a thread of its own. If it fails, the next start tries again.
    fn write_soon(self) {
        let _ = thread::Builder::new().name("marker".into()).spawn(move || {
            // Data among the temporary files is not meant to last, and its marker would.
            if let Some(path) = self.path().filter(|_| !is_temporary(&self.dir))
                && let Err(error) = write_empty(&path)
            {
                tracing::info!(%error, marker = %path.display(), "going without a second marker");
            }
        });
    }
}

fn write_empty(path: &Path) -> io::Result<()> {
    let folder = path.parent().expect("it was joined to one");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    File::create(path)?.sync_all()?;
    File::open(folder)?.sync_all()
}

/// The directory need not exist yet.
fn is_temporary(dir: &Path) -> bool {
    let real =
        std::path::absolute(dir).ok().and_then(|dir| dir.ancestors().find_map(|it| it.canonicalize().ok()));
    real.zip(env::temp_dir().canonicalize().ok()).is_some_and(|(dir, temporary)| dir.starts_with(temporary))
}

struct Marker {
    path: PathBuf,
    /// What the file holds, or is to.
    kept: Note,
    /// Set while the last attempt to write it has failed.
    retry_at: Option<Now>,
    writer: Arc<Writer>,
}

/// Lets a thread of its own write the file, so that no round waits for the disk whenever a peer restarts.
#[derive(Default)]
struct Writer {
    due: Mutex<Option<Note>>,
    turn: Mutex<()>,
}

impl Writer {
    fn write_what_is_due(&self, path: &Path) -> io::Result<()> {
        let _turn = self.turn.lock();
        let due = self.due.lock().take();
        due.map_or(Ok(()), |note| write(path, &note))
    }

    fn write_now(&self, path: &Path, note: &Note) -> io::Result<()> {
        let _turn = self.turn.lock();
        *self.due.lock() = None;
        write(path, note)
    }

    /// If it fails, the marker only knows less.
    fn write_soon(self: &Arc<Writer>, path: &Path, note: &Note) {
        if self.due.lock().replace(note.clone()).is_none() {
            let (writer, path) = (self.clone(), path.to_owned());
            if thread::Builder::new()
                .name("marker".into())
                .spawn(move || writer.write_what_is_due(&path))
                .is_err()
            {
                *self.due.lock() = None;
            }
        }
    }
}

impl Marker {
    fn recall(path: PathBuf, note: &mut Note) -> Marker {
        let kept = read(&path).unwrap_or_default();
        if note.learn_from(&kept) {
            tracing::warn!(marker = %path.display(), "the directory is empty, or older than the marker");
        }
        Marker { path, kept, retry_at: None, writer: Arc::default() }
    }

    /// A marker that is damaged still shows that the cluster was founded.
    fn exists(&self) -> bool {
        self.path.exists()
    }

    fn check_writable(&self) -> io::Result<()> {
        let trial = self.path.with_extension("trial");
        write(&trial, &self.kept)?;
        fs::remove_file(trial)
    }

    /// Waits for the disk, but only when the nodes or the root's members have changed. The node goes on if it fails.
    fn follow(&mut self, note: &Note, now: Now) {
        let last_start = self.kept.last_start;
        let has_news = note.history.is_founded() && self.kept.learn_from(note);
        if note.history.is_founded() && note.history == self.kept.history {
            self.kept.last_start = note.last_start;
        }
        if !self.retry_at.map_or(has_news, |due| now >= due) {
            if self.kept.last_start != last_start {
                self.writer.write_soon(&self.path, &self.kept);
            }
            return;
        }
        let result = self.writer.write_now(&self.path, &self.kept);
        if let (Err(error), None) = (&result, self.retry_at) {
            let marker = self.path.display();
            tracing::warn!(%error, %marker, "cannot write, and will keep trying. See --marker-dir");
        }
        self.retry_at = result.is_err().then_some(now + RETRY_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::identity::History;
    use holdfast_wire::ids::Position;

    use super::*;

    fn note(history: u64, index: u64) -> Note {
        Note {
            history: History::default().branch(history),
            root_changed_at: Position { term: 1, index },
            root_members: vec![index as u32],
            ..Note::default()
        }
    }

    fn recalled(path: &Path, mut note: Note) -> Note {
        Marker::recall(path.into(), &mut note);
        note
    }

    #[test]
    fn it_is_written_at_the_founding_and_never_goes_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        let mut marker = Marker::recall(path.clone(), &mut Note::default());
        marker.check_writable().unwrap();
        marker.follow(&Note::default(), Now::ZERO);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        for written in [note(7, 5), note(7, 3), note(8, 9)] {
            marker.follow(&written, Now::ZERO);
            assert_eq!(recalled(&path, Note::default()), note(7, 5));
        }
        assert_eq!(recalled(&path, note(7, 3)), note(7, 5));
        assert_eq!(recalled(&path, note(7, 6)), note(7, 6));
        assert_eq!(recalled(&path, note(8, 3)), note(8, 3), "a directory keeps its own history");
    }

    #[test]
    fn a_node_that_knows_its_cluster_never_waits_for_its_users_home() {
        let hung_home = || {
            assert_eq!(thread::current().name(), Some("marker"), "the node's own thread would hang");
            None
        };
        let folder = tempfile::tempdir().unwrap();
        let (file, mut note) = (folder.path().join("cluster.toml"), note(7, 5));
        let mut markers = Markers::recall_with(hung_home, &file, None, folder.path(), "marker", &mut note);
        markers.follow(&note, Now::ZERO);
        assert!(markers.exist());
    }

    #[test]
    fn it_follows_the_last_start_either_way() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        let mut marker = Marker::recall(path.clone(), &mut Note::default());
        for last_start in [3, 9, 4] {
            marker.follow(&Note { last_start, ..note(7, 5) }, Now::ZERO);
            marker.writer.write_what_is_due(&path).unwrap();
            assert_eq!(recalled(&path, Note::default()).last_start, last_start);
        }
    }

    #[test]
    fn a_write_that_fails_is_tried_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("later/marker");
        let mut marker = Marker::recall(path.clone(), &mut Note::default());
        assert!(marker.check_writable().is_err());
        marker.follow(&note(7, 5), Now::ZERO);
        fs::create_dir(path.parent().unwrap()).unwrap();
        marker.follow(&note(7, 5), RETRY_AFTER);
        assert_eq!(recalled(&path, Note::default()), note(7, 5));
    }
}
