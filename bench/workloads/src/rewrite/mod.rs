//! `rewrite`, the main job: each section moves balance among 3 to 20 records on 4 to 12 homes.
//!
//! [`picks`] draws the sections, `data` commits them to [`record`]s, and the `ledger` counts those that were
//! acknowledged. Afterwards `verify` scans all the data, and [`audit`] compares it with the counts.
//! `journal/decisions/bench-verification.md` says what that can and cannot see.

pub mod audit;
pub mod data;
mod ledger;
pub mod picks;
pub mod record;
mod verify;

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use holdfast::Space;

use crate::counter;
use crate::runner::{Lap, Pace, Report};
use crate::team::{Member, Teaming};
use data::{Data, Rewriter};
use ledger::{Files, Ledger};
use picks::{Mix, Picker, Plan};
use verify::{Charter, Verifier, lane_of};

/// The arguments of `holdfast bench rewrite`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// How much data to work on; it is loaded if it is missing
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub data: ByteSize,
    /// Draws the sections, together with the number of earlier runs on the data [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Which variant of the workload to run.
    #[command(flatten)]
    pub mix: Mix,
    /// How this process runs together with others.
    #[command(flatten)]
    pub teaming: Teaming,
    /// Also count acknowledged sections in files here, so that even a killed process's last ones must be found
    #[arg(long, value_name = "DIR")]
    pub ledger: Option<PathBuf>,
    /// Meanwhile, this many more threads of this process fight over one line. The report has them as `fighters`
    #[arg(long, value_name = "THREADS", default_value_t = 0)]
    pub fighters: u32,
    /// A second into the measurement, one more thread hangs in this try of a section, until the end. From the fourth
    /// on, it surely has claims
    #[arg(long, value_name = "TRY", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub hang_in_try: Option<u32>,
    /// The library's timeout during the run. A section that it turns away or gives up on is dropped, and counted as shed
    #[arg(long)]
    pub timeout_ms: Option<u64>,
    /// Run nothing: load what is missing, and verify the data and every run that did not finish
    #[arg(long)]
    pub verify_only: bool,
}

/// Loads what is missing, takes this part's share of a run, and audits the data afterwards.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let data = &Data::open(space, options.data.as_u64(), options.teaming.part)?;
    let verifier = Verifier { data, part: options.teaming.part, ledgers: options.ledger.as_deref() };

    let plan = Plan::new(options.seed.unwrap_or_else(rand::random), options.mix.clone(), &data.homes()?);
    let proposal = postcard::to_stdvec(&Charter { plan, token: rand::random() })?;
    let workload = format!("{:?} {}", options.mix, options.verify_only);
    let member = Member::join(data.directory, &options.teaming, &options.pace, &workload, &proposal)?;
    if options.verify_only {
        let audited = verifier.unfinished_before(member.run)?;
        verifier.prepare(member.run, audited)?;
        return member.agree(|| {
            let mut report = Report::default();
            verifier.judge(member.run, audited, &mut report).map(|()| report)
        });
    }

    let (run, seat) = (member.run, member.seat);
    let Charter { plan, token } = Charter::of(run)?;
    let picker = &Picker::new(&plan, run.generation);
    let file = verifier.ledgers.map(|directory| Files { directory, run, token }.path(seat));
    let ledger = Ledger::create(file.as_deref(), options.pace.threads)?;

    let measure = || {
        member.measure(
            space.home_count(),
            || ledger.progress(),
            |thread| {
                let mut account = ledger.account(thread);
                let mut rewriter = Rewriter::new(data, lane_of(run), plan.mix.whole_pages);
                move |lap: &mut Lap| {
                    lap.may_shed = options.timeout_ms.is_some();
                    account
                        .next(|sequence| rewriter.commit(&picker.picks(seat, thread.into(), sequence), lap))
                }
            },
        )
    };
    let hang = |tries| {
        thread::sleep(Duration::from_secs_f64(options.pace.warmup + 1.0));
        let picks = picker.picks(seat, options.pace.threads.into(), 0);
        Rewriter::new(data, None, plan.mix.whole_pages).leave_open(&picks, tries)
    };
    let usual_timeout = space.timeout();
    space.set_timeout(options.timeout_ms.map_or(usual_timeout, Duration::from_millis));
    let fight = thread::scope(|scope| {
        let hung = options.hang_in_try.map(|tries| scope.spawn(move || hang(tries)));
        let fight = counter::fight_during(space, options.fighters, measure)?;
        hung.map(|hung| hung.join().expect("it only hangs")).transpose().map(|_| fight)
    })?;
    space.set_timeout(usual_timeout);
    // The space has this process's final counts now.
    file.map(std::fs::remove_file).transpose()?;

    verifier.prepare(run, Some(run))?;
    member.report(|report| {
        report.set("seed", plan.seed);
        if let Some(fight) = &fight {
            fight.describe(report);
        }
        verifier.judge(run, Some(run), report)
    })
}
