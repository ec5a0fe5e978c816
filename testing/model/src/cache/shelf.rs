//! What a compute node keeps of one home's pages, after `HomeCache` in the client's `cache/pages.rs`.

use smallvec::SmallVec;

use super::feed::{Change, Cursor, Notice};
use crate::cluster::{Claim, Rule, Rules, Span, Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shelf {
    /// The feed is applied up to here.
    cursor: Option<Cursor>,
    /// A subscribed page holds until this time.
    until: Time,
    /// The feed's last entries, ending at the cursor: whether each was of the model's page.
    recent: SmallVec<[bool; 8]>,
    /// Oldest first.
    versions: SmallVec<[Claim; 4]>,
    /// Where the feed stood when the newest version was subscribed.
    subscribed_at: Option<u8>,
}

impl Shelf {
    /// All that a look-up could return.
    pub fn claims(&self) -> impl DoubleEndedIterator<Item = Claim> {
        self.versions.iter().enumerate().map(|(place, &claim)| {
            let is_subscribed = self.subscribed_at.is_some() && place + 1 == self.versions.len();
            let until = if is_subscribed { claim.span.until.max(self.until) } else { claim.span.until };
            Claim { span: Span { until, ..claim.span }, ..claim }
        })
    }

    /// Whether a notice has made the page hold for longer than its home said when it sent it.
    pub fn is_extended(&self) -> bool {
        self.claims().ne(self.versions.iter().copied())
    }

    /// Another page of the home arrives, subscribed.
    pub fn insert_other(&mut self, cursor: Cursor, rules: Rules) {
        self.follow(cursor, rules);
    }

    pub fn insert(&mut self, claim: Claim, cursor: Option<Cursor>, rules: Rules) {
        let subscribed_at = cursor.and_then(|cursor| self.follow(cursor, rules));
        let newest = self.claims().next_back();
        match newest {
            Some(newest) if claim.span.until < newest.span.from => {
                // The code would keep a repeat too, until newer versions push it out.
                if !self.versions.contains(&claim) {
                    let place = self.versions.partition_point(|older| older.span.from <= claim.span.from);
                    self.versions.insert(place, claim);
                }
            }
            Some(newest) if claim.span.from <= newest.span.until => {
                self.versions.pop();
                self.versions.push(Claim { span: newest.span.hull(claim.span), ..newest });
                self.subscribed_at = self.subscribed_at.max(subscribed_at);
            }
            _ => {
                self.unsubscribe(self.until);
                self.versions.push(claim);
                self.subscribed_at = subscribed_at;
            }
        }
    }

    pub fn evict(&mut self) {
        self.versions.clear();
        self.subscribed_at = None;
    }

    /// Where a new subscription stands in the feed, unless it has ended already or may have.
    fn follow(&mut self, subscribed: Cursor, rules: Rules) -> Option<u8> {
        let cursor = match self.cursor {
            Some(cursor) if cursor.term > subscribed.term && rules.has(Rule::EarlierTermIsIgnored) => {
                return None;
            }
            Some(cursor) if cursor.term >= subscribed.term => cursor,
            _ => {
                self.restart(subscribed, rules);
                subscribed
            }
        };
        let missed = usize::from(cursor.sequence.saturating_sub(subscribed.sequence));
        let is_unchanged =
            missed <= self.recent.len() && !self.recent.iter().rev().take(missed).any(|&ours| ours);
        (is_unchanged || !rules.has(Rule::LatePageIsCheckedAgainstTheFeed)).then_some(subscribed.sequence)
    }

    /// Voids the subscription, and follows the feed from `cursor`.
    fn restart(&mut self, cursor: Cursor, rules: Rules) {
        let is_gap = self.cursor.is_some_and(|last| last.term == cursor.term);
        if rules.has(if is_gap { Rule::GapVoidsSubscriptions } else { Rule::NewTermVoidsSubscriptions }) {
            self.unsubscribe(self.until);
        }
        self.cursor = Some(cursor);
        self.until = Time::ZERO;
        self.recent.clear();
    }

    pub fn apply(&mut self, notice: &Notice, rules: Rules) {
        let Some(cursor) = self.cursor.filter(|cursor| cursor.term <= notice.cursor.term) else { return };
        let unseen = usize::from(notice.cursor.sequence.saturating_sub(cursor.sequence));
        let follows_on = |len| {
            cursor.term == notice.cursor.term && (unseen <= len || !rules.has(Rule::NoticeMustFollowOn))
        };
        let Some(changed) = notice.changed.as_ref().filter(|changed| follows_on(changed.len())) else {
            if notice.cursor > cursor {
                self.restart(notice.cursor, rules);
            }
            return;
        };
        for (sequence, &change) in (cursor.sequence..).zip(&changed[changed.len().saturating_sub(unseen)..]) {
            self.recent.push(change != Change::Other);
            if let Change::Ours(held_until) = change
                && self.subscribed_at.is_some_and(|since| since <= sequence)
            {
                let is_capped = rules.has(Rule::CacheBelievesNoTimePastTheNotice);
                self.unsubscribe(if is_capped { held_until.min(notice.until) } else { held_until });
            }
        }
        self.cursor = Some(cursor.max(notice.cursor));
        self.until = self.until.max(notice.until);
    }

    fn unsubscribe(&mut self, held_until: Time) {
        if let (Some(_), Some(newest)) = (self.subscribed_at.take(), self.versions.last_mut()) {
            newest.span.until = newest.span.until.max(held_until);
        }
    }
}
