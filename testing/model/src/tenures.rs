//! One node with two directories and two groups: which directory counts as its whole disk in each.
//!
//! The node may start in either directory at any time. A group's leader may refill it at any time, or never.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A directory that counts as a whole disk has all that its node has acknowledged.
pub const WHOLE_DISKS_ARE_CURRENT: &str = "whole disks are current";
/// In each group some directory counts as a whole disk, so a late volume never strands any data.
pub const A_WHOLE_DISK_IS_LEFT: &str = "a whole disk is left";

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A directory counts as empty where the marker names another.
    FormerCountsAsEmpty,
    /// A replica acknowledges nothing until the marker names its directory.
    MarkedBeforeAcknowledging,
    /// The marker names a directory only once that has caught up.
    CaughtUpBeforeMarked,
    /// It does so for one group at a time.
    MarkedByGroup,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The node starts in this directory.
    Start(usize),
    /// Its replica of this group flushes the entry that admits it.
    CatchUp(usize),
    /// The marker comes to name its directory for this group.
    Mark(usize),
    /// It acknowledges a write in this group.
    Acknowledge(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Log {
    Blank,
    Old,
    Current,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Group {
    /// By directory.
    logs: [Log; 2],
    marked: usize,
    has_caught_up: bool,
}

/// The state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    runs_in: usize,
    groups: [Group; 2],
}

impl Scope {
    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn whole_logs(&self, group: &Group) -> impl Iterator<Item = Log> {
        let counted = (0..2).filter(|&it| it == group.marked || self.lacks(Rule::FormerCountsAsEmpty));
        counted.map(|it| group.logs[it]).filter(|&log| log != Log::Blank)
    }

    /// None if the step cannot be taken.
    fn take(&self, World { runs_in, groups }: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Start(directory) => {
                *runs_in = directory;
                groups.iter_mut().for_each(|group| group.has_caught_up = false);
            }
            Step::CatchUp(group) => {
                groups[group].logs[*runs_in] = Log::Current;
                groups[group].has_caught_up = true;
            }
            Step::Mark(group) => {
                only_if(groups[group].has_caught_up || self.lacks(Rule::CaughtUpBeforeMarked))?;
                groups[group].marked = *runs_in;
                if self.lacks(Rule::MarkedByGroup) {
                    groups[1 - group].marked = *runs_in;
                }
            }
            Step::Acknowledge(group) => {
                only_if(groups[group].has_caught_up)?;
                only_if(groups[group].marked == *runs_in || self.lacks(Rule::MarkedBeforeAcknowledging))?;
                let other = &mut groups[group].logs[1 - *runs_in];
                only_if(*other == Log::Current)?;
                *other = Log::Old;
            }
        }
        Some(())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let group = Group { logs: [Log::Current, Log::Blank], marked: 0, has_caught_up: true };
        vec![World { runs_in: 0, groups: [group; 2] }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for it in 0..2 {
            steps.extend([Step::Start(it), Step::CatchUp(it), Step::Mark(it), Step::Acknowledge(it)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(WHOLE_DISKS_ARE_CURRENT, |scope: &Scope, world: &World| {
                world.groups.iter().all(|group| scope.whole_logs(group).all(|log| log == Log::Current))
            }),
            Property::always(A_WHOLE_DISK_IS_LEFT, |scope: &Scope, world: &World| {
                world.groups.iter().all(|group| scope.whole_logs(group).next().is_some())
            }),
            Property::sometimes("each directory is old in one group", |_, world: &World| {
                world.groups[0].logs[0] == Log::Old && world.groups[1].logs[1] == Log::Old
            }),
        ]
    }
}
