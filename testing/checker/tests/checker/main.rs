//! The checker must pass every correct history and fail each kind of wrong one.

mod by_hand;
mod porcupine;
mod store;

use std::collections::BTreeSet;

use holdfast_checker::{Anomaly, Rules, Shape, check};
use store::{Bug, Load};

fn load(bug: Option<Bug>) -> Load {
    Load {
        shape: Shape::new(24, 2, 6).with_quiet(3),
        clients: 6,
        tries: 1500,
        bug,
        bug_chance: 0.02,
        rewrites_only: false,
    }
}

#[test]
fn correct_histories_pass() {
    for seed in 0..200 {
        let load = load(None);
        let report = check(load.run(seed), &Rules::new(load.shape));
        assert!(report.passed(), "seed {seed}: {report}");
        let counts = report.counts;
        let variety =
            [counts.failed, counts.blind_writes, counts.sums_decoded, counts.in_doubt, counts.answers];
        assert!(variety.iter().all(|&count| count > 0), "seed {seed}: {counts:?}");
    }
}

#[test]
fn every_bug_is_caught_in_every_run_and_named() {
    for (bug, expected) in store::BUGS {
        let mut found = BTreeSet::<Anomaly>::new();
        for seed in 0..10 {
            let load = Load { bug_chance: 0.3, ..load(Some(bug)) };
            let report = check(load.run(seed), &Rules::new(load.shape));
            assert!(!report.passed(), "{bug:?} went unnoticed with seed {seed}");
            found.extend(report.anomalies.keys());
        }
        assert!(found.contains(&expected), "{bug:?} showed as {found:?}");
    }
}

#[test]
#[ignore = "a measurement: run it with --release --nocapture"]
fn millions_of_tries() {
    for tries in [250_000, 1_000_000, 4_000_000] {
        let load = Load { shape: Shape::new(1024, 32, 64), clients: 64, tries, ..load(None) };
        let events = load.run(1);
        let start = std::time::Instant::now();
        let report = check(events, &Rules::new(load.shape));
        println!("{tries} tries checked in {:.2?}", start.elapsed());
        assert!(report.passed(), "{report}");
    }
}
