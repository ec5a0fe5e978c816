//! The root leader's verdicts on which nodes [cannot be reached](holdfast_wire::reach).
//!
//! Anybody's complaint makes a node a suspect. A sample of the nodes and one of the programs then test it, and it is unreachable while
//! most of either sample fail. So one bad link deposes nobody, unless all who need the node are behind it.

use std::collections::BTreeMap;

use holdfast_wire::ids::NodeId;
use holdfast_wire::reach::{Finding, Obstacle, SAMPLE_SIZE, Suspects, TesterId, Unreachable};
use holdfast_wire::time::Now;

use crate::host::Host;
use crate::placement::Presence;

/// Each is named in every pulse, and tested by the same few programs.
const MOST_SUSPECTS: usize = 64;

#[derive(Debug)]
pub(super) struct Reach {
    cases: BTreeMap<NodeId, Case>,
}

#[derive(Debug, Default)]
struct Case {
    complained_at: Now,
    /// The last leader suspected it too, and so had heard it.
    is_inherited: bool,
    nodes: Sample,
    programs: Sample,
}

#[derive(Debug, Default)]
struct Sample {
    /// What each tester has last met, if anything, and when it said so.
    results: BTreeMap<TesterId, (Option<Obstacle>, Now)>,
    /// What most of them have met, and when that was last so.
    verdict: Option<(Obstacle, Now)>,
}

impl Sample {
    fn hear(&mut self, by: TesterId, obstacle: Option<Obstacle>, cx: &Host) {
        let now = cx.clock.now;
        self.results.retain(|_, (_, at)| now < *at + cx.timers.probation);
        self.results.insert(by, (obstacle, now));
        // Those who are in trouble also speak unasked, and must not outweigh the sample.
        if self.results.len() > SAMPLE_SIZE {
            self.results.pop_last();
        }
        let failed = self.results.values().filter(|it| it.0.is_some()).count();
        // Nodes can do without one of their links, and a lone program cannot.
        let least = if matches!(by, TesterId::Node(_)) { 2 } else { 1 };
        match (obstacle, failed >= least && failed * 2 > self.results.len()) {
            (Some(obstacle), true) => self.verdict = Some((obstacle, now)),
            // A success is known sooner than a failure, so a new leader hears of those first.
            (None, false) => _ = self.verdict.take_if(|(_, at)| now >= *at + cx.timers.probation),
            _ => {}
        }
    }
}

impl Case {
    fn verdict(&self) -> Option<Unreachable> {
        let (obstacle, _) = self.nodes.verdict.or(self.programs.verdict)?;
        Some(Unreachable { obstacle, is_for_programs_only: self.nodes.verdict.is_none() })
    }
}

impl Reach {
    /// The last leader's verdicts stand, since one of them may be why it no longer leads.
    pub fn new(cx: &Host) -> Reach {
        let inherit = |&(node, verdict): &(NodeId, Option<Unreachable>)| {
            let mut case = Case { complained_at: cx.clock.now, is_inherited: true, ..Case::default() };
            if let Some(Unreachable { obstacle, is_for_programs_only }) = verdict {
                let sample = if is_for_programs_only { &mut case.programs } else { &mut case.nodes };
                sample.verdict = Some((obstacle, cx.clock.now));
            }
            (node, case)
        };
        Reach { cases: cx.health.suspects.0.iter().map(inherit).collect() }
    }

    /// A node that has lately been silent may have been paused or down, so a failure says nothing of the way to it.
    pub fn hear(&mut self, by: TesterId, node: NodeId, finding: Finding, presence: Presence, cx: &Host) {
        let is_complaint = finding != Finding::Reached && presence >= Presence::Up;
        if is_complaint && (self.cases.len() < MOST_SUSPECTS || self.cases.contains_key(&node)) {
            self.cases.entry(node).or_default().complained_at = cx.clock.now;
        }
        let Some(case) = self.cases.get_mut(&node) else { return };
        let before = case.verdict();
        let obstacle = match finding {
            Finding::Reached => None,
            Finding::Blocked(obstacle) if presence == Presence::Steady || before.is_some() => Some(obstacle),
            Finding::Blocked(_) | Finding::Missed => return,
        };
        match by {
            TesterId::Node(_) => case.nodes.hear(by, obstacle, cx),
            TesterId::Program(_) => case.programs.hear(by, obstacle, cx),
        }
        match (before, case.verdict()) {
            (None, Some(verdict)) => tracing::warn!(node, ?verdict, "a node runs, but cannot be reached"),
            (Some(_), None) => tracing::info!(node, "a node can be reached again"),
            _ => {}
        }
    }

    /// A verdict outlasts its testers by a minute, so that not each short program has to wait for one of its own.
    pub fn expire(&mut self, cx: &Host) {
        let now = cx.clock.now;
        self.cases.retain(|_, case| {
            for sample in [&mut case.nodes, &mut case.programs] {
                sample.verdict.take_if(|(_, at)| now >= *at + cx.timers.memory * 3);
            }
            case.verdict().is_some() || now < case.complained_at + cx.timers.probation
        });
    }

    pub fn has_inherited(&self, node: NodeId) -> bool {
        self.cases.get(&node).is_some_and(|case| case.is_inherited)
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.cases.get(&node).and_then(Case::verdict).is_none()
    }

    pub fn suspects(&self) -> Suspects {
        Suspects(self.cases.iter().map(|(&node, case)| (node, case.verdict())).collect())
    }
}
