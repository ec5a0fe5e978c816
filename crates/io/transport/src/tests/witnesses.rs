use holdfast_wire::keys::Revocations;
use holdfast_wire::{NodeId, Role, View};

use super::{Process, cluster, deliver};
use crate::{ClusterFile, Witnesses};

/// Each of a cluster's `machines` is the list of its nodes, which share a key. Node 0 offers an epoch, and those in `heard` answer.
/// Nodes of the other machines say that node 0 was removed if `is_removed`, and it claims later news.
fn takes_epoch(machines: &[&[NodeId]], heard: &[NodeId], is_removed: bool) -> bool {
    let machine_of = |node| machines.iter().position(|nodes| nodes.contains(&node)).unwrap();
    let mut layout = cluster(machines.concat().len()).layout;
    for (node, info) in (0..).zip(&mut layout.nodes) {
        info.address = info.address.replace("127.0.0.1", &format!("127.0.0.{}", 1 + machine_of(node)));
    }
    let cluster = ClusterFile::create(layout).unwrap();
    let grant =
        |nodes: &&[NodeId]| cluster.grant(&Vec::from_iter(nodes.iter().copied().map(Role::Node))).unwrap();
    let files = Vec::from_iter(machines.iter().map(grant));
    let mut program = Process::compute(&cluster);
    let mut witnesses = Witnesses::new(&cluster, &mut program.endpoint);
    let mut running = Vec::new();
    for &id in heard {
        let mut node = Process::node(&files[machine_of(id)], id);
        if is_removed {
            let (removed, removed_as_of) = if machine_of(id) == 0 { ([99], 20) } else { ([0], 10) };
            node.endpoint.revoke(&Revocations {
                removed: removed.into(),
                removed_as_of,
                ..Revocations::default()
            });
        }
        deliver(&mut program, &mut node);
        deliver(&mut node, &mut program);
        witnesses.hear(id, (id == 0).then_some(7));
        running.push(node);
    }
    witnesses.advance(&mut program.endpoint, &View::initial(&cluster.layout)) == Some(7)
}

#[test]
fn the_second_witness_is_on_another_machine_unless_one_can_serve() {
    let three: &[&[NodeId]] = &[&[0, 1], &[2], &[3]];
    assert!(!takes_epoch(three, &[0], false));
    assert!(!takes_epoch(three, &[0, 1], false));
    assert!(takes_epoch(three, &[0, 3], false));
    assert!(!takes_epoch(&[&[0, 1, 2]], &[0], false));
    assert!(takes_epoch(&[&[0, 1, 2]], &[0, 2], false));
    assert!(takes_epoch(&[&[0]], &[0], false));
}

#[test]
fn a_removed_node_cannot_clear_itself_by_claiming_later_news() {
    assert!(!takes_epoch(&[&[0], &[1], &[2]], &[0, 1, 2], true));
}
