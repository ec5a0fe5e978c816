//! Deleting what no point needs, before it takes the room of a part that one does.
//!
//! A command keeps the [`Draft`] of its point in its shelf from the start, locked, and publishes it by renaming it.
//!
//! > **Invariant.** Another's shelf is deleted only if its point does not exist after its draft is gone. So it never becomes that
//! > point, even on a share whose locks do not reach from one machine to another.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use tempfile::NamedTempFile;

use super::part::{Part, Shelf, naming};
use super::point::Point;

const DRAFT: &str = "draft";

pub type Draft = NamedTempFile;

pub fn begin_draft(folder: &Path, shelf: Shelf) -> io::Result<Draft> {
    let draft = tempfile::Builder::new().prefix(DRAFT).rand_bytes(0).tempfile_in(shelf.path(folder))?;
    super::access::open_up_point(draft.as_file(), folder)?;
    _ = flock(&draft, FlockOperation::NonBlockingLockExclusive);
    Ok(draft)
}

fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder).map_err(naming(folder))?.map(|entry| Ok(entry?.path())).collect()
}

/// The shelves of other backups that were to become the same point.
fn rivals_of(folder: &Path, own: Shelf) -> io::Result<impl Iterator<Item = Shelf>> {
    let shelves = paths_in(folder)?.into_iter().filter_map(|path| Shelf::named(path.file_name()?.to_str()?));
    Ok(shelves.filter(move |&it| it.point == own.point && it != own))
}

/// Deletes the shelves of the rivals whose commands have died.
pub fn delete_dead_rivals(folder: &Path, own: Shelf) -> io::Result<()> {
    rivals_of(folder, own)?.for_each(|shelf| _ = delete_if_dead(folder, shelf));
    Ok(())
}

fn delete_if_dead(folder: &Path, shelf: Shelf) -> io::Result<()> {
    // A command that has no draft yet has no parts either, so none of these is its.
    let (files, draft) = (paths_in(&shelf.path(folder))?, shelf.path(folder).join(DRAFT));
    match File::open(&draft) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        opened => {
            flock(opened?, FlockOperation::NonBlockingLockShared)?;
            fs::remove_file(&draft)?;
        }
    }
    if Point::numbers(folder)?.contains(&shelf.point) {
        return Ok(());
    }
    files.iter().filter(|it| **it != draft).try_for_each(fs::remove_file)?;
    fs::remove_dir(shelf.path(folder))
}

/// Once the `own` shelf has become the point, no rival can.
pub fn delete_all_rivals(folder: &Path, own: Shelf) -> io::Result<()> {
    rivals_of(folder, own)?.try_for_each(|shelf| fs::remove_dir_all(shelf.path(folder)))
}

/// Deletes the parts whose names begin so, but for the `needed`. Only the shelf's own command knows which those are.
pub fn delete_strays<'a>(
    folder: &Path,
    own: Shelf,
    prefix: &str,
    needed: impl Iterator<Item = &'a Part>,
) -> io::Result<()> {
    let needed = std::collections::HashSet::<PathBuf>::from_iter(needed.map(|it| it.path(folder)));
    let is_meant = |path: &PathBuf| {
        path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(prefix.as_bytes()))
    };
    for path in paths_in(&own.path(folder))?.into_iter().filter(|it| is_meant(it) && !needed.contains(it)) {
        // Its worker may be deleting it too.
        _ = fs::remove_file(path);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rivals_shelf_goes_only_if_its_command_is_dead_and_has_made_no_point() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let begin = |point, id| {
            let shelf = Shelf { point, id };
            fs::create_dir(shelf.path(folder)).unwrap();
            let draft = begin_draft(folder, shelf).unwrap();
            fs::write(Part::new(shelf, 0).path(folder), "lines").unwrap();
            (shelf, draft)
        };
        let [(published, draft), (alive, _held), (dead, left), (draftless, deleted)] =
            [(1, 1), (2, 2), (2, 3), (2, 4)].map(|(point, id)| begin(point, id));
        draft.persist(folder.join("point-1")).unwrap();
        // A process that another test is starting may share the descriptor just now.
        flock(&left, FlockOperation::Unlock).unwrap();
        drop(deleted);
        (1..=2).for_each(|point| delete_dead_rivals(folder, Shelf { point, id: 9 }).unwrap());
        let files =
            [published, alive, dead, draftless].map(|it| paths_in(&it.path(folder)).ok().map(|it| it.len()));
        assert_eq!(files, [Some(1), Some(2), None, None]);
        // Where locks do not reach, it may have been alive.
        assert!(left.persist_noclobber(folder.join("point-2")).is_err());
    }
}
