//! The keeper's dealings with its [`Neighbours`]: how often to read their notes, and when it has the turn.

use std::time::Duration;

use holdfast_wire::Now;

use crate::neighbours::{Neighbours, Note};

/// While there is plenty of room, notes are read this seldom, and more seldom in a large folder.
const READ_EVERY: Duration = Duration::from_secs(1);
const READ_EVERY_PER_NAME: Duration = Duration::from_millis(50);
/// A turn in which nothing is written for this long has lapsed: its holder may be paused.
const TURN_LAPSES_AFTER: Duration = Duration::from_secs(2);
pub(crate) const LOOK_FOR_TURN_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Sharing {
    pub notes: Vec<Note>,
    read_again_at: Now,
    /// Room that goes quickly may have gone to a neighbour that has only just started.
    read_again_below_bytes: u64,
    has_turn: bool,
    /// While it waits for the turn: the neighbours' passing bytes, and since when they have been that.
    waiting: Option<(u64, Now)>,
}

impl Sharing {
    pub fn read_notes(&mut self, neighbours: &Neighbours, is_tight: bool, free_bytes: u64, now: Now) -> bool {
        let is_due = is_tight || free_bytes < self.read_again_below_bytes || now >= self.read_again_at;
        if is_due {
            let names;
            (self.notes, names) = neighbours.read();
            self.read_again_below_bytes = free_bytes - free_bytes / 32;
            self.read_again_at = now + READ_EVERY.max(READ_EVERY_PER_NAME * names);
        }
        is_due
    }

    pub fn awaits_turn(&self) -> bool {
        !self.has_turn && self.waiting.is_some()
    }

    /// Whether a checkpoint may begin. The most urgent goes first.
    pub fn ask_for_turn(&mut self, neighbours: &Neighbours, urgency: u64, now: Now) -> bool {
        let is_next = self.notes.iter().all(|note| note.urgency <= urgency);
        self.has_turn = self.has_turn || (is_next && neighbours.take_turn());
        let passing_bytes = self.notes.iter().map(|note| note.passing_bytes).sum();
        self.waiting.take_if(|(before, _)| *before != passing_bytes);
        let since = self.waiting.get_or_insert((passing_bytes, now)).1;
        // Two that both went ahead would each find room for a checkpoint, and then take it from each other.
        let ahead = self.notes.iter().filter(|it| (it.urgency, it.rank) > (urgency, neighbours.rank)).count();
        self.has_turn || now >= since + TURN_LAPSES_AFTER * (1 + ahead as u32)
    }

    /// The checkpoint that was asked for is over, or never began.
    pub fn end_turn(&mut self, neighbours: &Neighbours) {
        self.waiting = None;
        if std::mem::take(&mut self.has_turn) {
            neighbours.end_turn();
        }
    }
}
