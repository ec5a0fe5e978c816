//! What the log should hold of each group.
//!
//! The [end record](crate::end) has a copy. So a start need not search for the bases, and where frames are damaged it still
//! knows exactly which entries they held, and which votes. That is what lets peers fill the gap. In case the record is lost, every
//! frame begins with a copy too, unless the node has very many groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use holdfast_wire::GroupId;
use holdfast_wire::disk::{Entry, FileId, Outline, Record, Remains};
use holdfast_wire::ids::Position;
use holdfast_wire::message::encode;
use serde::{Deserialize, Serialize};

use crate::encoded::Encoded;
use crate::names::SegmentNumber;

/// A catalogue up to this size is in every frame. That is some 30 groups. A larger one waits until as much has been logged since the
/// last.
pub(crate) const SMALL_CATALOGUE_BYTES: usize = 4 << 10;

/// Where a frame is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Spot {
    pub segment: SegmentNumber,
    pub offset: u64,
}

/// Where a record is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub spot: Spot,
    /// Among the frame's records.
    pub index: u32,
}

/// A group's last base, and what has followed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub place: Place,
    /// A [`Record::Base`].
    pub record: Encoded<Record>,
    /// The last [`Record::State`].
    pub state: Option<Record>,
    pub outline: Outline,
    /// The frame with the group's last record.
    pub last_spot: Spot,
    /// The group's entries since, which bounds how much it can have outgrown its checkpoint.
    #[serde(skip)]
    pub logged_bytes: u64,
    /// There is damage in the checkpoint or in the log after it, though the group's state is whole in memory.
    #[serde(skip)]
    pub is_rotten: bool,
    /// The last segment in which the start met a hole. A hole behind the group's records may have its loose entries.
    #[serde(skip)]
    pub last_hole: SegmentNumber,
}

impl Base {
    pub fn file(&self) -> Option<FileId> {
        if let Record::Base { file, .. } = *self.record { file } else { None }
    }

    /// Whether some of the group's records may lie in that stretch of the log.
    pub fn reaches_into(&self, stretch: Range<Spot>) -> bool {
        self.place.spot < stretch.end && stretch.start <= self.last_spot
    }

    /// `hidden`: the last entry that may lie behind an unknown end.
    pub fn remains(&self, hidden: Position, is_final: bool) -> Remains {
        let may_have_held = hidden.max(self.outline.last);
        Remains {
            outline: self.outline.clone(),
            may_have_held,
            state: self.state.clone(),
            is_final,
            lost_runs: Vec::new(),
        }
    }
}

/// A start could not read the end of the log, and began a new one. The old one may hide anything, so all of it is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Doubt {
    /// The first segment of the new log.
    pub before: SegmentNumber,
    /// The groups that have had a base or a drop since, so that the old log no longer matters to them.
    pub renewed: BTreeSet<GroupId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalogue {
    pub bases: BTreeMap<GroupId, Base>,
    /// The damaged groups. They log nothing, and their files are kept until they have a new base or are dropped.
    pub aside: BTreeMap<GroupId, Base>,
    /// The groups with a [`Record::Forfeit`] since their base, and whether one called the state wrong.
    pub forfeits: BTreeMap<GroupId, bool>,
    pub doubt: Option<Doubt>,
    /// Each group's last record of whether it has [halted](Record::divergence), which no peer could mend. On the disk these follow the
    /// catalogue, up to the end of its frame.
    #[serde(skip)]
    pub halts: BTreeMap<GroupId, (Place, Record)>,
}

impl Catalogue {
    /// Appends it, and then its [halts](Catalogue::halts).
    pub fn encode(&self, out: &mut Vec<u8>) {
        encode(self, out);
        self.halts.values().for_each(|halt| encode(halt, out));
    }

    /// Reads a catalogue and its [halts](Catalogue::halts).
    pub fn decode(bytes: &[u8]) -> Option<Catalogue> {
        let (mut catalogue, mut rest): (Catalogue, _) = postcard::take_from_bytes(bytes).ok()?;
        while !rest.is_empty() {
            let halt: (Place, Record);
            (halt, rest) = postcard::take_from_bytes(rest).ok()?;
            catalogue.halts.insert(halt.1.group(), halt);
        }
        Some(catalogue)
    }

    /// Takes a record into account. Returns the checkpoint that it makes obsolete.
    pub fn note(&mut self, place: Place, record: &Record) -> Option<FileId> {
        match *record {
            Record::Base { group, file, at, .. } => {
                let old = self.void(group);
                let base = Base {
                    place,
                    record: Encoded::new(record.clone()),
                    state: None,
                    outline: Outline::after(at),
                    last_spot: place.spot,
                    logged_bytes: 0,
                    is_rotten: false,
                    last_hole: 0,
                };
                self.bases.insert(group, base);
                return old.filter(|old| Some(*old) != file);
            }
            Record::Drop { group } => return self.void(group),
            Record::Entry { group, ref entry } => {
                let base = self.bases.get_mut(&group)?;
                base.logged_bytes += entry.data.len() as u64;
                base.outline.put(entry.at);
                base.last_spot = place.spot;
            }
            Record::State { group, commit, .. } => {
                let base = self.bases.get_mut(&group)?;
                base.state = Some(record.clone());
                base.outline.commit = commit;
                base.last_spot = place.spot;
            }
            Record::Halt { .. } | Record::FormerDispute { .. } => self.note_halt(place, record),
            Record::Loose { group, .. } | Record::FormerOrigin { group, .. } => {
                self.bases.get_mut(&group)?.last_spot = place.spot;
            }
            Record::Forfeit { group, is_wrong } => {
                *self.forfeits.entry(group).or_default() |= is_wrong;
                self.set_aside(group);
            }
        }
        None
    }

    /// Takes a record of a halt into account, unless a later one is known. It does not depend on the records before it.
    pub fn note_halt(&mut self, place: Place, record: &Record) {
        let group = record.group();
        let is_void = !outlasts_a_base(record) && self.get(group).is_none_or(|base| place < base.place);
        if !is_void && self.halts.get(&group).is_none_or(|&(known, _)| known < place) {
            self.halts.insert(group, (place, record.clone()));
        }
    }

    /// The record's entry if it was written as a loose one, or lies in a frame that this catalogue could not take into account.
    pub fn loose_entry<'a>(&self, place: Place, record: &'a Record) -> Option<&'a Entry> {
        let base = self.bases.get(&record.group())?;
        match record {
            Record::Loose { entry, .. } if place > base.place => Some(entry),
            Record::Entry { entry, .. } if place.spot > base.last_spot && entry.at > base.outline.last => {
                Some(entry)
            }
            _ => None,
        }
    }

    /// Forgets the group. Returns its checkpoint.
    fn void(&mut self, group: GroupId) -> Option<FileId> {
        self.forfeits.remove(&group);
        self.halts.retain(|&of, (_, record)| of != group || outlasts_a_base(record));
        if let Some(doubt) = &mut self.doubt {
            doubt.renewed.insert(group);
        }
        self.bases.remove(&group).or(self.aside.remove(&group))?.file()
    }

    pub fn set_aside(&mut self, group: GroupId) {
        self.aside.extend(self.bases.remove_entry(&group));
    }

    pub fn get(&self, group: GroupId) -> Option<&Base> {
        self.bases.get(&group).or(self.aside.get(&group))
    }

    /// The bases of all groups, damaged ones too.
    pub fn all(&self) -> impl Iterator<Item = &Base> {
        self.bases.values().chain(self.aside.values())
    }

    pub fn names(&self, file: FileId) -> bool {
        self.all().any(|base| base.file() == Some(file))
    }

    /// Whether a segment that no whole group needs must be kept for a damaged one.
    pub fn keeps(&self, segment: SegmentNumber) -> bool {
        let spans = |base: &Base| {
            (base.place.spot.segment..=base.last_spot.segment.max(base.last_hole)).contains(&segment)
        };
        self.doubt.as_ref().is_some_and(|doubt| segment < doubt.before) || self.aside.values().any(spans)
    }

    /// Of the whole groups.
    pub fn oldest(&self) -> Option<(GroupId, &Base)> {
        self.bases.iter().map(|(group, base)| (*group, base)).min_by_key(|(_, base)| base.place)
    }
}

/// Format 19 restated a dispute behind each base, for as long as it lasted.
fn outlasts_a_base(halt: &Record) -> bool {
    matches!(halt, Record::Halt { .. })
}
