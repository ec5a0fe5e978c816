//! Which changes of a home's generation the operator has asked for. Only those may excuse a loss.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::view::forcing::history_of_order;
use holdfast_wire::{GroupId, HomeId, View};

#[derive(Default)]
pub struct Orders {
    /// How many the operator has given for each home.
    given: BTreeMap<HomeId, usize>,
    /// Those that some view has listed, each by its home and generation.
    listed: BTreeSet<(HomeId, u64)>,
    in_effect: BTreeSet<(HomeId, u64)>,
    /// Those that were void by some view before any had shown them in effect.
    failed: BTreeSet<(HomeId, u64)>,
}

impl Orders {
    pub fn note_given(&mut self, home: HomeId) {
        *self.given.entry(home).or_default() += 1;
    }

    /// Call with every node's view, and often.
    pub fn follow(&mut self, view: &View) {
        self.listed.extend(view.forcing.pending.iter().map(|(&home, &(_, generation))| (home, generation)));
        for &order @ (home, generation) in &self.listed {
            let group = GroupId::Home(home);
            if view.generation_of(group) == generation && !self.failed.contains(&order) {
                self.in_effect.insert(order);
            } else if view.is_withdrawn(group, generation) && !self.in_effect.contains(&order) {
                self.failed.insert(order);
            }
        }
    }

    /// Fails unless an order accounts for the home's going from one generation to the other.
    pub fn check_change(&mut self, home: HomeId, from: u64, to: u64, view: &View) {
        assert!(
            to > from || history_of_order(from) < view.history.generation(),
            "wrong answer: home {home} went back from generation {from}, under the root that ordered it"
        );
        assert!(
            !self.failed.contains(&(home, to)),
            "wrong answer: home {home} went on by the failed order of generation {to}"
        );
        self.in_effect.extend((to > 0).then_some((home, to)));
        let count = self.in_effect.iter().filter(|&&(other, _)| other == home).count();
        assert!(
            count <= self.given.get(&home).copied().unwrap_or(0),
            "wrong answer: nobody ordered generation {to} of home {home}"
        );
    }
}
