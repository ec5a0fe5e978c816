//! The names of sections, in `conflicts` and `watch`.

use std::thread;

use holdfast::{Addr, Error, Section, Space};
use holdfast_testbed::Cluster;
use holdfast_wire::message::BEAT_INTERVAL;
use serde_json::Value;

use crate::watch::{get, start_watch};
use crate::{assert_contains, attach, count, eventually, succeeds};

const HOSTILE: &str = "<b>\x1b[2J\nplan";
const ESCAPED: &str = r#""<b>\u{1b}[2J\nplan""#;

fn run_named(space: &Space, name: &str, body: impl Fn(&mut Section) -> Result<(), Error>) {
    let named = |section: &mut Section| {
        section.set_name(name);
        body(section)
    };
    space.run(named).unwrap();
}

fn lose_once(section: &mut Section, counter: Addr) -> Result<(), Error> {
    section.read(counter, &mut [0; 8])?;
    if section.tries() == 1 {
        let space = section.space().clone();
        thread::spawn(move || count(&space, 1)).join().unwrap();
    }
    section.write(counter, &[0; 8])
}

#[test]
fn conflicts_and_watch_name_the_sections_that_were_held_up() {
    let cluster = Cluster::start(1, 2);
    let (_watch, address) = start_watch(cluster.folder());
    let space = attach(cluster.folder());
    count(&space, 1);
    let counter = space.run(|section| section.root_get("counter")).unwrap();

    let mut text = String::new();
    // A beat may be lost, and its counts with it.
    eventually("both names show", || {
        run_named(&space, HOSTILE, |section| lose_once(section, counter));
        run_named(&space, "search", |section| {
            thread::sleep(BEAT_INTERVAL);
            section.read(counter, &mut [0; 8])
        });
        text = succeeds(cluster.folder(), "conflicts --cluster cluster.toml");
        let is_slow = |line: &str| line.starts_with("\"search\": ") && line.ends_with(" ms");
        text.contains("loses to") && text.lines().any(is_slow)
    });
    let causes = text.split_once(&format!("\n{ESCAPED}: ")).expect("the name is escaped").1;
    assert_contains(causes.lines().nth(1).unwrap(), " on counter");
    assert!(!text.contains('\x1b'), "{text}");

    eventually("the page has both", || {
        let state: Value = serde_json::from_str(&get(&address, "/state.json")).unwrap();
        let has = |name: &str, field: &str, least: u64| {
            let troubles = state["troubles"].as_array().unwrap();
            troubles.iter().any(|it| it["name"] == name && it[field].as_u64() >= Some(least))
        };
        has(HOSTILE, "retries", 1) && has("search", "slowest_ms", BEAT_INTERVAL.as_millis() as u64)
    });
}
