//! The standard containers in the space.

use std::path::PathBuf;
use std::thread;

use holdfast_known::known_issue;
use holdfast_testbed::Cluster;

use crate::tools::{Running, compile, program, run};

fn build(cluster: &Cluster, compiler: &str, name: &str) -> PathBuf {
    let compiler =
        format!("{compiler} -Wl,--wrap=hf_read,--wrap=hf_write,--wrap=hf_borrow_page,--wrap=hf_finish");
    compile(cluster, &compiler, &program(&format!("cpp/containers/{name}.cpp")), "holdfast-plain")
}

fn run_in_each_build(name: &str) {
    let compilers = [
        "g++ -O0 -std=c++17",
        "g++ -O2 -std=c++20",
        "g++ -O3 -march=native -D_GLIBCXX_ASSERTIONS",
        "clang++ -O2 -std=c++17",
    ];
    thread::scope(|scope| {
        for compiler in compilers {
            scope.spawn(move || {
                let cluster = Cluster::start(1, 2);
                run(&cluster, &build(&cluster, compiler, name), &[]);
            });
        }
    });
}

#[test]
fn containers_keep_their_elements_where_they_lie() {
    run_in_each_build("standard");
}

#[test]
fn algorithms_and_assignments_do_what_they_do_on_standard_containers() {
    run_in_each_build("algorithms");
}

#[test]
fn bit_fields_opaque_classes_and_values_that_only_move_are_taken() {
    run_in_each_build("odd_types");
}

#[test]
fn a_map_refuses_a_comparison_or_hash_whose_code_has_changed() {
    run_in_each_build("edited_order");
}

#[test]
fn inner_sections_and_exceptions_keep_each_block_with_one_owner() {
    run_in_each_build("nesting");
}

#[test]
fn a_snapshot_read_is_no_part_of_the_section_around_it() {
    run_in_each_build("snapshot_reads");
}

#[test]
fn snapshot_reads_agree_with_a_model_while_programs_and_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, "g++ -O2 -std=c++20", "snapshot_kills");
    let mut program = Running::start(&cluster, &binary, "killed_programs_agree_with_a_model");
    for node in 0..3 {
        program.on("kill a node", |_| cluster.kill(node));
        program.on("start it again", |_| {
            cluster.start_node(node);
            cluster.wait_healthy();
        });
    }
    program.finish();
}

fn run_limit(case: &str) {
    let cluster = Cluster::start(1, 2);
    let binary = build(&cluster, "g++ -O0", "limits");
    run(&cluster, &binary, &[case]);
}

#[test]
fn a_fiber_may_be_destroyed_in_a_pure_function() {
    run_limit("a_destroyed_fibers_section_runs_no_further_try");
    known_issue("forced-unwind-in-plain", "tries == 1", || run_limit("nor_does_its_call"));
}

#[test]
fn what_a_committed_section_printed_outlasts_its_process() {
    known_issue("output-lost-at-commit", "has_receipt", || {
        run_limit("what_a_committed_section_printed_outlasts_its_process")
    });
}

#[test]
fn a_debug_build_refuses_a_step_into_the_next_block() {
    known_issue("checking-mode-misses", "!has_overrun", || {
        run_limit("a_debug_build_refuses_a_step_into_the_next_block")
    });
}

#[test]
fn an_edit_of_a_comparison_that_concerns_few_keys_is_refused() {
    known_issue("edited-order-misses", "has_missed", || {
        run_limit("an_edit_of_a_comparison_that_concerns_few_keys_is_refused")
    });
}

#[test]
fn an_exception_takes_no_earlier_list_of_pointers_to_what_is_undone() {
    known_issue("thrown-list-dangles", "is_dangling", || {
        run_limit("an_exception_takes_no_earlier_list_of_pointers_to_what_is_undone")
    });
}

#[test]
fn a_threads_constant_is_no_outer_variable() {
    known_issue("harmless-revert-refused", "is_taken_for_outer", || {
        run_limit("a_threads_constant_is_no_outer_variable")
    });
}

#[test]
fn the_end_of_a_block_is_no_pointer_into_the_next() {
    run_in_each_build("touching_blocks");
}

#[test]
fn plain_sections_use_maps_and_queues() {
    run_in_each_build("collections");
}

#[test]
fn containers_stay_whole_while_programs_and_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, "g++ -O2", "depot");
    let mut saved = 0;
    for node in 0..3 {
        let mut workers = [(); 2].map(|()| Running::start(&cluster, &binary, "work"));
        workers[0].on("25 more are saved", |_| cluster.kill(node));
        for worker in &mut workers {
            worker.on("25 more are saved", |_| {});
        }
        saved += 3 * 25;
        drop(workers);
        cluster.start_node(node);
        cluster.wait_healthy();
    }
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_healthy();
    let found: u32 = run(&cluster, &binary, &["audit_and_delete"]).parse().unwrap();
    assert!(found >= saved, "{found} of {saved}");
}
