//! Waiting until the damaged replicas of a salvage have had all that the others can lend them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use holdfast_admin::Surveyor;
use holdfast_wire::GroupId;
use holdfast_wire::status::Standing;

/// A replica asks everybody anew more than twice in this time.
const REST: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once no repair in these groups has got any further for a while.
pub fn await_rest(surveyor: &mut Surveyor, groups: &[GroupId]) -> anyhow::Result<()> {
    // For each state of each replica, the most pages that it was seen to have fetched. A vain fetch is repeated for ever.
    let mut furthest = BTreeMap::new();
    let mut moved_at = Instant::now();
    let mut had_root = true;
    loop {
        let has_rested = moved_at.elapsed() >= REST;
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
