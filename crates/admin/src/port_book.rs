//! Which ports this user's local clusters have, so that none is given away while its cluster is down.
//!
//! It is only a preference, and the ports that were used longest ago are given away first. So nothing need ever be struck out.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use holdfast_transport::split_address;
use holdfast_wire::layout::NodeInfo;

const PREFIX: &str = "holdfast-port-";

/// A folder with a link for each port, whose time says when a cluster last started there.
pub struct PortBook(PathBuf);

impl PortBook {
    /// The one in the system's temporary folder.
    pub fn of_user() -> PortBook {
        PortBook(std::env::temp_dir().join(format!("holdfast-ports-{}", rustix::process::getuid().as_raw())))
    }

    /// Call at each start of a cluster that may be started again.
    pub fn note(&self, nodes: &[NodeInfo]) {
        let _ = fs::create_dir(&self.0);
        for (_, port) in nodes.iter().filter_map(|node| split_address(&node.address).ok()) {
            // Unlike a file, a link is never written through one that a stranger has put there.
            let path = self.entry(port);
            let _ = fs::remove_file(&path);
            let _ = std::os::unix::fs::symlink("taken", path);
        }
    }

    /// Up to `count` of the `ports`, unused ones first, for which `reserve` has succeeded.
    pub(crate) fn choose(
        &self,
        mut ports: Vec<u16>,
        count: usize,
        reserve: impl Fn(u16) -> bool,
    ) -> Vec<u16> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let used_at = BTreeMap::from_iter(entries.filter_map(|entry| {
            let port: u16 = entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok()?;
            Some((port, entry.metadata().ok()?.modified().ok()?))
        }));
        ports.sort_by_key(|port| used_at.get(port));
        // Whoever chooses at the same time has the same order, and that cluster may have come and gone since the reading.
        let is_as_read = |port: u16| {
            self.entry(port).symlink_metadata().and_then(|it| it.modified()).ok().as_ref()
                == used_at.get(&port)
        };
        ports.into_iter().filter(|&port| reserve(port) && is_as_read(port)).take(count).collect()
    }

    fn entry(&self, port: u16) -> PathBuf {
        self.0.join(format!("{PREFIX}{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::loopback;

    #[test]
    fn the_ports_of_a_cluster_that_is_down_come_last() {
        let book = PortBook(std::env::temp_dir().join(format!("holdfast-book-{}", rand::random::<u64>())));
        book.note(&[loopback(10_000), loopback(10_008)]);
        let ports = book.choose(vec![10_000, 10_012, 10_008, 10_004], 2, |_| true);
        let after_a_rival = book.choose(ports.clone(), 1, |_| {
            book.note(&[loopback(10_012)]);
            true
        });
        fs::remove_dir_all(book.0).unwrap();
        assert_eq!(ports, [10_012, 10_004]);
        assert_eq!(after_a_rival, [10_004]);
    }
}
