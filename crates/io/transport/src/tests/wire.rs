//! An endpoint against a [peer of its own make](super::stock), which follows `crates/core/wire/wire-format.md` or breaks it.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use holdfast_wire::message::{MAX_MESSAGE_BYTES, WIRE_VERSION};
use holdfast_wire::{Message, Peer, Role};
use proptest::prelude::*;
use rustls::{ClientConfig, ServerConnection, StreamOwned};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stock::Stream;
use super::{Process, TIMEOUT, cluster, deliver, numbered, run};
use crate::excerpts::Excerpt;
use crate::frames::{self, FrameError, Splitter};
use crate::greeting::{Hello, Mark, Verdict};
use crate::{ClusterFile, Event, Refusal};

const PEER: Peer = Peer::Compute(77);

fn send<T: Serialize>(stream: &mut impl Write, value: &T) {
    let mut frame = Vec::new();
    frames::encode(value, &mut frame).unwrap();
    stream.write_all(&frame).unwrap();
}

fn receive<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut len = [0; 4];
    stream.read_exact(&mut len)?;
    let mut body = vec![0; u32::from_le_bytes(len) as usize];
    stream.read_exact(&mut body)?;
    Ok(frames::decode(&body).unwrap())
}

fn connect_with(cluster: &ClusterFile, config: Arc<ClientConfig>) -> Stream {
    let socket = TcpStream::connect(&cluster.layout.nodes[0].address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    Stream::new(socket, &config)
}

fn client_config(cluster: &ClusterFile) -> Arc<ClientConfig> {
    cluster.credentials(cluster.role()).unwrap().client
}

fn hear_hello(stream: &mut Stream) -> io::Result<Hello> {
    assert_eq!(receive::<u32>(stream)?, WIRE_VERSION);
    receive(stream)
}

const MARK: Mark = Mark { incarnation: 1, dials: 1 };

fn say_hello(
    cluster: &ClusterFile,
    wire_version: u32,
    from: Peer,
    hedge_for: Option<Mark>,
) -> io::Result<Stream> {
    let mut stream = connect_with(cluster, client_config(cluster));
    assert_eq!(hear_hello(&mut stream)?.from, Peer::Node(0));
    send(
        &mut stream,
        &Hello {
            wire_version,
            cluster: cluster.id,
            from,
            mark: MARK,
            hedge_for,
            history: Default::default(),
            registered_at: None,
            process: None,
            is_command: false,
            levels: holdfast_wire::levels::LEVELS,
            level: Default::default(),
        },
    );
    Ok(stream)
}

fn greet(cluster: &ClusterFile, wire_version: u32) -> io::Result<Stream> {
    greet_as(cluster, wire_version, PEER).map(|(stream, _)| stream)
}

/// Also returns the name that it was given.
fn greet_as(cluster: &ClusterFile, wire_version: u32, from: Peer) -> io::Result<(Stream, Peer)> {
    let mut stream = say_hello(cluster, wire_version, from, None)?;
    let Verdict::Named(name) = receive(&mut stream)? else { panic!("it was given no name") };
    Ok((stream, Peer::Compute(name)))
}

fn assert_hung_up<T>(result: io::Result<T>) {
    let kind = result.err().expect("it was answered").kind();
    assert!(matches!(kind, io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset), "{kind}");
}

/// Runs `peer` against a node that echoes messages, and then checks that the node still serves.
fn against_node(peer: impl FnOnce(&ClusterFile) + Send) {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    thread::scope(|scope| {
        let peer = scope.spawn(|| peer(&cluster));
        run([&mut node], |[node]| {
            for event in node.heard.drain(..) {
                if let Event::Message(from, message) = event {
                    node.endpoint.send(from, &message);
                }
            }
            peer.is_finished() && !node.endpoint.has_links()
        });
    });
    deliver(&mut Process::compute(&cluster), &mut node);
}

#[test]
fn our_records_and_key_updates_are_as_documented() {
    against_node(|cluster| {
        let mut stream = greet(cluster, WIRE_VERSION).unwrap();
        // Under test a key lasts for 16 records, so the echo takes several.
        let message = numbered(1, 1_000_000);
        send(&mut stream, &message);
        assert!(receive::<Message>(&mut stream).unwrap() == message);
        assert!(stream.key_updates_received > 1);
    });
}

#[test]
fn copies_of_a_process_get_names_of_their_own_and_keep_their_links() {
    against_node(|cluster| {
        let (mut original, name) = greet_as(cluster, WIRE_VERSION, PEER).unwrap();
        // A later dial than the original's, or the node would take it for one that was given up.
        let dial = || {
            let mut stream = connect_with(cluster, client_config(cluster));
            let hello =
                Hello { from: name, mark: Mark { dials: 2, ..MARK }, ..hear_hello(&mut stream).unwrap() };
            send(&mut stream, &hello);
            let verdict: Verdict = receive(&mut stream).unwrap();
            (stream, verdict)
        };
        let mut copies = [dial(), dial()];
        assert_ne!(copies[0].1, copies[1].1);
        assert_hung_up(receive::<Message>(&mut original));
        (0..).zip(&mut copies).for_each(|(number, (stream, _))| send(stream, &numbered(number, 9)));
        for (number, (stream, _)) in (0..).zip(&mut copies) {
            assert_eq!(receive::<Message>(stream).unwrap(), numbered(number, 9));
        }
    });
}

#[test]
fn a_hedge_brings_only_what_is_next_and_only_for_its_own_link() {
    against_node(|cluster| {
        let (mut link, name) = greet_as(cluster, WIRE_VERSION, PEER).unwrap();
        let mut stale = say_hello(cluster, WIRE_VERSION, name, Some(Mark { dials: 0, ..MARK })).unwrap();
        assert_hung_up(receive::<Message>(&mut stale));

        let mut hedge = say_hello(cluster, WIRE_VERSION, name, Some(MARK)).unwrap();
        let excerpt = |stream: &mut Stream, numbers: &[u64]| {
            let (mut frames, mut out) = (Vec::new(), Vec::new());
            numbers.iter().for_each(|&number| send(&mut frames, &numbered(number, 9)));
            let offset = numbers[0] * (frames.len() / numbers.len()) as u64;
            Excerpt { delivered: 0, offset, frames: &frames }.encode(&mut out);
            stream.write_all(&out).unwrap();
        };
        let expect = |link: &mut Stream, numbers: std::ops::Range<u64>| {
            numbers.for_each(|number| assert_eq!(receive::<Message>(link).unwrap(), numbered(number, 9)));
        };
        [&[2][..], &[0], &[0, 1, 2]].into_iter().for_each(|numbers| excerpt(&mut hedge, numbers));
        expect(&mut link, 0..3);
        send(&mut link, &numbered(0, 9));
        excerpt(&mut link, &[2, 3]);
        send(&mut link, &numbered(4, 9));
        expect(&mut link, 3..5);
    });
}

#[test]
fn a_dialler_that_trusts_us_but_lacks_the_secret_is_told_nothing() {
    against_node(|cluster| {
        let mut config = (*client_config(cluster)).clone();
        let ours = config.client_auth_cert_resolver.resolve(&[], &[]).unwrap();
        let theirs = client_config(&super::cluster(1)).client_auth_cert_resolver.clone();
        // A certificate is no secret: any peer is shown it.
        let mut forged = (*theirs.resolve(&[], &[]).unwrap()).clone();
        forged.cert = ours.cert.clone();
        let forged = Arc::new(rustls::sign::SingleCertAndKey::from(forged));
        for identity in [theirs, forged] {
            config.client_auth_cert_resolver = identity;
            assert_hung_up(receive::<u32>(&mut connect_with(cluster, Arc::new(config.clone()))));
        }
    });
}

#[test]
fn a_program_cannot_pass_for_a_node() {
    let cluster = cluster(3);
    for role in [Role::Program, Role::ReadOnly, Role::Node(2), Role::Node(1)] {
        let mut node = Process::node(&cluster, 0);
        let file = cluster.grant(&[role]).unwrap();
        let verdict = thread::scope(|scope| {
            let program =
                scope.spawn(|| receive::<Verdict>(&mut say_hello(&file, WIRE_VERSION, Peer::Node(1), None)?));
            run([&mut node], |_| program.is_finished());
            program.join().unwrap()
        });
        assert_eq!(matches!(verdict, Ok(Verdict::Welcome(_))), role == Role::Node(1), "{role}");
    }
}

#[test]
fn a_dialler_of_another_version_is_refused() {
    against_node(|cluster| assert_hung_up(greet(cluster, WIRE_VERSION + 1)));
}

/// Earlier releases had TLS's own records, and read the version from the front of the first frame.
#[test]
fn a_dialler_with_stock_tls_learns_our_version() {
    against_node(|cluster| {
        let socket = TcpStream::connect(&cluster.layout.nodes[0].address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let name = "any.node.holdfast".try_into().unwrap();
        let mut tls = rustls::ClientConnection::new(client_config(cluster), name).unwrap();
        tls.complete_io(&mut &socket).unwrap();
        // A byte at a time, since it cannot open the second record.
        while tls.process_new_packets().unwrap().plaintext_bytes_to_read() == 0 {
            assert_eq!(tls.read_tls(&mut (&socket).take(1)).unwrap(), 1);
        }
        assert_eq!(receive::<u32>(&mut tls.reader()).unwrap(), WIRE_VERSION);
    });
}

#[test]
fn a_listener_of_another_version_is_reported() {
    let cluster = cluster(1);
    let listener = TcpListener::bind(&cluster.layout.nodes[0].address).unwrap();
    let tls = ServerConnection::new(cluster.credentials(Role::Node(0)).unwrap().server).unwrap();
    let future = thread::spawn(move || {
        let mut stream = StreamOwned::new(tls, listener.accept().unwrap().0);
        send(&mut stream, &(WIRE_VERSION + 1, "a hello of a shape that we do not know"));
        assert_hung_up(receive::<Hello>(&mut stream));
    });
    let mut compute = Process::compute(&cluster);
    compute.endpoint.send(Peer::Node(0), &numbered(0, 1));
    run([&mut compute], |[compute]| !compute.heard.is_empty());
    assert_eq!(compute.heard, [Event::Denied(0, Refusal::OtherVersion(WIRE_VERSION + 1))]);
    future.join().unwrap();
}

#[test]
fn an_oversized_or_malformed_frame_ends_the_link() {
    let oversized = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes();
    for frame in [&oversized[..], &[0, 0, 0, 0], &[2, 0, 0, 0, 200, 200]] {
        against_node(|cluster| {
            let mut stream = greet(cluster, WIRE_VERSION).unwrap();
            stream.write_all(frame).unwrap();
            assert_hung_up(receive::<Message>(&mut stream));
        });
    }
}

#[test]
fn a_record_that_is_changed_or_replayed_ends_the_link() {
    for replayed in [false, true] {
        against_node(|cluster| {
            let mut stream = greet(cluster, WIRE_VERSION).unwrap();
            let mut frame = Vec::new();
            send(&mut frame, &numbered(1, 100));
            let mut record = stream.seal(&frame);
            if replayed {
                stream.socket.write_all(&record).unwrap();
                assert_eq!(receive::<Message>(&mut stream).unwrap(), numbered(1, 100));
            } else {
                record[60] ^= 1;
            }
            stream.socket.write_all(&record).unwrap();
            assert_hung_up(receive::<Message>(&mut stream));
        });
    }
}

proptest! {
    #[test]
    fn frames_survive_any_cutting(texts: Vec<String>, cuts in prop::collection::vec(0..40usize, 1..20)) {
        let mut stream = Vec::new();
        texts.iter().for_each(|text| send(&mut stream, text));
        let (mut splitter, mut rest, mut found) = (Splitter::default(), &stream[..], Vec::<String>::new());
        for &cut in cuts.iter().chain([&1]).cycle() {
            let piece = rest.split_off(..cut.min(rest.len())).unwrap();
            splitter.feed::<FrameError>(piece, |body| frames::decode(body).map(|text| found.push(text)))?;
            if rest.is_empty() {
                break;
            }
        }
        prop_assert_eq!(found, texts);
    }
}
