//! `run.json`: where the newest state of a folder's space is.
//!
//! Invariant: the cluster that it names has every commit on its disks, and if `is_saved`, so has the backup. So a cluster is named
//! only once its restore has ended, `is_saved` is cleared before the cluster is opened to writers, and it is set only by a backup
//! of the closed cluster.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use holdfast_admin::local::cluster_file_in;
use holdfast_wire::levels::{LEVELS, Level};
use serde::{Deserialize, Serialize};

use super::disks::Marks;
use crate::floors::{Floors, Trial};
use crate::folder::{OpenFolder, record_path, write_json};
use crate::owner::{Owner, Relation};
use crate::seal;

const VERSION: u32 = 2;
pub const CLUSTER_PREFIX: &str = "cluster-";
/// A machine that has missed more runs than this counts as absent.
const MARKS_KEPT: usize = 100;

/// Where a cluster's files are.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Location {
    /// The folder, in the run's, that has its cluster file, markers and logs.
    pub name: String,
    /// As `--disks` gave it.
    pub disks: Option<PathBuf>,
    /// The run's folder when it last used them. A copy of that folder names the same disks.
    #[serde(flatten)]
    pub owner: Owner,
}

impl Location {
    /// Unless `dir` is the owner, another folder may have written to the disks since, or may still need them.
    pub fn relation(&self, dir: &Path) -> anyhow::Result<Relation> {
        let has_it = |other: &Path| match Record::load(other) {
            Ok(record) => record.is_some_and(|it| it.cluster.name == self.name),
            Err(_) => self.folder(other).try_exists().unwrap_or(other.is_dir()),
        };
        Ok(match self.owner.relation(dir, has_it)? {
            Relation::Same if self.disks.is_none() && seal::is_broken(dir) => Relation::CopyOrMoved,
            relation => relation,
        })
    }

    pub fn folder(&self, dir: &Path) -> PathBuf {
        dir.join(&self.name)
    }

    /// The folder, on each machine, of the nodes' directories.
    pub fn data(&self, dir: &Path) -> PathBuf {
        match &self.disks {
            Some(disks) => disks.join(format!("holdfast-{}", self.name)),
            None => self.folder(dir),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Record {
    #[serde(skip)]
    dir: PathBuf,
    version: u32,
    /// Counts the runs that got as far as starting their program.
    run: u64,
    pub cluster: Location,
    /// The run that made the latest backup.
    backup: Option<u64>,
    pub is_saved: bool,
    /// That run's mark on the disks.
    #[serde(default)]
    mark: String,
    /// Those of all runs that may have started nodes.
    #[serde(default)]
    marks: Vec<String>,
    /// What the disks held at the save. Without these, a saved run goes on from its backup.
    #[serde(default)]
    pub floors: Option<Floors>,
    /// What they held when that run's program started.
    #[serde(default)]
    start_floors: Option<Floors>,
    /// The newest that the run's own process speaks. Release 0.4.0 wrote none.
    #[serde(default = "third_level")]
    level: Level,
    /// The space's size at that cluster's last save. It may have grown beyond what its file says.
    #[serde(default)]
    pub space_bytes: u64,
}

fn third_level() -> Level {
    Level::THIRD
}

/// Tells a run from the folder's others, and by its random mark from those of other folders.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct RunId {
    pub number: u64,
    mark: String,
}

/// The cluster as its backup has left it.
pub struct Saved {
    /// What the disks must hold if the next run is to use them.
    pub floors: Option<Floors>,
    pub space_bytes: u64,
}

impl Record {
    /// None only if no run has left anything in `dir`.
    pub fn load(dir: &Path) -> anyhow::Result<Option<Record>> {
        let path = record_path(dir);
        let unreadable = || format!("cannot read {}", path.display());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(unreadable)?,
        };
        let record: Record = serde_json::from_slice(&bytes).with_context(unreadable)?;
        ensure!(record.version <= VERSION, "{} is from a later release of Holdfast", path.display());
        // That folder is deleted in the end.
        let suffix = record.cluster.name.strip_prefix(CLUSTER_PREFIX);
        ensure!(
            suffix.is_some_and(|it| it.chars().all(char::is_alphanumeric)),
            "{} was edited",
            path.display()
        );
        Ok(Some(Record { dir: dir.into(), ..record }))
    }

    pub fn id(&self) -> RunId {
        RunId { number: self.run, mark: self.mark.clone() }
    }

    pub fn draw_mark(&self) -> Marks {
        Marks::draw(&self.mark, &self.marks)
    }

    /// The folder may have been renamed during the run.
    pub fn follow(&mut self, dir: &Path) {
        self.dir = dir.into();
    }

    /// Must come before the last run's disks get the new mark.
    pub fn note(&mut self, marks: &Marks) -> anyhow::Result<()> {
        ensure!(
            Record::load(&self.dir)?.as_ref() == Some(self),
            "another run is using {}",
            self.dir.display()
        );
        self.marks = marks.known.clone();
        self.write()
    }

    /// Says that programs are about to write to `cluster`. Unless it `continues` the last run, that one's backup is left alone.
    pub fn begin(
        dir: &Path,
        last: Option<&Record>,
        cluster: &Location,
        marks: &Marks,
        continues: bool,
        start_floors: Option<Floors>,
    ) -> anyhow::Result<Record> {
        // Some shared file systems keep their locks to one machine.
        ensure!(Record::load(dir)?.as_ref() == last, "another run is using {}", dir.display());
        let record = Record {
            dir: dir.into(),
            version: VERSION,
            run: last.map_or(0, |it| it.run) + 1,
            cluster: Location { owner: Owner::of(dir)?, ..cluster.clone() },
            backup: last.filter(|_| continues).and_then(|it| it.backup),
            is_saved: false,
            floors: None,
            start_floors,
            level: LEVELS.newest,
            space_bytes: last.filter(|it| it.cluster.name == cluster.name).map_or(0, |it| it.space_bytes),
            mark: marks.own.clone(),
            marks: marks.known[marks.known.len().saturating_sub(MARKS_KEPT)..].to_vec(),
        };
        record.write()?;
        let link = cluster_file_in(dir);
        let _ = fs::remove_file(&link);
        std::os::unix::fs::symlink(cluster_file_in(cluster.name.as_ref()), link)?;
        Ok(record)
    }

    /// What the cluster's directories must hold, if the next run is to go on from them.
    pub fn trial(&self) -> Option<Trial> {
        let floors = if self.is_saved { &self.floors } else { &self.start_floors };
        Some(Trial { floors: floors.clone()?, is_saved: self.is_saved })
    }

    pub fn backup(&self) -> Option<PathBuf> {
        self.backup.map(|run| self.backup_of(run))
    }

    /// Where to write this run's backup. What an interrupted one has left there is deleted.
    pub fn prepare_draft(&self) -> anyhow::Result<PathBuf> {
        let draft = self.draft();
        let folder = draft.parent().expect("it is in a folder");
        let _ = fs::remove_dir_all(folder);
        fs::create_dir(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        Ok(draft)
    }

    fn draft(&self) -> PathBuf {
        self.cluster.folder(&self.dir).join("saving/backup")
    }

    fn backup_of(&self, run: u64) -> PathBuf {
        self.dir.join(format!("run-{run}.backup"))
    }

    /// Takes the draft in place of the last backup, and returns its new path. A rename of the `folder` meanwhile does no harm.
    pub fn take_backup(&mut self, folder: &OpenFolder, saved: Saved) -> anyhow::Result<PathBuf> {
        let name = std::mem::replace(&mut self.dir, folder.own_path());
        let is_ours = Record::load(&self.dir)?.as_ref() == Some(self);
        ensure!(is_ours, "another run has taken {} over", name.display());
        // Such a file is the user's, as after --from.
        while self.backup_of(self.run).symlink_metadata().is_ok() {
            self.run += 1;
        }
        let path = self.backup_of(self.run);
        fs::rename(self.draft(), &path)?;
        File::open(&self.dir)?.sync_all()?;
        let former = self.backup();
        self.backup = Some(self.run);
        self.is_saved = true;
        Saved { floors: self.floors, space_bytes: self.space_bytes } = saved;
        self.write()?;
        if let Some(former) = former.filter(|it| *it != path) {
            let _ = if former.is_dir() { fs::remove_dir_all(former) } else { fs::remove_file(former) };
        }
        self.dir = folder.path().unwrap_or(name);
        Ok(self.backup_of(self.run))
    }

    fn write(&self) -> anyhow::Result<()> {
        write_json(&record_path(&self.dir), self)
    }
}

/// Refuses a folder that has no record, but signs of a space.
pub fn check_unused(dir: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let is_backup = name.starts_with("run-") && name.ends_with(".backup");
        ensure!(
            !is_backup && path != cluster_file_in(dir),
            "{} has {name}, but no record of a `holdfast run`. Choose another --dir, and bring the data over with \
             `holdfast backup` and --from",
            dir.display()
        );
    }
    Ok(())
}

/// If this is the file of a run's cluster, and that run has yet to save: the newest level that its own process speaks.
pub fn level_of_run(cluster_file: &Path) -> anyhow::Result<Option<Level>> {
    let Ok(path) = cluster_file.canonicalize() else { return Ok(None) };
    let folder = path.parent().filter(|it| {
        it.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(CLUSTER_PREFIX.as_bytes()))
    });
    let Some((folder, dir)) = folder.zip(folder.and_then(Path::parent)) else { return Ok(None) };
    let record = Record::load(dir)?.filter(|it| !it.is_saved && it.cluster.folder(dir) == folder);
    Ok(record.map(|it| it.level))
}

/// Fails if the folder is a run's, and its backup may lack commits.
pub fn check_saved(dir: &Path) -> anyhow::Result<()> {
    let Some(record) = Record::load(dir)? else { return Ok(()) };
    ensure!(
        record.is_saved,
        "the space was not saved, so only the nodes' directories in {} have every commit. Keep them. To save it, run \
         `holdfast run --dir {} -- true` on the last run's machines",
        record.cluster.data(dir).display(),
        dir.display()
    );
    Ok(())
}
