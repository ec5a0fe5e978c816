//! The marker beside the cluster file: what a node knows of its cluster even if its directory is empty or old.
//!
//! Nodes whose volumes did not mount look just like new ones, and would found a second, empty cluster. So once the cluster is
//! founded, each keeps a copy of its note outside its directory. The copy also tells an old directory of later nodes and members.
//!
//! It has the [tenures](crate::tenure) too, which tell a directory that its node has left, and the revoked keys.
//!
//! A start line may change, and lose sight of the marker. So there is a [`Fallback`] in a place that no line names.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{env, fs, io};

use holdfast_wire::identity::Kinship;
use holdfast_wire::keys::Withdrawals;
use holdfast_wire::note::Note;

use crate::note::{Noted, read, write};
use crate::scribe::{PATIENCE, Scribe, in_background};
use crate::tenure::Tenures;

/// All of a node's markers. An operator may name one cluster file in several ways, and it must found one cluster under them all.
pub struct Markers {
    kept: Vec<Marker>,
    fallback: Fallback,
    /// None where the node does without one.
    fallback_scribe: Option<Scribe<Noted>>,
    /// The tenures that any of them knows, and their history. That is all that the fallback holds.
    shared: Noted,
}

/// How far the markers are with what they were last told. One that cannot be written is neither written nor pending.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub is_any_written: bool,
    pub is_any_pending: bool,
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
        let reader = fallback.clone();
        let found = in_background(move || reader.lasting_path().map(|path| read_unless_empty(&path)));
        let found = found.recv_timeout(PATIENCE).unwrap_or(Some(Err(io::ErrorKind::TimedOut.into())));
        let was_refused = matches!(found, Some(Err(_)));
        let found = found.map(Result::unwrap_or_default);
        let mut shared = Noted::default();
        for known in markers.iter().map(|it| &it.kept).chain(found.iter().flatten()) {
            if note.history.kinship(&known.note.history) != Kinship::Unrelated {
                add_tenures(&mut shared, &known.tenures, &known.last_path);
            }
        }
        let writer = fallback.clone();
        let fallback_scribe = found.map(|it| {
            Scribe::new("the state folder's marker", it, move |it| writer.write(it)).sparing(was_refused)
        });
        Markers { kept: markers, fallback, fallback_scribe, shared }
    }

    pub fn exist(&self) -> bool {
        self.kept.iter().any(Marker::exists) || self.fallback.forbids_founding()
    }

    /// Whether a founding could be recorded in one of them.
    pub fn check_writable(&self) -> io::Result<()> {
        self.kept.iter().map(Marker::check_writable).reduce(Result::or).expect("the first is always kept")
    }

    pub fn tenures(&self) -> &Tenures {
        &self.shared.tenures
    }

    pub fn last_path(&self) -> &str {
        &self.shared.last_path
    }

    /// Adds the tenures of the directory at `path`, for the next [`Markers::follow`] to write.
    pub fn record(&mut self, tenures: &Tenures, path: &str) {
        add_tenures(&mut self.shared, tenures, path);
    }

    /// All but the removed nodes, which go by the view: if every directory is put back, a later list would hide the next removal.
    pub fn withdrawals(&self) -> Withdrawals {
        let mut known = Withdrawals::default();
        for Marker { kept, .. } in &self.kept {
            known.revocations.ids.extend(&*kept.revoked);
            known.raise(&kept.cutoffs);
        }
        known
    }

    /// Takes these, which include their own, for the next [`Markers::follow`] to write.
    pub fn withdraw(&mut self, Withdrawals { revocations, cutoffs }: &Withdrawals) {
        for Marker { kept, .. } in &mut self.kept {
            if !revocations.ids.is_subset(&kept.revoked) {
                Arc::make_mut(&mut kept.revoked).extend(&revocations.ids);
            }
            kept.cutoffs.clone_from(cutoffs);
        }
    }

    /// Has them written once the cluster is founded. It never waits.
    pub fn follow(&mut self, note: &Note) -> Progress {
        let mut progress = Progress::default();
        if !note.history.is_founded() {
            return progress;
        }
        self.shared.note.history.clone_from(&note.history);
        self.kept.iter_mut().for_each(|marker| marker.learn(note, &self.shared));
        for (scribe, wanted) in self.scribes() {
            let is_written = scribe.follow(wanted);
            progress.is_any_written |= is_written;
            progress.is_any_pending |= !is_written && !scribe.has_failed();
        }
        progress
    }

    /// See [`Scribe::sparing`].
    pub fn stop_sparing(&mut self) {
        self.scribes().for_each(|(scribe, _)| scribe.stop_sparing());
    }

    pub fn finish(&mut self, deadline: Instant) {
        if self.shared.note.history.is_founded() {
            self.scribes().for_each(|(scribe, wanted)| _ = scribe.finish(wanted, deadline));
        }
    }

    fn scribes(&mut self) -> impl Iterator<Item = (&mut Scribe<Noted>, &Noted)> {
        let fallback = self.fallback_scribe.as_mut().map(|scribe| (scribe, &self.shared));
        self.kept.iter_mut().map(|it| (&mut it.scribe, &it.kept)).chain(fallback)
    }
}

fn add_tenures(to: &mut Noted, tenures: &Tenures, path: &str) {
    if tenures.values().max() > to.tenures.values().max() {
        to.last_path = path.into();
    }
    to.tenures = to.tenures.zip(tenures, Option::max);
}

/// A marker in the user's state folder, which has only the history and the tenures. A node that cannot have one does without.
#[derive(Clone)]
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

    /// None if it cannot be kept. Data among the temporary files is not meant to last, and its marker would.
    fn lasting_path(&self) -> Option<PathBuf> {
        let path = self.path().filter(|_| !is_temporary(&self.dir))?;
        let folder = path.parent().expect("it was joined to one");
        if let Err(error) = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder) {
            tracing::info!(%error, marker = %path.display(), "going without a second marker");
            return None;
        }
        Some(path)
    }

    fn write(&self, noted: &Noted) -> io::Result<()> {
        write(&self.lasting_path().ok_or(io::ErrorKind::NotFound)?, noted)
    }
}

/// Releases before 0.3 leave an empty file.
fn read_unless_empty(path: &Path) -> io::Result<Option<Noted>> {
    if fs::metadata(path).is_ok_and(|it| it.len() == 0) { Ok(None) } else { read(path) }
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
    kept: Noted,
    scribe: Scribe<Noted>,
}

impl Marker {
    fn recall(path: PathBuf, note: &mut Note) -> Marker {
        let found = read(&path);
        let was_refused = found.is_err();
        let kept = found.unwrap_or_default().unwrap_or_default();
        if note.learn_from(&kept.note) {
            tracing::warn!(marker = %path.display(), "the directory is empty, or older than the marker");
        }
        let target = path.clone();
        let scribe = Scribe::new(path.display(), Some(kept.clone()), move |it| write(&target, it))
            .sparing(was_refused);
        Marker { path, kept, scribe }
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

    fn learn(&mut self, note: &Note, shared: &Noted) {
        let kept = &mut self.kept;
        kept.note.learn_from(note);
        if note.history == kept.note.history {
            kept.note.last_start = note.last_start;
            if kept.tenures != shared.tenures {
                add_tenures(kept, &shared.tenures, &shared.last_path);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::identity::History;
    use holdfast_wire::ids::Position;

    use super::*;
    use crate::scribe::tests::{eventually, while_unreadable};
    use crate::tenure::Tenant;

    fn markers(path: &Path) -> Markers {
        Markers::recall_with(|| None, path, None, path, "marker", &mut Note::default())
    }

    fn settle(markers: &mut Markers, note: &Note) {
        eventually(|| !markers.follow(note).is_any_pending);
    }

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
        let mut marker = markers(&path);
        marker.check_writable().unwrap();
        settle(&mut marker, &Note::default());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        for written in [note(7, 5), note(7, 3), note(8, 9)] {
            settle(&mut marker, &written);
            assert_eq!(recalled(&path, Note::default()), note(7, 5));
        }
        assert_eq!(recalled(&path, note(7, 3)), note(7, 5));
        assert_eq!(recalled(&path, note(7, 6)), note(7, 6));
        assert_eq!(recalled(&path, note(8, 3)), note(8, 3), "a directory keeps its own history");
    }

    #[test]
    fn a_node_that_knows_its_cluster_never_waits_for_its_users_home() {
        let hung_home = || {
            assert_eq!(std::thread::current().name(), Some("marker"), "the node's own thread would hang");
            None
        };
        let folder = tempfile::tempdir().unwrap();
        let (file, mut note) = (folder.path().join("cluster.toml"), note(7, 5));
        let mut markers = Markers::recall_with(hung_home, &file, None, folder.path(), "marker", &mut note);
        settle(&mut markers, &note);
        assert!(markers.exist());
    }

    #[test]
    fn tenures_are_recalled_only_in_their_own_history() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        let tenures = Tenant { id: 1, inode: 2 }.take_over(None, &Tenures::default(), 3);
        let mut marker = markers(&path);
        marker.record(&tenures, "there");
        settle(&mut marker, &note(7, 5));
        assert_eq!((markers(&path).tenures(), markers(&path).last_path()), (&tenures, "there"));
        let unrelated = Markers::recall_with(|| None, &path, None, &path, "marker", &mut note(8, 1));
        assert_eq!(unrelated.tenures(), &Tenures::default());
    }

    #[test]
    fn it_follows_the_last_start_either_way() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        let mut marker = markers(&path);
        for last_start in [3, 9, 4] {
            settle(&mut marker, &Note { last_start, ..note(7, 5) });
            assert_eq!(recalled(&path, Note::default()).last_start, last_start);
        }
    }

    #[test]
    fn it_tells_an_old_directory_that_trust_was_withdrawn() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        let mut old = note(7, 5);
        old.trust.follow(true, 3, 3);
        let mut new = old.clone();
        new.trust.follow(false, 9, 9);
        settle(&mut markers(&path), &new);
        assert!(recalled(&path, old).trust.is_withdrawn_since(3));
    }

    #[test]
    fn one_that_cannot_be_read_is_kept_until_the_node_has_learnt_it_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("marker");
        settle(&mut markers(&path), &note(7, 5));
        let mut marker = while_unreadable(folder.path(), &["marker"], || markers(&path));
        settle(&mut marker, &note(7, 3));
        assert_eq!(recalled(&path, Note::default()), note(7, 5));
        marker.stop_sparing();
        settle(&mut marker, &note(7, 6));
        assert_eq!(recalled(&path, Note::default()), note(7, 6));
    }

    #[test]
    fn a_write_that_fails_is_tried_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("later/marker");
        let mut marker = markers(&path);
        assert!(marker.check_writable().is_err());
        settle(&mut marker, &note(7, 5));
        fs::create_dir(path.parent().unwrap()).unwrap();
        eventually(|| marker.follow(&note(7, 5)).is_any_written);
        assert_eq!(recalled(&path, Note::default()), note(7, 5));
    }
}
