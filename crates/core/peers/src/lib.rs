//! What a process has measured of its peers, and what follows from that.
//!
//! A machine can work, and still be so late, narrow, lossy or busy that it slows everybody who depends on it. It *limps*. A fixed
//! threshold cannot tell that from a cluster that is slow all over, where moving work would only add to the trouble. So each node
//! compares a peer with its other peers, and the blame goes to the machine that most of its own find wanting.
//!
//! - `delay`: a link's last round trips
//! - `estimate`: all that a node knows of one other
//! - `estimates`: the probes that feed those, how long a silence must last to count, and the verdict on each peer and on this node
//! - `verdict`: the one rule by which samples become a verdict
//! - `load`: when a late node is only busy, like its peers
//! - `record`: how long it is distrusted afterwards
//! - `tester`: the test dials, which show whether a node that runs can be reached

#![deny(missing_docs)]

mod delay;
mod estimate;
mod estimates;
mod load;
mod record;
mod tester;
mod verdict;

pub use self::delay::{Delay, lower_median};
pub use self::estimates::Estimates;
pub use self::record::Record;
pub use self::tester::Tester;
pub use self::verdict::{Evidence, Standard, Verdict};
