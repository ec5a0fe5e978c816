//! Large clusters: what their traffic does as they grow, and what losing a whole cell costs.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_checker::{self as checker, Rules, Shape};
use holdfast_client::{Failure, Mode};
use holdfast_sim::load::{self, Load};
use holdfast_sim::world::{Death, Program, Traffic};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::layout::Grid;
use holdfast_wire::message::HomeRequest;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::events::is_to_home;
use crate::stage::{await_removal, await_whole, resize, run};

const RECORD_BYTES: usize = 256;

/// With the settings of a real node, and the delays measured between real machines.
pub fn large(machines: u32, nodes_each: u32, homes: u32) -> Setup {
    let mut setup = Setup::new(machines * nodes_each, homes, 3).on_machines(machines as usize);
    setup.layout.cells = Grid::cells_for(&setup.layout);
    setup.pause_per_packet = SECOND / 12_000;
    setup.packet_interval = Some(setup.pause_per_packet);
    setup.storage.log_limit_bytes = Some(16 << 20);
    Setup {
        latency: 500,
        disk_latency: 500,
        ceiling_step: 1 << 20,
        cache_bytes: 0,
        shares_machines: true,
        rests_after_every_round: true,
        ..setup
    }
}

/// One section of the main job: a record on each of 3 to 20 pages, on 4 to 12 homes.
pub async fn rewrite(program: &Program, homes: u64, rng: &mut SmallRng) -> Result<(), Failure> {
    let count = rng.random_range(3..=20);
    let spread = count.min(rng.random_range(4..=12)).min(homes as usize);
    let picked = rand::seq::index::sample(rng, homes as usize, spread);
    let place = |index: usize| {
        let run = picked.index(index % spread) as u64 + homes * rng.random_range(0..4096);
        (
            run * RUN_BYTES + rng.random_range(0..RUN_BYTES) / PAGE_BYTES as u64 * PAGE_BYTES as u64,
            RECORD_BYTES,
        )
    };
    let records: Vec<_> = (0..count).map(place).collect();
    let outcome = run(program, Mode::Writing, async |attempt| {
        attempt.prefetch(&records).await?;
        records.iter().try_for_each(|&(at, _)| attempt.write(at, &[1; RECORD_BYTES]))
    });
    outcome.await
}

struct Measured {
    traffic: Traffic,
    /// Ascending.
    latencies: Vec<Micros>,
    root_replies_per_s: u64,
}

/// Starts the main job at about this rate in all. The list gains each section's latency.
fn start(setup: Setup, computes: u64, threads: u64, per_s: u64) -> (World, Rc<RefCell<Vec<Micros>>>) {
    let homes = u64::from(setup.layout.homes);
    let mut world = World::new(setup, 1);
    await_whole(&mut world);
    let peers: Vec<_> = (0..computes).map(|_| world.attach()).collect();
    world.run_for(SECOND / 2);
    let (latencies, period) = (Rc::new(RefCell::new(Vec::new())), SECOND * computes * threads / per_s);
    for peer in peers.into_iter().flat_map(|peer| vec![peer; threads as usize]) {
        let (latencies, mut rng) = (latencies.clone(), SmallRng::from_rng(&mut world.rng));
        world.spawn(peer, async move |program| {
            load::join(&program).await;
            program.sleep(rng.random_range(0..period)).await;
            loop {
                let began = program.true_time();
                rewrite(&program, homes, &mut rng).await.expect("nothing fails");
                latencies.borrow_mut().push(program.true_time() - began);
                program.sleep((began + period).saturating_sub(program.true_time())).await;
            }
        });
    }
    world.run_for(100 * MILLI);
    latencies.take();
    (world, latencies)
}

fn measure(setup: Setup, computes: u64, threads: u64, per_s: u64, duration: Micros) -> Measured {
    let (mut world, latencies) = start(setup, computes, threads, per_s);
    world.traffic = Some(Traffic::default());
    world.run_for(duration);
    let (traffic, mut latencies) = (world.traffic.take().unwrap(), latencies.take());
    latencies.sort_unstable();
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    Measured { root_replies_per_s: traffic.root_replies[&root] * SECOND / duration, traffic, latencies }
}

#[test]
fn a_hot_home_has_no_more_traffic_a_section_from_200_compute_nodes_than_from_4() {
    let [few, many] = [4, 200].map(|computes| {
        // The only home is on three nodes, and nothing else is counted: beats are the root's business.
        let it = measure(large(5, 1, 1), computes, 200 / computes, 4_000, SECOND / 2);
        let among_nodes = it.traffic.total(|from, to| matches!((from, to), (Peer::Node(_), Peer::Node(_))));
        let sections = it.latencies.len() as f64;
        (it.traffic.section_messages as f64 / sections, among_nodes.bytes as f64 / sections)
    });
    println!("messages, and replicated bytes, a section: {few:.1?} from 4, {many:.1?} from 200");
    // A light compute node asks the two followers for direct reports; that is all that may differ.
    assert!(many.0 <= few.0 + 3.1 && many.1 <= few.1 * 1.1);
}

#[test]
fn the_roots_traffic_grows_with_the_cells_not_with_the_processes() {
    let replies = |machines: u32| {
        let computes = u64::from(machines) * 4;
        measure(large(machines, 4, machines), computes, 4, computes * 50, SECOND / 4).root_replies_per_s
    };
    let (small, four_times) = (replies(25), replies(100));
    println!("the root's leader answers {small} times a second at 100 nodes, and {four_times} at 400");
    assert!(four_times < small * 3, "without cells it is four times as many, at least");
    assert!(four_times < 400 * 50, "fewer than one for each section");
}

/// On a cube of 27 machines: the median latency, and the packets a second that each sends to other machines.
fn on_a_cube(packet_interval: Option<Micros>, per_s: u64) -> (Micros, u64) {
    let mut setup = Setup { packet_interval, ..large(27, 1, 27) };
    setup.layout.cells = 3;
    let (mut world, latencies) = start(setup, 27, 8, per_s);
    world.run_for(3 * SECOND / 2);
    latencies.take();
    world.traffic = Some(Traffic::default());
    world.run_for(SECOND / 2);
    let (traffic, mut latencies) = (world.traffic.take().unwrap(), latencies.take());
    latencies.sort_unstable();
    let among_nodes = traffic.total(|from, to| matches!((from, to), (Peer::Node(_), Peer::Node(_))));
    (latencies[latencies.len() / 2], among_nodes.packets * 2 / 27)
}

#[test]
fn busy_gateways_keep_to_their_packets_and_cross_the_grid_in_one_period() {
    // Six links and replication, and a round trip.
    let period = (6 + 4 + 2) * MILLI;
    let (_, unpaced) = on_a_cube(None, 2_500);
    let (median, packets) = on_a_cube(Some(MILLI), 2_500);
    println!("{median} us, with {packets} packets a second instead of {unpaced}");
    assert!(packets < 1_300 && unpaced > 3_000, "{packets} and {unpaced}");
    // Eight crossings: for two stamps, the reads and the commit. At random phases their hops would take twice as long.
    assert!(median < 9 * period, "{median}");
}

#[test]
fn a_light_load_takes_shortcuts() {
    let [(through_the_grid, _), (straight, _)] = [None, Some(50)].map(|interval| on_a_cube(interval, 500));
    assert!(straight * 5 < through_the_grid * 4, "{straight} us against {through_the_grid}");
}

#[test]
fn hundreds_of_machines_lose_a_whole_cell_at_once() {
    lose_a_cell(large(256, 1, 256));
}

#[test]
fn hundreds_of_machines_in_a_square_lose_a_whole_row_at_once() {
    let mut setup = large(256, 1, 256);
    setup.layout.cells = 16;
    lose_a_cell(setup);
}

#[test]
fn a_busy_link_that_stalls_holds_up_nobody_for_long() {
    stall_links(8_000, 300 * MILLI, 100 * MILLI);
}

/// About one cut in fifty misses, and any change of the protocol draws them anew.
#[test]
fn nor_does_one_under_a_slightly_different_load() {
    let slowest = stall_links_of(large(16, 1, 16), 8_050, 300 * MILLI, 150 * MILLI);
    holdfast_known::known_race("stalled-link-tail", "beside the stall", || {
        assert!(slowest < 100 * MILLI, "a section took {slowest} us beside the stall");
    });
}

#[test]
fn a_quiet_link_that_stalls_is_gone_round_before_it_counts_as_down() {
    stall_links(600, SECOND, 350 * MILLI);
}

/// Returns the longest that a section took.
fn stall_links(per_s: u64, stall: Micros, limit: Micros) -> Micros {
    let mut slowest = 0;
    for rests_after_every_round in [false, true] {
        let setup = Setup { rests_after_every_round, ..large(16, 1, 16) };
        slowest = slowest.max(stall_links_of(setup, per_s, stall, limit));
    }
    slowest
}

fn stall_links_of(mut setup: Setup, per_s: u64, stall: Micros, limit: Micros) -> Micros {
    let mut slowest = 0;
    setup.layout.cells = 4;
    let (mut world, latencies) = start(setup, 16, 20, per_s);
    // In a cell, to its relay, and in a column.
    for (from, to) in [(5, 9), (6, 2), (8, 11)] {
        let link = [(Peer::Node(from), Peer::Node(to))];
        world.cut(&link);
        world.run_for(stall);
        world.mend(&link);
        world.run_for(200 * MILLI);
        let latencies = latencies.take();
        assert!(latencies.len() as u64 > per_s * 3 / 8);
        assert!(latencies.iter().max().unwrap() < &limit, "{from} to {to}: {:?}", latencies.iter().max());
        slowest = latencies.into_iter().fold(slowest, Micros::max);
    }
    slowest
}

/// Replaces a gateway. Then cuts each link from `from` in turn, every third both ways, and at last all of them.
fn cut_after_replacement(machines: u32, nodes_each: u32, leaving: NodeId, from: NodeId) {
    let mut setup = large(machines, nodes_each, 12);
    setup.layout.cells = 3;
    let (mut world, latencies) = start(setup, machines.into(), 1, 20);
    resize(&mut world, 1, &[leaving]);
    await_removal(&mut world, &[leaving]);
    let others = || (0..=machines * nodes_each).filter(|&to| to != from && to != leaving);
    let both_ways = |to| [(Peer::Node(from), Peer::Node(to)), (Peer::Node(to), Peer::Node(from))];
    let single =
        others().map(|to| both_ways(to)[..if (from + to).is_multiple_of(3) { 2 } else { 1 }].to_vec());
    for links in single.chain([others().flat_map(both_ways).collect()]) {
        world.cut(&links);
        world.run_for(2500 * MILLI);
        world.mend(&links);
        world.run_for(2 * SECOND);
        let slowest = latencies.take().into_iter().max().expect("sections ran");
        assert!(slowest < 2 * SECOND, "{slowest} us on {machines} machines without {links:?}");
    }
}

#[test]
fn no_link_or_node_is_needed_after_a_gateway_has_been_replaced() {
    // The second grid has a short column, and the third has nodes behind its gateways.
    std::thread::scope(|scope| {
        for (machines, nodes_each, leaving) in [(9, 1, 0), (8, 1, 4), (6, 2, 4)] {
            for from in (0..=machines * nodes_each).filter(|&node| node != leaving) {
                scope.spawn(move || cut_after_replacement(machines, nodes_each, leaving, from));
            }
        }
    });
}

#[test]
#[ignore = "takes over a minute and 3 GiB: cargo test --profile sim -p holdfast-sim thousand -- --ignored"]
fn a_thousand_machines_lose_a_whole_cell_at_once() {
    lose_a_cell(large(1_000, 1, 1_000));
}

fn lose_a_cell(mut setup: Setup) {
    let machines = setup.layout.machine_count() as u32;
    let cells = setup.layout.cells;
    (0..).zip(&mut setup.layout.nodes).for_each(|(id, node)| node.domain = format!("rack{:02}", id % cells));
    let grid = Grid::of(&setup.layout).unwrap();
    // The first cell has the root's leader. Each machine has a compute node, and two in five are at work.
    let doomed: Vec<NodeId> = grid.cell(0).map(|place| grid.gateway(place)).collect();
    assert!(doomed.iter().all(|&node| setup.layout.nodes[node as usize].domain == "rack00"));
    let load = Load {
        backups: false,
        scribblers: 0,
        bells: false,
        dawdlers: 20,
        shape: Shape::new(8 * machines, 64, machines),
        computes: machines as u16,
        threads: 1,
        think: 200 * MILLI,
        burst: 1,
        readers: 0.0,
        prefetches: 1.0,
        questions: 0.0,
        dawdling: 0,
        slab_pages: 0,
        calls: None,
    };
    let mut world = World::new(setup, 1);
    await_whole(&mut world);
    for number in 0..machines {
        Load { threads: u16::from(number % 5 < 2), ..load }.attach(&mut world);
    }
    world.run_for(SECOND);
    assert!(doomed.contains(&world.leader(GroupId::Root).unwrap()));

    world.rouse();
    world.run_for(15 * MILLI);
    let from = world.now();
    for &node in &doomed {
        world.kill(Peer::Node(node), Death::PowerLoss);
        world.kill(Peer::Compute(node.into()), Death::PowerLoss);
    }
    // For longer than any section may take.
    world.run_for(2 * SECOND + SECOND / 4);
    let healed = world.now();
    doomed.iter().for_each(|&node| world.start(node));
    await_whole(&mut world);
    world.books.borrow_mut().closing = true;
    world.rouse();
    assert!(world.run_until(5 * SECOND, World::is_idle));
    let sweep = load.sweep(&mut world, Peer::Compute(1));
    assert!(world.finish(sweep));

    let (kind, victims) = ("a cell is lost".to_string(), doomed.iter().map(|&node| node as u16).collect());
    let fault = checker::Fault {
        kind: kind.clone(),
        detail: String::new(),
        from,
        healed,
        to: world.now(),
        victims,
        silenced: None,
    };
    let mut history = std::mem::take(&mut world.books.borrow_mut().history);
    history.push(checker::Event::Fault(fault));
    let report = checker::check(history, &Rules { faults_recorded: true, ..Rules::new(load.shape) });
    println!("{report}\nslowest section: {} ms", report.by_fault[&kind].slowest / MILLI);
    assert!(report.passed());
}

#[test]
#[ignore = "a measurement, for journal/decisions/cells.md; takes minutes"]
fn traffic_by_size_and_design() {
    // No cells is a link for each pair of processes, and one cell a link for each pair of machines.
    let sizes = [(16, 16, 4), (64, 64, 8), (250, 250, 16), (250, 1000, 16)];
    let rows = sizes
        .into_iter()
        .flat_map(|(machines, homes, side)| [0, 1, side].map(|cells| (machines, homes, cells)));
    let row = |(machines, homes, cells): (u32, u32, u32)| {
        let mut setup = large(machines, 4, homes);
        setup.layout.cells = cells;
        let it = measure(setup, u64::from(machines) * 4, 40, u64::from(machines) * 500, 300 * MILLI);
        let machine = |peer| match peer {
            Peer::Node(node) => node % machines,
            Peer::Compute(number) => number as u32 % machines,
        };
        let between = it.traffic.total(|from, to| machine(from) != machine(to));
        let within = it.traffic.total(|from, to| machine(from) == machine(to));
        let each = |count: u64| count as f64 / it.latencies.len() as f64;
        let ms = |percent: usize| it.latencies[it.latencies.len() * percent / 100] as f64 / 1e3;
        println!(
            "{machines} machines, {homes} homes, {cells} cells: a section {:.1} packets and {:.0} bytes between \
             machines, {:.1} packets within; {} links used; root {} replies/s; p50 {:.1} ms, p99 {:.1} ms",
            each(between.packets),
            each(between.bytes),
            each(within.packets),
            it.traffic.links.len() / 2,
            it.root_replies_per_s,
            ms(50),
            ms(99),
        );
    };
    std::thread::scope(|scope| rows.for_each(|it| _ = scope.spawn(move || row(it))));
}

#[test]
fn a_link_of_the_grid_that_crawls_is_gone_round() {
    let mut setup = large(9, 1, 9);
    setup.layout.cells = 3;
    let (mut world, latencies) = start(setup, 9, 8, 600);
    world.oracle = None;
    // Neither is a relay, and they share no group.
    let ends = [4, 7].map(Peer::Node);
    world.traffic = Some(Traffic::default());
    world.run_for(SECOND);
    let needed_bytes = world.traffic.take().unwrap().total(|from, to| [from, to] == ends).bytes;
    let usual = latencies.take().len();
    world.narrow_link(ends, needed_bytes / 4);
    world.run_for(3 * SECOND);
    let (per_s, slowest) = (latencies.borrow().len() / 3, *latencies.borrow().iter().max().unwrap());
    println!("{per_s} a second against {usual}, and the slowest took {slowest} us");
    assert!(per_s * 100 >= usual * 95 && slowest < SECOND / 2);
}

/// Every home then has tries in doubt, so all marks stand still.
#[test]
fn a_home_that_is_a_second_late_does_not_make_all_ask_all_for_their_marks() {
    let (mut world, _) = start(Setup { held_commits: Some(8), ..large(9, 1, 36) }, 9, 160, 1_000);
    world.oracle = None;
    let is_ask = |it: &Message| matches!(it, Message::ToHome(_, HomeRequest::AskMark { .. }, _));
    world.intercept(move |it| is_to_home(it, 1) || is_ask(&it.message));
    world.run_for(1200 * MILLI);
    let asks = world.intercepted().iter().filter(|it| is_ask(&it.message)).count();
    assert!(asks < 36 * 36, "{asks} asks");
}
