//! Asks every node about itself, all at once. It needs no root, and a silent node delays it by a second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_transport::{ClusterFile, Endpoint, EndpointError, Event, Refusal};
use holdfast_wire::identity::{History, Kinship};
use holdfast_wire::keys::Bar;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{GroupId, Layout, Message, NodeId, Peer, View};

use crate::{Answer, Status, Survey};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond this many nodes the handshakes alone can take seconds on a small machine, so each one more adds some time.
const QUICK_NODES: usize = 32;
const TIMEOUT_PER_NODE: Duration = Duration::from_millis(10);
/// In a large cluster the answers may still be streaming in when the time is up.
const GRACE_AFTER_ANSWER: Duration = Duration::from_millis(200);
/// If no node answers and some are silent, it may be this machine that stood still. A dead node's refusal needs no handshake.
const SURVEYS_IN_SILENCE: u32 = 3;
/// By default the C library gives each of up to three name servers 5 s, twice.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(35);
const ASK_INTERVAL: Duration = Duration::from_millis(250);
const WAIT_INTERVAL: Duration = Duration::from_millis(50);
/// Asking a large cluster without a pause would keep it from becoming healthy.
const WAIT_PER_NODE: Duration = Duration::from_millis(1);
/// A view is large. It is asked of the root's replicas and, in case they are down, of about this many others.
/// If none of those answers, it is asked of as many of the nodes that have.
const SPARE_VIEWS: usize = 8;

/// Why a survey gave no status, or not the one that was waited for.
#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    /// This node says that our key was withdrawn, or it refused us and no other answered.
    #[error("node {0} cannot be used: {1}")]
    Denied(NodeId, Refusal),
    /// No node answered, and this one's name cannot be looked up.
    #[error(
        "no node answered, and {1}. That is node {0}'s host: check this machine's name servers and /etc/hosts"
    )]
    Unresolved(NodeId, String),
    /// None of this many nodes answered or refused.
    #[error(
        "none of the cluster's {0} nodes answered. Start them with `holdfast node` or `holdfast up`, \
         and check that this machine can reach their ports"
    )]
    Unreachable(usize),
    /// No node gave a status, and this many are replaying.
    #[error("no node can answer yet: {0} of the cluster's {1} run, and are still replaying their disks")]
    Replaying(usize, usize),
    /// The wait of this length ended, with this last status.
    #[error("the cluster is not healthy after {0:.0?}:\n{1}")]
    Unhealthy(Duration, Box<Status>),
}

/// Keeps its connections and the newest view from one survey to the next.
pub struct Surveyor {
    pub(crate) endpoint: Endpoint,
    layout: Layout,
    pub(crate) view: View,
    first_view: View,
    cluster: ClusterFile,
    /// What most of the nodes that answered last had.
    history: History,
    /// The histories whose views have accounted for every node of the cluster file. They go before any majority.
    complete: Vec<History>,
    /// What the root's caught-up voters have answered first, in the order of arrival: the tickets in each one's log.
    pub(crate) first_logs: Vec<(NodeId, Vec<u64>)>,
    /// Until then, surveys wait for the names that have yet to be looked up.
    lookups_due: Option<Instant>,
    /// For each node that did not answer the last survey, when the first one began that it has missed since.
    missed_since: BTreeMap<NodeId, Instant>,
    /// Asks every node for its view, and not only a few.
    pub asks_all_for_views: bool,
    /// How much longer than usual a silent node is waited for.
    pub patience: Duration,
}

impl Surveyor {
    /// Sets up networking only. No node is dialled until the first survey.
    pub fn new(cluster: &ClusterFile) -> Result<Surveyor, EndpointError> {
        let view = View::knowing(&cluster.layout, &cluster.added);
        Ok(Surveyor {
            endpoint: Endpoint::for_command(cluster)?,
            layout: cluster.layout.clone(),
            first_view: view.clone(),
            cluster: cluster.clone(),
            view,
            history: History::default(),
            complete: Vec::new(),
            first_logs: Vec::new(),
            lookups_due: None,
            missed_since: BTreeMap::new(),
            asks_all_for_views: false,
            patience: Duration::ZERO,
        })
    }

    /// Asks every node. It never fails: a node that does not answer is listed as such.
    pub fn survey(&mut self) -> Survey {
        let (began, stall) = (Instant::now(), self.layout.timing.timers().stall);
        let mut survey = self.survey_some(|_| true);
        let missed = survey.view.node_ids().filter(|&node| survey.status_of(node).is_none());
        self.missed_since =
            missed.map(|node| (node, *self.missed_since.get(&node).unwrap_or(&began))).collect();
        let is_long_missed =
            |node: &NodeId| self.missed_since.get(node).is_some_and(|&it| began >= it + stall);
        survey.heard_by_peers =
            Vec::from_iter(BTreeSet::from_iter(survey.heard_and_missed().filter(is_long_missed)));
        survey
    }

    /// The nodes that are not `wanted` count as silent.
    pub fn survey_some(&mut self, wanted: impl Fn(NodeId) -> bool) -> Survey {
        let mut survey = self.ask_all(&wanted);
        let histories = || {
            survey.answers.iter().filter_map(|answer| match answer {
                Answer::Status(status) => Some(&status.history),
                _ => None,
            })
        };
        let is_complete =
            |history: &History| self.complete.iter().any(|it| it.kinship(history) != Kinship::Unrelated);
        let kin =
            |history: &History| histories().filter(|it| it.kinship(history) != Kinship::Unrelated).count();
        // Asked of every node, this would take the square of their number.
        let mut distinct: Vec<&History> = histories().filter(|it| it.is_founded()).collect();
        distinct.dedup();
        if let Some(most) = distinct.into_iter().max_by_key(|it| (is_complete(it), kin(it), it.generation()))
        {
            self.history = most.clone();
        }
        if self.history.kinship(&self.view.history) == Kinship::Unrelated {
            self.view = self.first_view.clone();
            survey = self.ask_all(&wanted);
        }
        for answer in &mut survey.answers {
            if matches!(answer, Answer::Status(it) if it.history.kinship(&self.history) == Kinship::Unrelated)
            {
                *answer = Answer::Denied(Refusal::OtherHistory);
            }
        }
        survey
    }

    fn ask_all(&mut self, wanted: impl Fn(NodeId) -> bool) -> Survey {
        self.discard_late_answers();
        let (mut survey, has_view) = self.gather(&wanted, false);
        let answered = (0..survey.answers.len() as NodeId).filter(|&node| survey.status_of(node).is_some());
        let spares: Vec<NodeId> = answered.rev().take(SPARE_VIEWS).collect();
        if !has_view && !spares.is_empty() {
            self.gather(&|node| spares.contains(&node), true);
            // The new view may have other nodes.
            if self.view.version > survey.view.version {
                (survey, _) = self.gather(&wanted, false);
            }
        }
        survey
    }

    /// Also returns whether any node showed its view.
    fn gather(&mut self, wanted: &impl Fn(NodeId) -> bool, all_with_view: bool) -> (Survey, bool) {
        let mut has_view = false;
        let mut answers = Vec::new();
        let mut ask_at = Instant::now();
        // A node that joins a later history closes its links. So one whose link closes is asked once more.
        let (mut linked, mut asked_again) = (BTreeSet::new(), BTreeSet::new());
        let mut dialled_again = BTreeSet::new();
        let mut cold_pages = BTreeMap::new();
        let mut echoed = BTreeSet::new();
        let many_nodes = self.view.nodes.len().saturating_sub(QUICK_NODES) as u32;
        let mut deadline = ask_at + TIMEOUT + self.patience + TIMEOUT_PER_NODE * many_nodes;
        loop {
            answers.resize(self.view.nodes.len().max(self.first_view.nodes.len()), Answer::Silent);
            let silent = (0..).zip(&answers).filter(|(_, answer)| matches!(answer, Answer::Silent));
            let silent: Vec<NodeId> = silent
                .map(|(node, _)| node)
                .filter(|&node| wanted(node) && self.view.duty(node) != Duty::Removed)
                .collect();
            let now = Instant::now();
            if self.awaits_lookup(&silent, now) {
                deadline = deadline.max(now + ASK_INTERVAL + TIMEOUT);
            }
            if silent.is_empty() || now >= deadline {
                let replaying = Vec::from_iter(silent.iter().copied().filter(|node| echoed.contains(node)));
                for node in silent.into_iter().filter(|node| !echoed.contains(node)) {
                    answers[node as usize] = self.explain_silence(node);
                }
                let mut view = self.view.clone();
                if !self.cluster.salvage {
                    self.cluster.readdress(&mut view.nodes);
                }
                return (Survey { view, answers, heard_by_peers: Vec::new(), replaying }, has_view);
            }
            if now >= ask_at {
                self.ask(&silent, all_with_view);
                // A link keeps its order. So a node that sends these back, and no status before them, withholds it.
                for &node in silent.iter().filter(|node| linked.contains(*node)) {
                    self.endpoint.send(Peer::Node(node), &Message::TestBytes(Default::default()));
                }
                ask_at = now + ASK_INTERVAL;
            }
            linked.extend(silent.iter().copied().filter(|&node| self.endpoint.is_linked(Peer::Node(node))));
            self.endpoint.poll(ask_at.min(deadline) - now, |event| {
                let (node, answer) = match event {
                    Event::Message(Peer::Node(node), Message::ColdPages(pages)) => {
                        cold_pages.insert(node, pages);
                        return;
                    }
                    Event::Message(Peer::Node(node), Message::Status(mut status)) => {
                        status.cold_pages = cold_pages.remove(&node).unwrap_or(0);
                        has_view |= status.view.is_some();
                        let votes_in_root = status.replicas.iter().any(|it| {
                            it.group == GroupId::Root
                                && it.standing.is_confirmed()
                                && it.members.voters.contains(&node)
                        });
                        if votes_in_root && self.first_logs.iter().all(|(known, _)| *known != node) {
                            self.first_logs.push((node, status.logged_tickets.clone()));
                        }
                        if let Some(view) = &status.view
                            && view.accounts_for(self.first_view.nodes.len())
                            && !self.complete.contains(&view.history)
                        {
                            self.complete.push(view.history.clone());
                        }
                        let is_kin = |view: &View| {
                            [&self.history, &self.view.history]
                                .map(|it| it.kinship(&view.history))
                                .iter()
                                .all(|it| *it != Kinship::Unrelated)
                        };
                        if let Some(view) = status.view.take().filter(|view| is_kin(view)) {
                            take_newer(&mut self.view, *view);
                        }
                        linked.insert(node);
                        (node, Answer::Status(status))
                    }
                    Event::Message(Peer::Node(node), Message::TestBytes(_)) => {
                        echoed.insert(node);
                        return;
                    }
                    Event::LinkDown(Peer::Node(node))
                        if linked.contains(&node) && asked_again.insert(node) =>
                    {
                        ask_at = Instant::now();
                        (node, Answer::Silent)
                    }
                    Event::LinkDown(Peer::Node(node)) => (node, Answer::NotRunning),
                    // A removed node that still runs may have said so, with old news. The others have spoken by the next dial.
                    Event::Denied(node, Refusal::ItsKey(Bar::Removed(_))) if dialled_again.insert(node) => {
                        deadline = deadline.max(Instant::now() + TIMEOUT);
                        return;
                    }
                    Event::Denied(node, why) => (node, Answer::Denied(why)),
                    _ => return,
                };
                if let Some(slot) = answers.get_mut(node as usize) {
                    if matches!(slot, Answer::Silent) {
                        deadline = deadline.max(Instant::now() + GRACE_AFTER_ANSWER);
                    }
                    *slot = answer;
                }
            });
        }
    }

    /// A node's time to answer begins only once its address is known.
    fn awaits_lookup(&mut self, silent: &[NodeId], now: Instant) -> bool {
        let is_looking_up = silent.iter().any(|&node| self.endpoint.is_looking_up(node));
        self.lookups_due = is_looking_up.then(|| self.lookups_due.unwrap_or(now + LOOKUP_TIMEOUT));
        self.lookups_due.is_some_and(|due| now < due)
    }

    fn explain_silence(&self, node: NodeId) -> Answer {
        let why = match self.endpoint.lookup_failure(node) {
            Some(error) => error.to_string().replace("failed to lookup address information: ", ""),
            None if self.endpoint.is_looking_up(node) => "no name server has answered".into(),
            None if self.endpoint.may_be_ignored_by(node) => return Answer::Denied(Refusal::Starting),
            None => return Answer::Silent,
        };
        let info =
            self.view.nodes.get(node as usize).unwrap_or_else(|| &self.first_view.nodes[node as usize]);
        Answer::Unresolved(format!("this machine cannot look up the name {} ({why})", info.machine()))
    }

    /// Fails only if no node answered.
    pub fn status(&mut self) -> Result<Status, SurveyError> {
        let survey = self.reach()?;
        Ok(Status::new(&self.layout, &survey))
    }

    /// A survey that some node answered.
    pub fn reach(&mut self) -> Result<Survey, SurveyError> {
        let began = Instant::now();
        let mut survey = self.survey();
        for _ in 1..SURVEYS_IN_SILENCE {
            let is_silent = |answer| matches!(answer, &Answer::Silent);
            if survey.statuses().next().is_none() && survey.answers.iter().any(is_silent) {
                survey = self.survey();
            }
        }
        // Only a second look tells a node that has just stopped from one that is out of this machine's reach.
        if survey.heard_and_missed().any(|node| !survey.heard_by_peers.contains(&node)) {
            std::thread::sleep(self.layout.timing.timers().stall.saturating_sub(began.elapsed()));
            survey = self.survey();
        }
        // A removed node hears of no revocation, and its answer alone would look like a cluster that is down.
        for (node, answer) in (0..).zip(&survey.answers) {
            if let Answer::Denied(why @ Refusal::OurKey(_)) = *answer {
                return Err(SurveyError::Denied(node, why));
            }
        }
        if survey.statuses().next().is_some() {
            return Ok(survey);
        }
        if !survey.replaying.is_empty() {
            return Err(SurveyError::Replaying(survey.replaying.len(), survey.view.node_ids().count()));
        }
        let denied = (0..).zip(&survey.answers).find_map(|(node, answer)| match answer {
            Answer::Denied(why) => Some(SurveyError::Denied(node, *why)),
            Answer::Unresolved(why) => Some(SurveyError::Unresolved(node, why.clone())),
            _ => None,
        });
        Err(denied.unwrap_or(SurveyError::Unreachable(survey.answers.len())))
    }

    /// Surveys again and again until the cluster is healthy, or `timeout` has passed.
    pub fn wait_healthy(&mut self, timeout: Duration) -> Result<Status, SurveyError> {
        self.wait_until(timeout, |status| status.healthy)
    }

    /// The same, until programs can attach as well: no restore is under way.
    pub fn wait_open(&mut self, timeout: Duration) -> Result<Status, SurveyError> {
        self.wait_until(timeout, |status| status.healthy && !status.restoring)
    }

    fn wait_until(&mut self, timeout: Duration, holds: fn(&Status) -> bool) -> Result<Status, SurveyError> {
        let start = Instant::now();
        loop {
            match self.status() {
                Ok(status) if holds(&status) => return Ok(status),
                last if start.elapsed() >= timeout => {
                    return Err(SurveyError::Unhealthy(timeout, last?.into()));
                }
                _ => std::thread::sleep(WAIT_INTERVAL.max(WAIT_PER_NODE * self.view.nodes.len() as u32)),
            }
        }
    }

    /// Sends a message that has no answer. It leaves at once if the node is connected, and otherwise with the next survey.
    pub fn tell(&mut self, node: NodeId, message: &Message) {
        self.endpoint.send(Peer::Node(node), message);
        self.endpoint.flush();
    }

    fn ask(&mut self, nodes: &[NodeId], all_with_view: bool) {
        self.endpoint.set_nodes(&self.view.nodes);
        let stride = self.view.nodes.len().div_ceil(SPARE_VIEWS);
        for &node in nodes {
            let with_view = all_with_view
                || self.asks_all_for_views
                || (node as usize).is_multiple_of(stride)
                || self.view.root.members.contains(&node);
            self.endpoint.send(Peer::Node(node), &Message::AskStatus { with_view });
        }
    }

    /// What has arrived since the last survey may be from an incarnation that has ended.
    fn discard_late_answers(&mut self) {
        let mut heard = true;
        while std::mem::take(&mut heard) {
            self.endpoint.poll(Duration::ZERO, |_| heard = true);
        }
    }
}

/// A node that has not heard from the root since its start has no view, but its note may name nodes that nobody else does.
fn take_newer(view: &mut View, other: View) {
    if other.version > view.version {
        *view = other;
    } else if view.version == 0 {
        view.learn_of_nodes(&other.nodes);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::status::NodeStatus;

    use super::*;

    fn cluster_of_one() -> ClusterFile {
        let layout = Layout {
            nodes: crate::local::free_addresses(1).unwrap(),
            homes: 1,
            replicas: 1,
            space_bytes: 1 << 20,
            timing: Default::default(),
            cells: Default::default(),
        };
        ClusterFile::create(layout).unwrap()
    }

    #[test]
    fn a_node_that_withholds_only_its_status_is_said_to_replay() {
        let cluster = cluster_of_one();
        let mut node = Endpoint::listen(&cluster, 0).unwrap();
        let status = std::thread::spawn(move || {
            let mut surveyor = Surveyor::new(&cluster).unwrap();
            surveyor.patience = Duration::from_secs(1);
            surveyor.status()
        });
        while !status.is_finished() {
            let mut echoes = Vec::new();
            node.poll(Duration::from_millis(10), |event| {
                if let Event::Message(from, bytes @ Message::TestBytes(_)) = event {
                    echoes.push((from, bytes));
                }
            });
            echoes.iter().for_each(|(to, bytes)| node.send(*to, bytes));
            node.flush();
        }
        let error = status.join().unwrap().unwrap_err().to_string();
        assert!(error.contains("still replaying"), "{error}");
    }

    #[test]
    fn a_node_that_closes_its_link_in_a_survey_is_asked_again() {
        let cluster = cluster_of_one();
        let mut node = Endpoint::listen(&cluster, 0).unwrap();
        let survey = std::thread::spawn(move || {
            let mut surveyor = Surveyor::new(&cluster).unwrap();
            surveyor.patience = Duration::from_secs(30);
            surveyor.gather(&|_| true, false).0
        });
        let mut has_closed = false;
        while !survey.is_finished() {
            let mut asker = None;
            node.poll(Duration::from_millis(10), |event| {
                if let Event::Message(from, _) = event {
                    asker = Some(from);
                }
            });
            match asker {
                Some(_) if !std::mem::replace(&mut has_closed, true) => {
                    node.set_history(&History::default().branch(1))
                }
                Some(asker) => node.send(asker, &Message::Status(Box::<NodeStatus>::default())),
                None => {}
            }
        }
        assert!(survey.join().unwrap().status_of(0).is_some());
    }
}
