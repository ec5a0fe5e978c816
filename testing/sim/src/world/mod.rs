//! A cluster and its compute nodes in one thread, on simulated time.
//!
//! The world is a queue of events. A packet's arrival, a disk's answer or a timer makes a process due for a
//! **round**, in which it takes its inputs, advances and sends, as the real server and library do. Every
//! message passes through the real codec, and every byte of state through the real storage code.
//!
//! All chance comes from one seeded generator, so the same calls give the same run. Whoever holds the world
//! alternates between letting it run and doing something to it; see `faults` and `script`.

mod call;
mod clock;
mod compute;
mod copies;
mod cores;
mod days;
mod drive;
mod faults;
mod health;
mod identity;
mod limps;
mod message_batches;
mod mover;
mod names;
mod network;
mod operator;
mod oracle;
mod paging;
mod program;
mod salvage;
mod scribble;
mod script;
mod trace;
mod traffic;
mod walls;
mod wiretap;

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

use holdfast_server::node::Pace;
use holdfast_server::node::{CONTRADICTION, Ending, Node};
use holdfast_wire::disk::{DiskEvent, DiskOp};
use holdfast_wire::identity::History;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::links::Sent;
use holdfast_wire::note::Note;
use holdfast_wire::{Message, NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::call::{Body, MadeCall, Place, ProcedureRun, place_in_books};
use self::clock::Clock;
use self::compute::Compute;
pub use self::compute::Job;
pub use self::copies::Snapshot;
use self::cores::{Cores, Work};
pub use self::cores::{Costs, Theft};
use self::drive::Chore;
pub use self::drive::Drive;
pub use self::faults::Death;
pub use self::limps::Limp;
pub use self::mover::Mover;
pub use self::network::{Network, Weather};
pub use self::operator::Operator;
pub use self::oracle::Oracle;
pub use self::program::{Books, Program};
pub use self::salvage::Originals;
pub use self::scribble::{Glimpse, Scribble, Stroke, Told};
pub use self::script::Envelope;
pub use self::trace::{Brief, Trace, raft_kind};
pub use self::traffic::Traffic;
pub use self::walls::Wall;
use self::walls::Walls;
use self::wiretap::Wiretap;
use crate::{Coverage, Micros, Setup};

/// How long a process takes to get round to its inputs, at most. What arrives meanwhile shares the round.
const ROUND_DELAY: Micros = 40;
/// A process that asks for this many rounds in a row, with no input, is spinning.
const MAX_IDLE_ROUNDS: u32 = 2_000;
/// Of a process that [rests after every round](Setup::rests_after_every_round).
const LONGEST_PAUSE: Micros = 8_000;
/// How often [`World::run_until`] looks at its condition.
const POLL_PERIOD: Micros = 50_000;

type Filter = Box<dyn FnMut(&Envelope) -> bool>;

/// The whole simulation: every process, disk and packet, and the time.
pub struct World {
    /// If set, it moves the slots that are being written.
    pub mover: Option<Mover>,
    /// If set, it adds, drains and restarts nodes.
    pub operator: Option<Operator>,
    /// If set, the nodes that start have markers, and so found no cluster however empty they are.
    pub has_markers: bool,
    /// Any other, but for a twin's, fails the run.
    pub expected_ending: Option<Ending>,
    /// If set, it judges every claim about logical time when the world ends.
    pub oracle: Option<Oracle>,
    /// The added nodes that a new program's cluster file lists.
    filed: Vec<NodeInfo>,
    /// And those that it lists as removed.
    filed_as_removed: Vec<NodeId>,
    /// What the world was made from. A change affects the processes that start afterwards.
    pub setup: Setup,
    /// The source of all chance. Drawing from it changes the rest of the run.
    pub rng: SmallRng,
    /// The cuts and the weather.
    pub network: Network,
    /// What the run has reached so far.
    pub coverage: Coverage,
    /// The run's hash, and its story if that is wanted.
    pub trace: Trace,
    /// Counted only while this is set.
    pub traffic: Option<Traffic>,
    /// What the programs have recorded.
    pub books: Rc<RefCell<Books>>,
    now: Micros,
    /// The time and a number that breaks ties, then the event's place in `events`.
    queue: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    events: slab::Slab<Event>,
    scheduled: u64,
    machines: Vec<Machine>,
    /// The hung machines that share a node's name.
    twins: BTreeMap<NodeId, Machine>,
    histories: Vec<History>,
    is_salvage: bool,
    /// Indexed by the number in [`Peer::Compute`]. One that died stays dead.
    computes: Vec<(Process, Option<Compute>)>,
    names: names::Names,
    cores: Cores,
    walls: Walls,
    wiretap: Wiretap,
    /// Takes the messages that it likes off the wire, into `intercepted`.
    interceptor: Option<Filter>,
    intercepted: Vec<Envelope>,
    /// The last few requests to homes, if they are kept, for faults that repeat them much later.
    pub echoes: Option<std::collections::VecDeque<Envelope>>,
    /// Stops the world once a message that it likes is sent, which is then `ambushed`.
    ambush: Option<Filter>,
    ambushed: Option<Envelope>,
}

struct Machine {
    process: Process,
    node: Option<Node>,
    drive: Drive,
    /// While it is down: whether its kernel is up to refuse connections.
    refuses: bool,
    /// How often its clock has begun anew.
    boots: u32,
    /// As its directory holds it.
    note: Note,
    /// No other note can be written, as on a full disk.
    note_is_stuck: bool,
}

impl Machine {
    fn new(setup: &Setup, rng: &mut SmallRng) -> Machine {
        let (process, drive) = (Process::new(setup, rng), Drive::new(rng.random(), setup.disk_latency));
        Machine {
            process,
            node: None,
            drive,
            refuses: true,
            boots: 0,
            note: Note::default(),
            note_is_stuck: false,
        }
    }
}

/// What nodes and compute nodes have in common.
struct Process {
    clock: Clock,
    pauses: u32,
    inbox: Vec<Input>,
    /// A queued round at any other time has been superseded.
    round_at: Micros,
    idle_rounds: u32,
    /// No round begins before this.
    rests_until: Micros,
    pace: Pace,
}

#[derive(Clone)]
enum Input {
    /// The first byte stands for the [greeting](World::greeting_of).
    Packet(Peer, Vec<u8>),
    LinkDown(Peer),
    Disk(DiskEvent),
    /// Of another node, from a greeting.
    History(History),
}

impl Input {
    fn packet(&self) -> Option<&Vec<u8>> {
        if let Input::Packet(_, packet) = self { Some(packet) } else { None }
    }
}

enum Event {
    Arrive(Peer, Input),
    Round(Peer),
    Disk { node: NodeId, incarnation: u64, chore: Chore },
    SampleLinks,
    Evict { interval: Micros },
    PageRead { node: NodeId, incarnation: u64, op: Box<DiskOp> },
}

impl Process {
    fn new(setup: &Setup, rng: &mut SmallRng) -> Process {
        let rate = rng.random_range(1000 - setup.skew..=1000 + setup.skew);
        let clock = Clock::new(rng.random_range(0..=setup.skew) * 1000 * crate::SECOND, rate);
        Process {
            clock,
            pauses: 0,
            inbox: Vec::new(),
            round_at: Micros::MAX,
            idle_rounds: 0,
            rests_until: 0,
            pace: Pace::direct(false),
        }
    }
}

fn unpack(packet: &[u8], mut handle: impl FnMut(Message)) {
    let mut packet = &packet[1..];
    while !packet.is_empty() {
        let message = Message::read(&mut packet, |payload| payload.to_vec().into());
        handle(message.expect("what was encoded can be decoded"));
    }
}

/// With `HOLDFAST_SIM_RESEED=n`, every world runs under another seed than its test names. That finds staged tests which need luck.
fn reseeded(seed: u64) -> u64 {
    let Ok(number) = std::env::var("HOLDFAST_SIM_RESEED") else { return seed };
    seed ^ number.parse::<u64>().expect("HOLDFAST_SIM_RESEED must be a whole number") << 40
}

impl World {
    /// Starts every node on an empty disk.
    pub fn new(setup: Setup, seed: u64) -> World {
        let mut rng = SmallRng::seed_from_u64(reseeded(seed));
        let mut world = World {
            machines: setup.layout.nodes.iter().map(|_| Machine::new(&setup, &mut rng)).collect(),
            network: Network::new(setup.latency, setup.jitter),
            books: Rc::new(RefCell::new(Books { days: days::Days::new(setup.day()), ..Books::default() })),
            setup,
            rng,
            coverage: Coverage::default(),
            trace: Trace::default(),
            traffic: None,
            now: 0,
            queue: BinaryHeap::new(),
            events: slab::Slab::new(),
            scheduled: 0,
            twins: BTreeMap::new(),
            histories: Vec::new(),
            computes: Vec::new(),
            names: names::Names::default(),
            cores: Cores::default(),
            walls: Walls::default(),
            wiretap: Wiretap::default(),
            interceptor: None,
            intercepted: Vec::new(),
            echoes: None,
            ambush: None,
            ambushed: None,
            mover: None,
            operator: None,
            expected_ending: None,
            has_markers: false,
            is_salvage: false,
            oracle: Some(Oracle::new()),
            filed: Vec::new(),
            filed_as_removed: Vec::new(),
        };
        world.nodes().for_each(|node| world.start(node));
        world
    }

    /// The true time since the world began. No process's clock shows it.
    pub fn now(&self) -> Micros {
        self.now
    }

    /// Every node's number, whether it is up, down or removed.
    pub fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.machines.len() as NodeId
    }

    /// The compute nodes that are alive.
    pub fn computes(&self) -> Vec<Peer> {
        (0..self.computes.len() as u64).map(Peer::Compute).filter(|&peer| self.is_up(peer)).collect()
    }

    /// Whether the process exists. One that is paused or cut off does.
    pub fn is_up(&self, peer: Peer) -> bool {
        match peer {
            Peer::Node(node) => self.machines[node as usize].node.is_some(),
            Peer::Compute(compute) => self.computes[compute as usize].1.is_some(),
        }
    }

    /// Adds a line to the trace.
    pub fn say(&mut self, words: std::fmt::Arguments<'_>) {
        self.trace.say(self.now, words);
    }

    /// Runs for this long, or until an ambush is sprung.
    pub fn run_for(&mut self, duration: Micros) {
        let end = self.now + duration;
        while self.ambushed.is_none() {
            let Some(&Reverse((at, _, place))) = self.queue.peek().filter(|next| next.0.0 <= end) else {
                return self.now = end;
            };
            self.queue.pop();
            self.now = at;
            match self.events.remove(place) {
                Event::Arrive(to, input) => self.arrive(to, input),
                Event::Round(peer) => self.round(peer),
                Event::Disk { node, incarnation, chore } => self.do_chore(node, incarnation, chore),
                Event::SampleLinks => self.sample_links(),
                Event::PageRead { node, incarnation, op } => self.end_page_read(node, incarnation, *op),
                Event::Evict { interval } => self.keep_evicting(interval),
            }
        }
    }

    /// Runs until `done`, for at most `limit`. Returns whether it is done.
    pub fn run_until(&mut self, limit: Micros, mut done: impl FnMut(&World) -> bool) -> bool {
        let end = self.now + limit;
        let mut step = self.setup.latency;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(step);
            step = (2 * step).min(POLL_PERIOD);
        }
        true
    }

    fn schedule(&mut self, at: Micros, event: Event) {
        self.scheduled += 1;
        self.queue.push(Reverse((at, self.scheduled, self.events.insert(event))));
    }

    fn process(&mut self, peer: Peer) -> &mut Process {
        match peer {
            Peer::Node(node) => &mut self.machines[node as usize].process,
            Peer::Compute(compute) => &mut self.computes[compute as usize].0,
        }
    }

    /// Makes sure that `peer` has a round by about `at`.
    fn wake(&mut self, peer: Peer, at: Micros) {
        let at = at.max(self.now).max(self.process(peer).rests_until);
        if at.saturating_add(ROUND_DELAY) < self.process(peer).round_at {
            let at = at + self.rng.random_range(1..=ROUND_DELAY);
            self.process(peer).round_at = at;
            self.schedule(at, Event::Round(peer));
        }
    }

    fn arrive(&mut self, to: Peer, input: Input) {
        let from = match input {
            Input::Packet(from, ref packet) if !self.greet(from, packet[0], to) => return,
            Input::Packet(from, _) => Some(from),
            _ => None,
        };
        if self.is_up(to) {
            if let (Some(from), Peer::Node(_)) = (from, to) {
                self.network.note_dialled(from, to);
            }
            self.process(to).inbox.push(input);
            self.wake(to, self.now);
        } else if let (Some(from), Peer::Node(node)) = (from, to)
            && self.machines[node as usize].refuses
        {
            self.tell_link_down(from, to);
        }
    }

    fn tell_link_down(&mut self, to: Peer, gone: Peer) {
        if !self.network.is_cut(gone, to) {
            self.schedule(self.now + self.setup.latency, Event::Arrive(to, Input::LinkDown(gone)));
        }
    }

    fn round(&mut self, peer: Peer) {
        let (now, up) = (self.now, self.is_up(peer));
        let process = self.process(peer);
        if process.round_at != now {
            return;
        }
        process.round_at = Micros::MAX;
        if !up || process.pauses > 0 {
            return;
        }
        if let Some(free_at) = self.cores.wait_for_turn(peer, now) {
            return self.wake(peer, free_at);
        }
        let process = self.process(peer);
        let (clock, inbox) = (process.clock, std::mem::take(&mut process.inbox));
        let busy = !inbox.is_empty();
        let taken = Work::of(inbox.iter().filter_map(Input::packet));
        let (messages, wake_at) = match peer {
            Peer::Node(node) => self.node_round(node, clock, inbox),
            Peer::Compute(compute) => {
                let compute = self.computes[compute as usize].1.as_mut().expect("it is up");
                let result = compute.round(now, clock, inbox);
                if let Some(oracle) = &mut self.oracle {
                    oracle.look_into(
                        peer,
                        &compute.coordinator.shared().cache(),
                        &mut compute.revisions_seen,
                        now,
                    );
                }
                result
            }
        };
        let process = self.process(peer);
        process.idle_rounds = if busy || wake_at > now { 0 } else { process.idle_rounds + 1 };
        assert!(process.idle_rounds < MAX_IDLE_ROUNDS, "{} spins", Brief(peer));
        self.cores.charge(peer, taken, now);
        self.send(peer, messages);
        self.advance_test_dials(peer);
        self.wake(peer, wake_at);
        if let Peer::Node(node) = peer {
            self.end_if_it_must(node);
            self.restart_if_wanted(node);
        }
    }

    fn node_round(&mut self, id: NodeId, clock: Clock, inbox: Vec<Input>) -> (Vec<(Peer, Message)>, Micros) {
        let now = clock.read(self.now);
        let Machine { node, note, note_is_stuck, drive, .. } = &mut self.machines[id as usize];
        let node = node.as_mut().expect("it is up");
        let meter = &drive.storage.as_ref().expect("it is up").meter;
        node.handle_room(meter.room());
        self.setup
            .packet_interval
            .into_iter()
            .for_each(|it| node.note_packet_interval(std::time::Duration::from_micros(it)));
        if let Some(sample) = self.cores.sample(Peer::Node(id), self.now) {
            node.note_core_use(sample);
        }
        if let Some(percent) = self.cores.sample_theft(Peer::Node(id), self.now) {
            node.note_stolen(percent);
        }
        let mut later_history = None;
        for input in inbox {
            match input {
                Input::History(history) => later_history = Some(history),
                Input::Packet(from, packet) => unpack(&packet, |message| {
                    match &message {
                        Message::MessageBatch(message_batch) => {
                            message_batches::arriving(message_batch, from, id).for_each(|(from, message)| {
                                self.wiretap.see_arrive(from, Peer::Node(id), &message, node.view())
                            })
                        }
                        _ => self.wiretap.see_arrive(from, Peer::Node(id), &message, node.view()),
                    }
                    node.handle_message(now, self.names.at(id, from), message);
                }),
                // A dead process makes no new connection, and its last packets may be behind the news of its death.
                Input::LinkDown(peer @ Peer::Compute(number))
                    if self.computes[number as usize].1.is_none() =>
                {
                    node.handle_link_down(now, self.names.at(id, peer));
                }
                Input::LinkDown(peer) => node.handle_link_down(now, self.names.close(id, peer)),
                Input::Disk(event) => node.handle_disk(now, event),
            }
        }
        later_history.iter().for_each(|history| node.handle_history(history));
        node.advance(now);
        let messages = node.drain_messages().filter_map(|sent| self.names.address(id, sent)).collect();
        node.catch_up();
        assert!(node.drain_messages().next().is_none(), "a message would wait for the next round");
        node.take_demand().into_iter().for_each(|demand| meter.expect(demand));
        self.oracle.iter_mut().for_each(|oracle| oracle.look_at_node(node.view()));
        self.books.borrow_mut().days.look_at(node.view(), self.now);
        // Where rounds take no time, the nodes take turns at saying that they lag a little, so that envelopes change their ways.
        let lags = (u64::from(id) + now.as_secs() / 3).is_multiple_of(16);
        let took = self.cores.last_round(Peer::Node(id)).unwrap_or(Micros::from(lags) * crate::MILLI);
        node.note_round(std::time::Duration::from_micros(took));
        if note != node.note() && !*note_is_stuck {
            note.clone_from(node.note());
        }
        if note == node.note() {
            node.handle_noted();
        }
        assert!(self.wiretap.tolerant || !node.has_met_contradiction(), "{CONTRADICTION}");
        let wake_at = clock.reaches(node.next_wake());
        let nodes = node.view().nodes.len();
        // Chores may be left undone.
        node.drain_tasks().filter(|(rank, _)| rank % 2 == 0).for_each(|(_, task)| task.run());
        for op in node.drain_disk().collect::<Vec<_>>() {
            self.submit(id, op);
        }
        self.count_page_faults(id);
        self.start_added(nodes);
        (messages, wake_at)
    }

    /// Sends a round's messages: one packet to each receiver, unless the network reorders.
    fn send(&mut self, from: Peer, messages: Vec<(Peer, Message)>) {
        let mut packets: Vec<(Peer, Vec<u8>)> = Vec::new();
        let greeting = self.greeting_of(from);
        for (to, mut message) in messages {
            assert_ne!(from, to, "a process sent itself {message:?}");
            if let Message::MessageBatch(message_batch) = &mut message {
                self.search(from, to, message_batch);
            }
            let envelope = Envelope { from, to, message };
            if let Peer::Node(node) = to {
                self.start_added(node as usize + 1);
            }
            let may_dial = matches!(to, Peer::Node(_)) && self.knows_address(from, to);
            if !self.lets_pass(&envelope) || !may_dial && !self.network.has_dialled(to, from) {
                continue;
            }
            let shared = packets.iter().position(|(peer, _)| *peer == to && !self.network.weather.reorders);
            let index = shared.unwrap_or_else(|| {
                let mut packet = Vec::with_capacity(256);
                packet.push(greeting);
                packets.push((to, packet));
                packets.len() - 1
            });
            envelope.message.write(&mut packets[index].1);
        }
        let is_paced = self.setup.layout.cells == 0 || matches!(from, Peer::Compute(_));
        let sent = Sent {
            packets: packets.len() as u32,
            bytes: packets.iter().map(|(_, packet)| packet.len() as u64).sum(),
            // Small clusters stand in for large ones.
            peers: u32::MAX,
            packet_interval: std::time::Duration::from_micros(
                self.setup.pause_per_packet * Micros::from(is_paced),
            ),
        };
        let now = std::time::Duration::from_micros(self.now);
        let pause = match self.setup.rests_after_every_round {
            true => LONGEST_PAUSE.min((sent.packet_interval * sent.packets).as_micros() as Micros),
            false => self.process(from).pace.pause_after(sent, now).rest.as_micros() as Micros,
        };
        self.cores.charge(from, Work::of(packets.iter().map(|(_, packet)| packet)), self.now);
        let node = if let Peer::Node(id) = from { self.node(id) } else { None };
        let shortest = node.map_or(0, |node| node.shortest_round().as_micros() as Micros);
        self.process(from).rests_until = self.cores.round_ends(from, self.now).max(self.now + shortest)
            + pause
            + self.network.limps.wait_for_core(from, &mut self.rng);
        packets.into_iter().for_each(|(to, packet)| self.post(from, to, packet));
    }

    /// Shows a message to all who listen. Returns false if it is intercepted. One that goes in pieces is shown with the last.
    fn lets_pass(&mut self, envelope: &Envelope) -> bool {
        let &Envelope { from, to, ref message } = envelope;
        self.say(format_args!("{} > {} {}", Brief(from), Brief(to), Brief(message)));
        if let Err(contradiction) = self.wiretap.hear(from, to, message, &mut self.coverage)
            && !self.wiretap.tolerant
        {
            panic!("{contradiction}, from {}", Brief(from));
        }
        self.oracle.iter_mut().for_each(|oracle| oracle.hear(envelope, self.now));
        self.traffic.iter_mut().for_each(|traffic| traffic.count_message(envelope));
        let whole = self.wiretap.assemble(from, to, message).map(|message| Envelope { from, to, message });
        whole.is_none_or(|whole| self.lets_pass(&whole)) && !self.waylay(envelope)
    }

    fn post(&mut self, from: Peer, to: Peer, packet: Vec<u8>) {
        if self.network.cuts_delay && self.network.is_cut(from, to) {
            return self.network.held.push((from, to, packet));
        }
        if !self.walls.pass(from, to, packet.len(), self.now) {
            return self.say(format_args!("{} > {} meets a wall", Brief(from), Brief(to)));
        }
        self.traffic.iter_mut().for_each(|traffic| traffic.count_packet(from, to, packet.len() - 1));
        self.trace.absorb((self.now, from, to, &packet));
        let leaves_at = self.cores.round_ends(from, self.now);
        let [first, second] =
            self.network.arrivals((from, to), packet.len(), leaves_at, &mut self.rng, &mut self.coverage);
        let input = Input::Packet(from, packet);
        if let Some(at) = second {
            self.schedule(at, Event::Arrive(to, input.clone()));
        }
        match first {
            Some(at) => self.schedule(at, Event::Arrive(to, input)),
            None => self.say(format_args!("{} > {} lost", Brief(from), Brief(to))),
        }
    }
}
