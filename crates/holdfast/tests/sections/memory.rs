//! A program that is short of memory. The test runs itself again as that program.

use std::process::Command;

use holdfast::collections::Array;

use super::*;

const CLUSTER_FILE: &str = "HOLDFAST_TEST_SHORT_OF_MEMORY";

#[test]
fn a_copy_of_an_array_that_the_process_has_no_room_for_is_refused() {
    const BYTES: usize = 768 << 20;
    let Some(cluster_file) = std::env::var_os(CLUSTER_FILE) else {
        let cluster = Cluster::start(1, HOMES);
        let child = Command::new(std::env::current_exe().unwrap())
            .args(["a_copy_of_an_array_that_the_process", "--nocapture"])
            .env(CLUSTER_FILE, cluster.cluster_file())
            .output()
            .unwrap();
        let has_passed = String::from_utf8_lossy(&child.stdout).contains("1 passed");
        return assert!(has_passed, "{}", String::from_utf8_lossy(&child.stderr));
    };
    let space = Space::attach(cluster_file).unwrap();
    let array = space.run(|section| Array::<u8>::create(section, BYTES)).unwrap();
    let limit = libc::rlimit { rlim_cur: BYTES as u64, rlim_max: BYTES as u64 };
    // SAFETY: the pointer is to a live `rlimit`.
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_DATA, &limit) }, 0);
    let refusal = space.run(|section| array.to_vec(section)).err();
    assert!(matches!(&refusal, Some(Error::Invalid(why)) if why.contains("no memory")), "{refusal:?}");
}
