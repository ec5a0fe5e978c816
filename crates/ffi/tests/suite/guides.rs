//! The guides' code, taken out of the guides themselves.
//!
//! A `c` or `cpp` block whose first line is a comment naming a file starts that file, and other such blocks
//! add to it. Each `$` line of a `console` block is run, and must print the lines that follow it.

use std::fs;
use std::os::unix::fs::symlink;

use holdfast_testbed::Cluster;

use crate::tools::{in_repository, shell};

fn follow(guide: &str) {
    let cluster = Cluster::start(3, 3);
    // The guides use the cluster that `holdfast up` makes.
    symlink(".", cluster.folder().join("holdfast-local")).unwrap();
    let text = fs::read_to_string(in_repository(guide)).unwrap();
    let (mut file, mut code, mut commands_run) = (None, String::new(), 0);
    for block in text.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("c" | "cpp", lines) => {
                let name = lines.strip_prefix("// ").and_then(|rest| rest.lines().next());
                if let Some(name) = name.filter(|name| !name.contains(' ')) {
                    (file, code) = (Some(cluster.folder().join(name)), String::new());
                }
                code += lines;
                fs::write(file.as_ref().expect("the first block names a file"), &code).unwrap();
            }
            // Cargo builds the Rust guide's program from a copy, which must be the same.
            ("rust", lines) => code += &format!("\n{lines}"),
            ("sh", lines) if lines.starts_with("cargo build") => {
                let example = fs::read_to_string(in_repository("crates/holdfast/examples/shop.rs")).unwrap();
                assert_eq!(code.trim(), example.trim());
                let built = holdfast_testbed::build(&["--package", "holdfast", "--example", "shop"]);
                symlink(built.join("examples/shop"), cluster.folder().join("shop")).unwrap();
            }
            ("console", session) => {
                for step in format!("\n{session}").split("\n$ ").skip(1) {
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
fn the_rust_guide() {
    follow("docs/guide-rust.md");
}

#[test]
fn the_c_guide() {
    follow("docs/guide-c.md");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_cpp_guide() {
    follow("docs/guide-cpp.md");
}
