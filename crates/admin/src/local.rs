//! A cluster's nodes as children of this process, all in one folder: `cluster.toml`, and for each node
//! `nodeN/`, `nodeN.log` and `nodeN.pid`.
//!
//! No node outlives this process, however it ends: the kernel kills a node when the *thread* that started
//! it goes, so they are all started by one thread that lives as long as the [`LocalNodes`].

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::{io, thread};

use holdfast_transport::ClusterFile;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::{NodeId, Role};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
pub use rustix::process::Signal;
use rustix::process::{Pid, getpid, getppid, kill_process, set_parent_process_death_signal};

use crate::PortBook;

/// A node may use its port and the next three.
pub const PORTS_PER_NODE: u16 = 4;
/// Below the ports that the kernel hands out by itself.
const PORT_RANGE: std::ops::Range<u16> = 10_000..30_000;

/// Loopback addresses for `count` nodes, at ports that are free just now. While this process lives, no other call
/// in any process gets them, so they are still free for a node that starts late or is restarted. Those in the
/// [`PortBook`] come last.
pub fn free_addresses(count: usize) -> io::Result<Vec<NodeInfo>> {
    let blocks = PORT_RANGE.len() / usize::from(PORTS_PER_NODE);
    let ports = rand::seq::index::sample(&mut rand::rng(), blocks, blocks).into_iter();
    let ports = Vec::from_iter(ports.map(|block| PORT_RANGE.start + block as u16 * PORTS_PER_NODE));
    let chosen = PortBook::of_user().choose(ports, count, |first| reserve(first).is_ok());
    let nodes = Vec::from_iter(chosen.into_iter().map(loopback));
    if nodes.len() < count {
        return Err(io::Error::other(format!("there are not enough free ports for {count} nodes")));
    }
    Ok(nodes)
}

/// Takes a node's ports by holding a name in the abstract namespace, which the kernel frees when this process ends.
fn reserve(first: u16) -> io::Result<()> {
    let name = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("holdfast-port-{first}"))?)?;
    for port in first..first + PORTS_PER_NODE {
        // It does not listen: a copy that another thread's child holds until its exec would keep the node out.
        let probe = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        net::sockopt::set_socket_reuseaddr(&probe, true)?;
        net::bind(&probe, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?;
    }
    std::mem::forget(name);
    Ok(())
}

/// A node on this machine that only this machine can reach, with no failure domain.
pub fn loopback(port: u16) -> NodeInfo {
    NodeInfo { address: format!("127.0.0.1:{port}"), domain: String::new() }
}

/// Where a local cluster in `folder` keeps its cluster file.
pub fn cluster_file_in(folder: &Path) -> PathBuf {
    folder.join("cluster.toml")
}

/// The last lines of a log, or nothing if it cannot be read.
pub fn tail(log: &Path, lines: usize) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let all: Vec<&str> = log.lines().collect();
    all[all.len().saturating_sub(lines)..].join("\n")
}

/// Sees to it that the folder has a current file for the cluster's programs, and returns its path.
pub fn grant_program_in(folder: &Path, cluster: &ClusterFile) -> io::Result<PathBuf> {
    let path = folder.join("program.toml");
    let is_current = |file: ClusterFile| file.keys()[0].authority == cluster.keys()[0].authority;
    if !ClusterFile::load(&path).is_ok_and(is_current) {
        let granted = cluster.grant(&[Role::Program]).map_err(io::Error::other)?;
        granted.save(&path).map_err(io::Error::other)?;
    }
    Ok(path)
}

/// Has the kernel kill the command's process when the thread that starts it ends.
pub fn tie_to_starter(command: &mut Command) -> &mut Command {
    // In a group of its own, so that Ctrl-C goes to us alone and does not look like a crash.
    command.stdin(Stdio::null()).process_group(0);
    let parent = getpid();
    // SAFETY: the closure makes two system calls and allocates nothing, so it may run after a fork.
    unsafe {
        command.pre_exec(move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        })
    }
}

/// The same tie, made by util-linux's `setpriv`, so that this process need not fork.
pub fn tied_without_fork(program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", "sh", "-c", r#"[ "$PPID" = "$0" ] && exec "$@""#]);
    command.arg(std::process::id().to_string()).arg(program).stdin(Stdio::null()).process_group(0);
    command
}

/// Starts, signals and kills a local cluster's nodes. None runs until it is started.
pub struct LocalNodes {
    /// What the next node to start runs.
    pub program: PathBuf,
    folder: PathBuf,
    /// Added to each node's command line.
    pub extra_args: Vec<String>,
    /// For a large process: a fork stops its threads while it copies the page tables, and makes each page fault again.
    /// Off by default, since it needs `setpriv`. Turn it on where the process that starts the nodes also works on the space.
    /// In the tests it took a large read from 5.5 to 9.4 s down to about 1 s: journal/bugs/large-read-times-out.md.
    pub avoids_fork: bool,
    /// The nodes name their files through their working directory, so that they outlast a rename of the folder. Off by default, since
    /// their messages then have such paths too. See journal/bugs/up-rename-kills-cluster.md.
    pub outlasts_renames: bool,
    children: BTreeMap<NodeId, Child>,
    starter: Sender<(Command, Sender<io::Result<Child>>)>,
}

impl LocalNodes {
    /// Starts nothing yet. `program` is the `holdfast` command.
    pub fn new(program: &Path, folder: &Path) -> LocalNodes {
        let (starter, requests) = channel::<(Command, Sender<_>)>();
        thread::spawn(move || {
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        });
        let program = program.into();
        let folder = folder.into();
        LocalNodes {
            program,
            folder,
            extra_args: Vec::new(),
            avoids_fork: false,
            outlasts_renames: false,
            children: BTreeMap::new(),
            starter,
        }
    }

    /// The node's data directory, which outlasts its processes.
    pub fn dir(&self, node: NodeId) -> PathBuf {
        self.folder.join(format!("node{node}"))
    }

    /// The file that all the node's processes append their output to.
    pub fn log(&self, node: NodeId) -> PathBuf {
        self.dir(node).with_extension("log")
    }

    /// The last lines that the node printed.
    pub fn log_tail(&self, node: NodeId, lines: usize) -> String {
        tail(&self.log(node), lines)
    }

    /// None if the node has not been started, or has been killed through this.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.children.get(&node).map(Child::id)
    }

    /// Kills the node first, if it is running.
    pub fn start(&mut self, node: NodeId) -> io::Result<()> {
        self.kill(node);
        let log = File::options().create(true).append(true).open(self.log(node))?;
        let mut command = Command::new(&self.program);
        if self.avoids_fork {
            command = tied_without_fork(&self.program);
        } else {
            tie_to_starter(&mut command);
        }
        let mut folder = self.folder.as_path();
        if self.outlasts_renames {
            command.current_dir(folder);
            folder = Path::new("/proc/self/cwd");
        }
        command.arg("node").arg("--cluster").arg(cluster_file_in(folder)).args(["--id", &node.to_string()]);
        command.arg("--dir").arg(folder.join(format!("node{node}"))).args(&self.extra_args);
        // All of this cluster is in its folder, so no marker is to outlast that in the user's home.
        command.env("XDG_STATE_HOME", "/dev/null");
        command.stdout(log.try_clone()?).stderr(log);
        let (reply, started) = channel();
        self.starter.send((command, reply)).expect("the starter lives as long as we do");
        let child = started.recv().expect("the starter always answers")?;
        let pid = child.id();
        self.children.insert(node, child);
        // The node runs, even if its log has filled the disk.
        let _ = fs::write(self.dir(node).with_extension("pid"), format!("{pid}\n"));
        Ok(())
    }

    /// Sends a signal, such as a stop or a continue, and does not wait. Fails if the node has no process.
    pub fn signal(&self, node: NodeId, signal: Signal) -> io::Result<()> {
        let child =
            self.children.get(&node).ok_or(io::Error::other(format!("node {node} is not running")))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Returns when the node is gone, with how it ended. A node has no gentler way to stop, and needs none.
    pub fn kill(&mut self, node: NodeId) -> Option<ExitStatus> {
        let mut child = self.children.remove(&node)?;
        let _ = fs::remove_file(self.dir(node).with_extension("pid"));
        let _ = child.kill();
        child.wait().ok()
    }

    /// Kills them all at once, and then waits for them.
    pub fn kill_all(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill();
        }
        while let Some((&node, _)) = self.children.first_key_value() {
            self.kill(node);
        }
    }

    /// Follows a rename of the folder.
    pub fn move_to(&mut self, folder: &Path) {
        self.folder = folder.into();
    }

    /// The nodes that have ended without our doing since the last call.
    pub fn reap(&mut self) -> Vec<(NodeId, ExitStatus)> {
        let ended =
            self.children.iter_mut().filter_map(|(&node, child)| child.try_wait().ok()?.map(|_| node));
        let ended: Vec<NodeId> = ended.collect();
        ended.into_iter().filter_map(|node| Some((node, self.kill(node)?))).collect()
    }
}

impl Drop for LocalNodes {
    fn drop(&mut self) {
        self.kill_all();
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn ports_are_given_out_once_and_never_while_in_use() {
        let address = free_addresses(1).unwrap().remove(0).address;
        assert!(reserve(address.rsplit_once(':').unwrap().1.parse().unwrap()).is_err());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(reserve(listener.local_addr().unwrap().port()).is_err());
        TcpListener::bind(address).unwrap();
    }
}
