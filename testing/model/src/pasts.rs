//! A backup adds only to its own past, though one home goes back while the root goes on.
//!
//! The home has two lines and three voters. Any majority may win a recovery election, with whatever disks it has started from. That
//! covers old disks, the operator's word and trusted disks. The command may hear from any replica, also from one that was left out.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A point has the writes up to its stamp that the home has when the point is published, and no other.
pub const POINTS_ARE_OF_ONE_PAST: &str = "points are of one past";

const NODES: usize = 3;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A pass adds to a copy only if the voters are those of that copy.
    ComparedBeforeThePass,
    /// A pass counts only if they are still the same afterwards.
    ComparedAfterThePass,
    /// Most of them must be the same incarnations. Without this, one will do.
    MostMustRemain,
    /// A replica is believed only if most voters answer as the incarnations that it admits.
    SpeakerIsBacked,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many writes commit, and how many passes begin.
    pub writes_and_passes: (u8, u8),
    /// How many restarts and recovery elections there are.
    pub restarts_and_recoveries: (u8, u8),
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A write commits, at all the voters that count. The lines take turns.
    Write(usize),
    /// All the disks are copied.
    TakeImages,
    /// The node starts again from its own disk.
    Restart(usize),
    /// It starts again from the copy.
    PutBack(usize),
    /// The others admit its new incarnation.
    Admit(usize),
    /// All but this node, if there is such a one, hold a recovery election.
    RecoverWithout(usize),
    /// The command hears of the voters from this replica, and takes a stamp.
    BeginPass(usize),
    /// A worker copies the line, if it has changed.
    Copy(usize),
    /// The command hears of the voters from this replica again.
    EndPass(usize),
}

type Time = u8;
/// Each voter's incarnation.
type Voters = [u8; NODES];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    /// Each has a time of its own, which is also the value that it gives its line.
    writes: Vec<(usize, Time)>,
    admitted: Voters,
}

impl Log {
    fn line_at(&self, line: usize, stamp: Time) -> Time {
        let times = self.writes.iter().filter(|it| it.0 == line).map(|it| it.1);
        times.filter(|&time| time <= stamp).max().unwrap_or(0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    incarnation: u8,
    log: Log,
    image: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pass {
    voters: Voters,
    since: Time,
    stamp: Time,
    lines: [Time; 2],
    is_copied: [bool; 2],
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; NODES],
    /// What the home serves.
    committed: Log,
    /// The root goes on, so no time recurs. It is also the number of writes.
    time: Time,
    passes: u8,
    restarts: u8,
    recoveries: u8,
    pass: Option<Pass>,
    point: Option<Pass>,
    has_wrong_point: bool,
}

impl World {
    fn counts(&self, node: usize, log: &Log) -> bool {
        self.nodes[node].incarnation == log.admitted[node]
    }

    fn has_quorum(&self, log: &Log) -> bool {
        2 * (0..NODES).filter(|&node| self.counts(node, log)).count() > NODES
    }

    fn commit(&mut self, change: impl FnOnce(&mut Log)) -> Option<()> {
        only_if(self.has_quorum(&self.committed))?;
        change(&mut self.committed);
        for node in 0..NODES {
            if self.counts(node, &self.committed) {
                self.nodes[node].log = self.committed.clone();
            }
        }
        Some(())
    }

    fn begin_anew(&mut self, node: usize) {
        self.nodes[node].incarnation += 1;
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn ask(&self, world: &World, speaker: usize) -> Option<Voters> {
        let log = &world.nodes[speaker].log;
        only_if(world.counts(speaker, log) && (world.has_quorum(log) || !self.has(Rule::SpeakerIsBacked)))?;
        Some(log.admitted)
    }

    fn are_same(&self, one: Voters, other: Voters) -> bool {
        let remaining = (0..NODES).filter(|&node| one[node] == other[node]).count();
        if self.has(Rule::MostMustRemain) { 2 * remaining > NODES } else { remaining > 0 }
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let ((writes, passes), (restarts, recoveries)) =
            (self.writes_and_passes, self.restarts_and_recoveries);
        match step {
            Step::Write(line) => {
                only_if(world.time < writes && line == usize::from(world.time % 2))?;
                world.time += 1;
                let time = world.time;
                world.commit(|log| log.writes.push((line, time)))?;
            }
            Step::TakeImages => {
                only_if(world.restarts == 0)?;
                world.nodes.iter_mut().for_each(|node| node.image = node.log.clone());
            }
            Step::Restart(node) | Step::PutBack(node) => {
                // The nodes are alike.
                only_if(world.restarts < restarts && node <= world.restarts.into())?;
                world.restarts += 1;
                world.begin_anew(node);
                if step == Step::PutBack(node) {
                    world.nodes[node].log = world.nodes[node].image.clone();
                }
            }
            Step::Admit(node) => {
                let incarnation = world.nodes[node].incarnation;
                world.commit(|log| log.admitted[node] = incarnation)?;
            }
            Step::RecoverWithout(absent) => {
                only_if(world.recoveries < recoveries)?;
                world.recoveries += 1;
                let voters = || (0..NODES).filter(|&node| node != absent);
                let best = voters().max_by_key(|&node| world.nodes[node].log.writes.len())?;
                world.committed = world.nodes[best].log.clone();
                for node in voters() {
                    world.begin_anew(node);
                    world.committed.admitted[node] = world.nodes[node].incarnation;
                }
                voters().for_each(|node| world.nodes[node].log = world.committed.clone());
            }
            Step::BeginPass(speaker) => {
                only_if(world.pass.is_none() && world.passes < passes)?;
                world.passes += 1;
                let voters = self.ask(world, speaker)?;
                let is_base =
                    |it: &Pass| self.are_same(it.voters, voters) || !self.has(Rule::ComparedBeforeThePass);
                let (since, lines) =
                    world.point.filter(is_base).map_or((0, [0; 2]), |it| (it.stamp, it.lines));
                world.pass = Some(Pass { voters, since, stamp: world.time, lines, is_copied: [false; 2] });
            }
            Step::Copy(line) => {
                let pass = world.pass.as_mut().filter(|it| it.is_copied == [line == 1, false])?;
                if world.committed.line_at(line, Time::MAX) > pass.since {
                    pass.lines[line] = world.committed.line_at(line, pass.stamp);
                }
                pass.is_copied[line] = true;
            }
            Step::EndPass(speaker) => {
                let pass = world.pass.take().filter(|it| it.is_copied == [true; 2])?;
                let voters = self.ask(world, speaker)?;
                if self.are_same(pass.voters, voters) || !self.has(Rule::ComparedAfterThePass) {
                    let held = [0, 1].map(|line| world.committed.line_at(line, pass.stamp));
                    world.has_wrong_point |= pass.lines != held;
                    world.point = Some(Pass { voters, ..pass });
                }
            }
        }
        Some(())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::TakeImages, Step::RecoverWithout(NODES)]);
        steps.extend([0, 1].into_iter().flat_map(|line| [Step::Write(line), Step::Copy(line)]));
        for step in
            [Step::Restart, Step::PutBack, Step::Admit, Step::RecoverWithout, Step::BeginPass, Step::EndPass]
        {
            steps.extend((0..NODES).map(step));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(POINTS_ARE_OF_ONE_PAST, |_, world: &World| !world.has_wrong_point),
            Property::sometimes("a point adds to another across a restart", |_, world: &World| {
                world.point.is_some_and(|it| it.since > 0 && it.voters != [0; NODES])
            }),
        ]
    }
}
