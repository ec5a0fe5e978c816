//! Reads at their exact bounds, reads that no coordinator sends, and what is left of those that have waited.

use std::time::Duration;

use holdfast_wire::ids::{Age, Peer};
use holdfast_wire::message::{
    Claim, HomeReply, HomeRequest, MAX_READ_BYTES, Message, Read, Refusal, Renewal, When,
};
use holdfast_wire::space::{Extent, Lines, PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::time::{Span, Time};

use super::{Bench, START};
use crate::home::leader::reads::MAX_WAITING_REQUESTS;
use crate::home::locks::{Access, Mode};
use crate::home::ownership::Ownership;

const READER: Peer = Peer::Compute(1);
/// The first pages of slots 0 and 2.
const P: PageNo = 0;
const Q: PageNo = 2 * PAGES_PER_RUN;
const CUT: Time = Time::of_stamp(200);
const LATER: Time = Time::of_stamp(300);
const AGE: Age = Age { born: START, tie_break: 0 };
const OLDER: Age = Age { born: Time::ZERO, tie_break: 0 };
const SHORTLY: Duration = Duration::from_millis(10);

fn word(page: PageNo) -> Extent {
    Extent { page, start: 0, len: 8 }
}

fn read(when: When, pages: &[PageNo]) -> HomeRequest {
    HomeRequest::Read(1, Read::new(when, pages.iter().copied().map(word).collect()))
}

fn latest(claim: Claim) -> When {
    When::Latest { at_least: START, age: AGE, claim }
}

fn confirm(read_at: Time, at: Time) -> HomeRequest {
    HomeRequest::Confirm { request: 1, read_at, at, lines: vec![word(P).into()] }
}

fn watch() -> HomeRequest {
    HomeRequest::Watch { request: 1, read_at: START, at: LATER, lines: vec![word(P).into()] }
}

fn write_access() -> Access {
    Access::Lines { lines: Lines::from(word(P)), mode: Mode::Write, validate: false }
}

fn span_of(answer: Option<HomeReply>) -> (Time, Time) {
    let Some(HomeReply::Data { span, .. }) = answer else { panic!("no data: {answer:?}") };
    let Span { from, until } = Span::from(span);
    (from, until)
}

fn refused(refusal: Refusal) -> Option<HomeReply> {
    Some(HomeReply::Failed(1, refusal))
}

impl Bench {
    /// Its first ceiling is applied.
    fn serving() -> Bench {
        let mut bench = Bench::new(1);
        bench.round();
        bench
    }

    fn answer_after(&mut self, pause: Duration) -> Option<HomeReply> {
        self.advance_and_apply(pause);
        self.cx.outbox.messages.drain(..).find_map(|envelope| match envelope {
            (READER, Message::FromHome(_, reply, _)) => Some(reply),
            _ => None,
        })
    }

    fn ask(&mut self, request: HomeRequest) -> Option<HomeReply> {
        self.leader.receive(READER, request, &mut self.state, &mut self.cx);
        self.answer_after(Duration::ZERO)
    }

    fn claim_for_an_older_section(&mut self) {
        self.leader.interests.claims.place(word(P).into(), OLDER, Claim::Exclusive, None, self.cx.clock.now);
    }

    fn give_slot_0(&mut self) {
        self.state
            .books
            .ownership_table
            .set(0, Ownership::Given { by_move: 5, to: 1, from: Time::ZERO, since: CUT, kept: true });
        self.cx.inputs.view.slots[0] = 1;
    }

    fn unlock(&mut self, proposal: Time) {
        self.leader.tries.locks_mut().unlock(&write_access(), proposal);
        self.leader.reads.stir(write_access(), &mut self.leader.interests);
    }
}

#[test]
fn a_malformed_read_is_refused() {
    let mut bench = Bench::serving();
    let mut ask_for = |extents: Vec<Extent>| {
        let read = Read::new(When::Snapshot(START), extents.into());
        bench.ask(HomeRequest::Read(1, read))
    };
    let most = vec![Extent::whole(P); MAX_READ_BYTES / PAGE_BYTES];
    assert!(matches!(ask_for(most.clone()), Some(HomeReply::Data { .. })));
    assert_eq!(ask_for([most, vec![word(P)]].concat()), refused(Refusal::Malformed));
    bench.state.pages.load(P, 0, &[1], START);
    let overhanging = Extent { page: P, start: PAGE_BYTES as u16, len: 200 };
    let read = Read::new(When::Snapshot(START), [overhanging][..].into());
    assert_eq!(bench.ask(HomeRequest::Read(1, read)), refused(Refusal::Malformed));
}

#[test]
fn a_read_waits_for_a_prepared_write_from_its_proposal_on() {
    let mut bench = Bench::serving();
    bench.leader.clock.raise(LATER);
    bench.leader.tries.locks_mut().lock(write_access(), CUT);
    assert_eq!(span_of(bench.ask(read(When::Snapshot(CUT.previous()), &[P]))).1, CUT.previous());
    assert_eq!(bench.ask(read(When::Snapshot(CUT), &[P])), None);
    bench.unlock(CUT);
    assert_eq!(span_of(bench.answer_after(SHORTLY)).1, LATER);
}

#[test]
fn a_write_is_seen_from_its_very_time() {
    let mut bench = Bench::serving();
    bench.state.pages.load(P, 0, &[1], CUT);
    bench.leader.clock.raise(LATER);
    assert_eq!(span_of(bench.ask(read(When::Snapshot(CUT), &[P]))), (CUT, LATER));
    assert!(matches!(bench.ask(confirm(CUT, LATER)), Some(HomeReply::Confirmed { .. })));
    assert_eq!(bench.ask(confirm(CUT.previous(), LATER)), refused(Refusal::Conflict(0)));
}

#[test]
fn a_read_of_several_slots_holds_only_while_the_home_had_them_all() {
    for pages in [[P, Q], [Q, P]] {
        let mut bench = Bench::serving();
        bench.leader.clock.raise(LATER);
        bench.give_slot_0();
        assert_eq!(span_of(bench.ask(read(When::Snapshot(START), &pages))).1, CUT.previous());
        assert_eq!(bench.ask(read(When::Snapshot(CUT), &pages)), refused(Refusal::WrongHome));

        bench.state.books.ownership_table.set(0, Ownership::Held { by_move: 6, since: CUT });
        assert_eq!(span_of(bench.ask(read(When::Snapshot(CUT), &pages))).0, CUT);
        assert_eq!(bench.ask(read(When::Snapshot(CUT.previous()), &pages)), refused(Refusal::WrongHome));
    }
}

#[test]
fn a_try_that_began_before_a_slot_came_reads_it_as_of_then() {
    let mut bench = Bench::serving();
    bench.state.books.ownership_table.set(0, Ownership::Held { by_move: 6, since: CUT });
    assert_eq!(span_of(bench.ask(read(latest(Claim::IfContended), &[P]))), (CUT, CUT));
}

/// The page may have been emptied at the old home, which leaves no trace here.
#[test]
fn nothing_is_confirmed_that_was_read_before_its_slot_came() {
    let mut bench = Bench::serving();
    bench.state.books.ownership_table.set(0, Ownership::Held { by_move: 6, since: CUT });
    assert_eq!(bench.ask(confirm(CUT.previous(), LATER)), refused(Refusal::Stale));
    assert!(matches!(bench.ask(confirm(CUT, LATER)), Some(HomeReply::Confirmed { .. })));
}

/// A commit's time may come from another home, and lie past this one's ceiling.
#[test]
fn the_latest_bytes_wait_for_a_ceiling_that_covers_their_write() {
    let mut bench = Bench::serving();
    let written_at = Time::of_stamp(bench.state.books.ceiling.time().stamp_count() + 1);
    bench.state.pages.load(P, 0, &[1], written_at);
    bench.leader.clock.raise(written_at);
    assert_eq!(bench.ask(read(latest(Claim::IfContended), &[P])), None);
    assert_eq!(span_of(bench.answer_after(SHORTLY)), (written_at, written_at));
}

#[test]
fn a_home_answers_for_no_page_during_a_census() {
    let snapshot = read(When::Snapshot(START), &[P]);
    for request in [snapshot, read(latest(Claim::IfContended), &[P]), confirm(START, LATER)] {
        let mut bench = Bench::serving();
        bench.cx.inputs.view.forcing.is_in_census = true;
        bench.round();
        assert_eq!(bench.ask(request), None);
        bench.cx.inputs.view.forcing.is_in_census = false;
        assert!(bench.answer_after(SHORTLY).is_some());
    }
}

#[test]
fn a_peek_shows_the_bytes_of_a_held_slot_whatever_is_locked() {
    let mut bench = Bench::serving();
    bench.state.pages.load(P, 0, &[7; 8], START);
    bench.leader.tries.locks_mut().lock(write_access(), START);
    let answer = bench.ask(read(When::Peek, &[P]));
    assert!(matches!(&answer, Some(HomeReply::Data { bytes, .. }) if bytes[..] == [7; 8]), "{answer:?}");
    assert_eq!(bench.ask(read(When::Peek, &[PAGES_PER_RUN])), refused(Refusal::WrongHome));
}

#[test]
fn only_a_read_that_asks_for_it_subscribes() {
    let answer = Bench::serving().ask(read(When::Snapshot(START), &[P]));
    assert!(matches!(answer, Some(HomeReply::Data { cursor: None, .. })), "{answer:?}");
}

#[test]
fn a_watch_is_answered_after_a_second_and_promises_nothing_new() {
    let mut bench = Bench::serving();
    assert_eq!(bench.ask(watch()), None);
    assert_eq!(bench.answer_after(Duration::from_millis(999)), None);
    let answer = bench.answer_after(Duration::from_millis(1));
    assert!(
        matches!(answer, Some(HomeReply::Confirmed { until, .. }) if until.time() == START),
        "{answer:?}"
    );
}

#[test]
fn a_read_stops_waiting_for_an_older_section_in_the_end() {
    let mut bench = Bench::serving();
    bench.claim_for_an_older_section();
    assert_eq!(bench.ask(read(latest(Claim::IfContended), &[P])), Some(HomeReply::Queued(1)));
    let answered_after = (1..100).find(|_| {
        for age in [OLDER, AGE] {
            let renewal = Renewal { age, epoch: 1, thread: 0, bound_ms: u32::MAX, is_last: false };
            bench.leader.interests.claims.renew(renewal, bench.cx.clock.now);
        }
        bench.answer_after(Duration::from_millis(100)).is_some()
    });
    assert_eq!(answered_after, Some(50));
}

#[test]
fn nothing_stays_of_a_read_that_was_answered_or_given_up() {
    for is_answered in [true, false] {
        let mut bench = Bench::serving();
        bench.leader.tries.locks_mut().lock(write_access(), CUT);
        assert_eq!(bench.ask(read(When::Snapshot(LATER), &[P])), None);
        assert!(bench.leader.reads.holds((READER, 1)));
        if is_answered {
            bench.unlock(CUT);
        }
        let pause = if is_answered { SHORTLY } else { Duration::from_secs(5) };
        assert_eq!(bench.answer_after(pause).is_some(), is_answered);
        assert!(!bench.leader.reads.holds((READER, 1)));
        assert!(bench.leader.reads.by_page.is_empty());
    }
}

#[test]
fn only_so_many_requests_wait() {
    let mut bench = Bench::serving();
    bench.leader.tries.locks_mut().lock(write_access(), CUT);
    let most = MAX_WAITING_REQUESTS as u128;
    for id in 0..=most {
        bench.leader.handle_read((READER, id), confirm(START, LATER), &bench.state, &mut bench.cx);
    }
    assert!(bench.leader.reads.holds((READER, most - 1)));
    assert!(!bench.leader.reads.holds((READER, most)));
}

#[test]
fn a_read_of_a_cold_page_keeps_its_claim() {
    let mut bench = Bench::serving();
    bench.cx.shared.pager.switch(true);
    bench.state.pages.connect(bench.cx.shared.pager.open_port(0));
    let image = [7; holdfast_wire::space::PAGE_BYTES];
    bench.state.pages.load(P, 0, &image, START);
    bench.state.pages.note_loaded(P, 1, 0);
    bench.state.pages.evict(P);
    assert_eq!(bench.ask(read(latest(Claim::Exclusive), &[P])), None);
    bench.cx.shared.pager.submit_reads(drop);
    assert_eq!(bench.cx.shared.pager.deliver(1, Some(image.to_vec().into())), Some((0, vec![P])));
    bench.state.pages.take_arrivals();
    bench.leader.handle_page_in(P);
    let answer = bench.answer_after(Duration::ZERO);
    assert!(matches!(&answer, Some(HomeReply::Data { bytes, .. }) if bytes[..] == [7; 8]), "{answer:?}");
    assert!(bench.leader.interests.claims.has_holder(AGE));
}

/// A coordinator takes "queued" as a sign that the wait will end.
#[test]
fn only_a_read_that_waits_behind_a_section_is_called_queued() {
    let request = || read(latest(Claim::IfContended), &[P]);
    let mut bench = Bench::serving();
    bench.claim_for_an_older_section();
    assert_eq!(
        [bench.ask(request()), bench.ask(request())],
        [Some(HomeReply::Queued(1)), Some(HomeReply::Queued(1))]
    );

    // The map says that the slot is here, and it has not arrived.
    let mut bench = Bench::serving();
    bench.state.books.ownership_table.set(0, Ownership::Never);
    assert_eq!([bench.ask(request()), bench.ask(request())], [None, None]);
}

/// Other readers nearly always have locks on the upper nodes of a tree.
#[test]
fn a_lock_that_is_not_in_doubt_keeps_no_read_from_giving_way() {
    let mut bench = Bench::serving();
    let read_lock = Access::Lines { lines: word(P).into(), mode: Mode::Read, validate: true };
    bench.leader.tries.locks_mut().lock(read_lock, CUT);
    bench.claim_for_an_older_section();
    assert_eq!(bench.ask(read(latest(Claim::Shared), &[P])), Some(HomeReply::Queued(1)));
}

#[test]
fn a_read_in_line_is_answered_in_the_round_that_frees_its_lines() {
    let mut bench = Bench::serving();
    bench.leader.tries.locks_mut().lock(write_access(), CUT);
    assert_eq!(bench.ask(read(latest(Claim::IfContended), &[P])), Some(HomeReply::InLine(1)));
    assert_eq!(bench.answer_after(SHORTLY), None);
    assert!(bench.leader.reads.holds((READER, 1)));
    bench.unlock(CUT);
    let (reads, mut source) = bench.leader.reading();
    reads.serve_waiting(&mut source, &bench.state, &mut bench.cx);
    assert!(!bench.leader.reads.holds((READER, 1)));
}

#[test]
fn a_read_whose_section_was_released_waits_for_no_claim_and_leaves_none() {
    let mut bench = Bench::serving();
    bench.claim_for_an_older_section();
    assert_eq!(bench.ask(read(latest(Claim::Exclusive), &[P])), Some(HomeReply::Queued(1)));
    assert!(matches!(bench.ask(HomeRequest::Release(AGE)), Some(HomeReply::Data { .. })));
    bench.ask(HomeRequest::Release(OLDER));
    assert!(bench.leader.interests.claims.is_empty());
}

#[test]
fn a_claim_keeps_its_place_in_line_when_it_is_looked_at_again() {
    let mut bench = Bench::serving();
    bench.claim_for_an_older_section();
    assert_eq!(bench.ask(read(latest(Claim::Exclusive), &[P])), Some(HomeReply::Queued(1)));
    bench.leader.reads.stir_all();
    assert_eq!(bench.answer_after(SHORTLY), None);
}

/// Its prepare would only be refused for that lock.
#[test]
fn only_a_section_that_means_to_write_waits_for_a_read_lock() {
    for (claim, waits) in [(Claim::Exclusive, true), (Claim::Shared, false)] {
        let mut bench = Bench::serving();
        bench
            .leader
            .tries
            .locks_mut()
            .lock(Access::Lines { lines: word(P).into(), mode: Mode::Read, validate: true }, CUT);
        assert_eq!(bench.ask(read(latest(claim), &[P])).is_none(), waits);
    }
}

#[test]
fn a_turn_that_has_come_holds_up_even_an_older_section() {
    let mut bench = Bench::serving();
    bench.leader.tries.locks_mut().lock(write_access(), CUT);
    assert_eq!(bench.ask(read(latest(Claim::IfContended), &[P])), Some(HomeReply::InLine(1)));
    bench.unlock(CUT);
    assert!(matches!(bench.answer_after(SHORTLY), Some(HomeReply::Data { .. })));
    assert!(bench.leader.interests.claims.must_wait(word(P).into(), OLDER, Claim::IfContended));
}

#[test]
fn the_claims_of_a_compute_node_go_with_its_connection() {
    let mut bench = Bench::serving();
    assert!(bench.ask(read(latest(Claim::Exclusive), &[P])).is_some());
    bench.leader.interests.claims.note_disconnected(READER, bench.cx.clock.now);
    bench.round();
    assert!(bench.leader.interests.claims.is_empty());
}

/// The feed would never list a write that is prepared already, nor one at the slot's new home.
#[test]
fn no_page_is_subscribed_that_is_locked_or_gone() {
    let is_subscribed = |mut bench: Bench| {
        let read = Read {
            when: When::Snapshot(START),
            extents: [word(P)][..].into(),
            subscriber: Some(holdfast_wire::message::Subscriber::of(1)),
            extras: None,
            pin: None,
        };
        let Some(HomeReply::Data { cursor, .. }) = bench.ask(HomeRequest::Read(1, read)) else {
            panic!("no data")
        };
        cursor.is_some()
    };
    let [quiet, mut locked, mut gone] = [(); 3].map(|()| Bench::serving());
    locked.leader.tries.locks_mut().lock(write_access(), CUT);
    gone.give_slot_0();
    assert_eq!([quiet, locked, gone].map(is_subscribed), [true, false, false]);
}

#[test]
fn a_slot_that_is_gone_has_no_latest_bytes() {
    let mut bench = Bench::serving();
    bench.give_slot_0();
    assert_eq!(bench.ask(read(latest(Claim::IfContended), &[P])), refused(Refusal::WrongHome));
    assert_eq!(bench.ask(confirm(START, LATER)), refused(Refusal::WrongHome));
}

#[test]
fn a_past_from_before_this_leader_is_refused() {
    let mut bench = Bench::serving();
    bench.state.pages.load(P, 0, &[1], START);
    assert_eq!(bench.ask(read(When::Snapshot(START.previous()), &[P])), refused(Refusal::Stale));
}
