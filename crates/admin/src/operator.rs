//! Giving the root an order, and telling how far it has been carried out.

use std::time::{Duration, Instant};

use holdfast_server::placement::{Facts, GroupFacts, NodeFacts, Planner, Presence};
use holdfast_transport::{ClusterFile, EndpointError};
use holdfast_wire::message::RootRequest;
use holdfast_wire::view::absentees::Word;
use holdfast_wire::view::orders::{Order, Step};
use holdfast_wire::{GroupId, Layout, Message, NodeId, View};

use crate::{NodeState, Status, Survey, SurveyError, Surveyor};

/// How long the root may be without a leader, or deaf to an order.
const ORDER_TIMEOUT: Duration = Duration::from_secs(20);
const ORDER_INTERVAL: Duration = Duration::from_millis(50);
/// Well over the time that a change takes to reach the copies of the view that a survey sees.
const VIEW_LAG: Duration = Duration::from_millis(300);
const MAX_FORESEEN_STEPS: usize = 200;

/// Why an order was not given, or is not known to have taken effect.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    /// The cluster could not be looked at.
    #[error(transparent)]
    Survey(#[from] SurveyError),
    /// The wish cannot be met, for this reason, so nothing more was ordered.
    #[error("{0}")]
    Refused(String),
    /// Another command's order has taken effect, and no node had it at this one's first look.
    #[error(
        "another command's order has taken effect, which the nodes in reach did not have when this one began. It may be \
         the later one, so this one orders nothing more. Look at `holdfast status`, and run it again if it is still wanted"
    )]
    Overtaken,
    /// The order was sent, and may yet take effect. This is how the cluster looked last.
    #[error("the root has not confirmed the order. Run this again once it has a leader:\n{0}")]
    Unconfirmed(Box<Status>),
}

/// A command's connection to the cluster, for giving orders to the root. It joins no epoch.
pub struct Operator {
    surveyor: Surveyor,
    layout: Layout,
    word: Option<GivenWord>,
    /// The tickets of the orders that had been given when this command began to prepare its own, as far as its first look showed.
    outset: Option<Vec<u64>>,
}

/// When an order is sent.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    /// Once the view can be taken for current, if it lacks some step.
    IfNeeded,
    /// Then, even if it has no step.
    Anyway,
    /// At the first look that shows a leader. If that view is behind, the root ignores the order, and it is made anew.
    AtOnce,
    /// Then, if it lacks some step.
    AtOnceIfNeeded,
}

/// The word that some nodes are gone. It is repeated but never renewed, since a command may wake from a pause into a later outage.
struct GivenWord {
    to_root: Word,
    /// For each node, the step that gives up the process which it had then.
    to_homes: Vec<(NodeId, Step)>,
    given_at: Instant,
}

impl GivenWord {
    /// A node that was only cut off comes back as the same process, so its step must lapse as well.
    fn steps(&self, status: &Status) -> impl Iterator<Item = Step> {
        let is_down = |id| status.nodes.iter().any(|it| it.id == id && it.state == NodeState::Down);
        let holds = move |node| is_down(node) && self.given_at.elapsed() <= ORDER_TIMEOUT;
        self.to_homes.iter().filter(move |(node, _)| holds(*node)).map(|(_, step)| step.clone())
    }
}

/// The orders that a survey shows to have been given before it.
///
/// It waits a second for a silent node, whose answer may then tell of a later order. The first majority of the root to answer
/// has every earlier one, so the answers after those do not count.
pub(crate) fn earlier_tickets(survey: &Survey, first_logs: &[(NodeId, Vec<u64>)]) -> Vec<u64> {
    let members = &survey.view.root.members;
    let majority = members.len() / 2 + 1;
    let counts = |node: NodeId| members.contains(&node) && survey.status_of(node).is_some();
    let first = Vec::from_iter(first_logs.iter().filter(|(node, _)| counts(*node)).take(majority));
    if first.len() == majority {
        return first.into_iter().flat_map(|(_, tickets)| tickets).copied().collect();
    }
    let logged = survey.statuses().flat_map(|it| &it.logged_tickets);
    logged.copied().chain([survey.view.last_ticket]).collect()
}

impl Operator {
    /// Sets up networking only. No node is dialled until the first survey.
    pub fn new(cluster: &ClusterFile) -> Result<Operator, EndpointError> {
        cluster.require(holdfast_wire::Role::Operator)?;
        Ok(Operator {
            surveyor: Surveyor::new(cluster)?,
            layout: cluster.layout.clone(),
            word: None,
            outset: None,
        })
    }

    /// What the nodes say now, and the verdict on it. Fails if none can be reached.
    pub fn look(&mut self) -> Result<(Survey, Status), SurveyError> {
        let survey = self.surveyor.reach()?;
        let status = Status::new(&self.layout, &survey);
        Ok((survey, status))
    }

    /// A look that an order may rest on. The first sets the outset, however little it shows: to a command that is cut off, an
    /// order that it could not see and one that came later look alike.
    pub fn look_before_order(&mut self) -> Result<(Survey, Status), SurveyError> {
        self.surveyor.first_logs.clear();
        let (survey, status) = self.look()?;
        self.outset.get_or_insert_with(|| earlier_tickets(&survey, &self.surveyor.first_logs));
        Ok((survey, status))
    }

    fn is_overtaken(&self, view: &View) -> bool {
        self.outset.as_ref().is_some_and(|known| !known.contains(&view.last_ticket))
    }

    /// Those of `leaving` that some group waits for. It takes a while to be sure, if there are any.
    /// Also returns the last look.
    pub fn find_awaited(&mut self, leaving: &[NodeId]) -> Result<(Vec<NodeId>, Survey), OrderError> {
        let began = Instant::now();
        let longest_election = self.layout.timing.timers().probation;
        let mut awaited_since = None;
        loop {
            let (survey, status) = self.look_before_order()?;
            // This also keeps a command that wakes from a pause from giving its word on a later outage.
            if began.elapsed() > ORDER_TIMEOUT + longest_election {
                return Err(self.out_of_time(&survey.view, status));
            }
            let awaited: Vec<NodeId> =
                status.awaited.iter().copied().filter(|node| leaving.contains(node)).collect();
            awaited_since = (!awaited.is_empty()).then(|| awaited_since.unwrap_or_else(Instant::now));
            let is_sure = match awaited_since {
                Some(since) => since.elapsed() >= longest_election,
                // The root's other nodes may still be reading their disks.
                None => {
                    status.root.leader.is_some()
                        || leaving.iter().all(|&node| survey.status_of(node).is_some())
                }
            };
            if is_sure {
                return Ok((awaited, survey));
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    /// Lets the groups elect leaders without these nodes' disks, trusting the disks of those that answered in `survey`. The next
    /// [order](Operator::order) tells them so, or [`Operator::deliver_word`].
    pub fn give_up(&mut self, nodes: &[NodeId], survey: &Survey) {
        let dark = nodes.iter().filter(|&&node| survey.status_of(node).is_none());
        let step = |&node: &NodeId| Some((node, survey.view.step_to_give_up(node)?));
        self.word = Some(GivenWord {
            to_root: Word::new(nodes.to_vec(), survey.statuses()),
            to_homes: dark.filter_map(step).collect(),
            given_at: Instant::now(),
        });
    }

    /// Tells the given-up nodes that run, and the root's replicas if they have no leader.
    fn repeat_word(&mut self, survey: &Survey, status: &Status) {
        let Some(GivenWord { to_root: word, .. }) = &self.word else { return };
        let message = Message::GiveUp(Box::new(word.clone()));
        for it in survey.statuses() {
            let has_root = it.replicas.iter().any(|replica| replica.group == GroupId::Root);
            if word.writes_off(it.node, it.process) || has_root && status.root.leader.is_none() {
                self.surveyor.tell(it.node, &message);
            }
        }
    }

    /// Tells the groups of the nodes that were [given up](Operator::give_up). Returns how the cluster looks once none waits for
    /// those, or the root waits for others too. Its replicas keep the word meanwhile.
    pub fn deliver_word(&mut self) -> Result<Status, OrderError> {
        let gone = self.word.as_ref().map_or(Vec::new(), |word| word.to_root.gone.clone());
        let longest_election = self.layout.timing.timers().probation;
        let began = Instant::now();
        let (mut is_ordered, mut others_since) = (false, None);
        loop {
            let (survey, status) = self.look()?;
            self.repeat_word(&survey, &status);
            let is_done = match status.root.leader {
                Some(_) if !is_ordered => {
                    self.order(|_, _| Ok(Vec::new()))?;
                    is_ordered = true;
                    continue;
                }
                Some(_) => !status.awaited.iter().any(|node| gone.contains(node)),
                None => false,
            };
            // In mid-election, a candidate is doubted until its voters have heard of its new term.
            let awaits_others = status.awaited.iter().any(|node| !gone.contains(node));
            others_since = awaits_others.then(|| others_since.unwrap_or_else(Instant::now));
            if is_done || others_since.is_some_and(|since| since.elapsed() > longest_election) {
                return Ok(status);
            }
            if began.elapsed() > ORDER_TIMEOUT {
                return Err(OrderError::Unconfirmed(status.into()));
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    /// Returns how the cluster looks once every group has a leader, or their elections have had ample time.
    pub fn await_leaders(&mut self) -> Result<Status, SurveyError> {
        let deadline = Instant::now() + self.layout.timing.timers().give_up;
        loop {
            let (_, status) = self.look()?;
            if status.groups().all(|(_, group)| group.leader.is_some()) || Instant::now() >= deadline {
                return Ok(status);
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    /// Orders the steps that `wish` finds lacking in a view that is current, and returns once they have taken effect.
    ///
    /// They do so at most once, and only if no other command's order has since the first look. A command that was paused
    /// would otherwise find its wish undone by a later one, and order it again.
    pub fn order(
        &mut self,
        wish: impl FnMut(&View, &Status) -> Result<Vec<Step>, String>,
    ) -> Result<View, OrderError> {
        self.give_order(Occasion::IfNeeded, wish)
    }

    /// As [`Operator::order`], for a `wish` that no view since the last look can mislead. So it does not wait for a current one.
    pub fn order_at_once(
        &mut self,
        wish: impl FnMut(&View, &Status) -> Result<Vec<Step>, String>,
    ) -> Result<View, OrderError> {
        self.give_order(Occasion::AtOnceIfNeeded, wish)
    }

    /// As [`Operator::order`], but an order is given even if it has no step. That overtakes the commands which have yet to give theirs.
    ///
    /// It is given twice: at once, ahead of a command that began a moment earlier, and then for one that was slower to take its first look.
    pub fn countermand(&mut self, mut wish: impl FnMut(&View) -> Vec<Step>) -> Result<View, OrderError> {
        let view = self.give_order(Occasion::AtOnce, |view, _| Ok(wish(view)))?;
        self.outset = Some(vec![view.last_ticket]);
        self.give_order(Occasion::Anyway, |view, _| Ok(wish(view)))
    }

    fn give_order(
        &mut self,
        occasion: Occasion,
        mut wish: impl FnMut(&View, &Status) -> Result<Vec<Step>, String>,
    ) -> Result<View, OrderError> {
        let began = Instant::now();
        let mut led_since = None;
        let ticket = holdfast_transport::unique_number();
        loop {
            let (survey, status) = self.look_before_order()?;
            self.repeat_word(&survey, &status);
            let view = survey.view;
            if view.last_ticket == ticket {
                self.outset = None;
                return Ok(view);
            }
            led_since = status.root.leader.map(|_| led_since.unwrap_or_else(Instant::now));
            if let Some(leader) = status.root.leader
                && (matches!(occasion, Occasion::AtOnce | Occasion::AtOnceIfNeeded)
                    || led_since.is_some_and(|since| since.elapsed() >= VIEW_LAG))
            {
                let mut steps = wish(&view, &status).map_err(OrderError::Refused)?;
                steps.extend(self.word.iter().flat_map(|word| word.steps(&status)));
                if steps.is_empty() && matches!(occasion, Occasion::IfNeeded | Occasion::AtOnceIfNeeded) {
                    self.outset = None;
                    return Ok(view);
                }
                if self.is_overtaken(&view) {
                    return Err(OrderError::Overtaken);
                }
                let order = Order { ticket: Some(ticket), ..view.order(steps) };
                self.surveyor.tell(leader, &Message::ToRoot(RootRequest::Order(order)));
            }
            if began.elapsed() > ORDER_TIMEOUT {
                return Err(self.out_of_time(&view, status));
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    /// To run the command again is bad advice if another's order has come between.
    fn out_of_time(&self, view: &View, status: Status) -> OrderError {
        if self.is_overtaken(view) { OrderError::Overtaken } else { OrderError::Unconfirmed(status.into()) }
    }

    /// Returns the first view that is new enough. Later looks see no older one.
    pub fn await_view(&mut self, is_new_enough: impl Fn(&View) -> bool) -> Result<View, OrderError> {
        let began = Instant::now();
        loop {
            let (Survey { view, .. }, status) = self.look()?;
            if is_new_enough(&view) {
                return Ok(view);
            }
            if began.elapsed() > ORDER_TIMEOUT {
                return Err(OrderError::Unconfirmed(status.into()));
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    /// How many groups are on the move, plus the steps that the root will take if every node stays up. It counts
    /// no further than a few hundred.
    pub fn steps_left(&self, survey: &Survey, status: &Status) -> usize {
        let planner = Planner::new(&self.layout);
        let mut view = survey.view.clone();
        let node = |node| match survey.status_of(node) {
            Some(status) => NodeFacts {
                has_room: !status.disk_low,
                may_lead: !status.disk_low && !status.is_distrusted,
                free_pages: status.fullness.free_pages,
                ..NodeFacts::WELL
            },
            None => NodeFacts { presence: Presence::Silent, ..NodeFacts::WELL },
        };
        let facts = Facts {
            nodes: (0..view.nodes.len() as NodeId).map(node).collect(),
            groups: status
                .groups()
                .map(|(id, it)| (id, GroupFacts { pages: it.pages, ..GroupFacts::default() }))
                .collect(),
        };
        let mut steps = view.groups().filter(|(_, group)| group.is_moving()).count();
        while steps < MAX_FORESEEN_STEPS {
            for group in view.homes.iter_mut().chain([&mut view.root]) {
                group.members.clone_from(&group.wanted);
            }
            let Some(step) = planner.next_step(&view, &facts) else { break };
            view.apply(&step);
            steps += 1;
        }
        steps
    }
}
