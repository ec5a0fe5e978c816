//! What the greeting makes of each kind of key.

use std::fs;
use std::net::TcpListener;

use holdfast_wire::copies::process_of;
use holdfast_wire::keys::{KeyMessage, Revocations};
use holdfast_wire::{Message, Peer, Role};

use super::{Process, cluster, deliver, numbered, run};
use crate::{ClusterFile, Endpoint, Event, Refusal};

fn command(file: &ClusterFile) -> Process {
    Process { endpoint: Endpoint::for_command(file).unwrap(), heard: Vec::new() }
}

#[test]
fn a_link_has_its_keys_role_and_only_the_operators_revokes() {
    let cluster = cluster(2);
    let mut node = Process::node(&cluster.grant(&[Role::Node(0)]).unwrap(), 0);
    let victim = cluster.grant(&[Role::Program]).unwrap().keys()[0].id;
    let revocation = KeyMessage::Revoked(Revocations { ids: [victim].into(), ..Revocations::default() });
    let granted = [Role::ReadOnly, Role::Program, Role::Node(1)].map(|role| cluster.grant(&[role]).unwrap());
    for file in granted.iter().chain([&cluster]) {
        let mut client = command(file);
        client.endpoint.send(Peer::Node(0), &Message::Keys(Box::new(revocation.clone())));
        deliver(&mut client, &mut node);
        assert_eq!(client.name_for(&node).role(), file.role().as_client());
        assert_eq!(node.endpoint.unsaved_revocations().is_some(), file.role() == Role::Operator);
        drop(client);
        run([&mut node], |[node]| node.heard.pop().is_some());
    }
}

#[test]
fn a_read_only_link_is_named_after_its_key_whatever_it_claims() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    let file = cluster.grant(&[Role::ReadOnly]).unwrap();
    let mut reader = Process::compute(&file);
    deliver(&mut reader, &mut node);
    let Peer::Compute(name) = reader.name_for(&node) else { unreachable!() };
    assert_eq!(process_of(name), process_of(file.keys()[0].id.0));
}

#[test]
fn a_programs_key_cannot_listen_as_a_node() {
    let cluster = cluster(1);
    let listener = TcpListener::bind(&cluster.layout.nodes[0].address).unwrap();
    for role in [Role::Node(0), Role::Program] {
        let config = cluster.grant(&[role]).unwrap().credentials(role).unwrap().server;
        let mut program = Process::compute(&cluster);
        program.endpoint.send(Peer::Node(0), &numbered(0, 1));
        let handshake = std::thread::scope(|scope| {
            let mut tls = rustls::ServerConnection::new(config).unwrap();
            program.endpoint.flush();
            let (mut socket, _) = listener.accept().unwrap();
            let handshake = scope.spawn(move || (tls.complete_io(&mut socket), socket));
            run([&mut program], |_| handshake.is_finished());
            handshake.join().unwrap().0
        });
        assert_eq!(handshake.is_ok(), role == Role::Node(0), "{role}");
    }
}

#[test]
fn a_salvage_and_its_cluster_accept_none_of_each_others_keys() {
    let cluster = cluster(1);
    let granted = cluster.grant(&[Role::Node(0)]).unwrap();
    let salvage = cluster.for_salvage();
    assert!(salvage.grant(&[Role::Program]).is_err());
    for (serving, dialling) in
        [(&salvage, &granted), (&granted, &salvage), (&cluster, &granted.for_salvage())]
    {
        let (mut node, mut client) = (Process::node(serving, 0), command(dialling));
        client.endpoint.send(Peer::Node(0), &numbered(0, 1));
        run([&mut node, &mut client], |[_, client]| !client.heard.is_empty());
        assert_eq!(client.heard, [Event::Denied(0, Refusal::OtherCluster)]);
    }
}

#[test]
fn files_from_before_during_and_after_a_rotation_link_if_they_share_a_secret() {
    let mut cluster = cluster(1);
    let mut stages = vec![cluster.clone()];
    for _ in 0..2 {
        cluster.begin_rotation().unwrap();
        stages.push(cluster.clone());
        cluster.end_rotation();
        stages.push(cluster.clone());
    }
    for (ours, theirs) in stages.iter().flat_map(|ours| stages.iter().map(move |theirs| (ours, theirs))) {
        let mut node = Process::node(&theirs.grant(&[Role::Node(0)]).unwrap(), 0);
        let mut program = Process::compute(&ours.grant(&[Role::Program]).unwrap());
        program.endpoint.send(Peer::Node(0), &numbered(0, 1));
        run([&mut node, &mut program], |both| both.iter().any(|process| !process.heard.is_empty()));
        let shares_a_secret = ours.keys().iter().any(|key| theirs.keys().contains(key));
        assert_eq!(program.endpoint.is_linked(Peer::Node(0)), shares_a_secret);
    }
}

#[test]
fn a_granted_file_that_was_edited_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    cluster(2).grant(&[Role::Node(1)]).unwrap().save(&path).unwrap();
    assert_eq!(ClusterFile::load(&path).unwrap().roles(), [Role::Node(1)]);
    let text = fs::read_to_string(&path).unwrap();
    let private_key = &text.split_once("private_key = \"").unwrap().1[..64];
    for edited in [
        text.replace(&hex::encode("node-1"), &hex::encode("node-0")),
        text.replace(private_key, &"0".repeat(64)),
        text.replace("version = 4", "version = 4\nsalvage = true"),
        format!("{}signed = []", text.split_once("[[grant.signed]]").unwrap().0),
        text.split_once("[grant]").unwrap().0.into(),
    ] {
        fs::write(&path, edited).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(error.contains("is broken") && !error.contains(private_key), "{error}");
    }
}

#[test]
fn a_removed_node_can_still_answer_a_program_that_knows_no_other() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster.grant(&[Role::Node(0)]).unwrap(), 0);
    node.endpoint.revoke(&Revocations { removed: [0].into(), removed_as_of: 9, ..Revocations::default() });
    let mut program = Process::compute(&cluster);
    deliver(&mut program, &mut node);
    node.endpoint.send(program.name_for(&node), &numbered(0, 1));
    run([&mut node, &mut program], |[_, program]| !program.heard.is_empty());
    assert!(program.endpoint.is_linked(Peer::Node(0)), "{:?}", program.heard);
}
