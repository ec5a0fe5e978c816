//! Disks that fill up, hang or fail. These tests mount small file systems, so without root they say that they were skipped.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use holdfast::{Addr, Error, Space};
use holdfast_testbed::{Cluster, skip};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::directories::node_command;
use crate::load::Load;
use crate::{NODES, cluster, files, running_cluster, wait_until};

/// Gives this thread and its children mounts of their own, which go away with them.
fn may_mount() -> bool {
    // SAFETY: only unsharing the table of open files is unsound, and this leaves it shared.
    let allowed = unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.is_ok();
    match allowed {
        true => drop(shell("mount --make-rprivate /", Path::new("/"))),
        false => skip("root, to mount file systems"),
    }
    allowed
}

/// Runs a script with the path as `$0`.
fn shell(script: &str, path: &Path) -> String {
    let output = Command::new("sh").args(["-ec", script]).arg(path).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

struct Mount(PathBuf);

impl Mount {
    fn in_memory(dir: PathBuf, size_mib: u32) -> Mount {
        shell(&format!(r#"mkdir -p "$0"; mount -t tmpfs -o size={size_mib}m tmpfs "$0""#), &dir);
        Mount(dir)
    }

    fn on_loop_device(dir: PathBuf) -> Mount {
        shell(
            r#"mkdir -p "$0"; truncate -s 128M "$0.img"; mkfs.ext4 -q "$0.img"; mount -o loop "$0.img" "$0""#,
            &dir,
        );
        Mount(dir)
    }

    fn with_btrfs(dir: PathBuf) -> Mount {
        shell(
            r#"mkdir -p "$0"; truncate -s 192M "$0.img"; mkfs.btrfs -q "$0.img"; mount -o loop "$0.img" "$0""#,
            &dir,
        );
        Mount(dir)
    }

    /// Takes all the room that is free now, as another program might.
    fn fill(&self) {
        let mut filler = fs::File::options().create(true).append(true).open(self.0.join("filler")).unwrap();
        while filler.write_all(&[0; 64 << 10]).is_ok() {}
    }

    fn make_room(&self) {
        fs::remove_file(self.0.join("filler")).unwrap();
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(&self.0).output();
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

#[test]
fn full_disks_refuse_writes_and_recover_by_themselves() {
    if !may_mount() {
        return;
    }
    let mut cluster = cluster();
    let mounts: Vec<_> = (0..NODES).map(|node| Mount::in_memory(cluster.dir(node), 48)).collect();
    cluster.start_all();
    cluster.wait_healthy();
    let load = Load::start(&cluster);
    load.progress(600);

    // One full disk stops nothing, and its node can even restart.
    wait_until("node 0 is short of room", || {
        mounts[0].fill();
        cluster.status().nodes[0].problem.as_ref().is_some_and(|problem| problem.contains("disk"))
    });
    load.progress(600);
    cluster.start_node(0);
    load.progress(600);
    mounts[0].make_room();
    cluster.wait_healthy();

    wait_until("a section is refused for space", || {
        mounts.iter().for_each(Mount::fill);
        load.refused_for_space() > 0
    });
    mounts.iter().for_each(Mount::make_room);
    load.progress(600);
    cluster.kill_all();
    cluster.start_all();
    load.finish(&mut cluster);
}

/// A new program needs entries in the root's log, and its reads in the homes'.
fn assert_only_writes_are_refused(cluster: &mut Cluster, mounts: &[Mount], fill: &str) {
    let mut load = Load::start(cluster);
    load.progress(200);
    load.pause();
    let writer = Space::attach(cluster.cluster_file()).unwrap();
    wait_until("every node is short of room", || {
        mounts.iter().for_each(|mount| {
            drop(shell(&format!(r#"mkdir -p "$0/other"; cd "$0/other"; {fill}"#), &mount.0))
        });
        let nodes = cluster.status().nodes;
        nodes.iter().all(|node| node.problem.as_ref().is_some_and(|problem| problem.contains("disk")))
    });
    wait_until("a write is refused for space", || {
        let result = writer.run(|section| {
            let block = section.alloc(1 << 20, Addr::NULL)?;
            section.write(block, &vec![1; 1 << 20])
        });
        matches!(result, Err(Error::NoSpace(_)))
    });
    for _ in 0..3 {
        load.check(cluster, Duration::from_secs(30)).unwrap();
    }
    mounts.iter().for_each(|mount| fs::remove_dir_all(mount.0.join("other")).unwrap());
    load.resume();
    load.progress(200);
    load.finish(cluster);
}

#[test]
fn disks_without_a_free_inode_refuse_writes_and_serve_reads() {
    if !may_mount() {
        return;
    }
    let mut cluster = cluster();
    let mounts: Vec<_> = (0..NODES).map(|node| Mount::in_memory(cluster.dir(node), 96)).collect();
    mounts.iter().for_each(|mount| drop(shell(r#"mount -o remount,nr_inodes=200 "$0""#, &mount.0)));
    cluster.start_all();
    cluster.wait_healthy();
    assert_only_writes_are_refused(&mut cluster, &mounts, "seq 200 | xargs touch || true");
}

/// Some room comes back with each of the first few transactions.
const FILL_BTRFS: &str = "for size in 1M 64k 4k 4k; do dd if=/dev/zero bs=$size >> filler || sync -f .; done";

fn may_mount_btrfs() -> bool {
    let _ = Command::new("modprobe").arg("btrfs").output();
    let is_known = fs::read_to_string("/proc/filesystems").unwrap().contains("btrfs");
    if !is_known {
        skip("a kernel with btrfs");
    }
    is_known && may_mount()
}

#[test]
fn full_disks_that_copy_on_write_refuse_writes_and_serve_reads() {
    if !may_mount_btrfs() {
        return;
    }
    let mut cluster = cluster();
    let mounts: Vec<_> = (0..NODES).map(|node| Mount::with_btrfs(cluster.dir(node))).collect();
    cluster.start_all();
    cluster.wait_healthy();
    assert_only_writes_are_refused(&mut cluster, &mounts, FILL_BTRFS);
}

#[test]
fn so_do_they_if_the_directories_were_copied_there() {
    if !may_mount_btrfs() {
        return;
    }
    let mut cluster = running_cluster();
    let mut earlier = Load::start(&cluster);
    earlier.progress(20);
    earlier.pause();
    cluster.kill_all();
    let mounts = Vec::from_iter((0..NODES).map(|node| {
        shell(r#"mv "$0" "$0.old""#, &cluster.dir(node));
        let mount = Mount::with_btrfs(cluster.dir(node));
        shell(r#"cp "$0.old"/* "$0""#, &mount.0);
        mount
    }));
    cluster.start_all();
    cluster.wait_healthy();
    assert_only_writes_are_refused(&mut cluster, &mounts, FILL_BTRFS);
    earlier.finish(&mut cluster);
}

/// Each node holds one home of a sixth of the disk, so their three checkpoints do not fit at once.
#[test]
fn nodes_that_share_a_disk_of_twice_their_data_never_run_short() {
    if !may_mount() {
        return;
    }
    let mut cluster = Cluster::create(NODES, 1, |_| {});
    let folder = cluster.folder().to_owned();
    let description = fs::read(cluster.cluster_file()).unwrap();
    let _mount = Mount::in_memory(folder.clone(), 6 * 96);
    fs::write(cluster.cluster_file(), description).unwrap();
    cluster.start_all();
    cluster.wait_healthy();

    let is_gone = |path: &PathBuf| !path.exists();
    let mut bench = Command::new(holdfast_testbed::binary());
    bench.args("bench rewrite --data 96MiB --whole-pages --threads 8 --rate 1000 --seconds 4".split(' '));
    bench.arg("--cluster").arg(cluster.cluster_file());
    // Until every node has replaced a checkpoint of all the data.
    let mut whole: Vec<PathBuf> = Vec::new();
    while whole.is_empty() || !whole.iter().all(is_gone) {
        let output = bench.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        (0..NODES).for_each(|node| assert!(!cluster.log(node).contains("room"), "{}", cluster.log(node)));
        if whole.is_empty() {
            whole = (0..NODES).flat_map(|node| files(&cluster.dir(node), "checkpoint")).collect();
        }
    }
}

/// After a power loss the nodes start on their empty mount points, and wait there.
#[test]
fn volumes_that_are_mounted_after_the_nodes_have_started_are_served_whole() {
    if !may_mount() {
        return;
    }
    let mut cluster = running_cluster();
    let load = Load::start(&cluster);
    load.progress(100);
    cluster.kill_all();
    let dirs = Vec::from_iter((0..NODES).map(|node| cluster.dir(node)));
    for dir in &dirs {
        shell(r#"mv "$0" "$0.volume"; mkdir "$0""#, dir);
    }
    cluster.start_all();
    wait_until("the nodes have begun empty logs", || dirs.iter().all(|dir| !files(dir, "log").is_empty()));
    let _mounts = Vec::from_iter(dirs.into_iter().map(|dir| {
        shell(r#"mount --bind "$0.volume" "$0""#, &dir);
        Mount(dir)
    }));
    cluster.wait_healthy();
    load.progress(100);
    load.finish(&mut cluster);
}

#[test]
fn a_disk_that_hangs_is_done_without() {
    if !may_mount() {
        return;
    }
    let mut cluster = cluster();
    let mount = Mount::on_loop_device(cluster.dir(0));
    cluster.start_all();
    cluster.wait_for("node 0 to lead", |status| status.homes.iter().any(|home| home.group.leader == Some(0)));
    let load = Load::start(&cluster);
    load.progress(100);
    shell(r#"fsfreeze --freeze "$0""#, &mount.0);
    load.progress(1000);
    shell(r#"fsfreeze --unfreeze "$0""#, &mount.0);
    load.finish(&mut cluster);
}

#[test]
fn a_mount_that_hangs_beside_the_nodes_directories_is_not_touched() {
    let Ok(fuse) = fs::File::options().read(true).write(true).open("/dev/fuse") else {
        return skip("/dev/fuse");
    };
    if !may_mount() {
        return;
    }
    let mut cluster = cluster();
    let mount = Mount(cluster.folder().join("remote"));
    // Nobody answers for it, as for a file server that is down, until this is closed. That comes before the unmounting.
    let server = fuse;
    let script = r#"mkdir "$0"; mount -ci -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 none "$0""#;
    let mut command = Command::new("sh");
    command.args(["-ec", script]).arg(&mount.0).stdin(server.try_clone().unwrap());
    assert!(command.status().unwrap().success());
    drop(command);

    cluster.start_all();
    cluster.wait_healthy();
    let load = Load::start(&cluster);
    load.progress(1000);
    load.finish(&mut cluster);
}

#[test]
fn a_failed_flush_stops_the_node() {
    if !may_mount() {
        return;
    }
    let mut cluster = cluster();
    let mount = Mount::on_loop_device(cluster.dir(0));
    let mut node = node_command(&cluster, 0, &mount.0).spawn().unwrap();
    (1..NODES).for_each(|node| cluster.start_node(node));
    cluster.wait_healthy();
    let load = Load::start(&cluster);
    load.progress(100);

    shell(
        r#"device=$(findmnt -no SOURCE "$0"); truncate -s 0 "$0.img"; losetup --set-capacity $device"#,
        &mount.0,
    );
    wait_until("the node has stopped", || node.try_wait().unwrap().is_some());
    let output = node.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("Check the path and the disk"));
    load.progress(100);

    drop(mount);
    cluster.start_node(0);
    load.finish(&mut cluster);
}
