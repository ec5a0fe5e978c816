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
        .map(|(it, domain)| NodeInfo { address: it.trim().into(), domain: domain.trim().into() })
        .collect())
}

/// The path by which this program was started. Unlike `current_exe` it keeps its links, since an upgrade may turn one.
pub fn own_path() -> io::Result<PathBuf> {
    let path = path_of_start()?;
    // A folder above it may have been renamed.
    Ok(std::env::current_exe().ok().filter(|now| !path.exists() && now.exists()).unwrap_or(path))
}

fn path_of_start() -> io::Result<PathBuf> {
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

/// A smaller number without a unit is likelier to mean mebibytes or gibibytes than bytes.
const MIN_BARE_BYTES: u64 = 1 << 20;

/// Reads a size such as `8GiB`, rounded up to whole pages.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let has_unit = text.ends_with(char::is_alphabetic);
    let bytes = text.parse::<ByteSize>().ok().map(|size| size.as_u64());
    bytes
        .filter(|bytes| has_unit || !(1..MIN_BARE_BYTES).contains(bytes))
        .and_then(|bytes| bytes.checked_next_multiple_of(PAGE_BYTES as u64))
        .ok_or_else(|| "write a number and a unit, such as 512MiB, 8GiB or 2TiB".into())
}

#[cfg(test)]
mod tests {
    use super::parse_size;

    #[test]
    fn a_size_is_understood_in_full_or_refused() {
        for text in ["1536MiB", "1536 mib", "1.5GiB", "1536Mi", " 1536MiB\r", "1610612736", "1610612736B"] {
            assert_eq!(parse_size(text), Ok(1536 << 20), "{text}");
        }
        for text in [
            "4096", "8", "1.5", "1,5GiB", "1,536MiB", "1 536MiB", "1.5.3GiB", "1e3MB", "-1GiB", "1G512M",
            "80%", "",
        ] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
