//! A backup's later passes, at the moments that chance seldom finds.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_client::{Changes, Copied, Copier, Mode, Try};
use holdfast_sim::world::{Envelope, Limp, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::message::HomeRequest;
use holdfast_wire::space::{PAGE_BYTES, PageNo};
use holdfast_wire::{Message, Peer};

use crate::stage::*;

struct Backup {
    copier: Copier,
    pages: BTreeMap<PageNo, [u8; PAGE_BYTES]>,
}

impl Backup {
    /// Its first pass is over, and was mixed.
    fn after_one_pass(world: &mut World, peer: Peer) -> Backup {
        world.perform(peer, async |program| {
            let mut backup =
                Backup { copier: Copier::new(1 << 20, &Default::default()), pages: BTreeMap::new() };
            backup.copier.advance(&mut program.begin(Mode::ReadOnly)).await.unwrap();
            assert!(!backup.end_pass(&program).await);
            backup
        })
    }

    /// With one new try. Returns whether the copy is exact.
    async fn end_pass(&mut self, program: &Program) -> bool {
        let mut attempt = program.begin(Mode::ReadOnly);
        loop {
            let changes = match self.copier.advance(&mut attempt).await.unwrap() {
                Copied::Some(changes) => changes,
                end => return matches!(end, Copied::All),
            };
            for (extent, bytes) in changes.iter().flat_map(Changes::extents) {
                self.pages.entry(extent.page).or_insert([0; PAGE_BYTES])[extent.bytes()]
                    .copy_from_slice(bytes);
            }
        }
    }

    /// Makes the last pass, and returns [`X`] and [`Y`] from the copy.
    async fn finish(mut self, program: Program) -> [u64; 2] {
        assert!(self.end_pass(&program).await);
        [X, Y].map(|at| u64::from_le_bytes(*self.pages[&(at / PAGE_BYTES as u64)].first_chunk().unwrap()))
    }
}

/// Both words held 7 in the first pass. `change` then commits, and home 0 hears of that only in the middle of the second.
fn copy_while_in_doubt(change: fn(&mut Try<Program>, u64)) -> [u64; 2] {
    let (mut world, a, b) = stage();
    [X, Y].into_iter().for_each(|at| write(&mut world, a, at, 7));
    let backup = Backup::after_one_pass(&mut world, b);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    let committed = world.perform(a, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        [X, Y].into_iter().for_each(|at| change(&mut attempt, at));
        attempt.commit().await
    });
    assert_eq!(committed, Ok(()));
    let job = world.spawn(b, async move |program| backup.finish(program).await);
    world.run_for(100 * MILLI);
    world.stop_intercepting();
    world.finish(job)
}

#[test]
fn a_later_pass_waits_for_a_write_that_is_in_doubt() {
    assert_eq!(copy_while_in_doubt(|attempt, at| put(attempt, at, 8)), [8, 8]);
}

#[test]
fn a_later_pass_waits_for_a_zeroing_that_is_in_doubt() {
    assert_eq!(copy_while_in_doubt(|attempt, at| attempt.zero(at / PAGE_BYTES as u64, 1).unwrap()), [0, 0]);
}

/// The oracle judges each part of a listing by itself, and would not miss one that nobody asked for.
#[test]
fn a_later_pass_follows_a_listing_through_all_its_parts() {
    const PAGES: u64 = 200;
    let (mut world, a, b) = stage();
    assert!(PAGES as usize > 4 * world.setup.chunk_bytes / 256, "each home's listing has several parts");
    let fill = |world: &mut World, value| {
        let body = async move |attempt: &mut Try<Program>| {
            (0..PAGES).try_for_each(|page| attempt.write(page * PAGE_BYTES as u64, &[value]))
        };
        world.perform(a, async move |program| run(&program, Mode::Writing, body).await).unwrap();
    };
    fill(&mut world, 7);
    let mut backup = Backup::after_one_pass(&mut world, b);
    fill(&mut world, 8);
    let firsts = world.perform(b, async move |program| {
        assert!(backup.end_pass(&program).await);
        Vec::from_iter(backup.pages.values().map(|page| page[0]))
    });
    assert_eq!(firsts, [8; PAGES as usize]);
}

const MANY_PAGES: u64 = 8_192;

fn touch_many_pages(world: &mut World, peer: Peer, value: u64) {
    for first in (0..MANY_PAGES).step_by(256) {
        let body = async move |attempt: &mut Try<Program>| {
            (first..first + 256).for_each(|page| put(attempt, page * PAGE_BYTES as u64, value));
            Ok(())
        };
        world.perform(peer, async move |program| run(&program, Mode::Writing, body).await).unwrap();
    }
}

/// The second pass is 300 ms away from the cluster, and its first scan stalls. Returns the most pages of any step after that.
/// The narrowest window has room for 512, and the widest for 2,048.
fn widest_step_after_a_stall(between_passes: fn(&mut World, Peer)) -> usize {
    let mut setup = Setup { ceiling_step: 1 << 20, chunk_bytes: 1 << 20, ..Setup::new(3, 1, 3) };
    setup.storage.log_limit_bytes = Some(64 << 20);
    setup.age_step = Some(Duration::from_secs(20));
    let (mut world, a, b) = stage_with(setup);
    touch_many_pages(&mut world, a, 7);
    let mut copier = Backup::after_one_pass(&mut world, b).copier;
    between_passes(&mut world, a);
    world.limp(&[b], Limp::Late(300 * MILLI));
    let job = world.spawn(b, async move |program| {
        let (mut attempt, mut done) = (program.begin(Mode::ReadOnly), Vec::new());
        while done.last() != Some(&(MANY_PAGES as usize)) {
            assert!(matches!(copier.advance(&mut attempt).await.unwrap(), Copied::Some(_)));
            done.push(copier.progress().0);
        }
        done
    });
    let is_scan = |it: &Envelope| matches!(it.message, Message::ToHome(_, HomeRequest::Scan { .. }, _));
    world.intercept(is_scan);
    world.run_until_sent(10 * SECOND, is_scan).expect("a scan is sent");
    world.run_for(2_500 * MILLI);
    world.stop_intercepting().iter().for_each(|scan| world.deliver(scan));
    let steps = Vec::from_iter(world.finish(job).windows(2).map(|done| done[1] - done[0]));
    assert!(steps[1] < steps[0], "the stall narrows the window: {steps:?}");
    steps.into_iter().skip(1).max().unwrap()
}

#[test]
fn a_distant_backup_regains_its_pace_though_each_page_yields_one_line() {
    assert_eq!(widest_step_after_a_stall(|world, peer| touch_many_pages(world, peer, 8)), 2_048);
}

/// A home that has forgotten a zeroed page cannot say which pages have changed, so all are asked for again.
#[test]
fn so_does_one_whose_pages_yield_nothing() {
    let forget_a_page = |world: &mut World, peer| {
        write(world, peer, MANY_PAGES * PAGE_BYTES as u64, 1);
        let zero = async |attempt: &mut Try<Program>| attempt.zero(MANY_PAGES, 1);
        world.perform(peer, async move |program| run(&program, Mode::Writing, zero).await).unwrap();
        world.run_for(120 * SECOND);
    };
    assert_eq!(widest_step_after_a_stall(forget_a_page), 2_048);
}
