//! Moving a slot of one page along a route of homes, after `home/leader/moves.rs` and `home/ownership.rs`.
//!
//! A leader, deposed or not, may act on any view that the root has ever had, so stale state meets a fresh view and fresh
//! state a stale one. Every part that was ever made may arrive at any time, any number of times, or never, and so may its
//! acknowledgement. Readers may ask any home, whatever their map. Freezing only makes room for the cut, and a leader that
//! happens to get no prepare does as well, so the model has no such phase.

mod zeroing;

use smallvec::{SmallVec, smallvec};
use stateright::{Model, Property};

pub use self::zeroing::Step as ZeroStep;
use self::zeroing::Zeroing;
use crate::cluster::writes::{self, Writes};
use crate::cluster::{self, At, Budget, Cluster, Entry, Rule, Rules, Shipment, Tenure, Time, Version};

/// The property that a move carries every write along.
pub const NO_WRITE_IS_LOST: &str = "the home that holds the slot has its last committed write";
/// The property that no leader, deposed or not, could vouch for bytes at a time when they were not the
/// page's.
pub const SPANS_ARE_TRUE: &str = "every span is true";
/// The property that a move leaves the order true to real time.
pub const STAMPS_ARE_FRESH: &str = "the next stamp is above every commit";
/// The property that two homes never both take writes for the slot.
pub const ONE_HOLDER: &str = "at most one home holds the slot";

/// How much one check covers. Every bound multiplies the states that it must visit.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The homes that hold the slot in turn. Move `n` takes it from `route[n - 1]` to `route[n]`.
    pub route: &'static [usize],
    /// How many tries write the page.
    pub writes: usize,
    /// How often a leader may give up its shipment and start another.
    pub restarts: u8,
    /// Whether old homes drop their pages.
    pub purges: bool,
    /// Whether a try zeroes a range that has the page in it, and pages of every home.
    pub zeroing: bool,
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// Leave one out to see the counterexample that it prevents.
    pub rules: Rules,
}

impl Scope {
    fn source(&self, by_move: u8) -> usize {
        self.route[usize::from(by_move) - 1]
    }

    fn target(&self, by_move: u8) -> usize {
        self.route[usize::from(by_move)]
    }
}

/// What one leader has sent of the slot in one attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stream {
    from: At,
    shipment: Shipment,
    /// The first clears the slot, the second is the page, and the rest are the writes to it.
    parts: SmallVec<[Version; 4]>,
    /// The most parts that the new home has ever said to have.
    acknowledged: u8,
    /// It is its leader's present departure.
    is_open: bool,
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    cluster: Cluster<()>,
    writes: Writes,
    zeroing: Zeroing,
    /// How many moves the root has listed.
    begun: u8,
    /// The cut of each move that the root has completed.
    cuts: SmallVec<[Time; 4]>,
    /// Sorted by sender and shipment.
    streams: Vec<Stream>,
    restarts: u8,
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An election, a stamp or the like, as all these models have them.
    Cluster(cluster::Step),
    /// A write of the page is prepared or decided.
    Write(writes::Step),
    /// The zeroing try goes on.
    Zero(ZeroStep),
    /// The root lists the next move.
    Begin,
    /// A leader sees the move in its view, and starts a shipment.
    Depart {
        /// The sending leader.
        from: At,
        /// The move's number, from 1.
        by_move: u8,
    },
    /// A part is committed in the new home's log.
    Load {
        /// The sending leader.
        from: At,
        /// The move's number, from 1.
        by_move: u8,
        /// Which of that leader's shipments.
        attempt: u8,
        /// Which of the shipment's parts.
        part: u8,
    },
    /// The leader gives the slot up, as of so many stamps from its clock.
    Give(At, u8),
    /// The root hears from this leader that the slot is given, and changes the map.
    Report(At),
    /// The home's leader sees in its view that the move is complete.
    Take {
        /// The home's number.
        home: usize,
        /// The move's number, from 1.
        by_move: u8,
    },
    /// The home drops the pages that it gave in this move. It may have decided that long ago.
    Purge {
        /// The move's number, from 1.
        by_move: u8,
    },
}

impl World {
    fn open_stream(&self, from: At) -> Option<usize> {
        self.streams.iter().position(|stream| stream.from == from && stream.is_open)
    }

    fn depart(&mut self, from: At, by_move: u8, scope: &Scope) -> Option<()> {
        let leader = self.cluster.leader(from);
        let Tenure::Held { by_move: came, .. } = leader.tenure else { return None };
        // A view that lists this move has the one before it as the slot's last.
        let is_source = scope.source(by_move) == from.home && came + 1 >= by_move;
        if came >= by_move
            || leader.giving.is_some()
            || scope.target(by_move) == from.home
            || (!is_source && scope.rules.has(Rule::OnlyTheSourceShips))
        {
            return None;
        }
        let parts = smallvec![Version::default(), leader.page()];
        if let Some(place) = self.open_stream(from) {
            let is_restart = self.streams[place].shipment.by_move >= by_move;
            self.restarts = Some(self.restarts + u8::from(is_restart)).filter(|&it| it <= scope.restarts)?;
            self.streams[place].is_open = false;
        }
        let attempt = self.streams.iter().filter(|stream| stream.from == from).count() as u8;
        let shipment = Shipment { by_move, term: from.term as u8, attempt };
        self.streams.push(Stream { from, shipment, parts, acknowledged: 0, is_open: true });
        self.streams.sort_by_key(|stream| (stream.from.home, stream.shipment));
        Some(())
    }

    /// A write to the page joins its leader's stream.
    fn patch_streams(&mut self) {
        for stream in self.streams.iter_mut().filter(|stream| stream.is_open) {
            let page = self.cluster.leader(stream.from).page();
            if stream.parts.last() != Some(&page) {
                stream.parts.push(page);
            }
        }
    }

    /// A part that only a deposed leader logs, or that an election drops, is a part that was lost.
    fn load(&mut self, from: At, shipment: Shipment, part: u8, scope: &Scope) -> Option<()> {
        let stream = self.streams.iter().find(|stream| (stream.from, stream.shipment) == (from, shipment))?;
        let page = stream.parts[usize::from(part)];
        // The code checks the source again when it admits the part and when it takes the slot, which then changes nothing.
        if from.home != scope.source(shipment.by_move) && scope.rules.has(Rule::NewHomeChecksTheSource) {
            return None;
        }
        let home = &mut self.cluster.homes[scope.target(shipment.by_move)];
        home.replicate_all();
        if !admits(home.stored.tenure, shipment, part, scope.rules) {
            return None;
        }
        let tenure = Tenure::Arriving { shipment, parts: part + 1 };
        home.stored.tenure = tenure;
        home.stored.page = page;
        home.current().tenure = tenure;
        home.current().replace_page(page);

        let is_named = |stream: &Stream| {
            stream.shipment == shipment || !scope.rules.has(Rule::AcknowledgementNamesItsShipment)
        };
        for stream in
            self.streams.iter_mut().filter(|stream| stream.from.home == from.home && is_named(stream))
        {
            stream.acknowledged = stream.acknowledged.max(part + 1);
        }
        Some(())
    }

    fn give(&mut self, at: At, lead: u8, rules: Rules) -> Option<()> {
        let place = self.open_stream(at)?;
        let stream = &mut self.streams[place];
        let awaited = if rules.has(Rule::GiveWaitsForTheLastPart) { stream.parts.len() } else { 1 };
        if usize::from(stream.acknowledged) < awaited {
            return None;
        }
        stream.is_open = false;
        let (_, entry) = self.cluster.leader_mut(at).give(stream.shipment.by_move, lead, rules)?;
        self.cluster.log(at, entry);
        Some(())
    }

    fn report(&mut self, at: At, rules: Rules) -> Option<()> {
        let leader = self.cluster.leader(at);
        let uncommitted = leader.giving.filter(|_| !rules.has(Rule::GiveIsReportedOnceCommitted));
        let Tenure::Given { by_move, since, .. } = uncommitted.unwrap_or(leader.tenure) else { return None };
        if usize::from(by_move) != self.cuts.len() + 1 {
            return None;
        }
        self.cuts.push(since);
        if rules.has(Rule::RootLeapsToTheCut) {
            self.cluster.issued = self.cluster.issued.max(since.stamp_count());
        }
        Some(())
    }

    /// A deposed leader would only log this in vain.
    fn take_arrival(&mut self, home: usize, by_move: u8, rules: Rules) -> Option<()> {
        let since = self.cuts[usize::from(by_move) - 1];
        let home = &mut self.cluster.homes[home];
        let Tenure::Arriving { shipment, .. } = home.stored.tenure else { return None };
        let entry = Entry::Tenure(Tenure::Held { by_move, since });
        if (shipment.by_move != by_move && rules.has(Rule::NewHomeWaitsForItsOwnMove))
            || home.tail.contains(&entry)
        {
            return None;
        }
        // Only a zero can have a lock on a slot that is not held.
        if home.current().is_locked() && rules.has(Rule::ArrivalWaitsForZeroes) {
            return None;
        }
        if rules.has(Rule::NewHomeStartsAtTheCut) {
            let leader = home.current();
            leader.clock = leader.clock.max(since);
        }
        home.tail.push(entry);
        Some(())
    }

    fn purge(&mut self, by_move: u8, scope: &Scope) -> Option<()> {
        let home = &mut self.cluster.homes[scope.source(by_move)];
        home.replicate_all();
        match &mut home.stored.tenure {
            Tenure::Given { by_move: number, kept, .. } if *number == by_move => *kept = false,
            _ if scope.rules.has(Rule::PurgeNamesItsMove) => return None,
            _ => {}
        }
        home.stored.page = Version::default();
        home.current().tenure = home.stored.tenure;
        home.current().replace_page(Version::default());
        Some(())
    }

    fn holders(&self) -> impl Iterator<Item = At> {
        let current = self.cluster.leaders().filter(|&at| !self.cluster.is_deposed(at));
        current.filter(|&at| self.cluster.leader(at).tenure.is_held())
    }
}

/// Whether the part is the next of the present shipment, or the first of a later one.
fn admits(tenure: Tenure, shipment: Shipment, part: u8, rules: Rules) -> bool {
    match tenure {
        Tenure::Never => part == 0,
        Tenure::Arriving { shipment: present, parts } if present == shipment => {
            part == parts || !rules.has(Rule::PartsArriveInOrder)
        }
        Tenure::Arriving { shipment: present, .. } => {
            part == 0 && (shipment > present || !rules.has(Rule::ShipmentsAreOrdered))
        }
        Tenure::Given { by_move, .. } => {
            part == 0 && (shipment.by_move > by_move || !rules.has(Rule::GivenSlotTakesNoEarlierShipment))
        }
        Tenure::Held { .. } => part == 0 && !rules.has(Rule::HeldSlotTakesNoShipment),
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let homes = 0..=self.route.iter().copied().max().unwrap_or(0);
        let tenures =
            homes.map(|home| if home == self.route[0] { Tenure::FROM_THE_START } else { Tenure::Never });
        vec![World {
            cluster: Cluster::new(tenures, self.budget, self.rules),
            writes: Writes::new(),
            zeroing: Zeroing::default(),
            begun: 0,
            cuts: SmallVec::new(),
            streams: Vec::new(),
            restarts: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.cluster.steps(self.rules, |step| steps.push(Step::Cluster(step)));
        world.writes.steps(&world.cluster, self.writes, |step| steps.push(Step::Write(step)));
        if self.zeroing {
            world.zero_steps(|step| steps.push(Step::Zero(step)));
        }
        let completed = world.cuts.len() as u8;
        if world.begun == completed && usize::from(completed) + 1 < self.route.len() {
            steps.push(Step::Begin);
        }
        for at in world.cluster.leaders() {
            steps.extend((1..=world.begun).map(|by_move| Step::Depart { from: at, by_move }));
            // The cut may fall on either side of the ceiling.
            steps.extend(
                world.open_stream(at).into_iter().flat_map(|_| [Step::Give(at, 1), Step::Give(at, 2)]),
            );
            steps.extend((world.begun > completed).then_some(Step::Report(at)));
        }
        for &Stream { from, shipment: Shipment { by_move, attempt, .. }, ref parts, .. } in &world.streams {
            steps.extend((0..parts.len() as u8).map(|part| Step::Load { from, by_move, attempt, part }));
        }
        for by_move in 1..=completed {
            steps.extend((0..world.cluster.homes.len()).map(|home| Step::Take { home, by_move }));
            steps.extend(self.purges.then_some(Step::Purge { by_move }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Cluster(step) => world.cluster.take(step, self.rules)?,
            // It would only take a lock that keeps it from answering and from giving.
            Step::Write(writes::Step::Prepare(at)) if world.cluster.is_deposed(at) => return None,
            Step::Write(step) => world.writes.take(step, &mut world.cluster, self.rules)?,
            Step::Zero(step) => world.take_zero_step(step, self)?,
            Step::Begin => world.begun += 1,
            Step::Depart { from, by_move } => world.depart(from, by_move, self)?,
            Step::Load { from, by_move, attempt, part } => {
                world.load(from, Shipment { by_move, term: from.term as u8, attempt }, part, self)?
            }
            Step::Give(at, lead) => world.give(at, lead, self.rules)?,
            Step::Report(at) => world.report(at, self.rules)?,
            Step::Take { home, by_move } => world.take_arrival(home, by_move, self.rules)?,
            Step::Purge { by_move } => world.purge(by_move, self)?,
        }
        world.patch_streams();
        world.cluster.update_the_deposed();
        for home in 0..world.cluster.homes.len() {
            world.cluster.note_answers(home, &mut world.writes.truth, self.rules);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(NO_WRITE_IS_LOST, |_, world: &World| {
                // A leader that still holds a write's lock has yet to hear its decision.
                let mut holders = world.holders().map(|at| world.cluster.leader(at));
                holders.all(|leader| leader.is_locked() || leader.page() == world.writes.truth.newest())
            }),
            Property::always(ONE_HOLDER, |_, world: &World| world.holders().count() <= 1),
            Property::always(SPANS_ARE_TRUE, |_, world: &World| world.writes.truth.bears_out_all()),
            Property::always(STAMPS_ARE_FRESH, |_, world: &World| {
                world.writes.truth.newest().time.stamp_count() <= world.cluster.issued
            }),
            Property::sometimes("a write travels the whole route", |scope: &Scope, world: &World| {
                let has_arrived = |at| world.cluster.leader(at).page().value.is_some();
                let was_written_first =
                    world.cuts.first().is_some_and(|&cut| world.writes.truth.newest().time < cut);
                world.cuts.len() + 1 == scope.route.len()
                    && was_written_first
                    && world.holders().any(has_arrived)
            }),
        ]
    }
}
