use holdfast_wire::keys::Revocations;
use holdfast_wire::{NodeId, Role, View};

use super::{Process, cluster, deliver};
use crate::{ClusterFile, Witnesses};

/// Node 0 offers an epoch to a program, and those in `heard` answer.
struct Attach<'a> {
    /// The nodes of each.
    machines: &'a [&'a [NodeId]],
    /// The nodes that share each key.
    keys: &'a [&'a [NodeId]],
    /// The program's file lists so many nodes.
    listed: usize,
    /// The nodes that this one says were removed, and as of when.
    removals: fn(NodeId) -> (&'static [NodeId], u64),
}

impl Attach<'_> {
    fn on<'a>(machines: &'a [&'a [NodeId]]) -> Attach<'a> {
        Attach { machines, keys: machines, listed: usize::MAX, removals: |_| (&[], 0) }
    }

    fn takes_epoch(&self, heard: &[NodeId]) -> bool {
        let place = |lists: &[&[NodeId]], node| lists.iter().position(|nodes| nodes.contains(&node)).unwrap();
        let mut layout = cluster(self.machines.concat().len()).layout;
        for (node, info) in (0..).zip(&mut layout.nodes) {
            let host = format!("127.0.0.{}", 1 + place(self.machines, node));
            info.address = info.address.replace("127.0.0.1", &host);
        }
        let cluster = ClusterFile::create(layout).unwrap();
        let grant = |nodes: &&[NodeId]| {
            cluster.grant(&Vec::from_iter(nodes.iter().copied().map(Role::Node))).unwrap()
        };
        let files = Vec::from_iter(self.keys.iter().map(grant));
        let mut program = Process::compute(&cluster);
        // So that no link is ended, and all get their say, as when they speak at once.
        program.endpoint.revoke(&Revocations { removed_as_of: u64::MAX, ..Revocations::default() });
        let mut programs_file = cluster.clone();
        programs_file.layout.nodes.truncate(self.listed);
        let mut witnesses = Witnesses::new(&programs_file, &mut program.endpoint);
        let mut running = Vec::new();
        for &id in heard {
            let mut node = Process::node(&files[place(self.keys, id)], id);
            let (removed, removed_as_of) = (self.removals)(id);
            let removed = removed.iter().copied().collect();
            node.endpoint.revoke(&Revocations { removed, removed_as_of, ..Revocations::default() });
            deliver(&mut program, &mut node);
            deliver(&mut node, &mut program);
            witnesses.hear(id, (id == 0).then_some(7));
            running.push(node);
        }
        witnesses.advance(&mut program.endpoint, &View::initial(&cluster.layout)) == Some(7)
    }
}

#[test]
fn the_second_witness_is_on_another_machine_unless_one_can_serve() {
    let three = Attach::on(&[&[0, 1], &[2], &[3]]);
    assert!(!three.takes_epoch(&[0]));
    assert!(!three.takes_epoch(&[0, 1]));
    assert!(three.takes_epoch(&[0, 3]));
    assert!(!Attach::on(&[&[0, 1, 2]]).takes_epoch(&[0]));
    assert!(Attach::on(&[&[0, 1, 2]]).takes_epoch(&[0, 2]));
    assert!(Attach::on(&[&[0]]).takes_epoch(&[0]));
}

#[test]
fn one_machine_is_not_both_witnesses_though_its_nodes_have_a_key_each() {
    let three = Attach { keys: &[&[0], &[1], &[2], &[3]], ..Attach::on(&[&[0, 1], &[2], &[3]]) };
    assert!(!three.takes_epoch(&[0, 1]));
    assert!(three.takes_epoch(&[0, 1, 2]));
}

#[test]
fn a_node_that_was_added_later_is_a_witness_if_it_has_a_key_of_its_own() {
    let grown = Attach { listed: 3, ..Attach::on(&[&[0, 4], &[1], &[2], &[3]]) };
    assert!(!grown.takes_epoch(&[0, 4]));
    assert!(grown.takes_epoch(&[0, 3]));
}

#[test]
fn listed_machines_are_two_witnesses_though_all_share_one_key() {
    let grown = Attach { keys: &[&[0, 1, 2, 3, 4]], listed: 3, ..Attach::on(&[&[0, 4], &[1], &[2], &[3]]) };
    assert!(!grown.takes_epoch(&[0, 4]));
    assert!(grown.takes_epoch(&[0, 2]));
}

#[test]
fn one_granted_key_is_not_both_witnesses() {
    let impostor =
        Attach { keys: &[&[0, 3], &[1], &[2]], listed: 3, ..Attach::on(&[&[0], &[1], &[2], &[3]]) };
    assert!(!impostor.takes_epoch(&[0, 3]));
    assert!(impostor.takes_epoch(&[0, 3, 1]));
}

#[test]
fn a_removed_node_cannot_clear_itself_by_claiming_later_news() {
    let removals = |node| if node == 0 { (&[99][..], 20) } else { (&[0][..], 10) };
    assert!(!Attach { removals, ..Attach::on(&[&[0], &[1], &[2]]) }.takes_epoch(&[0, 1, 2]));
}

#[test]
fn a_removed_machine_cannot_clear_itself_by_accusing_its_accusers() {
    let removals = |node| if node < 2 { (&[2, 3][..], 5) } else { (&[0, 1][..], 10) };
    assert!(!Attach { removals, ..Attach::on(&[&[0, 1], &[2], &[3]]) }.takes_epoch(&[0, 1, 2, 3]));
}

/// Node 0 was added again after node 1 had been removed too.
#[test]
fn a_removed_node_that_still_runs_does_not_bar_one_that_has_returned() {
    let removals = |node| if node == 1 { (&[0][..], 10) } else { (&[1][..], 20) };
    assert!(Attach { removals, ..Attach::on(&[&[0], &[1], &[2]]) }.takes_epoch(&[1, 2, 0]));
}
