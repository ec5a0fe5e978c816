//! `holdfast.hpp`.

use std::fs;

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

#[test]
fn a_ptr_is_a_random_access_iterator() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++20 -O2", "clang++ -std=c++17 -O0"] {
        let compiler = format!("{compiler} -Wextra -pedantic");
        run(&cluster, &compile(&cluster, &compiler, &program("cpp/iterators.cpp"), "holdfast"), &[]);
    }
}

#[test]
fn an_arrow_reaches_all_of_its_object_at_one_address() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++17 -O0 -fno-rtti", "g++ -std=c++20 -O2", "clang++ -std=c++17 -O2"] {
        let compiler = format!("{compiler} -Wextra");
        run(&cluster, &compile(&cluster, &compiler, &program("cpp/typed_reach.cpp"), "holdfast"), &[]);
    }
}

fn run_open_bug_of_arrows(case: &str) {
    let cluster = Cluster::start(1, 2);
    let binary =
        compile(&cluster, "g++ -std=c++17 -w -DOPEN_BUGS", &program("cpp/typed_reach.cpp"), "holdfast");
    run(&cluster, &binary, &[case]);
}

#[test]
fn a_read_outside_an_object_is_right_or_refused() {
    known_issue("ptr-reads-outside", "== 5", || {
        run_open_bug_of_arrows("a_read_outside_an_object_is_right_or_refused")
    });
}

#[test]
fn a_read_only_whole_across_pages_lies_around_its_part() {
    let case = "a_read_only_whole_across_pages_lies_around_its_part";
    known_issue("read-only-whole-apart", "== members", || run_open_bug_of_arrows(case));
}

#[test]
fn the_first_of_many_structs_that_end_in_an_array_of_one_is_read_alone() {
    known_issue("first-element-reads-all", "has_committed", || {
        run_open_bug_of_arrows("the_first_element_meets_no_other")
    });
}

fn run_with_few_addresses(case: &str) {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -std=c++17 -O0", &program("cpp/typed_few_addresses.cpp"), "holdfast");
    run(&cluster, &binary, &[case]);
}

#[test]
fn typed_pointers_with_few_addresses() {
    run_with_few_addresses("most_objects_need_no_mirror");
    run_with_few_addresses("a_long_array_of_bases_may_be_scanned");
}

#[test]
fn with_few_addresses_a_whole_across_pages_follows_its_part() {
    run_with_few_addresses("a_whole_across_pages_follows_its_part");
}

#[test]
fn with_few_addresses_a_long_array_follows_its_element() {
    known_issue("ptr-whole-refused", "too few are free", || {
        run_with_few_addresses("a_long_array_follows_its_element");
    });
}

fn run_with_a_hidden_library(case: &str) {
    let cluster = Cluster::start(1, 2);
    // The worst case: the library has a count of mirrors of its own, whatever the header asks for.
    fs::write(cluster.folder().join("symbols"), "{ local: *len_of_all*; };").unwrap();
    let compiler = "g++ -std=c++17 -fPIC -shared -fvisibility=hidden -Wl,--version-script=symbols";
    let library = compile(&cluster, compiler, &program("cpp/typed_library.cpp"), "holdfast");
    let compiler = format!("g++ -std=c++17 -Wl,--no-as-needed '{}'", library.display());
    run(&cluster, &compile(&cluster, &compiler, &program("cpp/typed_mirrors.cpp"), "holdfast"), &[case]);
}

#[test]
fn a_library_gets_a_mirror_for_each_section() {
    run_with_a_hidden_library("a_library_gets_a_mirror_for_each_section");
}

#[test]
fn no_mirror_outlasts_its_section() {
    run_with_a_hidden_library("no_mirror_outlasts_its_section");
}

#[test]
fn mirrors_leave_the_program_most_of_its_data_limit() {
    run_with_a_hidden_library("mirrors_leave_the_program_most_of_its_data_limit");
}

#[test]
fn an_open_section_counts_only_for_what_it_touches() {
    run_with_a_hidden_library("an_open_section_counts_only_for_what_it_touches");
}

#[test]
fn a_very_wide_section_counts_only_for_what_it_touches() {
    known_issue("open-mirror-counts-as-memory", "!counts_the_gaps", || {
        run_with_a_hidden_library("so_does_a_very_wide_one");
    });
}

#[test]
fn many_open_sections_leave_the_program_mappings() {
    run_with_a_hidden_library("many_open_sections_leave_the_program_mappings");
}

#[test]
fn scopes_nest_deeply_at_little_cost() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -std=c++20 -O0", &program("cpp/fibers.cpp"), "holdfast");
    run(&cluster, &binary, &["a_scope_searches_its_stack_once"]);
    known_issue("nested-scopes-crawl", "is_in_proportion", || {
        run(&cluster, &binary, &["nested_scopes_take_memory_in_proportion"]);
    });
}

#[test]
fn each_fiber_follows_pointers_through_its_own_section() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++20 -O0", "clang++ -std=c++20 -O2 -fPIC -fvisibility=hidden"] {
        let binary = compile(&cluster, compiler, &program("cpp/fibers.cpp"), "holdfast");
        run(&cluster, &binary, &["a_fiber_may_change_threads_between_its_sections"]);
        run(&cluster, &binary, &["a_kept_scope_is_its_fibers"]);
        run(&cluster, &binary, &["the_newer_of_two_kept_scopes_wins"]);
        run(&cluster, &binary, &["fibers_keep_their_sections_apart"]);
        run(&cluster, &binary, &["a_fiber_with_no_section_uses_its_threads"]);
        run(&cluster, &binary, &["a_fiber_that_is_being_destroyed_runs_no_further_try"]);
        run(&cluster, &binary, &["a_frame_with_no_unwind_table_hides_no_scope"]);
        run(&cluster, &binary, &["nor_does_it_join_two_fibers"]);
        run(&cluster, &binary, &["a_body_may_copy_a_fibers_stack_back_into_its_callers_frame"]);
        run(&cluster, &binary, &["boosts_fibers_may_lie_within_their_thread"]);
        for case in ["nor_does_it_hide_one_on_a_fiber", "so_may_others_whose_start_is_unknown"] {
            known_issue("tableless-frame-on-fiber", "section.load(account).balance == 10", || {
                run(&cluster, &binary, &[case]);
            });
        }
        known_issue("using-across-await", "is_in_own_section", || {
            run(&cluster, &binary, &["so_do_coroutines"]);
        });
    }
}

#[test]
fn faults_outside_a_mirror_end_as_they_would_have() {
    run_with_a_hidden_library("other_faults_end_as_they_would_have");
    run_with_a_hidden_library("an_earlier_handler_keeps_its_stack");
    run_with_a_hidden_library("a_later_handler_may_pass_faults_on");
}

#[test]
fn an_arrow_leaves_the_handler_of_faults_as_it_was() {
    known_issue("arrow-installs-handler", "is_default", || {
        run_with_a_hidden_library("the_program_finds_no_handler")
    });
}

#[test]
fn the_c_functions_see_a_write_through_a_kept_reference() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -std=c++17 -O0", &program("cpp/typed_beside_c.cpp"), "holdfast");
    run(&cluster, &binary, &[]);
}

#[test]
fn no_body_may_run_a_writing_section_a_load_or_a_call() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, "g++ -std=c++17 -O1", &program("cpp/nesting.cpp"), "holdfast"), &[]);
}

#[test]
fn a_plugin_and_its_host_follow_pointers_through_the_same_section() {
    let cluster = Cluster::start(1, 2);
    let source = program("cpp/typed_plugin.cpp");
    let plugin = compile(&cluster, "g++ -std=c++17 -DPLUGIN -fPIC -shared", &source, "holdfast");
    fs::rename(plugin, cluster.folder().join("plugin.so")).unwrap();
    for runtime in ["", "-static-libstdc++ -static-libgcc"] {
        run(&cluster, &compile(&cluster, &format!("g++ -std=c++17 {runtime}"), &source, "holdfast"), &[]);
    }
}
