//! The root's part in a [growth](holdfast_wire::view::size) of the space: it ends each stage once every live epoch follows it.
//!
//! The programs repeat their word with each beat, so a successor soon knows as much.

use std::collections::BTreeMap;

use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::process_of;
use holdfast_wire::ids::Epoch;
use holdfast_wire::view::size::Stage;
use holdfast_wire::view::{Change, View};

#[derive(Debug, Default)]
pub(super) struct Followers {
    /// The stage that the answers are about.
    since: u64,
    answers: BTreeMap<Epoch, bool>,
}

impl Followers {
    pub fn hear(&mut self, peer: u64, epoch: Epoch, since: u64, follows: bool, view: &View) {
        let is_holder = view.computes.get(&epoch).is_some_and(|it| process_of(it.peer) == process_of(peer));
        let is_current = |stage| follows || stage == Stage::Reserve;
        if is_holder && view.size.growth.is_some_and(|it| it.since == since && is_current(it.stage)) {
            if self.since != since {
                *self = Followers { since, answers: BTreeMap::new() };
            }
            self.answers.insert(epoch, follows);
        }
    }

    /// The view must be the last, or a program that is about to join would go unasked.
    pub fn next_change(&self, view: &View) -> Option<Change> {
        let since = view.size.growth?.since;
        let answer = |epoch| self.answers.get(epoch).copied().filter(|_| self.since == since);
        let refuser = view.computes.keys().find(|&epoch| answer(epoch) == Some(false)).copied();
        let have_all =
            view.computes.keys().all(|epoch| answer(epoch).is_some()) || planted(Bug::GrowthAwaitsNobody);
        (refuser.is_some() || have_all).then_some(Change::StageEnded { since, refuser })
    }
}
