use holdfast_wire::ops::{Op, Ops, OpsBuilder};
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const PAGES: PageNo = 6;

fn draw_ops(rng: &mut SmallRng) -> Ops {
    let (page, start) = (rng.random_range(0..PAGES), rng.random_range(0..16) * 8);
    let bytes: [u8; 8] = rng.random();
    let mut ops = OpsBuilder::default();
    ops.push(match rng.random_range(0..10) {
        0 => Op::Zero { first: page, count: 2 },
        1..5 => Op::Add { page, start, delta: rng.random() },
        _ => Op::Write { page, start, read: false, bytes: &bytes },
    });
    ops.finish()
}

#[test]
fn a_cold_page_faults_once_and_is_pending_until_its_page_in() {
    let mut store = PageStore::new(1);
    (0..3).for_each(|page| store.load(page, 0, &[7], Time(1)));
    [0, 1, 9].into_iter().for_each(|page| store.evict(page));
    let first_byte = |store: &PageStore, page| store.page(page).read(Extent::whole(page)).map(|it| it[0]);
    assert!(store.page(0).is_cold() && store.take_faults().is_empty());
    assert_eq!(store.fetch(0..3), Err(Pending(1)));
    assert_eq!([0, 2, 9].map(|page| first_byte(&store, page)), [Err(Pending(0)), Ok(7), Ok(0)]);
    assert_eq!(store.take_faults(), [0, 1]);
    store.page_in(0);
    assert_eq!([0, 1].map(|page| first_byte(&store, page)), [Ok(7), Err(Pending(1))]);
    assert!(store.take_faults().is_empty());
}

#[test]
fn eviction_changes_no_answer_line_time_stream_or_digest() {
    let (mut answered, mut pending) = (0, 0);
    for seed in 0..50 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut stores = [PageStore::new(1), PageStore::new(1)];
        for store in &mut stores {
            store.keep_versions(Time::ZERO, usize::MAX);
            store.open_stream(1, Selection::All);
        }
        for time in (1..200).map(Time) {
            let ops = draw_ops(rng);
            stores.iter_mut().for_each(|store| _ = store.apply(ops.borrowed(), time, &|_| true));
            let [warm, cold] = &mut stores;
            match rng.random_range(0..3) {
                0 => cold.evict(rng.random_range(0..PAGES)),
                1 => cold.take_faults().into_iter().for_each(|page| cold.page_in(page)),
                _ => assert_eq!(cold.stream(1, PAGE_BYTES), warm.stream(1, PAGE_BYTES)),
            }
            let extent = Extent { page: rng.random_range(0..PAGES), start: 0, len: 128 };
            let stamp = Time(rng.random_range(0..=time.0));
            let [warm, cold] = stores.each_ref().map(|store| {
                let (page, mut past, mut sum) = (store.page(extent.page), Vec::new(), 0);
                store.digest(0, &mut sum, &[], |_| None);
                let past = page.read_past(extent, stamp, &mut past).map(|is_known| (is_known, past));
                ((page.changed_at(extent.lines(), Time::ZERO), sum), (page.read(extent), past))
            });
            assert_eq!(cold.0, warm.0, "seed {seed}");
            if cold.1 == (Err(Pending(extent.page)), Err(Pending(extent.page))) {
                pending += 1;
            } else {
                assert_eq!(cold.1, warm.1, "seed {seed}");
                answered += 1;
            }
        }
    }
    assert!(answered > 1000 && pending > 1000, "{answered} answered, {pending} pending");
}
