//! The simulator's suite has the model that holds a cold store against a warm one.

use bytes::Bytes;
use holdfast_wire::disk::DiskOp;
use holdfast_wire::ops::{Op, OpsBuilder, RunsBuilder};
use holdfast_wire::space::{Extent, Lines, PAGE_BYTES, PageNo};

use super::*;
use crate::Pager;

/// Pages 0 and 1 are cold, and page 2 is warm. Each is all sevens.
fn store_and_pager() -> (PageStore, Pager) {
    let (mut store, pager) = (PageStore::new(1), Pager::default());
    pager.switch(true);
    store.connect(pager.open_port(0));
    for page in 0..3 {
        store.load(page, 0, &[7; PAGE_BYTES], Time(1));
        store.note_loaded(page, 1, page * PAGE_BYTES as u64);
    }
    [0, 1, 9].into_iter().for_each(|page| store.evict(page));
    (store, pager)
}

fn first_byte(store: &PageStore, page: PageNo) -> Result<u8, Pending> {
    store.page(page).read(Extent::whole(page)).map(|bytes| bytes[0])
}

/// Answers each read with this byte all over, and returns their lengths in pages.
fn answer_reads(store: &mut PageStore, pager: &mut Pager, byte: u8) -> Vec<usize> {
    let mut reads = Vec::new();
    pager.submit_reads(|op| reads.push(op));
    let answer = |op| {
        let DiskOp::ReadPages { ticket, bytes, .. } = op else { panic!("{op:?} is no read") };
        pager.deliver(ticket, Some(Bytes::from(vec![byte; bytes])));
        bytes / PAGE_BYTES
    };
    let lengths = reads.into_iter().map(answer).collect();
    store.take_arrivals();
    lengths
}

#[test]
fn cold_pages_are_read_once_and_together_and_are_pending_until_then() {
    let (mut store, mut pager) = store_and_pager();
    assert!(store.page(0).is_cold() && answer_reads(&mut store, &mut pager, 7).is_empty());
    assert_eq!(store.fetch(0..3), Err(Pending(1)));
    assert_eq!([0, 2, 9].map(|page| first_byte(&store, page)), [Err(Pending(0)), Ok(7), Ok(0)]);
    assert_eq!(answer_reads(&mut store, &mut pager, 7), [2]);
    assert_eq!([0, 1].map(|page| first_byte(&store, page)), [Ok(7), Ok(7)]);
    assert_eq!(pager.faults(), 2);
}

#[test]
fn a_page_that_cannot_be_read_stays_pending_and_is_reported() {
    let (mut store, mut pager) = store_and_pager();
    assert_eq!(first_byte(&store, 0), Err(Pending(0)));
    while !answer_reads(&mut store, &mut pager, 0).is_empty() {}
    assert!(pager.take_alarm());
    assert_eq!(first_byte(&store, 0), Err(Pending(0)));
}

#[test]
fn a_page_that_a_reader_has_asked_for_stays_for_a_while_with_no_cache() {
    let (mut store, mut pager) = store_and_pager();
    assert_eq!(first_byte(&store, 0), Err(Pending(0)));
    answer_reads(&mut store, &mut pager, 7);
    let is_warm_after_tick = |_| {
        pager.tick();
        store.tend();
        !store.page(0).is_cold()
    };
    assert_eq!([(); 7].map(is_warm_after_tick), [true, true, true, true, false, false, false]);
    assert!(store.page(2).is_cold());
}

/// Numbers of 32 bits, each followed by its CRC-32C with no seed. Any CRC of the same kind takes that for zeros.
fn table_of_crcs() -> Vec<u8> {
    let crc = |number| (0..32).fold(number, |it: u32, _| (it >> 1) ^ (0x82F6_3B78 * (it & 1)));
    (1..=PAGE_BYTES as u32 / 8).flat_map(|number| [number, crc(number)]).flat_map(u32::to_le_bytes).collect()
}

#[test]
fn zeros_from_the_disk_never_pass_for_regular_data() {
    for bytes in [table_of_crcs(), 28433348f64.to_le_bytes().repeat(PAGE_BYTES / 8)] {
        let (mut store, mut pager) = store_and_pager();
        store.load(3, 0, &bytes, Time(1));
        store.note_loaded(3, 1, 3 * PAGE_BYTES as u64);
        store.evict(3);
        store.open_stream(2, Selection::Checkpoint);
        for _ in 0..20 {
            assert_eq!(first_byte(&store, 3), Err(Pending(3)));
            assert!(!store.stream(2, PAGE_BYTES).unwrap().1, "a fold has saved the zeros");
            answer_reads(&mut store, &mut pager, 7);
            assert_eq!(first_byte(&store, 3), Err(Pending(3)));
            answer_reads(&mut store, &mut pager, 0);
        }
    }
}

#[test]
fn a_refused_block_costs_none_of_the_pages_that_were_read_with_it() {
    let (mut store, mut pager) = store_and_pager();
    assert_eq!(store.fetch(0..2), Err(Pending(1)));
    for _ in 0..10 {
        let mut reads = Vec::new();
        pager.submit_reads(|op| reads.push(op));
        for op in reads {
            let DiskOp::ReadPages { ticket, offset, bytes, .. } = op else { panic!("{op:?} is no read") };
            pager.deliver(ticket, (offset > 0).then(|| vec![7; bytes].into()));
        }
        store.take_arrivals();
    }
    assert_eq!([0, 1].map(|page| first_byte(&store, page)), [Err(Pending(0)), Ok(7)]);
}

fn apply(store: &mut PageStore, op: Op, time: u64) {
    let mut ops = OpsBuilder::default();
    ops.push(op);
    store.apply(ops.finish().borrowed(), Time(time), &|_| true);
    store.report();
}

fn write_strided(store: &mut PageStore, stride: usize, time: u64) {
    let mut runs = RunsBuilder::default();
    (0..PAGE_BYTES).step_by(stride).for_each(|start| runs.push(start, &[time as u8]));
    let mask = (0..PAGE_BYTES).step_by(stride).fold(0, |mask, start| mask | 1 << (start / 64));
    apply(store, Op::Scatter { lines: Lines { page: 0, mask }, read: false, runs: runs.runs() }, time);
}

#[test]
fn adds_to_a_cold_page_merge_beside_a_word_that_is_partly_written() {
    for adds_before in [0, 1] {
        let (mut store, mut pager) = store_and_pager();
        let mut expected = [u64::from_le_bytes([7; 8]); 8];
        for round in 0..200 {
            if round == adds_before {
                apply(&mut store, Op::Write { page: 0, start: 0, read: false, bytes: &[255; 4] }, 2);
                expected[0] |= u64::from(u32::MAX);
            }
            for (start, word) in (0..).step_by(8).zip(&mut expected) {
                apply(&mut store, Op::Add { page: 0, start, delta: 1 }, 2);
                *word += 1;
            }
        }
        assert!(store.port().residency().patch_bytes < PAGE_BYTES as u64);
        assert_eq!(store.fetch([0]), Err(Pending(0)));
        answer_reads(&mut store, &mut pager, 7);
        let words = store.page(0).read(Extent { page: 0, start: 0, len: 64 });
        assert_eq!(words, Ok(expected.map(u64::to_le_bytes).as_flattened()));
    }
}

#[test]
fn a_strided_write_to_a_cold_page_takes_little_more_than_it_did_in_its_try() {
    for (stride, has_readers) in [(2, true), (2, false), (64, true), (64, false)] {
        let (mut store, _pager) = store_and_pager();
        if has_readers {
            store.keep_versions(Time(1), usize::MAX);
        }
        for count in 1..=if stride == 2 { 1 } else { 20 } {
            write_strided(&mut store, stride, 1 + count);
            let most_bytes = 128 + count * (2 * PAGE_BYTES / stride + 64) as u64;
            assert!(store.port().residency().patch_bytes <= most_bytes, "{count} of stride {stride}");
        }
    }
}

#[test]
fn reading_a_cold_page_with_a_strided_write_pins_no_memory() {
    let (mut store, mut pager) = store_and_pager();
    write_strided(&mut store, 64, 2);
    let mut expected = [7; PAGE_BYTES];
    expected.iter_mut().step_by(64).for_each(|byte| *byte = 2);
    for start in 1..4 {
        assert_eq!(store.fetch([0]), Err(Pending(0)));
        answer_reads(&mut store, &mut pager, 7);
        assert_eq!(store.page(0).read(Extent::whole(0)), Ok(&expected[..]));
        apply(&mut store, Op::Write { page: 0, start, read: false, bytes: &[9] }, 3);
        expected[usize::from(start)] = 9;
        store.evict(0);
        store.report();
        assert!(store.port().residency().patch_bytes < 512);
    }
}
