//! `holdfast run`: runs a program on a cluster that it brings up, here or on the machines of a Slurm job.
//!
//! One thread starts every process, and they die with it.

mod closing;
mod cluster;
mod copies;
mod disks;
mod gpus;
mod input;
mod keys;
mod launch;
mod pending;
mod record;
mod site;
mod slurm;
mod start;
mod terminal;
pub mod witness;

use std::ffi::OsString;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::cluster::Cluster;
use self::copies::{Copies, Progress};
use self::pending::Pending;
use self::record::Record;
pub use self::record::{check_saved, level_of_run};
use self::site::Site;
use crate::folder::{self, TICK};
use crate::options::parse_size;

/// `EX_TEMPFAIL`: the program was stopped early, and the next run goes on.
const STOPPED_EARLY: u8 = 75;
/// The same after `holdfast down`, which a job's script must not answer with another job.
const STOPPED_BY_DOWN: u8 = 76;
/// How often Slurm is asked for the time limit, which may change, and the cluster for its size.
const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// For the copies to stop and be fenced, and for a small backup.
const LEAST_MARGIN: Duration = Duration::from_secs(90);
/// A seventh of what a backup to a local disk has made, since shared file systems are often busy.
const BACKUP_BYTES_PER_S: u64 = 100_000_000;
/// Without a backup the next job needs these very machines, so a stall or a restart is waited out. The pause grows.
const MOST_ATTEMPTS: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const EXAMPLES: &str = "\
Examples:
  holdfast run --dir state -- ./solver
  sbatch --nodes 8 --no-kill --wrap 'holdfast run --dir state --disks /scratch -- ./solver'

Each copy gets HOLDFAST_CLUSTER (the file to attach to), HOLDFAST_RANK (from 0) and HOLDFAST_COPIES.
Exits 0 if every copy did, 75 if they were stopped early, 76 if that was by `holdfast down`, and otherwise as
the first copy that failed. It exits 1 if the space was not saved. See docs/operations/jobs.md.";

/// Run a program on a cluster of its own: on this machine, or on the machines of a Slurm job
///
/// It goes on with the space as the last run in DIR left it. When the program ends, or shortly before the job's time
/// limit, it saves the space in DIR, so that the next job may have other machines.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that carries the space from one run to the next. Every machine must see it
    #[arg(long)]
    dir: PathBuf,
    // Off by default, since many sites empty their local disks after each job, and a job that is killed would then lose its
    // commits. It makes each commit wait for local flushes instead of the file server's. Turn it on wherever the machines have
    // disks. The gain depends on the server, and was not measured. See journal/decisions/jobs.md.
    /// A folder on each machine's own disk for the nodes' data, which makes commits quicker [default: inside DIR]
    #[arg(long, value_name = "FOLDER")]
    disks: Option<PathBuf>,
    /// How many copies of the program to run [default: the job's --ntasks, or one on each machine]
    #[arg(long, value_name = "N")]
    copies: Option<NonZeroU16>,
    /// How often each copy is started again, if it is killed or loses its machine. With 0, and outside a job, copy 0 has the
    /// terminal itself, as an interactive program needs
    #[arg(long, value_name = "N", default_value_t = 3)]
    restarts: u32,
    /// Stop the program this long before the time limit [default: 90, and 10 for each GB of data; at most half the job]
    #[arg(long, value_name = "SECONDS")]
    margin: Option<u32>,
    /// Start from this backup, and not from where the last run ended. What that run left is kept
    #[arg(long, value_name = "PATH")]
    from: Option<PathBuf>,
    // Off by default. It ends a refusal, so it has no figure. It is off because commits are lost if a remaining disk is an old
    // copy. Give it once the missing machine is gone for good. See journal/decisions/jobs.md.
    /// If the last run made no backup and some of its disks are missing, go on from the others, as `holdfast give-up`
    /// does. Also go on in a folder that was copied or moved before it was saved. With --from, take a salvaged backup
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    shape: Shape,
    /// The program and its arguments
    #[arg(last = true, required = true, value_name = "PROGRAM", help_heading = None)]
    program: Vec<OsString>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The cluster (a change takes effect once the last run has made its backup)")]
struct Shape {
    /// The size of the space [default: as in the last run, or 8GiB]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    space: Option<u64>,
    /// Copies of each home. 3 survive one failure, 5 survive two [default: as in the last run, or 3]
    #[arg(long)]
    replicas: Option<NonZeroU32>,
    /// Nodes on each machine [default: by --space, from 1 to 8]
    #[arg(long, value_name = "N")]
    nodes_per_machine: Option<NonZeroU16>,
    /// The first node's port on each machine; the others follow in steps of 4 [default: chosen for the job]
    #[arg(long)]
    port: Option<NonZeroU16>,
    // Off by default, for the reasons given at `init`'s. With it, a job goes on from a majority of the last one's disks with no
    // --accept-loss. Turn it on where nobody restores snapshots of --disks. See journal/decisions/trusted-disks.md.
    /// Promise that no node's disk is ever put back or cloned. See `holdfast trust-disks --help`
    #[arg(long)]
    trust_disks: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    let stop = holdfast_cli::signals::stop_flag(&[SIGINT, SIGTERM, SIGHUP])?;
    let site = Site::find()?;
    let program = args.program.clone();
    let mut copies = Copies::new(&site, &program, args.copies, args.restarts)?;
    folder::make(&args.dir)?;
    args.dir = fs::canonicalize(&args.dir)?;
    args.disks = args.disks.map(std::path::absolute).transpose()?;
    let is_down = folder::hold(&args.dir, &stop)?;
    let code_of_stop = || if is_down.load(Ordering::SeqCst) { STOPPED_BY_DOWN } else { STOPPED_EARLY };

    let (mut cluster, mut record) = match bring_up(&mut args, &site, &stop) {
        Err(error) if stop.load(Ordering::SeqCst) => {
            tracing::info!("{error:#}");
            check_saved(&args.dir)?;
            exit(code_of_stop())
        }
        started => started?,
    };
    retry(&site, "opening the cluster", || cluster.open())?;
    let outcome = supervise(&args, &site, &mut cluster, &mut copies, &stop);
    copies.stop(&mut cluster);
    save(&site, cluster, &mut record).context(
        "the space was not saved. The nodes' disks have every commit, so the next run needs these machines",
    )?;
    exit(outcome?.unwrap_or_else(code_of_stop))
}

/// Sees to it that a `--from` outlasts a start that is stopped or killed, and not one that fails.
fn bring_up<'a>(args: &mut Args, site: &'a Site, stop: &AtomicBool) -> anyhow::Result<(Cluster<'a>, Record)> {
    let inherited = pending::load(&args.dir)?;
    let is_own = args.from.is_some();
    if let Some(backup) = &args.from {
        pending::store(&args.dir, Some(&Pending::new(&args.dir, backup)?))?;
    } else if let Some(inherited) = &inherited {
        args.from = inherited.backup_if_due(&args.dir)?;
    }
    match start::bring_up(args, site, stop) {
        Ok((cluster, record)) => pending::store(&cluster.dir_handle.own_path(), None).map(|()| (cluster, record)),
        Err(error) if args.from.is_none() => Err(error),
        Err(error) if stop.load(Ordering::SeqCst) => {
            let path = pending::path_in(&args.dir);
            tracing::info!("the next run starts from the same backup, unless you delete {}", path.display());
            Err(error)
        }
        Err(error) if is_own => pending::store(&args.dir, inherited.as_ref()).and(Err(error)),
        Err(error) => Err(error.context(format!(
            "cannot take the place of a run that was stopped while it started from a backup. To go on without that, delete {}",
            pending::path_in(&args.dir).display()
        ))),
    }
}

fn exit(code: u8) -> ! {
    holdfast_transport::log::flush();
    std::process::exit(code.into())
}

/// Returns the copies' exit status, or None if they have to be stopped and none has failed.
fn supervise(
    args: &Args,
    site: &Site,
    cluster: &mut Cluster,
    copies: &mut Copies,
    stop: &AtomicBool,
) -> anyhow::Result<Option<u8>> {
    let mut look_at = Instant::now();
    let mut stop_at = None;
    while !stop.load(Ordering::Relaxed) {
        if Instant::now() >= look_at {
            site.refresh();
            stop_at = time_to_stop(args, site, cluster);
            look_at = Instant::now() + LOOK_INTERVAL;
        }
        if stop_at.is_some_and(|it| SystemTime::now() >= it) {
            tracing::info!("the job's time limit is near");
            break;
        }
        cluster.tend();
        ensure!(!site.machines().is_empty(), "the job has ended");
        if copies.tend(cluster)? && site.refresh() {
            // Whatever has ended a copy may be meant to stop the run: a preemption moves the limit, and a signal may reach us all.
            let silent = cluster.silent_machines();
            stop_at = time_to_stop(args, site, cluster);
            if stop.load(Ordering::Relaxed) {
                break;
            }
            match copies.judge(&silent, stop_at.is_some_and(|it| SystemTime::now() >= it)) {
                Progress::Working => {}
                Progress::Done(code) => return Ok(Some(code)),
                Progress::Stopped => break,
            }
        }
        thread::sleep(TICK);
    }
    tracing::info!("stopping the program");
    Ok(copies.failure())
}

fn time_to_stop(args: &Args, site: &Site, cluster: &mut Cluster) -> Option<SystemTime> {
    let term = site.term()?;
    let margin = match args.margin {
        Some(seconds) => Duration::from_secs(seconds.into()),
        None => {
            let needed = LEAST_MARGIN + Duration::from_secs(cluster.used_bytes() / BACKUP_BYTES_PER_S);
            needed.min(term.end.duration_since(term.start).ok()? / 2)
        }
    };
    Some(term.end - margin)
}

fn save(site: &Site, mut cluster: Cluster, record: &mut Record) -> anyhow::Result<()> {
    // A folder asks more of the site than a file does, and a file takes longer. So after a failure the other kind is tried.
    let mut may_be_folder = true;
    let saved = retry(site, "the backup", || {
        cluster.tend();
        let name = cluster.dir.clone();
        record.follow(&name);
        let saved = cluster.back_up(&record.prepare_draft()?, may_be_folder);
        let is_renamed = cluster.dir_handle.path().as_ref() != Some(&name);
        if saved.is_err() && !is_renamed {
            may_be_folder = !may_be_folder;
            cluster.await_workers();
        }
        let saved = saved?;
        // The backup goes by the name, and a copy that has taken that has a part of the draft.
        ensure!(!is_renamed, "{} was renamed", name.display());
        Ok(saved)
    })?;
    let path = record.take_backup(&cluster.dir_handle, saved)?;
    tracing::info!("saved the space in {}", path.display());
    Ok(())
}

fn retry<T>(site: &Site, what: &str, mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut attempts = 0;
    loop {
        site.refresh();
        ensure!(!site.machines().is_empty(), "the job has ended");
        attempts += 1;
        match attempt() {
            Err(error) if attempts < MOST_ATTEMPTS => tracing::warn!("trying {what} again: {error:#}"),
            outcome => return outcome,
        }
        thread::sleep(RETRY_PAUSE * attempts);
    }
}
