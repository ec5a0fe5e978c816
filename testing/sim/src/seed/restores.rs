//! Runs in which restores are begun at random, paused, killed and raced, while programs try to get in and nodes fail.
//!
//! The restores here are careless: they never ask whether they still have their turn, and they repeat their orders for
//! ever. So only the root and the homes stand between them and the data.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_client::{self as client, Failure, Mode, Try};
use holdfast_wire::space::{OFFSET_LIMIT, PAGE_BYTES, RUN_BYTES};
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, Peer, View};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::RECOVERY_LIMIT;
use super::nemesis::{Fault, Nemesis};
use crate::load::Load;
use crate::world::{Death, Program, Weather};
use crate::{MILLI, Micros, SECOND, World, spread};

const FAULTS: [Fault; 11] = [
    Fault::NodeDies,
    Fault::NodePauses,
    Fault::NodeIsCutOff,
    Fault::LinkIsCut,
    Fault::ComputePauses,
    Fault::ComputePauses,
    Fault::ComputeIsCutOff,
    Fault::Partition,
    Fault::BadWeather,
    Fault::LateLinks,
    Fault::PowerLossOfAll,
];
const BACKUP: u64 = 7;
/// The backup's words, one in each run. The next word is not part of it.
const WORDS: u64 = 5;
/// The backup's first pass writes 1 to each word, and its second this. Programs count all words up together from here.
const RESTORED: u64 = 2;
const LOOK_EVERY: Micros = 20 * MILLI;

/// What passes between the threads and the world.
#[derive(Default)]
struct Exchange {
    /// What a survey would show.
    view: Option<View>,
    /// Every order so far, from the restores that sent them.
    orders: Vec<Step>,
    unsent: Vec<Step>,
    /// The highest count that a program has read or been told that it committed.
    floor: u64,
    /// The compute nodes whose thread has ended.
    exited: Vec<Peer>,
}

type Shared = Rc<RefCell<Exchange>>;

pub fn run(world: &mut World, load: Load) {
    let (exchange, mut nemesis) = (Shared::default(), Nemesis::new(load, 6 * SECOND, false));
    world.network.cuts_delay = world.rng.random();
    assert!(world.run_until(RECOVERY_LIMIT, World::is_whole));
    let faults: Vec<Fault> = FAULTS.choose_multiple(&mut world.rng, 3).copied().collect();
    for _ in 0..world.rng.random_range(8..30) {
        match world.rng.random_range(0..10) {
            0..4 => {
                let is_spoilt = world.rng.random_ratio(1, 5);
                start_restore(world, &exchange, is_spoilt);
            }
            4..6 => _ = start_program(world, &exchange),
            6 => {
                let victim = world.computes().choose(&mut world.rng).copied();
                victim.into_iter().for_each(|victim| world.kill(victim, Death::Killed));
            }
            _ => {
                let target = nemesis.ambush(world);
                let fault = *faults.choose(&mut world.rng).expect("some were chosen");
                nemesis.inflict(world, fault, target);
            }
        }
        let gap = spread(&mut world.rng, LOOK_EVERY, 4 * SECOND);
        pass(world, &mut nemesis, &exchange, gap);
    }
    nemesis.lift_all(world);
    world.network.weather = Weather::default();
    assert!(world.run_until(RECOVERY_LIMIT, World::is_whole), "no progress\n{}", world.describe());
    // Long enough for those who have just woken to do their worst, and then for the dead to be fenced.
    pass(world, &mut nemesis, &exchange, 10 * SECOND);
    world.computes().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    pass(world, &mut nemesis, &exchange, 10 * SECOND);
    if world.view().is_some_and(|view| view.restoring.is_some()) {
        start_restore(world, &exchange, false);
        pass(world, &mut nemesis, &exchange, 10 * SECOND);
    }
    let last = start_program(world, &exchange);
    assert!(world.finish(last), "no progress: programs are shut out\n{}", world.describe());
}

fn pass(world: &mut World, nemesis: &mut Nemesis, exchange: &Shared, duration: Micros) {
    for _ in 0..duration.div_ceil(LOOK_EVERY) {
        nemesis.wait(world, LOOK_EVERY);
        let exchange = &mut *exchange.borrow_mut();
        exchange.exited.drain(..).for_each(|peer| world.kill(peer, Death::Killed));
        let Some(view) = world.view().cloned() else { continue };
        let repeated = exchange.orders.choose(&mut world.rng).cloned();
        exchange.unsent.extend(repeated.filter(|_| world.rng.random_ratio(1, 4)));
        // One that has lost its turn gives up, and tries to leave the cluster as it found it.
        let restorer = world.rng.random_range(0..view.next_epoch);
        if view.is_fenced(restorer) && world.rng.random_ratio(1, 16) {
            exchange.unsent.push(Step::EndRestore { restorer });
        }
        exchange.unsent.drain(..).for_each(|step| world.order(&view, vec![step]));
        exchange.view = Some(view);
    }
}

/// A spoilt one finds its file overwritten, after it has written some of the other file.
fn start_restore(world: &mut World, exchange: &Shared, is_spoilt: bool) {
    let after = exchange.borrow().view.as_ref().map_or(0, |view| view.restorer);
    let (peer, exchange) = (world.attach_for(Purpose::Restore { after }), exchange.clone());
    let pace = spread(&mut world.rng, MILLI, 200 * MILLI);
    world.spawn(peer, async move |program| {
        restore(&program, &exchange, pace, is_spoilt).await;
        exchange.borrow_mut().exited.push(peer);
    });
}

async fn restore(program: &Program, exchange: &Shared, pace: Micros, is_spoilt: bool) -> Option<()> {
    client::joined(&mut program.clone()).await.ok()?;
    let restorer: Epoch = program.epoch()?;
    let view = await_view(program, exchange, None, |view| view.next_epoch > restorer).await;
    if view.restoring.is_none() {
        let words = section(program, Mode::ReadOnly, read_all).await.ok()?;
        words.iter().all(|&word| word == 0).then_some(())?;
    }
    let begin = Step::BeginRestore { restorer, backup: BACKUP };
    await_view(program, exchange, Some(begin), |view| view.restoring.is_some()).await;
    let zero = async |attempt: &mut Try<Program>| attempt.zero(0, OFFSET_LIMIT / PAGE_BYTES as u64);
    section(program, Mode::Writing, zero).await.ok()?;
    let passes = (1..=RESTORED).flat_map(|value| (0..WORDS).map(move |word| (word, value)));
    let writes: Vec<(u64, u64)> = if is_spoilt { vec![(WORDS, 1)] } else { passes.collect() };
    for (word, value) in writes {
        let write = async |attempt: &mut Try<Program>| attempt.write(word * RUN_BYTES, &value.to_le_bytes());
        section(program, Mode::Writing, write).await.ok()?;
        program.sleep(pace).await;
    }
    if !is_spoilt {
        let end = Step::EndRestore { restorer };
        await_view(program, exchange, Some(end), |view| view.restoring.is_none()).await;
    }
    Some(())
}

async fn await_view(
    program: &Program,
    exchange: &Shared,
    order: Option<Step>,
    is_awaited: impl Fn(&View) -> bool,
) -> View {
    exchange.borrow_mut().orders.extend(order.clone());
    loop {
        if let Some(view) = exchange.borrow().view.as_ref().filter(|view| is_awaited(view)) {
            return view.clone();
        }
        exchange.borrow_mut().unsent.extend(order.clone());
        program.sleep(5 * LOOK_EVERY).await;
    }
}

/// The job says whether the program got in. Most programs leave an empty space empty, or few restores would begin.
fn start_program(world: &mut World, exchange: &Shared) -> crate::world::Job<bool> {
    let (peer, exchange) = (world.attach(), exchange.clone());
    let writes_anyway = world.rng.random_ratio(1, 8);
    world.spawn(peer, async move |program| {
        let count_up = async |attempt: &mut Try<Program>| {
            let floor = exchange.borrow().floor;
            let words = read_all(attempt).await?;
            let (count, stray) = (words[0], words[WORDS as usize]);
            let is_whole = count != 1 && words[..WORDS as usize].iter().all(|&word| word == count);
            assert!(is_whole && stray == 0, "a program found part of a restore: {words:?}");
            if count > 0 || writes_anyway {
                let next = count.max(RESTORED) + 1;
                (0..WORDS).try_for_each(|word| attempt.write(word * RUN_BYTES, &next.to_le_bytes()))?;
                return Ok((floor, count, next));
            }
            Ok((floor, count, count))
        };
        let counted = section(&program, Mode::Writing, count_up).await;
        let exchange = &mut *exchange.borrow_mut();
        if let Ok((floor, found, left)) = counted {
            assert!(found >= floor, "a restore undid a commit: the count was {floor}, and is {found}");
            exchange.floor = exchange.floor.max(left);
        }
        exchange.exited.push(peer);
        counted.is_ok()
    })
}

async fn read_all(attempt: &mut Try<Program>) -> Result<Vec<u64>, Failure> {
    let mut words = Vec::new();
    for word in 0..=WORDS {
        let mut bytes = [0; 8];
        attempt.read(word * RUN_BYTES, &mut bytes).await?;
        words.push(u64::from_le_bytes(bytes));
    }
    Ok(words)
}

/// As `hf_run`.
pub(super) async fn section<T>(
    program: &Program,
    mode: Mode,
    mut body: impl AsyncFnMut(&mut Try<Program>) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let mut attempt = program.begin(mode);
    loop {
        let result = match body(&mut attempt).await {
            Ok(value) => attempt.commit().await.map(|()| value),
            failed => failed,
        };
        match result {
            Err(Failure::Conflict(_) | Failure::Fenced) => attempt.retry().await?,
            result => return result,
        }
    }
}
