//! Tries that write one page, for the models that care only about what the homes do with them. Their other participants
//! are not in the model, so each may abort, or commit later than its home proposed.

use smallvec::SmallVec;

use super::{Access, At, Cluster, Decision, Prepare, Rules, Time, Truth, TryNo, Version};

/// What happens to a write, as its home sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A leader accepts the next write.
    Prepare(At),
    /// The write's decision reaches a leader that holds its lock.
    Decide(At, TryNo, Decision),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Writes {
    /// One for each write that was prepared.
    outcomes: SmallVec<[Option<Decision>; 4]>,
    pub truth: Truth,
}

impl Writes {
    pub fn new() -> Writes {
        Writes { outcomes: SmallVec::new(), truth: Truth::new() }
    }

    pub fn steps<X: Default>(&self, cluster: &Cluster<X>, limit: usize, mut offer: impl FnMut(Step)) {
        for at in cluster.leaders() {
            if self.outcomes.len() < limit {
                offer(Step::Prepare(at));
            }
            let open = (0..).zip(&self.outcomes).filter(|&(by, _)| cluster.leader(at).has_open(by));
            for (by, &outcome) in open {
                let mut decide = |decision| offer(Step::Decide(at, by, decision));
                if let Some(decision) = outcome {
                    decide(decision);
                    continue;
                }
                decide(Decision::Abort);
                if let Some(yes) = cluster.homes[at.home].stored.yes_of(by) {
                    decide(Decision::Commit(yes.proposal));
                    let elsewhere = cluster.latest().next().filter(|&time| time > yes.proposal);
                    elsewhere.map(Decision::Commit).into_iter().for_each(decide);
                }
            }
        }
    }

    pub fn take<X: Default>(&mut self, step: Step, cluster: &mut Cluster<X>, rules: Rules) -> Option<()> {
        match step {
            Step::Prepare(at) => {
                // Its stamp would only raise the clock, which another step does.
                let by = self.outcomes.len() as TryNo;
                cluster.prepare(
                    at,
                    Prepare { by, after: Time::ZERO, read_at: None, access: Access::Write },
                    rules,
                )?;
                self.outcomes.push(None);
            }
            Step::Decide(at, by, decision) => {
                cluster.decide(at, by, decision, rules)?;
                let is_news = self.outcomes[usize::from(by)].replace(decision).is_none();
                if let (true, Decision::Commit(time)) = (is_news, decision) {
                    self.truth.commit(Version { time, value: Some(by) });
                }
            }
        }
        Some(())
    }
}
