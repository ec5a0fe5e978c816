//! Every [`Scribble`], even one that failed, saw one state and its own strokes. If it committed, that state was current.
//! If not, it was still none [from before it began](super::real_time).

use std::collections::BTreeSet;

use holdfast_client::Failure;
use holdfast_wire::Time;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::space::PageNo;
use rustc_hash::FxHashMap;

use super::history::{History, Page, Times, ZEROES, add_to};
use crate::world::{Scribble, Stroke};

pub type Pages = FxHashMap<PageNo, Page>;

pub fn judge(scribbles: &[Scribble], keys: &FxHashMap<TryId, TryKey>, times: &Times, history: &History) {
    let time_of = |it: &Scribble| times.get(keys.get(&it.id?)?).copied();
    let changes = Scribble::pages().flat_map(|page| history.versions_after(page, Time::ZERO));
    let changes: BTreeSet<Time> = changes.map(|(time, _)| time).chain([Time::ZERO]).collect();
    for it in scribbles {
        let name = format!(
            "false scribble: the try from {} to {} us, which ended with {:?},",
            it.began, it.ended, it.result
        );
        let is_over = |other: &&Scribble| other.result.is_ok() && other.ended < it.began;
        let floor = scribbles.iter().filter(is_over).filter_map(time_of).max().unwrap_or_default();
        let Some(time) = time_of(it) else {
            assert!(it.result.is_err() || it.id.is_none(), "{name} never committed");
            let floor = if it.result.is_ok() { floor } else { Time::ZERO };
            let mut candidates = [floor].into_iter().chain(changes.range(floor..).copied());
            assert!(
                candidates.any(|time| replay(it, history, time).is_some()),
                "{name} saw no state from {floor:?} on"
            );
            continue;
        };
        assert!(matches!(it.result, Ok(()) | Err(Failure::Unknown)), "{name} committed");
        assert!(time > floor, "{name} committed at {time:?}, before {floor:?}");
        let Some(meant) = replay(it, history, time.previous()) else {
            panic!("{name} did not see the state before {time:?}")
        };
        let is_alone = times.values().filter(|&&other| other == time).count() == 1;
        for page in Scribble::pages().filter(|_| is_alone) {
            let meant = meant.get(&page).unwrap_or(history.page_at(page, time.previous()));
            assert!(meant == history.page_at(page, time), "{name} sent other ops for page {page}");
        }
    }
}

/// The pages that the try leaves, if it would have seen at `time` what it saw.
fn replay(scribble: &Scribble, history: &History, time: Time) -> Option<Pages> {
    let mut pages = Pages::default();
    replay_over(&scribble.strokes, &mut pages, history, time).then_some(pages)
}

/// Makes the strokes on `pages`, where any that is missing is as it was at `time`. Returns whether they saw what is there.
pub fn replay_over(strokes: &[Stroke], pages: &mut Pages, history: &History, time: Time) -> bool {
    for stroke in strokes {
        let extent = match stroke {
            Stroke::Saw(extent, _) | Stroke::Wrote(extent, _) | Stroke::Added(extent, _) => extent,
            Stroke::Zeroed(range) => {
                pages.extend(
                    Scribble::pages().filter(|page| range.contains(page)).map(|page| (page, *ZEROES)),
                );
                continue;
            }
        };
        let page = pages.entry(extent.page).or_insert_with(|| *history.page_at(extent.page, time));
        let target = &mut page[extent.bytes()];
        match stroke {
            Stroke::Saw(_, bytes) if target != bytes => return false,
            Stroke::Wrote(_, bytes) => target.copy_from_slice(bytes),
            Stroke::Added(_, delta) => add_to(target, *delta),
            _ => {}
        }
    }
    true
}
