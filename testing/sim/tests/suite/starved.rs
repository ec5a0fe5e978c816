//! A section that keeps retrying commits: beside quicker ones, and on a narrow link. Hardly anything fails in these.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use holdfast_client::{Copied, Copier, Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Job, Limp, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::message::{HomeRequest, RootRequest};
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Message, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const P6_BOUND: Micros = 2 * SECOND;
const LINE: u64 = LINE_BYTES as u64;

/// Starts so many threads, which run `body` with their number for ever, and rest for up to `rest` in between.
fn keep_running(
    world: &mut World,
    peer: Peer,
    threads: u64,
    rest: Micros,
    body: impl AsyncFn(&mut Try<Program>, u64) -> Result<(), Failure> + Copy + 'static,
) {
    for nth in 0..threads {
        let mut rng = SmallRng::from_rng(&mut world.rng);
        world.spawn(peer, async move |program| {
            loop {
                _ = run(&program, Mode::Writing, async |attempt| body(attempt, nth).await).await;
                program.sleep(rng.random_range(0..=rest)).await;
            }
        });
    }
}

/// Runs one section, and fails the test unless it commits within `limit`.
fn demand_commit(
    world: &mut World,
    peer: Peer,
    limit: Micros,
    body: impl AsyncFn(&mut Try<Program>) -> Result<(), Failure> + 'static,
) {
    let tries = Rc::new(Cell::new(0));
    let count = tries.clone();
    let job = world.spawn(peer, async move |program| {
        run(&program, Mode::Writing, async |attempt| {
            count.set(count.get() + 1);
            body(attempt).await
        })
        .await
    });
    let is_in_time = world.run_until(limit, |_| job.is_done());
    assert!(world.run_until(300 * SECOND, |_| job.is_done()), "it never ends");
    assert_eq!(world.finish(job), Ok(()));
    assert!(is_in_time, "it has not committed in time, and took {} tries", tries.get());
}

/// A cluster whose logs and ceilings are no obstacle to a large section.
fn roomy(nodes: u32, homes: u32, cells: u32) -> (World, Peer, Peer) {
    let mut setup = Setup { ceiling_step: 1 << 20, ..Setup::new(nodes, homes, 3) };
    setup.layout.cells = cells;
    setup.storage.log_limit_bytes = Some(64 << 20);
    stage_with(setup)
}

/// 128 KiB at each of six homes, past their first pages.
fn write_much(attempt: &mut Try<Program>) -> Result<(), Failure> {
    (0..6).try_for_each(|home| attempt.write(home * RUN_BYTES + (16 << 10), &vec![1; 128 << 10]))
}

/// The refusal names the first line of the write, which the section has read. The others hold the second.
#[test]
fn a_section_that_writes_more_of_a_record_than_it_has_read_gets_past_its_readers() {
    let (mut world, a, b) = stage();
    keep_running(&mut world, a, 40, MILLI, async |attempt, nth| {
        let price = get(attempt, X + LINE).await?;
        attempt.write(Y + nth * LINE, &price.to_le_bytes())
    });
    for _ in 0..3 {
        world.run_for(100 * MILLI);
        demand_commit(&mut world, b, P6_BOUND, async |attempt| {
            let version = get(attempt, X).await? as u8;
            attempt.write(X, &[version + 1; 2 * LINE_BYTES])
        });
    }
}

/// All but one of the readers are let through together, and find the line locked by the next adder.
#[test]
fn readers_that_come_together_get_past_those_who_add() {
    let (mut world, a, b) = stage_with(Setup { disk_latency: 2 * MILLI, ..Setup::new(5, 2, 3) });
    for adder in [a, world.attach(), world.attach(), world.attach()] {
        world.perform(adder, async |program| load::join(&program).await);
        keep_running(&mut world, adder, 24, 2 * MILLI, async |attempt, nth| {
            attempt.add(X, 1)?;
            attempt.add(Y + nth * LINE, 1)
        });
    }
    for _ in 0..10 {
        world.run_for(20 * MILLI);
        let look = async |program: Program| run(&program, Mode::Writing, async |it| get(it, X).await).await;
        let readers = [(); 8].map(|()| world.spawn(b, look));
        assert!(world.run_until(P6_BOUND, |_| readers.iter().all(|it| it.is_done())), "a reader still waits");
        assert!(readers.into_iter().all(|it| world.finish(it).is_ok()));
    }
}

async fn count_up(attempt: &mut Try<Program>) -> Result<(), Failure> {
    let count = get(attempt, X).await?;
    attempt.write(X, &(count + 1).to_le_bytes())
}

/// Also returns a program that is idle, and one that counts [`X`] up twenty times a second.
fn beside_a_quick_one() -> (World, Peer, Peer) {
    let (mut world, a, b) = roomy(3, 6, 0);
    keep_running(&mut world, b, 1, 100 * MILLI, async |attempt, _| count_up(attempt).await);
    (world, a, b)
}

/// Its shares take 1.6 s to send. That must not make it count as limping, or it would get no longer claims.
#[test]
fn a_large_section_on_a_narrow_link_gets_past_a_quick_one() {
    let (mut world, a, _) = beside_a_quick_one();
    world.limp(&[a], Limp::Narrow(500_000));
    demand_commit(&mut world, a, 60 * SECOND, async |attempt| {
        count_up(attempt).await?;
        write_much(attempt)
    });
}

/// It reads [`X`] and so many other pages, one after another, and writes at two homes.
fn demand_commit_when_late(by: Micros, reads: u64) {
    let (mut world, a, b) = roomy(3, 2, 0);
    for other in [b, world.attach()] {
        keep_running(&mut world, other, 1, 200 * MILLI, async |attempt, _| count_up(attempt).await);
    }
    world.limp(&[a], Limp::Late(by));
    let pages = Cell::new(64);
    demand_commit(&mut world, a, 180 * SECOND, async move |attempt| {
        count_up(attempt).await?;
        for _ in 0..reads {
            get(attempt, pages.replace(pages.get() + 2) * PAGE_BYTES as u64).await?;
        }
        attempt.write(Y, &[1])
    });
}

#[test]
fn a_late_program_that_needs_many_round_trips_gets_a_busy_line_in_the_end() {
    demand_commit_when_late(120 * MILLI, 24);
}

#[test]
fn so_does_one_whose_round_trips_take_over_half_a_second() {
    demand_commit_when_late(700 * MILLI, 0);
    demand_commit_when_late(700 * MILLI, 3);
}

/// It keeps the bound while the line is quiet.
#[test]
fn a_late_program_gets_a_busy_line_within_the_bound() {
    let (mut world, a, b) = roomy(3, 2, 0);
    world.limp(&[a], Limp::Late(120 * MILLI));
    world.run_for(5 * SECOND);
    let body = async |attempt: &mut Try<Program>| {
        count_up(attempt).await?;
        attempt.write(Y, &[1])
    };
    demand_commit(&mut world, a, P6_BOUND, body);
    for other in [b, world.attach()] {
        keep_running(&mut world, other, 1, 200 * MILLI, async |attempt, _| count_up(attempt).await);
    }
    holdfast_known::known_issue("limping-program-starves", "has not committed", || {
        (0..10).for_each(|_| demand_commit(&mut world, a, P6_BOUND, body));
    });
}

/// A home counts as alive for less than a round trip after its last word. The two must not take turns at that for ever.
#[test]
fn a_section_at_two_homes_commits_however_their_late_answers_fall() {
    for late_ms in [450, 600, 700, 850] {
        let (mut world, a, _) = roomy(3, 2, 0);
        world.limp(&[a], Limp::Late(late_ms * MILLI));
        for _ in 0..3 {
            demand_commit(&mut world, a, 8 * SECOND, async |attempt| {
                count_up(attempt).await?;
                attempt.write(Y, &[1])
            });
            world.run_for(SECOND);
        }
    }
}

/// Its stamps overtake the bulk. Its small sections do not, and their claims would grow to last as long as that takes.
#[test]
fn a_program_whose_small_sections_wait_behind_its_bulk_yields_to_the_others() {
    let (mut world, a, _) = beside_a_quick_one();
    world.limp(&[a], Limp::Narrow(300_000));
    keep_running(&mut world, a, 1, 0, async |attempt, _| write_much(attempt));
    keep_running(&mut world, a, 1, 0, async |attempt, _| count_up(attempt).await);
    assert!(world.run_until_sent(10 * SECOND, says_that_it_limps).is_some());
}

fn says_that_it_limps(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::ToRoot(RootRequest::Beat(beat)) if beat.limps)
}

/// The bulk stays in its backlog for 5 s, and so does the read behind it, which has long been answered by the next leader.
#[test]
fn but_not_if_they_wait_for_a_node_that_hangs() {
    let (mut world, a, b) = roomy(6, 6, 0);
    for peer in [a, b] {
        keep_running(&mut world, peer, 1, 20 * MILLI, async |attempt, _| {
            count_up(attempt).await?;
            attempt.write(Y + 2 * LINE, &[1])
        });
    }
    world.run_for(2 * SECOND);
    let leader = world.leader(GroupId::Home(1)).unwrap();
    assert_ne!(world.leader(GroupId::Root), Some(leader));
    world.pause(Peer::Node(leader));
    let upload = async |it: &mut Try<Program>| it.write(Y + 4096, &vec![1; 192 << 10]);
    world.spawn(a, async move |program| run(&program, Mode::Writing, upload).await);
    world.run_for(10 * MILLI);
    world.spawn(a, async |program| run(&program, Mode::Writing, async |it| get(it, Y + 1024).await).await);
    assert!(world.run_until_sent(6 * SECOND, says_that_it_limps).is_none(), "a sound program yields");
}

/// A section loses so many slow tries. Returns its next, which has counted [`X`] up.
fn lose_slow_tries(world: &mut World, peer: Peer, slow_tries: u32, each: Micros) -> Try<Program> {
    let tries = world.spawn(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        for _ in 0..slow_tries {
            count_up(&mut attempt).await.unwrap();
            program.sleep(each).await;
            assert!(attempt.commit().await.is_err());
            attempt.retry().await.unwrap();
        }
        count_up(&mut attempt).await.unwrap();
        attempt
    });
    assert!(world.run_until(120 * SECOND, |_| tries.is_done()));
    world.finish(tries)
}

/// Then it commits a large one. Its prepares and barriers are held back.
fn stage_an_upload(world: &mut World, peer: Peer, slow_tries: u32) -> Job<Result<(), Failure>> {
    let mut attempt = lose_slow_tries(world, peer, slow_tries, 9 * SECOND);
    write_much(&mut attempt).unwrap();
    world.intercept(move |it| it.from == peer && (is_any_prepare(it) || is_barrier(it)));
    let commit = world.spawn(peer, async move |_| attempt.commit().await);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    commit
}

#[test]
fn a_large_section_keeps_its_claims_while_it_is_on_its_way() {
    let (mut world, a, _) = beside_a_quick_one();
    let commit = stage_an_upload(&mut world, a, 2);
    world.run_for(900 * MILLI);
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    assert_eq!(world.finish(commit), Ok(()));
}

/// Its claims were to last for 16 s.
#[test]
fn but_not_once_its_program_is_fenced() {
    let (mut world, a, b) = beside_a_quick_one();
    stage_an_upload(&mut world, a, 6);
    world.pause(a);
    demand_commit(&mut world, b, 5 * SECOND, async |attempt| attempt.write(X, &[1]));
}

/// Its shares take 2.6 s to send, and the link's heartbeats must not queue behind them.
#[test]
fn a_large_section_commits_over_a_narrow_link_into_the_cells() {
    let (mut world, a, _) = roomy(4, 6, 2);
    world.run_for(2 * SECOND);
    world.limp(&[a], Limp::Narrow(300_000));
    // One may get through by luck, if its barriers happen to follow its shares.
    (0..10).for_each(|_| demand_commit(&mut world, a, 40 * SECOND, async |attempt| write_much(attempt)));
}

/// Its shares take 6.5 s to send, and the program's beats must not queue behind them.
#[test]
fn a_large_section_does_not_get_its_own_program_fenced() {
    let (mut world, a, _) = roomy(3, 6, 0);
    world.limp(&[a], Limp::Narrow(120_000));
    demand_commit(&mut world, a, 60 * SECOND, async |attempt| write_much(attempt));
}

/// Whatever the link's rate, and however often the windows are begun afresh. A stamp and a read at another node measure the queue.
#[test]
fn an_upload_fills_its_link_and_keeps_the_queue_short() {
    for (cells, bytes_per_s, mebibytes) in
        [(0, 150_000, 1), (2, 150_000, 1), (0, 600_000, 4), (2, 2_500_000, 12)]
    {
        let (mut world, a, _) = roomy(4, 6, cells);
        world.run_for(2 * SECOND);
        world.limp(&[a], Limp::Narrow(bytes_per_s));
        let began = world.now();
        let upload = world.spawn(a, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            for nth in 0..(mebibytes << 20) / RUN_BYTES {
                attempt.write(6 * nth * RUN_BYTES, &vec![1; RUN_BYTES as usize])?;
            }
            attempt.commit().await?;
            Ok::<_, Failure>(program.true_time())
        });
        for line in (0..).take_while(|_| !upload.is_done()) {
            let asked_at = world.now();
            assert_eq!(read(&mut world, a, [Y + line * LINE]), Ok([0]));
            let took = world.now() - asked_at;
            assert!(took < 1200 * MILLI, "two trips took {took} us at {bytes_per_s} bytes a second");
        }
        let (took, least) = (world.finish(upload).unwrap() - began, (mebibytes << 20) * SECOND / bytes_per_s);
        assert!(took < least * 11 / 10 + 300 * MILLI, "{took} us at {bytes_per_s} bytes a second");
    }
}

/// The windows must grow with the round trip.
#[test]
fn a_large_section_commits_over_a_wide_link_that_is_late() {
    let (mut world, a, _) = roomy(3, 6, 0);
    world.limp(&[a], Limp::Late(300 * MILLI));
    demand_commit(&mut world, a, 7 * SECOND, async |attempt| attempt.write(0, &vec![1; 8 << 20]));
}

/// Its window takes over 5 s to grow.
#[test]
fn so_it_does_over_one_that_is_very_late() {
    let (mut world, a, _) = roomy(3, 6, 0);
    world.limp(&[a], Limp::Late(600 * MILLI));
    demand_commit(&mut world, a, 10 * SECOND, async |attempt| attempt.write(0, &vec![1; 8 << 20]));
}

/// None is large enough to be staged. Its small share arrives at once, and is settled unless the windows let the others follow.
#[test]
fn sections_of_middling_size_keep_committing_over_a_late_link() {
    let (mut world, a, _) = beside_a_quick_one();
    world.limp(&[a], Limp::Late(450 * MILLI));
    let threads = [1, 2, 3, 4, 5, 6, 7, 8].map(|nth| {
        world.spawn(a, async move |program| {
            for _ in 0..10 {
                run(&program, Mode::Writing, async |attempt| {
                    attempt.write(6 * nth * RUN_BYTES, &vec![1; 120 << 10])?;
                    attempt.write((6 * nth + 2) * RUN_BYTES, &[1])
                })
                .await?;
                program.sleep(SECOND).await;
            }
            Ok::<_, Failure>(())
        })
    });
    assert!(world.run_until(50 * SECOND, |_| threads.iter().all(|it| it.is_done())), "some keep losing");
    assert!(threads.into_iter().all(|it| world.finish(it).is_ok()));
}

/// No further piece may leave until one is acknowledged.
#[test]
fn a_large_section_commits_though_a_whole_window_of_it_is_lost() {
    let (mut world, a, _) = roomy(3, 6, 0);
    world.intercept(|it| matches!(it.message, Message::Piece(_)));
    let section =
        world.spawn(a, async |program| run(&program, Mode::Writing, async |it| write_much(it)).await);
    world.run_for(100 * MILLI);
    assert!(!world.stop_intercepting().is_empty());
    assert!(world.run_until(P6_BOUND, |_| section.is_done()));
    assert_eq!(world.finish(section), Ok(()));
}

/// Each read takes the link 2.9 s. If it asked again meanwhile, the next read would wait behind the copies.
#[test]
fn large_reads_succeed_over_a_narrow_link() {
    const BYTES: usize = 4 << 20;
    // What a node sends in one round arrives as one packet here, so it takes many nodes to make the answers trickle in.
    let (mut world, a, b) = roomy(16, 16, 0);
    for nth in 0..4 {
        demand_commit(&mut world, b, 10 * SECOND, async move |it| it.write(nth << 20, &vec![1; 1 << 20]));
    }
    world.limp(&[a], Limp::Narrow(1_450_000));
    for nth in 0..8 {
        let read = world.perform(a, async |program| {
            run(&program, Mode::ReadOnly, async |attempt| attempt.read(0, &mut vec![0; BYTES]).await).await
        });
        assert_eq!(read, Ok(()), "read {nth} has failed");
    }
}

/// Its retry claims the lines that it writes by reading them. That takes the link 2.6 s, of a timeout of 10 s.
#[test]
fn a_large_section_that_has_lost_commits_over_a_narrow_link() {
    let (mut world, _, upload) = crate::open::upload_beside_others(X);
    assert!(world.run_until(180 * SECOND, |_| upload.is_done()));
    assert_eq!(world.finish(upload), Ok(()));
}

/// Three nodes' answers come seconds apart. With one copy of them, a read would take twice as long.
#[test]
fn a_large_answer_crosses_a_narrow_link_once() {
    const BYTES: usize = 768 << 10;
    for (bytes_per_s, mode) in
        [(300_000, Mode::ReadOnly), (150_000, Mode::ReadOnly), (300_000, Mode::Writing)]
    {
        let (mut world, a, b) = roomy(3, 6, 0);
        demand_commit(&mut world, b, 10 * SECOND, async |it| it.write(0, &vec![1; 4 * BYTES]));
        world.limp(&[a], Limp::Narrow(bytes_per_s));
        let began = world.now();
        for nth in 0..4 {
            let body =
                async move |it: &mut Try<Program>| it.read(nth * BYTES as u64, &mut vec![0; BYTES]).await;
            assert_eq!(world.perform(a, async move |program| run(&program, mode, body).await), Ok(()));
        }
        let (took, least) = (world.now() - began, 4 * BYTES as u64 * SECOND / bytes_per_s);
        assert!(took < least * 12 / 10, "{took} us at {bytes_per_s} bytes a second");
    }
}

/// At 4 Mbit/s, which would take 17 s for all of it in one step. In the second run the link is quick until the steps have grown.
#[test]
fn a_backup_crosses_a_narrow_link() {
    for (mebibytes, quick_bytes, failures_allowed) in [(8, 0, 0), (16, 7 << 20, 2)] {
        let (mut world, a, b) = roomy(3, 6, 0);
        for nth in 0..mebibytes {
            demand_commit(&mut world, b, 10 * SECOND, async move |it| it.write(nth << 20, &vec![1; 1 << 20]));
        }
        let copied_bytes = std::rc::Rc::new(Cell::new(0));
        let copied = copied_bytes.clone();
        let backup = world.spawn(a, async move |program| {
            let (mut copier, mut attempt) =
                (Copier::new(16 << 20, &Default::default()), program.begin(Mode::ReadOnly));
            let mut failures = 0;
            while failures <= failures_allowed {
                match copier.advance(&mut attempt).await {
                    Ok(Copied::All) => return true,
                    Ok(Copied::Some(changes)) => {
                        copied
                            .set(copied.get() + changes.iter().map(|it| it.bytes.len() as u64).sum::<u64>());
                        program.nap(10 * MILLI).await;
                    }
                    ended => {
                        failures += u32::from(ended.is_err());
                        attempt = program.begin(Mode::ReadOnly);
                    }
                }
            }
            false
        });
        assert!(world.run_until(10 * SECOND, |_| copied_bytes.get() >= quick_bytes));
        world.limp(&[a], Limp::Narrow(500_000));
        assert!(world.run_until(60 * SECOND, |_| backup.is_done()));
        assert!(world.finish(backup), "its steps keep running out of time");
        assert!(copied_bytes.get() >= mebibytes << 20);
    }
}

/// So is the first peek, in the second run.
#[test]
fn a_large_read_that_is_lost_is_asked_again() {
    for (lost_for, limit) in [(100 * MILLI, 400 * MILLI), (500 * MILLI, 450 * MILLI)] {
        let (mut world, a, _) = roomy(3, 6, 0);
        world.intercept(is_read);
        let body = async |it: &mut Try<Program>| it.read(0, &mut vec![0; 768 << 10]).await;
        let read = world.spawn(a, async move |program| run(&program, Mode::ReadOnly, body).await);
        world.run_for(lost_for);
        assert!(!world.stop_intercepting().is_empty());
        assert!(world.run_until(limit, |_| read.is_done()), "it still waits");
        assert_eq!(world.finish(read), Ok(()));
    }
}

/// While the answers are on their way its homes seem silent, and a try gives up its claims for that.
#[test]
fn a_section_that_reads_much_over_a_narrow_link_gets_past_a_quick_one() {
    for (bytes_per_s, kibibytes) in [(300_000, 768), (100_000, 96), (1_000_000, 2048)] {
        let (mut world, a, b) = beside_a_quick_one();
        keep_running(&mut world, b, 1, 100 * MILLI, async |attempt, _| count_up(attempt).await);
        world.limp(&[a], Limp::Narrow(bytes_per_s));
        demand_commit(&mut world, a, 180 * SECOND, async move |attempt| {
            count_up(attempt).await?;
            attempt.read(Y, &mut vec![0; kibibytes << 10]).await
        });
    }
}

/// Over a real link with a long queue, a program's connection sends nothing for as long as a large answer takes to arrive.
#[test]
fn a_starved_section_keeps_its_claims_while_its_renewals_are_held_up() {
    let (mut world, a, _) = beside_a_quick_one();
    let mut attempt = lose_slow_tries(&mut world, a, 6, 11 * SECOND);
    world.run_for(200 * MILLI);
    world.intercept(move |it| it.from == a && is_renewal(it));
    world.run_for(2 * SECOND);
    assert!(!world.stop_intercepting().is_empty());
    assert_eq!(world.perform(a, async move |_| attempt.commit().await), Ok(()));
}

/// Its claims were to last for 16 s.
#[test]
fn but_a_starved_section_loses_them_with_its_fence() {
    let (mut world, a, b) = beside_a_quick_one();
    let _attempt = lose_slow_tries(&mut world, a, 6, 11 * SECOND);
    world.run_for(200 * MILLI);
    world.pause(a);
    demand_commit(&mut world, b, 4 * SECOND, async |attempt| attempt.write(X, &[1]));
}

/// A try that has read the last line of so many pages that their list takes the link, which is narrow from then on, over 2 s.
fn wide_reader_on_a_narrow_link() -> (World, Peer, Peer, Try<Program>) {
    let (mut world, a, b) = stage_with(Setup::new(3, 2, 3));
    let attempt = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for page in 1..=20_000 {
            get(&mut attempt, (page + 1) * Z - 8).await.unwrap();
        }
        attempt
    });
    world.limp(&[a], Limp::Narrow(100_000));
    (world, a, b, attempt)
}

#[test]
fn a_large_confirmation_does_not_get_its_own_program_fenced() {
    let (mut world, a, b, mut attempt) = wide_reader_on_a_narrow_link();
    let epoch = world.epoch_of(a);
    write(&mut world, b, X, 1);
    assert_eq!(world.perform(a, async move |_| get(&mut attempt, X).await), Ok(1));
    // No heap of its repeats is left for the next section to wait behind.
    write(&mut world, a, X, 2);
    world.run_for(10 * SECOND);
    assert_eq!(world.epoch_of(a), epoch);
}

#[test]
fn a_large_watch_does_not_get_its_own_program_fenced() {
    let (mut world, a, b, mut attempt) = wide_reader_on_a_narrow_link();
    let epoch = world.epoch_of(a);
    let wait = world.spawn(a, async move |_| attempt.wait_for_change(Duration::from_secs(60)).await);
    world.run_for(20 * SECOND);
    assert!(!wait.is_done(), "{:?}", world.finish(wait));
    write(&mut world, b, 2 * Z - 8, 1);
    assert_eq!(world.finish(wait), Ok(true));
    write(&mut world, a, X, 2);
    assert_eq!(world.epoch_of(a), epoch);
}

/// Home 1 loses its majority, and the root and home 0 keep theirs.
fn lose_home_1(world: &mut World) {
    [3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
}

/// Starts 32 threads, whose sections count [`X`] up and read or write [`Y`]. Each retries until it commits, whatever the failure.
fn retry_patiently(world: &mut World, peer: Peer, reads_y: bool) -> [Job<()>; 32] {
    [(); 32].map(|()| {
        world.run_for(10 * MILLI);
        world.spawn(peer, async move |program| {
            let once = async |attempt: &mut Try<Program>| {
                count_up(attempt).await?;
                if reads_y {
                    get(attempt, Y).await?;
                } else {
                    attempt.write(Y, &[1])?;
                }
                attempt.commit().await
            };
            let mut attempt = program.begin(Mode::Writing);
            while once(&mut attempt).await.is_err() {
                attempt.retry().await.unwrap();
            }
        })
    })
}

/// Counts [`X`] up again and again, for so long.
fn demand_commits_for(world: &mut World, peer: Peer, lasts: Micros) {
    let until = world.now() + lasts;
    while world.now() < until {
        demand_commit(world, peer, P6_BOUND, count_up);
        world.run_for(50 * MILLI);
    }
}

/// The outage lasts until they count as starved.
#[test]
fn sections_that_keep_retrying_at_a_lost_home_leave_a_healthy_line_to_the_others() {
    for reads_y in [true, false] {
        let (mut world, a, b) = stage();
        lose_home_1(&mut world);
        world.run_for(2 * SECOND);
        let patient = retry_patiently(&mut world, a, reads_y);
        demand_commits_for(&mut world, b, 90 * SECOND);
        assert!(!patient.iter().any(|it| it.is_done()));
        keep_running(&mut world, b, 2, MILLI, async |attempt, _| count_up(attempt).await);
        start_all(&mut world, [3, 4]);
        assert!(world.run_until(10 * SECOND, |_| patient.iter().all(|it| it.is_done())), "some keep losing");
    }
}

/// Counts [`X`] up, works for so long, and counts [`Z`] up. Without claims it loses to a quicker one before it gets further.
async fn count_both_up(attempt: &mut Try<Program>, work: Micros) -> Result<(), Failure> {
    count_up(attempt).await?;
    attempt.port().sleep(work).await;
    let count = get(attempt, Z).await?;
    attempt.write(Z, &(count + 1).to_le_bytes())
}

/// Starts so many sections while home 1 is lost and the lines are idle, and then a thread of the other program that keeps those
/// busy. Each section runs [`count_both_up`] and then `rest`, and retries until it commits.
fn retry_beside_a_rival(
    sections: usize,
    rest: impl AsyncFn(&mut Try<Program>) -> Result<(), Failure> + Clone + 'static,
) -> (World, Peer, Vec<Job<()>>) {
    let (mut world, a, b) = stage();
    lose_home_1(&mut world);
    world.run_for(2 * SECOND);
    let patient = Vec::from_iter((0..sections).map(|_| {
        let rest = rest.clone();
        world.spawn(a, async move |program| {
            let once = async |attempt: &mut Try<Program>| {
                count_both_up(attempt, 20 * MILLI).await?;
                rest(attempt).await?;
                attempt.commit().await
            };
            let mut attempt = program.begin(Mode::Writing);
            while once(&mut attempt).await.is_err() {
                attempt.retry().await.unwrap();
            }
        })
    }));
    world.run_for(5 * SECOND);
    keep_running(&mut world, b, 1, 5 * MILLI, async |attempt, _| count_both_up(attempt, 0).await);
    (world, b, patient)
}

/// The retry that claims nothing loses before it gets to the lost home, so the next one claims. The longer outage lasts until they
/// count as starved.
#[test]
fn so_do_those_that_lose_a_conflict_on_their_way_to_it() {
    for (reads_y, lasts) in [(true, 80 * SECOND), (false, 15 * SECOND)] {
        let (mut world, b, patient) = retry_beside_a_rival(32, async move |attempt| match reads_y {
            true => get(attempt, Y).await.map(drop),
            false => attempt.write(Y, &[1]),
        });
        demand_commits_for(&mut world, b, lasts);
        assert!(!patient.iter().any(|it| it.is_done()));
        start_all(&mut world, [3, 4]);
        assert!(world.run_until(10 * SECOND, |_| patient.iter().all(|it| it.is_done())), "some keep losing");
    }
}

/// A starved section would hold the line for its whole bound, which is half a second or more.
#[test]
fn so_does_one_that_has_retried_until_it_is_starved() {
    let (mut world, b, _) = retry_beside_a_rival(1, async |attempt| get(attempt, Y).await.map(drop));
    world.run_for(55 * SECOND);
    let until = world.now() + 25 * SECOND;
    while world.now() < until {
        demand_commit(&mut world, b, 250 * MILLI, count_up);
        world.run_for(50 * MILLI);
    }
}

/// Its claims must not depend on that home's return.
#[test]
fn a_section_that_no_longer_needs_the_lost_home_gets_its_busy_line() {
    let needs_y = Rc::new(Cell::new(true));
    let seen = needs_y.clone();
    let (mut world, _, patient) = retry_beside_a_rival(1, async move |attempt| match seen.get() {
        true => get(attempt, Y).await.map(drop),
        false => Ok(()),
    });
    needs_y.set(false);
    assert!(world.run_until(5 * SECOND + P6_BOUND, |_| patient[0].is_done()), "it keeps losing");
}

/// The line is busy, so first tries get turns at it. How many do is a matter of luck. They begin after the loss, so none is in doubt.
#[test]
fn so_do_first_tries_that_have_yet_to_find_the_home_lost() {
    for (rivals, batches) in [(8, 1), (8, 3), (16, 1), (16, 3), (4, 3)] {
        let (mut world, a, b) = stage();
        lose_home_1(&mut world);
        world.run_for(2 * SECOND);
        keep_running(&mut world, b, rivals, 10 * MILLI, async |attempt, _| count_up(attempt).await);
        world.run_for(200 * MILLI);
        (0..batches).for_each(|_| _ = retry_patiently(&mut world, a, true));
        demand_commits_for(&mut world, b, 3 * SECOND);
    }
}

/// They find out at their commit.
#[test]
fn and_first_tries_that_only_write_there() {
    for (rivals, batches) in [(8, 3), (16, 3), (4, 3)] {
        let (mut world, a, b) = stage();
        lose_home_1(&mut world);
        world.run_for(2 * SECOND);
        keep_running(&mut world, b, rivals, 10 * MILLI, async |attempt, _| count_up(attempt).await);
        world.run_for(200 * MILLI);
        (0..batches).for_each(|_| _ = retry_patiently(&mut world, a, false));
        demand_commits_for(&mut world, b, 3 * SECOND);
    }
}

/// Each program has to find out for itself.
#[test]
fn and_the_first_tries_of_many_programs() {
    holdfast_known::known_issue("retries-at-lost-home-block-line", "has not committed", || {
        for (rivals, programs, gap_ms) in [(8, 32, 10), (16, 32, 10), (8, 64, 10), (16, 64, 30)] {
            let (mut world, _, b) = stage();
            let programs = Vec::from_iter((0..programs).map(|_| world.attach()));
            programs.iter().for_each(|&peer| assert_eq!(read(&mut world, peer, [X, Y]), Ok([0, 0])));
            lose_home_1(&mut world);
            world.run_for(2 * SECOND);
            keep_running(&mut world, b, rivals, 10 * MILLI, async |attempt, _| count_up(attempt).await);
            world.run_for(200 * MILLI);
            for peer in programs {
                world.run_for(gap_ms * MILLI);
                let body = async |attempt: &mut Try<Program>| {
                    count_up(attempt).await?;
                    get(attempt, Y).await
                };
                world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await);
            }
            demand_commits_for(&mut world, b, 3 * SECOND);
        }
    });
}

/// How many pages a try that has read 2,000 lists to their homes, while it spends half a second in so many waits.
fn pages_listed_in_waits(waits: u32) -> usize {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    let listed = Rc::new(Cell::new(0));
    let count = Rc::clone(&listed);
    world.intercept(move |envelope| {
        if let Message::ToHome(_, HomeRequest::Watch { lines, .. }, _) = &envelope.message {
            count.set(count.get() + lines.len());
        }
        false
    });
    world.perform(a, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        for page in 1..=2_000 {
            get(&mut attempt, page * PAGE_BYTES as u64).await.unwrap();
        }
        for _ in 0..waits {
            assert_eq!(attempt.wait_for_change(Duration::from_millis(500) / waits).await, Ok(false));
        }
    });
    listed.get()
}

/// A leader keeps each list for a second, so all of these are there at once.
#[test]
fn many_short_waits_cost_the_homes_about_as_much_as_a_long_one() {
    let (long, short) = (pages_listed_in_waits(1), pages_listed_in_waits(50));
    assert_eq!(long, 2_000);
    assert!(short <= 2 * long, "the watches pile up: {short} pages were listed, against {long}");
}

/// Waits 10 ms at a time, with as long a pause in between. Says whether a change came in so many waits.
async fn wait_briefly(attempt: &mut Try<Program>, waits: u32) -> bool {
    for _ in 0..waits {
        if attempt.wait_for_change(Duration::from_millis(10)).await.unwrap() {
            return true;
        }
        attempt.port().sleep(10 * MILLI).await;
    }
    false
}

#[test]
fn short_waits_on_a_narrow_link_leave_nothing_for_the_next_section_to_wait_behind() {
    for reads_more in [false, true] {
        let (mut world, a, _, mut attempt) = wide_reader_on_a_narrow_link();
        // These are at hand, so reading them does not slow the thread.
        let more: Vec<_> = (30_000..30_050).map(|page| (page * Z, 8)).collect();
        let waits = world.spawn(a, async move |_| {
            attempt.prefetch(&more).await.unwrap();
            for (offset, _) in more {
                assert!(!wait_briefly(&mut attempt, 1).await);
                if reads_more {
                    get(&mut attempt, offset).await.unwrap();
                }
            }
        });
        // Each wait has its list confirmed, which takes this link seconds. It would fail after ten.
        assert!(world.run_until(500 * SECOND, |_| waits.is_done()));
        world.finish(waits);
        demand_commit(&mut world, a, 4 * SECOND, async |attempt| attempt.write(X, &[1]));
    }
}

#[test]
fn short_waits_see_a_change_although_their_list_takes_longer_to_arrive() {
    let (mut world, a, b, mut attempt) = wide_reader_on_a_narrow_link();
    write(&mut world, b, 2 * Z - 8, 1);
    assert!(world.perform(a, async move |_| wait_briefly(&mut attempt, 300).await));
}

#[test]
fn no_short_wait_says_unchanged_after_a_change() {
    let (mut world, a, b, mut attempt) = wide_reader_on_a_narrow_link();
    write(&mut world, b, 20_000 * Z - 8, 1);
    assert!(world.perform(a, async move |_| wait_briefly(&mut attempt, 1).await), "on a narrow link");

    let lose_leader: fn(&mut World) = |world| {
        let leader = world.leader(GroupId::Home(0)).unwrap();
        world.kill(Peer::Node(leader), Death::PowerLoss);
    };
    for fault in [|_: &mut World| (), lose_leader] {
        for (earlier_waits, ms) in [(1, 0), (1, 10), (0, 201)] {
            let (mut world, a, b) = stage();
            world.intercept(|it| matches!(it.message, Message::ToHome(_, HomeRequest::Watch { .. }, _)));
            let mut attempt = world.perform(a, async move |program| {
                let mut attempt = read_x_and_y(&program).await;
                assert!(!wait_briefly(&mut attempt, earlier_waits).await);
                attempt
            });
            write(&mut world, b, X, 1);
            fault(&mut world);
            let wait = async move |_| attempt.wait_for_change(Duration::from_millis(ms)).await;
            assert_eq!(world.perform(a, wait), Ok(true), "{ms} ms, after {earlier_waits} waits");
            world.stop_intercepting();
        }
    }
}

#[test]
fn a_wait_says_unchanged_only_on_the_word_of_the_root_and_all_its_homes() {
    let lose_root: fn(&mut World) =
        |world| [2, 3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    for (fault, word, lost) in [(lose_root, X, GroupId::Root), (lose_home_1, Y, GroupId::Home(1))] {
        for mode in [Mode::Writing, Mode::ReadOnly] {
            let (mut world, a, _) = stage();
            let (mut attempt, _) = open_and_get(&mut world, a, mode, word);
            fault(&mut world);
            // A leader that is left may answer for a moment.
            world.run_for(2 * SECOND);
            let waited = world.perform(a, async move |_| attempt.wait_for_change(Duration::ZERO).await);
            assert_eq!(waited, Err(Failure::Unavailable(lost)));
        }
    }
}

#[test]
fn a_short_wait_outlasts_a_homes_silence_and_then_tells_the_truth() {
    for is_changed in [false, true] {
        let (mut world, a, b) = stage();
        let mut attempt = world.perform(a, async |program| read_x_and_y(&program).await);
        write(&mut world, b, if is_changed { Y } else { Z }, 1);
        world.intercept(move |it| {
            it.from == a && matches!(it.message, Message::ToHome(1, ..) | Message::WhoLeads(_))
        });
        let wait = world.spawn(a, async move |_| attempt.wait_for_change(Duration::from_millis(10)).await);
        world.run_for(5 * SECOND);
        world.stop_intercepting();
        assert_eq!(world.finish(wait), Ok(is_changed));
    }
}

#[test]
fn short_waits_see_a_change_through_faults() {
    let lose_a_watch: fn(&mut World) = |world| _ = world.stop_intercepting();
    let lose_a_home: fn(&mut World) = |world| {
        world.stop_intercepting().iter().for_each(|it| world.deliver(it));
        lose_home_1(world);
    };
    for fault in [lose_a_watch, lose_a_home] {
        let (mut world, a, b) = stage();
        world.intercept(|it| matches!(it.message, Message::ToHome(_, HomeRequest::Watch { .. }, _)));
        let wait = world.spawn(a, async |program| {
            let mut attempt = program.begin(Mode::Writing);
            get(&mut attempt, X).await.unwrap();
            get(&mut attempt, Y).await.unwrap();
            while !attempt.wait_for_change(Duration::from_millis(1)).await.unwrap() {}
        });
        assert!(world.run_until(SECOND, |world| world.intercepted().len() >= 2));
        fault(&mut world);
        world.run_for(5 * SECOND);
        assert!(!wait.is_done());
        write(&mut world, b, X, 1);
        assert!(world.run_until(200 * MILLI, |_| wait.is_done()));
    }
}

/// The wait for a second home lasts through its loss, or was left half answered at its failover.
#[test]
fn a_home_that_has_answered_is_watched_again_whatever_becomes_of_another() {
    for is_lost in [true, false] {
        let (mut world, a, b) = stage();
        let mut attempt = world.perform(a, async |program| {
            let mut attempt = program.begin(Mode::Writing);
            get(&mut attempt, X).await.unwrap();
            get(&mut attempt, Y).await.unwrap();
            assert!(!wait_briefly(&mut attempt, 1).await);
            attempt
        });
        if is_lost {
            lose_home_1(&mut world);
        } else {
            let leader = world.leader(GroupId::Home(1)).unwrap();
            world.kill(Peer::Node(leader), Death::PowerLoss);
            world.run_for(3 * SECOND);
            write(&mut world, b, X, 1);
        }
        let wait = world.spawn(a, async move |_| attempt.wait_for_change(Duration::from_secs(60)).await);
        if is_lost {
            world.run_for(5 * SECOND);
            write(&mut world, b, X, 1);
        }
        assert!(world.run_until(500 * MILLI, |_| wait.is_done()), "the change was not seen: {is_lost}");
        assert_eq!(world.finish(wait), Ok(true));
    }
}

/// No one home's list is long.
#[test]
fn a_try_that_ends_withdraws_its_long_lists() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    let lists = Rc::new(RefCell::new(BTreeMap::new()));
    let last_by_id = Rc::clone(&lists);
    world.intercept(move |envelope| {
        if let Message::ToHome(_, HomeRequest::Watch { request, lines, .. }, _) = &envelope.message {
            last_by_id.borrow_mut().insert(*request, lines.len());
        }
        false
    });
    world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for page in 1..=400 {
            get(&mut attempt, page * Z).await.unwrap();
        }
        assert!(!wait_briefly(&mut attempt, 1).await);
    });
    world.run_for(100 * MILLI);
    assert_eq!(lists.take().into_values().collect::<Vec<_>>(), [0, 0]);
}

async fn read_x_and_y(program: &Program) -> Try<Program> {
    let mut attempt = program.begin(Mode::Writing);
    get(&mut attempt, X).await.unwrap();
    get(&mut attempt, Y).await.unwrap();
    attempt
}

/// A home ends a watch after a second.
#[test]
fn a_long_wait_sees_a_change_at_one_home_while_another_is_lost() {
    for change_after in [1_100 * MILLI, 2_500 * MILLI, 7 * SECOND] {
        let (mut world, a, b) = stage();
        let mut attempt = world.perform(a, async |program| read_x_and_y(&program).await);
        lose_home_1(&mut world);
        let wait = world.spawn(a, async move |_| attempt.wait_for_change(Duration::from_secs(60)).await);
        world.run_for(change_after);
        assert!(!wait.is_done());
        write(&mut world, b, X, 1);
        assert!(world.run_until(100 * MILLI, |_| wait.is_done()), "the wait sleeps on");
        assert_eq!(world.finish(wait), Ok(true));
    }
}

#[test]
fn a_wait_sees_a_change_since_the_last_one_whose_watch_another_home_has_lost() {
    let (mut world, a, b) = stage();
    world.intercept(|it| matches!(it.message, Message::ToHome(1, HomeRequest::Watch { .. }, _)));
    let mut attempt = world.perform(a, async |program| {
        let mut attempt = read_x_and_y(&program).await;
        assert!(!wait_briefly(&mut attempt, 1).await);
        attempt
    });
    assert!(!world.stop_intercepting().is_empty());
    world.run_for(3 * SECOND);
    write(&mut world, b, X, 1);
    let changed = world.perform(a, async move |_| attempt.wait_for_change(Duration::from_millis(100)).await);
    assert_eq!(changed, Ok(true));
}

/// The homes' seconds end at different times, so some watch is always out.
#[test]
fn a_long_wait_asks_each_home_once_a_second_and_repeats_a_lost_watch() {
    let (mut world, a, b) = stage();
    let is_watch = |it: &Envelope| matches!(it.message, Message::ToHome(_, HomeRequest::Watch { .. }, _));
    let is_at_home_1 = move |it: &Envelope| is_watch(it) && is_to_home(it, 1);
    world.intercept(is_at_home_1);
    let wait = world.spawn(a, async |program| {
        read_x_and_y(&program).await.wait_for_change(Duration::from_secs(60)).await
    });
    world.run_for(300 * MILLI);
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    let sent = Rc::new(Cell::new(0));
    let count = Rc::clone(&sent);
    world.intercept(move |it| {
        count.set(count.get() + u32::from(is_watch(it)));
        false
    });
    world.run_for(20 * SECOND);
    assert!((30..=42).contains(&sent.get()), "{} watches were sent", sent.get());
    world.stop_intercepting();
    world.intercept(is_at_home_1);
    assert!(world.run_until(2 * SECOND, |world| !world.intercepted().is_empty()));
    world.stop_intercepting();
    write(&mut world, b, Y, 1);
    assert!(world.run_until(2 * SECOND, |_| wait.is_done()));
    assert_eq!(world.finish(wait), Ok(true));
}

/// Its homes would be watched in two rounds, and the first would take the whole wait.
#[test]
fn a_wait_at_more_homes_than_one_round_can_ask_is_refused() {
    let mut world = World::new(Setup::new(1, 4097, 1), 1);
    await_whole(&mut world);
    let peer = world.attach();
    let [most, too_many] = [4096, 4097].map(|homes| {
        world.perform(peer, async move |program| {
            load::join(&program).await;
            let mut attempt = program.begin(Mode::Writing);
            let words = Vec::from_iter((0..homes).map(|home| (home * RUN_BYTES, 8)));
            attempt.prefetch(&words).await.unwrap();
            for (word, _) in words {
                get(&mut attempt, word).await.unwrap();
            }
            attempt.wait_for_change(Duration::from_millis(10)).await
        })
    });
    // The checks at its end would take minutes with so many homes, and nothing was written.
    std::mem::forget(world);
    assert_eq!(most, Ok(false));
    assert!(matches!(too_many, Err(Failure::Invalid(_))), "{too_many:?}");
}
