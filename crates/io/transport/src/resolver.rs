//! Turns nodes' addresses into socket addresses. Names are looked up on other threads, and remembered.

use std::collections::{BTreeMap, BTreeSet};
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

/// Blocks. Returns at least one address, and those of IPv4 first.
pub fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    let found = BTreeSet::from_iter(address.to_socket_addrs()?);
    if found.is_empty() { Err(io::ErrorKind::NotFound.into()) } else { Ok(Vec::from_iter(found)) }
}

struct Entry {
    address: String,
    /// What the last lookup to succeed has found. The one by which the node was last reached is first.
    known: Vec<SocketAddr>,
    /// Why the last lookup failed, if it did.
    failure: Option<io::Error>,
    is_pending: bool,
    /// None for a literal address.
    stale_at: Option<Instant>,
}

impl Entry {
    fn new(address: &str) -> Entry {
        let literal: Option<SocketAddr> = address.parse().ok();
        Entry {
            address: address.into(),
            known: Vec::from_iter(literal),
            failure: None,
            is_pending: false,
            stale_at: literal.is_none().then(Instant::now),
        }
    }

    fn is_unresolved(&self) -> bool {
        self.failure.is_some() || (self.is_pending && self.known.is_empty())
    }
}

struct Answer {
    node: NodeId,
    address: String,
    found: io::Result<Vec<SocketAddr>>,
}

pub struct Resolver {
    /// Indexed by [`NodeId`].
    entries: Vec<Entry>,
    /// Where a salvage finds these nodes, whatever the view says.
    moved: BTreeMap<NodeId, String>,
    lookups: usize,
    answers: (Sender<Answer>, Receiver<Answer>),
    waker: Waker,
}

impl Resolver {
    pub fn new(waker: Waker, moved: &[(NodeId, String)]) -> Resolver {
        Resolver {
            entries: Vec::new(),
            moved: moved.iter().cloned().collect(),
            lookups: 0,
            answers: channel(),
            waker,
        }
    }

    pub fn knows(&self, node: NodeId) -> bool {
        (node as usize) < self.entries.len()
    }

    pub fn set_nodes(&mut self, nodes: &[NodeInfo]) {
        for (id, node) in nodes.iter().enumerate() {
            let address = self.moved.get(&(id as NodeId)).unwrap_or(&node.address);
            let fresh = || Entry::new(address);
            match self.entries.get_mut(id) {
                Some(entry) if entry.address == *address => {}
                Some(entry) => *entry = fresh(),
                None => self.entries.push(fresh()),
            }
        }
    }

    /// The addresses last found for the node. May start a lookup, whose end wakes the endpoint.
    pub fn addresses(&mut self, node: NodeId, now: Instant) -> &[SocketAddr] {
        let Some(entry) = self.entries.get_mut(node as usize) else { return &[] };
        if self.lookups < MAX_LOOKUPS && !entry.is_pending && entry.stale_at.is_some_and(|at| now >= at) {
            let address = entry.address.clone();
            let answers = self.answers.0.clone();
            let waker = self.waker.clone();
            let lookup = spawn_without_signals("holdfast-lookup", move || {
                let _ = answers.send(Answer { node, found: look_up(&address), address });
                waker.wake();
            });
            entry.stale_at = Some(now + REFRESH_AFTER);
            match lookup {
                Ok(_) => {
                    entry.is_pending = true;
                    self.lookups += 1;
                }
                Err(error) => entry.failure = Some(error),
            }
        }
        &entry.known
    }

    /// Has later dials begin with the address that has just worked.
    pub fn prefer(&mut self, node: NodeId, address: SocketAddr) {
        self.entries[node as usize].known.sort_by_key(|&it| it != address);
    }

    /// Looks the node up now, however lately it was.
    pub fn refresh(&mut self, node: NodeId, now: Instant) {
        if let Some(entry) = self.entries.get_mut(node as usize).filter(|entry| !entry.known.is_empty()) {
            entry.stale_at = entry.stale_at.map(|_| now);
            self.addresses(node, now);
        }
    }

    /// Whether no lookup of the node's name has ended yet.
    pub fn awaits_first_answer(&self, node: NodeId) -> bool {
        self.entries.get(node as usize).is_some_and(|entry| entry.known.is_empty() && entry.failure.is_none())
    }

    pub fn failure(&self, node: NodeId) -> Option<&io::Error> {
        self.entries.get(node as usize)?.failure.as_ref()
    }

    /// A node whose last lookup has failed, or whose first is under way.
    pub fn first_unresolved(&self) -> Option<NodeId> {
        self.entries.iter().position(Entry::is_unresolved).map(|node| node as NodeId)
    }

    /// Takes in the lookups that have ended, and returns whether there were any. Lists the nodes whose names have moved.
    pub fn collect(&mut self, moved: &mut Vec<NodeId>) -> bool {
        let before = self.lookups;
        while self.lookups > 0
            && let Ok(Answer { node, address, found }) = self.answers.1.try_recv()
        {
            self.lookups -= 1;
            let entry = &mut self.entries[node as usize];
            if entry.address != address {
                continue;
            }
            entry.is_pending = false;
            // From the answer, so that slow lookups leave turns for the other names.
            entry.stale_at = Some(Instant::now() + REFRESH_AFTER);
            match found {
                Ok(found) => {
                    entry.failure = None;
                    if entry.known.iter().any(|former| !found.contains(former)) {
                        moved.push(node);
                    }
                    let preferred = entry.known.first().copied();
                    entry.known = found;
                    if let Some(preferred) = preferred {
                        self.prefer(node, preferred);
                    }
                }
                Err(error) => {
                    if entry.failure.is_none() {
                        tracing::warn!(node, address, %error, "cannot look up a node's name");
                    }
                    entry.failure = Some(error);
                }
            }
        }
        self.lookups < before
    }
}

/// A node on this machine, if one machine's address is ours. `HOLDFAST_MACHINE` names the host where that cannot be told.
pub fn local_node(nodes: &[NodeInfo]) -> Option<NodeId> {
    let mut seen = BTreeSet::new();
    let firsts = Vec::from_iter((0..).zip(nodes).filter(|(_, node)| seen.insert(node.machine())));
    if std::env::var_os("HOLDFAST_MACHINE").is_some() {
        return firsts.iter().find(|(_, node)| is_named_here(node)).map(|&(id, _)| id);
    }
    let mut ours = firsts.chunks(MAX_LOOKUPS).flat_map(local_among);
    ours.next().filter(|_| ours.next().is_none())
}

/// Looks the names up side by side, since each may take seconds.
fn local_among(nodes: &[(NodeId, &NodeInfo)]) -> Receiver<NodeId> {
    let (found, ours) = channel();
    for &(id, node) in nodes {
        let (found, address) = (found.clone(), node.address.clone());
        let check = move || {
            if is_local(&address) {
                let _ = found.send(id);
            }
        };
        let is_literal = node.address.parse::<SocketAddr>().is_ok();
        if is_literal || spawn_without_signals("holdfast-lookup", check.clone()).is_err() {
            check();
        }
    }
    ours
}

/// Whether this machine has the address.
pub fn is_own(address: &SocketAddr) -> bool {
    let mut any_port = *address;
    any_port.set_port(0);
    std::net::UdpSocket::bind(any_port).is_ok()
}

/// Whether this machine has any of the host's addresses.
pub fn is_local(address: &str) -> bool {
    look_up(address).is_ok_and(|found| found.iter().any(is_own))
}

/// Whether `HOLDFAST_MACHINE` says that the node's host is this machine.
pub fn is_named_here(node: &NodeInfo) -> bool {
    std::env::var("HOLDFAST_MACHINE").is_ok_and(|name| name == node.machine())
}

/// Whether the node's address is known to be another machine's, and `HOLDFAST_MACHINE` does not say that it leads here.
pub fn is_foreign(node: &NodeInfo) -> bool {
    !is_named_here(node) && look_up(&node.address).is_ok_and(|found| !found.iter().any(is_own))
}
