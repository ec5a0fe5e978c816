use std::collections::BTreeSet;
use std::time::Instant;

use holdfast_wire::identity::{ProcessId, Registration};
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::view::orders::Step;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

mod large;

/// A cluster whose groups do at once what the planner wants.
struct Cluster {
    planner: Planner,
    view: View,
    gone: Vec<NodeId>,
    /// These may not lead.
    barred: Vec<NodeId>,
}

/// `name` is a machine's, and its first letter is the domain.
fn info(id: usize, name: &str) -> NodeInfo {
    NodeInfo { address: format!("{name}:{}", 7000 + id), domain: name[..1].into() }
}

fn names(prefix: &str, ids: std::ops::Range<usize>) -> String {
    ids.map(|id| format!("{prefix}{id} ")).collect()
}

impl Cluster {
    fn new(machines: &str, homes: u32) -> Cluster {
        let nodes = machines.split_whitespace().enumerate().map(|(id, name)| info(id, name)).collect();
        let layout = Layout::new(nodes, homes, 3, 1);
        Cluster {
            planner: Planner::new(&layout),
            view: View::initial(&layout),
            gone: Vec::new(),
            barred: Vec::new(),
        }
    }

    fn order(&mut self, step: Step) {
        self.view.apply(&Change::Ordered(self.view.order(vec![step])));
    }

    fn add(&mut self, machines: &str) {
        for name in machines.split_whitespace() {
            let id = self.view.nodes.len();
            self.order(Step::Add(id as NodeId, info(id, name)));
        }
    }

    fn facts(&self) -> Facts {
        let node = |node| NodeFacts {
            presence: if self.gone.contains(&node) { Presence::Gone } else { Presence::Steady },
            may_lead: !self.barred.contains(&node),
            ..NodeFacts::WELL
        };
        let groups =
            self.view.groups().map(|(id, _)| (id, GroupFacts { is_steady: true, ..GroupFacts::default() }));
        Facts { nodes: (0..self.view.nodes.len() as NodeId).map(node).collect(), groups: groups.collect() }
    }

    fn next_step(&self) -> Option<Change> {
        self.planner.next_step(&self.view, &self.facts())
    }

    fn catch_up(&mut self) {
        for group in self.view.homes.iter_mut().chain([&mut self.view.root]) {
            group.members.clone_from(&group.wanted);
            group.leader = group.wanted.iter().find(|node| !self.gone.contains(node)).map(|&node| (node, 1));
        }
    }

    /// Returns how many replicas of homes were copied.
    fn settle(&mut self) -> usize {
        let mut copies = 0;
        for _ in 0..10_000 {
            self.catch_up();
            let Some(step) = self.next_step() else { return copies };
            self.view.apply(&step);
            copies += self.view.homes.iter().filter(|home| home.is_moving()).count();
        }
        panic!("the planner never rests");
    }

    /// The gap between the nodes with most and fewest of the first `places` places.
    fn gap(&self, places: usize) -> usize {
        let count = |node| self.view.homes.iter().filter(|it| it.wanted[..places].contains(&node)).count();
        let counts = || self.view.staying().filter(|node| !self.gone.contains(node)).map(count);
        counts().max().unwrap() - counts().min().unwrap()
    }

    fn sets(&self) -> usize {
        self.view.homes.iter().map(|home| sorted(home.wanted.iter().copied())).collect::<BTreeSet<_>>().len()
    }

    fn all_differ_in(&self, groups: &[GroupView], part: impl Fn(&NodeInfo) -> &str) -> bool {
        let parts = |group: &GroupView| {
            group.wanted.iter().map(|&it| part(&self.view.nodes[it as usize])).collect::<BTreeSet<_>>().len()
        };
        groups.iter().all(|group| parts(group) == group.wanted.len())
    }
}

#[test]
fn a_cluster_stays_as_it_was_founded() {
    assert_eq!(Cluster::new("m1 m2 m3 m4 m5", 12).settle(), 0);
}

#[test]
fn a_replica_is_never_rebuilt_beside_another() {
    for (machines, heir) in [("m1 m2 m3 m1 m4", 4), ("m1 m2 m3 m1 m2", 2)] {
        let mut cluster = Cluster::new(machines, 1);
        cluster.gone.push(2);
        cluster.settle();
        assert!(cluster.view.homes[0].wanted.contains(&heir));
        assert!(cluster.all_differ_in(&cluster.view.homes, NodeInfo::machine));
    }
}

#[test]
fn growing_copies_only_what_the_newcomers_get_and_makes_few_sets() {
    for (before, after) in [(3, 4), (3, 6), (8, 12), (64, 65), (64, 96)] {
        let mut cluster = Cluster::new(&names("m", 0..before), 2 * after as u32);
        cluster.add(&names("m", before..after));
        let began = Instant::now();
        let copies = cluster.settle();
        println!("{before} to {after}: {copies} copies, {} sets, {:?}", cluster.sets(), began.elapsed());
        assert!(copies <= 6 * (after - before) + after / 8, "{copies} copies");
        assert!(cluster.gap(3) <= 1 && cluster.gap(1) <= 1 && cluster.sets() <= after * 3 / 2 + 1);
    }
}

#[test]
fn a_node_that_returns_gets_its_share_back() {
    let mut cluster = Cluster::new("m1 m2 m3 m4 m5", 10);
    cluster.gone.push(1);
    assert_eq!(cluster.settle(), 6);
    cluster.gone.clear();
    assert_eq!((cluster.settle(), cluster.gap(3), cluster.gap(1)), (6, 0, 0));
}

#[test]
fn new_machines_and_domains_are_spanned() {
    let mut cluster = Cluster::new("a1 a1 a1", 6);
    cluster.add("a2 a3");
    cluster.settle();
    assert!(cluster.all_differ_in(&cluster.view.homes, NodeInfo::machine));
    cluster.add("b1 c1");
    cluster.settle();
    assert!(cluster.all_differ_in(&cluster.view.homes, |node| &node.domain));
}

#[test]
fn only_a_few_groups_move_at_a_time() {
    let mut cluster = Cluster::new("m1 m2 m3", 12);
    cluster.catch_up();
    cluster.add("m4");
    while let Some(step) = cluster.next_step() {
        cluster.view.apply(&step);
    }
    assert_eq!(cluster.view.groups().filter(|(_, group)| group.is_moving()).count(), 2);
}

#[test]
fn a_repair_does_not_wait_for_many_nodes_to_be_removed_in_turn() {
    let mut cluster = Cluster::new("m1 m2 m3 m4", 4);
    cluster.catch_up();
    cluster.add(&names("ghost", 4..104));
    (4..104).for_each(|node| cluster.order(Step::Assign(node, Duty::Draining)));
    cluster.gone.push(2);
    let removal = cluster.next_step().unwrap();
    cluster.view.apply(&removal);
    assert!((4..104).all(|node| cluster.view.duty(node) == Duty::Removed));
    assert!(matches!(cluster.next_step(), Some(Change::Wanted { .. })));
}

#[test]
fn any_history_of_adding_and_draining_ends_with_machines_apart() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::new("a0 b1 c2", rng.random_range(1..12));
        for _ in 0..12 {
            let machine = rng.random_range(0..7);
            let node = rng.random_range(0..cluster.view.nodes.len()) as NodeId;
            let others = cluster.view.staying().filter(|&other| other != node);
            let others: BTreeSet<_> = others.map(|it| cluster.view.nodes[it as usize].machine()).collect();
            match rng.random() && others.len() >= 3 {
                true => cluster.order(Step::Assign(node, Duty::Draining)),
                false => cluster.add(&format!("{}{machine}", ["a", "b", "c"][machine % 3])),
            }
            cluster.settle();
            let groups: Vec<_> = cluster.view.groups().map(|(_, group)| group.clone()).collect();
            assert!(cluster.all_differ_in(&groups, NodeInfo::machine), "seed {seed}: {groups:?}");
            assert!(cluster.view.duties.values().all(|&duty| duty == Duty::Removed), "seed {seed}");
        }
    }
}

#[test]
fn spreading_waits_for_all_the_nodes_that_are_arriving() {
    let mut cluster = Cluster::new("a0 a1 a2 a3 a4", 10);
    cluster.add("a5 a6");
    cluster.catch_up();
    let mut facts = cluster.facts();
    facts.nodes[6].presence = Presence::Up;
    assert_eq!(cluster.planner.next_step(&cluster.view, &facts), None);
    // One that never started holds up nothing.
    facts.nodes[6].presence = Presence::Silent;
    assert!(cluster.planner.next_step(&cluster.view, &facts).is_some());
}

#[test]
fn a_root_that_shrinks_keeps_the_replicas_that_are_up() {
    let mut cluster = Cluster::new("a1 b2 c3 d4 e5", 1);
    cluster.catch_up();
    cluster.gone.push(1);
    cluster.order(Step::Assign(4, Duty::Draining));
    let Some(Change::Wanted { group: GroupId::Root, replicas }) = cluster.next_step() else { panic!() };
    assert_eq!(replicas, [0, 2, 3]);
}

#[test]
fn a_root_is_not_resized_in_mid_move() {
    let mut cluster = Cluster::new("a1 b2 c3", 1);
    cluster.catch_up();
    cluster.add("d4 e5");
    let resizes = |it: &Cluster| matches!(it.next_step(), Some(Change::Wanted { group: GroupId::Root, .. }));
    assert!(resizes(&cluster));
    cluster.view.root.members.pop();
    assert!(!resizes(&cluster));
}

#[test]
fn a_move_holds_up_the_next_only_until_its_newcomers_have_caught_up() {
    let mut cluster = Cluster::new(&names("a", 0..12), 48);
    cluster.catch_up();
    cluster.order(Step::Assign(11, Duty::Draining));
    while let Some(step) = cluster.next_step() {
        cluster.view.apply(&step);
    }
    assert_eq!(cluster.view.groups().filter(|(_, group)| group.is_moving()).count(), 3);

    for group in cluster.view.homes.iter_mut().chain([&mut cluster.view.root]) {
        group.members = group.hosts().collect::<BTreeSet<_>>().into_iter().collect();
    }
    for have_caught_up in [false, true] {
        let mut facts = cluster.facts();
        for (id, group) in cluster.view.groups().filter(|(_, group)| group.is_moving() && !have_caught_up) {
            facts.groups.get_mut(&id).unwrap().learners = vec![group.wanted[2]];
        }
        assert_eq!(cluster.planner.next_step(&cluster.view, &facts).is_some(), have_caught_up);
    }
}

#[test]
fn a_move_that_cannot_get_on_gives_its_allowance_back() {
    let mut cluster = Cluster::new(&names("a", 0..12), 24);
    cluster.catch_up();
    cluster.order(Step::Assign(11, Duty::Draining));
    while let Some(step) = cluster.next_step() {
        cluster.view.apply(&step);
    }
    let (stuck, place) = cluster.view.groups().find(|(_, group)| group.is_moving()).unwrap();
    let obstacles: [fn(&mut Facts, GroupId, NodeId); 4] = [
        |facts, group, _| drop(facts.groups.remove(&group)),
        |facts, group, heir| facts.groups.get_mut(&group).unwrap().stalled.push(heir),
        |facts, _, heir| facts.nodes[heir as usize].fitness = Fitness::Unfit,
        |facts, _, heir| facts.nodes[heir as usize].presence = Presence::Silent,
    ];
    for obstacle in obstacles {
        let mut facts = cluster.facts();
        obstacle(&mut facts, stuck, place.wanted[2]);
        let step = cluster.planner.next_step(&cluster.view, &facts);
        assert!(matches!(step, Some(Change::Wanted { group, .. }) if group != stuck), "{step:?}");
    }
}

#[test]
fn nothing_is_evened_out_onto_a_node_that_would_be_left_full() {
    let mut cluster = Cluster::new("m1 m2 m3", 12);
    cluster.catch_up();
    cluster.add("m4");
    for (free_pages, expected) in [(199, 0), (200, 1), (300, 2)] {
        let mut view = cluster.view.clone();
        let mut facts = cluster.facts();
        facts.groups.values_mut().for_each(|group| group.pages = 100);
        facts.nodes[3].free_pages = free_pages;
        while let Some(step) = cluster.planner.next_step(&view, &facts) {
            view.apply(&step);
        }
        assert_eq!(view.homes.iter().filter(|home| home.is_moving()).count(), expected);
    }
}

#[test]
fn the_root_is_spread_like_a_home() {
    let mut cluster = Cluster::new("a1 a1 a1", 3);
    cluster.add("a2 a2 a3 a3");
    cluster.settle();
    assert!(cluster.all_differ_in(&[cluster.view.root.clone()], NodeInfo::machine));
    assert!(cluster.view.root.wanted.iter().any(|&node| node < 3), "it keeps one of its first nodes");
}

#[test]
fn a_root_shrinks_in_mid_move_if_its_newcomer_is_taken_away() {
    let mut cluster = Cluster::new("a1 b2 c3", 1);
    cluster.catch_up();
    cluster.add("d4 e5");
    cluster.view.apply(&cluster.next_step().unwrap());
    cluster.order(Step::Assign(4, Duty::Draining));
    assert_eq!(cluster.next_step(), Some(Change::Wanted { group: GroupId::Root, replicas: vec![0, 1, 2] }));
}

#[test]
fn a_node_that_may_not_lead_keeps_its_replicas_and_gets_its_share_of_leaders_back() {
    for added in ["", "m6"] {
        let mut cluster = Cluster::new("m1 m2 m3 m4 m5", 12);
        cluster.add(added);
        cluster.settle();
        cluster.barred.push(cluster.view.root.wanted[0]);
        assert_eq!(cluster.settle(), 0);
        assert!(cluster.view.groups().all(|(_, group)| group.wanted[0] != cluster.barred[0]));
        cluster.barred.clear();
        assert_eq!(cluster.settle(), 0);
        assert!(cluster.gap(1) <= 1);
        // If all are as badly off, nothing moves.
        cluster.barred.extend(cluster.view.node_ids());
        assert_eq!(cluster.next_step(), None);
    }
}

/// A former voter that had not noted the root's last change could stand with the lone voter's old disk.
#[test]
fn a_lone_root_grows_only_once_it_has_shrunk_and_every_node_that_may_have_run_has_noted_that() {
    let may_grow = |change: fn(&mut View, &mut [NodeFacts])| {
        let mut cluster = Cluster::new("a1 b2 c3 d4", 1);
        cluster.view.root.wanted = vec![0];
        cluster.catch_up();
        let mut facts = cluster.facts();
        change(&mut cluster.view, &mut facts.nodes);
        let plan = Plan::new(&cluster.planner, &cluster.view, &facts);
        plan.may_move_to(&plan.groups[0], &[0, 2])
    };
    assert!(may_grow(|_, _| {}));
    assert!(!may_grow(|_, nodes| nodes[1].has_noted = false));
    assert!(!may_grow(|_, nodes| nodes[1].presence = Presence::Up));
    assert!(may_grow(|_, nodes| nodes[2..].iter_mut().for_each(|node| node.has_noted = false)));
    assert!(!may_grow(|view, nodes| {
        nodes[3].has_noted = false;
        view.processes.insert(3, Registration { process: ProcessId(1), version: 1 });
    }));
    assert!(!may_grow(|view, _| view.root.members.push(1)));
    // This one is on its way from node 0 to node 1.
    assert!(may_grow(|view, _| view.root.wanted = vec![1]));
}

#[test]
fn a_replica_on_an_unfit_node_moves_only_to_where_it_fits() {
    let mut cluster = Cluster::new("m1 m2 m3 m4 m5", 1);
    cluster.catch_up();
    for (free_pages, stays) in [(99, true), (100, false)] {
        let mut facts = cluster.facts();
        facts.nodes.iter_mut().for_each(|node| node.free_pages = free_pages);
        facts.groups.values_mut().for_each(|group| group.pages = 100);
        facts.nodes[2].fitness = Fitness::LongUnfit;
        if let Some(step) = cluster.planner.next_step(&cluster.view, &facts) {
            cluster.view.apply(&step);
        }
        assert_eq!(cluster.view.homes[0].wanted.contains(&2), stays);
    }
}
