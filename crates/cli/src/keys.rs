//! `holdfast keys`, `revoke` and `rotate`: seeing and withdrawing the keys of a running cluster.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use holdfast_admin::{KeySurvey, SurveyError, Surveyor};
use holdfast_transport::{ClusterFile, Endpoint};
use holdfast_wire::keys::{Cutoff, Cutoffs, Key, KeyId};
use holdfast_wire::{NodeId, Role};

use crate::options::ClusterOption;

/// How long a revocation waits for the key's holders to find a new one in their files.
const REVOKE_PATIENCE: Duration = Duration::from_secs(1);
/// The same for a rotation, which is in no hurry, and gives up then.
const ROTATE_PATIENCE: Duration = Duration::from_secs(5);
/// It outlasts a node's restart.
const INSISTENCE: Duration = Duration::from_secs(20);
const INSIST_INTERVAL: Duration = Duration::from_millis(250);

/// List the keys that nodes and attached programs are using
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast keys --cluster cluster.toml")]
pub struct ListArgs {
    #[command(flatten)]
    cluster: ClusterOption,
}

/// Withdraw granted keys for good, and disconnect whoever uses them
///
/// A running process whose file has been replaced by a new grant takes the new key, and goes on.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast revoke 3f9a1c2e5b7d90a4 --cluster cluster.toml")]
pub struct RevokeArgs {
    /// The ids, as `holdfast grant` and `holdfast keys` print them. A granted file's first line has its own
    #[arg(required = true, value_name = "KEY")]
    ids: Vec<KeyId>,
    #[command(flatten)]
    cluster: ClusterOption,
}

/// Replace the operator's secret, and with it every key, while the cluster runs
///
/// The first step puts a new secret into the operator's file, beside the old one. Then grant every file anew, and put each where
/// the old one is. --finish has the nodes and programs take their new keys, and retires the old secret with all that it granted.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  holdfast rotate --cluster cluster.toml
  holdfast rotate --finish --cluster cluster.toml")]
pub struct RotateArgs {
    /// Retire the old keys. It refuses while any is in use, or a node is down
    #[arg(long)]
    finish: bool,
    // Off by default. It ends a rotation although somebody holds on to an old key; there is no gain to measure. It is off because it
    // cuts off every node and program whose file was forgotten. Give it when a thief has the old key, or a node stays down. See
    // journal/decisions/keys.md.
    /// Retire them all the same. Whoever has no new file is cut off until it gets one
    #[arg(long, requires = "finish")]
    force: bool,
    #[command(flatten)]
    cluster: ClusterOption,
}

fn surveyor(file: &ClusterFile) -> anyhow::Result<Surveyor> {
    file.require(Role::Operator)?;
    Ok(Surveyor::new(file)?)
}

pub fn list(args: ListArgs) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let survey = surveyor(&file)?.survey_keys()?;
    if !survey.silent.is_empty() {
        holdfast_cli::say!("warning: nodes {:?} did not answer", survey.silent);
    }
    crate::print(&table(&survey, &file, |_| true))
}

fn table(survey: &KeySurvey, file: &ClusterFile, is_shown: impl Fn(&Key) -> bool) -> String {
    let newest = file.keys()[0].authority;
    let mut text = format!("{:<20} {:<20} {:>6}  secret\n", "key", "held by", "links");
    let mut rows = Vec::from_iter(survey.in_use().into_iter().filter(|(key, _)| is_shown(key)));
    rows.sort_by_key(|(key, _)| key.role);
    for (key, links) in rows {
        let id = if key.is_granted() { key.id.to_string() } else { "the operator's file".into() };
        let secret = if key.authority == newest { "current" } else { "old" };
        text.push_str(&format!("{id:<20} {:<20} {links:>6}  {secret}\n", key.role.to_string()));
    }
    text
}

pub fn revoke(args: RevokeArgs) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let mut surveyor = surveyor(&file)?;
    let ids = BTreeSet::from_iter(args.ids);
    for &id in &ids {
        ensure!(
            file.could_have_granted(id),
            "nothing was revoked: {id} is mistyped, or is another cluster's key"
        );
        ensure!(
            file.keys().iter().all(|key| key.authority != id),
            "nothing was revoked: {id} is the operator's own key, which only `holdfast rotate` replaces"
        );
    }
    surveyor
        .reload_keys(REVOKE_PATIENCE, |survey| survey.in_use().keys().all(|key| !ids.contains(&key.id)))?;
    withdraw(&mut surveyor, &ids)?;
    crate::print(&format!("Revoked {}.\n", Vec::from_iter(ids.iter().map(KeyId::to_string)).join(", ")))
}

/// Succeeds once most of the root, and most of all nodes, have it on their disks.
fn withdraw(surveyor: &mut Surveyor, ids: &BTreeSet<KeyId>) -> anyhow::Result<()> {
    let survey = surveyor.revoke(ids)?;
    let lacking = survey.lacking(ids);
    ensure!(
        survey.has_withdrawn(ids) && 2 * lacking.len() < survey.reports.len() + survey.silent.len(),
        "nodes {lacking:?} have not confirmed it, so it may not hold everywhere. Run this again when they are back"
    );
    if !lacking.is_empty() {
        holdfast_cli::say!(
            "warning: nodes {lacking:?} have not confirmed it. They learn of it from their peers"
        );
    }
    Ok(())
}

/// Sees to it that the keys of removed nodes stay barred when those are added again, since other machines may have their addresses.
/// A key with which such a node runs is spared. So are those from a file that knows of the order `ordered_at`.
pub fn cut_off_former_keys(file: &ClusterFile, nodes: &[NodeId], ordered_at: u64) -> anyhow::Result<()> {
    let cutoff =
        |&node: &NodeId| (node, Cutoff { since: ordered_at, spared: Endpoint::granted_key_at(file, node) });
    let cutoffs = Cutoffs::from_iter(nodes.iter().map(cutoff));
    let mut surveyor = surveyor(file)?;
    let receipt = KeyId(holdfast_transport::unique_number());
    ensure!(
        insist(&[receipt].into(), || surveyor.cut_off(cutoffs.clone(), receipt))?,
        "nothing was ordered, since most of the root has not confirmed that the former keys of {nodes:?} stay barred. Run this again"
    );
    Ok(())
}

/// For a step of a longer command: repeats `withdraw` for a while, until most of the root has saved the `ids`. Returns whether it has.
pub fn insist(
    ids: &BTreeSet<KeyId>,
    mut withdraw: impl FnMut() -> Result<KeySurvey, SurveyError>,
) -> Result<bool, SurveyError> {
    let began = Instant::now();
    while !withdraw()?.has_withdrawn(ids) {
        if began.elapsed() >= INSISTENCE {
            return Ok(false);
        }
        std::thread::sleep(INSIST_INTERVAL);
    }
    Ok(true)
}

pub fn rotate(args: RotateArgs) -> anyhow::Result<()> {
    let path = args.cluster.path.display();
    args.cluster.load()?.require(Role::Operator)?;
    let _turn = crate::file_lock::lock(&args.cluster.path).with_context(|| format!("cannot lock {path}"))?;
    let mut file = args.cluster.load()?;
    if args.finish {
        retire_old_keys(&file, args.force)?;
        file.end_rotation();
        file.update(&args.cluster.path)?;
        return crate::print(&format!(
            "Done: the old secret and its keys are retired. Replace every copy of {path}, backups too.\n"
        ));
    }
    file.begin_rotation()?;
    file.update(&args.cluster.path)?;
    crate::print(&format!(
        "{path} has a new secret, and the old keys still work. Grant each node's and program's file anew, and put it where the \
         old one is. Nothing needs a restart. Then run\n  holdfast rotate --finish --cluster {path}\n"
    ))
}

fn retire_old_keys(file: &ClusterFile, force: bool) -> anyhow::Result<()> {
    let old =
        file.keys().get(1).context("no rotation is under way. Begin one with `holdfast rotate`")?.authority;
    // Another copy of the operator's file may have begun a rotation of its own. Its keys are no better than the old ones.
    let newest = file.keys()[0].authority;
    let is_old = |key: &Key| key.authority != newest;
    let is_unused = |survey: &KeySurvey| !survey.in_use().keys().any(is_old);
    let mut surveyor = surveyor(file)?;
    // A node's first answer may be from before it has read its file.
    let has_asked = Cell::new(false);
    let is_done =
        |it: &KeySurvey| has_asked.replace(true) && is_unused(it) && (force || it.silent.is_empty());
    let survey = surveyor.reload_keys(ROTATE_PATIENCE, is_done)?;
    let was_finished = survey.reports.values().any(|report| report.saved.contains(&old));
    ensure!(
        !was_finished || survey.in_use().keys().all(|key| [old, newest].contains(&key.authority)),
        "nothing was retired: this file's rotation has been finished, and a later one has begun. Use the operator's newest file"
    );
    let renewed = survey.reports.values().filter(|report| !is_old(&report.own)).count();
    ensure!(
        2 * renewed > survey.reports.len() + survey.silent.len(),
        "nothing was retired, since that would stop the cluster: only {renewed} of its nodes run with a file that this one's new secret has granted"
    );
    ensure!(
        survey.holds_for_most_of_root(|report| !is_old(&report.own)),
        "nothing was retired, since that would stop the cluster: most of the root's nodes do not answer, or have no file that this one's new secret has granted"
    );
    ensure!(
        force || is_unused(&survey),
        "nothing was retired, since these old keys are in use. Replace their files, or cut them off with --force\n{}",
        table(&survey, file, is_old).trim_end()
    );
    ensure!(
        force || survey.silent.is_empty(),
        "nothing was retired, since nodes {:?} do not answer. With --force they stay out until they have new files",
        survey.silent
    );
    let others = survey.in_use().into_keys().filter(is_old).map(|key| key.authority);
    withdraw(&mut surveyor, &others.chain([old]).collect())
}
