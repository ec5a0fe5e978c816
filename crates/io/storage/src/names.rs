//! The files of a directory, and the calls on it with errors that name the file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, io};

use holdfast_wire::disk::FileId;
use parking_lot::Mutex;

use crate::disk::{Disk, File};
use crate::error::{Doing, Result};

/// Counts the log's segments from 1.
pub(crate) type SegmentNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Segment(SegmentNumber),
    Checkpoint(FileId),
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Segment(number) => write!(f, "log-{number:012}"),
            Name::Checkpoint(file) => write!(f, "checkpoint-{file:016x}"),
        }
    }
}

impl Name {
    fn parse(text: &str) -> Option<Name> {
        let name = match text.split_once('-')? {
            ("log", number) if number.len() == 12 => Name::Segment(number.parse().ok()?),
            ("checkpoint", file) => Name::Checkpoint(FileId::from_str_radix(file, 16).ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

/// What a directory holds, with each file's length.
#[derive(Default)]
pub(crate) struct Listing {
    pub segments: BTreeMap<SegmentNumber, u64>,
    pub checkpoints: BTreeMap<FileId, u64>,
    /// The identity file is among these. The rest are left alone.
    pub others: Vec<String>,
}

impl Listing {
    pub fn read(disk: &dyn Disk) -> Result<Listing> {
        let mut listing = Listing::default();
        for (name, bytes) in disk.list().doing("list", "the directory")? {
            match Name::parse(&name) {
                Some(Name::Segment(number)) => drop(listing.segments.insert(number, bytes)),
                Some(Name::Checkpoint(file)) => drop(listing.checkpoints.insert(file, bytes)),
                None => listing.others.push(name),
            }
        }
        listing.others.sort();
        Ok(listing)
    }

    /// The first number after `segment` that no file has. A log's spares follow it without a gap, and a new log begins behind one.
    pub fn gap_after(&self, segment: SegmentNumber) -> SegmentNumber {
        (segment + 1..).find(|number| !self.segments.contains_key(number)).expect("the files are few")
    }
}

/// One node's disk.
#[derive(Clone)]
pub(crate) struct Directory {
    pub disk: Arc<dyn Disk>,
    /// Seeds every header's checksum, so that no other node's frames pass for this one's.
    pub seed: u64,
    /// Some of the blocks that the disk has refused to read.
    pub refused: Blocks,
    /// During a start, all of them. They stay refused, so that no pass over the log takes a block for empty that another could not read.
    pub written_off: Option<Blocks>,
}

/// Each by its file and offset.
type Blocks = Arc<Mutex<BTreeSet<(Name, u64)>>>;

impl Directory {
    pub fn new(disk: Arc<dyn Disk>, seed: u64) -> Directory {
        Directory { disk, seed, refused: Arc::default(), written_off: None }
    }

    /// The same directory, in which a block that is refused once stays so.
    pub fn for_a_start(&self) -> Directory {
        Directory { written_off: Some(Arc::default()), ..self.clone() }
    }

    /// Repeats `read` until it meets no block that is newly refused, so that all its passes have seen the same bytes.
    pub fn read_steadily<T>(&self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        let count = || self.written_off.as_ref().map_or(0, |blocks| blocks.lock().len());
        loop {
            let before = count();
            let found = read()?;
            if count() == before {
                return Ok(found);
            }
        }
    }

    pub fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    pub fn create(&self, name: Name) -> Result<Box<dyn File>> {
        self.disk.create(&name.to_string()).doing("create", name)
    }

    pub fn open(&self, name: Name) -> Result<Box<dyn File>> {
        self.disk.open(&name.to_string()).doing("open", name)
    }

    pub fn rename(&self, from: Name, to: Name) -> Result<()> {
        self.disk.rename(&from.to_string(), &to.to_string()).doing("rename", from)
    }

    /// Renames a file and opens it, or makes a new one if it is gone.
    pub fn take_over(&self, from: Name, to: Name) -> Result<Box<dyn File>> {
        match self.disk.rename(&from.to_string(), &to.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.create(to),
            renamed => renamed.doing("rename", from).and_then(|()| self.open(to)),
        }
    }

    /// A file that is not there counts as removed.
    pub fn remove(&self, name: Name) -> Result<()> {
        match self.disk.remove(&name.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.doing("remove", name),
        }
    }

    pub fn flush_names(&self) -> Result<()> {
        self.disk.flush_names().doing("flush", "the directory")
    }
}
