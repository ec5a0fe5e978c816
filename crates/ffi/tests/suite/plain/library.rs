//! Which calls into libraries work in a section, and how the build reports the others.

use std::fs;
use std::path::PathBuf;

use holdfast_testbed::Cluster;

use super::{FORCE_RESTARTS, build, for_each, is_clang};
use crate::tools::{program, run, shell};

const FLAGS: &str = "-Wall -Werror $(pkg-config --cflags --libs holdfast-plain)";

#[test]
fn library_calls_do_what_they_do_outside_a_section() {
    let options = ["-O0 -fno-builtin", "-O1", "-O2 -std=c++20 -D_FORTIFY_SOURCE=2", "-O3", "-Os", "-Og"];
    // To Clang, -Og is -O1.
    for_each(&options, &options[..5], |cluster, compiler| {
        let source = program("cpp/plain_library.cpp");
        let said =
            shell(cluster, &format!("{compiler} '{}' {FORCE_RESTARTS} {FLAGS} 2>&1", source.display()));
        assert_eq!(said, "", "the build found fault with calls that work");
        run(cluster, &cluster.folder().join("a.out"), &[]);
    });
}

#[test]
fn string_streams_work_whatever_the_compiler_inlines() {
    for_each(&["-O0 -std=c++20", "-O2", "-Os", "-Os -std=c++20"], &[], |cluster, compiler| {
        run(cluster, &build(cluster, compiler, &program("cpp/plain_string_streams.cpp")), &[]);
    });
}

fn build_output(cluster: &Cluster, compiler: &str) -> PathBuf {
    build(
        cluster,
        &format!("{compiler} -Wl,--wrap=hf_finish,--wrap=hf_outcome"),
        &program("cpp/plain_output.cpp"),
    )
}

#[test]
fn what_a_section_in_doubt_printed_appears_once_it_is_known_to_have_committed() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let printed =
            run(cluster, &build_output(cluster, compiler), &["output_in_doubt_waits_for_the_outcome"]);
        assert_eq!(printed, "receipt 11, paid\nreceipt 12, paid\n");
    });
}

#[test]
fn an_initialiser_hears_of_a_full_disk() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary = build_output(cluster, compiler);
        run(cluster, &binary, &["an_initialiser_hears_of_a_full_disk"]);
    });
}

#[test]
fn letters_that_go_straight_into_a_buffer_keep_their_order() {
    for_each(&["-O0", "-O2"], &["-O2"], |cluster, compiler| {
        let binary = build_output(cluster, compiler);
        run(cluster, &binary, &["letters_that_go_straight_into_a_buffer"]);
    });
}

#[test]
fn what_the_reference_lists_works_at_every_level_and_with_a_static_library() {
    let for_gcc = [
        "-O0 -std=c++20",
        "-O0 -static-libstdc++",
        "-O1",
        "-O2 -D_FORTIFY_SOURCE=2 -static-libstdc++",
        "-O2 -flto -w",
        "-O3 -std=c++20",
        "-Os -std=c++20",
        "-Og -std=c++20",
    ];
    let for_clang = ["-O0", "-O1", "-O2 -std=c++20 -static-libstdc++", "-O3 -flto", "-Os"];
    for_each(&for_gcc, &for_clang, |cluster, compiler| {
        run(cluster, &build(cluster, compiler, &program("cpp/plain_listed.cpp")), &[]);
    });
}

#[test]
fn what_the_libraries_do_by_the_way_stops_no_section() {
    for_each(&["-O0", "-O2"], &["-O2"], |cluster, compiler| {
        run(cluster, &build(cluster, compiler, &program("cpp/plain_side_effects.cpp")), &[]);
    });
}

#[test]
fn a_function_with_no_code_has_an_address_of_its_own() {
    for_each(&["-O2", "-Os"], &["-O2"], |cluster, compiler| {
        fs::write(cluster.folder().join("empty.cpp"), "void never() { __builtin_unreachable(); }").unwrap();
        let line = format!(
            "{compiler} -c empty.cpp $(pkg-config --cflags holdfast-plain) && nm --size-sort empty.o"
        );
        assert!(shell(cluster, &line).contains(" T _Z5neverv\n"), "it has no size");
    });
}

#[test]
fn the_build_warns_of_what_would_stop_a_section_and_still_succeeds() {
    let source = program("cpp/plain_reported.cpp");
    let text = fs::read_to_string(&source).unwrap();
    for_each(&["-O0", "-O2 -fPIC", "-O2 -g -flto"], &["-O0", "-O2 -fPIC"], |cluster, compiler| {
        let said = shell(cluster, &format!("{compiler} '{}' {FLAGS} 2>&1 && ./a.out", source.display()));
        let mut warnings = said.lines();
        for (number, line) in (1..).zip(text.lines()) {
            let Some((before, what)) = line.split_once(" cannot undo ") else { continue };
            if before.ends_with("once inlined,") && (is_clang(compiler) || compiler.ends_with("-O0")) {
                continue;
            }
            let warning = warnings.next().unwrap_or_default();
            let place = format!("plain_reported.cpp:{number}: warning: holdfast: ");
            assert!(warning.contains(&place) && warning.contains(what), "line {number}:\n{said}");
        }
        assert_eq!(warnings.next(), None, "{said}");
    });
}

#[test]
fn two_plugins_may_each_have_a_runtime() {
    for_each(&["-O1"], &[], |cluster, compiler| {
        let source = program("cpp/plain_plugins.cpp");
        let source = source.display();
        shell(
            cluster,
            &format!("{compiler} -fPIC -shared '{source}' {FLAGS} -o first.so && cp first.so second.so"),
        );
        shell(cluster, &format!("{compiler} -DHOST '{source}'"));
        assert_eq!(run(cluster, &cluster.folder().join("a.out"), &[]), "1 2 ");
    });
}
