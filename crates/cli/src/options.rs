//! Options that several commands share.

use std::path::PathBuf;

use bytesize::ByteSize;
use holdfast_transport::ClusterFile;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::space::PAGE_BYTES;

/// Where `holdfast up` keeps its cluster unless told otherwise.
pub const LOCAL_FOLDER: &str = "holdfast-local";

#[derive(clap::Args)]
pub struct ClusterOption {
    /// The cluster file, from `holdfast init` or `holdfast up`
    #[arg(long = "cluster", env = "HOLDFAST_CLUSTER", value_name = "FILE")]
    #[arg(default_value = "holdfast-local/cluster.toml")]
    pub path: PathBuf,
}

impl ClusterOption {
    pub fn load(&self) -> anyhow::Result<ClusterFile> {
        Ok(ClusterFile::load(&self.path)?)
    }
}

/// Pairs addresses with what `--domains` said.
pub fn describe_nodes(addresses: &[String], domains: Vec<String>) -> anyhow::Result<Vec<NodeInfo>> {
    anyhow::ensure!(
        domains.is_empty() || domains.len() == addresses.len(),
        "--domains names {} domains for {} nodes: give one for each node, in the same order",
        domains.len(),
        addresses.len()
    );
    let domains = domains.into_iter().chain(std::iter::repeat(String::new()));
    Ok(addresses
        .iter()
        .zip(domains)
        .map(|(it, domain)| NodeInfo { address: it.trim().into(), domain })
        .collect())
}

/// Reads a size such as `8GiB`, rounded up to whole pages.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let bytes = text.parse::<ByteSize>().ok().map(|size| size.as_u64());
    bytes
        .and_then(|bytes| bytes.checked_next_multiple_of(PAGE_BYTES as u64))
        .ok_or_else(|| "write a number and a unit, such as 512MiB, 8GiB or 2TiB".into())
}
