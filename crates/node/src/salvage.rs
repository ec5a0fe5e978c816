//! A salvage runs on a copy of the node's directory, so that `holdfast force` changes nothing of the cluster itself.
//!
//! The copy has a mark, which keeps it out of the real cluster. The mark also says what the original looked like, so a copy is
//! void once the real node has run again, or a volume has mounted after all.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use holdfast_storage::{DirHandle, Identity, RealDisk};
use holdfast_transport::ClusterFile;
use holdfast_wire::NodeId;
use rustix::fs::OFlags;

const MARK: &str = "this-is-a-salvage";
const CHUNK_BYTES: usize = 1 << 20;
/// What a bad sector takes with it.
const BLOCK_BYTES: usize = 4096;
/// Stands for what cannot be read. It fails every checksum, while zeros might pass for room that was never written.
const UNREADABLE: u8 = 0xDB;

/// Why a node has no directory to run in.
#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    /// A salvage's copy was given as a node's own directory.
    #[error(
        "{0} is a salvage's copy, which must never stand for a node's own directory. Give --dir the original"
    )]
    IsCopy(PathBuf),
    /// The file is a salvage's, and there is no place for the copy outside the original.
    #[error(
        "a salvage runs on a copy of --dir. Give --copy-to a folder outside every node's directory, with room for all of it"
    )]
    NoPlace,
    /// A place for a copy was given with the cluster's own file.
    #[error(
        "--copy-to needs a salvage's file, from `holdfast force --out`. This one would run the real node"
    )]
    NoSalvage,
    /// The original is not as it was when the copy was made.
    #[error(
        "{0} has changed since this salvage copied it, so the salvage may lack what it has now. Begin a new one, with \
         `holdfast force --out`"
    )]
    Stale(PathBuf),
    /// The original cannot be listed, or the copy cannot be written.
    #[error("cannot copy {0} to {1}: {2}")]
    Copy(PathBuf, PathBuf, io::Error),
}

/// That is `dir` itself, unless the cluster file is a salvage's. The first start of a salvage makes the copy.
pub fn directory_to_run_in(
    cluster: &ClusterFile,
    id: NodeId,
    dir: PathBuf,
    copy_to: Option<PathBuf>,
) -> Result<PathBuf, SalvageError> {
    if dir.join(MARK).exists() {
        return Err(SalvageError::IsCopy(dir));
    }
    let copy = match (cluster.salvage_name(), copy_to) {
        (None, None) => return Ok(dir),
        (None, Some(_)) => return Err(SalvageError::NoSalvage),
        (Some(name), Some(folder)) if is_apart(&folder, &dir, cluster) => {
            folder.join(format!("{name}-node{id}"))
        }
        (Some(_), _) => return Err(SalvageError::NoPlace),
    };
    match copy_once(&dir, &copy) {
        Ok(true) => Ok(copy),
        Ok(false) => Err(SalvageError::Stale(dir)),
        Err(cause) => Err(SalvageError::Copy(dir, copy, cause)),
    }
}

/// Whether the folder is outside `dir`, and outside the directories of the machine's other nodes.
fn is_apart(folder: &Path, dir: &Path, cluster: &ClusterFile) -> bool {
    let folder = resolve(folder);
    let id = u128::from_be_bytes(cluster.id.0);
    let nodes = 0..cluster.nodes().len() as NodeId;
    let is_a_nodes = |it: &Path| nodes.clone().any(|node| Identity { cluster: id, node }.has_claimed(it));
    !folder.starts_with(resolve(dir)) && !folder.ancestors().any(is_a_nodes)
}

/// Where the path leads once its missing folders have been made: without links, and without `..`.
fn resolve(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for part in std::path::absolute(path).unwrap_or_else(|_| path.into()).components() {
        match part {
            Component::ParentDir => _ = resolved.pop(),
            _ => resolved.push(part),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    resolved
}

/// Returns whether the copy is of the original as that is now. An original that is missing counts as empty.
fn copy_once(original: &Path, copy: &Path) -> io::Result<bool> {
    // Its lock keeps the real node from running meanwhile.
    let disk = original.try_exists()?.then(|| RealDisk::open_read_only(original));
    let disk = disk.transpose().map_err(io::Error::other)?;
    let locked = disk.as_ref().map(RealDisk::handle);
    let files = locked.as_deref().map(files_in).transpose()?.unwrap_or_default();
    let describe = |(name, it): &(PathBuf, Metadata)| {
        format!("{} {} {}.{:09}\n", name.display(), it.len(), it.mtime(), it.mtime_nsec())
    };
    let listing = String::from_iter(files.iter().map(describe));
    if copy.try_exists()? {
        return Ok(fs::read(copy.join(MARK))? == listing.as_bytes());
    }

    tracing::info!(from = %original.display(), to = %copy.display(), files = files.len(), "copying for a salvage");
    let draft = copy.with_extension("unfinished");
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&draft)?;
    let mut mark = File::create_new(draft.join(MARK))?;
    mark.write_all(listing.as_bytes())?;
    mark.sync_all()?;
    for (name, metadata) in &files {
        // No links: a node writes over its files in place.
        let from = locked.as_ref().expect("it has files").open_file(name, OFlags::RDONLY);
        let from = from
            .map_or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) }, |it| Ok(Some(it)))?;
        let read = |bytes: &mut [u8], at| from.as_ref().is_some_and(|it| it.read_exact_at(bytes, at).is_ok());
        let mut to = File::create_new(draft.join(name))?;
        let unreadable_bytes = copy_bytes(metadata.len(), read, &mut to)?;
        if unreadable_bytes > 0 {
            tracing::warn!(file = %name.display(), unreadable_bytes, "cannot be read in full, so its copy is damaged");
        }
        to.sync_all()?;
    }
    File::open(&draft)?.sync_all()?;
    fs::rename(&draft, copy)?;
    File::open(copy.with_file_name("."))?.sync_all()?;
    Ok(true)
}

/// As opposed to something that the operator can put right, such as running as the wrong user.
fn is_damage(error: &io::Error) -> bool {
    use rustix::io::Errno;
    Errno::from_io_error(error).is_some_and(|it| [Errno::IO, Errno::UCLEAN, Errno::BADMSG].contains(&it))
}

/// The plain files, by name.
fn files_in(dir: &DirHandle) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let mut files = Vec::new();
    for name in dir.names()? {
        let metadata = dir.open_file(&name, OFlags::PATH)?.metadata()?;
        if metadata.is_file() {
            files.push((PathBuf::from(name), metadata));
        }
    }
    files.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(files)
}

/// The disk of a salvage may well be failing. So a block that `read` refuses costs only itself. Returns how much that was.
fn copy_bytes(len: u64, read: impl Fn(&mut [u8], u64) -> bool, to: &mut impl Write) -> io::Result<usize> {
    let mut buffer = vec![0; CHUNK_BYTES];
    let mut unreadable_bytes = 0;
    for start in (0..len).step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..(len - start).min(CHUNK_BYTES as u64) as usize];
        if !read(chunk, start) {
            for (at, block) in (start..).step_by(BLOCK_BYTES).zip(chunk.chunks_mut(BLOCK_BYTES)) {
                if !read(block, at) {
                    block.fill(UNREADABLE);
                    unreadable_bytes += block.len();
                }
            }
        }
        to.write_all(chunk)?;
    }
    Ok(unreadable_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unreadable_block_costs_only_itself_and_does_not_read_as_zeros() {
        let original = Vec::from_iter((0..2 * CHUNK_BYTES + 100).map(|at| (at % 199) as u8));
        let bad = CHUNK_BYTES + 3 * BLOCK_BYTES;
        let read = |bytes: &mut [u8], at: u64| {
            let range = at as usize..at as usize + bytes.len();
            bytes.copy_from_slice(&original[range.clone()]);
            !range.contains(&bad)
        };
        let mut copy = Vec::new();
        assert_eq!(copy_bytes(original.len() as u64, read, &mut copy).unwrap(), BLOCK_BYTES);
        let mut expected = original.clone();
        expected[bad..bad + BLOCK_BYTES].fill(UNREADABLE);
        assert!(copy == expected);
    }

    #[test]
    fn a_copy_that_was_cut_short_is_made_again_and_a_whole_one_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| folder.path().join(name));
        for (dir, text) in [(&original, "all of it"), (&copy.with_extension("unfinished"), "all")] {
            fs::create_dir(dir).unwrap();
            fs::write(dir.join("log"), text).unwrap();
        }
        assert!(copy_once(&original, &copy).unwrap());
        assert_eq!(fs::read(copy.join("log")).unwrap(), b"all of it");
        fs::write(copy.join("log"), "forced").unwrap();
        assert!(copy_once(&original, &copy).unwrap());
        assert_eq!(fs::read(copy.join("log")).unwrap(), b"forced");
        assert_eq!(fs::read(original.join("log")).unwrap(), b"all of it");
    }
}
