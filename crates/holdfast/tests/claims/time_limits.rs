//! Each wait ends in its time, whatever else its section has read.

use std::time::Instant;

use holdfast::collections::{Array, Barrier, Lock};

use crate::*;

const LIMIT: Duration = Duration::from_millis(300);

/// Says whether it got what it waited for.
type Wait<'a> = &'a dyn Fn(&mut Section) -> Result<bool>;

#[test]
fn every_wait_gives_up_beside_a_line_that_changes_in_each_try() {
    let (_cluster, space) = start();
    let counter = run(&space, |section| Array::<u64>::create(section, 1));
    let (exact, sharded) = (run(&space, Queue::<u64>::create), filled(&space, 40, 0));
    let lock = run(&space, Lock::create);
    run(&space, |section| lock.acquire(section, NOW, None)).unwrap();
    let barrier = run(&space, |section| Barrier::create(section, 2));
    let [member, _] = [(); 2].map(|()| run(&space, |section| barrier.join(section, NOW)).unwrap());
    let waits: [(&str, Wait); 8] = [
        ("pop_wait", &|section| Ok(exact.pop_wait(section, LIMIT)?.is_some())),
        ("a sharded pop_wait", &|section| Ok(sharded.pop_wait(section, LIMIT)?.is_some())),
        ("pop_many", &|section| Ok(!sharded.pop_many(section, 2, LIMIT)?.is_empty())),
        ("claim", &|section| Ok(exact.claim(section, LIMIT, None)?.is_some())),
        ("acquire", &|section| Ok(lock.acquire(section, LIMIT, None)?.is_some())),
        ("join", &|section| Ok(barrier.join(section, LIMIT)?.is_some())),
        ("wait", &|section| barrier.wait(section, &member, 0, LIMIT)),
        ("two waits", &|section| {
            Ok(exact.pop_wait(section, LIMIT)?.is_some() || lock.acquire(section, LIMIT, None)?.is_some())
        }),
    ];
    for (name, wait) in waits {
        let began = Instant::now();
        let (sender, changes) = std::sync::mpsc::channel();
        let has_got_it = thread::scope(|scope| {
            let bump = |section: &mut Section| {
                let count = counter.get(section, 0)?;
                counter.set(section, 0, &(count + 1))
            };
            let space = &space;
            scope.spawn(move || changes.into_iter().for_each(|()| run(space, bump)));
            run(space, move |section| {
                assert!(began.elapsed() < PATIENCE, "{name} does not end");
                counter.get(section, 0)?;
                sender.send(()).unwrap();
                wait(section)
            })
        });
        assert!(!has_got_it && began.elapsed() >= LIMIT, "{name} has not waited");
    }
}
