//! Backups into a folder: each point has exactly the commits up to its stamp.
//!
//! There are two stripes of one line each, at two homes, and a try writes both. A home learns a decision at any later time. It may
//! lose its old versions, as in a failover, and forget when its line changed, as when a slot moves in or a zeroed page is swept. A
//! stripe's job may be done any number of times, since its worker may die, and the command takes one result.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A point has every commit up to its stamp, and no other.
pub const POINTS_ARE_EXACT: &str = "points are exact";

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A read waits for a try in doubt that may fall at or before its stamp.
    ReadWaitsForDoubt,
    /// A read raises its home's clock to its stamp.
    ReadRaisesClock,
    /// A home that lacks an old version refuses the read.
    LostVersionIsRefused,
    /// A worker that has read at a later stamp says so, and the pass is then no point.
    LaterStampSpoilsThePass,
    /// A pass looks for changes since the last pass's stamp, and not since the latest one that a worker read at.
    SinceIsThePassesStamp,
    /// Where a home has forgotten what changed, the earlier parts' pages are read again.
    ForgottenIsRevisited,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many tries write.
    pub tries: usize,
    /// How many stamps the root issues to the backups.
    pub stamps: u8,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens. Most are at one home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A try takes its stamp.
    BeginTry,
    /// The home votes yes on it.
    Prepare(usize),
    /// The home learns that it has committed.
    Decide(usize),
    /// The try aborts, at both homes.
    Abort,
    /// The home loses its old versions.
    LoseVersions(usize),
    /// The home also forgets when its line changed.
    Forget(usize),
    /// The command takes a stamp, and deals out the jobs.
    BeginPass,
    /// A worker copies the stripe at the pass's stamp.
    Copy(usize),
    /// It does so at a new stamp of its own.
    CopyLater(usize),
    /// The command has a result for each stripe.
    EndPass,
}

/// A stamp's count, and a tie-break.
type Time = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Home {
    clock: Time,
    /// The times of the commits that it has made. The line holds their number.
    applied: Vec<Time>,
    /// It has no version from before this.
    versions_from: Time,
    /// It cannot tell of changes up to this.
    forgotten_until: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Try {
    stamp: Time,
    proposals: [Option<Time>; 2],
    is_decided: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pass {
    stamp: Time,
    /// The line as the parts have it, and the stamp that it was read at.
    results: [Option<(usize, Time)>; 2],
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    issued: u8,
    homes: [Home; 2],
    tries: usize,
    open: Option<Try>,
    /// The times of all commits, known or not.
    commits: Vec<Time>,
    copy: [usize; 2],
    since: Time,
    pass: Option<Pass>,
    /// The latest point's stamp and lines.
    point: Option<(Time, [usize; 2])>,
    has_spoilt_pass: bool,
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn issue(&self, world: &mut World) -> Option<Time> {
        only_if(world.issued < self.stamps)?;
        world.issued += 1;
        Some((world.issued, 0))
    }

    fn copy(&self, world: &mut World, at: usize, stamp: Time) -> Option<()> {
        let in_doubt = world.open.filter(|it| !it.is_decided[at]).and_then(|it| it.proposals[at]);
        only_if(in_doubt.is_none_or(|it| it > stamp) || !self.has(Rule::ReadWaitsForDoubt))?;
        let home = &mut world.homes[at];
        if self.has(Rule::ReadRaisesClock) {
            home.clock = home.clock.max(stamp);
        }
        let changed_at = home.applied.last().copied().unwrap_or_default();
        let is_listed = changed_at > world.since.max(home.forgotten_until);
        let is_revisited = world.since <= home.forgotten_until && self.has(Rule::ForgottenIsRevisited);
        let line = if !is_listed && !is_revisited {
            world.copy[at]
        } else if changed_at <= stamp || home.versions_from <= stamp {
            home.applied.iter().filter(|&&time| time <= stamp).count()
        } else {
            only_if(!self.has(Rule::LostVersionIsRefused))?;
            home.applied.len()
        };
        world.pass.as_mut()?.results[at] = Some((line, stamp));
        Some(())
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::BeginTry => {
                only_if(world.open.is_none() && world.tries < self.tries)?;
                world.tries += 1;
                world.open =
                    Some(Try { stamp: (world.issued, 0), proposals: [None; 2], is_decided: [false; 2] });
            }
            Step::Prepare(at) => {
                let open = world.open.as_mut().filter(|it| it.proposals[at].is_none())?;
                let (count, tie_break) = world.homes[at].clock.max(open.stamp);
                open.proposals[at] = Some((count, tie_break + 1));
                if let [Some(first), Some(second)] = open.proposals {
                    world.commits.push(first.max(second));
                }
            }
            Step::Decide(at) => {
                let open = world.open.as_mut().filter(|it| !it.is_decided[at])?;
                let (time, home) = (open.proposals[0]?.max(open.proposals[1]?), &mut world.homes[at]);
                home.applied.push(time);
                home.clock = home.clock.max(time);
                open.is_decided[at] = true;
                world.open.take_if(|it| it.is_decided == [true; 2]);
            }
            Step::Abort => _ = world.open.take_if(|it| it.proposals.contains(&None))?,
            Step::LoseVersions(at) | Step::Forget(at) => {
                let home = &mut world.homes[at];
                home.versions_from = *home.applied.last()?;
                if step == Step::Forget(at) {
                    home.forgotten_until = home.versions_from;
                }
            }
            Step::BeginPass => {
                only_if(world.pass.is_none())?;
                world.pass = Some(Pass { stamp: self.issue(world)?, results: [None; 2] });
            }
            Step::Copy(at) => self.copy(world, at, world.pass?.stamp)?,
            Step::CopyLater(at) => {
                let stamp = self.issue(world)?;
                self.copy(world, at, stamp)?;
            }
            Step::EndPass => {
                let Pass { stamp, results: [Some(first), Some(second)] } = world.pass.take()? else {
                    return None;
                };
                let latest = first.1.max(second.1);
                world.copy = [first.0, second.0];
                world.since = if self.has(Rule::SinceIsThePassesStamp) { stamp } else { latest };
                if latest == stamp || !self.has(Rule::LaterStampSpoilsThePass) {
                    world.point = Some((stamp, world.copy));
                } else {
                    world.has_spoilt_pass = true;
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
        steps.extend([Step::BeginTry, Step::Abort, Step::BeginPass, Step::EndPass]);
        for step in
            [Step::Prepare, Step::Decide, Step::LoseVersions, Step::Forget, Step::Copy, Step::CopyLater]
        {
            steps.extend([step(0), step(1)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(POINTS_ARE_EXACT, |_, world: &World| {
                let count_until = |stamp| world.commits.iter().filter(|&&time| time <= stamp).count();
                world.point.is_none_or(|(stamp, lines)| lines == [count_until(stamp); 2])
            }),
            Property::sometimes("a point has one commit of two, after a spoilt pass", |_, world: &World| {
                world.has_spoilt_pass
                    && world.commits.len() == 2
                    && world.point.is_some_and(|(_, lines)| lines == [1; 2])
            }),
        ]
    }
}
