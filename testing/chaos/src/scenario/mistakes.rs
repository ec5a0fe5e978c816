//! What an operator does by mistake, or rightly and too late. Each must be refused or do no harm.

use std::io::Read;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use holdfast_transport::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use super::majorities::hosts;
use super::orders::number;
use super::trial::{A_WHILE, Trial, names};
use crate::lab::status::Status;
use crate::lab::{FIRST_CLUSTER_FILE, Host, Lab, TIMEOUT, disk, network, poll};

/// The exit statuses of a command that refuses, and of a node that a later process has replaced.
const REFUSED: i32 = 1;
const REPLACED: i32 = 3;
/// How long a command runs between two looks at what it has done.
const STEP: Duration = Duration::from_millis(1);

/// Founds the cluster, and empties its nodes again. Their directories are kept for `other-history`.
pub fn live_another_history(lab: &mut Lab) -> Result<()> {
    let nodes = lab.nodes();
    nodes.iter().try_for_each(|&node| lab.start(node))?;
    lab.await_whole(|_| true)?;
    lab.kill(&nodes)?;
    nodes.iter().try_for_each(|&node| lab.delete_marker(id(node)))?;
    nodes.iter().try_for_each(|&node| Ok(fs::rename(lab.disk(node), former_disk(lab, node))?))
}

fn former_disk(lab: &Lab, node: Host) -> PathBuf {
    lab.disk(node).with_extension("former")
}

fn id(node: Host) -> usize {
    node.node().expect("it is a node")
}

/// A command that is meant to fail. If it is still there when the run ends, it ends with the sandbox.
struct Mistake(Child);

impl Mistake {
    fn make(command: &mut Command) -> Result<Mistake> {
        Ok(Mistake(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?))
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Leaves it paused just after `reached` has come true.
    fn step_until(&self, mut reached: impl FnMut() -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.signal(Signal::STOP)?;
            if reached() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the command had no effect in {TIMEOUT:?}");
            self.signal(Signal::CONT)?;
            thread::sleep(STEP);
        }
    }

    /// Lets it run to its end. It must give one of these reasons.
    fn await_refusal(mut self, reasons: &[&str]) -> Result<()> {
        self.signal(Signal::CONT)?;
        let status = poll(TIMEOUT, || Ok(self.0.try_wait()?))?;
        let status = status.with_context(|| format!("a command that should say {reasons:?} still runs"))?;
        let mut said = String::new();
        self.0.stderr.take().expect("it is piped").read_to_string(&mut said)?;
        ensure!(
            status.code() == Some(REFUSED) && reasons.iter().any(|reason| said.contains(reason)),
            "a command that should say {reasons:?} ended ({status}) with: {said}"
        );
        Ok(())
    }
}

impl Trial<'_, '_> {
    /// The second replacement puts the node back on its own machine.
    pub(super) fn twin(&mut self, node: Host) -> Result<()> {
        let shared = self.status.groups().map(|group| hosts(&group.replicas)).filter(|it| it.contains(&node));
        let neighbours: Vec<_> = shared.flatten().filter(|&other| other != node).collect();
        let neighbour = self.pick(&neighbours);
        let twin = self.lab.add_twin(id(node))?;

        self.replace_hung(id(node), node, twin)?;
        self.lab.signal(node, Signal::CONT)?;
        self.await_replaced(node)?;
        disk::wipe(&self.lab.disk(node))?;

        self.replace_hung(id(node), twin, node)?;
        // By their numbers, these two are a majority of some group.
        let side = [twin, neighbour];
        let others = self.all_but(&side);
        self.say(format_args!("{twin} woken beside {neighbour} alone"));
        network::drop_packets(&[(&side, &others), (&others, &side)], 100)?;
        self.hold(A_WHILE / 2)?;
        self.lab.signal(twin, Signal::CONT)?;
        // Not `hold`, since the twin may end at any moment.
        thread::sleep(A_WHILE);
        self.heal_network()?;
        self.await_replaced(twin)?;
        self.lab.remove_twin(twin)
    }

    fn replace_hung(&mut self, id: usize, hung: Host, heir: Host) -> Result<()> {
        self.say(format_args!("{hung} replaced by {heir}"));
        self.lab.signal(hung, Signal::STOP)?;
        self.hold(A_WHILE / 2)?;
        network::give_name(id, heir)?;
        self.lab.start(heir)?;
        self.lab.await_whole(|_| true)?;
        // Long enough for the heir to get some of the leaders back.
        self.hold(A_WHILE)
    }

    fn await_replaced(&mut self, host: Host) -> Result<()> {
        let status = self.lab.await_exit(host)?;
        ensure!(status.code() == Some(REPLACED), "{host} was replaced, and ended otherwise ({status})");
        Ok(())
    }

    /// None of it may disturb the node whose number is taken, or keep this one from starting afterwards.
    pub(super) fn wrong_start(&mut self, node: Host) -> Result<()> {
        let other = self.pick(&self.all_nodes_but(node));
        self.say(format_args!("{node} as {other}"));
        let (own, new, swapped) = (self.lab.disk(node), self.lab.path("new"), self.lab.path("swapped"));
        let (file, edited) = (self.lab.cluster_file().to_owned(), self.lab.path("edited.toml"));
        let mut cluster = ClusterFile::load(&file)?;
        cluster.layout.homes *= 2;
        cluster.save(&edited)?;
        self.lab.kill(&[node])?;

        let lab = &*self.lab;
        let start = |host, as_node, dir: &PathBuf, file: &PathBuf, reason| {
            Mistake::make(&mut lab.node_command(host, id(as_node), dir, file))?.await_refusal(&[reason])
        };
        start(node, other, &new, &file, "is running already")?;
        ensure!(!new.exists(), "a start with a wrong --id has claimed its directory");
        start(node, other, &own, &file, "is running already")?;
        start(node, node, &own, &edited, "was edited")?;
        disk::copy(&own, &swapped)?;
        start(other, other, &swapped, &file, &format!("belongs to node {}", id(node)))?;
        fs::remove_dir_all(swapped)?;
        self.restart(&[node])
    }

    pub(super) fn other_history(&mut self, leader: Host) -> Result<()> {
        // Nodes that were added had no part in it.
        let nodes = [leader].into_iter().chain(self.lab.nodes());
        let mut nodes = nodes.filter(|&node| former_disk(self.lab, node).exists());
        let node = nodes.next().context("none of the first nodes is left")?;
        self.say(node);
        let dir = self.lab.disk(node);
        self.lab.kill(&[node])?;
        disk::unmount(&dir)?;
        disk::copy(&former_disk(self.lab, node), &dir)?;
        let log = self.lab.log(node);
        let refusals = || anyhow::Ok(fs::read_to_string(&log)?.matches("another history").count());
        let before = refusals()?;
        self.restart(&[node])?;
        self.hold(A_WHILE)?;
        poll(TIMEOUT, || Ok((refusals()? > before).then_some(())))?
            .with_context(|| format!("{node} talks to nodes of another history"))?;
        self.lab.await_status(&format!("refusing {node}"), |status| {
            let problem = status.node(id(node)).and_then(|node| node.problem.as_ref());
            problem.is_some_and(|words| words.contains("another history"))
        })?;
        self.lab.kill(&[node])?;
        disk::mount_again(&dir)?;
        self.restart(&[node])
    }

    pub(super) fn removed_node(&mut self, leaver: Host) -> Result<()> {
        let newcomer = self.lab.spare_node()?;
        self.say(format_args!("{leaver}, replaced by {newcomer}"));
        let order = ["replace", "--id", &number(leaver), "--with", &Lab::address(newcomer)];
        self.carry_out(&order, Some(newcomer), None)?;
        let dir = self.lab.disk(leaver);
        let oldest_file = match id(leaver) < self.lab.args.nodes.into() {
            true => self.lab.path(FIRST_CLUSTER_FILE),
            false => self.lab.cluster_file().to_owned(),
        };
        for is_emptied in [false, true] {
            self.lab.kill(&[leaver])?;
            if is_emptied {
                disk::wipe(&dir)?;
                self.lab.delete_marker(id(leaver))?;
            }
            let mut start = self.lab.node_command(leaver, id(leaver), &dir, &oldest_file);
            self.lab.spawn(leaver, &mut start)?;
            self.hold(A_WHILE / 2)?;
            let status = self.lab.await_whole(|_| true)?;
            let is_back = status.groups().any(|group| group.replicas.contains(&id(leaver)));
            ensure!(!is_back && status.node(id(leaver)).is_none(), "{leaver} is back in the cluster");
        }
        self.lab.kill(&[leaver])?;
        self.lab.retire(leaver)
    }

    pub(super) fn unmounted_root(&mut self) -> Result<()> {
        let nodes = hosts(&self.status.root.replicas);
        let homes = self.status.homes_without_majority(&self.status.root.replicas);
        self.say(names(&nodes));
        self.with_outage(None, |trial| {
            trial.lab.kill(&nodes)?;
            nodes.iter().try_for_each(|&node| disk::unmount(&trial.lab.disk(node)))?;
            // So that only the other nodes remember the cluster, if there are any.
            if nodes.len() < trial.lab.nodes().len() {
                nodes.iter().try_for_each(|&node| trial.lab.delete_marker(id(node)))?;
            }
            trial.restart(&nodes)?;
            trial.hold_blocked(homes)?;
            let status = trial.lab.await_status("answering", |_| true)?;
            ensure!(status.root.leader.is_none(), "empty nodes have founded a second cluster");
            trial.lab.kill(&nodes)?;
            nodes.iter().try_for_each(|&node| disk::mount_again(&trial.lab.disk(node)))?;
            trial.restart(&nodes)
        })
    }

    /// The command is paused after its order has taken effect, and most times before it has seen that.
    pub(super) fn late_order(&mut self, node: Host) -> Result<()> {
        self.say(node);
        let mut mover = self.lab.mover()?;
        let removal = Mistake::make(&mut self.lab.command(&["remove", "--id", &number(node)]))?;
        removal.step_until(|| !mover.stays(id(node)))?;
        self.hold(A_WHILE / 2)?;
        let undo = ["add", "--nodes", &Lab::address(node)];
        self.carry_out(&undo, None, None)?;
        removal.await_refusal(&["orders nothing more", "has overruled"])?;
        self.carry_out(&undo, None, None)?;
        let serves = |status: &Status| status.node(id(node)).is_some_and(|node| node.duty.is_none());
        self.lab.await_whole(serves).map(drop)
    }

    /// If either wrote, the record would show lost commits.
    pub(super) fn late_restore(&mut self) -> Result<()> {
        let file = self.lab.path("backup").display().to_string();
        self.lab.operate(&["backup", "--out", &file])?;
        self.say(format_args!("a backup of {} KiB", fs::metadata(&file)?.len() >> 10));
        let restore = |lab: &Lab| Mistake::make(&mut lab.command(&["restore", "--from", &file]));
        let paused = restore(self.lab)?;
        paused.signal(Signal::STOP)?;
        restore(self.lab)?.await_refusal(&["not empty", "may not be empty"])?;
        self.hold(A_WHILE / 2)?;
        paused.await_refusal(&["not empty", "may not be empty"])
    }
}
