//! The command's side of a restore from a folder.
//!
//! Each page is written with its final content, so the workers need no order among them, and a job can be done twice.

use std::io::{BufWriter, Seek};
use std::path::Path;

use holdfast_wire::Layout;
use holdfast_wire::space::PAGE_BYTES;

use super::crew::{Crew, Nodes};
use super::jobs::{Job, Task};
use super::part::merge;
use super::point::Point;
use crate::backup::file::Writer;
use crate::backup::restore::explain;
use crate::backup::spool::Spool;
use crate::backup::stage::Stage;
use crate::backup::{self, Backup, BackupError, Progress, Turn};
use crate::heap::{Paper, Transcript};

/// A point that has been found whole, and to fit one cluster.
pub struct Restore<'a> {
    point: &'a Point,
    /// For a cluster of another shape: the blocks and the roots, as a file of no pages.
    books: Option<backup::Restore>,
}

impl Point {
    /// Has the nodes read and verify every part, and makes sure that their cluster can hold it. It writes nothing.
    pub fn fit(
        &self,
        layout: &Layout,
        space_bytes: u64,
        nodes: &mut dyn Nodes,
        progress: Progress<'_>,
    ) -> Result<Restore<'_>, BackupError> {
        let mut crew = Crew::new(nodes, &self.folder, &self.as_given);
        crew.muster();
        crew.run(self.jobs(Task::Check), progress)?;
        drop(crew);
        if (layout.homes, layout.space_bytes) == (self.homes(), self.manifest.founded_bytes)
            && space_bytes >= self.space_bytes()
        {
            return Ok(Restore { point: self, books: None });
        }
        let books = self.transcribe()?;
        let needed_bytes = self.parts().map(|it| it.data_end).fold(books.space_bytes(), u64::max);
        if needed_bytes > space_bytes {
            return Err(BackupError::TooLarge(needed_bytes));
        }
        Ok(Restore { point: self, books: Some(books.fit_grown(layout, space_bytes)?) })
    }

    pub(super) fn jobs(&self, task: Task) -> impl Iterator<Item = Job> {
        let stripes = (0..).zip(&self.manifest.stripes).filter(|(_, parts)| !parts.is_empty());
        stripes.map(move |(stripe, parts)| Job { stripe, parts: parts.clone(), task })
    }

    /// The heap's books wait in temporary files, of up to a quarter of the data's size.
    fn transcribe(&self) -> Result<Backup, BackupError> {
        // Unless the user has named it, the system's temporary folder may be small, or in memory.
        let mut places = [self.folder.clone(), std::env::temp_dir()];
        if std::env::var_os("TMPDIR").is_some() {
            places.reverse();
        }
        let first = match self.transcribe_in(&places[0]) {
            Err(BackupError::File(error)) => error,
            transcribed => return transcribed,
        };
        self.transcribe_in(&places[1]).map_err(|error| match error {
            BackupError::File(second) => {
                let [one, other] = places.each_ref().map(|it| it.display());
                BackupError::Folder(format!(
                    "cannot rewrite the heap's metadata in {one} ({first}), nor in {other} ({second}). Set TMPDIR to a folder with room"
                ))
            }
            other => other,
        })
    }

    fn transcribe_in(&self, place: &Path) -> Result<Backup, BackupError> {
        let mut transcript = Transcript { books: self.books(), paper: Spool::new_in(place)? };
        for parts in &self.manifest.stripes {
            merge(
                &self.folder,
                parts,
                |it| it.books_at..it.list_at,
                |number, page, _| {
                    if transcript.books.border.is_of_books(number * PAGE_BYTES as u64) {
                        transcript.paper.put(number * PAGE_BYTES as u64, page);
                    }
                    Ok(transcript.paper.check()?)
                },
            )?;
        }
        let mut file = tempfile::tempfile_in(place)?;
        backup::write_books(Writer::begin(BufWriter::new(&file))?, transcript)?;
        file.rewind()?;
        Backup::read(file, &|_, _| {})
    }
}

impl Restore<'_> {
    /// Replaces all that the space holds, as [`backup::Restore::write`] does. `grant` is a program's cluster file, for the workers.
    pub fn write(
        self,
        turn: &Turn,
        nodes: &mut dyn Nodes,
        grant: Vec<u8>,
        progress: Progress<'_>,
    ) -> Result<(), BackupError> {
        let stage = Stage::begin(&turn.space, turn.epoch()).map_err(explain)?;
        let mut crew = Crew::new(nodes, &self.point.folder, &self.point.as_given);
        crew.grant = Some(grant);
        crew.muster();
        crew.run(
            self.point.jobs(Task::Write {
                restorer: stage.epoch,
                with_books: self.books.is_none(),
                has_seam: self.point.books().border.cuts(&(0..self.point.space_bytes())),
            }),
            progress,
        )?;
        drop(crew);
        match self.books {
            Some(books) => books.fill(&turn.space, stage, &|_, _| {}),
            None => stage.end(&turn.space),
        }
        .map_err(explain)
    }
}
