//! Exceptions that leave a plain section.

use super::{FORCE_RESTARTS, build, for_each};
use crate::tools::{program, run};

fn run_with(for_gcc: &[&str], for_clang: &[&str], source: &str) {
    for_each(for_gcc, for_clang, |cluster, compiler| {
        run(cluster, &build(cluster, &format!("{compiler} {FORCE_RESTARTS}"), &program(source)), &[]);
    });
}

#[test]
fn an_exception_outlives_the_section_that_it_undoes() {
    let for_gcc = ["-O0", "-O1 -static-libstdc++", "-O2 -no-pie -fno-pie", "-O3 -std=c++20", "-Os", "-Og"];
    run_with(&for_gcc, &["-O0", "-O1", "-O2 -std=c++20", "-O3", "-Os"], "cpp/containers/throws.cpp");
}

#[test]
fn random_sections_with_throws_and_retries_agree_with_a_local_model() {
    run_with(&["-O0", "-O2"], &["-O0", "-O2"], "cpp/containers/throws_model.cpp");
}

#[test]
fn a_lock_throws_with_its_place_and_mpi_may_map_memory_beside_the_space() {
    run_with(&["-O0 -g", "-O2 -g"], &["-O2 -gdwarf-4"], "cpp/containers/surroundings.cpp");
}
