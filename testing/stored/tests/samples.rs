mod model;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use holdfast::collections::{Array, Map};
use holdfast::{Addr, Ptr, Result, Section, Space};
use holdfast_stored::handles::{Handles, PAGE};
use holdfast_stored::{Bank, Depot, TELLERS, check, transfer, use_up};
use holdfast_testbed::{Cluster, binary};
use rustix::fs::{FlockOperation, flock};
use tempfile::TempDir;

use self::model::{Model, Thing};

fn sample(commit: &str, file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("samples").join(commit).join(file)
}

fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn attach(cluster: &Cluster) -> Space {
    Space::attach(cluster.cluster_file()).unwrap()
}

fn version_of_a_new_map(space: &Space) -> u32 {
    let map = space.run(|section| Map::<u64, u64>::create(section, 0)).unwrap();
    space.run(|section| map.destroy(section)).unwrap();
    holdfast::bytemuck::cast::<_, [u32; 8]>(map)[7] % 256
}

/// The step that a root of release 0.1.0 needs, since it has no layout.
fn record_missing_layouts(space: &Space) {
    if space.run(|section| section.root_layout("depot")).unwrap().is_none() {
        assert!(check(space).unwrap_err().to_string().contains("call record_layout"));
        space
            .run(|section| {
                section.record_layout::<Depot>("depot")?;
                section.record_layout::<Bank>("bank")
            })
            .unwrap();
    }
}

fn restored(backup: &Path) -> Cluster {
    let cluster = Cluster::start(3, 5);
    let mut restore = Command::new(binary());
    restore.args(["restore", "--cluster"]).arg(cluster.cluster_file());
    run(restore.arg("--from").arg(backup));
    cluster
}

fn depot(space: &Space) -> Depot {
    let load = |section: &mut Section| {
        let depot = section.root::<Depot>("depot")?.unwrap();
        section.load(depot)
    };
    space.run_read_only(load).unwrap()
}

fn its_backup_opens_whole(commit: &str) {
    let cluster = restored(&sample(commit, "space.backup"));
    let space = attach(&cluster);
    record_missing_layouts(&space);
    assert!(check(&space).unwrap().iter().all(|&made| made > 0));
    assert_eq!(version_of_a_new_map(&space), 4);
    let (depot, blocks) = (depot(&space), space.run_read_only(Section::allocations).unwrap());
    use_up(&space).unwrap();

    // Each of its blocks now comes back, as zeros and then as ones.
    let old = [Thing::Array(depot.array), Thing::Map(depot.map), Thing::Queue(depot.sharded)];
    for thing in old {
        let len = blocks.iter().find(|block| block.addr == thing.addr()).unwrap().len as usize;
        space.run(|section| section.alloc_at(thing.addr(), len)).unwrap();
        thing.assert_refused(&space, 1);
        space.run(|section| section.write(thing.addr(), &1_u64.to_le_bytes().repeat(len / 8))).unwrap();
        thing.assert_refused(&space, 1);
    }
}

/// The samples' addresses are fixed, so runs on one machine take turns. The turn lasts while the file is open.
fn unpack(commit: &str) -> (File, TempDir) {
    let turn = File::create(std::env::temp_dir().join("holdfast-samples.lock")).unwrap();
    flock(&turn, FlockOperation::LockExclusive).unwrap();
    let folder = tempfile::tempdir().unwrap();
    run(Command::new("tar").arg("-xzf").arg(sample(commit, "cluster.tar.gz")).current_dir(&folder));
    (turn, folder)
}

fn its_cluster_opens_whole(commit: &str) {
    let (_turn, folder) = unpack(commit);
    let confirmed = fs::read_to_string(folder.path().join("confirmed")).unwrap();
    let confirmed: Vec<u64> = confirmed.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(confirmed.len(), TELLERS);

    let mut cluster = Cluster::open(folder);
    for node in 0..4 {
        run(Command::new(binary()).args(["inspect", "--dir"]).arg(cluster.dir(node)));
    }
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(&cluster);
    record_missing_layouts(&space);
    let mut counts = check(&space).unwrap();
    for (made, confirmed) in counts.iter().zip(confirmed) {
        assert!((confirmed..=confirmed + 1).contains(made), "{made} transfers of {confirmed} confirmed");
    }

    cluster.wait_for("level 3", |status| status.level == 3);

    // New entries behind old ones, and a copy of old state.
    for (teller, made) in (0..).zip(&mut counts) {
        *made += 1;
        assert_eq!(space.run(|section| transfer(section, &teller)).unwrap(), *made);
    }
    drop(space);
    cluster.wipe(0);
    cluster.start_node(0);
    cluster.wait_healthy();
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_healthy();
    cluster.kill(1);
    let space = attach(&cluster);
    assert_eq!(check(&space).unwrap(), counts);
    use_up(&space).unwrap();
}

#[test]
fn the_directories_and_the_backup_of_release_0_4_open_whole() {
    its_cluster_opens_whole("4d75c084");
    its_backup_opens_whole("4d75c084");
}

#[test]
fn the_directories_and_the_backup_of_release_0_3_open_whole() {
    its_cluster_opens_whole("3d4daf35");
    its_backup_opens_whole("3d4daf35");
}

#[test]
fn the_directories_and_the_backup_of_release_0_2_open_whole() {
    its_cluster_opens_whole("34c91f82");
    its_backup_opens_whole("34c91f82");
}

#[test]
fn disk_20_opens_whole() {
    its_cluster_opens_whole("5f2998a6");
}

#[test]
fn backup_4_opens_whole() {
    its_backup_opens_whole("5f2998a6");
}

#[test]
fn disk_19_and_cluster_file_3_open_whole() {
    its_cluster_opens_whole("94057aa9");
}

#[test]
fn backup_3_with_collections_2_opens_whole() {
    its_backup_opens_whole("94057aa9");
}

#[test]
fn backup_2_with_collections_1_opens_whole() {
    its_backup_opens_whole("b30b8ef7");
}

#[test]
fn a_map_of_collections_1_grows_as_that_layout_has_it() -> Result<()> {
    let cluster = restored(&sample("b30b8ef7", "space.backup"));
    let space = attach(&cluster);
    record_missing_layouts(&space);
    let map = depot(&space).map;
    space.run(|section| (0..4000).try_for_each(|key| map.insert(section, &key, &key).map(drop)))?;
    // It has 16 buckets of 256 bytes and then 8, by XXH3 with the depth as its seed.
    space.run_read_only(|section| {
        for key in 0..4000_u64 {
            let (mut table, mut depth) = (map.addr().0, 0);
            let bucket: [u64; 32] = loop {
                let index = xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), depth)
                    % if depth == 0 { 16 } else { 8 };
                let bucket: [u64; 32] = section.load(Ptr::at(Addr(table + index * 256)))?;
                (table, depth) = (bucket[1] % (1 << 48), depth + 1);
                if table == 0 {
                    break bucket;
                }
            };
            assert!(bucket[2..].chunks(2).take(bucket[0] as usize % 256).any(|entry| entry == [key, key]));
            assert_eq!(map.get(section, &key)?, Some(key));
        }
        Ok(())
    })
}

#[test]
fn stale_handles_are_refused_while_memory_is_reused_and_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    let (space, mut model) = (attach(&cluster), Model::new(1));
    model.run(&mut cluster, &space, 600);
    assert!(model.reused.len() >= 20, "only {} handles led to something live", model.reused.len());
}

/// A cluster with collections that have no serials.
fn with_old_handles() -> (Cluster, Space, Handles) {
    let cluster = restored(&sample("3d4daf35-handles", "space.backup"));
    let space = attach(&cluster);
    let load = |section: &mut Section| {
        let handles = section.root::<Handles>("handles")?.unwrap();
        section.load(handles)
    };
    let handles = space.run_read_only(load).unwrap();
    (cluster, space, handles)
}

#[test]
fn stale_handles_without_serials_are_refused_also_after_a_restore() {
    let (mut cluster, space, handles) = with_old_handles();
    let mut model = Model::new(2);
    model.adopt(&handles.live);
    model.check(&space);
    model.run(&mut cluster, &space, 200);
    assert!(model.reused.len() >= 10, "only {} handles led to something live", model.reused.len());

    let later = cluster.folder().join("later.backup");
    run(Command::new(binary())
        .args(["backup", "--cluster"])
        .arg(cluster.cluster_file())
        .arg("--out")
        .arg(&later));
    let mut next = restored(&later);
    drop((space, cluster));
    let space = attach(&next);
    model.check(&space);
    model.run(&mut next, &space, 100);
}

#[test]
fn an_old_block_at_its_start_lets_no_stale_handle_into_newer_ones() -> Result<()> {
    let (_cluster, space, handles) = with_old_handles();
    for thing in Thing::all_of(handles.under_a_page) {
        space.run(|section| section.alloc_at(thing.addr() + PAGE as u64, PAGE))?;
        // This is an element, or a shard, on the second page.
        thing.assert_refused(&space, 1023);
    }
    Ok(())
}

#[test]
fn a_handle_whose_memory_was_allocated_again_before_the_upgrade_is_refused_after_it() {
    let (_cluster, space, handles) = with_old_handles();
    let written = space.run(|section| handles.under_its_like.set(section, 0, &9));
    holdfast_known::known_issue("old-handle-reused-early", "overwrote", || {
        assert!(written.is_err(), "it overwrote another block")
    });
    let read = space.run_read_only(|section| handles.under_a_larger.get(section, 0));
    holdfast_known::known_issue("old-handle-reused-early", "has read", || {
        assert!(read.is_err(), "it has read another block")
    });
}

#[test]
fn a_stale_handle_neither_writes_nor_frees_a_larger_block_from_before_the_upgrade() {
    let (_cluster, space, Handles { under_a_larger: stale, .. }) = with_old_handles();
    let is_refused =
        |result: Result<()>| result.is_err_and(|error| error.to_string().contains("was destroyed"));
    assert!(is_refused(space.run(|section| stale.set(section, 0, &9))));
    assert!(is_refused(space.run(|section| stale.get(section, 0).map(drop))));
    assert!(is_refused(space.run(|section| stale.destroy(section))));
}

/// C++ made a page of elements, and then lowered the handle's count.
#[test]
fn an_old_array_that_was_lengthened_to_align_it_can_be_written() -> Result<()> {
    let (_cluster, space, handles) = with_old_handles();
    let page = handles.live.iter().find(|trio| trio.array.len() == PAGE / 8).unwrap().array;
    let mut words: [u32; 8] = holdfast::bytemuck::cast(page);
    (words[2], words[6]) = (3, 64);
    let aligned: Array<[u64; 8]> = holdfast::bytemuck::cast(words);
    space.run(|section| aligned.set(section, 2, &[9; 8]))?;
    space.run(|section| aligned.destroy(section))
}

#[test]
fn one_shard_of_an_old_queue_can_be_written() -> Result<()> {
    let (_cluster, space, handles) = with_old_handles();
    let queue = handles.live.iter().find(|trio| trio.queue.shard_count() == 40).unwrap().queue;
    for index in [0, 1, 39] {
        space.run(|section| queue.shard(index)?.push(section, 1, &1))?;
    }
    Ok(())
}

/// The directories of release 0.3.0. Its turn lasts while the file is open.
fn cluster_of_release_0_3() -> (File, Cluster) {
    let (turn, folder) = unpack("3d4daf35");
    let mut cluster = Cluster::open(folder);
    cluster.start_all();
    cluster.wait_healthy();
    (turn, cluster)
}

#[test]
fn a_queue_of_release_0_3_gains_claims() {
    let (_turn, mut cluster) = cluster_of_release_0_3();
    let space = attach(&cluster);
    let queue = depot(&space).sharded;
    let claim = |section: &mut Section| queue.claim(section, Duration::ZERO, None);

    let leaver = attach(&cluster);
    let entries = || BTreeSet::from_iter(space.run(|section| queue.entries(section)).unwrap());
    let mut expected = entries();
    (0..20).for_each(|_| assert!(leaver.run(claim).unwrap().is_some()));
    drop(leaver);
    let done = space.run(claim).unwrap().unwrap();
    space.run(|section| queue.complete(section, &done)).unwrap();
    assert!(expected.remove(&(done.priority, done.value)));
    cluster.wait_for("the jobs to come back", |_| entries() == expected);
}
