//! Asking the nodes which keys are in use, and telling them which are revoked. It needs no root.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_transport::Event;
use holdfast_wire::disk::Members;
use holdfast_wire::keys::{Cutoffs, Key, KeyId, KeyMessage, KeyReport, Revocations};
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::surveyor::TIMEOUT;
use crate::{Survey, SurveyError, Surveyor};

const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that answers may take to write a revocation to its disk.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);

/// What the nodes say about keys.
pub struct KeySurvey {
    /// Of each node that answered.
    pub reports: BTreeMap<NodeId, KeyReport>,
    /// The other nodes, but for the removed ones.
    pub silent: Vec<NodeId>,
    /// The latest that the nodes have shown.
    root: Members,
}

impl KeySurvey {
    /// Each key that a node serves with or has a link to, and the number of those links.
    pub fn in_use(&self) -> BTreeMap<Key, u32> {
        let mut keys: BTreeMap<Key, u32> = BTreeMap::new();
        for report in self.reports.values() {
            keys.entry(report.own).or_default();
            for (&key, links) in &report.linked {
                *keys.entry(key).or_default() += links;
            }
        }
        keys
    }

    /// The nodes that are not known to have all these revocations on their disks.
    pub fn lacking(&self, ids: &BTreeSet<KeyId>) -> Vec<NodeId> {
        let behind = self.reports.iter().filter(|(_, report)| !report.saved.is_superset(ids));
        behind.map(|(&node, _)| node).chain(self.silent.iter().copied()).collect()
    }

    /// Whether most of the root's voters have reported so. Each commit needs one of those, and no machine has them all.
    pub fn holds_for_most_of_root(&self, holds: impl Fn(&KeyReport) -> bool) -> bool {
        self.root.has_quorum(|node| self.reports.get(&node).is_some_and(&holds))
    }

    /// Whether these revocations are done: most of the root has them on its disks.
    pub fn has_withdrawn(&self, ids: &BTreeSet<KeyId>) -> bool {
        self.holds_for_most_of_root(|report| report.saved.is_superset(ids))
    }
}

/// The view does not tell voters from learners, and after a power loss there is none.
fn latest_root(survey: &Survey) -> Members {
    let replicas =
        survey.statuses().flat_map(|status| &status.replicas).filter(|it| it.group == GroupId::Root);
    let root = &survey.view.root;
    match replicas.map(|it| &it.members).filter(|it| !it.voters.is_empty()).max_by_key(|it| it.changed_at) {
        Some(members) if members.changed_at >= root.changed_at => members.clone(),
        _ => Members { voters: root.members.clone(), ..Members::default() },
    }
}

impl Surveyor {
    /// Call this often between surveys that are far apart, or its links keep their old key and hold up a rotation.
    pub fn follow_keys(&mut self) {
        self.endpoint.poll(Duration::ZERO, drop);
    }

    /// Fails only if no node answers.
    pub fn survey_keys(&mut self) -> Result<KeySurvey, SurveyError> {
        self.tell_and_ask(&[])
    }

    /// Has every node and program read its file again. Returns once `is_done`, or when nothing has changed for `patience`.
    pub fn reload_keys(
        &mut self,
        patience: Duration,
        is_done: impl Fn(&KeySurvey) -> bool,
    ) -> Result<KeySurvey, SurveyError> {
        let mut seen: Vec<BTreeSet<Key>> = Vec::new();
        let mut changed_at = Instant::now();
        loop {
            let survey = self.tell_and_ask(&[KeyMessage::Reload { renews: false }])?;
            let keys = BTreeSet::from_iter(survey.in_use().into_keys());
            if !seen.contains(&keys) {
                seen.push(keys);
                changed_at = Instant::now();
            }
            if is_done(&survey) || changed_at.elapsed() >= patience {
                return Ok(survey);
            }
            std::thread::sleep(ASK_INTERVAL);
        }
    }

    /// Revokes keys, or retires authorities. Returns once each node that answers has that on its disk, or has had ample time.
    pub fn revoke(&mut self, ids: &BTreeSet<KeyId>) -> Result<KeySurvey, SurveyError> {
        self.withdraw(None, ids)
    }

    /// Bars the keys that these nodes were granted before these times, and revokes `receipt`, which must be nobody's key.
    ///
    /// A report lists no cutoffs. But a node hears of them before the receipt, and saves both in one file.
    pub fn cut_off(&mut self, cutoffs: Cutoffs, receipt: KeyId) -> Result<KeySurvey, SurveyError> {
        self.withdraw(Some(cutoffs), &[receipt].into())
    }

    fn withdraw(
        &mut self,
        cutoffs: Option<Cutoffs>,
        ids: &BTreeSet<KeyId>,
    ) -> Result<KeySurvey, SurveyError> {
        let began = Instant::now();
        let revoked = KeyMessage::Revoked(Revocations { ids: ids.clone(), ..Revocations::default() });
        let news = Vec::from_iter(cutoffs.map(KeyMessage::Cutoffs).into_iter().chain([revoked]));
        loop {
            let survey = self.tell_and_ask(&news)?;
            if survey.lacking(ids) == survey.silent || began.elapsed() >= SAVE_TIMEOUT {
                return Ok(survey);
            }
            std::thread::sleep(ASK_INTERVAL);
        }
    }

    fn tell_and_ask(&mut self, news: &[KeyMessage]) -> Result<KeySurvey, SurveyError> {
        let survey = self.reach()?;
        let mut awaited = BTreeSet::from_iter(survey.statuses().map(|status| status.node));
        let mut reports: BTreeMap<NodeId, KeyReport> = BTreeMap::new();
        let (mut ask_at, mut deadline) = (Instant::now(), Instant::now() + TIMEOUT);
        while !awaited.is_empty() && Instant::now() < deadline {
            if Instant::now() >= ask_at {
                ask_at = Instant::now() + ASK_INTERVAL;
                for message in news.iter().cloned().chain([KeyMessage::Ask]) {
                    let message = Message::Keys(Box::new(message));
                    awaited.iter().for_each(|&node| self.endpoint.send(Peer::Node(node), &message));
                }
            }
            self.endpoint.poll(ask_at.saturating_duration_since(Instant::now()), |event| {
                if let Event::Message(Peer::Node(node), Message::Keys(message)) = event
                    && let KeyMessage::Report(report) = *message
                    && awaited.remove(&node)
                {
                    reports.insert(node, report);
                    deadline = Instant::now() + TIMEOUT;
                }
            });
        }
        let silent = survey.view.node_ids().filter(|node| !reports.contains_key(node)).collect();
        Ok(KeySurvey { reports, silent, root: latest_root(&survey) })
    }
}
