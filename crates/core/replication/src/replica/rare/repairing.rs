//! A replica whose files are damaged, and those that lend to it. See [`repair`](crate::replica::repair).

use std::collections::BTreeSet;

use holdfast_wire::disk::{Outline, Record, Remains};
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{RepairMessage, ReplicaBody, ReplicaMessage};
use holdfast_wire::status::Search;

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::election::SteppedDown;
use crate::replica::repair::{Damage, Draft, Mending, Rescue};
use crate::replica::stored::Stored;
use crate::replica::{Mode, Replica};

impl<M: StateMachine> Replica<M> {
    /// Whether it is catching up without its files. A vote alone does not count: it promises no more than that of a node without a
    /// replica, and the election may come to nothing.
    pub(in crate::replica) fn has_gone_on(&self) -> bool {
        self.core.admission.has_rejoined() && (self.core.last().index > 0 || self.receiver.is_receiving())
    }

    /// Has a damaged replica ask these nodes too, and says how far it has got. None if it seeks nothing.
    pub fn search_among(&mut self, lenders: Vec<NodeId>, cx: &Host<M::Shared>) -> Option<Search> {
        let is_mending = matches!(self.mode(cx), Mode::Repairing | Mode::Halted) && !self.has_gone_on();
        self.repair.search_among(lenders).filter(|_| is_mending)
    }

    /// Some store of this node has found a cold page unreadable.
    pub fn handle_unreadable_pages(&mut self, cx: &mut Host<M::Shared>) {
        self.repair.give_up_unreadable_pages(cx);
        self.rescue.note_pages(self.machine.unreadable_pages(), cx);
    }

    pub(in crate::replica) fn advance_rescue(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        if tick {
            self.rescue.note_pages(self.machine.unreadable_pages(), cx);
        }
        if !self.rescue.is_under_way() {
            return;
        }
        let is_running = self.mode(cx) == Mode::Normal && !M::is_salvage(cx);
        let is_stuck = self.rescue.has_been_stuck_for(2 * cx.timers.give_up, cx);
        if !is_running || (is_stuck && !Rescue::<M>::is_needed(&self.core, cx)) {
            return self.give_up_unreadable_pages(is_running, cx);
        }
        self.rescue.advance(&self.core, cx);
        if !self.rescue.has_pages(&self.core) {
            return;
        }
        // A leader hands over meanwhile, if it can.
        if self.leading.is_some() {
            if self.core.raft.is_handing_over() || !self.rescue.has_been_stuck_for(cx.timers.failover, cx) {
                return;
            }
            self.core.raft.step_down();
            self.sync_role(cx);
            self.election.stand_again(SteppedDown { stand_at: cx.clock.now });
        }
        if self.rescue.replace_pages(&self.core, &mut self.machine, cx) {
            tracing::warn!(group = %self.core.group, "cold pages could not be read, and were taken from a peer");
            if !cx.is_disk_low_for(self.core.group, false) {
                self.checkpointer.begin(self.core.group, &mut self.machine, false, cx);
            }
        }
    }

    /// Sets this replica aside, as a start would. The node's other replicas go on.
    fn give_up_unreadable_pages(&mut self, is_running: bool, cx: &mut Host<M::Shared>) {
        let (group, pages) = (self.core.group, self.machine.unreadable_pages());
        // With fewer, the others could not go on meanwhile.
        if !is_running || self.members().voters.len() < 3 {
            if !std::mem::replace(&mut cx.alarms.must_reread_disk, true) {
                tracing::error!(%group, "a cold page cannot be read, so the node starts again and repairs it");
            }
            return;
        }
        tracing::error!(%group, "a cold page cannot be read, so this replica is repaired from its peers");
        self.process_ready(cx);
        self.stop(cx);
        self.repair.end_loans(&mut self.machine);
        self.sender.close_all(&mut self.machine);
        self.machine.follow();

        let (at, members) = self.core.applied_state();
        let mut outline = Outline::after(at);
        self.core.log().after(at.index).for_each(|entry| outline.put(entry.at));
        let (term, vote, blank) = (self.core.term(), self.core.raft.vote(), self.durability.is_blank());
        let state = Some(Record::State { group, term, vote, commit: at.index, blank });
        let remains =
            Remains { may_have_held: outline.last, outline, state, is_final: true, lost_runs: Vec::new() };
        let machine = std::mem::replace(&mut self.machine, M::empty(group, cx));
        let mut mending =
            Mending::new(group, remains, Some(Draft { machine, at, members, lost: BTreeSet::new() }));
        mending.give_up_pages(pages, cx);
        self.start_over(Stored::damaged(group, term, Damage::Mending(Box::new(mending)), cx), cx);
    }

    pub(in crate::replica) fn handle_while_repairing(
        &mut self,
        from: NodeId,
        message: ReplicaMessage,
        cx: &mut Host<M::Shared>,
    ) {
        if matches!(message.body, ReplicaBody::Repair(_) | ReplicaBody::Halted(_))
            || !self.repair.is_withdrawn(&self.core, cx)
        {
            self.handle_as_member(from, message, cx);
        }
    }

    pub(in crate::replica) fn handle_repair(
        &mut self,
        from: NodeId,
        mut message: RepairMessage,
        cx: &mut Host<M::Shared>,
    ) {
        if let RepairMessage::Inventory(inventory) = &mut message {
            self.loose.prefer_own(&mut inventory.entries);
        }
        let Some(message) = self.rescue.take(message, cx) else { return };
        match message {
            RepairMessage::AskLoose { after } => {
                let entries = self.loose.run_from(after.next(), cx.settings.chunk_bytes);
                self.send_loose(from, RepairMessage::Loose(entries), cx);
            }
            RepairMessage::Loose(entries) => self.take_loose_entries(entries, cx),
            _ => self.repair.handle_message(&self.core, &mut self.machine, from, message, cx),
        }
    }

    /// It may catch up from a leader meanwhile, as a blank replica would. It never leads.
    pub(in crate::replica) fn advance_repairing(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        self.advance_repair(tick, cx);
        if !self.repair.is_withdrawn(&self.core, cx) {
            self.advance_recovery(cx);
        }
        self.advance_election(tick, cx);
        self.advance_log(tick, cx);
    }

    pub(in crate::replica) fn advance_repair(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        if tick {
            self.repair.end_idle_loans(&mut self.machine, cx);
        }
        if !self.repair.has_damage() {
            return;
        }
        self.repair.forget_draft_from_before_a_force(&self.core, &mut self.machine);
        if self.repair.has_lost_its_order(&self.core, cx) {
            self.stop(cx);
            let zeroed = std::mem::replace(&mut self.machine, M::empty(self.core.group, cx));
            let stored = self.repair.mend_again(&self.core, zeroed, cx);
            self.start_over(stored, cx);
        }
        if !self.has_gone_on() {
            let keeps_draft = self.halt.is_some();
            let mended = self.repair.mend(&self.core, &mut self.machine, keeps_draft, cx);
            self.start_over_if_any(mended, cx);
        }
        // A replica that is kept after its group has left is sent nothing more.
        if self.core.policy.is_kept_after_leaving
            && cx.identity.is_registered()
            && !cx.hosts(self.core.group).contains(&cx.me())
        {
            let has_gone_on = self.has_gone_on();
            let remains = self.repair.settle_for_remains(&self.core, &mut self.machine, has_gone_on, cx);
            self.start_over_if_any(remains, cx);
        }
        // A new base drops the entries before it. A halted peer that lacks one of them would take no state instead.
        if tick && self.halt.is_none() {
            self.save_repaired_state(cx);
        }
    }

    pub(in crate::replica) fn save_repaired_state(&mut self, cx: &mut Host<M::Shared>) {
        if self.repair.is_worth_saving(&self.core) && !cx.is_disk_low_for(self.core.group, true) {
            self.checkpointer.begin(self.core.group, &mut self.machine, true, cx);
        }
    }

    pub(in crate::replica) fn start_over_if_any(
        &mut self,
        stored: Option<Stored<M>>,
        cx: &mut Host<M::Shared>,
    ) {
        if let Some(stored) = stored {
            self.start_over(stored, cx);
        }
    }

    fn start_over(&mut self, stored: Stored<M>, cx: &mut Host<M::Shared>) {
        // The operator's word was about an earlier loss.
        cx.is_written_off &= self.durability.is_blank();
        self.stop(cx);
        let loose = self.loose.take();
        *self = Replica::start(Stored { loose, divergence: self.divergence(), ..stored }, cx);
    }
}
