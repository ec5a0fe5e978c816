//! Replicas that differ on real disks, from what `status` says to the restored data.

use bytes::Bytes;
use holdfast_storage::{Config, RealDisk, Storage, inspect};
use holdfast_testbed::Cluster;
use holdfast_wire::disk::{DiskOp, Entry, Record, Remains, Replay};
use holdfast_wire::time::Now;
use holdfast_wire::{GroupId, NodeId};

use crate::force::Salvage;
use crate::identity::{await_quiet, get, put};
use crate::*;

const VALUE: [u8; 8] = *b"theright";

struct RecordsOfHome(Vec<Record>);

impl Replay for RecordsOfHome {
    fn record(&mut self, record: Record) {
        self.0.extend(Some(record).filter(|record| record.group() == GroupId::Home(0)));
    }
    fn chunk(&mut self, _: GroupId, _: Bytes) {}
    fn pages_lost(&mut self, _: GroupId, _: Vec<u64>) {}
    fn checkpoint_damaged(&mut self, _: GroupId) {}
    fn set_aside(&mut self, _: GroupId, _: Remains) {}
}

/// Logs the home's records again on a stopped node, with another value under good checksums.
fn forge(cluster: &Cluster, node: NodeId) {
    let open = || RealDisk::open(&cluster.dir(node)).unwrap();
    let identity = inspect(open()).unwrap().identity;
    let mut records = RecordsOfHome(Vec::new());
    let mut storage = Storage::open(open(), identity, Config::default(), &mut records).unwrap();
    for record in &mut records.0 {
        let Record::Entry { entry, .. } = record else { continue };
        let mut commands = entry.commands().to_vec();
        if let Some(at) = commands.windows(8).position(|bytes| bytes == VALUE) {
            commands[at] ^= 1;
            entry.data = Entry::seal(&commands);
        }
    }
    storage.submit(DiskOp::Append { batch: 1, records: records.0 }).unwrap();
    storage.run(Now::ZERO).unwrap();
}

#[test]
fn status_names_the_node_that_differs_and_a_salvage_without_it_has_the_right_bytes() {
    let mut cluster = Cluster::start(3, 1);
    put(&attach(cluster.folder()), u64::from_le_bytes(VALUE));
    await_quiet(&mut cluster);
    cluster.kill_all();
    forge(&cluster, 1);
    for _ in 0..2 {
        cluster.start_all();
        cluster.wait_for("a halt", |status| status.homes[0].digests.len() >= 2);
        let status = cluster.status();
        assert!(status.homes[0].digests.iter().any(|digest| digest.nodes == [1].into()), "{status}");
        assert!(status.verdict().starts_with("HALTED"), "{status}");
        cluster.kill_all();
    }

    let salvage = Salvage::begin(&mut cluster, &[1]);
    assert_contains(&salvage.force(), "home 0: goes on from node");
    assert_eq!(get(&attach(salvage.restore().folder())), Ok(u64::from_le_bytes(VALUE)));
}
