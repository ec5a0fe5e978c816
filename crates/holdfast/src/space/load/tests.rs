//! A loader that goes on after its record was taken from it, at each of its steps.

#[path = "../../../tests/sections/long_claims.rs"]
mod long_claims;

use std::time::{Duration, Instant};

use holdfast_testbed::Cluster;

use super::*;
use crate::{Addr, Options, SPACE_BASE, block_on};

const LEN: usize = 1 << 20;

type Step = fn(&mut Section, Record, Addr) -> Result<()>;

/// Returns a load that has been taken for dead though its epoch lasts, and the block that now lies where its own did.
fn overtaken_load(space: &Space) -> (Section, Addr) {
    let mut load = space.begin_load().unwrap();
    let block = load.alloc(LEN, Addr::NULL).unwrap();
    load.write(block, &vec![1; LEN]).unwrap();
    load.root_set("late", block).unwrap();
    space.0.sweeper.abandon(load.0.loading().record.unwrap().owner.id);
    block_on(sweeper::sweep(&load.0.others())).unwrap();
    space
        .run(|section| section.alloc_at(block, LEN).and_then(|()| section.write(block, &vec![2; LEN])))
        .unwrap();
    (load, block)
}

#[test]
fn no_step_of_a_swept_load_takes_effect() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let steps: [Step; 4] = [
        |load, _, _| load.alloc(LEN, Addr::NULL).map(drop),
        |load, _, _| load.commit(),
        |load, record, block| {
            block_on(upload::save_chunk(&load.0.others(), &[record], &[(block.0 - SPACE_BASE, &[1])]))
        },
        |load, record, _| {
            block_on(load.0.catch_up())?;
            block_on(record.publish(&mut load.0))
        },
    ];
    for step in steps {
        let (mut load, block) = overtaken_load(&space);
        let record = load.0.loading().record.unwrap();
        assert_eq!(step(&mut load, record, block), Err(Error::Fenced));
        let others = load.0.others();
        drop(load);
        block_on(sweeper::sweep(&others)).unwrap();
        let check_and_free = |section: &mut Section| {
            let mut bytes = vec![0; LEN];
            section.read(block, &mut bytes)?;
            assert!(bytes.iter().all(|&byte| byte == 2));
            assert_eq!(section.roots()?, []);
            section.free(block)
        };
        space.run(check_and_free).unwrap();
    }
}

#[test]
fn only_one_copy_of_a_process_saves_its_chunks() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let mut load = space.begin_load().unwrap();
    load.alloc(LEN, Addr::NULL).unwrap();
    let mut copy = load.0.loading().record.unwrap();
    block_on(copy.take_turn(&load.0.others(), &PrivateHeap::default())).unwrap();
    assert_eq!(load.commit(), Err(Error::Fenced));
}

#[test]
fn a_load_does_not_wait_for_its_own_claims() {
    let cluster = Cluster::start(1, 2);
    let bound = Duration::from_secs(60);
    let space = long_claims::attach(&cluster, bound);
    let began = Instant::now();
    let build = |load: &mut Section| {
        load.alloc(LEN, Addr::NULL)?;
        if load.tries() < 5 {
            return Err(load.fail(Error::Conflict(None)));
        }
        // As a retry does that fetches all which the last try read.
        let record = load.0.loading().record.unwrap();
        block_on(record.validate(&mut load.0))?;
        let mut copy = record;
        block_on(copy.take_turn(&load.0.others(), &PrivateHeap::default()))?;
        Err::<(), _>(load.fail(Error::Unavailable("done".into())))
    };
    assert_eq!(space.load(build), Err(Error::Unavailable("done".into())));
    assert!(began.elapsed() < bound);
}

#[test]
fn a_record_that_opens_after_its_load_was_dropped_is_swept() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let others = space.begin_async().others();
    space.0.sweeper.abandon(7);
    block_on(sweeper::sweep(&others)).unwrap();
    block_on(Record::open(&others, 7, others.begin().attempt.epoch(), Rank::NONE)).unwrap();
    block_on(sweeper::sweep(&others)).unwrap();
    assert_eq!(space.run_read_only(|section| block_on(record::unpublished(section.as_async()))), Ok(vec![]));
}

#[test]
fn a_dead_loads_short_arenas_are_freed_many_to_a_section() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    space.set_timeout(Duration::from_secs(120));
    let mut load = space.begin_load().unwrap();
    let others = load.0.others();
    let mut record = block_on(load.0.record(&others)).unwrap();
    for _ in 0..100 {
        block_on(record.reserve(&others, RUN_BYTES..=RUN_BYTES)).unwrap().unwrap();
    }
    let sweep_once = |section: &mut Section| {
        block_on(record.shrink(section.as_async(), None))?;
        block_on(record::unpublished(section.as_async())).map(|blocks| blocks.len())
    };
    assert_eq!(space.run(sweep_once), Ok(1), "more than the record is left");
}
