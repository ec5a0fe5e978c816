//! Tells the root how far a long replay has got, so that this node's replicas are not rebuilt elsewhere meanwhile.
//!
//! It dials as a command does. Peers would take a link from the node itself for a sign that it can answer.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError, channel};
use std::thread;
use std::time::Instant;

use holdfast_transport::{ClusterFile, Endpoint};
use holdfast_wire::message::RootRequest;
use holdfast_wire::timers::CHORE_INTERVAL;
use holdfast_wire::{Message, NodeId, Peer};

/// Runs `replay`, which counts its bytes in what it is given. Each of the root's last known `members` passes the count on.
pub(crate) fn report_during<T>(
    cluster: &ClusterFile,
    node: NodeId,
    members: &[NodeId],
    replay: impl FnOnce(&AtomicU64) -> T,
) -> T {
    let bytes = &AtomicU64::new(0);
    thread::scope(|scope| {
        let (_running, ended) = channel();
        // Without the thread, there may only be some needless copies.
        let reporter = thread::Builder::new().name("progress".into());
        let _ = reporter.spawn_scoped(scope, move || report(cluster, node, members, bytes, &ended));
        replay(bytes)
    })
}

fn report(cluster: &ClusterFile, node: NodeId, members: &[NodeId], bytes: &AtomicU64, ended: &Receiver<()>) {
    if ended.recv_timeout(CHORE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
        return;
    }
    let Ok(mut endpoint) = Endpoint::for_command_of(cluster, node) else { return };
    let members = if members.is_empty() { &cluster.layout.place_root() } else { members };
    let tick = cluster.layout.timing.timers().tick;
    let mut due = Instant::now();
    while ended.try_recv() == Err(TryRecvError::Empty) {
        if Instant::now() >= due {
            due = Instant::now() + CHORE_INTERVAL;
            let message =
                Message::ToRoot(RootRequest::Replaying { node, bytes: bytes.load(Ordering::Relaxed) });
            for &member in members.iter().filter(|&&it| it != node) {
                endpoint.send(Peer::Node(member), &message);
            }
            endpoint.flush();
        }
        endpoint.poll(tick, |_| {});
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use holdfast_testbed::Cluster;
    use holdfast_transport::Event;
    use holdfast_wire::View;
    use holdfast_wire::role::Role;

    use super::*;

    #[test]
    fn a_member_of_the_root_hears_each_count_and_no_sign_that_the_node_answers() {
        let cluster = ClusterFile::load(Cluster::create(3, 1, |_| {}).cluster_file()).unwrap();
        let mut member = Endpoint::listen(&cluster, 0).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        let view = View::initial(&cluster.layout);
        report_during(&cluster.grant(&[Role::Node(2)]).unwrap(), 2, &[], |count| {
            for bytes in [5, 9] {
                count.store(bytes, Ordering::Relaxed);
                let mut is_heard = false;
                while !is_heard {
                    assert!(Instant::now() < deadline);
                    member.poll(Duration::from_millis(50), |event| {
                        if let Event::Message(
                            from,
                            message @ Message::ToRoot(RootRequest::Replaying { node: 2, bytes: told }),
                        ) = event
                        {
                            assert!(from.may_send(&message, &view));
                            is_heard |= told == bytes;
                        }
                    });
                }
            }
            assert!(!member.is_linked(Peer::Node(2)));
        });
    }
}
