//! The tests and seeds that may notice a mutant, each run as a process of its own.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::build::Build;

/// A golden trace notices any change, right or wrong. The planted bugs test the tests. The seeds are run one by one.
const NOT_TRIED: [&str; 4] = ["golden::", "planted::", "seeds::", "scale::"];
/// The simulator's options for each seed in turn.
const KINDS_OF_SEED: [&[&str]; 4] = [&[], &["--upheavals"], &["--wide"], &["--cells", "--replaced"]];
/// A mutant may well loop, or fill a list for ever.
const MAX_SLOWDOWN: u64 = 10;
const MAX_ADDRESS_SPACE_BYTES: u64 = 8 << 30;
const MAX_WAIT_S: u64 = 600;

pub struct Trial {
    pub name: String,
    pub is_seed: bool,
    program: PathBuf,
    arguments: Vec<String>,
}

/// A trial that passes while no mutant is on.
pub struct Baseline {
    pub trial: Trial,
    pub takes: Duration,
    /// The mutants that would have changed some value in it. It is deterministic, so it cannot notice any other.
    pub met: BTreeSet<u32>,
}

pub fn list(build: &Build, seeds: usize) -> Result<Vec<Trial>> {
    let mut trials = Vec::new();
    for program in &build.test_programs {
        let listing = String::from_utf8(Command::new(program).arg("--list").output()?.stdout)?;
        let names = listing.lines().filter_map(|line| line.strip_suffix(": test"));
        for name in names.filter(|name| !NOT_TRIED.iter().any(|module| name.starts_with(module))) {
            let arguments = vec!["--exact".to_owned(), name.to_owned()];
            trials.push(Trial { name: name.to_owned(), is_seed: false, program: program.clone(), arguments });
        }
    }
    for (seed, options) in KINDS_OF_SEED.iter().cycle().take(seeds).enumerate() {
        let mut arguments = vec![format!("--from={seed}"), "--seeds=1".to_owned(), "--threads=1".to_owned()];
        arguments.extend(options.iter().map(|&option| option.to_owned()));
        let name = format!("seed {seed} {}", options.join(" "));
        trials.push(Trial { name, is_seed: true, program: build.simulator.clone(), arguments });
    }
    Ok(trials)
}

impl Trial {
    /// The limit is on the processor's time, so that a busy machine kills no mutant.
    fn passes(&self, tree: &Path, cpu_s: u64, variable: &str, value: &str) -> Result<bool> {
        let status = Command::new("timeout")
            .args([&MAX_WAIT_S.to_string(), "prlimit", "--core=0"])
            .args([format!("--cpu={cpu_s}"), format!("--as={MAX_ADDRESS_SPACE_BYTES}")])
            .arg(&self.program)
            .args(&self.arguments)
            .env(variable, value)
            .current_dir(tree)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .status();
        Ok(status.context("cannot run `timeout`")?.success())
    }

    /// None if it fails by itself.
    pub fn measure(self, tree: &Path) -> Result<Option<Baseline>> {
        let file = tree.with_file_name(format!("met-{:?}", std::thread::current().id()));
        std::fs::write(&file, "")?;
        let began = Instant::now();
        let passed = self.passes(tree, MAX_WAIT_S, "MUTANTS_MET", &file.to_string_lossy())?;
        let takes = began.elapsed();
        let met = std::fs::read_to_string(&file)?.lines().map(str::parse).collect::<Result<_, _>>()?;
        std::fs::remove_file(file)?;
        if !passed {
            println!("fails with no mutant, and is left out: {}", self.name);
        }
        Ok(passed.then_some(Baseline { trial: self, takes, met }))
    }
}

impl Baseline {
    pub fn notices(&self, tree: &Path, mutant: u32) -> Result<bool> {
        let cpu_s = 3 + (self.takes * MAX_SLOWDOWN as u32).as_secs();
        Ok(!self.trial.passes(tree, cpu_s, "MUTANT", &mutant.to_string())?)
    }
}
