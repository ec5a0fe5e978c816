//! The faults. Each finds the cluster whole, hurts it, undoes the harm, and waits until it is whole again.

mod calls;
mod cells;
mod disks;
mod limps;
mod majorities;
mod mayhem;
mod mistakes;
mod moves;
mod networks;
mod orders;
mod processes;
mod programs;
mod repairs;
mod room;
mod trial;
mod walls;

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::lab::{Args, Host, tunnel};
pub use mistakes::live_another_history;
pub use trial::Trial;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// No fault: nobody may be replaced or fenced
    Calm,
    /// kill -9 a home's leader
    KillLeader,
    /// kill -9 the root's leader
    KillRoot,
    /// kill -9 a compute node in mid-commit
    KillCompute,
    /// kill -9 every process at once
    KillAll,
    /// kill -9 every node at once, under running compute nodes
    KillAllNodes,
    /// Stop a home's leader for 10 s
    PauseLeader,
    /// Stop the root's leader for 10 s
    PauseRoot,
    /// Stop a compute node for 10 s
    PauseCompute,
    /// Cut a leader off from everybody
    CutNode,
    /// A leader can send but not receive
    DeafNode,
    /// A leader can receive but not send
    MuteNode,
    /// Cut a leader from one follower, one way or both
    CutLink,
    /// Cut a compute node off, one way or both
    CutCompute,
    /// Cut a compute node from one leader only, one way or both
    CutComputeLink,
    /// Cut a leader off together with some of its clients
    CutWithClients,
    /// Lose 1% to 20% of a leader's packets
    PacketLoss,
    /// Each of a leader's flushes takes 0.3 s to 10 s
    SlowDisk,
    /// Every disk stands still for 0.8 s, as when they share a device
    DiskHiccup,
    /// A leader's flushes fail
    FailedFlush,
    /// A leader's disk is full for 10 s
    FullDisk,
    /// Every process's time of day jumps by hours, each its own way
    ClockJump,
    /// One process's monotonic clock jumps ahead by an hour
    TimerJump,
    /// A leader restarts with nothing
    EmptyDisk,
    /// A leader restarts with a copy from earlier in its incarnation
    OldDisk,
    /// A leader restarts with damaged blocks
    DamagedDisk,
    /// Two of a home's three replicas go: it must block, and other homes go on
    LoseMajority,
    /// Only an old and an old or empty replica of a home are up: it must block
    NewestAway,
    /// A node stays away until its replicas are rebuilt, and then another is killed
    MachineAway,
    /// The slots in use keep moving, and a leader is killed or paused in mid-move
    MoveSlots,
    /// Kills, pauses, cuts, moves and one bad disk, several a second and overlapping: no time bound, but nothing wrong
    Mayhem,
    /// Lose 10% or 20% of the packets to a leader, and none from it
    IncomingLoss,
    /// Lose 10% or 20% of the packets from a leader, and none to it
    OutgoingLoss,
    /// Every host's packets are held up for 100 to 240 ms, most of the time: nobody may be replaced
    LatePackets,
    /// Every disk stalls for 0.6 s every few seconds, each at its own moments: nobody may be replaced
    ErraticDisks,
    /// Add a node, then drain and remove a leader; sometimes a node is paused meanwhile
    AddRemove,
    /// A leader dies, and the operator replaces it
    ReplaceNode,
    /// Restart every node in turn
    RollingRestart,
    /// kill -9 a compute node's gateway
    KillGateway,
    /// Stop a compute node's gateway for 10 s
    PauseGateway,
    /// Cut a compute node's gateway off, one way or both
    CutGateway,
    /// kill -9 a cell's relay
    KillRelay,
    /// Stop a cell's relay for 10 s
    PauseRelay,
    /// Cut a cell's relay off, one way or both
    CutRelay,
    /// Cut a gateway from one neighbour in the grid, one way or both
    CutGridLink,
    /// Stop all of a cell's nodes for 10 s
    PauseCell,
    /// Lose 10% or 20% of a compute node's packets. Its own sections must keep the bound too
    LossyCompute,
    /// Lose 5% or 10% of all packets, so that no other leader would do better
    LossEverywhere,
    /// Bits flip on every node's disk, in different places, and later all restart
    LatentDamage,
    /// All nodes restart while their disks refuse reads, and must come back by themselves when that passes
    ReadErrors,
    /// A leader hangs, another machine takes its name, and it wakes up. Then the other way round, during a partition
    Twin,
    /// A node is started with a wrong --id, another node's directory or an edited cluster file: it must refuse
    WrongStart,
    /// A leader restarts with its directory from before all nodes were emptied: it must stay out
    OtherHistory,
    /// A removed node is started again, with its directory and without, and with the first cluster file
    RemovedNode,
    /// The root's nodes restart with empty directories, and must found nothing. Later they get the real ones
    UnmountedRoot,
    /// A `remove` is paused, undone by an `add`, and woken: the node must stay
    LateOrder,
    /// A backup is taken, and restored into the same cluster, at once and after a pause: it must be refused
    LateRestore,
    /// kill -9 the process that executes the calls
    KillExecutor,
    /// Stop that process for 10 s
    PauseExecutor,
    /// Cut that process off, one way or both
    CutExecutor,
    /// kill -9 a process whose calls wait at another's executor
    KillCaller,
    /// Stop such a process for 10 s
    PauseCaller,
    /// Cut such a process off, one way or both
    CutCaller,
    /// A thread sleeps in a section that has read and written every register: for 3 s in a first try, and 10 s in a retry
    HungThread,
    /// A compute node is cut off and paused, and then makes calls with a short timeout: each must end in time
    ShortTimeout,
    /// One section frees 80,000 scattered pages, and another a block of --large-mib: nobody may be replaced
    LargeFree,
    /// A leader's packets are 120 ms late: it must lose its groups, and `status` must name it
    LateLeader,
    /// A leader's link carries a tenth of what it had been using
    NarrowLeader,
    /// The packets of the process that executes the calls are 120 ms late
    LateExecutor,
    /// Scattered writes fill every node's memory, and a node that was away catches up within its own
    FullMemory,
    /// On small disks, large sections outrun the checkpoints. Then the data fills the disks, and is freed
    CrowdedDisks,
    /// A section stays in doubt at a lost home, while its other homes commit all that they can in little memory
    LongDoubt,
    /// A node dies, and some seconds later one that shared a home with it restarts: the home must wait, and then go on
    DeadAndRestart,
    /// kill -9 every node at once. One stays dark, and the operator replaces it
    DarkMachine,
    /// Two of a home's nodes stay away. The homes that lose only one replica must be rebuilt meanwhile
    RepairBesideLoss,
    /// A node dies for good as another's turn to restart begins: its replicas must be rebuilt, and the restart end
    DeathInRestart,
    /// A firewall closes a leader's port, and lets it dial out: it must lose its groups, and `status` must name it
    ClosedPort,
    /// The same, for compute nodes only
    ClosedToPrograms,
    /// The same, for new connections only
    NoNewConnections,
    /// Packets of over 1,400 bytes do not reach a leader: it must lose its groups, and `status` must name it
    LargePacketsIn,
    /// The same, for the packets from it
    LargePacketsOut,
    /// A leader's disk stays full until its replicas are rebuilt, and then another node restarts
    DiskStaysFull,
    /// The same, with a disk that hangs
    DiskStaysHung,
    /// The same, with a node that runs for half a second in every five
    UpForMoments,
    /// A firewall closes a leader's port to one compute node, which must go through another node
    ClosedToOne,
    /// A node dies, and a firewall closes the port of another replica of the root: compute nodes must still get stamps
    ClosedBesideDead,
}

impl Scenario {
    /// Those from this one on are not shuffled, so that seeds which once failed keep their first round.
    pub const FIRST_UNSHUFFLED: Scenario = Scenario::LossyCompute;

    fn needs_cells(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            KillGateway
                | PauseGateway
                | CutGateway
                | KillRelay
                | PauseRelay
                | CutRelay
                | CutGridLink
                | PauseCell
        )
    }

    fn needs_calls(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            KillExecutor | PauseExecutor | CutExecutor | KillCaller | PauseCaller | CutCaller | LateExecutor
        )
    }

    fn counts_on_placement(self) -> bool {
        matches!(self, Scenario::NewestAway | Scenario::LoseMajority | Scenario::LongDoubt)
    }

    /// Downtime from earlier faults would have the replicas rebuilt that this one needs to stay. All others follow at once.
    fn needs_rested_nodes(self) -> bool {
        self.counts_on_placement() || matches!(self, Scenario::DeadAndRestart | Scenario::RepairBesideLoss)
    }

    pub fn fits(self, args: &Args) -> Result<()> {
        let least_nodes = match self {
            // The root's five replicas need somewhere to go, and must outlast the home.
            Scenario::MachineAway | Scenario::NewestAway => 6,
            // Some node must hold no replica of the root.
            Scenario::UnmountedRoot => 6,
            Scenario::RepairBesideLoss | Scenario::DeathInRestart => 6,
            Scenario::DiskStaysFull | Scenario::DiskStaysHung | Scenario::UpForMoments => 6,
            Scenario::LateOrder => 4,
            Scenario::LoseMajority | Scenario::LongDoubt => 5,
            _ => 3,
        };
        ensure!(args.nodes >= least_nodes, "{self} needs --nodes {least_nodes}");
        let has_calls = args.load.callers > 0 && args.computes > 1;
        ensure!(!self.needs_calls() || has_calls, "{self} needs --callers, and two compute nodes");
        ensure!(!self.needs_cells() || args.cells > 0, "{self} needs cells: try --nodes 9 --cells 3");
        ensure!(
            !matches!(self, Scenario::LatePackets | Scenario::LateLeader | Scenario::LateExecutor)
                || Path::new(tunnel::DEVICE).exists(),
            "{self} needs {}",
            tunnel::DEVICE
        );
        let walls_off_programs = matches!(self, Scenario::ClosedToPrograms | Scenario::ClosedToOne);
        ensure!(!walls_off_programs || args.cells == 0, "{self} does not matter with cells");
        ensure!(
            !self.counts_on_placement() || args.repair_after() >= Duration::from_secs(20),
            "{self} needs the replicas to stay where they are: --repair-after-s 20 or more"
        );
        Ok(())
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}

impl Trial<'_, '_> {
    fn on(&mut self, victim: fn(&mut Self) -> Host, harm: fn(&mut Self, Host) -> Result<()>) -> Result<()> {
        let victim = victim(self);
        harm(self, victim)
    }

    fn play(&mut self, scenario: Scenario) -> Result<()> {
        let (leader, root, compute) = (self.home_leader(), self.root_leader(), self.compute());
        let any_leader = self.pick(&[leader, root]);
        match scenario {
            Scenario::Calm => self.calm(),
            Scenario::KillLeader => self.kill_one(leader),
            Scenario::KillRoot => self.kill_one(root),
            Scenario::KillCompute => self.kill_one(compute),
            Scenario::KillAll => self.kill_together(&self.lab.hosts()),
            Scenario::KillAllNodes => self.kill_together(&self.lab.nodes()),
            Scenario::PauseLeader => self.pause(leader),
            Scenario::PauseRoot => self.pause(root),
            Scenario::PauseCompute => self.pause(compute),
            Scenario::CutNode => self.cut_off(&[any_leader], networks::Way::Both),
            Scenario::DeafNode => self.cut_off(&[any_leader], networks::Way::In),
            Scenario::MuteNode => self.cut_off(&[any_leader], networks::Way::Out),
            Scenario::CutLink => self.cut_follower(),
            Scenario::CutCompute => self.cut_any_way(compute),
            Scenario::CutComputeLink if self.lab.args.cells > 0 => self.cut_uplink(compute),
            Scenario::CutComputeLink => self.cut_link(compute, any_leader),
            Scenario::CutWithClients => self.cut_with_clients(any_leader),
            Scenario::ClosedPort => self.close_port(any_leader, &self.all_but(&[any_leader])),
            Scenario::ClosedToOne => self.close_port_for_a_while(any_leader, &[compute]),
            Scenario::ClosedBesideDead => self.close_port_beside_dead(),
            Scenario::ClosedToPrograms => self.close_port(any_leader, &self.lab.computes()),
            Scenario::NoNewConnections => self.refuse_new_connections(any_leader),
            Scenario::LargePacketsIn => self.lose_large_packets(any_leader, networks::Way::In),
            Scenario::LargePacketsOut => self.lose_large_packets(any_leader, networks::Way::Out),
            Scenario::PacketLoss => self.lose_packets(any_leader, networks::Way::Both),
            Scenario::IncomingLoss => self.lose_packets(any_leader, networks::Way::In),
            Scenario::OutgoingLoss => self.lose_packets(any_leader, networks::Way::Out),
            Scenario::LossyCompute => self.lose_computes_packets(compute),
            Scenario::LossEverywhere => self.lose_everybodys_packets(),
            Scenario::LatePackets => self.delay_packets(),
            Scenario::ErraticDisks => self.erratic_disks(),
            Scenario::SlowDisk => self.slow_disk(any_leader),
            Scenario::DiskHiccup => self.disk_hiccup(),
            Scenario::FailedFlush => self.fail_flushes(any_leader),
            Scenario::FullDisk => self.full_disk(any_leader, |trial| trial.hold(trial::SILENCE)),
            Scenario::DiskStaysFull => self.full_disk(any_leader, |trial| trial.outlast(any_leader)),
            Scenario::DiskStaysHung => self.hung_disk(any_leader),
            Scenario::UpForMoments => self.up_for_moments(any_leader),
            Scenario::FullMemory => self.full_memory(leader),
            Scenario::CrowdedDisks => self.crowded_disks(),
            Scenario::LongDoubt => self.long_doubt(),
            Scenario::ClockJump => self.jump_clocks(),
            Scenario::TimerJump => self.jump_timer(&[leader, root, compute]),
            Scenario::EmptyDisk => self.empty_disk(any_leader),
            Scenario::OldDisk => self.old_disk(any_leader),
            Scenario::DamagedDisk => self.damaged_disk(any_leader),
            Scenario::LatentDamage => self.latent_damage(),
            Scenario::ReadErrors => self.read_errors(),
            Scenario::LoseMajority => self.lose_majority(),
            Scenario::NewestAway => self.newest_away(),
            Scenario::MoveSlots => self.move_slots(any_leader),
            Scenario::Mayhem => self.mayhem(),
            Scenario::MachineAway => self.machine_away(any_leader),
            Scenario::AddRemove => self.add_and_remove(any_leader),
            Scenario::ReplaceNode => self.replace_dead(any_leader),
            Scenario::RollingRestart => self.rolling_restart(),
            Scenario::Twin => self.twin(any_leader),
            Scenario::WrongStart => self.wrong_start(any_leader),
            Scenario::OtherHistory => self.other_history(any_leader),
            Scenario::RemovedNode => self.removed_node(any_leader),
            Scenario::UnmountedRoot => self.unmounted_root(),
            Scenario::LateOrder => self.late_order(any_leader),
            Scenario::LateRestore => self.late_restore(),
            Scenario::DeadAndRestart => self.dead_and_restart(),
            Scenario::DarkMachine => self.dark_machine(any_leader),
            Scenario::RepairBesideLoss => self.repair_beside_loss(),
            Scenario::DeathInRestart => self.death_in_restart(),
            Scenario::KillExecutor => self.on_found(Self::executor, Self::kill_one),
            Scenario::PauseExecutor => self.on_found(Self::executor, Self::pause),
            Scenario::CutExecutor => self.on_found(Self::executor, Self::cut_any_way),
            Scenario::KillCaller => self.on_found(Self::caller, Self::kill_one),
            Scenario::PauseCaller => self.on_found(Self::caller, Self::pause),
            Scenario::CutCaller => self.on_found(Self::caller, Self::cut_any_way),
            Scenario::HungThread => self.hang_thread(compute),
            Scenario::ShortTimeout => self.keep_timeouts(compute),
            Scenario::LargeFree => self.free_much(compute),
            Scenario::LateLeader => self.make_late(any_leader),
            Scenario::NarrowLeader => self.make_narrow(any_leader),
            Scenario::LateExecutor => self.on_found(Self::executor, Self::make_late),
            Scenario::KillGateway => self.on(Self::gateway, Self::kill_one),
            Scenario::PauseGateway => self.on(Self::gateway, Self::pause),
            Scenario::CutGateway => self.on(Self::gateway, Self::cut_any_way),
            Scenario::KillRelay => self.on(Self::relay, Self::kill_one),
            Scenario::PauseRelay => self.on(Self::relay, Self::pause),
            Scenario::CutRelay => self.on(Self::relay, Self::cut_any_way),
            Scenario::CutGridLink => self.cut_grid_link(),
            Scenario::PauseCell => self.pause_cell(),
        }
    }
}
