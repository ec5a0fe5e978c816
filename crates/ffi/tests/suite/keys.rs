//! Refused keys, from C and C++.

use holdfast_testbed::{Cluster, binary};

use crate::tools::{as_user, compile, program, run, succeed};

#[test]
fn a_refusal_names_its_cause() {
    let cluster = Cluster::start(1, 2);
    let holdfast = |words: &str| -> String {
        succeed(as_user(&cluster, binary()).args(words.split(' ')).args(["--cluster", "cluster.toml"]))
    };
    holdfast("grant program --out program.toml");
    holdfast("grant read-only --out reader.toml");
    let said = holdfast("grant program --out revoked.toml");
    holdfast(&format!("revoke {}", &said.split_once("key ").unwrap().1[..16]));
    run(&cluster, &compile(&cluster, "g++ -std=c++20", &program("cpp/keys.cpp"), "holdfast"), &[]);
}
