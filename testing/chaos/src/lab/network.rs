//! Each host is a network namespace, wired to a router: the sandbox's own namespace.
//!
//! All traffic between hosts passes the router's forward hook, so one nftables transaction makes or heals any cut at
//! once, and a sender gets no error. The router's own traffic is never cut, so `holdfast status` sees every node.
//!
//! The cluster file knows the nodes by name, so that another machine can take a node's place.

use std::fmt::Write;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Host, run, run_with_input, tool};

/// The sandbox has its own. Its lines are all as long, so that one can be replaced while the others are being read.
const HOSTS_FILE: &str = "/etc/hosts";
const HOSTS_LINE_BYTES: usize = 32;
const MOST_NODES: usize = 256;

/// Packets from any of the first to any of the second.
pub type Direction<'a> = (&'a [Host], &'a [Host]);

fn subnet(host: Host) -> String {
    match host {
        Host::Node(index) => format!("10.1.{index}"),
        Host::Compute(index) => format!("10.2.{index}"),
        Host::Twin(index) => format!("10.3.{index}"),
    }
}

pub fn address(host: Host) -> String {
    format!("{}.2", subnet(host))
}

pub fn create(hosts: &[Host], dir: &Path) -> Result<()> {
    // `ip netns` keeps its names under /run, and these must not be the machine's.
    run(tool("mount").args(["-t", "tmpfs", "tmpfs", "/run"]))?;
    fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    let names: String = (0..MOST_NODES).map(|index| hosts_line(index, Host::Node(index))).collect();
    fs::write(dir.join("hosts"), names)?;
    run(tool("mount").arg("--bind").arg(dir.join("hosts")).arg(HOSTS_FILE))?;
    hosts.iter().try_for_each(|&host| add(host))?;
    heal()
}

fn hosts_line(node: usize, machine: Host) -> String {
    let line = format!("{} {}", address(machine), Host::Node(node));
    format!("{line:<width$}\n", width = HOSTS_LINE_BYTES - 1)
}

/// Has the node's name lead to this machine.
pub fn give_name(node: usize, machine: Host) -> Result<()> {
    let file = File::options().write(true).open(HOSTS_FILE)?;
    Ok(file.write_all_at(hosts_line(node, machine).as_bytes(), (node * HOSTS_LINE_BYTES) as u64)?)
}

pub fn add(host: Host) -> Result<()> {
    let net = subnet(host);
    let outside = format!(
        "netns add {host}\nlink add name {host} type veth peer name eth0 netns {host}\n\
             address add {net}.1/24 dev {host}\nlink set dev {host} up\n"
    );
    run_with_input(tool("ip").args(["-batch", "-"]), &outside)?;
    let inside = format!(
        "link set dev lo up\naddress add {net}.2/24 dev eth0\nlink set dev eth0 up\nroute add default via {net}.1\n"
    );
    run_with_input(command_on(host).args(["ip", "-batch", "-"]), &inside).map(drop)
}

/// Takes the program as its first argument, and becomes it, so that signals reach it.
pub fn command_on(host: Host) -> Command {
    let mut command = tool("nsenter");
    command.arg(format!("--net=/run/netns/{host}"));
    command
}

/// The one among `peers` that `host` sends the most to just now.
pub fn busiest_peer(host: Host, peers: &[Host]) -> Result<Host> {
    let sent = || -> Result<Vec<u64>> {
        let sockets =
            run(command_on(host).args(["ss", "--no-header", "--oneline", "--tcp", "--numeric", "--info"]))?;
        let bytes = |line: &str| line.split_once("bytes_sent:")?.1.split(' ').next()?.parse::<u64>().ok();
        let to = |peer| format!(" {}:", address(peer));
        Ok(peers
            .iter()
            .map(|&peer| sockets.lines().filter(|it| it.contains(&to(peer))).filter_map(bytes).sum())
            .collect())
    };
    let before = sent()?;
    std::thread::sleep(Duration::from_millis(200));
    let gains = sent()?.into_iter().zip(before).map(|(now, before)| now.saturating_sub(before));
    gains.zip(peers).max().map(|(_, &peer)| peer).context("there is no node")
}

/// Replaces the last fault.
pub fn drop_packets(directions: &[Direction], percent: u32) -> Result<()> {
    let chance = if percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
    drop_matching(directions, &chance)
}

/// Likewise, for the `packets` that this expression of nftables matches.
pub fn drop_matching(directions: &[Direction], packets: &str) -> Result<()> {
    let set = |hosts: &[Host]| hosts.iter().map(|&host| address(host)).collect::<Vec<_>>().join(", ");
    let mut rules =
        "flush ruleset\ntable ip chaos {\nchain faults {\ntype filter hook forward priority 0\n".to_owned();
    for (from, to) in directions {
        writeln!(rules, "ip saddr {{ {} }} ip daddr {{ {} }} {packets} counter drop", set(from), set(to))?;
    }
    run_with_input(tool("nft").args(["-f", "-"]), &(rules + "}\n}\n")).map(drop)
}

/// How many packets the present fault has dropped.
pub fn dropped() -> Result<u64> {
    let rules = run(tool("nft").args(["list", "ruleset"]))?;
    Ok(rules.split("packets ").skip(1).filter_map(|rest| rest.split(' ').next()?.parse::<u64>().ok()).sum())
}

pub fn heal() -> Result<()> {
    drop_packets(&[], 0)
}

/// Holds the host's link to so many Mbit/s each way, behind a queue of 50 ms.
pub fn narrow(host: Host, mbit_per_s: u32) -> Result<()> {
    let rule = |device: &str| {
        format!("qdisc add dev {device} root tbf rate {mbit_per_s}mbit burst 64kb latency 50ms\n")
    };
    run_with_input(tool("tc").args(["-batch", "-"]), &rule(&host.to_string()))?;
    run_with_input(command_on(host).args(["tc", "-batch", "-"]), &rule("eth0")).map(drop)
}

/// Undoes that, and returns how often a packet on its way to the host had to wait.
pub fn widen(host: Host) -> Result<u64> {
    let counts = run(tool("tc").args(["-s", "qdisc", "show", "dev", &host.to_string()]))?;
    run(tool("tc").args(["qdisc", "del", "dev", &host.to_string(), "root"]))?;
    run(command_on(host).args(["tc", "qdisc", "del", "dev", "eth0", "root"]))?;
    let waits = counts.split_once("overlimits ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
    waits.context("tc gave no counts")
}

/// The Mbit/s that the host sends and receives just now, whichever is more.
pub fn traffic(host: Host) -> Result<u32> {
    let bytes = || -> Result<[u64; 2]> {
        let devices = fs::read_to_string("/proc/thread-self/net/dev")?;
        let counts = devices.lines().find_map(|line| line.trim().strip_prefix(&format!("{host}:")));
        let counts = Vec::from_iter(counts.context("the host has no link")?.split_whitespace());
        Ok([counts[0].parse()?, counts[8].parse()?])
    };
    let before = bytes()?;
    std::thread::sleep(Duration::from_secs(1));
    let after = bytes()?;
    Ok(((after[0] - before[0]).max(after[1] - before[1]) * 8 / 1_000_000) as u32)
}
