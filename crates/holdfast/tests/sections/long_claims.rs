//! An attachment whose claims last so long that nobody can wait for them unnoticed.

use std::time::Duration;

use super::{Cluster, Options, Space};

pub fn attach(cluster: &Cluster, bound: Duration) -> Space {
    let mut options = Options::default();
    options.claim_bound.first = bound;
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(2 * bound);
    space
}
