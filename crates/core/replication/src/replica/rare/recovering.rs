//! Standing and voting in a [recovery election](crate::replica::recovery).

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::Entry;
use holdfast_wire::identity::Incarnation;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{Account, Candidacy, RepairMessage, ReplicaBody};

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::Replica;
use crate::replica::recovery::{Local, Recovery, Step};

impl<M: StateMachine> Replica<M> {
    fn split_for_recovery(&mut self) -> (&mut Recovery, Local<'_, M>) {
        let Replica { recovery, core, election, durability, repair, loose, machine, .. } = self;
        (recovery, Local { core, election, durability, repair, loose, machine })
    }

    pub(in crate::replica) fn advance_recovery(&mut self, cx: &mut Host<M::Shared>) {
        let (recovery, local) = self.split_for_recovery();
        recovery.send_flushed_vote(&local, cx);
        if !recovery.is_needed(local.core, local.election, cx) {
            return recovery.rest();
        }
        match recovery.consider_standing(&local, cx) {
            Step::Wait => {}
            Step::AskLoose(holder) => {
                self.send_loose(holder, RepairMessage::AskLoose { after: self.core.last() }, cx)
            }
            Step::Stand(term, electorate) => {
                tracing::debug!(group = %self.core.group, term, "standing in a recovery election");
                self.vote_for(
                    (cx.me(), Incarnation::default()),
                    Candidacy { term, last: self.core.last() },
                    cx,
                );
                self.recovery.begin_campaign(term, &electorate);
                self.recovery.count_votes(&mut self.core, &self.machine, &electorate, cx);
            }
            Step::CountVotes(electorate) => {
                self.recovery.count_votes(&mut self.core, &self.machine, &electorate, cx)
            }
        }
        self.recovery.probe(&self.core, &self.machine, self.durability.has_flushed_vote(), cx);
    }

    pub(in crate::replica) fn handle_probe(
        &mut self,
        asker: (NodeId, Incarnation),
        round: u64,
        candidacy: Option<Candidacy>,
        cx: &mut Host<M::Shared>,
    ) {
        if let Some(candidacy) = candidacy
            && self.lineage.may_follow(&self.core, candidacy.term)
            && self.recovery.would_vote(&self.core, &self.election, asker.0, candidacy, cx)
        {
            if candidacy.last < self.repair.salvaged_log() {
                let has_gone_on = self.has_gone_on();
                let draft = self.repair.outbid_with_draft(
                    &self.core,
                    &mut self.machine,
                    candidacy.last,
                    has_gone_on,
                    cx,
                );
                self.start_over_if_any(draft, cx);
            } else {
                self.vote_for(asker, candidacy, cx);
            }
        }
        let (recovery, local) = self.split_for_recovery();
        recovery.answer_probe(&local, asker, round, cx);
    }

    pub(in crate::replica) fn handle_account(
        &mut self,
        from: NodeId,
        round: u64,
        account: Account,
        cx: &Host<M::Shared>,
    ) {
        // A replica from before the group was forced on is about to be dropped, and has nothing to offer.
        if account.last.index == 0 || self.lineage.shares_history_with(&self.core, &account, &cx.view) {
            self.recovery.handle_account(&mut self.core, from, round, account, cx);
        }
    }

    fn vote_for(&mut self, candidate: (NodeId, Incarnation), candidacy: Candidacy, cx: &mut Host<M::Shared>) {
        let Candidacy { term, last } = candidacy;
        assert!(term > self.core.term(), "one vote in a term");
        // What Raft has yet to send is the former incarnation's.
        self.process_ready(cx);
        self.receiver.abandon(&self.core, cx);
        // Condition 3.
        if !planted(Bug::VoterStaysAdmitted) || !self.core.is_confirmed() {
            self.core.admission.begin_anew(cx);
        }
        // Otherwise a founder that missed the first entry would pass for a disk that was emptied.
        if last.index == 0 && !cx.has_served(self.core.group) {
            self.durability.note_founding();
        }
        self.core.raft.vote_for(candidate.0, term);
        self.election.forget_leader();
        self.core.admission.note_rejoined();
        self.sync_role(cx);
        self.write_state(cx);
        self.recovery.note_vote(candidate, term);
    }

    /// The holder of a loose entry may be this replica itself.
    pub(in crate::replica) fn send_loose(
        &mut self,
        to: NodeId,
        message: RepairMessage,
        cx: &mut Host<M::Shared>,
    ) {
        if to == cx.me() {
            self.handle_repair(to, message, cx);
        } else {
            self.core.send(to, ReplicaBody::Repair(message), cx);
        }
    }

    pub(in crate::replica) fn take_loose_entries(&mut self, entries: Vec<Entry>, cx: &mut Host<M::Shared>) {
        if !self.recovery.is_needed(&self.core, &self.election, cx) || self.durability.needs_base() {
            return;
        }
        for entry in entries {
            if entry.at == self.core.last().next() && !entry.is_spoilt() {
                self.core.raft.extend_log(entry);
            }
        }
        self.process_ready(cx);
    }
}
