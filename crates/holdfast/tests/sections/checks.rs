//! The checking mode.

use holdfast::collections::Array;
use holdfast::{Addr, Error, Options, Result, Section, Space};
use holdfast_testbed::Cluster;

use crate::{HOMES, PAGE, STRIPE, at, current, put};

/// Within a cell, whole pages, several runs, and enough for marks above the runs.
const LENS: [u64; 4] = [48, 2 * PAGE, 5 * STRIPE, 200 << 20];

fn attach(cluster: &Cluster, check_writes: Option<bool>) -> Space {
    let mut options = Options::default();
    options.check_writes = check_writes;
    Space::attach_with(cluster.cluster_file(), options).unwrap()
}

fn start() -> (Cluster, Space) {
    let cluster = Cluster::start(3, HOMES);
    let space = attach(&cluster, Some(true));
    (cluster, space)
}

fn fresh(space: &Space, len: u64) -> Addr {
    space.run(|section| section.alloc(len as usize, Addr::NULL)).unwrap()
}

/// Two blocks of 16 bytes that touch.
fn neighbours(space: &Space) -> [Addr; 2] {
    let both = [at(7 * STRIPE), at(7 * STRIPE + 16)];
    space.run(|section| both.iter().try_for_each(|&addr| section.alloc_at(addr, 16))).unwrap();
    both
}

#[track_caller]
fn assert_refused(space: &Space, body: impl FnMut(&mut Section) -> Result<()>) {
    let result = space.run(body);
    assert!(matches!(&result, Err(Error::Invalid(why)) if why.contains("HOLDFAST_CHECK")), "{result:?}");
}

#[test]
fn a_block_takes_writes_from_its_start_to_its_end_while_it_lives() {
    let (_cluster, space) = start();
    for len in LENS {
        let block = fresh(&space, len);
        space
            .run(|section| {
                [0, len / 2 - 4, len - 8].into_iter().try_for_each(|to| put(section, block + to, 1))
            })
            .unwrap();
        assert_refused(&space, |section| put(section, block + (len - 4), -1));
        assert_refused(&space, |section| section.add(block + len, 1));
        assert_eq!(current(&space, block + (len - 8)), 1);

        assert_refused(&space, |section| section.free(block).and_then(|()| put(section, block, 2)));
        assert_refused(&space, |section| {
            put(section, block + (len - 4), 2).and_then(|()| section.free(block))
        });
        space.run(|section| put(section, block, 2).and_then(|()| section.free(block))).unwrap();
        assert_refused(&space, |section| put(section, block + len / 2, 3));

        assert_refused(&space, |section| {
            let own = section.alloc(len as usize, Addr::NULL)?;
            put(section, own + len, 4)
        });
    }
}

#[test]
fn a_write_just_after_the_free_is_refused_every_time() {
    let (_cluster, space) = start();
    let far = fresh(&space, HOMES as u64 * STRIPE);
    for _ in 0..100 {
        let block = fresh(&space, 16);
        let free_with_all_homes = |section: &mut Section| {
            (0..HOMES as u64).try_for_each(|home| put(section, far + home * STRIPE, 1))?;
            section.free(block)
        };
        space.run(free_with_all_homes).unwrap();
        assert_refused(&space, |section| put(section, block, 1));
    }
}

#[test]
fn the_blocks_of_a_process_that_does_not_check_are_guarded_too() {
    let (cluster, space) = start();
    let other = attach(&cluster, Some(false));
    let [first, second] = neighbours(&other);
    assert_refused(&space, |section| section.write(first, &[1; 17]));
    assert_refused(&space, |section| section.as_async().check_index(first, second));
    space.run(|section| section.as_async().check_index(second, first)).unwrap();
    space.run(|section| [first, second].into_iter().try_for_each(|to| section.write(to, &[1; 16]))).unwrap();

    other.run(|section| section.free(second)).unwrap();
    assert_refused(&attach(&cluster, Some(true)), |section| put(section, second, 1));
    other.run(|section| put(section, second, 1)).unwrap();
    assert_eq!(
        attach(&cluster, None).run(|section| put(section, second, 1)).is_err(),
        cfg!(debug_assertions)
    );
}

#[test]
fn a_write_from_anothers_block_into_an_empty_run_is_refused() {
    let (cluster, space) = start();
    for (start, len) in [(7 * STRIPE, 2 * STRIPE), (12 * STRIPE - 16, 16)] {
        space.run(|section| section.alloc_at(at(start), len as usize)).unwrap();
        for edge in [start, start + len] {
            assert_refused(&attach(&cluster, Some(true)), |section| section.write(at(edge - 8), &[1; 16]));
        }
    }
}

#[test]
fn data_that_is_placed_by_hand_and_memory_that_is_used_again_pass() {
    let (_cluster, space) = start();
    let [first, second] = neighbours(&space);
    let reuse = |section: &mut Section| {
        section.write(at(STRIPE - 100), &[1; 200])?;
        section.free(first)?;
        section.free(second)?;
        section.alloc_at(first, 32)?;
        section.write(first, &[1; 32])
    };
    space.run(reuse).unwrap();
    assert_eq!(current(&space, at(STRIPE)), current(&space, second));
}

#[test]
fn checking_adds_no_conflict() {
    let (_cluster, space) = start();
    let [first, second] = neighbours(&space);
    let churn = |_, _| {
        space.run(|section| section.free(second)).unwrap();
        space.run(|section| section.alloc_at(second, 16)).unwrap();
    };
    // On another line, but with its entries on the same line as theirs.
    let mine = first + 64;
    space.run(|section| section.alloc_at(mine, 16)).unwrap();
    crate::meanwhile(1, churn, || {
        for value in 0..200 {
            let mut section = space.begin().unwrap();
            put(&mut section, mine, value).unwrap();
            let _ = section.commit();
            assert_eq!(section.footprint().pages, 1, "the try has read the heap's books");
        }
    });
}

#[test]
fn a_write_past_an_arrays_elements_is_refused_and_spares_its_seal() {
    let (_cluster, space) = start();
    for len in [1, 8, 10, 512, 100_000] {
        let array = space.run(|section| Array::<i64>::create(section, len)).unwrap();
        let end = array.addr() + 8 * len as u64;
        let last_word = array.addr() + (8 * len as u64).next_multiple_of(64) + 56;
        for beyond in [end, last_word] {
            assert_refused(&space, |section| {
                array.set(section, 0, &1).and_then(|()| put(section, beyond, 2))
            });
        }
        assert_refused(&space, |section| {
            let new = Array::<i64>::create(section, len)?;
            put(section, new.addr() + 8 * len as u64, 2)
        });
        // Its memory may then be anybody's.
        let replace = |section: &mut Section| {
            array.set(section, len - 1, &3)?;
            array.destroy(section)?;
            section.alloc_at(array.addr(), (last_word.0 + 8 - array.addr().0) as usize)?;
            put(section, last_word, 4)
        };
        space.run(replace).unwrap();
    }
}

#[test]
fn a_loads_write_past_its_new_block_is_refused() {
    let (_cluster, space) = start();
    for len in LENS {
        let write_at = |to: u64| {
            space.load(|section| {
                let block = section.alloc(len as usize, Addr::NULL)?;
                put(section, block + to, 1)?;
                section.free(block)
            })
        };
        assert_eq!(write_at(len - 8), Ok(()));
        assert!(matches!(write_at(len), Err(Error::Invalid(why)) if why.contains("HOLDFAST_CHECK")), "{len}");
    }
}
