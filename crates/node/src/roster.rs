//! The file `roster` in a node's directory: one line for each node that was added after `init`.
//!
//! With it a node whose cluster file is out of date finds its peers, even after all have lost power. It exists from
//! the operator's first order on, and so also says that the root must never be started afresh.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use holdfast_protocol::layout::NodeInfo;
use holdfast_protocol::{Now, View};
use holdfast_transport::{ClusterFile, split_address};

use crate::retry::{Retry, flush_name};

pub struct Roster {
    path: PathBuf,
    first_nodes: usize,
    was_founded: bool,
    /// How many added nodes the file lists, if it exists.
    listed: Option<usize>,
    pub retry: Retry,
}

impl Roster {
    /// Adds to `cluster` the nodes that it lacks. They are only where to look: the view has the last word.
    pub fn recall(dir: &Path, cluster: &mut ClusterFile) -> Roster {
        let path = dir.join("roster");
        let listed = fs::read(&path).ok().map(|bytes| {
            let text = String::from_utf8_lossy(&bytes);
            let addresses = text.lines().take_while(|line| split_address(line).is_ok());
            let node = |address: &str| NodeInfo { address: address.into(), domain: String::new() };
            cluster.added.extend(addresses.clone().skip(cluster.added.len()).map(node));
            addresses.count()
        });
        let was_founded = listed.is_some() || !cluster.added.is_empty();
        Roster { path, first_nodes: cluster.layout.nodes.len(), was_founded, listed, retry: Retry::default() }
    }

    pub fn is_founded(&self) -> bool {
        self.was_founded
    }

    /// Waits for the disk, but only at the first order and when nodes are added.
    pub fn follow(&mut self, view: &View, now: Now) {
        let added = &view.nodes[self.first_nodes..];
        if view.ordered_at > 0
            && self.listed.is_none_or(|listed| listed < added.len())
            && self.retry.attempt(&self.path, now, || write(&self.path, added))
        {
            self.listed = Some(added.len());
        }
    }
}

/// In place, since the old lines stay as they are.
fn write(path: &Path, added: &[NodeInfo]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    flush_name(path)?;
    file.write_all(added.iter().map(|node| format!("{}\n", node.address)).collect::<String>().as_bytes())?;
    file.sync_all()
}
