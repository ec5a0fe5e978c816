//! The sockets on which a node listens: one for each of its name's addresses that this machine has.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use holdfast_wire::layout::NodeInfo;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};

use crate::resolver::{is_named_here, is_own};
use crate::socket;

/// All listeners share it.
pub const LISTENER: Token = Token(usize::MAX - 1);

pub struct Listeners {
    node: NodeInfo,
    sockets: Vec<(SocketAddr, TcpListener)>,
}

impl Listeners {
    pub fn new(node: &NodeInfo) -> Listeners {
        Listeners { node: node.clone(), sockets: Vec::new() }
    }

    /// Listens where the node's name now leads. A name that leads to another machine changes nothing.
    pub fn follow(&mut self, addresses: &[SocketAddr], registry: &Registry) -> io::Result<()> {
        let wanted = self.choose(addresses);
        if wanted.is_empty() {
            return Ok(());
        }
        self.sockets.retain(|(address, _)| wanted.contains(address));
        for address in wanted {
            if self.sockets.iter().all(|(open, _)| *open != address) {
                let mut listener = socket::listen(address)?;
                registry.register(&mut listener, LISTENER, Interest::READABLE)?;
                tracing::info!(%address, "taking connections");
                self.sockets.push((address, listener));
            }
        }
        Ok(())
    }

    fn choose(&self, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let Some(port) = addresses.first().map(SocketAddr::port) else { return Vec::new() };
        let own = Vec::from_iter(addresses.iter().copied().filter(is_own));
        // Debian maps a machine's own name to a loopback address, which is not what the others will dial.
        let is_hidden = addresses.iter().any(|it| it.ip().is_loopback())
            && self.node.address.parse::<SocketAddr>().is_err()
            && !self.node.address.starts_with("localhost");
        let is_translated = own.len() < addresses.len() && is_named_here(&self.node);
        if is_hidden || is_translated || (own.is_empty() && self.sockets.is_empty()) {
            let every: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
            return every.into_iter().map(|ip| SocketAddr::new(ip, port)).filter(is_own).collect();
        }
        own
    }

    /// The sockets take turns. Fails with `WouldBlock` if none has a connection waiting.
    pub fn accept(&mut self) -> io::Result<TcpStream> {
        for _ in 0..self.sockets.len() {
            self.sockets.rotate_left(1);
            match self.sockets[0].1.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                accepted => return accepted.map(|(stream, _)| stream),
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }

    #[cfg(test)]
    pub fn sockets(&self) -> impl Iterator<Item = socket2::SockRef<'_>> {
        self.sockets.iter().map(|(_, listener)| listener.into())
    }
}
