//! Read-only sections that are slow, or that wait for a change only briefly.

use std::time::Duration;

use crate::*;

const MIB: u64 = 1 << 20;
const TABLE_MIBS: u64 = 48;

/// The tests count tries. With one node there is no election, and no program that waits for a core is fenced.
fn start_with_little_room_for_versions() -> (Cluster, Space) {
    let mut cluster = Cluster::create(1, 1, |layout| layout.timing.fence_ms = 60_000);
    cluster.set_node_args(&["--memory-budget", "64MiB"]);
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(60));
    rewrite(&space, 1);
    (cluster, space)
}

/// Changes more than the home can keep the old versions of.
fn rewrite(space: &Space, byte: u8) {
    let bytes = vec![byte; MIB as usize];
    (0..TABLE_MIBS).for_each(|nth| run_apart(space, |section| section.write(at(nth * MIB), &bytes)).unwrap());
}

pub fn attach_read_only(cluster: &Cluster) -> Space {
    let mut grant = std::process::Command::new(holdfast_testbed::binary());
    grant.current_dir(cluster.folder()).args([
        "grant",
        "read-only",
        "--cluster",
        "cluster.toml",
        "--out",
        "reader.toml",
    ]);
    assert!(grant.output().unwrap().status.success());
    let space = Space::attach(cluster.folder().join("reader.toml")).unwrap();
    space.set_timeout(Duration::from_secs(60));
    space
}

#[test]
fn a_reader_that_always_outlasts_its_versions_ends_even_with_a_read_only_key() {
    let (cluster, writer) = start_with_little_room_for_versions();
    let body = |section: &mut Section| {
        assert!(section.tries() < 8, "it keeps losing");
        let first = get(section, at(0))?;
        rewrite(&writer, 1 + section.tries() as u8);
        thread::sleep(Duration::from_millis(300));
        Ok::<_, Error>(first == get(section, at(MIB))?)
    };
    assert_eq!(attach_read_only(&cluster).run_read_only(body), Ok(true));
}

#[test]
fn so_does_one_whose_late_read_is_long() {
    let (cluster, writer) = start_with_little_room_for_versions();
    let body = |section: &mut Section| {
        assert!(section.tries() < 6, "it keeps losing");
        get(section, at(TABLE_MIBS * MIB))?;
        rewrite(&writer, 1 + section.tries() as u8);
        thread::sleep(Duration::from_millis(300));
        section.read(at(0), &mut vec![0; (TABLE_MIBS * MIB) as usize])
    };
    assert_eq!(attach_read_only(&cluster).run_read_only(body), Ok(()));
}

#[test]
fn so_does_one_that_reads_elsewhere_each_time() {
    let (cluster, writer) = start_with_little_room_for_versions();
    let reader = attach_read_only(&cluster);
    holdfast_known::known_race("roaming-reader-starves", "it keeps losing", || {
        _ = reader.run_read_only(|section| roam(section, &writer)).unwrap()
    });
}

#[test]
fn with_a_key_that_may_write_that_one_ends_and_still_cannot_write() {
    let (_cluster, space) = start_with_little_room_for_versions();
    let body = |section: &mut Section| roam(section, &space).and_then(|_| put(section, at(0), 1));
    assert_eq!(space.run_read_only(body), Err(Error::Invalid("a read-only section cannot write".into())));
}

#[test]
fn and_it_commits_with_what_it_has_read() {
    let (_cluster, space) = start_with_little_room_for_versions();
    let body = |section: &mut Section| Ok::<_, Error>((roam(section, &space)?, section.tries() as u8));
    let (word, tries) = space.run_read_only(body).unwrap();
    assert_eq!(
        word.to_le_bytes(),
        [tries + u8::from(tries > 3); 8],
        "after three losses it reads the latest"
    );
}

#[test]
fn a_reader_that_has_turned_to_claims_does_not_keep_losing_to_its_own_thread() {
    let (_cluster, space) = start_with_little_room_for_versions();
    let body = |section: &mut Section| {
        assert!(section.tries() < 12, "it keeps losing");
        if section.tries() <= 3 {
            return roam(section, &space).map(drop);
        }
        let word = get(section, at(0))?;
        [0, MIB].into_iter().for_each(|offset| set(&space, at(offset), word + 1));
        get(section, at(MIB)).map(drop)
    };
    assert_eq!(space.run_read_only(body), Ok(()));
}

#[test]
fn a_reader_that_keeps_losing_holds_up_no_writer_if_its_reads_last() {
    let (cluster, writer) = start_with_little_room_for_versions();
    let body = |section: &mut Section| roam(section, &writer).map(|_| can_write_first_read(&writer));
    assert_eq!(attach_with_long_claims(&cluster).run_read_only(body), Ok(true));
}

#[test]
fn nor_does_one_whose_reads_do_not() {
    let (cluster, writer) = start_with_little_room_for_versions();
    let mut has_held_up = false;
    let body = |section: &mut Section| {
        assert!(section.tries() < 8, "it keeps losing");
        get(section, at(TABLE_MIBS * MIB))?;
        has_held_up |= !can_write_first_read(&writer);
        outlast_versions(section, &writer)
    };
    attach_with_long_claims(&cluster).run_read_only(body).unwrap();
    holdfast_known::known_issue("starved-reader-holds-writers", "a writer had to wait", || {
        assert!(!has_held_up, "a writer had to wait")
    });
}

fn attach_with_long_claims(cluster: &Cluster) -> Space {
    let mut options = holdfast::Options::default();
    options.claim_bound.first = Duration::from_secs(600);
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(Duration::from_secs(60));
    space
}

/// In a single try. The reader's own thread would go ahead of its claims.
fn can_write_first_read(writer: &Space) -> bool {
    let write = || {
        let mut section = writer.begin()?;
        section.add(at(TABLE_MIBS * MIB), 1).and_then(|()| section.commit())
    };
    thread::scope(|scope| scope.spawn(write).join().unwrap().is_ok())
}

fn roam(section: &mut Section, writer: &Space) -> Result<i64> {
    assert!(section.tries() < 5, "it keeps losing");
    outlast_versions(section, writer)
}

fn outlast_versions(section: &mut Section, writer: &Space) -> Result<i64> {
    assert!(section.is_read_only());
    get(section, at(TABLE_MIBS * MIB))?;
    rewrite(writer, 1 + section.tries() as u8);
    thread::sleep(Duration::from_millis(300));
    get(section, at(u64::from(section.tries()) * STRIPE))
}

#[test]
fn the_shortest_wait_sees_a_change_that_was_made_before_it() {
    assert_short_wait_sees_change(0);
}

#[test]
fn so_does_a_trys_second_one() {
    assert_short_wait_sees_change(1);
}

#[test]
fn a_wait_that_hears_from_no_home_does_not_say_unchanged() {
    let mut cluster = Cluster::create(1, 1, |layout| layout.timing.fence_ms = 60_000);
    cluster.start_all();
    cluster.wait_healthy();
    let (writer, reader) = (attach(&cluster), attach_read_only(&cluster));
    writer.set_timeout(Duration::from_secs(60));
    let mut section = reader.begin().unwrap();
    while get(&mut section, at(0)).is_err() {
        section.retry().unwrap();
    }
    set(&writer, at(0), 1);
    cluster.kill(0);
    reader.set_timeout(Duration::from_secs(1));
    let waited = section.wait_for_change(Duration::from_millis(500));
    assert!(matches!(waited, Err(Error::Unavailable(_))), "it has changed: {waited:?}");
}

fn assert_short_wait_sees_change(earlier_waits: usize) {
    let (cluster, space) = start();
    let writer = attach(&cluster);
    let reader = attach_read_only(&cluster);
    for (value, space) in (1..).zip([&space, &reader].repeat(10)) {
        let mut section = space.begin().unwrap();
        while get(&mut section, at(0)).is_err() {
            section.retry().unwrap();
        }
        (0..earlier_waits).for_each(|_| _ = section.wait_for_change(Duration::ZERO));
        set(&writer, at(0), value);
        assert_ne!(section.wait_for_change(Duration::ZERO), Ok(false));
    }
}
