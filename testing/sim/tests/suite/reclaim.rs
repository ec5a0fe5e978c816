//! Pages that frees have left with nothing live go back, and no other does.
//!
//! The programs keep the real books of a few runs, in which each block holds its own offset.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::shelves::{GRANULE, Shelves};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::{GroupId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const PAGE: u64 = PAGE_BYTES as u64;
/// Its entries are one word.
const BLOCK: u64 = 4 * GRANULE;
/// Their slots have no trees, so that either can move without the other.
const RUNS: [u64; 3] = [2, 3, 4];
/// In the first of those, and described by a page of entries that the blocks use.
const BY_HAND: u64 = 2 * RUN_BYTES + 7 * PAGE;

fn blocks_of(run: u64) -> [u64; 4] {
    [0, PAGE / 2, PAGE, 9 * PAGE].map(|at| run * RUN_BYTES + at)
}

#[derive(Clone, Copy)]
struct Heap(Shelves);

impl Heap {
    fn of(world: &World) -> Heap {
        Heap(Shelves::of(&world.setup.layout))
    }

    fn entry(self, block: u64) -> u64 {
        self.0.entries(&(block..block + BLOCK)).start
    }

    fn mark(self, block: u64) -> u64 {
        self.0.marks_above(block / PAGE).next().unwrap()
    }

    fn count(self, block: u64) -> u64 {
        let run = block / RUN_BYTES;
        self.0.family(1, run % self.0.stripes, 0) + run / self.0.stripes * 8
    }

    async fn is_covered(self, it: &mut Try<Program>, block: u64) -> Result<bool, Failure> {
        let mut mark = [0];
        it.read(self.mark(block), &mut mark).await.map(|()| mark != [0])
    }

    /// Frees the block, or else allocates it if it `may`.
    async fn toggle(self, it: &mut Try<Program>, block: u64, may: bool) -> Result<(), Failure> {
        if get(it, self.entry(block)).await? != 0 {
            it.write(self.entry(block), &[0; 8])?;
            return it.add(self.count(block), -(BLOCK as i64));
        }
        if !may || self.is_covered(it, block).await? {
            return Ok(());
        }
        it.write(self.entry(block), &[1; 8])?;
        it.write(block, &block.to_le_bytes())?;
        it.add(self.count(block), BLOCK as i64)
    }

    /// Likewise for a block of a whole run. As in a load's arena, its entries are cleared with the data written.
    async fn toggle_run(self, it: &mut Try<Program>, run: u64, may: bool) -> Result<(), Failure> {
        let first = run * RUN_BYTES;
        let was_covered = self.is_covered(it, first).await?;
        if !was_covered && (!may || get(it, self.count(first)).await? != 0) {
            return Ok(());
        }
        it.write(self.mark(first), &[u8::from(!was_covered)])?;
        it.zero(first / PAGE, PAGES_PER_RUN)?;
        blocks_of(run).into_iter().filter(|_| !was_covered).try_for_each(|block| {
            it.write(block, &block.to_le_bytes())?;
            it.write(self.entry(block), &[0; 8])
        })
    }

    /// The live blocks that have lost their bytes.
    async fn spoilt(self, it: &mut Try<Program>) -> Result<Vec<u64>, Failure> {
        let mut spoilt = Vec::new();
        for block in RUNS.into_iter().flat_map(blocks_of) {
            let is_live = get(it, self.entry(block)).await? != 0 || self.is_covered(it, block).await?;
            if is_live && get(it, block).await? != block {
                spoilt.push(block);
            }
        }
        Ok(spoilt)
    }
}

fn toggle(world: &mut World, peer: Peer, block: u64, may: bool) {
    let heap = Heap::of(world);
    let body = async move |it: &mut Try<Program>| heap.toggle(it, block, may).await;
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

fn toggle_run(world: &mut World, peer: Peer, number: u64, may: bool) {
    let heap = Heap::of(world);
    let body = async move |it: &mut Try<Program>| heap.toggle_run(it, number, may).await;
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

/// Writes their whole page.
fn write_entries_of_one_block(world: &mut World, peer: Peer, entry: u64) {
    let body =
        async move |it: &mut Try<Program>| it.write(entry, &[&[1; 8][..], &[0; PAGE_BYTES - 8]].concat());
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

/// Every replica comes to agree that the homes hold so many.
#[track_caller]
fn await_pages(world: &mut World, pages: u64) {
    let counts = |world: &World| {
        let replicas = world.replicas().into_values().flatten();
        replicas.map(|(_, replica)| replica.pages).sum::<u64>()
    };
    let all = pages * u64::from(world.setup.layout.replicas);
    assert!(world.run_until(20 * SECOND, |world| counts(world) == all), "{}, not {all}", counts(world));
}

fn move_slot(world: &mut World, from: Peer, slot: u32, to: u32) {
    order_move(world, from, slot, to);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().slots[slot as usize] == to));
}

#[test]
fn a_page_goes_with_its_last_block_and_so_do_the_books_but_data_placed_by_hand_stays() {
    for setup in with_and_without_timelines(Setup::new(3, 2, 3)) {
        let (mut world, a, _) = stage_with(setup);
        let [first, second, ..] = blocks_of(2);
        write(&mut world, a, BY_HAND, 5);
        [first, second].into_iter().for_each(|block| toggle(&mut world, a, block, true));
        toggle(&mut world, a, first, false);
        world.run_for(3 * SECOND);
        await_pages(&mut world, 4);
        toggle(&mut world, a, second, false);
        await_pages(&mut world, 1);
        assert_eq!(read(&mut world, a, [BY_HAND, second]), Ok([5, 0]));
    }
}

/// The page of entries goes first, and followers keep a note that the leader has dropped.
#[test]
fn what_is_written_by_hand_after_a_free_stays_through_failovers_and_moves() {
    for pause in [0, 300, 600] {
        let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
        let block = blocks_of(2)[0];
        (0..2).for_each(|_| toggle(&mut world, a, block, true));
        world.run_for(pause * MILLI);
        write(&mut world, a, block, 5);
        for step in 0..5 {
            world.run_for(3 * SECOND);
            assert_eq!(read(&mut world, a, [block]), Ok([5]), "after {pause} ms and {step} steps");
            match step {
                1 => move_slot(&mut world, a, 2, 1),
                _ => fail_over(&mut world, 0),
            }
            await_whole(&mut world);
        }
    }
}

/// As a restore does with a section whose answer it has lost.
#[test]
fn a_page_of_entries_that_is_written_twice_frees_nothing() {
    let (mut world, a, _) = stage();
    let entry = Heap::of(&world).entry(blocks_of(2)[0]);
    write(&mut world, a, BY_HAND, 5);
    (0..2).for_each(|_| write_entries_of_one_block(&mut world, a, entry));
    world.run_for(3 * SECOND);
    assert_eq!(read(&mut world, a, [BY_HAND]), Ok([5]));
}

#[test]
fn a_snapshot_from_before_the_free_still_reads_the_block() {
    let (mut world, a, b) = stage();
    let block = blocks_of(2)[0];
    toggle(&mut world, a, block, true);
    let (mut reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, Y);
    toggle(&mut world, a, block, false);
    await_pages(&mut world, 0);
    assert_eq!(world.perform(b, async move |_| get(&mut reader, block).await), Ok(block));
}

#[test]
fn frees_just_before_a_checkpoint_and_a_power_loss_are_not_forgotten() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    (0..2).for_each(|_| toggle(&mut world, a, blocks_of(2)[0], true));
    world.run_for(50 * MILLI);
    world.nodes().for_each(|node| world.ask_for_checkpoint(node, GroupId::Home(0)));
    world.run_for(100 * MILLI);
    assert_eq!(status_of(&world, 0).pages, 3);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    await_whole(&mut world);
    await_pages(&mut world, 0);
}

#[test]
pub fn a_page_under_a_large_block_stays_also_if_its_mark_is_at_another_home() {
    for is_moved in [false, true] {
        let (mut world, a, _) = stage();
        if is_moved {
            move_slot(&mut world, a, 2, 1);
        }
        toggle_run(&mut world, a, 2, true);
        world.run_for(4 * SECOND);
        assert_eq!(read(&mut world, a, blocks_of(2)), Ok(blocks_of(2)));
        toggle_run(&mut world, a, 2, false);
        (0..2).for_each(|_| toggle(&mut world, a, blocks_of(2)[0], true));
        await_pages(&mut world, 0);
    }
}

/// As when a load is published: its arena's mark goes in the first step, and its block's comes in the last.
#[test]
pub fn a_page_stays_while_a_wide_try_changes_the_marks_above_it() {
    (0..8).for_each(|nth| publish_after(nth * 150 * MILLI));
}

/// The leader looks at the page once, within a second or so.
fn publish_after(pause: Micros) {
    let (mut world, a, _) = stage_with(Setup { ops_per_step: Some(1), ..Setup::new(3, 2, 3) });
    let (heap, block) = (Heap::of(&world), blocks_of(2)[0]);
    let [of_run, of_band] = [0, 1].map(|level| heap.0.marks_above(block / PAGE).nth(level).unwrap());
    let fill_arena = async move |it: &mut Try<Program>| {
        it.write(of_band, &[1])?;
        it.write(block, &block.to_le_bytes())?;
        it.write(heap.entry(block), &[0; 8])
    };
    let publish = async move |it: &mut Try<Program>| {
        it.write(of_band, &[0])?;
        (0..4_000).try_for_each(|nth| it.write((6 + 2 * nth) * RUN_BYTES, &[1]))?;
        it.write(of_run, &[1])
    };
    let began = world.now();
    let loaded = world.perform(a, async move |program| {
        run(&program, Mode::Writing, fill_arena).await?;
        program.sleep(pause).await;
        run(&program, Mode::Writing, publish).await
    });
    assert_eq!(loaded, Ok(()));
    assert!(world.run_until(60 * SECOND, |world| status_of(world, 0).prepared == 0));
    assert!(world.now() - began > pause + SECOND, "the steps took only {} us", world.now() - began);
    world.run_for(2 * SECOND);
    assert_eq!(read(&mut world, a, [block]), Ok([block]), "after a pause of {pause} us");
}

#[test]
fn a_slot_that_moves_just_after_a_free_leaves_no_page_behind() {
    let (mut world, a, _) = stage();
    (0..2).for_each(|_| toggle(&mut world, a, blocks_of(2)[0], true));
    move_slot(&mut world, a, 2, 1);
    await_pages(&mut world, 0);
}

/// The pages arrive as such a release's checkpoint has them: one block is live, and the page of another has no entries.
#[test]
fn a_page_that_an_earlier_release_has_emptied_goes_too() {
    let (mut world, a, _) = stage();
    let [live, _, freed, _] = blocks_of(2);
    let entry = Heap::of(&world).entry(live);
    [live, freed].into_iter().for_each(|block| write(&mut world, a, block, block));
    write_entries_of_one_block(&mut world, a, entry);
    holdfast_known::known_issue("old-leftovers-stay", "9, not 6", || await_pages(&mut world, 2));
}

/// Allocates, frees and checks until it is told to stop. Its pauses let pages go in between.
async fn churn(program: Program, heap: Heap, seed: u64, goes_on: Rc<Cell<bool>>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    load::join(&program).await;
    while goes_on.get() {
        let (number, nth) = (RUNS[rng.random_range(0..3)], rng.random_range(0..4));
        let (is_large, may) = (number != RUNS[0] && rng.random_bool(0.3), rng.random_bool(0.5));
        let change = async |it: &mut Try<Program>| match is_large {
            true => heap.toggle_run(it, number, may).await,
            false => heap.toggle(it, blocks_of(number)[nth], may).await,
        };
        let _ = run(&program, Mode::Writing, change).await;
        let spoilt = run(&program, Mode::ReadOnly, async |it| heap.spoilt(it).await).await;
        assert_eq!(spoilt.unwrap_or_default(), [], "seed {seed}");
        program.sleep(rng.random_range(0..600 * MILLI)).await;
    }
}

/// `HOLDFAST_SIM_RESEED` draws other faults.
#[test]
fn no_live_block_is_lost_and_no_page_is_left_through_kills_moves_and_evictions() {
    for seed in 0..4 {
        let mut setup = Setup::new(3, 2, 3);
        if seed % 2 == 1 {
            setup.page_in_delay = Some(2 * MILLI);
            setup.most_cached_bytes = Some(1 << 20);
        }
        let (mut world, a, _) = stage_with_seed(setup, seed);
        let (heap, goes_on) = (Heap::of(&world), Rc::new(Cell::new(true)));
        write(&mut world, a, BY_HAND, 5);
        if seed % 2 == 1 {
            world.keep_evicting(100 * MILLI);
        }
        let start = |world: &mut World| {
            let (peer, seed, goes_on) = (world.attach(), world.rng.random(), goes_on.clone());
            world.spawn(peer, async move |program| churn(program, heap, seed, goes_on).await);
            peer
        };
        let mut programs = [(); 3].map(|()| start(&mut world));
        for _ in 0..16 {
            let pause = world.rng.random_range(0..2 * SECOND);
            world.run_for(pause);
            let (nth, home) = (world.rng.random_range(0..3), world.rng.random_range(0..2));
            match world.rng.random_range(0..4) {
                0 => fail_over(&mut world, home),
                1 => {
                    world.kill(programs[nth], Death::Killed);
                    programs[nth] = start(&mut world);
                }
                2 => order_move(&mut world, a, [0, 2, 3][nth], home),
                _ => {
                    lose_all_power(&mut world);
                    start_all(&mut world, 0..3);
                }
            }
            await_whole(&mut world);
        }
        goes_on.set(false);
        world.run_for(5 * SECOND);
        for number in RUNS {
            toggle_run(&mut world, a, number, false);
            blocks_of(number).into_iter().for_each(|block| toggle(&mut world, a, block, false));
        }
        await_pages(&mut world, 1);
        assert_eq!(read(&mut world, a, [BY_HAND]), Ok([5]));
    }
}
