//! A node that runs while it reads its replicas' states from the disk.

use std::collections::VecDeque;

use holdfast_pages::Ration;
use holdfast_wire::disk::{DiskEvent, DiskOp, ReplayPart, ReplayProgress};
use holdfast_wire::ids::{Epoch, GroupId};

use super::paging::Start;
use super::{Ending, Node};
use crate::machine::{Machine, Replica};

/// Each step takes the node's thread about a millisecond, and a round takes these at most.
const CHUNKS_PER_STEP: usize = 4;
const STEPS_IN_FLIGHT: usize = 4;

pub(super) struct Replay {
    pub start: Start,
    /// The steps that have been read, and wait for memory.
    steps: VecDeque<(Vec<ReplayPart>, ReplayProgress)>,
}

/// The entries so far are applied first.
pub(super) fn set_ration(machine: &mut Machine, ration: Option<Ration>) {
    if let Some(home) = machine.as_home() {
        home.state.get().pages.set_ration(ration);
    }
}

/// The latest epoch that any of the homes remembers.
pub(super) fn recalled_epoch<'a>(machines: impl Iterator<Item = &'a mut Machine>) -> Epoch {
    let homes = machines.filter_map(Machine::as_home);
    homes.map(|home| home.state.get().books.late_epoch()).max().unwrap_or_default()
}

impl Node {
    /// Whether some replica's state is still being read from the disk.
    pub fn is_replaying(&self) -> bool {
        self.replicas.values().any(Replica::is_replaying)
    }

    /// Whether it replays a replica that no leader has found. It then answers no command, like a node that does not listen yet:
    /// nobody is to judge that group's disks, or give one up, before this one has had its say. It still sends test bytes back, by which
    /// a command knows why.
    pub(super) fn is_starting(&self) -> bool {
        self.replicas.values().any(|replica| replica.replays_alone(&self.cx))
    }

    /// The groups in which a replaying replica votes, each with whether it has been elected.
    pub fn replaying_voters(&self) -> impl Iterator<Item = (GroupId, bool)> {
        let voters = self.replicas.iter().filter(|(_, it)| it.is_replaying() && it.is_confirmed());
        voters.map(|(group, replica)| (group, replica.leader_hint() == Some(self.cx.me())))
    }

    /// `start` has what the replaying homes' pages may take together.
    pub(super) fn begin_replay(&mut self, start: Start) {
        tracing::info!("this node replays while it runs");
        self.replay = Some(Replay { start, steps: VecDeque::new() });
        (0..STEPS_IN_FLIGHT).for_each(|_| self.ask_for_replay());
    }

    fn ask_for_replay(&mut self) {
        self.cx.disk.submit(DiskOp::Replay { most_bytes: CHUNKS_PER_STEP * self.cx.settings.chunk_bytes });
    }

    pub(super) fn handle_replayed(&mut self, parts: Vec<ReplayPart>, progress: ReplayProgress) {
        if let Some(replay) = &mut self.replay {
            replay.steps.push_back((parts, progress));
            self.advance_replay();
        }
    }

    /// Takes any event that may be about a spill.
    pub(super) fn handle_spilled(&mut self, event: &DiskEvent) {
        if let Some(replay) = &mut self.replay {
            replay.start.handle_disk(event);
            self.advance_replay();
        }
    }

    pub(super) fn advance_replay(&mut self) {
        while let Some(Replay { start, steps }) = &mut self.replay {
            let replaying = self.replicas.survey().filter(|(_, replica)| replica.is_replaying());
            let has_room =
                start.make_room(replaying.filter_map(|(_, it)| it.machine.as_home()), &mut self.cx);
            let ration = start.ration.clone();
            if ration.is_exceeded() {
                self.cx.alarms.ending.get_or_insert(Ending::ReplayFailed);
            }
            let Some((parts, progress)) = has_room.then(|| steps.pop_front()).flatten() else { return };
            start.may_spill |= matches!(parts.last(), Some(ReplayPart::Record(_)));
            self.take_step(parts, progress, &ration);
        }
    }

    fn take_step(&mut self, parts: Vec<ReplayPart>, progress: ReplayProgress, ration: &Ration) {
        for part in parts {
            if self.cx.alarms.ending.is_none()
                && let Some(replica) = self.replicas.stir(part.group())
            {
                replica.handle_replayed(part, &mut self.cx);
            }
        }
        if progress == ReplayProgress::CaughtUp && self.cx.alarms.ending.is_none() {
            self.end_replays();
        }
        if ration.is_exceeded() || progress == ReplayProgress::Damaged && self.is_replaying() {
            self.cx.alarms.ending.get_or_insert(Ending::ReplayFailed);
        }
        if progress == ReplayProgress::More || self.is_replaying() {
            self.ask_for_replay();
        } else {
            self.replay = None;
        }
    }

    fn end_replays(&mut self) {
        for replica in self.replicas.stir_all().filter(|replica| replica.is_replaying()) {
            replica.end_replay(&mut self.cx);
            if !replica.is_replaying() {
                set_ration(&mut replica.machine, None);
            }
        }
        let machines = self.replicas.survey().map(|(_, replica)| &mut replica.machine);
        self.cx.inputs.identity.recalled_epoch = recalled_epoch(machines);
    }
}
