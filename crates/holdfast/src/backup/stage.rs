//! The note by which a restore keeps a slower copy of itself from undoing its work.

use std::sync::Mutex;

use holdfast_wire::Epoch;
use holdfast_wire::space::{OFFSET_LIMIT, PAGE_BYTES};

use super::BackupError;
use crate::heap::books::Books;
use crate::lock::lock;
use crate::{Error, Section, Space, block_on};

/// A section of pages is run this often before its timeout ends the restore.
pub const RUNS_PER_SECTION: usize = 3;
/// Sections that have timed out together were too much for the link, so they are run again one at a time.
static REPEATING: Mutex<()> = Mutex::new(());

/// How far a restore has got, as noted in the space itself.
///
/// Copies of one restore, resumed from a snapshot, share its epoch until the root notices. Within a pass they write the same
/// bytes. Every section validates the stage, so that the slower copy cannot lay an earlier pass, or its zeroes, over a later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stage {
    pub epoch: Epoch,
    pub pass: u64,
}

/// The [`Stage::pass`] of a restore that has written everything.
const WRITTEN: u64 = u64::MAX;

impl Stage {
    /// Zeroes the space: an earlier restore may have read other bytes, if its file was overwritten after it was checked.
    pub fn begin(space: &Space, epoch: Epoch) -> Result<Stage, BackupError> {
        let stage = Stage { epoch, pass: 0 };
        space.run(|section| {
            if Stage::read(section)?.epoch == epoch {
                return Err(BackupError::LostTurn);
            }
            section.as_async().zero_pages(0, OFFSET_LIMIT / PAGE_BYTES as u64)?;
            Ok(stage.write(section)?)
        })?;
        Ok(stage)
    }

    /// No section of the restore commits after this one.
    pub fn end(self, space: &Space) -> Result<(), BackupError> {
        self.run(space, |section| Stage { pass: WRITTEN, ..self }.write(section))
    }

    pub fn read(section: &mut Section) -> Result<Stage, Error> {
        let note = place_of_note(section);
        let mut words = [[0; 8]; 2];
        block_on(section.as_async().read_at(note, words.as_flattened_mut()))?;
        let [epoch, pass] = words.map(u64::from_le_bytes);
        Ok(Stage { epoch, pass })
    }

    pub fn write(self, section: &mut Section) -> Result<(), Error> {
        let note = place_of_note(section);
        section.as_async().write_at(note, [self.epoch, self.pass].map(u64::to_le_bytes).as_flattened())
    }

    /// Runs a section that commits only while the restore is at this stage.
    pub fn run(
        self,
        space: &Space,
        mut body: impl FnMut(&mut Section) -> Result<(), Error>,
    ) -> Result<(), BackupError> {
        space.run(|section| match Stage::read(section)? == self {
            true => Ok(body(section)?),
            false => Err(BackupError::LostTurn),
        })
    }

    /// As [`Stage::run`], for a body that writes some of this pass's pages, and so may be run again after a timeout.
    ///
    /// A run that was left in doubt is no worse than a slower copy's. If it commits at all, that is within the stage, and with the
    /// same bytes.
    pub fn run_repeatedly(
        self,
        space: &Space,
        mut body: impl FnMut(&mut Section) -> Result<(), Error>,
    ) -> Result<(), BackupError> {
        let mut turn = None;
        for _ in 1..RUNS_PER_SECTION {
            match self.run(space, &mut body) {
                Err(BackupError::Cluster(Error::Unknown | Error::Unavailable(_))) => {
                    turn.get_or_insert_with(|| lock(&REPEATING));
                }
                ended => return ended,
            }
        }
        self.run(space, body)
    }
}

fn place_of_note(section: &mut Section) -> u64 {
    Books::of(&section.as_async().space().0.layout).restore_note()
}
