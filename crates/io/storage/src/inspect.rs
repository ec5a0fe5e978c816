//! Checks a stopped node's directory by replaying it into a tally, and says what a start would find.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_wire::disk::{Members, Record, Remains, Replay};
use holdfast_wire::ids::Position;
use holdfast_wire::space::PageNo;
use holdfast_wire::{GroupId, Term};
use serde::Serialize;

use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::identity::Identity;
use crate::names::Listing;
use crate::replay::replay;
use crate::scan::Tail;

/// What a start would find in a directory, as `holdfast inspect` prints it.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The cluster and the node that the directory is for.
    pub identity: Identity,
    /// How many files the log has.
    pub segments: usize,
    /// The size of those files together.
    pub log_bytes: u64,
    /// The file and offset at which each stretch of flushed but unreadable log begins.
    pub holes: Vec<(String, u64)>,
    /// The log may go on behind what can be read.
    pub end_is_unknown: bool,
    /// The node has run here, and not one file of its log is left.
    pub log_is_missing: bool,
    /// Checkpoints that no base names, and that the next start removes.
    pub orphans: usize,
    /// One for each group that the log has records of.
    pub groups: Vec<GroupReport>,
}

/// How much of a group's replica a start could load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Condition {
    /// The checkpoint and every later record.
    Whole,
    /// Its checkpoint is missing or beyond salvage, so the state must come from a peer.
    CheckpointDamaged,
    /// Some pages, or some of the log. The rest is of use to the repair.
    PartlyDamaged,
}

/// What could be read of one group.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    /// The group that this is a replica of.
    pub group: GroupId,
    /// Whether the figures below are of all that it had.
    pub condition: Condition,
    /// The replica had lost data before, and had not caught up since.
    pub blank: bool,
    /// The latest term that it has logged.
    pub term: Term,
    /// The configuration as of its base.
    pub members: Members,
    /// The last entry that its checkpoint includes.
    pub base: Position,
    /// The last entry of its log that could be read.
    pub last: Position,
    /// The size of the chunks that could be read.
    pub checkpoint_bytes: u64,
    /// The size of the entries' data since the base.
    pub entry_bytes: u64,
    /// Pages whose part of the checkpoint is damaged.
    pub lost_pages: usize,
}

/// Reads and checks everything that a start would, and changes nothing.
pub fn inspect(disk: impl Disk + 'static) -> Result<Report> {
    let listing = Listing::read(&disk)?;
    let identity = Identity::found_in(&listing).next().ok_or(Error::NotANode)??;
    let mut tally = Tally::default();
    let directory = identity.directory(Arc::new(disk));
    let replayed = replay(&directory, &listing, &mut tally)?;
    let is_orphan = |file: &&u64| !replayed.catalogue.names(**file) && replayed.catalogue.doubt.is_none();
    Ok(Report {
        identity,
        segments: listing.segments.len(),
        log_bytes: listing.segments.values().sum(),
        holes: replayed.holes,
        end_is_unknown: matches!(replayed.tail, Tail::Unknown(_)),
        // A start makes a segment as soon as it has claimed the directory.
        log_is_missing: listing.segments.is_empty(),
        orphans: listing.checkpoints.keys().filter(is_orphan).count(),
        groups: tally.0.into_values().collect(),
    })
}

impl Report {
    /// Whether every group is whole. A hole that lies before every base harms none.
    pub fn is_sound(&self) -> bool {
        !self.end_is_unknown
            && !self.log_is_missing
            && self.groups.iter().all(|group| group.condition == Condition::Whole)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mebibytes = |bytes| bytes as f64 / f64::from(1 << 20);
        match self.is_sound() {
            true => writeln!(f, "sound: everything that a start needs passes its checksums")?,
            false => writeln!(f, "DAMAGED: start the node as usual, and it repairs itself from its peers")?,
        }
        writeln!(f, "node {} of cluster {:032x}", self.identity.node, self.identity.cluster)?;
        writeln!(f, "log: {:.1} MiB in {} segments", mebibytes(self.log_bytes), self.segments)?;
        for (file, offset) in &self.holes {
            writeln!(f, "  unreadable from byte {offset} of {file}")?;
        }
        if self.log_is_missing {
            writeln!(f, "  its files are missing, so the directory counts as empty")?;
        }
        if self.end_is_unknown {
            writeln!(f, "  its end cannot be read")?;
        }
        if self.orphans > 0 {
            writeln!(f, "unused checkpoints, which the next start removes: {}", self.orphans)?;
        }
        for group in &self.groups {
            let condition = match group.condition {
                Condition::Whole if group.blank => "whole, but still catching up",
                Condition::Whole => "whole",
                Condition::CheckpointDamaged => "checkpoint damaged or missing",
                Condition::PartlyDamaged if group.lost_pages > 0 => {
                    &format!("{} pages damaged", group.lost_pages)
                }
                Condition::PartlyDamaged => "partly damaged",
            };
            writeln!(
                f,
                "{}: {condition}; term {}; checkpoint of {:.1} MiB at entry {}; log of {:.1} MiB up to entry {}",
                group.group,
                group.term,
                mebibytes(group.checkpoint_bytes),
                group.base.index,
                mebibytes(group.entry_bytes),
                group.last.index,
            )?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Tally(BTreeMap<GroupId, GroupReport>);

impl Tally {
    fn of(&mut self, group: GroupId) -> &mut GroupReport {
        self.0.entry(group).or_insert_with(|| GroupReport {
            group,
            condition: Condition::Whole,
            blank: false,
            term: 0,
            members: Members::default(),
            base: Position::default(),
            last: Position::default(),
            checkpoint_bytes: 0,
            entry_bytes: 0,
            lost_pages: 0,
        })
    }
}

impl Replay for Tally {
    fn record(&mut self, record: Record) {
        let report = self.of(record.group());
        match record {
            Record::Base { at, members, .. } => {
                report.base = at;
                report.last = at;
                report.members = *members;
            }
            Record::State { term, blank, .. } => {
                report.term = term;
                report.blank = blank;
            }
            Record::Entry { entry, .. } => {
                report.last = entry.at;
                report.entry_bytes += entry.data.len() as u64;
            }
            Record::Drop { .. }
            | Record::Forfeit { .. }
            | Record::Loose { .. }
            | Record::FormerOrigin { .. }
            | Record::FormerDispute { .. }
            | Record::Halt { .. } => {}
        }
    }

    fn chunk(&mut self, group: GroupId, bytes: Bytes) {
        self.of(group).checkpoint_bytes += bytes.len() as u64;
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        self.of(group).condition = Condition::CheckpointDamaged;
    }

    fn pages_lost(&mut self, group: GroupId, pages: Vec<PageNo>) {
        self.of(group).lost_pages += pages.len();
    }

    fn set_aside(&mut self, group: GroupId, _: Remains) {
        let report = self.of(group);
        if report.condition == Condition::Whole {
            report.condition = Condition::PartlyDamaged;
        }
    }
}
