//! Turns nodes' addresses into socket addresses. Names are looked up on other threads, and remembered.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use holdfast_wire::NodeId;
use holdfast_wire::layout::NodeInfo;

use crate::{Waker, spawn_without_signals};

const MAX_LOOKUPS: usize = 32;
/// A name is looked up again when it is dialled after this long, since a replaced machine may have moved.
const REFRESH_AFTER: Duration = Duration::from_secs(2);

/// Blocks. Prefers IPv4, so that a listener and its diallers choose alike.
pub fn look_up(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound.into())
}

struct Entry {
    address: String,
    known: Option<SocketAddr>,
    asked_at: Option<Instant>,
}

struct Answer {
    node: NodeId,
    address: String,
    found: io::Result<SocketAddr>,
}

pub struct Resolver {
    /// Indexed by [`NodeId`].
    entries: Vec<Entry>,
    lookups: usize,
    answers: (Sender<Answer>, Receiver<Answer>),
    waker: Waker,
}

impl Resolver {
    pub fn new(waker: Waker) -> Resolver {
        Resolver { entries: Vec::new(), lookups: 0, answers: channel(), waker }
    }

    pub fn knows(&self, node: NodeId) -> bool {
        (node as usize) < self.entries.len()
    }

    pub fn set_nodes(&mut self, nodes: &[NodeInfo]) {
        for (id, node) in nodes.iter().enumerate() {
            let fresh = || Entry { address: node.address.clone(), known: None, asked_at: None };
            match self.entries.get_mut(id) {
                Some(entry) if entry.address == node.address => {}
                Some(entry) => *entry = fresh(),
                None => self.entries.push(fresh()),
            }
        }
    }

    /// The last address found for the node. May start a lookup, whose end wakes the endpoint.
    pub fn address(&mut self, node: NodeId, now: Instant) -> Option<SocketAddr> {
        let entry = self.entries.get_mut(node as usize)?;
        if let Ok(literal) = entry.address.parse() {
            return Some(literal);
        }
        if self.lookups < MAX_LOOKUPS && entry.asked_at.is_none_or(|at| now >= at + REFRESH_AFTER) {
            let address = entry.address.clone();
            let answers = self.answers.0.clone();
            let waker = self.waker.clone();
            let lookup = spawn_without_signals("holdfast-lookup", move || {
                let _ = answers.send(Answer { node, found: look_up(&address), address });
                waker.wake();
            });
            self.lookups += usize::from(lookup.is_ok());
            entry.asked_at = Some(now);
        }
        entry.known
    }

    /// Looks the node up now, however lately it was.
    pub fn refresh(&mut self, node: NodeId, now: Instant) {
        if let Some(entry) = self.entries.get_mut(node as usize).filter(|entry| entry.known.is_some()) {
            entry.asked_at = None;
            self.address(node, now);
        }
    }

    /// Takes in the lookups that have ended, and returns whether there were any. Lists the nodes whose names have moved.
    pub fn collect(&mut self, moved: &mut Vec<NodeId>) -> bool {
        let before = self.lookups;
        while self.lookups > 0
            && let Ok(Answer { node, address, found }) = self.answers.1.try_recv()
        {
            self.lookups -= 1;
            let entry = &mut self.entries[node as usize];
            match found {
                Ok(found) if entry.address == address => {
                    if entry.known.replace(found).is_some_and(|former| former != found) {
                        moved.push(node);
                    }
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(node, address, %error, "cannot look up a node"),
            }
        }
        self.lookups < before
    }
}

/// A node on this machine, if one machine's address is ours. `HOLDFAST_MACHINE` names the host where that cannot be told.
pub fn local_node(nodes: &[NodeInfo]) -> Option<NodeId> {
    let named = std::env::var("HOLDFAST_MACHINE").ok();
    let is_ours = |node: &NodeInfo| match &named {
        Some(name) => node.machine() == name,
        None => is_local(&node.address),
    };
    let mut seen = std::collections::BTreeSet::new();
    let mut ours = (0..).zip(nodes).filter(|(_, node)| seen.insert(node.machine()) && is_ours(node));
    ours.next().filter(|_| ours.next().is_none()).map(|(id, _)| id)
}

/// Whether the address is one of this machine's own.
pub fn is_local(address: &str) -> bool {
    look_up(address).is_ok_and(|address| std::net::UdpSocket::bind((address.ip(), 0)).is_ok())
}

/// Whether the node's address is known to be another machine's, and `HOLDFAST_MACHINE` does not say that it leads here.
pub fn is_foreign(node: &NodeInfo) -> bool {
    let is_named = std::env::var("HOLDFAST_MACHINE").is_ok_and(|name| name == node.machine());
    !is_named && look_up(&node.address).is_ok() && !is_local(&node.address)
}
