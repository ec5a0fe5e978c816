//! Machines that fail and return, in clusters with cells.

use super::*;

/// Machines of `each` nodes.
struct Fleet {
    cluster: Cluster,
    each: usize,
}

impl Fleet {
    fn new(machines: usize, each: usize, homes: u32) -> Fleet {
        let names = String::from_iter((0..machines).map(|machine| format!("m{machine} ").repeat(each)));
        Fleet { cluster: Cluster::new(&names, homes), each }
    }

    fn nodes_of(&self, machine: usize) -> std::ops::Range<NodeId> {
        (machine * self.each) as NodeId..((machine + 1) * self.each) as NodeId
    }

    fn count_replicas(&self, is_on: impl Fn(NodeId) -> bool) -> usize {
        self.cluster.view.homes.iter().flat_map(|home| &home.wanted).filter(|&&node| is_on(node)).count()
    }

    fn replicas_on(&self, machine: usize) -> usize {
        self.count_replicas(|node| self.nodes_of(machine).contains(&node))
    }

    fn replicas_on_gateways(&self) -> usize {
        self.count_replicas(|node| self.each > 1 && (node as usize).is_multiple_of(self.each))
    }

    /// Returns how many replicas were copied.
    fn settle_without(&mut self, machines: &[usize]) -> usize {
        self.cluster.gone = machines.iter().flat_map(|&machine| self.nodes_of(machine)).collect();
        self.cluster.settle()
    }

    fn replace(&mut self, machine: usize) -> usize {
        self.cluster.add(&format!("m{} ", self.cluster.view.nodes.len() / self.each).repeat(self.each));
        self.nodes_of(machine).for_each(|node| self.cluster.order(Step::Assign(node, Duty::Draining)));
        self.cluster.settle()
    }

    fn sets(&self) -> BTreeSet<Vec<NodeId>> {
        let machines = |home: &GroupView| sorted(home.wanted.iter().map(|node| node / self.each as NodeId));
        self.cluster.view.homes.iter().map(machines).collect()
    }

    /// How many pairs of machines stop a home if they fail together.
    fn fatal_pairs(&self) -> usize {
        BTreeSet::from_iter(
            self.sets().iter().flat_map(|it| [(it[0], it[1]), (it[0], it[2]), (it[1], it[2])]),
        )
        .len()
    }
}

#[test]
fn a_dead_machine_costs_only_its_replicas_and_gets_the_same_back() {
    for (machines, each, homes, lost) in [(64, 8, 448, 21), (64, 1, 128, 6), (32, 4, 32, 3), (30, 3, 45, 3)] {
        let mut fleet = Fleet::new(machines, each, homes);
        assert_eq!((fleet.settle_without(&[]), fleet.replicas_on(20)), (0, lost));
        let (founded, pairs) = (fleet.cluster.view.homes.clone(), fleet.fatal_pairs());
        assert_eq!((fleet.settle_without(&[20]), fleet.replicas_on_gateways()), (lost, 0));
        // Where the shares were uneven, the emptiest node may be a stranger.
        assert!(fleet.fatal_pairs() <= pairs || !(homes as usize).is_multiple_of(machines));
        assert_eq!(fleet.settle_without(&[]), lost);
        assert_eq!(fleet.cluster.view.homes, founded);
    }
}

#[test]
fn repairs_that_overlap_leave_no_trace() {
    let mut fleet = Fleet::new(64, 8, 448);
    let founded = fleet.sets();
    for round in 0..30 {
        fleet.settle_without(&[round * 37 % 64, (round + 1) * 37 % 64]);
        assert!(fleet.fatal_pairs() <= 128 * 11 / 10 && fleet.replicas_on_gateways() == 0, "round {round}");
    }
    fleet.settle_without(&[]);
    assert_eq!((fleet.sets(), founded.len()), (founded, 64));
}

#[test]
fn nor_do_they_once_a_machine_has_been_replaced() {
    let mut fleet = Fleet::new(64, 8, 448);
    assert_eq!((fleet.replace(0), fleet.replicas_on(64)), (21, 21));
    for round in 1..=30 {
        assert_eq!(fleet.settle_without(&[round * 37 % 64]), 21);
        assert_eq!(fleet.settle_without(&[]), 21);
    }
    assert_eq!((fleet.sets().len(), fleet.fatal_pairs(), fleet.replicas_on_gateways()), (64, 128, 0));
}

#[test]
fn new_machines_take_whole_sets() {
    let mut fleet = Fleet::new(64, 8, 448);
    (64..72).for_each(|machine| fleet.cluster.add(&format!("m{machine} ").repeat(8)));
    assert_eq!((fleet.settle_without(&[]), fleet.sets().len(), fleet.replicas_on_gateways()), (112, 64, 0));
}

#[test]
fn repairs_after_a_growth_leave_no_trace() {
    let mut fleet = Fleet::new(64, 8, 448);
    (64..72).for_each(|machine| fleet.cluster.add(&format!("m{machine} ").repeat(8)));
    fleet.settle_without(&[]);
    let before = fleet.fatal_pairs();
    for round in 1..=30 {
        fleet.settle_without(&[round * 37 % 64]);
        fleet.settle_without(&[]);
    }
    let after = fleet.fatal_pairs();
    holdfast_known::known_issue("repairs-raise-pairs", "fatal pairs", || {
        assert!(after <= before, "{before} fatal pairs have become {after}")
    });
}

#[test]
fn a_single_dead_node_makes_no_new_set() {
    let mut fleet = Fleet::new(64, 8, 448);
    fleet.cluster.gone.push(8 * 20 + 3);
    assert_eq!((fleet.cluster.settle(), fleet.fatal_pairs(), fleet.sets().len()), (3, 128, 64));
}

#[test]
fn a_gateway_holds_a_replica_only_while_no_other_node_can() {
    let mut fleet = Fleet::new(24, 2, 1);
    let lost = fleet.cluster.view.homes[0].wanted[2];
    fleet.cluster.gone = (lost..48).step_by(2).collect();
    assert_eq!((fleet.cluster.settle(), fleet.replicas_on_gateways()), (1, 1));
    fleet.cluster.gone.pop();
    assert_eq!((fleet.cluster.settle(), fleet.replicas_on_gateways()), (1, 0));
}
