//! Telling a link that stands still from a peer that has nothing to say.
//!
//! The kernel's counts show only a machine that does not acknowledge. A connection can also stop while both kernels are content: behind a
//! window that stays shut, a pacing rate near zero, or a proxy. Repeating a request on it is of no use.
//!
//! So the end that accepted a link always has the last word. If it has read something and has no message to send, it sends a *receipt*: an
//! empty [excerpt](crate::excerpts). Whatever the dialler writes thus brings some bytes back, or else the link is *mute*. A busy link needs no receipts.
//!
//! A link that crawls is no better. So at both ends a few bytes count as read only once their message is whole.

use std::time::{Duration, Instant};

/// One end's record of who spoke last.
pub enum Receipts {
    Dialler { awaited_since: Option<Instant> },
    Listener { is_owed: bool, wrote_at: Instant },
}

impl Default for Receipts {
    fn default() -> Receipts {
        Receipts::Dialler { awaited_since: None }
    }
}

impl Receipts {
    /// Of the end that has just given its verdict.
    pub fn of_listener(now: Instant) -> Receipts {
        Receipts::Listener { is_owed: false, wrote_at: now }
    }

    pub fn note_writing(&mut self, now: Instant) {
        match self {
            Receipts::Dialler { awaited_since } => *awaited_since = awaited_since.or(Some(now)),
            Receipts::Listener { .. } => *self = Receipts::of_listener(now),
        }
    }

    pub fn note_reading(&mut self) {
        match self {
            Receipts::Dialler { awaited_since } => *awaited_since = None,
            Receipts::Listener { is_owed, .. } => *is_owed = true,
        }
    }

    /// Whether the dialler has had the last word so far.
    pub fn is_open(&self) -> bool {
        matches!(
            self,
            Receipts::Dialler { awaited_since: Some(_) } | Receipts::Listener { is_owed: true, .. }
        )
    }

    /// Whether this end owes a receipt, and has written nothing for as long as `quiet`.
    pub fn is_due(&self, quiet: Duration, now: Instant) -> bool {
        matches!(*self, Receipts::Listener { is_owed: true, wrote_at } if now >= wrote_at + quiet)
    }

    /// A paused process's link is mute too.
    pub fn mute_for(&self, now: Instant) -> Duration {
        match *self {
            Receipts::Dialler { awaited_since: Some(since) } => now.saturating_duration_since(since),
            _ => Duration::ZERO,
        }
    }
}
