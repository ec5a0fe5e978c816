//! What no client can see, or only after a `force`: one leader, with its view set by hand.

mod reads;

use std::time::Duration;

use holdfast_pages::Selection;
use holdfast_replication::Streamed;
use holdfast_wire::disk::Entry;
use holdfast_wire::ids::{SlotId, TryKey};
use holdfast_wire::layout::{Layout, NodeInfo};
use holdfast_wire::message::{Participant, Readers, RootRequest};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::space::{Extent, PAGES_PER_RUN};
use holdfast_wire::view::{Move, Moved};

use super::*;
use crate::config::Config;
use crate::home::Home;
use crate::home::command::Yes;
use crate::home::ownership::Ownership;
use crate::home::state::tests::{free, past_of};
use crate::host::new_host;

const FORCED_TERM: Term = 1 << 32;
const START: Time = Time::of_stamp(100);
const NO_READERS: Readers = Readers { horizon: Time::of_stamp(1 << 20), older: Vec::new() };

/// Home 0 of two, which holds the even slots.
struct Bench {
    leader: Leader,
    state: State,
    cx: Host,
}

impl Bench {
    fn new(term: Term) -> Bench {
        let nodes = vec![NodeInfo { address: "node:1".into(), domain: String::new() }];
        let config = Config::new(0, Layout::new(nodes, 2, 1, 1 << 40), 0);
        let cx = new_host(Config { chunk_bytes: 1, ..config });
        let mut state = State::new(0, 2);
        Bench { leader: Leader::new(0, term, START, &mut state, &cx), state, cx }
    }

    /// Returns the entries that it has logged.
    fn advance(&mut self, by: Duration) -> Vec<Bytes> {
        self.cx.inputs.clock.now += by;
        self.leader.advance(&Leadership::default(), true, &mut self.state, &mut self.cx)
    }

    fn advance_and_apply(&mut self, by: Duration) {
        for data in self.advance(by) {
            let entry = Entry { at: Default::default(), reconfigures: false, data };
            self.leader.apply_entry(&entry.commands(), &mut self.state, &mut self.cx);
        }
        self.state.pages.tidy(&mut { usize::MAX });
    }

    /// The next leader starts from a checkpoint.
    fn fail_over(&mut self) {
        let mut copy = State::new(0, 2);
        self.state.pages.open_stream(7, Selection::All);
        loop {
            let streamed = self.state.stream(7, 1 << 16);
            let (Streamed::More(chunks) | Streamed::Last(chunks)) = &streamed else { panic!("it overran") };
            chunks.iter().for_each(|chunk| copy.load(chunk).unwrap());
            if matches!(streamed, Streamed::Last(_)) {
                break;
            }
        }
        self.state = copy;
        let stamp =
            Time::of_stamp(self.state.books.ceiling.time().max(self.leader.clock.time()).stamp_count() + 1);
        self.leader = Leader::new(0, self.leader.term + 1, stamp, &mut self.state, &self.cx);
    }

    /// Each leader lasts a minute and a second.
    fn serve_in_short_terms(&mut self, count: usize) {
        for _ in 0..count {
            self.fail_over();
            (0..61).for_each(|_| self.advance_and_apply(Duration::from_secs(1)));
        }
    }

    fn round(&mut self) {
        self.advance_and_apply(Duration::from_millis(10));
    }

    fn order_move(&mut self, slot: SlotId, number: u64) {
        self.cx.inputs.view.moves.insert(slot, Move { number, from: 0, home: 1 });
    }

    fn map_to(&mut self, home: HomeId, slot: SlotId, number: u64, since: Time) {
        self.cx.inputs.view.slots[slot as usize] = home;
        self.cx.inputs.view.map_version += 1;
        self.cx.inputs.view.moved.insert(slot, Moved { number, from: 1 - home, since });
    }
}

#[test]
fn a_move_that_the_view_no_longer_lists_is_given_up() {
    for successor in [None, Some(6)] {
        let mut bench = Bench::new(1);
        bench.order_move(0, 5);
        bench.round();
        assert!(bench.leader.moves.is_shipping());
        bench.cx.inputs.view.moves.clear();
        successor.into_iter().for_each(|number| bench.order_move(0, number));
        bench.round();
        assert!(!bench.leader.moves.is_shipping());
    }
}

#[test]
fn a_slot_is_not_read_into_memory_for_a_home_that_takes_nothing() {
    let mut bench = Bench::new(1);
    (0..PAGES_PER_RUN).for_each(|page| bench.state.pages.load(page, 0, &[1], START));
    bench.order_move(0, 5);
    (0..100).for_each(|_| bench.round());
    assert!(matches!(bench.state.pages.stream(SLOT_STREAM, 1), Some((_, false))));
}

#[test]
fn a_forced_home_cuts_time_and_tells_caches_where_the_map_says() {
    for since in [Time::of_stamp(50), Time::of_stamp(200)] {
        let mut bench = Bench::new(FORCED_TERM);
        // Another slot is on its way out, and stays so.
        bench.order_move(4, 4);
        bench.round();
        let cache = holdfast_wire::message::Subscriber::of(1);
        let cursor = bench.leader.interests.feed.subscribe_pages(cache, [0, 2 * PAGES_PER_RUN].into_iter());
        bench.map_to(1, 0, 5, since);
        bench.round();
        assert_eq!(bench.leader.clock.time(), since.max(START));
        let notice =
            bench.leader.interests.feed.notice(cache, cursor, bench.leader.clock.promised(&bench.state));
        assert_eq!(notice.changed.unwrap().iter().map(|change| change.lines.page).collect::<Vec<_>>(), [0]);
    }
}

#[test]
fn a_slot_that_is_logged_as_gone_is_not_shipped_for_a_root_that_has_forgotten() {
    let mut bench = Bench::new(FORCED_TERM);
    bench.map_to(1, 0, 5, START);
    bench.advance(Duration::ZERO);
    bench.cx.inputs.view.moved.clear();
    bench.order_move(0, 3);
    bench.advance(Duration::ZERO);
    assert!(!bench.leader.moves.is_shipping());
}

/// The slot's old home enacted the zero, and later writes came here with the shipment.
#[test]
fn a_census_hands_no_slot_to_a_home_that_has_a_zero_in_doubt() {
    let mut bench = Bench::new(FORCED_TERM);
    let mut ops = OpsBuilder::default();
    ops.push(Op::Zero { first: 0, count: 2 * PAGES_PER_RUN });
    let key = TryKey { epoch: 1, order: 1, tag: 0 };
    bench.state.keep(Yes {
        key,
        proposal: START,
        participants: [0, 1].into_iter().map(|home| Participant { home, term: 1 }).collect(),
        witness: None,
        report: None,
        checksum: None,
        returns: Vec::new(),
        ops: ops.finish(),
    });
    bench.leader = Leader::new(0, FORCED_TERM, START, &mut bench.state, &bench.cx);
    bench.map_to(0, 1, 5, START);
    bench.round();
    assert_eq!(bench.state.books.ownership_table.of_slot(1), Ownership::Never);
    bench.leader.decide(key, Decision::Commit(START), &mut bench.state, &bench.cx);
    bench.round();
    assert!(matches!(bench.state.books.ownership_table.of_slot(1), Ownership::Held { .. }));
}

/// The root has just been forced on, and this home has a zero in doubt from before.
fn inherit_a_former_roots_try() -> (Bench, TryKey) {
    let mut bench = Bench::new(1);
    let mut ops = OpsBuilder::default();
    ops.push(Op::Zero { first: 0, count: 1 });
    let key = TryKey { epoch: 1, order: 1, tag: 0 };
    bench.state.pages.load(0, 0, &[1], Time::of_stamp(1));
    bench.state.keep(Yes {
        key,
        proposal: START,
        participants: [0, 1].into_iter().map(|home| Participant { home, term: 1 }).collect(),
        witness: None,
        report: None,
        checksum: None,
        returns: Vec::new(),
        ops: ops.finish(),
    });
    bench.leader = Leader::new(0, 1, START, &mut bench.state, &bench.cx);
    bench.cx.inputs.view.next_epoch = 2;
    bench.cx.inputs.view.begin_census();
    (bench, key)
}

/// The other participant may have forgotten that this leader's successor committed it.
#[test]
fn a_former_roots_try_keeps_its_locks_until_its_abort_is_committed() {
    let (mut bench, key) = inherit_a_former_roots_try();
    bench.leader.decide(key, Decision::Abort, &mut bench.state, &bench.cx);
    assert!(bench.leader.tries.locks().is_zeroing(0));
    bench.round();
    assert!(!bench.leader.tries.locks().is_zeroing(0) && bench.state.prepared.len() == 0);
}

/// The other participant has not answered the census, and its clock is ahead of all that the root knows.
#[test]
fn a_former_roots_try_is_enacted_only_behind_the_stamps_and_hides_from_no_reader() {
    let (mut bench, key) = inherit_a_former_roots_try();
    let ahead = Time::of_stamp(1 << 34);
    bench.leader.decide(key, Decision::Commit(ahead), &mut bench.state, &bench.cx);
    bench.round();
    assert_eq!((bench.leader.tries.count(), bench.leader.clock.time()), (1, START));

    bench.leader.clock.raise(ahead);
    bench.leader.decide(key, Decision::Commit(ahead), &mut bench.state, &bench.cx);
    assert_eq!(bench.leader.tries.count(), 1, "it is enacted before it is logged");
    bench.round();
    assert_eq!(bench.leader.tries.count(), 0);
    assert_eq!(past_of(&bench.state, Extent::whole(0), START), None);
}

#[test]
fn the_pages_of_a_move_that_the_root_has_forgotten_are_kept() {
    for (known_move, is_kept) in [(3, true), (5, false)] {
        let mut bench = Bench::new(1);
        bench.state.pages.load(0, 0, &[1], START);
        bench
            .state
            .books
            .ownership_table
            .set(0, Ownership::Given { by_move: 5, to: 1, from: Time::ZERO, since: START, kept: true });
        bench.map_to(1, 0, known_move, START);
        bench.leader.moves.purge_given(&NO_READERS, &mut bench.leader.log, &bench.state, &bench.cx);
        bench.round();
        assert_eq!(bench.state.pages.footprint().pages, u64::from(is_kept));
    }
}

#[test]
fn a_leader_keeps_the_freed_pages_that_a_slot_displaces_for_their_readers() {
    let Bench { mut leader, mut state, mut cx } = Bench::new(1);
    let (read_at, freed_at) = (Time(START.0 + 1), Time(START.0 + 2));
    (0..PAGES_PER_RUN).for_each(|page| state.pages.load(page, 0, &[7], Time(1)));
    state.pages.set_readers(&Readers { horizon: read_at, older: Vec::new() }, usize::MAX);
    free(&mut state, 0..PAGES_PER_RUN, freed_at);
    leader.apply(Command::Load(crate::home::state::tests::arrival(1, 1)), &mut state, &mut cx);
    assert_eq!(state.pages.footprint().pages, PAGES_PER_RUN);
    for page in 0..PAGES_PER_RUN {
        assert_eq!(past_of(&state, Extent { page, start: 0, len: 1 }, read_at), Some(vec![7]));
    }
}

#[test]
fn nothing_stays_of_an_ended_epoch_or_an_emptied_page() {
    let mut bench = Bench::new(1);
    bench.leader.orders.rule_out(TryKey { epoch: 1, order: 0, tag: 0 });
    bench.cx.inputs.view.next_epoch = 2;
    bench.state.pages.load(0, 0, &[1], Time(1));
    free(&mut bench.state, 0..1, Time(START.0 + 1));
    bench.state.pages.empty_some(1);
    bench.leader.clock.raise(NO_READERS.horizon);
    bench.state.pages.set_readers(&NO_READERS, usize::MAX);
    (0..2).for_each(|_| bench.advance_and_apply(bench.cx.shared.config.age_step));
    assert_eq!((bench.leader.orders.epoch_count(), bench.state.pages.known(0).count()), (0, 0));
}

#[test]
fn an_emptied_page_is_forgotten_on_time_however_often_the_leader_changes() {
    let mut bench = Bench::new(1);
    for (page, terms) in [(0, 20), (1, 70)] {
        let emptied_at = bench.leader.clock.time();
        bench.state.pages.load(page, 0, &[1], emptied_at);
        bench.state.pages.load(page, 0, &[], emptied_at);
        bench.leader.clock.raise(Time::of_stamp(emptied_at.stamp_count() + 1));
        if page == 1 {
            // A try turns up that has taken both steps so far. Six steps forget nothing then.
            bench.leader.retention.note_validation(Time::ZERO, &bench.state);
            bench.round();
        }
        bench.serve_in_short_terms(terms - 1);
        assert_eq!(bench.state.pages.footprint().emptied, 1, "page {page} is forgotten early");
        bench.serve_in_short_terms(1);
        assert_eq!(bench.state.pages.footprint().emptied, 0, "page {page} is still there");
    }
}

/// Its leaders serve for an hour in all, which is three times what the page needs.
#[test]
fn so_it_is_if_no_leader_lasts_for_ten_seconds() {
    let is_forgotten_with_terms_of = |seconds: usize| {
        let mut bench = Bench::new(1);
        let emptied_at = bench.leader.clock.time();
        bench.state.pages.load(0, 0, &[1], emptied_at);
        bench.state.pages.load(0, 0, &[], emptied_at);
        bench.leader.clock.raise(Time::of_stamp(emptied_at.stamp_count() + 1));
        for _ in 0..3600 / seconds {
            bench.fail_over();
            (0..seconds).for_each(|_| bench.advance_and_apply(Duration::from_secs(1)));
        }
        bench.state.pages.footprint().emptied == 0
    };
    assert_eq!([12, 9, 1].map(is_forgotten_with_terms_of), [true; 3]);
}

#[test]
fn a_leader_that_has_lasted_logs_nothing_but_the_steps() {
    let mut bench = Bench::new(1);
    (0..2 * 3600).for_each(|_| bench.advance_and_apply(Duration::from_secs(1)));
    let entries: usize = (0..3600).map(|_| bench.advance(Duration::from_secs(1)).len()).sum();
    assert_eq!(entries, 6);
}

/// By a former root's map it might drop pages that the census has counted on.
#[test]
fn no_leader_serves_a_sealed_home_by_a_view_of_an_earlier_history() {
    let Bench { mut cx, .. } = Bench::new(1);
    cx.inputs.view.history = cx.view.history.branch(1);
    cx.inputs.view.homes[0].leader = Some((0, 1));
    let mut home = Home::new(0, &cx);
    home.state.get().apply(<Command>::Seal(1));
    home.lead(1, &mut cx);
    home.advance(&Leadership::default(), true, &mut cx);
    let Some(Message::ToRoot(RootRequest::AskStamp { ask, .. })) =
        cx.outbox.take_loopback().into_iter().next()
    else {
        panic!("it asks its own node for a stamp");
    };
    let grant = Grant {
        voucher: Default::default(),
        stamp: Default::default(),
        lease: Default::default(),
        voters: vec![(0, Some(Default::default()))],
        view_version: 0,
        map_version: 0,
        fenced: false,
        at_risk: Vec::new(),
        readings: Vec::new(),
    };
    home.handle_stamp(0, ask, Mandate::default(), Some(grant));
    home.advance(&Leadership::default(), true, &mut cx);
    assert!(!home.is_serving());
    cx.inputs.view.history = cx.view.history.branch(2);
    home.advance(&Leadership::default(), true, &mut cx);
    assert!(home.is_serving());
}
