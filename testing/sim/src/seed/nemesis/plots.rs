//! Several faults in the order in which they hurt most.
//!
//! Drawn one by one, faults seldom line up so: planted bugs that need a deposed leader or an old disk survived
//! thousands of seeds without these. A plot fixes only the outline; who, when and for how long are still drawn.

use holdfast_wire::message::{HomeReply, HomeRequest, ReplicaBody, RootReply, RootRequest};
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Fault, Nemesis, Remedy, draw_death, pick_group};
use crate::world::{Envelope, raft_kind};
use crate::{MILLI, Micros, SECOND, Seen, World, spread};

/// How many values [`topic`] has.
const TOPICS: u32 = 22;

/// Sorts messages by what they are for.
fn topic(message: &Message) -> u32 {
    match message {
        Message::ToHome(_, HomeRequest::Prepare(_), _) => 0,
        Message::ToHome(_, HomeRequest::Decide(..), _) => 1,
        Message::ToHome(_, HomeRequest::Inquire { .. }, _) => 2,
        Message::ToHome(_, HomeRequest::Testimony { .. }, _) => 3,
        Message::ToHome(_, HomeRequest::AskOutcome(..), _) => 4,
        Message::ToHome(..) => 5,
        Message::FromHome(_, HomeReply::Vote(..) | HomeReply::Held { .. } | HomeReply::Outcome(..), _) => 6,
        Message::FromHome(_, HomeReply::Notice(..), _) => 7,
        Message::FromHome(..) => 8,
        Message::ToRoot(RootRequest::Beat(_)) => 9,
        Message::ToRoot(_) => 10,
        Message::FromRoot(RootReply::Stamp { .. }) => 11,
        Message::FromRoot(RootReply::Pulse(_)) => 12,
        Message::FromRoot(_) => 13,
        Message::Replica(message) => match &message.body {
            ReplicaBody::Raft(raft) => match raft_kind(raft) {
                "append" => 14,
                "appended" => 15,
                "ask-vote" | "take-over" => 16,
                "vote" => 17,
                _ => 18,
            },
            ReplicaBody::Probe { .. } | ReplicaBody::Account { .. } | ReplicaBody::Hello => 19,
            _ => 20,
        },
        _ => 21,
    }
}

/// Holds back every message on a few topics: everybody's, or one process's.
pub(super) fn censor(world: &mut World, suspect: Peer) -> Remedy {
    let topics =
        (0..world.rng.random_range(1..=4)).fold(0, |set, _| set | 1 << world.rng.random_range(0..TOPICS));
    let only = world.rng.random::<bool>().then_some(suspect);
    world.say(format_args!("*** topics {topics:#b} are held back, for {only:?}"));
    world.intercept(move |Envelope { from, to, message }| {
        topics & 1u32 << topic(message) != 0 && only.is_none_or(|peer| peer == *from || peer == *to)
    });
    Remedy::StopCensoring
}

/// What was held back is lost, or arrives in order, or in any order.
pub(super) fn stop_censoring(world: &mut World) {
    let mut envelopes = world.stop_intercepting();
    match world.rng.random_range(0..3) {
        0 => envelopes.clear(),
        1 => envelopes.shuffle(&mut world.rng),
        _ => {}
    }
    envelopes.iter().for_each(|envelope| world.deliver(envelope));
}

/// Cuts `side` off from the other nodes, and leaves the compute nodes their links.
pub(super) fn cut_from_nodes(world: &mut World, side: &[NodeId]) -> Vec<(Peer, Peer)> {
    let side: Vec<_> = side.iter().copied().map(Peer::Node).collect();
    let outward = world.links_from(&side).into_iter().filter(|(_, to)| matches!(to, Peer::Node(_)));
    let links: Vec<_> = outward.flat_map(|(from, to)| [(from, to), (to, from)]).collect();
    world.cut(&links);
    links
}

impl Nemesis {
    /// Keeps the load busy for a while.
    pub(super) fn hustle(&mut self, world: &mut World, duration: Micros) {
        for _ in 0..3 {
            world.rouse();
            self.wait(world, duration / 3);
        }
    }

    /// A leader sleeps through its deposing, and wakes to a compute node that is told of no other. Half of the time it
    /// then hears the root again, though not its own followers: its state is stale, and its view fresh.
    pub(super) fn zombie(&mut self, world: &mut World, node: NodeId, compute: Peer) {
        let hears_root = world.rng.random::<bool>();
        let links = if hears_root { Vec::new() } else { cut_from_nodes(world, &[node]) };
        world.pause(Peer::Node(node));
        world.pause(compute);
        world.intercept(move |Envelope { from, to, message }| match message {
            Message::Leads(..) | Message::FromRoot(RootReply::Beaten { .. }) => *to == compute,
            Message::Replica(_) => hears_root && [from, to].contains(&&Peer::Node(node)),
            _ => false,
        });
        self.wait(world, 550 * MILLI);
        self.hustle(world, 50 * MILLI + 20 * world.setup.latency);
        world.resume(Peer::Node(node));
        world.resume(compute);
        self.hustle(world, 30 * world.setup.latency);
        let end = world.now() + spread(&mut world.rng, 10 * MILLI, SECOND);
        self.remedies.extend([(end, Remedy::Mend(links)), (end, Remedy::StopCensoring)]);
    }

    /// A bare majority commits something. Then one of its disks goes back in time, and the others are taken away.
    pub(super) fn relapse(&mut self, world: &mut World) {
        let group = pick_group(world);
        let mut members = members_of(world, group);
        members.shuffle(&mut world.rng);
        let (stragglers, majority) = members.split_at(members.len().saturating_sub(1) / 2);
        let Some((&forgetful, others)) = majority.split_first() else { return };
        self.look_at_health(world);
        self.old_disks = vec![(forgetful, world.drive(forgetful).disk.copy())];
        let links = world.isolate(&stragglers.iter().copied().map(Peer::Node).collect::<Vec<_>>());
        let busy = spread(&mut world.rng, 10 * MILLI, SECOND);
        self.hustle(world, busy);

        let fault = *[Fault::OldDisk, Fault::OldDisk, Fault::EmptyDisk, Fault::DamagedDisk]
            .choose(&mut world.rng)
            .expect("there are some");
        self.restart_spoiled(world, fault, forgetful);
        for &other in others {
            let fault =
                [Fault::NodeDies, Fault::NodePauses, Fault::NodeIsCutOff][world.rng.random_range(0..3)];
            self.inflict(world, fault, Some(Peer::Node(other)));
        }
        world.mend(&links);
    }

    /// A node votes, and at once comes back from a disk that knows nothing of that, while its vote is on its way.
    pub(super) fn double_vote(&mut self, world: &mut World) {
        let group = pick_group(world);
        let Some(leader) = world.leader(group) else { return };
        self.look_at_health(world);
        self.old_disks =
            members_of(world, group).into_iter().map(|node| (node, world.drive(node).disk.copy())).collect();
        let links = cut_from_nodes(world, &[leader]);
        let is_vote = move |envelope: &Envelope| match &envelope.message {
            Message::Replica(it) => {
                it.group == group && matches!(&it.body, ReplicaBody::Raft(raft) if raft_kind(raft) == "vote")
            }
            _ => false,
        };
        world.intercept(is_vote);
        let vote = world.run_until_sent(SECOND, is_vote);
        world.mend(&links);
        let votes = world.stop_intercepting();
        if let Some(Envelope { from: Peer::Node(voter), to: candidate, .. }) = vote {
            // The candidate sleeps, so that it is still a candidate when the vote arrives.
            world.pause(candidate);
            votes.iter().for_each(|vote| world.deliver(vote));
            self.old_disks.retain(|&(node, _)| node == voter);
            self.restart_spoiled(world, Fault::OldDisk, voter);
            let end = world.now() + spread(&mut world.rng, 10 * MILLI, 2 * SECOND);
            self.remedies.push((end, Remedy::Resume(candidate)));
        }
    }

    /// A node comes back from an old or empty disk before the last things that it said have arrived.
    pub(super) fn last_words(&mut self, world: &mut World, node: NodeId) {
        self.look_at_health(world);
        self.old_disks = vec![(node, world.drive(node).disk.copy())];
        let hearer = world.rng.random::<bool>().then(|| Peer::Node(world.rng.random_range(world.nodes())));
        world.intercept(move |Envelope { from, to, message }| {
            *from == Peer::Node(node) && Some(*to) != hearer && matches!(message, Message::Replica(_))
        });
        self.hustle(world, 12 * (world.setup.latency + world.setup.disk_latency));
        let mut words = world.stop_intercepting();
        let fault = if world.rng.random() { Fault::OldDisk } else { Fault::EmptyDisk };
        self.restart_spoiled(world, fault, node);
        let deaf = Peer::Node(world.rng.random_range(world.nodes()));
        words.retain(|word| word.to != deaf);
        let delay = spread(&mut world.rng, MILLI, 400 * MILLI);
        self.wait(world, delay);
        words.iter().for_each(|word| world.deliver(word));
    }

    /// A compute node is paused with prepares still in its buffers, and they leave once it may have been fenced.
    pub(super) fn stale_writer(&mut self, world: &mut World, compute: Peer) {
        let is_held = move |envelope: &Envelope| {
            envelope.from == compute
                && matches!(envelope.message, Message::ToHome(_, HomeRequest::Prepare(_), _))
        };
        world.intercept(is_held);
        world.rouse();
        world.run_until_sent(300 * MILLI, is_held);
        world.pause(compute);
        let end =
            world.now() + world.setup.layout.timing.fence_ms * MILLI + spread(&mut world.rng, MILLI, SECOND);
        self.remedies.extend([(end, Remedy::StopCensoring), (end, Remedy::Resume(compute))]);
    }

    /// Minutes pass for a compute node between its sections, so that it lets its witnesses forget.
    pub(super) fn age(&mut self, world: &mut World, compute: Peer) {
        world.coverage.note(Seen::QuickMinutes);
        for _ in 0..3 {
            // A longer jump would pass for a pause, which does not count.
            for _ in 0..100 {
                world.jump_clock(compute, SECOND);
                world.run_for(100);
            }
            self.hustle(world, 150 * MILLI);
        }
    }

    pub(super) fn restart_spoiled(&mut self, world: &mut World, fault: Fault, node: NodeId) {
        let death = draw_death(world);
        if let Some(remedy) = self.spoil(world, fault, node, death) {
            self.remedies.push((world.now() + spread(&mut world.rng, MILLI, 100 * MILLI), remedy));
        }
    }
}

pub(super) fn members_of(world: &World, group: GroupId) -> Vec<NodeId> {
    world.view().and_then(|view| view.group(group)).map(|group| group.members.clone()).unwrap_or_default()
}
