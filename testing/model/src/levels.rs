//! The end of an upgrade: the root requires the new level, and later has it written.
//!
//! The operator's checks are left out, so the order may come at any time, and any node may start as either release.
//! A node hears the root whenever it likes, and a report that it has once made counts for good.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// No node writes the new level on a link to the old release.
pub const LINKS_ARE_READABLE: &str = "links are readable";
/// The old release never runs on a directory that holds the new level. This needs disks that are not lost meanwhile.
pub const DIRECTORIES_ARE_READABLE: &str = "directories are readable";

const NODES: usize = 3;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The level is written only once every node has reported that it is required.
    RaiseAwaitsEveryNote,
    /// A node that learns that closes its links to the old release.
    OlderLinksAreClosed,
    /// A greeting fails if one end knows it, and either is of the old release.
    GreetingRefuses,
    /// The old release does not start on a directory whose note has it.
    NoteRefuses,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// Whether a node may start with an empty disk.
    pub loses_disks: bool,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The root goes to the next stage.
    Advance,
    /// The node gets the root's view, notes it and reports.
    Hear(usize),
    /// The node starts again, as the new release or not.
    Start(usize, bool),
    /// Likewise, with an empty disk.
    StartEmpty(usize, bool),
    /// Two nodes greet each other.
    Greet(usize, usize),
    /// The first sends the second an entry, which that logs.
    Send(usize, usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Old,
    Required,
    Written,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_new: bool,
    note: Stage,
    holds_new_level: bool,
    links: [bool; NODES],
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    root: Stage,
    has_reported: [bool; NODES],
    nodes: [Node; NODES],
}

impl World {
    fn set_link(&mut self, a: usize, b: usize, is_up: bool) {
        (self.nodes[a].links[b], self.nodes[b].links[a]) = (is_up, is_up);
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn learn(&self, world: &mut World, node: usize, stage: Stage) {
        world.nodes[node].note = world.nodes[node].note.max(stage);
        for other in 0..NODES {
            // The old release stops when it learns this.
            let are_new = world.nodes[node].is_new && world.nodes[other].is_new;
            if stage >= Stage::Required && !are_new && self.has(Rule::OlderLinksAreClosed) {
                world.set_link(node, other, false);
            }
        }
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Advance if world.root == Stage::Old => world.root = Stage::Required,
            Step::Advance => {
                only_if(world.has_reported == [true; NODES] || !self.has(Rule::RaiseAwaitsEveryNote))?;
                world.root = Stage::Written;
            }
            Step::Hear(node) => {
                self.learn(world, node, world.root);
                world.has_reported[node] |= world.root >= Stage::Required && world.nodes[node].is_new;
            }
            Step::Start(node, is_new) => {
                only_if(is_new || world.nodes[node].note == Stage::Old || !self.has(Rule::NoteRefuses))?;
                world.nodes[node].is_new = is_new;
                (0..NODES).for_each(|other| world.set_link(node, other, false));
            }
            Step::StartEmpty(node, is_new) => {
                only_if(self.loses_disks)?;
                world.nodes[node] = Node::default();
                self.take(world, Step::Start(node, is_new))?;
            }
            Step::Greet(a, b) => {
                let known = world.nodes[a].note.max(world.nodes[b].note);
                let are_new = world.nodes[a].is_new && world.nodes[b].is_new;
                only_if(known == Stage::Old || are_new || !self.has(Rule::GreetingRefuses))?;
                [a, b].into_iter().for_each(|node| self.learn(world, node, known));
                world.set_link(a, b, true);
            }
            Step::Send(from, to) => {
                let sender = world.nodes[from];
                only_if(sender.links[to] && world.nodes[to].is_new)?;
                world.nodes[to].holds_new_level |= sender.note == Stage::Written || sender.holds_new_level;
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
        steps.push(Step::Advance);
        for node in 0..NODES {
            steps.push(Step::Hear(node));
            for is_new in [false, true] {
                steps.extend([Step::Start(node, is_new), Step::StartEmpty(node, is_new)]);
            }
            for other in (0..NODES).filter(|&other| other != node) {
                steps.extend([Step::Greet(node, other), Step::Send(node, other)]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(LINKS_ARE_READABLE, |_, world: &World| {
                let mut writers = world.nodes.iter().filter(|node| node.note == Stage::Written);
                writers
                    .all(|writer| (0..NODES).all(|other| !writer.links[other] || world.nodes[other].is_new))
            }),
            Property::always(DIRECTORIES_ARE_READABLE, |scope: &Scope, world: &World| {
                scope.loses_disks || world.nodes.iter().all(|node| node.is_new || !node.holds_new_level)
            }),
            Property::sometimes("every directory holds the new level", |_, world: &World| {
                world.nodes.iter().all(|node| node.holds_new_level)
            }),
        ]
    }
}
