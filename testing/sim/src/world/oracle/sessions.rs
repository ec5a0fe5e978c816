//! What homes tell executors of their lines, whether or not a procedure ever reads those.
//!
//! A line that was sent holds from its `since` up to every later sync, until the home revokes it or the executor lets it go.
//! Only the session's own batches may change it meanwhile.

use std::collections::BTreeMap;

use holdfast_wire::channel::Segment;
use holdfast_wire::ids::TryKey;
use holdfast_wire::message::{Event, Order, SessionId};
use holdfast_wire::space::{Extent, LINE_BYTES, Lines, each_line};
use holdfast_wire::time::Span;
use holdfast_wire::{HomeId, Peer, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::claims::Claim;
use super::history::{History, Times};
use crate::Micros;

#[derive(Default)]
struct Session {
    /// The segments that have been heard. An order that found no route at first is heard after later ones.
    events: FxHashSet<u64>,
    orders: FxHashSet<u64>,
    until: Time,
    claims: Vec<Claim>,
    /// By offset: the claims that syncs still extend.
    watched: FxHashMap<u64, usize>,
    batches: Vec<TryKey>,
}

#[derive(Default)]
pub struct Sessions(BTreeMap<(HomeId, SessionId), Session>);

fn each_extent(lines: Lines) -> impl Iterator<Item = Extent> {
    let len = LINE_BYTES as u16;
    each_line(lines.mask).map(move |line| Extent { page: lines.page, start: line as u16 * len, len })
}

/// The segment's items, unless they have been heard before.
fn news<'a, T>(segment: &'a Segment<T>, heard: &mut FxHashSet<u64>) -> &'a [T] {
    let is_new = !segment.items().is_empty() && heard.insert(segment.sequence());
    if is_new { segment.items() } else { &[] }
}

impl Session {
    fn unwatch(&mut self, lines: Lines) {
        each_extent(lines).for_each(|extent| _ = self.watched.remove(&extent.offset()));
    }
}

impl Sessions {
    pub fn note_batch(&mut self, home: HomeId, id: SessionId, key: TryKey) {
        self.0.entry((home, id)).or_default().batches.push(key);
    }

    pub fn hear_orders(&mut self, home: HomeId, id: SessionId, segment: &Segment<Order>) {
        let session = self.0.entry((home, id)).or_default();
        for order in news(segment, &mut session.orders) {
            if let &Order::Release(lines) = order {
                session.unwatch(lines);
            }
        }
    }

    pub fn hear_events(
        &mut self,
        by: Peer,
        home: HomeId,
        id: SessionId,
        segment: &Segment<Event>,
        at: Micros,
    ) {
        let session = self.0.entry((home, id)).or_default();
        for event in news(segment, &mut session.events) {
            match *event {
                Event::Lines { lines, ref bytes, since } => {
                    let mut rest = bytes.clone();
                    let span = Span { from: since, until: since.max(session.until) };
                    for extent in each_extent(lines) {
                        let bytes = Some(rest.split_to(LINE_BYTES));
                        session.watched.insert(extent.offset(), session.claims.len());
                        session.claims.push(Claim { kind: "executor's line", by, at, extent, span, bytes });
                    }
                }
                Event::Revoked(lines) => session.unwatch(lines),
                Event::Synced { until, .. } => {
                    session.until = session.until.max(until.time());
                    session
                        .watched
                        .values()
                        .for_each(|&claim| session.claims[claim].extend(until.time(), at));
                }
                Event::Call(_)
                | Event::Cancel(_)
                | Event::Leads(_)
                | Event::Explored(_)
                | Event::Withheld(_)
                | Event::Recall { .. }
                | Event::Superseded => {}
            }
        }
    }

    pub fn judge(&self, times: &Times, history: &History) {
        for session in self.0.values() {
            let own: FxHashSet<Time> =
                session.batches.iter().filter_map(|key| times.get(key).copied()).collect();
            session.claims.iter().for_each(|claim| claim.judge_but_for(|time| own.contains(&time), history));
        }
    }
}
