//! A small cluster for scripted scenarios, and the words in which they are written.
//!
//! Five nodes hold the root. Home 0 is on nodes 0, 1 and 2, and home 1 on nodes 2, 3 and 4; the first leads.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program, raft_kind};
use holdfast_sim::{SECOND, Setup, World, load};
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{ReplicaBody, RootRequest};
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::status::ReplicaStatus;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{GroupId, HomeId, Message, NodeId, Peer};

pub use crate::events::*;

/// How long after it has left, or its copies are found out, a program is fenced.
pub const FENCE_NOTICE: u64 = 2_250 * holdfast_sim::MILLI;
/// Two words on home 0.
pub const X: u64 = 0;
pub const Z: u64 = PAGE_BYTES as u64;
/// A word on home 1.
pub const Y: u64 = RUN_BYTES;

/// A whole cluster, and two compute nodes that know its leaders.
pub fn stage() -> (World, Peer, Peer) {
    stage_with(Setup::new(5, 2, 3))
}

pub fn stage_with(setup: Setup) -> (World, Peer, Peer) {
    stage_with_seed(setup, 1)
}

/// Its logs never fill, and no oracle records each section.
pub fn stage_for_bulk(mut setup: Setup) -> (World, Peer, Peer) {
    setup.storage.log_limit_bytes = Some(1 << 30);
    setup.storage.max_segment_bytes = 1 << 20;
    let (mut world, a, b) = stage_with(setup);
    world.oracle = None;
    (world, a, b)
}

pub fn stage_with_seed(setup: Setup, seed: u64) -> (World, Peer, Peer) {
    let mut world = World::new(setup, seed);
    await_whole(&mut world);
    assert!(world.has_preferred_leaders());
    let [a, b] = [(); 2].map(|()| {
        let peer = world.attach();
        world.perform(peer, async |program| load::join(&program).await);
        assert_eq!(read(&mut world, peer, [X, Y]), Ok([0, 0]));
        peer
    });
    (world, a, b)
}

/// A restart of most of the root begins a timeline. That keeps out all older messages, and so hides whatever else should.
pub fn with_and_without_timelines(setup: Setup) -> [Setup; 2] {
    [false, true].map(|draws_timelines| Setup { draws_timelines, ..setup.clone() })
}

pub fn await_whole(world: &mut World) {
    assert!(world.run_until(20 * SECOND, World::is_whole), "{}", world.describe());
}

/// Some group waits for these nodes' disks, and keeps waiting. Then the operator gives them up.
#[track_caller]
pub fn give_the_word(world: &mut World, nodes: &[NodeId]) {
    world.run_for(3 * SECOND);
    assert_eq!(world.awaited(), nodes, "{}", world.describe());
    assert!(world.give_up(nodes, 5 * SECOND), "{}", world.describe());
}

/// Kills the home's leader, waits for the next, and brings the old one back.
pub fn fail_over(world: &mut World, home: HomeId) {
    let old = world.leader(GroupId::Home(home)).expect("the home has a leader");
    world.kill(Peer::Node(old), Death::PowerLoss);
    assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Home(home)).is_some()));
    world.start(old);
}

/// What the home's leader says of itself.
pub fn status_of(world: &World, home: HomeId) -> ReplicaStatus {
    let leader = world.leader(GroupId::Home(home));
    let mut replicas = world.replicas().remove(&GroupId::Home(home)).unwrap().into_iter();
    replicas.find(|&(node, _)| Some(node) == leader).expect("the home has a leader").1
}

pub fn lose_all_power(world: &mut World) {
    world.nodes().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
}

pub fn start_all(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| world.start(node));
}

pub fn resize(world: &mut World, joining: usize, leaving: &[NodeId]) {
    let view = world.view().unwrap().clone();
    world.order_resize(&view, joining, leaving);
}

pub fn order_move(world: &mut World, from: Peer, slot: SlotId, to: HomeId) {
    let root = Peer::Node(world.leader(GroupId::Root).expect("the root has a leader"));
    world.deliver(&Envelope { from, to: root, message: Message::ToRoot(RootRequest::MoveSlot { slot, to }) });
}

pub fn await_removal(world: &mut World, nodes: &[NodeId]) {
    let is_done = |world: &World| nodes.iter().all(|&node| world.view().unwrap().duty(node) == Duty::Removed);
    assert!(world.run_until(60 * SECOND, is_done), "{}", world.describe());
}

pub async fn get(attempt: &mut Try<Program>, at: u64) -> Result<u64, Failure> {
    let mut bytes = [0; 8];
    attempt.read(at, &mut bytes).await?;
    Ok(u64::from_le_bytes(bytes))
}

pub fn put(attempt: &mut Try<Program>, at: u64, value: u64) {
    attempt.write(at, &value.to_le_bytes()).expect("the try is open");
}

/// Runs a section as `hf_run` does, but leaves an unknown outcome unknown.
pub async fn run<T>(
    program: &Program,
    mode: Mode,
    mut body: impl AsyncFnMut(&mut Try<Program>) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let mut attempt = program.begin(mode);
    loop {
        let result = match body(&mut attempt).await {
            Ok(value) => attempt.commit().await.map(|()| value),
            failed => failed,
        };
        match result {
            Err(Failure::Conflict(_) | Failure::Fenced) => attempt.retry().await?,
            result => return result,
        }
    }
}

pub fn read<const N: usize>(world: &mut World, peer: Peer, words: [u64; N]) -> Result<[u64; N], Failure> {
    world.perform(peer, async move |program| {
        let body = async |attempt: &mut Try<Program>| {
            let mut values = [0; N];
            for (value, at) in values.iter_mut().zip(words) {
                *value = get(attempt, at).await?;
            }
            Ok(values)
        };
        run(&program, Mode::ReadOnly, body).await
    })
}

/// Commits a blind write, or fails the test.
pub fn write(world: &mut World, peer: Peer, at: u64, value: u64) {
    let body = async move |attempt: &mut Try<Program>| attempt.write(at, &value.to_le_bytes());
    assert_eq!(world.perform(peer, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
}

/// A new program tries to write the word, and is refused.
pub fn assert_salvage_takes_no_write(world: &mut World, at: u64) {
    let writer = world.attach();
    let written = world.perform(writer, async move |program| {
        load::join(&program).await;
        run(&program, Mode::Writing, async |attempt| attempt.write(at, &u64::MAX.to_le_bytes())).await
    });
    assert_eq!(written, Err(REFUSED_BY_A_SALVAGE));
}

pub const REFUSED_BY_A_SALVAGE: Failure = Failure::Invalid("a salvage takes no write, and tells no outcome");

/// An open try that has written 1 to [`X`] and [`Y`], with home 0 as its witness.
pub fn write_both(world: &mut World, peer: Peer) -> Try<Program> {
    world.perform(peer, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, X, 1);
        assert_eq!(attempt.id().witness, 0);
        put(&mut attempt, Y, 1);
        attempt
    })
}

/// Begins a try, and has it read one word.
pub fn open_and_get(world: &mut World, peer: Peer, mode: Mode, at: u64) -> (Try<Program>, u64) {
    world.perform(peer, async move |program| {
        let mut attempt = program.begin(mode);
        let value = get(&mut attempt, at).await.expect("the read succeeds");
        (attempt, value)
    })
}

pub fn commit(world: &mut World, peer: Peer, mut attempt: Try<Program>) -> Result<(), Failure> {
    world.perform(peer, async move |_| attempt.commit().await)
}

/// Whether it is Raft's message of this kind, about home 0.
pub fn is_raft(envelope: &Envelope, kind: &str) -> bool {
    let Message::Replica(message) = &envelope.message else { return false };
    message.group == GroupId::Home(0)
        && matches!(&message.body, ReplicaBody::Raft(raft) if raft_kind(raft) == kind)
}

/// Hands copies of old prepares to every node, and fails the test if any is accepted.
pub fn assert_refused(world: &mut World, prepares: &[Envelope]) {
    assert!(!prepares.is_empty());
    for node in world.nodes() {
        prepares
            .iter()
            .for_each(|prepare| world.deliver(&Envelope { to: Peer::Node(node), ..prepare.clone() }));
    }
    let yes = world.run_until_sent(SECOND, is_yes);
    assert!(yes.is_none(), "a dead prepare was accepted: {yes:?}");
}
