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

/// A new log's second slot has this number until both are flushed. While it has, the log has not begun.
pub(crate) const UNFINISHED: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Segment(SegmentNumber),
    Checkpoint(FileId),
    /// One of the two slots for the [end](crate::end) of the log that begins with that segment.
    End {
        log: SegmentNumber,
        slot: u8,
    },
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Segment(number) => write!(f, "log-{number:012}"),
            Name::Checkpoint(file) => write!(f, "checkpoint-{file:016x}"),
            Name::End { log, slot } => write!(f, "end-{log:012}-{slot}"),
        }
    }
}

impl Name {
    fn parse(text: &str) -> Option<Name> {
        let name = match text.split_once('-')? {
            ("log", number) if number.len() == 12 => Name::Segment(number.parse().ok()?),
            ("checkpoint", file) => Name::Checkpoint(FileId::from_str_radix(file, 16).ok()?),
            ("end", rest) => {
                let (log, slot) = rest.split_once('-').filter(|(log, _)| log.len() == 12)?;
                Name::End {
                    log: log.parse().ok()?,
                    slot: slot.parse().ok().filter(|&slot| slot <= UNFINISHED)?,
                }
            }
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

/// What a directory holds, with each file's length.
#[derive(Clone, Default)]
pub(crate) struct Listing {
    pub segments: BTreeMap<SegmentNumber, u64>,
    pub checkpoints: BTreeMap<FileId, u64>,
    /// By log and slot.
    pub ends: BTreeMap<(SegmentNumber, u8), u64>,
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
                Some(Name::End { log, slot }) => drop(listing.ends.insert((log, slot), bytes)),
                None => listing.others.push(name),
            }
        }
        listing.others.sort();
        Ok(listing)
    }

    /// The lengths of a log's slots. One that is missing counts as empty.
    pub fn slot_bytes(&self, log: SegmentNumber) -> [u64; 2] {
        [0, 1].map(|slot| self.ends.get(&(log, slot)).copied().unwrap_or(0))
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

    pub fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    pub fn create(&self, name: Name) -> Result<Box<dyn File>> {
        self.disk.create(&name.to_string()).doing("create", name)
    }

    pub fn open(&self, name: Name) -> Result<Box<dyn File>> {
        self.disk.open(&name.to_string()).doing("open", name)
    }

    /// A file that has vanished is made again, empty and with a durable name.
    pub fn open_or_create(&self, name: Name) -> Result<Box<dyn File>> {
        match self.open(name) {
            Err(error) if error.is_missing_file() => {
                let file = self.create(name)?;
                self.flush_names().map(|()| file)
            }
            opened => opened,
        }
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
