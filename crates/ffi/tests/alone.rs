//! A read that needs most of a core's second within its timeout. As a program of its own it does not have to share the cores
//! with the suite's compilers and clusters, under `cargo test` or `scripts/test`.

#[expect(dead_code, reason = "the suite uses the rest")]
#[path = "suite/tools.rs"]
mod tools;

use holdfast_testbed::Cluster;
use tools::{compile, program, run};

#[test]
fn a_read_lets_go_of_what_it_has_fetched_when_the_process_is_short_of_room() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "gcc -O1 -Wextra", &program("c/memory.c"), "holdfast");
    run(&cluster, &binary, &["room_for_a_part_of_what_is_read"]);
}
