//! Working in batches: a round's requests wait here, so that the memory that they need is [fetched](crate::home::warming) together.
//!
//! They are then handled in the order in which they came, so to the protocol this is only a slow network.

use bytes::Bytes;
use holdfast_wire::ids::{Peer, TryKey};
use holdfast_wire::message::HomeRequest;
use holdfast_wire::ops::Op;
use holdfast_wire::space::{Extent, PageNo};
use holdfast_wire::time::Time;

use super::Leader;
use crate::home::state::{Command, State};
use crate::home::warming::warm;
use crate::host::Host;

/// Enough to overlap their misses, and few enough for what they fetch to stay in the cache.
const MAX_WAITING_REQUESTS: usize = 128;

/// The lists after the first are empty between batches, and kept for their capacity.
#[derive(Default)]
pub(super) struct Inbox {
    requests: Vec<(Peer, HomeRequest)>,
    commands: Vec<Command>,
    decided: Vec<TryKey>,
    written: Vec<Extent>,
    validated: Vec<PageNo>,
}

impl Leader {
    #[inline]
    pub fn receive(&mut self, from: Peer, request: HomeRequest, state: &mut State, cx: &mut Host) {
        self.inbox.requests.push((from, request));
        if self.inbox.requests.len() == MAX_WAITING_REQUESTS {
            self.empty_inbox(state, cx);
        }
    }

    pub fn empty_inbox(&mut self, state: &mut State, cx: &mut Host) {
        if self.inbox.requests.is_empty() {
            return;
        }
        self.warm_requests(state);
        let mut requests = std::mem::take(&mut self.inbox.requests);
        for (from, request) in requests.drain(..) {
            self.handle_request(from, request, state, cx);
        }
        self.inbox.requests = requests;
    }

    fn warm_requests(&mut self, state: &State) {
        let Inbox { requests, decided, written, validated, .. } = &mut self.inbox;
        for (_, request) in requests {
            match request {
                HomeRequest::Decide(key, _) => decided.push(*key),
                // The ops are not known to be valid yet, so nothing is worked out from them.
                HomeRequest::Prepare(prepare) => validated.extend(prepare.ops.iter().filter_map(Op::page)),
                _ => {}
            }
        }
        decided.iter().filter_map(|key| self.open.get(key)).for_each(warm);
        state.warm_tries(decided, written);
        validated.drain(..).for_each(|page| state.pages.warm_record(page));
        written.iter().for_each(|extent| self.locks.warm(extent.page));
        state.pages.warm(written.iter().copied(), Time::ZERO);
        written.clear();
        decided.clear();
    }

    pub fn apply_entry(&mut self, data: &Bytes, state: &mut State, cx: &mut Host) {
        let mut commands = std::mem::take(&mut self.inbox.commands);
        commands.extend(self.batch.of_entry(data));
        for command in &commands {
            match command {
                Command::Prepare(yes) => self.open.get(&yes.key).into_iter().for_each(warm),
                Command::Decide(key, _) => state.prepared.get(key).into_iter().for_each(warm),
                _ => {}
            }
        }
        for command in &commands {
            if let Command::Decide(key, _) = command {
                // Freeing the ops writes to their start.
                state.prepared.get(key).and_then(|it| it.yes.ops.packed().first()).into_iter().for_each(warm);
            }
        }
        commands.drain(..).for_each(|command| self.apply(command, state, cx));
        self.inbox.commands = commands;
    }
}
