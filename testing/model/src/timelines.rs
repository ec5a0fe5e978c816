//! A program that stays attached while every node goes back to a snapshot.
//!
//! Each going back begins a *branch*, which only the model can see. Stamps and terms are left out, since they may all recur.
//! One home stands for all, and one message of each kind is on its way, for any time and any number of deliveries.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// All that a try reads is of one branch, and its prepare is taken in no other.
pub const ONE_BRANCH: &str = "a try keeps to one branch";

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Every leader of the root whose process the log lacks draws a timeline, and not only the winner of a recovery election.
    UnregisteredLeaderDraws,
    /// A home serves only with a view from after its start.
    HomeAwaitsTheRoot,
    /// A home drops the requests of other timelines.
    HomeChecksRequests,
    /// A program drops the answers of other timelines.
    ProgramChecksAnswers,
    /// A try sends nothing once its program has entered another timeline.
    TriesEnd,
    /// Each timeline has its own cache.
    CachesAreApart,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How often the nodes go back.
    pub branches: u8,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The nodes' disks are copied, while they run or not.
    Snapshot,
    /// Every node starts from the copy, and the root holds a recovery election.
    GoBack,
    /// The winner is deposed before it has logged anything.
    Failover,
    /// The root's leader logs its first entry, and registers processes from then on.
    Serve,
    /// The home gets a view.
    Register,
    /// The root sends the program its view.
    SendView,
    /// The program takes the view that is on its way, however old.
    TakeView,
    /// The program begins another try.
    Begin,
    /// The try sends a read, or its prepare.
    Send {
        /// Which of the two.
        is_prepare: bool,
    },
    /// The home takes the request that is on its way.
    Handle,
    /// The program takes the answer into its cache.
    Receive,
    /// The try reads the cache.
    Read,
}

type Timeline = u8;
type Branch = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Leader {
    #[default]
    Serving,
    Recovered,
    Successor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    timeline: Timeline,
    /// Of a prepare: the branch that its try has read.
    rests_on: Option<Branch>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Try {
    timeline: Timeline,
    seen: Option<Branch>,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    branch: Branch,
    drawn: Timeline,
    logged: Timeline,
    saved: Timeline,
    leader: Leader,
    home: Timeline,
    is_home_new: bool,
    view: Option<Timeline>,
    request: Option<Request>,
    answer: Option<(Timeline, Branch)>,
    program: Timeline,
    open: Try,
    /// By timeline.
    caches: [Option<Branch>; 4],
    is_mixed: bool,
    has_committed_after_going_back: bool,
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn cache_of(&self, timeline: Timeline) -> usize {
        if self.has(Rule::CachesAreApart) { timeline.into() } else { 0 }
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Snapshot => world.saved = world.logged,
            Step::GoBack => {
                only_if(world.branch < self.branches)?;
                world.branch += 1;
                (world.logged, world.home) = (world.saved, world.saved);
                (world.leader, world.is_home_new) = (Leader::Recovered, true);
            }
            Step::Failover => {
                only_if(world.leader == Leader::Recovered)?;
                world.leader = Leader::Successor;
            }
            Step::Serve => {
                only_if(world.leader != Leader::Serving)?;
                if world.leader == Leader::Recovered || self.has(Rule::UnregisteredLeaderDraws) {
                    world.drawn += 1;
                    world.logged = world.drawn;
                }
                world.leader = Leader::Serving;
            }
            Step::Register => {
                only_if(world.leader == Leader::Serving)?;
                (world.home, world.is_home_new) = (world.logged, false);
            }
            Step::SendView => {
                only_if(world.leader == Leader::Serving)?;
                world.view = Some(world.logged);
            }
            Step::TakeView => world.program = world.view?,
            Step::Begin => world.open = Try { timeline: world.program, seen: None },
            Step::Send { is_prepare } => {
                only_if(world.open.timeline == world.program || !self.has(Rule::TriesEnd))?;
                let rests_on = if is_prepare { Some(world.open.seen?) } else { None };
                world.request = Some(Request { timeline: world.program, rests_on });
            }
            Step::Handle => {
                let request = world.request?;
                only_if(!world.is_home_new || !self.has(Rule::HomeAwaitsTheRoot))?;
                only_if(request.timeline == world.home || !self.has(Rule::HomeChecksRequests))?;
                match request.rests_on {
                    Some(branch) => {
                        world.is_mixed |= branch != world.branch;
                        world.has_committed_after_going_back |= branch == self.branches;
                    }
                    None => world.answer = Some((world.home, world.branch)),
                }
            }
            Step::Receive => {
                let (timeline, branch) = world.answer?;
                only_if(timeline == world.program || !self.has(Rule::ProgramChecksAnswers))?;
                world.caches[self.cache_of(world.program)] = Some(branch);
            }
            Step::Read => {
                let branch = world.caches[self.cache_of(world.open.timeline)]?;
                world.is_mixed |= *world.open.seen.get_or_insert(branch) != branch;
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
        use Step::*;
        steps.extend([Snapshot, GoBack, Failover, Serve, Register, SendView, TakeView]);
        steps.extend([Begin, Send { is_prepare: false }, Send { is_prepare: true }, Handle, Receive, Read]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(ONE_BRANCH, |_, world: &World| !world.is_mixed),
            Property::sometimes("a try commits in the last branch", |_, world: &World| {
                world.has_committed_after_going_back
            }),
        ]
    }
}
