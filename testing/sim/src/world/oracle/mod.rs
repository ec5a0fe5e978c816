//! Checks every claim about logical time against the true history, whether or not a program ever relies on it.
//!
//! The checker sees only what reaches a program, and a wrong span may lie in a cache for long before it does. The oracle
//! collects the spans of reads, the confirmations, the [`notices`], the lines of backups, and all that each cache believes
//! after each round. When the world ends it rebuilds the [`history`] from decisions and [`votes`], and judges those,
//! the [`fences`], the [`scribbles`], executors' [`sessions`], the [`calls`], and whether all tries kept to [`real_time`].
//!
//! It may judge at any moment: a commit that nobody has decided yet still holds its locks, and no claim reaches past those.

mod calls;
mod claims;
mod fences;
mod footprint;
mod history;
mod notices;
mod real_time;
mod scribbles;
mod sessions;
mod votes;

use std::hash::BuildHasher;

use bytes::Bytes;
use holdfast_client::Cache;
use holdfast_server::planted::{take_commits, take_own_tries};
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::message::{
    Decision, FeedCursor, FromCaller, FromExecutor, HomeReply, HomeRequest, IdleLines, Period, RequestId,
    RootReply, Subscriber, ToExecutor, When,
};
use holdfast_wire::space::{Extent, Lines, PAGES_PER_RUN, Place, place_of, slot_of};
use holdfast_wire::time::{Span, Time};
use holdfast_wire::view::SLOTS_PER_HOME;
use holdfast_wire::{GroupId, HomeId, Message, Peer, View};
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::calls::{Batches, Judge};
use self::claims::Claim;
use self::fences::Fences;
use self::history::{History, Prepares, Times, ZEROES};
use self::notices::{LINE_NOTICE, Notices, PAGE_NOTICE};
use self::sessions::Sessions;
use self::votes::Votes;
use super::{Envelope, World};
use crate::Micros;

/// All that was claimed about logical time so far, and what is needed to judge it.
#[derive(Default)]
pub struct Oracle {
    prepares: Prepares,
    times: Times,
    votes: Votes,
    keys: FxHashMap<TryId, TryKey>,
    questions: FxHashMap<(Peer, RequestId), HomeRequest>,
    claims: Vec<Claim>,
    /// Each cached version's claim, by the address of its bytes, which the claim keeps alive.
    cached: FxHashMap<usize, usize>,
    /// Likewise for each stretch of cached lines, by its offset, its time and a hash of its bytes.
    cached_lines: FxHashMap<(u64, Time, u64), usize>,
    /// The name under which each compute node last fetched ahead.
    subscribers: FxHashMap<Peer, Subscriber>,
    notices: Notices,
    fences: Fences,
    sessions: Sessions,
    batches: Batches,
    listings: Vec<(Period, Place, HomeReply)>,
}

fn claims_of(kind: &'static str, idle: &IdleLines, by: Peer, at: Micros) -> Vec<Claim> {
    let mut rest = idle.bytes.clone();
    let mut claims = Vec::new();
    for &(lines, from) in &idle.pieces {
        let span = Span { from, until: idle.until.time() };
        for extent in lines.extents() {
            claims.push(Claim { kind, by, at, extent, span, bytes: Some(rest.split_to(extent.len.into())) });
        }
    }
    claims
}

impl World {
    /// Fails unless all that has been claimed so far is true, and checks no more. A world does this when it is dropped. Call
    /// it sooner if the history is about to be given up, or messages to be forged.
    pub fn dismiss_oracle(&mut self) {
        let Some(mut oracle) = self.oracle.take() else { return };
        let groups = self.replicas().into_keys().filter(|&group| self.leader(group).is_some());
        let served = Vec::from_iter(groups);
        oracle.votes.add_stranded(&mut oracle.times, |home| served.contains(&GroupId::Home(home)));
        let history = History::new(&oracle.prepares, &oracle.times);
        oracle.notices.judge(&history);
        oracle.claims.iter().for_each(|claim| claim.judge(&history));
        oracle.judge_listings(&history, (self.setup.layout.homes * SLOTS_PER_HOME) as usize);
        oracle.fences.judge(&oracle.times);
        scribbles::judge(&self.books.borrow().scribbles, &oracle.keys, &oracle.times, &history);
        oracle.sessions.judge(&oracle.times, &history);
        let books = self.books.borrow();
        // A staged test's procedures are its own, and keep no books.
        let calls = (!books.calls.is_empty())
            .then(|| Judge::new(&books, &oracle.batches, &oracle.keys, &oracle.times, &history));
        calls.iter().for_each(|calls| calls.judge(&oracle.batches, &oracle.prepares, &oracle.times));
        let saved_in = calls.map(|calls| calls.saved_in()).unwrap_or_default();
        real_time::Judge::new(&books, &oracle.keys, &saved_in, &oracle.times, &history).judge(&books);
    }
}

impl Drop for World {
    fn drop(&mut self) {
        holdfast_known::check_at_drop(|| self.dismiss_oracle());
    }
}

impl Oracle {
    /// Begins with no history: the commits that this thread's earlier worlds recorded are dropped.
    pub fn new() -> Oracle {
        take_commits();
        take_own_tries();
        Oracle::default()
    }

    pub(super) fn hear(&mut self, &Envelope { from, to, ref message }: &Envelope, at: Micros) {
        match message {
            Message::ToHome(home, request, voucher) => {
                let is_vouched = matches!(from, Peer::Node(_))
                    || voucher.without(voucher.timeline()).covers(request.followed_time());
                assert!(
                    is_vouched,
                    "{from:?} names a time that it has no voucher for: {request:?}, {voucher:?}"
                );
                self.hear_request(from, *home, request)
            }
            Message::FromHome(home, HomeReply::Ahead(ahead), _) => {
                let subscribed = self.subscribers.get(&to).map(|&subscriber| (subscriber, ahead.cursor));
                self.hear_idle_lines(from, *home, &ahead.lines, subscribed, at)
            }
            Message::FromHome(home, HomeReply::Executor(ToExecutor::Events(session, events)), _) => {
                self.sessions.hear_events(from, *home, *session, events, at);
            }
            Message::FromHome(home, reply, _) => {
                self.votes.hear(from, *home, reply);
                self.hear_reply(from, to, *home, reply, at);
            }
            Message::Leads(GroupId::Home(home), term, _) => self.votes.note_serving(*home, *term),
            Message::FromRoot(RootReply::Stamp { grant: Some(grant), .. }) => self.fences.note_grant(grant),
            _ => {}
        }
    }

    fn hear_request(&mut self, from: Peer, home: HomeId, request: &HomeRequest) {
        match request {
            HomeRequest::Prepare(prepare) => {
                self.prepares.entry(prepare.key).or_default().insert(home, prepare.ops.clone());
                self.votes.note_prepare(prepare);
                let id = |serial| TryId { epoch: prepare.key.epoch, witness: home, serial };
                self.keys.extend(prepare.witness.map(|witness| (id(witness.serial), prepare.key)));
                self.fences.note_writer(prepare.key.epoch);
                if let Some(batch) = &prepare.batch {
                    self.sessions.note_batch(home, batch.session, prepare.key);
                    let heard = self.batches.entry(prepare.key).or_default();
                    heard.read_at = prepare.read_at;
                    heard.returns.insert(home, batch.returns.clone());
                    batch.returns.iter().for_each(|it| self.fences.note_call(it.call.id.epoch, prepare.key));
                }
            }
            HomeRequest::Caller(FromCaller::Send { call, .. }) => {
                self.fences.note_writer(call.id.id.epoch);
            }
            HomeRequest::Executor(FromExecutor::Orders(session, orders)) => {
                self.sessions.hear_orders(home, *session, orders);
            }
            &HomeRequest::Decide(key, Decision::Commit(time)) => _ = self.times.insert(key, time),
            HomeRequest::FetchAhead(wanted) => _ = self.subscribers.insert(from, wanted.subscriber),
            HomeRequest::Read(id, _)
            | HomeRequest::ReadAhead(id, _)
            | HomeRequest::List(id, ..)
            | HomeRequest::AskChanges { request: id, .. }
            | HomeRequest::Confirm { request: id, .. }
            | HomeRequest::Scan { request: id, .. } => {
                _ = self.questions.insert((from, *id), request.clone())
            }
            _ => {}
        }
    }

    fn hear_reply(&mut self, by: Peer, asker: Peer, home: HomeId, reply: &HomeReply, at: Micros) {
        let (HomeReply::Data { request, .. }
        | HomeReply::Notice(request, _)
        | HomeReply::Listing { request, .. }
        | HomeReply::Confirmed { request, .. }
        | HomeReply::Changes { request, .. }) = reply
        else {
            return;
        };
        let Some(question) = self.questions.get(&(asker, *request)) else { return };
        let claim = |kind, extent, span, bytes| Claim { kind, by, at, extent, span, bytes };
        match (question, reply) {
            (HomeRequest::Read(_, read), HomeReply::Data { bytes, span, cursor, extras, .. })
                if read.when != When::Peek =>
            {
                extras.iter().for_each(|extras| self.claims.extend(claims_of("extra lines", extras, by, at)));
                let (mut rest, span) = (bytes.clone(), Span::from(*span));
                for &extent in &read.extents {
                    self.claims.push(claim("read", extent, span, Some(rest.split_to(extent.len.into()))));
                    if let (Some(cursor), Some(subscriber)) = (*cursor, read.subscriber) {
                        let current = Span { from: span.until, ..span };
                        let claim = match read.when {
                            When::Snapshot(_) => {
                                claim(PAGE_NOTICE, Extent::whole(extent.page), current, None)
                            }
                            _ => claim(LINE_NOTICE, extent, current, None),
                        };
                        self.notices.subscribe(home, subscriber, cursor, claim);
                    }
                }
            }
            (HomeRequest::ReadAhead(_, wanted), HomeReply::Data { cursor, extras: Some(idle), .. }) => {
                self.hear_idle_lines(by, home, idle, wanted.subscriber.zip(*cursor), at)
            }
            (HomeRequest::AskChanges { subscriber, .. }, HomeReply::Notice(_, notice)) => {
                self.notices.hear(home, *subscriber, notice, at)
            }
            (HomeRequest::Confirm { read_at, lines, .. }, HomeReply::Confirmed { until, .. }) => {
                let span = Span { from: *read_at, until: until.time() };
                let extents = lines.iter().flat_map(|lines| lines.extents());
                self.claims.extend(extents.map(|extent| claim("confirmation", extent, span, None)));
            }
            (HomeRequest::Scan { period, pages, .. }, HomeReply::Changes { masks, bytes, .. }) => {
                let mut rest = bytes.clone();
                let at_stamp = Span { from: period.stamp, until: period.stamp };
                let throughout = Span { from: period.since, until: period.stamp };
                for (&page, &mask) in pages.iter().zip(masks) {
                    for sent in (Lines { page, mask }).extents() {
                        self.claims.push(claim("scan", sent, at_stamp, Some(rest.split_to(sent.len.into()))));
                    }
                    for left_out in (Lines { page, mask: !mask }).extents() {
                        self.claims.push(claim("gap in a scan", left_out, throughout, None));
                    }
                }
            }
            (HomeRequest::List(_, period, from), _) => self.listings.push((*period, *from, reply.clone())),
            _ => {}
        }
    }

    fn hear_idle_lines(
        &mut self,
        by: Peer,
        home: HomeId,
        idle: &IdleLines,
        subscribed: Option<(Subscriber, FeedCursor)>,
        at: Micros,
    ) {
        for claim in claims_of("lines ahead", idle, by, at) {
            if let Some((subscriber, cursor)) = subscribed {
                let span = Span { from: claim.span.until, ..claim.span };
                let current = Claim { kind: LINE_NOTICE, by, at, extent: claim.extent, span, bytes: None };
                self.notices.subscribe(home, subscriber, cursor, current);
            }
            self.claims.push(claim);
        }
    }

    /// After each round of a node.
    pub(super) fn look_at_node(&mut self, view: &View) {
        for (key, home, ops) in take_own_tries() {
            self.prepares.entry(key).or_default().insert(home, ops);
        }
        self.times.extend(take_commits());
        self.fences.look_at(view);
    }

    /// After each round of a compute node.
    pub(super) fn look_into(&mut self, by: Peer, cache: &Cache, revisions: &mut [u64], at: Micros) {
        for (home, revision) in (0..).zip(revisions) {
            cache.show_lines(home, revision, |lines, bytes, span| {
                let extent = lines.extents().next().expect("some lines are shown");
                let key = (extent.offset(), span.from, FxBuildHasher.hash_one(bytes));
                let index = *self.cached_lines.entry(key).or_insert_with(|| {
                    let bytes = Some(Bytes::copy_from_slice(bytes));
                    self.claims.push(Claim { kind: "cached line", by, at, extent, span, bytes });
                    self.claims.len() - 1
                });
                self.claims[index].widen(span, at);
            });
        }
        cache.show(|page, bytes, span| {
            let extent = Extent::whole(page);
            let index = *self.cached.entry(bytes.as_ptr() as usize).or_insert_with(|| {
                self.claims.push(Claim {
                    kind: "cached page",
                    by,
                    at,
                    extent,
                    span,
                    bytes: Some(bytes.clone()),
                });
                self.claims.len() - 1
            });
            self.claims[index].widen(span, at);
        });
    }

    fn judge_listings(&self, history: &History, slot_count: usize) {
        for (Period { since, stamp }, from, listing) in &self.listings {
            let HomeReply::Listing { slots, vague, runs, next, .. } = listing else { continue };
            let is_covered = |&page: &u64| {
                slots.contains(&slot_of(page, slot_count))
                    && (*from..next.unwrap_or(Place::MAX)).contains(&place_of(page, slot_count))
            };
            for page in history.pages().filter(is_covered) {
                let now = history.page_at(page, *stamp);
                let is_listed = |&(run, mask): &(u64, u16)| {
                    run == page / PAGES_PER_RUN && mask >> (page % PAGES_PER_RUN) & 1 == 1
                };
                let may_be_zeroed = vague.contains(&slot_of(page, slot_count)) && now == ZEROES;
                assert!(
                    now == history.page_at(page, *since) || runs.iter().any(is_listed) || may_be_zeroed,
                    "false listing: page {page} changed between {since:?} and {stamp:?}"
                );
            }
        }
    }
}
