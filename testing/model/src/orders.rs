//! An order to force a home on, and the forced roots that forget what came of it.
//!
//! The home has two sides: the *survivor* that the order names, and the *others*, who may only have been cut off. A root is forced
//! on from any state that a root has had in the same line. The survivor's view may be any number of changes behind, and a report
//! that it has once sent may reach any later root. The others go on until they have been dropped.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// Unless the order took effect under the root that gave it, the survivor never displaces the others.
pub const FAILED_ORDER_COSTS_NOTHING: &str = "a failed order costs nothing";
/// What the survivor has served is lost only if the others answer a root that has forgotten the order.
pub const SURVIVORS_WRITE_STAYS: &str = "the survivor's write stays";
/// A side is dropped only for one that has shown that it can go on.
pub const A_COPY_IS_KEPT: &str = "a copy is kept";

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The survivor serves only once its log has the mark.
    MarkComesFirst,
    /// It logs the mark only once its view shows that the order took effect.
    MarkFollowsTheView,
    /// A forced root does not believe a survivor without the mark, unless it knows that the order took effect.
    OrphanIsNotBelieved,
    /// Such a survivor is dropped only once the others have answered.
    OrphanIsKept,
    /// A copy from before the last root forgets what it knew of the order.
    OldCopyForgets,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many times the root is forced on.
    pub forced_roots: u8,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The operator gives the order.
    Order,
    /// The survivor's node gets the root's present view.
    Hear,
    /// The survivor begins its generation.
    Obey,
    /// The root gets a report of the survivor, from before its mark or after.
    Report(bool),
    /// The survivor logs the mark.
    Mark,
    /// The survivor takes a write.
    Write,
    /// The root hears that the others have a majority.
    OthersAnswer,
    /// The others stand in a recovery election, and an orphan gives way to them.
    OthersStand,
    /// The others learn that the order took effect, and are dropped.
    DropOthers,
    /// The survivor's node drops it.
    DropSurvivor,
    /// The root is forced on from a copy that knows this much.
    ForceRoot(Fate),
}

/// What a root knows of the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Fate {
    /// It was not given, or it is forgotten.
    #[default]
    Unknown,
    /// It was given, and nothing has come of it yet.
    Pending,
    /// The survivor is the home.
    InEffect,
    /// The others are the home.
    Void,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    history: u8,
    fate: Fate,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    root: View,
    /// Which fates the roots before it came to know, by their number.
    former_fates: [bool; 4],
    survivors_view: View,
    has_obeyed: bool,
    is_marked: bool,
    has_written: bool,
    is_survivor_dropped: bool,
    are_others_dropped: bool,
    /// Under the root that gave the order.
    took_effect: bool,
    /// Under any root, or by standing for election.
    have_others_answered: bool,
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let is_forgotten = |view: View| view.history > 0 && view.fate == Fate::Unknown;
        let is_open = world.root.fate == Fate::Pending || is_forgotten(world.root);
        let is_alive = world.has_obeyed && !world.is_survivor_dropped;
        let is_orphan = is_forgotten(world.survivors_view) && !world.is_marked;
        let is_shown = world.survivors_view.fate == Fate::InEffect;
        match step {
            Step::Order => {
                only_if(world.root == View::default())?;
                world.root.fate = Fate::Pending;
            }
            Step::Hear => world.survivors_view = world.root,
            Step::Obey => world.has_obeyed |= world.survivors_view.fate == Fate::Pending,
            Step::Report(is_marked) => {
                only_if(is_open && world.has_obeyed && (world.is_marked || !is_marked))?;
                only_if(is_marked || !is_forgotten(world.root) || !self.has(Rule::OrphanIsNotBelieved))?;
                // A survivor that was dropped is a lost disk like any other, and its reports are long gone.
                // One that has heard that it is void is as good as dropped.
                only_if(is_alive && world.survivors_view.fate != Fate::Void)?;
                world.root.fate = Fate::InEffect;
                world.took_effect |= world.root.history == 0;
            }
            Step::Mark => world.is_marked |= is_alive && (is_shown || !self.has(Rule::MarkFollowsTheView)),
            Step::Write => {
                only_if(is_alive && is_shown && (world.is_marked || !self.has(Rule::MarkComesFirst)))?;
                world.has_written = true;
            }
            Step::OthersAnswer => {
                only_if(is_open && !world.are_others_dropped)?;
                world.root.fate = Fate::Void;
                world.have_others_answered = true;
            }
            Step::OthersStand => {
                only_if(is_alive && is_orphan && !world.are_others_dropped)?;
                world.is_survivor_dropped = true;
                world.have_others_answered = true;
            }
            Step::DropOthers => world.are_others_dropped |= world.root.fate == Fate::InEffect,
            Step::DropSurvivor => {
                only_if(
                    world.survivors_view.fate == Fate::Void || is_orphan && !self.has(Rule::OrphanIsKept),
                )?;
                world.is_survivor_dropped = world.has_obeyed;
            }
            Step::ForceRoot(fate) => {
                only_if(world.root.history < self.forced_roots)?;
                let is_remembered = world.former_fates[fate as usize] && !self.has(Rule::OldCopyForgets);
                only_if(fate == Fate::Unknown || fate == world.root.fate || is_remembered)?;
                world.former_fates[world.root.fate as usize] = true;
                // The order dies with the root that gave it.
                let fate = if fate == Fate::Pending { Fate::Unknown } else { fate };
                world.root = View { history: world.root.history + 1, fate };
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
        use Step::{DropOthers, DropSurvivor, Hear, Mark, Obey, Order, OthersAnswer, Report, Write};
        steps.extend([Order, Hear, Obey, Report(false), Report(true), Mark, Write]);
        steps.extend([OthersAnswer, Step::OthersStand, DropOthers, DropSurvivor]);
        steps.extend([Fate::Unknown, Fate::Pending, Fate::InEffect, Fate::Void].map(Step::ForceRoot));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(FAILED_ORDER_COSTS_NOTHING, |_, world: &World| {
                world.took_effect || world.root.fate != Fate::InEffect
            }),
            // Without the mark it would be an orphan, and another order would rank it by its log from before.
            Property::always(SURVIVORS_WRITE_STAYS, |_, world: &World| {
                !world.has_written
                    || world.have_others_answered
                    || (world.is_marked && !world.is_survivor_dropped)
            }),
            Property::always(A_COPY_IS_KEPT, |_, world: &World| {
                !world.is_survivor_dropped || (world.have_others_answered && !world.are_others_dropped)
            }),
            Property::sometimes("the last root finds the order in effect", |scope: &Scope, world: &World| {
                world.root == View { history: scope.forced_roots, fate: Fate::InEffect } && world.has_written
            }),
        ]
    }
}
