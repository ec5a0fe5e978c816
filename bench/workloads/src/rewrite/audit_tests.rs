//! The audit, on records in local memory that sections reach rightly or wrongly.

use super::*;
use crate::rewrite::picks::{Mix, Pick, Plan};
use crate::rewrite::record::Record;

const RECORDS: u64 = 65_536;
const THREADS: u64 = 20;
const SECTIONS: u64 = 200;
const LANE: Lane = Lane { index: 1, generation: 9 };

struct Store {
    records: Vec<Sealed>,
    picker: Picker,
}

impl Store {
    /// Holds an earlier run in the same lane, and `SECTIONS` of each thread but for the last few of thread 0.
    fn lacking(last: u64) -> Store {
        let plan = Plan::new(1, Mix::default(), &(0..256).map(|stripe| stripe % 12).collect::<Vec<_>>());
        let records = (0..RECORDS).map(|number| Record::opening().seal(number, number)).collect();
        let mut store = Store { records, picker: Picker::new(&plan, 9) };
        for sequence in 0..1_000 {
            store.apply(&Picker::new(&plan, 1).picks(0, 0, sequence), Lane { generation: 1, ..LANE });
        }
        for thread in 0..THREADS {
            (0..SECTIONS - if thread == 0 { last } else { 0 }).for_each(|n| store.commit(thread, n));
        }
        store
    }

    fn apply(&mut self, picks: &[Pick], lane: Lane) {
        for pick in picks {
            let mut record = self.records[pick.record as usize].open(pick.record).unwrap();
            record.credit(pick.amount, Some(lane));
            self.records[pick.record as usize] = record.seal(pick.record, pick.amount);
        }
    }

    fn commit(&mut self, thread: u64, sequence: u64) {
        self.apply(&self.picker.picks(0, thread, sequence), LANE);
    }

    fn scan(&self, owners: &[Lane]) -> Sums {
        let pieces = Pieces::new(RECORDS);
        Sums::join((0..pieces.count()).map(|piece| {
            let mut sums = Sums::for_piece(pieces);
            pieces
                .records_of(piece)
                .for_each(|n| sums.count(n, &self.records[n as usize], Some(LANE), owners));
            sums
        }))
    }

    fn audit(&self, progress: u64) -> Finding {
        audit(&self.picker, Pieces::new(RECORDS), &[vec![progress; THREADS as usize]], &self.scan(&[LANE]))
            .unwrap()
    }

    #[track_caller]
    fn assert_wrong(&self, progress: u64, words: &str) {
        let finding = self.audit(progress);
        assert!(matches!(&finding, Finding::Wrong(text) if text.contains(words)), "{finding:?}");
    }
}

#[test]
fn a_right_run_is_exact() {
    let store = Store::lacking(0);
    assert_eq!(store.audit(SECTIONS | STOPPED), Finding::Exact { acknowledged: 4_000, recovered: 0 });
    assert_eq!((store.scan(&[LANE]).imbalance, store.scan(&[]).imbalance), (0, 0));
}

#[test]
fn a_lost_update_is_caught() {
    Store::lacking(1).assert_wrong(SECTIONS | STOPPED, "lost");
    Store::lacking(1).assert_wrong(SECTIONS, "lost");
}

#[test]
fn a_doubled_update_is_caught() {
    let mut store = Store::lacking(0);
    store.commit(3, 17);
    store.assert_wrong(SECTIONS | STOPPED, "twice");
    store.assert_wrong(10, "twice");
}

#[test]
fn a_half_update_is_caught_even_if_nobody_saw_it_commit() {
    let mut store = Store::lacking(1);
    store.apply(&store.picker.picks(0, 0, SECTIONS - 1)[..2], LANE);
    store.assert_wrong(SECTIONS | STOPPED, "in part");
    store.assert_wrong(SECTIONS - 1, "in part");
    assert_ne!(store.scan(&[]).imbalance, 0, "it shows for ever in the balance");
}

#[test]
fn a_loss_and_a_double_do_not_cancel() {
    let mut store = Store::lacking(1);
    let size = |thread, sequence| store.picker.picks(0, thread, sequence).len();
    let twin = (0..SECTIONS).find(|&sequence| size(1, sequence) == size(0, SECTIONS - 1)).unwrap();
    store.commit(1, twin);
    store.assert_wrong(SECTIONS | STOPPED, "not the acknowledged ones");
}

#[test]
fn a_section_that_was_told_it_failed_must_be_absent() {
    let mut store = Store::lacking(0);
    store.commit(5, SECTIONS);
    store.assert_wrong(SECTIONS | STOPPED, "although they failed");
}

#[test]
fn the_unpublished_sections_of_a_dead_process_are_recovered() {
    assert_eq!(Store::lacking(7).audit(50), Finding::Exact { acknowledged: 1_000, recovered: 2_993 });
}

#[test]
fn a_hole_among_unpublished_sections_is_caught() {
    let mut store = Store::lacking(2);
    store.commit(0, SECTIONS - 1);
    store.assert_wrong(50, "lost");
}

#[test]
fn damaged_and_misplaced_records_are_caught() {
    let mut store = Store::lacking(0);
    bytemuck::bytes_of_mut(&mut store.records[70])[200] ^= 1;
    store.records.swap(80, 81);
    let sums = store.scan(&[LANE]);
    assert_eq!((sums.damaged, sums.first_damaged), (3, Some(70)));
}

#[test]
fn another_run_in_mid_section_disturbs_nothing() {
    let (mut store, other) = (Store::lacking(0), Lane { index: 2, generation: 10 });
    store.apply(&store.picker.picks(1, 0, 0)[..2], other);
    assert_eq!(store.scan(&[LANE, other]), Store::lacking(0).scan(&[LANE]));
}
