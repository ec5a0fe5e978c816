//! `holdfast conflicts`, on losses that are staged one by one.

use std::path::Path;
use std::thread;
use std::time::Duration;

use holdfast::collections::{Array, Map, OrderedMap, Queue};
use holdfast::{Error, Ptr, Result, Section, Space};
use holdfast_testbed::Cluster;
use serde_json::{Value, json};

use crate::{assert_contains, attach, command, eventually, succeeds};

holdfast::plain! {
    struct Truck { load: u64, miles: u64, next: Ptr<Truck>, rest: [u64; 5] }
}
holdfast::plain! {
    struct World {
        trucks: Ptr<Truck>,
        weights: Array<u64>,
        jobs: Queue<u64>,
        by_id: Map<u64, u64>,
        by_time: OrderedMap<u64, u64>,
    }
}

const WEIGHTS: usize = 100_000;

fn make_world(section: &mut Section) -> Result<World> {
    let mut trucks = Ptr::NULL;
    for _ in 0..100 {
        trucks = section.create(&Truck { load: 0, miles: 0, next: trucks, rest: [0; 5] })?;
    }
    let world = World {
        trucks,
        weights: Array::create(section, WEIGHTS)?,
        jobs: Queue::create(section)?,
        by_id: Map::create(section, 0)?,
        by_time: OrderedMap::create(section)?,
    };
    let entries = Vec::from_iter((0..5000).map(|key| (key, key)));
    world.by_id.insert_many(section, &entries)?;
    world.by_time.insert_many(section, &entries)?;
    section.root_or_create("world", |_| Ok(world)).map(|_| world)
}

/// Between its read and its commit, another section does the same and commits.
fn lose_once(
    section: &mut Section,
    winner: &str,
    work: &(impl Fn(&mut Section) -> Result<()> + Sync),
) -> Result<()> {
    work(section)?;
    if section.tries() == 1 {
        let space = section.space().clone();
        let win = |section: &mut Section| {
            section.set_name(winner);
            work(section)
        };
        thread::scope(|scope| scope.spawn(|| space.run(win)).join().unwrap())?;
    }
    Ok(())
}

fn stage(space: &Space, loser: &str, winner: &str, work: impl Fn(&mut Section) -> Result<()> + Sync) {
    let lose = |section: &mut Section| {
        section.set_name(loser);
        lose_once(section, winner, &work)
    };
    space.run(lose).unwrap();
}

fn report(folder: &Path, options: &str) -> Value {
    let json = succeeds(folder, &format!("conflicts --json --top 99 {options}"));
    assert!(!json.contains(|it: char| it.is_control() && it != '\n'), "{json:?}");
    serde_json::from_str(&json).unwrap()
}

fn section_of<'a>(report: &'a Value, name: &str) -> Option<&'a Value> {
    report["sections"].as_array().unwrap().iter().find(|it| it["name"] == name)
}

#[test]
fn it_names_the_loser_the_winner_the_object_and_the_field() {
    let cluster = Cluster::start(1, 2);
    succeeds(cluster.folder(), "grant read-only --cluster cluster.toml --out reader.toml");
    let space = attach(cluster.folder());
    let world = space.run(make_world).unwrap();
    let far_truck =
        space.run(|it| (0..70).try_fold(world.trucks, |truck, _| Ok::<_, Error>(it.load(truck)?.next)));
    let miles = Ptr::<u64>::at(far_truck.unwrap().addr() + 8);
    let expected = [
        ("drive", "tow", "world.trucks", "miles"),
        ("plan", "feed", "world.weights", ""),
        ("push", "other push", "world.jobs", ""),
        ("file", "other file", "world.by_id", ""),
        ("log", "other\u{9b}\x1b log", "world.by_time", ""),
    ];
    let mut seen = Value::Null;
    // A report may be lost, and its counts with it.
    eventually("all have their causes", || {
        stage(&space, "drive", "tow", |it| it.load(miles).and_then(|now| it.store(miles, &(now + 1))));
        for index in (0..WEIGHTS).step_by(10_000) {
            let weights = world.weights;
            stage(&space, "plan", "feed", |it| {
                weights.get(it, index).and_then(|now| weights.set(it, index, &(now + 1)))
            });
        }
        stage(&space, "push", "other push", |it| world.jobs.push(it, 1, &1));
        stage(&space, "file", "other file", |it| world.by_id.insert(it, &4000, &rand::random()).map(drop));
        stage(&space, "log", "other\u{9b}\x1b log", |it| {
            world.by_time.insert(it, &4000, &rand::random()).map(drop)
        });
        seen = report(cluster.folder(), "--cluster reader.toml --search 1m");
        let has_winner = |section: &Value| section["causes"][0]["winners"][0].is_object();
        expected.iter().all(|it| section_of(&seen, it.0).is_some_and(has_winner))
    });
    for (loser, winner, object, fields) in expected {
        let cause = &section_of(&seen, loser).unwrap()["causes"][0];
        let found = [&cause["winners"][0]["name"], &cause["object"], &cause["fields"]];
        assert_eq!(json!(found), json!([winner, object, fields]), "{seen:#}");
    }
    assert_eq!(seen["objects"][0]["object"], "world.weights", "its lines are summed: {seen:#}");
    let text = succeeds(cluster.folder(), "conflicts --cluster reader.toml --search 1m");
    assert_contains(&text, "loses to \"tow\" on world.trucks: miles\n");

    eventually("a short period has none of it", || {
        section_of(&report(cluster.folder(), "--cluster reader.toml --last 1s"), "drive").is_none()
    });
    assert!(section_of(&report(cluster.folder(), "--cluster reader.toml --last 1h"), "drive").is_some());
    let refused = command(cluster.folder(), "conflicts --cluster reader.toml --last 25h").output().unwrap();
    assert_contains(&String::from_utf8_lossy(&refused.stderr), "from 1s to 24h");
}

#[test]
fn a_section_with_no_name_goes_by_its_place_and_declined_calls_say_why() {
    let cluster = Cluster::start(1, 2);
    let space = attach(cluster.folder());
    let counter = space.run(|section| section.create(&0_u64)).unwrap();
    let bump = move |it: &mut Section| it.load(counter).and_then(|now| it.store(counter, &(now + 1)));
    let unshared = space.define("unshared", move |section, (): &()| bump(section)).unwrap();
    let with_id =
        space.define_shared("with id", (), move |it, (): &()| bump(it).map(|()| _ = it.id())).unwrap();
    let gives_up = move |it: &mut Section, (): &()| match thread::current().name() {
        Some("caller") => bump(it),
        _ => Err(Error::Conflict(None)),
    };
    let gives_up = space.define_shared("gives up", (), gives_up).unwrap();
    space.set_timeout(Duration::from_secs(60));
    for (procedure, name, reason) in [
        (unshared, "unshared", "not_shared"),
        (with_id, "with id", "unfit"),
        (gives_up, "gives up", "by_procedure"),
    ] {
        eventually(name, || {
            thread::scope(|scope| {
                for _ in 0..16 {
                    let call = || (0..10).for_each(|_| procedure.call(counter, &()).unwrap());
                    thread::Builder::new().name("caller".into()).spawn_scoped(scope, call).unwrap();
                }
            });
            let seen = report(cluster.folder(), "--cluster cluster.toml --last 1h");
            section_of(&seen, name).is_some_and(|section| section["declined"][0]["reason"] == reason)
        });
    }
    eventually("the place shows", || {
        let line = space.run(|section| lose_once(section, "winner", &bump).map(|()| line!())).unwrap();
        let seen = report(cluster.folder(), "--cluster cluster.toml");
        section_of(&seen, &format!("{}:{line}", file!())).is_some()
    });
}
