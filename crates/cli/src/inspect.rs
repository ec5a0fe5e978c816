//! `holdfast inspect`: checks a stopped node's directory.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use holdfast_storage::{RealDisk, inspect};

/// Check a stopped node's directory against its checksums. Changes nothing, and fails if it finds damage
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast inspect --dir /var/lib/holdfast/node0")]
pub struct Args {
    /// The directory that was given to `holdfast node`
    #[arg(long)]
    dir: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.display();
    let report = RealDisk::open_read_only(&args.dir).and_then(inspect).with_context(|| dir.to_string())?;
    crate::print(&if args.json {
        serde_json::to_string_pretty(&report)? + "\n"
    } else {
        report.to_string()
    })?;
    ensure!(report.is_sound(), "{dir} is damaged");
    Ok(())
}
