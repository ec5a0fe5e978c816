//! Clusters with cells that are offered far more than their cores or links can carry.
//!
//! The machines are some fifty times slower than real ones, so that few sections saturate them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use holdfast_known::known_race;
use holdfast_sim::world::{Costs, Limp};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::{NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::limping::{LATE, elections};
use crate::open::TOO_SLOW;
use crate::scale::{large, rewrite};
use crate::stage::await_whole;

const MACHINES: u32 = 9;
/// It has no replica of the root.
const ODD_MACHINE: NodeId = 6;
/// Of each machine, and so many of them keep it just busy.
const THREADS: usize = 60;
const ENOUGH_THREADS: usize = 10;

#[derive(Clone, Copy)]
enum Scarce {
    /// Each machine has one node, whose loop has a core to itself.
    Loops,
    /// Four nodes and the program share their machine's only core.
    Cores,
    Links,
}

struct Fleet {
    world: World,
    /// How many of each machine's threads run sections, with no pause.
    active_threads: Rc<Cell<usize>>,
    latencies: Rc<RefCell<Vec<Micros>>>,
    has_limped: bool,
}

#[derive(Debug)]
struct Figures {
    per_s: u64,
    median: Micros,
    slowest: Micros,
}

impl Fleet {
    /// The machines differ by a tenth, except one whose work takes `odd_percent` as long.
    fn new(scarce: Scarce, odd_percent: u64) -> Fleet {
        let (nodes_each, homes) = if let Scarce::Cores = scarce { (4, MACHINES) } else { (1, 2 * MACHINES) };
        let mut setup = Setup {
            rests_after_every_round: false,
            packet_interval: Some(400),
            ..large(MACHINES, nodes_each, homes)
        };
        setup.layout.cells = 3;
        let mut world = World::new(setup, 1);
        world.oracle = None;
        await_whole(&mut world);
        let mut fleet =
            Fleet { world, active_threads: Rc::default(), latencies: Rc::default(), has_limped: false };
        for machine in 0..MACHINES {
            let program = fleet.start_program(homes.into());
            let nodes = (0..nodes_each).map(|nth| Peer::Node(machine + nth * MACHINES));
            let processes = Vec::from_iter(nodes.chain([program]));
            let percent = if machine == ODD_MACHINE { odd_percent } else { 90 + u64::from(machine) * 7 % 20 };
            let costs = Costs { per_packet: percent / 5, per_kilobyte: percent * 4 };
            match scarce {
                Scarce::Loops => fleet.world.share_core(&processes[..1], costs),
                Scarce::Cores => fleet.world.share_core(&processes, costs),
                Scarce::Links => fleet.world.limp(&processes, Limp::Narrow(100_000_000 / percent)),
            }
        }
        fleet
    }

    fn start_program(&mut self, homes: u64) -> Peer {
        let peer = self.world.attach();
        for thread in 0..THREADS {
            let (active_threads, latencies) = (self.active_threads.clone(), self.latencies.clone());
            let mut rng = SmallRng::from_rng(&mut self.world.rng);
            self.world.spawn(peer, async move |program| {
                load::join(&program).await;
                loop {
                    while thread >= active_threads.get() {
                        program.sleep(rng.random_range(0..100 * MILLI)).await;
                    }
                    let began = program.true_time();
                    rewrite(&program, homes, &mut rng).await.expect("no section fails");
                    latencies.borrow_mut().push(program.true_time() - began);
                }
            });
        }
        peer
    }

    fn run(&mut self, threads: usize, seconds: u64) -> Figures {
        self.active_threads.set(threads);
        for _ in 0..seconds * 5 {
            self.world.run_for(SECOND / 5);
            let limps = |node| self.world.node(node).is_some_and(|it| it.status(false).limp.is_some());
            self.has_limped |= self.world.nodes().any(limps);
        }
        let mut took = self.latencies.take();
        took.sort_unstable();
        let slowest = *took.last().expect("some section has ended");
        Figures { per_s: took.len() as u64 / seconds, median: took[took.len() / 2], slowest }
    }
}

fn a_surge_costs_only_latency(scarce: Scarce, odd_percent: u64, seconds: u64) {
    let mut fleet = Fleet::new(scarce, odd_percent);
    let before = elections(&fleet.world);
    fleet.run(ENOUGH_THREADS, 1);
    let peak = fleet.run(ENOUGH_THREADS, 2);
    fleet.run(1, 1);
    let usual = fleet.run(1, 1);
    let surge = fleet.run(THREADS, seconds);
    fleet.run(1, 3);
    let after = fleet.run(1, 1);
    println!("{peak:?} at the peak, {usual:?} as usual, {surge:?} in the surge and {after:?} after it");
    assert!(surge.per_s * 100 >= peak.per_s * 85, "{surge:?} after {peak:?}");
    assert!(after.median * 2 <= usual.median * 3, "{after:?} after {usual:?}");
    assert_eq!((elections(&fleet.world), fleet.has_limped), (before, false));
}

#[test]
fn a_surge_on_the_nodes_loops_costs_only_latency() {
    a_surge_costs_only_latency(Scarce::Loops, 180, 8);
}

#[test]
fn so_does_one_on_machines_of_one_core() {
    a_surge_costs_only_latency(Scarce::Cores, 130, 8);
}

#[test]
fn so_does_one_on_the_links() {
    a_surge_costs_only_latency(Scarce::Links, 110, 8);
}

#[test]
#[ignore = "it takes minutes"]
fn so_do_surges_of_a_minute() {
    for scarce in [Scarce::Loops, Scarce::Cores, Scarce::Links] {
        a_surge_costs_only_latency(scarce, 110, 60);
    }
}

#[test]
fn among_saturated_machines_one_that_fails_or_limps_still_loses_its_homes() {
    for limp in [None, Some(LATE), Some(Limp::Starved(200 * MILLI))] {
        let mut fleet = Fleet::new(Scarce::Loops, 100);
        fleet.run(ENOUGH_THREADS / 2, 1);
        match limp {
            Some(limp) => fleet.world.limp(&[Peer::Node(ODD_MACHINE)], limp),
            None => fleet.world.pause(Peer::Node(ODD_MACHINE)),
        }
        let during = fleet.run(ENOUGH_THREADS / 2, 3);
        let leaders = fleet.world.view().map(|view| Vec::from_iter(view.homes.iter().map(|it| it.leader)));
        assert!(
            leaders.unwrap().iter().all(|it| it.is_some_and(|(node, _)| node != ODD_MACHINE)),
            "{limp:?}"
        );
        assert!(during.slowest <= 2 * SECOND, "{limp:?}: {during:?}");
    }
}

/// Eight machines stand still in turn, each for 0.4 s.
#[test]
fn saturated_machines_that_stall_keep_the_bound() {
    let mut fleet = Fleet::new(Scarce::Loops, 100);
    fleet.run(2 * ENOUGH_THREADS, 2);
    let before = fleet.run(2 * ENOUGH_THREADS, 2);
    assert!(before.slowest <= 2 * SECOND, "the load alone misses the bound: {before:?}");
    let elections_before = elections(&fleet.world);
    for (node, program) in (0..8).zip(fleet.world.computes()) {
        for (change, lasts) in [(World::pause as fn(&mut World, Peer), 400), (World::resume, 600)] {
            [Peer::Node(node), program].into_iter().for_each(|process| change(&mut fleet.world, process));
            fleet.world.run_for(lasts * MILLI);
        }
    }
    let after = fleet.run(2 * ENOUGH_THREADS, 2);
    println!("{before:?} before the stalls, and {after:?} with them");
    assert_eq!(elections(&fleet.world), elections_before, "a stall has caused an election");
    known_race("stall-at-full-load", TOO_SLOW, || assert!(after.slowest <= 2 * SECOND, "{TOO_SLOW}"));
}
