//! Is it right? Random use against a sorted map of the live blocks.

use std::collections::BTreeMap;

use holdfast_wire::space::{MAX_SPACE_BYTES, RUN_BYTES};
use proptest::prelude::*;

use super::plain::PlainTry;
use super::{Cluster, MIB};
use crate::block_on;
use crate::heap::allocator::{alignment, rounded};
use crate::heap::books::{Books, PAGE};
use crate::heap::memory::Memory;
use crate::heap::roots::{self, RootValue};
use crate::heap::survey;

#[derive(Clone, Debug)]
enum Step {
    /// Below `2^bits` bytes, where `bits` is cut to the size of the space.
    Alloc {
        bits: u32,
        random: u64,
        near: bool,
    },
    Free(u64),
    /// At some distance from a live block's start.
    FreeWild(u64, i64),
    Commit,
    Abort,
    /// The process dies with its try open, and another takes over.
    Die,
}

fn step() -> impl Strategy<Value = Step> {
    let alloc = |bits| {
        (bits, any::<(u64, bool)>()).prop_map(|(bits, (random, near))| Step::Alloc { bits, random, near })
    };
    let distance = prop_oneof![-80i64..80, (-20i64..20).prop_map(|pages| pages * PAGE as i64), any::<i64>()];
    prop_oneof![
        8 => alloc(0u32..19),
        4 => alloc(16u32..42),
        6 => any::<u64>().prop_map(Step::Free),
        2 => (any::<u64>(), distance).prop_map(|(pick, distance)| Step::FreeWild(pick, distance)),
        5 => Just(Step::Commit),
        1 => Just(Step::Abort),
        1 => Just(Step::Die),
    ]
}

/// Each live block's end, by its start.
type Live = BTreeMap<u64, u64>;

fn pick(live: &Live, random: u64) -> Option<u64> {
    live.keys().nth(random as usize % live.len().max(1)).copied()
}

fn holder(live: &Live, offset: u64) -> Option<std::ops::Range<u64>> {
    live.range(..=offset).next_back().map(|(&start, &end)| start..end).filter(|block| block.contains(&offset))
}

fn has_gap(live: &Live, books: Books, len: u64) -> bool {
    let (mut taken, hole) = (live.clone(), books.hole());
    taken.insert(hole.start, hole.end);
    let ends = [&0].into_iter().chain(taken.values());
    ends.zip(taken.keys().chain([&books.bytes]))
        .any(|(from, &to)| from.next_multiple_of(alignment(len)) + len <= to)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, failure_persistence: None, ..Default::default() })]

    #[test]
    fn behaves_like_a_map_of_blocks(
        space in prop::sample::select(vec![RUN_BYTES, 3 * RUN_BYTES, MIB, 5 * MIB, 100 * MIB, 9000 * MIB, 2 << 40, MAX_SPACE_BYTES]),
        homes in prop::sample::select(vec![1u64, 2, 3, 12]),
        grown_by in prop::sample::select(vec![1u64, 1, 3, 8, 40]),
        steps in prop::collection::vec(step(), 1..120),
    ) {
        let founded = Cluster::new(space.div_ceil(grown_by), homes);
        let cluster = Cluster { books: founded.books.grown_to(space), ..founded };
        let books = cluster.books;
        let mut process = cluster.process();
        let mut attempt = cluster.begin(&process);
        let (mut live, mut committed) = (Live::new(), Live::new());
        for step in steps {
            match step {
                Step::Alloc { bits, random, near } => {
                    let asked = random % (1 << bits.min(space.ilog2() + 1));
                    let len = rounded(asked).unwrap();
                    let Some(start) = attempt.alloc(asked, pick(&live, random).filter(|_| near)) else {
                        prop_assert!(!has_gap(&live, books, len), "refused {len} though there is room");
                        continue;
                    };
                    prop_assert!(start % alignment(len) == 0 && books.holds(&(start..start + len)));
                    prop_assert!(live.range(..start + len).next_back().is_none_or(|(_, &end)| end <= start));
                    live.insert(start, start + len);
                    if len < PAGE {
                        let data = start..start + len;
                        prop_assert_eq!(block_on(attempt.memory.read(&[data]))?.into_vec(), vec![0; len as usize]);
                        attempt.memory.write(start, &vec![0xff; len as usize])?;
                    }
                }
                Step::Free(random) => {
                    let Some(start) = pick(&live, random) else { continue };
                    live.remove(&start);
                    prop_assert!(attempt.free(start));
                    prop_assert!(!attempt.free(start));
                }
                Step::FreeWild(random, distance) => {
                    let offset = pick(&live, random).unwrap_or(0).wrapping_add_signed(distance);
                    for offset in [offset, offset % space] {
                        let found = block_on(survey::block_at(cluster.books, &mut attempt.memory, offset))?;
                        prop_assert_eq!(found, holder(&live, offset));
                    }
                    prop_assert_eq!(attempt.free(offset), live.remove(&offset).is_some());
                }
                Step::Commit | Step::Abort | Step::Die => {
                    if matches!(step, Step::Commit) {
                        prop_assert!(attempt.memory.commit());
                        committed.clone_from(&live);
                    }
                    if matches!(step, Step::Die) {
                        process = cluster.process();
                    }
                    live.clone_from(&committed);
                    attempt = cluster.begin(&process);
                }
            }
        }
        prop_assert_eq!(cluster.blocks(), committed.iter().map(|(&start, &end)| start..end).collect::<Vec<_>>());
        cluster.run(&process, |attempt| committed.keys().for_each(|&start| assert!(attempt.free(start))));
        let store = cluster.store.borrow();
        prop_assert!(store.pages.iter().all(|(number, page)| books.covers(number * PAGE) || page.iter().all(|&byte| byte == 0)));
        drop(store);
        prop_assert_eq!(cluster.begin(&process).alloc(books.hole().start, None), Some(0));
    }

    #[test]
    fn roots_behave_like_a_map(sets in prop::collection::vec((0u32..600, 1usize..=255, 0u64..4), 0..1500)) {
        let cluster = Cluster::new(MIB, 1);
        let (books, mut memory) = (cluster.books, PlainTry::begin(&cluster.store));
        let mut expected = BTreeMap::new();
        for (number, len, addr) in sets {
            let len = if number % 2 == 0 { len } else { 4 };
            let name: Vec<u8> = number.to_le_bytes().into_iter().cycle().take(len).collect();
            let value = RootValue { addr, tag: number.into(), layout: None };
            let before = expected.insert(name.clone(), value).unwrap_or_default();
            prop_assert_eq!(block_on(roots::get(&books, &mut memory, &name))?, before);
            prop_assert!(block_on(roots::set(&books, &mut memory, &name, value))?);
        }
        expected.retain(|_, value| (value.addr, value.tag) != (0, 0));
        prop_assert_eq!(block_on(roots::list(&books, &mut memory))?, expected.into_iter().collect::<Vec<_>>());
    }

    /// Half of the sets remove their root, so names keep taking each other's places.
    #[test]
    fn so_they_do_while_names_come_and_go(sets in prop::collection::vec((0usize..800, 0u64..2), 0..3000)) {
        let cluster = Cluster::new(MIB, 1);
        let (books, mut memory) = (cluster.books, PlainTry::begin(&cluster.store));
        let mut expected = BTreeMap::new();
        for (number, addr) in sets {
            let name = number.to_string().repeat(1 + number % 80).into_bytes();
            let value = RootValue { addr, tag: 0, layout: None };
            let before = expected.insert(name.clone(), value).unwrap_or_default();
            prop_assert_eq!(block_on(roots::get(&books, &mut memory, &name))?, before);
            prop_assert!(block_on(roots::set(&books, &mut memory, &name, value))?);
        }
        expected.retain(|_, value| value.addr != 0);
        prop_assert_eq!(block_on(roots::list(&books, &mut memory))?, expected.into_iter().collect::<Vec<_>>());
    }
}
