//! What a backup into a folder asks of the cluster: stripes copied apart at one stamp, a limit on writes, and workers for a restore.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use holdfast_client::{Changes, Copied, Copier, Mode, Moment, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::time::Time;
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Message, Peer, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::restores::{empty_cluster, join, order};
use crate::stage::*;

const HOMES: u32 = 3;
/// One page in each of so many runs is written. The first counts the commits.
const RUNS: u64 = 13;
const PAGE: u64 = PAGE_BYTES as u64;

type Pages = BTreeMap<PageNo, [u8; PAGE_BYTES]>;

/// What the commit with this number does beside counting: it writes to a line of one page, and may zero another.
fn effects(number: u64) -> ((PageNo, u64), Option<PageNo>) {
    let page = |nth: u64| (1 + nth % (RUNS - 1)) * PAGES_PER_RUN;
    ((page(number * 5), number % 7 * 64), number.is_multiple_of(3).then(|| page(number * 5 + 1)))
}

fn state_after(commits: u64) -> Pages {
    let mut pages = Pages::new();
    for number in 1..=commits {
        let (written, zeroed) = effects(number);
        zeroed.map(|page| pages.remove(&page));
        for (page, start) in [written, (0, 0)] {
            pages.entry(page).or_insert([0; PAGE_BYTES])[start as usize..][..8]
                .copy_from_slice(&number.to_le_bytes());
        }
    }
    pages
}

struct Scene {
    world: World,
    writer: Peer,
    rng: SmallRng,
    commits: u64,
    /// How often a home had forgotten which pages were zeroed.
    revisits: u32,
}

impl Scene {
    fn commit(&mut self) {
        self.commits += 1;
        let number = self.commits;
        let body = async move |attempt: &mut Try<Program>| {
            let ((page, start), zeroed) = effects(number);
            put(attempt, page * PAGE + start, number);
            put(attempt, 0, number);
            zeroed.map_or(Ok(()), |page| attempt.zero(page, 1))
        };
        // It does the same if it is repeated.
        let commit = async move |program: Program| while run(&program, Mode::Writing, body).await.is_err() {};
        self.world.perform(self.writer, commit);
    }

    fn stir(&mut self) {
        let home = self.rng.random_range(0..HOMES);
        match self.rng.random_range(0..24) {
            0 => {
                await_whole(&mut self.world);
                fail_over(&mut self.world, home);
            }
            1 => {
                order_move(&mut self.world, self.writer, self.rng.random_range(0..RUNS) as _, home);
                self.world.run_for(self.rng.random_range(0..SECOND));
            }
            2 => {
                await_whole(&mut self.world);
                self.world.kill(Peer::Node(home), Death::Killed);
                start_all(&mut self.world, [home]);
            }
            // Long enough for zeroed pages to be forgotten.
            3 => self.world.run_for(8 * SECOND),
            4..8 => {
                self.world.intercept(move |envelope| is_decision(envelope, home));
                self.commit();
                self.world.stop_intercepting();
            }
            8..16 => self.commit(),
            _ => {}
        }
    }

    fn take_moment(&mut self, peer: Peer) -> (Try<Program>, Moment) {
        self.world.perform(peer, async |program| {
            loop {
                let mut reader = program.begin(Mode::ReadOnly);
                if let Ok(moment) = reader.moment().await {
                    return (reader, moment);
                }
            }
        })
    }

    /// As a worker does it, with a mishap or a commit before each step. Returns whether it has read only at the `moment`.
    fn copy_stripe(
        &mut self,
        worker: Peer,
        stripe: u32,
        since: Time,
        moment: Moment,
        copy: &mut Pages,
    ) -> bool {
        let mut copier = Copier::new(2 * PAGE_BYTES, &Default::default()).of_stripe(stripe, since);
        let (mut is_exact, mut is_listed, mut last_page) = (true, false, None);
        loop {
            self.stir();
            let (_reader, present) = self.take_moment(worker);
            let moment = if is_exact { moment } else { present };
            let copied;
            (copier, copied) = self.world.perform(worker, async move |program| {
                let mut attempt = program.begin(Mode::ReadOnly);
                attempt.read_as_of(moment);
                let copied = copier.advance(&mut attempt).await;
                (copier, copied)
            });
            let changes = match copied {
                Ok(Copied::Some(changes)) => changes,
                Ok(Copied::Pass | Copied::All) => return is_exact,
                Err(_) => {
                    is_exact = false;
                    continue;
                }
            };
            if !std::mem::replace(&mut is_listed, true) && copier.may_miss_zeroed_pages() {
                self.revisits += u32::from(since != Time::ZERO);
                copier.revisit(
                    copy.keys()
                        .copied()
                        .filter(|page| page / PAGES_PER_RUN % u64::from(HOMES) == stripe.into()),
                );
            }
            let pages = || changes.iter().flat_map(Changes::pages).map(|(lines, _)| lines.page);
            assert!(pages().all(
                |page| Some(page) > last_page && page / PAGES_PER_RUN % u64::from(HOMES) == stripe.into()
            ));
            last_page = last_page.max(pages().max());
            for (extent, bytes) in changes.iter().flat_map(Changes::extents) {
                copy.entry(extent.page).or_insert([0; PAGE_BYTES])[extent.bytes()].copy_from_slice(bytes);
            }
        }
    }
}

#[test]
fn each_point_is_the_space_at_its_stamp_through_failovers_moves_and_tries_in_doubt() {
    let (mut points, mut spoilt_passes) = (0, 0);
    for seed in 0..6 {
        let setup = Setup { age_step: Some(Duration::from_secs(2)), ..Setup::new(5, HOMES, 3) };
        let (mut world, writer, command) = stage_with_seed(setup, seed);
        let workers = [(); HOMES as usize].map(|()| world.attach_for(Purpose::Backup));
        let mut scene = Scene { world, writer, rng: SmallRng::seed_from_u64(seed), commits: 0, revisits: 0 };
        let (mut copy, mut since, mut timeline) = (Pages::new(), Time::ZERO, None);
        for _ in 0..12 {
            (0..8).for_each(|_| scene.stir());
            let ((_reader, moment), commits) = (scene.take_moment(command), scene.commits);
            if timeline.replace(moment.timeline) != Some(moment.timeline) {
                (copy, since) = (Pages::new(), Time::ZERO);
            }
            let mut is_exact = true;
            for (stripe, worker) in (0..).zip(workers) {
                is_exact &= scene.copy_stripe(worker, stripe, since, moment, &mut copy);
            }
            since = moment.stamp;
            if is_exact {
                let mut held = copy.clone();
                held.retain(|_, page| *page != [0; PAGE_BYTES]);
                assert!(held == state_after(commits), "seed {seed}, after {commits} commits");
            }
            *(if is_exact { &mut points } else { &mut spoilt_passes }) += 1;
        }
        assert!(scene.revisits > 0);
    }
    assert!(points > 10 && spoilt_passes > 0, "{points} points, {spoilt_passes} spoilt passes");
}

/// How many pages a program writes in a second and a half, one after another.
fn pages_written(world: &mut World, writer: Peer) -> u64 {
    let (began, mut pages) = (world.now(), 0);
    while world.now() < began + 1_500 * MILLI {
        let body = async |attempt: &mut Try<Program>| attempt.write(0, &[1; PAGE_BYTES]);
        world.perform(writer, async move |program| run(&program, Mode::Writing, body).await).unwrap();
        world.run_for(10 * MILLI);
        pages += 1;
    }
    pages
}

#[test]
fn only_the_operator_limits_writes_and_the_limit_lapses() {
    let (mut world, writer, _) = stage();
    for (role, is_obeyed) in [(Role::ReadOnly, false), (Role::Program, false), (Role::Operator, true)] {
        let from = world.attach_with_key(role);
        let message = Message::Jobs { order: Bytes::new(), write_bytes_per_s: Some(5 * PAGE) };
        for node in world.nodes() {
            world.deliver(&Envelope { from, to: Peer::Node(node), message: message.clone() });
        }
        let pages = pages_written(&mut world, writer);
        assert!(if is_obeyed { (3..=9).contains(&pages) } else { pages > 50 }, "{role}: {pages}");
    }
    world.run_for(SECOND);
    assert!(pages_written(&mut world, writer) > 50);
}

/// One try may use up minutes of a low limit.
#[test]
fn writers_owe_nothing_once_a_limit_is_lifted_or_has_lapsed() {
    for is_lifted in [true, false] {
        let (mut world, writer, _) = stage();
        let from = world.attach_with_key(Role::Operator);
        let limit = |world: &mut World, bytes_per_s| {
            let message = Message::Jobs { order: Bytes::new(), write_bytes_per_s: Some(bytes_per_s) };
            for node in world.nodes() {
                world.deliver(&Envelope { from, to: Peer::Node(node), message: message.clone() });
            }
        };
        let write = |world: &mut World| {
            let body = async |attempt: &mut Try<Program>| attempt.write(0, &[1; PAGE_BYTES]);
            world.perform(writer, async move |program| run(&program, Mode::Writing, body).await).unwrap();
        };
        limit(&mut world, 16);
        write(&mut world);
        if is_lifted {
            limit(&mut world, u64::MAX);
        } else {
            world.run_for(3 * SECOND);
            limit(&mut world, 1000 * PAGE);
        }
        let began = world.now();
        write(&mut world);
        assert!(world.now() < began + 200 * MILLI, "it has waited for {:?}", world.now() - began);
    }
}

#[test]
fn a_restores_worker_joins_only_while_that_restore_is_writing() {
    let mut world = empty_cluster();
    let may_join = |world: &mut World| {
        let worker = world.attach_for(Purpose::RestoreWorker);
        let has_joined = join(world, worker).is_ok();
        world.detach(worker);
        world.run_for(SECOND);
        has_joined
    };
    assert!(!may_join(&mut world));
    let command = world.attach_for(Purpose::Restore { after: 0 });
    let restorer = join(&mut world, command).unwrap();
    assert!(!may_join(&mut world), "it has yet to find the space empty");
    order(&mut world, Step::BeginRestore { restorer, backup: 7 });
    assert!(may_join(&mut world));
    world.pause(command);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().computes.is_empty()));
    assert!(!may_join(&mut world), "it would keep the next restore out");
}
