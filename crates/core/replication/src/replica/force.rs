//! The operator's word that a group goes on from one replica, whatever is lost.

use bytes::Bytes;
use holdfast_wire::disk::{Entry, Members, Record};
use holdfast_wire::identity::{Admission, first_term_of, generation};
use holdfast_wire::ids::{Position, Term};
use holdfast_wire::message::Account;
use holdfast_wire::view::forcing::Survivor;

use super::{Recovery, Replica, membership};
use crate::consensus::{HardState, Raft};
use crate::host::Host;
use crate::machine::StateMachine;

impl<M: StateMachine> Replica<M> {
    /// Whether a peer in `term` has this replica's log, and not one that was given up. A later generation voids this replica.
    pub fn shares_history(&mut self, term: Term) -> bool {
        let (ours, theirs) = (generation(self.term()), generation(term));
        self.obsolete |= theirs > ours && self.last().index > 0;
        theirs >= ours && !self.obsolete
    }

    /// The same for a peer that need not lead. It may have been forced on by an order that the root has not seen take effect,
    /// and may yet withdraw. So it voids this replica only if a view as new as its own shows no such order.
    pub(super) fn shares_history_with(&mut self, account: &Account, cx: &Host<M::Shared>) -> bool {
        let theirs = generation(account.term);
        let is_in_doubt =
            account.view_version > cx.view.version || cx.view.is_unconfirmed(self.group, theirs);
        if theirs > generation(self.term())
            && self.last().index > 0
            && !self.policy().makes_views
            && is_in_doubt
        {
            return false;
        }
        self.shares_history(account.term)
    }

    /// Whether this replica could take a log of this term without giving up its own.
    pub(super) fn may_follow(&self, term: Term) -> bool {
        !self.obsolete && (generation(term) == generation(self.term()) || self.last().index == 0)
    }

    /// From a leader: commits an entry in spite of an order to force its home on, which shows the root that the order is needless.
    pub(super) fn refute_force(&mut self, cx: &Host<M::Shared>) {
        if cx.view.order_against(self.group, self.term()).is_some()
            && self.members.view_version < cx.view.ordered_at
            && self.may_change_members()
        {
            self.append_members(self.members.clone(), cx);
        }
    }

    /// Whether this is still the replica that the operator was shown, and as leaderless as it was then.
    pub fn is_as_shown(&self, survivor: &Survivor, cx: &Host<M::Shared>) -> bool {
        if survivor.node != cx.me() || survivor.process != cx.identity.process || self.has_live_leader(cx) {
            return false;
        }
        let status = self.status(cx);
        survivor.term == status.term && survivor.last == status.last
    }

    /// Goes on as the group's only member, taking its whole log as committed, and `command` after it. The others rejoin
    /// empty. It may first have to wait for the disk, so the caller repeats it.
    pub fn force(&mut self, generation: u64, command: Bytes, cx: &mut Host<M::Shared>) {
        self.process_ready(cx);
        if first_term_of(generation) <= self.term() || !self.unflushed.is_empty() {
            return;
        }
        if self.needs_base {
            return self.settle_for_force(generation, cx);
        }
        self.go_on_alone(generation, command, cx);
    }

    pub(super) fn go_on_alone(&mut self, generation: u64, command: Bytes, cx: &mut Host<M::Shared>) {
        let term = first_term_of(generation);
        assert!(term > self.term() && self.unflushed.is_empty() && !self.needs_base);
        tracing::warn!(group = %self.group, "forced to go on from this replica alone");
        self.abandon_inbound(cx);
        self.incarnation = cx.identity.new_incarnation();
        self.admitted_at = None;
        self.recovery = Recovery::default();
        self.has_rejoined = true;

        let at = Position { term, index: self.last().index + 1 };
        let members = Members {
            voters: vec![cx.me()],
            learners: Vec::new(),
            changed_at: at,
            admitted: vec![Admission { node: cx.me(), incarnation: self.incarnation, at }],
            history: cx.identity.note.history.clone(),
            view_version: cx.view.version,
        };
        let last = Position { term, index: at.index + 1 };
        let mut log = self.log().clone();
        for entry in [membership::entry(at, &members), Entry { at: last, reconfigures: false, data: command }]
        {
            log.put(entry.clone());
            cx.disk.log(Record::Entry { group: self.group, entry });
        }
        let state = HardState { term, vote: None, commit: last.index };
        self.raft = Raft::start(cx.me(), log, state, &self.members, self.applied());
        self.pending_members = Some((at.index, members));
        // Raft takes the log that it starts with for flushed.
        self.base_batch = cx.disk.batch();
        self.write_state(cx);
        self.process_ready(cx);
    }
}
