//! A program that runs out of files. Each test runs itself again as that program.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use holdfast::Options;

use super::*;

const CLUSTER_FILE: &str = "HOLDFAST_TEST_SHORT_OF_FILES";

fn in_a_process_with_few_files(test: &str, program: fn(&Path)) {
    if let Some(cluster_file) = std::env::var_os(CLUSTER_FILE) {
        // SAFETY: the pointer is to a live `rlimit`.
        let set =
            unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 64, rlim_max: 64 }) };
        assert_eq!(set, 0);
        return program(cluster_file.as_ref());
    }
    let cluster = Cluster::start(1, HOMES);
    let child = Command::new(std::env::current_exe().unwrap())
        .args([test, "--nocapture"])
        .env(CLUSTER_FILE, cluster.cluster_file())
        .output()
        .unwrap();
    let has_passed = String::from_utf8_lossy(&child.stdout).contains("1 passed");
    assert!(has_passed, "{}", String::from_utf8_lossy(&child.stderr));
}

fn take_all_files() -> Vec<File> {
    std::iter::from_fn(|| File::open("/dev/null").ok()).collect()
}

#[test]
fn a_lane_that_could_not_start_starts_once_there_are_files() {
    in_a_process_with_few_files("a_lane_that_could_not_start", |cluster_file| {
        let mut options = Options::default();
        options.lanes = 2;
        options.sections_per_lane = 1;
        let space = Space::attach_with(cluster_file, options).unwrap();
        set(&space, at(0), 1);

        let files = take_all_files();
        let _crowd: Vec<Section> = (0..8).map(|_| space.begin().unwrap()).collect();
        set(&space, at(0), 2);
        assert_eq!(space.traffic().len(), 1);

        drop(files);
        let began = Instant::now();
        while space.traffic().len() < 2 {
            assert!(began.elapsed() < Duration::from_secs(20), "the second lane never started");
            assert_eq!(current(&space, at(0)), 2);
        }
    });
}

#[test]
fn a_program_that_has_no_file_for_a_connection_is_told_so() {
    in_a_process_with_few_files("a_program_that_has_no_file", |cluster_file| {
        let mut files = take_all_files();
        // Enough for a lane's epoll and its waker.
        files.truncate(files.len() - 2);
        let refusal = Space::attach(cluster_file).err();
        assert!(
            matches!(&refusal, Some(Error::Unavailable(why)) if why.contains("out of files")),
            "{refusal:?}"
        );
        drop(files);
        set(&Space::attach(cluster_file).unwrap(), at(0), 1);
    });
}
