//! Making fewer and fuller entries under load.
//!
//! A busy node runs several rounds in the time of one flush. An entry in each would cost every follower a packet, a step
//! of Raft and an answer, only to wait for the same flush. So while an entry is on its way, a busy leader lets its commands
//! gather until that one commits, or until the next beat. All of a node's leaders keep the same beat, and so share packets.
//! On a machine that keeps to the cells' timetable, the beat is the timetable's, and no entry leaves before it.

use bytes::Bytes;
use holdfast_overlay::BEAT;
use holdfast_replication::Leadership;
use holdfast_wire::time::Now;

use super::unapplied::Unapplied;
use crate::host::Host;

#[derive(Default)]
pub(super) struct Gathering {
    /// No command is left to gather past this.
    next_beat: Now,
    /// The last round found the machine on the timetable.
    is_timed: bool,
}

impl Gathering {
    /// The entries to append in this round.
    pub fn take_entries(
        &mut self,
        log: &mut Unapplied,
        open_tries: usize,
        leadership: &Leadership,
        cx: &Host,
    ) -> Vec<Bytes> {
        self.is_timed = cx.shared.entry_departures.is_some();
        if let Some(departures) = cx.shared.entry_departures {
            if log.may_wait() && cx.clock.now < self.next_beat {
                return Vec::new();
            }
            let entries = log.take(leadership);
            if !entries.is_empty() {
                self.next_beat = departures.after(cx.clock.now);
            }
            return entries;
        }
        if log.may_gather() && open_tries >= cx.shared.config.busy_tries && cx.clock.now < self.next_beat {
            return Vec::new();
        }
        self.next_beat =
            Now::from_micros((cx.clock.now.as_micros() as u64 + 1).next_multiple_of(BEAT.as_micros() as u64));
        log.take(leadership)
    }

    pub fn next_wake(&self, log: &Unapplied, leadership: &Leadership) -> Option<Now> {
        let waits = if self.is_timed { log.may_wait() } else { log.may_gather() };
        (waits && !leadership.holds_entries()).then_some(self.next_beat)
    }
}
