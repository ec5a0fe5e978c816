//! Loads and snapshots from C and C++, and loaders that are killed or paused while they save their chunks.

use std::path::{Path, PathBuf};

use holdfast::{Addr, SPACE_BASE, Space};
use holdfast_testbed::Cluster;

use crate::tools::{Running, compile, program, run};

const MIB: u64 = 1 << 20;

fn build(cluster: &Cluster, compiler: &str) -> PathBuf {
    let compiler =
        format!("{compiler} -Wl,--wrap=hf_read,--wrap=hf_write,--wrap=hf_borrow_page,--wrap=hf_finish");
    compile(cluster, &compiler, &program("cpp/containers/loads.cpp"), "holdfast-plain")
}

/// Lets a loader run in short spells, until the homes have some of its chunks.
fn stopped_in_mid_upload(cluster: &mut Cluster, binary: &Path) -> Running {
    let mut loader = Running::start(cluster, binary, "load_and_check");
    loader.on("loading", |loader| loader.signal("STOP"));
    cluster.wait_for("some chunks", |status| {
        if status.used_bytes < 2 * MIB {
            loader.signal("CONT");
            std::thread::sleep(std::time::Duration::from_millis(20));
            loader.signal("STOP");
        }
        status.used_bytes >= 2 * MIB
    });
    loader
}

fn await_empty_space(cluster: &mut Cluster, space: &Space) {
    let is_all_free =
        || space.begin().unwrap().alloc_at(Addr(SPACE_BASE), space.len_bytes() as usize).is_ok();
    cluster.wait_for("an empty space", |status| status.used_bytes < MIB && is_all_free());
}

#[test]
fn loads_and_snapshots_work_with_both_kinds_of_pointer() {
    for compiler in ["g++ -O0", "clang++ -O2 -std=c++17"] {
        let cluster = Cluster::start(1, 2);
        let binary = build(&cluster, compiler);
        run(&cluster, &binary, &["small_loads"]);
        run(&cluster, &binary, &["snapshots"]);
    }
}

#[test]
fn a_killed_loader_leaves_nothing() {
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, "g++ -O2");
    let bystander = Space::attach(cluster.cluster_file()).unwrap();
    drop(stopped_in_mid_upload(&mut cluster, &binary));
    await_empty_space(&mut cluster, &bystander);

    drop(bystander);
    drop(stopped_in_mid_upload(&mut cluster, &binary));
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_healthy();
    let latecomer = Space::attach(cluster.cluster_file()).unwrap();
    await_empty_space(&mut cluster, &latecomer);
}

#[test]
fn a_paused_loader_harms_no_block_that_took_its_place_and_loads_again() {
    const PART: usize = 8 << 20;
    let mut cluster = Cluster::start(3, 3);
    let binary = build(&cluster, "g++ -O2");
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let loader = stopped_in_mid_upload(&mut cluster, &binary);
    await_empty_space(&mut cluster, &space);
    // Arenas lie at the bottom of the space.
    let successor = Addr(SPACE_BASE);
    space.run(|section| section.alloc_at(successor, 20 * PART)).unwrap();

    loader.signal("CONT");
    loader.finish();
    let mut bytes = vec![1; PART];
    for part in 0..20 {
        space.run_read_only(|section| section.read(successor + (part * PART) as u64, &mut bytes)).unwrap();
        assert!(bytes == vec![0; PART]);
    }
    space.run(|section| section.free(successor)).unwrap();
    run(&cluster, &binary, &["remove_atlas"]);
    assert_eq!(space.run_read_only(|section| section.allocations()), Ok(vec![]));
    space.run(|section| section.alloc_at(successor, space.len_bytes() as usize)).unwrap();
}
