//! Moving replicas that could stay where they are. Only whole groups are touched.
//!
//! Every step makes a group fit its nodes better, or the load more even, and none makes a group share more. So they end.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use holdfast_wire::ids::NodeId;
use holdfast_wire::view::Change;

use super::machines::Novelty;
use super::{Group, Misfit, Plan, Presence, without};

impl<'a> Plan<'a> {
    /// Each replica that may be moved, with the rest of its group.
    fn seats(&self) -> impl Iterator<Item = (&Group<'a>, NodeId, Vec<NodeId>)> {
        // Nodes that are added together become steady a moment apart, and what the first took would move again.
        let is_arriving = |node| self.node(node).presence == Presence::Up && self.load(node) == 0;
        let have_all_arrived = !self.view.staying().any(is_arriving);
        let groups = self.groups.iter().filter(move |group| {
            have_all_arrived && group.goal.as_founded.is_none() && group.is_whole() && self.may_copy(group)
        });
        groups.flat_map(|group| {
            group.place.wanted.iter().map(move |&giver| (group, giver, without(&group.place.wanted, giver)))
        })
    }

    /// Moves a replica off a machine or a domain that it need not share, off a gateway, or back to one of its group's favourites.
    pub(super) fn separate_replicas(&self) -> Option<Change> {
        let takers: Vec<NodeId> = self.takers(Presence::Steady).collect();
        let domains: BTreeSet<_> =
            takers.iter().map(|&node| &self.view.nodes[node as usize].domain).collect();
        let could_do_better = |(group, giver, rest): &(&Group, NodeId, Vec<NodeId>)| {
            let Misfit { shared: (machine, domain), burdens_gateway, is_astray } =
                self.misfit(group, *giver, rest);
            let is_vacant = |node| !rest.contains(node) && takers.binary_search(node).is_ok();
            machine > rest.len() / self.machine_count.max(1)
                || domain > rest.len() / domains.len().max(1)
                || burdens_gateway
                || is_astray && group.goal.favourites.iter().any(is_vacant)
        };
        let mut seats: Vec<_> = self.seats().filter(could_do_better).collect();
        seats.sort_by_key(|(group, giver, rest)| {
            Reverse((self.misfit(group, *giver, rest), self.load(*giver)))
        });
        seats.into_iter().find_map(|(group, giver, rest)| {
            let heir = self.heir(
                group,
                &rest,
                takers.iter().copied().filter(|&it| self.has_room_for(it, group, 1)),
            )?;
            let is_better = self.misfit(group, heir, &rest) < self.misfit(group, giver, &rest);
            let replicas = [rest, vec![heir]].concat();
            (is_better && self.may_move_to(group, &replicas)).then(|| group.wanting(replicas))
        })
    }

    pub(super) fn even_out_replicas(&self) -> Option<Change> {
        let mut takers: Vec<NodeId> =
            self.takers(Presence::Steady).filter(|&it| !self.is_spared(it)).collect();
        takers.sort_by_key(|&node| self.load(node));
        let lightest = self.load(*takers.first()?);
        let seats =
            self.seats().filter(|&(group, giver, _)| group.goal.is_heavy && self.load(giver) >= lightest + 2);
        let seats: Vec<_> = seats
            .map(|(group, giver, rest)| (group, giver, self.misfit(group, giver, &rest), rest))
            .collect();
        takers.into_iter().find_map(|taker| {
            let helpful = seats.iter().filter(|&&(group, giver, misfit, ref rest)| {
                self.load(giver) >= self.load(taker) + 2
                    && !rest.contains(&taker)
                    // A home can grow only as far as its fullest replica, so an even load is not worth a tight fit.
                    && self.has_room_for(taker, group, 2)
                    && self.misfit(group, taker, rest) <= misfit
            });
            let (group, .., rest) = helpful.min_by_key(|&&(group, giver, _, ref rest)| {
                let Novelty { new_pairs, is_new_set } = self.machines.novelty(taker, rest);
                let goes_back =
                    group.goal.favourites.contains(&taker) && !group.goal.favourites.contains(&giver);
                // So a set that has begun to move is finished first.
                let left_behind = self.machines.homes_with(giver, rest) - 1;
                let sets = usize::from(is_new_set) + usize::from(left_behind > 0);
                (!goes_back, Reverse(self.load(giver)), sets, new_pairs, left_behind)
            })?;
            Some(group.wanting([&rest[..], &[taker]].concat()))
        })
    }
}
