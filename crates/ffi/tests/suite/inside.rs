//! Looking inside a program.

use holdfast_testbed::Cluster;

use crate::tools::{compile, in_repository, prefix, program, run, shell};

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

#[test]
fn conflicts_names_a_section_by_its_place() {
    for compiler in ["g++", "clang++ -std=c++17"] {
        let cluster = Cluster::start(1, 1);
        let places = run(
            &cluster,
            &compile(&cluster, compiler, &program("cpp/inside/places.cpp"), "holdfast-plain"),
            &[],
        );
        let said = shell(&cluster, "holdfast conflicts --cluster cluster.toml");
        assert_eq!(places.lines().count(), 5);
        places.lines().for_each(|place| assert_says(&said, &format!("{place}\": ")));
        assert_says(&said, "the procedure is not shared");
    }
}

/// Runs the commands that follow `// gdb: ` in the program, and expects what follows ` => ` of each.
fn check_in_gdb(compiler: &str, name: &str, package: &str) {
    let cluster = Cluster::start(1, 2);
    let source = program(&format!("cpp/inside/{name}.cpp"));
    compile(&cluster, compiler, &source, package);
    let text = std::fs::read_to_string(source).unwrap();
    let steps = text.lines().filter_map(|line| line.trim().strip_prefix("// gdb: "));
    let steps: Vec<_> = steps.map(|step| step.split_once(" => ").unwrap_or((step, ""))).collect();
    let commands: String =
        steps.iter().map(|(command, _)| format!(" -ex 'echo @@' -ex '{command}'")).collect();

    // A copy of gdb's own folder, so that the test installs nothing for the whole machine.
    let (makefile, prefix) = (in_repository("bindings/cpp"), prefix().display());
    let install = format!("make -C '{}' install-gdb PREFIX='{prefix}' DESTDIR=", makefile.display());
    shell(&cluster, "mkdir -p data/auto-load && ln -s /usr/share/gdb/python data/");
    shell(&cluster, &format!("{install} GDB_AUTO_LOAD=\"$PWD/data/auto-load\""));
    let gdb = "DEBUGINFOD_URLS= gdb -nx -batch --data-directory=\"$PWD/data\"";
    let said = shell(&cluster, &format!("{gdb}{commands} --args ./{name} cluster.toml 2>&1"));
    let answers: Vec<&str> = said.split("@@").skip(1).collect();
    assert_eq!(answers.len(), steps.len(), "{said}");
    for ((command, expected), answer) in steps.iter().zip(answers) {
        assert!(answer.contains(expected), "`{command}` did not say `{expected}`:\n{said}");
    }
}

#[test]
fn gdb_follows_plain_pointers() {
    for compiler in ["g++ -g", "clang++ -std=c++17 -g"] {
        check_in_gdb(compiler, "gdb_plain", "holdfast-plain");
    }
}

#[test]
fn gdb_follows_a_ptr() {
    for compiler in ["g++ -g", "clang++ -std=c++17 -g"] {
        check_in_gdb(compiler, "gdb_ptr", "holdfast");
    }
}

#[test]
fn gdb_sees_a_sections_writes_after_link_time_optimisation() {
    check_in_gdb("clang++ -std=c++17 -g -O2 -flto", "gdb_optimised", "holdfast");
}

#[test]
fn thread_sanitizer_reports_only_real_races() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -O1", "clang++ -std=c++17"] {
        let compiler = format!("{compiler} -g -fsanitize=thread");
        compile(&cluster, &compiler, &program("cpp/inside/races.cpp"), "holdfast");
        // Older sanitizers cannot start with as many random bits of address as newer kernels give.
        let run =
            |case| shell(&cluster, &format!("setarch -R ./races cluster.toml {case} 2>&1; echo status $?"));
        for case in ["threads_share_data", "sections_hand_over_local_data", "calls_read_a_global"] {
            assert_eq!(run(case), format!("{case}\nstatus 0\n"));
        }
        let said = run("a_race_beside_sections");
        assert_says(&said, "ThreadSanitizer: data race");
        assert_says(&said, "global 'unguarded'");
        assert_says(&said, "status 66");
    }
}

#[test]
fn a_debug_build_refuses_overruns_and_writes_to_freed_blocks() {
    let cluster = Cluster::start(1, 2);
    let refused = |compiler: &str, setting: &str| {
        compile(&cluster, compiler, &program("cpp/inside/overruns.cpp"), "holdfast-plain");
        shell(&cluster, &format!("{setting} ./overruns cluster.toml"))
    };
    let by_address = "plain memset\nfreed\nplain freed\n";
    let all = format!("store\nborrow\nplain index\nplain struct\n{by_address}");
    assert_eq!(refused("g++ -fchecking", ""), all);
    assert_eq!(refused("clang++ -std=c++17", ""), all);
    assert_eq!(refused("g++", "HOLDFAST_CHECK=0"), "");
    assert_eq!(refused("g++ -O2", ""), "");
    assert_eq!(refused("g++ -O2", "HOLDFAST_CHECK=1"), format!("store\n{by_address}"));
}

#[test]
fn accesses_that_skip_the_library_are_right() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -O2", "clang++ -std=c++17 -O2"] {
        run(&cluster, &compile(&cluster, compiler, &program("cpp/inside/pages.cpp"), "holdfast-plain"), &[]);
    }
}
