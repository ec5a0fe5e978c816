//! A batch: the calls that an executor commits as one section.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{BatchPart, CallId, Return};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES};
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashSet;

use super::mixing::Needs;
use super::sessions::Sessions;
use super::store::{LINES_PER_PAGE, Line, LineNo, RunNo, Store, Ticket, as_lines, line_at};
use super::workspace::{Log, Workspace};
use crate::port::{Caller, Commit, Shares};

/// How many lines ahead of its copying packing has the processor fetch.
const PREFETCH_DISTANCE: usize = 12;

/// The calls that have run since the last batch was sealed.
#[derive(Default)]
pub struct Open {
    pub tickets: Vec<Ticket>,
    pub returns: Vec<Return>,
    pub result_bytes: usize,
    pub needs: Needs,
}

/// A batch that takes no more calls.
pub struct Sealed {
    pub tickets: Vec<Ticket>,
    /// The same calls, by witness.
    pub calls: Vec<(HomeId, FxHashSet<CallId>)>,
    /// One of them was cancelled after the batch had gone out. It may come back, and must not run on its own writes.
    pub has_lost_a_call: bool,
    pub log: Log,
    pub caller: Caller,
    pub id: TryId,
    /// None once it is with the coordinator. From then on only the homes can end it.
    pub unsent: Option<Unsent>,
}

/// A sealed batch waits for two things. Its reads must be known to hold at a time after the last batch's commit, since it
/// may have read that one's writes. And each participant must have carried out the orders from before the sealing, or
/// a late release could undo the hold that its prepare takes.
pub struct Unsent {
    commit: Commit,
    not_before: Time,
    syncs: Vec<(HomeId, u64)>,
}

/// What a batch did to one line. Of several for the same line, the first in this order says it all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    /// Written whole, without having been read.
    Created,
    Updated,
    Read,
    /// The offset and the amount.
    Added(u64, i64),
    /// Stands for a home that takes part as a witness, of calls or of the batch.
    Nothing,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item {
    home: HomeId,
    number: LineNo,
    access: Access,
}

impl Sealed {
    /// Ends the open batch. The lines must be packed now, since the next batch changes them in place.
    pub fn new(
        open: Open,
        caller: Caller,
        workspace: &mut Workspace,
        sessions: &mut Sessions,
        now: Now,
    ) -> Sealed {
        let log = workspace.seal();
        let last_voter = open.needs.last_voter(caller.number as usize);
        let (shares, ops) = pack(&items(&log, &open.returns, last_voter), &workspace.store);
        let callers: BTreeSet<Epoch> = open.returns.iter().map(|it| it.call.id.epoch).collect();
        let part = |&(home, _): &(HomeId, u32)| BatchPart {
            session: sessions.id(home).expect("a batch ends with the sessions that it needs"),
            returns: Vec::new(),
            callers: callers.iter().copied().collect(),
            callers_lease: Time::ZERO,
            votes_last: last_voter == Some(home),
        };
        let mut parts: Vec<BatchPart> = shares.iter().map(part).collect();
        for returned in open.returns {
            let place = shares.binary_search_by_key(&returned.call.id.witness, |&(home, _)| home);
            parts[place.expect("every witness takes part")].returns.push(returned);
        }
        let witnesses = shares.iter().zip(&parts).filter(|(_, part)| !part.returns.is_empty());
        let calls =
            witnesses.map(|(&(home, _), part)| (home, part.returns.iter().map(|it| it.call).collect()));
        let calls = calls.collect();
        let not_before = sessions.aim_at(Time::ZERO);
        let syncs = shares.iter().map(|&(home, _)| (home, sessions.sync(home, now))).collect();
        let map = workspace.map();
        let id = map.new_id(last_voter.unwrap_or(shares[caller.number as usize % shares.len()].0));
        let commit = Commit {
            id,
            salt: Default::default(),
            is_named: false,
            began: now,
            read_at: None,
            shares,
            ops,
            map_version: map.map_version,
            batch: parts.into(),
            kept: Vec::new(),
        };
        let unsent = Some(Unsent { commit, not_before, syncs });
        Sealed { tickets: open.tickets, calls, has_lost_a_call: false, log, caller, id, unsent }
    }

    pub fn first_run(&self) -> RunNo {
        self.log.first_run
    }

    /// What to hand to the coordinator, once there is nothing more to wait for.
    pub fn take_commit(&mut self, sessions: &Sessions) -> Option<Commit> {
        let is_ready = |unsent: &mut Unsent| {
            (sessions.time() >= unsent.not_before || planted(Bug::BatchSentBeforeItsPredecessorsTime))
                && unsent.syncs.iter().all(|&(home, round)| sessions.has_answered(home, round))
        };
        let Unsent { commit, .. } = self.unsent.take_if(is_ready)?;
        Some(Commit { read_at: Some(sessions.time()), ..commit })
    }
}

/// In the order of packing, and one for each line, but for adds.
fn items(log: &Log, returns: &[Return], last_voter: Option<HomeId>) -> Vec<Item> {
    let mut items = Vec::with_capacity(log.len());
    items.extend(log.reads.iter().map(|&(number, home, _)| Item { home, number, access: Access::Read }));
    items.extend(log.writes.iter().filter_map(|undo| {
        let access = match undo.before {
            None => Access::Created,
            Some((_, written_by)) if written_by < log.first_run => Access::Updated,
            Some(_) => return None,
        };
        Some(Item { home: undo.home, number: undo.line, access })
    }));
    items.extend(log.adds.iter().map(|add| Item {
        home: add.home,
        number: line_at(add.offset),
        access: Access::Added(add.offset, add.delta),
    }));
    let witnesses: BTreeSet<HomeId> = returns.iter().map(|it| it.call.id.witness).chain(last_voter).collect();
    items.extend(witnesses.into_iter().map(|home| Item {
        home,
        number: LineNo::MAX,
        access: Access::Nothing,
    }));
    items.sort_unstable();
    items.dedup_by(|later, first| match (later.access, &mut first.access) {
        _ if (later.home, later.number) != (first.home, first.number) => false,
        (Access::Added(offset, delta), Access::Added(same, sum)) if offset == *same => {
            *sum = sum.wrapping_add(delta);
            true
        }
        (access, _) => access == Access::Read,
    });
    items
}

fn pack(items: &[Item], store: &Store) -> (Shares, Vec<u8>) {
    // Looking all up first lets the processor fetch many at a time.
    let written = items.iter().filter(|item| item.access <= Access::Updated);
    let lines: Vec<&Line> =
        written.map(|item| store.get(item.number).expect("a batch ends with a line that it loses")).collect();
    let mut lines = lines.iter();
    let mut shares = Shares::new();
    let mut ops = OpsBuilder::within(Vec::with_capacity(items.len() * (LINE_BYTES + 16)));
    let mut bytes = Vec::with_capacity(PAGE_BYTES);
    for share in items.chunk_by(|a, b| a.home == b.home) {
        let start = ops.len_bytes();
        for of_page in share.chunk_by(|a, b| a.number / LINES_PER_PAGE == b.number / LINES_PER_PAGE) {
            let page = of_page[0].number / LINES_PER_PAGE;
            let mut only_read = 0;
            for stretch in of_page.chunk_by(|a, b| a.access == b.access && a.number + 1 == b.number) {
                match stretch[0].access {
                    Access::Read => stretch.iter().for_each(|item| only_read |= as_lines(item.number).mask),
                    access @ (Access::Created | Access::Updated) => {
                        bytes.clear();
                        for _ in stretch {
                            lines
                                .as_slice()
                                .get(PREFETCH_DISTANCE)
                                .into_iter()
                                .for_each(|line| prefetch(&line.bytes));
                            bytes.extend(&lines.next().expect("each has been looked up").bytes);
                        }
                        let start = (stretch[0].number % LINES_PER_PAGE) as u16 * LINE_BYTES as u16;
                        ops.push(Op::Write { page, start, read: access == Access::Updated, bytes: &bytes });
                    }
                    Access::Added(offset, delta) => {
                        ops.push(Op::Add { page, start: (offset % PAGE_BYTES as u64) as u16, delta });
                    }
                    Access::Nothing => {}
                }
            }
            if only_read != 0 {
                ops.push(Op::Read(Lines { page, mask: only_read }));
            }
        }
        shares.push((share[0].home, (ops.len_bytes() - start) as u32));
    }
    (shares, ops.into_packed())
}
