//! `holdfast.hpp`.

use holdfast_known::known_issue;
use holdfast_testbed::Cluster;

use crate::tools::{compile, program, run};

#[test]
fn typed_pointers_with_gcc_and_clang() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++17 -O0", "g++ -std=c++17 -O2", "clang++ -std=c++20 -O2"] {
        let compiler = format!("{compiler} -Wextra -pedantic");
        run(&cluster, &compile(&cluster, &compiler, &program("cpp/typed.cpp"), "holdfast"), &[]);
    }
}

fn run_with_few_addresses(case: &str) {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -std=c++17 -O0", &program("cpp/typed_few_addresses.cpp"), "holdfast");
    run(&cluster, &binary, &[case]);
}

#[test]
fn typed_pointers_with_few_addresses() {
    run_with_few_addresses("most_objects_need_no_mirror");
}

#[test]
fn with_few_addresses_a_whole_across_pages_follows_its_part() {
    known_issue("ptr-whole-refused", "too few are free", || {
        run_with_few_addresses("a_whole_across_pages_follows_its_part");
    });
}

#[test]
fn the_c_functions_see_a_write_through_a_kept_reference() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -std=c++17 -O0", &program("cpp/typed_beside_c.cpp"), "holdfast");
    run(&cluster, &binary, &[]);
}
