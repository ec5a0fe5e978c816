//! `holdfast.hpp`, plain pointers, and the installed package.

use holdfast_testbed::Cluster;

use crate::tools::{compile, program, run};

#[test]
fn typed_pointers_with_gcc_and_clang() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++17 -O2 -Wextra -pedantic", "clang++ -std=c++20 -O2 -Wextra -pedantic"] {
        run(&cluster, &compile(&cluster, compiler, &program("cpp/typed.cpp"), "holdfast"), &[]);
    }
}

#[cfg(target_arch = "x86_64")]
mod plain_pointers {
    use std::os::unix::process::ExitStatusExt;
    use std::path::PathBuf;

    use super::*;
    use crate::tools::{Running, as_user, in_repository, shell, succeed};

    #[test]
    fn at_every_level_of_optimization() {
        let cluster = Cluster::start(1, 2);
        for level in 0..=3 {
            let build =
                |source: PathBuf| compile(&cluster, &format!("g++ -O{level}"), &source, "holdfast-plain");
            run(&cluster, &build(program("cpp/plain.cpp")), &[]);
            assert_eq!(run(&cluster, &build(in_repository("examples/queue/shared.cpp")), &[]), "1300\n");
        }
    }

    #[test]
    fn in_trouble() {
        let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
        let binary = compile(&cluster, "g++ -O2", &program("cpp/plain_trouble.cpp"), "holdfast-plain");
        for (case, signal) in [("touch_outside", libc::SIGABRT), ("touch_null", libc::SIGSEGV)] {
            let output = as_user(&cluster, &binary).arg(cluster.cluster_file()).arg(case).output().unwrap();
            let explained = String::from_utf8_lossy(&output.stderr).contains("touched outside a section");
            assert_eq!((output.status.signal(), explained), (Some(signal), case == "touch_outside"));
        }
        Running::start(&cluster, &binary, "a_home_is_away").finish_through_an_outage(&mut cluster);
    }

    #[test]
    fn from_a_separate_cmake_project() {
        let cluster = Cluster::start(1, 2);
        let example = in_repository("examples/queue");
        let mut cmake = as_user(&cluster, "cmake");
        cmake.args(["-B", "build", "-DCMAKE_CXX_COMPILER=g++", "-S"]).arg(program("project"));
        succeed(cmake.arg(format!("-DQUEUE_EXAMPLE={}", example.display())));
        shell(&cluster, "cmake --build build");
        run(&cluster, &cluster.folder().join("build/run"), &["ok_means_exactly_once"]);
        let local = compile(&cluster, "g++", &example.join("local.cpp"), "holdfast");
        assert_eq!(run(&cluster, &cluster.folder().join("build/queue"), &[]), run(&cluster, &local, &[]));
    }
}
