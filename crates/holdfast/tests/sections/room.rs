//! Loads that hold the room which others need.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use crate::*;

const MIB: usize = 1 << 20;

fn start_with_64_mib() -> (Cluster, Space) {
    let cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 64 << 20);
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(60));
    (cluster, space)
}

fn take(section: &mut Section, mibs: usize) -> Result<Addr> {
    (0..mibs).try_fold(Addr::NULL, |_, _| section.alloc(MIB, Addr::NULL))
}

/// Four threads find or load one root. Each does `begin`, waits for the others in its first try, and does `end`.
fn assert_one_wins(
    space: &Space,
    begin: impl Fn(&mut Section) -> Result<Addr> + Sync,
    end: impl Fn(&mut Section) -> Result<Addr> + Sync,
) {
    let all_have_begun = Barrier::new(4);
    let find_or_build = |section: &mut Section| {
        let begun = section.root_get("roads").and_then(|found| match found.is_null() {
            true => begin(section).map(|_| None),
            false => Ok(Some(found)),
        });
        if section.tries() == 1 {
            all_have_begun.wait();
        }
        let Some(found) = begun? else {
            let built = end(section)?;
            return section.root_set("roads", built).map(|()| built);
        };
        Ok(found)
    };
    let found = thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| space.load(find_or_build))).map(|it| it.join().unwrap())
    });
    assert!(found.iter().all(|it| it.is_ok() && *it == found[0]), "{found:?}");
}

#[test]
fn of_rival_loads_that_fill_the_space_one_wins_and_all_get_its_data() {
    let (_cluster, space) = start_with_64_mib();
    assert_one_wins(&space, |section| take(section, 12), |section| take(section, 28));
}

#[test]
fn so_it_is_if_they_fill_the_nodes_memory() {
    let mut cluster = Cluster::create(1, 2, |_| ());
    cluster.set_node_args(&[
        "--memory-limit",
        "256MiB",
        "--memory-budget",
        "64MiB",
        holdfast_testbed::SLOW_DISK,
    ]);
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(60));
    let fill = |section: &mut Section| {
        let block = section.alloc(56 * MIB, Addr::NULL)?;
        section.write(block, &vec![1; 56 * MIB]).map(|()| block)
    };
    assert_one_wins(&space, fill, |section| take(section, 1));
}

#[test]
fn a_load_that_cannot_fit_ends_beside_an_open_one_and_a_busy_heap() {
    let (cluster, space) = start_with_64_mib();
    let mut open = attach(&cluster).begin_load().unwrap();
    while take(&mut open, 1).is_err() {
        open.retry().unwrap();
    }
    let began = Instant::now();
    let replace = |_, _| {
        assert!(began.elapsed() < Duration::from_secs(120), "the load is still waiting");
        let block = space.run(|section| section.alloc(64, Addr::NULL));
        block.into_iter().for_each(|block| space.run(|section| section.free(block)).unwrap());
        thread::sleep(Duration::from_millis(200));
    };
    meanwhile(1, replace, || {
        assert!(matches!(space.load(|section| take(section, 80)), Err(Error::NoSpace(_))))
    });
}

#[test]
fn a_section_gets_the_room_of_a_load_that_has_just_failed() {
    let (_cluster, space) = start_with_64_mib();
    for _ in 0..10 {
        let gives_up = |section: &mut Section| take(section, 40).and(Err::<(), _>(Error::Cancelled));
        assert_eq!(space.load(gives_up), Err(Error::Cancelled));
        let block = space.run(|section| section.alloc(50 * MIB, Addr::NULL)).unwrap();
        space.run(|section| section.free(block)).unwrap();
    }
}

#[test]
fn an_allocation_that_cannot_fit_is_refused_beside_failing_loads_and_a_busy_heap() {
    let (_cluster, space) = start_with_64_mib();
    space.run(|section| take(section, 48)).unwrap();
    let step = |thread, _| match thread {
        0 => {
            let failed =
                space.load(|section| section.alloc(64, Addr::NULL).and(Err::<(), _>(Error::Cancelled)));
            assert_eq!(failed, Err(Error::Cancelled));
            thread::sleep(Duration::from_millis(500));
        }
        _ => {
            let block = space.run(|section| section.alloc(MIB / 8, Addr::NULL)).unwrap();
            space.run(|section| section.free(block)).unwrap();
        }
    };
    meanwhile(2, step, || {
        thread::sleep(Duration::from_secs(1));
        let began = Instant::now();
        let too_much = |section: &mut Section| {
            assert!(began.elapsed() < space.timeout(), "no answer after {} tries", section.tries());
            section.alloc(32 * MIB, Addr::NULL)
        };
        assert!(matches!(space.run(too_much), Err(Error::NoSpace(_))));
    });
}
