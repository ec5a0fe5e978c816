//! Calls in C and C++, among separate processes. `crowd.h` says how they are checked.

use std::fs;
use std::path::PathBuf;

use holdfast_known::known_race;
use holdfast_testbed::Cluster;

use crate::tools::{Running, compile, program, run, shell};

fn compile_c(cluster: &Cluster, options: &str) -> PathBuf {
    compile(cluster, &format!("gcc -O1 -Wextra {options}"), &program("c/calls.c"), "holdfast")
}

fn run_case(case: &str) {
    let cluster = Cluster::start(3, 3);
    run(&cluster, &compile_c(&cluster, ""), &[case]);
}

fn start_case(case: &str) -> (Cluster, Running) {
    let cluster = Cluster::start(3, 3);
    let program = Running::start(&cluster, &compile_c(&cluster, ""), case);
    (cluster, program)
}

/// Waits until fewer than `processes` are members.
fn await_fence(cluster: &mut Cluster, program: &mut Running, processes: usize) {
    program.on("wait for a fence", |_| {
        cluster.wait_for("the fence", |status| status.computes.len() < processes);
    });
}

#[test]
fn the_rules_hold_in_the_caller_and_in_an_executor() {
    run_case("the_rules_hold_in_the_caller_and_in_an_executor");
}

#[test]
fn a_process_that_cannot_start_an_executor_runs_its_calls_itself() {
    let cluster = Cluster::start(1, 1);
    let program = compile(&cluster, "gcc -O1 -Wextra", &program("c/no_threads.c"), "holdfast");
    for barren in ["caller", "holdfast-watch"] {
        run(&cluster, &program, &[barren]);
    }
}

#[test]
fn no_call_times_out_among_dozens_of_processes_that_cannot_start_an_executor() {
    let cluster = Cluster::start(1, 1);
    let program = compile(&cluster, "gcc -O1 -Wextra", &program("c/no_threads.c"), "holdfast");
    for barren in ["holdfast-watch", "caller"].repeat(3) {
        run(&cluster, &program, &[barren, "crowd"]);
    }
}

#[test]
fn calls_take_effect_once_while_executors_and_callers_are_killed() {
    run_case("executors_and_callers_are_killed");
}

#[test]
fn calls_take_effect_once_while_executors_and_callers_are_paused() {
    let (mut cluster, mut program) = start_case("executors_and_callers_are_paused");
    for _ in 0..2 {
        await_fence(&mut cluster, &mut program, 4);
    }
    program.finish();
}

#[test]
fn calls_take_effect_once_while_leaders_are_killed() {
    let (mut cluster, mut program) = start_case("leaders_are_killed");
    for home in 0..3 {
        let leader = cluster.leader_of(home);
        program.on("kill a leader", |_| cluster.kill(leader));
        program.on("start it again", |_| cluster.start_node(leader));
        cluster.wait_healthy();
    }
    program.finish();
}

#[test]
fn no_procedure_runs_after_its_process_has_detached() {
    run_case("executors_detach");
}

#[test]
fn a_crash_kills_at_most_two_executors_and_its_caller() {
    let (mut cluster, mut program) = start_case("a_crash_kills_at_most_two_executors_and_its_caller");
    await_fence(&mut cluster, &mut program, 6);
    program.finish();
}

#[test]
fn a_hung_procedure_holds_up_only_its_caller() {
    run_case("a_hung_procedure_holds_up_only_its_caller");
}

#[test]
fn a_forked_child_of_an_executor_or_a_caller_attaches_anew() {
    run_case("executors_and_callers_fork");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_fork_leaves_its_child_the_list_of_libraries_locked() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -O1 -Wextra", &program("cpp/calls/forks.cpp"), "holdfast-plain");
    run(&cluster, &binary, &[]);
}

#[test]
fn two_builds_never_run_each_others_calls() {
    let cluster = Cluster::start(3, 3);
    for linking in ["-Wl,--build-id", "-Wl,--build-id=none"] {
        let other = compile_c(&cluster, &format!("{linking} -DBUILD=2"));
        fs::rename(other, cluster.folder().join("other-build")).unwrap();
        run(&cluster, &compile_c(&cluster, linking), &["two_builds_never_run_each_others_calls"]);
    }
}

#[test]
fn nor_do_two_builds_of_a_library_behind_one_executables_stub() {
    let cluster = Cluster::start(3, 3);
    for linking in ["-Wl,--build-id", "-Wl,--build-id=none"] {
        for build in 0..3 {
            let compiler = format!("gcc -Wextra -shared -fPIC {linking} -DBUILD={build}");
            let library = compile(&cluster, &compiler, &program("c/stub_library.c"), "holdfast");
            fs::rename(library, cluster.folder().join(format!("libbuild{build}.so"))).unwrap();
        }
        let compiler = "gcc -O1 -Wextra -no-pie -fno-pie -Wl,--no-as-needed ./libbuild0.so";
        let binary = compile(&cluster, compiler, &program("c/stub.c"), "holdfast");
        run(&cluster, &binary, &["two_builds_of_a_library"]);
    }
}

/// Runs a case of `bodies.c`, beside three builds of a library that are linked with these options.
fn run_other_bodies(linking: &str, case: &str) {
    let cluster = Cluster::start(1, 2);
    for build in 0..3 {
        let compiler = format!("gcc -Wextra -shared -fPIC {linking} -DBUILD={build}");
        let library = compile(&cluster, &compiler, &program("c/stub_library.c"), "holdfast");
        fs::rename(library, cluster.folder().join(format!("libbuild{build}.so"))).unwrap();
    }
    let compiler = "gcc -O1 -Wextra -Wl,--no-as-needed ./libbuild0.so";
    run(&cluster, &compile(&cluster, compiler, &program("c/bodies.c"), "holdfast"), &[case]);
}

#[test]
fn nor_do_two_functions_under_one_name() {
    run_other_bodies("-Wl,--build-id", "functions");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn nor_do_two_pieces_of_code_that_were_made_at_run_time() {
    run_other_bodies("-Wl,--build-id", "trampolines");
}

#[test]
fn nor_do_processes_whose_procedure_calls_into_two_builds_of_a_library() {
    run_other_bodies("-Wl,--build-id", "libraries");
}

#[test]
fn nor_do_two_libraries_with_no_build_id_whose_files_were_replaced_by_one() {
    run_other_bodies("-Wl,--build-id=none", "replaced_libraries");
}

#[test]
fn nor_do_two_releases_of_a_plugin_in_one_process() {
    run_plugins("-DHAS_LAMBDA", "holdfast");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn two_releases_of_a_plugin_each_run_their_own_plain_call() {
    run_plugins("-DHAS_LAMBDA -DIS_PLAIN", "holdfast-plain");
}

fn run_plugins(lambdas_options: &str, package: &str) {
    let cluster = Cluster::start(1, 1);
    let source = program("cpp/calls/plugins.cpp");
    for (name, options) in [("lambda", lambdas_options), ("procedure", "-fno-gnu-unique")] {
        for price in [10, 12] {
            let compiler = format!("g++ -std=c++17 -O1 -shared -fPIC -DPRICE={price} {options}");
            fs::rename(
                compile(&cluster, &compiler, &source, package),
                cluster.folder().join(format!("{name}{price}.so")),
            )
            .unwrap();
        }
    }
    run(&cluster, &compile(&cluster, "g++ -std=c++17 -O1", &source, "holdfast"), &[]);
}

#[test]
fn a_c_procedure_sees_its_callers_variables_and_thread_locals() {
    run_other_bodies("-Wl,--build-id", "variables");
}

#[test]
fn a_shared_procedure_sees_the_variables_that_it_declares() {
    run_other_bodies("-Wl,--build-id", "declared_variables");
}

#[test]
fn a_shared_procedure_sees_a_variable_that_its_declaration_leaves_out() {
    known_race("undeclared-state", "got.where.build == BUILD", || {
        run_other_bodies("-Wl,--build-id", "omitted_variables")
    });
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_forged_capture_reaches_an_executors_memory() {
    let cluster = Cluster::start(1, 2);
    let compiler = "g++ -std=c++17 -O1 -no-pie -fno-pie";
    let binary = compile(&cluster, compiler, &program("cpp/calls/forged.cpp"), "holdfast-plain");
    run(&cluster, &binary, &["a_pointer_to_a_variable"]);
}

fn run_surroundings(cases: &[&str]) {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "gcc -O1 -Wextra", &program("c/surroundings.c"), "holdfast");
    for case in cases {
        run(&cluster, &binary, &[case]);
    }
}

#[test]
fn a_call_runs_in_its_callers_locale_and_time_zone_and_with_as_much_stack() {
    run_surroundings(&["locales", "zones", "stacks", "a_threads_own_locale"]);
}

#[test]
fn an_executor_sees_a_change_of_zone_though_its_process_makes_no_call() {
    run_surroundings(&["an_executor_sets_a_zone", "an_executor_changes_its_zone"]);
}

#[test]
fn an_executors_stack_has_a_cap_and_a_call_that_has_more_stays_in_its_thread() {
    run_surroundings(&["few_addresses_cap_the_stack", "a_stack_above_the_cap"]);
}

#[test]
fn a_lambda_that_is_not_watched_stays_in_its_thread() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++17 -O2", "clang++ -std=c++20 -O1"] {
        let compiler = format!("{compiler} -Wextra -pedantic");
        let binary = compile(&cluster, &compiler, &program("cpp/calls/own_thread.cpp"), "holdfast");
        run(&cluster, &binary, &["lambdas_read_their_callers_variables"]);
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn each_key_has_an_executor_in_every_interface() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "g++ -Wextra -O2", &program("cpp/calls/keys.cpp"), "holdfast-plain");
    run(&cluster, &binary, &["each_key_has_an_executor"]);
}

#[test]
fn an_exit_of_any_kind_waits_for_the_run_under_way_and_no_other_begins() {
    let cluster = Cluster::start(1, 2);
    let binary = compile(&cluster, "gcc -O1 -Wextra", &program("c/exits.c"), "holdfast");
    for way in ["by_errx", "by_error", "by_errx_after_on_exit", "by_quick_exit", "by_exit", "by_returning"] {
        run(&cluster, &binary, &[way]);
    }
}

#[test]
fn another_process_takes_over_while_an_executors_exit_handlers_run() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, "gcc -O1 -Wextra", &program("c/exits.c"), "holdfast"), &["slowly"]);
}

#[test]
fn a_process_whose_exit_would_go_unheard_executes_no_calls() {
    let cluster = Cluster::start(1, 2);
    let binary =
        compile(&cluster, "gcc -O1 -Wextra -Wl,--no-as-needed,-lc", &program("c/exits.c"), "holdfast");
    run(&cluster, &binary, &["unheard"]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn lambdas_with_gcc_and_clang() {
    let cluster = Cluster::start(1, 2);
    let twin = program("cpp/calls/twin.cpp");
    fs::create_dir(cluster.folder().join("namesake")).unwrap();
    // The heap starts at random within a gibibyte after the executable. From the usual place it would now and then cover a
    // number that must travel, such as 7 read three bytes early. From here it cannot, and addresses still have only 32 bits.
    let low = "g++ -std=c++17 -O0 -no-pie -fno-pie -Wl,-Ttext-segment=0x48000000";
    for compiler in [low, "g++ -std=c++17 -O2 -fno-rtti", "clang++ -Wno-unknown-attributes -std=c++20 -O2"] {
        let compiler = format!("{compiler} -Wextra -pedantic");
        for (number, path) in [(3, "libtwin.so"), (4, "namesake/libtwin.so")] {
            let compiler = format!("{compiler} -shared -fPIC -DNUMBER={number}");
            fs::rename(compile(&cluster, &compiler, &twin, "holdfast-plain"), cluster.folder().join(path))
                .unwrap();
        }
        let compiler = format!("{compiler} -rdynamic '{}'", twin.display());
        let binary = compile(&cluster, &compiler, &program("cpp/calls/sent.cpp"), "holdfast-plain");
        run(&cluster, &binary, &["libraries_of_one_name_keep_their_own_lambdas"]);
        run(&cluster, &binary, &["lambdas_in_the_caller_and_in_an_executor"]);
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_run_counts_once_its_process_has_begun_to_exit() {
    let cluster = Cluster::start(1, 2);
    let compiler = format!("g++ -std=c++17 -O1 '{}'", program("cpp/calls/twin.cpp").display());
    let binary = compile(&cluster, &compiler, &program("cpp/calls/sent.cpp"), "holdfast-plain");
    run(&cluster, &binary, &["executors_exit_without_detaching"]);
    let compiler = format!("{compiler} -Wl,--no-as-needed,-lc");
    let binary = compile(&cluster, &compiler, &program("cpp/calls/sent.cpp"), "holdfast-plain");
    run(&cluster, &binary, &["lambdas_stay_where_an_exit_would_go_unheard"]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn blocks_with_plain_pointers() {
    let cluster = Cluster::start(1, 2);
    for level in ["-O0", "-O2", "-O3 -flto"] {
        let compiler = format!("g++ -fchecking -Wextra {level}");
        let binary = compile(&cluster, &compiler, &program("cpp/calls/plain.cpp"), "holdfast-plain");
        run(&cluster, &binary, &["blocks_in_the_caller_and_in_an_executor"]);
    }
}

#[cfg(target_arch = "x86_64")]
fn run_plain_case(case: &str) {
    let cluster = Cluster::start(1, 2);
    for level in ["-O0", "-O2"] {
        let compiler = format!("g++ -fchecking -Wextra {level}");
        run(
            &cluster,
            &compile(&cluster, &compiler, &program("cpp/calls/plain.cpp"), "holdfast-plain"),
            &[case],
        );
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_block_writes_the_executors_variables() {
    run_plain_case("no_call_writes_the_executors_variables");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_block_reads_the_executors_variables() {
    run_plain_case("no_call_reads_the_executors_variables");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn nor_does_one_by_a_constant_a_copy_a_name_or_a_function_pointer() {
    let cluster = Cluster::start(1, 2);
    for level in ["-O0", "-O2", "-O2 -flto"] {
        let compiler =
            format!("g++ -fchecking -Wextra {level} '{}'", program("cpp/calls/settings.cpp").display());
        let binary = compile(&cluster, &compiler, &program("cpp/calls/unseen.cpp"), "holdfast-plain");
        for case in [
            "constants_of_another_file",
            "copies_into_the_space",
            "names_of_roots",
            "a_library_function_through_a_pointer",
            "a_clock",
            "a_time_zone",
        ] {
            run(&cluster, &binary, &[case]);
        }
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_executor_initialises_a_thread_local_for_a_block() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -O2", "clang++ -Wno-unknown-attributes -O2"] {
        let compiler = format!("{compiler} -std=c++17 '{}'", program("cpp/calls/settings.cpp").display());
        let binary = compile(&cluster, &compiler, &program("cpp/calls/unseen.cpp"), "holdfast-plain");
        run(&cluster, &binary, &["a_thread_locals_initialiser"]);
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_refusal_of_a_block_harms_the_executor() {
    run_plain_case("no_refusal_harms_the_executor");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_lambda_that_cannot_be_sent_does_not_compile() {
    let cluster = Cluster::create(1, 1, |_| ());
    let source = program("cpp/calls/misuse.cpp");
    let complaints = [
        "it compiles",
        "must capture by value",
        "may capture only trivially copyable values",
        "result is sent as bytes",
        "cannot be mutable",
        "may each have 64 KiB",
    ];
    for compiler in ["g++", "clang++ -Wno-unknown-attributes"] {
        for (case, complaint) in complaints.into_iter().enumerate() {
            let flags =
                format!("-std=c++17 -fsyntax-only -DCASE={case} $(pkg-config --cflags holdfast-plain)");
            let line = format!("{compiler} {flags} '{}' 2>&1 && echo it compiles; true", source.display());
            let said = shell(&cluster, &line);
            assert!(said.contains(complaint), "{compiler}, case {case}: {said}");
        }
    }
}
