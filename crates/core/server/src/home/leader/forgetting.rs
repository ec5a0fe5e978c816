//! Forgetting commits when the root's marks stand still.
//!
//! A home keeps a commit's record until no other participant can ask about it. Usually the root sums that up, as one time for each home.
//! But one try in doubt pins its home's time, and a home that cannot reach the root reports none. Every later commit with that home
//! would be kept for as long as the outage lasts.
//!
//! So a leader that has many old records asks the homes that they wait for. Each answers with a time and the few tries that are
//! exceptions to it. What is kept then depends on the tries in doubt, and not on how long they have been so.

use std::collections::BTreeSet;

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
}

impl Forgetting {
    pub fn new(home: HomeId, now: Now) -> Forgetting {
        Forgetting {
            home,
            looked_at: (now, Time::ZERO),
            unanswered: BTreeSet::new(),
            shunned: BTreeSet::new(),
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
        for (home, count) in commits.held_back(old_below).into_iter().filter(|&(_, count)| count >= least) {
            if count > most && silent.contains(&home) {
                self.shunned.insert(home);
            }
            let way = if silent.contains(&home) { Way::AnyWay } else { Way::Straight };
            let ask = HomeRequest::AskMark { asker: self.home, way };
            cx.send_to_hosts(GroupId::Home(home), &Message::between_homes(home, ask));
            self.unanswered.insert(home);
        }
    }

    /// Whether the answer is to be logged. A leader from before a force knows nothing of its successor's tries.
    pub fn accepts(&mut self, mark: &Mark, term: Term, commits: &Commits, cx: &Host) -> bool {
        let known = cx.view.group(GroupId::Home(mark.home)).and_then(|group| group.leader);
        let is_current = known.is_some_and(|(_, known)| generation(known) == generation(term))
            && !commits.has_participant(|it| it.home == mark.home && generation(it.term) > generation(term));
        if is_current {
            self.shunned.remove(&mark.home);
        }
        is_current && self.unanswered.remove(&mark.home)
    }

    /// Whether a try would add a record for which there is no room. Its program reaches a home that neither this one nor the root does.
    #[inline]
    pub fn refuses(&self, participants: &Participants) -> bool {
        !self.shunned.is_empty() && participants.iter().any(|to| self.shunned.contains(&to.home))
    }
}
