//! Carrying out [test dials](holdfast_wire::reach).
//!
//! They go through an endpoint of their own, as a command's questions would. So they meet all that a new program meets, and
//! disturb none of the process's links.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use holdfast_wire::layout::NodeInfo;
use holdfast_wire::reach::{DialProgress, TEST_BYTES, TestDial};
use holdfast_wire::{Message, NodeId, Peer};
use mio::Interest;
use mio::unix::SourceFd;

use super::{Endpoint, EndpointError, Event, WAKER};
use crate::{ClusterFile, Refusal};

/// Makes a process's test dials, on the thread of its main endpoint.
pub struct TestDialler {
    cluster: ClusterFile,
    /// Made for the first dial. Most programs never need it.
    endpoint: Option<Box<Endpoint>>,
    /// The nodes that it may have a connection to.
    dialled: Vec<NodeId>,
}

impl TestDialler {
    /// Opens nothing yet.
    pub fn new(cluster: &ClusterFile) -> TestDialler {
        let mut cluster = cluster.clone();
        // Its key is whichever the main endpoint has.
        cluster.path = None;
        TestDialler { cluster, endpoint: None, dialled: Vec::new() }
    }

    /// Call in each round. Takes `dials` as far as it can without waiting, and drops those that are no longer listed.
    /// A poll of `main` ends when there is more to do.
    #[inline]
    pub fn advance(&mut self, dials: &mut [TestDial], main: &Endpoint) {
        if self.dialled.is_empty() && dials.iter().all(|it| it.progress == DialProgress::Answered) {
            return;
        }
        if self.endpoint.is_none() {
            // Without one the controls fail too, so nobody is blamed.
            self.endpoint = self.open_beside(main).ok();
        }
        let Some(endpoint) = &mut self.endpoint else { return };
        if !Arc::ptr_eq(&endpoint.credentials.grant, &main.credentials.grant) {
            endpoint.credentials = main.credentials.clone();
        }
        let goes_on = |node| {
            dials.iter().any(|it| {
                it.node == node && !matches!(it.progress, DialProgress::Wanted | DialProgress::Answered)
            })
        };
        for node in self.dialled.extract_if(.., |node| !goes_on(*node)) {
            endpoint.end_dial(node);
            endpoint.end_link(Peer::Node(node));
        }
        endpoint.take_test_answers(dials);
        for dial in dials.iter_mut().filter(|it| it.progress != DialProgress::Answered) {
            if dial.progress == DialProgress::Wanted {
                self.dialled.push(dial.node);
            }
            dial.progress = endpoint.press_test(dial.node).max(dial.progress);
        }
        for dial in dials.iter_mut().filter(|it| it.progress == DialProgress::Answered) {
            if let Some(key) = endpoint.routes.get(&Peer::Node(dial.node)).and_then(|route| route.link) {
                let stream = &endpoint.connections[key].stream;
                dial.is_local =
                    matches!((stream.local_addr(), stream.peer_addr()), (Ok(a), Ok(b)) if a.ip() == b.ip());
                endpoint.end_link(Peer::Node(dial.node));
            }
        }
        endpoint.flush();
    }

    /// Sets the nodes' addresses, by [`NodeId`], for later dials.
    pub fn set_nodes(&mut self, nodes: &[NodeInfo]) {
        match &mut self.endpoint {
            Some(endpoint) => endpoint.set_nodes(nodes),
            None => {
                self.cluster.added = nodes.iter().skip(self.cluster.layout.nodes.len()).cloned().collect()
            }
        }
    }

    fn open_beside(&self, main: &Endpoint) -> Result<Box<Endpoint>, EndpointError> {
        let endpoint = Endpoint::for_command(&self.cluster)?;
        main.poll.registry().register(
            &mut SourceFd(&endpoint.poll.as_raw_fd()),
            WAKER,
            Interest::READABLE,
        )?;
        Ok(Box::new(endpoint))
    }
}

impl Endpoint {
    fn take_test_answers(&mut self, dials: &mut [TestDial]) {
        self.poll(Duration::ZERO, |event| {
            let (node, progress) = match event {
                Event::Message(Peer::Node(node), Message::TestBytes(_)) => (node, DialProgress::Answered),
                // That is load, and the other nodes have the same.
                Event::Denied(node, Refusal::Full) => (node, DialProgress::Answered),
                // Something else has the node's address.
                Event::Denied(node, _) => (node, DialProgress::Dialling),
                _ => return,
            };
            if let Some(dial) =
                dials.iter_mut().find(|it| it.node == node && it.progress != DialProgress::Wanted)
            {
                dial.progress = progress;
            }
        });
    }

    /// A dial that does not connect drops its messages after a while, and then ends. So this queues the bytes anew.
    fn press_test(&mut self, node: NodeId) -> DialProgress {
        let peer = Peer::Node(node);
        if self.is_linked(peer) {
            return DialProgress::Greeted;
        }
        if self.waiting_bytes(peer) == 0 {
            self.send(peer, &Message::TestBytes(vec![0; TEST_BYTES].into()));
        }
        match self.dials.get(&node).is_some_and(|dial| dial.greeting.is_some()) {
            true => DialProgress::Connected,
            false if self.is_looking_up(node) => DialProgress::Wanted,
            false => DialProgress::Dialling,
        }
    }
}
