//! Looking inside a program.

use holdfast_testbed::Cluster;

use crate::tools::{compile, program, shell};

#[track_caller]
fn assert_says(said: &str, part: &str) {
    assert!(said.contains(part), "no `{part}` in:\n{said}");
}

#[test]
fn the_slow_log_names_sections() {
    let cluster = Cluster::start(1, 1);
    compile(&cluster, "g++", &program("cpp/inside/names.cpp"), "holdfast-plain");
    let said = shell(&cluster, "HOLDFAST_LOG_SLOW_MS=0 ./names cluster.toml 2>&1");
    for name in [&"x".repeat(64), "plain", "c\\n\u{fffd}"] {
        assert_says(&said, &format!("the section \"{name}\" took"));
    }
}
