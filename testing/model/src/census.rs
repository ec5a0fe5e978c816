//! A forced root's census of the slots, among moves and forced homes.
//!
//! There is one slot, which begins at home 0, and three homes. A home is its committed log's state, and its leader's copy of the
//! view, which may be any number of changes behind. One of its replicas may stop following. That replica is then a deposed leader,
//! which may still answer the root, and it is the copy from which the home is forced on. What the forcing discards takes its
//! place, so a second forcing brings the discarded disks back. A report, once true, may reach the root at any later time.
//!
//! Any home may stay away for as long as it likes. Writes go on after a forcing, which only asks more than a salvage needs.
//!
//! The old root needs no steps of its own after the forcing. The new one takes nothing from it, so whatever it might still do
//! with the homes that are not yet sealed, it could have done before.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// A write is lost only if a home that has had the slot since then is forced on afterwards. Forcing the root loses none.
pub const WRITE_STAYS: &str = "a write stays";
/// No two homes serve the slot at once.
pub const ONE_HOME_SERVES: &str = "one home serves";
/// Whenever nothing is left to do, the home that the map names serves the slot.
pub const SLOT_IS_SERVED: &str = "the slot is served in the end";

const HOMES: usize = 3;
/// A history's numbers begin at this many times its generation.
const LEAP: u8 = 16;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The forced root keeps none of its copy's moves.
    OpenMovesAreDropped,
    /// A replica answers only once it has applied this history's seal.
    AnswerFollowsTheSeal,
    /// No leader serves a sealed home by a view of a former history.
    SealShutsOutFormerViews,
    /// The map waits for every home's answer.
    AllHomesAnswer,
    /// No move begins before there is a map.
    NoMoveDuringTheCensus,
    /// The slot's entry in the new map has a new number, even if the slot stays where it is.
    EverySlotIsRenumbered,
    /// A home that gave the slot and has kept its pages comes before the home that they went to.
    KeptPagesComeFirst,
    /// A home that has dropped the pages says where they went.
    GiverNamesTheTaker,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many moves are ordered.
    pub moves: u8,
    /// How many times the root is forced on.
    pub forced_roots: u8,
    /// How many times a home is forced on.
    pub forced_homes: u8,
    /// How many times a replica stops following.
    pub stragglers: u8,
    /// Whether the replicas that a forcing discarded may answer a root that has forgotten it.
    pub forgets_orders: bool,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens. The numbers are homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A program writes the slot there.
    Write(usize),
    /// The root orders the slot moved there.
    Order(usize),
    /// The home begins to ship the slot, and the new home clears it.
    Ship(usize),
    /// The new home acknowledges the last of the home's pages.
    Deliver(usize),
    /// The home logs that the slot is given.
    Give(usize),
    /// The root hears of that, and changes the map.
    EndMove,
    /// The home's leader gets the root's present view.
    Hear(usize),
    /// The home logs what its view says of the slot.
    Follow(usize),
    /// The home drops the pages that it has given.
    Purge(usize),
    /// One of the home's replicas stops following.
    Straggle(usize),
    /// The home goes on from that replica.
    ForceHome(usize),
    /// The root hears that the home was forced on.
    Learn(usize),
    /// The root is forced on, and forgets all.
    ForceRoot,
    /// The home logs the seal.
    Seal(usize),
    /// The root hears the answer of the home's leader.
    Answer(usize),
    /// The root hears the answer of the replica that has stopped following.
    AnswerStale(usize),
    /// The replicas that the home's forcing discarded are the home again, since the root has forgotten that.
    GoBack(usize),
    /// The root logs the new map.
    Map,
    /// The home gets a leader that has only the former root's last view.
    ElectByFormerView(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Ownership {
    #[default]
    Never,
    Arriving(u8),
    Held(u8),
    /// By which move, to whom, and whether it has the pages with which it served the slot.
    Given(u8, u8, bool),
}

impl Ownership {
    fn number(self) -> u8 {
        match self {
            Ownership::Never => 0,
            Ownership::Arriving(number) | Ownership::Held(number) | Ownership::Given(number, ..) => number,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    ownership: Ownership,
    has_last_write: bool,
    sealed_in: u8,
    generation: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Move {
    number: u8,
    from: u8,
    to: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    history: u8,
    is_in_census: bool,
    home: u8,
    /// Of the slot's entry in the map.
    number: u8,
    open: Option<Move>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Home {
    log: Replica,
    straggler: Option<Replica>,
    view: View,
    /// The new home has acknowledged all that is written.
    has_delivered: bool,
    /// It was forced on, and does nothing until the root has heard of that.
    is_unheard: bool,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    root: View,
    last_number: u8,
    homes: [Home; HOMES],
    /// The last move that its old home has logged as given.
    given: u8,
    answers: [Option<Ownership>; HOMES],
    /// The homes that have had the slot since the last write.
    has_had: [bool; HOMES],
    may_be_lost: bool,
    moves: u8,
    forced_homes: u8,
    stragglers: u8,
    /// What a forced root's copy would have as under way. Kept only where a rule that is left out makes it matter.
    last_ordered: Option<Move>,
    /// The same for the former root's last view.
    former_view: Option<View>,
}

impl World {
    fn serves(&self, home: usize) -> bool {
        let Home { log, view, is_unheard, .. } = self.homes[home];
        !is_unheard && !view.is_in_census && matches!(log.ownership, Ownership::Held(it) if it >= view.number)
    }

    /// The move that the home's view has it ship.
    fn departure(&self, home: usize) -> Option<Move> {
        self.homes[home].view.open.filter(|open| usize::from(open.from) == home && self.serves(home))
    }

    fn next_number(&mut self) -> u8 {
        self.last_number += 1;
        self.last_number
    }

    fn map_to(&mut self, home: u8, number: u8) {
        self.root = View { home, number, open: None, ..self.root };
        self.has_had[usize::from(home)] = true;
    }

    fn write(&mut self, home: usize) {
        for other in &mut self.homes {
            other.log.has_last_write = false;
            other.straggler.iter_mut().for_each(|it| it.has_last_write = false);
        }
        self.homes[home].log.has_last_write = true;
        self.homes[home].has_delivered = false;
        self.has_had = std::array::from_fn(|other| other == home);
        self.may_be_lost = false;
    }

    /// The new home of the move that `home` ships, if its view lists that move too.
    fn receiver(&mut self, home: usize) -> Option<(&mut Replica, u8)> {
        let open = self.departure(home)?;
        let to = &mut self.homes[usize::from(open.to)];
        (to.view.open == Some(open) && !to.is_unheard).then_some((&mut to.log, open.number))
    }

    fn follow(&mut self, home: usize) -> Option<()> {
        let Home { log, view, .. } = &mut self.homes[home];
        let is_own = usize::from(view.home) == home;
        let has_arrived = is_own && log.ownership == Ownership::Arriving(view.number);
        let is_news = log.ownership.number() < view.number && (is_own || log.ownership != Ownership::Never);
        (!view.is_in_census && (has_arrived || is_news)).then(|| {
            log.ownership = if is_own {
                Ownership::Held(view.number)
            } else {
                Ownership::Given(view.number, view.home, false)
            };
        })
    }

    fn learn(&mut self, home: usize) {
        self.homes[home].is_unheard = false;
        self.may_be_lost |= self.has_had[home];
        self.answers[home] = None;
        if self.root.open.is_some_and(|open| [open.from, open.to].contains(&(home as u8))) {
            let number = self.next_number();
            self.map_to(self.root.home, number);
        }
        self.homes[home].view = self.root;
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The function of the homes' answers.
    fn choose(&self, answers: &[Option<Ownership>; HOMES]) -> u8 {
        let claims = (0..).zip(answers).filter_map(|(home, answer)| match (*answer)? {
            Ownership::Never => None,
            Ownership::Arriving(number) => Some((false, number, 0, home)),
            Ownership::Held(number) => Some((true, number, 2, home)),
            Ownership::Given(number, _, true) if self.has(Rule::KeptPagesComeFirst) => {
                Some((true, number, 1, home))
            }
            Ownership::Given(number, to, _) => {
                Some((true, number, 0, if self.has(Rule::GiverNamesTheTaker) { to } else { home }))
            }
        });
        claims.max().map_or(0, |(.., home)| home)
    }

    fn answer(&self, world: &mut World, home: usize, replica: Replica) -> Option<()> {
        let is_sealed = replica.sealed_in == world.root.history || !self.has(Rule::AnswerFollowsTheSeal);
        // Until the root has heard of a forcing, it believes the discarded replicas.
        let Home { log, is_unheard, .. } = world.homes[home];
        let is_believed = (replica.generation == log.generation) != is_unheard;
        (world.root.is_in_census && is_sealed && is_believed)
            .then(|| world.answers[home] = Some(replica.ownership))
    }

    /// It counts as another forcing of the home. The root then hears of no survivor, and of no answer from before.
    fn go_back(&self, world: &mut World, home: usize) -> Option<()> {
        let Home { log, straggler, .. } = world.homes[home];
        let discarded = straggler.filter(|it| it.generation < log.generation)?;
        let is_forgotten = world.root.is_in_census && log.sealed_in < world.root.history;
        (self.forgets_orders && is_forgotten).then(|| {
            world.homes[home] = Home { log: discarded, view: world.root, ..Home::default() };
            world.may_be_lost |= world.has_had[home];
            world.answers[home] = None;
        })
    }

    fn force_root(&self, world: &mut World) {
        if !self.has(Rule::SealShutsOutFormerViews) {
            world.former_view = Some(world.root);
        }
        let history = world.root.history + 1;
        world.root = View { history, is_in_census: true, open: world.last_ordered, ..View::default() };
        world.last_number = history * LEAP;
        world.answers = [None; HOMES];
    }

    fn map(&self, world: &mut World) -> Option<()> {
        let needed = if self.has(Rule::AllHomesAnswer) { HOMES } else { HOMES - 1 };
        (world.root.is_in_census && world.answers.iter().flatten().count() >= needed).then_some(())?;
        let home = self.choose(&std::mem::take(&mut world.answers));
        let number = match world.homes[usize::from(home)].log.ownership {
            Ownership::Held(number) if !self.has(Rule::EverySlotIsRenumbered) => number,
            _ => world.next_number(),
        };
        let open = world.root.open;
        world.map_to(home, number);
        world.root = View { is_in_census: false, open, ..world.root };
        Some(())
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Write(home) => {
                only_if(world.serves(home))?;
                world.write(home);
            }
            Step::Order(to) => {
                let View { home: from, open, is_in_census, .. } = world.root;
                only_if(world.moves < self.moves && open.is_none() && usize::from(from) != to)?;
                only_if(!is_in_census || !self.has(Rule::NoMoveDuringTheCensus))?;
                world.moves += 1;
                world.root.open = Some(Move { number: world.next_number(), from, to: to as u8 });
                world.last_ordered = world.root.open.filter(|_| !self.has(Rule::OpenMovesAreDropped));
            }
            Step::Ship(home) => {
                let (to, number) = world.receiver(home)?;
                only_if(!matches!(to.ownership, Ownership::Held(_)) && to.ownership.number() < number)?;
                to.ownership = Ownership::Arriving(number);
                to.has_last_write = false;
            }
            Step::Deliver(home) => {
                let has_last_write = world.homes[home].log.has_last_write;
                let (to, number) = world.receiver(home)?;
                only_if(to.ownership == Ownership::Arriving(number))?;
                to.has_last_write = has_last_write;
                world.homes[home].has_delivered = true;
            }
            Step::Give(home) => {
                let open = world.departure(home)?;
                only_if(std::mem::take(&mut world.homes[home].has_delivered))?;
                world.homes[home].log.ownership = Ownership::Given(open.number, open.to, true);
                world.given = world.given.max(open.number);
            }
            Step::EndMove => {
                let open = world.root.open.filter(|open| open.number == world.given)?;
                world.map_to(open.to, open.number);
            }
            Step::Hear(home) => {
                let home = &mut world.homes[home];
                home.has_delivered &= home.view.open == world.root.open;
                home.view = world.root;
            }
            Step::Follow(home) => world.follow(home)?,
            Step::Purge(home) => {
                let Home { log, view, .. } = &mut world.homes[home];
                let Ownership::Given(number, to, _) = log.ownership else { return None };
                only_if(usize::from(view.home) != home && view.number >= number)?;
                log.ownership = Ownership::Given(number, to, false);
                log.has_last_write = false;
            }
            Step::Straggle(home) => {
                only_if(world.stragglers < self.stragglers && world.homes[home].straggler.is_none())?;
                world.stragglers += 1;
                world.homes[home].straggler = Some(world.homes[home].log);
            }
            Step::ForceHome(home) => {
                only_if(world.forced_homes < self.forced_homes)?;
                world.forced_homes += 1;
                let home = &mut world.homes[home];
                let survivor = home.straggler.replace(home.log)?;
                home.log = Replica { generation: home.log.generation + 1, ..survivor };
                home.has_delivered = false;
                home.is_unheard = true;
                home.view = View::default();
            }
            Step::Learn(home) => world.learn(home),
            Step::ForceRoot => {
                only_if(world.root.history < self.forced_roots)?;
                self.force_root(world);
            }
            Step::Seal(home) => {
                let Home { log, view, .. } = &mut world.homes[home];
                only_if(view.is_in_census)?;
                log.sealed_in = view.history;
            }
            Step::Answer(home) => self.answer(world, home, world.homes[home].log)?,
            Step::AnswerStale(home) => self.answer(world, home, world.homes[home].straggler?)?,
            Step::GoBack(home) => self.go_back(world, home)?,
            Step::Map => self.map(world)?,
            Step::ElectByFormerView(home) => world.homes[home].view = world.former_view?,
        }
        Some(())
    }

    /// What no longer matters would only tell states apart.
    fn tidy(&self, world: &mut World) {
        let may_force = world.forced_homes < self.forced_homes || self.forgets_orders;
        if world.may_be_lost || !(may_force || world.homes.iter().any(|home| home.is_unheard)) {
            world.has_had = [false; HOMES];
        }
        if world.root.open.or(world.last_ordered).is_none_or(|open| open.number != world.given) {
            world.given = 0;
        }
        for home in &mut world.homes {
            let is_silent = |it: &mut Replica| it.generation != home.log.generation && !home.is_unheard;
            home.straggler.take_if(|it| !may_force && is_silent(it));
            for replica in home.straggler.iter_mut().chain([&mut home.log]) {
                replica.has_last_write &= !world.may_be_lost;
                if replica.sealed_in < world.root.history || !world.root.is_in_census {
                    replica.sealed_in = 0;
                }
            }
        }
    }

    /// The steps that the cluster takes by itself.
    fn own_steps(world: &World) -> impl Iterator<Item = Step> {
        use Step::{Answer, Deliver, Follow, Give, Hear, Learn, Purge, Seal, Ship};
        let of_home = |home: usize| {
            let steps: &[fn(usize) -> Step] = if world.homes[home].is_unheard {
                &[Learn]
            } else {
                &[Hear, Ship, Deliver, Give, Follow, Purge, Seal, Answer]
            };
            steps.iter().map(move |step| step(home))
        };
        (0..HOMES).flat_map(of_home).chain([Step::EndMove, Step::Map])
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.homes[0].log.ownership = Ownership::Held(0);
        world.write(0);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::{AnswerStale, ElectByFormerView, ForceHome, GoBack, Order, Straggle, Write};
        steps.extend(Scope::own_steps(world));
        for home in 0..HOMES {
            steps.extend(
                [Write, Straggle, ForceHome, AnswerStale, ElectByFormerView, GoBack].map(|step| step(home)),
            );
            // Homes 1 and 2 are alike until the first move.
            steps.extend((world.moves > 0 || home == 1).then_some(Order(home)));
        }
        steps.push(Step::ForceRoot);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step).map(|()| self.tidy(next)))
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(WRITE_STAYS, |_, world: &World| {
                world.may_be_lost
                    || (0..HOMES).all(|home| !world.serves(home) || world.homes[home].log.has_last_write)
            }),
            Property::always(ONE_HOME_SERVES, |scope: &Scope, world: &World| {
                // A root that has forgotten an order has two lines of owners, and the former root's is served until it hears.
                scope.forgets_orders || (0..HOMES).filter(|&home| world.serves(home)).count() <= 1
            }),
            Property::always(SLOT_IS_SERVED, |scope: &Scope, world: &World| {
                (world.serves(usize::from(world.root.home)) && world.root.open.is_none())
                    || Scope::own_steps(world).any(|step| scope.next_state(world, step).is_some())
            }),
            Property::sometimes(
                "a moved slot is served after every forcing",
                |scope: &Scope, world: &World| {
                    (world.root.history, world.forced_homes) == (scope.forced_roots, scope.forced_homes)
                        && world.homes[1].view == world.root
                        && world.serves(1)
                },
            ),
        ]
    }
}
