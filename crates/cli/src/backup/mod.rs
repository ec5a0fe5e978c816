//! `holdfast backup` and `holdfast restore`.

mod brake;
pub mod folder;

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, bail, ensure};
use bytesize::ByteSize;
use holdfast::backup::{self, Backup, BackupError, Summary, Trickle, Turn};
use holdfast_admin::{Answer, Operator, Status, Survey, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{NodeId, View};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use crate::destination;
use crate::options::ClusterOption;
use crate::progress::{READY_TIMEOUT, meter};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A program that has just ended may be in the view for this long.
const LEAVING_TIME: Duration = Duration::from_millis(4_250);
/// The workers of a restore that was killed wait 10 s for it.
const WORKERS_LEAVING_TIME: Duration = Duration::from_secs(20);
/// Another backup holds its lock only for a rename.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The last attempt begins before this, and ends within a minute.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(50);
const LOOK_PATIENCE: Duration = Duration::from_secs(3);
const MOST_FRESH_STARTS: u32 = 12;
const NOT_EMPTY: &str = "the cluster is not empty. Restore into a new one, from `holdfast init`";
const SALVAGED: &str =
    "SALVAGED: it may lack commits, hold parts of sections, and hold tries that had failed";
const UNFINISHED: &str = "this restore did not finish (run it again if `holdfast status` says RESTORING)";

/// Copy the whole space, as of one moment, into a file or a folder, while programs go on
///
/// Under heavy writes, or if a restarted replica comes to lead, it makes further passes over what has changed meanwhile,
/// until one is short enough to be read at a single moment. If programs are faster, it slows their writes down until it has
/// ended. Only the operator's file may do that: with any other it gives up.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  holdfast backup --cluster cluster.toml --out monday.backup
  holdfast backup --cluster cluster.toml --to /shared/backups")]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The file. It appears, or replaces an older backup, only when it is whole and on the disk. No other file is replaced
    #[arg(long, value_name = "FILE", required_unless_present = "to")]
    out: Option<PathBuf>,
    /// A folder that the nodes share, for large spaces. They write side by side. Each backup adds a point to it, with only what
    /// has changed since the last. It takes the operator's file
    #[arg(long, value_name = "FOLDER", conflicts_with = "out")]
    to: Option<PathBuf>,
}

/// Put a backup into an empty cluster, of any number of nodes and homes
///
/// Programs cannot attach until it has ended. If it is cut short, run it again.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  holdfast restore --cluster new.toml --from monday.backup
  holdfast restore --cluster new.toml --from /shared/backups --point 3
  holdfast restore --from monday.backup --check
  holdfast restore --cluster new.toml --from salvaged.backup --accept-loss")]
pub struct RestoreArgs {
    #[command(flatten)]
    cluster: ClusterOption,
    /// A backup's file, or a folder of backups that the nodes share
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    /// Which of the folder's backups [default: the latest]
    #[arg(long, value_name = "NUMBER")]
    point: Option<u32>,
    /// Only check the backup, and say how large a space it needs
    #[arg(long)]
    check: bool,
    // Off by default. It admits a salvaged backup; there is no gain to measure. It is off because such a backup may hold
    // half a section. Give it when there is no better backup, and check the data afterwards. See
    // journal/bugs/forced-half-section.md.
    /// Take a backup that was salvaged with `holdfast force`, knowing that committed sections may be lost, in whole or in part
    #[arg(long)]
    accept_loss: bool,
}

fn describe(summary: Summary) -> String {
    let Summary { data_bytes, later_passes, changed_bytes, blocks, roots, checksum, is_salvaged, .. } =
        summary;
    let mark = if is_salvaged { format!(". It is {SALVAGED}") } else { String::new() };
    let changes = match later_passes {
        0 => String::new(),
        _ => format!(" and {} of changes, in {} passes", ByteSize(changed_bytes), later_passes + 1),
    };
    format!(
        "{} of data{changes}, {blocks} blocks, {roots} roots, checksum {checksum:016x}{mark}",
        ByteSize(data_bytes)
    )
}

pub fn backup(args: BackupArgs) -> anyhow::Result<()> {
    match (&args.out, &args.to) {
        (Some(file), _) => write_file(&args.cluster, file),
        (None, to) => folder::backup(&args.cluster, to.as_ref().expect("one of the two is required")),
    }
}

fn write_file(cluster: &ClusterOption, file: &Path) -> anyhow::Result<()> {
    let out = file.display();
    let path = destination::resolve(file)?;
    let replaced = version_of(&path);
    if replaced.is_some() {
        let is_ours = backup::may_replace(&path).with_context(|| format!("cannot read {out}"))?;
        ensure!(is_ours, "{out} exists and is not a backup, so it is left alone. Give --out another name");
        // The older backup may be the better one.
        ensure!(
            !cluster.load()?.salvage,
            "{out} exists, and a salvage replaces no file. Give --out another name"
        );
    }
    let space = attach(cluster)?;
    let began = Instant::now();
    let folder = destination::folder_of(&path);
    let cannot_write = || format!("cannot write {out}");
    // The system's temporary folder may be small, or in memory.
    _ = tempfile::env::override_temp_dir(folder);
    let (draft, summary) = copy_one_past(&space, &cluster.load()?, folder).with_context(cannot_write)?;
    draft.as_file().sync_all().with_context(cannot_write)?;
    publish(draft, &path, folder, replaced).with_context(cannot_write)?;
    crate::print(&format!("Wrote {out} in {:.1?}: {}.\n", began.elapsed(), describe(summary)))
}

/// Begins again if a group may have gone back meanwhile, since the copy could then have lines of both pasts.
fn copy_one_past(
    space: &holdfast::Space,
    file: &ClusterFile,
    folder: &Path,
) -> anyhow::Result<(NamedTempFile, Summary)> {
    // A salvage is no single past anyway.
    if file.salvage {
        return copy(space, file, folder);
    }
    // A group that this machine can never see does not stop the backup.
    let mut before = look(file, |it| it.first_unknown(file.layout.homes).is_none())?;
    for _ in 0..MOST_FRESH_STARTS {
        let copied = copy(space, file, folder)?;
        let after = look(file, |it| it.first_break(&before).is_none())?;
        let Some(group) = after.first_break(&before) else { return Ok(copied) };
        holdfast_cli::say!(
            "Beginning again, since most nodes of {group} have restarted meanwhile, or were out of reach."
        );
        before = after;
    }
    bail!(
        "most nodes of some group have restarted during each of {MOST_FRESH_STARTS} attempts. See `holdfast status`"
    )
}

/// The first look that `is_good`, or the last after a stall would have ended.
fn look(file: &ClusterFile, is_good: impl Fn(&Incumbents) -> bool) -> anyhow::Result<Incumbents> {
    let (mut surveyor, began) = (Surveyor::new(file)?, Instant::now());
    loop {
        let incumbents = Incumbents::of(surveyor.survey().statuses());
        if is_good(&incumbents) || began.elapsed() > LOOK_PATIENCE {
            return Ok(incumbents);
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
}

fn copy(
    space: &holdfast::Space,
    file: &ClusterFile,
    folder: &Path,
) -> anyhow::Result<(NamedTempFile, Summary)> {
    let draft = tempfile::Builder::new().prefix("unfinished-backup-").tempfile_in(folder)?;
    let trickle = Trickle::new(draft.as_file());
    let show = meter("copied");
    let take = |brake: Option<&brake::Brake>| {
        let Some(brake) = brake else { return backup::take(space, trickle, &show) };
        let progress = |done, all| {
            brake.note_progress();
            show(done, all);
        };
        backup::take_limiting(space, trickle, &progress, Some(&|rate| brake.limit(rate)))
    };
    let summary = brake::with_brake(file, take)?;
    Ok((draft, summary))
}

/// Like any later step, this outlasts a stall. It gives up early only if the nodes say why it cannot succeed.
fn attach(cluster: &ClusterOption) -> anyhow::Result<holdfast::Space> {
    let began = Instant::now();
    let may_be_a_stall = || -> anyhow::Result<bool> {
        let file = cluster.load()?;
        let survey = Surveyor::new(&file)?.survey();
        let status = Status::new(&file.layout, &survey);
        let is_silent = |node: &NodeId| matches!(survey.answers[*node as usize], Answer::Silent);
        Ok(!status.restoring && (status.root.leader.is_some() || status.root.replicas.iter().any(is_silent)))
    };
    loop {
        match backup::attach(&cluster.path) {
            Err(holdfast::Error::Unavailable(why))
                if began.elapsed() < ATTACH_TIMEOUT && may_be_a_stall().unwrap_or(false) =>
            {
                holdfast_cli::say!("Trying again: {why}");
            }
            attached => return Ok(attached?),
        }
    }
}

/// Tells one file under this name from another. The inode's number alone may be used again.
fn version_of(path: &Path) -> Option<(u64, i64, i64)> {
    path.symlink_metadata().ok().map(|file| (file.ino(), file.mtime(), file.mtime_nsec()))
}

/// Replaces only the file that was there when the backup began. One that has appeared since may hold later commits.
fn publish(
    draft: NamedTempFile,
    out: &Path,
    folder: &Path,
    replaced: Option<(u64, i64, i64)>,
) -> anyhow::Result<()> {
    let outcome = match version_of(out) {
        None => draft.persist_noclobber(out).map_err(|refused| refused.file),
        Some(_) => match lock_for_replacing(out) {
            Some(_lock) if version_of(out) == replaced => Ok(draft.persist(out)?),
            _ => Err(draft),
        },
    };
    let kept = outcome.err().map(NamedTempFile::keep).transpose()?;
    File::open(folder)?.sync_all()?;
    let Some((_, kept)) = kept else { return Ok(()) };
    bail!(
        "another file was put there while this backup ran, and may be a later one, or another process has it locked. \
         This one is whole, in {}",
        kept.display()
    )
}

/// Makes two backups that would replace one file take turns. The folder will not do for that: a node, or the job's own
/// `flock`, may hold its lock for good.
fn lock_for_replacing(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    let began = Instant::now();
    // Some network file systems have no such locks, and a backup is better made unlocked than not at all.
    while flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK) {
        if began.elapsed() >= LOCK_TIMEOUT {
            return None;
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    Some(file)
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    if args.from.is_dir() {
        return folder::restore(&args);
    }
    let from = args.from.display();
    ensure!(
        args.point.is_none(),
        "{from} is not a folder of backups, so it has no points. Leave --point out"
    );
    let began = Instant::now();
    let cannot_restore = || format!("cannot restore {from}");
    let backup = Backup::check(&args.from, &meter("checked")).with_context(cannot_restore)?;
    let summary = backup.summary();
    if args.check {
        let space = backup.space_bytes();
        return crate::print(&format!("{from} is whole: {}. It needs --space {space}.\n", describe(summary)));
    }
    ensure!(
        args.accept_loss || !summary.is_salvaged,
        "nothing was changed. {from} is {SALVAGED}. To restore it and bear that loss, add --accept-loss"
    );
    let file = load_target(&args.cluster)?;
    let mut operator = Operator::new(&file)?;
    let mut space_bytes = file.layout.space_bytes;
    if backup.space_bytes() > space_bytes {
        // It may have grown.
        space_bytes = operator.look().map_or(space_bytes, |(_, status)| status.space_bytes);
    }
    let restore = backup.fit_grown(&file.layout, space_bytes).with_context(cannot_restore)?;
    let turn =
        take_turn(&mut operator, &args.cluster.path, summary.checksum, file.layout.timing.fence() * 3)?;
    close(&mut operator, &turn, summary.checksum)?;
    restore.write(&turn, &meter("restored")).context(UNFINISHED)?;
    open(&mut operator, &turn).context(UNFINISHED)?;
    crate::print(&format!("Restored {from} in {:.1?}: {}.\n", began.elapsed(), describe(summary)))
}

fn load_target(cluster: &ClusterOption) -> anyhow::Result<ClusterFile> {
    let file = cluster.load()?;
    ensure!(!file.salvage, "that file is a salvage's. Restore into a new cluster, from `holdfast init`");
    Ok(file)
}

/// Whether the cluster holds part of this backup. It is an error if it holds part of another.
fn has_begun(view: &View, checksum: u64) -> Result<bool, String> {
    match view.restoring {
        Some(begun) if begun != checksum => Err(format!(
            "the cluster holds part of another backup, with checksum {begun:016x}. Finish restoring that one, or make \
             a new cluster"
        )),
        begun => Ok(begun.is_some()),
    }
}

/// Returns a view once the cluster is healthy and empty, or holds part of this backup.
fn await_readiness(operator: &mut Operator, checksum: u64) -> anyhow::Result<View> {
    let mut waited = Duration::ZERO;
    loop {
        let began = Instant::now();
        let (Survey { view, .. }, status) = operator.look()?;
        if has_begun(&view, checksum).map_err(Error::msg)? {
            return Ok(view);
        }
        ensure!(status.used_bytes == 0, NOT_EMPTY);
        if status.healthy {
            return Ok(view);
        }
        // The last look's own time does not count: if this process stood still in it, all nodes seem silent.
        ensure!(waited < READY_TIMEOUT, "the cluster is not healthy, so it may not be empty:\n{status}");
        if waited.is_zero() {
            holdfast_cli::say!("Waiting up to {READY_TIMEOUT:?} for the cluster to be healthy.");
        }
        std::thread::sleep(LOOK_INTERVAL);
        waited += began.elapsed();
    }
}

/// Waits until an earlier restore has been fenced. It also refuses a cluster that is plainly in use without disturbing it.
/// Nothing rests on that, since it is all checked again once the turn is taken.
fn take_turn(
    operator: &mut Operator,
    cluster_file: &Path,
    checksum: u64,
    timeout: Duration,
) -> anyhow::Result<Turn> {
    let began = Instant::now();
    let mut is_waiting = false;
    loop {
        let view = await_readiness(operator, checksum)?;
        match view.computes.first_key_value() {
            Some((&epoch, other)) if view.is_restorer(epoch) => {
                ensure!(began.elapsed() < timeout, "another restore is running: {}", other.name);
                if !is_waiting {
                    holdfast_cli::say!("Waiting for another restore to end: {}", other.name);
                    is_waiting = true;
                }
            }
            Some((_, worker)) if view.restoring.is_some() => {
                ensure!(
                    began.elapsed() < timeout + WORKERS_LEAVING_TIME,
                    "a worker of another restore is running: {}",
                    worker.name
                );
            }
            Some((_, other)) => {
                ensure!(
                    began.elapsed() < LEAVING_TIME,
                    "a program is attached: {}. Stop it first",
                    other.name
                );
            }
            None => match Turn::take(cluster_file, view.restorer) {
                // The view was old. A newer one will tell who was first.
                Err(BackupError::LostTurn) if began.elapsed() < timeout => {}
                taken => return Ok(taken?),
            },
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
}

/// Closes the cluster to programs, if it is empty or holds part of this very backup.
fn close(operator: &mut Operator, turn: &Turn, backup: u64) -> anyhow::Result<()> {
    let restorer = turn.epoch();
    // Nobody else can close or open it during the turn, but an older view says nothing.
    let view = operator.await_view(|view| view.next_epoch > restorer)?;
    ensure!(view.is_restorer(restorer), BackupError::LostTurn);
    if has_begun(&view, backup).map_err(Error::msg)? {
        return Ok(());
    }
    ensure!(turn.finds_space_empty()?, NOT_EMPTY);
    announce_step("Closing the cluster to programs.");
    operator.order_at_once(|view, _| match view.restoring {
        _ if !view.is_restorer(restorer) => Err(BackupError::LostTurn.to_string()),
        None => Ok(vec![Step::BeginRestore { restorer, backup }]),
        Some(_) => Ok(Vec::new()),
    })?;
    Ok(())
}

fn open(operator: &mut Operator, turn: &Turn) -> anyhow::Result<()> {
    let restorer = turn.epoch();
    announce_step("Opening the cluster to programs.");
    operator.order_at_once(|view, _| match view.restoring {
        None => Ok(Vec::new()),
        Some(_) if view.is_restorer(restorer) => Ok(vec![Step::EndRestore { restorer }]),
        Some(_) => Err(BackupError::LostTurn.to_string()),
    })?;
    Ok(())
}

/// The line is out before the step is taken, so a restore that is killed has said how far it may have got.
fn announce_step(line: &str) {
    holdfast_cli::say!("{line}");
    holdfast_transport::log::flush();
}
