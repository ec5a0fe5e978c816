//! Roots with layouts, on a real cluster.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use holdfast::layout::Layout;
use holdfast::{Addr, Plain, Ptr, Result, RootType, Section, Space, block_on};
use holdfast_testbed::Cluster;

mod old {
    holdfast::plain! {
        pub struct Job { pub amount: i64 }
        pub struct Shop { pub job: holdfast::Ptr<Job> }
    }
}

holdfast::plain! {
    struct Job { customer: i64, amount: i64 }
    struct Shop { job: Ptr<Job> }
}

fn start() -> (Cluster, Space, Ptr<old::Shop>) {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let make = |section: &mut Section| Ok(old::Shop { job: section.create(&old::Job { amount: 300 })? });
    let shop = space.run(|section| section.root_or_create("shop", make)).unwrap();
    (cluster, space, shop)
}

fn open<T: Plain>(space: &Space) -> Result<Option<Ptr<T>>> {
    space.run_read_only(|section| section.root("shop"))
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, words: &str) {
    let error = result.unwrap_err().to_string();
    assert!(error.contains(words), "{error}");
}

#[test]
fn a_struct_that_has_changed_behind_a_pointer_is_refused() {
    let (_cluster, space, shop) = start();
    assert_refused(open::<Shop>(&space), "Job has a field `customer` in this program, but not in the space");
    assert_refused(space.run(|section| section.record_layout::<Shop>("shop")), "`customer`");
    assert_eq!(open(&space), Ok(Some(shop)));
    let both: Result<_> =
        space.run(|section| Ok((section.root_if::<Shop>("shop")?, section.root_if("shop")?)));
    assert_eq!(both, Ok((None, Some(shop))));
    assert_eq!(
        space.run_read_only(|section| section.root_layout("shop")),
        Ok(Some(Layout::of::<old::Shop>()))
    );
}

#[test]
fn a_root_of_the_last_release_gets_a_layout_only_when_asked_and_can_lose_it() -> Result<()> {
    let (_cluster, space, shop) = start();
    space
        .run(|section| block_on(section.as_async().root_set_tagged("shop", shop.addr(), old::Shop::SHAPE)))?;
    let assert_it_has_no_layout = || {
        assert_refused(open::<old::Shop>(&space), "call record_layout");
        assert_refused(open::<Shop>(&space), "call record_layout");
        assert_refused(space.run(|section| section.root_if::<Shop>("shop")), "has no layout");
        assert_refused(space.run(|section| section.root_or_create("shop", |_| Ok(7_u64))), "has no layout");
        assert_refused(
            space.run(|section| section.record_layout::<old::Job>("shop")),
            "another type than Job",
        );
        assert_eq!(space.run(|section| section.root_layout("shop")), Ok(None));
    };
    assert_it_has_no_layout();

    space.run(|section| section.record_layout::<Shop>("shop"))?;
    assert_refused(open::<old::Shop>(&space), "`customer` in the space");
    space.run(|section| section.forget_layout("shop"))?;
    assert_it_has_no_layout();

    space.run(|section| section.record_layout::<old::Shop>("shop"))?;
    assert_refused(open::<Shop>(&space), "`customer` in this program");
    assert_eq!(open(&space), Ok(Some(shop)));
    assert_refused(space.run(|section| section.record_layout::<Shop>("shoe")), "there is no root \"shoe\"");
    Ok(())
}

#[test]
fn a_root_that_has_no_layout_refuses_another_type() {
    let (_cluster, space, shop) = start();
    space.run(|section| section.root_set("shop", shop.addr())).unwrap();
    assert_refused(open::<Job>(&space), "has no layout");
    // A C program that is told that its root differs may replace it.
    let json = Layout::of::<old::Shop>().to_json();
    let wanted = RootType { tag: 0, layout: json.as_bytes() };
    let differs =
        space.run(|section| block_on(section.as_async().root_match(b"shop", wanted)).map(|it| it.is_err()));
    assert_refused(differs, "has no layout");
    let too_large = space.run(|section| section.record_layout::<[Job; 2]>("shop"));
    assert_refused(too_large, "32 bytes in this program, but its block only 16");
    // Setting it says what lies there.
    space.run(|section| section.set_root("shop", shop)).unwrap();
    assert_eq!(open(&space), Ok(Some(shop)));
    assert_refused(open::<Job>(&space), "another type than Job");
}

#[test]
fn setting_a_root_adds_the_programs_tags_and_takes_none_away() -> Result<()> {
    let (_cluster, space, shop) = start();
    let untagged = Layout::of::<old::Shop>().to_json();
    let [cents, dollars] = [1, 2].map(|tag| untagged.replace(r#""Job","#, &format!(r#""Job","tag":{tag},"#)));
    let [untagged, cents, dollars] =
        [&untagged, &cents, &dollars].map(|json| RootType { tag: 0, layout: json.as_bytes() });
    for to in [cents, untagged] {
        space.run(|section| block_on(section.as_async().root_set_typed(b"shop", shop.addr(), to)))?;
        let open_as =
            |wanted| space.run(|section| block_on(section.as_async().root_get_typed(b"shop", wanted)));
        assert_refused(open_as(dollars), "Job has another holdfast_tag");
        assert_eq!((open_as(cents)?, open(&space)?), (shop.addr(), Some(shop)));
    }
    Ok(())
}

#[test]
fn a_program_that_has_no_tag_leaves_a_roots_tag_as_it_is() -> Result<()> {
    let (_cluster, space, shop) = start();
    let json = Layout::of::<old::Shop>().to_json();
    let untagged = RootType { tag: 0, layout: json.as_bytes() };
    space.run(|section| block_on(section.as_async().root_set_typed(b"shop", shop.addr(), untagged)))?;
    let tagged = space.run(|section| block_on(section.as_async().root_get_tagged("shop")));
    assert_eq!(tagged, Ok((shop.addr(), old::Shop::SHAPE)));
    assert_eq!(open(&space), Ok(Some(shop)));
    Ok(())
}

#[test]
fn a_layout_costs_no_round_trip_and_another_languages_only_once() {
    let (cluster, _, shop) = start();
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let lines_read = |layout: Option<&str>| {
        let mut section = space.begin_read_only().unwrap();
        let count = || space.stats().cache_hits + space.stats().cache_misses;
        let before = count();
        let found = match layout.map(|layout| RootType { tag: 0, layout: layout.as_bytes() }) {
            Some(wanted) => block_on(section.as_async().root_get_typed(b"shop", wanted)),
            None => section.root_get("shop"),
        };
        assert_eq!(found, Ok(shop.addr()));
        drop(section);
        count() - before
    };
    let same = Layout::of::<old::Shop>().to_json();
    let unnamed = same.replace(r#""name":"amount","#, "");
    let bare = lines_read(None);
    assert_eq!(lines_read(Some(&same)), bare);
    assert!(lines_read(Some(&unnamed)) > bare);
    assert_eq!(lines_read(Some(&unnamed)), bare);
}

#[test]
fn a_layout_is_freed_with_its_root_and_is_no_leak_meanwhile() -> Result<()> {
    let cluster = Cluster::start_with(1, 1, |layout| layout.space_bytes = 16 << 20);
    let space = Space::attach(cluster.cluster_file())?;
    let number = space.run(|section| section.create(&7_u64))?.addr();
    let large = |layout: Layout| layout.to_json() + &" ".repeat(1_000_000);
    let layouts = [large(Layout::of::<u64>()), large(Layout::of::<i64>())];
    // If any of the three ways to drop a layout leaked it, the space would fill.
    for round in 0..40 {
        for layout in &layouts {
            let to = RootType { tag: 0, layout: layout.as_bytes() };
            space.run(|section| block_on(section.as_async().root_set_typed(b"number", number, to)))?;
        }
        assert_eq!(space.run_read_only(Section::allocations)?.len(), 1);
        space.run(|section| match round % 2 {
            0 => section.root_set("number", Addr::NULL),
            _ => section.set_root("number", Ptr::<i64>::NULL),
        })?;
    }
    Ok(())
}

#[test]
fn a_layout_that_was_written_over_is_reported_and_can_be_recorded_again() -> Result<()> {
    let cluster = Cluster::start_with(1, 1, |layout| layout.space_bytes = 16 << 20);
    let space = Space::attach(cluster.cluster_file())?;
    let number = space.run(|section| section.root_or_create("shop", |_| Ok(7_u64)))?;
    let mut all = vec![0; 16 << 20];
    space.run_read_only(|section| section.read(Addr(holdfast::SPACE_BASE), &mut all))?;
    let at = Addr(holdfast::SPACE_BASE) + all.windows(8).position(|it| it == b"unsigned").unwrap() as u64;
    space.run(|section| section.write(at, br#"signed"  "#))?;
    assert_refused(open::<i64>(&space), "written over");
    space.run(|section| section.forget_layout("shop").and_then(|()| section.record_layout::<u64>("shop")))?;
    assert_refused(open::<i64>(&space), "is i64 in this program, but u64 in the space");
    assert_eq!(open(&space), Ok(Some(number)));
    Ok(())
}

#[test]
fn the_guides_migration_loses_and_repeats_nothing_however_often_it_is_killed() {
    let cluster = Cluster::start(3, 3);
    cluster.grant_program();
    std::os::unix::fs::symlink(".", cluster.folder().join("holdfast-local")).unwrap();
    let binary =
        holdfast_testbed::build(&["--package", "holdfast", "--example", "migrate"]).join("examples/migrate");
    let command = |word| {
        let mut command = Command::new(&binary);
        command.arg(word).current_dir(cluster.folder()).stdout(Stdio::piped());
        command
    };
    assert!(command("fill").status().unwrap().success());
    // This one stops halfway for certain. The kills that follow land where they happen to.
    assert!(!command("crash").output().unwrap().status.success());
    for release in ["fill", "report"] {
        let words = String::from_utf8(command(release).output().unwrap().stderr).unwrap();
        assert!(words.contains("was set as another type"), "{words}");
    }
    loop {
        let mut migration = command("run").spawn().unwrap();
        let mut lines = BufReader::new(migration.stdout.take().unwrap()).lines();
        let has_ended = lines.nth(2).is_none();
        if has_ended {
            assert!(migration.wait().unwrap().success());
            break;
        }
        migration.kill().unwrap();
        migration.wait().unwrap();
    }
    assert_eq!(command("report").output().unwrap().stdout, b"1000 jobs of customer 1, total 500500\n");
}
