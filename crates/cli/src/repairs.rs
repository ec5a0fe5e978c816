//! Waiting until the damaged replicas of a salvage have had all that the others can lend them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_admin::{Survey, Surveyor};
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, NodeId};

/// A replica asks everybody anew more than twice in this time.
const REST: Duration = Duration::from_secs(5);
/// How long a repair may stand still beside a cut.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Another host of the group that answered `before`, and now does not, or has lost touch with this node.
fn out_of_touch(before: &Survey, survey: &Survey, node: NodeId, group: GroupId) -> Option<NodeId> {
    let view = &survey.view;
    let is_apart = |other: NodeId| {
        let machine = |node: NodeId| view.nodes.get(node as usize).map(|it| it.machine());
        machine(other) != machine(node)
    };
    // Nodes of one machine probe each other only if there is no other.
    let is_probed = |other| is_apart(other) || !view.node_ids().any(is_apart);
    let hears = |one, other| survey.status_of(one).is_some_and(|it| it.heard.contains(&other));
    let mut others = view.group(group)?.hosts().filter(|&it| it != node && before.status_of(it).is_some());
    others.find(|&other| {
        survey.status_of(other).is_none() || is_probed(other) && !(hears(node, other) && hears(other, node))
    })
}

/// What has been seen of a replica's fetches. A vain one is repeated for ever, so only getting further counts.
#[derive(Default)]
struct Fetches {
    latest: u64,
    furthest: u64,
    /// One has begun anew since the last new cut or change in a replica, either of which may end a useful one.
    has_restarted: bool,
}

impl Fetches {
    fn get_further(&mut self, pages: u64) -> bool {
        if pages < std::mem::replace(&mut self.latest, pages)
            && !std::mem::replace(&mut self.has_restarted, true)
        {
            self.furthest = 0;
        }
        let is_further = pages > self.furthest;
        self.furthest = self.furthest.max(pages);
        is_further
    }
}

/// Returns once no repair in these groups has got any further for a while, although their nodes heard each other.
pub fn await_rest(surveyor: &mut Surveyor, before: &Survey, groups: &[GroupId]) -> anyhow::Result<()> {
    let mut fetches = BTreeMap::<_, Fetches>::new();
    let mut states = BTreeSet::new();
    let mut cuts = BTreeSet::new();
    let mut moved_at = Instant::now();
    let mut cut_at = moved_at;
    let mut had_root = true;
    loop {
        let mut has_rested = moved_at.max(cut_at).elapsed() >= REST;
        let survey = surveyor.reach()?;
        let replicas =
            || survey.statuses().flat_map(|it| it.replicas.iter().map(|replica| (it.node, replica)));
        let concerned = || replicas().filter(|(_, it)| groups.contains(&it.group));
        // The root's return may be the end of a cut, during which no repair could get further.
        let has_root =
            replicas().any(|(_, it)| it.group == GroupId::Root && it.standing == Standing::Leading);
        if has_root && !had_root {
            (cut_at, has_rested) = (Instant::now(), false);
        }
        had_root = has_root;
        let (mut is_seeking, mut has_moved) = (false, false);
        for (node, it) in concerned() {
            let lack = it.repair.map(|lack| (it.last.index, lack.lost_pages, lack.missing_entries));
            if states.insert((node, it.group, lack)) {
                fetches.values_mut().for_each(|it| it.has_restarted = false);
                fetches.entry((node, it.group)).and_modify(|it| *it = Fetches::default());
                has_moved = true;
            }
        }
        for (node, replica) in concerned().filter(|(_, it)| it.repair.is_some()) {
            let cut_from = out_of_touch(before, &survey, node, replica.group);
            let has_lender =
                replicas().any(|(other, it)| other != node && it.group == replica.group && it.last.index > 0);
            if !has_lender && cut_from.is_none_or(|other| survey.status_of(other).is_some()) {
                continue;
            }
            if fetches.is_empty() {
                holdfast_cli::say!("Waiting while the damaged replicas borrow from the others.");
            }
            is_seeking = true;
            let fetches = fetches.entry((node, replica.group)).or_default();
            if let Some(other) = cut_from {
                anyhow::ensure!(
                    moved_at.elapsed() < PATIENCE,
                    "node {node} cannot borrow what {} lacks, since it does not keep in touch with node {other}. Mend their link, \
                     or stop node {other} and name it in --without. Then run this again",
                    replica.group
                );
                (cut_at, has_rested) = (Instant::now(), false);
                fetches.has_restarted &= !cuts.insert((node, replica.group, other));
            }
            has_moved |= fetches.get_further(replica.pages_received);
        }
        if !is_seeking || has_rested && !has_moved {
            return Ok(());
        }
        if has_moved {
            moved_at = Instant::now();
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_that_begins_anew_counts_once() {
        let mut fetches = Fetches::default();
        let seen = [5, 9, 0, 4, 9, 0, 4, 9, 10].map(|pages| fetches.get_further(pages));
        assert_eq!(seen, [true, true, false, true, true, false, false, false, true]);
    }
}
