//! Forgetting commits when the root's marks stand still.
//!
//! A home keeps a commit's record until no other participant can ask about it. Usually the root sums that up, as one time for each home.
//! But one try in doubt pins its home's time, and a home that cannot reach the root reports none. Every later commit with that home
//! would be kept for as long as the outage lasts.
//!
//! So a leader that has many old records asks the homes that they wait for. Each answers with a time and the few tries that are
//! exceptions to it. What is kept then depends on the tries in doubt, and not on how long they have been so.
//!
//! While one home stands still, every home has a try in doubt, and so all would ask all. Looking through the records for each answer would
//! then stop more homes. So the answers are logged together, and many homes are asked only for many records.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, Term};
use holdfast_wire::message::{HomeRequest, Mark, Message, Participants, Way};
use holdfast_wire::time::{Now, Time};

use crate::home::outcomes::Commits;
use crate::host::Host;

/// However small its budget, a home keeps this many times the records that make it ask.
const LEAST_ASKS_WORTH: usize = 16;

pub(super) struct Forgetting {
    home: HomeId,
    /// When the records were last looked through, by both clocks. Those from before then are old.
    looked_at: (Now, Time),
    /// The homes that were asked then, and have not answered.
    unanswered: BTreeSet<HomeId>,
    /// Those among them that hold back more than there is room for.
    shunned: BTreeSet<HomeId>,
    /// The answers that are yet to be logged, each with its leader's term, and when they stop waiting for the rest.
    answers: BTreeMap<HomeId, (Mark, Term)>,
    log_at: Now,
}

impl Forgetting {
    pub fn new(home: HomeId, now: Now) -> Forgetting {
        Forgetting {
            home,
            looked_at: (now, Time::ZERO),
            unanswered: BTreeSet::new(),
            shunned: BTreeSet::new(),
            answers: BTreeMap::new(),
            log_at: now,
        }
    }

    /// Asks each home that holds back many old records. This home is one of them while it has a try in doubt.
    pub fn tick(&mut self, commits: &Commits, time: Time, cx: &mut Host) {
        if cx.clock.now < self.looked_at.0 + cx.timers.stall {
            return;
        }
        let (_, old_below) = std::mem::replace(&mut self.looked_at, (cx.clock.now, time));
        let least = cx.shared.config.held_commits;
        let most = (cx.budget.log_bytes / Commits::RECORD_BYTES).max(LEAST_ASKS_WORTH * least);
        let silent = std::mem::take(&mut self.unanswered);
        self.shunned.clear();
        let counts = (0..).zip(commits.held_back(old_below, cx.view.homes.len()));
        let holders = Vec::from_iter(counts.filter(|&(_, count)| count >= least));
        if commits.count() < least * holders.len() {
            return;
        }
        for (home, count) in holders {
            if count > most && silent.contains(&home) {
                self.shunned.insert(home);
            }
            let way = if silent.contains(&home) { Way::AnyWay } else { Way::Straight };
            let ask = HomeRequest::AskMark { asker: self.home, way };
            cx.send_to_hosts(GroupId::Home(home), &Message::between_homes(home, ask));
            self.unanswered.insert(home);
        }
    }

    pub fn gather(&mut self, mark: Mark, term: Term, cx: &Host) {
        if self.answers.is_empty() {
            self.log_at = (cx.clock.now + cx.timers.retry).min(self.looked_at.0 + cx.timers.stall);
        }
        let is_later = self.answers.get(&mark.home).is_none_or(|&(_, other)| other < term);
        if is_later && self.unanswered.contains(&mark.home) {
            self.answers.insert(mark.home, (mark, term));
        }
    }

    /// The answers that are to be logged now. A leader from before a force knows nothing of its successor's tries.
    pub fn take_marks(&mut self, commits: &Commits, cx: &Host) -> Vec<Mark> {
        let awaits_more = self.answers.len() < self.unanswered.len() && cx.clock.now < self.log_at;
        if self.answers.is_empty() || awaits_more {
            return Vec::new();
        }
        let mut answers = std::mem::take(&mut self.answers);
        for to in commits.participants().filter(|to| generation(to.term) > generation(0)) {
            if answers.get(&to.home).is_some_and(|&(_, term)| generation(to.term) > generation(term)) {
                answers.remove(&to.home);
            }
        }
        answers.retain(|&home, &mut (_, term)| {
            let known = cx.view.group(GroupId::Home(home)).and_then(|group| group.leader);
            known.is_some_and(|(_, known)| generation(known) == generation(term))
        });
        self.shunned.retain(|home| !answers.contains_key(home));
        self.unanswered.retain(|home| !answers.contains_key(home));
        answers.into_values().map(|(mark, _)| mark).collect()
    }

    /// Whether a try would add a record for which there is no room. Its program reaches a home that neither this one nor the root does.
    #[inline]
    pub fn refuses(&self, participants: &Participants) -> bool {
        !self.shunned.is_empty() && participants.iter().any(|to| self.shunned.contains(&to.home))
    }
}
