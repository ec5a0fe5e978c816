//! What notices say of the subscribed pages, whether or not any cache still has those.

use std::collections::BTreeMap;

use holdfast_wire::message::{FeedCursor, Notice};
use holdfast_wire::space::PageNo;
use holdfast_wire::{HomeId, Term};
use rustc_hash::FxHashMap;

use super::claims::Claim;
use super::history::History;
use crate::Micros;

struct Subscription {
    /// No entry of the feed before this place has ended it.
    checked_to: u64,
    claim: Claim,
}

/// For each leader's feed, the subscriptions by their page and the place at which they began.
#[derive(Default)]
pub struct Notices(FxHashMap<(HomeId, Term), BTreeMap<(PageNo, u64), Subscription>>);

impl Notices {
    /// `claim` covers the whole page, at one time at which it was current.
    pub fn subscribe(&mut self, home: HomeId, cursor: FeedCursor, claim: Claim) {
        let feed = self.0.entry((home, cursor.term)).or_default();
        let checked_to = cursor.sequence;
        feed.entry((claim.extent.page, cursor.sequence)).or_insert(Subscription { checked_to, claim });
    }

    pub fn hear(&mut self, home: HomeId, notice: &Notice, at: Micros) {
        let (Some(feed), Some(changed)) = (self.0.get_mut(&(home, notice.cursor.term)), &notice.changed)
        else {
            return;
        };
        let first = notice.cursor.sequence - changed.len() as u64;
        for (&(page, _), it) in feed.iter_mut().filter(|(_, it)| it.checked_to >= first) {
            let mut unchecked = (first..).zip(changed).skip((it.checked_to - first) as usize);
            let (place, until) = match unchecked.find(|(_, (changed, _))| *changed == page) {
                Some((place, &(_, held_until))) => (place, held_until),
                None => (notice.cursor.sequence, notice.until),
            };
            it.checked_to = place;
            it.claim.extend(until.time(), at);
        }
    }

    pub fn judge(&self, history: &History) {
        self.0.values().flat_map(BTreeMap::values).for_each(|it| it.claim.judge(history));
    }
}
