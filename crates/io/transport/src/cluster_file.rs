//! The cluster file: the layout that `holdfast init` fixed, and the key that admits a process.

mod keys;

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::net::Ipv6Addr;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fmt, process};

use holdfast_wire::layout::NodeInfo;
use holdfast_wire::space::{MAX_SPACE_BYTES, PAGE_BYTES};
use holdfast_wire::{Layout, NodeId, message};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::keys::KeyError;
use crate::certificates::{Grant, Secret};

/// Raised whenever an older program could misread the file.
const FILE_VERSION: u32 = 4;
/// Of a file with one secret and no grant.
const PLAIN_VERSION: u32 = 3;
const MAX_FILE_BYTES: u64 = 16 << 20;
const MAX_HOMES: u32 = 16_384;
const MAX_REPLICAS: u32 = 9;
/// Shorter than this, the beats and reports that each timeout listens for could not arrive in time.
const MIN_TIMEOUT_MS: u64 = 100;

/// Four bytes that `holdfast init` draws at random, four with its time, and eight that tie those to the layout. Not secret.
///
/// The time is here because release 0.3 refuses a file with a field that it does not know. Up to that release those bytes were random.
/// Disks and connections are checked against the id, so they cannot be used with any other layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl ClusterId {
    /// Covers all but the timings. Directories remember the addresses, so copies of them under a file with others would dial the
    /// real cluster, and take its nodes' places.
    fn seal(unique: [u8; 8], layout: &Layout) -> ClusterId {
        let Layout { nodes, homes, replicas, space_bytes, cells, timing: _ } = layout;
        let shape = (nodes, homes, replicas, space_bytes, cells, layout.place_root(), layout.place_homes());
        let mut bytes = unique.to_vec();
        message::encode(&shape, &mut bytes);
        let seal = xxh3_64(&bytes).to_le_bytes();
        ClusterId(std::array::from_fn(|at| if at < 8 { unique[at] } else { seal[at - 8] }))
    }

    fn fits(self, layout: &Layout) -> bool {
        ClusterId::seal(std::array::from_fn(|at| self.0[at]), layout) == self
    }
}

/// Since 1970, as a number that wraps around.
fn seconds_of(time: SystemTime) -> u32 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() as u32
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// All that a process needs to find a cluster and be let in. It holds a key, so keep it from strangers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    version: u32,
    /// Drawn at `init`. Directories and greetings carry it, so that two clusters never mix.
    pub id: ClusterId,
    /// In the operator's file: the authority's.
    secret: Option<Secret>,
    /// The authority that a rotation is about to retire.
    former_secret: Option<Secret>,
    /// A checksum of `added`, which the id cannot cover. It is made anew whenever the file is written.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    added_seal: String,
    /// A checksum of `moved`, in the file of a copied cluster.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    copy_seal: String,
    /// The file is a salvage's. Its nodes run on copies of their directories, obey `holdfast force`, and serve only a backup.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub salvage: bool,
    /// Set by `holdfast init --trust-disks`. Only a founding reads it, so it is a checksum: adding it later is refused, not ignored.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    disks_trusted_at_founding: String,
    /// The cluster as it was created.
    pub layout: Layout,
    /// The nodes that `holdfast add` has numbered on from the layout's. A copy of the file may lack the latest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<NodeInfo>,
    /// The nodes that `holdfast remove` has seen go. It tells `holdfast node` without `--id` what not to start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<NodeId>,
    /// From level 2, in the operator's file: the last order that `add` or `remove` has seen. It dates the keys that are granted from it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub ordered_at: u64,
    /// Only in a salvage's file, or a copied cluster's: the nodes that are no longer at the addresses which their directories remember.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) moved: Vec<(NodeId, String)>,
    /// In place of the secret, in a file from `holdfast grant`.
    grant: Option<Grant>,
    /// Where it was read, if it can be read there again.
    #[serde(skip)]
    pub(crate) path: Option<PathBuf>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// Why a cluster file cannot be used. Each variant names the file, and each message says what to do.
#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    /// It is missing, or may not be read.
    #[error("cannot read the cluster file {0}: {1}. Check the path, or create one with `holdfast init`")]
    Read(PathBuf, io::Error),
    /// It could not be created or replaced.
    #[error("cannot write the cluster file {0}: {1}. Choose a path in a directory that you may write to")]
    Write(PathBuf, io::Error),
    /// It does not parse, or what it says is impossible.
    #[error(
        "the cluster file {0} is broken: {1}. Copy it again from a machine of the cluster; \
         `holdfast init` would make a different cluster"
    )]
    Broken(PathBuf, String),
    /// A part of the layout that is fixed for good has been changed by hand.
    #[error(
        "the layout in the cluster file {0} was edited. The nodes, their addresses and domains, the numbers of homes, replicas \
         and cells, and the size of the space are fixed. Put the file back; to change those, use \
         `holdfast add` or `replace`, or restore a backup into a new cluster. If machines have new addresses already, see \
         `holdfast force --help`"
    )]
    Edited(PathBuf),
    /// It has this version, which is not this release's.
    #[error(
        "the cluster file {0} has version {1}, and this program reads versions {PLAIN_VERSION} and {FILE_VERSION}. \
         Use the release of Holdfast that the cluster runs. To carry the data over, take a backup with that release, \
         make a new cluster with this one's `holdfast init`, and restore the backup into it"
    )]
    Version(PathBuf, u32),
}

/// What is wrong with a layout, and how to put it right.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidLayout(String);

impl ClusterFile {
    /// In this, `holdfast run` gives a copy a second path to its file, which outlasts a rename. No other file has that one's name.
    pub const LASTING_PATH_VARIABLE: &str = "HOLDFAST_RUN_KEY";

    /// A new cluster, with an id and a secret of its own.
    pub fn create(layout: Layout) -> Result<ClusterFile, InvalidLayout> {
        ClusterFile::create_at(layout, SystemTime::now())
    }

    /// The same, as if the clock showed `time`.
    pub fn create_at(layout: Layout, time: SystemTime) -> Result<ClusterFile, InvalidLayout> {
        check_layout(&layout)?;
        let unique = u64::from(rand::random::<u32>()) << 32 | u64::from(seconds_of(time));
        let id = ClusterId::seal(unique.to_be_bytes(), &layout);
        Ok(ClusterFile {
            version: PLAIN_VERSION,
            id,
            secret: Some(Secret::random()),
            former_secret: None,
            added_seal: String::new(),
            copy_seal: String::new(),
            salvage: false,
            disks_trusted_at_founding: String::new(),
            layout,
            added: Vec::new(),
            removed: Vec::new(),
            ordered_at: 0,
            moved: Vec::new(),
            grant: None,
            path: None,
        })
    }

    /// How far this machine's clock is from the time at which the cluster was created, in either direction. For a cluster that release 0.3 or
    /// an earlier one created, it is a random time of up to 68 years.
    pub fn time_from_creation(&self) -> Duration {
        let created = u32::from_be_bytes(std::array::from_fn(|at| self.id.0[4 + at]));
        let seconds = seconds_of(SystemTime::now()).wrapping_sub(created).cast_signed();
        Duration::from_secs(seconds.unsigned_abs().into())
    }

    /// The name of the file that a node keeps outside its directory, once the cluster has been founded.
    pub fn marker_name(&self, node: NodeId) -> String {
        format!("holdfast-{}-node{node}.founded", self.id)
    }

    /// The same file, for a cluster whose disks are trusted from its founding on.
    pub fn trusting_disks(self) -> ClusterFile {
        ClusterFile { disks_trusted_at_founding: self.seal_of_trust(), ..self }
    }

    /// Whether the cluster begins with its disks trusted. `holdfast trust-disks` may have changed that since.
    pub fn founds_trusting_disks(&self) -> bool {
        !self.disks_trusted_at_founding.is_empty()
    }

    fn seal_of_trust(&self) -> String {
        format!("{:016x}", xxh3_64(&self.id.0))
    }

    fn seal_of_added(&self) -> String {
        self.seal_of(&self.added)
    }

    fn seal_of(&self, list: &[impl Serialize]) -> String {
        if list.is_empty() {
            return String::new();
        }
        let mut bytes = self.id.0.to_vec();
        message::encode(&list, &mut bytes);
        format!("{:016x}", xxh3_64(&bytes))
    }

    /// For the operator's file of a copied cluster, so that no key of the original opens the copy.
    pub fn draw_own_secret(&mut self) {
        self.secret = Some(Secret::random());
        self.former_secret = None;
    }

    /// The same, for a copy whose nodes get these addresses. With its own secret, none of them can take an original's place.
    pub fn set_apart_at(&mut self, nodes: Vec<NodeInfo>) {
        self.draw_own_secret();
        self.moved = (0..).zip(nodes.into_iter().map(|node| node.address)).collect();
        self.copy_seal = self.seal_of(&self.moved);
    }

    /// The file for a new salvage of this cluster. It has a secret of its own, so none of its processes ever meets one of
    /// the cluster, or of another salvage.
    pub fn for_salvage(&self) -> ClusterFile {
        let secret = Some(Secret::random());
        ClusterFile { secret, former_secret: None, grant: None, salvage: true, ..self.clone() }
    }

    /// The same, for a salvage in which these nodes have new addresses. The cluster itself cannot be given any, since moved disks
    /// look just like copies, and the originals could go on beside them.
    pub fn for_salvage_at(&self, moved: Vec<(NodeId, String)>) -> Result<ClusterFile, InvalidLayout> {
        let mut nodes = BTreeSet::from_iter(0..self.nodes().len() as NodeId);
        let mut addresses = BTreeSet::new();
        for (node, address) in &moved {
            if !nodes.remove(node) {
                return Err(InvalidLayout(format!(
                    "node {node} is named twice, or is not in the cluster file"
                )));
            }
            if !addresses.insert(split_address(address)?) {
                return Err(InvalidLayout(format!(
                    "two nodes are moved to {address}: give each its own port"
                )));
            }
        }
        let of_copy = self.moved.iter().filter(|(node, _)| !self.salvage && nodes.contains(node));
        Ok(ClusterFile { moved: of_copy.cloned().chain(moved).collect(), ..self.for_salvage() })
    }

    /// Tells one salvage from another, and gives nothing of its secret away. None if the file is the cluster's own.
    pub fn salvage_name(&self) -> Option<String> {
        let secret = self.secret.as_ref().filter(|_| self.salvage)?;
        Some(format!("salvage-{:08x}", xxh3_64(&secret.0) as u32))
    }

    /// Indexed by node number.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        let mut nodes = [&self.layout.nodes[..], &self.added].concat();
        self.readdress(&mut nodes);
        nodes
    }

    /// Gives the nodes that have moved their present addresses. The list is indexed by node number.
    pub fn readdress(&self, nodes: &mut [NodeInfo]) {
        for (node, address) in &self.moved {
            if let Some(info) = nodes.get_mut(*node as usize) {
                info.address.clone_from(address);
            }
        }
    }

    /// Reads the file, and checks its version and its layout.
    pub fn load(path: impl AsRef<Path>) -> Result<ClusterFile, ClusterFileError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }

        let path = path.as_ref();
        let broken = |why: String| ClusterFileError::Broken(path.into(), why);
        let mut bytes = Vec::new();
        File::open(path)
            .or_else(|error| open_after_rename(path).ok_or(error))
            .and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes))
            .map_err(|error| ClusterFileError::Read(path.into(), error))?;
        let text = str::from_utf8(&bytes)
            .map_err(|_| broken("it is not text in UTF-8, which is the encoding to save it in".into()))?;
        // The parser's own report quotes the line, which may be the secret.
        let unparsed = |error: toml::de::Error| {
            let before = &bytes[..error.span().map_or(0, |span| span.start).min(bytes.len())];
            let line = 1 + before.iter().filter(|&&byte| byte == b'\n').count();
            broken(format!("line {line}: {}", error.message().trim_end()))
        };
        let Versioned { version } = toml::from_str(text).map_err(unparsed)?;
        if !(PLAIN_VERSION..=FILE_VERSION).contains(&version) {
            return Err(ClusterFileError::Version(path.into(), version));
        }
        let file: ClusterFile = toml::from_str(text).map_err(unparsed)?;
        check_layout(&file.layout).map_err(|why| broken(why.0))?;
        let is_readdressed = !file.salvage && file.copy_seal != file.seal_of(&file.moved);
        if !file.id.fits(&file.layout) || file.added_seal != file.seal_of_added() || is_readdressed {
            return Err(ClusterFileError::Edited(path.into()));
        }
        if file.founds_trusting_disks() && file.disks_trusted_at_founding != file.seal_of_trust() {
            return Err(broken("`disks_trusted_at_founding` was edited, and only `holdfast trust-disks` changes that setting".into()));
        }
        for node in &file.added {
            split_address(&node.address).map_err(|why| broken(why.0))?;
        }
        file.check_keys().map_err(broken)?;
        // A pipe cannot be read twice.
        let lasts = path.is_file() || open_after_rename(path).is_some();
        Ok(ClusterFile { path: std::path::absolute(path).ok().filter(|_| lasts), ..file })
    }

    /// Replaces `path` in one step with a file that only its owner can read.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ClusterFileError> {
        self.replace(path.as_ref(), |_| Ok(()))
    }

    /// Replaces the file that this was loaded from. Links to it stay good, and it keeps its owner, group and mode if this
    /// process may give it those.
    pub fn update(&self, path: impl AsRef<Path>) -> Result<(), ClusterFileError> {
        let unread = |error| ClusterFileError::Read(path.as_ref().into(), error);
        let target = fs::canonicalize(&path).map_err(unread)?;
        let old = fs::metadata(&target).map_err(unread)?;
        self.replace(&target, |file| match fchown(file, Some(old.uid()), Some(old.gid())) {
            Ok(()) => file.set_permissions(old.permissions()),
            // With another group, the same mode might give the secret away.
            Err(_) => Ok(()),
        })
    }

    /// What [`ClusterFile::save`] writes, with its secrets.
    pub fn to_text(&self) -> io::Result<String> {
        let version = if self.grant.is_some() || self.is_rotating() { FILE_VERSION } else { PLAIN_VERSION };
        let sealed = ClusterFile { version, added_seal: self.seal_of_added(), ..self.clone() };
        Ok(self.heading() + &toml::to_string(&sealed).map_err(io::Error::other)?)
    }

    fn replace(
        &self,
        path: &Path,
        set_readers: impl FnOnce(&File) -> io::Result<()>,
    ) -> Result<(), ClusterFileError> {
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!(".{}.tmp", process::id()));
        let write = || {
            let text = self.to_text()?;
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
            file.write_all(text.as_bytes())?;
            set_readers(&file)?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
            File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
        };
        write().map_err(|error| {
            let _ = fs::remove_file(&draft);
            ClusterFileError::Write(path.into(), error)
        })
    }
}

/// Opens the file that `holdfast run` has given to this process, if `path` is where that was.
fn open_after_rename(path: &Path) -> Option<File> {
    let lasting = PathBuf::from(std::env::var_os(ClusterFile::LASTING_PATH_VARIABLE)?);
    (lasting.file_name() == path.file_name()).then(|| File::open(lasting).ok())?
}

/// Splits `HOST:PORT`. An IPv6 host is written in brackets, and returned without them.
pub fn split_address(address: &str) -> Result<(&str, u16), InvalidLayout> {
    let invalid = |why: &str| InvalidLayout(format!("the address `{address}` {why}"));
    let (host, port) = address
        .rsplit_once(':')
        .ok_or_else(|| invalid("has no port: write HOST:PORT, as in 10.0.0.1:7000"))?;
    let port = port.parse().ok().filter(|&port| port > 0);
    let port = port.ok_or_else(|| invalid("needs a port from 1 to 65535"))?;
    let in_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(host) if host.parse::<Ipv6Addr>().is_ok() => Ok((host, port)),
        None if !host.is_empty() && host.chars().all(in_name) => Ok((host, port)),
        _ => Err(invalid("needs a host name, an IPv4 address, or an IPv6 address in brackets")),
    }
}

/// Whether a cluster can be made with this layout. The error says what to change.
pub fn check_layout(layout: &Layout) -> Result<(), InvalidLayout> {
    let require = |holds: bool, why: String| if holds { Ok(()) } else { Err(InvalidLayout(why)) };
    let Layout { nodes, homes, replicas, space_bytes, timing, cells: _ } = layout;
    require(!nodes.is_empty(), "a cluster needs at least one node".into())?;
    let mut seen = BTreeSet::new();
    for node in nodes {
        let fresh = seen.insert(split_address(&node.address)?);
        require(fresh, format!("two nodes have the address {}: give each its own port", node.address))?;
    }
    require((1..=MAX_HOMES).contains(homes), format!("homes must be from 1 to {MAX_HOMES}, not {homes}"))?;
    require(
        (1..=MAX_REPLICAS).contains(replicas),
        format!("replicas must be from 1 to {MAX_REPLICAS}, not {replicas}"),
    )?;
    require(
        *replicas as usize <= nodes.len(),
        format!(
            "{replicas} replicas need {replicas} nodes, not {}: add nodes or lower replicas",
            nodes.len()
        ),
    )?;
    require(
        (1..=MAX_SPACE_BYTES).contains(space_bytes) && space_bytes.is_multiple_of(PAGE_BYTES as u64),
        format!(
            "the space must be a whole number of 4 KiB pages and at most 16 TiB, not {space_bytes} bytes"
        ),
    )?;
    let least_fence_ms = holdfast_wire::layout::Timing::default().fence_ms;
    require(
        timing.fence_ms >= least_fence_ms,
        format!(
            "fence_ms must be at least {least_fence_ms}, or a fenced program's write could still be accepted"
        ),
    )?;
    let timeouts = [timing.failover_ms, timing.settle_ms, timing.fence_ms, timing.repair_ms];
    require(
        timeouts.iter().all(|ms| (MIN_TIMEOUT_MS..=u32::MAX.into()).contains(ms)),
        format!("each timing must be from {MIN_TIMEOUT_MS} to {} ms", u32::MAX),
    )
}
