//! Evening out the homes' replicas and preferred leaders. Only whole homes are touched.
//!
//! Every step makes a home share less, or the load more even, and none makes a home share more. So they end.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use holdfast_wire::ids::{GroupId, HomeId, NodeId};
use holdfast_wire::view::Change;

use super::{Plan, Presence, sorted, without};

impl Plan<'_> {
    fn is_at_rest(&self, home: usize) -> bool {
        !self.view.homes[home].is_moving() && (self.is_whole)(GroupId::Home(home as HomeId))
    }

    pub(super) fn spread_replicas(&self) -> Option<Change> {
        // Nodes that are added together become steady a moment apart, and what the first took would move again.
        let is_arriving = |node| self.presence(node) == Presence::Up && self.load(node) == 0;
        if !self.may_start() || self.view.staying().any(is_arriving) {
            return None;
        }
        let mut takers: Vec<NodeId> = self.takers(Presence::Steady).collect();
        takers.sort_by_key(|&node| self.load(node));
        let lightest = self.load(*takers.first()?);
        let domains: BTreeSet<_> =
            takers.iter().map(|&node| &self.view.nodes[node as usize].domain).collect();
        let mut seats = Vec::new();
        for (home, group) in self.view.homes.iter().enumerate().filter(|&(home, _)| self.is_at_rest(home)) {
            for &giver in &group.wanted {
                let rest = without(&group.wanted, giver);
                let shared = self.shared(giver, &rest);
                let is_crowded =
                    shared.0 > rest.len() / self.machines || shared.1 > rest.len() / domains.len();
                if is_crowded || self.load(giver) >= lightest + 2 {
                    seats.push((home, giver, rest, shared, is_crowded));
                }
            }
        }
        let (home, rest, taker) = takers.into_iter().find_map(|taker| {
            let helpful = seats.iter().filter(|&&(_, giver, ref rest, shared, is_crowded)| {
                let evens = self.load(giver) >= self.load(taker) + 2;
                let then = || self.shared(taker, rest);
                (evens || is_crowded)
                    && !rest.contains(&taker)
                    && (then() < shared || evens && then() == shared)
            });
            let (home, _, rest, ..) = helpful.min_by_key(|&&(home, giver, ref rest, shared, _)| {
                let (is_new_set, strangers) = self.novelty(taker, rest);
                let set_remains = self.sets[&sorted(self.view.homes[home].wanted.iter().copied())] > 1;
                let sets = usize::from(is_new_set) + usize::from(set_remains);
                (self.shared(taker, rest) == shared, Reverse(self.load(giver)), sets, strangers)
            })?;
            Some((*home, rest, taker))
        })?;
        let replicas = rest.iter().copied().chain([taker]).collect();
        Some(Change::Wanted { group: GroupId::Home(home as HomeId), replicas })
    }

    /// A node that leads many homes may share none with a node that leads few. So this finds a chain of hand-overs
    /// between two such nodes, and makes the last.
    pub(super) fn spread_leaders(&self) -> Option<Change> {
        if self.moving > 0 {
            return None;
        }
        let mut led = vec![Vec::new(); self.view.nodes.len()];
        (0..).zip(&self.view.homes).for_each(|(home, group)| led[group.wanted[0] as usize].push(home));
        let count = |node: NodeId| led[node as usize].len();
        let takers: BTreeSet<NodeId> = self.takers(Presence::Steady).collect();
        let counts: BTreeSet<usize> = takers.iter().map(|&node| count(node)).collect();
        let fewest = *counts.first()?;
        for &many in counts.range(fewest + 2..).rev() {
            let mut seen: BTreeSet<NodeId> = takers.iter().copied().filter(|&it| count(it) == many).collect();
            let mut queue: VecDeque<NodeId> = seen.iter().copied().collect();
            while let Some(node) = queue.pop_front() {
                for &home in led[node as usize].iter().filter(|&&home| self.is_at_rest(home)) {
                    let wanted = &self.view.homes[home].wanted;
                    for &next in wanted.iter().filter(|next| takers.contains(next)) {
                        if count(next) + 2 <= many {
                            let replicas = [vec![next], without(wanted, next)].concat();
                            return Some(Change::Wanted { group: GroupId::Home(home as HomeId), replicas });
                        }
                        queue.extend(seen.insert(next).then_some(next));
                    }
                }
            }
        }
        None
    }
}
