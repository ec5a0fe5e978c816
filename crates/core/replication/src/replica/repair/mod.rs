//! A replica whose disk is damaged.
//!
//! It starts blank and empty, like one on a new disk, but writes nothing over its files. What could be read of them goes into a
//! [`draft`], which [`mending`] completes with the entries and pages that peers [`lend`]. It ends in one of three ways, each
//! with a new base, and only then do the damaged files go:
//!
//! - The draft comes to hold all that the disk should have held. Once that is saved, the replica is as if never damaged.
//! - The group turns out to do without this replica, which then catches up as a blank one does.
//! - The operator forces the group on.
//!
//! Until mending has done what it can, the replica answers no probe. A blank answer would let the others go on without what
//! only this disk still has. For the same reason it votes for no log that is behind its draft, or lacks a commit that its files show.

mod draft;
mod lend;
mod mending;

use std::collections::BTreeSet;

use holdfast_wire::disk::{Members, Record, Remains};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message::{RepairMessage, ReplicaBody};
use holdfast_wire::space::PageNo;
use holdfast_wire::status::{RepairStatus, ReplicaStatus};

pub(super) use self::draft::Draft;
pub(super) use self::lend::Lender;
pub use self::lend::offer_nothing;
pub(super) use self::mending::Mending;
use super::{Replica, Stored};
use crate::host::Host;
use crate::machine::StateMachine;

/// Why the disk's copy of a replica may be neither trusted nor replaced.
pub(crate) enum Damage<M> {
    Mending(Box<Mending<M>>),
    /// Nothing of it is in memory, and there is no telling what it should hold.
    Unknown,
    /// The replica's state is as good as it will get, and is being saved. `is_whole`: it then stops being blank.
    Saving {
        is_whole: bool,
    },
    /// The same, by the operator's order, with zeros for lost pages. Those are right only in the order's generation. So nobody
    /// is shown them, and the base is logged together with the force.
    Zeroed {
        generation: u64,
        /// What mending would go on from, if the order is withdrawn.
        remains: Box<Remains>,
        lost: BTreeSet<PageNo>,
    },
}

impl<M: StateMachine> Replica<M> {
    /// Whether this replica keeps out of everything but repairs, for now.
    pub(super) fn is_withdrawn(&self, cx: &Host<M::Shared>) -> bool {
        match &self.damage {
            Some(Damage::Mending(mending)) => !mending.has_done_what_it_can,
            // A full disk could keep the whole group waiting.
            Some(Damage::Saving { .. }) => !cx.health.disk_low && !self.has_rejoined,
            Some(Damage::Zeroed { .. }) => true,
            Some(Damage::Unknown) | None => false,
        }
    }

    /// Whether it is catching up without its files. A vote alone does not count: it promises no more than that of a node without a
    /// replica, and the election may come to nothing.
    fn has_gone_on(&self) -> bool {
        self.has_rejoined && (self.last().index > 0 || self.inbound.is_some())
    }

    /// Until a good copy is durable.
    pub fn is_damaged(&self) -> bool {
        self.damage.is_some() || self.flushed_batch < self.healed_batch
    }

    /// Whether it is damaged, and no repair is in sight.
    pub fn is_stranded(&self) -> bool {
        matches!(self.damage, Some(Damage::Mending(_) | Damage::Unknown)) && !self.has_gone_on()
    }

    /// The members as far as the damaged disk tells. Raft is shown none of it.
    pub(super) fn draft_members(&self) -> Option<&Members> {
        let Some(Damage::Mending(mending)) = &self.damage else { return None };
        mending.draft.as_ref().filter(|_| !self.has_rejoined).map(|draft| &draft.members)
    }

    pub(super) fn handle_repair(&mut self, from: NodeId, message: RepairMessage, cx: &mut Host<M::Shared>) {
        match (message, &mut self.damage) {
            (RepairMessage::Ask { from: index }, _) => self.lend_entries(from, index, cx),
            (RepairMessage::Fetch { stream, part, only }, _) => self.lend_state(from, stream, part, only, cx),
            (RepairMessage::AskLoose { after }, _) => {
                self.send_repair(from, RepairMessage::Loose(self.run_of_loose_entries(after.next(), cx)), cx)
            }
            (RepairMessage::Loose(entries), _) => self.take_loose_entries(entries, cx),
            (RepairMessage::Inventory(inventory), Some(Damage::Mending(mending))) => {
                mending.handle_inventory(from, *inventory, cx)
            }
            (RepairMessage::Part { stream, opening, part, content }, Some(Damage::Mending(mending))) => {
                mending.handle_part(stream, opening, part, content, cx);
            }
            (RepairMessage::Inventory(_) | RepairMessage::Part { .. }, _) => {}
        }
    }

    /// A replica's own disk is one more source.
    pub(super) fn send_repair(&mut self, to: NodeId, message: RepairMessage, cx: &mut Host<M::Shared>) {
        if to == cx.me() {
            self.handle_repair(to, message, cx);
        } else {
            self.send(to, ReplicaBody::Repair(message), cx);
        }
    }

    pub(super) fn advance_repair(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        if tick {
            self.end_idle_loans(cx);
        }
        if self.damage.is_none() {
            return;
        }
        self.forget_draft_from_before_a_force();
        self.mend_again_if_order_is_gone(cx);
        if !self.has_gone_on()
            && let Some(Damage::Mending(mending)) = &mut self.damage
        {
            let messages = mending.advance(cx);
            if mending.is_complete() {
                tracing::info!(group = %self.group, "mended");
                self.adopt_draft(cx);
            } else {
                messages.into_iter().for_each(|(to, message)| self.send_repair(to, message, cx));
            }
        }
        // A replica that is kept after its group has left is sent nothing more.
        if self.policy().is_kept_after_leaving
            && cx.identity.is_registered()
            && !cx.hosts(self.group).contains(&cx.me())
        {
            self.settle_for_remains(cx);
        }
        // It has all that its leader has committed, and the rest may need its acknowledgement.
        let is_awaited = self.last().index > self.raft.committed();
        // The last attempt may have failed.
        let is_good = matches!(self.damage, Some(Damage::Saving { .. } | Damage::Zeroed { .. }))
            || self.own_entry(cx).is_some()
            || is_awaited;
        if tick && is_good && !cx.health.disk_low {
            self.begin_checkpoint(true, cx);
        }
    }

    /// Raft's log is empty, so it takes a later generation's term. Under that term the draft would pass for the new log.
    fn forget_draft_from_before_a_force(&mut self) {
        if let Some(Damage::Mending(mending)) = &self.damage
            && generation(mending.term()) < generation(self.term())
        {
            self.end_all_loans();
            self.damage = Some(Damage::Unknown);
        }
    }

    /// The log that a candidate's must match for the sake of the damaged files.
    pub(super) fn salvaged_log(&self) -> Position {
        let Some(Damage::Mending(mending)) = &self.damage else { return Position::default() };
        mending.last().unwrap_or_default().max(mending.last_commit())
    }

    /// A commit that the damaged files show, if they cannot supply the state as of it.
    pub(super) fn unsalvaged_commit(&self) -> Position {
        match &self.damage {
            Some(Damage::Mending(mending)) if !mending.has_all_it_knows_committed() => mending.last_commit(),
            _ => Position::default(),
        }
    }

    /// The others have enough whole disks to go on, and `last` is their best log. A better draft is then saved, so that this
    /// replica can stand with it. It stays blank, since the files may hide more.
    pub(super) fn outbid_with_draft(&mut self, last: Position, cx: &mut Host<M::Shared>) {
        self.forget_draft_from_before_a_force();
        if let Some(Damage::Mending(mending)) = &self.damage
            && mending.has_all_it_knows_committed()
            && mending.last() > Some(last.max(self.last()))
        {
            self.adopt_draft(cx);
        }
    }

    /// Stops waiting for a repair, as the order of that generation says. Lost pages read as zero.
    pub(super) fn settle_for_force(&mut self, generation: u64, cx: &mut Host<M::Shared>) {
        self.forget_draft_from_before_a_force();
        let last = self.last();
        match &mut self.damage {
            Some(Damage::Zeroed { generation: ordered, .. }) => *ordered = generation,
            Some(Damage::Mending(mending)) if mending.last() > Some(last) && !mending.lost().is_empty() => {
                let remains = Box::new(mending.remains.clone());
                let lost = mending.lost();
                self.adopt_draft(cx);
                self.damage = Some(Damage::Zeroed { generation, remains, lost });
            }
            _ => self.settle_for_remains(cx),
        }
    }

    /// The force that must be logged with the next base.
    pub(super) fn force_due_with_base(&self) -> Option<u64> {
        let Some(Damage::Zeroed { generation, .. }) = self.damage else { return None };
        Some(generation)
    }

    fn mend_again_if_order_is_gone(&mut self, cx: &mut Host<M::Shared>) {
        let Some(generation) = self.force_due_with_base() else { return };
        // The view has no record of an order to force on the group that makes it.
        if self.policy().makes_views || cx.view.still_orders(self.group, generation, cx.identity.process) {
            return;
        }
        let Some(Damage::Zeroed { remains, lost, .. }) = self.damage.take() else {
            unreachable!("it is due")
        };
        self.stop(cx);
        let (at, members) = self.stream_end();
        let machine = std::mem::replace(&mut self.machine, M::empty(self.group, cx));
        let mending = Mending::new(self.group, *remains, Some(Draft { machine, at, members, lost }));
        self.start_over(Stored::damaged(self.group, self.term(), Damage::Mending(Box::new(mending)), cx), cx);
    }

    /// Stops waiting for a repair, and saves the best that there is.
    fn settle_for_remains(&mut self, cx: &mut Host<M::Shared>) {
        self.forget_draft_from_before_a_force();
        match &self.damage {
            Some(Damage::Mending(mending)) if mending.last() > Some(self.last()) => self.adopt_draft(cx),
            Some(Damage::Mending(_) | Damage::Unknown) => {
                self.damage = Some(Damage::Saving { is_whole: false })
            }
            Some(Damage::Saving { .. } | Damage::Zeroed { .. }) | None => {}
        }
    }

    fn adopt_draft(&mut self, cx: &mut Host<M::Shared>) {
        self.end_all_loans();
        let Some(Damage::Mending(mending)) = self.damage.take() else {
            unreachable!("only mending has a draft")
        };
        let stored = mending.into_stored(self.term(), !self.has_gone_on(), cx);
        self.start_over(stored, cx);
    }

    /// The state differs from a majority's. The disk keeps it until a good copy is durable, but never loads it again.
    pub(super) fn give_up_state(&mut self, cx: &mut Host<M::Shared>) {
        tracing::error!(group = %self.group, "this replica differs from a majority, and is copied afresh");
        cx.health.replicas_outvoted += 1;
        cx.disk.log(Record::Forfeit { group: self.group, is_wrong: true });
        self.start_over(Stored::damaged(self.group, self.term(), Damage::Unknown, cx), cx);
    }

    fn start_over(&mut self, stored: Stored<M>, cx: &mut Host<M::Shared>) {
        self.stop(cx);
        let loose = std::mem::take(&mut self.loose);
        *self = Replica::start(Stored { loose, ..stored }, cx);
    }

    /// Stands in for the records of a damaged replica. Once it takes entries again, it makes promises that its old
    /// files know nothing of. So those must never count as whole, even if they can be read in full some day.
    pub(super) fn log_while_damaged(&mut self, cx: &mut Host<M::Shared>) {
        if self.has_rejoined && self.last().index > 0 {
            cx.disk.log(Record::Forfeit { group: self.group, is_wrong: false });
            if let Some(Damage::Saving { is_whole }) = &mut self.damage {
                *is_whole = false;
            }
        }
    }

    /// A new base is being logged.
    pub(super) fn end_damage(&mut self, cx: &Host<M::Shared>) {
        if self.damage.is_some() {
            self.healed_batch = cx.disk.batch();
        }
        self.needs_base = false;
        if let Some(Damage::Saving { is_whole: true }) = self.damage.take() {
            self.blank = false;
        }
    }

    pub(super) fn describe_repair(&self, status: &mut ReplicaStatus) {
        status.repair = self.is_damaged().then(RepairStatus::default);
        if let (Some(Damage::Zeroed { lost, .. }), Some(repair)) = (&self.damage, &mut status.repair) {
            repair.lost_pages = lost.len() as u64;
        }
        if let Some(Damage::Mending(mending)) = &self.damage
            && !self.has_gone_on()
        {
            mending.describe(status);
        }
    }
}
