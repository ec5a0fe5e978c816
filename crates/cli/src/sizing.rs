//! How many nodes and homes `holdfast init` chooses for some machines and a size. See journal/decisions/large-spaces.md.

use holdfast_wire::Layout;

/// A home is copied in one piece, so a larger one would stay short of a replica for minutes.
const HOME_BYTES: u64 = 5 << 30;
/// A node replays its log on one core, so a larger one would take minutes to restart.
const NODE_BYTES: u64 = 15 << 30;
/// A space is often far larger than its data, and each node and home costs something even when it is empty.
const MOST_NODES_PER_MACHINE: u64 = 8;
const MOST_HOMES_PER_NODE: u64 = 8;
/// So that a failed machine's work goes to more than one other.
const LEAST_HOMES_PER_MACHINE: u64 = 2;
/// Among so many machines, a second may well fail before the first is mended.
const MACHINES_FOR_FIVE_REPLICAS: usize = 50;

/// Enough for a full space. Several get one more, which can be their gateway and then holds no homes.
pub fn nodes_per_machine(machines: usize, replicas: u32, space_bytes: u64) -> u16 {
    let (machines, replicas) = (machines as u64, u64::from(replicas));
    let for_data = space_bytes.saturating_mul(replicas).div_ceil(machines * NODE_BYTES);
    let nodes = (for_data + u64::from(for_data > 1)).max(replicas.div_ceil(machines));
    nodes.clamp(1, MOST_NODES_PER_MACHINE) as u16
}

/// The same number for each node that holds any.
pub fn homes(layout: &Layout) -> u32 {
    let (nodes, machines) = (layout.nodes.len() as u64, layout.machine_count() as u64);
    let gateways = if layout.cells > 0 && nodes >= 2 * machines { machines } else { 0 };
    let holders = (nodes - gateways).max(1);
    let wanted = layout.space_bytes.div_ceil(HOME_BYTES).max(LEAST_HOMES_PER_MACHINE * machines);
    (wanted.div_ceil(holders).min(MOST_HOMES_PER_NODE) * holders) as u32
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
