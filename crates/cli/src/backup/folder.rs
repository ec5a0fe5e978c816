//! `holdfast backup --to` and `holdfast restore` from a folder, and the worker that a node runs for them.

use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use holdfast::backup::folder::{self, Nodes, Point, Roster, Taken};
use holdfast_admin::{Operator, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{NodeId, Role};

use super::{RestoreArgs, UNFINISHED, attach, await_readiness, close, load_target, open, take_turn};
use crate::options::ClusterOption;
use crate::progress::meter;

/// Run by a node: do the jobs of backups and restores that come on the standard input
#[derive(clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    cluster: ClusterOption,
}

pub fn work(args: WorkerArgs) -> anyhow::Result<()> {
    // It was started as /proc/self/exe.
    _ = rustix::thread::set_name(c"holdfast");
    // glibc reserves 64 MiB of addresses for each thread that allocates, which `ulimit -v` counts. Little here is allocated by it.
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` has no conditions.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
    let (arrived, orders) = sync_channel(0);
    std::thread::spawn(move || {
        io::stdin()
            .lines()
            .map_while(|line| hex::decode(line.ok()?).ok())
            .try_for_each(|order| arrived.send(order))
    });
    folder::work(&args.cluster.path, &orders, |report| _ = writeln!(io::stdout(), "{}", hex::encode(report)));
    Ok(())
}

struct Workers(Surveyor);

impl Workers {
    fn reach(file: &ClusterFile) -> anyhow::Result<Workers> {
        file.require(Role::Operator)
            .context("only the operator may have the nodes read or write a folder")?;
        let mut surveyor = Surveyor::new(file)?;
        surveyor.reach()?;
        Ok(Workers(surveyor))
    }
}

impl Nodes for Workers {
    fn roster(&mut self) -> Roster {
        let survey = self.0.survey();
        let nodes = survey.view.node_ids().filter(|&node| survey.view.duty(node) != Duty::Removed);
        Roster {
            nodes: nodes.map(|node| (node, survey.status_of(node).is_some())).collect(),
            leaders: survey.view.homes.iter().map(|home| home.leader.map(|(node, _)| node)).collect(),
            ordered_at: survey.view.ordered_at,
            incumbents: Incumbents::of(survey.statuses()),
        }
    }

    fn exchange(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        write_bytes_per_s: Option<u64>,
        wait: Duration,
    ) -> Vec<(NodeId, Vec<u8>)> {
        self.0.exchange_jobs(orders, write_bytes_per_s, wait)
    }

    fn warn(&mut self, text: &str) {
        holdfast_cli::say!("{text}");
    }
}

fn describe(point: &Point) -> String {
    let age = Duration::from_secs(point.taken_at().elapsed().unwrap_or_default().as_secs());
    format!("{}, taken {age:?} ago, checksum {:016x}", ByteSize(point.len_bytes()), point.checksum())
}

pub fn backup(cluster: &ClusterOption, to: &Path) -> anyhow::Result<()> {
    let (file, name) = (cluster.load()?, to.display());
    ensure!(!file.salvage, "a salvage is backed up into a single file. Use --out");
    ensure!(to.is_dir() || !to.exists(), "{name} is not a folder. For a single file, use --out");
    let space = attach(cluster)?;
    let (mut workers, began) = (Workers::reach(&file)?, Instant::now());
    let taken = folder::take(&space, &mut workers, to, [&meter("checked"), &meter("copied")]);
    let Taken { point, base, added_bytes, passes, has_limited_writes } =
        taken.with_context(|| format!("cannot back up into {name}"))?;
    let what = base.map_or("a whole copy".into(), |base| format!("the changes since point {base}"));
    let passes = if passes > 1 { format!(", in {passes} passes") } else { String::new() };
    let limit = if has_limited_writes { " Programs' writes were slowed down towards the end." } else { "" };
    crate::print(&format!(
        "Wrote point {} of {name} in {:.1?}: {what}, {}{passes}, checksum {:016x}.{limit}\n",
        point.number(),
        began.elapsed(),
        ByteSize(added_bytes),
        point.checksum()
    ))
}

pub fn restore(args: &RestoreArgs) -> anyhow::Result<()> {
    let (from, began) = (args.from.display(), Instant::now());
    let cannot_restore = || format!("cannot restore {from}");
    let point = Point::open(&args.from, args.point).with_context(cannot_restore)?;
    let (number, checksum) = (point.number(), point.checksum());
    if args.check {
        point.check(&meter("checked")).with_context(cannot_restore)?;
        let growth = match point.founded_bytes() {
            founded if founded < point.space_bytes() => format!(" It had grown to that from {founded}."),
            _ => String::new(),
        };
        return crate::print(&format!(
            "Point {number} of {from} is whole: {}. Its cluster had --homes {} --space {}.{growth}\n",
            describe(&point),
            point.homes(),
            point.space_bytes()
        ));
    }
    let file = load_target(&args.cluster)?;
    let mut operator = Operator::new(&file)?;
    let space_bytes = await_readiness(&mut operator, checksum)?.size.bytes(&file.layout);
    let mut workers = Workers::reach(&file)?;
    let restore =
        point.fit(&file.layout, space_bytes, &mut workers, &meter("checked")).with_context(cannot_restore)?;
    let turn = take_turn(&mut operator, &args.cluster.path, checksum, file.layout.timing.fence() * 3)?;
    let granted = file.grant_to_workers(turn.epoch())?;
    close(&mut operator, &turn, checksum)?;
    let grant = granted.to_text()?.into_bytes();
    restore.write(&turn, &mut workers, grant, &meter("restored")).context(UNFINISHED)?;
    // The nodes do this by themselves if the restore ends any earlier.
    let ids = granted.keys().iter().map(|key| key.id).collect();
    let is_revoked = crate::keys::insist(&ids, || workers.0.revoke(&ids)).context(UNFINISHED)?;
    ensure!(is_revoked, "{UNFINISHED}: most of the root has not saved the revocation of the workers' key");
    open(&mut operator, &turn).context(UNFINISHED)?;
    crate::print(&format!(
        "Restored point {number} of {from} in {:.1?}: {}.\n",
        began.elapsed(),
        describe(&point)
    ))
}
