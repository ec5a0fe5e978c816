//! Machines of one core, whose hosts take unequal shares of their time.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_known::{known_issue, known_race};
use holdfast_sim::world::{Costs, Theft};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::{NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::limping::{elections, led_by};
use crate::scale::{large, rewrite};
use crate::stage::{await_whole, stage_with};

#[derive(Clone, Copy)]
struct Shape {
    machines: u32,
    nodes_each: u32,
    homes: u32,
    /// The program has a core of its own, or shares its machine's only one.
    is_program_apart: bool,
    costs: Costs,
    packet_interval: Micros,
    threads: u64,
    /// Between two sections of a thread, on average.
    pause: Micros,
    /// Each host takes from 5% of the time up to this.
    most_theft: Theft,
}

struct Fleet {
    world: World,
    shape: Shape,
    /// Each one's machine and latency.
    sections: Rc<RefCell<Vec<(NodeId, Micros)>>>,
}

#[derive(Debug)]
struct Figures {
    per_s: u64,
    slowest: Micros,
    elections: u64,
    /// Some node was found to limp.
    has_limped: bool,
}

impl Fleet {
    fn new(shape: Shape) -> Fleet {
        let Shape { machines, nodes_each, homes, .. } = shape;
        let mut setup = Setup {
            rests_after_every_round: false,
            pause_per_packet: shape.packet_interval,
            packet_interval: Some(shape.packet_interval),
            ..large(machines, nodes_each, homes)
        };
        setup.layout.cells = machines.isqrt();
        let mut world = World::new(setup, 1);
        world.oracle = None;
        await_whole(&mut world);
        // So long does a node that has just started allow for stalls.
        world.run_for(21 * SECOND);
        let mut fleet = Fleet { world, shape, sections: Rc::default() };
        for machine in 0..machines {
            let program = fleet.start_program(machine);
            let processes = Vec::from_iter(fleet.nodes_of(machine).map(Peer::Node).chain([program]));
            fleet
                .world
                .share_core(&processes[..processes.len() - usize::from(shape.is_program_apart)], shape.costs);
        }
        (0..machines).for_each(|machine| fleet.steal_as_usual(machine));
        fleet
    }

    fn nodes_of(&self, machine: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let machines = self.shape.machines;
        (0..self.shape.nodes_each).map(move |nth| machine + nth * machines)
    }

    fn start_program(&mut self, machine: NodeId) -> Peer {
        let (peer, Shape { homes, pause, .. }) = (self.world.attach(), self.shape);
        for _ in 0..self.shape.threads {
            let (sections, mut rng) = (self.sections.clone(), SmallRng::from_rng(&mut self.world.rng));
            self.world.spawn(peer, async move |program| {
                load::join(&program).await;
                loop {
                    program.sleep(rng.random_range(0..=2 * pause)).await;
                    let began = program.true_time();
                    rewrite(&program, homes.into(), &mut rng).await.expect("no section fails");
                    sections.borrow_mut().push((machine, program.true_time() - began));
                }
            });
        }
        peer
    }

    fn steal_as_usual(&mut self, machine: NodeId) {
        let most = self.shape.most_theft;
        let percent = 5 + u64::from(machine) * 7 % (most.percent - 4);
        self.world.steal(Peer::Node(machine), Theft { percent, ..most });
    }

    /// Of the sections that end meanwhile on the chosen machines. In each second some machine has a bad `spell`.
    fn run(&mut self, seconds: u64, spell: Option<Theft>, is_chosen: impl Fn(NodeId) -> bool) -> Figures {
        let before = elections(&self.world);
        let mut has_limped = false;
        for _ in 0..seconds {
            let machine = self.world.rng.random_range(0..self.shape.machines);
            if let Some(spell) = spell {
                self.world.steal(Peer::Node(machine), spell);
            }
            self.world.run_for(SECOND);
            let limps = |node| self.world.node(node).is_some_and(|it| it.status(false).is_distrusted);
            has_limped |= self.world.nodes().any(limps);
            if spell.is_some() {
                self.steal_as_usual(machine);
            }
        }
        let sections = self.sections.take().into_iter().filter(|&(machine, _)| is_chosen(machine));
        let took = Vec::from_iter(sections.map(|(_, took)| took));
        let figures = Figures {
            per_s: took.len() as u64 / seconds,
            slowest: took.into_iter().max().expect("some section has ended"),
            elections: elections(&self.world) - before,
            has_limped,
        };
        println!("{figures:?}");
        figures
    }
}

/// Four nodes and a program share each core, and a section takes a quarter of a second.
const CROWDED: Shape = Shape {
    machines: 16,
    nodes_each: 4,
    homes: 48,
    is_program_apart: false,
    costs: Costs { per_packet: 100, per_kilobyte: 200 },
    packet_interval: 1500,
    threads: 8,
    pause: 700 * MILLI,
    most_theft: Theft { percent: 15, stop: 15 * MILLI },
};

#[test]
fn bad_spells_on_crowded_machines_convict_nobody() {
    let figures = Fleet::new(CROWDED).run(20, Some(Theft { percent: 78, stop: 25 * MILLI }), |_| true);
    known_race("bad-spells-move-homes", "the spells did harm", || {
        let is_calm = !figures.has_limped && figures.elections == 0;
        assert!(is_calm && figures.slowest <= 2 * SECOND, "the spells did harm: {figures:?}");
    });
}

/// Each host takes nearly half for a while. No other machine has the time to lead more.
#[test]
fn theft_that_wanders_among_crowded_machines_moves_no_home() {
    let mut fleet = Fleet::new(Shape { machines: 9, homes: 27, ..CROWDED });
    fleet.run(2, None, |_| true);
    for machine in [4, 7] {
        fleet.world.steal(Peer::Node(machine), Theft { percent: 55, stop: 20 * MILLI });
    }
    let figures = fleet.run(15, None, |_| true);
    assert!(!figures.has_limped && figures.elections == 0, "{figures:?}");
}

/// This theft lasts, and costs the others a sixth of their sections.
#[test]
fn a_robbed_machine_among_crowded_ones_gives_up_its_homes() {
    let mut fleet = Fleet::new(Shape { machines: 9, homes: 27, ..CROWDED });
    fleet.run(5, None, |_| true);
    fleet.world.steal(Peer::Node(4), Theft { percent: 75, stop: 20 * MILLI });
    let figures = fleet.run(30, None, |machine| machine != 4);
    assert!(figures.slowest <= 2 * SECOND, "{figures:?}");
    let led = fleet.nodes_of(4).map(|node| led_by(&fleet.world, node)).sum::<u64>();
    known_issue("robbed-among-crowded", "it keeps its homes", || assert_eq!(led, 0, "it keeps its homes"));
}

/// Their followers wait longer for them than for others.
#[test]
fn the_death_of_a_machine_whose_host_steals_keeps_the_bound() {
    let mut fleet = Fleet::new(CROWDED);
    let leads =
        |machine: &NodeId| fleet.nodes_of(*machine).map(|node| led_by(&fleet.world, node)).sum::<u64>();
    let victim = (0..CROWDED.machines).max_by_key(leads).unwrap();
    fleet.run(5, None, |_| true);
    fleet.nodes_of(victim).for_each(|node| fleet.world.pause(Peer::Node(node)));
    let figures = fleet.run(6, None, |machine| machine != victim);
    assert!(figures.elections > 0 && figures.slowest <= 2 * SECOND, "{figures:?}");
}

/// All run flat out, so those two look like the others, but for their longer queues.
#[test]
fn machines_that_lose_half_their_time_give_up_their_homes_once() {
    const ROBBED: [NodeId; 2] = [6, 11];
    let mut fleet = Fleet::new(Shape {
        machines: 12,
        nodes_each: 1,
        homes: 24,
        is_program_apart: true,
        costs: Costs { per_packet: 40, per_kilobyte: 500 },
        packet_interval: 800,
        threads: 5,
        pause: 0,
        most_theft: Theft { percent: 20, stop: 10 * MILLI },
    });
    let is_other = |machine| !ROBBED.contains(&machine);
    let before = fleet.run(5, None, is_other);
    let led = ROBBED.map(|node| led_by(&fleet.world, node)).into_iter().sum::<u64>();
    ROBBED
        .into_iter()
        .for_each(|it| fleet.world.steal(Peer::Node(it), Theft { percent: 55, stop: 30 * MILLI }));
    let [onset, during] = [12, 10].map(|seconds| fleet.run(seconds, None, is_other));
    assert_eq!(ROBBED.map(|node| led_by(&fleet.world, node)), [0, 0]);
    assert_eq!(before.elections + onset.elections + during.elections, led);
    assert!(during.per_s * 100 >= before.per_s * 80, "{during:?} after {before:?}");
    assert!(onset.slowest.max(during.slowest) <= 2 * SECOND, "{onset:?} and {during:?}");
}

/// As under a CPU quota. Its period is that of the probes, so they may all arrive while it runs.
#[test]
fn a_leader_that_runs_a_tenth_of_the_time_hands_over() {
    for phase in (0..100).step_by(10) {
        let (mut world, program, _) = stage_with(Setup::new(3, 6, 3));
        let mut rng = SmallRng::from_rng(&mut world.rng);
        world.spawn(program, async move |program| {
            loop {
                _ = rewrite(&program, 6, &mut rng).await;
                program.sleep(10 * MILLI).await;
            }
        });
        world.run_for(SECOND + phase * MILLI);
        for _ in 0..20 {
            world.pause(Peer::Node(1));
            world.run_for(90 * MILLI);
            world.resume(Peer::Node(1));
            world.run_for(10 * MILLI);
        }
        assert_eq!(led_by(&world, 1), 0, "at a phase of {phase} ms");
    }
}
