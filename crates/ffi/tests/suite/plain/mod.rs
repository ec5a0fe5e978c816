//! Plain pointers: the compiler pass, its runtime, and the installed package.

mod exceptions;
mod generated;
mod installing;
mod library;

use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::{env, thread};

use holdfast_known::known_issue;
use holdfast_testbed::Cluster;

use crate::tools::{Running, as_user, compile, in_repository, program, run, shell, succeed};

const LEVELS: [&str; 7] = ["-O0", "-O1", "-O2", "-O3", "-Os", "-Og -g", "-O3 -march=native"];
/// What `restarts.hpp` needs.
const FORCE_RESTARTS: &str = "-Wl,--wrap=hf_read,--wrap=hf_write,--wrap=hf_borrow_page,--wrap=hf_finish";

/// `-fchecking` has GCC verify the code that the pass leaves.
const GCC: &str = "g++ -fchecking";
/// The programs are written with GCC's attributes and pragmas.
const CLANG: &str = "clang++ -std=c++17 -Dnoipa=noinline -Dnoclone=noinline -Wno-unknown-warning-option \
                         -Wno-error=vla-cxx-extension -Wno-error=unknown-pragmas -Wno-error=unused-lambda-capture";

fn is_clang(compiler: &str) -> bool {
    compiler.starts_with("clang")
}

/// Runs `check` for each compiler with each of its sets of options, side by side, each with a cluster of its own.
fn for_each(for_gcc: &[&str], for_clang: &[&str], check: impl Fn(&Cluster, &str) + Sync) {
    let gcc = for_gcc.iter().map(|options| format!("{GCC} {options}"));
    let clang = for_clang.iter().map(|options| format!("{CLANG} {options}"));
    // For trying a new release of one compiler.
    let only = env::var("HOLDFAST_ONLY_COMPILER").unwrap_or_default();
    thread::scope(|scope| {
        for compiler in gcc.chain(clang).filter(|compiler| compiler.starts_with(&only)) {
            let check = &check;
            let thread = thread::Builder::new().name(compiler.clone());
            thread.spawn_scoped(scope, move || check(&Cluster::start(1, 2), &compiler)).unwrap();
        }
    });
}

fn build(cluster: &Cluster, compiler: &str, source: &Path) -> PathBuf {
    compile(cluster, compiler, source, "holdfast-plain")
}

fn build_unsaved(cluster: &Cluster, compiler: &str) -> PathBuf {
    build(cluster, &format!("{compiler} -std=c++20"), &program("cpp/plain_unsaved.cpp"))
}

fn check_ordinary_code(cluster: &Cluster, compiler: &str) {
    let compiler = format!("{compiler} -std=c++20 -fopenmp-simd {FORCE_RESTARTS}");
    run(cluster, &build(cluster, &compiler, &program("cpp/plain_code.cpp")), &[]);
}

fn assert_stops(cluster: &Cluster, binary: &Path, case: &str, message: &str) {
    let output = as_user(cluster, binary).arg(cluster.cluster_file()).arg(case).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let explained = said.lines().any(|line| line.starts_with("holdfast: ") && line.contains(message));
    assert!(output.status.signal() == Some(libc::SIGABRT) && explained, "{case}: {}\n{said}", output.status);
}

/// The case does not catch the exception, so the C++ library shows it.
fn assert_throws(cluster: &Cluster, binary: &Path, case: &str, message: &str) {
    let output = as_user(cluster, binary).arg(cluster.cluster_file()).arg(case).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let explained = said.lines().any(|line| line.contains("what():") && line.contains(message));
    let is_invalid = said.contains("throwing an instance of 'holdfast::ErrorOf<(hf_status)5>'");
    assert!(is_invalid && explained && said.contains("addr2line"), "{case}: {}\n{said}", output.status);
}

#[test]
fn at_every_level_of_optimization() {
    for_each(&LEVELS, &["-O0", "-O2", "-O3 -march=native"], |cluster, compiler| {
        run(cluster, &build(cluster, compiler, &program("cpp/plain.cpp")), &[]);
        let queue = build(cluster, compiler, &in_repository("examples/queue/shared.cpp"));
        assert_eq!(run(cluster, &queue, &[]), "1300\n");
        check_ordinary_code(cluster, compiler);
    });
}

#[test]
fn the_space_grows_under_plain_pointers_but_not_over_the_programs_own_memory() {
    let cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 2 << 40);
    let binary = build(&cluster, &format!("{GCC} -O2"), &program("cpp/growth.cpp"));
    run(&cluster, &binary, &[holdfast_testbed::binary().to_str().unwrap()]);
}

#[test]
fn with_other_options() {
    let for_gcc = [
        // GCC 12 then finds fault with std::string, in code that is no twin.
        "-O2 -g -flto -Wno-stringop-overread",
        "-O2 -fPIC -fnon-call-exceptions -ftrivial-auto-var-init=pattern -ffunction-sections -Wl,--gc-sections",
        "-O1 -fprofile-generate -fsanitize=undefined -fno-sanitize=vptr",
        "-O2 -fno-plt -ffunction-sections -fuse-ld=gold -Wl,--icf=all",
        "-O2 -no-pie -fno-pie -D_FORTIFY_SOURCE=2 -D_GLIBCXX_ASSERTIONS -fstack-protector-all -fcf-protection",
    ];
    let for_clang = [
        "-Os -g -flto=thin -fPIC -D_FORTIFY_SOURCE=2 -ffunction-sections -fuse-ld=gold -Wl,--icf=all,--gc-sections",
        "-O0 -no-pie -fno-pie -ftrivial-auto-var-init=pattern -fsanitize=undefined -fsanitize-trap=all",
    ];
    for_each(&for_gcc, &for_clang, check_ordinary_code);
}

#[test]
fn what_cannot_be_undone_throws_or_stops_the_program() {
    let stopping = [
        ("touch_outside", "touched outside a section"),
        ("allocate_outside", "used outside a section"),
        ("touch_when_pure", "by code that is not instrumented"),
        ("section_when_pure", "cannot begin in a HOLDFAST_PURE function"),
        ("print_and_exit", "no route for 7 trucks"),
        ("static_from_a_global_pointer", "static variable used the space"),
        ("static_writes_where_the_section_did", "static variable changed or kept memory"),
        ("static_keeps_a_handed_block", "static variable changed or kept memory"),
        ("static_from_a_global", "static variable read memory"),
        ("static_from_an_atomic_load", "static variable read memory"),
        ("static_from_assembly", "static variable called inline assembly"),
        ("static_from_a_copy", "static variable read memory"),
        ("static_from_a_library_call", "static variable called access"),
        ("static_from_a_reading_call", "static variable called strcoll"),
        ("static_from_the_environment", "static variable read memory"),
        ("static_error_from_text", "static variable read memory"),
        ("static_error_from_a_string", "static variable read memory"),
        ("exit_thread", "called pthread_exit"),
        ("exit_when_pure", "a thread cannot exit in a section"),
        ("exit_past_a_destructor", "a thread cannot exit in a section"),
        ("exit_past_an_instrumented_destructor", "a thread cannot exit in a section"),
        ("exit_process", "called exit"),
        ("space_is_gone", "let that Space outlive every section"),
        ("pure_writes_last", "shares a variable with a HOLDFAST_PURE function"),
        ("pure_writes_in_between", "shares a variable with a HOLDFAST_PURE function"),
    ];
    let throwing = [
        ("print", "called dprintf, which is not instrumented"),
        ("print_through_pointer", "perror, which is not instrumented"),
        ("print_to_memory", "cannot print to a FILE in memory"),
        ("lock", "called pthread_mutex_lock"),
        ("second_interface", "called hf_begin"),
        ("atomic_add", "cannot undo an atomic write"),
        ("atomic_store", "cannot undo an atomic write"),
        ("atomic_exchange", "cannot undo an atomic write"),
        ("atomic_test_bit", "cannot undo an atomic write"),
        ("atomic_count_down", "cannot undo an atomic write"),
        ("atomic_in_the_space", "an atomic write cannot be used on the space"),
        ("volatile_write", "cannot undo a volatile write"),
        ("assembly_output", "cannot undo inline assembly"),
        ("assembly_clobber", "cannot undo inline assembly"),
        ("assembly_label", "cannot undo inline assembly"),
        ("sets_a_jump", "setjmp"),
        ("jumps_out", "called longjmp"),
        ("table_of_labels", "table of labels"),
        ("kept_label", "label's address from an earlier call"),
        ("indirect_function", "called increment_cloned(long*), which is not instrumented"),
        ("static_from_the_space", "uses its function's variables"),
        ("static_keeps_a_block", "uses its function's variables"),
        ("static_from_a_variable", "uses its function's variables"),
        ("static_from_a_branch", "uses its function's variables"),
        ("static_sets_a_variable", "uses its function's variables"),
        ("rethrow_older", "cannot rethrow"),
    ];
    for_each(&["-O0", "-O2", "-O2 -no-pie -fno-pie"], &["-O0", "-O2"], |cluster, compiler| {
        let binary = build(cluster, compiler, &program("cpp/plain_refused.cpp"));
        // Clang has no pragma that takes a static's lock away.
        let own_cases: &[_] = if is_clang(compiler) {
            &[("masked_store", "cannot undo llvm.x86.sse2.maskmov")]
        } else {
            &[
                ("masked_store", "cannot undo __builtin_ia32_maskmovdqu"),
                ("static_without_a_lock", "compiled with -fno-threadsafe-statics"),
            ]
        };
        for (case, message) in throwing.iter().chain(own_cases) {
            assert_throws(cluster, &binary, case, message);
        }
        for (case, message) in stopping {
            assert_stops(cluster, &binary, case, message);
        }
        let other_fault = as_user(cluster, &binary).arg(cluster.cluster_file()).arg("touch_null").output();
        let other_fault = other_fault.unwrap();
        assert_eq!(other_fault.status.signal(), Some(libc::SIGSEGV));
        assert!(!String::from_utf8_lossy(&other_fault.stderr).contains("touched outside a section"));
    });
}

#[test]
fn a_block_in_another_kind_of_section_is_refused() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary = build_unsaved(cluster, compiler);
        run(cluster, &binary, &["a_block_in_another_kind_of_section"]);
    });
}

#[test]
fn a_pointer_to_the_processs_own_memory_is_not_saved() {
    for_each(&["-O0", "-O2", "-O3 -flto", "-Os -no-pie -fno-pie"], &["-O0", "-O2"], |cluster, compiler| {
        let binary = build_unsaved(cluster, compiler);
        run(cluster, &binary, &["a_pointer_to_the_processs_own_memory"]);
        run(cluster, &binary, &["one_in_a_class_with_padding_at_its_end"]);
        run(cluster, &binary, &["one_in_an_array_that_is_copied"]);
        run(cluster, &binary, &["one_that_ranges_copy_copies"]);
        run(cluster, &binary, &["one_that_a_loop_copies"]);
        run(cluster, &binary, &["one_between_the_fields_of_a_packed_class"]);
        run(cluster, &binary, &["one_far_into_arrays_within_arrays"]);
        run(cluster, &binary, &["numbers_that_are_copied_are_not_taken_for_pointers"]);
        run(cluster, &binary, &["one_that_is_moved_or_wrapped"]);
        run(cluster, &binary, &["unused_bytes_are_not_taken_for_pointers"]);
        run(cluster, &binary, &["a_new_blocks_address_in_a_structs_array"]);
        run(cluster, &binary, &["what_leaves_no_such_pointer_is_saved"]);
        run(cluster, &binary, &["one_in_a_section_whose_callers_cannot_be_traced"]);
    });
}

#[test]
fn a_local_pointer_that_is_copied_as_bytes_is_not_saved() {
    let cluster = Cluster::start(1, 2);
    let binary = build_unsaved(&cluster, &format!("{GCC} -O2"));
    known_issue("local-pointers-in-space", "!is_pointer_saved", || {
        run(&cluster, &binary, &["a_pointer_that_is_saved_as_bytes"]);
    });
    known_issue("leak-refuses-note", "!is_note_refused", || {
        run(&cluster, &binary, &["a_leaked_blocks_stale_address"]);
    });
    known_issue("typed-copy-hides-pointer", "!is_pointer_saved", || {
        run(&cluster, &binary, &["a_kept_blocks_address_in_a_structs_numbers"]);
    });
}

#[test]
fn a_pure_function_keeps_nothing_of_a_failed_try() {
    let cluster = Cluster::start(1, 2);
    let binary = build_unsaved(&cluster, &format!("{GCC} -O2"));
    known_issue("pure-function-misuse", "!is_a_failed_try_kept", || {
        run(&cluster, &binary, &["a_pure_function_reads_what_a_failed_try_wrote"]);
    });
}

#[test]
fn no_restart_winds_back_the_programs_own_heap() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary =
            build(cluster, &format!("{compiler} -rdynamic {FORCE_RESTARTS}"), &program("cpp/plain_pool.cpp"));
        for case in [
            "by_a_pointer_from_outside",
            "by_a_pointer_in_a_wide_section",
            "by_a_fill",
            "by_an_add",
            "by_a_long_copy",
            "by_a_copy_from_the_space",
        ] {
            assert_stops(cluster, &binary, case, "the program's own allocator or another thread");
        }
        run(cluster, &binary, &["long_writes_are_undone"]);
    });
}

#[test]
fn the_runtime_takes_nothing_from_a_pool_that_a_section_is_changing() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary =
            build(cluster, &format!("{compiler} -rdynamic {FORCE_RESTARTS}"), &program("cpp/plain_pool.cpp"));
        for case in ["while_the_log_grows", "while_the_runtime_allocates", "while_the_space_is_used"] {
            run(cluster, &binary, &[case]);
        }
    });
}

#[test]
fn nor_do_the_libraries_beneath_it_from_a_pool_behind_malloc() {
    for_each(&["-O2 -Wl,--exclude-libs,ALL", "-O2 -no-pie -fno-pie"], &["-O2"], |cluster, compiler| {
        let binary = build(cluster, compiler, &program("cpp/plain_thread_pool.cpp"));
        for case in ["in_a_threads_first_section", "while_a_lane_is_started", "while_a_function_is_looked_up"]
        {
            run(cluster, &binary, &[case]);
        }
    });
}

/// It replaces only some of the C library's own names for its heap. Its search for leaks needs `ptrace`, which may be forbidden.
#[test]
fn with_the_leak_sanitizer() {
    let cluster = Cluster::start(1, 2);
    let binary =
        build(&cluster, &format!("{GCC} -O2 -fsanitize=leak"), &in_repository("examples/queue/shared.cpp"));
    let line =
        format!("LSAN_OPTIONS=detect_leaks=0 '{}' '{}'", binary.display(), cluster.cluster_file().display());
    assert_eq!(shell(&cluster, &line), "1300\n");
}

/// GCC knows that a gather only reads if the instruction set is on its command line.
#[test]
fn a_gather_in_an_initialiser_stops_the_program() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary = build(cluster, &format!("{compiler} -mavx2"), &program("cpp/plain_refused.cpp"));
        assert_stops(
            cluster,
            &binary,
            "static_from_an_intrinsic",
            if is_clang(compiler) {
                "static variable called llvm.x86.avx2.gather"
            } else {
                "static variable called __builtin_ia32_gather"
            },
        );
    });
}

const PURE_COROUTINE: &str = "
    struct Task {
      struct promise_type {
        Task get_return_object();
        std::suspend_always initial_suspend(), final_suspend() noexcept;
        void return_void(), unhandled_exception();
      };
    };
    HOLDFAST_PURE Task task() { co_return; }";

#[test]
fn what_cannot_work_stops_the_build() {
    let with_pass = "$(pkg-config --cflags holdfast-plain)";
    let cases = [
        ("$(pkg-config --cflags holdfast)", "", "plain pointers need the flags"),
        (&format!("{with_pass} -fsanitize=address"), "", "do not mix with the address and thread sanitizers"),
        (&format!("{with_pass} -fno-threadsafe-statics"), "", "do not mix with"),
        (with_pass, "struct alignas(64) Line {}; auto line = new (holdfast::plain::shared) Line;", "deleted"),
        (
            with_pass,
            "struct Id { Id(); }; struct Log { Id ids[2]; HOLDFAST_PURE Log(); } one;",
            "constructor cannot be pure",
        ),
        (
            with_pass,
            "struct Id { Id(int = 0); }; struct Log : Id { HOLDFAST_PURE Log() {} } one;",
            "constructor cannot be pure",
        ),
        (
            with_pass,
            "int next(); struct Id { int id = next(); }; struct Log { Id id; HOLDFAST_PURE Log() {} } one;",
            "constructor cannot be pure",
        ),
        (
            with_pass,
            "struct Id { Id(); }; struct Log { std::pair<Id, int> id; HOLDFAST_PURE Log() {} } one;",
            "constructor cannot be pure",
        ),
        (
            with_pass,
            "struct Id {}; struct Log : virtual Id { HOLDFAST_PURE Log() {} } one;",
            "constructor cannot be pure",
        ),
        (
            with_pass,
            "struct Log { std::string name; HOLDFAST_PURE virtual ~Log() {} } one;",
            "destructor cannot be pure",
        ),
        (
            with_pass,
            "struct Log { std::unique_ptr<int> id; ~Log(); }; HOLDFAST_PURE Log::~Log() {}",
            "destructor cannot be pure",
        ),
        (
            with_pass,
            "struct Log { std::optional<std::string> name; HOLDFAST_PURE ~Log(); } one;",
            "destructor cannot be pure",
        ),
        (
            with_pass,
            "template <class T> struct Log : T { HOLDFAST_PURE ~Log() {} }; Log<std::string> one;",
            "destructor cannot be pure",
        ),
        (
            with_pass,
            "struct Log { std::shared_ptr<int> id; HOLDFAST_PURE Log(const Log &) = default; } a(a), b(a);",
            "constructor cannot be pure",
        ),
        (&format!("{with_pass} -std=c++20 -include coroutine"), PURE_COROUTINE, "a coroutine cannot be pure"),
    ];
    for_each(&[""], &[""], |cluster, compiler| {
        for (options, code, message) in cases {
            let compiler =
                format!("{compiler} {options} -include holdfast/plain.hpp -xc++ -c - -o refused.o");
            let said = shell(cluster, &format!("! echo '{code}' | {compiler} 2>&1"));
            assert!(said.contains(message), "{said}");
        }
    });
}

#[test]
fn across_files_and_libraries() {
    for_each(
        &["-O0", "-O2", "-O2 -flto", "-O2 -no-pie -fno-pie"],
        &["-O0 -no-pie -fno-pie", "-O2 -flto"],
        |cluster, compiler| {
            let parts = program("cpp/plain_linked");
            let parts = parts.display();
            let flags = "$(pkg-config --cflags --libs holdfast-plain)";
            shell(cluster, &format!("g++ -O2 -c '{parts}/foreign.cpp'"));
            let instruments_at_link = !is_clang(compiler) && compiler.contains("lto");
            let bare_compiler = if is_clang(compiler) { CLANG } else { GCC };
            for name in ["library", "loaded"] {
                shell(
                    cluster,
                    &format!("{bare_compiler} -O2 -shared -fPIC '{parts}/{name}.cpp' {flags} -o {name}.so"),
                );
            }
            // The executable takes the runtime from whichever comes first.
            for library in
                [&format!("'{parts}/library.cpp'"), "./library.so", &format!("{flags} ./library.so")]
            {
                // LTO compiles only the copy of an inline function that the linker keeps, so that must be ours.
                let (first, last) = if instruments_at_link { ("", "foreign.o") } else { ("foreign.o", "") };
                let inputs = format!("{first} '{parts}/main.cpp' {library} {last}");
                shell(cluster, &format!("{compiler} -rdynamic {inputs} {flags} -o linked"));
                let binary = cluster.folder().join("linked");
                run(cluster, &binary, &["every_part"]);
                assert_throws(
                    cluster,
                    &binary,
                    "foreign_part",
                    "called add_in_foreign(long*), which is not instrumented",
                );
            }
            // The weak definition comes before the strong one. With LTO the foreign copy of the inline function is kept.
            let inputs = format!("foreign.o '{parts}/library.cpp' '{parts}/main.cpp'");
            let binary = cluster.folder().join("linked");
            shell(cluster, &format!("{compiler} -rdynamic {inputs} {flags} -o linked"));
            if instruments_at_link {
                assert_throws(cluster, &binary, "every_part", "add_inline(long*), which is not instrumented");
                let inputs = format!("'{parts}/library.cpp' '{parts}/main.cpp' foreign.o");
                shell(cluster, &format!("{compiler} -rdynamic {inputs} {flags} -o linked"));
            }
            run(cluster, &binary, &["every_part"]);
        },
    );
}

/// Links the program of `plain_linked` to libraries that are linked with `option`, each part with its own copy of the runtime.
fn link_parts_with(cluster: &Cluster, compiler: &str, option: &str) -> PathBuf {
    let flags = "$(pkg-config --cflags --libs holdfast-plain)";
    let part = |name: &str| format!("'{}/{name}.cpp'", program("cpp/plain_linked").display());
    for name in ["library", "loaded"] {
        shell(cluster, &format!("{compiler} -shared -fPIC -Wl,{option} {} {flags} -o {name}.so", part(name)));
    }
    shell(cluster, &format!("g++ -c {}", part("foreign")));
    shell(
        cluster,
        &format!("{compiler} -rdynamic {} foreign.o {flags} ./library.so -o linked", part("main")),
    );
    cluster.folder().join("linked")
}

#[test]
fn a_library_that_calls_its_own_functions_shares_the_programs_runtime() {
    for_each(&["-O2"], &["-O2"], |cluster, compiler| {
        let binary = link_parts_with(cluster, compiler, "-Bsymbolic-functions");
        run(cluster, &binary, &["every_part"]);
        assert_eq!(run(cluster, &binary, &["both_print"]), "library 1\nbefore\nlibrary 2\nafter\n");
    });
}

#[test]
fn a_library_that_hides_its_runtime_works_in_sections() {
    let cluster = Cluster::start(1, 2);
    let binary = link_parts_with(&cluster, &format!("{GCC} -O2"), "--exclude-libs,ALL");
    known_issue("symbolic-library-aborts", "which is not instrumented", || {
        run(&cluster, &binary, &["every_part"]);
    });
}

#[test]
fn pure_constructors_and_destructors() {
    for_each(&["-O0", "-O2", "-Os", "-O2 -flto"], &["-O0", "-O2"], |cluster, compiler| {
        let parts = program("cpp/plain_objects");
        let parts = parts.display();
        let flags = "$(pkg-config --cflags --libs holdfast-plain)";
        shell(cluster, &format!("{compiler} -c '{parts}/foreign.cpp'"));
        let inputs = format!("'{parts}/main.cpp' '{parts}/marked.cpp' foreign.o");
        shell(cluster, &format!("{compiler} {FORCE_RESTARTS} {inputs} {flags} -o objects"));
        run(cluster, &cluster.folder().join("objects"), &[]);
    });
}

#[test]
fn with_an_allocator_of_its_own() {
    for_each(&["", "-no-pie -fno-pie"], &[""], |cluster, compiler| {
        let source = program("cpp/plain_allocator.cpp");
        run(cluster, &build(cluster, &format!("{compiler} -O2 -DKNOWS_SIZES"), &source), &[]);
        let binary = build(cluster, &format!("{compiler} -O2"), &source);
        assert_throws(cluster, &binary, "grow_a_block", "malloc_usable_size");
        assert_throws(cluster, &binary, "allocate_with_no_stand_in", "called memalign");
    });
}

#[test]
fn with_a_pool_behind_operator_new() {
    for_each(&["-O0", "-O2 -g", "-O2 -flto"], &["-O2 -g"], |cluster, compiler| {
        let binary =
            build(cluster, &format!("{compiler} -rdynamic {FORCE_RESTARTS}"), &program("cpp/plain_pool.cpp"));
        for case in ["by_an_inner_function", "by_the_pools_name", "by_a_choice_of_pools"] {
            assert_throws(cluster, &binary, case, "variables of the program's own allocator");
        }
        run(cluster, &binary, &["from_another_pool"]);
        run(cluster, &binary, &["free_by_another_name"]);
    });
}

/// The pass sees such files only when they are linked, after their functions have been inlined.
#[test]
fn with_lto_files_that_were_built_without_the_pass() {
    let cluster = Cluster::start(1, 1);
    let parts = program("cpp/plain_late");
    let parts = parts.display();
    let flags = "$(pkg-config --cflags --libs holdfast-plain)";
    shell(&cluster, &format!("g++ -O2 -flto -c '{parts}/counter.cpp' '{parts}/allocator.cpp'"));
    shell(&cluster, &format!("g++ -O2 -flto -fno-threadsafe-statics -c '{parts}/unlocked.cpp'"));
    let link = format!("g++ -O2 -flto '{parts}/main.cpp' counter.o unlocked.o {flags} -o late");
    shell(&cluster, &link);
    let binary = cluster.folder().join("late");
    run(&cluster, &binary, &["made_before"]);
    assert_throws(&cluster, &binary, "made_inside", "thread-local variables");
    assert_throws(&cluster, &binary, "static_without_a_lock", "compiled with -fno-threadsafe-statics");
    let said = shell(&cluster, &format!("! {link} allocator.o 2>&1"));
    assert!(said.contains("operator new") && said.contains("flags of holdfast-plain"), "{said}");
}

/// `calls.rs` runs these with GCC.
#[test]
fn calls_with_clang() {
    for_each(&[], &["-O2"], |cluster, compiler| {
        let binary = build(cluster, compiler, &program("cpp/calls/plain.cpp"));
        for case in [
            "blocks_in_the_caller_and_in_an_executor",
            "no_call_writes_the_executors_variables",
            "no_call_reads_the_executors_variables",
            "no_refusal_harms_the_executor",
        ] {
            run(cluster, &binary, &[case]);
        }
        let compiler = format!("{compiler} '{}'", program("cpp/calls/settings.cpp").display());
        let binary = build(cluster, &compiler, &program("cpp/calls/unseen.cpp"));
        for case in [
            "constants_of_another_file",
            "copies_into_the_space",
            "names_of_roots",
            "a_library_function_through_a_pointer",
            "a_clock",
        ] {
            run(cluster, &binary, &[case]);
        }
    });
}

#[test]
fn in_trouble() {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let binary = build(&cluster, &format!("{GCC} -O2"), &program("cpp/plain_trouble.cpp"));
    run(&cluster, &binary, &["out_of_memory"]);
    assert_eq!(run(&cluster, &binary, &["sections_at_exit"]), "saved\nsaved\n");
    Running::start(&cluster, &binary, "a_home_is_away").finish_through_an_outage(&mut cluster);
    Running::start(&cluster, &binary, "a_receipt_waits_out_an_outage").finish_through_an_outage(&mut cluster);
}

#[test]
fn local_books_agree_with_the_space_through_failovers() {
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, &format!("{GCC} -O2"), &program("cpp/plain_trouble.cpp"));
    let mut running = Running::start(&cluster, &binary, "transfers_through_failovers");
    for home in 0..2 {
        let leader = cluster.leader_of(home);
        running.on("kill a leader", |_| cluster.kill(leader));
        running.on("start it again", |_| {
            cluster.start_node(leader);
            cluster.wait_healthy();
        });
    }
    running.finish();
}

#[test]
fn fenced_while_the_root_is_away() {
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, &format!("{GCC} -O2"), &program("cpp/plain_trouble.cpp"));
    let mut running = Running::start(&cluster, &binary, "fenced_with_no_root");
    running.on("fence me, and pause the root", |program| {
        cluster.wait_for("the program to join", |status| !status.computes.is_empty());
        program.signal("STOP");
        cluster.wait_for("the fence", |status| status.computes.is_empty());
        cluster.pause(1);
        cluster.pause(2);
        program.signal("CONT");
    });
    running.on("resume the root", |_| {
        cluster.resume(1);
        cluster.resume(2);
    });
    running.finish();
}

#[test]
fn from_a_separate_cmake_project() {
    for_each(&[""], &[""], |cluster, compiler| {
        let example = in_repository("examples/queue");
        let name = compiler.split(' ').next().unwrap();
        let mut cmake = as_user(cluster, "cmake");
        cmake.args(["-B", "build", &format!("-DCMAKE_CXX_COMPILER={name}"), "-S"]).arg(program("project"));
        succeed(cmake.arg(format!("-DQUEUE_EXAMPLE={}", example.display())));
        shell(cluster, "cmake --build build");
        run(cluster, &cluster.folder().join("build/run"), &["ok_means_exactly_once"]);
        let local = compile(cluster, "g++", &example.join("local.cpp"), "holdfast");
        assert_eq!(run(cluster, &cluster.folder().join("build/queue"), &[]), run(cluster, &local, &[]));
    });
}
