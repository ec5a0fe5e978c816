//! Reads that leave before their try has its stamp, and the pins that keep them true.
//!
//! One line is enough, since spans already show that several lines agree. Two tries read it early and then write it. They are
//! copies of one program, and so have the same number. A third writes it without reading, and a crowd of others only pin it. All
//! that commits elsewhere, or is fenced, just raises the *floor*: the latest time that anybody has been told of.

use stateright::{Model, Property};

use crate::steps::{after, only_if};

/// The bytes that a try is shown still hold at the floor that there was when it began, and in the past that its stamp is of.
pub const NO_STALE_TRY: &str = "no try sees a state from before it began";
/// From any state, a few rounds get the blind writer through, though the crowd pins whenever it can.
pub const NO_STUCK_WRITER: &str = "pins hold no writer up for ever";

const TIES: u8 = 4;
const CEILING: u8 = 20;
const BLIND: usize = 2;
const CROWD: usize = 2;

/// A rule that can be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write to a pinned line is not accepted.
    PinStopsWrites,
    /// A try counts on a pin only if its stamp is within that leader's ceiling.
    StampIsWithinCeiling,
    /// A pin's name is random, and not the try's number.
    CopiesHaveOwnNames,
    /// A sweep raises the clock to its stamp.
    SweepRaisesClock,
    /// It ends only the pins from before its ask.
    SweepSparesLaterPins,
    /// A slot is given away only once it has no pins.
    MoveAwaitsPins,
    /// A line gets no new pin while a write waits for it, or while a sweep is overdue.
    WaitingWriteBarsPins,
    /// A prepare that echoes a reading from after an overdue sweep's ask ends that sweep.
    EchoEndsSweep,
    /// No other echo does.
    EchoFollowsAsk,
    /// A try ends when its program enters another timeline.
    TriesEndWithTimeline,
}

/// What may go wrong, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The leader is deposed, and goes on answering reads.
    Failover,
    /// The line's slot moves to another home.
    Move,
    /// The leader stops hearing the root, for good.
    Deafness,
    /// Every node goes back to the start.
    GoingBack,
}

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many of the two early tries run.
    pub copies: usize,
    /// The one fault that may happen.
    pub fault: Fault,
    /// The rule that is left out.
    pub without: Option<Rule>,
}

/// One thing that happens. A number is a try's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A commit on another home returns.
    Elsewhere,
    /// The try begins, and sends its read.
    Begin(usize),
    /// The root issues its stamp.
    Stamp(usize),
    /// The leader answers its read.
    Read(usize),
    /// The deposed leader does.
    ReadFromDeposed(usize),
    /// The program sees the bytes.
    Show(usize),
    /// Its prepare reaches the leader, or is looked at again.
    Prepare(usize),
    /// The blind writer begins anew, with the leader's present reading.
    Retry,
    /// One of the crowd reads.
    Poll,
    /// The leader asks for a stamp.
    BeginSweep,
    /// The root issues it.
    StampSweep,
    /// It reaches the leader.
    EndSweep,
    /// It is overdue, and the leader's local clock has moved on.
    Overdue,
    /// The scope's fault.
    Fault,
}

type Time = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    /// How many writes it has seen.
    version: usize,
    until: Time,
    pinned_within: Option<Time>,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Try {
    /// Set once it has begun.
    floor: Option<Time>,
    /// With whether the nodes had gone back by then.
    stamp: Option<(Time, bool)>,
    echo: u8,
    answer: Option<Answer>,
    is_shown: bool,
    is_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sweep {
    reading: u8,
    stamp: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    clock: Time,
    ceiling: Time,
    /// By owner: whether the sweep that is under way began after it.
    pins: [Option<bool>; 3],
    sweep: Option<Sweep>,
    misses_root: bool,
    is_awaited: bool,
    reading: u8,
}

/// The state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    root: u8,
    floor: Time,
    /// The times of the line's writes.
    writes: Vec<Time>,
    leader: Leader,
    /// What it answers.
    deposed: Option<Answer>,
    tries: [Try; 3],
    has_failed: bool,
    /// How often these have happened: `Elsewhere`, `Retry` and `BeginSweep`.
    counts: [u8; 3],
}

impl World {
    fn issue(&mut self) -> Time {
        self.root += 1;
        self.root * TIES
    }
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_struck(&self, fault: Fault, world: &World) -> bool {
        self.fault == fault && world.has_failed
    }

    fn answer(&self, world: &World, is_pinned: bool) -> Answer {
        Answer {
            version: world.writes.len(),
            until: world.leader.clock,
            pinned_within: is_pinned.then_some(world.leader.ceiling),
            has_gone_back: self.has_struck(Fault::GoingBack, world),
        }
    }

    fn pin(&self, leader: &mut Leader, owner: usize) -> bool {
        let is_barred = (leader.is_awaited || leader.misses_root) && self.has(Rule::WaitingWriteBarsPins);
        if !is_barred {
            leader.pins[owner] = Some(false);
        }
        !is_barred
    }

    fn end_sweep(&self, leader: &mut Leader, stamp: Time) {
        if self.has(Rule::SweepRaisesClock) {
            leader.clock = leader.clock.max(stamp);
        }
        for pin in &mut leader.pins {
            pin.take_if(|is_earlier| *is_earlier || !self.has(Rule::SweepSparesLaterPins));
        }
        leader.sweep = None;
    }

    fn prepare(&self, world: &mut World, number: usize) -> Option<()> {
        let Try { stamp, echo, answer, is_shown, is_over, .. } = world.tries[number];
        let (stamp, has_gone_back) = stamp?;
        only_if(!is_over && (is_shown || number == BLIND))?;
        // A home drops the requests of another timeline.
        only_if(has_gone_back == self.has_struck(Fault::GoingBack, world))?;
        let leader = &mut world.leader;
        let is_after_ask = |sweep: Sweep| echo > sweep.reading || !self.has(Rule::EchoFollowsAsk);
        if leader.misses_root && leader.sweep.is_some_and(is_after_ask) && self.has(Rule::EchoEndsSweep) {
            self.end_sweep(leader, stamp);
        }
        leader.clock = leader.clock.max(stamp);
        for owner in (0..CROWD).filter(|_| number != BLIND) {
            leader.pins[owner].take_if(|_| owner == number || !self.has(Rule::CopiesHaveOwnNames));
        }
        leader.is_awaited = leader.pins.iter().any(Option::is_some) && self.has(Rule::PinStopsWrites);
        if leader.is_awaited {
            return Some(());
        }
        world.tries[number].is_over = true;
        if answer.is_none_or(|answer| answer.version == world.writes.len()) {
            leader.clock += 1;
            world.writes.push(leader.clock);
            world.floor = world.floor.max(leader.clock);
        }
        Some(())
    }

    fn strike(&self, world: &mut World) -> Option<()> {
        only_if(!world.has_failed)?;
        let Leader { clock, pins, reading, .. } = world.leader;
        let successor = |clock, ceiling| Leader { clock, ceiling, reading, ..Leader::default() };
        match self.fault {
            Fault::Failover => {
                world.deposed = Some(self.answer(world, true));
                world.root = CEILING;
                world.leader = successor(world.issue(), Time::MAX);
            }
            Fault::Move => {
                only_if(pins == [None; 3] || !self.has(Rule::MoveAwaitsPins))?;
                let since = clock / TIES + 1;
                world.root = world.root.max(since);
                world.leader = successor(since * TIES, CEILING * TIES);
            }
            Fault::Deafness => {}
            Fault::GoingBack => {
                world.root = 0;
                world.floor = 0;
                world.writes.clear();
                world.leader = successor(0, CEILING * TIES);
                // What was shown belongs to the past that is lost.
                for it in world.tries.iter_mut().filter(|it| it.floor.is_some()) {
                    if it.is_shown || self.has(Rule::TriesEndWithTimeline) {
                        *it = Try { is_over: true, ..Try::default() };
                    }
                }
                world.tries[BLIND] = Try::default();
            }
        }
        world.has_failed = true;
        Some(())
    }

    /// None if the step cannot be taken.
    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Elsewhere => {
                world.counts[0] += 1;
                world.floor = world.issue() + 1;
            }
            Step::Begin(number) => {
                only_if(world.tries[number] == Try::default())?;
                world.tries[number].floor = Some(world.floor);
            }
            Step::Stamp(number) => {
                only_if(world.tries[number].floor.is_some() && world.tries[number].stamp.is_none())?;
                world.tries[number].stamp = Some((world.issue(), self.has_struck(Fault::GoingBack, world)));
            }
            Step::Read(number) | Step::ReadFromDeposed(number) => {
                only_if(world.tries[number].floor.is_some() && world.tries[number].answer.is_none())?;
                world.tries[number].answer = if step == Step::Read(number) {
                    let is_pinned = self.pin(&mut world.leader, number);
                    Some(self.answer(world, is_pinned))
                } else {
                    Some(world.deposed?)
                };
            }
            Step::Show(number) => {
                let it = &mut world.tries[number];
                let (answer, (stamp, _)) = it.answer.zip(it.stamp)?;
                let counts = |ceiling| stamp <= ceiling || !self.has(Rule::StampIsWithinCeiling);
                only_if(answer.until >= stamp || answer.pinned_within.is_some_and(counts))?;
                it.is_shown = true;
            }
            Step::Prepare(number) => self.prepare(world, number)?,
            Step::Retry => {
                only_if(!world.tries[BLIND].is_over)?;
                world.counts[1] += 1;
                world.tries[BLIND] = Try { floor: Some(0), echo: world.leader.reading, ..Try::default() };
            }
            Step::Poll => _ = self.pin(&mut world.leader, CROWD),
            Step::BeginSweep => {
                let leader = &mut world.leader;
                only_if(leader.sweep.is_none())?;
                world.counts[2] += 1;
                leader.pins.iter_mut().flatten().for_each(|is_earlier| *is_earlier = true);
                leader.sweep = Some(Sweep { reading: leader.reading, stamp: None });
            }
            Step::StampSweep => {
                let sweep = world.leader.sweep.filter(|sweep| sweep.stamp.is_none())?;
                world.leader.sweep = Some(Sweep { stamp: Some(world.issue()), ..sweep });
            }
            Step::EndSweep => {
                only_if(!self.has_struck(Fault::Deafness, world))?;
                let stamp = world.leader.sweep?.stamp?;
                self.end_sweep(&mut world.leader, stamp);
                world.leader.misses_root = false;
            }
            Step::Overdue => {
                world.leader.reading = world.leader.sweep?.reading + 1;
                world.leader.misses_root = true;
            }
            Step::Fault => self.strike(world)?,
        }
        Some(())
    }

    fn is_any_try_stale(&self, world: &World) -> bool {
        world.tries.iter().filter(|it| it.is_shown).any(|it| {
            let (Some(answer), Some((_, has_gone_back))) = (it.answer, it.stamp) else { return true };
            let overwritten_at = world.writes.get(answer.version).copied();
            answer.has_gone_back != has_gone_back || overwritten_at.is_some_and(|at| Some(at) <= it.floor)
        })
    }

    /// One round ends the sweep that is under way, and the next one all the pins that are left.
    fn lets_writer_through(&self, world: &World) -> bool {
        use Step::*;
        let round = [Retry, Stamp(BLIND), Prepare(BLIND), BeginSweep, StampSweep, EndSweep, Overdue];
        let mut world = world.clone();
        round.into_iter().cycle().take(3 * round.len()).any(|step| {
            self.take(&mut world, step);
            self.take(&mut world, Poll);
            world.tries[BLIND].is_over
        })
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { leader: Leader { ceiling: CEILING * TIES, ..Leader::default() }, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        for number in 0..self.copies {
            steps.extend([Begin, Stamp, Read, ReadFromDeposed, Show, Prepare].map(|step| step(number)));
        }
        steps.extend([Elsewhere, Retry, Stamp(BLIND), Prepare(BLIND)]);
        steps.extend([BeginSweep, StampSweep, EndSweep, Overdue, Fault]);
        // The crowd only keeps writers waiting, and one copy is enough to show what comes of that.
        steps.extend((self.copies == 1).then_some(Poll));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        after(world, |next| self.take(next, step))
    }

    fn within_boundary(&self, world: &World) -> bool {
        let [elsewhere, retries, sweeps] = world.counts.map(usize::from);
        // Only a deaf leader needs a second sweep, and a second try of the writer.
        let most = if self.fault == Fault::Deafness && self.copies == 1 { 2 } else { 1 };
        elsewhere <= 1 && retries.max(sweeps) <= most
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(NO_STALE_TRY, |scope: &Scope, world| !scope.is_any_try_stale(world)),
            Property::always(NO_STUCK_WRITER, Scope::lets_writer_through),
            Property::sometimes("bytes are shown whose span ends before the floor", |_, world: &World| {
                world.tries.iter().any(|it| it.is_shown && it.answer.map(|answer| answer.until) < it.floor)
            }),
        ]
    }
}
