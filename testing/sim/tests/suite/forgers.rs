//! Whatever a hostile holder of a read-only key names, the others get right answers and go on.

use std::time::Duration;

use holdfast_client::Mode;
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::copies::{Voice, process_of};
use holdfast_wire::message::{
    Address, Beat, Body, FeedCursor, HomeRequest, Label, MessageBatch, Offer, Period, Read, Readers,
    RootReply, RootRequest, Subscriber, Subscription, When,
};
use holdfast_wire::space::{Extent, Lines};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{GroupId, Message, Peer, Role, Time};

use crate::absentees::put_disk;
use crate::stage::*;

fn join_reader(world: &mut World) -> Peer {
    let reader = world.attach_with_key(Role::ReadOnly);
    world.perform(reader, async |program| load::join(&program).await);
    reader
}

/// Returns a writer, and a program with a read-only key.
fn stage_forger(cells: u32) -> (World, Peer, Peer) {
    let mut setup = Setup::new(6, 2, 3);
    setup.layout.cells = cells;
    let (mut world, writer, other) = stage_with(setup);
    world.kill(other, Death::Killed);
    let forger = join_reader(&mut world);
    write(&mut world, writer, X, 1);
    world.dismiss_oracle();
    (world, writer, forger)
}

/// To every node, both directly and in an envelope for its relay.
fn forge(world: &mut World, from: Peer, message: &Message) {
    let mut envelopes = Vec::new();
    Label::new(Address::of(0), None).write(Body::Message(message), &mut envelopes);
    let wrapped = Message::MessageBatch(MessageBatch {
        heard_ms_ago: Some(0),
        watches: true,
        sent_at_us: 0,
        echo_us: u64::MAX,
        wants_echo: false,
        clock_us: u64::MAX,
        offer: Offer::default(),
        envelopes: envelopes.into(),
    });
    for node in world.nodes() {
        for message in [message.clone(), wrapped.clone()] {
            world.deliver(&Envelope { from, to: Peer::Node(node), message });
        }
    }
    world.run_for(2 * MILLI);
}

/// Each commit is seen at once, and a snapshot from before it still holds.
fn assert_unharmed(world: &mut World, writer: Peer) {
    let reader = world.attach();
    world.perform(reader, async |program| load::join(&program).await);
    for value in [2, 3] {
        let (mut snapshot, _) = open_and_get(world, reader, Mode::ReadOnly, Y);
        write(world, writer, X, value);
        assert_eq!(read(world, reader, [X]), Ok([value]), "a stale read");
        world.run_for(SECOND);
        assert_eq!(world.perform(reader, async move |_| get(&mut snapshot, X).await), Ok(value - 1));
    }
}

/// What the root's leader grants to an ask that names no time.
fn next_stamp(world: &mut World, from: Peer) -> u64 {
    let to = Peer::Node(world.leader(GroupId::Root).expect("the root has a leader"));
    let ask = RootRequest::AskStamp { ask: 1, epoch: None, above: Time::ZERO };
    world.deliver(&Envelope { from, to, message: Message::ToRoot(ask) });
    let stamp_in = |envelope: &Envelope| match &envelope.message {
        Message::FromRoot(RootReply::Stamp { ask: 1, grant, .. }) => grant.as_ref().map(|it| it.stamp),
        _ => None,
    };
    let envelope = world.run_until_sent(SECOND, move |envelope| stamp_in(envelope).is_some());
    envelope.as_ref().and_then(stamp_in).expect("the root grants a stamp").time().stamp_count()
}

fn requests_about(page: u64, read_at: Time, at: Time) -> [HomeRequest; 8] {
    let (lines, subscriber) = (vec![Lines { page, mask: u64::MAX }], Subscriber::of(1));
    let read =
        |when| Read { subscriber: Some(subscriber), ..Read::new(when, vec![Extent::whole(page)].into()) };
    let period = Period { since: read_at, stamp: at };
    [
        HomeRequest::Read(1, read(When::Snapshot(at))),
        HomeRequest::Read(2, read(When::Peek)),
        HomeRequest::Confirm { request: 3, read_at, at, lines: lines.clone() },
        HomeRequest::Watch { request: 4, read_at, at, lines: lines.clone() },
        HomeRequest::AskChanges {
            request: 5,
            cursor: FeedCursor { term: 1, sequence: page },
            at,
            subscriber,
        },
        HomeRequest::List(6, period, page),
        HomeRequest::Scan { request: 7, period, pages: vec![page], max_bytes: u32::MAX },
        HomeRequest::FetchAhead(Subscription { subscriber, lines }),
    ]
}

#[test]
fn no_time_or_page_in_a_request_harms_a_home() {
    for cells in [0, 2] {
        let (mut world, writer, forger) = stage_forger(cells);
        let before = next_stamp(&mut world, forger);
        let times = [0, before, before + (1 << 30), before + (1 << 35), u64::MAX >> 16].map(Time::of_stamp);
        for page in [0, 1 << 40, u64::MAX] {
            for (read_at, at) in [Time::ZERO, Time::MAX].into_iter().flat_map(|it| times.map(|at| (it, at))) {
                for request in requests_about(page, read_at, at) {
                    forge(&mut world, forger, &vouched(0, request));
                }
            }
        }
        assert_unharmed(&mut world, writer);
        assert!(next_stamp(&mut world, forger) < before + (1 << 30));
    }
}

#[test]
fn no_home_epoch_or_view_that_never_was_harms_a_node() {
    for cells in [0, 2] {
        let (mut world, writer, forger) = stage_forger(cells);
        let history = world.view().unwrap().history.clone();
        let (name, view_version) = ("x".repeat(1 << 16), u64::MAX);
        let [read, ..] = requests_about(0, Time::ZERO, Time::ZERO);
        let epoch = world.epoch_of(forger).unwrap();
        for message in [
            vouched(u32::MAX, read),
            Message::WhoLeads(GroupId::Home(u32::MAX)),
            Message::ToRoot(RootRequest::Join { name, history, view_version, purpose: Purpose::Backup }),
            Message::ToRoot(RootRequest::Leave(u64::MAX)),
            Message::ToRoot(RootRequest::AskStamp { ask: 0, epoch: Some(u64::MAX), above: Time::MAX }),
            Message::ToRoot(RootRequest::Beat(Beat {
                epoch,
                view_version,
                sent_at_ms: u64::MAX,
                ..Beat::default()
            })),
        ] {
            forge(&mut world, forger, &message);
        }
        assert_unharmed(&mut world, writer);
    }
}

#[test]
fn no_beat_or_farewell_in_another_readers_name_ends_its_epoch() {
    for cells in [0, 2] {
        let (mut world, _, forger) = stage_forger(cells);
        let reader = join_reader(&mut world);
        world.run_for(SECOND);
        let epoch = world.epoch_of(reader).unwrap();
        let beat =
            Beat { epoch, voice: Voice { name: 1, until: u64::MAX, ..Voice::default() }, ..Beat::default() };
        for request in [RootRequest::Beat(beat), RootRequest::Leave(epoch)] {
            forge(&mut world, forger, &Message::ToRoot(request));
        }
        world.run_for(10 * SECOND);
        assert!(!world.view().unwrap().is_fenced(epoch), "{cells} cells");
    }
}

#[test]
fn only_its_own_secret_gives_a_readers_epoch_to_another_key() {
    for cells in [0, 2] {
        let (mut world, writer, forger) = stage_forger(cells);
        let reader = join_reader(&mut world);
        let epoch = world.epoch_of(reader).unwrap();
        let holder = |world: &World, epoch| process_of(world.view().unwrap().computes[&epoch].peer);
        let show = |world: &mut World, from, epoch, secret| {
            forge(world, from, &Message::ToRoot(RootRequest::Prove { epoch, secret }));
            world.run_for(SECOND);
            Peer::Compute(holder(world, epoch))
        };
        assert_eq!(show(&mut world, forger, epoch, 8), reader, "another key cannot set it");
        assert_eq!(show(&mut world, reader, epoch, 7), reader);
        assert_eq!(show(&mut world, reader, epoch, 8), reader);
        assert_eq!(show(&mut world, forger, epoch, 8), reader, "the first one stands");
        let writers = world.epoch_of(writer).unwrap();
        assert_eq!([writer, forger].map(|from| show(&mut world, from, writers, 7)), [writer; 2]);

        // The root's next leader has only its log or a copy to go by.
        for node in world.nodes() {
            put_disk(&mut world, node, MemoryDisk::new(node.into()));
            world.start(node);
            await_whole(&mut world);
        }
        assert_eq!(show(&mut world, forger, epoch, 7), forger, "{cells} cells");
    }
}

/// 4,096 such leaps would be the end of the cluster.
#[test]
fn an_ask_makes_the_stamps_leap_for_a_writer_only() {
    for cells in [0, 2] {
        let (mut world, writer, forger) = stage_forger(cells);
        for asker in [forger, writer] {
            let far = next_stamp(&mut world, forger) + (1 << 35);
            for _ in 0..5 {
                let ask = RootRequest::AskStamp { ask: 0, epoch: None, above: Time::of_stamp(far) };
                forge(&mut world, asker, &Message::ToRoot(ask));
                world.run_for(100 * MILLI);
            }
            assert_eq!(next_stamp(&mut world, forger) > far, asker == writer, "{cells} cells");
        }
    }
}

/// The forger dies, so that only these beats keep its epoch alive.
fn forge_beats(world: &mut World, forger: Peer, beats: u64, beat: &Beat) {
    let epoch = world.epoch_of(forger).unwrap();
    world.kill(forger, Death::PowerLoss);
    for count in 1..=beats {
        let voice = Voice { since: count << 40, until: count << 40, named_at: Time::MAX, ..Voice::default() };
        let beat = Beat { epoch, voice, sent_at_ms: count << 40, ..beat.clone() };
        forge(world, forger, &Message::ToRoot(RootRequest::Beat(beat)));
        world.run_for(100 * MILLI);
    }
    assert!(!world.view().unwrap().is_fenced(epoch));
}

#[test]
fn a_horizon_in_the_future_costs_later_readers_no_versions() {
    for cells in [0, 2] {
        let (mut world, writer, forger) = stage_forger(cells);
        let horizon = Time::of_stamp(next_stamp(&mut world, forger) + (1 << 35));
        world.kill(writer, Death::Killed);
        let beat = Beat { readers: Readers { horizon, older: Vec::new() }, ..Beat::default() };
        forge_beats(&mut world, forger, 150, &beat);
        assert_eq!(world.view().unwrap().computes.len(), 1);
        let writer = world.attach();
        assert_unharmed(&mut world, writer);
    }
}

/// Every program computes with the usual delay, and every pulse lists the older readers.
#[test]
fn a_beat_puts_no_delay_and_few_readers_into_the_pulse() {
    let (mut world, writer, forger) = stage_forger(0);
    let horizon = Time::of_stamp(next_stamp(&mut world, forger));
    world.kill(writer, Death::Killed);
    let readers = Readers { horizon, older: (1..5_000).map(Time).collect() };
    forge_beats(&mut world, forger, 150, &Beat { readers, delay: Some(Duration::MAX), ..Beat::default() });
    let pulse =
        world.run_until_sent(SECOND, |it| matches!(it.message, Message::FromRoot(RootReply::Pulse(_))));
    let Some(Message::FromRoot(RootReply::Pulse(pulse))) = pulse.map(|it| it.message) else { unreachable!() };
    assert_eq!((pulse.usual_delay, pulse.readers.older.len()), (None, Readers::MAX_OLDER));
}

#[test]
fn an_honest_reader_sees_each_commit_without_waiting_for_a_pulse() {
    for cells in [0, 2] {
        let (mut world, writer, reader) = stage_forger(cells);
        for value in 2..20 {
            write(&mut world, writer, X, value);
            let began = world.now();
            assert_eq!(read(&mut world, reader, [X, Y]), Ok([value, 0]));
            assert!(world.now() - began < 20 * MILLI, "{cells} cells: {} µs", world.now() - began);
        }
    }
}
