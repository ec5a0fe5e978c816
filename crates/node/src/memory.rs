//! How much memory a node may use if nobody says: the least of what the machine, its cgroups and its own limits allow.

use std::time::Duration;
use std::{fs, io, thread};

use holdfast_wire::layout::NodeInfo;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

/// What no count sees: stacks, storage's buffers, and the steps in which the allocator grows.
pub(crate) const PROCESS_BYTES: u64 = 128 << 20;
/// The same under full load, while pages are evicted and read in. See journal/bugs/small-node-exceeds-limit.md.
pub(crate) const PAGING_PROCESS_BYTES: u64 = 2 * PROCESS_BYTES;
/// The stacks of the disk's four threads, two helpers and the metrics' server, and a little to start them with.
const THREADS_BYTES: usize = 7 * (2 << 20) + (1 << 20);

/// The memory that a machine needs, so that each of its `nodes` takes so many pages under its default limit.
pub fn machine_bytes_for(nodes: u64, pages: u64, may_be_cold: bool) -> u64 {
    holdfast_transport::machine_bytes_for(
        holdfast_server::node::Config::limit_for(pages, may_be_cold) + PROCESS_BYTES,
        nodes,
    )
}

/// A thread that finds no memory fails as it does for a limit on processes, or aborts once it runs. So this is asked first.
pub(crate) fn has_room_for_threads() -> bool {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the system chooses the place, and nothing but the unmapping uses it.
    unsafe {
        mmap_anonymous(std::ptr::null_mut(), THREADS_BYTES, access, MapFlags::PRIVATE)
            .and_then(|place| munmap(place, THREADS_BYTES))
            .is_ok()
    }
}

/// Calls `spare_memory` once, when the process has less left of its limit than a quarter, or than [`PROCESS_BYTES`]. Until then it
/// calls `return_memory` now and then, since an allocator that nobody uses does no chores.
pub(crate) fn watch(limit_bytes: u64, spare_memory: fn(), return_memory: fn()) -> io::Result<()> {
    /// No process grows faster, so one that is far from its limit seldom looks.
    const MOST_BYTES_PER_MS: u64 = 4 << 20;
    const LEAST_PAUSE_MS: u64 = 20;
    const MOST_PAUSE_MS: u64 = 2000;
    let most_bytes = limit_bytes.saturating_sub(PROCESS_BYTES.max(limit_bytes / 4));
    let wait = move || {
        while let Some(bytes) = resident_bytes() {
            let Some(left_bytes) = most_bytes.checked_sub(bytes) else {
                tracing::info!(bytes, "memory is short, so what is freed goes back to the system at once");
                return spare_memory();
            };
            thread::sleep(Duration::from_millis(
                (left_bytes / MOST_BYTES_PER_MS).clamp(LEAST_PAUSE_MS, MOST_PAUSE_MS),
            ));
            return_memory();
        }
    };
    thread::Builder::new().name("memory".into()).stack_size(128 << 10).spawn(wait).map(drop)
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

/// `None` if nothing tells. The machine is taken to be shared evenly with the other `nodes` on it.
pub(crate) fn default_limit_bytes<'a>(
    me: &NodeInfo,
    nodes: impl Iterator<Item = &'a NodeInfo>,
) -> Option<u64> {
    let is_loopback = |node: &NodeInfo| {
        node.machine().starts_with("127.") || ["localhost", "[::1]"].contains(&node.machine())
    };
    let is_here = |node: &&NodeInfo| node.machine() == me.machine() || (is_loopback(node) && is_loopback(me));
    let sharers = nodes.filter(is_here).count().max(1) as u64;
    holdfast_transport::memory_limit_bytes(sharers)
}
