//! The listening sockets, and the strangers that have come through them and not yet proved themselves.
//!
//! Their number is bounded. A newcomer always gets in, and the one that has waited longest makes room,
//! a silent one if there is any: a real peer speaks at once, so idle connections cannot keep it out.
//!
//! A node that cannot open its next log file has to stop. So its connections never take all the files that it may
//! open, and compute nodes never take all the connections.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::thread;
use std::time::{Duration, Instant};

use holdfast_wire::layout::NodeInfo;
use holdfast_wire::{Peer, Role};
use mio::Registry;

use super::{Endpoint, EndpointError, Key};
use crate::connection::{Failure, Stage};
use crate::greeting::Hello;
use crate::listeners::Listeners;
use crate::{resolver, socket};

/// Or a quarter of the files that the process may open, if that is less.
const MAX_STRANGERS: usize = 2048;
/// The files that are left for the disk and the metrics: this many or an eighth, whichever is more, but at most half.
const RESERVED_FILES: usize = 192;
const MAX_ACCEPTS_PER_POLL: usize = 32;
const STRANGER_TIMEOUT: Duration = Duration::from_secs(15);
/// A node that was just killed holds its port until the kernel has freed its memory.
const PORT_WAIT: Duration = Duration::from_secs(2);
/// How often a node looks whether its own name has moved.
const FOLLOW_NAME_EVERY: Duration = Duration::from_secs(3);

pub struct Door {
    listeners: Listeners,
    /// When to look the node's name up again. None if its address is literal.
    pub lookup_due: Option<Instant>,
    /// Connections may be waiting.
    pub knocked: bool,
    /// Accepting failed for want of files or memory, and is to be tried again at the next check.
    jammed: bool,
    /// With the times at which they came, oldest first.
    strangers: VecDeque<(Key, Instant)>,
    max_strangers: usize,
    /// Of every kind, dialled ones too.
    max_connections: usize,
}

impl Door {
    pub fn open(node: &NodeInfo, registry: &Registry) -> Result<Door, EndpointError> {
        let address = &node.address;
        let failed = |error| EndpointError::Listen(address.into(), error);
        let found = resolver::look_up(address).map_err(failed)?;
        let mut listeners = Listeners::new(node);
        let deadline = Instant::now() + PORT_WAIT;
        loop {
            match listeners.follow(&found, registry) {
                Err(error) if error.kind() != ErrorKind::AddrInUse => return Err(failed(error)),
                Err(_) if Instant::now() >= deadline => return Err(EndpointError::PortInUse(address.into())),
                Err(_) => thread::sleep(Duration::from_millis(20)),
                Ok(()) => break,
            }
        }
        let files = socket::raise_file_limit();
        let max_strangers = MAX_STRANGERS.min(files / 4);
        let max_connections = files - RESERVED_FILES.max(files / 8).min(files / 2);
        Ok(Door {
            listeners,
            lookup_due: address
                .parse::<std::net::SocketAddr>()
                .is_err()
                .then(|| Instant::now() + FOLLOW_NAME_EVERY),
            knocked: true,
            jammed: false,
            strangers: VecDeque::new(),
            max_strangers,
            max_connections,
        })
    }
}

impl Endpoint {
    pub(super) fn accept(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_POLL {
            let Some(door) = self.door.as_mut().filter(|door| door.knocked) else { return };
            match door.listeners.accept() {
                Ok(stream) => {
                    if door.strangers.len() >= door.max_strangers {
                        let mut keys = door.strangers.iter().map(|&(key, _)| key);
                        // The newest silent ones may be real peers whose first bytes we have yet to read.
                        let mut older = keys.clone().take(door.max_strangers * 3 / 4);
                        let silent = older.find(|&key| self.connections[key].is_silent());
                        if let Some(key) = silent.or(keys.next()) {
                            self.fail(key, Failure::Stalled);
                        }
                    }
                    if let (Ok(key), Some(door)) =
                        (self.add_connection(stream, Stage::Stranger), &mut self.door)
                    {
                        door.strangers.push_back((key, Instant::now()));
                    }
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => door.knocked = false,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    door.knocked = false;
                    door.jammed = true;
                    self.check_soon();
                }
            }
        }
    }

    /// Keeps the listeners at the addresses of the node's own name. `has_news` says that some lookup has ended.
    pub(super) fn follow_own_name(&mut self, now: Instant, has_news: bool) {
        let (Peer::Node(me), Some(door)) = (self.hello.from, &mut self.door) else { return };
        if !door.lookup_due.is_some_and(|due| has_news || now >= due) {
            return;
        }
        door.lookup_due = Some(now + FOLLOW_NAME_EVERY);
        if let Err(error) = door.listeners.follow(self.resolver.addresses(me, now), self.poll.registry()) {
            tracing::warn!(%error, "cannot listen at a new address of this node's name");
        }
    }

    /// Call before adding a connection. A stranger gives way if need be.
    pub(super) fn make_room(&mut self) -> io::Result<()> {
        let Some(door) = self.door.as_ref().filter(|door| self.connections.len() >= door.max_connections)
        else {
            return Ok(());
        };
        let &(oldest, _) =
            door.strangers.front().ok_or_else(|| io::Error::from_raw_os_error(libc::EMFILE))?;
        self.fail(oldest, Failure::Stalled);
        Ok(())
    }

    pub(super) fn has_room_for_link(&self, hello: &Hello) -> bool {
        matches!(hello.from, Peer::Node(_))
            || self.is_linked(hello.from)
            || self.has_place_for_compute(hello.from, hello.is_command)
    }

    /// A third of the connections is kept from programs: for commands, for the other nodes, and for newcomers to say who they are.
    ///
    /// Read-only keys leave a quarter of the programs' places to writers, and half of the commands' to the operator.
    pub(super) fn has_place_for_compute(&self, peer: Peer, is_command: bool) -> bool {
        let Some(door) = &self.door else { return true };
        let is_reader = |peer: Peer| peer.role() == Role::ReadOnly;
        let one_in = if is_reader(peer) { 48 } else { 24 };
        let for_commands = if is_command { door.max_connections.div_ceil(one_in) } else { 0 };
        let fits = |places: usize, counts: fn(Peer) -> bool| {
            let most = places + for_commands;
            let routes = self.routes.iter().filter(|(peer, _)| counts(**peer));
            self.connections.len() <= most || routes.map(|(_, it)| 1 + it.hedges.len()).sum::<usize>() < most
        };
        let places = door.max_connections * 2 / 3;
        fits(places, |it| matches!(it, Peer::Compute(_)))
            && (!is_reader(peer) || fits(places * 3 / 4, is_reader))
    }

    /// The stranger has gone, or has become a link.
    pub(super) fn forget_stranger(&mut self, key: Key) {
        if let Some(door) = &mut self.door
            && let Some(place) = door.strangers.iter().position(|&(other, _)| other == key)
        {
            door.strangers.remove(place);
        }
    }

    pub(super) fn check_door(&mut self, now: Instant) {
        while let Some(door) = &mut self.door {
            door.knocked |= std::mem::take(&mut door.jammed);
            match door.strangers.front() {
                Some(&(key, since)) if now >= since + STRANGER_TIMEOUT => self.fail(key, Failure::Stalled),
                Some(_) => return self.check_soon(),
                None => return,
            }
        }
    }
}

#[cfg(test)]
impl Endpoint {
    /// As under a low limit on open files.
    pub(crate) fn set_max_connections(&mut self, most: usize) {
        self.door.as_mut().expect("it listens").max_connections = most;
    }

    /// The listener and every connection, for a test to put faults on.
    pub(crate) fn sockets(&self) -> impl Iterator<Item = socket2::SockRef<'_>> {
        let connections = self.connections.iter().map(|(_, connection)| (&connection.stream).into());
        self.door.iter().flat_map(|door| door.listeners.sockets()).chain(connections)
    }
}
