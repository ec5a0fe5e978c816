//! A leader that zeroes one freed page, while tries allocate there, free, load and write by hand.
//!
//! The page and its entries are at one home, and the mark above them at another. Each home's log is one state, and a failover
//! leaves only a stale note. A try has committed once both have prepared it, and each enacts it whenever it likes. The leader's
//! own try is one step, since it holds the page's lock until it is enacted. Questions and answers may come late, or twice.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// The page is never zeroed while it has bytes that were committed, and not freed since.
pub const NOTHING_LIVE_IS_ZEROED: &str = "nothing live is zeroed";

const DATA: usize = 0;
const MARKS: usize = 1;

type Time = u8;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A page stays if a prepared try has locked it or its entries.
    LocksSpareThePage,
    /// An answer is void if the page or its entries have changed since the question's time.
    AnswersAge,
    /// A page under a mark stays.
    MarksSpareThePage,
    /// No answer is given while a try that may commit by the question's time has locked the mark.
    AnswersAwaitLocks,
    /// Nor while a later one has, since that may be enacted in part.
    AnswersAwaitLaterLocks,
    /// A page stays if it was written after the free that its note names.
    NotesNameTheirFree,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many tries the programs make.
    pub tries: u8,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// What a try does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Enters a small block, and fills it.
    AllocSmall,
    /// Clears its entries.
    FreeSmall,
    /// Sets the mark and zeroes the page, for a large block.
    Cover,
    /// Only sets the mark, for a load's arena.
    Reserve,
    /// The load zeroes the page, since a block of its has that.
    Use,
    /// Only clears the mark, since none has.
    Spare,
    /// Clears the mark and zeroes the page.
    Uncover,
    /// Writes the page, in a block or by hand.
    Write,
    /// A load saves entries among which the page's are zero, so the page is noted.
    SaveNoEntries,
    /// A load turns its arena into a small block.
    Publish,
    /// A load turns its arena into a large block, which has another mark.
    Split,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A program begins to commit.
    Begin(Change),
    /// That home locks, and proposes a time.
    Prepare(usize),
    /// That home makes the writes of the try that it has prepared.
    Enact(usize),
    /// The first step of a split clears the arena's mark.
    EnactPart,
    /// The leader finds the page dead by its entries, and asks about the mark.
    Ask,
    /// The other home finds no mark.
    Answer,
    /// The leader takes the answer.
    Zero,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lock {
    change: Change,
    proposal: Time,
    commit: Option<Time>,
}

/// The heap as the committed tries have left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Nobody,
    Small,
    Large,
    Arena,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    tries: u8,
    committing: Option<Change>,
    last_commit: Time,
    clocks: [Time; 2],
    locks: [Option<Lock>; 2],
    written_at: Time,
    has_entries: bool,
    entries_changed_at: Time,
    has_mark: bool,
    note: Option<Time>,
    question: Option<Time>,
    answer: Option<Time>,
    owner: Owner,
    is_live: bool,
    /// Whether the page was live when it was zeroed.
    zeroed: Option<bool>,
}

impl World {
    fn begin(&mut self, change: Change) -> Option<()> {
        let needs = match change {
            Change::AllocSmall | Change::Cover | Change::Reserve => Owner::Nobody,
            Change::Use | Change::Spare => Owner::Arena,
            Change::FreeSmall => Owner::Small,
            Change::Uncover | Change::SaveNoEntries | Change::Publish | Change::Split => Owner::Large,
            Change::Write => self.owner,
        };
        only_if(self.committing.is_none() && self.owner == needs)?;
        (self.committing, self.tries) = (Some(change), self.tries + 1);
        Some(())
    }

    fn prepare(&mut self, home: usize) -> Option<()> {
        let change = self.committing?;
        let homes = match change {
            Change::Write | Change::SaveNoEntries | Change::Use => DATA..MARKS,
            Change::Split | Change::Reserve | Change::Spare => MARKS..MARKS + 1,
            _ => DATA..MARKS + 1,
        };
        only_if(homes.contains(&home) && self.locks[home].is_none())?;
        let proposal = self.clocks[home].max(self.last_commit) + 1;
        self.locks[home] = Some(Lock { change, proposal, commit: None });
        let locks = &mut self.locks[homes];
        if locks.iter().all(|lock| lock.is_some_and(|it| it.commit.is_none())) {
            let time = locks.iter().flatten().map(|it| it.proposal).max();
            locks.iter_mut().flatten().for_each(|it| it.commit = time);
            (self.committing, self.last_commit) = (None, time?);
            (self.owner, self.is_live) = match change {
                Change::AllocSmall => (Owner::Small, true),
                Change::FreeSmall | Change::Uncover => (Owner::Nobody, false),
                Change::Cover | Change::Use => (Owner::Large, false),
                Change::Reserve => (Owner::Arena, self.is_live),
                Change::Spare => (Owner::Nobody, self.is_live),
                Change::Write => (self.owner, true),
                Change::SaveNoEntries | Change::Split => (self.owner, self.is_live),
                Change::Publish => (Owner::Small, self.is_live),
            };
        }
        Some(())
    }

    fn enact(&mut self, home: usize) -> Option<()> {
        let Lock { change, commit, .. } = self.locks[home].take()?;
        let time = commit?;
        self.clocks[home] = self.clocks[home].max(time);
        match (home, change) {
            (MARKS, _) | (_, Change::Split | Change::Reserve | Change::Spare) => {
                self.has_mark = matches!(change, Change::Cover | Change::Split | Change::Reserve)
            }
            (_, Change::Write) => self.written_at = time,
            (_, Change::Cover | Change::Uncover | Change::Use) => (self.written_at, self.note) = (time, None),
            (_, Change::FreeSmall | Change::SaveNoEntries) => {
                (self.has_entries, self.entries_changed_at, self.note) = (false, time, Some(time));
            }
            (_, Change::Publish) => (self.has_entries, self.entries_changed_at) = (true, time),
            (_, Change::AllocSmall) => {
                (self.has_entries, self.entries_changed_at, self.written_at) = (true, time, time);
            }
        }
        Some(())
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// None unless the page is dead by all that its own home knows.
    fn judge(&self, world: &World, time: Time) -> Option<()> {
        only_if(!world.has_entries && world.zeroed.is_none())?;
        only_if(world.written_at <= world.note? || !self.has(Rule::NotesNameTheirFree))?;
        only_if(world.locks[DATA].is_none() || !self.has(Rule::LocksSpareThePage))?;
        only_if(world.written_at.max(world.entries_changed_at) <= time || !self.has(Rule::AnswersAge))
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Begin(change) => only_if(world.tries < self.tries).and(world.begin(change))?,
            Step::Prepare(home) => world.prepare(home)?,
            Step::Enact(home) => world.enact(home)?,
            Step::EnactPart => {
                world.locks[MARKS].filter(|it| it.change == Change::Split)?.commit?;
                world.has_mark = false;
            }
            Step::Ask => {
                self.judge(world, world.clocks[DATA])?;
                world.question = Some(world.clocks[DATA]);
            }
            Step::Answer => {
                let time = world.question?;
                let rule = |lock: Lock| match lock.proposal <= time {
                    true => Rule::AnswersAwaitLocks,
                    false => Rule::AnswersAwaitLaterLocks,
                };
                only_if(world.locks[MARKS].is_none_or(|lock| !self.has(rule(lock))))?;
                only_if(!world.has_mark || !self.has(Rule::MarksSpareThePage))?;
                (world.clocks[MARKS], world.answer) = (world.clocks[MARKS].max(time), Some(time));
            }
            Step::Zero => {
                self.judge(world, world.answer?)?;
                world.zeroed = Some(world.is_live);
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
        use Change::*;
        steps.extend(
            [
                AllocSmall,
                FreeSmall,
                Cover,
                Reserve,
                Use,
                Spare,
                Uncover,
                Write,
                SaveNoEntries,
                Publish,
                Split,
            ]
            .map(Step::Begin),
        );
        steps.extend([DATA, MARKS].into_iter().flat_map(|home| [Step::Prepare(home), Step::Enact(home)]));
        steps.extend([Step::EnactPart, Step::Ask, Step::Answer, Step::Zero]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(NOTHING_LIVE_IS_ZEROED, |_, world: &World| world.zeroed != Some(true)),
            Property::sometimes("a dead page is zeroed", |_, world: &World| world.zeroed == Some(false)),
        ]
    }
}
