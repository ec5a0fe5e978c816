//! The commits that only their votes show.
//!
//! A try has committed once every participant's yes is durable, and its program may be told so at once. If its process then
//! dies, and one of its homes is blocked for good, no decision is ever sent and no replica enacts one.

use holdfast_wire::ids::TryKey;
use holdfast_wire::message::{HomeReply, Participant, Participants, Prepare, Vote};
use holdfast_wire::{HomeId, Peer, Term, Time};
use rustc_hash::FxHashMap;

use super::history::Times;

#[derive(Default)]
pub struct Votes {
    participants: FxHashMap<TryKey, Participants>,
    /// The voters that have reported holding each yes.
    holders: FxHashMap<(TryKey, HomeId), Vec<Peer>>,
    /// The proposal of each yes that is durable.
    proposals: FxHashMap<(TryKey, HomeId), Time>,
    /// The latest term in which each home has said that it serves.
    terms: FxHashMap<HomeId, Term>,
}

impl Votes {
    pub fn note_prepare(&mut self, prepare: &Prepare) {
        self.participants.entry(prepare.key).or_insert_with(|| prepare.participants.clone());
    }

    pub fn note_serving(&mut self, home: HomeId, term: Term) {
        let latest = self.terms.entry(home).or_insert(term);
        *latest = term.max(*latest);
    }

    pub fn hear(&mut self, by: Peer, home: HomeId, reply: &HomeReply) {
        match *reply {
            HomeReply::Vote(key, Vote::Yes(proposal)) => _ = self.proposals.insert((key, home), proposal),
            HomeReply::Held { key, proposal, quorum } => {
                let holders = self.holders.entry((key, home)).or_default();
                if !holders.contains(&by) {
                    holders.push(by);
                }
                if holders.len() >= quorum.into() {
                    self.proposals.insert((key, home), proposal);
                }
            }
            _ => {}
        }
    }

    /// Adds the commits that wait for a home which has no leader. Where all serve, the replicas must show a commit themselves.
    pub fn add_stranded(&self, times: &mut Times, is_served: impl Fn(HomeId) -> bool) {
        for (&key, participants) in &self.participants {
            if !times.contains_key(&key)
                && let Some(time) = self.time_of(key, participants)
                && participants.iter().any(|it| !is_served(it.home))
                && !self.was_due(participants)
            {
                times.insert(key, time);
            }
        }
    }

    /// The greatest proposal, if every participant has voted yes.
    fn time_of(&self, key: TryKey, participants: &Participants) -> Option<Time> {
        let mut proposals = participants.iter().map(|it| self.proposals.get(&(key, it.home)));
        proposals.try_fold(Time::ZERO, |time, proposal| Some(time.max(*proposal?)))
    }

    /// A sole participant needs nobody's word, so any later leader has enacted the commit before it serves.
    fn was_due(&self, participants: &Participants) -> bool {
        let has_served_since = |it: Participant| self.terms.get(&it.home).is_some_and(|&term| term > it.term);
        participants.iter().count() == 1 && participants.iter().all(has_served_since)
    }
}
