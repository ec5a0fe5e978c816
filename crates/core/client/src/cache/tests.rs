use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use std::collections::BTreeSet;

use holdfast_wire::ceiling::Promised;
use holdfast_wire::message::Change;

use super::*;
use crate::forged_promise;

const PAGES: u64 = 6;

/// A home's leader, reduced to what a cache sees. A page's content is the time of its last write.
struct Home {
    clock: u64,
    term: u64,
    writes: Vec<Vec<u64>>,
    subscribed: BTreeSet<PageNo>,
    feed: Vec<(PageNo, Promised)>,
}

enum Reply {
    Page(PageNo, (Bytes, Span), Option<FeedCursor>),
    Notice(Notice),
}

fn change((sequence, &(page, held_until)): (u64, &(PageNo, Promised))) -> Change {
    Change { sequence, lines: Lines { page, mask: 1 }, held_until, proposal: held_until.time().next() }
}

impl Home {
    fn cursor(&self) -> FeedCursor {
        FeedCursor { term: self.term, sequence: self.feed.len() as u64 }
    }

    fn content(&self, page: PageNo, at: u64) -> u64 {
        *self.writes[page as usize].iter().rfind(|&&time| time <= at).unwrap()
    }

    fn prepare(&mut self, page: PageNo, commits: bool) {
        if self.subscribed.remove(&page) {
            self.feed.push((page, forged_promise(Time(self.clock))));
        }
        self.clock += 1;
        self.writes[page as usize].extend(commits.then_some(self.clock));
    }

    fn read(&mut self, page: PageNo, at: u64) -> Reply {
        let from = self.content(page, at);
        let is_current = from == self.content(page, self.clock);
        self.subscribed.extend(is_current.then_some(page));
        let span = Span { from: Time(from), until: Time(if is_current { self.clock } else { at }) };
        Reply::Page(page, (from.to_le_bytes().to_vec().into(), span), is_current.then(|| self.cursor()))
    }

    fn notice(&self, asked: FeedCursor) -> Reply {
        let changed =
            self.feed.get(asked.sequence as usize..).filter(|rest| asked.term == self.term && rest.len() < 5);
        Reply::Notice(Notice {
            since: asked.sequence,
            cursor: self.cursor(),
            until: forged_promise(Time(self.clock)),
            changed: changed.map(|changed| (asked.sequence..).zip(changed).map(change).collect()),
        })
    }
}

#[test]
fn a_hit_is_right_in_whatever_order_pages_and_notices_arrive() {
    let mut hits_by_notice = 0;
    for seed in 0..400 {
        let mut random = SmallRng::seed_from_u64(seed);
        let capacity = random.random_range(2..20);
        let cache = Cache::new(1, Border::Low, capacity * PAGE_BYTES);
        let writes = vec![vec![0]; PAGES as usize];
        let mut home = Home { clock: 1, term: 1, writes, subscribed: BTreeSet::new(), feed: Vec::new() };
        let mut on_the_way = Vec::new();
        for _ in 0..300 {
            let page = random.random_range(0..PAGES);
            match random.random_range(0..100) {
                0 => {
                    home = Home { term: home.term + 1, subscribed: BTreeSet::new(), feed: Vec::new(), ..home }
                }
                1..15 => home.prepare(page, random.random_bool(0.7)),
                15..35 => {
                    on_the_way.push(home.read(page, home.clock.saturating_sub(random.random_range(0..3))))
                }
                35..50 => on_the_way
                    .extend(cache.cursor_if_behind(0, Time(home.clock)).map(|asked| home.notice(asked))),
                _ if on_the_way.is_empty() => {}
                _ => match on_the_way.swap_remove(random.random_range(0..on_the_way.len())) {
                    Reply::Page(page, version, cursor) => cache.insert(0, page, version, cursor, false),
                    Reply::Notice(notice) => drop(cache.apply(0, &notice)),
                },
            }
            for at in home.clock.saturating_sub(8)..=home.clock {
                if let Lookup::Hit(bytes) = cache.look_up(0, page, Time(at)) {
                    let (span, as_sent) = cache.of_home(0).spans(page, Time(at));
                    for time in [span.from.0, at, span.until.0] {
                        assert_eq!(bytes[..], home.content(page, time).to_le_bytes(), "seed {seed}");
                    }
                    hits_by_notice += usize::from(Time(at) > as_sent);
                }
            }
            let mut versions = 0;
            cache.show(|_, _, _| versions += 1);
            assert!(versions <= capacity);
        }
    }
    assert!(hits_by_notice > 1000);
}

fn version(content: u8, from: u64, until: u64) -> (Bytes, Span) {
    (vec![content].into(), Span { from: Time(from), until: Time(until) })
}

fn content_at(cache: &Cache, page: PageNo, at: u64) -> Option<u8> {
    match cache.look_up(0, page, Time(at)) {
        Lookup::Hit(bytes) => Some(bytes[0]),
        _ => None,
    }
}

#[test]
fn a_wrong_answer_does_not_outlast_the_next_right_one() {
    let cache = Cache::new(1, Border::Low, 8 * PAGE_BYTES);
    let cursor = FeedCursor { term: 2, sequence: 0 };
    // Page 0 changed at 15, so the first span is too long. Page 1 came from the same home.
    cache.insert(0, 0, version(1, 0, 20), None, false);
    cache.insert(0, 1, version(1, 0, 20), None, false);
    cache.insert(0, 0, version(2, 15, 30), Some(cursor), false);
    assert_eq!([0, 1].map(|page| content_at(&cache, page, 18)), [None, None]);

    cache.insert(0, 0, version(2, 15, 40), Some(cursor), false);
    cache.apply(0, &Notice { since: 0, cursor, until: forged_promise(Time(90)), changed: Some(Vec::new()) });
    assert_eq!(content_at(&cache, 0, 90), Some(2));
}

#[test]
fn no_page_is_believed_to_hold_past_the_notice_that_lists_it() {
    let cache = Cache::new(1, Border::Low, 8 * PAGE_BYTES);
    cache.insert(0, 0, version(1, 0, 10), Some(FeedCursor { term: 1, sequence: 0 }), false);
    let changed = Some(vec![change((0, &(0, forged_promise(Time(50)))))]);
    let cursor = FeedCursor { term: 1, sequence: 1 };
    cache.apply(0, &Notice { since: 0, cursor, until: forged_promise(Time(20)), changed });
    assert_eq!([20, 21].map(|at| content_at(&cache, 0, at)), [Some(1), None]);
}

/// Line `n` of a page changes at every time that leaves `n` over 4, and holds that time. One thread plays the home and the
/// coordinator, and keeps the cache overfull.
#[test]
fn threads_see_only_true_lines_while_notices_come_and_lines_are_evicted() {
    const CAPACITY: usize = 512 << 10;
    const PAGES: u64 = 400;
    let cache = Cache::new(1, Border::Low, CAPACITY);
    let content = |line: u64, at: u64| if line < 4 { at - (at - line) % 4 } else { 0 };
    let is_done = std::sync::atomic::AtomicBool::new(false);
    let read = || {
        let mut hits = 0;
        for page in (0..PAGES).cycle().take_while(|_| !is_done.load(Relaxed)) {
            let mut bytes = Vec::new();
            let lines = Lines { page, mask: 1 << (page % 4) };
            if let LineLookup::Hit(span) = cache.look_up_lines(0, lines, true, Time::ZERO, &mut bytes) {
                for at in [span.from, span.until] {
                    assert_eq!(bytes[..8], content(page % 4, at.0).to_le_bytes());
                }
                hits += 1;
            }
        }
        hits
    };
    std::thread::scope(|scope| {
        let readers = [(); 2].map(|()| scope.spawn(read));
        let mut cursor = FeedCursor { term: 1, sequence: 0 };
        let mut most_held = 0;
        for now in 4..100 {
            let until = forged_promise(Time(now));
            let change = |page| Change {
                sequence: cursor.sequence + page,
                lines: Lines { page, mask: 1 << (now % 4) },
                held_until: until.at_most(Time(now - 1)),
                proposal: Some(Time(now)),
            };
            let changed = Some((0..PAGES).map(change).collect());
            let since = cursor.sequence;
            cursor.sequence += PAGES;
            cache.apply(0, &Notice { since, cursor, until, changed });
            let bytes: Vec<u8> =
                (0..64).flat_map(|line| content(line, now).to_le_bytes().repeat(8)).collect();
            for page in 0..PAGES {
                let lines = Lines { page, mask: u64::MAX };
                let span = Span { from: Time(now), until: Time(now) };
                cache.lines.policy.expect(page);
                cache.insert_lines(0, Subscribed { lines, bytes: &bytes, span, cursor });
                most_held = most_held.max(cache.held_bytes());
            }
        }
        is_done.store(true, Relaxed);
        assert!((CAPACITY / 2..=CAPACITY).contains(&most_held));
        assert!(readers.map(|reader| reader.join().unwrap()).iter().sum::<u64>() > 0);
    });
}

#[test]
fn the_latest_voucher_is_kept_unless_it_has_changed() {
    let (cache, at) = (Cache::new(1, Border::Low, 0), Time::of_stamp);
    let latest = || (0..10).map(at).rfind(|&time| cache.voucher_for(time).covers(time));
    for (told, vouched) in [(5, 5), (3, 3), (9, 8)] {
        cache.keep_voucher(at(told), Voucher::of(at(vouched)));
    }
    assert_eq!(latest(), Some(at(5)));
    cache.vouched.fetch_xor(1 << 50, Relaxed);
    assert_eq!(latest(), Some(Time::ZERO));
    cache.keep_voucher(at(6), Voucher::of(at(6)));
    assert_eq!(latest(), Some(at(6)));
}
