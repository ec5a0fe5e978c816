//! Who asks whom when a wide try is settled and its witness says nothing. Any answer is safe, by [`commit`](crate::commit).
//!
//! The homes are numbered by their rank. Any of the links between them may be cut, and any home may lack its yes. In each turn every
//! home that is in doubt asks once, in any order.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A home has the decision after its own turn, if it could find that by asking everybody.
pub const NOBODY_WAITS_FOR_EVER: &str = "nobody waits for ever";
/// Where no link is cut, the second turn ends all doubt, however many homes there are.
pub const TWO_TURNS_SUFFICE: &str = "two turns suffice";
/// The inquiries of a turn are at most twice the homes, beside those that an unanswered home is sent again.
pub const INQUIRIES_ARE_FEW: &str = "inquiries are few";

const HOMES: usize = 5;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A home asks everybody only from the turn of its rank on.
    EachWaitsForItsTurn,
    /// It does so then, whatever the others are doing.
    EachGetsATurn,
    /// Until then it asks one home whose turn has come.
    OthersAskAnEarlierOne,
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
    /// This home sends its inquiries, and gets the answers.
    Ask(usize),
    /// All that are in doubt have asked.
    NextTurn,
}

/// The state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// A bit for each pair of homes.
    cuts: u32,
    turn: usize,
    /// One without a yes knows from the start.
    knows: [bool; HOMES],
    has_asked: [bool; HOMES],
    has_asked_all: [bool; HOMES],
    /// In this turn, without the repeats.
    inquiries: usize,
}

impl World {
    fn reaches(&self, from: usize, to: usize) -> bool {
        let (low, high) = (from.min(to), from.max(to));
        low == high || self.cuts & 1 << (high * (high - 1) / 2 + low) == 0
    }

    fn hears_all(&self, home: usize) -> bool {
        (0..HOMES).all(|other| self.reaches(home, other))
    }

    fn is_told_by(&self, home: usize, other: usize) -> bool {
        self.reaches(home, other) && self.knows[other]
    }
}

impl Scope {
    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let Step::Ask(home) = step else {
            only_if(world.turn < HOMES && (0..HOMES).all(|it| world.knows[it] || world.has_asked[it]))?;
            (world.turn, world.has_asked, world.inquiries) = (world.turn + 1, [false; HOMES], 0);
            return Some(());
        };
        only_if(!world.knows[home] && !world.has_asked[home])?;
        world.has_asked[home] = true;
        let has_turn = home <= if self.lacks(Rule::EachGetsATurn) { 0 } else { world.turn };
        if has_turn || self.lacks(Rule::EachWaitsForItsTurn) {
            if !world.has_asked_all[home] {
                world.inquiries += HOMES - 1;
            }
            world.has_asked_all[home] = true;
            world.knows[home] = world.hears_all(home) || (0..HOMES).any(|it| world.is_told_by(home, it));
        } else if !self.lacks(Rule::OthersAskAnEarlierOne) {
            world.inquiries += 1;
            world.knows[home] = world.is_told_by(home, world.turn / 2);
        }
        Some(())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let world = |cuts, knowing: u32| World {
            cuts,
            turn: 0,
            knows: std::array::from_fn(|home| knowing & 1 << home != 0),
            has_asked: [false; HOMES],
            has_asked_all: [false; HOMES],
            inquiries: 0,
        };
        let all_cuts = 0..1 << (HOMES * (HOMES - 1) / 2);
        all_cuts.flat_map(|cuts| (0..1 << HOMES).map(move |knowing| world(cuts, knowing))).collect()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend((0..HOMES).map(Step::Ask).chain([Step::NextTurn]));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(NOBODY_WAITS_FOR_EVER, |_, world: &World| {
                (0..world.turn).all(|home| world.knows[home] || !world.hears_all(home))
            }),
            Property::always(TWO_TURNS_SUFFICE, |_, world: &World| {
                world.cuts != 0 || world.turn < 2 || world.knows == [true; HOMES]
            }),
            Property::always(INQUIRIES_ARE_FEW, |_, world: &World| world.inquiries <= 2 * HOMES),
            Property::sometimes("only the last in rank finds the decision", |_, world: &World| {
                let last = HOMES - 1;
                world.has_asked_all[last] && world.knows == std::array::from_fn(|home| home == last)
            }),
        ]
    }
}
