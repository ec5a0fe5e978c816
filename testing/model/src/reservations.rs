//! Three sections that each read and write the same two lines: who waits for whom.
//!
//! A first try reserves a line only if it had to wait for it, and a retry reserves each. Messages take no time, and no timer runs out
//! for a section that lives. So a wait that only a timer would end shows as a state in which nobody can go on.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// While a live section is unfinished, some section can take a step, or a dead one's reservation can lapse.
pub const SOMEBODY_GOES_ON: &str = "somebody goes on";
/// The oldest section loses no try but its first.
pub const THE_OLDEST_WINS: &str = "the oldest wins";

/// The order in which each section reads the lines. The first section is the oldest.
const ORDERS: [[usize; 2]; 3] = [[0, 1], [1, 0], [0, 1]];

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A section that waits behind an older one gives up its other line.
    QueuedGivesWay,
    /// A first try's coordinator is told of its reservation, and so releases it.
    TurnIsTold,
    /// A retry's reservation refuses younger sections' prepares.
    ClaimRefuses,
    /// A reservation that is not renewed lapses.
    SilenceLapses,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens to a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It asks for its next line, or the home looks at that read again.
    Read(usize),
    /// It is validated, and locks its lines.
    Prepare(usize),
    /// Its writes are made.
    Decide(usize),
    /// It ends without writing.
    Quit(usize),
    /// Its program falls silent.
    Die(usize),
    /// Its reservation runs out.
    Lapse(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Place {
    #[default]
    None,
    Waiting,
    Granted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Running,
    Prepared,
    Ended,
    Dead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Section {
    stage: Stage,
    /// Counted up to two.
    losses: u8,
    lines_read: usize,
    is_stale: bool,
    /// By line.
    places: [Place; 2],
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World([Section; 3]);

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn read(&self, all: &mut [Section; 3], nth: usize) -> Option<()> {
        let own = all[nth];
        let line = *ORDERS[nth].get(own.lines_read).filter(|_| own.stage == Stage::Running)?;
        let is_locked = all.iter().any(|it| it.stage == Stage::Prepared);
        let is_queued = all[..nth].iter().any(|older| older.places[line] != Place::None);
        let has_turn = |younger: &Section| younger.losses == 0 && younger.places[line] == Place::Granted;
        let waits_for_turn = own.losses == 0 && all[nth + 1..].iter().any(has_turn);
        let own = &mut all[nth];
        if is_locked || is_queued || waits_for_turn {
            own.places[line] = Place::Waiting;
            if is_queued && self.has(Rule::QueuedGivesWay) {
                own.places[1 - line] = Place::None;
            }
        } else {
            own.lines_read += 1;
            if own.losses > 0 || own.places[line] == Place::Waiting {
                own.places[line] = Place::Granted;
            }
        }
        Some(())
    }

    /// None if the step cannot be taken.
    fn take(&self, World(all): &mut World, step: Step) -> Option<()> {
        match step {
            Step::Read(nth) => self.read(all, nth)?,
            Step::Prepare(nth) => {
                only_if(all[nth].stage == Stage::Running && all[nth].lines_read == 2)?;
                let claims = |older: &Section| older.losses > 0 && older.places != [Place::None; 2];
                let is_refused = self.has(Rule::ClaimRefuses) && all[..nth].iter().any(claims);
                let is_locked = all.iter().any(|it| it.stage == Stage::Prepared);
                all[nth] = match is_refused || is_locked || all[nth].is_stale {
                    true => Section { losses: (all[nth].losses + 1).min(2), ..Section::default() },
                    false => Section { stage: Stage::Prepared, ..Section::default() },
                };
            }
            Step::Decide(nth) => {
                only_if(all[nth].stage == Stage::Prepared)?;
                all[nth].stage = Stage::Ended;
                all.iter_mut().for_each(|it| it.is_stale = it.lines_read > 0);
            }
            Step::Quit(nth) => {
                only_if(all[nth].stage == Stage::Running && !all[nth].places.contains(&Place::Waiting))?;
                all[nth].stage = Stage::Ended;
                if all[nth].losses > 0 || self.has(Rule::TurnIsTold) {
                    all[nth].places = Default::default();
                }
            }
            Step::Die(nth) => {
                only_if(all[nth].stage == Stage::Running)?;
                all[nth].stage = Stage::Dead;
            }
            Step::Lapse(nth) => {
                only_if(all[nth].stage == Stage::Dead && self.has(Rule::SilenceLapses))?;
                all[nth].places = Default::default();
            }
        }
        Some(())
    }

    fn can_go_on(&self, world: &World) -> bool {
        let mut steps =
            (0..3).flat_map(|it| [Step::Read, Step::Prepare, Step::Decide, Step::Lapse].map(|step| step(it)));
        steps.any(|step| self.next_state(world, step).is_some_and(|next| next != *world))
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for step in [Step::Read, Step::Prepare, Step::Decide, Step::Quit, Step::Die, Step::Lapse] {
            steps.extend((0..3).map(step));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(SOMEBODY_GOES_ON, |scope: &Scope, world: &World| {
                world.0.iter().all(|it| it.stage != Stage::Running) || scope.can_go_on(world)
            }),
            Property::always(THE_OLDEST_WINS, |_, world: &World| world.0[0].losses < 2),
            Property::sometimes("the oldest waits for a younger one's turn", |_, World(all): &World| {
                all[0].places[1] == Place::Waiting && all[1].places[1] == Place::Granted && all[1].losses == 0
            }),
        ]
    }
}
