//! A point: one whole backup in a folder. Its file, `point-N`, names all the parts that it needs, and appears last.
//!
//! The file is [`MAGIC`], the [`FORMAT`] (4 bytes), a [`Manifest`] and any [`Addition`]s in postcard's encoding, and the XXH3 of all that (8).

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::SystemTime;

use holdfast_wire::identity::TimelineId;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::message::{decode, encode};
use holdfast_wire::shelves::Shelves;
use holdfast_wire::time::Time;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::leftovers::Draft;
use super::part::{Part, Shelf, naming};
use crate::backup::{BackupError, Progress};
use crate::heap::books::Books;

const MAGIC: &[u8; 16] = b"holdfast point \n";
const FORMAT: u32 = 1;
const PREFIX: &str = "point-";

/// What must be the same for a cluster's stamps to mean what they did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Of the cluster's id and its history.
    pub cluster_hash: u64,
    pub timeline: TimelineId,
    /// The operator's last order. Some orders accept a loss of commits that a point may have.
    pub ordered_at: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub lineage: Lineage,
    pub stamp: Time,
    /// When the stamp was taken.
    pub taken_at: SystemTime,
    /// As the cluster was founded, which says where its books lie.
    pub founded_bytes: u64,
    /// At the stamp, or later.
    pub space_bytes: u64,
    /// Each stripe's parts, oldest first.
    pub stripes: Vec<Vec<Part>>,
    /// As of the end of its last pass. Release 0.4.0 recorded none, so nothing is added to its points.
    #[serde(skip)]
    pub incumbents: Incumbents,
}

/// What a restore can do without. So a release passes over those that it does not know, and 0.4.0 over all.
#[derive(Serialize, Deserialize)]
enum Addition {
    Incumbents(Incumbents),
}

/// One backup of a folder.
pub struct Point {
    /// With no link in it, since the nodes go by it too.
    pub(super) folder: PathBuf,
    pub(super) as_given: PathBuf,
    pub(super) manifest: Manifest,
    number: u32,
    checksum: u64,
}

fn path_of(folder: &Path, number: u32) -> PathBuf {
    folder.join(format!("{PREFIX}{number}"))
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(folder).map_err(naming(folder))?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn number_of(name: &str) -> Option<u32> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|number| name == format!("{PREFIX}{number}"))
}

/// The number for a new point.
pub fn next_number(folder: &Path) -> io::Result<u32> {
    Ok(Point::numbers(folder)?.last().map_or(1, |last| last.saturating_add(1)))
}

impl Point {
    /// Those of the folder's points, in ascending order.
    pub fn numbers(folder: &Path) -> io::Result<Vec<u32>> {
        let mut numbers = Vec::from_iter(names_in(folder)?.iter().filter_map(|name| number_of(name)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Reads a point, by default the latest, and makes sure that all its parts are there. It does not read those.
    pub fn open(folder: &Path, number: Option<u32>) -> Result<Point, BackupError> {
        let (as_given, folder) = (folder.into(), folder.canonicalize().map_err(naming(folder))?);
        let numbers = Point::numbers(&folder)?;
        let Some((first, &last)) = numbers.first().zip(numbers.last()) else {
            return Err(BackupError::Folder("the folder has no whole backup".into()));
        };
        let number = number.unwrap_or(last);
        if !numbers.contains(&number) {
            return Err(BackupError::Folder(format!(
                "the folder has no {PREFIX}{number}. Its first is {first}, and its last {last}"
            )));
        }
        let path = path_of(&folder, number);
        let damaged = |why| BackupError::DamagedPart(path.clone(), why);
        // Opening a pipe would wait for ever.
        if !path.metadata().map_err(naming(&path))?.is_file() {
            return Err(damaged("is not a plain file"));
        }
        let bytes = fs::read(&path).map_err(naming(&path))?;
        let (content, checksum) = bytes.split_last_chunk().ok_or_else(|| damaged("is cut short"))?;
        let checksum = u64::from_le_bytes(*checksum);
        let body = content
            .strip_prefix(MAGIC)
            .filter(|_| xxh3_64(content) == checksum)
            .ok_or_else(|| damaged("is damaged"))?;
        let Some(body) = body.strip_prefix(&FORMAT.to_le_bytes()) else {
            return Err(BackupError::Folder(format!(
                "{} is of a later release. Use that one",
                path.display()
            )));
        };
        let (mut manifest, additions) = decode::<Manifest>(body).map_err(|_| damaged("is damaged"))?;
        if let Ok((Addition::Incumbents(incumbents), _)) = decode(additions) {
            manifest.incumbents = incumbents;
        }
        let point = Point { folder, as_given, manifest, number, checksum };
        point.parts().try_for_each(|part| part.check_presence(&point.folder))?;
        Ok(point)
    }

    /// Makes the shelf's backup a point, unless another has become that one meanwhile. The parts are on the disk already.
    pub(super) fn publish(
        folder: &Path,
        shelf: Shelf,
        mut draft: Draft,
        manifest: Manifest,
    ) -> Result<Point, BackupError> {
        let mut bytes = [&MAGIC[..], &FORMAT.to_le_bytes()].concat();
        encode(&(&manifest, Addition::Incumbents(manifest.incumbents.clone())), &mut bytes);
        let point = Point {
            folder: folder.into(),
            as_given: folder.into(),
            manifest,
            number: shelf.point,
            checksum: xxh3_64(&bytes),
        };
        bytes.extend(point.checksum.to_le_bytes());
        point.parts().try_for_each(|part| part.check_presence(folder))?;
        draft.write_all(&bytes)?;
        draft.as_file().sync_all()?;
        File::open(shelf.path(folder))?.sync_all()?;
        File::open(folder)?.sync_all()?;
        draft.persist_noclobber(path_of(folder, shelf.point)).map_err(io::Error::from)?;
        Ok(point)
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = &Part> {
        self.manifest.stripes.iter().flatten()
    }

    pub(super) fn books(&self) -> Books {
        let homes = u64::from(self.homes());
        Books::new(Shelves::new(self.manifest.founded_bytes, homes), self.manifest.space_bytes)
    }

    /// Reads and verifies all its parts on this machine. It needs no cluster.
    pub fn check(&self, progress: Progress<'_>) -> Result<(), BackupError> {
        let (parts, all) = (Vec::from_iter(self.parts()), self.len_bytes());
        let (next, done) = (AtomicUsize::new(0), AtomicU64::new(0));
        let step = |bytes| {
            progress(done.fetch_add(bytes, Relaxed) + bytes, all);
            Ok(())
        };
        let check = || {
            std::iter::from_fn(|| parts.get(next.fetch_add(1, Relaxed)))
                .try_for_each(|it| it.check(&self.folder, step))
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..crate::options::cores()).map(|_| scope.spawn(check)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("checking does not panic"))
        })
    }

    /// From 1, in the order in which the folder's backups were taken.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// Of its file, and so also its name.
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// The moment that it shows, by the clock of the command's machine.
    pub fn taken_at(&self) -> SystemTime {
        self.manifest.taken_at
    }

    /// The size of all the parts that it needs.
    pub fn len_bytes(&self) -> u64 {
        self.parts().map(|part| part.len_bytes).sum()
    }

    /// Of the cluster that it was taken from.
    pub fn space_bytes(&self) -> u64 {
        self.manifest.space_bytes
    }

    /// The same, before any growth.
    pub fn founded_bytes(&self) -> u64 {
        self.manifest.founded_bytes
    }

    /// Of that cluster.
    pub fn homes(&self) -> u32 {
        self.manifest.stripes.len() as u32
    }
}
