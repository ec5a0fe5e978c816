//! The history that a program belongs to.
//!
//! A program holds data outside any section: cached pages, the heap's reserves, addresses and ids of its own. If the
//! cluster gives up commits, all of that may be of a past that no longer exists. So a program never follows it there.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_planted::{Bug, planted};
use holdfast_wire::identity::{History, Kinship};
use holdfast_wire::view::View;

#[derive(Debug, Default)]
pub(super) struct AttachedHistory {
    history: OnceLock<History>,
    /// [`Forcing::losses`](holdfast_wire::view::forcing::Forcing::losses) when the program's first epoch began.
    losses: OnceLock<u64>,
    is_over: AtomicBool,
}

impl AttachedHistory {
    /// Whether the view is of the program's history. The first one that has any decides which that is.
    pub fn accepts(&self, view: &View) -> bool {
        if !view.history.is_founded() {
            return false;
        }
        let kinship = self.history.get_or_init(|| view.history.clone()).kinship(&view.history);
        self.is_over.fetch_or(kinship == Kinship::Later, Relaxed);
        kinship == Kinship::Same
    }

    /// Whether an epoch may begin under this view, which is as new as the epoch.
    pub fn allows_epoch(&self, view: &View) -> bool {
        self.losses.get_or_init(|| view.forcing.losses);
        self.follow(view);
        !self.is_over()
    }

    pub fn follow(&self, view: &View) {
        let has_lost = self.losses.get().is_some_and(|&losses| losses < view.forcing.losses);
        self.is_over.fetch_or(has_lost && !planted(Bug::ProgramOutlivesForce), Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    pub fn origin(&self) -> u64 {
        self.history.get().map_or(0, History::origin)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::layout::{Layout, NodeInfo};

    use super::*;

    fn view_of(names: &[u64]) -> View {
        let node = NodeInfo { address: "m:7000".into(), domain: "m".into() };
        let history = names.iter().fold(History::default(), |history, &name| history.branch(name));
        View { history, ..View::initial(&Layout::new(vec![node], 1, 1, 1)) }
    }

    #[test]
    fn a_program_keeps_to_the_first_history_and_is_over_only_when_that_has_branched() {
        let history = AttachedHistory::default();
        assert!(!history.accepts(&view_of(&[])));
        assert!(history.accepts(&view_of(&[1, 2])));
        for other in [&[1][..], &[1, 3], &[4]] {
            assert!(!history.accepts(&view_of(other)) && !history.is_over());
        }
        assert!(!history.accepts(&view_of(&[1, 2, 5])) && history.is_over());
    }

    #[test]
    fn no_epoch_begins_after_a_loss() {
        let history = AttachedHistory::default();
        let mut view = view_of(&[1]);
        assert!(history.allows_epoch(&view));
        view.forcing.losses += 1;
        assert!(!history.allows_epoch(&view));
    }
}
