//! Whether some serial order explains what the tries saw. It knows nothing of stamps or spans.

use super::tries::MAX_PAGES;
use crate::cluster::{TryNo, Value};

type Pages = [Value; MAX_PAGES];

/// One try, as its program saw it.
pub struct Record {
    /// One bit for each try that must come before it.
    pub after: u8,
    /// By page.
    pub saw: [Option<Value>; MAX_PAGES],
    pub wrote: &'static [usize],
}

/// `last` is what the pages hold in the end.
pub fn has_order(records: &[Record], last: Pages) -> bool {
    can_follow(records, 0, [None; MAX_PAGES], last)
}

/// Whether the tries that are not yet `placed` can follow those that are, which have left `pages`.
fn can_follow(records: &[Record], placed: u8, pages: Pages, last: Pages) -> bool {
    if placed.count_ones() as usize == records.len() {
        return pages == last;
    }
    let can_be_next = |(number, record): (TryNo, &Record)| {
        let saw_these = record.saw.iter().zip(pages).all(|(saw, page)| saw.is_none_or(|saw| saw == page));
        if placed & (1 << number) != 0 || record.after & !placed != 0 || !saw_these {
            return false;
        }
        let mut pages = pages;
        record.wrote.iter().for_each(|&page| pages[page] = Some(number));
        can_follow(records, placed | (1 << number), pages, last)
    };
    (0..).zip(records).any(can_be_next)
}
