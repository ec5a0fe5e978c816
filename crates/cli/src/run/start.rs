//! Brings up a cluster that has the folder's newest state: the last run's own, or a new one filled from its backup.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use holdfast::backup::Backup;
use holdfast::backup::folder::Point;
use holdfast_admin::Surveyor;
use holdfast_admin::local::{self, PORTS_PER_NODE, cluster_file_in};
use holdfast_transport::ClusterFile;
use holdfast_wire::Layout;
use holdfast_wire::layout::NodeInfo;

use super::Args;
use super::cluster::{Cluster, Start, UNFINISHED_FILE, running_already};
use super::disks::Marks;
use super::record::{self, CLUSTER_PREFIX, Location, Record};
use super::site::{self, HERE, Site};
use crate::folder::write_json;
use crate::owner::{Owner, Relation, break_hard_links};
use crate::sizing;

const FOUNDING_TIMEOUT: Duration = Duration::from_secs(120);
/// A node is silent while it reads its disk.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(1_800);
const DELETE_TIMEOUT: Duration = Duration::from_secs(20);
const DEFAULT_SPACE_BYTES: u64 = 8 << 30;
/// Below the ports that the kernel hands out. Jobs that share a machine have near numbers, and so get different blocks.
const PORTS: std::ops::Range<usize> = 10_000..30_000;
const PORTS_PER_JOB: usize = 40;

/// Also records that the cluster is about to be written to.
pub fn bring_up<'a>(args: &Args, site: &'a Site, stop: &AtomicBool) -> anyhow::Result<(Cluster<'a>, Record)> {
    let dir = &args.dir;
    let owner = Owner::of(dir)?;
    // A start goes by the folder's name, so its record could end up in another folder than its nodes.
    let check_name = || {
        let is_same = Owner::of(dir).is_ok_and(|it| it == owner);
        ensure!(is_same, "{} was renamed while the run was starting. Start it again", dir.display());
        Ok(())
    };
    let begin = |last: Option<&Record>, cluster: &mut Cluster, marks: &Marks, continues| {
        let floors = cluster.floors();
        check_name()?;
        let record = Record::begin(dir, last, &cluster.location, marks, continues, floors)?;
        check_name().map(|()| record)
    };
    delete_unfinished(site, dir)?;
    let Some(mut last) = Record::load(dir)? else {
        record::check_unused(dir)?;
        let marks = Marks::draw("", &[]);
        let mut cluster = found(args, site, &marks, None, args.from.as_deref(), stop)?;
        let record = begin(None, &mut cluster, &marks, false)?;
        return Ok((cluster, record));
    };
    let mut file = ClusterFile::load(cluster_file_in(&last.cluster.folder(dir)))?;
    let marks = last.draw_mark();
    let relation = last.cluster.relation(dir)?;
    let grown = Layout { space_bytes: file.layout.space_bytes.max(last.space_bytes), ..file.layout.clone() };
    let mut cluster = match (&args.from, last.backup().filter(|_| last.is_saved)) {
        (Some(chosen), _) => found(args, site, &marks, Some(&grown), Some(chosen), stop)?,
        (None, Some(backup)) if is_there(&backup) || !args.accept_loss => {
            // Disks that cannot be checked will do only if nothing else is left.
            let may_resume = relation == Relation::Same
                && suits(args, site, &last.cluster, &file)
                && (last.floors.is_some() || !is_there(&backup));
            let resumed = match may_resume {
                true => resume(args, site, &marks, &mut last, &file, false, stop)?.ok(),
                false => None,
            };
            match resumed {
                Some(cluster) => cluster,
                None if is_there(&backup) => found(args, site, &marks, Some(&grown), Some(&backup), stop)?,
                None => bail!(
                    "cannot read the backup {}. Put it back, or add --accept-loss to go on from whatever the last run's disks hold",
                    backup.display()
                ),
            }
        }
        (None, _) => {
            take_over(args, &last, relation, &mut file)?;
            match resume(args, site, &marks, &mut last, &file, args.accept_loss, stop)? {
                Ok(cluster) => cluster,
                Err(lack) => bail!(refusal(site, &last, &file, &lack)),
            }
        }
    };
    let continues = args.from.is_none();
    let record = begin(Some(&last), &mut cluster, &marks, continues)?;
    if continues && cluster.location.name != last.cluster.name {
        let machines = if relation == Relation::Same { machines_of(&file) } else { BTreeSet::new() };
        delete(site, dir, &marks, &last.cluster, &machines);
    }
    Ok((cluster, record))
}

/// Decides whether a folder with no backup of its newest state may go on from the disks that it names.
fn take_over(args: &Args, last: &Record, relation: Relation, file: &mut ClusterFile) -> anyhow::Result<()> {
    let owner = last.cluster.owner.present_path(&args.dir);
    let owner = owner.display();
    if last.cluster.disks.is_some() {
        // Those were not copied, so they are whole. Their marks let only one folder have them.
        ensure!(
            relation != Relation::Copy,
            "this folder was copied from {owner} before that had saved its space, and the nodes' disks are that one's. Let a \
             run there end, and copy it again"
        );
        ensure!(
            relation == Relation::Same || args.accept_loss,
            "this folder was copied from {owner}, or moved from another file system, before its space was saved. Only one folder \
             can go on from the nodes' disks.\n  If the original still exists, let a run there end, and copy it again.\n  \
             Otherwise add --accept-loss, which loses nothing if all the last run's machines are here.{}",
            other_choices(last)
        );
        return Ok(());
    }
    ensure!(
        relation == Relation::Same || args.accept_loss,
        "this folder's files were copied from {owner}, or moved from another file system, before its space was saved. If nodes ran \
         meanwhile, it lacks commits and holds parts of sections.\n  To lose nothing, let a run there end, and copy it again.\n  \
         If no node ran meanwhile, add --accept-loss, which then loses nothing.{}",
        other_choices(last)
    );
    if relation == Relation::Copy {
        file.draw_own_secret();
        file.save(cluster_file_in(&last.cluster.folder(&args.dir)))?;
    }
    Ok(())
}

/// A purge of scratch space deletes files, and leaves their folders.
fn is_there(backup: &Path) -> bool {
    backup.exists() && !Point::numbers(backup).is_ok_and(|points| points.is_empty())
}

fn machines_of(file: &ClusterFile) -> BTreeSet<String> {
    file.nodes().iter().map(|node| node.machine().to_owned()).collect()
}

/// Whether the last cluster is on just these machines, and as the options ask.
fn suits(args: &Args, site: &Site, location: &Location, file: &ClusterFile) -> bool {
    let (shape, layout, machines) = (&args.shape, &file.layout, machines_of(file));
    machines == BTreeSet::from_iter(site.machines())
        && location.disks == args.disks
        && shape.space.is_none_or(|it| it == layout.space_bytes)
        && shape.replicas.is_none_or(|it| it.get() == layout.replicas)
        && shape
            .nodes_per_machine
            .is_none_or(|it| usize::from(it.get()) * machines.len() == layout.nodes.len())
        && shape.port.is_none_or(|it| layout.nodes[0].address.ends_with(&format!(":{it}")))
        && shape.trust_disks == file.founds_trusting_disks()
}

/// Why the last run's disks do not serve.
struct Lack {
    verdict: String,
    /// They would if the missing ones were given up.
    is_majority: bool,
}

fn resume<'a>(
    args: &Args,
    site: &'a Site,
    marks: &Marks,
    last: &mut Record,
    file: &ClusterFile,
    accept_loss: bool,
    stop: &AtomicBool,
) -> anyhow::Result<Result<Cluster<'a>, Lack>> {
    ensure!(Surveyor::new(file)?.survey().statuses().next().is_none(), running_already(&args.dir));
    last.note(marks)?;
    break_hard_links(&last.cluster.folder(&args.dir))?;
    let trial = last.trial().filter(|_| !accept_loss);
    let mut cluster = Cluster::start(site, &args.dir, &last.cluster, marks, trial.as_ref())?;
    let mut given_up = BTreeSet::new();
    while let Start::Lacking(status) = cluster.wait(false, REPLAY_TIMEOUT, stop)? {
        let is_majority = !status.emptied && status.missing.is_empty() && !status.awaited.is_empty();
        if !accept_loss || !is_majority || status.awaited.iter().all(|it| given_up.contains(it)) {
            return Ok(Err(Lack { verdict: status.verdict(), is_majority: is_majority && !accept_loss }));
        }
        given_up.extend(status.awaited);
        let ids = Vec::from_iter(given_up.iter().map(ToString::to_string)).join(",");
        tracing::warn!("giving up the former disks of nodes {ids}");
        cluster.command(&["give-up", "--id", &ids, "--accept-loss"].map(OsStr::new), stop)?;
    }
    tracing::info!("going on from the last run's disks");
    Ok(Ok(cluster))
}

fn refusal(site: &Site, last: &Record, file: &ClusterFile, lack: &Lack) -> String {
    let machines = Vec::from_iter(machines_of(file));
    let absent = Vec::from_iter(machines.iter().filter(|it| !site.has(it)).cloned());
    let mut text =
        "the last run made no backup at its end, so only its nodes' disks have every commit".to_owned();
    text += &match &absent[..] {
        [] => {
            format!(", and those do not serve:\n{}\n  Put the disks back, and run this again.", lack.verdict)
        }
        [only] if only == HERE => {
            ", and it was not in a job.\n  Run `true` in the same way, to save its space.".into()
        }
        _ => format!(
            ", and this run lacks {}.\n  To lose nothing, ask Slurm for --nodelist={}",
            absent.join(","),
            machines.join(",")
        ),
    };
    if lack.is_majority {
        text += "\n  To go on from the disks that are here, add --accept-loss. That loses commits only if one is an old copy.";
    } else if absent.is_empty() {
        text += "\n  If a directory is said above to be too old, --accept-loss goes on with it. That loses commits if several of one home's are.";
    }
    text + &other_choices(last)
}

fn other_choices(last: &Record) -> String {
    let mut text = String::new();
    if let Some(backup) = last.backup() {
        text += &format!("\n  To go back to an earlier run's end, add --from {}", backup.display());
    }
    text + "\n  To start empty, choose another --dir."
}

/// A new cluster, which holds the `backup` if there is one. It leaves out the machines that fail meanwhile, while enough remain.
fn found<'a>(
    args: &Args,
    site: &'a Site,
    marks: &Marks,
    last: Option<&Layout>,
    backup: Option<&Path>,
    stop: &AtomicBool,
) -> anyhow::Result<Cluster<'a>> {
    if let Some(backup) = backup {
        fs::metadata(backup).with_context(|| format!("cannot read the backup {}", backup.display()))?;
    }
    // The backup may be another folder's, or from a release that did not record a growth.
    let saved_bytes =
        backup.filter(|_| last.is_some() && args.shape.space.is_none()).and_then(space_bytes_of);
    let last =
        last.map(|it| Layout { space_bytes: it.space_bytes.max(saved_bytes.unwrap_or(0)), ..it.clone() });
    let mut machines = site.machines();
    loop {
        let file = ClusterFile::create(lay_out(args, site, &machines, last.as_ref())?)?;
        let file = if args.shape.trust_disks { file.trusting_disks() } else { file };
        let private = fs::Permissions::from_mode(0o700);
        let folder =
            tempfile::Builder::new().prefix(CLUSTER_PREFIX).permissions(private).tempdir_in(&args.dir)?;
        file.save(cluster_file_in(folder.path()))?;
        let name = folder.keep().file_name().expect("it has a prefix").display().to_string();
        let location = Location { name, disks: args.disks.clone(), owner: Owner::of(&args.dir)? };
        let unfinished = location.folder(&args.dir).join(UNFINISHED_FILE);
        write_json(&unfinished, &(&location, &marks.own))?;
        let mut cluster = Cluster::start(site, &args.dir, &location, marks, None)?;
        let Err(error) = fill(&mut cluster, backup, args.accept_loss, stop) else {
            fs::remove_file(unfinished)?;
            fs::File::open(cluster.folder())?.sync_all()?;
            return Ok(cluster);
        };
        let failed = cluster.silent_machines();
        drop(cluster);
        machines.retain(|it| !failed.contains(it));
        delete(site, &args.dir, marks, &location, &machines_of(&file));
        if failed.is_empty() || machines.len() < file.layout.replicas as usize || stop.load(Ordering::Relaxed)
        {
            return Err(error);
        }
        tracing::warn!("starting again without {}: {error:#}", Vec::from_iter(failed).join(","));
    }
}

fn fill(
    cluster: &mut Cluster,
    backup: Option<&Path>,
    accept_loss: bool,
    stop: &AtomicBool,
) -> anyhow::Result<()> {
    let start = cluster.wait(true, FOUNDING_TIMEOUT, stop)?;
    ensure!(
        matches!(start, Start::Serving),
        "not every node has started. Each machine must see --dir and this program at the same paths, may write to \
         --disks, and needs its ports free (see --port)"
    );
    let Some(backup) = backup else {
        tracing::info!("starting with an empty space");
        return Ok(());
    };
    tracing::info!("going on from {}", backup.display());
    let mut words = vec!["restore".as_ref(), "--from".as_ref(), backup.as_os_str()];
    words.extend(accept_loss.then_some(OsStr::new("--accept-loss")));
    cluster.command(&words, stop)
}

/// None if the backup is damaged, which its restore then says.
fn space_bytes_of(backup: &Path) -> Option<u64> {
    match backup.is_dir() {
        true => Point::open(backup, None).ok().map(|it| it.space_bytes()),
        false => Backup::check(backup, &|_, _| {}).ok().map(|it| it.space_bytes()),
    }
}

fn lay_out(args: &Args, site: &Site, machines: &[String], last: Option<&Layout>) -> anyhow::Result<Layout> {
    let shape = &args.shape;
    let replicas = shape.replicas.map(u32::from).or(last.map(|it| it.replicas)).unwrap_or(3);
    let space_bytes = shape.space.or(last.map(|it| it.space_bytes)).unwrap_or(DEFAULT_SPACE_BYTES);
    let suitable = sizing::nodes_per_machine(machines.len(), replicas, space_bytes);
    let each = usize::from(shape.nodes_per_machine.map_or(suitable, u16::from));
    let of_job = site.job.as_ref().map(|job| PORTS.start + job.id as usize * PORTS_PER_JOB % PORTS.len());
    let nodes = match shape.port.map(|it| it.get().into()).or(of_job) {
        Some(first) => {
            let ports = (first..=u16::MAX.into()).step_by(PORTS_PER_NODE.into()).take(each);
            ensure!(ports.clone().count() == each, "port {first} leaves no room for {each} nodes");
            let addresses =
                machines.iter().flat_map(|host| ports.clone().map(move |port| format!("{host}:{port}")));
            addresses.map(|address| NodeInfo { address, domain: String::new() }).collect()
        }
        None => local::free_addresses(each)?,
    };
    let layout = Layout::new(nodes, 1, replicas, space_bytes);
    Ok(Layout { homes: sizing::homes(&layout), ..layout })
}

/// Deletes a cluster that nothing needs any more, as far as the site has its machines.
fn delete(site: &Site, dir: &Path, marks: &Marks, location: &Location, machines: &BTreeSet<String>) {
    let with_data = machines.iter().filter(|it| location.disks.is_some() && site.has(it));
    let tasks = with_data
        .filter_map(|machine| site.spawn(&mut marks.delete(site, machine, &location.data(dir))).ok());
    site::finish(tasks.collect(), DELETE_TIMEOUT, || {});
    let _ = fs::remove_dir_all(location.folder(dir));
}

/// Deletes the clusters that earlier runs were founding when they were killed. No program has used them.
fn delete_unfinished(site: &Site, dir: &Path) -> anyhow::Result<()> {
    let current = Record::load(dir)?.map(|it| it.cluster.name);
    for entry in fs::read_dir(dir)? {
        let folder = entry?.path();
        let Ok(bytes) = fs::read(folder.join(UNFINISHED_FILE)) else { continue };
        let Ok((location, mark)) = serde_json::from_slice::<(Location, String)>(&bytes) else { continue };
        // A copy that was made during the founding may have both.
        if location.folder(dir) != folder || current.as_ref() == Some(&location.name) {
            continue;
        }
        let machines = match ClusterFile::load(cluster_file_in(&folder)) {
            Ok(file) if location.relation(dir)? == Relation::Same => machines_of(&file),
            _ => BTreeSet::new(),
        };
        delete(site, dir, &Marks { own: mark, last: String::new(), known: Vec::new() }, &location, &machines);
    }
    Ok(())
}
