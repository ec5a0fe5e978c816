//! Random C programs from Csmith must compute in a restarted section what they compute on local memory.
//!
//! `HOLDFAST_PROGRAMS=500` runs that many at each level of optimisation.

use std::fmt::Write;
use std::{env, fs};

use holdfast_testbed::Cluster;

use super::{FORCE_RESTARTS, LEVELS, for_each};
use crate::tools::{program, run, shell};

const PROGRAMS_AT_EACH_LEVEL: usize = 10;

/// A section refuses a volatile write, and a constant could not be moved.
const CSMITH: &str = "csmith --no-volatiles --no-consts --no-argc --concise";

/// Turns Csmith's program into the two functions that `plain_generated.cpp` calls. Most variables move behind a
/// pointer, to wherever `place_variables` is told to put them. Every fifth stays a global.
fn adapt(original: &str) -> String {
    let (mut program, mut placing, mut filling) = (String::new(), String::new(), String::new());
    for (number, line) in original.lines().enumerate() {
        let Some((declaration, name, value)) = as_variable(line) else {
            let line = match line.trim() {
                "int main (void)" => "unsigned run_program(void)",
                "platform_main_begin();" => "crc32_context = 0xFFFFFFFF;",
                end if end.starts_with("platform_main_end(") => "return crc32_context;",
                _ => line,
            };
            writeln!(program, "{line}").unwrap();
            continue;
        };
        writeln!(program, "typedef {};", declaration.replace(name, &format!("type_{name}"))).unwrap();
        if number % 5 == 0 {
            writeln!(program, "static type_{name} {name};").unwrap();
        } else {
            writeln!(program, "static type_{name} *at_{name};\n#define {name} (*at_{name})").unwrap();
            writeln!(placing, "at_{name} = allocate(sizeof {name});").unwrap();
        }
        writeln!(filling, "{{ type_{name} first = {value} memcpy(&{name}, &first, sizeof first); }}")
            .unwrap();
    }
    format!("{program}void place_variables(void *(*allocate)(size_t)) {{\n{placing}{filling}}}\n")
}

/// Splits `static int *g_5[2] = {0, 0};` into `int *g_5[2]`, `g_5` and `{0, 0};`.
fn as_variable(line: &str) -> Option<(&str, &str, &str)> {
    let (declaration, value) = line.strip_prefix("static ")?.split_once(" = ")?;
    let name = declaration[declaration.find("g_")?..].split('[').next()?;
    Some((declaration, name, value))
}

/// Returns false if the program runs too long to be judged.
fn check(cluster: &Cluster, compiler: &str, seed: usize) -> bool {
    eprintln!("seed {seed} with {compiler}");
    let original = shell(cluster, &format!("{CSMITH} --seed {seed}"));
    fs::write(cluster.folder().join("generated.c"), adapt(&original)).unwrap();
    let c_compiler = compiler.replace("-std=c++17", "") + " -xc";
    let compile = format!("{c_compiler} -w -I/usr/include/csmith -c generated.c");
    shell(cluster, &format!("{compile} $(pkg-config --cflags holdfast-plain)"));
    let link = format!("g++ driver.o generated.o {FORCE_RESTARTS} -o generated");
    shell(cluster, &format!("{link} $(pkg-config --libs holdfast-plain)"));
    match run(cluster, &cluster.folder().join("generated"), &[]).as_str() {
        "same\n" => true,
        "slow\n" => false,
        other => panic!("seed {seed} with {compiler} printed {other:?}"),
    }
}

#[test]
fn programs_from_csmith_match_local_memory() {
    let count = env::var("HOLDFAST_PROGRAMS").map_or(PROGRAMS_AT_EACH_LEVEL, |count| count.parse().unwrap());
    for_each(&LEVELS, &["-O0", "-O3 -march=native"], |cluster, compiler| {
        let driver = program("cpp/plain_generated.cpp");
        let compile = format!("{compiler} -c '{}' -o driver.o", driver.display());
        shell(cluster, &format!("{compile} $(pkg-config --cflags holdfast-plain)"));
        // Each level has programs of its own.
        let first = 1 + LEVELS.iter().position(|level| compiler.ends_with(level)).unwrap();
        let seeds = (first..).step_by(LEVELS.len()).take(count);
        let judged = seeds.filter(|&seed| check(cluster, compiler, seed)).count();
        eprintln!("{compiler}: {judged} of {count} programs ended in time, and all were right");
        assert!(2 * judged >= count, "with {compiler}, too few programs ended in time");
    });
}
