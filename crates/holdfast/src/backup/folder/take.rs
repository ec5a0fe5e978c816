//! The command's side of a backup: its passes.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Instant, SystemTime};

use holdfast_client::Moment;
use holdfast_wire::time::Time;

use super::access;
use super::crew::{Crew, Nodes, Roster};
use super::jobs::{Job, Outcome, Pass, Task};
use super::leftovers::{self, Draft};
use super::part::{self, MOST_PARTS, Shelf, naming};
use super::point::{self, Lineage, Manifest, Point};
use super::worker::take_moment;
use crate::Space;
use crate::backup::limiter::Limiter;
use crate::backup::{BackupError, Progress};

const MOST_FRESH_STARTS: u32 = 30;

/// What a backup has done.
pub struct Taken {
    /// What it has made.
    pub point: Point,
    /// The point that it only adds to. None if it has copied everything.
    pub base: Option<u32>,
    /// The size of its own parts.
    pub added_bytes: u64,
    /// One, unless the homes could not keep the old versions that it needed.
    pub passes: u32,
    /// Whether it had to slow programs down.
    pub has_limited_writes: bool,
}

/// Adds a point to the folder, which is made if it is missing. The point holds every commit that returned before the call.
///
/// The first progress is that of checking the parts that it adds to. The second is that of copying, and starts again with each pass.
pub fn take(
    space: &Space,
    nodes: &mut dyn Nodes,
    folder: &Path,
    [checked, copied]: [Progress<'_>; 2],
) -> Result<Taken, BackupError> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(naming(folder))?;
    let (as_given, folder) = (folder, folder.canonicalize()?);
    let shelf = Shelf { point: point::next_number(&folder)?, id: crate::chance::unshared() };
    let last = match (shelf.point > 1).then(|| Point::open(&folder, Some(shelf.point - 1))).transpose() {
        Err(BackupError::DamagedPart(path, why)) => {
            nodes.warn(&format!("Copying everything, since {} {why}.", path.display()));
            None
        }
        last => last?,
    };
    leftovers::delete_dead_rivals(&folder, shelf)?;
    let fill_shelf = || {
        // Workers make no folders. So one that sees something else at this path says so.
        access::create_shelf(&folder, shelf)?;
        let draft = leftovers::begin_draft(&folder, shelf)?;
        let mut crew = Crew::new(nodes, &folder, as_given);
        let base = choose_base(space, &mut crew, last, checked)?;
        make_passes(space, crew, (&folder, shelf, draft), base, copied)
    };
    let taken = fill_shelf().map_err(|error| abandon(&folder, shelf, error));
    let taken = taken?;
    File::open(&folder)?.sync_all()?;
    // The folder may be new. Its parent may not be ours to read.
    _ = File::open(folder.join("..")).and_then(|parent| parent.sync_all());
    _ = leftovers::delete_strays(&folder, shelf, part::PREFIX, taken.point.parts());
    _ = leftovers::delete_all_rivals(&folder, shelf);
    Ok(taken)
}

/// Deletes what a failed backup has written, and returns why it failed.
fn abandon(folder: &Path, shelf: Shelf, error: BackupError) -> BackupError {
    let is_taken = Point::numbers(folder).map(|numbers| numbers.contains(&shelf.point));
    // On a network file system, the point may be ours in spite of an error.
    let is_a_rivals =
        || Point::open(folder, Some(shelf.point)).is_ok_and(|it| it.parts().all(|it| it.shelf != shelf));
    let error = match is_taken {
        Ok(false) => error,
        Ok(true) if is_a_rivals() => BackupError::Folder(format!(
            "another backup has made point {} meanwhile. Run this again",
            shelf.point
        )),
        _ => return error,
    };
    _ = fs::remove_dir_all(shelf.path(folder));
    error
}

/// The last point, if another may be added to it and all its parts are whole.
fn choose_base(
    space: &Space,
    crew: &mut Crew,
    last: Option<Point>,
    progress: Progress<'_>,
) -> Result<Option<Point>, BackupError> {
    let is_short = |point: &Point| point.manifest.stripes.iter().all(|parts| parts.len() < MOST_PARTS);
    let Some(last) = last.filter(is_short) else { return Ok(None) };
    // The first pass decides. This only spares the reading.
    let Roster { ordered_at, incumbents, .. } = crew.muster_groups(space.0.layout.homes)?;
    if ordered_at != last.manifest.lineage.ordered_at || !incumbents.continues(&last.manifest.incumbents) {
        return Ok(None);
    }
    let Err(error) = crew.run(last.jobs(Task::Check), progress) else { return Ok(Some(last)) };
    crew.start_over(&format!(
        "Copying everything, since point {} cannot be restored: {error}",
        last.number()
    ));
    Ok(None)
}

fn make_passes(
    space: &Space,
    mut crew: Crew,
    (folder, shelf, draft): (&Path, Shelf, Draft),
    last: Option<Point>,
    progress: Progress<'_>,
) -> Result<Taken, BackupError> {
    let layout = &space.0.layout;
    let mut base = last.as_ref().map(Point::number);
    let mut copy = last.map(|it| it.manifest);
    let (mut limiter, mut fresh_starts) = (Limiter::default(), 0);
    let mut before = crew.muster_groups(layout.homes)?;
    for passes in 1.. {
        let (taken_at, began) = (SystemTime::now(), Instant::now());
        // While it is open, the homes keep what they can of that moment.
        let (_reader, Moment { stamp, timeline, .. }) = take_moment(space)?;
        let lineage = Lineage { cluster_hash: space.cluster_hash(), timeline, ordered_at: before.ordered_at };
        let earlier = copy.take().filter(|it| {
            it.lineage == lineage && it.stamp < stamp && before.incumbents.continues(&it.incumbents)
        });
        base = base.filter(|_| earlier.is_some());
        let (since, mut stripes) = earlier
            .map_or((Time::ZERO, vec![Vec::new(); layout.homes as usize]), |it| (it.stamp, it.stripes));
        leftovers::delete_strays(folder, shelf, part::PREFIX, stripes.iter().flatten())?;
        let task = Task::Copy(Pass { shelf, timeline, since, stamp });
        let jobs = (0..).zip(&stripes).map(|(stripe, parts)| Job { stripe, parts: parts.clone(), task });
        let outcomes = crew.run(jobs, progress)?;
        let took = began.elapsed();

        // The pass may have waited for a home, which may have come back without commits that it or the earlier copy has.
        let after = crew.muster_groups(layout.homes)?;
        let mut is_valid = after.incumbents.continues(&before.incumbents)
            && (since == Time::ZERO || after.ordered_at == before.ordered_at);
        let (mut is_exact, mut pass_bytes) = (true, 0);
        for (parts, outcome) in stripes.iter_mut().zip(outcomes) {
            let Outcome::Copied { part, is_exact: is_part_exact } = outcome else {
                is_valid = false;
                continue;
            };
            is_exact &= is_part_exact;
            pass_bytes += part.map_or(0, |it| it.len_bytes);
            parts.extend(part);
        }
        let manifest = Manifest {
            lineage,
            stamp,
            taken_at,
            founded_bytes: layout.space_bytes,
            space_bytes: space.len_bytes(),
            stripes,
            incumbents: after.incumbents.clone(),
        };
        if is_valid && is_exact {
            let has_limited_writes = crew.write_bytes_per_s.is_some();
            drop(crew);
            let point = Point::publish(folder, shelf, draft, manifest)?;
            let added_bytes = point.parts().filter(|it| it.shelf == shelf).map(|it| it.len_bytes).sum();
            return Ok(Taken { point, base, added_bytes, passes, has_limited_writes });
        }
        copy = Some(manifest).filter(|_| is_valid);
        before = after;
        if is_valid {
            crew.write_bytes_per_s = limiter.after_pass(pass_bytes / u64::from(layout.homes), took)?;
            continue;
        }
        // The programs are not to blame for this one.
        (limiter, crew.write_bytes_per_s) = (Limiter::default(), None);
        fresh_starts += 1;
        if fresh_starts == MOST_FRESH_STARTS {
            return Err(BackupError::Folder(format!(
                "an order, or a restart of most nodes of some group, has undone each of {fresh_starts} attempts. See `holdfast status`"
            )));
        }
    }
    unreachable!("the passes are not counted out")
}
