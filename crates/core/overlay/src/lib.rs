//! Cells: how a large cluster keeps its packets full and its root quiet.
//!
//! With a thousand peers, each pair has too little to say to fill a packet. So the machines stand in a [`Grid`](holdfast_wire::layout::Grid), whose
//! rows or planes are the **cells**, and one node of each machine is its **gateway**. A gateway is linked only to those in line with
//! it. It sends them message batches, with the envelopes of all its machine's processes and those that are passing through; one such hop
//! for each dimension reaches any machine. Raft's own messages keep their direct links.
//!
//! - [`rounds`]: when entries, flushes and packets leave, with or without cells. That is at once under a light load, and under a heavy one when they have filled
//! - `shortcuts`: whether the load is so light that envelopes had better go straight to their machines
//! - `links`: the message batches' answers, which say within a third of a second that a way in use is blocked
//! - `receipts`: the message batches' echoes, which say within 20 ms that a busy link has stalled, and soon that a quiet one has
//! - `router`: a node's part. It takes the other corner of the grid, a detour, or in the end a direct link
//! - `stragglers`: which corners are so slow that the other is the better way
//! - `uplink`: a compute node's part. It talks to one node only, and takes another when that fails it
//! - `relay`: one gateway of each cell merges the cell's stamps, beats and reports for the root
//! - `briefings`: the root and the relays send a long run of the view's changes only once
//! - `stamps`: when the root's answers add up to a stamp, for a relay and for whoever asks directly
//! - `bypass`: the only use of envelopes in a cluster without cells, by a program that cannot dial some node
//!
//! All of it may lose, delay, repeat and reorder messages, as any network may, and can do nothing worse.

#![deny(missing_docs)]

mod briefings;
mod bypass;
mod links;
mod own_asks;
mod receipts;
mod relay;
pub mod rounds;
mod router;
mod shortcuts;
mod stamps;
mod stragglers;
mod uplink;

pub use self::briefings::{Briefings, FEW_CHANGES};
pub use self::bypass::{Bypasses, Forwarder};
pub use self::relay::Relay;
pub use self::router::Router;
pub use self::stamps::Tally;
pub use self::stragglers::Lag;
pub use self::uplink::Uplink;
