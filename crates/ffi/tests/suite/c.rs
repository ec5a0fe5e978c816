//! `holdfast.h`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use holdfast_known::known_issue;
use holdfast_testbed::Cluster;

use crate::tools::{Running, compile, in_repository, program, run, shell, succeed};

fn compile_c(cluster: &Cluster, name: &str) -> PathBuf {
    compile(cluster, "gcc -O1 -Wextra", &program(&format!("c/{name}.c")), "holdfast")
}

fn cluster_with_space(bytes: u64) -> Cluster {
    Cluster::start_with(3, 4, |layout| layout.space_bytes = bytes)
}

#[test]
fn sections() {
    let cluster = cluster_with_space(8 << 30);
    run(&cluster, &compile_c(&cluster, "sections"), &[]);
    run(&cluster, &compile_c(&cluster, "run"), &[]);
}

#[test]
fn a_struct_gains_a_field() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "new_fields"), &[]);
}

#[test]
fn the_header_compiles_under_the_oldest_standards() {
    for (compiler, language) in [("gcc", "-std=c89 -xc"), ("g++", "-std=c++98 -xc++")] {
        let mut command = Command::new(compiler);
        command.args(language.split(' ')).args(["-pedantic-errors", "-fsyntax-only"]);
        succeed(command.arg(in_repository("include/holdfast.h")));
    }
}

#[test]
fn signals_destructors_and_exit_handlers() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "process"), &[]);
}

#[test]
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
fn threads_may_make_the_first_calls_of_a_program_with_its_own_malloc() {
    let cluster = Cluster::start(1, 1);
    run(&cluster, &compile_c(&cluster, "own_malloc"), &[]);
}

#[test]
fn a_program_that_only_links_to_the_library_is_left_alone() {
    let cluster = Cluster::create(1, 1, |_| ());
    let source = program("c/bystander.c");
    let plugin = compile(&cluster, "gcc -Wextra -shared -fPIC -DPLUGIN", &source, "holdfast");
    fs::rename(plugin, cluster.folder().join("libplugin.so")).unwrap();
    for (options, hears) in [("", 1), ("-no-pie -fno-pie", 1), ("-Wl,--no-as-needed,-lc", 0)] {
        compile(&cluster, &format!("gcc -Wextra {options}"), &source, "holdfast");
        for case in ["dlerror", "plugin"] {
            let said = shell(&cluster, &format!("./bystander {case}; echo $?"));
            assert_eq!(said, format!("{hears}, goodbye\n7\n"), "{options}, {case}");
        }
    }
}

#[test]
fn large_thread_locals_leave_the_librarys_threads_their_stacks() {
    let cluster = Cluster::start(1, 1);
    run(&cluster, &compile_c(&cluster, "thread_locals"), &[]);
}

#[test]
fn a_try_leaves_nothing_in_the_arguments_for_the_next() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "retries"), &[]);
}

#[test]
fn a_commit_that_the_process_has_no_room_to_pack_is_refused() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "memory"), &["no_room_to_pack_a_commit"]);
}

#[test]
fn a_read_that_the_process_has_no_room_for_does_not_end_it() {
    let cluster = Cluster::start(1, 2);
    let binary = compile_c(&cluster, "memory");
    run(&cluster, &binary, &["no_room_for_what_is_read"]);
}

#[test]
fn a_commit_that_the_process_has_no_room_to_send_is_refused() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "memory"), &["no_room_to_send_a_commit"]);
}

#[test]
fn adds_that_the_process_has_no_room_for_are_refused() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "memory"), &["no_room_for_many_adds"]);
}

#[test]
fn a_small_write_in_a_process_that_has_no_room_at_all_does_not_end_it() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile_c(&cluster, "memory"), &["no_room_at_all"]);
}

#[test]
fn nor_do_many_open_sections_there() {
    let cluster = Cluster::start(1, 2);
    let binary = compile_c(&cluster, "memory");
    known_issue("program-oom-aborts", "memory allocation of", || {
        run(&cluster, &binary, &["no_room_for_many_sections"]);
    });
}

#[test]
fn the_benchmark_compiles() {
    compile(&Cluster::create(1, 1, |_| ()), "gcc -O2 -Wextra", &in_repository("bench/rewrite.c"), "holdfast");
}

#[test]
fn bad_arguments() {
    let cluster = Cluster::start(1, 2);
    let stranger = Cluster::create(1, 2, |layout| layout.clone_from(cluster.layout()));
    fs::copy(stranger.cluster_file(), cluster.folder().join("stranger.toml")).unwrap();
    run(&cluster, &compile_c(&cluster, "arguments"), &[]);
}

#[test]
fn the_heap_in_a_tiny_space_and_in_the_largest() {
    for bytes in [6 << 20, 2 << 40, 16 << 40] {
        let cluster = cluster_with_space(bytes);
        run(&cluster, &compile_c(&cluster, "heap"), &[]);
        assert!(cluster.status().used_bytes < 64 << 20);
    }
}

#[test]
fn nothing_is_lost_or_leaked_when_leaders_and_workers_are_killed() {
    let mut cluster = Cluster::start(3, 6);
    let ledger = compile_c(&cluster, "ledger");
    for home in 0..3 {
        let mut workers = Running::start(&cluster, &ledger, "work");
        let leader = cluster.leader_of(home);
        workers.on("working", |_| cluster.kill(leader));
        workers.on("working", |_| cluster.start_node(leader));
        workers.on("working", |_| {});
        drop(workers);
        run(&cluster, &ledger, &["verify"]);
        cluster.wait_healthy();
    }
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_healthy();
    run(&cluster, &ledger, &["verify"]);
}

#[test]
fn a_paused_compute_node_is_fenced_and_rejoins() {
    let mut cluster = Cluster::start(3, 3);
    let mut program =
        Running::start(&cluster, &compile_c(&cluster, "outages"), "a_paused_node_is_fenced_and_rejoins");
    program.on("pause me until I am fenced", |program| {
        cluster.wait_for("the program to join", |status| !status.computes.is_empty());
        program.signal("STOP");
        cluster.wait_for("the fence", |status| status.computes.is_empty());
        program.signal("CONT");
    });
    program.finish();
}

#[test]
fn other_homes_go_on_without_one() {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    Running::start(&cluster, &compile_c(&cluster, "outages"), "other_homes_go_on_without_one")
        .finish_through_an_outage(&mut cluster);
}

#[test]
fn two_copies_resume_from_one_snapshot_before_its_fence_and_after() {
    for (fence_ms, asleep_s) in [(60_000, "0"), (3_000, "5")] {
        let cluster = Cluster::start_with(3, 2, |layout| layout.timing.fence_ms = fence_ms);
        let printed = run(&cluster, &compile_c(&cluster, "copies"), &[asleep_s]);
        assert_eq!(printed, "its count is right\n".repeat(2));
        let were_found_out = (0..3).any(|node| cluster.log(node).contains("copies of one program"));
        assert!(were_found_out || asleep_s != "0", "the copies went on sharing an epoch");
    }
}
