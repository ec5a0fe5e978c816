//! `holdfast.hpp`.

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
#[cfg(target_arch = "x86_64")]
fn a_ptr_is_a_random_access_iterator() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++20 -O2", "clang++ -std=c++17 -O0"] {
        let compiler = format!("{compiler} -Wextra -pedantic");
        run(&cluster, &compile(&cluster, &compiler, &program("cpp/iterators.cpp"), "holdfast-plain"), &[]);
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn an_arrow_is_a_plain_pointers_inside_a_plain_section_and_refused_outside() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++17 -O0", "g++ -std=c++20 -O2", "clang++ -std=c++17 -O2"] {
        let compiler = format!("{compiler} -Wextra");
        run(&cluster, &compile(&cluster, &compiler, &program("cpp/plain_ptr.cpp"), "holdfast-plain"), &[]);
    }
}

#[test]
fn each_fiber_follows_pointers_through_its_own_section() {
    let cluster = Cluster::start(1, 2);
    for compiler in ["g++ -std=c++20 -O0", "clang++ -std=c++20 -O2 -fPIC -fvisibility=hidden"] {
        run(&cluster, &compile(&cluster, compiler, &program("cpp/fibers.cpp"), "holdfast"), &[]);
    }
}

#[test]
fn no_body_may_run_a_writing_section_a_load_or_a_call() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, "g++ -std=c++17 -O1", &program("cpp/nesting.cpp"), "holdfast"), &[]);
}
