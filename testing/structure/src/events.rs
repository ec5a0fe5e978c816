//! The simulator's tests name the commit path's events, which `events.rs` defines, and not its messages.

use std::path::{Path, PathBuf};

use crate::{modules, repository};

/// The variants of each enum that a change of the commit protocol is likely to change.
const COMMIT_PATH: [(&str, &[&str]); 4] = [
    ("RootRequest", &["AskStamp"]),
    ("RootReply", &["Stamp"]),
    (
        "HomeRequest",
        &[
            "Read",
            "Confirm",
            "Renew",
            "Release",
            "Prepare",
            "Barrier",
            "Decide",
            "Inquire",
            "Testimony",
            "AskOutcome",
            "Acknowledge",
        ],
    ),
    ("HomeReply", &["Data", "Queued", "Confirmed", "Failed", "Passed", "Vote", "Held", "Outcome"]),
];

fn sources_in(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let all = paths.flat_map(|path| if path.is_dir() { sources_in(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

fn names_the_commit_path(file: &Path) -> bool {
    let is_on_it = |pair: &[String]| {
        let is_named = |variants: &[&str]| pair[1] == "*" || variants.contains(&pair[1].as_str());
        COMMIT_PATH.iter().any(|(name, variants)| pair[0] == *name && is_named(variants))
    };
    modules::paths_in(file).iter().any(|path| path.windows(2).any(is_on_it))
}

/// The messages themselves are the subject of the other three: two put nonsense in their fields, and one lists those of a commit.
#[test]
fn the_simulators_tests_leave_the_commit_paths_messages_to_one_file() {
    let folder = repository().join("testing/sim/tests");
    let users = sources_in(&folder).into_iter().filter(|file| names_the_commit_path(file));
    let mut users = Vec::from_iter(users.map(|file| file.strip_prefix(&folder).unwrap().to_owned()));
    users.sort();
    let allowed = ["suite/confused.rs", "suite/events.rs", "suite/forgers.rs", "suite/golden.rs"];
    assert_eq!(users, allowed.map(PathBuf::from), "use an event of suite/events.rs, or add one there");
}
