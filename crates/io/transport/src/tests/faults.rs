//! Cuts and packet loss, made by a filter on the receiving sockets.

use std::net::TcpListener;
use std::process::{Command, Output};
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use holdfast_wire::Peer;
use socket2::{Domain, SockFilter, Socket, Type};

use super::{Process, cluster, deliver, numbered, run, run_for};
use crate::Event;

impl Process {
    /// Drops this share of the packets for its present sockets, and for those that it will accept.
    pub(super) fn lose(&self, percent: u32) {
        self.endpoint.sockets().for_each(|socket| lose_at(&socket, percent));
    }
}

fn lose_at(socket: &Socket, percent: u32) {
    const LOAD_RANDOM: (u32, i32) = (libc::BPF_LD | libc::BPF_ABS, libc::SKF_AD_OFF + libc::SKF_AD_RANDOM);
    let program = [
        SockFilter::new(LOAD_RANDOM.0 as u16, 0, 0, LOAD_RANDOM.1 as u32),
        SockFilter::new((libc::BPF_ALU | libc::BPF_MOD) as u16, 0, 0, 100),
        SockFilter::new((libc::BPF_JMP | libc::BPF_JGE) as u16, 0, 1, percent),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX),
        SockFilter::new(libc::BPF_RET as u16, 0, 0, 0),
    ];
    socket.attach_filter(&program).unwrap();
}

/// Recent kernels let only a network's administrator filter TCP. Anybody else has all these tests run, once, in a
/// network of their own, and each of them passes only if all did.
fn ran_in_namespace() -> bool {
    const INSIDE: &str = "HOLDFAST_TEST_IN_NAMESPACE";
    static RUN: OnceLock<Output> = OnceLock::new();
    let accept_all = [SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX)];
    let may_filter =
        Socket::new(Domain::IPV4, Type::STREAM, None).unwrap().attach_filter(&accept_all).is_ok();
    if may_filter || std::env::var_os(INSIDE).is_some() {
        return false;
    }
    let run = RUN.get_or_init(|| {
        let script = r#"PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec "$0" tests::faults::"#;
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--net", "sh", "-c", script]).env(INSIDE, "1");
        command.arg(std::env::current_exe().unwrap()).output().expect("run `scripts/need namespaces`")
    });
    let [out, err] = [&run.stdout, &run.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(run.status.success() && out.contains("... ok"), "{out}{err}");
    true
}

fn linked_nodes() -> [Process; 2] {
    let cluster = cluster(2);
    let [mut low, mut high] = [0, 1].map(|id| Process::node(&cluster, id));
    deliver(&mut low, &mut high);
    [low, high]
}

/// Each sends the other a message.
fn chat(pair: &mut [&mut Process; 2], number: u64) {
    pair[0].endpoint.send(Peer::Node(1), &numbered(number, 100));
    pair[1].endpoint.send(Peer::Node(0), &numbered(number, 100));
}

/// Cuts the pair until both have given up their link, and heals it.
fn cut_and_heal(losses: [u32; 2]) {
    let [mut low, mut high] = linked_nodes();
    run([&mut low, &mut high], |pair| {
        pair.iter().zip(losses).for_each(|(process, percent)| process.lose(percent));
        chat(pair, 1);
        !pair[0].endpoint.is_linked(Peer::Node(1)) && !pair[1].endpoint.is_linked(Peer::Node(0))
    });
    run([&mut low, &mut high], |pair| {
        pair.iter().for_each(|process| process.lose(0));
        chat(pair, 2);
        let healed = |event: &Event| matches!(event, Event::Message(_, it) if *it == numbered(2, 100));
        pair.iter().all(|process| process.heard.last().is_some_and(healed))
    });
    // Where packets do pass, the reset of a link that one end gave up reaches the other.
    for (process, _) in [low, high].iter().zip(losses).filter(|&(_, percent)| percent == 100) {
        assert!(process.heard.iter().all(|event| matches!(event, Event::Message(..))), "nobody died");
    }
}

#[test]
fn a_cut_link_is_given_up_silently_and_made_again() {
    if ran_in_namespace() {
        return;
    }
    cut_and_heal([100, 100]);
}

#[test]
fn so_is_a_link_that_is_cut_one_way() {
    if ran_in_namespace() {
        return;
    }
    cut_and_heal([0, 100]);
}

#[test]
fn a_connection_that_alone_is_dead_is_replaced_without_a_death_report() {
    if ran_in_namespace() {
        return;
    }
    let [mut low, mut high] = linked_nodes();
    high.lose(100);
    high.endpoint.sockets().next().unwrap().detach_filter().unwrap();
    low.endpoint.send(Peer::Node(1), &numbered(1, 1));
    run([&mut low, &mut high], |[low, _]| low.endpoint.counters().links_made == 2);
    deliver(&mut low, &mut high);
    deliver(&mut high, &mut low);
}

/// The node hangs, and its machine is reset, which closes no connection.
#[test]
fn a_dial_that_waits_for_a_greeting_finds_that_the_machine_was_reset() {
    if ran_in_namespace() {
        return;
    }
    let cluster = cluster(1);
    let hung = TcpListener::bind(&cluster.layout.nodes[0].address).unwrap();
    let mut compute = Process::compute(&cluster);
    compute.endpoint.send(Peer::Node(0), &numbered(1, 1));
    run([&mut compute], |[compute]| compute.endpoint.counters().bytes_sent > 0);
    // Only now, so that the hello has been acknowledged, and the kernel has nothing to repeat.
    run_for([&mut compute], Duration::from_millis(100));
    let socket = compute.endpoint.sockets().next().unwrap().try_clone().unwrap();
    lose_at(&socket, 100);
    drop(hung);
    thread::sleep(Duration::from_millis(50));
    assert!(socket.peer_addr().is_ok(), "the reset was to go unheard");
    lose_at(&socket, 0);

    // The program is not polled meanwhile, so none of its own timers can help.
    let deadline = Instant::now() + Duration::from_secs(9);
    while socket.peer_addr().is_ok() {
        assert!(Instant::now() < deadline, "it would wait out the greeting's timeout");
        thread::sleep(Duration::from_millis(10));
    }
    let mut node = Process::node(&cluster, 0);
    run([&mut node, &mut compute], |[node, compute]| {
        compute.endpoint.send(Peer::Node(0), &numbered(1, 1));
        !node.heard.is_empty()
    });
}

#[test]
fn ten_percent_packet_loss_loses_no_message() {
    if ran_in_namespace() {
        return;
    }
    let [mut low, mut high] = linked_nodes();
    low.lose(10);
    high.lose(10);
    for number in 0..500 {
        chat(&mut [&mut low, &mut high], number);
        run_for([&mut low, &mut high], Duration::from_millis(4));
    }
    run([&mut low, &mut high], |pair| pair.iter().all(|process| process.heard.len() >= 500));
    let all_from = |node| (0..500).map(move |number| Event::Message(Peer::Node(node), numbered(number, 100)));
    assert!(low.heard.into_iter().eq(all_from(1)) && high.heard.into_iter().eq(all_from(0)));
}

/// A compute node and a node that have talked through a loss until their link has hedges. The loss is over.
fn pair_with_hedges() -> [Process; 2] {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut node);
    lose_at(&node.endpoint.link_socket(compute.endpoint.name_at(0)), 10);
    while [&node, &compute].iter().any(|process| process.endpoint.working_hedges() < 2) {
        deliver(&mut compute, &mut node);
        assert!(compute.endpoint.counters().messages_sent < 5000, "no hedges were made");
    }
    node.lose(0);
    (0..100).for_each(|_| deliver(&mut compute, &mut node));
    [node, compute]
}

/// Their link stands still.
fn pair_with_only_hedges() -> [Process; 2] {
    let [node, compute] = pair_with_hedges();
    lose_at(&node.endpoint.link_socket(compute.endpoint.name_at(0)), 100);
    lose_at(&compute.endpoint.link_socket(Peer::Node(0)), 100);
    [node, compute]
}

#[test]
fn hedges_carry_a_large_message() {
    if ran_in_namespace() {
        return;
    }
    let [mut node, mut compute] = pair_with_only_hedges();
    let large = numbered(7, 600 << 10);
    compute.endpoint.send(Peer::Node(0), &large);
    run_for([&mut node, &mut compute], Duration::from_secs(2));
    let has_come = node.heard.iter().any(|event| matches!(event, Event::Message(_, it) if *it == large));
    holdfast_known::known_race("large-batch-unhedged", "has not come", || {
        assert!(has_come, "it has not come")
    });
}

#[test]
fn hedges_carry_on_both_ways_while_their_link_stands_still() {
    if ran_in_namespace() {
        return;
    }
    let [mut node, mut compute] = pair_with_only_hedges();
    for _ in 0..10 {
        deliver(&mut compute, &mut node);
        deliver(&mut node, &mut compute);
    }
    assert_eq!(compute.endpoint.counters().links_made, 1);

    [&node, &compute].iter().for_each(|process| process.lose(0));
    run([&mut node, &mut compute], |[node, compute]| {
        deliver(compute, node);
        node.endpoint.working_hedges() + compute.endpoint.working_hedges() == 0
    });
}

/// To a copy that resumes from a snapshot, the link is silent, since it goes on with the original.
#[test]
fn a_copy_gets_no_part_in_the_originals_link_through_a_new_hedge() {
    if ran_in_namespace() {
        return;
    }
    let [mut node, mut copy] = pair_with_hedges();
    let original = copy.endpoint.name_at(0);
    lose_at(&node.endpoint.link_socket(original), 100);
    lose_at(&copy.endpoint.link_socket(Peer::Node(0)), 100);
    while copy.endpoint.working_hedges() > 0 {
        copy.endpoint.close_a_hedge(Peer::Node(0));
    }
    run_for([&mut node, &mut copy], Duration::from_secs(1));
    node.endpoint.send(original, &numbered(1, 1));
    copy.endpoint.send(Peer::Node(0), &numbered(2, 1));
    run([&mut node, &mut copy], |[_, copy]| copy.endpoint.name_at(0) != original);
    let is_answered = copy.heard.contains(&Event::Message(Peer::Node(0), numbered(1, 1)));
    let is_taken_for_it = node.heard.contains(&Event::Message(original, numbered(2, 1)));
    assert_eq!((is_answered, is_taken_for_it), (false, false));
}

#[test]
fn messages_that_come_by_several_ways_arrive_once_and_in_order() {
    if ran_in_namespace() {
        return;
    }
    // Some are too long for an excerpt, and together they are more than the hedges may carry.
    let message = |number: u64| {
        numbered(number, [600_000, 200_000, 50_000].get(number as usize % 40).copied().unwrap_or(100))
    };
    let [mut node, mut compute] = pair_with_hedges();
    for number in 0..400 {
        // Each connection in turn falls behind the others.
        let sockets = (0..).zip(node.endpoint.sockets());
        sockets.for_each(|(nth, socket)| lose_at(&socket, if number / 25 == nth { 100 } else { 0 }));
        compute.endpoint.send(Peer::Node(0), &message(number));
        if number % 70 == 69 {
            compute.endpoint.close_a_hedge(Peer::Node(0));
        }
        run_for([&mut node, &mut compute], Duration::from_millis(1));
    }
    node.lose(0);
    run([&mut node, &mut compute], |[node, _]| node.heard.len() >= 400);
    run_for([&mut node, &mut compute], Duration::from_millis(200));
    let from = compute.endpoint.name_at(0);
    assert!(node.heard.into_iter().eq((0..400).map(|number| Event::Message(from, message(number)))));
}

#[test]
fn messages_for_a_silent_machine_do_not_pile_up() {
    if ran_in_namespace() {
        return;
    }
    let cluster = cluster(1);
    let (node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    node.lose(100);
    compute.endpoint.send(Peer::Node(0), &numbered(1, 1));
    run([&mut compute], |[compute]| {
        compute.endpoint.waiting_bytes(Peer::Node(0)) == 0 && compute.endpoint.sockets().count() == 0
    });
    assert_eq!(compute.heard, []);
}
