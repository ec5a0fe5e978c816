//! How many nodes and homes `holdfast init` chooses for some machines and a size, and what those then need. See journal/decisions/large-spaces.md.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use holdfast_wire::Layout;
use holdfast_wire::shelves::{ENTRY_BYTES, GRANULE};
use holdfast_wire::space::PAGE_BYTES;

/// A home is copied in one piece, so a larger one would stay short of a replica for minutes.
const HOME_BYTES: u64 = 5 << 30;
/// A node replays its log on one core, so a larger one would take minutes to restart.
const NODE_BYTES: u64 = 15 << 30;
/// A space is often far larger than its data, and each node and home costs something even when it is empty.
const MOST_NODES_PER_MACHINE: u64 = 8;
const MOST_HOMES_PER_NODE: u64 = 8;
/// So that a failed machine's work goes to more than one other.
const LEAST_HOMES_PER_MACHINE: u64 = 2;
/// Among more, a leader on each is plenty. A further home gets few commits in a period of the timetable, and pays as many packets and
/// flushes for them. See journal/decisions/thousand.md.
const MOST_MACHINES_FOR_SEVERAL_HOMES: u64 = 128;
/// Among so many machines, a second may well fail before the first is mended.
const MACHINES_FOR_FIVE_REPLICAS: usize = 50;

/// The trees, the roots and the outcomes of sections take less than this part of the data.
const REST_ONE_IN: u64 = 64;
/// So many times the data give the logs their usual length. With the lesser, checkpoints are written so often that writers wait.
const DISK_PER_BYTE: [u64; 2] = [6, 2];
/// A node's shortest usual log, and its spare segments.
const LOG_BYTES: u64 = 320 << 20;

/// Enough for a full space. Several get one more, which can be their gateway and then holds no homes.
pub fn nodes_per_machine(machines: usize, replicas: u32, space_bytes: u64) -> u16 {
    let (machines, replicas) = (machines as u64, u64::from(replicas));
    let for_data = space_bytes.saturating_mul(replicas).div_ceil(machines * NODE_BYTES);
    let nodes = (for_data + u64::from(for_data > 1)).max(replicas.div_ceil(machines));
    nodes.clamp(1, MOST_NODES_PER_MACHINE) as u16
}

/// The same number for each node that holds any. Among very many machines, just so many that each of those has a replica.
pub fn homes(layout: &Layout) -> u32 {
    let (nodes, machines) = (layout.nodes.len() as u64, layout.machine_count() as u64);
    let gateways = if layout.cells > 0 && nodes >= 2 * machines { machines } else { 0 };
    let holders = (nodes - gateways).max(1);
    let for_data = layout.space_bytes.div_ceil(HOME_BYTES);
    let homes = if layout.cells > 0 && machines > MOST_MACHINES_FOR_SEVERAL_HOMES {
        for_data.max(holders.div_ceil(layout.replicas.max(1).into())).next_multiple_of(machines)
    } else {
        for_data.max(LEAST_HOMES_PER_MACHINE * machines).next_multiple_of(holders)
    };
    homes.min(MOST_HOMES_PER_NODE * holders) as u32
}

/// What the machine with the most data needs once the space is full of small blocks, which have the most metadata.
pub fn needs(layout: &Layout) -> String {
    let data_bytes = layout.space_bytes.div_ceil(layout.homes.into());
    let home_bytes = data_bytes + data_bytes * ENTRY_BYTES / GRANULE + data_bytes / REST_ONE_IN;
    let mut node_bytes = vec![0; layout.nodes.len()];
    layout.place_homes().into_iter().flatten().for_each(|node| node_bytes[node as usize] += home_bytes);
    let mut machines = BTreeMap::<&str, Vec<u64>>::new();
    for (node, bytes) in layout.nodes.iter().zip(node_bytes) {
        machines.entry(node.machine()).or_default().push(bytes);
    }
    let most = |of: &dyn Fn(&[u64]) -> u64| {
        let bytes = machines.values().map(|nodes| of(nodes)).max().unwrap_or(0);
        // It is shown to a tenth of its unit, which must not round it down.
        let tenth = (1_u64 << (bytes.max(1).ilog2() / 10 * 10)) as f64 / 10.0;
        ByteSize(((bytes as f64 / tenth).ceil() * tenth) as u64)
    };
    let [warm, cold] = [false, true].map(|may_be_cold| {
        most(&|nodes| {
            let pages = nodes.iter().max().unwrap_or(&0).div_ceil(PAGE_BYTES as u64);
            holdfast_node::machine_bytes_for(nodes.len() as u64, pages, may_be_cold)
        })
    });
    // The log leaves room for one and a half checkpoints.
    let [disk, least_disk] = DISK_PER_BYTE.map(|times| {
        most(&|nodes| nodes.iter().map(|bytes| times * bytes + LOG_BYTES).sum::<u64>() + home_bytes * 3 / 2)
    });
    format!(
        "For a full space, each machine needs, beside its programs and its share of any machine that is lost:\n  \
         memory  {warm}, or {cold} with most pages cold, which takes 16,000 disk reads a second and is slower\n  \
         disk    {disk}, or {least_disk} with slower writes\n"
    )
}

pub fn advice(layout: &Layout) -> Option<String> {
    let machines = layout.machine_count();
    (machines >= MACHINES_FOR_FIVE_REPLICAS && layout.replicas < 5).then(|| {
        format!(
            "Among {machines} machines two may well be down at once, which can stop the job. We recommend --replicas 5. \
             It bears that, but keeps five copies in memory and is somewhat slower.\n"
        )
    })
}
