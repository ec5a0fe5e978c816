//! A growth of the space, among programs that pause, are fenced, join and map memory of their own.
//!
//! The root's log is one state, since its leaders keep nothing else but the programs' answers, which a failover forgets. A program
//! hears the view whenever it likes. Only one with a live epoch can commit, or read what was committed after it last had one.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// Once a block lies in the new range, every program with a live epoch takes that range for the space's.
pub const NOBODY_MISREADS: &str = "nobody misreads";
/// A program that had the range in use when it was asked, and kept its epoch, finds that the space has not grown.
pub const REFUSALS_COUNT: &str = "refusals count";

const PROGRAMS: usize = 3;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A stage ends only once every live epoch follows it.
    StageAwaitsEveryEpoch,
    /// Nobody allocates in the range while others have only reserved it.
    AddressBeforeAllocate,
    /// A program takes an epoch only once it follows the view that came with that.
    JoinFollowsView,
    /// An answer counts only for the stage that it names.
    AnswersNameTheirStage,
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
    /// The operator orders the growth, or the root ends a stage.
    Advance,
    /// The root's next leader knows no answers.
    FailOver,
    /// The program follows the present view, if it can.
    Hear(usize),
    /// Its word on what it follows reaches the root.
    Answer(usize),
    /// Its epoch ends.
    Fence(usize),
    /// It gets a new one.
    Join(usize),
    /// It maps or unmaps something in the new range.
    Map(usize),
    /// It allocates there.
    Allocate(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Refused,
    Reserve,
    Address,
    Allocate,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Program {
    is_live: bool,
    has_mapping: bool,
    follows: Stage,
    refuses: bool,
    /// As the root's leader knows it.
    answer: Option<bool>,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    root: Stage,
    was_ordered: bool,
    has_block: bool,
    programs: [Program; PROGRAMS],
}

impl Program {
    /// Returns false if the space has grown over its mapping.
    fn hear(&mut self, stage: Stage) -> bool {
        self.refuses = self.has_mapping && stage == Stage::Reserve;
        let can = !self.has_mapping || stage <= Stage::Reserve;
        if can {
            self.follows = stage;
        }
        can
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn advance(&self, world: &mut World) -> Option<()> {
        let mut live = world.programs.iter().filter(|it| it.is_live);
        let is_refused = live.clone().any(|it| it.answer == Some(false));
        let have_all = live.all(|it| it.answer.is_some()) || !self.has(Rule::StageAwaitsEveryEpoch);
        world.root = match world.root {
            Stage::Refused if !std::mem::replace(&mut world.was_ordered, true) => Stage::Reserve,
            Stage::Reserve if is_refused => Stage::Refused,
            Stage::Reserve if have_all && self.has(Rule::AddressBeforeAllocate) => Stage::Address,
            Stage::Reserve | Stage::Address if have_all => Stage::Allocate,
            Stage::Allocate if have_all => Stage::Done,
            _ => return None,
        };
        self.take(world, Step::FailOver)
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let (root, programs) = (world.root, &mut world.programs);
        match step {
            Step::Advance => self.advance(world)?,
            Step::FailOver => programs.iter_mut().for_each(|it| it.answer = None),
            Step::Hear(nth) => _ = programs[nth].hear(root),
            Step::Answer(nth) => {
                let it = &mut programs[nth];
                only_if(it.is_live && (it.follows == root || !self.has(Rule::AnswersNameTheirStage)))?;
                it.answer = Some(!it.refuses);
            }
            Step::Fence(nth) => (programs[nth].is_live, programs[nth].answer) = (false, None),
            Step::Join(nth) => {
                only_if(!programs[nth].is_live)?;
                only_if(!self.has(Rule::JoinFollowsView) || programs[nth].hear(root))?;
                programs[nth].is_live = true;
            }
            Step::Map(nth) => {
                let it = &mut programs[nth];
                only_if(it.has_mapping || it.follows == Stage::Refused)?;
                it.has_mapping = !it.has_mapping;
            }
            Step::Allocate(nth) => {
                only_if(programs[nth].is_live && programs[nth].follows >= Stage::Allocate)?;
                world.has_block = true;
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
        steps.extend([Step::Advance, Step::FailOver]);
        for step in [Step::Hear, Step::Answer, Step::Fence, Step::Join, Step::Map, Step::Allocate] {
            steps.extend((0..PROGRAMS).map(step));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(NOBODY_MISREADS, |_, world: &World| {
                let mut live = world.programs.iter().filter(|it| it.is_live);
                !world.has_block || live.all(|it| it.follows >= Stage::Address && !it.has_mapping)
            }),
            Property::always(REFUSALS_COUNT, |scope: &Scope, world: &World| {
                let is_overruled = |it: &Program| it.is_live && it.has_mapping && world.root > Stage::Reserve;
                scope.without.is_some() || !world.programs.iter().any(is_overruled)
            }),
            Property::sometimes("a block lies in the new range", |_, world: &World| world.has_block),
            Property::sometimes("it is refused", |_, world: &World| {
                world.was_ordered && world.root == Stage::Refused
            }),
        ]
    }
}
