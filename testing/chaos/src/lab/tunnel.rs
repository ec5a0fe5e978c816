//! Makes packets late without losing or reordering any, as the network of saturated virtual machines does.
//!
//! While a [`Tunnel`] lives, the router sends every packet between two hosts through a thread of the lab. Either each host
//! stalls again and again, and the thread holds that host's packets meanwhile, or all that one host sends is held for a fixed time.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Host, run_with_input, tool};

pub const DEVICE: &str = "/dev/net/tun";
const NAME: &str = "late";
/// Past the kernel's timeout for a repeat, and short of any of the cluster's own.
const STALL: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(240);
const RESPITE: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(200);
const IDLE_WAIT: Duration = Duration::from_micros(200);
/// Beyond this many, the kernel's queue takes over.
const MAX_HELD_PACKETS: usize = 30_000;
const MAX_PACKET_BYTES: usize = 2048;
/// Where an IPv4 header has the source's address, and then the destination's.
const ADDRESSES: Range<usize> = 12..20;

/// Which packets are late.
pub enum Lateness {
    /// Everybody's, in stalls that are drawn from this.
    Stalls(SmallRng),
    /// All that this host sends, by this much.
    Of(Host, Duration),
}

pub struct Tunnel {
    is_closing: Arc<AtomicBool>,
    thread: JoinHandle<u64>,
}

impl Tunnel {
    pub fn open(lateness: Lateness) -> Result<Tunnel> {
        let device = create_device().with_context(|| format!("cannot use {DEVICE}"))?;
        // Packets come back from the device with their senders' addresses.
        for interface in fs::read_dir("/proc/sys/net/ipv4/conf")? {
            fs::write(interface?.path().join("rp_filter"), "0")?;
        }
        let source = match lateness {
            Lateness::Stalls(_) => String::new(),
            Lateness::Of(host, _) => format!("iif {host}"),
        };
        let is_closing = Arc::new(AtomicBool::new(false));
        let closing = is_closing.clone();
        let thread = thread::spawn(move || carry(device, &closing, lateness));
        ip(&format!(
            "link set dev {NAME} txqueuelen {MAX_HELD_PACKETS} up\nroute add default dev {NAME} table 100\n\
             rule add pref 10 iif {NAME} lookup main\nrule add pref 11 iif lo lookup main\nrule add pref 12 {source} lookup 100\n"
        ))?;
        Ok(Tunnel { is_closing, thread })
    }

    /// Returns how many packets had to wait.
    pub fn close(self) -> Result<u64> {
        ip("rule del pref 12\nrule del pref 11\nrule del pref 10\n")?;
        self.is_closing.store(true, Ordering::Relaxed);
        self.thread.join().ok().context("the tunnel's thread failed")
    }
}

fn ip(commands: &str) -> Result<()> {
    run_with_input(tool("ip").args(["-batch", "-"]), commands).map(drop)
}

fn create_device() -> Result<File> {
    /// The kernel's `struct ifreq`, as this request uses it.
    #[repr(C)]
    struct Request([u8; libc::IFNAMSIZ], libc::c_short, [u8; 22]);

    let device = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(DEVICE)?;
    let mut request = Request([0; libc::IFNAMSIZ], (libc::IFF_TUN | libc::IFF_NO_PI) as _, [0; 22]);
    request.0[..NAME.len()].copy_from_slice(NAME.as_bytes());
    // SAFETY: `request` has the size and layout that this call reads and writes.
    let result = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(result == 0, io::Error::last_os_error());
    Ok(device)
}

fn carry(mut device: File, is_closing: &AtomicBool, mut lateness: Lateness) -> u64 {
    // Each host's present or next stall, and the packets that wait to go from one host to another.
    let mut stalls = BTreeMap::<Vec<u8>, Range<Instant>>::new();
    let mut held = BTreeMap::<Vec<u8>, VecDeque<(Instant, Vec<u8>)>>::new();
    let (mut packet, mut waited, mut room) = ([0; MAX_PACKET_BYTES], 0, MAX_HELD_PACKETS);
    loop {
        let now = Instant::now();
        let arrived = (room > 0).then(|| device.read(&mut packet).ok()).flatten();
        if let Some(len) = arrived {
            let end_of_stall = |host: &[u8]| {
                let rng = match &mut lateness {
                    Lateness::Stalls(rng) => rng,
                    Lateness::Of(_, delay) => return now + *delay,
                };
                let stall = stalls.entry(host.to_vec()).or_insert(now..now);
                if stall.end <= now {
                    let start = now + rng.random_range(RESPITE);
                    *stall = start..start + rng.random_range(STALL);
                }
                if stall.contains(&now) { stall.end } else { now }
            };
            let due = packet[ADDRESSES].chunks(4).map(end_of_stall).fold(now, Instant::max);
            waited += u64::from(due > now);
            held.entry(packet[ADDRESSES].to_vec()).or_default().push_back((due, packet[..len].to_vec()));
            room -= 1;
        }
        for queue in held.values_mut() {
            let ready = queue.iter().take_while(|(due, _)| *due <= now).count();
            for (_, packet) in queue.drain(..ready) {
                // Only what is no packet of the lab's can be refused.
                let _ = device.write(&packet);
                room += 1;
            }
        }
        if arrived.is_none() {
            if room == MAX_HELD_PACKETS && is_closing.load(Ordering::Relaxed) {
                return waited;
            }
            thread::sleep(IDLE_WAIT);
        }
    }
}
