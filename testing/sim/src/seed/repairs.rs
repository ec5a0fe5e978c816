//! Runs in which some faults never end. Nodes die for good, amid the operator's orders, restarts, pauses and power losses.
//!
//! The storms heal everything before they demand progress, so they cannot see a repair that waits for something which stays away.
//! Here the dead stay dead while the run demands that every group which can be whole and spread becomes so. The operator does
//! no more than give the word for the nodes that `status` names. Only then do the dead return, and every write must be there.

use std::collections::BTreeSet;

use holdfast_client::Mode;
use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{GroupId, NodeId, Peer, View};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::RECOVERY_LIMIT;
use crate::world::{Death, Job};
use crate::{MILLI, SECOND, Setup, World, spread};

/// From one machine to seven, with one or two nodes on each.
pub fn draw_setup(rng: &mut SmallRng) -> Setup {
    let machines = rng.random_range(1..=7);
    let nodes = (machines * rng.random_range(1..=2)).clamp(3, 9);
    let replicas = if nodes >= 5 && rng.random_ratio(1, 5) { 5 } else { 3 };
    let mut setup = Setup::new(nodes, rng.random_range(1..=10), replicas).on_machines(machines as usize);
    setup.layout.timing.repair_ms = spread(rng, 1_000, 10_000);
    setup
}

struct Script<'a> {
    world: &'a mut World,
    program: Peer,
    dead: BTreeSet<NodeId>,
    /// Each adds one to a home's word, and tells whether that was acknowledged.
    adds: Vec<(u64, Job<bool>)>,
}

pub fn run(world: &mut World) {
    assert!(
        world.run_until(RECOVERY_LIMIT, World::is_whole),
        "no progress: not founded\n{}",
        world.describe()
    );
    let program = world.attach();
    let mut script = Script { world, program, dead: BTreeSet::new(), adds: Vec::new() };
    for _ in 0..script.world.rng.random_range(3..16) {
        script.write();
        script.step();
        let rest = spread(&mut script.world.rng, MILLI, 8 * SECOND);
        script.world.run_for(rest);
    }
    script.demand_what_can_be();
    script.bring_the_dead_back();
}

impl Script<'_> {
    fn living(&self) -> Vec<NodeId> {
        self.world.nodes().filter(|node| !self.dead.contains(node)).collect()
    }

    fn write(&mut self) {
        let word = u64::from(self.world.rng.random_range(0..self.world.setup.layout.homes)) * RUN_BYTES;
        let job = self.world.spawn(self.program, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            attempt.add(word, 1).is_ok() && attempt.commit().await.is_ok()
        });
        self.adds.push((word, job));
    }

    fn step(&mut self) {
        let living = self.living();
        let node = *living.choose(&mut self.world.rng).expect("some node lives");
        let Some(view) = self.world.view().cloned() else { return };
        match self.world.rng.random_range(0..16) {
            0..3 if self.dead.len() < 3 && living.len() > 2 => {
                self.world.kill(Peer::Node(node), Death::PowerLoss);
                self.dead.insert(node);
            }
            3..5 => {
                self.world.kill(Peer::Node(node), Death::Killed);
                self.world.start(node);
            }
            5..7 => {
                let lasts = spread(&mut self.world.rng, 100 * MILLI, 8 * SECOND);
                self.world.pause(Peer::Node(node));
                self.world.run_for(lasts);
                self.world.resume(Peer::Node(node));
            }
            7 => {
                living.iter().for_each(|&node| self.world.kill(Peer::Node(node), Death::PowerLoss));
                living.iter().for_each(|&node| self.world.start(node));
            }
            8..10 => self.world.order_restart(&view),
            10 => self.give_the_word(),
            _ => {
                let joining = self.world.rng.random_range(0..=2) * usize::from(view.nodes.len() < 12);
                let leaving = self.world.rng.random_range(0..=2);
                let leaving = view.staying().choose_multiple(&mut self.world.rng, leaving);
                self.world.order_resize(&view, joining, &leaving);
            }
        }
    }

    fn give_the_word(&mut self) {
        let waits = self.world.waits();
        let awaited = Vec::from_iter(&waits.awaited | &waits.delaying);
        if !awaited.is_empty() {
            self.world.give_up(&awaited, 3 * SECOND);
        }
    }

    fn demand_what_can_be(&mut self) {
        let deadline = self.world.now() + 3 * RECOVERY_LIMIT;
        loop {
            self.world.run_for(2 * SECOND);
            self.give_the_word();
            let Some(lack) = self.find_lack() else { return };
            let duties = self.world.view().map(|view| view.duties.clone());
            let dead = &self.dead;
            assert!(
                self.world.now() < deadline,
                "no progress: {lack}. Dead: {dead:?}, duties: {duties:?}\n{}",
                self.world.describe()
            );
        }
    }

    /// Whether a majority lives of every set of voters that the group may have just now.
    fn has_its_majority(&self, group: GroupId, view: &View) -> bool {
        let replicas = self.world.replicas().remove(&group).unwrap_or_default();
        let Some((_, best)) = replicas.iter().max_by_key(|(_, it)| it.applied) else { return false };
        let hosts: BTreeSet<NodeId> =
            view.group(group).into_iter().flat_map(|it| it.hosts()).chain(best.members.all()).collect();
        let fewest_voters =
            best.members.voters.len() - usize::from(hosts.len() > self.world.size_of(group, view));
        2 * hosts.intersection(&self.dead).count() < fewest_voters
    }

    /// Something that could be put right with the nodes that live.
    fn find_lack(&self) -> Option<String> {
        let view = self.world.view()?;
        let is_led = |group| self.world.leader(group).is_some();
        if !is_led(GroupId::Root) {
            return self.has_its_majority(GroupId::Root, view).then(|| "the root has no leader".into());
        }
        let usable: Vec<NodeId> = view.staying().filter(|node| !self.dead.contains(node)).collect();
        let machines: BTreeSet<_> = usable.iter().map(|&node| view.nodes[node as usize].machine()).collect();
        let whole = self.world.whole_groups();
        for (group, _) in view.groups() {
            if !is_led(group) && self.has_its_majority(group, view) {
                return Some(format!("{group} has no leader"));
            }
            let has_room = machines.len() >= self.world.size_of(group, view);
            if is_led(group) && has_room && !(whole.contains(&group) && self.world.is_spread(group, &usable))
            {
                return Some(format!("{group} is not whole and spread"));
            }
        }
        // A node that has not come back from its turn stops the rest, as it should.
        let is_halted = self
            .dead
            .iter()
            .any(|node| view.restart_roll.contains(node) && view.duty(*node) != Duty::DueToRestart);
        let could_restart = |&node: &NodeId| {
            let mut groups = view.groups().filter(|(_, place)| place.hosts().any(|host| host == node));
            view.duty(node).restarts() && groups.all(|(group, _)| whole.contains(&group))
        };
        usable
            .into_iter()
            .find(could_restart)
            .filter(|_| !is_halted)
            .map(|node| format!("node {node} gets no turn"))
    }

    fn bring_the_dead_back(&mut self) {
        std::mem::take(&mut self.dead).into_iter().for_each(|node| self.world.start(node));
        self.world.demand_obedience(4 * RECOVERY_LIMIT);
        self.world.demand_spread(2 * RECOVERY_LIMIT);
        let adds: Vec<(u64, bool)> =
            self.adds.drain(..).map(|(word, job)| (word, self.world.finish(job))).collect();
        self.world.renew_a_useless_cluster_file();
        let reader = self.world.attach();
        for word in adds.iter().map(|&(word, _)| word).collect::<BTreeSet<u64>>() {
            let read = self.world.perform(reader, async move |program| {
                crate::load::join(&program).await;
                let mut attempt = program.begin(Mode::ReadOnly);
                let mut bytes = [0; 8];
                while attempt.read(word, &mut bytes).await.is_err() {
                    attempt = program.begin(Mode::ReadOnly);
                }
                u64::from_le_bytes(bytes) as usize
            });
            let tried = || adds.iter().filter(|it| it.0 == word);
            let allowed = tried().filter(|it| it.1).count()..=tried().count();
            assert!(allowed.contains(&read), "the word at {word} is {read}, and should be in {allowed:?}");
        }
    }
}
