//! A restore's books against those that the allocator makes.

use holdfast_wire::shelves::Shelves;
use holdfast_wire::space::{MAX_SPACE_BYTES, RUN_BYTES};
use proptest::prelude::*;

use super::*;
use crate::heap::allocator::{alignment, rounded};
use crate::heap::block::Block;
use crate::heap::books::Era;
use crate::heap::roots::RootValue;
use crate::heap::{Merger, Roots, Scribe, Sheets, Transcript, survey};

fn sizes() -> impl Strategy<Value = u64> {
    prop_oneof![6 => 1..600u64, 2 => 1..3 * RUN_BYTES, 1 => Just(RUN_BYTES), 1 => 1..200 * MIB, 1 => 1..1u64 << 41]
}

fn without_zeroes(mut pages: Sheets) -> Sheets {
    pages.retain(|_, bytes| bytes.iter().any(|&byte| byte != 0));
    pages
}

#[test]
fn a_scribe_writes_the_roots_a_few_pages_at_a_time_and_each_page_once() {
    let books = Books::new(Shelves::new(9000 * MIB, 2), 9000 * MIB);
    let root = |nth| (format!("root {nth:04}").into_bytes(), RootValue { addr: nth, ..RootValue::default() });
    let roots = Roots::from_iter((1..5000).map(root));
    let slots = Vec::from_iter(Scribe::root_pages(books, &roots).map(Result::unwrap));
    let page_count: usize = slots.iter().map(Sheets::len).sum();
    assert!(slots.iter().all(|pages| pages.len() < page_count / 8));
    let mut made = Transcript { books, paper: Sheets::from_iter(slots.into_iter().flatten()) };
    assert_eq!(made.paper.len(), page_count);
    assert!(made.roots().unwrap() == roots);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_scribe_writes_the_allocators_books_and_each_page_once(
        space in prop::sample::select(vec![5 * MIB, 9000 * MIB, 2 << 40, 3 << 40, MAX_SPACE_BYTES]),
        homes in 1..8u64,
        steps in prop::collection::vec((prop_oneof![Just(0), sizes()], sizes()), 0..60),
    ) {
        let books = Books::new(Shelves::new(space, homes), space);
        let mut expected = Transcript { books, paper: Sheets::new() };
        let mut scribe = Scribe::new(books);
        let (mut written, mut blocks, mut end) = (Vec::new(), Vec::new(), 0);
        for (gap, len) in steps {
            let len = rounded(len).unwrap();
            let start = (end + gap).next_multiple_of(alignment(len));
            if start + len <= space {
                end = start + len;
                prop_assert!(block_on(Block::new(books, start..end).take(&mut expected)).unwrap());
                scribe.enter(start..end, Era::New).unwrap();
                written.extend(scribe.finished_pages());
                prop_assert!(scribe.page_count() as u64 <= 2 + 4 * homes);
                blocks.push(start..end);
            }
        }
        written.extend(scribe.last_pages().unwrap());
        let mut made = Transcript { books, paper: Sheets::from_iter(written.iter().cloned()) };
        prop_assert_eq!(made.paper.len(), written.len());
        prop_assert_eq!(&block_on(survey::blocks(books, &mut made)).unwrap(), &blocks);
        prop_assert!(made.with_eras(&blocks).iter().all(|(_, era)| *era == Era::New));
        prop_assert!(without_zeroes(made.paper) == without_zeroes(expected.paper));
    }

    #[test]
    fn merged_blocks_lie_apart_and_cover_all_that_overlapped(
        steps in prop::collection::vec((0..9000u64, prop_oneof![1..4000u64, 1..20_000u64]), 1..40),
    ) {
        let (mut merger, mut merged, mut blocks, mut start) = (Merger::default(), Vec::new(), Vec::new(), 0);
        for (step, len) in steps {
            let len = rounded(len).unwrap();
            start = (start + step).next_multiple_of(alignment(len));
            blocks.push(start..start + len);
            merged.extend(merger.pass(blocks.last().cloned()));
        }
        merged.extend(merger.rest());
        let lie_apart = |blocks: &[Bytes]| blocks.windows(2).all(|pair| pair[0].end <= pair[1].start);
        prop_assert!(lie_apart(&merged));
        prop_assert_eq!((merger.has_merged, merged != blocks), (!lie_apart(&blocks), !lie_apart(&blocks)));
        for Bytes { start, end } in merged.iter().cloned() {
            prop_assert!(rounded(end - start) == Some(end - start) && start.is_multiple_of(alignment(end - start)));
        }
        let mut granules = blocks.into_iter().flat_map(|block| block.step_by(16));
        prop_assert!(granules.all(|at| merged.iter().any(|block| block.contains(&at))));
    }
}
