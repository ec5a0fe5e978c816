//! Waiting until every node of a salvage has answered that it cannot supply what the damaged replicas lack.
//!
//! Only those answers end the wait with success. A clock can only make it fail.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::bail;
use holdfast_admin::{Survey, Surveyor};
use holdfast_wire::status::{ReplicaStatus, Search};
use holdfast_wire::timers::Timers;
use holdfast_wire::{GroupId, NodeId};

/// How long a replica may be lent nothing, and how long in all it may miss a lender's answers.
const PATIENCE: Duration = Duration::from_secs(30);

/// The waits of all the damaged replicas.
pub struct Repairs {
    waits: BTreeMap<(NodeId, GroupId), Wait>,
    /// A replica counts a lender as heard until it has been silent for this long.
    probation: Duration,
}

struct Wait {
    looked_at: Instant,
    received: u64,
    received_at: Instant,
    /// A link that is cut again and again restarts a fetch for ever, so its cuts add up.
    unheard_for: Duration,
    heard_all: bool,
}

impl Repairs {
    pub fn new(timers: &Timers) -> Repairs {
        Repairs { waits: BTreeMap::new(), probation: timers.probation }
    }

    /// Whether no damaged replica of these groups can get any more from the nodes in the `survey`.
    pub fn have_ended(
        &mut self,
        surveyor: &mut Surveyor,
        survey: &Survey,
        groups: &[GroupId],
    ) -> anyhow::Result<bool> {
        let mut lenders = BTreeMap::new();
        for status in survey.statuses() {
            for replica in
                status.replicas.iter().filter(|it| it.repair.is_some() && groups.contains(&it.group))
            {
                lenders.insert((status.node, replica.group), holders(survey, replica.group));
            }
        }
        let mut searches = surveyor.searches(&lenders);
        let mut have_ended = true;
        for ((node, group), lenders) in lenders {
            let Some(search) = searches.remove(&(node, group)).unwrap_or(Some(Search::default())) else {
                continue;
            };
            let unheard = Vec::from_iter(lenders.iter().copied().filter(|it| !search.heard.contains(it)));
            if self.waits.is_empty() {
                holdfast_cli::say!("Waiting while the damaged replicas borrow from the others.");
            }
            let wait = self.waits.entry((node, group)).or_insert_with(Wait::new);
            let has_ended = search.is_exhausted && unheard.is_empty();
            if !wait.may_go_on(&search, has_ended, unheard.is_empty(), self.probation) {
                let silent = if unheard.is_empty() { lenders } else { unheard };
                bail!(
                    "node {node} cannot borrow what {group} lacks, since nodes {silent:?} have not answered whether they have it. \
                     Mend their link, or stop the nodes that cannot be reached and name them in --without. Then run this again"
                );
            }
            have_ended &= has_ended;
        }
        Ok(have_ended)
    }
}

impl Wait {
    fn new() -> Wait {
        let now = Instant::now();
        Wait { looked_at: now, received: 0, received_at: now, unheard_for: Duration::ZERO, heard_all: false }
    }

    fn may_go_on(&mut self, search: &Search, has_ended: bool, hears_all: bool, probation: Duration) -> bool {
        let now = Instant::now();
        if !hears_all {
            let at_least = if self.heard_all { probation } else { Duration::ZERO };
            self.unheard_for += at_least.max(now - self.looked_at);
        }
        self.heard_all = hears_all;
        if has_ended || search.received != self.received {
            self.received = search.received;
            self.received_at = now;
        }
        self.looked_at = now;
        has_ended || self.unheard_for.max(now - self.received_at) < PATIENCE
    }
}

/// The nodes that have something of the group. The others' statuses are their answer that they can supply nothing.
fn holders(survey: &Survey, group: GroupId) -> Vec<NodeId> {
    let holds = |it: &ReplicaStatus| it.group == group && (it.last.index > 0 || it.repair.is_some());
    survey.statuses().filter(|status| status.replicas.iter().any(holds)).map(|status| status.node).collect()
}

/// Whether both surveys show the same processes, with the same damage in these groups.
pub fn are_unchanged(before: &Survey, after: &Survey, groups: &[GroupId]) -> bool {
    let damage = |survey: &Survey| {
        let replicas =
            survey.statuses().flat_map(|it| it.replicas.iter().map(|replica| (it.process, replica)));
        let damaged = replicas.filter(|(_, it)| it.repair.is_some() && groups.contains(&it.group));
        Vec::from_iter(damaged.map(|(process, it)| (process, it.group, it.last, it.repair)))
    };
    let answering = |survey: &Survey| Vec::from_iter(survey.statuses().map(|it| it.node));
    damage(before) == damage(after) && answering(before) == answering(after)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_cuts_add_up_although_the_fetch_begins_anew_after_each() {
        let (mut wait, mut search) = (Wait::new(), Search::default());
        let outlasts_a_cut = |_: &u32| {
            search.received += 1;
            [true, false]
                .into_iter()
                .all(|hears_all| wait.may_go_on(&search, false, hears_all, PATIENCE / 15))
        };
        assert!((1..15).contains(&(0..100).take_while(outlasts_a_cut).count()));
    }
}
