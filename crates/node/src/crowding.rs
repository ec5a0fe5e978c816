//! Sharing each core with many other nodes.
//!
//! A thread that wakes usually takes the core from one that is running. Where nodes far outnumber the cores, that cuts each round into
//! pieces, every one of which starts with cold caches. So there they wait their turn. See `journal/decisions/quiet.md`.

use std::net::IpAddr;

use holdfast_wire::layout::NodeInfo;

const MOST_NODES_PER_CORE: usize = 4;

/// How many of the nodes run on this machine, whatever loopback address they go by.
pub(crate) fn count_here(me: &NodeInfo, nodes: &[NodeInfo]) -> usize {
    let is_loopback = |node: &NodeInfo| node.machine().parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    nodes.iter().filter(|node| node.machine() == me.machine() || is_loopback(node)).count()
}

/// Applies to this thread and to those that it starts.
pub(crate) fn take_turns_if_crowded(me: &NodeInfo, nodes: &[NodeInfo]) {
    if count_here(me, nodes) > crate::cores() * MOST_NODES_PER_CORE {
        holdfast_transport::wake_without_preempting();
    }
}
