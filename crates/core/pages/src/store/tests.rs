//! The simulator's suite has the model that holds a cold store against a warm one.

use bytes::Bytes;
use holdfast_wire::disk::DiskOp;
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo};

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
