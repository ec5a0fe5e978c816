//! What conflicts with what, and what `run`, ids and waiting promise.

use std::time::Duration;

use holdfast::{SectionId, block_on};
use holdfast_testbed::Status;

use super::*;

#[test]
fn only_lines_that_were_read_conflict() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let mut section = space.begin().unwrap();
    section.prefetch(&[(at(0), PAGE as usize), (at(STRIPE), 8)]).unwrap();
    bump(&mut section, at(0), 1).unwrap();
    put(&mut section, at(128), 1).unwrap();
    section.add(at(192), 1).unwrap();
    for offset in [64, 128, 192, STRIPE, 2 * STRIPE] {
        set(&other, at(offset), 10);
    }
    // This moves the try past the change to what it had only prefetched.
    assert_eq!(get(&mut section, at(2 * STRIPE)), Ok(10));
    assert_eq!(get(&mut section, at(STRIPE)), Ok(10));
    section.commit().unwrap();
    assert_eq!([0, 128, 192].map(|offset| current(&other, at(offset))), [1, 1, 11]);

    let mut section = space.begin().unwrap();
    bump(&mut section, at(64), 1).unwrap();
    set(&other, at(72), 1);
    assert_eq!(section.commit(), Err(Error::Conflict(Some(at(64)))));
}

#[test]
fn a_section_never_loses_to_one_that_has_returned() {
    let (cluster, space) = start();
    let spaces = [space, attach(&cluster)];
    for value in 0..2000 {
        let mut section = spaces[value as usize / 2 % 2].begin().unwrap();
        put(&mut section, at(0), value).and_then(|()| put(&mut section, at(STRIPE), value)).unwrap();
        assert_eq!(section.commit(), Ok(()), "commit {value}");
    }
}

#[test]
fn a_try_fails_rather_than_see_half_of_a_section() {
    let (_cluster, space) = start();
    let (mut writing, mut reading) = (space.begin().unwrap(), space.begin_read_only().unwrap());
    assert_eq!((get(&mut writing, at(0)), get(&mut reading, at(0))), (Ok(0), Ok(0)));
    space.run(|section| put(section, at(0), 1).and_then(|()| put(section, at(STRIPE), 1))).unwrap();
    assert!(is_conflict(get(&mut writing, at(STRIPE))));
    assert!(is_conflict(get(&mut writing, at(0))));
    assert_eq!((get(&mut reading, at(STRIPE)), reading.commit()), (Ok(0), Ok(())));
    writing.retry().unwrap();
    assert_eq!((get(&mut writing, at(0)), get(&mut writing, at(STRIPE))), (Ok(1), Ok(1)));
}

#[test]
fn an_error_comes_back_only_from_a_current_view() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    for (addr, by_wild_address) in [(at(0), false), (at(64), true)] {
        let mut seen = Vec::new();
        let result: Result<()> = space.run(|section| {
            seen.push(get(section, addr)?);
            put(section, at(STRIPE), 9)?;
            if seen.len() == 1 {
                set(&other, addr, 1);
            }
            if by_wild_address { put(section, Addr::NULL, 0) } else { Err(Error::Cancelled) }
        });
        assert_eq!(seen, [0, 1]);
        assert!(if by_wild_address {
            matches!(result, Err(Error::Invalid(_)))
        } else {
            result == Err(Error::Cancelled)
        });
    }
    assert_eq!(current(&space, at(STRIPE)), 0);
}

/// An update that leaves every byte as it was writes nothing, and its program cannot know that.
#[test]
fn a_try_that_changes_nothing_has_the_outcome_that_its_commit_had() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    for (reads, asked_early) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut section = space.begin().unwrap();
        if reads {
            section.update(holdfast::Ptr::<u64>::at(at(STRIPE)), |word| *word = 0).unwrap();
        }
        let id = section.id();
        if asked_early {
            assert_eq!(other.outcome(id), Ok(false));
        }
        assert_eq!(section.commit().is_ok(), !asked_early);
        assert_eq!((space.outcome(id), other.outcome(id)), (Ok(!asked_early), Ok(!asked_early)));
    }
    let mut section = space.begin().unwrap();
    section.update(holdfast::Ptr::<u64>::at(at(STRIPE)), |word| *word = 0).unwrap();
    section.commit().unwrap();
    assert_eq!(other.outcome(section.id()), Ok(true), "with an id that was taken after the commit");
}

#[test]
fn any_compute_node_learns_an_outcome_and_asking_settles_it() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let mut ids = Vec::new();
    for asked_early in [false, true] {
        let mut section = space.begin().unwrap();
        let id = section.id();
        section.add(at(STRIPE), 1).unwrap();
        if asked_early {
            assert_eq!(other.outcome(id), Ok(false));
        }
        assert_eq!((section.commit().is_ok(), section.id()), (!asked_early, id));
        ids.push(id);
    }
    drop(space);
    assert_eq!((other.outcome(ids[0]), other.outcome(ids[1])), (Ok(true), Ok(false)));
    assert_eq!(current(&other, at(STRIPE)), 1);
    ids[0].0[9] ^= 1;
    assert!(
        [ids[0], SectionId::default()].iter().all(|&id| matches!(other.outcome(id), Err(Error::Invalid(_))))
    );
}

/// Only that lane can tell its try from a copy's, and let the witness forget one that was in doubt.
#[test]
fn a_question_about_a_try_goes_through_the_lane_that_made_it() {
    const QUESTIONS: u64 = 300;
    let cluster = Cluster::start(3, HOMES);
    let mut options = holdfast::Options::default();
    options.lanes = 3;
    options.sections_per_lane = 1;
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    // A section begins on the first lane that is free, so these come to be on one lane each, in order.
    let mut sections: Vec<Section> = Vec::new();
    let began = std::time::Instant::now();
    while sections.len() < 3 {
        assert!(began.elapsed() < Duration::from_secs(60), "the lanes did not start");
        let mut section = space.begin().unwrap();
        let epoch = |section: &mut Section| section.id().0[..8].to_vec();
        if sections.iter_mut().all(|other| epoch(other) != epoch(&mut section)) {
            sections.push(section);
        }
        thread::sleep(Duration::from_millis(10));
    }
    let mut tries = Vec::new();
    for (lane, mut section) in sections.into_iter().enumerate() {
        for commits in [false, true] {
            section.retry().unwrap();
            section.add(at(STRIPE), 1).unwrap();
            tries.push((lane, section.id(), commits));
        }
        section.commit().unwrap();
    }
    for (lane, id, has_committed) in tries {
        let sent = || space.traffic()[lane].messages_sent;
        let before = sent();
        (0..QUESTIONS).for_each(|_| assert_eq!(space.outcome(id), Ok(has_committed)));
        // The counters lag by a round.
        assert!(sent() - before > QUESTIONS / 2, "lane {lane} was not asked");
    }
    assert_eq!(current(&space, at(STRIPE)), 3);
}

#[test]
fn a_waiting_section_wakes_when_what_it_read_changes() {
    let (_cluster, space) = start();
    let mut section = space.begin().unwrap();
    get(&mut section, at(0)).unwrap();
    set(&space, at(64), 1);
    assert_eq!(section.wait_for_change(Duration::from_millis(100)), Ok(false));
    drop(section);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(1500));
            set(&space, at(0), 5);
        });
        let taken = space.run(|section| match get(section, at(0))? {
            0 => section.wait_for_change(Duration::from_secs(60)).map(|_| 0),
            value => Ok(value),
        });
        assert_eq!(taken, Ok(5));
    });
}

#[test]
fn one_thread_keeps_many_sections_open() {
    let (mut cluster, space) = start();
    let terms = |status: &Status| status.root.term + status.homes.iter().map(|it| it.group.term).sum::<u64>();
    // Only a change of leader may cost one its try. A busy machine can bring that about, and then all begin anew on other lines.
    let round = (0..3).find(|round| {
        let at_first = terms(&cluster.wait_healthy());
        let mut sections: Vec<_> = (0..1000).map(|_| space.begin().unwrap()).collect();
        for (nth, section) in (round * 1000..).zip(&mut sections) {
            bump(section, at(nth * 64), 1).unwrap();
        }
        let Err(error) = sections.iter_mut().try_for_each(|section| section.commit()) else { return true };
        assert_eq!(error, Error::Conflict(None));
        assert!(terms(&cluster.wait_healthy()) > at_first, "one lost, and no leader has changed");
        false
    });
    let first = 1000 * round.expect("in no round did all commit");
    let words = space.run_read_only(|section| {
        (first..first + 1000).map(|nth| get(section, at(nth * 64))).collect::<Result<Vec<_>>>()
    });
    assert_eq!(words, Ok(vec![1; 1000]));
}

#[test]
fn an_inner_section_does_not_wait_for_its_own_threads_claims() {
    let (_cluster, space) = start();
    let mut outer = space.begin().unwrap();
    bump(&mut outer, at(0), 1).unwrap();
    set(&space, at(0), 10);
    assert!(is_conflict(outer.commit()));
    outer.retry().unwrap();
    bump(&mut outer, at(0), 1).unwrap();
    let mut inner = space.begin().unwrap();
    assert_eq!(bump(&mut inner, at(0), 10).and_then(|()| inner.commit()), Ok(()));
    assert!(is_conflict(outer.commit()));

    let mut later = space.begin().unwrap();
    later.retry().and_then(|()| bump(&mut later, at(0), 1)).unwrap();
    outer.retry().and_then(|()| bump(&mut outer, at(0), 1)).unwrap();
    assert_eq!(outer.commit(), Ok(()));
}

#[test]
fn a_thread_may_turn_back_to_the_section_that_it_retried_first() {
    let (_cluster, space) = start();
    space.set_timeout(Duration::from_secs(4));
    let (mut first, mut second) = (space.begin().unwrap(), space.begin().unwrap());
    for round in 1..=3 {
        for section in [&mut first, &mut second] {
            section.retry().and_then(|()| bump(section, at(0), 1)).unwrap();
            section.retry().unwrap();
        }
        bump(&mut second, at(0), 100).unwrap();
        assert_eq!(bump(&mut first, at(0), 1).and_then(|()| first.commit()), Ok(()));
        assert!(is_conflict(second.commit()));
        assert_eq!(current(&space, at(0)), round);
    }
}

#[test]
fn futures_move_between_threads_and_may_be_dropped() {
    let (_cluster, space) = start();
    set(&space, at(STRIPE), 3);
    let mut section = space.begin_async();
    let mut word = [0; 8];
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let _ = std::pin::pin!(section.read(at(0), &mut word)).poll(&mut context);
    let rest = async move {
        section.read(at(STRIPE), &mut word).await?;
        section.write(at(0), &word)?;
        section.commit().await
    };
    thread::spawn(|| block_on(rest)).join().unwrap().unwrap();
    assert_eq!(current(&space, at(0)), 3);
}

#[test]
fn a_body_cannot_commit_behind_runs_back() {
    let (_cluster, space) = start();
    let endings: [fn(&mut Section) -> Result<()>; 4] = [
        Section::commit,
        Section::retry,
        |section| section.finish(true).map(drop),
        |section| block_on(section.as_async().commit()),
    ];
    let is_refusal =
        |result| matches!(result, Err(Error::Invalid(words)) if words.contains("must only return"));
    for end in endings {
        let result = space
            .run(|section| put(section, at(0), 1).and_then(|()| end(section)).and(Err(Error::Cancelled)));
        assert_eq!(current(&space, at(0)), 0, "`run` returned {result:?}, and yet the write was saved");
        assert!(is_refusal(result));
        // Nor can the body hide the refusal.
        assert!(is_refusal(space.run(|section| put(section, at(0), 1).map(|()| _ = end(section)))));
    }
    assert!(is_refusal(block_on(space.run_async(async |section| {
        section.add(at(0), 1)?;
        section.commit().await
    }))));
    assert_eq!(current(&space, at(0)), 0);
}

/// Under load every home's clock follows the newest stamp, so this order can only go wrong in a quiet cluster.
#[test]
fn a_reader_sees_no_write_without_an_earlier_one_at_another_home() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let (earlier, beside_it, later) = (at(0), at(PAGE), at(STRIPE));
    for round in 1..=20 {
        set(&other, later, 2 * round);
        // The home of `later` hears nothing of these times.
        (0..3).for_each(|_| set(&space, beside_it, round));
        let mut reader = space.begin_read_only().unwrap();
        let begun = get(&mut reader, beside_it);
        set(&space, earlier, round);
        set(&other, later, 2 * round + 1);
        // A busy machine can cost the reader its try.
        if let (Ok(_), Ok(second), Ok(first)) = (begun, get(&mut reader, later), get(&mut reader, earlier)) {
            assert!(first == round || second == 2 * round, "it saw {second} beside {first}");
        }
    }
}
