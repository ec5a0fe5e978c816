use holdfast_wire::layout::Timing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const MS: Duration = Duration::from_millis(1);

fn estimates() -> Estimates {
    Estimates::new(Timing::default().timers())
}

/// Feeds a second of samples, in which each link sends 50 segments and repeats this many.
fn second(estimates: &mut Estimates, repeats: &[u32], from: Now) {
    for tick in 0..10 {
        let samples = (0..).zip(repeats).map(|(node, &sent_again)| LinkSample { node, sent: 50, sent_again });
        estimates.note_losses(samples, from + LinkSample::INTERVAL * tick);
    }
}

fn has_limped(estimates: &Estimates) -> bool {
    estimates.record.limped_within(Duration::from_secs(1000), Now::ZERO).is_some()
}

#[test]
fn a_node_is_not_blamed_for_one_lossy_peer_or_for_rare_losses() {
    for repeats in [&[10, 0][..], &[10], &[10, 10, 0, 0, 0], &[1, 1]] {
        let mut estimates = estimates();
        second(&mut estimates, repeats, Now::ZERO);
        assert!(!estimates.record.is_distrusted(Now::ZERO), "{repeats:?}");
    }
}

#[test]
fn a_node_is_not_blamed_for_two_peers_that_are_lossy_in_turn() {
    let mut estimates = estimates();
    second(&mut estimates, &[10, 0, 0], Now::ZERO);
    second(&mut estimates, &[0, 10, 0], Now::from_secs(1));
    assert!(!has_limped(&estimates));
    assert!(!estimates.record.is_shunned(Now::from_millis(1700)));
}

#[test]
fn a_lossy_node_stays_so_while_its_last_link_in_use_loses_packets() {
    let mut estimates = estimates();
    second(&mut estimates, &[10, 10], Now::ZERO);
    (1..20).for_each(|nth| second(&mut estimates, &[10], Now::from_secs(nth)));
    assert_eq!(estimates.record.limp(Now::from_secs(20)), Some(Limp::Lossy));
    (20..30).for_each(|nth| second(&mut estimates, &[0], Now::from_secs(nth)));
    assert!(!estimates.record.is_distrusted(Now::from_secs(30)));
}

/// How many samples it takes to notice that a fifth of all is lost, if each link sends this much in each.
fn samples_to_notice(links: &[u32], rng: &mut SmallRng) -> u32 {
    let mut estimates = estimates();
    second(&mut estimates, &vec![0; links.len()], Now::ZERO);
    let noticed = (1..100).find(|&nth| {
        let samples = (0..).zip(links).map(|(node, &sent)| {
            let sent_again = (0..sent).filter(|_| rng.random_ratio(1, 5)).count() as u32;
            LinkSample { node, sent, sent_again }
        });
        estimates.note_losses(samples, Now::from_secs(1) + LinkSample::INTERVAL * nth);
        has_limped(&estimates)
    });
    noticed.unwrap_or(100)
}

#[test]
fn links_that_carry_only_heartbeats_do_not_hide_a_loss() {
    let mut rng = SmallRng::seed_from_u64(1);
    for links in [&[20, 20, 20, 1, 1, 1, 1, 1][..], &[10, 10, 2, 2, 1, 1, 1, 1]] {
        let slowest = (0..1000).map(|_| samples_to_notice(links, &mut rng)).max();
        assert!(slowest <= Some(10), "{slowest:?} samples with {links:?}");
    }
}

/// Four nodes that all watch each other, and the probes that are on their way.
struct Mesh {
    nodes: [Estimates; 4],
    probes: Vec<(Now, NodeId, NodeId, Probe)>,
    now: Now,
}

impl Mesh {
    /// After long enough for the first caution to have worn off.
    fn new() -> Mesh {
        let mut mesh = Mesh { nodes: [(); 4].map(|()| estimates()), probes: Vec::new(), now: Now::ZERO };
        (0..).zip(&mut mesh.nodes).for_each(|(me, it)| it.watch((0..4).filter(|&node| node != me)));
        mesh.run(21_000, |_, _| 1);
        mesh
    }

    fn run(&mut self, ms: u32, takes_ms: impl Fn(NodeId, NodeId) -> u32) {
        for step in 0..ms {
            self.now += MS;
            let now = self.now;
            self.nodes.iter_mut().for_each(|node| node.note_own_step(MS));
            for (_, from, to, probe) in Vec::from_iter(self.probes.extract_if(.., |it| it.0 <= now)) {
                self.nodes[to as usize].hear(from, now);
                let answer = self.nodes[to as usize].handle_probe(from, probe, now);
                self.probes.extend(answer.map(|it| (now + MS * takes_ms(to, from), to, from, it)));
            }
            for (me, node) in (0..).zip(&mut self.nodes).filter(|_| step % 25 == 0) {
                node.tick(now, |to, probe| self.probes.push((now + MS * takes_ms(me, to), me, to, probe)));
            }
        }
    }

    fn limpers(&self) -> Vec<usize> {
        (0..4).filter(|&node| has_limped(&self.nodes[node])).collect()
    }
}

#[test]
fn only_a_node_that_is_late_on_most_links_is_blamed() {
    let limpers = |takes_ms: fn(NodeId, NodeId) -> u32| {
        let mut mesh = Mesh::new();
        mesh.run(1_500, takes_ms);
        mesh.run(1_500, |_, _| 1);
        mesh.limpers()
    };
    assert_eq!(limpers(|from, _| if from == 2 { 120 } else { 1 }), [2]);
    assert_eq!(limpers(|_, to| if to == 2 { 120 } else { 1 }), [2]);
    assert_eq!(limpers(|from, to| if from + to == 1 { 120 } else { 1 }), [0; 0]);
    assert_eq!(limpers(|from, _| if from == 2 { 8 } else { 1 }), [0; 0]);
    assert_eq!(limpers(|_, _| 120), [0; 0]);
}

#[test]
fn a_node_is_not_blamed_by_peers_that_have_queues_of_their_own() {
    let limpers = |slow_ms| {
        let mut mesh = Mesh::new();
        for beat in 0..40 {
            let usual_ms = [1, 7, 8][beat % 3];
            mesh.run(100, |from, _| if from == 2 && beat >= 15 { slow_ms } else { usual_ms });
        }
        mesh.limpers()
    };
    assert_eq!(limpers(200), [0; 0]);
    assert_eq!(limpers(600), [2]);
}

/// As measured where a dozen processes share each core: most trips wait 7 or 8 ms for one.
#[test]
fn a_late_link_is_blamed_by_peers_whose_trips_vary_by_their_waits_for_a_core() {
    let limpers = |slow_ms: fn(usize) -> u32| {
        let mut mesh = Mesh::new();
        for beat in 0..22 {
            mesh.nodes
                .iter_mut()
                .for_each(|it| it.note_core_use(CoreUse { wanted: 70, got: 6, round_ms: 1 }));
            mesh.run(
                100,
                |from, _| if from == 2 && beat >= 15 { slow_ms(beat) } else { [1, 7, 8][beat % 3] },
            );
        }
        mesh.limpers()
    };
    assert_eq!(limpers(|_| 120), [2]);
    assert_eq!(limpers(|beat| [120, 20][beat % 2]), [0; 0]);
}

#[test]
fn lateness_lengthens_a_timeout_for_as_long_as_it_is_remembered() {
    assert_eq!(estimates().timeout(1), 500 * MS);
    let mut mesh = Mesh::new();
    assert!(mesh.nodes[0].timeout(1) < 210 * MS);
    mesh.run(500, |from, _| if from == 1 { 120 } else { 1 });
    assert!(mesh.nodes[0].timeout(1) > 480 * MS);
    assert!(mesh.nodes[0].timeout(2) < 210 * MS);
    mesh.run(41_000, |_, _| 1);
    assert!(mesh.nodes[0].timeout(1) < 210 * MS);
    mesh.nodes[0].note_own_step(400 * MS);
    mesh.run(25, |_, _| 1);
    assert!((500 * MS..510 * MS).contains(&mesh.nodes[0].timeout(2)));
    mesh.run(1_500, |_, _| 120);
    assert_eq!(mesh.nodes[0].timeout(2), (500 + 240) * MS);
    mesh.run(2_500, |_, _| 300);
    assert_eq!(mesh.nodes[0].timeout(2), 1000 * MS);
}

#[test]
fn a_peer_that_only_waits_for_its_core_is_missed_sooner_than_one_that_works() {
    let timeout = |got, stolen_percent| {
        let [mut node, ..] = Mesh::new().nodes;
        let now = node.heard_at(1).unwrap();
        let core_use = CoreUse { wanted: 95, got, round_ms: 1 };
        node.handle_probe(1, Probe { core_use, ..node.probe(1, &Estimate::default(), now) }, now);
        node.hear_of_theft(1, stolen_percent, now);
        node.timeout(1) - node.usual_round_trip()
    };
    assert_eq!([timeout(90, 0), timeout(10, 0), timeout(10, 5)], [750 * MS, 500 * MS, 750 * MS]);
}

#[test]
fn work_excuses_a_saturated_node_among_busy_ones_and_a_burst_but_no_fault() {
    let is_excused = |(wanted, got, round_ms), other, trips, trip_ms| {
        let (mut link, timers, trip) = (Estimate::default(), Timing::default().timers(), MS * trip_ms);
        let core_use = CoreUse { wanted, got, round_ms };
        let answer = Probe { is_answer: true, core_use, ..estimates().probe(0, &link, Now::ZERO) };
        link.handle_probe(answer, &timers, Now::ZERO, trip);
        for _ in 0..trips {
            link.delay.note(trip);
            link.judge(trip, MS, MS, CoreUse { wanted: other, got: other, round_ms: 1 }, &timers);
        }
        link.verdict == Verdict::Well
    };
    let (saturated, working, idle, starved) = ((95, 90, 100), (60, 45, 1), (10, 10, 0), (100, 6, 200));
    let saturated_and_late = (90, 20, 2);
    assert!(!is_excused(saturated_and_late, 60, 12, 120) && !is_excused(working, 20, 3, 300));
    assert!(is_excused(saturated, 60, 12, 300) && is_excused(working, 60, 5, 300));
    assert!(!is_excused(saturated, 20, 12, 300) && !is_excused(saturated, 60, 3, 600));
    assert!(
        !is_excused(working, 60, 10, 120)
            && !is_excused(idle, 60, 3, 120)
            && !is_excused(starved, 60, 3, 120)
    );
}
