//! Runs in which copies of a busy program resume from snapshots: before its first epoch, while it lives, and after its fence.
//!
//! Each try writes a word of its own in each of two runs, so the space shows in the end exactly which tries committed. What
//! each copy was told must agree with that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use holdfast_client::{self as client, Failure, Mode, Try};
use holdfast_wire::Peer;
use holdfast_wire::ids::TryName;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::RUN_BYTES;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::RECOVERY_LIMIT;
use super::nemesis::{Fault, Nemesis};
use super::restores::section;
use crate::load::{self, Load};
use crate::world::{Death, Program, Weather};
use crate::{MILLI, SECOND, World, spread};

const FAULTS: [Fault; 8] = [
    Fault::NodeDies,
    Fault::NodePauses,
    Fault::NodeIsCutOff,
    Fault::LinkIsCut,
    Fault::ComputePauses,
    Fault::BadWeather,
    Fault::LateLinks,
    Fault::Resets,
];
const THREADS: u64 = 3;
const MAX_TRIES: u64 = 1000;

/// A try's writes, named by the copy that chose them. Those chosen before a snapshot are common to the copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    copy: u64,
    thread: u64,
    number: u64,
}

impl Mark {
    fn value(self) -> u64 {
        1 + (self.copy * THREADS + self.thread) * MAX_TRIES + self.number
    }

    fn places(self) -> [u64; 2] {
        let first = 2 * (self.copy * THREADS + self.thread) * RUN_BYTES + self.number * 64;
        [first, first + RUN_BYTES]
    }

    async fn read(self, attempt: &mut Try<Program>) -> Result<[u64; 2], Failure> {
        let mut words = [[0; 8]; 2];
        for (place, word) in self.places().into_iter().zip(&mut words) {
            attempt.read(place, word).await?;
        }
        Ok(words.map(u64::from_le_bytes))
    }
}

/// Whether each copy was told that each try committed. None: it was told nothing, or that nobody can tell.
type Told = Rc<RefCell<BTreeMap<(Mark, u64), Option<bool>>>>;

/// The name of each try, with the writes that it was taken after.
type Names = Rc<RefCell<Vec<(Mark, TryName)>>>;

pub fn run(world: &mut World, load: Load) {
    let (told, mut nemesis) = (Told::default(), Nemesis::new(load, 2 * SECOND, false));
    assert!(world.run_until(RECOVERY_LIMIT, World::is_whole));
    let copies = world.rng.random_range(1..=3);
    let (its_told, think) = (told.clone(), spread(&mut world.rng, 20 * MILLI, 100 * MILLI));
    let names = Names::default();
    let its_names = names.clone();
    let original = world.attach_copyable(copies, THREADS, async move |program, thread| {
        work(&program, thread, think, &its_told, &its_names).await;
    });
    let faults: Vec<Fault> = FAULTS.choose_multiple(&mut world.rng, 2).copied().collect();
    let mut pass = |world: &mut World, longest| {
        if world.rng.random_ratio(1, 4) {
            let fault = *faults.choose(&mut world.rng).expect("some were chosen");
            nemesis.inflict(world, fault, None);
        }
        let duration = spread(&mut world.rng, 1, longest);
        nemesis.wait(world, duration);
    };
    let mut snapshots = Vec::new();
    for _ in 0..copies {
        if snapshots.is_empty() || world.rng.random() {
            let longest = [10 * MILLI, SECOND, 10 * SECOND][world.rng.random_range(0..3)];
            pass(world, longest);
            let settled = if longest > 10 * MILLI { world.rng.random_range(0..SECOND) } else { 0 };
            world.run_for(settled);
        }
        snapshots.push(world.take_snapshot(original));
    }
    if world.rng.random() {
        pass(world, SECOND);
        world.kill(original, Death::PowerLoss);
    }
    if world.rng.random_ratio(1, 4) {
        world.run_for(5 * SECOND);
    }
    for snapshot in snapshots {
        pass(world, SECOND);
        let deaf_for = spread(&mut world.rng, 1, 100 * MILLI);
        world.resume_copy(snapshot, deaf_for);
    }
    (0..3).for_each(|_| pass(world, 2 * SECOND));
    nemesis.lift_all(world);
    world.network.weather = Weather::default();
    assert!(world.run_until(RECOVERY_LIMIT, World::is_whole), "no progress\n{}", world.describe());
    demand_epochs_of_their_own(world);
    world.books.borrow_mut().closing = true;
    assert!(world.run_until(RECOVERY_LIMIT, World::is_idle), "no progress\n{}", world.describe());
    let there = judge(world, told.take());
    ask_as_supervisor(world, names.take(), &there);
}

fn demand_epochs_of_their_own(world: &mut World) {
    let are_apart = |world: &World| {
        let mut epochs: Vec<_> =
            world.computes().into_iter().filter_map(|peer| world.epoch_of(peer)).collect();
        epochs.sort_unstable();
        epochs.dedup();
        epochs.len() == world.computes().len()
    };
    assert!(world.run_until(RECOVERY_LIMIT, are_apart), "copies share an epoch, or have none");
}

async fn work(program: &Program, thread: u64, think: u64, told: &Told, names: &Names) {
    let mut last_committed: Option<Mark> = None;
    for number in (0..MAX_TRIES).take_while(|_| !program.books.borrow().closing) {
        load::join(program).await;
        let mut attempt = program.begin(Mode::Writing);
        if let Some(last) = last_committed {
            let Ok(words) = last.read(&mut attempt).await else { continue };
            assert_eq!(words, [last.value(); 2], "copy {} does not find {last:?}", program.copy());
        }
        // Most of the time, then, a try is open and has its stamp. The copies' threads do not keep in step.
        program.sleep(think + thread * MILLI).await;
        program.sleep((program.copy() * 7 + thread * 5) % 3 * program.copy() * MILLI).await;
        let mark = Mark { copy: program.copy(), thread, number };
        if mark.places().into_iter().any(|place| attempt.write(place, &mark.value().to_le_bytes()).is_err()) {
            continue;
        }
        told.borrow_mut().insert((mark, program.copy()), None);
        if !number.is_multiple_of(3) {
            attempt.name();
        }
        let result = attempt.commit().await;
        let name = attempt.name();
        names.borrow_mut().push((mark, name));
        let committed = match result {
            Ok(()) => Some(true),
            Err(Failure::Unknown) => match client::outcome_of(&mut program.clone(), name).await {
                Ok(Outcome::Committed) => Some(true),
                Ok(Outcome::Aborted) => Some(false),
                Ok(Outcome::Forgotten) | Err(_) => None,
            },
            Err(_) => Some(false),
        };
        told.borrow_mut().insert((mark, program.copy()), committed);
        last_committed = Some(mark).filter(|_| committed == Some(true)).or(last_committed);
    }
}

/// A third program asks about the tries whose writes are one copy's alone.
fn ask_as_supervisor(world: &mut World, names: Vec<(Mark, TryName)>, there: &BTreeMap<Mark, bool>) {
    let supervisor = world.attach();
    let names: BTreeMap<Mark, TryName> =
        names.into_iter().filter(|(mark, _)| there.contains_key(mark)).collect();
    let ask = |(mark, name)| {
        (mark, world.spawn(supervisor, async move |program| load::outcome_of(&program, name).await))
    };
    for (mark, job) in Vec::from_iter(names.into_iter().map(ask)) {
        let (answer, wrong) =
            (world.finish(job), if there[&mark] { Outcome::Aborted } else { Outcome::Committed });
        assert_ne!(answer, Some(wrong), "a third program was told so of {mark:?}");
    }
}

/// Returns whether each try's writes are there, unless they are common to several copies.
fn judge(world: &mut World, told: BTreeMap<(Mark, u64), Option<bool>>) -> BTreeMap<Mark, bool> {
    let mut there = BTreeMap::new();
    let (reader, marks): (Peer, Vec<Mark>) = (world.attach(), told.keys().map(|&(mark, _)| mark).collect());
    let found = world.perform(reader, async move |program| {
        let places: Vec<(u64, usize)> =
            marks.iter().flat_map(|mark| mark.places()).map(|at| (at, 8)).collect();
        let read_all = async |attempt: &mut Try<Program>| {
            attempt.prefetch(&places).await?;
            let mut found = Vec::new();
            for mark in &marks {
                found.push(mark.read(attempt).await?);
            }
            Ok(found)
        };
        section(&program, Mode::ReadOnly, read_all).await
    });
    for (((mark, copy), committed), words) in told.iter().zip(found.expect("all is healed")) {
        let is_there = words[0] != 0;
        assert_eq!(words, [if is_there { mark.value() } else { 0 }; 2], "{mark:?} is there in part");
        // Writes that were chosen before a snapshot may have been committed by another copy.
        let is_common = told.range((*mark, 0)..=(*mark, u64::MAX)).count() > 1 || mark.copy != *copy;
        let is_right = committed.is_none_or(|committed| committed == is_there || (is_there && is_common));
        assert!(is_right, "copy {copy} was told {committed:?} of {mark:?}, which reads as {words:?}");
        there.extend((!is_common).then_some((*mark, is_there)));
    }
    there
}
