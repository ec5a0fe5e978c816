//! How far the log is known to have been flushed, kept outside the log.
//!
//! A damaged end can look like a torn one, and a vanished file like one that never was. Mostly the rest of the log still shows which
//! groups may have lost something. It does not if the loss is a group's first base, or a whole new log. So those raise the **floor**
//! before they are reported as flushed, and so does each start, which vouches for what it has read.
//! A log that seems to end below its floor is damaged, whatever its bytes say.
//!
//! The floor is the *name* of an empty file, so no damaged block and no torn write can change it, and it needs no room.

use std::io::ErrorKind;

use crate::catalogue::Spot;
use crate::error::{Doing, Result, unless_full};
use crate::names::{Directory, Listing};

/// Where the first log begins.
pub(crate) const START: Spot = Spot { segment: 1, offset: 0 };

fn file_name(floor: Spot) -> String {
    format!("floor-{}-{}", floor.segment, floor.offset)
}

fn parse(name: &str) -> Option<Spot> {
    let (segment, offset) = name.strip_prefix("floor-")?.split_once('-')?;
    Some(Spot { segment: segment.parse().ok()?, offset: offset.parse().ok()? })
}

pub(crate) fn found_in(listing: &Listing) -> Spot {
    listing.others.iter().filter_map(|name| parse(name)).fold(START, Spot::max)
}

/// All before `to` must be flushed, and the caller flushes the names.
/// The floor stays where it is on a file system that has no room even for a name.
pub(crate) fn raise(directory: &Directory, floor: &mut Spot, to: Spot) -> Result<()> {
    if to <= *floor {
        return Ok(());
    }
    let name = file_name(to);
    let named = match directory.disk.rename(&file_name(*floor), &name) {
        Err(error) if error.kind() == ErrorKind::NotFound => directory.disk.create(&name).map(drop),
        renamed => renamed,
    };
    if unless_full(named.doing("create", name))?.is_some() {
        *floor = to;
    }
    Ok(())
}
