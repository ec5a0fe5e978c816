//! Replacing a running replica's cold pages that its disk does not give back.
//!
//! The replica has forgotten no vote and no entry, so it goes on as a member, like one whose checkpoint has rotted under warm pages.
//! It fetches the pages from a peer, with that peer's books, and applies its own log to them until they stand at its own last entry.

use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{RepairMessage, ReplicaBody};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Now;

use super::fetch::Fetch;
use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::core::Core;

/// Each is pinned in memory until the next base. With more, a copy is the better repair.
const MOST_PAGES: usize = 256;
const MEMORY_ONE_IN: u64 = 16;
/// A replica that [is needed](Rescue::is_needed) cannot take one.
const NEEDED_MEMORY_ONE_IN: u64 = 4;

fn is_heard<S>(node: NodeId, cx: &Host<S>) -> bool {
    cx.estimates.heard_at(node).is_some_and(|at| cx.clock.now < at + cx.timers.outage)
}

pub(in crate::replica) struct Rescue<M> {
    /// The pages that could not be read, as of the last tick. Ascending.
    pages: Vec<PageNo>,
    /// Since when it has lacked pages and got none back.
    stuck_since: Now,
    /// How many it has replaced since the last base.
    replaced: usize,
    fetch: Option<Fetch<M>>,
    last_source: NodeId,
    retry_at: Now,
}

impl<M: StateMachine> Rescue<M> {
    pub fn new() -> Rescue<M> {
        let never = Now::ZERO;
        Rescue {
            pages: Vec::new(),
            stuck_since: never,
            replaced: 0,
            fetch: None,
            last_source: 0,
            retry_at: never,
        }
    }

    /// Meanwhile the entries that it has applied may be needed again.
    #[inline]
    pub fn is_under_way(&self) -> bool {
        !self.pages.is_empty()
    }

    pub fn note_base(&mut self) {
        self.replaced = 0;
    }

    /// Takes the pages that cannot be read now. The machine keeps trying its own disk.
    pub fn note_pages(&mut self, pages: Vec<PageNo>, cx: &Host<M::Shared>) {
        if self.pages.is_empty() || self.pages.iter().any(|page| pages.binary_search(page).is_err()) {
            self.stuck_since = cx.clock.now;
        }
        self.fetch.take_if(|_| pages.is_empty());
        self.pages = pages;
    }

    /// For so long, neither its disk nor a peer has given any of them back.
    pub fn has_been_stuck_for(&self, time: std::time::Duration, cx: &Host<M::Shared>) -> bool {
        self.is_under_way() && cx.clock.now >= self.stuck_since + time
    }

    /// Whether some voter is away, so that the group would stop if this replica were set aside, or its node started again.
    pub fn is_needed(core: &Core, cx: &Host<M::Shared>) -> bool {
        let is_present = |node| node != core.me && core.counts(node) && is_heard(node, cx);
        let members = core.members();
        !members.has_quorum(is_present) && members.voters.iter().any(|&it| it != core.me && !is_present(it))
    }

    /// Asks the peers in turn.
    pub fn advance(&mut self, core: &Core, cx: &mut Host<M::Shared>) {
        self.fetch.take_if(|fetch| cx.clock.now >= fetch.moved_at + cx.timers.outage);
        let part = |one_in| (cx.room.most_warm_pages() / one_in) as usize;
        let is_needed = Self::is_needed(core, cx) && !cx.room.has_no_memory_left();
        let most_pages =
            if is_needed { part(NEEDED_MEMORY_ONE_IN) } else { MOST_PAGES.min(part(MEMORY_ONE_IN)) };
        if self.fetch.is_none() && cx.clock.now >= self.retry_at && self.replaced < most_pages {
            let peers = core.members().all().filter(|&node| node != core.me);
            let Some(source) =
                peers.min_by_key(|node| (!is_heard(*node, cx), *node <= self.last_source, *node))
            else {
                return;
            };
            let only = self.pages.iter().copied().take(MOST_PAGES.min(most_pages - self.replaced)).collect();
            self.fetch = Some(Fetch::begin(core.group, source, only, false, cx));
            self.last_source = source;
        }
        if let Some(fetch) = &mut self.fetch
            && let Some(message) = fetch.ask(cx)
        {
            core.send(fetch.source, ReplicaBody::Repair(message), cx);
        }
    }

    /// Gives the message back unless it is the part that this awaits.
    pub fn take(&mut self, message: RepairMessage, cx: &mut Host<M::Shared>) -> Option<RepairMessage> {
        match (message, &mut self.fetch) {
            (RepairMessage::Part { stream, opening, part, content }, Some(fetch))
                if fetch.awaits(stream, part) =>
            {
                if fetch.take(opening, content, cx).is_err() {
                    self.try_later(cx);
                }
                None
            }
            (message, _) => Some(message),
        }
    }

    fn try_later(&mut self, cx: &Host<M::Shared>) {
        self.fetch = None;
        self.retry_at = cx.clock.now + cx.timers.retry;
    }

    /// Whether a peer's pages have come, and the replica has applied all that they have.
    pub fn has_pages(&self, core: &Core) -> bool {
        self.fetch.as_ref().is_some_and(|it| it.has_arrived() && it.draft.at.index <= core.applied())
    }

    /// Puts those into the replica's own `machine`, which must not lead. Returns false if they are of no use after all.
    pub fn replace_pages(&mut self, core: &Core, machine: &mut M, cx: &mut Host<M::Shared>) -> bool {
        let Fetch { mut draft, mut only, .. } = self.fetch.take().expect("it has pages");
        only.retain(|page| !draft.lost.contains(page));
        // The entries since may be trimmed, or the peer may be of another history.
        if only.is_empty() || core.log().position(draft.at.index) != Some(draft.at) {
            self.try_later(cx);
            return false;
        }
        let entries = core.log().after(draft.at.index).take_while(|entry| entry.at.index <= core.applied());
        entries.for_each(|entry| draft.apply(entry, cx));
        machine.take_pages(&mut draft.machine, &only);
        self.replaced += only.len();
        self.note_pages(machine.unreadable_pages(), cx);
        true
    }
}
