//! What an executor shows its procedures, and what its batches commit.
//!
//! There are two lines, each at a home of its own. One executor runs two calls, a batch for each, so the second may run on the
//! first's unsaved writes. If neither writes a line of the other's, both batches may be in flight. Other tries write the lines blindly. Holds are advisory, so the model has none: any prepare may
//! come at any time. A home's events reach the executor in order and however late. Its orders arrive at once, which leaves out
//! the race between a release and a prepare.
//!
//! A view is judged by the true history alone: it must be the state at some time, with or without a whole run of the other call.

use stateright::{Model, Property};

/// The property that is P2 for procedures, whether or not their runs commit.
pub const EVERY_RUN_SEES_ONE_STATE: &str = "every run sees one state";
/// The property that puts batches in the serial order.
pub const COMMITTED_RUN_WAS_CURRENT: &str = "a run that commits saw the state just before its commit";
/// Without this an executor would be right, and would lose every batch that overlaps another.
pub const NO_BATCH_LOSES_TO_ITS_PREDECESSOR: &str = "no batch is refused because of the batch that it ran on";

/// A rule on which the properties rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A foreign write revokes a watched line when it is prepared.
    ForeignPrepareRevokes,
    /// Another executor's batch is as foreign as any try.
    OnlyTheOwnSessionIsSpared,
    /// A line is not sent while a prepared write covers it.
    FetchAwaitsAPreparedWrite,
    /// A home raises its clock to the time that it vouches for.
    SyncRaisesTheClock,
    /// The executor's time is no later than any of its homes has vouched for.
    TimeAwaitsEveryHome,
    /// A line stays invisible until the executor's time has reached its last change.
    EarlyLineIsInvisible,
    /// A batch that has not been sent is undone when it loses a line.
    RevocationUndoesTheBatch,
    /// If a batch that has been sent loses a line, no run uses what it has written until it is decided.
    LostLineAwaitsTheDecision,
    /// Nor is a line that it has written fetched again before that.
    DoubtfulLineIsNotFetched,
    /// A batch is not sent before the one that it ran on has committed.
    BatchAwaitsItsPredecessor,
    /// A batch is validated from a time that all its homes have vouched for.
    HomesVouchForTheReadTime,
    /// A batch is undone with the one that it ran on.
    AbortUndoesTheNextBatch,
    /// A batch is validated from no earlier than its predecessor's commit.
    BatchAwaitsItsPredecessorsTime,
}

/// The lines that a try touches. A call reads those that it writes.
#[derive(Clone, Copy, Debug)]
pub struct Program {
    /// Empty for a try that is not a call.
    pub reads: &'static [usize],
    /// Each is given the try's name.
    pub writes: &'static [usize],
}

/// How much one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The two calls, and then the foreign tries.
    pub programs: &'static [Program],
    /// How many runs the executor may make, in all.
    pub runs: u8,
    /// How often a home's clock may move on by itself.
    pub ticks: u8,
    /// Whether the foreign tries are batches of other executors.
    pub are_others_batches: bool,
    /// Leave one out to see the counterexample that it prevents.
    pub without: Option<Rule>,
}

const CALLS: usize = 2;
const LINES: usize = 2;
/// A home's stream holds no more events than this.
const MAX_EVENTS: usize = 2;

type Time = u8;
/// The writer of a line: 0 at first, then a run's number, or a foreign try's place counted from [`FOREIGN`].
type Version = u8;
const FOREIGN: Version = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    Line(Version, Time),
    Revoked,
    Synced(Time),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Home {
    clock: Time,
    version: Version,
    changed_at: Time,
    /// The place of the try that has the line locked.
    lock: Option<usize>,
    is_watched: bool,
    vouched: Time,
    events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    call: usize,
    number: Version,
    saw: [Version; LINES],
}

/// A try whose prepares are out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sent {
    program: usize,
    version: Version,
    saw: [Version; LINES],
    read_at: Time,
    proposals: [Option<Time>; LINES],
    is_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Line {
    #[default]
    Absent,
    Asked,
    Early(Version, Time),
    /// Without the writes of the undecided batches.
    Ready(Version),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Batch {
    run: Run,
    /// Its place among the tries, once it has been sent.
    place: Option<usize>,
    /// It shares a line with the other batch, which is earlier and undecided, and one of them writes that line.
    is_dependent: bool,
    /// The lines that it has lost since it was sent.
    lost: [bool; LINES],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Executor {
    lines: [Line; LINES],
    until: [Time; LINES],
    time: Time,
    /// By call.
    batches: [Option<Batch>; CALLS],
    /// By call: the run that has committed, and when.
    saved: [Option<(Run, Time)>; CALLS],
    runs: u8,
}

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    homes: [Home; LINES],
    executor: Executor,
    tries: Vec<Sent>,
    ticks: u8,
    has_shown_no_state: bool,
    has_lost_to_predecessor: bool,
    has_run_on_unsaved: bool,
    has_overlapped: bool,
}

/// One move from a state to the next. A counterexample is a list of these. Tries are named by the order in which they were sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A home's clock moves on.
    Tick(usize),
    /// A home sends its line, and watches it.
    Fetch(usize),
    /// A home vouches for the latest time that anybody has.
    Sync(usize),
    /// The executor takes in a home's next event.
    Hear(usize),
    /// It runs this call.
    Run(usize),
    /// It sends this call's batch.
    Send(usize),
    /// It learns that batch's decision.
    Learn(usize),
    /// A try's prepare reaches a home.
    Prepare(usize, usize),
    /// A home learns the decision of the try that has its line locked.
    Decide(usize),
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn touches(&self, program: usize, line: usize) -> bool {
        self.programs[program].reads.contains(&line) || self.writes(program, line)
    }

    fn writes(&self, program: usize, line: usize) -> bool {
        self.programs[program].writes.contains(&line)
    }

    fn commit_time(&self, sent: &Sent) -> Option<Time> {
        let mut lines = (0..LINES).filter(|&line| self.touches(sent.program, line));
        lines.try_fold(0, |time: Time, line| Some(time.max(sent.proposals[line]?)))
    }

    fn state_at(&self, tries: &[Sent], time: Time) -> [Version; LINES] {
        std::array::from_fn(|line| {
            let writers = tries.iter().filter(|sent| self.writes(sent.program, line));
            let commits = writers.filter_map(|sent| Some((self.commit_time(sent)?, sent.version)));
            commits.filter(|&(at, _)| at <= time).max().map_or(0, |(_, version)| version)
        })
    }

    fn has_seen(&self, program: usize, saw: [Version; LINES], state: [Version; LINES]) -> bool {
        self.programs[program].reads.iter().all(|&line| saw[line] == state[line])
    }

    fn after(&self, run: Run, mut state: [Version; LINES]) -> [Version; LINES] {
        self.programs[run.call].writes.iter().for_each(|&line| state[line] = run.number);
        state
    }

    fn is_one_state(&self, run: Run, earlier: Option<Run>, tries: &[Sent]) -> bool {
        let times = tries.iter().filter_map(|sent| self.commit_time(sent)).chain([0]);
        times.map(|time| self.state_at(tries, time)).any(|state| {
            let fitting = earlier.filter(|earlier| self.has_seen(earlier.call, earlier.saw, state));
            self.has_seen(run.call, run.saw, state)
                || fitting.is_some_and(|earlier| self.has_seen(run.call, run.saw, self.after(earlier, state)))
        })
    }
}

impl Executor {
    fn lose_line(&mut self, line: usize, scope: &Scope) {
        self.lines[line] = Line::Absent;
        for call in (0..CALLS).filter(|&call| scope.touches(call, line)) {
            let Some(batch) = &mut self.batches[call] else { continue };
            if batch.place.is_some() {
                batch.lost[line] = true;
            } else if scope.has(Rule::RevocationUndoesTheBatch) {
                self.batches[call] = None;
            } else {
                continue;
            }
            self.batches[1 - call].take_if(|other| other.is_dependent && other.place.is_none());
        }
    }

    /// The latest undecided batch that has written the line.
    fn writer_of(&self, line: usize, scope: &Scope) -> Option<Batch> {
        let writers = self.batches.into_iter().flatten().filter(|batch| scope.writes(batch.run.call, line));
        writers.max_by_key(|batch| batch.run.number)
    }

    fn is_in_doubt(&self, line: usize, scope: &Scope) -> bool {
        self.writer_of(line, scope).is_some_and(|batch| batch.lost.contains(&true))
    }

    /// What it does by itself in every round.
    fn work(&mut self, latest: Time, scope: &Scope) {
        let untils = (0..LINES).filter(|&line| self.lines[line] != Line::Absent).map(|line| self.until[line]);
        let vouched = if scope.has(Rule::TimeAwaitsEveryHome) { untils.min() } else { untils.max() };
        self.time = self.time.max(vouched.unwrap_or(latest));
        for (line, until) in self.lines.iter_mut().zip(self.until) {
            if let Line::Early(version, since) = *line
                && (since <= self.time || !scope.has(Rule::EarlyLineIsInvisible))
                && until >= self.time
            {
                *line = Line::Ready(version);
            }
        }
    }

    /// None if the call would miss a line.
    fn run(&mut self, call: usize, scope: &Scope) -> Option<Run> {
        let mut saw = [0; LINES];
        for &line in scope.programs[call].reads {
            let Line::Ready(version) = self.lines[line] else { return None };
            if self.is_in_doubt(line, scope) && scope.has(Rule::LostLineAwaitsTheDecision) {
                return None;
            }
            saw[line] = self.writer_of(line, scope).map_or(version, |batch| batch.run.number);
        }
        self.runs += 1;
        let run = Run { call, number: self.runs, saw };
        let clashes = |other: Batch, line: usize| {
            let is_shared = scope.touches(call, line) && scope.touches(1 - call, line) && !other.lost[line];
            is_shared && (scope.writes(call, line) || scope.writes(1 - call, line))
        };
        let is_dependent =
            self.batches[1 - call].is_some_and(|other| (0..LINES).any(|line| clashes(other, line)));
        self.batches[call] = Some(Batch { run, place: None, is_dependent, lost: [false; LINES] });
        Some(run)
    }

    fn keep(&mut self, Batch { run, lost, .. }: Batch, time: Time, scope: &Scope) {
        for &line in scope.programs[run.call].writes.iter().filter(|&&line| !lost[line]) {
            if let Line::Ready(version) = &mut self.lines[line] {
                *version = run.number;
            }
        }
        self.saved[run.call] = Some((run, time));
    }
}

impl World {
    fn latest(&self) -> Time {
        let saved_at = self.executor.saved.iter().flatten().map(|&(_, time)| time);
        self.homes.iter().map(|home| home.clock).chain(saved_at).max().unwrap_or(0)
    }

    fn prepare(&mut self, place: usize, line: usize, scope: &Scope) {
        let sent = &mut self.tries[place];
        let home = &mut self.homes[line];
        let is_own = sent.program < CALLS;
        let is_stale = is_own && home.changed_at > sent.read_at;
        if home.lock.is_some() || is_stale {
            self.has_lost_to_predecessor |= is_stale && home.version == sent.saw[line];
            sent.is_refused = true;
            return;
        }
        home.lock = Some(place);
        sent.proposals[line] = Some(home.clock.max(sent.read_at) + 1);
        let is_spared = is_own
            || !scope.has(Rule::ForeignPrepareRevokes)
            || (scope.are_others_batches && !scope.has(Rule::OnlyTheOwnSessionIsSpared));
        if !is_spared && std::mem::take(&mut home.is_watched) {
            home.events.push(Event::Revoked);
        }
    }

    fn decide(&mut self, line: usize, scope: &Scope) -> Option<()> {
        let home = &mut self.homes[line];
        let sent = &self.tries[home.lock.take()?];
        if !sent.is_refused {
            let time = scope.commit_time(sent)?;
            home.clock = home.clock.max(time);
            if scope.writes(sent.program, line) {
                home.version = sent.version;
                home.changed_at = time;
            }
        }
        Some(())
    }

    fn learn(&mut self, call: usize, scope: &Scope) -> Option<()> {
        let executor = &mut self.executor;
        let batch = executor.batches[call].take()?;
        let sent = &self.tries[batch.place?];
        if !sent.is_refused {
            executor.keep(batch, scope.commit_time(sent)?, scope);
        } else if scope.has(Rule::AbortUndoesTheNextBatch) {
            executor.batches[1 - call].take_if(|other| other.is_dependent && other.place.is_none());
        }
        if let Some(other) = &mut executor.batches[1 - call] {
            other.is_dependent = false;
        }
        Some(())
    }

    fn send(&mut self, call: usize, scope: &Scope) -> Option<()> {
        let executor = &mut self.executor;
        self.has_overlapped |= executor.batches[1 - call].is_some_and(|other| other.place.is_some());
        let batch = executor.batches[call].as_mut().filter(|batch| batch.place.is_none())?;
        if batch.is_dependent && scope.has(Rule::BatchAwaitsItsPredecessor) {
            return None;
        }
        let Run { number, saw, .. } = batch.run;
        let predecessor = executor.saved[1 - call].filter(|(run, _)| saw.contains(&run.number));
        let predecessor = predecessor.filter(|_| scope.has(Rule::BatchAwaitsItsPredecessorsTime));
        let read_at = executor.time.max(predecessor.map_or(0, |(_, time)| time));
        let is_vouched_for = scope.programs[call].reads.iter().all(|&line| executor.until[line] >= read_at);
        if !is_vouched_for && scope.has(Rule::HomesVouchForTheReadTime) {
            return None;
        }
        batch.place = Some(self.tries.len());
        self.tries.push(Sent { saw, read_at, ..Sent::new(call, number) });
        Some(())
    }

    fn take(&mut self, step: Step, scope: &Scope) -> Option<()> {
        let latest = self.latest();
        match step {
            Step::Tick(line) => {
                self.ticks += 1;
                self.homes[line].clock += 1;
            }
            Step::Fetch(line) => {
                let home = &mut self.homes[line];
                let is_covered = home.lock.is_some_and(|place| scope.writes(self.tries[place].program, line));
                (!is_covered || !scope.has(Rule::FetchAwaitsAPreparedWrite)).then_some(())?;
                home.is_watched = true;
                home.events.push(Event::Line(home.version, home.changed_at));
                self.executor.lines[line] = Line::Asked;
            }
            Step::Sync(line) => {
                let home = &mut self.homes[line];
                (home.vouched < latest).then_some(())?;
                home.vouched = latest;
                home.events.push(Event::Synced(latest));
                if scope.has(Rule::SyncRaisesTheClock) {
                    home.clock = latest;
                }
            }
            Step::Hear(line) => match self.homes[line].events.remove(0) {
                Event::Line(version, since) => self.executor.lines[line] = Line::Early(version, since),
                Event::Revoked => self.executor.lose_line(line, scope),
                Event::Synced(until) => self.executor.until[line] = until,
            },
            Step::Run(call) => {
                let executor = &mut self.executor;
                let unsaved = executor.batches[1 - call].map(|batch| batch.run);
                let earlier = unsaved.or(executor.saved[1 - call].map(|(run, _)| run));
                let run = executor.run(call, scope)?;
                self.has_run_on_unsaved |= unsaved.is_some_and(|it| run.saw.contains(&it.number));
                self.has_shown_no_state |= !scope.is_one_state(run, earlier, &self.tries);
            }
            Step::Send(call) => self.send(call, scope)?,
            Step::Learn(call) => self.learn(call, scope)?,
            Step::Prepare(place, line) => self.prepare(place, line, scope),
            Step::Decide(line) => self.decide(line, scope)?,
        }
        self.executor.work(latest, scope);
        Some(())
    }
}

impl Sent {
    fn new(program: usize, version: Version) -> Sent {
        Sent { program, version, saw: [0; LINES], read_at: 0, proposals: [None; LINES], is_refused: false }
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let tries = (CALLS..self.programs.len()).map(|program| Sent::new(program, FOREIGN + program as u8));
        vec![World { tries: tries.collect(), ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let executor = &world.executor;
        let mut offer = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        for (line, home) in world.homes.iter().enumerate() {
            let has_room = home.events.len() < MAX_EVENTS;
            let is_absent = executor.lines[line] == Line::Absent;
            offer(world.ticks < self.ticks, Step::Tick(line));
            let must_wait = executor.is_in_doubt(line, self) && self.has(Rule::DoubtfulLineIsNotFetched);
            offer(has_room && is_absent && !must_wait, Step::Fetch(line));
            offer(has_room && !is_absent, Step::Sync(line));
            offer(!home.events.is_empty(), Step::Hear(line));
            offer(home.lock.is_some(), Step::Decide(line));
            for (place, sent) in world.tries.iter().enumerate() {
                let is_due = self.touches(sent.program, line) && sent.proposals[line].is_none();
                offer(is_due && !sent.is_refused, Step::Prepare(place, line));
            }
        }
        for (call, batch) in executor.batches.iter().enumerate() {
            offer(
                executor.runs < self.runs && batch.is_none() && executor.saved[call].is_none(),
                Step::Run(call),
            );
            offer(batch.is_some(), Step::Send(call));
            offer(batch.is_some(), Step::Learn(call));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        world.take(step, self)?;
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(EVERY_RUN_SEES_ONE_STATE, |_, world: &World| !world.has_shown_no_state),
            Property::always(COMMITTED_RUN_WAS_CURRENT, |scope: &Scope, world: &World| {
                world.tries.iter().all(|sent| {
                    let before = scope.commit_time(sent).map(|time| scope.state_at(&world.tries, time - 1));
                    before.is_none_or(|state| scope.has_seen(sent.program, sent.saw, state))
                })
            }),
            Property::always(NO_BATCH_LOSES_TO_ITS_PREDECESSOR, |_, world: &World| {
                !world.has_lost_to_predecessor
            }),
            Property::sometimes(
                "all commit, after a run on unsaved writes or, if there can be none, with both batches in flight",
                |scope: &Scope, world: &World| {
                    let committed = world.tries.iter().filter_map(|sent| scope.commit_time(sent));
                    let reads_from_the_other = |call: usize| {
                        scope.programs[call].reads.iter().any(|&line| scope.writes(1 - call, line))
                    };
                    let is_staged = if (0..CALLS).any(reads_from_the_other) {
                        world.has_run_on_unsaved
                    } else {
                        world.has_overlapped
                    };
                    is_staged && committed.count() == scope.programs.len()
                },
            ),
        ]
    }
}
