//! A process's part in finding out whether a node [can be reached](holdfast_wire::reach): whom it dials, and what it tells the root.
//!
//! A failed dial may be the dialler's fault: its own link may be bad, or its machine too busy. So when a dial is overdue, the process
//! also dials two *controls* on other machines. It blames the node only if one of those answers promptly.
//! A program that needs the node then goes through a control that has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use holdfast_wire::ids::{Epoch, NodeId};
use holdfast_wire::reach::{
    DialProgress, Finding, Findings, Obstacle, SAMPLE_SIZE, Suspects, TestDial, TesterId,
};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use holdfast_wire::view::View;
use rustc_hash::FxBuildHasher;

/// A dial fails once it has got no further for this many times what a control may take in all. One that is only slow does not.
const PATIENCE_IN_STALLS: u32 = 3;
/// A process that misses more nodes than this is probably cut off itself.
const MOST_OWN_TARGETS: usize = 16;
/// A process has one voice, however many compute nodes it is. Only its oldest few dial for that.
const SAMPLED_PER_PROCESS: usize = 2;

/// Makes the test dials of one node or compute node.
#[derive(Debug)]
pub struct Tester {
    id: TesterId,
    /// A program's.
    epoch: Option<Epoch>,
    /// A node on this process's machine.
    local: Option<NodeId>,
    timers: Timers,
    /// The nodes that this process has reasons of its own to test, and until when.
    own_targets: BTreeMap<NodeId, Now>,
    /// The nodes that have lately kept this program waiting, and when they last did.
    awaited: BTreeMap<NodeId, Now>,
    ways_round: BTreeMap<NodeId, NodeId>,
    dials: Vec<TestDial>,
    /// The last dial to each node, for as long as it may be another's control.
    results: BTreeMap<NodeId, DialResult>,
    told: Vec<(NodeId, Finding)>,
    tell_again_at: Now,
    /// Whether this process is among each suspect's testers, as of this version of the view.
    samples: (u64, BTreeMap<NodeId, bool>),
    /// The node of the last dial that was answered, if that was slow.
    slow_answer: Option<NodeId>,
    /// It begins no dial before this.
    rests_until: Now,
    is_sparing: bool,
    /// It tests only suspects before this.
    spares_until: Now,
}

#[derive(Clone, Copy, Debug)]
struct DialResult {
    began: Now,
    ended: Now,
    /// None if it failed, and so did its controls.
    finding: Option<Finding>,
}

fn program_id(name: &str) -> TesterId {
    TesterId::Program(FxBuildHasher.hash_one(name))
}

fn is_one_machine(view: &View) -> bool {
    view.nodes.iter().all(|it| it.machine() == view.nodes[0].machine())
}

/// One node of each machine but those of `node` and `local`, going round from `node`. Where all share a machine, each counts as one.
/// Those that lead something come first, since a dead machine leads nothing.
fn others(view: &View, node: NodeId, local: Option<NodeId>) -> impl Iterator<Item = NodeId> {
    let is_one_machine = is_one_machine(view);
    let machine = move |node: NodeId| {
        view.nodes.get(node as usize).map(|it| if is_one_machine { &it.address } else { it.machine() })
    };
    let mut taken = BTreeSet::from([machine(node), local.and_then(machine)]);
    let later = view.node_ids().filter(move |&it| it > node);
    let mut leads = vec![false; view.nodes.len()];
    for (leader, _) in view.groups().filter_map(|(_, group)| group.leader) {
        if let Some(leads) = leads.get_mut(leader as usize) {
            *leads = true;
        }
    }
    let nodes = later.chain(view.node_ids().filter(|&it| it < node));
    let (leaders, rest): (Vec<_>, Vec<_>) = nodes.partition(|&it| leads[it as usize]);
    leaders.into_iter().chain(rest).filter(move |&it| taken.insert(machine(it)))
}

impl Tester {
    /// For this node.
    pub fn of_node(me: NodeId, timers: Timers) -> Tester {
        Tester::new(TesterId::Node(me), Some(me), timers)
    }

    /// For a compute node that joins under this name. `local` is a node on its machine.
    pub fn of_program(name: &str, local: Option<NodeId>, timers: Timers) -> Tester {
        Tester::new(program_id(name), local, timers)
    }

    fn new(id: TesterId, local: Option<NodeId>, timers: Timers) -> Tester {
        Tester {
            id,
            epoch: None,
            local,
            timers,
            own_targets: BTreeMap::new(),
            awaited: BTreeMap::new(),
            ways_round: BTreeMap::new(),
            dials: Vec::new(),
            results: BTreeMap::new(),
            told: Vec::new(),
            tell_again_at: Now::ZERO,
            samples: Default::default(),
            slow_answer: None,
            rests_until: Now::ZERO,
            is_sparing: false,
            spares_until: Now::ZERO,
        }
    }

    /// For the driver, after each round.
    #[inline]
    pub fn dials(&mut self) -> &mut [TestDial] {
        &mut self.dials
    }

    /// While so, this node tests a peer that has only asked for it less often. A program that needs the peer complains by itself.
    pub fn set_sparing(&mut self, is_sparing: bool) {
        self.is_sparing = is_sparing;
    }

    /// For a compute node, before [`Tester::advance`].
    pub fn set_epoch(&mut self, epoch: Option<Epoch>) {
        if self.epoch != epoch {
            self.epoch = epoch;
            self.samples.1.clear();
        }
    }

    /// The node has asked for a test, or has kept this process waiting.
    pub fn take_up(&mut self, node: NodeId, now: Now) {
        if self.own_targets.len() < MOST_OWN_TARGETS || self.own_targets.contains_key(&node) {
            self.own_targets.insert(node, now + self.timers.probation);
        }
    }

    /// The node that this program has [taken up](Tester::take_up) still keeps it waiting. It tests that node, in the sample or not.
    pub fn seek_way_to(&mut self, node: NodeId, now: Now) {
        if self.own_targets.contains_key(&node) {
            self.awaited.insert(node, now);
        }
    }

    /// Each node that this program needs and cannot dial, and the one to go through.
    pub fn ways_round(&self) -> &BTreeMap<NodeId, NodeId> {
        &self.ways_round
    }

    /// Call at least once a beat. Returns what the root is to be told, if that has changed or may have been lost.
    pub fn advance(&mut self, suspects: &Suspects, view: &View, now: Now) -> Option<Findings> {
        self.own_targets.retain(|_, until| now < *until);
        self.awaited.retain(|_, at| now < *at + self.timers.probation);
        // A node that the root does not hear is no suspect, so no way is kept to a dead one.
        let is_suspect = |node: NodeId| suspects.nodes().any(|it| it == node);
        self.ways_round.retain(|node, _| self.own_targets.contains_key(node) || is_suspect(*node));
        self.end_dials(view, now);
        let mut targets = BTreeSet::from_iter(suspects.nodes().filter(|&node| self.is_in_sample(node, view)));
        targets.extend(self.own_targets.keys().chain(self.ways_round.keys()));
        let mut nodes = Vec::new();
        for node in targets {
            let id = self.id;
            let finding = match id {
                // After a node's pause, every program has missed it.
                TesterId::Program(_) if !self.is_in_sample(node, view) => {
                    let is_under_way = self.dials.iter().any(|it| it.node == node);
                    if is_under_way || self.awaits(node, now) || self.ways_round.contains_key(&node) {
                        self.test(node, view, now);
                    }
                    Some(Finding::Missed)
                }
                _ if now < self.spares_until && !is_suspect(node) && self.dials.is_empty() => None,
                _ => self.test(node, view, now),
            };
            let is_news = |it: &Finding| *it != Finding::Reached || is_suspect(node);
            nodes.extend(finding.filter(is_news).map(|finding| (node, finding)));
        }
        if nodes.is_empty() || nodes == self.told && now < self.tell_again_at {
            return None;
        }
        self.told.clone_from(&nodes);
        self.tell_again_at = now + self.timers.stall;
        Some(Findings { by: self.id, nodes })
    }

    fn is_in_sample(&mut self, suspect: NodeId, view: &View) -> bool {
        if self.samples.0 != view.version {
            self.samples = (view.version, BTreeMap::new());
        }
        *self.samples.1.entry(suspect).or_insert_with(|| match self.id {
            TesterId::Node(me) => others(view, suspect, None).take(SAMPLE_SIZE).any(|it| it == me),
            TesterId::Program(_) => {
                let programs = view.computes.values().map(|it| program_id(&it.name));
                let mut earlier = BTreeSet::new();
                let older = view.computes.iter().filter(|(epoch, _)| Some(**epoch) < self.epoch);
                programs.filter(|&it| it < self.id && earlier.insert(it)).nth(SAMPLE_SIZE - 1).is_none()
                    && older.filter(|(_, it)| program_id(&it.name) == self.id).count() < SAMPLED_PER_PROCESS
            }
        })
    }

    /// Dials the node once in an outage. Returns what is known of it just now.
    fn test(&mut self, node: NodeId, view: &View, now: Now) -> Option<Finding> {
        self.dial_unless_since(node, now.saturating_sub(self.timers.outage), now);
        let due = self.dials.iter().find(|it| it.node == node).map(|it| it.began + self.timers.stall);
        let overdue_since = due.filter(|&due| now >= due);
        if let Some(since) = overdue_since {
            let controls = self.controls(node, since, view);
            controls.iter().for_each(|&control| self.dial_unless_since(control, since, now));
            // A busy or paused node's kernel still takes connections. So if this one has not, the program need not wait for the verdict.
            let is_shut =
                self.dials.iter().any(|it| (it.node, it.progress) == (node, DialProgress::Dialling));
            let has_answered = |it: &DialResult| it.finding == Some(Finding::Reached) && it.began >= since;
            if is_shut
                && self.awaits(node, now)
                && !self.ways_round.contains_key(&node)
                && controls.iter().any(|control| self.results.get(control).is_some_and(has_answered))
            {
                self.choose_way(node, since, now);
            }
        }
        // The root takes a failure for recent.
        let result = self.results.get(&node).filter(|it| now < it.ended + self.timers.outage);
        result.and_then(|it| it.finding).or(overdue_since.map(|_| Finding::Missed))
    }

    /// The likeliest to answer may be down or behind the same wall, so each test draws a second.
    fn controls(&self, node: NodeId, since: Now, view: &View) -> Vec<NodeId> {
        let mut others = others(view, node, self.local);
        let likeliest = others.next();
        let drawn = others.min_by_key(|&it| FxBuildHasher.hash_one((it, since)));
        likeliest.into_iter().chain(drawn).collect()
    }

    fn awaits(&self, node: NodeId, now: Now) -> bool {
        self.awaited.get(&node).is_some_and(|&at| now < at + self.timers.failover)
    }

    /// A dial to the node has failed. If the program needs a way there, or its way is of no use, it takes the next that has answered.
    fn choose_way(&mut self, node: NodeId, began: Now, now: Now) {
        let former = self.ways_round.get(&node).copied();
        let has_answered = |it: &DialResult| it.finding == Some(Finding::Reached) && it.ended > began;
        let answered = self.results.iter().filter(|(_, it)| has_answered(it)).map(|(&way, _)| way);
        let ways = BTreeSet::from_iter(answered.chain(self.local).filter(|&way| way != node));
        let is_needed = self.awaits(node, now) || former.is_none() && self.awaited.contains_key(&node);
        if is_needed && let Some(&way) = ways.iter().find(|&&way| Some(way) > former).or(ways.first()) {
            self.ways_round.insert(node, way);
        }
    }

    fn dial_unless_since(&mut self, node: NodeId, since: Now, now: Now) {
        let is_recent = self.results.get(&node).is_some_and(|it| it.began >= since);
        if !is_recent && now >= self.rests_until && self.dials.iter().all(|it| it.node != node) {
            self.dials.push(TestDial {
                node,
                began: now,
                progress: DialProgress::Wanted,
                seen: (DialProgress::Dialling, now),
                is_local: false,
            });
        }
    }

    /// Slow answers from two machines in a row show that this process is swamped, or that all are. No control would be prompt,
    /// and handshakes are dear, so it rests.
    fn note_answer(&mut self, node: NodeId, is_slow: bool, view: &View, now: Now) {
        let machine = |node: NodeId| view.nodes.get(node as usize).map(|it| it.machine());
        let is_apart = |last| last != node && (machine(last) != machine(node) || is_one_machine(view));
        if is_slow && self.slow_answer.is_some_and(is_apart) {
            self.rests_until = now + self.timers.give_up;
        }
        self.slow_answer = is_slow.then_some(node);
        if self.is_sparing && now >= self.spares_until {
            self.spares_until = now + self.timers.give_up;
        }
    }

    fn end_dials(&mut self, view: &View, now: Now) {
        let Timers { stall, probation, .. } = self.timers;
        for dial in self.dials.iter_mut().filter(|it| it.progress > it.seen.0) {
            dial.seen = (dial.progress, now);
        }
        let has_ended = |it: &mut TestDial| {
            it.progress == DialProgress::Answered || now >= it.seen.1 + stall * PATIENCE_IN_STALLS
        };
        for TestDial { node, began, progress, is_local, .. } in
            Vec::from_iter(self.dials.extract_if(.., has_ended))
        {
            if is_local && !is_one_machine(view) {
                self.local = Some(node);
            }
            let was_prompt = |it: &DialResult| {
                it.finding == Some(Finding::Reached) && it.began > began && it.ended <= it.began + stall
            };
            let is_own_fault = || {
                let mut controls = others(view, node, self.local);
                !controls.any(|control| self.results.get(&control).is_some_and(was_prompt))
            };
            let finding = match progress {
                DialProgress::Answered => Some(Finding::Reached),
                DialProgress::Wanted => None,
                _ if is_own_fault() => None,
                DialProgress::Connected | DialProgress::Greeted => {
                    Some(Finding::Blocked(Obstacle::NoLargePackets))
                }
                DialProgress::Dialling => Some(Finding::Blocked(Obstacle::NoConnection)),
            };
            self.results.insert(node, DialResult { began, ended: now, finding });
            if finding == Some(Finding::Reached) {
                self.ways_round.remove(&node);
                self.note_answer(node, now > began + stall, view, now);
            } else {
                self.choose_way(node, began, now);
            }
        }
        self.results.retain(|_, it| now < it.ended + probation);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::layout::{Layout, NodeInfo};
    use holdfast_wire::view::ComputeView;

    use super::*;

    #[test]
    fn a_process_with_many_attachments_dials_a_suspect_only_a_few_times() {
        let layout = Layout::new(vec![NodeInfo { address: "node:1".into(), domain: String::new() }], 1, 1, 1);
        let computes = (1..=80).map(|epoch| (epoch, ComputeView { peer: epoch, name: "solver".into() }));
        let view = View { computes: computes.collect(), ..View::initial(&layout) };
        let dials = |epoch| {
            let mut tester = Tester::of_program("solver", None, layout.node_timers());
            tester.set_epoch(Some(epoch));
            tester.advance(&Suspects(vec![(0, None)]), &view, Now::from_secs(1));
            tester.dials().len()
        };
        assert_eq!((1..=80).map(dials).sum::<usize>(), SAMPLED_PER_PROCESS);
    }
}
