//! A load whose history can be checked in near-linear time.
//!
//! A **register** is written with the writing try's name, so a read names its writer, and a try that reads a
//! register before writing it names its predecessor. Most registers have two parts on different pages, which
//! are always read and written together. A **counter** has two halves on different pages that get opposite
//! adds. Each add is a 1 in one of sixteen four-bit **lanes**, so a sum says which of the adds in flight it holds.
//!
//! A [`Client`] draws [`Plan`]s and turns each try of one into byte-level [`Op`]s for any driver to carry out.

mod call;
mod open_try;
mod shape;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

pub use call::Call;
pub use open_try::{Op, OpenTry};
pub use shape::Shape;

use crate::history::{ClientId, Micros, TryId};

const CLIQUES: u32 = 8;
const CLIQUE_SIZE: u32 = 4;
pub(crate) const LANES: usize = 16;
pub(crate) const LANE_BITS: usize = 4;

/// What an add in `lane` adds to a counter's first half.
pub fn lane_delta(lane: u8) -> u64 {
    1 << (usize::from(lane) * LANE_BITS)
}

/// One thing that a section does, to the register or counter with this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Reads a register, and notes who wrote it.
    Read(u32),
    /// Writes the try's own name to a register.
    Write(u32),
    /// Adds to both halves of a counter, without reading it.
    Add(u32),
    /// Reads both halves of a counter.
    Sum(u32),
}

/// A section's body. A retry keeps the plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The driver should begin a read-only section for it.
    pub read_only: bool,
    /// Adds to no counter twice, and sums none twice.
    pub steps: Vec<Step>,
    /// The driver should end the try without commit.
    pub drop_at_end: bool,
    /// See [`Try::only_home`](crate::Try::only_home).
    pub only_home: Option<u32>,
}

impl Plan {
    /// Reads everything. A history must end with one of these, once all else has stopped.
    pub fn sweep(shape: &Shape) -> Plan {
        let steps = (0..shape.all_registers()).map(Step::Read).chain((0..shape.counters).map(Step::Sum));
        Plan { read_only: true, steps: steps.collect(), ..Plan::default() }
    }

    /// Reads a register that nobody writes, and writes another blindly. However long such a try stays open, its
    /// reads stay valid, so only a fence can be what stops it. The shape must have quiet registers.
    pub fn never_stale(shape: &Shape, process: u16) -> Plan {
        let steps = vec![
            Step::Read(shape.quiet_register(0)),
            Step::Write(Shape::blind_near((shape.registers / 2 + 4 * u32::from(process)) % shape.registers)),
        ];
        Plan { steps, ..Plan::default() }
    }

    /// Rewrites the local register of `page`, which the driver knows to be on `home`.
    pub fn local(shape: &Shape, page: u32, home: u32) -> Plan {
        let register = shape.local_register(page);
        Plan {
            steps: vec![Step::Read(register), Step::Write(register)],
            only_home: Some(home),
            ..Plan::default()
        }
    }
}

/// One thread of load. It runs one try at a time.
#[derive(Clone, Debug)]
pub struct Client {
    shape: Shape,
    id: ClientId,
    tries: u32,
    rng: SmallRng,
}

impl Client {
    /// Clients with the same seed and different ids draw different plans.
    pub fn new(shape: Shape, id: ClientId, seed: u64) -> Client {
        let own_seed = seed ^ TryId { client: id, number: 0 }.to_bits();
        Client { shape, id, tries: 0, rng: SmallRng::seed_from_u64(own_seed) }
    }

    /// Draws the next section.
    pub fn plan(&mut self) -> Plan {
        let mut plan = Plan::default();
        let steps = &mut plan.steps;
        match self.rng.random_range(0..100) {
            // A reader of unrelated pages shows an order that goes against real time.
            0..20 => {
                plan.read_only = true;
                steps.extend(self.registers(2, 8).into_iter().map(Step::Read));
                steps.extend(self.counter(0.5).map(Step::Sum));
            }
            // A writing try that writes nothing is confirmed in a way of its own.
            20..25 => steps.extend(self.registers(1, 4).into_iter().map(Step::Read)),
            // Nothing is read, so validation cannot be what orders these.
            25..33 => {
                steps.extend(self.registers(1, 2).into_iter().map(|r| Step::Write(Shape::blind_near(r))));
                steps.extend(self.counter(0.3).map(Step::Add));
            }
            33..40 => steps.extend(self.counter(1.0).map(Step::Add)),
            _ => {
                self.rewrite(steps);
                plan.drop_at_end = self.rng.random_bool(0.03);
            }
        }
        if self.shape.quiet > 1 && matches!(steps.first(), Some(Step::Read(_))) && self.rng.random_ratio(1, 3)
        {
            self.use_quiet(&mut plan);
        }
        plan
    }

    /// Draws the next section, to be made as a call. `now` must be taken before the call is.
    pub fn call(&mut self, now: Micros) -> Call {
        let mut plan = Plan { read_only: false, ..self.plan() };
        plan.drop_at_end |= self.rng.random_ratio(1, 16);
        self.tries += 1;
        let id = TryId { client: self.id, number: self.tries };
        Call { shape: self.shape, plan, id, lane: self.rng.random_range(0..LANES as u8), began: now }
    }

    /// As [`Client::call`], but three calls in four first rewrite one of two registers. Those become busy in any shape.
    pub fn busy_call(&mut self, now: Micros) -> Call {
        let mut call = self.call(now);
        if self.rng.random_ratio(3, 4) {
            let register = self.rng.random_range(1..=2) % self.shape.registers;
            call.plan.steps.splice(..0, [Step::Read(register), Step::Write(register)]);
        }
        call
    }

    /// Starts a try of `plan`. `now` must be taken before the system is told to begin it.
    pub fn begin(&mut self, plan: &Plan, retry: bool, now: Micros) -> OpenTry {
        self.tries += 1;
        let id = TryId { client: self.id, number: self.tries };
        OpenTry::new(self.shape, plan, id, retry, self.rng.random_range(0..LANES as u8), now)
    }

    /// Reads some registers and writes only some of those, which is what write skew needs.
    fn rewrite(&mut self, steps: &mut Vec<Step>) {
        let registers = self.registers(1, 5);
        for (index, &register) in registers.iter().enumerate() {
            steps.push(Step::Read(register));
            if index + 1 == registers.len() || self.rng.random_bool(0.6) {
                steps.push(Step::Write(register));
            }
        }
        if self.rng.random_bool(0.1) {
            steps.push(Step::Read(registers[0]));
        }
        if let Some(counter) = self.counter(0.25) {
            steps.push(Step::Add(counter));
            if self.rng.random_bool(0.1) {
                steps.push(Step::Sum(counter));
            }
        }
    }

    /// Reads some quiet registers, before or after the rest, and now and then rewrites one.
    fn use_quiet(&mut self, plan: &mut Plan) {
        for _ in 0..self.rng.random_range(1..=6) {
            let register = self.shape.quiet_register(self.rng.random_range(1..self.shape.quiet));
            let place = if self.rng.random() { 0 } else { plan.steps.len() };
            plan.steps.insert(place, Step::Read(register));
            if !plan.read_only && self.rng.random_ratio(1, 100) {
                plan.steps.push(Step::Write(register));
            }
        }
    }

    /// A third of the picks go to a sixteenth of the registers, so that tries meet. A cycle needs them to meet twice,
    /// which in a large shape they seldom would, so there some sections keep to one of a few small cliques.
    fn registers(&mut self, least: usize, most: usize) -> Vec<u32> {
        let count = self.rng.random_range(least..=most);
        let all = self.shape.registers;
        if all > 2 * CLIQUES * CLIQUE_SIZE && self.rng.random_ratio(1, 6) {
            let first = all - CLIQUE_SIZE * self.rng.random_range(1..=CLIQUES);
            return (0..count).map(|_| first + self.rng.random_range(0..CLIQUE_SIZE)).collect();
        }
        let mut pick = || {
            let among = if self.rng.random_ratio(1, 3) { all.div_ceil(16) } else { all };
            self.rng.random_range(0..among)
        };
        (0..count).map(|_| pick()).collect()
    }

    fn counter(&mut self, chance: f64) -> Option<u32> {
        let counters = self.shape.counters;
        (counters > 0 && self.rng.random_bool(chance)).then(|| self.rng.random_range(0..counters))
    }
}
