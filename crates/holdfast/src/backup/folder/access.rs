//! Who may use the files of a backup: the folder's owner, and its group if the folder gives that more than everybody.
//!
//! If everybody may write to the folder, the nodes may be different users with nothing in common, who must read each other's parts.
//! Those are then guarded by their names, which have 64 random bits: only the owner may list a shelf, or read a point.
//!
//! The command and the nodes may be different users. A share may refuse any change of owner or mode, and has its own rules then.

use std::fs::{DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{Mode, OFlags, open};

use super::part::{Part, Shelf, naming};

const SET_GROUP: u32 = 0o2000;

fn favours_group(mode: u32) -> bool {
    mode >> 3 & !mode & 0o7 != 0
}

fn shelf_mode(folder_mode: u32) -> u32 {
    match folder_mode {
        mode if mode & 0o002 != 0 => mode & 0o3733,
        mode if favours_group(mode) => mode & 0o770 | SET_GROUP,
        _ => 0o700,
    }
}

/// As far as that is allowed.
fn hand_over(file: &File, folder: &Path, mode: u32) -> io::Result<()> {
    let owners = folder.metadata().map_err(naming(folder))?;
    let (user, group) = (Some(owners.uid()), Some(owners.gid()));
    _ = fchown(file, user, group).or_else(|_| fchown(file, None, group));
    let set = |mode| file.set_permissions(Permissions::from_mode(mode));
    _ = set(mode).or_else(|_| set(mode & !SET_GROUP));
    Ok(())
}

pub fn create_shelf(folder: &Path, shelf: Shelf) -> io::Result<()> {
    let (path, mode) = (shelf.path(folder), shelf_mode(folder.metadata().map_err(naming(folder))?.mode()));
    DirBuilder::new().mode(mode & 0o777).create(&path).map_err(naming(&path))?;
    // The folder's owner must not get root to hand over whatever a link leads to.
    let made = open(&path, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
    hand_over(&made.map_err(|error| naming(&path)(error.into()))?.into(), folder, mode)
}

pub fn create_part(folder: &Path, part: &Part) -> io::Result<File> {
    let shelf = part.shelf.path(folder);
    let mode = match shelf.metadata().map_err(naming(&shelf))?.mode() {
        mode if mode & 0o007 == 0o003 => 0o644,
        mode if favours_group(mode) => 0o640,
        _ => 0o600,
    };
    let path = part.path(folder);
    let file = File::options().write(true).create_new(true).mode(mode).open(&path).map_err(naming(&path))?;
    _ = file.set_permissions(Permissions::from_mode(mode));
    Ok(file)
}

/// A point's file has none of the data, so whoever may list its shelf may read it.
pub fn open_up_point(file: &File, folder: &Path) -> io::Result<()> {
    hand_over(file, folder, shelf_mode(folder.metadata().map_err(naming(folder))?.mode()) & 0o644)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_and_a_group_that_the_folder_favours_can_find_parts() {
        for (folder_mode, shelf_mode, part_mode) in [
            (0o700, 0o700, 0o600),
            (0o755, 0o700, 0o600),
            (0o750, 0o2750, 0o640),
            (0o775, 0o2770, 0o640),
            (0o1777, 0o1733, 0o644),
        ] {
            let (folder, part) = (tempfile::tempdir().unwrap(), Part::new(Shelf { point: 1, id: 1 }, 0));
            let folder = folder.path();
            std::fs::set_permissions(folder, Permissions::from_mode(folder_mode)).unwrap();
            create_shelf(folder, part.shelf).unwrap();
            create_part(folder, &part).unwrap();
            let modes =
                [part.shelf.path(folder), part.path(folder)].map(|it| it.metadata().unwrap().mode() & 0o7777);
            assert_eq!(modes, [shelf_mode, part_mode], "in {folder_mode:o}");
        }
    }
}
