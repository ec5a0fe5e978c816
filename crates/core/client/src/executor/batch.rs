//! A batch: the calls that an executor commits as one section.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{BatchPart, Return};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES};
use holdfast_wire::time::{Now, Time};

use super::sessions::Sessions;
use super::store::{LINES_PER_PAGE, Line, RunNo, Ticket, as_lines, line_at};
use super::workspace::{Log, Workspace};
use crate::port::{Caller, Commit, Shares};

/// The calls that have run since the last batch was sealed.
#[derive(Default)]
pub struct Open {
    pub tickets: Vec<Ticket>,
    pub returns: Vec<Return>,
    pub result_bytes: usize,
}

/// A batch that takes no more calls.
pub struct Sealed {
    pub tickets: Vec<Ticket>,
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

/// What a batch did to one line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Read,
    Updated,
    /// Written whole, without having been read.
    Created,
    /// The offset and the sum.
    Added(u64, i64),
    /// Stands for a home that takes part only as a witness of calls.
    Nothing,
}

struct Item<'a> {
    home: HomeId,
    number: u64,
    access: Access,
    line: Option<&'a Line>,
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
        let (shares, ops) = pack(&items(&log, &open.returns, workspace));
        let callers: BTreeSet<Epoch> = open.returns.iter().map(|it| it.call.id.epoch).collect();
        let part = |&(home, _): &(HomeId, u32)| BatchPart {
            session: sessions.id(home).expect("a batch ends with the sessions that it needs"),
            returns: Vec::new(),
            callers: callers.iter().copied().collect(),
            callers_lease: Time::ZERO,
        };
        let mut parts: Vec<BatchPart> = shares.iter().map(part).collect();
        for returned in open.returns {
            let place = shares.binary_search_by_key(&returned.call.id.witness, |&(home, _)| home);
            parts[place.expect("every witness takes part")].returns.push(returned);
        }
        let not_before = sessions.aim_at(Time::ZERO);
        let syncs = shares.iter().map(|&(home, _)| (home, sessions.sync(home, now))).collect();
        let map = workspace.map();
        let id = map.new_id(shares[caller.number as usize % shares.len()].0);
        let commit = Commit {
            id,
            read_at: None,
            shares,
            ops,
            map_version: map.map_version,
            batch: parts.into(),
            kept: Vec::new(),
        };
        Sealed { tickets: open.tickets, log, caller, id, unsent: Some(Unsent { commit, not_before, syncs }) }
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

/// In the order of packing.
fn items<'a>(log: &Log, returns: &[Return], workspace: &'a Workspace) -> Vec<Item<'a>> {
    let of_line = |number, is_created| {
        let line = workspace.store.get(number).expect("a batch ends with the lines that it touched");
        let access = match (is_created, line.written_by >= log.first_run) {
            (true, _) => Access::Created,
            (false, true) => Access::Updated,
            (false, false) => Access::Read,
        };
        Item { home: line.home, number, access, line: Some(line) }
    };
    let mut items = Vec::with_capacity(log.len());
    items.extend(log.reads.iter().map(|&(number, _)| of_line(number, false)));
    items.extend(log.writes.iter().filter(|undo| undo.before.is_none()).map(|undo| of_line(undo.line, true)));
    let mut adds = log.adds.clone();
    adds.sort_unstable_by_key(|add| (add.offset, add.home));
    for alike in adds.chunk_by(|a, b| (a.offset, a.home) == (b.offset, b.home)) {
        let sum = alike.iter().fold(0_i64, |sum, add| sum.wrapping_add(add.delta));
        let (home, offset) = (alike[0].home, alike[0].offset);
        items.push(Item { home, number: line_at(offset), access: Access::Added(offset, sum), line: None });
    }
    let witnesses: BTreeSet<HomeId> = returns.iter().map(|it| it.call.id.witness).collect();
    items.extend(witnesses.into_iter().map(|home| Item {
        home,
        number: 0,
        access: Access::Nothing,
        line: None,
    }));
    items.sort_unstable_by_key(|item| (item.home, item.number / LINES_PER_PAGE, item.access, item.number));
    items
}

fn pack(items: &[Item]) -> (Shares, Vec<u8>) {
    let mut shares = Shares::new();
    let mut ops = OpsBuilder::within(Vec::with_capacity(items.len() * LINE_BYTES));
    let mut bytes = Vec::with_capacity(PAGE_BYTES);
    let go_together = |a: &Item, b: &Item| {
        (a.access, a.number / LINES_PER_PAGE) == (b.access, b.number / LINES_PER_PAGE)
            && (a.access == Access::Read || a.number + 1 == b.number)
    };
    for share in items.chunk_by(|a, b| a.home == b.home) {
        let start = ops.len_bytes();
        for group in share.chunk_by(go_together) {
            let Item { number, access, .. } = group[0];
            let page = number / LINES_PER_PAGE;
            match access {
                Access::Read => {
                    let mask = group.iter().fold(0, |mask, item| mask | as_lines(item.number).mask);
                    ops.push(Op::Read(Lines { page, mask }));
                }
                Access::Updated | Access::Created => {
                    bytes.clear();
                    group.iter().filter_map(|item| item.line).for_each(|line| bytes.extend(&line.bytes));
                    let start = (number % LINES_PER_PAGE) as u16 * LINE_BYTES as u16;
                    ops.push(Op::Write { page, start, read: access == Access::Updated, bytes: &bytes });
                }
                Access::Added(offset, delta) => {
                    ops.push(Op::Add { page, start: (offset % PAGE_BYTES as u64) as u16, delta });
                }
                Access::Nothing => {}
            }
        }
        shares.push((share[0].home, (ops.len_bytes() - start) as u32));
    }
    (shares, ops.into_packed())
}
