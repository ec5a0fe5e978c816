//! Which of its node's directories this is. Like the identity, that is the name of an empty file, so damaged blocks cannot change it.

use holdfast_wire::trust::DirectoryId;

use crate::error::{Doing, Result};
use crate::names::{Directory, Listing};

const PREFIX: &str = "directory-";

fn parse(name: &str) -> Option<DirectoryId> {
    let digits = name.strip_prefix(PREFIX).filter(|digits| digits.len() == 16)?;
    u64::from_str_radix(digits, 16).ok().map(DirectoryId)
}

pub(crate) fn exists(directory: &Directory) -> bool {
    Listing::read(&*directory.disk).is_ok_and(|it| it.others.iter().any(|name| parse(name).is_some()))
}

/// A directory without an id gets `fresh`. So does one with several, since it is a mixture.
pub(crate) fn recall(directory: &Directory, fresh: DirectoryId) -> Result<DirectoryId> {
    let names = Listing::read(&*directory.disk)?.others;
    let found = Vec::from_iter(names.iter().filter_map(|name| Some((name, parse(name)?))));
    if let [(_, id)] = found[..] {
        return Ok(id);
    }
    let name = format!("{PREFIX}{:016x}", fresh.0);
    directory.disk.create(&name).doing("create", name)?;
    directory.flush_names()?;
    for (name, _) in found {
        directory.disk.remove(name).doing("remove", name)?;
        directory.flush_names()?;
    }
    Ok(fresh)
}
