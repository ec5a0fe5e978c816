//! A program that stays attached while every node goes back to a snapshot. It may see the past, but no mixture.

use std::process::Command;
use std::time::{Duration, Instant};

use super::*;

/// One word on each home.
fn words(section: &mut Section, homes: std::ops::Range<u32>) -> Result<Vec<i64>> {
    homes.map(|home| get(section, at(u64::from(home) * STRIPE))).collect()
}

/// The words are 1 in the snapshot, and 2 while `look` runs. With one node, the terms that follow are the same both times.
fn go_back_after<T>(
    attach_reader: fn(&Cluster) -> Space,
    look: impl FnOnce(&Space) -> T,
) -> (Cluster, Space, T) {
    let mut cluster = Cluster::start(1, HOMES);
    let (writer, space) = (attach(&cluster), attach_reader(&cluster));
    [&writer, &space].iter().for_each(|it| it.set_timeout(Duration::from_secs(60)));
    let fill = |value| {
        let write = |section: &mut Section| {
            (0..HOMES.into()).try_for_each(|home| put(section, at(home * STRIPE), value))
        };
        writer.run(write).unwrap()
    };
    let (dir, snapshot) = (cluster.dir(0), cluster.folder().join("snapshot"));
    fill(1);
    cluster.stop(0);
    assert!(Command::new("cp").arg("-a").args([&dir, &snapshot]).status().unwrap().success());
    cluster.start_all();
    fill(2);
    let seen = look(&space);
    drop(writer);
    cluster.stop(0);
    std::fs::remove_dir_all(&dir).unwrap();
    std::fs::rename(snapshot, dir).unwrap();
    cluster.delete_marker(0);
    cluster.start_all();
    cluster.wait_healthy();
    (cluster, space, seen)
}

#[test]
fn nothing_that_was_cached_outlasts_the_nodes_going_back() {
    let cache_some = |space: &Space| {
        (0..20).for_each(|_| assert_eq!(space.run_read_only(|it| words(it, 0..2)), Ok(vec![2; 2])));
    };
    let (_cluster, space, ()) = go_back_after(attach, cache_some);
    for _ in 0..3 {
        assert_eq!(space.run_read_only(|section| words(section, 0..HOMES)), Ok(vec![1; 4]));
        assert_eq!(space.run(|section| words(section, 0..HOMES)), Ok(vec![1; 4]));
    }
}

/// The root does not start above the times of a read-only key, so its stamps pass through the cached pages' spans again.
#[test]
fn nor_does_what_was_cached_for_stamps_that_recur() {
    let cache_some = |space: &Space| {
        (0..300).for_each(|_| assert_eq!(space.run_read_only(|it| words(it, 0..2)), Ok(vec![2; 2])));
    };
    let (_cluster, space, ()) = go_back_after(readers::attach_read_only, cache_some);
    (0..300).for_each(|_| assert_eq!(space.run_read_only(|it| words(it, 0..HOMES)), Ok(vec![1; 4])));
}

#[test]
fn nor_does_a_snapshot() {
    let read_some = |space: &Space| {
        let snapshot = space.snapshot(Duration::from_secs(300)).unwrap();
        assert_eq!(snapshot.run(|section| words(section, 0..2)), Ok(vec![2; 2]));
        snapshot
    };
    let (_cluster, _space, snapshot) = go_back_after(attach, read_some);
    assert_eq!(snapshot.run(|section| words(section, 0..HOMES)), Err(Error::Expired));
}

#[test]
fn an_open_section_conflicts_and_writes_nothing() {
    let begin_two = |space: &Space| {
        // It must have heard of the restart that followed the copy, which would end these sections too.
        space.run_read_only(|section| words(section, 0..1)).unwrap();
        let mut sections = [space.begin_read_only().unwrap(), space.begin().unwrap()];
        sections.iter_mut().for_each(|section| assert_eq!(words(section, 0..2), Ok(vec![2; 2])));
        sections
    };
    let (_cluster, space, [mut reader, mut writer]) = go_back_after(attach, begin_two);
    put(&mut writer, at(0), 3).unwrap();
    for error in [words(&mut reader, 0..HOMES).unwrap_err(), writer.commit().unwrap_err()] {
        assert!(error.is_retryable(), "{error}");
    }
    assert_eq!(space.run(|section| words(section, 0..HOMES)), Ok(vec![1; 4]));
}

#[test]
fn a_program_goes_on_although_its_epoch_and_the_nodes_later_starts_are_lost() {
    let mut cluster = Cluster::start(3, HOMES);
    let snapshot = |node| format!("snapshot{node}");
    attach(&cluster).run(|section| put(section, at(0), 1)).unwrap();
    cluster.kill_all();
    for node in 0..3 {
        let paths = [cluster.dir(node), cluster.folder().join(snapshot(node))];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    for _ in 0..3 {
        cluster.kill_all();
        cluster.start_all();
        cluster.wait_healthy();
    }
    let spaces = [attach(&cluster), readers::attach_read_only(&cluster)];
    spaces.iter().for_each(|it| it.set_timeout(Duration::from_secs(60)));
    spaces[0].run(|section| put(section, at(0), 2)).unwrap();
    assert_eq!(spaces[1].run_read_only(|section| get(section, at(0))), Ok(2));
    cluster.kill_all();
    for node in 0..3 {
        std::fs::remove_dir_all(cluster.dir(node)).unwrap();
        std::fs::rename(cluster.folder().join(snapshot(node)), cluster.dir(node)).unwrap();
        cluster.delete_marker(node);
    }
    cluster.start_all();
    cluster.wait_healthy();
    spaces.iter().for_each(|it| assert_eq!(it.run_read_only(|section| get(section, at(0))), Ok(1)));
    spaces[0].run(|section| put(section, at(0), 3)).unwrap();
    assert_eq!(spaces[1].run_read_only(|section| get(section, at(0))), Ok(3));
}

#[test]
fn nor_does_a_recent_moment() {
    const LONG: Duration = Duration::from_secs(600);
    let share_a_moment = |space: &Space| {
        (0..300).for_each(|_| _ = space.run_read_only(|it| words(it, 0..1)).unwrap());
        assert_eq!(space.run_recent(LONG, |it| words(it, 0..2)), Ok(vec![2; 2]));
    };
    for attach_reader in [attach, readers::attach_read_only] {
        let (_cluster, space, ()) = go_back_after(attach_reader, share_a_moment);
        // Until the root has answered the program, a section may read what is cached. It gets nothing else with that.
        let first = space.run_recent(LONG, |it| words(it, 0..HOMES));
        assert_eq!(first, Ok(vec![1; 4]));
        let began = Instant::now();
        while space.run_recent(LONG, |it| words(it, 0..1)) != Ok(vec![1]) {
            assert!(began.elapsed() < Duration::from_secs(90), "it keeps the moment that was given up");
            std::thread::sleep(Duration::from_millis(100));
        }
        (0..3).for_each(|_| assert_eq!(space.run_recent(LONG, |it| words(it, 0..HOMES)), Ok(vec![1; 4])));
    }
}
