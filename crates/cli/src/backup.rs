//! `holdfast backup` and `holdfast restore`.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use holdfast::Space;
use holdfast::backup::{self, Backup, Summary};
use holdfast_admin::{Operator, Status};
use holdfast_protocol::View;
use holdfast_protocol::orders::Step;

use crate::options::ClusterOption;
use crate::progress::meter;

const MAX_UNFLUSHED_BYTES: usize = 32 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Copy the whole space, as of one moment, into a file, while programs go on
///
/// Under heavy writes, or if a leader changes, it makes further passes over what has changed meanwhile, until one is
/// short enough to be read at a single moment. Programs are never held up.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast backup --cluster cluster.toml --out monday.backup")]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The file. It appears, or replaces an older one, only when it is whole and on the disk
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Put a backup into an empty cluster, of any number of nodes and homes
///
/// Programs cannot attach until it has ended. If it is cut short, run it again.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  holdfast restore --cluster new.toml --from monday.backup
  holdfast restore --from monday.backup --check")]
pub struct RestoreArgs {
    #[command(flatten)]
    cluster: ClusterOption,
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// Only check the file, and say how large a space it needs
    #[arg(long)]
    check: bool,
}

fn describe(Summary { data_bytes, later_passes, changed_bytes, blocks, roots, checksum }: Summary) -> String {
    let changes = match later_passes {
        0 => String::new(),
        _ => format!(" and {} of changes, in {} passes", ByteSize(changed_bytes), later_passes + 1),
    };
    format!(
        "{} of data{changes}, {blocks} blocks, {roots} roots, checksum {checksum:016x}",
        ByteSize(data_bytes)
    )
}

pub fn backup(args: BackupArgs) -> anyhow::Result<()> {
    let (space, out, began) = (Space::attach(&args.cluster.path)?, args.out.display(), Instant::now());
    ensure!(
        args.out.is_file() || !args.out.exists(),
        "{out} is not a plain file: give --out the name of one"
    );
    let folder = args.out.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let cannot_write = || format!("cannot write {out}");
    let draft = tempfile::Builder::new().prefix("unfinished-backup-").tempfile_in(folder);
    let draft = draft.with_context(cannot_write)?;
    let trickle = Trickle { file: draft.as_file(), unflushed_bytes: 0 };
    let summary = backup::take(&space, trickle, &meter("copied")).with_context(cannot_write)?;
    draft.as_file().sync_all().with_context(cannot_write)?;
    draft.persist(&args.out).with_context(cannot_write)?;
    File::open(folder)?.sync_all()?;
    crate::print(&format!("Wrote {out} in {:.1?}: {}.\n", began.elapsed(), describe(summary)))
}

/// Flushes as it goes. One flush of gigabytes at the end would stall any node that has the same disk.
struct Trickle<'a> {
    file: &'a File,
    unflushed_bytes: usize,
}

impl Write for Trickle<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unflushed_bytes >= MAX_UNFLUSHED_BYTES {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unflushed_bytes += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unflushed_bytes = 0;
        self.file.sync_data()
    }
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let (from, began) = (args.from.display(), Instant::now());
    let cannot_restore = || format!("cannot restore {from}");
    let backup = Backup::check(&args.from, &meter("checked")).with_context(cannot_restore)?;
    let summary = backup.summary();
    if args.check {
        let space = backup.space_bytes();
        return crate::print(&format!("{from} is whole: {}. It needs --space {space}.\n", describe(summary)));
    }
    let file = args.cluster.load()?;
    let restore = backup.fit(&file.layout).with_context(cannot_restore)?;
    let mut operator = Operator::new(&file)?;
    close(&mut operator, summary.checksum, file.layout.timing.fence() * 3)?;
    restore
        .write(&args.cluster.path, &meter("restored"))
        .context("the restore is not finished, and the cluster stays closed to programs. Run this again")?;
    open(&mut operator)?;
    crate::print(&format!("Restored {from} in {:.1?}: {}.\n", began.elapsed(), describe(summary)))
}

fn open(operator: &mut Operator) -> anyhow::Result<()> {
    operator.order(|view, _| Ok(view.restoring.map(|_| Step::Restore(None)).into_iter().collect()))?;
    Ok(())
}

fn why_not_empty(status: &Status) -> Option<String> {
    if !status.healthy {
        Some(format!("the cluster is not healthy, so it may not be empty:\n{status}"))
    } else if status.used_bytes > 0 {
        Some("the cluster is not empty. Restore into a new one, from `holdfast init`".into())
    } else {
        status.computes.first().map(|it| format!("a program is attached: {}. Stop it first", it.name))
    }
}

/// Closes the cluster to programs, if it is empty or holds part of this very backup.
fn close(operator: &mut Operator, checksum: u64, patience: Duration) -> anyhow::Result<()> {
    let mut was_open = false;
    operator.order(|view: &View, status| match view.restoring {
        Some(begun) if begun == checksum => Ok(Vec::new()),
        Some(begun) => Err(format!(
            "the cluster holds part of another backup, with checksum {begun:016x}. Finish restoring that one, or \
             make a new cluster"
        )),
        None => {
            was_open = true;
            why_not_empty(status).map_or(Ok(vec![Step::Restore(Some(checksum))]), Err)
        }
    })?;
    // A program may have slipped in before the order, and an earlier restore counts until it is fenced.
    let began = Instant::now();
    loop {
        let (_, status) = operator.look()?;
        if was_open && let Some(why) = why_not_empty(&status) {
            open(operator)?;
            bail!(why);
        }
        let Some(other) = status.computes.first() else { return Ok(()) };
        ensure!(began.elapsed() < patience, "another restore is running: {}", other.name);
        std::thread::sleep(LOOK_INTERVAL);
    }
}
