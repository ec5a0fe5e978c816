//! `holdfast down`: stops what `holdfast up` or `holdfast run` started.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::fs::{FlockOperation, flock};

use crate::folder::{TICK, has_borrowed_lock, lock_path};
use crate::options::LOCAL_FOLDER;

const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// Stop the cluster that `holdfast up` or `holdfast run` started. Its data stays
///
/// It fails if the folder's last `holdfast run` has not saved the space.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast down --dir /tmp/hf && rm -r /tmp/hf")]
pub struct Args {
    /// The folder that was given to `holdfast up` or `holdfast run`
    #[arg(long, default_value = LOCAL_FOLDER)]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.display();
    let path = lock_path(&args.dir);
    let held = |file: &File| flock(file, FlockOperation::NonBlockingLockShared).is_err();
    let Some(file) = File::open(&path).ok().filter(|it| !has_borrowed_lock(&args.dir) && held(it)) else {
        crate::print(&format!("No cluster is up in {dir}.\n"))?;
        return crate::run::check_saved(&args.dir);
    };
    // No signal is sent. If `up` runs in a container, the number in the file is another process's here.
    let deadline = Instant::now() + STOP_TIMEOUT;
    while held(&file) {
        ensure!(
            Instant::now() < deadline,
            "the cluster in {dir} has not stopped yet. It will once `holdfast run` has made its backup, or `holdfast up` \
             has read the nodes' files for their digests. If either is suspended, resume it"
        );
        // Each time, since one that is just starting has yet to write its number.
        File::create(&path).context("cannot stop the cluster; run this as the user who started it")?;
        std::thread::sleep(TICK);
    }
    crate::print(&format!("Stopped the cluster in {dir}.\n"))?;
    crate::run::check_saved(&args.dir)
}
