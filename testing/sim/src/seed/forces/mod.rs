//! Runs in which slots move, groups lose their majority, and an operator salvages what is left. Each has three acts.
//!
//! 1. The real cluster is written to and struck. It is told to go on by force, and must refuse.
//! 2. A salvage is forced on, again and again and in any order. It must take no write, and in the end serve every word.
//! 3. The salvage is thrown away, and the lost disks come back. The real cluster must have every write, with no excuse.
//!
//! The hard cases of a salvage need a move that the survivors of several groups have all missed. So replicas are taken down before
//! slots move, and are then the ones whose disks survive. Whole homes stay away, leaders and twins sleep through a
//! `force`, and the next disaster often strikes while the last order is still taking effect. Links are cut, and the
//! disks that a group has lost may come back, before or after it is forced on. Sections run throughout,
//! and the [`ledger`] judges every value that they read.

mod ledger;
mod orders;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_server::node::Ending;
use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::{History, Kinship, generation};
use holdfast_wire::ids::SlotId;
use holdfast_wire::note::Note;
use holdfast_wire::space::{PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::view::forcing::Forcing;
use holdfast_wire::{GroupId, HomeId, NodeId, Peer, View};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use self::ledger::Ledger;
use self::orders::Orders;
use super::RECOVERY_LIMIT;
use crate::world::{Death, Job, Program};
use crate::{MILLI, Micros, SECOND, Setup, World, spread};

/// How many slots are used, each for one word.
const SLOTS: usize = 12;
const MACHINES: u32 = 3;
/// How often the ledger is told where the slots are.
const LOOK_PERIOD: Micros = 20 * MILLI;

/// Mostly each home has three nodes to itself, so that homes are lost one by one.
pub fn draw_setup(rng: &mut SmallRng) -> Setup {
    let homes = [2, 3, 3, 4][rng.random_range(0..4)];
    let nodes = MACHINES * if rng.random_ratio(1, 6) { 2 } else { homes };
    let mut setup = Setup::new(nodes, homes, 3).on_machines(MACHINES as usize);
    setup.disk_latency = spread(rng, 100, 8 * MILLI);
    setup
}

struct Script<'a> {
    world: &'a mut World,
    ledger: Rc<RefCell<Ledger>>,
    /// The one that the operator goes by.
    history: History,
    /// For each home, the last that a view has shown.
    generations: Vec<u64>,
    /// That of the newest view so far.
    view_version: u64,
    orders: Orders,
    /// The open sections, each with the slots whose words it uses. One ends with whether it succeeded.
    sections: Vec<(Vec<usize>, Job<bool>)>,
    paused: BTreeSet<NodeId>,
    /// The disks that were lost and may yet come back.
    mislaid: BTreeMap<NodeId, Mislaid>,
    /// Some disk that was lost will never come back.
    has_lost_a_disk: bool,
    /// The links that are cut.
    cut: Vec<(Peer, Peer)>,
    /// As the trace last told it.
    told_map: String,
    /// The share of sections that write. A slot that is seldom written keeps a wrong value long enough to show it.
    write_share: f64,
    /// The share of orders that an aftershock follows.
    aftershock_share: f64,
}

/// A node's directory that is gone for now.
struct Mislaid {
    disk: MemoryDisk,
    note: Note,
    /// Each group's latest generation then.
    generations: BTreeMap<GroupId, u64>,
}

/// The chance of each thing that a disaster may do.
#[derive(Clone, Copy)]
struct Disaster {
    /// All nodes lose power, and with it their views.
    blackout: f64,
    root_lost: f64,
    home_lost: f64,
    /// A home's nodes do not come back yet.
    away: f64,
}

/// Takes the root and most homes at once, so that their survivors have missed the same moves.
const EARTHQUAKE: Disaster = Disaster { blackout: 0.8, root_lost: 0.9, home_lost: 0.8, away: 0.1 };
/// Takes homes, and leaves the root's stale replica as it is.
const TREMOR: Disaster = Disaster { blackout: 0.0, root_lost: 0.1, home_lost: 0.6, away: 0.1 };
/// Takes the root while it is dealing with an order, and keeps homes from telling the next one what they know.
const AFTERSHOCK: Disaster = Disaster { blackout: 0.8, root_lost: 0.9, home_lost: 0.1, away: 0.4 };

pub fn run(world: &mut World) {
    assert!(world.run_until(RECOVERY_LIMIT, World::is_whole), "no progress: not founded");
    world.has_markers = true;
    let mut script = Script {
        ledger: Rc::new(RefCell::new(Ledger::new(SLOTS))),
        history: world.note(0).history.clone(),
        generations: vec![0; world.setup.layout.homes as usize],
        view_version: 0,
        orders: Orders::default(),
        sections: Vec::new(),
        paused: BTreeSet::new(),
        mislaid: BTreeMap::new(),
        has_lost_a_disk: false,
        cut: Vec::new(),
        told_map: String::new(),
        write_share: world.rng.random_range(0.05..0.7),
        aftershock_share: world.rng.random_range(0.0..0.5),
        world,
    };
    script.move_slots_and_strike();
    for _ in 0..script.world.rng.random_range(0..3) {
        script.step();
    }

    script.stop_programs();
    let originals = script.world.originals();
    let (history, ledger) = (script.history.clone(), script.ledger.borrow().clone());
    let mislaid = script.mislaid.iter().map(|(&node, it)| (node, it.disk.copy(), it.note.clone()));
    let (mislaid, has_lost_a_disk) = (Vec::from_iter(mislaid), script.has_lost_a_disk);
    // Otherwise every disk is gone, and there is nothing to salvage.
    if script.world.nodes().any(|node| script.kinship(node) == Kinship::Same) {
        script.salvage();
    }

    script.mend_links();
    script.world.end_salvage(originals);
    script.world.expected_ending = None;
    (script.history, script.view_version) = (history, 0);
    script.ledger.replace(ledger);
    script.mislaid.clear();
    for (node, disk, note) in mislaid {
        script.world.drive(node).disk = disk;
        script.world.set_note(node, note);
    }
    script.bring_back(script.world.nodes().collect());
    script.pass_until(RECOVERY_LIMIT, |script| script.world.is_whole());
    script.read_every_word(!has_lost_a_disk);
}

impl Script<'_> {
    fn move_slots_and_strike(&mut self) {
        if self.chance(0.25) {
            self.make_or_wake_a_twin();
        }
        self.move_slots();
        let disaster = if self.chance(0.6) { EARTHQUAKE } else { TREMOR };
        self.strike(disaster);
    }

    fn salvage(&mut self) {
        self.world.begin_salvage();
        // A forced root may have forgotten which of two twins came first.
        self.world.expected_ending = Some(Ending::Replaced);
        for round in 0..self.world.rng.random_range(1..=3) {
            if round > 0 {
                self.move_slots_and_strike();
            }
            for _ in 0..self.world.rng.random_range(2..14) {
                self.step();
            }
        }
        self.end();
    }

    fn step(&mut self) {
        match self.world.rng.random_range(0..26) {
            0..13 => self.force_one(),
            13..15 => self.bring_some_back(),
            15 => self.send_a_group_away(),
            16 => self.move_slots(),
            17 => {
                let disaster = [EARTHQUAKE, TREMOR, AFTERSHOCK][self.world.rng.random_range(0..3)];
                self.strike(disaster);
            }
            18 => self.make_or_wake_a_twin(),
            19..22 => self.return_disks(),
            22..25 => self.cut_or_mend_links(),
            _ => self.bring_back(self.world.nodes().collect()),
        }
        for _ in 0..self.world.rng.random_range(1..=3) {
            self.use_the_space();
            self.pass_up_to(SECOND);
        }
    }

    fn chance(&mut self, share: f64) -> bool {
        self.world.rng.random_bool(share)
    }

    fn is_running(&self, node: NodeId) -> bool {
        self.world.is_up(Peer::Node(node)) && !self.paused.contains(&node)
    }

    fn running(&self) -> Vec<NodeId> {
        self.world.nodes().filter(|&node| self.is_running(node)).collect()
    }

    fn kinship(&self, node: NodeId) -> Kinship {
        self.history.kinship(&self.world.note(node).history)
    }

    /// A node on each machine. The first crew begins with the root and home 0.
    fn crews(&self) -> Vec<Vec<NodeId>> {
        Vec::from_iter(self.world.nodes()).chunks(MACHINES as usize).map(<[_]>::to_vec).collect()
    }

    fn kill(&mut self, node: NodeId) {
        self.paused.remove(&node);
        self.world.kill(Peer::Node(node), Death::PowerLoss);
    }

    /// The real cluster may lose any disk. A salvage that has lost every copy of its history would be begun again.
    fn may_swap_disk(&self, node: NodeId) -> bool {
        !self.world.is_salvage()
            || self.world.nodes().any(|other| other != node && self.kinship(other) == Kinship::Same)
    }

    fn wipe(&mut self, node: NodeId) {
        if self.may_swap_disk(node) {
            self.kill(node);
            self.world.say(format_args!("*** n{node} loses its disk"));
            let empty = MemoryDisk::new(self.world.rng.random());
            let disk = std::mem::replace(&mut self.world.drive(node).disk, empty);
            let homes = (0..).map(GroupId::Home).zip(self.generations.iter().copied());
            let generations = homes.chain([(GroupId::Root, self.history.generation())]).collect();
            let mislaid = Mislaid { disk, note: self.world.note(node).clone(), generations };
            self.has_lost_a_disk |= self.mislaid.insert(node, mislaid).is_some();
            self.world.lose_note(node);
        }
    }

    /// A crew's volumes mount at last. Its groups may still be `LOST`, or may have been forced on without these disks.
    fn return_disks(&mut self) {
        let Some(&first) = self.mislaid.keys().choose(&mut self.world.rng) else { return };
        for node in self.crews().swap_remove((first / MACHINES) as usize) {
            if self.may_swap_disk(node)
                && let Some(Mislaid { disk, note, .. }) = self.mislaid.remove(&node)
            {
                self.kill(node);
                self.world.say(format_args!("*** n{node} gets its disk back"));
                self.world.drive(node).disk = disk;
                self.world.set_note(node, note);
                self.world.start(node);
            }
        }
    }

    /// Once a node has rejoined a group that was not forced on meanwhile, its former disk is an old one. No group bears two of those.
    fn forget_old_disks(&mut self) {
        for (group, replicas) in self.world.replicas() {
            for (node, replica) in replicas.iter().filter(|(_, it)| it.last.index > 0) {
                if self.mislaid.get(node).is_some_and(|it| generation(replica.term) <= it.generations[&group])
                {
                    self.mislaid.remove(node);
                    self.has_lost_a_disk = true;
                }
            }
        }
    }

    fn mend_links(&mut self) {
        if !self.cut.is_empty() {
            self.world.mend(&std::mem::take(&mut self.cut));
        }
    }

    /// Cuts a node or a crew off from all the other nodes, or from the root's crew, one way or both.
    fn cut_or_mend_links(&mut self) {
        if !self.cut.is_empty() {
            return self.mend_links();
        }
        let mut side = self.crews().choose(&mut self.world.rng).expect("there are nodes").clone();
        if self.chance(0.6) {
            side = vec![*side.choose(&mut self.world.rng).expect("a crew has nodes")];
        }
        let others = if self.chance(0.5) { self.world.nodes() } else { 0..MACHINES };
        let (cuts_out, cuts_in) =
            [(true, true), (true, false), (false, true)][self.world.rng.random_range(0..3)];
        for other in others.filter(|other| !side.contains(other)).map(Peer::Node) {
            for node in side.iter().copied().map(Peer::Node) {
                self.cut.extend(cuts_out.then_some((node, other)));
                self.cut.extend(cuts_in.then_some((other, node)));
            }
        }
        self.world.cut(&self.cut);
    }

    fn take_away(&mut self, node: NodeId, pauses: bool) {
        if !pauses {
            self.kill(node);
        } else if self.is_running(node) {
            self.paused.insert(node);
            self.world.pause(Peer::Node(node));
        }
    }

    fn bring_back(&mut self, nodes: Vec<NodeId>) {
        for node in nodes {
            if self.paused.remove(&node) {
                self.world.resume(Peer::Node(node));
            }
            if !self.world.is_up(Peer::Node(node)) {
                self.world.start(node);
            }
        }
    }

    fn bring_some_back(&mut self) {
        for crew in self.crews() {
            if self.chance(0.5) {
                self.bring_back(crew);
            }
        }
    }

    fn send_a_group_away(&mut self) {
        let crew = self.crews().choose(&mut self.world.rng).expect("there are nodes").clone();
        let pauses = self.chance(0.5);
        crew.into_iter().for_each(|node| self.take_away(node, pauses));
    }

    /// Most crews have one node down meanwhile, which stays down.
    fn move_slots(&mut self) {
        if self.chance(0.7) {
            self.bring_back(self.world.nodes().collect());
            self.pass_until(3 * SECOND, |script| script.world.is_whole());
        }
        for crew in self.crews() {
            if crew.iter().all(|&node| self.is_running(node)) && self.chance(0.8) {
                let straggler = *crew.choose(&mut self.world.rng).expect("a crew has nodes");
                self.kill(straggler);
            }
        }
        self.pass(SECOND);
        for _ in 0..self.world.rng.random_range(1..=3) {
            self.use_the_space();
            for _ in 0..self.world.rng.random_range(1..=6) {
                let slot = self.world.rng.random_range(0..SLOTS);
                let home = self.world.rng.random_range(0..self.world.setup.layout.homes);
                self.ledger.borrow_mut().note_home(slot, home);
                self.world.order_move(slot as SlotId, home);
            }
            self.pass_up_to(2 * SECOND);
            if self.chance(0.7) {
                self.pass_until(2 * SECOND, |script| {
                    script.world.view().is_some_and(|it| it.moves.is_empty())
                });
            }
        }
        self.use_the_space();
        self.pass_up_to(SECOND);
    }

    /// Each crew may lose its majority, or go away whole. The first never stays away, since nothing happens without the root.
    fn strike(&mut self, disaster: Disaster) {
        let is_blackout = self.chance(disaster.blackout);
        for crew in self.crews() {
            let has_root = crew[0] == 0;
            let (running, down): (Vec<_>, Vec<_>) = crew.iter().partition(|&&node| self.is_running(node));
            if is_blackout {
                crew.iter().for_each(|&node| self.kill(node));
            }
            let returning = if self.chance(if has_root { disaster.root_lost } else { disaster.home_lost }) {
                let stalest = down.first().or_else(|| crew.choose(&mut self.world.rng));
                self.leave_only(*stalest.expect("a crew has nodes"), &crew)
            } else if down.len() == 1 && !is_blackout {
                running
            } else {
                crew.clone()
            };
            if !has_root && self.chance(disaster.away) {
                crew.iter().for_each(|&node| self.kill(node));
            } else {
                self.bring_back(returning);
            }
        }
    }

    /// The others lose their disks, or are only gone for now. Returns the nodes that can come back at once.
    fn leave_only(&mut self, survivor: NodeId, crew: &[NodeId]) -> Vec<NodeId> {
        let others = crew.iter().copied().filter(|&node| node != survivor);
        if self.chance(0.75) {
            others.for_each(|node| self.wipe(node));
            if self.chance(0.15) {
                self.wipe(survivor);
            }
            return crew.to_vec();
        }
        others.for_each(|node| self.take_away(node, true));
        vec![survivor]
    }

    /// There is one twin at a time. It sleeps until it is woken, and then runs for a while in its successor's stead.
    fn make_or_wake_a_twin(&mut self) {
        if let Some(&node) = self.world.twinned().first() {
            if self.is_running(node) {
                self.world.swap_twins(node);
                self.use_the_space();
                self.pass_up_to(2 * SECOND);
                self.world.swap_twins(node);
            }
        } else if self.paused.is_empty() && self.world.is_whole() {
            let node = self.world.rng.random_range(self.world.nodes());
            let disk = MemoryDisk::new(self.world.rng.random());
            self.world.replace_hung(node, disk);
            self.world.start(node);
            self.pass_until(5 * SECOND, |script| script.world.is_whole());
        }
    }

    /// Each group's standings on the nodes that answer.
    fn standings(&self) -> BTreeMap<GroupId, Vec<Standing>> {
        let groups = self.world.replicas().into_iter().map(|(group, replicas)| {
            let answering = replicas.into_iter().filter(|&(node, _)| self.is_running(node));
            (group, answering.map(|(_, it)| it.standing).collect::<Vec<_>>())
        });
        groups.filter(|(_, standings)| !standings.is_empty()).collect()
    }

    fn leaderless(&self) -> BTreeSet<GroupId> {
        let leads = |standing: &Standing| matches!(standing, Standing::Leading | Standing::Elected);
        self.standings()
            .into_iter()
            .filter(|(_, all)| !all.iter().any(leads))
            .map(|(group, _)| group)
            .collect()
    }

    /// As the command does: the root first, and only a group that stays without a leader.
    fn force_one(&mut self) {
        let mut stuck = self.leaderless();
        if stuck.is_empty() {
            return;
        }
        self.pass(3 * SECOND / 2);
        stuck = &stuck & &self.leaderless();
        let reached = self.running();
        if !reached.iter().any(|&node| self.kinship(node) == Kinship::Same) {
            return;
        }
        if !self.world.is_salvage() {
            for group in stuck {
                // A node that is paused may get it only once the salvage has begun.
                if let GroupId::Home(home) = group {
                    self.orders.note_given(home);
                }
                self.world.order_force(group, &reached);
            }
        } else if stuck.contains(&GroupId::Root) {
            self.force_root(&reached);
        } else if let Some(&GroupId::Home(home)) = stuck.iter().choose(&mut self.world.rng) {
            self.force_home(home, &reached);
            if self.chance(self.aftershock_share) {
                self.cut_the_order_short();
            } else if self.chance(self.aftershock_share) {
                self.cut_the_repair_short();
            }
        }
    }

    /// The root may stop first, so that the survivor has obeyed on its disk and has heard nothing since.
    fn cut_the_order_short(&mut self) {
        if self.chance(0.6) {
            self.crews().swap_remove(0).into_iter().for_each(|node| self.world.pause(Peer::Node(node)));
        }
        self.pass_up_to(400 * MILLI);
        self.crews().swap_remove(0).into_iter().for_each(|node| self.world.resume(Peer::Node(node)));
        self.strike(AFTERSHOCK);
    }

    /// One of the root's replicas misses how the map is put right, and so does a home, which goes away meanwhile.
    fn cut_the_repair_short(&mut self) {
        let crews = self.crews();
        if crews[0].iter().all(|&node| self.is_running(node)) {
            self.kill(crews[0][2]);
        }
        let map = |script: &Script| script.world.view().map(|view| view.map_version);
        let before = map(self);
        self.pass_until(SECOND, |script| map(script) != before);
        self.pass_up_to(100 * MILLI);
        let crew = crews[1..].choose(&mut self.world.rng).expect("there are two crews");
        crew.iter().for_each(|&node| self.kill(node));
        self.pass_up_to(SECOND);
        self.strike(AFTERSHOCK);
    }

    fn force_root(&mut self, reached: &[NodeId]) {
        self.stop_programs();
        // Or each side might be forced on, and the two would never meet again.
        self.mend_links();
        self.world.say(format_args!("*** the operator forces the root"));
        self.world.force_among(GroupId::Root, reached);
        let branch = |script: &Script| {
            let node = script.running().into_iter().find(|&node| script.kinship(node) == Kinship::Later)?;
            Some(script.world.note(node).history.clone())
        };
        self.pass_until(2 * SECOND, |script| branch(script).is_some());
        let Some(branch) = branch(self) else { return };
        self.history = branch;
        self.ledger.borrow_mut().note_forced_root();
        // A forced root that nobody has heard of is beyond any rule.
        self.pass_until(SECOND, Script::is_of_one_history);
        if self.chance(0.3) {
            self.cut_or_mend_links();
        }
    }

    /// Returns as soon as the survivor has obeyed, which is before the root has heard of it.
    fn force_home(&mut self, home: HomeId, reached: &[NodeId]) {
        self.stop_programs();
        let newest = |world: &World| {
            let replicas = world.replicas().remove(&GroupId::Home(home)).unwrap_or_default();
            replicas.iter().map(|(_, it)| generation(it.term)).max()
        };
        let before = newest(self.world);
        self.orders.note_given(home);
        self.world.force_among(GroupId::Home(home), reached);
        for _ in 0..200 {
            if newest(self.world) == before {
                self.pass(MILLI);
            }
        }
    }

    fn stop_programs(&mut self) {
        self.world.computes().into_iter().for_each(|program| self.world.kill(program, Death::Killed));
        self.sections.clear();
    }

    fn pass_up_to(&mut self, longest: Micros) {
        let duration = spread(&mut self.world.rng, longest / 256, longest);
        self.pass(duration);
    }

    fn pass(&mut self, duration: Micros) {
        self.pass_until(duration, |_| false);
    }

    fn pass_until(&mut self, limit: Micros, is_done: impl Fn(&Self) -> bool) {
        let end = self.world.now() + limit;
        while self.world.now() < end && !is_done(self) {
            self.world.run_for(LOOK_PERIOD.min(end - self.world.now()));
            self.look();
        }
    }

    /// Tells the ledger where the slots are, and which homes have been forced on.
    fn look(&mut self) {
        self.forget_old_disks();
        if !self.world.is_salvage() {
            self.world.assert_nothing_is_forced();
        }
        for node in self.world.nodes().filter_map(|node| self.world.node(node)) {
            self.orders.follow(node.view());
        }
        // The nodes that had the newest view may have died, and an older one would look like a home that has gone back.
        let Some(view) = self.world.view().filter(|view| view.version >= self.view_version) else { return };
        self.view_version = view.version;
        let mut ledger = self.ledger.borrow_mut();
        for slot in (0..SLOTS).filter(|_| !view.forcing.is_in_census) {
            ledger.note_mapped(slot, view.slots[slot]);
            view.moves.get(&(slot as SlotId)).into_iter().for_each(|to| ledger.note_home(slot, to.home));
        }
        let mut was_any_forced = false;
        for (home, (place, known)) in (0..).zip(view.homes.iter().zip(&mut self.generations)) {
            let shown = place.leader.map_or(0, |(_, term)| generation(term));
            // A root that has forgotten a home's forcing may go on from the replicas which that discarded, and `force` says so.
            let has_gone_back = shown < *known && !view.forcing.is_in_census && view.history == self.history;
            // Only a salvage is excused any loss.
            if self.world.is_salvage() && (shown > *known || has_gone_back) {
                self.orders.check_change(home, *known, shown, view);
                *known = shown;
                ledger.note_forced_home(home);
                was_any_forced = true;
            }
        }
        for (group, replicas) in self.world.replicas() {
            if let GroupId::Home(home) = group
                && has_decided_all(&replicas)
            {
                ledger.note_decided(home);
            }
        }
        ledger.judge();
        drop(ledger);
        let map = self.world.trace.text.is_some().then(|| describe_map(view));
        if let Some(map) = map.filter(|map| *map != self.told_map) {
            self.world.say(format_args!("*** {map}"));
            self.told_map = map;
        }
        if was_any_forced {
            self.stop_programs();
        }
    }

    /// Whether the nodes that run have heard of the last forced root.
    fn is_of_one_history(&self) -> bool {
        self.running().into_iter().all(|node| self.kinship(node) == Kinship::Same)
    }

    /// Begins a section on each word that has none, and does not wait for it.
    fn use_the_space(&mut self) {
        self.pass_until(200 * MILLI, Script::is_of_one_history);
        let old = self.world.computes().choose(&mut self.world.rng).copied();
        let program = old.filter(|_| self.chance(0.7)).unwrap_or_else(|| self.world.attach());
        self.sections.retain(|(_, section)| !section.is_done());
        let is_free = |slot: &usize| self.sections.iter().all(|(slots, _)| !slots.contains(slot));
        let mut free = Vec::from_iter((0..SLOTS).filter(is_free));
        free.shuffle(&mut self.world.rng);
        while !free.is_empty() {
            // Only a section with two participants stays in doubt.
            let count = if self.chance(0.3) { 2 } else { 1 };
            let slots = free.split_off(free.len().saturating_sub(count));
            let writes = self.chance(self.write_share);
            let mut draw = |slot: &usize| {
                let value = if self.chance(0.25) { 0 } else { self.ledger.borrow_mut().new_value() };
                (*slot, writes.then_some(value))
            };
            let accesses = slots.iter().map(&mut draw).collect();
            let section = self.begin_section(program, accesses);
            self.sections.push((slots, section));
        }
        self.look();
    }

    fn begin_section(&mut self, program: Peer, accesses: Vec<Access>) -> Job<bool> {
        self.world.say(format_args!("*** {program:?} reads and writes these slots: {accesses:?}"));
        accesses.iter().for_each(|&(slot, _)| self.ledger.borrow_mut().begin_section(slot));
        let writes = accesses.iter().any(|(_, value)| value.is_some());
        let (ledger, is_salvage) = (self.ledger.clone(), self.world.is_salvage());
        self.world.spawn(program, async move |program| {
            let mut attempt = program.begin(if writes { Mode::Writing } else { Mode::ReadOnly });
            loop {
                match access(&mut attempt, &accesses, &ledger, is_salvage).await {
                    Err(Failure::Conflict(_) | Failure::Fenced) if attempt.retry().await.is_ok() => {}
                    result => return result.is_ok(),
                }
            }
        })
    }

    /// With every node back, a few more orders must get the salvage going, and every word must be read.
    fn end(&mut self) {
        self.aftershock_share = 0.0;
        for _ in 0..self.generations.len() + 2 {
            self.mend_links();
            self.bring_back(self.world.nodes().collect());
            self.use_the_space();
            self.pass_until(2 * SECOND, |script| script.world.is_whole());
            self.force_one();
        }
        self.mend_links();
        self.bring_back(self.world.nodes().collect());
        self.pass(3 * SECOND);
        self.read_every_word(true);
    }

    fn read_every_word(&mut self, must_serve: bool) {
        self.stop_programs();
        let program = self.world.attach();
        for slot in 0..SLOTS {
            let section = self.begin_section(program, vec![(slot, None)]);
            let has_read = self.world.finish(section);
            self.ledger.borrow().judge();
            assert!(
                has_read || !must_serve,
                "no progress: slot {slot} is not served\n{}",
                self.world.describe()
            );
        }
    }
}

/// Whether a leader has no try in doubt, and a majority's logs end where it has applied its own.
fn has_decided_all(replicas: &[(NodeId, ReplicaStatus)]) -> bool {
    replicas.iter().filter(|(_, it)| it.standing == Standing::Leading).any(|(_, leader)| {
        let is_level = |voter| replicas.iter().any(|(node, it)| *node == voter && it.last == leader.last);
        leader.prepared == 0 && leader.applied == leader.last.index && leader.members.has_quorum(is_level)
    })
}

fn describe_map(view: &View) -> String {
    let Forcing { is_in_census, losses, .. } = &view.forcing;
    let moves = Vec::from_iter(view.moves.iter().map(|(slot, to)| (slot, to.home)));
    let slots = &view.slots[..SLOTS];
    format!("map {slots:?}, moving {moves:?}, in census {is_in_census}, {losses} losses")
}

/// A slot whose word is read, and what is then written there.
type Access = (usize, Option<u64>);

/// One try. A writer reads first, so one whose outcome is unknown cannot commit after a later write. It writes 0 by zeroing the page.
async fn access(
    attempt: &mut Try<Program>,
    accesses: &[Access],
    ledger: &RefCell<Ledger>,
    is_salvage: bool,
) -> Result<(), Failure> {
    let mut found = Vec::new();
    for &(slot, value) in accesses {
        let at = slot as u64 * RUN_BYTES;
        let mut word = [0; 8];
        attempt.read(at, &mut word).await?;
        found.push(u64::from_le_bytes(word));
        match value {
            None => {}
            Some(0) => attempt.zero(slot as u64 * PAGES_PER_RUN, 1)?,
            Some(value) => attempt.write(at, &value.to_le_bytes())?,
        }
    }
    // What a salvage is asked to write must never show.
    for &(slot, value) in accesses.iter().filter(|_| !is_salvage) {
        value.into_iter().for_each(|value| ledger.borrow_mut().begin_write(slot, value));
    }
    attempt.commit().await?;
    let mut ledger = ledger.borrow_mut();
    for (&(slot, value), found) in accesses.iter().zip(found) {
        ledger.note_read(slot, found);
        let Some(value) = value else { continue };
        assert!(!is_salvage, "wrong answer: a salvage has acknowledged a write");
        ledger.acknowledge(slot, value);
        for &(partner, _) in accesses.iter().filter(|&&(other, _)| other != slot) {
            ledger.note_partner(slot, partner);
        }
    }
    Ok(())
}
