//! Waiting until the damaged replicas of a salvage have had all that the others can lend them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use holdfast_admin::{Survey, Surveyor};
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, NodeId};

/// A replica asks everybody anew more than twice in this time.
const REST: Duration = Duration::from_secs(5);
/// How long a repair may stand still beside a cut.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Another host of the group that answers, but that has lost touch with this node. Nodes of one machine do not probe each other.
fn out_of_touch(survey: &Survey, node: NodeId, group: GroupId) -> Option<NodeId> {
    let machine = |node: NodeId| survey.view.nodes.get(node as usize).map(|it| it.machine());
    let misses = |one, other| survey.status_of(one).is_some_and(|it| !it.heard.contains(&other));
    survey.view.group(group)?.hosts().find(|&other| {
        machine(other) != machine(node)
            && survey.status_of(other).is_some()
            && (misses(node, other) || misses(other, node))
    })
}

/// Returns once no repair in these groups has got any further for a while, although their nodes heard each other.
pub fn await_rest(surveyor: &mut Surveyor, groups: &[GroupId]) -> anyhow::Result<()> {
    // For each state of each replica, the most pages that it was seen to have fetched. A vain fetch is repeated for ever.
    let mut furthest = BTreeMap::new();
    let mut moved_at = Instant::now();
    let mut cut_at = moved_at;
    let mut had_root = true;
    loop {
        let mut has_rested = moved_at.max(cut_at).elapsed() >= REST;
        let survey = surveyor.reach()?;
        let replicas =
            || survey.statuses().flat_map(|it| it.replicas.iter().map(|replica| (it.node, replica)));
        // The root's return may be the end of a cut, during which no repair could get further.
        let has_root =
            replicas().any(|(_, it)| it.group == GroupId::Root && it.standing == Standing::Leading);
        let (mut is_seeking, mut has_moved) = (false, has_root && !had_root);
        had_root = has_root;
        for (node, replica) in replicas().filter(|(_, it)| groups.contains(&it.group)) {
            let Some(lack) = replica.repair else { continue };
            if !replicas().any(|(other, it)| other != node && it.group == replica.group && it.last.index > 0)
            {
                continue;
            }
            if furthest.is_empty() {
                holdfast_cli::say!("Waiting while the damaged replicas borrow from the others.");
            }
            is_seeking = true;
            if let Some(other) = out_of_touch(&survey, node, replica.group) {
                anyhow::ensure!(
                    moved_at.elapsed() < PATIENCE,
                    "node {node} cannot borrow what {} lacks, since it does not keep in touch with node {other}. Mend their link, \
                     or stop node {other} and name it in --without. Then run this again",
                    replica.group
                );
                (cut_at, has_rested) = (Instant::now(), false);
            }
            let state = (node, replica.group, replica.last.index, lack.lost_pages, lack.missing_entries);
            if furthest.get(&state) < Some(&replica.pages_received) {
                furthest.insert(state, replica.pages_received);
                has_moved = true;
            }
        }
        if has_moved {
            moved_at = Instant::now();
        } else if has_rested || !is_seeking {
            return Ok(());
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
}
