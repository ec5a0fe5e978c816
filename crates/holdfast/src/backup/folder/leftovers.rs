//! Deleting what no point needs, before it takes the room of a part that one does.
//!
//! A command keeps the [`Draft`] of its point in its shelf from the start, locked, and publishes it by renaming it.
//!
//! > **Invariant.** Another's shelf is deleted only if its point does not exist after its draft was taken from it. So it never becomes
//! > that point, even on a share whose locks do not reach from one machine to another.
//!
//! Release 0.4.0 makes its draft only at the end, so nothing shows that it is dead. Its shelves stay until another has made the point.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use tempfile::NamedTempFile;

use super::part::{Part, Shelf, naming};
use super::point::Point;

const DRAFT: &str = "draft";
/// A draft that was taken from its command. It is deleted last, so a deletion that is cut short goes on the next time.
const VOID_DRAFT: &str = "void";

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
    let [draft, void] = [DRAFT, VOID_DRAFT].map(|name| shelf.path(folder).join(name));
    if !void.try_exists()? {
        flock(File::open(&draft)?, FlockOperation::NonBlockingLockShared)?;
        fs::rename(&draft, &void)?;
    }
    if Point::numbers(folder)?.contains(&shelf.point) {
        return Ok(());
    }
    paths_in(&shelf.path(folder))?.iter().filter(|it| **it != void).try_for_each(fs::remove_file)?;
    fs::remove_file(void)?;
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
        let [(published, draft), (alive, _held), (dead, left), (half_deleted, taken)] =
            [(1, 1), (2, 2), (2, 3), (2, 4)].map(|(point, id)| begin(point, id));
        draft.persist(folder.join("point-1")).unwrap();
        // A process that another test is starting may share the descriptor just now.
        flock(&left, FlockOperation::Unlock).unwrap();
        taken.persist(half_deleted.path(folder).join(VOID_DRAFT)).unwrap();
        (1..=2).for_each(|point| delete_dead_rivals(folder, Shelf { point, id: 9 }).unwrap());
        let files = [published, alive, dead, half_deleted]
            .map(|it| paths_in(&it.path(folder)).ok().map(|it| it.len()));
        assert_eq!(files, [Some(1), Some(2), None, None]);
        // Where locks do not reach, it may have been alive.
        assert!(left.persist_noclobber(folder.join("point-2")).is_err());
    }

    #[test]
    fn the_shelf_of_an_earlier_release_stays_until_another_has_made_its_point() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, earlier, own) = (folder.path(), Shelf { point: 1, id: 1 }, Shelf { point: 1, id: 2 });
        let part = Part::new(earlier, 0).path(folder);
        fs::create_dir(earlier.path(folder)).unwrap();
        fs::write(&part, "lines").unwrap();
        delete_dead_rivals(folder, own).unwrap();
        assert!(part.exists());
        delete_all_rivals(folder, own).unwrap();
        assert!(!earlier.path(folder).exists());
    }
}
