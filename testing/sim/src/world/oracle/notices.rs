//! What notices say of the subscribed pages and lines, whether or not any cache still has those.

use std::collections::BTreeMap;

use holdfast_wire::message::{Change, FeedCursor, Notice, Subscriber};
use holdfast_wire::space::{Lines, PageNo};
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

/// A subscription's page, its lines, and the place at which it began.
type Key = (PageNo, u64, u64);

#[derive(Default)]
pub struct Notices {
    /// For each leader's feed and each cache, the subscriptions that no notice has ended.
    open: FxHashMap<(HomeId, Term, Subscriber), BTreeMap<Key, Subscription>>,
    ended: Vec<Claim>,
}

impl Notices {
    /// `claim` covers what was subscribed, at one time at which it was current.
    pub fn subscribe(&mut self, home: HomeId, subscriber: Subscriber, cursor: FeedCursor, claim: Claim) {
        let feed = self.open.entry((home, cursor.term, subscriber)).or_default();
        let key = (claim.extent.page, claim.extent.lines(), cursor.sequence);
        feed.entry(key).or_insert(Subscription { checked_to: cursor.sequence, claim });
    }

    pub fn hear(&mut self, home: HomeId, subscriber: Subscriber, notice: &Notice, at: Micros) {
        let feed = self.open.get_mut(&(home, notice.cursor.term, subscriber));
        let (Some(feed), Some(changed)) = (feed, &notice.changed) else { return };
        let mut rests = Vec::new();
        feed.retain(|&(page, mask, _), it| {
            if it.checked_to < notice.since {
                return true;
            }
            let ends_it = |change: &&Change| {
                change.sequence >= it.checked_to && change.lines.page == page && change.lines.mask & mask != 0
            };
            let Some(change) = changed.iter().find(ends_it) else {
                it.checked_to = it.checked_to.max(notice.cursor.sequence);
                it.claim.extend(notice.until.time(), at);
                return true;
            };
            it.claim.extend(change.held_until.time(), at);
            self.ended.push(it.claim.clone());
            // A page is lost whole, but the other lines of a read stay subscribed.
            if it.claim.kind != PAGE_NOTICE {
                let rest = Lines { page, mask: mask & !change.lines.mask };
                rests.extend(
                    rest.extents().map(|extent| (change.sequence, Claim { extent, ..it.claim.clone() })),
                );
            }
            false
        });
        for (sequence, claim) in rests {
            self.subscribe(home, subscriber, FeedCursor { sequence, ..notice.cursor }, claim);
        }
    }

    pub fn judge(&self, history: &History) {
        let open = self.open.values().flat_map(BTreeMap::values).map(|it| &it.claim);
        open.chain(&self.ended).for_each(|claim| claim.judge(history));
    }
}

/// The kinds of claim that notices make.
pub const PAGE_NOTICE: &str = "notice";
pub const LINE_NOTICE: &str = "notice of lines";
