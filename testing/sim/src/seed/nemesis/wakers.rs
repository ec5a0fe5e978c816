//! Faults after which a process acts on some things that are new and some that are old.

use holdfast_wire::message::{HomeRequest, RootReply};
use holdfast_wire::{GroupId, Message, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::plots::members_of;
use super::{Fault, Nemesis, Remedy, draw_death, pick_group};
use crate::world::Envelope;
use crate::{MILLI, Micros, SECOND, World, spread};

fn both_ways(peer: Peer, others: &[Peer]) -> Vec<(Peer, Peer)> {
    others.iter().filter(|&&other| other != peer).flat_map(|&other| [(peer, other), (other, peer)]).collect()
}

fn some_others(world: &mut World, peer: Peer) -> Vec<Peer> {
    let share = [0.25, 0.5, 1.0][world.rng.random_range(0..3)];
    world.peers().into_iter().filter(|&other| other != peer && world.rng.random_bool(share)).collect()
}

/// A caller leaves while a batch with its call is on its way, and that arrives about when the homes hear of the fence.
pub(super) fn leave_in_mid_batch(world: &mut World) -> Option<Remedy> {
    let callers_in = |envelope: &Envelope| match &envelope.message {
        Message::ToHome(_, HomeRequest::Prepare(prepare), _) => {
            prepare.batch.as_ref().map(|it| it.callers.clone())
        }
        _ => None,
    };
    let batch = world.run_until_sent(SECOND, move |envelope| callers_in(envelope).is_some())?;
    world.intercept(move |envelope| callers_in(envelope).is_some());
    let batch =
        world.run_until_sent(100 * MILLI, move |envelope| callers_in(envelope).is_some()).unwrap_or(batch);
    let callers = callers_in(&batch)?;
    let is_a_caller =
        |&peer: &Peer| peer != batch.from && world.epoch_of(peer).is_some_and(|it| callers.contains(&it));
    let caller = world.computes().into_iter().find(is_a_caller);
    if let Some(caller) = caller {
        world.detach(caller);
        let late = spread(&mut world.rng, 20 * MILLI, 300 * MILLI);
        world.run_for(late);
    }
    world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
    caller.map(|_| Remedy::Attach)
}

/// Some of a process's connections close and stay shut for a while. Its followers elect at once, while it goes on.
pub(super) fn reset_links(world: &mut World, peer: Peer) -> Remedy {
    let others = some_others(world, peer);
    let links = both_ways(peer, &others);
    world.cut(&links);
    others.iter().for_each(|&other| world.reset(peer, other));
    Remedy::Mend(links)
}

/// What some others send to a process, or it to them, comes seconds late.
pub(super) fn delay_links(world: &mut World, peer: Peer) -> Remedy {
    let (others, inward) = (some_others(world, peer), world.rng.random::<bool>());
    world.intercept(move |Envelope { from, to, .. }| {
        let (near, far) = if inward { (to, from) } else { (from, to) };
        *near == peer && others.contains(far)
    });
    Remedy::StopCensoring
}

/// Half of the time, the last requests to homes.
fn recall(world: &mut World) -> Vec<Envelope> {
    let wanted = world.rng.random();
    world.echoes.iter().flatten().filter(|_| wanted).cloned().collect()
}

impl Nemesis {
    /// Old requests come again, after new ones.
    fn hustle_and_echo(&mut self, world: &mut World, duration: Micros, echoes: &[Envelope]) {
        for _ in 0..4 {
            self.hustle(world, duration / 4);
            for echo in echoes {
                if world.rng.random_ratio(1, 3) {
                    world.deliver(echo);
                }
            }
        }
    }

    /// A leader sleeps for long. When it wakes it hears everybody but its own group, and some programs hear only it.
    pub(super) fn sleeper(&mut self, world: &mut World) {
        let group = pick_group(world);
        let Some(node) = world.leader(group) else { return };
        let (peer, members) = (Peer::Node(node), members_of(world, group));
        let is_own = move |envelope: &Envelope| {
            matches!(&envelope.message, Message::Replica(it) if it.group == group)
                && [envelope.from, envelope.to].contains(&peer)
        };
        let links = match world.rng.random() {
            true => both_ways(peer, &members.into_iter().map(Peer::Node).collect::<Vec<_>>()),
            false => Vec::new(),
        };
        let dupes: Vec<_> = world.computes().into_iter().filter(|_| world.rng.random()).collect();
        let echoes = recall(world);
        world.cut(&links);
        world.pause(peer);
        world.intercept(move |envelope| {
            let is_news = match envelope.message {
                Message::Leads(of, ..) => of == group && envelope.from != peer,
                Message::FromRoot(RootReply::Beaten { .. }) => group != GroupId::Root,
                _ => false,
            };
            is_own(envelope) || is_news && dupes.contains(&envelope.to)
        });
        let asleep = spread(&mut world.rng, 400 * MILLI, 6 * SECOND);
        self.hustle(world, asleep);
        world.rouse();
        if world.rng.random() {
            self.ambush(world);
        }
        world.resume(peer);
        let awake = spread(&mut world.rng, 10 * MILLI, 400 * MILLI);
        self.hustle_and_echo(world, awake, &echoes);
        let end = world.now() + spread(&mut world.rng, MILLI, 300 * MILLI);
        self.remedies.extend([(end, Remedy::Mend(links)), (end, Remedy::StopCensoring)]);
    }

    /// A compute node is fenced while its prepares are on their way, and while the nodes hear nothing new from the root.
    /// Others work on, and then the prepares arrive.
    pub(super) fn unheard_fence(&mut self, world: &mut World, victim: Peer) {
        self.lift_all(world);
        world.run_until(2 * SECOND, World::is_whole);
        let is_prepare = move |envelope: &Envelope| {
            envelope.from == victim
                && matches!(envelope.message, Message::ToHome(_, HomeRequest::Prepare(_), _))
        };
        world.intercept(move |envelope| match envelope.message {
            Message::FromRoot(RootReply::Pulse(_)) => true,
            // Asking for the outcome would settle the try.
            Message::ToHome(_, HomeRequest::AskOutcome(..), _) => true,
            _ => is_prepare(envelope),
        });
        world.rouse();
        let is_sent = world.run_until_sent(300 * MILLI, is_prepare).is_some();
        let ending = world.rng.random_range(0..3);
        let mut silence = world.setup.layout.timing.fence_ms * MILLI;
        match ending {
            _ if !is_sent || !world.is_up(victim) => silence = 0,
            0 => world.pause(victim),
            1 => {
                let death = draw_death(world);
                world.kill(victim, death);
            }
            _ => {
                world.detach(victim);
                silence = 0;
            }
        }
        self.wait(world, silence);
        let busy = spread(&mut world.rng, 100 * MILLI, SECOND);
        self.hustle(world, busy);
        let prepares: Vec<_> =
            world.intercepted().iter().filter(|envelope| is_prepare(envelope)).cloned().collect();
        prepares.iter().for_each(|prepare| world.deliver(prepare));
        let end = world.now() + spread(&mut world.rng, MILLI, 300 * MILLI);
        let revival = if world.is_up(victim) { Remedy::Resume(victim) } else { Remedy::Attach };
        self.remedies.extend([(end, Remedy::StopCensoring), (end, revival)]);
    }

    /// A home's leader sleeps while one of its slots moves away. It wakes up just as the slot moves on.
    pub(super) fn wanderer(&mut self, world: &mut World) {
        self.lift_all(world);
        let Some(slot) = world.busy_slot() else { return };
        let Some(home) = world.view().map(|view| view.slots[slot as usize]) else { return };
        let group = GroupId::Home(home);
        let Some(sleeper) = world.leader(group).map(Peer::Node) else { return };
        world.pause(sleeper);
        world.intercept(move |envelope| {
            matches!(&envelope.message, Message::Replica(it) if it.group == group)
                && [envelope.from, envelope.to].contains(&sleeper)
        });
        self.hustle(world, 800 * MILLI);
        let homes = world.setup.layout.homes;
        let second = (home + world.rng.random_range(1..homes.max(2))) % homes;
        world.order_move(slot, second);
        world.run_until(2 * SECOND, |world| {
            world.view().is_some_and(|view| view.slots[slot as usize] == second)
        });
        self.hustle(world, 200 * MILLI);
        let third = (second + world.rng.random_range(1..homes.max(2))) % homes;
        world.order_move(slot, third);
        let delay = world.rng.random_range(0..100 * MILLI);
        self.wait(world, delay);
        world.resume(sleeper);
        self.hustle(world, 300 * MILLI);
        self.remedies.push((world.now(), Remedy::StopCensoring));
    }

    /// Leaders are struck one after another, each just as it begins to serve.
    pub(super) fn aftershock(&mut self, world: &mut World) {
        const BLOWS: [Fault; 5] = [
            Fault::NodeDies,
            Fault::NodePauses,
            Fault::NodeIsCutFromNodes,
            Fault::Resets,
            Fault::NodeCannotHear,
        ];
        let group = pick_group(world);
        let mut leader = world.leader(group).map(Peer::Node);
        for _ in 0..world.rng.random_range(2..=4) {
            let Some(old) = leader else { return };
            let fault = *BLOWS.choose(&mut world.rng).expect("there are some");
            let echoes = recall(world);
            let earlier = std::mem::take(&mut self.remedies);
            self.inflict(world, fault, leader);
            earlier.into_iter().for_each(|(_, remedy)| self.apply(world, remedy));
            world.rouse();
            let leads = move |it: &Envelope| {
                it.from != old && matches!(it.message, Message::Leads(of, ..) if of == group)
            };
            leader = world.run_until_sent(2 * SECOND, leads).map(|envelope| envelope.from);
            let serving = spread(&mut world.rng, 100, 50 * MILLI);
            self.hustle_and_echo(world, serving, &echoes);
        }
    }
}
