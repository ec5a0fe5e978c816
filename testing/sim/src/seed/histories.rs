//! Runs in which an operator grows the cluster, salvages it, empties it and puts old disks back, while programs stay attached.
//!
//! The storms leave all this out, since their checker knows of one history only. Here one section runs at a time, on one word
//! of each home, so it is easy to say what a read may return: the last write, unless it is a salvage's home that was forced on.

use std::collections::BTreeSet;

use holdfast_client::{Failure, Mode};
use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::{History, Kinship};
use holdfast_wire::note::Note;
use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, HomeId, NodeId, Peer};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::RECOVERY_LIMIT;
use crate::world::{Death, Originals};
use crate::{MILLI, SECOND, Setup, World, spread};

const MAX_PROGRAMS: usize = 4;

/// Groups of one to five, and roots of one, three and five.
pub fn draw_setup(rng: &mut SmallRng) -> Setup {
    let nodes = rng.random_range(1..=7);
    let mut setup = Setup::new(nodes, rng.random_range(1..=3), rng.random_range(1..=nodes.min(5)));
    setup.shares_cache = false;
    setup.jitter = true;
    setup
}

struct Script<'a> {
    world: &'a mut World,
    /// The one that the operator goes by.
    history: History,
    /// For each home, the values that its word may have. None: any, until it is read.
    allowed: Vec<Option<BTreeSet<u64>>>,
    next_value: u64,
    programs: Vec<Peer>,
    snapshots: Vec<(NodeId, MemoryDisk, Note)>,
    /// While a salvage runs.
    real: Option<RealCluster>,
}

/// As it was when a salvage began, and as it must be again afterwards.
struct RealCluster {
    originals: Originals,
    history: History,
    allowed: Vec<Option<BTreeSet<u64>>>,
}

pub fn run(world: &mut World) {
    let allowed = vec![Some([0].into()); world.setup.layout.homes as usize];
    let (history, programs, snapshots) = Default::default();
    let mut script = Script { world, history, allowed, next_value: 1, programs, snapshots, real: None };
    script.await_founding();
    for _ in 0..script.world.rng.random_range(5..30) {
        script.step();
        let pause = spread(&mut script.world.rng, MILLI, 2 * SECOND);
        script.world.run_for(pause);
        script.use_the_space();
    }
    script.end();
}

impl Script<'_> {
    fn step(&mut self) {
        match self.world.rng.random_range(0..20) {
            // A salvage's disks are refused by the real cluster, and it is neither grown nor founded.
            6..9 | 12..14 | 19 if self.real.is_some() => self.end_salvage(),
            0..3 => self.kill_some(),
            3..6 => self.start_some(),
            6..9 => self.take_a_snapshot(),
            9..12 => self.put_a_snapshot_back(),
            12..14 => self.resize(),
            14..16 => self.lose_some_disks(),
            16..19 => self.force(),
            _ => self.found_anew(),
        }
    }

    fn up(&self) -> Vec<NodeId> {
        self.world.nodes().filter(|&node| self.world.is_up(Peer::Node(node))).collect()
    }

    fn some(&mut self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let share = self.world.rng.random::<f64>();
        nodes.into_iter().filter(|_| self.world.rng.random_bool(share)).collect()
    }

    fn kinship(&self, node: NodeId) -> Kinship {
        self.history.kinship(&self.world.note(node).history)
    }

    fn await_founding(&mut self) {
        assert!(
            self.world.run_until(RECOVERY_LIMIT, World::is_whole),
            "no progress: not founded\n{}",
            self.world.describe()
        );
        self.history = self.world.note(0).history.clone();
        self.world.has_markers = true;
    }

    fn kill_some(&mut self) {
        for node in self.some(self.up()) {
            let death = if self.world.rng.random() { Death::Killed } else { Death::PowerLoss };
            self.world.kill(Peer::Node(node), death);
        }
    }

    fn start_some(&mut self) {
        let down = self.world.nodes().filter(|&node| !self.world.is_up(Peer::Node(node))).collect();
        for node in self.some(down) {
            self.start(node);
        }
    }

    /// Those of a branch that the operator has given up are emptied, as `status` says to. They could be a cluster of their own.
    fn start(&mut self, node: NodeId) {
        if self.kinship(node) == Kinship::Unrelated {
            self.wipe(node);
        }
        self.world.start(node);
    }

    fn wipe(&mut self, node: NodeId) {
        let empty = MemoryDisk::new(self.world.rng.random());
        self.put_disk(node, empty, Note::default());
    }

    fn put_disk(&mut self, node: NodeId, disk: MemoryDisk, note: Note) {
        self.world.kill(Peer::Node(node), Death::Killed);
        self.world.say(format_args!("*** n{node} gets another disk, of the history {}", note.history));
        self.world.drive(node).disk = disk;
        self.world.set_note(node, note);
    }

    fn take_a_snapshot(&mut self) {
        let node = self.world.rng.random_range(self.world.nodes());
        self.snapshots.push((node, self.world.drive(node).disk.copy(), self.world.note(node).clone()));
    }

    /// One old disk, of any history. Some of the other nodes cannot be reached at first.
    fn put_a_snapshot_back(&mut self) {
        if self.up().len() < self.world.nodes().len() || !self.is_settled() {
            return;
        }
        let Some((node, disk, note)) = self.snapshots.choose(&mut self.world.rng) else { return };
        let (node, disk, mut note) = (*node, disk.copy(), note.clone());
        // A group's only voter is all that has its last commits, and a learner may lack them.
        let mut replicas = self.world.replicas().into_values().flatten();
        if replicas.any(|(at, it)| at == node && it.members.voters == [node]) {
            return;
        }
        // With no other node in its cluster file, only its marker can tell it that the cluster has grown. The others do without.
        if self.world.setup.layout.nodes.len() == 1 && self.real.is_none() {
            note.learn_from(self.world.note(node));
        }
        disk.crash();
        self.put_disk(node, disk, note);
        self.world.start(node);
        let hidden = self.some(self.up());
        let links: Vec<_> = hidden
            .iter()
            .flat_map(|&it| [(node, it), (it, node)])
            .map(|(a, b)| (Peer::Node(a), Peer::Node(b)))
            .collect();
        self.world.cut(&links);
        for _ in 0..3 {
            self.world.run_for(SECOND / 2);
            self.access();
        }
        self.world.mend(&links);
        if self.kinship(node) == Kinship::Unrelated {
            self.wipe(node);
            self.world.start(node);
        }
        let limit = 4 * RECOVERY_LIMIT;
        assert!(
            // It may be from before the node had some of its replicas.
            self.world.await_whole_giving_up(limit, |it| it == node),
            "no progress after an old disk\n{}",
            self.world.describe()
        );
        self.world.run_for(SECOND);
    }

    fn is_settled(&self) -> bool {
        self.world.is_whole() && self.up().iter().all(|&node| self.kinship(node) == Kinship::Same)
    }

    fn resize(&mut self) {
        let Some(view) = self.world.view().filter(|_| self.is_settled()).cloned() else { return };
        let leaving = view.staying().filter(|&node| node != 0).choose(&mut self.world.rng);
        let leaving = Vec::from_iter(leaving.filter(|_| self.world.rng.random()));
        let joining = self.world.rng.random_range(1..=2).min(10usize.saturating_sub(view.nodes.len()));
        self.newest_program();
        self.world.order_resize(&view, joining, &leaving);
        self.world.run_for(SECOND);
    }

    /// Any number. That may block the cluster, but must not make it wrong.
    fn lose_some_disks(&mut self) {
        if !self.is_settled() {
            return;
        }
        // A salvage that has lost every copy of its history would be begun again.
        let spared = self.real.is_some().then_some(0);
        for node in self.some(self.up()).into_iter().filter(|&node| Some(node) != spared) {
            self.wipe(node);
            self.world.start(node);
        }
        self.world.run_for(SECOND);
    }

    /// As the command does: the root first, and only groups that stay without a leader.
    fn force(&mut self) {
        self.world.run_for(2 * SECOND);
        let groups = [GroupId::Root].into_iter().chain((0..self.allowed.len() as HomeId).map(GroupId::Home));
        let is_stuck = |world: &World, group| {
            let replicas = world.replicas().remove(&group).unwrap_or_default();
            replicas.iter().all(|(_, it)| !matches!(it.standing, Standing::Leading | Standing::Elected))
        };
        let stuck: Vec<_> = groups.filter(|&group| is_stuck(self.world, group)).collect();
        if self.real.is_none() && !stuck.is_empty() {
            stuck.iter().for_each(|&group| self.world.order_force(group, &self.up()));
            self.world.run_for(SECOND);
            self.world.assert_nothing_is_forced();
            self.programs.clear();
            let originals = self.world.originals();
            self.real =
                Some(RealCluster { originals, history: self.history.clone(), allowed: self.allowed.clone() });
            self.world.begin_salvage();
            return self.force();
        }
        let is_on_course = self.up().iter().any(|&node| self.kinship(node) == Kinship::Same);
        if stuck.first() == Some(&GroupId::Root) {
            let before: Vec<History> =
                self.world.nodes().map(|node| self.world.note(node).history.clone()).collect();
            self.world.force(GroupId::Root);
            self.world.run_for(2 * SECOND);
            let histories = self.up().into_iter().map(|node| self.world.note(node).history.clone());
            let Some(branch) = histories.into_iter().find(|history| !before.contains(history)) else {
                return;
            };
            // No home may lose anything by this, unless the nodes that went on are left behind.
            if !is_on_course {
                self.allowed.fill(None);
            }
            self.history = branch;
        } else if is_on_course {
            for group in stuck {
                let GroupId::Home(home) = group else { unreachable!("the root comes first") };
                self.world.force(group);
                self.world.run_for(SECOND);
                self.allowed[home as usize] = None;
            }
        }
    }

    fn end_salvage(&mut self) {
        let Some(RealCluster { originals, history, allowed }) = self.real.take() else { return };
        self.world.end_salvage(originals);
        self.programs.clear();
        self.history = history;
        self.allowed = allowed;
        self.world.nodes().for_each(|node| self.start(node));
    }

    fn found_anew(&mut self) {
        // Nodes that the first cluster file does not list are no part of the new cluster.
        if self.world.nodes().len() > self.world.setup.layout.nodes.len() {
            return;
        }
        self.world.nodes().for_each(|node| self.wipe(node));
        // A packet that is still on its way would stand for a greeting.
        self.world.run_for(100 * MILLI);
        self.world.forget_the_past();
        self.world.has_markers = false;
        self.world.nodes().for_each(|node| self.world.start(node));
        self.await_founding();
        self.allowed.fill(Some([0].into()));
    }

    fn newest_program(&mut self) -> Peer {
        if self.programs.len() == MAX_PROGRAMS {
            let gone = self.programs.swap_remove(self.world.rng.random_range(0..MAX_PROGRAMS));
            self.world.kill(gone, Death::Killed);
        }
        self.programs.push(self.world.attach());
        self.programs[self.programs.len() - 1]
    }

    /// Nodes that the operator has declared dead may be a cluster of their own, until they meet one that knows better.
    fn use_the_space(&mut self) {
        if self.up().iter().all(|&node| self.kinship(node) == Kinship::Same) {
            self.access();
        }
    }

    /// Some program reads each word often enough to cache it, and may write it. Returns whether all of that succeeded.
    fn access(&mut self) -> bool {
        let old = self.programs.choose(&mut self.world.rng).copied().filter(|_| self.world.rng.random());
        let program = old.unwrap_or_else(|| self.newest_program());
        self.access_by(program)
    }

    fn access_by(&mut self, program: Peer) -> bool {
        (0..self.allowed.len()).all(|home| {
            (0..3).all(|_| self.read(program, home)) && (self.world.rng.random() || self.write(program, home))
        })
    }

    fn section(&mut self, program: Peer, home: usize, value: Option<u64>) -> Result<u64, Failure> {
        self.world.perform(program, async move |mut program| {
            program.timeout /= 5;
            let mut attempt = program.begin(if value.is_some() { Mode::Writing } else { Mode::ReadOnly });
            loop {
                let (at, mut word) = (home as u64 * RUN_BYTES, [0; 8]);
                let accessed = match value {
                    Some(value) => attempt.write(at, &value.to_le_bytes()),
                    None => attempt.read(at, &mut word).await,
                };
                match if accessed.is_ok() { attempt.commit().await } else { accessed } {
                    Err(Failure::Conflict(_) | Failure::Fenced) => attempt.retry().await?,
                    result => return result.map(|()| u64::from_le_bytes(word)),
                }
            }
        })
    }

    fn read(&mut self, program: Peer, home: usize) -> bool {
        let Ok(value) = self.section(program, home, None) else { return false };
        self.world.say(format_args!("*** {program:?} read {value} at home {home}"));
        let allowed = self.allowed[home].get_or_insert_with(|| [value].into());
        assert!(allowed.contains(&value), "{program:?} read {value} at home {home}, not one of {allowed:?}");
        true
    }

    fn write(&mut self, program: Peer, home: usize) -> bool {
        let value = self.next_value;
        self.next_value += 1;
        let result = self.section(program, home, Some(value));
        self.world.say(format_args!("*** {program:?} wrote {value} at home {home}: {result:?}"));
        if self.real.is_some() {
            assert!(result.is_err(), "wrong answer: a salvage has acknowledged a write");
            // It need not be a clean refusal: a salvage tells no outcome, so a try that meets a new leader stays unknown.
            return true;
        }
        match (result, &mut self.allowed[home]) {
            (Ok(_), allowed) => *allowed = Some([value].into()),
            (Err(Failure::Unknown), Some(allowed)) => _ = allowed.insert(value),
            _ => {}
        }
        result.is_ok()
    }

    /// With every node back, the cluster must serve, or else a salvage must after a few more orders.
    fn end(&mut self) {
        for _ in 0..6 {
            for node in
                self.world.nodes().filter(|&node| !self.world.is_up(Peer::Node(node))).collect::<Vec<_>>()
            {
                self.start(node);
            }
            if self.world.run_until(RECOVERY_LIMIT / 3, World::is_whole) {
                break;
            }
            self.force();
        }
        let program = self.newest_program();
        assert!(
            self.access_by(program),
            "no progress: the cluster does not serve\n{}",
            self.world.describe()
        );
        self.end_salvage();
        self.world.run_until(RECOVERY_LIMIT / 3, World::is_whole);
        self.access();
    }
}
