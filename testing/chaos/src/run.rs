//! A whole run: start the cluster and its load, go through the faults one at a time, read everything, and judge.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use holdfast_checker::Anomaly;
use holdfast_server::node::{CONTRADICTION, DIFFERENCE};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;

use crate::history_file::{self, Writer};
use crate::lab::{self, Host, Lab, RECORDS};
use crate::record::DISORDER;
use crate::scenario::{Scenario, Trial, live_another_history};
use crate::verdict;

/// So that the first fault too finds the load in full swing.
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(clap::Args, Debug)]
#[group(id = "run")]
pub struct Args {
    /// The faults to go through, in this order [default: all, shuffled]
    #[arg(long, value_delimiter = ',', value_name = "FAULT,...")]
    faults: Vec<Scenario>,
    /// Go through them again and again for this long, in place of once
    #[arg(long)]
    seconds: Option<u64>,
    #[command(flatten)]
    lab: lab::Args,
    /// Keep the records and logs in this new directory [default: a temporary one, kept only after a failure]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[arg(long, hide = true)]
    pub sandboxed_in: Option<PathBuf>,
}

pub fn main(args: &Args, dir: &Path) -> Result<()> {
    // The next steps replace /run and the firewall's rules, which must never be the machine's own.
    ensure!(std::process::id() == 1, "--sandboxed-in is not for use by hand");
    args.faults.iter().try_for_each(|scenario| scenario.fits(&args.lab))?;
    let mut lab = Lab::create(&args.lab, dir)?;
    let records = dir.join(RECORDS);
    let faults = Writer::create(
        &records.join("faults").with_extension(history_file::EXTENSION),
        args.lab.load.shape(),
    )?;
    _ = writeln!(
        std::io::stdout(),
        "{} nodes, {} cells, {} homes, {} compute nodes, seed {}",
        args.lab.nodes,
        args.lab.cells,
        args.lab.homes,
        args.lab.computes,
        args.lab.seed
    );
    start(args, &mut lab).context("the cluster did not start")?;

    std::thread::sleep(WARM_UP);

    let mut findings = Vec::new();
    let outcome = inflict(args, &mut lab, &faults, &mut findings).and_then(|()| finish(&mut lab));
    findings.extend(outcome.err().map(|error| (Anomaly::NoRecovery, format!("{error:#}"))));
    for host in lab.hosts() {
        // Most have ended already. The rest must not add to the record while it is read.
        let _ = lab.signal(host, Signal::KILL).and_then(|()| lab.await_exit(host));
    }
    for (anomaly, words) in [
        (Anomaly::ContradictoryOutcome, CONTRADICTION),
        (Anomaly::ContradictoryOutcome, DIFFERENCE),
        (Anomaly::Cycle, DISORDER),
    ] {
        for log in lab.logs_with(words)? {
            findings.push((anomaly, format!("{words}; see {}", log.display())));
        }
    }

    _ = writeln!(std::io::stdout(), "Checking the record\n");
    let mut report = verdict::judge(&[records], 0)?;
    for (anomaly, explanation) in findings {
        report.flag(anomaly, || explanation);
    }
    verdict::announce(&report)
}

fn start(args: &Args, lab: &mut Lab) -> Result<()> {
    if args.faults.is_empty() || args.faults.contains(&Scenario::OtherHistory) {
        live_another_history(lab)?;
    }
    lab.nodes().into_iter().try_for_each(|node| lab.start(node))?;
    lab.await_whole(|_| true)?;
    // One by one, so that the first loads the data.
    lab.computes()
        .into_iter()
        .try_for_each(|compute| lab.start(compute).and_then(|()| lab.await_recorder(compute)))?;
    if args.lab.cold {
        lab.await_status("cold pages", |status| status.nodes.iter().all(|node| node.cold_bytes > 0))?;
    }
    Ok(())
}

fn inflict(args: &Args, lab: &mut Lab, faults: &Writer, findings: &mut Vec<(Anomaly, String)>) -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(args.lab.seed);
    let started = Instant::now();
    let time_is_up = || args.seconds.is_some_and(|seconds| started.elapsed() > Duration::from_secs(seconds));
    loop {
        let mut round = args.faults.clone();
        if round.is_empty() {
            round = Scenario::value_variants()
                .iter()
                .copied()
                .filter(|one| one.fits(&args.lab).is_ok())
                .collect();
            let shuffled = round.iter().take_while(|&&one| one != Scenario::FIRST_UNSHUFFLED).count();
            round[..shuffled].shuffle(&mut rng);
        }
        for scenario in round.into_iter().take_while(|_| !time_is_up()) {
            let at = started.elapsed().as_secs_f64();
            let mut trial = Trial::new(lab, scenario, SmallRng::from_rng(&mut rng))?;
            let outcome = trial.run();
            _ = writeln!(std::io::stdout(), "{at:>7.1} s  {:<22}{}", scenario.to_string(), trial.summary());
            findings.append(&mut trial.findings);
            faults.append(trial.into_events())?;
            outcome.with_context(|| format!("in {scenario}"))?;
        }
        if args.seconds.is_none() || time_is_up() {
            return Ok(());
        }
    }
}

/// Stops the load, and has a new recorder settle what is open and read everything.
fn finish(lab: &mut Lab) -> Result<()> {
    let await_success = |lab: &mut Lab, host| {
        let status = lab.await_exit(host)?;
        ensure!(status.success(), "{host} failed ({status}); see {}", lab.log(host).display());
        Ok(())
    };
    lab.computes().into_iter().try_for_each(|compute| lab.signal(compute, Signal::TERM))?;
    lab.computes().into_iter().try_for_each(|compute| await_success(lab, compute))?;
    lab.start_with(Host::Compute(0), &["--seconds=0"])?;
    await_success(lab, Host::Compute(0))?;
    lab.check_alive()
}
