//! Taking entries out of a queue or a map in a space that has no room left.

use holdfast::collections::{Lock, Map, StringMap};

use crate::*;

const ENTRIES: u64 = 600;

pub fn small() -> (Cluster, Space) {
    let cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 32 << 20);
    let space = attach(&cluster);
    (cluster, space)
}

/// Allocates all that is free.
pub fn fill(space: &Space) {
    for len in [1 << 20, 64 << 10, 4 << 10, 256, 16] {
        while space.run(|section| section.alloc(len, Addr::NULL)).is_ok() {}
    }
}

#[test]
fn a_full_space_lets_maps_be_emptied() {
    let (_cluster, space) = small();
    let name_of = |key: u64| format!("{key:060}");
    let (numbers, names) = run(&space, |section| {
        let (numbers, names) = (Map::<u64, u64>::create(section, 0)?, StringMap::<u64>::create(section, 0)?);
        for key in 0..ENTRIES {
            numbers.insert(section, &key, &key)?;
            names.insert(section, &name_of(key), &key)?;
        }
        Ok((numbers, names))
    });
    for key in 0..ENTRIES {
        if key % 30 == 0 {
            fill(&space);
        }
        let removed = run(&space, |it| Ok([numbers.remove(it, &key)?, names.remove(it, &name_of(key))?]));
        assert_eq!(removed, [Some(key); 2]);
    }
}

#[test]
fn a_full_space_lets_a_queue_be_emptied_and_loses_no_job() {
    let (_cluster, space) = small();
    let (queue, lock) = (filled(&space, 1, ENTRIES), run(&space, Lock::create));
    let claims = Vec::from_iter((0..90).map(|_| take(&space, queue)));
    let token = run(&space, |section| lock.acquire(section, NOW, None)).unwrap();
    fill(&space);
    assert_eq!(space.run(|section| lock.release(section, &token)), Ok(()));
    let (mut waiting, mut refused) = (BTreeSet::from_iter(90..ENTRIES), 0);
    // A release is a push, which may need a block. Then the claim lasts.
    for claim in &claims {
        match space.run(|section| queue.release(section, claim)) {
            Ok(()) => assert!(waiting.insert(claim.value)),
            Err(Error::NoSpace(_)) => {
                assert_eq!(space.run(|section| queue.complete(section, claim)), Ok(()));
                refused += 1;
            }
            Err(error) => panic!("{error}"),
        }
    }
    assert!(refused > 0, "the space is not full");
    while let Some(&first) = waiting.first() {
        if waiting.len() % 30 == 0 {
            fill(&space);
        }
        match waiting.len() % 3 {
            0 => assert_eq!(space.run(|section| queue.pop(section)), Ok(Some((first, first)))),
            1 => {
                let claim = take(&space, queue);
                assert_eq!((claim.value, space.run(|it| queue.complete(it, &claim))), (first, Ok(())));
            }
            _ => {
                let last = waiting.pop_last().unwrap();
                assert_eq!(space.run(|section| queue.remove(section, last, &last)), Ok(true));
                continue;
            }
        }
        waiting.remove(&first);
    }
    assert_eq!(run(&space, |section| queue.entries(section)), []);
}
