//! A batch: the calls that an executor commits as one section.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{BatchPart, CallId, Return};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES};
use holdfast_wire::time::{Now, Time};
use smallvec::SmallVec;

use super::log::Log;
use super::mixing::Needs;
use super::sessions::Sessions;
use super::store::{BatchNo, LINES_PER_PAGE, Line, LineNo, Store, Ticket, as_lines, line_at};
use super::workspace::Workspace;
use crate::port::{Caller, Commit, Shares};

/// How many lines ahead of its copying packing has the processor fetch.
const PREFETCH_DISTANCE: usize = 12;

#[derive(Default)]
pub struct Batch {
    pub calls: Vec<(Ticket, CallId)>,
    /// Until it is sealed.
    pub returns: Vec<Return>,
    pub size: Size,
    pub needs: Needs,
    pub log: Log,
    /// The sealed batches with which it shares a line that either writes. It stays open until they have committed.
    pub after: SmallVec<[BatchNo; 8]>,
    /// It has had a wait already, and takes no run that would give it another. It might never be sealed otherwise.
    pub is_due: bool,
    /// None while it is open.
    pub sealed: Option<Sealed>,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    /// Counted for each run that touches them.
    pub lines: usize,
    pub result_bytes: usize,
}

impl Size {
    pub fn add(&mut self, other: Size) {
        self.lines += other.lines;
        self.result_bytes += other.result_bytes;
    }

    pub fn subtract(&mut self, other: Size) {
        self.lines -= other.lines;
        self.result_bytes -= other.result_bytes;
    }
}

/// What a batch has once it takes no more calls.
pub struct Sealed {
    pub caller: Caller,
    pub id: TryId,
    /// None once it is with the coordinator. From then on only the homes can end it.
    pub unsent: Option<Unsent>,
}

/// A sealed batch may wait for two things. Its reads must be known to hold at a time after the commits whose writes it has
/// read. And a home must have carried out the earlier orders before it gets a line that it has not sent, or a late release could
/// undo the hold that the prepare takes.
pub struct Unsent {
    commit: Commit,
    not_before: Time,
    syncs: SmallVec<[(HomeId, u64); 4]>,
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

impl Batch {
    pub fn is_sent(&self) -> bool {
        self.sealed.as_ref().is_some_and(|sealed| sealed.unsent.is_none())
    }

    /// The lines must be packed now, since the next batch changes them in place.
    pub fn seal(
        &mut self,
        caller: Caller,
        workspace: &Workspace,
        sessions: &mut Sessions,
        now: Now,
    ) -> TryId {
        let last_voter = self.needs.last_voter();
        let items = items(&self.log, &self.returns, last_voter);
        let (shares, ops) = pack(&items, &workspace.store);
        let mut callers: Vec<Epoch> = self.returns.iter().map(|it| it.call.id.epoch).collect();
        callers.sort_unstable();
        callers.dedup();
        let part = |&(home, _): &(HomeId, u32)| BatchPart {
            session: sessions.id(home).expect("a batch ends with the sessions that it needs"),
            returns: Vec::new(),
            callers: callers.clone(),
            callers_lease: Time::ZERO,
            votes_last: last_voter == Some(home),
        };
        let mut parts: Vec<BatchPart> = shares.iter().map(part).collect();
        for returned in self.returns.drain(..) {
            let place = shares.binary_search_by_key(&returned.call.id.witness, |&(home, _)| home);
            parts[place.expect("every witness takes part")].returns.push(returned);
        }
        let lines = self.log.lines.iter().filter_map(|&(number, _)| workspace.store.get(number));
        let not_before = lines.map(|line| line.saved_at).max().unwrap_or_default();
        let not_before =
            if planted(Bug::BatchSentBeforeItsPredecessorsTime) { Time::ZERO } else { not_before };
        let needs_sync = |item: &Item| {
            item.access == Access::Created || (item.access <= Access::Read && sessions.time() < not_before)
        };
        let shares_of_items = items.chunk_by(|a, b| a.home == b.home);
        let unsynced: SmallVec<[HomeId; 16]> =
            shares_of_items.filter(|share| share.iter().any(needs_sync)).map(|share| share[0].home).collect();
        let syncs = unsynced.into_iter().map(|home| (home, sessions.sync(home, not_before, now))).collect();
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
        self.sealed = Some(Sealed { caller, id, unsent });
        id
    }
}

impl Sealed {
    /// What to hand to the coordinator, once there is nothing more to wait for.
    pub fn take_commit(&mut self, sessions: &Sessions) -> Option<Commit> {
        let is_ready = |unsent: &mut Unsent| {
            unsent.syncs.iter().all(|&(home, round)| sessions.has_answered(home, round))
        };
        let Unsent { commit, not_before, .. } = self.unsent.take_if(is_ready)?;
        Some(Commit { read_at: Some(sessions.time().max(not_before)), ..commit })
    }
}

/// In the order of packing, and one for each line, but for adds.
fn items(log: &Log, returns: &[Return], last_voter: Option<HomeId>) -> Vec<Item> {
    let mut items = Vec::with_capacity(log.lines.len() + log.writes.len() + log.adds.len() + 2);
    items.extend(log.lines.iter().map(|&(number, home)| Item { home, number, access: Access::Read }));
    items.extend(log.writes.iter().map(|undo| {
        let access = if undo.before.is_some() { Access::Updated } else { Access::Created };
        Item { home: undo.home, number: undo.line, access }
    }));
    items.extend(log.adds.iter().map(|add| Item {
        home: add.home,
        number: line_at(add.offset),
        access: Access::Added(add.offset, add.delta),
    }));
    let witnesses =
        returns.chunk_by(|a, b| a.call.id.witness == b.call.id.witness).map(|it| it[0].call.id.witness);
    items.extend(witnesses.chain(last_voter).map(|home| Item {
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
        (access, _) => matches!(access, Access::Read | Access::Nothing),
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
