//! Showing how far a long command has got.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::bail;
use bytesize::ByteSize;
use holdfast_admin::{Operator, OrderError, Status, Survey};
use holdfast_wire::View;
use holdfast_wire::view::orders::Step;

/// A healthy cluster is not so for a moment whenever the root moves a replica or a leader.
pub const READY_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const PRINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Watching {
    // Off by default, since an exit code of 0 should mean that the work is done, and that a machine may be switched off. It
    // frees a script to go on meanwhile, so turn it on where the script watches `status` itself. That gain was not measured.
    // See journal/decisions/switches.md.
    /// Give the order, and return without waiting for it to be carried out
    #[arg(long)]
    pub no_wait: bool,
    /// Stop watching after this long, and exit 1. The order stands
    #[arg(long, value_name = "SECONDS")]
    pub timeout: Option<u64>,
}

impl Watching {
    /// Gives the order once `wish` no longer refuses. It waits only while the view says that this `may_help`.
    pub fn order_once_ready(
        &self,
        operator: &mut Operator,
        may_help: impl Fn(&View) -> bool,
        wish: impl Fn(&View, &Status) -> Result<Vec<Step>, String>,
    ) -> Result<View, OrderError> {
        let timeout = self.timeout.map_or(READY_TIMEOUT, Duration::from_secs);
        let mut refused_at = None;
        loop {
            let mut should_wait = true;
            let result = operator.order(|view, status| {
                should_wait = may_help(view);
                wish(view, status)
            });
            if !matches!(result, Err(OrderError::Refused(_))) || !should_wait {
                return result;
            }
            let since = refused_at.get_or_insert_with(|| {
                holdfast_cli::say!("Waiting up to {timeout:?} for the cluster to be ready.");
                Instant::now()
            });
            if since.elapsed() >= timeout {
                return result;
            }
        }
    }

    /// Prints what `left` says is left to do, whenever that changes, and `done` when nothing is.
    pub fn watch(
        &self,
        operator: &mut Operator,
        done: &str,
        mut left: impl FnMut(&Operator, &Survey, &Status) -> anyhow::Result<Option<String>>,
    ) -> anyhow::Result<()> {
        if self.no_wait {
            return crate::print("The cluster has the order. Run this again without --no-wait to watch.\n");
        }
        holdfast_cli::say!("The cluster has the order, and carries on if this command is interrupted.");
        let began = Instant::now();
        let mut printed = None::<(String, Instant)>;
        loop {
            let line = match operator.look() {
                Ok((survey, status)) => match left(operator, &survey, &status)? {
                    Some(line) => line,
                    None => return crate::print(&format!("{done}\n{}\n", status.verdict())),
                },
                Err(error) => error.to_string(),
            };
            if self.timeout.is_some_and(|seconds| began.elapsed().as_secs() >= seconds) {
                bail!("not done yet, and the order stands: {line}");
            }
            if printed.as_ref().is_none_or(|(last, at)| *last != line && at.elapsed() >= PRINT_INTERVAL) {
                holdfast_cli::say!("{:>5}s  {line}", began.elapsed().as_secs());
                printed = Some((line, Instant::now()));
            }
            std::thread::sleep(LOOK_INTERVAL);
        }
    }
}

/// The first thing that keeps the cluster from being healthy, to append to a line.
pub fn hindrance(status: &Status) -> String {
    let words = status.groups().find_map(|(id, group)| match (group.leader, group.behind.first()) {
        (None, _) => Some(format!("; {id} has no leader")),
        (_, behind) => behind.map(|it| format!("; in {id}, node {} {}", it.node, it.progress)),
    });
    words.unwrap_or_default()
}

/// Prints how many bytes are `done`, now and then.
pub fn meter(done: &'static str) -> impl Fn(u64, u64) + Sync {
    let printed_at = Mutex::new(Instant::now());
    move |bytes, all| {
        if let Ok(mut printed_at) = printed_at.try_lock()
            && printed_at.elapsed() >= PRINT_INTERVAL
        {
            *printed_at = Instant::now();
            holdfast_cli::say!(
                "{:>4}%  {} of {} {done}",
                bytes * 100 / all.max(1),
                ByteSize(bytes),
                ByteSize(all)
            );
        }
    }
}
