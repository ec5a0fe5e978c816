//! A [`Status`] for people: the verdict, then what is wrong, worst first. One screen at any size.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use crate::{Digest, GroupState, Holdup, NodeState, Status};

/// Each list is cut to this many rows, unless formatted with `{:#}`.
const MAX_ROWS: usize = 8;
/// Older holdups are left to `holdfast conflicts`, unless formatted with `{:#}`.
const RECENT_MS: u64 = 120_000;
/// The last of a space is left in gaps that few blocks fit.
const FULL_PERCENT: u64 = 99;
const FORMER_DIRECTORIES: &str =
    "  Start each node in the directory that it last served from. That loses nothing.
  If you mean to give up all later commits, see \"Going back to snapshots\" in docs/operations/failures.md.
";

impl Status {
    /// One line: a word in capitals, a colon, and what it means.
    pub fn verdict(&self) -> String {
        let homes_in = |state| self.homes.iter().filter(|home| home.state == state).count();
        let halted = homes_in(GroupState::Halted);
        let lost = homes_in(GroupState::Lost);
        let leaderless = homes_in(GroupState::Leaderless);
        let all = self.homes.len();
        let (count, unit, note) = if self.machines == 1 {
            (self.nodes_may_fail, "node", " All nodes share one machine.")
        } else {
            (self.machines_may_fail, "machine", "")
        };
        let margin = match count {
            0 => format!("no more {unit}s may fail.{note}"),
            _ => format!("{count} more {} may fail.{note}", plural(count, unit)),
        };
        let no_majority = |group: &crate::Group| group.caught_up.len() * 2 <= group.replicas.len();
        if self.nodes.iter().all(|node| node.state == NodeState::Down) {
            "UNAVAILABLE: no node answers.".into()
        } else if self.salvage {
            let next = match (self.root.leader, halted + lost + leaderless) {
                (None, _) => "The root has no leader. Run `holdfast force`.".into(),
                (_, 0) if self.awaiting_homes => {
                    "The homes have yet to tell the root where the data is.".into()
                }
                (_, 0) => "Every group has a leader. Run `holdfast backup`.".into(),
                (_, stuck) => format!("No leader for {stuck} of {all} homes. Run `holdfast force`."),
            };
            format!("SALVAGE: these nodes run on copies, and serve no program. {next}")
        } else if self.root.state == GroupState::Halted {
            "HALTED: the replicas of the root differ, so no section can begin.".into()
        } else if halted > 0 {
            format!("HALTED: the replicas of {halted} of {all} homes differ, so those homes serve nobody.")
        } else if self.emptied {
            let word = if self.root.state == GroupState::Lost { "LOST" } else { "UNAVAILABLE" };
            format!(
                "{word}: no node that answers has any data. Start the nodes with their own directories, whose volumes may not \
                 have mounted. A cluster file founds one cluster, once, so a new cluster takes a new `holdfast init`. If this \
                 is the first start, the nodes may need --first-start: their logs say why."
            )
        } else if self.root.state == GroupState::Lost {
            "LOST: too many copies of the root are gone. See `holdfast force --help`.".into()
        } else if lost > 0 {
            format!("LOST: too many copies of {lost} of {all} homes are gone. See `holdfast force --help`.")
        } else if self.may_miss_leaders() {
            format!(
                "UNKNOWN: this machine cannot look up node {}, so it cannot tell whether every group has a leader.",
                self.unresolved[0]
            )
        } else if self.root.leader.is_none() {
            "UNAVAILABLE: the root has no leader, so no section can begin.".into()
        } else if leaderless > 0 {
            format!("UNAVAILABLE: no leader for {leaderless} of {all} homes. Sections on the others go on.")
        } else if self.restoring {
            "RESTORING: programs cannot attach until it ends. If it was cut short, run `holdfast restore` again.".into()
        } else if let Some(refusal) = self.refusal() {
            format!("FULL: {refusal} Apart from that, {margin}")
        } else if self.healthy {
            format!("HEALTHY: {margin}{}{}", self.out_of_reach(), self.limpers())
        } else if self.groups().any(|(_, group)| no_majority(group)) {
            "DEGRADED: some leaders lack a caught-up majority, so commits there may wait.".into()
        } else {
            format!("DEGRADED: everything is served, and {margin}{}{}", self.out_of_reach(), self.limpers())
        }
    }

    /// What scripts and alerts get as `healthy`.
    pub fn is_healthy_with_room(&self) -> bool {
        self.healthy && !self.restoring && !self.salvage && self.refusal().is_none()
    }

    /// What programs are refused for want of room, if anything, and what to do about it.
    fn refusal(&self) -> Option<String> {
        let full_of_outcomes =
            self.nodes.iter().filter_map(|node| node.fullness).filter(|it| it.is_full_of_outcomes);
        if let Some(percent) = full_of_outcomes.map(|it| it.memory_percent).max() {
            Some(format!(
                "outcomes fill some nodes, so {}. Give the nodes below more memory.",
                crate::status::refused_for_outcomes(percent)
            ))
        } else if !self.full_homes.is_empty() {
            let (full, all) = (self.full_homes.len(), self.homes.len());
            Some(format!(
                "{full} of {all} homes refuse writes. Make room on the nodes, free some data, or add nodes."
            ))
        } else {
            let percent = self.allocated_bytes? * 100 / self.space_bytes;
            let advice = "Free some blocks, or run `holdfast grow`.";
            let effect = match percent >= FULL_PERCENT {
                true => "so allocations may be refused".into(),
                false => format!(
                    "and the rest is in gaps too small for blocks of {} or more",
                    ByteSize(self.refused_block_bytes?)
                ),
            };
            Some(format!("{percent}% of the space is allocated, {effect}. {advice}"))
        }
    }

    /// A sentence, if any node runs and cannot be reached.
    fn out_of_reach(&self) -> String {
        match Vec::from_iter(self.nodes.iter().filter(|node| node.out_of_reach))[..] {
            [] => String::new(),
            [node] => format!(" Node {} is out of reach.", node.id),
            ref nodes => format!(" {} nodes are out of reach.", nodes.len()),
        }
    }

    /// Whether each group that shows no leader, and there is one, has a replica whose name cannot be looked up.
    fn may_miss_leaders(&self) -> bool {
        let mut leaderless = self.groups().filter(|(_, group)| group.leader.is_none()).peekable();
        leaderless.peek().is_some()
            && leaderless.all(|(_, group)| group.replicas.iter().any(|node| self.unresolved.contains(node)))
    }

    /// A sentence, if any node limps.
    fn limpers(&self) -> String {
        match Vec::from_iter(self.nodes.iter().filter(|node| node.limps))[..] {
            [] => String::new(),
            [node] => format!(" Node {} limps.", node.id),
            ref nodes => format!(" {} nodes limp.", nodes.len()),
        }
    }

    fn write_halts(&self, f: &mut Formatter<'_>, most_rows: usize) -> fmt::Result {
        if self.groups().all(|(_, group)| group.state != GroupState::Halted) {
            return Ok(());
        }
        let digests = self.groups().flat_map(|(id, group)| group.digests.iter().map(move |it| (id, it)));
        for (id, Digest { entry, digest, nodes }) in digests.take(most_rows) {
            let ids = Vec::from_iter(nodes.iter().map(u32::to_string)).join(",");
            writeln!(f, "  {id} at entry {entry}: digest {digest} on {} {ids}", plural(nodes.len(), "node"))?;
        }
        writeln!(
            f,
            "  Bad memory or a bug has made replicas differ. Any may be the right one, so delete no directory."
        )?;
        writeln!(
            f,
            "  Restore a backup, or salvage the cluster without the nodes that you take to be wrong:"
        )?;
        writeln!(f, "      holdfast force --cluster {} --out salvage.toml\n", self.file_name)
    }

    fn write_advice(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let file = &self.file_name;
        let most = if f.alternate() { usize::MAX } else { MAX_ROWS };
        let ids = |nodes: &[u32]| {
            let named = Vec::from_iter(nodes.iter().take(most).map(u32::to_string)).join(",");
            if nodes.len() > most { named + ",..." } else { named }
        };
        let start = |nodes: &[u32]| {
            let id = if nodes.len() == 1 { ids(nodes) } else { "N".into() };
            format!("holdfast node --cluster {file} --id {id} --dir DIR")
        };
        self.write_halts(f, most)?;
        if self.has_former_directory && self.groups().any(|(_, group)| group.state == GroupState::Lost) {
            writeln!(f, "{FORMER_DIRECTORIES}")?;
        }
        if !self.unresolved.is_empty() {
            let (nodes, ids) = (plural(self.unresolved.len(), "node"), ids(&self.unresolved));
            writeln!(f, "  This machine cannot look up {nodes} {ids}, which may well be running.")?;
            writeln!(
                f,
                "  Check its name servers and /etc/hosts, or run this on one of the cluster's machines."
            )?;
            writeln!(f, "  If a machine is gone with its name, see docs/operations/failures.md.\n")?;
        }
        if !self.may_give_up.is_empty() {
            let (nodes, ids) = (plural(self.may_give_up.len(), "node"), ids(&self.may_give_up));
            writeln!(f, "  If this lasts, the groups without a leader are waiting for {nodes} {ids}.")?;
            let is_up = |id: &u32| self.nodes.iter().any(|it| it.id == *id && it.state == NodeState::Up);
            let (up, down): (Vec<u32>, Vec<u32>) = self.may_give_up.iter().copied().partition(is_up);
            for node in up.iter().take(most) {
                writeln!(
                    f,
                    "  Node {node} runs, but its directory may have lost entries that no other has."
                )?;
            }
            if !up.is_empty() {
                writeln!(
                    f,
                    "  If a volume is not mounted there, or `--dir` is wrong, mend that first. That loses nothing."
                )?;
            }
            if !down.is_empty() {
                writeln!(
                    f,
                    "  Bring the machine back first, with its own disk, if you can. That loses nothing:"
                )?;
                writeln!(f, "      {}", start(&down))?;
            }
            writeln!(
                f,
                "  If that disk is gone for good, this goes on without it, and trusts the remaining disks:"
            )?;
            writeln!(f, "      holdfast give-up --cluster {file} --id {ids} --accept-loss")?;
            let setting = match self.trusts_disks {
                true => {
                    "`trust-disks` is on, but too few of their members are back with their own, whole disks."
                }
                false => {
                    "If no disk here is ever put back or cloned, `holdfast trust-disks on` lets a majority go on by itself next time."
                }
            };
            writeln!(f, "  {setting}\n")?;
        }
        if !self.stuck.is_empty() {
            let (nodes, ids) = (plural(self.stuck.len(), "node"), ids(&self.stuck));
            writeln!(
                f,
                "  If this lasts, the groups without a leader are held up by the full or hung disk of {nodes} {ids}."
            )?;
            writeln!(
                f,
                "  Make room there, or mend it. If that disk is gone for good, stop the node and look again.\n"
            )?;
        }
        if !self.delaying.is_empty() {
            let (nodes, ids) = (plural(self.delaying.len(), "node"), ids(&self.delaying));
            writeln!(
                f,
                "  The root takes no new voter without word from {nodes} {ids}. Start each, or if it is gone for good:"
            )?;
            writeln!(f, "      holdfast give-up --cluster {file} --id {ids} --accept-loss\n")?;
        }
        if !self.unreplaced.is_empty() && self.groups().all(|(_, group)| group.leader.is_some()) {
            let (nodes, ids) = (plural(self.unreplaced.len(), "node"), ids(&self.unreplaced));
            writeln!(
                f,
                "  The replicas on {nodes} {ids} have long been unable to work, and are due to be rebuilt."
            )?;
            writeln!(
                f,
                "  If this lasts, no other machine has room for them. Mend the machine, or add one:"
            )?;
            writeln!(f, "      holdfast add --cluster {file} --nodes HOST:PORT\n")?;
        }
        if !self.missing.is_empty() {
            let (nodes, ids) = (plural(self.missing.len(), "node"), ids(&self.missing));
            writeln!(
                f,
                "  needed   {nodes} {ids}, with its own disk if at all possible: {}",
                start(&self.missing)
            )?;
        }
        Ok(())
    }

    fn write_summary(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let up = self.nodes.iter().filter(|node| node.state == NodeState::Up).count();
        let nodes = self.nodes.len();
        let machines = self.machines;
        writeln!(f, "  nodes    {up} of {nodes} up, on {machines} {}", plural(machines, "machine"))?;
        let healthy = self.homes.iter().filter(|home| home.state == GroupState::Healthy).count();
        writeln!(f, "  homes    {healthy} of {} healthy", self.homes.len())?;
        let caught_up = self.root.caught_up.len();
        let replicas = self.root.replicas.len();
        match self.root.leader {
            Some(node) => {
                writeln!(f, "  root     led by node {node}, {caught_up} of {replicas} replicas caught up")?
            }
            None => {
                writeln!(f, "  root     no leader; the map and the compute nodes below may be out of date")?
            }
        }
        let percent = self.used_bytes as f64 * 100.0 / self.space_bytes as f64;
        let used = ByteSize(self.used_bytes);
        let space = ByteSize(self.space_bytes);
        let allocated =
            self.allocated_bytes.map_or(String::new(), |it| format!(", {} allocated", ByteSize(it)));
        writeln!(f, "  space    {used} of {space} used ({percent:.0}%){allocated}")?;
        let in_space = self.unallocated_bytes.map(|it| format!("{} to allocate", ByteSize(it)));
        let in_nodes = self.room_bytes.map(|it| format!("room in the nodes for {}", ByteSize(it)));
        let left = in_space.into_iter().chain(in_nodes).reduce(|all, part| format!("{all}, and {part}"));
        // Without the root nothing can be allocated, and the screen is needed for the trouble.
        if let Some(left) = left.filter(|_| self.root.leader.is_some()) {
            writeln!(f, "  left     {left}")?;
        }
        let cold = Vec::from_iter(self.nodes.iter().map(|node| node.cold_bytes).filter(|&bytes| bytes > 0));
        if !cold.is_empty() {
            let (bytes, nodes) = (ByteSize(self.cold_bytes), plural(cold.len(), "node"));
            writeln!(
                f,
                "  cold     {bytes} of the replicas' data is on disk alone, on {} {nodes}",
                cold.len()
            )?;
        }
        self.write_checks(f)
    }

    /// What they find is in the lists below.
    fn write_checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let scrubbed = self.nodes.iter().filter(|node| node.scrub.is_some_and(|it| it.passes > 0)).count();
        let replicated = || self.groups().filter(|(_, group)| group.replicas.len() > 1);
        let compared = replicated().filter(|(_, group)| group.comparisons > 0).count();
        if scrubbed + compared == 0 {
            return Ok(());
        }
        let nodes = self.nodes.len();
        let groups = replicated().count();
        writeln!(
            f,
            "  checks   {scrubbed} of {nodes} disks scrubbed, replicas compared in {compared} of {groups} groups"
        )
    }

    fn node_rows(&self) -> Vec<String> {
        let rows = self.nodes.iter().filter_map(|node| {
            let notes: Vec<&str> = [node.duty, node.problem.as_deref()].into_iter().flatten().collect();
            let name = format!("node {}", node.id);
            (!notes.is_empty()).then(|| format!("{name:<10} {:<22} {}", node.address, notes.join("; ")))
        });
        rows.collect()
    }

    fn group_rows(&self, all: bool) -> Vec<String> {
        let mut groups: Vec<_> =
            self.groups().filter(|(_, it)| all || it.state != GroupState::Healthy).collect();
        groups.sort_by_key(|&(id, group)| (group.state, group.nodes_may_fail, id));
        let rows = groups.into_iter().map(|(id, group)| {
            let lead = match (group.state, group.leader) {
                (GroupState::Lost, _) => "LOST".into(),
                (GroupState::Halted, _) => "HALTED".into(),
                (_, None) => "no leader".into(),
                (_, Some(node)) => format!("led by {node}"),
            };
            let counts = format!("{} of {} caught up", group.caught_up.len(), group.replicas.len());
            let behind = group.behind.iter().map(|it| format!("; node {} {}", it.node, it.progress));
            format!("{:<10} {lead:<11} {counts}{}", id.to_string(), behind.collect::<String>())
        });
        rows.collect()
    }

    fn compute_rows(&self) -> Vec<String> {
        let mut computes: Vec<_> = self.computes.iter().collect();
        computes.sort_by_key(|compute| std::cmp::Reverse((compute.limps, compute.open_sections)));
        let width = computes.iter().map(|compute| compute.name.len()).max().unwrap_or(0);
        let rows = computes.into_iter().map(|compute| {
            let epochs: Vec<String> = compute.epochs.iter().map(u64::to_string).collect();
            let open = compute.open_sections.map_or("?".into(), |open| open.to_string());
            let label = plural(epochs.len(), "epoch");
            let note = if compute.limps { "  limps" } else { "" };
            format!("{:<width$}  {open:>5} open sections  {label} {}{note}", compute.name, epochs.join(", "))
        });
        rows.collect()
    }
}

impl Display for Holdup {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Holdup { process, seen } = self;
        let seconds = |ms: u64| ms as f64 / 1000.0;
        let when = if seen.ago_ms < 1000 { "now".into() } else { format!("{} s ago", seen.ago_ms / 1000) };
        write!(
            f,
            "thread {} of {process}: {} waiting after {:.1} s of at most {:.1} s, {when}",
            seen.thread,
            seen.waiting,
            seconds(seen.held_ms),
            seconds(seen.bound_ms.into())
        )
    }
}

impl Display for Status {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.verdict())?;
        // A salvage's verdict has said what to do, and none of these lines would be right for it.
        if !self.salvage {
            self.write_advice(f)?;
        }
        self.write_summary(f)?;
        write_list(f, "Nodes in trouble", &self.node_rows())?;
        write_list(f, "Homes, worst first", &self.group_rows(f.alternate()))?;
        let holdups = self.holdups.iter().filter(|it| f.alternate() || it.seen.ago_ms < RECENT_MS);
        let holdups = Vec::from_iter(holdups.map(Holdup::to_string));
        write_list(f, "Threads that others wait for, latest first", &holdups)?;
        write_list(f, "Compute nodes, busiest first", &self.compute_rows())
    }
}

fn write_list(f: &mut Formatter<'_>, title: &str, rows: &[String]) -> fmt::Result {
    let shown = if f.alternate() { rows.len() } else { rows.len().min(MAX_ROWS) };
    if shown > 0 {
        writeln!(f, "\n{title}")?;
    }
    rows[..shown].iter().try_for_each(|row| writeln!(f, "  {row}"))?;
    if shown < rows.len() {
        writeln!(f, "  ... and {} more (--all lists them)", rows.len() - shown)?;
    }
    Ok(())
}

fn plural(count: usize, noun: &str) -> String {
    if count == 1 { noun.into() } else { format!("{noun}s") }
}
