//! One run, drawn from one number.
//!
//! The seed picks a [`Regime`], a cluster, a load and a subset of the faults: leaving most kinds of fault out of
//! each run lets the rest go deeper. After the faults everything is healed, and the run fails unless the cluster
//! becomes whole, every thread finishes, the replicas agree, the record passes the checker, and the oracle finds no false claim.

mod batch;
mod copies;
mod forces;
mod histories;
mod nemesis;
mod repairs;
mod restores;
mod wide;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use holdfast_checker::{self as checker, Anomaly, Rules};
use holdfast_wire::Peer;
use holdfast_wire::status::Standing;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::IntoEnumIterator;

pub use self::batch::{Summary, run_all};
use self::nemesis::{Fault, Nemesis, draw_weather};
use crate::load::{Calls, Load};
pub use crate::setup::Regime;
use crate::world::{Death, Mover, Operator, Weather};
use crate::{Coverage, MILLI, Micros, SECOND, Seen, Setup, World, spread};

/// With no fault left, the cluster must be whole within this, and then every thread must finish within this.
const RECOVERY_LIMIT: Micros = 30 * SECOND;

/// What narrows a run down. A seed names the same run only under the same options.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Keep the run's story in words. It changes nothing that happens.
    pub trace: bool,
    /// Any but 0 keeps the seed's cluster and load, and draws its faults and timing anew.
    pub variant: u64,
    /// Instead of the one that the seed draws.
    pub regime: Option<Regime>,
    /// Instead of a small cluster.
    pub nodes: Option<u32>,
    /// In every run, not only in some.
    pub cells: bool,
    /// Every run is a storm in which replicas keep moving, and nodes restart with spoiled disks meanwhile.
    pub upheavals: bool,
    /// Every run has single faults, after a node has been replaced.
    pub replaced: bool,
    /// Every run is a storm in which disks rot and refuse reads, all at once.
    pub rot: bool,
    /// Every run is a storm in which two disks of a group go back in time at once.
    pub old_disks: bool,
    /// Every run is a storm in a cluster that trusts its disks, and no disk is put back or cloned.
    pub trusted: bool,
    /// Machines limp, alone or among a few other faults.
    pub limps: bool,
    /// See `wide`.
    pub wide: bool,
    /// In every run, programs make calls beside their sections. Otherwise only one wide run in four has calls.
    pub calls: bool,
    /// In storms, a try of a few ops counts as wide, and is enacted in steps.
    pub steps: bool,
    /// Pages keep being evicted, and reads wait for their page-ins.
    pub paging: bool,
    /// With that: the reads of pages on some disk hang, crawl or fail, alone or among a few other faults.
    pub bad_reads: bool,
    /// Nodes replay their disks while they run, some of them slowly, and so find damage late.
    pub replays: bool,
    /// See `restores`.
    pub restores: bool,
    /// See `copies`.
    pub copies: bool,
    /// See `histories`.
    pub histories: bool,
    /// See `forces`.
    pub forces: bool,
    /// See `repairs`.
    pub repairs: bool,
}

/// Of the reads of cold pages, on a disk that is well.
const SPOILT_READ_SHARE: f64 = 0.01;

/// What one seed came to.
#[derive(Debug, Default)]
pub struct Run {
    /// Why it failed. None if it passed.
    pub failure: Option<String>,
    /// How long it lasted, in simulated time.
    pub simulated: Micros,
    /// What it reached.
    pub coverage: Coverage,
    /// For each kind of fault that came alone, the slowest section of a compute node that it spared.
    pub slowest: BTreeMap<String, Micros>,
    /// Of every packet, disk op and disk event with its time, and of the history that the checker was given.
    pub hash: u64,
    /// The story in words, if [`Options::trace`] asked for it.
    pub trace: Option<String>,
}

/// Draws a run from `seed`, carries it out and checks it. The same arguments always give the same result.
pub fn run(seed: u64, options: Options) -> Run {
    let mut rng = SmallRng::seed_from_u64(seed);
    let regime = match rng.random_range(0..100) {
        _ if options.upheavals || options.wide || options.rot || options.old_disks || options.trusted => {
            Regime::Storm
        }
        _ if options.replaced => Regime::OneAtATime,
        0..3 => Regime::Calm,
        3..25 => Regime::OneAtATime,
        25..90 => Regime::Storm,
        _ => Regime::Reckless,
    };
    let regime = options.regime.unwrap_or(regime);
    let (mut setup, mut load) = (Setup::draw(&mut rng, regime, options.nodes), Load::draw(&mut rng));
    if options.wide {
        wide::redraw(&mut setup, &mut load, options.nodes, &mut rng);
    }
    if options.upheavals || options.rot || options.old_disks || options.trusted {
        setup.draw_spare_copies(&mut rng, options.nodes);
    }
    if options.histories {
        setup = histories::draw_setup(&mut rng);
    }
    if options.forces {
        setup = forces::draw_setup(&mut rng);
    }
    if options.repairs {
        setup = repairs::draw_setup(&mut rng);
    }
    setup.trusts_disks = options.trusted;
    setup.draw_cells(seed, options.cells);
    if options.steps && matches!(regime, Regime::Storm | Regime::Reckless) {
        setup.ops_per_step = Some(1 + (seed % 2) as u32);
    }
    if regime == Regime::OneAtATime {
        load.dawdling = load.dawdling.min(200 * MILLI);
    }
    if options.calls || (options.wide && seed % 4 == 3) {
        load.calls = Some(Calls::draw(seed, matches!(regime, Regime::Calm | Regime::OneAtATime)));
        load.scribblers = load.scribblers.max((seed / 4 % 2) as u16);
    }
    setup.page_in_delay = options.paging.then_some(setup.disk_latency);
    setup.replay_step = options.replays.then_some(setup.chunk_bytes as Micros * 4);
    if options.replays && matches!(regime, Regime::Storm | Regime::Reckless) {
        setup.replay_delay = 6 * SECOND;
    }
    setup.most_cached_bytes = options.paging.then_some([0, 32 << 10, 1 << 40][(seed % 3) as usize]);
    let mut world = World::new(setup.clone(), rng.random::<u64>() ^ options.variant);
    if options.paging {
        for node in world.nodes().collect::<Vec<_>>() {
            world.drive(node).spoilt_read_share = SPOILT_READ_SHARE;
        }
        world.keep_evicting(20 * MILLI + 16 * setup.disk_latency);
    }
    world.mover = Mover::draw(seed, matches!(regime, Regime::Calm | Regime::OneAtATime));
    world.operator = Operator::draw(seed).filter(|_| regime == Regime::Storm);
    if options.wide {
        world.echoes = Some(Default::default());
        world.mover = wide::draw_mover(seed, &mut rng);
        world.operator = world.operator.take().filter(|_| rng.random_ratio(1, 4));
    }
    world.trace.text = options.trace.then(|| format!("seed {seed}: {regime:?}\n{setup:?}\n{load:?}\n"));
    let result = catch_unwind(AssertUnwindSafe(|| {
        if options.histories || options.forces {
            world.mover = None;
            world.operator = None;
            world.dismiss_oracle();
            let script = if options.forces { forces::run } else { histories::run };
            script(&mut world);
            return BTreeMap::new();
        }
        if options.repairs {
            world.mover = None;
            world.operator = None;
            repairs::run(&mut world);
            return BTreeMap::new();
        }
        if options.restores {
            restores::run(&mut world, load);
            return BTreeMap::new();
        }
        if options.copies {
            copies::run(&mut world, load);
            return BTreeMap::new();
        }
        let mut runner = Runner::new(&mut world, regime, load);
        if options.wide {
            runner.faults.truncate(rng.random_range(0..4));
            runner.faults.extend((0..4).filter_map(|_| wide::FAULTS.choose(&mut rng)));
        }
        if load.calls.is_some() && regime == Regime::Storm && seed % 4 == 3 {
            runner.faults.push(Fault::CallerLeaves);
        }
        if options.upheavals {
            runner.faults.extend(vec![Fault::Upheaval; runner.faults.len()]);
        }
        if options.rot {
            runner.faults.truncate(rng.random_range(0..4));
            runner.faults.extend([
                Fault::RotEverywhere,
                Fault::RotEverywhere,
                Fault::ReadErrors,
                Fault::LatentDamage,
            ]);
        }
        if options.old_disks {
            runner.faults.truncate(rng.random_range(0..4));
            runner.faults.extend([Fault::TwoOldDisks; 3]);
        }
        if options.trusted {
            runner.faults.retain(|fault| !fault.puts_a_disk_back());
            runner.faults.truncate(rng.random_range(0..6));
            runner.faults.extend([
                Fault::DarkMachine,
                Fault::FormerDirectory,
                Fault::PowerLossOfAll,
                Fault::Twin,
            ]);
        }
        if options.limps {
            runner.faults.truncate(rng.random_range(0..4));
            runner.faults.extend([Fault::MachineLimps; 3]);
        }
        if options.bad_reads {
            runner.faults.truncate(rng.random_range(0..6));
            runner.faults.extend([Fault::BadPageReads; 3]);
        }
        if options.replaced {
            runner.replace_a_node();
        }
        runner.run()
    }));
    // A run that failed on time or progress may have done worse too.
    let result = catch_unwind(AssertUnwindSafe(|| world.dismiss_oracle())).and(result);
    let (slowest, failure) = match result {
        Ok(slowest) => (slowest, None),
        Err(panic) => {
            let words =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            (BTreeMap::new(), Some(format!("{regime:?}: {}", words.unwrap_or("a panic"))))
        }
    };
    let mut coverage = world.coverage.clone();
    coverage += &world.books.borrow().coverage;
    Run {
        failure,
        simulated: world.now(),
        coverage,
        slowest,
        hash: world.trace.hash(),
        trace: world.trace.text.take(),
    }
}

/// Any failure is a panic, as is a broken invariant in the system itself.
struct Runner<'a> {
    world: &'a mut World,
    regime: Regime,
    load: Load,
    nemesis: Nemesis,
    faults: Vec<Fault>,
}

impl<'a> Runner<'a> {
    fn new(world: &'a mut World, regime: Regime, load: Load) -> Runner<'a> {
        let has_spare_copies = world.setup.layout.replicas > 1 && world.setup.layout.place_root().len() > 1;
        let allowed = |fault: &Fault| match regime {
            Regime::OneAtATime => fault.is_single(),
            _ => !fault.spoils_a_disk() || has_spare_copies && regime == Regime::Storm,
        };
        let mut faults: Vec<_> = Fault::iter().filter(allowed).collect();
        let kinds = spread(&mut world.rng, 2, 12) as usize;
        faults = faults.choose_multiple(&mut world.rng, kinds).copied().collect();
        // Plots are few among the faults, and find the most.
        if regime == Regime::Storm && world.rng.random() {
            let plots: Vec<_> =
                Fault::iter().filter(|fault| *fault >= Fault::Censorship).filter(allowed).collect();
            faults.extend(
                plots.choose(&mut world.rng).into_iter().flat_map(|&plot| vec![plot; kinds.div_ceil(2)]),
            );
        }
        if regime == Regime::Reckless {
            faults.extend(vec![Fault::EmptyDisk; kinds.div_ceil(2)]);
        }
        let longest = if regime == Regime::OneAtATime {
            10 * SECOND
        } else {
            spread(&mut world.rng, SECOND / 2, 12 * SECOND)
        };
        Runner {
            world,
            regime,
            load,
            nemesis: Nemesis::new(load, longest, regime == Regime::Reckless),
            faults,
        }
    }

    fn replace_a_node(&mut self) {
        self.demand_whole();
        // Orders come from a compute node.
        self.world.attach();
        self.world.replace_a_dead_node(2 * RECOVERY_LIMIT);
        self.demand_whole();
        assert!(self.world.run_until(RECOVERY_LIMIT, World::has_preferred_leaders));
    }

    /// Safety is judged first, and however the run ends.
    fn run(mut self) -> BTreeMap<String, Micros> {
        let played = catch_unwind(AssertUnwindSafe(|| self.play()));
        self.world.dismiss_oracle();
        let slowest = self.judge(played.as_ref().ok().copied());
        if !played.unwrap_or_else(|failure| resume_unwind(failure)) {
            self.force();
        }
        slowest
    }

    /// Returns whether all was healed.
    fn play(&mut self) -> bool {
        self.world.network.cuts_delay = self.world.rng.random();
        if self.regime != Regime::Storm || self.world.rng.random_ratio(4, 5) {
            self.demand_whole();
            self.nemesis.look_at_health(self.world);
        }
        (0..self.load.computes).for_each(|_| _ = self.load.attach(self.world));
        match self.regime {
            Regime::Calm => self.world.run_for(10 * SECOND),
            Regime::OneAtATime => (0..2).for_each(|_| self.single_fault()),
            Regime::Storm | Regime::Reckless => self.storm(),
        }
        self.heal()
    }

    /// The operator salvages what is left. Answers may be wrong from here on, but all of it must be readable, for a backup.
    fn force(&mut self) {
        self.world.computes().into_iter().for_each(|peer| self.world.kill(peer, Death::Killed));
        let deadline = self.world.now() + RECOVERY_LIMIT;
        while self.world.now() < deadline && !self.world.run_until(SECOND, World::is_whole) {
            // A root that waits for the operator's word can log no order to force.
            self.world.give_up_lost_disks(|node| self.nemesis.may_give_up(node));
            self.world.force_a_lost_group();
        }
        self.demand_whole();
        self.demand_service();
    }

    fn demand_whole(&mut self) {
        // One fault at a time never needs the operator.
        let may_give_up = |node| self.regime != Regime::OneAtATime && self.nemesis.may_give_up(node);
        let whole = self.world.await_whole_giving_up(RECOVERY_LIMIT, may_give_up);
        assert!(whole, "no progress: the cluster is not whole\n{}", self.world.describe());
    }

    /// Inflicts a fault, most often in the middle of something.
    fn strike(&mut self) -> (Fault, nemesis::Blow) {
        let fault = *self.faults.choose(&mut self.world.rng).expect("some faults were chosen");
        if self.faults.contains(&Fault::OldDisk) {
            self.nemesis.copy_a_disk(self.world);
        }
        if self.world.rng.random_ratio(3, 4) {
            self.world.rouse();
        }
        let target = if self.world.rng.random_ratio(3, 4) { self.nemesis.ambush(self.world) } else { None };
        (fault, self.nemesis.inflict(self.world, fault, target))
    }

    fn single_fault(&mut self) {
        self.nemesis.copy_a_disk(self.world);
        let quiet = spread(&mut self.world.rng, 100 * MILLI, SECOND);
        self.world.run_for(quiet);
        let (fault, blow) = self.strike();
        let from = self.world.now();
        // This shows how long any home, or any lock that a victim left, keeps others waiting.
        if let Some(&survivor) = self.world.computes().iter().find(|peer| !blow.victims.contains(peer)) {
            self.load.sweep(self.world, survivor);
            self.load.touch_all(self.world, survivor);
        }
        self.nemesis.wait(self.world, blow.lasts);
        // A slow disk's last op can outlast it by seconds, and the next fault must come alone.
        let slow_until = self.world.nodes().map(|node| self.world.drive(node).slow_until).max();
        self.world.run_for(SECOND.max(slow_until.unwrap_or(0).saturating_sub(self.world.now())));
        self.demand_whole();
        // Leaders that moved are handed their places back, and that is part of the fault's cost.
        let settled = self.world.run_until(RECOVERY_LIMIT, World::has_preferred_leaders);
        assert!(settled, "no progress: leaders stay out of place\n{}", self.world.describe());
        let number = |peer: &Peer| match *peer {
            Peer::Compute(number) => number as u16,
            Peer::Node(_) => unreachable!("victims are compute nodes"),
        };
        self.world.books.borrow_mut().history.push(checker::Event::Fault(checker::Fault {
            kind: format!("{fault:?}"),
            detail: format!("for {} ms from {from} us", blow.lasts / MILLI),
            from,
            healed: from + blow.lasts,
            to: self.world.now(),
            victims: blow.victims.iter().map(number).collect(),
            silenced: blow.silenced.then_some((from, from + blow.lasts)),
        }));
    }

    fn storm(&mut self) {
        if self.world.rng.random() {
            self.nemesis.climate = draw_weather(self.world, 0.04);
            self.world.network.weather = self.nemesis.climate;
        }
        let end = self.world.now() + spread(&mut self.world.rng, 3 * SECOND, 16 * SECOND);
        let longest_gap = spread(&mut self.world.rng, SECOND / 2, 4 * SECOND);
        while self.world.now() < end {
            let gap = spread(&mut self.world.rng, longest_gap / 64, longest_gap);
            self.world.consider_an_order();
            self.nemesis.wait(self.world, gap);
            self.strike();
            // A respite lets a spoiled disk catch up, so that another can be spoiled.
            if self.world.rng.random_ratio(1, 8) {
                self.nemesis.lift_all(self.world);
                self.world.await_whole_giving_up(2 * SECOND, |node| self.nemesis.may_give_up(node));
                self.nemesis.look_at_health(self.world);
            }
        }
        let rest = spread(&mut self.world.rng, 10 * MILLI, 4 * SECOND);
        self.nemesis.wait(self.world, rest);
    }

    /// Lifts every fault and demands progress. Returns false if a group is lost and may be.
    fn heal(&mut self) -> bool {
        self.nemesis.lift_all(self.world);
        self.world.network.weather = Weather::default();
        self.world.say(format_args!("*** all is healed"));
        let is_lost =
            |world: &World| world.replicas().values().flatten().any(|(_, it)| it.standing == Standing::Lost);
        if self.regime == Regime::Reckless {
            let deadline = self.world.now() + RECOVERY_LIMIT;
            while !self.world.run_until(2 * SECOND, |world| world.is_whole() || is_lost(world))
                && self.world.now() < deadline
            {
                self.world.give_up_lost_disks(|node| self.nemesis.may_give_up(node));
            }
        }
        if self.regime == Regime::Reckless && is_lost(self.world) {
            // Programs get some more time to be told something wrong.
            self.world.coverage.note(Seen::GroupLost);
            self.world.run_for(3 * SECOND);
            return false;
        }
        // A disk counts as full until storage next looks, and again for a moment whenever a late packet says so.
        if self.world.coverage[Seen::FullDisk] > 0 {
            self.world
                .run_for(self.world.network.last_straggler.saturating_sub(self.world.now()) + SECOND / 2);
        }
        self.demand_whole();
        self.world.demand_obedience(2 * RECOVERY_LIMIT);
        self.world.demand_spread(2 * RECOVERY_LIMIT);
        self.world.books.borrow_mut().closing = true;
        self.world.rouse();
        let finished = self.world.run_until(RECOVERY_LIMIT, World::is_idle);
        assert!(finished, "no progress: some thread never finished\n{}", self.world.describe());

        self.demand_service();
        self.nemesis.demand_sound_disks(self.world, RECOVERY_LIMIT);
        if self.faults.contains(&Fault::Upheaval) {
            self.world.replace_a_dead_node(2 * RECOVERY_LIMIT);
            self.nemesis.restart_the_rest(self.world);
            self.demand_whole();
            self.demand_service();
        }
        true
    }

    /// A new compute node must be able to write everywhere and read everything, and the replicas must agree.
    fn demand_service(&mut self) {
        let peer = self.world.attach();
        // A salvage takes no write.
        for last in [Load::touch_all, Load::sweep].into_iter().skip(self.world.is_salvage().into()) {
            let job = last(self.load, self.world, peer);
            assert!(
                self.world.finish(job),
                "no progress: a section failed after healing\n{}",
                self.world.describe()
            );
        }
        self.world.demand_agreement(RECOVERY_LIMIT);
    }

    /// `healed` is None if the run was cut short.
    fn judge(&mut self, healed: Option<bool>) -> BTreeMap<String, Micros> {
        let (is_complete, healed) = (healed.is_some(), healed == Some(true));
        let rules = Rules {
            final_read: healed.then_some(self.load.shape),
            least_writers: healed.into(),
            faults_recorded: is_complete && matches!(self.regime, Regime::Calm | Regime::OneAtATime),
            short_of_memory: self.world.setup.memory_budget_bytes < 1 << 20,
            ..Rules::new(self.load.shape)
        };
        let history = std::mem::take(&mut self.world.books.borrow_mut().history);
        self.world.trace.absorb_encoded(&history);
        let report = checker::check(history, &rules);
        let excused = |anomaly| match anomaly {
            // These make the two minutes, or the day, pass sooner. A mere jump of a clock must not.
            Anomaly::ForgottenEarly => {
                self.world.coverage[Seen::QuickMinutes] > 0 || self.world.setup.age_step.is_some()
            }
            // The load itself keeps such sections open, and others wait their turn behind them.
            Anomaly::SlowSection => self.load.dawdling > SECOND,
            _ => false,
        };
        let is_of_time = |anomaly| {
            matches!(anomaly, Anomaly::SlowSection | Anomaly::BystanderBlocked | Anomaly::NoRecovery)
        };
        let violations = report.violations.iter().filter(|violation| !excused(violation.anomaly));
        if let Some(violation) = violations.min_by_key(|violation| is_of_time(violation.anomaly)) {
            panic!("{:?}: {}", violation.anomaly, violation.explanation);
        }
        // A reader has no turn to wait for, so the dawdlers are no excuse for it.
        let took = self.world.books.borrow().slowest_brisk_reader;
        assert!(self.regime != Regime::Calm || took <= 2 * SECOND, "SlowSection: a reader took {took} us");
        let timed = report.by_fault.into_iter().filter(|_| self.regime == Regime::OneAtATime);
        timed.map(|(kind, figures)| (kind, figures.slowest)).collect()
    }
}
