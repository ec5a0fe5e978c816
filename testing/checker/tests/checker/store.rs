//! A plain multi-version store that keeps the promises, unless it is given a bug. Its clients take turns at random.

use holdfast_checker::{
    Anomaly, Answer, Client, ClientId, Ending, Event, Failure, Op, OpenTry, Plan, Shape, Step,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    ValidatesNothing,
    ValidatesOnlyWhatItWrites,
    ReaderGetsOldSnapshot,
    WriterReadsNewest,
    LosesCommit,
    LosesBlindCommit,
    AppliesHalf,
    AppliesRefused,
    AddsTwice,
    FlipsBit,
    GuessesOutcome,
}

/// Each bug, and the anomaly that names it best.
pub const BUGS: [(Bug, Anomaly); 11] = [
    (Bug::ValidatesNothing, Anomaly::LostUpdate),
    (Bug::ValidatesOnlyWhatItWrites, Anomaly::Cycle),
    (Bug::ReaderGetsOldSnapshot, Anomaly::Cycle),
    (Bug::WriterReadsNewest, Anomaly::InconsistentTry),
    (Bug::LosesCommit, Anomaly::LostWrite),
    (Bug::LosesBlindCommit, Anomaly::Cycle),
    (Bug::AppliesHalf, Anomaly::FracturedRead),
    (Bug::AppliesRefused, Anomaly::AbortedRead),
    (Bug::AddsTwice, Anomaly::WrongSum),
    (Bug::FlipsBit, Anomaly::Garbage),
    (Bug::GuessesOutcome, Anomaly::ContradictoryOutcome),
];

#[derive(Clone, Copy)]
pub struct Load {
    pub shape: Shape,
    pub clients: u16,
    pub tries: usize,
    pub bug: Option<Bug>,
    pub bug_chance: f64,
    /// No blind writes and no counters.
    pub rewrites_only: bool,
}

struct Running {
    open: OpenTry,
    plan: Plan,
    bug: Option<Bug>,
    snapshot: u64,
    reads: Vec<u64>,
    changes: Vec<Op>,
    /// Decided, and not yet told to the client.
    committed: Option<bool>,
}

struct Store {
    /// By offset: (commit number, bytes), oldest first.
    cells: FxHashMap<u64, Vec<(u64, Vec<u8>)>>,
    commits: u64,
    now: u64,
    rng: SmallRng,
    events: Vec<Event>,
}

impl Load {
    pub fn run(&self, seed: u64) -> Vec<Event> {
        let rng = SmallRng::seed_from_u64(seed);
        let mut store = Store { cells: FxHashMap::default(), commits: 0, now: 0, rng, events: Vec::new() };
        let new_client = |thread| (Client::new(self.shape, ClientId { process: 1, thread }, seed), None);
        let mut clients: Vec<(Client, Option<Running>)> = (0..self.clients).map(new_client).collect();
        let mut left = self.tries;
        while left > 0 || clients.iter().any(|(_, running)| running.is_some()) {
            let (client, slot) = &mut clients[store.rng.random_range(0..usize::from(self.clients))];
            *slot = match slot.take() {
                Some(running) => store.step(running),
                None if left == 0 => None,
                None => {
                    left -= 1;
                    let plan = self.plan(client);
                    let bug = self.bug.filter(|_| store.rng.random_bool(self.bug_chance));
                    Some(store.begin(client, plan, bug))
                }
            };
        }
        let mut sweep = Some(store.begin(&mut clients[0].0, Plan::sweep(&self.shape), None));
        while let Some(running) = sweep {
            sweep = store.step(running);
        }
        store.events
    }

    fn plan(&self, client: &mut Client) -> Plan {
        loop {
            let plan = client.plan();
            let plain = |step: &Step| match *step {
                Step::Read(_) => true,
                Step::Write(register) => plan.steps.contains(&Step::Read(register)),
                Step::Add(_) | Step::Sum(_) => false,
            };
            if !self.rewrites_only || plan.steps.iter().all(plain) {
                return plan;
            }
        }
    }
}

impl Store {
    fn begin(&mut self, client: &mut Client, plan: Plan, bug: Option<Bug>) -> Running {
        self.now += 1;
        // A writing try may start from an old state; validation catches it.
        let may_lag = !plan.read_only || bug == Some(Bug::ReaderGetsOldSnapshot);
        let lag = if may_lag { self.rng.random_range(0..3) } else { 0 };
        let open = client.begin(&plan, false, self.now);
        let snapshot = self.commits.saturating_sub(lag);
        Running { open, plan, bug, snapshot, reads: Vec::new(), changes: Vec::new(), committed: None }
    }

    fn step(&mut self, mut running: Running) -> Option<Running> {
        self.now += 1;
        if let Some(committed) = running.committed {
            if self.rng.random_bool(0.3) {
                self.answer(running, committed);
                return None;
            }
            return Some(running);
        }
        match running.open.next_op() {
            Some(Op::Read { offset, len }) => {
                let at = if running.bug == Some(Bug::WriterReadsNewest) && !running.plan.read_only {
                    self.commits
                } else {
                    running.snapshot
                };
                let mut bytes = self.read(offset, len, at);
                running
                    .changes
                    .iter()
                    .filter(|op| offset_of(op) == offset)
                    .for_each(|op| change(&mut bytes, op));
                bytes[len - 1] ^= u8::from(running.bug == Some(Bug::FlipsBit));
                running.reads.push(offset);
                running.open.got(&bytes, self.now);
            }
            Some(op) => running.changes.push(op),
            None if running.plan.drop_at_end => {
                self.events.extend(running.open.end(Ending::Failed(Failure::Dropped), self.now));
                return None;
            }
            None => {
                self.events.extend(running.open.committing(self.now));
                running.committed = Some(running.plan.read_only || self.commit(&running));
            }
        }
        Some(running)
    }

    fn read(&self, offset: u64, len: usize, at: u64) -> Vec<u8> {
        let version =
            self.cells.get(&offset).and_then(|versions| versions.iter().rfind(|(made, _)| *made <= at));
        version.map_or(vec![0; len], |(_, bytes)| bytes.clone())
    }

    fn commit(&mut self, running: &Running) -> bool {
        let checked = |offset: &&u64| match running.bug {
            Some(Bug::ValidatesNothing) => false,
            Some(Bug::ValidatesOnlyWhatItWrites) => {
                running.changes.iter().any(|op| offset_of(op) == **offset)
            }
            _ => true,
        };
        let newest =
            |offset| self.cells.get(offset).and_then(|versions| versions.last()).map_or(0, |last| last.0);
        let valid = running.reads.iter().filter(checked).all(|offset| newest(offset) <= running.snapshot);
        let applied = match running.bug {
            Some(Bug::AppliesRefused) => running.changes.len(),
            _ if !valid => 0,
            Some(Bug::LosesCommit) => 0,
            Some(Bug::LosesBlindCommit) if running.reads.is_empty() => 0,
            Some(Bug::AppliesHalf) => running.changes.len().div_ceil(2),
            _ => running.changes.len(),
        };
        self.commits += u64::from(applied > 0);
        for op in &running.changes[..applied] {
            let mut bytes = self.read(offset_of(op), 8, self.commits);
            change(&mut bytes, op);
            if running.bug == Some(Bug::AddsTwice) {
                change(&mut bytes, op);
            }
            self.cells.entry(offset_of(op)).or_default().push((self.commits, bytes));
        }
        valid
    }

    /// Some answers are lost, and most of those are then asked for.
    fn answer(&mut self, running: Running, committed: bool) {
        let lost = !running.changes.is_empty() && self.rng.random_bool(0.05);
        if !running.changes.is_empty() && self.rng.random_bool(if lost { 0.8 } else { 0.05 }) {
            let says_yes = committed && running.bug != Some(Bug::GuessesOutcome);
            let answer = if says_yes { Answer::Committed } else { Answer::NotCommitted };
            self.events.push(Event::Answer { about: running.open.id(), asker: 1, at: self.now, answer });
        }
        let ending = match committed {
            _ if lost => Ending::Unknown,
            true => Ending::Committed,
            false => Ending::Failed(Failure::Conflict),
        };
        self.events.extend(running.open.end(ending, self.now));
    }
}

fn offset_of(op: &Op) -> u64 {
    let (Op::Read { offset, .. } | Op::Write { offset, .. } | Op::Add { offset, .. }) = op;
    *offset
}

fn change(bytes: &mut Vec<u8>, op: &Op) {
    *bytes = match op {
        Op::Write { bytes, .. } => bytes.clone(),
        Op::Add { delta, .. } => {
            i64::from_le_bytes(bytes[..].try_into().unwrap()).wrapping_add(*delta).to_le_bytes().to_vec()
        }
        Op::Read { .. } => unreachable!("a read changes nothing"),
    };
}
