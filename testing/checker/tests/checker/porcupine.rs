//! Porcupine judges the same short histories by searching all orders. It gets the raw events, so it shares none of
//! the checker's reasoning.

use std::io::Write;
use std::process::{Command, Stdio};

use holdfast_checker::{Event, Rules, Shape, check};
use rand::rngs::SmallRng;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};

use crate::store::{BUGS, Load};

const HISTORIES: u64 = 3000;

/// A third are correct, a third come from a store with a bug, and a third are correct ones with one read changed.
fn history(seed: u64, rewrites_only: bool) -> Vec<Event> {
    let bug = (seed % 3 == 1).then(|| BUGS[(seed / 3) as usize % BUGS.len()].0);
    let load =
        Load { shape: Shape::new(5, 1, 1), clients: 3, tries: 14, bug, bug_chance: 0.3, rewrites_only };
    let mut events = load.run(seed);
    if seed % 3 == 2 {
        change_one_read(&mut events, &mut SmallRng::seed_from_u64(seed));
    }
    events
}

/// The read gets a version that some try did read from that register, so nothing is wrong on its face.
fn change_one_read(events: &mut [Event], rng: &mut SmallRng) {
    let reads = events.iter_mut().filter_map(|event| match event {
        Event::Tried(record) => Some(&mut record.reads),
        _ => None,
    });
    let mut reads: Vec<_> = reads.flatten().collect();
    let (register, version) = *reads[rng.random_range(0..reads.len())];
    reads.retain(|read| read.0 == register && read.1 != version);
    if let Some(read) = reads.choose_mut(rng) {
        read.1 = version;
    }
}

fn porcupine_accepts(histories: &[Vec<Event>]) -> Vec<bool> {
    let mut judge = Command::new("go")
        .args(["run", "."])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/porcupine"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .expect("this test needs Go: apt-get install golang-go");
    judge.stdin.take().unwrap().write_all(&serde_json::to_vec(histories).unwrap()).unwrap();
    serde_json::from_slice(&judge.wait_with_output().unwrap().stdout).expect("the judge failed")
}

/// Returns how many histories Porcupine rejected, and how many of those the checker passed.
fn compare(rewrites_only: bool) -> (usize, usize) {
    let histories: Vec<_> = (0..HISTORIES).map(|seed| history(seed, rewrites_only)).collect();
    let verdicts = porcupine_accepts(&histories);
    assert_eq!(verdicts.len(), histories.len());
    let rules = Rules {
        final_read: None,
        least_writers: 0,
        clock_error: 0,
        faults_recorded: false,
        short_of_memory: false,
    };
    let (mut rejected, mut missed) = (0, 0);
    for (seed, (events, accepted)) in histories.into_iter().zip(verdicts).enumerate() {
        let report = check(events, &rules);
        assert!(report.passed() || !accepted, "seed {seed}: Porcupine found an order, but:\n{report}");
        assert!(accepted || seed % 3 != 0, "seed {seed}: Porcupine rejects the correct store");
        rejected += usize::from(!accepted);
        missed += usize::from(!accepted && report.passed());
    }
    println!(
        "of {HISTORIES} histories Porcupine rejects {rejected}, and the checker all but {missed} of those"
    );
    assert!(rejected as u64 > HISTORIES / 4);
    (rejected, missed)
}

#[test]
fn on_rewrites_the_verdicts_are_the_same() {
    assert_eq!(compare(true).1, 0);
}

#[test]
fn with_blind_writes_and_adds_the_checker_is_sound_and_misses_little() {
    let (rejected, missed) = compare(false);
    assert!(missed * 50 < rejected);
}
