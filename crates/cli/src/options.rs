//! Options that several commands share.

use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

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

/// The path by which this program was started. Unlike `current_exe` it keeps its links, since an upgrade may turn one.
pub fn own_path() -> io::Result<PathBuf> {
    // SAFETY: `getauxval` has no conditions.
    let name = unsafe { libc::getauxval(libc::AT_EXECFN) } as *const libc::c_char;
    // SAFETY: the kernel has put a string there, which lasts as long as the process.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) });
    let path = name.map(|name| Path::new(OsStr::from_bytes(name.to_bytes())));
    // A program that was started by a descriptor has no path that lasts.
    match path.filter(|path| !path.starts_with("/proc") && !path.starts_with("/dev/fd")) {
        Some(path) if path.is_absolute() => Ok(path.into()),
        Some(mut path) => {
            // The working folder may be gone by the restart. Its path has no links, so `..` is its parent.
            let mut folder = std::env::current_dir()?;
            while let Ok(rest) = path.strip_prefix("..").or_else(|_| path.strip_prefix("./..")) {
                folder.pop();
                path = rest;
            }
            Ok(folder.join(path))
        }
        None => std::env::current_exe(),
    }
}

/// Reads a size such as `8GiB`, rounded up to whole pages.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let bytes = text.parse::<ByteSize>().ok().map(|size| size.as_u64());
    bytes
        .and_then(|bytes| bytes.checked_next_multiple_of(PAGE_BYTES as u64))
        .ok_or_else(|| "write a number and a unit, such as 512MiB, 8GiB or 2TiB".into())
}
