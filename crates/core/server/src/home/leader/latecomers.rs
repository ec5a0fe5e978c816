//! Prepares that have been on their way for so long that their program may be dead.
//!
//! A [lease](holdfast_wire::lease) orders such a try before its fence, but a home that cannot hear the root would still accept it
//! minutes after the crash. So each prepare echoes a reading of this node's clock, and one whose echo is old waits here until its
//! coordinator has echoed a young one. A large try on a narrow link pays a round trip for that, and a dead program's is dropped.
//!
//! To the protocol that is only a slow or lost message. So the clock can keep a prepare out, and never lets one in.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{Epoch, Peer, TryId, TryKey};
use holdfast_wire::message::{HomeReply, Prepare};
use holdfast_wire::time::{Now, Reading};

use super::Leader;
use crate::home::state::State;
use crate::host::Host;

const CHALLENGE_INTERVAL: Duration = Duration::from_millis(200);
/// The echo may be queued behind other large tries.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// For each coordinator. Any more are dropped.
const MAX_PREPARES: usize = 4096;

pub(super) type Latecomers = BTreeMap<Peer, Held>;

pub(super) struct Held {
    /// In the order in which they came.
    prepares: Vec<Prepare>,
    since: Now,
    challenge_at: Now,
}

fn is_young(echo: Reading, cx: &Host) -> bool {
    cx.clock.reading.since(echo) <= cx.shared.config.max_echo_age
}

impl Leader {
    #[inline]
    pub(super) fn screen_prepare(&mut self, from: Peer, prepare: Prepare, state: &State, cx: &mut Host) {
        let epoch = prepare.key.epoch;
        if prepare.echo.is_some_and(|echo| is_young(echo, cx)) {
            self.admit_latecomers(from, Some(epoch), state, cx);
        } else if self.is_named_in(&prepare) && !cx.view.is_fenced(epoch) {
            return self.hold(from, prepare, cx);
        }
        self.receive_prepare(from, prepare, state, cx);
    }

    fn hold(&mut self, from: Peer, prepare: Prepare, cx: &mut Host) {
        let none = Held { prepares: Vec::new(), since: cx.clock.now, challenge_at: cx.clock.now };
        let held = self.latecomers.entry(from).or_insert(none);
        if held.prepares.len() < MAX_PREPARES {
            held.prepares.push(prepare);
        }
        self.challenge_latecomers(cx);
    }

    pub(super) fn challenge_latecomers(&mut self, cx: &mut Host) {
        let mut latecomers = std::mem::take(&mut self.latecomers);
        latecomers.retain(|_, held| !held.prepares.is_empty() && cx.clock.now < held.since + MAX_WAIT);
        for (&coordinator, held) in &mut latecomers {
            if cx.clock.now >= held.challenge_at {
                held.challenge_at = cx.clock.now + CHALLENGE_INTERVAL;
                self.reply(coordinator, HomeReply::Challenge(cx.clock.reading), cx);
            }
        }
        self.latecomers = latecomers;
    }

    pub(super) fn handle_echo(
        &mut self,
        from: Peer,
        echo: Reading,
        live: Option<Epoch>,
        state: &State,
        cx: &mut Host,
    ) {
        if is_young(echo, cx) {
            self.admit_latecomers(from, live, state, cx);
        }
    }

    /// Those of any other epoch are dropped.
    #[inline]
    fn admit_latecomers(&mut self, from: Peer, live: Option<Epoch>, state: &State, cx: &mut Host) {
        let Some(held) = self.latecomers.remove(&from) else { return };
        for prepare in held.prepares.into_iter().filter(|prepare| Some(prepare.key.epoch) == live) {
            self.receive_prepare(from, prepare, state, cx);
        }
    }

    /// A coordinator's question is right behind a slow prepare, and answering it would abort the try. It is asked again.
    pub(super) fn holds_latecomer(&self, coordinator: Peer, id: TryId) -> bool {
        let has_id = |prepare: &Prepare| {
            prepare.key.epoch == id.epoch && prepare.witness.is_some_and(|it| it.serial == id.serial)
        };
        self.latecomers.get(&coordinator).is_some_and(|held| held.prepares.iter().any(has_id))
    }

    #[inline]
    pub(super) fn drop_latecomer(&mut self, coordinator: Peer, key: TryKey) {
        if let Some(held) = self.latecomers.get_mut(&coordinator) {
            held.prepares.retain(|prepare| prepare.key != key);
        }
    }
}
