//! Mutation testing for the code that the simulator runs: does a test fail when a check is taken out?
//!
//! A build and a run of every test for each mutant would take days. So:
//!
//! 1. [`sites`] puts every mutant of the given files under a switch, and [`build`] compiles them all at once.
//! 2. Each of the [`trials`] runs once with no mutant on, and notes those that would have changed some value.
//! 3. A mutant meets only the trials that noted it, the likeliest and cheapest first, until one fails.
//!
//! A mutant that survives needs a test, or a reason in `harmless.txt`. Run this through `scripts/mutants`.

mod build;
mod sites;
mod trials;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;

use self::sites::Mutant;
use self::trials::Baseline;

const WORK: &str = "target/mutants";
const HARMLESS: &str = "testing/mutants/harmless.txt";

/// Breaks the given files in one small way at a time, and lists the breaks that no test notices.
#[derive(Parser)]
#[command(name = "scripts/mutants")]
struct Args {
    /// From the repository's root, such as crates/core/server/src/home/locks.rs
    #[arg(required = true)]
    files: Vec<String>,
    /// Try only the mutants whose name contains this, or any of these
    #[arg(long, value_name = "TEXT", default_value = "")]
    only: Vec<String>,
    /// Use only the staged tests whose name contains this, or any of these: for a quick first look
    #[arg(long, value_name = "TEXT", default_value = "")]
    tests: Vec<String>,
    /// Leave out the mutants that earlier runs have caught
    #[arg(long)]
    resume: bool,
    /// Also try those that harmless.txt lists
    #[arg(long)]
    harmless: bool,
    /// How many of the simulator's seeds to choose from
    #[arg(long, default_value_t = 400)]
    seeds: usize,
    /// How many of them one mutant may meet, after the staged tests
    #[arg(long, default_value_t = 40)]
    seeds_each: usize,
    /// How many processes to run at once [default: one for each core]
    #[arg(long, short)]
    jobs: Option<usize>,
}

enum Fate<'a> {
    Caught(&'a str),
    /// So many trials met it, and passed.
    Survived(usize),
}

fn in_parallel<T: Send, R: Send>(
    jobs: usize,
    items: Vec<T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items = Mutex::new(items.into_iter());
    let next = || items.lock().expect("no worker panics").next();
    std::thread::scope(|scope| {
        let worker = || std::iter::from_fn(next).map(&work).collect::<Vec<_>>();
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no worker panics")).collect()
    })
}

struct Hunt<'a> {
    tree: &'a Path,
    /// The cheapest first.
    baselines: &'a [Baseline],
    seeds_each: usize,
    /// Which trial has caught a mutant in which function. It is likely to catch that one's neighbours.
    catches: Mutex<BTreeSet<(String, usize)>>,
}

impl<'a> Hunt<'a> {
    fn try_mutant(&self, mutant: &Mutant) -> Result<Fate<'a>> {
        let catches = self.catches.lock().expect("no worker panics").clone();
        let mut trials: Vec<_> =
            self.baselines.iter().enumerate().filter(|(_, it)| it.met.contains(&mutant.number)).collect();
        trials.sort_by_key(|&(index, it)| {
            let has_caught = catches.contains(&(mutant.place.clone(), index));
            // The cheapest seeds are those in which least happens, so they are taken in an order of their own.
            (it.trial.is_seed, !has_caught, it.trial.is_seed.then_some(&it.trial.name))
        });
        let staged = trials.iter().filter(|(_, it)| !it.trial.is_seed).count();
        trials.truncate(staged + self.seeds_each);
        for &(index, baseline) in &trials {
            if baseline.notices(self.tree, mutant.number)? {
                self.catches.lock().expect("no worker panics").insert((mutant.place.clone(), index));
                return Ok(Fate::Caught(&baseline.trial.name));
            }
        }
        Ok(Fate::Survived(trials.len()))
    }
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let began = Instant::now();
    let jobs = args.jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let work = std::path::absolute(WORK)?;
    let build = build::build(&args.files, &work, jobs)?;

    let caught_path = work.join("caught.tsv");
    let caught_log = std::fs::File::options().create(true).append(true).open(&caught_path)?;
    let earlier = if args.resume { std::fs::read_to_string(caught_path)? } else { String::new() };
    let earlier: BTreeSet<_> = earlier.lines().filter_map(|line| line.split('\t').next()).collect();
    let excuses = if args.harmless { String::new() } else { std::fs::read_to_string(HARMLESS)? };
    let is_harmless = |mutant: &&Mutant| excuses.lines().any(|excuse| covers(excuse, &mutant.name));
    let chosen =
        build.mutants.iter().filter(|mutant| args.only.iter().any(|text| mutant.name.contains(text)));
    let (harmless, rest): (Vec<_>, Vec<_>) = chosen.partition(is_harmless);
    let (known, open): (Vec<_>, Vec<_>) = rest.into_iter().partition(|it| earlier.contains(it.name.as_str()));
    println!("{} mutants to try, after {} s", open.len(), began.elapsed().as_secs());

    let mut trials = trials::list(&build, args.seeds)?;
    trials.retain(|trial| trial.is_seed || args.tests.iter().any(|text| trial.name.contains(text)));
    let baselines = in_parallel(jobs, trials, |trial| trial.measure(&build.tree))?;
    let mut baselines: Vec<_> = baselines.into_iter().flatten().collect();
    baselines.sort_by_key(|baseline| baseline.takes);
    println!("{} trials, after {} s", baselines.len(), began.elapsed().as_secs());

    let hunt = Hunt {
        tree: &build.tree,
        baselines: &baselines,
        seeds_each: args.seeds_each,
        catches: Mutex::default(),
    };
    let survivals = in_parallel(jobs, open, |mutant| {
        let Mutant { name, line, number, .. } = mutant;
        let fate = hunt.try_mutant(mutant)?;
        match fate {
            Fate::Caught(trial) => (&caught_log).write_all(format!("{name}\t{trial}\n").as_bytes())?,
            Fate::Survived(trials) => println!("{name}\tline {line}, MUTANT={number}, survived {trials}"),
        }
        Ok(matches!(fate, Fate::Survived(_)))
    })?;
    let survived = survivals.iter().filter(|&&survived| survived).count();
    println!(
        "{} caught, {} listed as harmless, {survived} survived, in {} s",
        known.len() + survivals.len() - survived,
        harmless.len(),
        began.elapsed().as_secs()
    );
    Ok(if survived == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A line of `harmless.txt` is a mutant's name, or the start of several and then `*`.
fn covers(excuse: &str, name: &str) -> bool {
    excuse == name || excuse.strip_suffix('*').is_some_and(|start| name.starts_with(start))
}
