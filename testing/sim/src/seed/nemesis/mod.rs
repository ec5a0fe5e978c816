//! Draws faults, inflicts them, and later lifts them.

mod old_disks;
mod plots;
mod rot;
mod trusted;
mod twins;
mod upheaval;
mod wakers;

use std::collections::BTreeSet;

use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::message::{FromCaller, HomeReply, HomeRequest, ReplicaBody, RootReply};
use holdfast_wire::note::Note;
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;
use strum::EnumIter;

use crate::load::Load;
use crate::world::{Death, Envelope, Limp, Weather, raft_kind};
use crate::{MILLI, Micros, SECOND, Seen, World, spread};

/// How many old copies of disks are kept, over all nodes.
const MAX_OLD_DISKS: usize = 8;
const ROOMY_DISK_BYTES: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Fault {
    NodeDies,
    NodePauses,
    NodeIsCutOff,
    /// With some of the compute nodes.
    NodeIsCutOffWithClients,
    /// The compute nodes still reach it.
    NodeIsCutFromNodes,
    NodeCannotSend,
    NodeCannotHear,
    LinkIsCut,
    ClockJumps,
    SlowDisk,
    FullDisk,
    FailedFlush,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    /// While its node runs.
    LatentDamage,
    LongAbsence,
    ComputeDies,
    ComputePauses,
    ComputeIsCutOff,
    // The rest are more than one fault, or one that TCP would turn into delay: no time bound holds.
    Partition,
    BadWeather,
    PowerLossOfAll,
    // See [`plots`].
    Censorship,
    Zombie,
    Relapse,
    LastWords,
    DoubleVote,
    StaleWriter,
    Ageing,
    /// See [`twins`].
    Twin,
    // See [`rot`].
    RotEverywhere,
    ReadErrors,
    /// See [`upheaval`]. Only in runs that ask for it.
    #[strum(disabled)]
    Upheaval,
    // See [`wakers`]. Only in wide runs.
    #[strum(disabled)]
    Sleeper,
    #[strum(disabled)]
    Resets,
    #[strum(disabled)]
    LateLinks,
    #[strum(disabled)]
    Aftershock,
    #[strum(disabled)]
    UnheardFence,
    #[strum(disabled)]
    Wanderer,
    /// A program detaches just after it has sent a call, and so is fenced while that is on its way. Only in runs with calls.
    #[strum(disabled)]
    CallerLeaves,
    /// A node's machine is late, narrow, lossy or starved, sometimes with a program on it. Only in runs that ask for it.
    #[strum(disabled)]
    MachineLimps,
    /// A disk's reads of cold pages hang, crawl or fail. Only in runs that ask for it.
    #[strum(disabled)]
    BadPageReads,
    /// See [`old_disks`]. Only in runs that ask for it.
    #[strum(disabled)]
    TwoOldDisks,
    // See [`trusted`]. Only in runs that ask for them.
    #[strum(disabled)]
    DarkMachine,
    #[strum(disabled)]
    FormerDirectory,
}

impl Fault {
    pub fn is_single(self) -> bool {
        self < Fault::Partition
    }

    pub fn puts_a_disk_back(self) -> bool {
        matches!(self, Fault::OldDisk | Fault::Relapse | Fault::LastWords | Fault::DoubleVote)
    }

    pub fn spoils_a_disk(self) -> bool {
        matches!(
            self,
            Fault::OldDisk
                | Fault::EmptyDisk
                | Fault::DamagedDisk
                | Fault::LatentDamage
                | Fault::RotEverywhere
                | Fault::ReadErrors
                | Fault::Relapse
                | Fault::LastWords
                | Fault::DoubleVote
                | Fault::Twin
        )
    }
}

enum Remedy {
    Start(NodeId),
    Resume(Peer),
    Mend(Vec<(Peer, Peer)>),
    ClearWeather,
    StopCensoring,
    RestoreDisk(NodeId),
    ReadWell(NodeId),
    ReadPagesWell(NodeId),
    Cure(Peer),
    Attach,
}

/// What a fault did.
#[derive(Default)]
pub struct Blow {
    pub lasts: Micros,
    /// The compute nodes that it killed, paused or cut off.
    pub victims: Vec<Peer>,
    /// They could reach no node at all.
    pub silenced: bool,
}

pub struct Nemesis {
    load: Load,
    /// The longest that a fault lasts.
    longest: Micros,
    /// Whether several disks may be emptied at once, which is beyond what the promises assume.
    reckless: bool,
    /// The weather when it is not bad.
    pub climate: Weather,
    remedies: Vec<(Micros, Remedy)>,
    old_disks: Vec<(NodeId, MemoryDisk)>,
    /// The node whose disk was spoiled last, until the cluster is seen to be whole again.
    spoiled: Option<NodeId>,
    /// Set if that node's damage is latent: it counts until the scrubber has made this many passes.
    scrubbed_after: Option<u64>,
    /// The same for a fault that strikes all disks.
    all_are_spoiled: bool,
    /// Until then every disk is an empty one that has not caught up.
    was_ever_whole: bool,
    ever_spoiled: BTreeSet<NodeId>,
}

impl Nemesis {
    pub fn new(load: Load, longest: Micros, reckless: bool) -> Nemesis {
        Nemesis {
            load,
            longest,
            reckless,
            climate: Weather::default(),
            remedies: Vec::new(),
            old_disks: Vec::new(),
            spoiled: None,
            scrubbed_after: None,
            all_are_spoiled: false,
            was_ever_whole: false,
            ever_spoiled: BTreeSet::new(),
        }
    }

    /// Lets the world run, and lifts the faults whose time is up.
    pub fn wait(&mut self, world: &mut World, duration: Micros) {
        let end = world.now() + duration;
        self.remedies.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
        while let Some((at, remedy)) = self.remedies.pop_if(|(at, _)| *at <= end) {
            world.run_for(at.saturating_sub(world.now()));
            self.apply(world, remedy);
        }
        world.run_for(end - world.now());
    }

    pub fn lift_all(&mut self, world: &mut World) {
        std::mem::take(&mut self.remedies).into_iter().for_each(|(_, remedy)| self.apply(world, remedy));
    }

    pub fn look_at_health(&mut self, world: &World) {
        let is_waiting = self.all_are_spoiled
            && (world.nodes().any(|node| !world.is_up(Peer::Node(node)))
                || self.remedies.iter().any(|(_, remedy)| matches!(remedy, Remedy::ReadWell(_))));
        if world.is_whole() && !is_waiting && !self.has_latent_damage(world) {
            self.spoiled = None;
            self.scrubbed_after = None;
            self.all_are_spoiled = false;
            self.was_ever_whole = true;
            // A bad block in unused room would strike at any later time.
            world.nodes().for_each(|node| world.disk(node).read_well());
        }
    }

    /// Whether the operator may give the node's former disk up, and every write must still be there. That is so for the one
    /// disk that is bad, and in a reckless run, where none is old. A group that waits for another node has failed.
    pub fn may_give_up(&self, node: NodeId) -> bool {
        self.spoiled == Some(node) || self.reckless
    }

    /// Copies a disk as it is now, for an [`Fault::OldDisk`] later.
    pub fn copy_a_disk(&mut self, world: &mut World) {
        if self.old_disks.len() >= MAX_OLD_DISKS {
            self.old_disks.swap_remove(world.rng.random_range(0..MAX_OLD_DISKS));
        }
        let node = world.rng.random_range(world.nodes());
        self.old_disks.push((node, world.drive(node).disk.copy()));
    }

    /// Lies in wait for a message that is sent at a delicate moment, and returns one of its ends.
    pub fn ambush(&mut self, world: &mut World) -> Option<Peer> {
        let moment = world.rng.random_range(0..9);
        let envelope = world.run_until_sent(300 * MILLI, move |Envelope { message, .. }| match message {
            Message::FromRoot(RootReply::Stamp { .. }) => moment == 0,
            Message::ToHome(_, HomeRequest::Prepare(_), _) => moment == 1 || moment == 8,
            Message::FromHome(_, HomeReply::Vote(..) | HomeReply::Held { .. }, _) => moment == 2,
            Message::ToHome(_, HomeRequest::Decide(..), _) => moment == 3,
            Message::ToHome(_, HomeRequest::Inquire { .. } | HomeRequest::AskOutcome(..), _) => moment == 4,
            Message::Replica(message) => match &message.body {
                ReplicaBody::Raft(raft) if moment == 5 => raft.entries.iter().any(|entry| entry.reconfigures),
                ReplicaBody::Raft(raft) => moment == 6 && raft_kind(raft) == "vote",
                _ => moment == 7,
            },
            _ => false,
        })?;
        world.coverage.note(Seen::Ambush);
        let delay = world.rng.random_range(0..4 * world.setup.latency + 2 * world.setup.disk_latency);
        let at_once = world.rng.random();
        world.run_for(if at_once { 0 } else { delay });
        Some(if world.rng.random() { envelope.from } else { envelope.to })
    }

    /// Inflicts `fault`, on `target` if that is the right kind of process.
    pub fn inflict(&mut self, world: &mut World, fault: Fault, target: Option<Peer>) -> Blow {
        let mut blow = Blow { lasts: spread(&mut world.rng, 10 * MILLI, self.longest), ..Blow::default() };
        let node = match target {
            Some(Peer::Node(node)) => node,
            _ => pick_node(world),
        };
        let computes = world.computes();
        let compute =
            target.filter(|peer| computes.contains(peer)).or(computes.choose(&mut world.rng).copied());
        let (peer, death) = (Peer::Node(node), draw_death(world));
        let remedy = match fault {
            Fault::NodeDies => {
                world.kill(peer, death);
                Some(Remedy::Start(node))
            }
            Fault::NodePauses => {
                world.pause(peer);
                Some(Remedy::Resume(peer))
            }
            Fault::NodeIsCutOff => Some(Remedy::Mend(world.isolate(&[peer]))),
            Fault::NodeIsCutOffWithClients => {
                blow.victims.extend(compute);
                Some(Remedy::Mend(world.isolate(&[&[peer], &blow.victims[..]].concat())))
            }
            Fault::NodeIsCutFromNodes => Some(Remedy::Mend(plots::cut_from_nodes(world, &[node]))),
            Fault::NodeCannotSend => Some(cut(world, world.links_from(&[peer]))),
            Fault::NodeCannotHear => {
                Some(cut(world, world.links_from(&[peer]).into_iter().map(|(from, to)| (to, from)).collect()))
            }
            Fault::LinkIsCut => {
                let link = world.links_from(&[peer]).choose(&mut world.rng).copied();
                blow.victims.extend(link.map(|(_, other)| other).filter(|other| computes.contains(other)));
                let ways = [0..1, 1..2, 0..2].choose(&mut world.rng).cloned().unwrap_or_default();
                link.map(|(from, to)| cut(world, [(from, to), (to, from)][ways].to_vec()))
            }
            Fault::ClockJumps => {
                let peer = if world.rng.random() { peer } else { compute.unwrap_or(peer) };
                let ahead = spread(&mut world.rng, 100 * MILLI, 200_000 * SECOND);
                world.jump_clock(peer, ahead);
                None
            }
            Fault::SlowDisk => {
                world.drive(node).latency = spread(&mut world.rng, 20 * MILLI, 2 * SECOND);
                world.say(format_args!("*** n{node}'s disk is slow"));
                world.coverage.note(Seen::SlowDisk);
                Some(Remedy::RestoreDisk(node))
            }
            Fault::FullDisk => {
                let room = spread(&mut world.rng, 1, 32 << 10);
                let disk = &world.drive(node).disk;
                disk.set_capacity(disk.used_bytes() + room);
                world.say(format_args!("*** n{node}'s disk has room for {room} bytes"));
                world.coverage.note(Seen::FullDisk);
                Some(Remedy::RestoreDisk(node))
            }
            Fault::BadPageReads => {
                // Failures that last longer set a replica aside, and so spoil its disk.
                blow.lasts = (blow.lasts + SECOND).min(4 * SECOND);
                let (until, delay) = (world.now() + blow.lasts, spread(&mut world.rng, 20 * MILLI, SECOND));
                let kind = world.rng.random_range(0..3);
                let drive = world.drive(node);
                match kind {
                    0 => drive.reads_stalled_until = until,
                    1 => drive.read_delay = delay,
                    _ => drive.spoilt_read_share = 1.0,
                }
                let kind = ["hang".into(), format!("take {delay} us"), "fail".into()][kind].clone();
                world.say(format_args!("*** n{node}'s reads of pages {kind}"));
                Some(Remedy::ReadPagesWell(node))
            }
            Fault::FailedFlush => {
                world.drive(node).fail_next_flush();
                Some(Remedy::Start(node))
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => self.spoil(world, fault, node, death),
            Fault::LatentDamage => {
                self.rot(world, node);
                None
            }
            Fault::RotEverywhere => {
                self.rot_everywhere(world, blow.lasts);
                None
            }
            Fault::ReadErrors => {
                self.read_errors(world, blow.lasts);
                None
            }
            Fault::LongAbsence => {
                world.kill(peer, death);
                world.coverage.note(Seen::LongAbsence);
                blow.lasts += (world.setup.layout.timing.repair_ms * MILLI).min(10 * SECOND);
                Some(Remedy::Start(node))
            }
            Fault::ComputeDies | Fault::ComputePauses | Fault::ComputeIsCutOff => compute.map(|compute| {
                blow.victims.push(compute);
                blow.silenced = true;
                // Often for long enough to be fenced.
                blow.lasts += if world.rng.random_ratio(1, 3) { 5 * SECOND } else { 0 };
                match fault {
                    Fault::ComputeDies => world.kill(compute, death),
                    Fault::ComputePauses => world.pause(compute),
                    _ => return Remedy::Mend(world.isolate(&[compute])),
                }
                if fault == Fault::ComputeDies { Remedy::Attach } else { Remedy::Resume(compute) }
            }),
            Fault::Partition => {
                let side: Vec<_> = world.peers().into_iter().filter(|_| world.rng.random()).collect();
                let one_way = world.rng.random_ratio(1, 4);
                Some(if one_way {
                    cut(world, world.links_from(&side))
                } else {
                    Remedy::Mend(world.isolate(&side))
                })
            }
            Fault::BadWeather => {
                world.network.weather = draw_weather(world, 0.3);
                Some(Remedy::ClearWeather)
            }
            Fault::Censorship => Some(plots::censor(world, target.unwrap_or(peer))),
            Fault::Zombie => {
                compute.into_iter().for_each(|compute| self.zombie(world, node, compute));
                None
            }
            Fault::StaleWriter => {
                compute.into_iter().for_each(|compute| self.stale_writer(world, compute));
                None
            }
            Fault::Ageing => {
                compute.into_iter().for_each(|compute| self.age(world, compute));
                None
            }
            Fault::Twin => {
                self.twin(world, node);
                None
            }
            Fault::Upheaval => {
                self.upheaval(world);
                None
            }
            Fault::TwoOldDisks => {
                self.two_old_disks(world, blow.lasts);
                None
            }
            Fault::DarkMachine => self.dark_machine(world, node),
            Fault::FormerDirectory => self.former_directory(world, node),
            Fault::Sleeper => {
                self.sleeper(world);
                None
            }
            Fault::Resets => Some(wakers::reset_links(world, peer)),
            Fault::LateLinks => Some(wakers::delay_links(world, target.unwrap_or(peer))),
            Fault::Aftershock => {
                self.aftershock(world);
                None
            }
            Fault::UnheardFence => {
                compute.into_iter().for_each(|compute| self.unheard_fence(world, compute));
                None
            }
            Fault::Wanderer => {
                self.wanderer(world);
                None
            }
            Fault::CallerLeaves if !world.setup.gives_notice => wakers::leave_in_mid_batch(world),
            Fault::CallerLeaves => {
                let is_a_call = |Envelope { message, .. }: &Envelope| {
                    matches!(message, Message::ToHome(_, HomeRequest::Caller(FromCaller::Send { .. }), _))
                };
                let caller = world.run_until_sent(SECOND, is_a_call).map(|envelope| envelope.from);
                caller.filter(|&caller| world.is_up(caller)).map(|caller| {
                    world.detach(caller);
                    Remedy::Attach
                })
            }
            Fault::MachineLimps => {
                blow.victims.extend(compute.filter(|_| world.rng.random()));
                blow.lasts += 2 * SECOND;
                let limp = draw_limp(world);
                world.limp(&[&[peer], &blow.victims[..]].concat(), limp);
                Some(Remedy::Cure(peer))
            }
            Fault::LastWords => {
                self.last_words(world, node);
                None
            }
            Fault::Relapse => {
                self.relapse(world);
                None
            }
            Fault::DoubleVote => {
                self.double_vote(world);
                None
            }
            Fault::PowerLossOfAll => {
                world.coverage.note(Seen::PowerLossOfAll);
                for node in world.nodes() {
                    world.kill(Peer::Node(node), Death::PowerLoss);
                    let at = world.now() + world.rng.random_range(0..blow.lasts);
                    self.remedies.push((at, Remedy::Start(node)));
                }
                None
            }
        };
        self.remedies.extend(remedy.map(|remedy| (world.now() + blow.lasts, remedy)));
        blow
    }

    /// What these nodes still know once their directories are lost. Mostly their markers are lost too. But if all of the root's first
    /// machines went back to before a growth, markers and all, no rule could tell. So they are kept while one that was spoiled earlier
    /// has not heard that the root has left it.
    fn notes_after_a_loss<const N: usize>(&mut self, world: &World, nodes: [NodeId; N]) -> [Note; N] {
        let is_behind = |other: &NodeId| !nodes.contains(other) && world.is_a_founder_left_behind(*other);
        let keeps_markers = self.ever_spoiled.iter().any(is_behind);
        self.ever_spoiled.extend(nodes);
        nodes.map(|node| {
            let mut note = Note::default();
            if keeps_markers {
                note.learn_from(world.note(node));
            }
            note
        })
    }

    /// Stops a node and spoils its disk. Unless reckless, it keeps to one node until that has caught up.
    fn spoil(&mut self, world: &mut World, fault: Fault, mut node: NodeId, death: Death) -> Option<Remedy> {
        self.look_at_health(world);
        (self.was_ever_whole && !self.all_are_spoiled).then_some(())?;
        let old_disk =
            self.old_disks.iter().filter(|(of, _)| self.spoiled.is_none_or(|spoiled| spoiled == *of));
        let old_disk =
            old_disk.collect::<Vec<_>>().choose(&mut world.rng).map(|(of, disk)| (*of, disk.copy()));
        if self.reckless {
            // If the root loses every copy, the cluster cannot know that it ever existed.
            (node != 0).then_some(())?;
        } else {
            node = if fault == Fault::OldDisk { old_disk.as_ref()?.0 } else { self.spoiled.unwrap_or(node) };
            self.spoiled = Some(node);
        }
        world.kill(Peer::Node(node), death);
        world.say(format_args!("*** n{node}: {fault:?}"));
        let [note] = self.notes_after_a_loss(world, [node]);
        world.set_note(node, note);
        match fault {
            Fault::OldDisk => {
                let (_, disk) = old_disk?;
                disk.crash();
                disk.read_well();
                disk.set_capacity(ROOMY_DISK_BYTES);
                world.drive(node).disk = disk;
                world.coverage.note(Seen::OldDisk);
            }
            Fault::EmptyDisk => {
                world.drive(node).disk = MemoryDisk::new(world.rng.random());
                world.coverage.note(Seen::EmptyDisk);
            }
            _ => damage(world, node),
        }
        Some(Remedy::Start(node))
    }

    fn apply(&mut self, world: &mut World, remedy: Remedy) {
        match remedy {
            Remedy::Start(node) if world.is_up(Peer::Node(node)) => world.drive(node).disk.mend(),
            Remedy::Start(node) => world.start(node),
            Remedy::Resume(peer) => world.resume(peer),
            Remedy::Mend(links) => world.mend(&links),
            Remedy::StopCensoring => plots::stop_censoring(world),
            Remedy::ClearWeather => world.network.weather = self.climate,
            Remedy::RestoreDisk(node) => {
                world.say(format_args!("*** n{node}'s disk is well again"));
                world.drive(node).latency = world.setup.disk_latency;
                world.drive(node).disk.set_capacity(ROOMY_DISK_BYTES);
            }
            Remedy::ReadWell(node) => {
                world.say(format_args!("*** n{node}'s disk reads well again"));
                world.disk(node).read_well();
            }
            Remedy::ReadPagesWell(node) => {
                world.say(format_args!("*** n{node}'s disk reads pages well again"));
                world.drive(node).read_delay = 0;
                world.drive(node).spoilt_read_share = super::SPOILT_READ_SHARE;
            }
            Remedy::Cure(peer) => world.cure(peer),
            Remedy::Attach => _ = self.load.attach(world),
        }
    }
}

/// Each kind of trouble is absent half of the time, and otherwise has a chance of up to `worst`.
pub fn draw_weather(world: &mut World, worst: f64) -> Weather {
    let rng = &mut world.rng;
    let mut chance = || if rng.random() { 0.0 } else { worst * rng.random::<f64>() };
    let weather = Weather { loss: chance(), repeats: chance(), lateness: chance(), reorders: rng.random() };
    world.say(format_args!("*** {weather:?}"));
    weather
}

fn draw_limp(world: &mut World) -> Limp {
    let rng = &mut world.rng;
    match rng.random_range(0..4) {
        0 => Limp::Late(spread(rng, 20 * MILLI, 300 * MILLI)),
        1 => Limp::Narrow(spread(rng, 100 << 10, 10 << 20)),
        2 => Limp::Lossy(rng.random_range(1..=20)),
        _ => Limp::Starved(spread(rng, 20 * MILLI, 300 * MILLI)),
    }
}

fn draw_death(world: &mut World) -> Death {
    if world.rng.random() { Death::Killed } else { Death::PowerLoss }
}

fn pick_group(world: &mut World) -> GroupId {
    let home = world.rng.random_range(0..=world.setup.layout.homes);
    if home == world.setup.layout.homes { GroupId::Root } else { GroupId::Home(home) }
}

/// Half of the time a leader.
fn pick_node(world: &mut World) -> NodeId {
    let group = pick_group(world);
    let leader = if world.rng.random() { world.leader(group) } else { None };
    leader.unwrap_or_else(|| world.rng.random_range(world.nodes()))
}

fn cut(world: &mut World, links: Vec<(Peer, Peer)>) -> Remedy {
    world.cut(&links);
    Remedy::Mend(links)
}

/// Flips some bytes, or zeroes a stretch of a file, or cuts one short.
fn damage(world: &mut World, node: NodeId) {
    world.coverage.note(Seen::DamagedDisk);
    world.drive(node).was_damaged = true;
    let (disk, rng) = (world.drive(node).disk.clone(), &mut world.rng);
    let files = disk.list().expect("a disk in memory can be listed");
    let Some((name, bytes)) = files.choose(rng).filter(|(_, bytes)| *bytes > 0 && rng.random()) else {
        return (0..spread(rng, 1, 16)).for_each(|_| _ = disk.flip_random_byte());
    };
    let (from, len) = (rng.random_range(0..*bytes) as usize, spread(rng, 64, 4096) as usize);
    disk.tamper(name, |content| match rng.random() {
        true => content[from..].iter_mut().take(len).for_each(|byte| *byte = 0),
        false => content.truncate(from),
    });
}
