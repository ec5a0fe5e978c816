//! Making the space larger, by the line that `docs/operations/running.md` gives.

use holdfast::SPACE_BASE;
use holdfast::collections::Map;
use holdfast_testbed::Cluster;

use crate::backup::{build, restore_words, walk};
use crate::load::{audit, under_load};
use crate::*;

const GUIDE: &str = include_str!("../../../../docs/operations/running.md");
const TIB: u64 = 1 << 40;
const SEAM: Addr = Addr(SPACE_BASE + 2 * TIB);

fn grow_to_4_tib(cluster: &Cluster) {
    let line = GUIDE.lines().find_map(|line| line.strip_prefix("holdfast grow ")).unwrap();
    assert_contains(&succeeds(cluster.folder(), &format!("grow {line}")), "the space has 4.0 TiB");
}

fn start(nodes: u32, homes: u32, space_bytes: u64) -> Cluster {
    Cluster::start_with(nodes, homes, |layout| layout.space_bytes = space_bytes)
}

fn word_at(space: &Space, addr: Addr) -> u64 {
    let mut word = [0; 8];
    space.run_read_only(|section| section.read(addr, &mut word)).unwrap();
    u64::from_le_bytes(word)
}

/// Each holds its own address.
fn signed_block(section: &mut holdfast::Section, len: u64) -> Result<Addr, Error> {
    let addr = section.alloc(len as usize, Addr(0))?;
    section.write(addr, &addr.0.to_le_bytes()).map(|()| addr)
}

#[test]
fn a_space_of_2_tib_grows_under_load_and_comes_through_a_restart_and_both_kinds_of_backup() {
    let mut source = start(3, 4, 2 * TIB);
    let space = attach(source.folder());
    build(&space);
    let mut signed = vec![Addr(SPACE_BASE + TIB / 4)];
    space.run(|it| it.alloc_at(signed[0], (3 * TIB / 2) as usize)).unwrap();
    space.run(|it| it.write(signed[0], &signed[0].0.to_le_bytes())).unwrap();
    assert!(matches!(space.run(|it| signed_block(it, TIB)), Err(Error::NoSpace(_))));
    under_load(&space, || grow_to_4_tib(&source));
    assert_eq!(space.len_bytes(), 4 * TIB);
    signed.extend([TIB, 1 << 20, 5000].map(|len| space.run(|it| signed_block(it, len)).unwrap()));
    assert_eq!(signed[1], SEAM);
    // So that the load's blocks go past the seam.
    space.run(|it| it.alloc_at(Addr(SPACE_BASE + (1 << 30)), (TIB / 4 - (1 << 30)) as usize)).unwrap();
    space.run(|it| it.alloc(TIB as usize / 4 - (1 << 30), Addr(0))).unwrap();
    let mut load = space.begin_load().unwrap();
    signed.extend([2 << 30, 48, 100_000].map(|len| signed_block(&mut load, len).unwrap()));
    load.commit().unwrap();
    drop(load);
    let late = attach(source.folder());
    signed.push(late.run(|it| signed_block(it, 16)).unwrap());
    assert!(signed[4] > SEAM && signed[7] > SEAM + TIB);
    let map = late.run(|it| Map::<u64, u64>::create(it, 1000)).unwrap();
    space.run(|it| (0..500).try_for_each(|key| map.insert(it, &key, &key).map(drop))).unwrap();
    let across = space.run(|it| it.write(Addr(SEAM.0 - 8), &[1; 16]));
    assert!(matches!(across, Err(Error::Invalid(why)) if why.contains("across")));
    let (blocks, transfers) = (walk(&space), audit(&space));
    drop((space, late));

    source.kill_all();
    source.start_all();
    source.wait_healthy();
    let status = status_json(source.folder());
    assert_eq!(status["space_bytes"], 4 * TIB);
    assert_eq!(status["unallocated_bytes"], 4 * TIB - blocks.iter().map(|it| it.len).sum::<u64>());
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    succeeds(source.folder(), "backup --cluster cluster.toml --to saved");
    for backup in ["a.backup", "saved"] {
        let restore = restore_words(&source.folder().join(backup));
        for (homes, space_bytes) in [(4, 2 * TIB), (3, TIB), (2, 4 * TIB)] {
            let target = start(1, homes, space_bytes);
            if space_bytes < 4 * TIB {
                fails(target.folder(), &restore, "--space of at least");
                grow_to_4_tib(&target);
            }
            succeeds(target.folder(), &restore);
            let space = attach(target.folder());
            assert_eq!((walk(&space), audit(&space)), (blocks.clone(), transfers));
            assert!(signed.iter().all(|&addr| word_at(&space, addr) == addr.0));
            assert_eq!(space.run(|it| map.get(it, &499)).unwrap(), Some(499));
            space.run(|it| blocks.iter().try_for_each(|block| it.free(block.addr))).unwrap();
            space.run(|it| (0..2).try_for_each(|_| it.alloc(2 * TIB as usize, Addr(0)).map(drop))).unwrap();
        }
    }
}

#[test]
fn a_small_space_grows_in_steps_and_stays_one_piece_but_never_shrinks() {
    let cluster = start(1, 2, 16 << 20);
    let (folder, space) = (cluster.folder(), attach(cluster.folder()));
    for mib in [17, 100, 8192] {
        succeeds(folder, &format!("grow --cluster cluster.toml --space {mib}MiB"));
        let blocks = [64, 5000, mib << 19].map(|len| space.run(|it| signed_block(it, len)).unwrap());
        assert_eq!(space.run_read_only(|it| it.allocations()).unwrap().len(), 3);
        space.run(|it| blocks.iter().try_for_each(|&block| it.free(block))).unwrap();
        space.run(|it| it.alloc(mib as usize * (1 << 20), Addr(0)).and_then(|all| it.free(all))).unwrap();
    }
    succeeds(folder, "grow --cluster cluster.toml --space 8GiB");
    fails(folder, "grow --cluster cluster.toml --space 4GiB", "cannot shrink");
    fails(folder, "grow --cluster cluster.toml --space 9GiB", "8.0 GiB at most");
    eventually("every page has gone", || cluster.status().used_bytes == 0);
}
