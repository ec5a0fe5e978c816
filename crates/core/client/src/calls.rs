//! Sending a call to the busy data, and remembering which addresses are busy.
//!
//! A call first runs in its own process, as a try that is [marked](crate::Try::mark_as_call). If that fails with
//! [`Failure::Busy`], the call is sent to the busy line's home, which has an [executor](crate::executor) run it.

use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use holdfast_wire::ids::GroupId;
use holdfast_wire::message::{CallOutcome, MAX_CALL_BYTES, MAX_CALL_HINTS, ProcedureId};
use holdfast_wire::space::{LINE_BYTES, Lines, OFFSET_LIMIT, PAGE_BYTES};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;
use rustc_hash::FxBuildHasher;

use crate::Shared;
use crate::port::{self, CallNews, Done, Failure, NewCall, News, Note, Port, Task};

/// How a call that was sent has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sent {
    /// One run of it has committed, in a batch.
    Returned {
        /// False if that run failed or was cancelled, and wrote nothing.
        succeeded: bool,
        /// What the executor's library made of the run.
        result: Bytes,
        /// Whether calls still gather at the line.
        is_busy: bool,
    },
    /// No executor has run it to any effect, or ever will. Run it here, and not marked, so that it is not sent again.
    Declined,
}

/// Has an executor run a call that has met the busy line at the offset `about_line`. `reads` is a hint of what it needs.
///
/// It waits through failovers and through this process's fences. When the timeout passes it withdraws the call, and goes on
/// waiting until the witness has logged that or has the result. So a failure is final: the call cannot commit any more.
///
/// `volunteer` is invoked if no executor has the procedure. It should start one in this process, unless one is running. If it
/// cannot, it should [`recall_calls`].
pub async fn send_call(
    port: &mut impl Port,
    shared: &Shared,
    procedure: ProcedureId,
    about_line: u64,
    input: Bytes,
    mut reads: Vec<Lines>,
    mut volunteer: impl FnMut(),
) -> Result<Sent, Failure> {
    if input.len() > MAX_CALL_BYTES || about_line >= OFFSET_LIMIT {
        return Err(Failure::Invalid("the call's input is too long, or its address lies outside the space"));
    }
    reads.truncate(MAX_CALL_HINTS);
    shared.totals.count(|stats| {
        stats.calls_sent = 1;
        stats.round_trips = 1;
    });
    let mut first_witness = None;
    let mut lost_executors = 0;
    loop {
        let deadline = port::deadline(port);
        if shared.epoch().is_none() {
            shared.rejoined(port, deadline).await?;
        }
        // Even if the line has moved. An executor then hears that the last sending is cancelled before it gets the next.
        let witness = *first_witness.get_or_insert_with(|| shared.home_of(about_line / PAGE_BYTES as u64));
        let reads = std::mem::take(&mut reads);
        let born = shared.latest();
        let call = NewCall {
            witness,
            procedure,
            about: about_line,
            input: input.clone(),
            reads,
            born,
            lost_executors,
        };
        let mut task = Task::Call(Box::new(call));
        let sent_at = port.now();
        let outcome = loop {
            let news = port::call(port, deadline, task).await;
            let mut has_timed_out = matches!(news, Err(Failure::Unavailable(_)));
            if let Ok(Done::Call(CallNews::Void { has_timed_out: is_late, lost_executors: lost })) = news {
                has_timed_out = is_late;
                lost_executors = lost_executors.max(lost);
            }
            if has_timed_out && shared.has_slept_through(port, deadline) {
                break CallOutcome::Withdrawn;
            }
            match news? {
                Done::Call(CallNews::Volunteer(id)) => {
                    volunteer();
                    task = Task::AwaitCall(id);
                }
                Done::Call(CallNews::Ended(outcome)) => break outcome,
                Done::Call(CallNews::Void { .. }) if has_timed_out => {
                    return Err(Failure::Unavailable(GroupId::Home(witness)));
                }
                Done::Call(CallNews::Void { .. }) => break CallOutcome::Withdrawn,
                _ => unreachable!("a call was sent"),
            }
        };
        if let Some(log) = shared.slow_log {
            let end = if outcome == CallOutcome::Declined { ", and was declined" } else { "" };
            let details = || format!(" at home {witness}, about offset {about_line:#x}{end}");
            log.report("a call that was sent", port.now().saturating_sub(sent_at), details);
        }
        match outcome {
            CallOutcome::Returned { succeeded, result, is_busy } => {
                return Ok(Sent::Returned { succeeded, result, is_busy });
            }
            CallOutcome::Declined => return Ok(Sent::Declined),
            CallOutcome::Forgotten => return Err(Failure::Forgotten),
            // Nothing can commit under that id, so the call may have another.
            CallOutcome::Withdrawn | CallOutcome::Taken => {}
        }
    }
}

/// For a process that was asked to volunteer, and cannot. There may be no other that can, so the calls of the procedure that this
/// compute node has sent are withdrawn. Each then ends as [`Sent::Declined`], unless an executor has committed it first.
pub fn recall_calls(port: &mut impl Port, procedure: ProcedureId) {
    port.tell(Note(News::Recall(procedure)));
}

const SETS: usize = 1024;
const ENTRIES_PER_SET: usize = 4;

/// The addresses whose calls have lately met busy lines. A process sends such calls at once, without running them first,
/// for as long as the homes take to notice that a line has cooled.
///
/// It has a fixed size, and what it forgets costs a round trip or two.
#[derive(Debug)]
pub struct BusyAddresses {
    sets: Box<[Mutex<[Entry; ENTRIES_PER_SET]>]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    about: u64,
    line: u64,
    until: Now,
}

impl Default for BusyAddresses {
    fn default() -> BusyAddresses {
        BusyAddresses::new()
    }
}

impl BusyAddresses {
    /// Knows of none.
    pub fn new() -> BusyAddresses {
        BusyAddresses { sets: (0..SETS).map(|_| Mutex::default()).collect() }
    }

    fn set_of(&self, about: u64) -> MutexGuard<'_, [Entry; ENTRIES_PER_SET]> {
        self.sets[FxBuildHasher.hash_one(about) as usize % SETS]
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// The busy line to which a call about this offset should be sent, if any.
    pub fn find(&self, about: u64, now: Now) -> Option<u64> {
        self.set_of(about).iter().find(|entry| entry.about == about && now < entry.until).map(|it| it.line)
    }

    /// A call about this offset has failed with [`Failure::Busy`] at `line`.
    pub fn note_busy(&self, about: u64, line: u64, now: Now) {
        let mut set = self.set_of(about);
        let entry = set.iter_mut().min_by_key(|entry| (entry.about != about, entry.until));
        *entry.expect("a set has entries") = Entry { about, line, until: now + CHORE_INTERVAL };
    }

    /// A call about this offset was sent to `line`. Only a line of the address's own record keeps it busy. A call that once
    /// met some other line says little of the next ones, and sending those would itself keep that line busy.
    pub fn note_sent(&self, about: u64, line: u64, sent: &Sent, now: Now) {
        const RECORD_BYTES: u64 = 4 * LINE_BYTES as u64;
        match sent {
            Sent::Returned { is_busy: true, .. } if about.abs_diff(line) < RECORD_BYTES => {
                self.note_busy(about, line, now);
            }
            Sent::Returned { is_busy: true, .. } | Sent::Declined => {}
            Sent::Returned { is_busy: false, .. } => {
                self.set_of(about)
                    .iter_mut()
                    .filter(|it| it.about == about)
                    .for_each(|it| it.until = Now::ZERO);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn returned(is_busy: bool) -> Sent {
        Sent::Returned { succeeded: true, result: Bytes::new(), is_busy }
    }

    #[test]
    fn an_address_stays_busy_only_while_its_own_line_does() {
        let (own, other, line) = (4104, 1 << 20, 4096);
        let addresses = BusyAddresses::new();
        let at = Now::from_millis;
        for about in [own, other] {
            addresses.note_busy(about, line, at(0));
            addresses.note_sent(about, line, &returned(true), at(900));
        }
        let found = |now| [own, other].map(|about| addresses.find(about, now));
        assert_eq!([999, 1000, 1900].map(at).map(found), [[Some(line); 2], [Some(line), None], [None; 2]]);
        addresses.note_sent(own, line, &returned(false), at(1000));
        assert_eq!(found(at(1000)), [None; 2]);
    }

    #[test]
    fn the_heads_of_hundreds_of_queues_fit_at_once() {
        let addresses = BusyAddresses::new();
        let heads = || (0..600).map(|queue| queue * 8192);
        heads().for_each(|head| addresses.note_busy(head, head, Now::ZERO));
        assert!(heads().filter(|&head| addresses.find(head, Now::ZERO) == Some(head)).count() > 590);
    }
}
