//! Who may link to whom, by history and by the order of a node's processes.

use std::time::Duration;

use holdfast_wire::identity::{History, ProcessId, Registration};
use holdfast_wire::{Peer, View};

use super::{Process, cluster, deliver, numbered, run, run_for};
use crate::{ClusterFile, Endpoint, Event, Refusal};

/// Time for several dials.
const A_WHILE: Duration = Duration::from_millis(300);

fn history(names: &[u64]) -> History {
    names.iter().fold(History::default(), |history, &name| history.branch(name))
}

fn with_history(mut process: Process, names: &[u64]) -> Process {
    process.endpoint.set_history(&history(names));
    process
}

/// Node 0, and node 1 to dial it.
fn nodes(listeners: &[u64], diallers: &[u64]) -> (Process, Process) {
    let cluster = cluster(2);
    (with_history(Process::node(&cluster, 0), listeners), with_history(Process::node(&cluster, 1), diallers))
}

/// Node 0, and a program.
fn node_and_program(nodes: &[u64], programs: &[u64]) -> (Process, Process) {
    let cluster = cluster(1);
    (with_history(Process::node(&cluster, 0), nodes), with_history(Process::compute(&cluster), programs))
}

/// Dials node 0 until `done`, and checks that no link comes of it.
fn dial_in_vain(listener: &mut Process, dialler: &mut Process, done: impl Fn(&Process, &Process) -> bool) {
    dialler.endpoint.send(Peer::Node(0), &numbered(0, 1));
    run([listener, dialler], |[listener, dialler]| done(listener, dialler));
    run_for([listener, dialler], A_WHILE);
    for process in [listener, dialler] {
        assert_eq!(process.endpoint.counters().links_made, 0);
        process.heard.dedup();
    }
}

fn has_heard(process: &Process) -> bool {
    !process.heard.is_empty()
}

fn await_message(listener: &mut Process, dialler: &mut Process) {
    run([listener, dialler], |[listener, dialler]| {
        dialler.endpoint.send(Peer::Node(0), &numbered(0, 1));
        listener.heard.iter().any(|event| matches!(event, Event::Message(..)))
    });
}

#[test]
fn the_same_history_links() {
    for names in [&[][..], &[7], &[7, 1]] {
        for (mut listener, mut dialler) in [nodes(names, names), node_and_program(names, names)] {
            deliver(&mut dialler, &mut listener);
        }
    }
}

#[test]
fn a_program_without_a_history_links_to_any_node() {
    let (mut node, mut program) = node_and_program(&[7, 1], &[]);
    deliver(&mut program, &mut node);
}

#[test]
fn unrelated_histories_and_two_branches_are_refused() {
    for (ours, theirs) in [(&[7][..], &[8][..]), (&[7, 1], &[7, 2]), (&[7], &[8, 1])] {
        for (mut listener, mut dialler) in [nodes(ours, theirs), node_and_program(ours, theirs)] {
            dial_in_vain(&mut listener, &mut dialler, |_, dialler| has_heard(dialler));
            assert_eq!(dialler.heard, [Event::Denied(0, Refusal::OtherHistory)]);
            assert_eq!(listener.heard, []);
        }
    }
}

#[test]
fn a_node_that_dials_learns_of_a_later_history_and_links_once_it_has_taken_it() {
    for earlier in [&[][..], &[7]] {
        let (mut listener, mut dialler) = nodes(&[7, 1], earlier);
        dial_in_vain(&mut listener, &mut dialler, |_, dialler| has_heard(dialler));
        assert_eq!(dialler.heard, [Event::LaterHistory(history(&[7, 1]))]);
        assert_eq!(listener.heard, []);
        dialler.endpoint.set_history(&history(&[7, 1]));
        await_message(&mut listener, &mut dialler);
    }
}

#[test]
fn so_does_a_node_that_is_dialled() {
    for earlier in [&[][..], &[7]] {
        let (mut listener, mut dialler) = nodes(earlier, &[7, 1]);
        dial_in_vain(&mut listener, &mut dialler, |listener, _| has_heard(listener));
        assert_eq!(listener.heard, [Event::LaterHistory(history(&[7, 1]))]);
        assert_eq!(dialler.heard, []);
        listener.endpoint.set_history(&history(&[7, 1]));
        await_message(&mut listener, &mut dialler);
    }
}

#[test]
fn a_program_does_not_follow_a_node_into_a_later_history() {
    let (mut node, mut program) = node_and_program(&[7, 1], &[7]);
    dial_in_vain(&mut node, &mut program, |_, program| has_heard(program));
    assert_eq!(program.heard, [Event::Denied(0, Refusal::OtherHistory)]);
}

#[test]
fn a_program_waits_for_a_node_that_is_behind_and_teaches_it_nothing() {
    for earlier in [&[][..], &[7]] {
        let (mut node, mut program) = node_and_program(earlier, &[7, 1]);
        dial_in_vain(&mut node, &mut program, |node, _| node.endpoint.counters().strangers_refused > 0);
        assert!(!has_heard(&node) && !has_heard(&program));
        node.endpoint.set_history(&history(&[7, 1]));
        await_message(&mut node, &mut program);
    }
}

#[test]
fn a_new_history_ends_the_links_of_the_old() {
    for (mut listener, mut dialler) in [nodes(&[7], &[7]), node_and_program(&[7], &[7])] {
        deliver(&mut dialler, &mut listener);
        let name = dialler.name_for(&listener);
        listener.endpoint.set_history(&history(&[7]));
        assert!(listener.endpoint.is_linked(name));

        dialler.endpoint.send(Peer::Node(0), &numbered(0, 1));
        dialler.endpoint.flush();
        listener.endpoint.set_history(&history(&[7, 1]));
        run_for([&mut listener, &mut dialler], A_WHILE);
        assert!(!listener.endpoint.is_linked(name));
        assert_eq!(listener.heard, []);
    }
}

#[test]
fn a_program_that_takes_a_history_keeps_only_its_links_to_that_one() {
    let cluster = cluster(2);
    let mut program = Process::compute(&cluster);
    let mut nodes = [0, 1].map(|id| with_history(Process::node(&cluster, id), &[7 + u64::from(id)]));
    nodes.iter_mut().for_each(|node| deliver(&mut program, node));
    program.endpoint.set_history(&history(&[7]));
    assert_eq!([0, 1].map(|id| program.endpoint.is_linked(Peer::Node(id))), [true, false]);
}

/// Whichever end changes, and whatever step the greeting has reached.
#[test]
fn a_greeting_that_began_in_the_old_history_carries_nothing() {
    for (steps, listener_changes) in (0..12).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut listener, mut dialler) = nodes(&[7], &[7]);
        dialler.endpoint.send(Peer::Node(0), &numbered(0, 1));
        for step in 0..steps {
            [&mut dialler, &mut listener][step % 2].poll();
            std::thread::sleep(Duration::from_millis(1));
        }
        let (changed, other) =
            if listener_changes { (&mut listener, &mut dialler) } else { (&mut dialler, &mut listener) };
        changed.endpoint.set_history(&history(&[7, 1]));
        changed.heard.clear();
        run_for([changed, other], Duration::from_millis(30));
        assert!(!changed.endpoint.is_linked(other.endpoint.me()), "after {steps} steps");
        assert!(!changed.heard.iter().any(|event| matches!(event, Event::Message(..))));
    }
}

/// A view in which the node's last process was registered at version 5.
fn view_with_registration(cluster: &ClusterFile, node: u32) -> View {
    let mut view = View::initial(&cluster.layout);
    view.processes.insert(node, Registration { process: ProcessId(1), version: 5 });
    view
}

#[test]
fn a_replaced_process_that_dials_is_told_so() {
    let cluster = cluster(2);
    let (mut listener, mut twin) = (Process::node(&cluster, 0), Process::node(&cluster, 1));
    listener.endpoint.follow_view(&view_with_registration(&cluster, 1));
    twin.endpoint.set_registered_at(Some(4));
    dial_in_vain(&mut listener, &mut twin, |_, twin| has_heard(twin));
    assert_eq!(twin.heard, [Event::Replaced]);
    assert_eq!(listener.heard, []);
}

#[test]
fn a_replaced_process_that_is_dialled_is_refused() {
    for is_node in [true, false] {
        let cluster = cluster(2);
        let mut twin = Process::node(&cluster, 0);
        let mut dialler = if is_node { Process::node(&cluster, 1) } else { Process::compute(&cluster) };
        dialler.endpoint.follow_view(&view_with_registration(&cluster, 0));
        twin.endpoint.set_registered_at(Some(4));
        dial_in_vain(&mut twin, &mut dialler, |_, dialler| has_heard(dialler));
        assert_eq!(dialler.heard, [Event::Denied(0, Refusal::Replaced)]);
    }
}

#[test]
fn the_last_process_links_and_so_do_later_ones_and_those_not_yet_registered() {
    for registered_at in [Some(5), Some(6), None] {
        let cluster = cluster(2);
        let (mut listener, mut dialler) = (Process::node(&cluster, 0), Process::node(&cluster, 1));
        listener.endpoint.follow_view(&view_with_registration(&cluster, 1));
        dialler.endpoint.set_registered_at(registered_at);
        deliver(&mut dialler, &mut listener);
    }
}

/// The process may have hung, so that nothing else would end the link.
#[test]
fn a_link_ends_when_another_process_is_registered_as_its_node() {
    for (process, stays) in [(ProcessId(1), true), (ProcessId(2), false)] {
        let cluster = cluster(1);
        let (mut node, mut program) = (Process::node(&cluster, 0), Process::compute(&cluster));
        node.endpoint.set_process(process);
        deliver(&mut program, &mut node);
        program.endpoint.follow_view(&view_with_registration(&cluster, 0));
        assert_eq!(program.endpoint.is_linked(Peer::Node(0)), stays);
    }
}

#[test]
fn registrations_end_with_their_history() {
    let cluster = cluster(2);
    let mut listener = with_history(Process::node(&cluster, 0), &[7]);
    listener.endpoint.follow_view(&view_with_registration(&cluster, 1));
    listener.endpoint.set_history(&history(&[7, 1]));
    let mut dialler = with_history(Process::node(&cluster, 1), &[7, 1]);
    dialler.endpoint.set_registered_at(Some(4));
    deliver(&mut dialler, &mut listener);
}

/// A node that does answer on another machine is `wrong-start` of `holdfast chaos`.
#[test]
fn a_node_is_not_looked_for_on_its_own_machine() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    std::thread::scope(|scope| {
        let look = scope.spawn(|| [0, 1].map(|id| Endpoint::is_running_elsewhere(&cluster, id)));
        run([&mut node], |_| look.is_finished());
        assert_eq!(look.join().unwrap(), [false, false]);
    });
}
