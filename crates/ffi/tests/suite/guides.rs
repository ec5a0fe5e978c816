//! The guides' code, taken out of the guides themselves.
//!
//! A `c` or `cpp` block whose first line is a comment naming a file starts that file, and other such blocks
//! add to it. Each `$` line of a `console` block is run, and must print the lines that follow it.

use std::fs;
use std::os::unix::fs::symlink;

use holdfast_testbed::Cluster;

use crate::tools::{in_repository, shell};

/// Cargo builds each Rust program from its copy in the library's examples, which must be the same.
fn follow(guide: &str, examples: &[&str]) {
    let mut examples = examples.iter().copied();
    let cluster = Cluster::start(3, 3);
    // The guides use the cluster that `holdfast up` makes.
    cluster.grant_program();
    symlink(".", cluster.folder().join("holdfast-local")).unwrap();
    let text = fs::read_to_string(in_repository(guide)).unwrap();
    let (mut file, mut code, mut commands_run) = (None, String::new(), 0);
    for block in text.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("c" | "cpp", lines) => {
                let name = lines.strip_prefix("// ").and_then(|rest| rest.lines().next());
                if let Some(name) = name.filter(|name| !name.contains(' ')) {
                    file = Some(cluster.folder().join(name));
                    code = String::new();
                }
                code += lines;
                fs::write(file.as_ref().expect("the first block names a file"), &code).unwrap();
            }
            ("rust", lines) => code += &format!("\n{lines}"),
            ("sh", lines) if lines.starts_with("cargo build") => {
                let name = examples.next().expect("the guide's Rust programs are listed");
                let copy = in_repository(&format!("crates/holdfast/examples/{name}.rs"));
                assert_eq!(std::mem::take(&mut code).trim(), fs::read_to_string(copy).unwrap().trim());
                let built = holdfast_testbed::build(&["--package", "holdfast", "--example", name]);
                symlink(built.join("examples").join(name), cluster.folder().join(name)).unwrap();
            }
            ("console", transcript) => {
                for step in format!("\n{transcript}").split("\n$ ").skip(1) {
                    let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
                    assert_eq!(shell(&cluster, command).trim(), expected.trim(), "{command}");
                    commands_run += 1;
                }
            }
            _ => {}
        }
    }
    assert!(commands_run > 0);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_readme() {
    follow("README.md", &[]);
}

#[test]
fn the_rust_guide() {
    follow("docs/guides/rust.md", &["shop", "tickets"]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guides_to_containers_and_collections() {
    follow("docs/guides/containers.md", &[]);
    follow("docs/guides/collections.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guides_to_loads_and_snapshots() {
    follow("docs/guides/loads.md", &[]);
    follow("docs/guides/snapshots.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guide_to_claims() {
    follow("docs/guides/claims.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guide_to_new_fields() {
    follow("docs/guides/new-fields.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guide_to_locks_and_barriers() {
    follow("docs/guides/locks.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guide_to_the_ordered_map() {
    follow("docs/guides/ordered-map.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_guide_to_conflicts() {
    follow("docs/guides/conflicts.md", &[]);
}

#[test]
fn the_guide_to_a_queues_calls() {
    follow("docs/guides/queue-calls.md", &["jobs"]);
}

#[test]
fn the_guide_to_changing_types() {
    follow("examples/migrate/README.md", &["migrate"]);
}

#[test]
fn the_c_guide() {
    follow("docs/guides/c.md", &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_cpp_guide() {
    follow("docs/guides/cpp.md", &[]);
}
