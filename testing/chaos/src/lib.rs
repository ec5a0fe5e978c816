//! `holdfast chaos`: puts real processes under load and faults, and checks their record against each promise.
//!
//! - `record`: a compute node that runs the checker's load through the public library, and writes down what it saw
//! - `lab`: a cluster with each process in a network namespace of its own, and the means to hurt it
//! - `scenario`: the faults, one function each
//! - `run`: a whole run: set up, go through the faults, read everything, judge
//! - `verdict`: hands the files to `holdfast-checker`
//!
//! Recording and judging are also commands of their own, for clusters on real machines.

#![deny(missing_docs)]

mod clock;
mod history_file;
mod lab;
mod record;
mod run;
mod sandbox;
mod scenario;
mod verdict;

/// The arguments of `holdfast chaos`: a whole run, or one of its parts alone.
#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    run: run::Args,
}

#[derive(clap::Subcommand, Debug)]
enum Part {
    /// Put load on a running cluster, and record what each try saw
    ///
    /// Run one on each machine, and bring about faults as you like. When all have stopped, run each again with
    /// `--seconds 0`: it asks what became of the tries that earlier ones left open, reads all the data, and checks real-time
    /// order without load.
    Record(record::Args),
    /// Check records against the promises
    Check(verdict::Args),
    /// Print records as JSON, one event a line, with times in microseconds
    Show {
        #[arg(required = true, value_name = "FILE_OR_DIR")]
        paths: Vec<std::path::PathBuf>,
    },
}

/// Fails if a promise was broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    match args.part {
        Some(Part::Record(args)) => record::main(&args),
        Some(Part::Check(args)) => verdict::main(&args),
        Some(Part::Show { paths }) => verdict::show(&paths),
        None => match &args.run.sandboxed_in {
            Some(dir) => run::main(&args.run, dir),
            None => sandbox::enter(args.run.dir.as_deref()),
        },
    }
}
