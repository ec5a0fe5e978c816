//! Sections while nodes and compute nodes fail.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use holdfast::collections::Array;

use super::*;

const ACCOUNTS: u64 = 16;
const PAUSED_CHILD: &str = "HOLDFAST_TEST_PAUSED_CHILD";

fn account(nth: u64) -> Addr {
    at(nth % ACCOUNTS * STRIPE)
}

#[test]
fn every_section_happens_once_while_leaders_die_and_pause() {
    transfer_while_leaders_fail(Cluster::start(3, HOMES));
}

/// Each leader is a gateway too, and the first is a relay.
#[test]
fn every_section_happens_once_while_gateways_die_and_pause() {
    transfer_while_leaders_fail(Cluster::start_with(4, HOMES, |layout| {
        layout.cells = 2;
        for (node, machine) in layout.nodes.iter_mut().zip(1..) {
            node.address = node.address.replace("127.0.0.1", &format!("127.0.0.{machine}"));
        }
    }));
}

fn transfer_while_leaders_fail(mut cluster: Cluster) {
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(60));
    let counter = |thread: u64| at(thread * STRIPE + 64);
    let transfer = |thread, nth| {
        let body = |section: &mut Section| {
            assert_eq!(get(section, counter(thread))?, nth as i64);
            bump(section, counter(thread), 1)?;
            bump(section, account(thread + nth), -3)?;
            section.add(account(thread * 3 + nth * 5), 3)
        };
        space.run(body).unwrap();
    };
    let balance = || {
        space
            .run_read_only(|section| (0..ACCOUNTS).map(|nth| get(section, account(nth))).sum::<Result<i64>>())
    };
    let steps = meanwhile(24, transfer, || {
        for home in 0..3 {
            let leader = cluster.leader_of(home);
            if home == 1 {
                cluster.pause(leader)
            } else {
                cluster.kill(leader)
            }
            space
                .run(|section| (0..HOMES).try_for_each(|home| section.add(account(home.into()), 0)))
                .unwrap();
            assert_eq!(balance(), Ok(0));
            if home == 1 {
                cluster.resume(leader)
            } else {
                cluster.start_node(leader)
            }
            cluster.wait_healthy();
        }
    });
    assert_eq!(balance(), Ok(0));
    assert!((0..).zip(steps).all(|(thread, steps)| current(&space, counter(thread)) == steps as i64));
}

#[test]
fn a_lost_home_is_unavailable_and_the_others_go_on() {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let space = attach(&cluster);
    set(&space, account(1), 1);
    let leader = cluster.leader_of(1);
    cluster.kill(leader);
    // Whichever witness a try picks before it has touched anything, some try gets through.
    for value in 0..6 {
        let named_early = |section: &mut Section| {
            section.id();
            put(section, account(0), value)
        };
        space.run(named_early).unwrap();
    }
    space.set_timeout(Duration::from_millis(1500));
    let both =
        |section: &mut Section| put(section, account(0), 99).and_then(|()| put(section, account(1), 99));
    assert!(matches!(space.run(both), Err(Error::Unavailable(_))));
    assert!(matches!(space.run(|section| get(section, account(1))), Err(Error::Unavailable(_))));
    space.set_timeout(Duration::from_secs(60));
    assert_eq!(current(&space, account(0)), 5);
    cluster.start_node(leader);
    assert_eq!(current(&space, account(1)), 1);
}

/// Home 0 keeps its majority.
#[test]
fn an_error_names_the_root_if_that_is_what_is_missing() {
    let mut cluster = Cluster::start(5, 5);
    let space = attach(&cluster);
    let next = space.define_shared("next", (), |section: &mut Section, (): &()| bump(section, account(0), 1));
    let next = next.unwrap();
    space.set_timeout(Duration::from_secs(4));
    next.call(at(0), &()).unwrap();
    (2..5).for_each(|node| cluster.kill(node));
    let write = |section: &mut Section| put(section, account(0), 1);
    let errors = thread::scope(|scope| {
        let call = scope.spawn(|| next.call(at(0), &()).unwrap_err());
        [space.run(write).unwrap_err(), call.join().unwrap()]
    });
    for error in errors {
        assert!(matches!(&error, Error::Unavailable(why) if why.starts_with("the root")), "{error}");
    }
}

/// The program learns of a hung home only by asking it.
#[test]
fn blocks_of_a_few_runs_go_round_a_lost_home() {
    for is_hung in [false, true] {
        let mut cluster = Cluster::start_with(4, 4, |layout| layout.replicas = 1);
        let space = attach(&cluster);
        space.set_timeout(Duration::from_secs(20));
        let fill = |len: u64| {
            let body = |section: &mut Section| {
                let block = section.alloc(len as usize, Addr::NULL)?;
                section.write(block, &vec![1; len as usize]).map(|()| block)
            };
            space.run(body).unwrap()
        };
        let mut blocks = vec![fill(1 << 20)];
        let leader = cluster.leader_of(1);
        if is_hung {
            cluster.pause(leader)
        } else {
            cluster.kill(leader)
        }
        thread::scope(|scope| {
            let threads = [10 * PAGE, STRIPE + PAGE, 2 * STRIPE, 3 * STRIPE]
                .map(|len| scope.spawn(move || [len; 5].map(fill)));
            blocks.extend(threads.into_iter().flat_map(|it| it.join().unwrap()));
        });
        space.run(|section| section.free(blocks[20])).unwrap();
        blocks.pop();
        if is_hung {
            cluster.resume(leader)
        } else {
            cluster.start_node(leader)
        }
        blocks.sort();
        let listed = space.run_read_only(|section| section.allocations()).unwrap();
        assert_eq!(listed.iter().map(|it| it.addr).collect::<Vec<_>>(), blocks);
    }
}

/// The lost home has neither the list of loads nor the word that leads to the blocks.
#[test]
fn a_small_load_goes_round_a_lost_home() {
    for is_hung in [false, true] {
        let mut cluster = Cluster::start_with(4, 4, |layout| layout.replicas = 1);
        let space = attach(&cluster);
        space.set_timeout(Duration::from_secs(60));
        let head = space.run(|section| section.alloc(8, at(0))).unwrap();
        let leader = cluster.leader_of(if space.home_of(head) == Some(1) { 2 } else { 1 });
        if is_hung {
            cluster.pause(leader)
        } else {
            cluster.kill(leader)
        }
        let build = |section: &mut Section| {
            let last = (0..20).try_fold(0, |previous, _| {
                let block = section.alloc(10_000, Addr::NULL)?;
                put(section, block, previous).map(|()| block.0 as i64)
            })?;
            put(section, head, last)
        };
        space.load(build).unwrap();
        let next = |&block: &Addr| Some(Addr(current(&space, block) as u64)).filter(|it| !it.is_null());
        assert_eq!(std::iter::successors(Some(head), next).count(), 21);
    }
}

/// It sweeps, opens a record and reserves an arena.
#[test]
fn a_loads_first_allocation_has_one_timeout() {
    let cluster = Cluster::start_with(1, 2, |layout| layout.timing.fence_ms = 60_000);
    let space = attach(&cluster);
    let [mut load, mut hurried, mut retried] = [(); 3].map(|()| space.begin_load().unwrap());
    space.set_timeout(Duration::from_secs(60));
    retried.alloc(64, Addr::NULL).unwrap();
    cluster.pause(0);
    let fails_after = |seconds, step: &mut dyn FnMut() -> Result<()>| {
        space.set_timeout(Duration::from_secs(seconds));
        let began = Instant::now();
        assert!(matches!(step(), Err(Error::Unavailable(_))));
        assert!(began.elapsed() < space.timeout() + Duration::from_millis(500), "it waited past its timeout");
        assert!(began.elapsed() > space.timeout() - Duration::from_millis(100), "it gave up early");
    };
    fails_after(3, &mut || load.alloc(64, Addr::NULL).map(drop));
    fails_after(1, &mut || hurried.alloc(64, Addr::NULL).map(drop));
    fails_after(3, &mut || retried.retry());
}

#[test]
fn an_arrays_other_elements_are_used_while_its_first_home_is_lost() {
    for is_hung in [false, true] {
        let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
        let space = attach(&cluster);
        space.set_timeout(Duration::from_secs(60));
        let len = 2 * STRIPE as usize;
        let create = |_| space.run(|section| Array::<u8>::create(section, len)).unwrap();
        let array = (0..100).map(create).find(|array| space.home_of(array.addr()) == Some(1)).unwrap();
        let leader = cluster.leader_of(1);
        if is_hung {
            cluster.pause(leader)
        } else {
            cluster.kill(leader)
        }
        assert_eq!(space.run_read_only(|section| array.get(section, len - 1)), Ok(0));
        assert_eq!(space.run(|section| array.set(section, len - 1, &7)), Ok(()));
    }
}

/// An array of this length ends in its seal, at a third home.
const LEN: usize = 2 * STRIPE as usize;

#[test]
fn a_destroyed_array_is_refused_while_its_first_home_fails_over() {
    write_to_a_destroyed_array_during_a_failover(0, LEN - 1);
}

#[test]
fn a_destroyed_array_is_refused_while_its_seals_home_fails_over() {
    write_to_a_destroyed_array_during_a_failover(LEN, LEN / 2);
}

/// The home of the array's byte `end` fails over, and the element `written` lies at another.
/// A restart stands in for an election, which would be over too soon. The home counts as lost only after 15 s.
fn write_to_a_destroyed_array_during_a_failover(end: usize, written: usize) {
    let mut cluster = Cluster::start_with(3, 3, |layout| {
        layout.replicas = 1;
        layout.timing.failover_ms = 3000;
        layout.timing.fence_ms = 60_000;
    });
    let [creator, space] = [attach(&cluster), attach(&cluster)];
    [&creator, &space].iter().for_each(|it| it.set_timeout(Duration::from_secs(60)));
    let arrays = || std::iter::repeat_with(|| creator.run(|it| Array::<u8>::create(it, LEN)).unwrap());
    let ending_at = |home| arrays().find(|it| space.home_of(it.addr() + end as u64) == Some(home)).unwrap();
    let (live, destroyed) = ([0; 8].map(ending_at), ending_at(1));
    creator.run(|section| destroyed.destroy(section)).unwrap();
    let leader = cluster.leader_of(1);
    cluster.kill(leader);
    std::thread::sleep(Duration::from_millis(200));
    // After eight others, the question is left for the commit.
    let write_after = |others: &[Array<u8>]| {
        space.run(|it| others.iter().chain([&destroyed]).try_for_each(|array| array.set(it, written, &7)))
    };
    std::thread::scope(|scope| {
        let writers = [&[][..], &live].map(|others| scope.spawn(move || write_after(others)));
        std::thread::sleep(Duration::from_millis(500));
        cluster.start_node(leader);
        for result in writers.map(|writer| writer.join().unwrap()) {
            assert!(matches!(&result, Err(Error::Invalid(why)) if why.contains("destroyed")), "{result:?}");
        }
    });
}

/// The home of many arrays' byte `end` hangs after a try has set their element `written`, which lies elsewhere.
/// Returns the commit's result, and how often it waited.
fn commit_to_arrays_of_a_hung_home(
    end: usize,
    written: usize,
    timeout: Duration,
) -> (Result<(), Error>, u32) {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let [creator, space] = [attach(&cluster), attach(&cluster)];
    let ending_at = |home, count| {
        let arrays = std::iter::repeat_with(|| creator.run(|it| Array::<u8>::create(it, LEN)).unwrap());
        Vec::from_iter(
            arrays.filter(|array| space.home_of(array.addr() + end as u64) == Some(home)).take(count),
        )
    };
    let [checked_at_once, arrays] = [ending_at(0, 8), ending_at(1, 20)];
    let leader = cluster.leader_of(1);
    let mut section = space.begin().unwrap();
    checked_at_once.iter().for_each(|array| array.set(&mut section, end.min(written), &7).unwrap());
    arrays.iter().for_each(|array| array.set(&mut section, written, &7).unwrap());
    cluster.pause(leader);
    space.set_timeout(timeout);
    let before = section.footprint().round_trips;
    (section.commit(), section.footprint().round_trips - before)
}

#[test]
fn so_are_those_of_many_arrays() {
    assert_eq!(commit_to_arrays_of_a_hung_home(0, LEN - 1, Duration::from_secs(60)).0, Ok(()));
}

/// The timeout is too short to find the home lost.
#[test]
fn a_commit_does_not_wait_out_its_timeout_for_each_array() {
    let (result, waits) = commit_to_arrays_of_a_hung_home(0, LEN - 1, Duration::from_millis(20));
    assert!(waits <= 3, "the commit waited {waits} times for {result:?}");
    let (result, waits) = commit_to_arrays_of_a_hung_home(LEN, LEN / 2, Duration::from_millis(20));
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?} without the seals");
    assert!(waits <= 3, "the commit waited {waits} times for the seals");
}

/// The elements that are written lie at a third home, which would take them.
#[test]
fn a_destroyed_array_takes_no_write_however_long_the_home_of_either_end_is_lost() {
    for end in [0, LEN] {
        let mut cluster = Cluster::start_with(3, 3, |layout| {
            layout.replicas = 1;
            layout.timing.fence_ms = 60_000;
        });
        let [creator, space] = [attach(&cluster), attach(&cluster)];
        let arrays = std::iter::repeat_with(|| creator.run(|it| Array::<u8>::create(it, LEN)).unwrap());
        let is_fit = |array: &Array<u8>| space.home_of(array.addr() + end as u64) == Some(1);
        let arrays = Vec::from_iter(arrays.filter(is_fit).take(30));
        creator.run(|section| arrays[29].destroy(section)).unwrap();
        let leader = cluster.leader_of(1);
        cluster.kill(leader);
        // The home counts as lost after one second. After eight other arrays, the check is left for the commit.
        let write = |arrays: &[Array<u8>]| {
            space.run(|it| arrays.iter().try_for_each(|array| array.set(it, LEN / 2, &7)))
        };
        space.set_timeout(Duration::from_secs(2));
        for arrays in [&arrays[29..], &arrays] {
            let result = write(arrays);
            assert!(matches!(result, Err(Error::Invalid(_) | Error::Unavailable(_))), "{result:?}");
        }
        cluster.start_node(leader);
        space.set_timeout(Duration::from_secs(60));
        assert!(write(&arrays).unwrap_err().to_string().contains("destroyed"));
        assert_eq!(space.run(|section| arrays[0].get(section, LEN / 2)), Ok(0));
    }
}

#[test]
fn a_large_block_is_allocated_while_a_home_is_lost() {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let space = attach(&cluster);
    set(&space, account(1), 1);
    let leader = cluster.leader_of(1);
    cluster.kill(leader);
    space.set_timeout(Duration::from_millis(1500));
    let allocated = space.run(|section| section.alloc(1 << 20, Addr::NULL));
    holdfast_known::known_issue("others-wait-for-a-lost-home", "Unavailable", || _ = allocated.unwrap());
}

/// The try in doubt allocates a block, which locks its district's turnstile. Or it frees one, which locks only the books.
#[test]
fn a_block_that_fits_goes_round_an_allocation_in_doubt() {
    const LEN: usize = 2 * STRIPE as usize;
    for frees in [false, true] {
        let mut cluster = Cluster::start_with(4, 4, |layout| layout.replicas = 1);
        let [doubter, other] = [attach(&cluster), attach(&cluster)];
        let leader = cluster.leader_of(3);
        let mut blocks = Vec::new();
        let first = frees.then(|| doubter.run(|section| section.alloc(LEN, Addr::NULL)).unwrap());
        let mut in_doubt = None;
        // A commit is sent only if its homes were heard a moment ago. If this thread was held up, nothing is in doubt yet.
        for _ in 0..10 {
            doubter.set_timeout(Duration::from_secs(60));
            let mut section = doubter.begin().unwrap();
            let block = match first {
                Some(block) => section.free(block).map(|_| block),
                None => section.alloc(LEN, Addr::NULL),
            };
            section.write(account(3), &[1]).unwrap();
            let id = section.id();
            // Nothing above need ask that home, which may not have spoken since its last pause.
            doubter.run(|other| other.write(account(3) + 64, &[1])).unwrap();
            doubter.set_timeout(Duration::from_secs(3));
            cluster.pause(leader);
            match section.commit() {
                Err(Error::Unknown) => {
                    in_doubt = Some((id, block.unwrap()));
                    break;
                }
                Err(Error::Unavailable(_)) => cluster.resume(leader),
                other => panic!("{other:?}"),
            }
        }
        let (id, block) = in_doubt.expect("no commit was sent");
        cluster.kill(leader);
        other.set_timeout(Duration::from_secs(10));
        blocks.extend([LEN; 5].map(|len| other.run(|section| section.alloc(len, Addr::NULL)).unwrap()));
        other.set_timeout(Duration::from_secs(60));
        cluster.start_node(leader);
        blocks.extend((other.outcome(id).unwrap() != frees).then_some(block));
        blocks.sort();
        let listed = other.run_read_only(|section| section.allocations()).unwrap();
        assert_eq!(listed.iter().map(|it| it.addr).collect::<Vec<_>>(), blocks);
    }
}

/// The steps must share the timeout, since an allocation takes one or two at every home.
#[test]
fn a_call_of_many_steps_has_one_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(1);
    let cluster = Cluster::start(1, 8);
    let space = attach(&cluster);
    let mut sections = [64, 1 << 20].map(|len| (len, space.begin().unwrap()));
    cluster.pause(0);
    space.set_timeout(TIMEOUT);
    for (len, section) in &mut sections {
        // Many short sleeps, so that a machine that stalls delays this as it does the call.
        let twice_the_timeout = thread::spawn(|| (0..100).for_each(|_| thread::sleep(TIMEOUT / 50)));
        let result = section.alloc(*len, Addr::NULL);
        assert!(matches!(result, Err(Error::Unavailable(_) | Error::Conflict(_))), "{result:?}");
        assert!(!twice_the_timeout.is_finished(), "allocating {len} bytes took twice the timeout");
    }
    cluster.resume(0);
}

#[test]
fn another_clusters_file_is_denied() {
    let cluster = Cluster::start(3, 1);
    let stranger = Cluster::create(3, 1, |layout| layout.nodes = cluster.layout().nodes.clone());
    assert!(matches!(Space::attach(stranger.cluster_file()), Err(Error::Denied(_))));
}

/// This test runs itself again as the compute node that is paused.
#[test]
fn a_paused_compute_node_is_fenced_and_rejoins() {
    if let Some(cluster_file) = std::env::var_os(PAUSED_CHILD) {
        return be_paused(&Space::attach(cluster_file).unwrap());
    }
    let (cluster, space) = start();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["a_paused_compute_node_is_fenced_and_rejoins", "--nocapture"])
        .env(PAUSED_CHILD, cluster.cluster_file())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with("holding a claim")));
    let signal = |name| {
        assert!(
            Command::new("sh")
                .args(["-c", &format!("kill -{name} {}", child.id())])
                .status()
                .unwrap()
                .success()
        )
    };
    signal("STOP");
    let paused_at = Instant::now();
    space.run(|section| bump(section, account(0), 10)).unwrap();
    thread::sleep((cluster.layout().timing.fence() * 2).saturating_sub(paused_at.elapsed()));
    signal("CONT");
    writeln!(child.stdin.take().unwrap()).unwrap();
    assert!(child.wait().unwrap().success());
    assert_eq!([0, 1].map(|nth| current(&space, account(nth))), [11, 0]);
}

fn be_paused(space: &Space) {
    let (mut claiming, mut blind) = (space.begin().unwrap(), space.begin().unwrap());
    put(&mut claiming, account(0), 0).and_then(|()| claiming.retry()).unwrap();
    bump(&mut claiming, account(0), 100).unwrap();
    put(&mut blind, account(1), 100).unwrap();
    let id = blind.id();
    println!("holding a claim");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    assert_eq!((blind.commit(), claiming.commit()), (Err(Error::Fenced), Err(Error::Fenced)));
    assert_eq!(space.outcome(id), Ok(false));
    claiming.retry().unwrap();
    assert!(space.stats().fences > 0);
    bump(&mut claiming, account(0), 1).and_then(|()| claiming.commit()).unwrap();
}
