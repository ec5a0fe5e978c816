//! A read-only key's program that ignores its limits, by each way that a message can take.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::Envelope;
use holdfast_sim::{SECOND, Setup, World, load};
use holdfast_wire::message::RootRequest;
use holdfast_wire::{GroupId, Message, Peer, Role};

use crate::stage::{X, Y, order_move, read, stage, stage_with};

fn attach(world: &mut World, role: Role) -> Peer {
    let peer = world.attach_with_key(role);
    world.perform(peer, async |program| load::join(&program).await);
    peer
}

#[test]
fn a_read_only_key_reads_and_writes_nothing_directly_in_pieces_or_through_gateways() {
    for (cells, len) in [(0, 8), (0, 1 << 20), (3, 8), (3, 1 << 20)] {
        let mut setup = Setup::new(9, 2, 3);
        setup.layout.cells = cells;
        let (mut world, ..) = stage_with(setup);
        for (role, expected) in [(Role::ReadOnly, 0), (Role::Program, u64::MAX)] {
            let peer = attach(&mut world, role);
            let result = world.perform(peer, async move |program| {
                let mut attempt: Try<_> = program.begin(Mode::Writing);
                attempt.write(X, &vec![0xff; len])?;
                attempt.commit().await
            });
            assert_eq!(result.is_ok(), role == Role::Program, "{cells} cells, {len} bytes: {result:?}");
            let reader = attach(&mut world, Role::ReadOnly);
            assert_eq!(read(&mut world, reader, [X, Y]).unwrap()[0], expected);
        }
    }
}

#[test]
fn only_the_operator_moves_a_slot() {
    let (mut world, ..) = stage();
    for (role, home) in [(Role::ReadOnly, 0), (Role::Program, 0), (Role::Operator, 1)] {
        let peer = attach(&mut world, role);
        order_move(&mut world, peer, 0, 1);
        world.run_for(5 * SECOND);
        assert_eq!(world.view().unwrap().slots[0], home, "{role}");
    }
}

#[test]
fn a_read_only_key_cannot_have_a_writer_fenced_by_beating_in_its_name() {
    for (role, is_fenced) in [(Role::ReadOnly, false), (Role::Program, true)] {
        let (mut world, ..) = stage();
        world.run_for(SECOND);
        let (&epoch, _) = world.view().unwrap().computes.first_key_value().unwrap();
        let from = attach(&mut world, role);
        let voice = holdfast_wire::copies::Voice { name: 77, until: u64::MAX, ..Default::default() };
        let beat = holdfast_wire::message::Beat { epoch, voice, ..Default::default() };
        let to = Peer::Node(world.leader(GroupId::Root).unwrap());
        world.deliver(&Envelope { from, to, message: Message::ToRoot(RootRequest::Beat(beat)) });
        world.run_for(5 * SECOND);
        assert_eq!(!world.view().unwrap().computes.contains_key(&epoch), is_fenced, "{role}");
    }
}
