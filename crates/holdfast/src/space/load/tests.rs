//! A loader that goes on after its record was taken from it, at each of its steps.

use holdfast_testbed::Cluster;

use super::*;
use crate::{Addr, SPACE_BASE, block_on};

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
            block_on(upload::save_chunk(&load.0.others(), &record, &[(block.0 - SPACE_BASE, &[1])]))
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
    block_on(copy.take_turn(&load.0.others())).unwrap();
    assert_eq!(load.commit(), Err(Error::Fenced));
}
