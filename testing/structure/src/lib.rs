//! Tests that the crates and their modules depend on each other as `crates/README.md` says, that the
//! core has few constant durations, and that the documents keep their form.
#![cfg(test)]
#![deny(missing_docs)]

mod documents;
mod durations;
mod events;
mod graph;
mod modules;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use self::graph::{Graph, find_circle};

/// The core's crates, lowest first, each with those of them that it may use.
const CORE: [(&str, &[&str]); 7] = [
    ("holdfast-wire", &[]),
    ("holdfast-peers", &["holdfast-wire"]),
    ("holdfast-overlay", &["holdfast-wire"]),
    ("holdfast-pages", &["holdfast-wire"]),
    ("holdfast-replication", &["holdfast-wire", "holdfast-peers"]),
    (
        "holdfast-server",
        &["holdfast-wire", "holdfast-peers", "holdfast-overlay", "holdfast-pages", "holdfast-replication"],
    ),
    ("holdfast-client", &["holdfast-wire", "holdfast-peers", "holdfast-overlay"]),
];

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn cargo(args: &[&str]) -> String {
    let output = Command::new(env!("CARGO")).args(args).current_dir(repository()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn packages() -> Vec<Value> {
    let metadata: Value =
        serde_json::from_str(&cargo(&["metadata", "--no-deps", "--format-version=1"])).unwrap();
    metadata["packages"].as_array().unwrap().clone()
}

fn name_of(value: &Value) -> String {
    value["name"].as_str().unwrap().to_owned()
}

/// With the dependencies of tests, which Cargo would allow to close a circle. But any crate's tests may mark a known issue, or check golden bytes.
fn crates() -> Graph {
    let counts = |used: &&Value| {
        !["holdfast-known", "holdfast-golden"].contains(&&*name_of(used)) || used["kind"] != "dev"
    };
    let uses = |package: &Value| {
        package["dependencies"].as_array().unwrap().iter().filter(counts).map(name_of).collect()
    };
    packages().iter().map(|package| (name_of(package), uses(package))).collect()
}

#[test]
fn no_crates_form_a_circle() {
    assert_eq!(find_circle(&crates()), None);
}

#[test]
fn each_crate_of_the_core_uses_only_those_below_it() {
    let crates = crates();
    for (name, allowed) in CORE {
        let ours = crates[name].iter().filter(|it| crates.contains_key(*it) && *it != "holdfast-planted");
        for used in ours {
            assert!(allowed.contains(&used.as_str()), "{name} uses {used}");
        }
    }
}

#[test]
fn no_top_level_modules_form_a_circle() {
    let mut circles = Vec::new();
    for package in packages() {
        for target in package["targets"].as_array().unwrap() {
            let root = Path::new(target["src_path"].as_str().unwrap());
            if root.parent().unwrap().ends_with("src") {
                let graph = modules::graph(root);
                let circle = find_circle(&graph);
                circles.extend(circle.map(|circle| format!("{}: {}", name_of(&package), circle.join(" > "))));
            }
        }
    }
    assert!(circles.is_empty(), "{circles:#?}");
}

#[test]
fn a_program_builds_neither_raft_nor_protobuf() {
    let built_for = |package| {
        let tree =
            cargo(&["tree", "--locked", "--edges=normal,build", "--prefix=none", "--package", package]);
        let unwanted = tree.lines().filter(|line| line.starts_with("raft") || line.starts_with("protobuf"));
        unwanted.map(str::to_owned).collect::<BTreeSet<_>>()
    };
    assert_eq!(built_for("holdfast"), BTreeSet::new());
    assert_eq!(built_for("holdfast-ffi"), BTreeSet::new());
    assert_ne!(built_for("holdfast-node"), BTreeSet::new(), "this test looks for the wrong names");
}

#[test]
fn only_the_adapter_names_the_raft_library() {
    let users: Vec<_> =
        crates().into_iter().filter(|(_, uses)| uses.contains("raft")).map(|(name, _)| name).collect();
    assert_eq!(users, ["holdfast-replication"]);
    let root = repository().join("crates/core/replication/src/lib.rs");
    assert_eq!(modules::with_paths_from(&root, "raft"), ["consensus"]);
}

/// They can be changed only through that field.
#[test]
fn only_the_node_changes_the_hosts_inputs() {
    let users = |root| modules::with_tokens(&repository().join(root), ". inputs");
    assert_eq!(users("crates/core/replication/src/lib.rs"), ["host"]);
    assert_eq!(users("crates/core/server/src/lib.rs"), ["node"]);
}

#[test]
fn replication_does_not_tell_the_root_from_a_home() {
    let root = repository().join("crates/core/replication/src/lib.rs");
    assert_eq!(modules::with_paths_from(&root, "GroupId"), [""; 0]);
}
