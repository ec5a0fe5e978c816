//! Who may link to whom, by their releases and the cluster's level.

use holdfast_wire::Peer;
use holdfast_wire::identity::History;
use holdfast_wire::levels::{InForce, Level, Levels, Mismatch};
use holdfast_wire::message::encode;

use super::{Process, cluster, deliver, numbered, run};
use crate::greeting::Hello;
use crate::{Event, Refusal};

const OLD: Levels = speaking(1, 1);
const NEW: Levels = speaking(1, 2);
const NEWER: Levels = speaking(2, 3);

const fn speaking(oldest: u8, newest: u8) -> Levels {
    Levels { oldest: Level::new(oldest), newest: Level::new(newest) }
}

fn at(written: u8, required: u8) -> InForce {
    InForce { written: Level::new(written), required: Level::new(required) }
}

fn of(mut process: Process, levels: Levels, level: InForce) -> Process {
    process.endpoint.pretend_levels(levels);
    process.endpoint.raise_level(level);
    process
}

fn refusal(listener: &mut Process, dialler: &mut Process) -> Refusal {
    let mut found = None;
    run([listener, dialler], |[_, dialler]| {
        dialler.endpoint.send(Peer::Node(0), &numbered(0, 1));
        found = dialler
            .heard
            .iter()
            .find_map(|it| if let Event::Denied(_, why) = it { Some(*why) } else { None });
        found.is_some()
    });
    assert!(!listener.heard.iter().any(|event| matches!(event, Event::Message(..))));
    found.unwrap()
}

#[test]
fn neighbours_link_at_the_level_that_they_share() {
    for (older, newer, level) in [(OLD, NEW, at(1, 1)), (NEW, NEWER, at(2, 2))] {
        for (listens, dials) in [(older, newer), (newer, older)] {
            let cluster = cluster(1);
            let mut node = of(Process::node(&cluster, 0), listens, level);
            deliver(&mut of(Process::compute(&cluster), dials, at(1, 1)), &mut node);
        }
    }
}

#[test]
fn a_release_that_cannot_read_the_clusters_level_is_told_why() {
    let too_old = Mismatch::TooOld(OLD, Level::new(2));
    for (dials, level, why) in
        [(OLD, at(1, 2), too_old), (NEWER, at(1, 1), Mismatch::TooNew(NEWER, Level::FIRST))]
    {
        let cluster = cluster(1);
        let mut node = of(Process::node(&cluster, 0), NEW, level);
        let mut program = of(Process::compute(&cluster), dials, at(1, 1));
        assert_eq!(refusal(&mut node, &mut program), Refusal::OwnLevel(why));
    }
}

#[test]
fn what_a_founder_assumes_lets_in_older_founders_and_no_older_cluster() {
    let cluster = cluster(2);
    let mut founder = of(Process::node(&cluster, 1), NEWER, NEWER.before_founding());
    let mut older = of(Process::node(&cluster, 0), NEW, at(1, 1));
    deliver(&mut founder, &mut older);
    assert_eq!(older.endpoint.level(), at(2, 2));

    let own = Hello { levels: NEWER, level: NEWER.before_founding(), ..founder.endpoint.hello().clone() };
    let history = History::default().branch(7);
    let mut body = Vec::new();
    encode(&Hello { history, levels: NEW, level: at(1, 1), ..own.clone() }, &mut body);
    assert_eq!(own.read_other(&body).err(), Some(Refusal::OwnLevel(Mismatch::TooNew(NEWER, Level::FIRST))));
}

#[test]
fn a_program_shuns_a_node_from_before_the_upgrade_until_that_has_noted_it() {
    let (cluster, history) = (cluster(1), History::default().branch(7));
    let mut node = of(Process::node(&cluster, 0), NEWER, at(2, 2));
    let mut program = of(Process::compute(&cluster), NEWER, at(3, 3));
    [&mut node, &mut program].into_iter().for_each(|it| it.endpoint.set_history(&history));
    assert_eq!(refusal(&mut node, &mut program), Refusal::WentBack);
    node.endpoint.raise_level(at(2, 3));
    run([&mut node, &mut program], |[node, program]| {
        program.endpoint.send(Peer::Node(0), &numbered(0, 1));
        node.heard.iter().any(|event| matches!(event, Event::Message(..)))
    });
}

#[test]
fn requiring_a_level_closes_the_links_of_older_releases_and_no_others() {
    let cluster = cluster(1);
    let mut node = of(Process::node(&cluster, 0), NEW, at(1, 1));
    let [mut old, mut new] = [OLD, NEW].map(|levels| of(Process::compute(&cluster), levels, at(1, 1)));
    deliver(&mut old, &mut node);
    deliver(&mut new, &mut node);
    node.endpoint.raise_level(at(1, 2));
    assert!(matches!(refusal(&mut node, &mut old), Refusal::OwnLevel(_)));
    node.heard.clear();
    deliver(&mut new, &mut node);
    assert_eq!(new.endpoint.counters().links_made, 1);
}

#[test]
fn a_node_learns_the_level_from_a_nodes_greeting_and_not_from_a_programs() {
    let cluster = cluster(2);
    let mut emptied = of(Process::node(&cluster, 0), NEW, at(1, 1));
    let mut program = of(Process::compute(&cluster), NEW, at(2, 2));
    deliver(&mut program, &mut emptied);
    assert_eq!(emptied.endpoint.level(), at(1, 1));
    deliver(&mut of(Process::node(&cluster, 1), NEW, at(2, 2)), &mut emptied);
    assert_eq!(emptied.endpoint.level(), at(2, 2));
}
