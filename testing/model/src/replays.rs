//! Three replicas that vote while they replay their disks. One disk may go back in time, or have damage that only its replay finds.
//!
//! [`recovery`](crate::recovery) shows that the logs never diverge, so a log here is a length, and the set of its entries that can be read.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A replica that serves has applied every confirmed write.
pub const ANSWERS_ARE_RIGHT: &str = "answers are right";
/// Each confirmed write is intact on two disks. One that a fault has hit is so again once that disk is admitted.
pub const WRITES_KEEP_TWO_COPIES: &str = "writes keep two copies";

const WRITES: u8 = 3;
const RESTARTS: u8 = 4;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Both other replicas commit an admission, so nothing before it rests on the disk that is still unchecked.
    OthersCommitTheAdmission,
    /// A replica votes only once it is admitted, and its log has reached that admission.
    AdmittedBeforeVoting,
    /// A replaying replica serves nobody.
    ReplayedBeforeServing,
    /// It writes no checkpoint.
    ReplayedBeforeCheckpointing,
    /// It has no part in a recovery election.
    ReplayedBeforeRecovering,
    /// A replica that finds damage keeps the entries that it has logged meanwhile.
    DamageKeepsNewEntries,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// What a restart finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that was flushed.
    Intact,
    /// Only so many entries.
    Old(u8),
    /// This entry cannot be read, and the outline still names it.
    Rotten(u8),
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The leader and this follower flush a write, which is confirmed.
    Write(usize),
    /// The node is killed, and starts from its outline.
    Restart(usize, Disk),
    /// The leader admits it.
    Admit(usize),
    /// It flushes the leader's entries.
    CatchUp(usize),
    /// Its replay ends, or meets the damage.
    Replay(usize),
    /// It takes what it lacks from the replicas that do not replay.
    Repair(usize),
    /// It replaces its log by its state.
    Checkpoint(usize),
    /// The first is elected by the second.
    Elect(usize, usize),
    /// It wins a recovery election.
    Recover(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Replaying,
    Whole,
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    phase: Phase,
    is_admitted: bool,
    votes: bool,
    length: u8,
    /// A bit for each write that can be read from its disk.
    intact: u8,
    /// Likewise, for what its machine has applied.
    applied: u8,
    /// The writes that a fault has taken from its disk since it was last admitted.
    hit: u8,
}

/// The state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 3],
    leader: Option<usize>,
    confirmed: u8,
    restarts: u8,
    has_spoilt_a_disk: bool,
}

fn first(count: u8) -> u8 {
    (1 << count) - 1
}

impl Node {
    /// What the leader cannot read arrives as an empty placeholder.
    fn follow(&mut self, leader: Node) {
        let new = leader.intact & !first(self.length);
        self.length = self.length.max(leader.length);
        self.intact |= new;
        if self.phase == Phase::Whole {
            self.applied |= new;
        }
    }
}

impl Scope {
    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn server(&self, world: &World) -> Option<usize> {
        world
            .leader
            .filter(|&it| world.nodes[it].phase == Phase::Whole || self.lacks(Rule::ReplayedBeforeServing))
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Write(follower) => {
                let leader = self.server(world).filter(|&it| it != follower)?;
                only_if(world.confirmed < WRITES && world.nodes[follower].votes)?;
                world.nodes[leader].intact |= 1 << world.confirmed;
                world.nodes[leader].applied |= 1 << world.confirmed;
                world.confirmed += 1;
                world.nodes[leader].length = world.confirmed;
                let leader = world.nodes[leader];
                world.nodes[follower].follow(leader);
            }
            Step::Restart(node, disk) => {
                restart(world, node, disk)?;
                world.nodes[node].votes = self.lacks(Rule::AdmittedBeforeVoting);
            }
            Step::Admit(node) => {
                let leader = self.server(world).filter(|&it| it != node)?;
                only_if(!world.nodes[node].is_admitted && world.nodes[node].phase != Phase::Damaged)?;
                if !self.lacks(Rule::OthersCommitTheAdmission) {
                    let (other, leader) = (3 - leader - node, world.nodes[leader]);
                    only_if(world.nodes[other].votes)?;
                    world.nodes[other].follow(leader);
                }
                let node = &mut world.nodes[node];
                node.is_admitted = true;
                node.hit = 0;
            }
            Step::CatchUp(node) => {
                let leader = world.nodes[world.leader?];
                only_if(world.nodes[node].is_admitted)?;
                world.nodes[node].follow(leader);
                world.nodes[node].votes = true;
            }
            Step::Replay(id) => {
                let node = &mut world.nodes[id];
                only_if(node.phase == Phase::Replaying)?;
                if node.intact == first(node.length) {
                    *node = Node { phase: Phase::Whole, applied: node.intact, ..*node };
                } else {
                    *node = Node { phase: Phase::Damaged, is_admitted: false, votes: false, ..*node };
                    if self.lacks(Rule::DamageKeepsNewEntries) {
                        node.intact &= first(node.intact.trailing_ones() as u8);
                    }
                    world.leader.take_if(|it| *it == id);
                }
            }
            Step::Repair(node) => {
                let lenders = world.nodes.iter().filter(|it| it.phase != Phase::Replaying);
                let lent = lenders.fold(0, |all, it| all | it.intact);
                let node = &mut world.nodes[node];
                let all = first(node.length);
                only_if(node.phase == Phase::Damaged && lent & all == all)?;
                *node = Node { phase: Phase::Whole, intact: all, applied: all, ..*node };
            }
            Step::Checkpoint(node) => {
                let node = &mut world.nodes[node];
                let is_early =
                    node.phase == Phase::Replaying && self.lacks(Rule::ReplayedBeforeCheckpointing);
                only_if(node.phase == Phase::Whole || is_early)?;
                node.intact = node.applied;
            }
            Step::Elect(candidate, voter) => {
                let [one, other] = [candidate, voter].map(|it| world.nodes[it]);
                only_if(candidate != voter && one.votes && other.votes && one.length >= other.length)?;
                world.leader = Some(candidate);
            }
            Step::Recover(candidate) => {
                let winner = world.nodes[candidate];
                let counts = |it: &Node| {
                    it.phase == Phase::Whole
                        || it.phase == Phase::Replaying && self.lacks(Rule::ReplayedBeforeRecovering)
                };
                only_if(world.nodes.iter().all(|it| counts(it) && it.length <= winner.length))?;
                for node in &mut world.nodes {
                    node.follow(winner);
                    *node = Node { is_admitted: true, votes: true, hit: 0, ..*node };
                }
                world.leader = Some(candidate);
            }
        }
        Some(())
    }
}

fn restart(world: &mut World, id: usize, disk: Disk) -> Option<()> {
    only_if(world.restarts < RESTARTS && (disk == Disk::Intact || !world.has_spoilt_a_disk))?;
    world.restarts += 1;
    world.has_spoilt_a_disk |= disk != Disk::Intact;
    world.leader.take_if(|it| *it == id);
    let node = &mut world.nodes[id];
    let before = node.intact;
    match disk {
        Disk::Intact => {}
        Disk::Old(length) => {
            node.length = node.length.min(length);
            node.intact &= first(length);
        }
        Disk::Rotten(entry) => node.intact &= !(1 << entry),
    }
    node.hit |= before & !node.intact;
    *node = Node { phase: Phase::Replaying, is_admitted: false, votes: false, applied: 0, ..*node };
    Some(())
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let node = Node {
            phase: Phase::Whole,
            is_admitted: true,
            votes: true,
            length: 0,
            intact: 0,
            applied: 0,
            hit: 0,
        };
        vec![World { nodes: [node; 3], leader: Some(0), confirmed: 0, restarts: 0, has_spoilt_a_disk: false }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for node in 0..3 {
            let kinds = [
                Step::Write,
                Step::Admit,
                Step::CatchUp,
                Step::Replay,
                Step::Repair,
                Step::Checkpoint,
                Step::Recover,
            ];
            steps.extend(kinds.map(|kind| kind(node)));
            steps.extend((0..3).map(|voter| Step::Elect(node, voter)));
            let spoilt = (0..WRITES).flat_map(|at| [Disk::Old(at), Disk::Rotten(at)]);
            steps.extend(spoilt.chain([Disk::Intact]).map(|disk| Step::Restart(node, disk)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(ANSWERS_ARE_RIGHT, |scope: &Scope, world: &World| {
                scope.server(world).is_none_or(|it| world.nodes[it].applied == first(world.confirmed))
            }),
            Property::always(WRITES_KEEP_TWO_COPIES, |_, world: &World| {
                let copies = |write: u8| {
                    world.nodes.iter().filter(|it| (it.intact | it.hit) >> write & 1 == 1).count()
                };
                (0..world.confirmed).all(|write| copies(write) >= 2)
            }),
            Property::sometimes("a replica with damage that nobody knows of leads", |_, world: &World| {
                let leader = world.leader.map(|it| world.nodes[it]);
                leader.is_some_and(|it| it.phase == Phase::Replaying && it.intact != first(it.length))
            }),
        ]
    }
}
