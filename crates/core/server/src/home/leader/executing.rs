//! What the leader's [sessions with executors](crate::home::executors) are told of its pages.

use bytes::Bytes;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::{Age, HomeId};
use holdfast_wire::space::Lines;
use holdfast_wire::time::Time;

use super::answers::{Blocked, answers_for, reach};
use super::clock::Clock;
use super::moves::Moves;
use crate::home::busy::BusyLines;
use crate::home::claims::Claims;
use crate::home::executors::{Source, Unreadable};
use crate::home::locks::Locks;
use crate::home::pointers::{self, Scope};
use crate::home::state::State;
use crate::host::Host;

/// The parts that a session's events are made from.
pub(super) struct Supplier<'a> {
    pub home: HomeId,
    pub clock: &'a mut Clock,
    pub claims: &'a Claims,
    pub busy: &'a BusyLines,
    pub locks: &'a Locks,
    pub moves: &'a Moves,
    pub state: &'a State,
    pub cx: &'a Host,
}

impl Source for Supplier<'_> {
    fn read(&mut self, lines: Lines) -> Result<(Bytes, Time), Unreadable> {
        let owned = match answers_for(self.home, self.moves, lines.page, true, self.state, self.cx) {
            Ok(span) => span,
            Err(Blocked::Wait(_)) => return Err(Unreadable::NotYet),
            Err(Blocked::Refused(_)) => return Err(Unreadable::NotHere),
        };
        if self.locks.earliest_write(lines).is_some() {
            return Err(Unreadable::NotYet);
        }
        let page = self.state.pages.page(lines.page);
        let mut bytes = Vec::with_capacity(lines.len_bytes());
        for extent in lines.extents() {
            bytes.extend_from_slice(page.read(extent).map_err(|_| Unreadable::NotYet)?);
        }
        Ok((bytes.into(), owned.from.max(page.changed_at(lines.mask, Time::ZERO))))
    }

    fn leads(&self, lines: Lines, scope: Scope) -> Vec<Lines> {
        let is_here =
            |it: Lines| answers_for(self.home, self.moves, it.page, true, self.state, self.cx).is_ok();
        let first = lines.extents().next();
        first.map_or_else(Vec::new, |first| pointers::follow(first, scope, &self.state.pages, is_here))
    }

    fn is_claimed(&self, lines: Lines, age: Option<Age>) -> bool {
        self.claims.is_ahead_of(lines, age)
    }

    /// A promise vouches for the session's lines as a read does, and their slot may yet be found elsewhere.
    fn reach(&mut self, at: Time) -> Option<Promised> {
        reach(self.clock, at, self.state, self.cx).ok().filter(|_| !self.moves.awaits_map())
    }

    fn is_busy(&self, lines: Lines) -> bool {
        self.busy.first_among(lines).is_some()
    }
}
