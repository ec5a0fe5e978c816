//! Choosing which hot slots to move off a swamped home.
//!
//! Only a home that is both busy and far busier than the average sheds slots, so an even or a light load moves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{HomeId, SlotId};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;
use holdfast_wire::view::{Change, View};

/// A home must be swamped for this many windows in a row, so that a burst or a failover moves nothing.
const PATIENCE_WINDOWS: u32 = 6;
/// A home starts to shed slots at this multiple of the average load, and stops at the second.
const SWAMPED: f64 = 1.4;
const RELIEVED: f64 = 1.1;
/// A slot that has moved stays for this long. It goes by how fast loads shift, and not by failures.
const REST: Duration = Duration::from_secs(120);
const MAX_MOVES: usize = 16;
const MEAN_SLOTS_OF_ROOM: u64 = 4;

#[derive(Debug, Default)]
pub struct Balancer {
    /// For each slot, the ops reported in this window, and a running average of its ops a second.
    counted: Vec<u64>,
    rates: Vec<f64>,
    window_began: Option<Now>,
    /// For each home, how many windows it has been swamped.
    swamped_for: Vec<u32>,
    moved_at: BTreeMap<SlotId, Now>,
    /// How many pages each home holds, and how many more it has room for unless that is plenty.
    room: BTreeMap<HomeId, (u64, Option<u64>)>,
}

impl Balancer {
    pub fn count(&mut self, slot: SlotId, ops: u32) {
        if let Some(counted) = self.counted.get_mut(slot as usize) {
            *counted += u64::from(ops);
        }
    }

    pub fn note_room(&mut self, home: HomeId, pages: u64, free_pages: Option<u64>) {
        self.room.insert(home, (pages, free_pages));
    }

    /// A slot's size is not known here, so there must be room for several of the mean size.
    fn has_room(&self, view: &View, from: HomeId, to: HomeId) -> bool {
        let slots = view.slots.iter().filter(|&&home| home == from).count().max(1) as u64;
        let pages = self.room.get(&from).map_or(0, |&(pages, _)| pages);
        let free_pages = self.room.get(&to).and_then(|&(_, free_pages)| free_pages);
        free_pages.is_none_or(|free_pages| free_pages > pages.min(MEAN_SLOTS_OF_ROOM * pages / slots))
    }

    /// The load of each home, as it will be when the moves under way are done.
    fn loads(&self, view: &View) -> Vec<f64> {
        let mut loads = vec![0.0; view.homes.len()];
        for (slot, rate) in self.rates.iter().enumerate() {
            loads[view.moves.get(&(slot as SlotId)).map_or(view.slots[slot], |to| to.home) as usize] += rate;
        }
        loads
    }

    fn close_window(&mut self, view: &View, swamped_ops_per_s: u64, now: Now) {
        self.counted.resize(view.slots.len(), 0);
        self.rates.resize(view.slots.len(), 0.0);
        self.swamped_for.resize(view.homes.len(), 0);
        let took = now - *self.window_began.get_or_insert(now);
        if took < CHORE_INTERVAL / 2 {
            return;
        }
        self.window_began = Some(now);
        for (rate, counted) in self.rates.iter_mut().zip(&mut self.counted) {
            *rate = 0.7 * *rate + 0.3 * std::mem::take(counted) as f64 / took.as_secs_f64();
        }
        let loads = self.loads(view);
        let average = loads.iter().sum::<f64>() / loads.len() as f64;
        for (windows, load) in self.swamped_for.iter_mut().zip(loads) {
            let is_swamped = match *windows >= PATIENCE_WINDOWS {
                true => load > average * RELIEVED && load * SWAMPED > swamped_ops_per_s as f64,
                false => load > average * SWAMPED && load > swamped_ops_per_s as f64,
            };
            *windows = if is_swamped { *windows + 1 } else { 0 };
        }
        self.moved_at.retain(|_, at| now < *at + REST);
    }

    /// `is_served`: the home has a live leader. A home takes part in one move at a time.
    pub fn next_move(
        &mut self,
        view: &View,
        is_served: impl Fn(HomeId) -> bool,
        swamped_ops_per_s: u64,
        now: Now,
    ) -> Option<Change> {
        self.close_window(view, swamped_ops_per_s, now);
        let is_swamped = |home: HomeId| self.swamped_for[home as usize] >= PATIENCE_WINDOWS;
        // A dead home makes all the others look swamped.
        let homes = || 0..view.homes.len() as HomeId;
        if view.moves.len() >= MAX_MOVES || !homes().any(is_swamped) || !homes().all(is_served) {
            return None;
        }
        let loads = self.loads(view);
        let by_load = |a: &HomeId, b: &HomeId| loads[*a as usize].total_cmp(&loads[*b as usize]);
        let is_free = |home: &HomeId| {
            view.moves.iter().all(|(&slot, to)| ![view.slots[slot as usize], to.home].contains(home))
        };
        let mut swamped: Vec<HomeId> = homes().filter(|home| is_swamped(*home) && is_free(home)).collect();
        swamped.sort_by(|a, b| by_load(b, a));
        // An idle home is little relief while its leader also leads a swamped one, so that is the second choice.
        let leader = |home: &HomeId| view.homes[*home as usize].leader.map(|(node, _)| node);
        let mut led = BTreeMap::new();
        homes().for_each(|home| *led.entry(leader(&home)).or_insert(0.0) += loads[home as usize]);
        let by_leader = |a: &_, b: &_| f64::total_cmp(&led[&leader(a)], &led[&leader(b)]).then(by_load(a, b));
        let takers =
            || homes().filter(|to| is_free(to) && swamped.iter().all(|&from| self.has_room(view, from, *to)));
        let choices = [takers().min_by(by_leader)?, takers().min_by(by_load)?];
        let (slot, to) = choices.into_iter().find_map(|to| {
            Some((swamped.iter().find_map(|&from| self.slot_to_move(view, &loads, from, to))?, to))
        })?;
        self.moved_at.insert(slot, now);
        Some(Change::MoveBegan { slot, to })
    }

    /// The hottest that is worth the copying, and not so hot that the trouble would only move with it.
    fn slot_to_move(&self, view: &View, loads: &[f64], from: HomeId, to: HomeId) -> Option<SlotId> {
        let load = loads[from as usize];
        let rate = |slot: SlotId| self.rates[slot as usize];
        let helpful = load / 100.0..(load - loads[to as usize]) * 0.75;
        let slots = (0..view.slots.len() as SlotId).filter(|&slot| view.slots[slot as usize] == from);
        let slots = slots.filter(|slot| helpful.contains(&rate(*slot)) && !self.moved_at.contains_key(slot));
        slots.max_by(|&a, &b| rate(a).total_cmp(&rate(b)))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::layout::{Layout, NodeInfo, Timing};
    use holdfast_wire::time::Time;

    use super::*;

    /// Runs a minute of this load on 8 homes, led by 4 nodes in turn. Returns where each move went, and the busiest
    /// home's share.
    fn balance(ops_per_tick: impl Fn(SlotId) -> u32) -> (Vec<HomeId>, f64) {
        let nodes = vec![NodeInfo { address: "a:1".into(), domain: String::new() }];
        let mut view = View::initial(&Layout {
            nodes,
            homes: 8,
            replicas: 1,
            space_bytes: 1,
            timing: Timing::default(),
            cells: Default::default(),
        });
        (0..).zip(&mut view.homes).for_each(|(home, group)| group.leader = Some((home % 4, 1)));
        let mut balancer = Balancer::default();
        let mut moves = Vec::new();
        for tick in 0..600 {
            (0..view.slots.len() as SlotId).for_each(|slot| balancer.count(slot, ops_per_tick(slot)));
            if let Some(change @ Change::MoveBegan { slot, to }) =
                balancer.next_move(&view, |_| true, 20_000, Duration::from_millis(100) * tick)
            {
                view.apply(&change);
                view.apply(&Change::Moved { slot, number: view.version, since: Time(1) });
                moves.push(to);
            }
        }
        let loads = balancer.loads(&view);
        (moves, loads.iter().copied().fold(0.0, f64::max) / loads.iter().sum::<f64>())
    }

    #[test]
    fn two_swamped_homes_shed_slots_until_the_load_is_even() {
        let (moves, share) = balance(|slot| if slot % 8 < 2 { 700 } else { 100 });
        assert!(moves.len() < 50 && share < 0.15, "{moves:?} left a share of {share}");
        assert!(moves[..10].iter().all(|to| to % 4 >= 2), "{moves:?} began with a swamped node's other home");
    }

    #[test]
    fn an_even_load_a_light_one_and_one_hot_slot_move_nothing() {
        assert_eq!(balance(|_| 700).0, []);
        assert_eq!(balance(|slot| if slot % 8 < 2 { 7 } else { 1 }).0, []);
        assert_eq!(balance(|slot| if slot == 5 { 20_000 } else { 1 }).0, []);
    }
}
