//! Hearing that the machine has been resumed from a snapshot with its memory.
//!
//! Such a node is the same process as before, and has forgotten what it promised since. Many hypervisors then change the machine's
//! generation id. Linux does not show the id, but from 6.8 on it announces each change among its device events, which anybody may read.

use std::os::fd::OwnedFd;

use holdfast_wire::Now;
use holdfast_wire::timers::Timers;
use rustix::io::Errno;
use rustix::net::netlink::{KOBJECT_UEVENT, SocketAddrNetlink};
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, bind, recv, socket_with};

/// The events that the kernel itself sends.
const KERNELS_GROUP: u32 = 1;
const LONGEST_EVENT_BYTES: usize = 4096;
/// A busy node has many rounds in a millisecond, and the kernel takes about as long to announce a change.
const LOOKS_IN_A_TICK: u32 = 25;

pub struct Snapshots {
    /// None where the kernel's events cannot be read.
    events: Option<OwnedFd>,
    interval: Now,
    look_at: Now,
}

impl Snapshots {
    pub fn new(timers: &Timers) -> Snapshots {
        let events = listen().inspect_err(|error| tracing::debug!(%error, "no device events")).ok();
        Snapshots { events, interval: timers.tick / LOOKS_IN_A_TICK, look_at: Now::ZERO }
    }

    /// Reads the events from this socket instead.
    pub fn listen_to(&mut self, events: OwnedFd) {
        self.events = Some(events);
    }

    /// Whether the generation id has changed since the last look.
    pub fn was_resumed(&mut self, now: Now) -> bool {
        let Some(events) = self.events.as_ref().filter(|_| now >= self.look_at) else { return false };
        self.look_at = now + self.interval;
        let mut event = [0; LONGEST_EVENT_BYTES];
        loop {
            match recv(events, &mut event, RecvFlags::DONTWAIT) {
                Ok((bytes, _)) if is_new_generation(&event[..bytes]) => return true,
                // Other events have overflowed the queue, and those behind them are still to be read.
                Ok((1.., _)) | Err(Errno::NOBUFS) => {}
                _ => return false,
            }
        }
    }
}

fn listen() -> rustix::io::Result<OwnedFd> {
    let socket =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(KOBJECT_UEVENT))?;
    bind(&socket, &SocketAddrNetlink::new(0, KERNELS_GROUP))?;
    Ok(socket)
}

fn is_new_generation(event: &[u8]) -> bool {
    event.split(|&byte| byte == 0).any(|field| field == b"NEW_VMGENID=1")
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn only_a_new_generation_counts_and_it_is_found_behind_other_events() {
        let (kernel, events) = UnixDatagram::pair().unwrap();
        let mut snapshots = Snapshots::new(&Timers::new(Now::from_millis(200)));
        snapshots.listen_to(events.into());
        let other = b"add@/devices/virtual/net/veth0\0ACTION=add\0INTERFACE=NEW_VMGENID=1\0SEQNUM=7\0";
        kernel.send(other).unwrap();
        assert!(!snapshots.was_resumed(Now::ZERO));
        kernel.send(other).unwrap();
        kernel
            .send(b"change@/devices/platform/VMGENCTR:00\0ACTION=change\0NEW_VMGENID=1\0SEQNUM=9\0")
            .unwrap();
        assert!(snapshots.was_resumed(Now::from_millis(1)));
        assert!(!snapshots.was_resumed(Now::from_millis(2)));
    }
}
