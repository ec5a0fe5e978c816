//! Guessing which lines a reader will want next.
//!
//! A reader that follows pointers waits a round trip for each, although what they lead to often lies on the same home. So
//! the home follows them itself. It knows nothing of the program's types: any word that looks like an address is a pointer,
//! and all objects are as long as the one that was asked for. A wrong guess costs only its bytes.

use holdfast_pages::PageStore;
use holdfast_wire::space::{Extent, LINE_BYTES, Lines, PAGE_BYTES};

const WORD_BYTES: usize = 8;
const MAX_OBJECT_BYTES: usize = 4 * LINE_BYTES;

/// How far to look.
#[derive(Clone, Copy)]
pub struct Scope {
    max_objects: usize,
    /// Up to here every pointer is followed, as a walk down a tree needs. Beyond, only the word that has led there, as in a list.
    branching_depth: usize,
}

impl Scope {
    /// For one reader, which takes one way.
    pub const ONE_WALK: Scope = Scope { max_objects: 32, branching_depth: 3 };
    /// For a crowd of calls, which between them take every way.
    pub const ALL_WALKS: Scope = Scope { max_objects: 512, branching_depth: usize::MAX };
}

#[derive(Clone, Copy)]
struct Lead {
    object: Extent,
    depth: usize,
    /// The place of the word that has led to it, within that word's own object.
    word: usize,
}

/// An object that crosses a page is cut short.
fn object_at(offset: u64, len: usize) -> Extent {
    let start = offset as usize % PAGE_BYTES / WORD_BYTES * WORD_BYTES;
    Extent { page: offset / PAGE_BYTES as u64, start: start as u16, len: len.min(PAGE_BYTES - start) as u16 }
}

/// The lines that `first`, a valid extent, leads to through objects that are `within_reach`. Each page comes once.
pub fn follow(
    first: Extent,
    scope: Scope,
    pages: &PageStore,
    within_reach: impl Fn(Lines) -> bool,
) -> Vec<Lines> {
    let len = usize::from(first.len).clamp(LINE_BYTES, MAX_OBJECT_BYTES);
    let mut leads = vec![Lead { object: object_at(first.offset(), len), depth: 0, word: 0 }];
    let mut found: Vec<Lines> = Vec::new();
    let mut next = 0;
    while let Some(&lead) = leads.get(next) {
        next += 1;
        // A guess is not worth a page fault.
        let page = Some(pages.page(lead.object.page)).filter(|page| !page.is_cold());
        let Some(Ok(object)) = page.map(|page| page.read(lead.object)) else { continue };
        for (word, &bytes) in object.as_chunks::<WORD_BYTES>().0.iter().enumerate() {
            let is_followed =
                leads.len() <= scope.max_objects && (lead.depth < scope.branching_depth || word == lead.word);
            let Some(offset) = pages.border().pointee(u64::from_le_bytes(bytes)).filter(|_| is_followed)
            else {
                continue;
            };
            let object = object_at(offset, len);
            if leads.iter().any(|known| known.object == object) || !within_reach(object.into()) {
                continue;
            }
            leads.push(Lead { object, depth: lead.depth + 1, word });
            match found.iter_mut().find(|lines| lines.page == object.page) {
                Some(lines) => lines.mask |= object.lines(),
                None => found.push(object.into()),
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use holdfast_wire::space::{SPACE_BASE, each_line};
    use holdfast_wire::time::Time;

    use super::*;

    /// Each object is a line, numbered from the start of the space, and has two pointers. 0 is null.
    fn found(pointers_of: impl Fn(u64) -> [u64; 2], within_reach: impl Fn(Lines) -> bool) -> Vec<u64> {
        let mut pages = PageStore::new(1);
        for line in 1..200 {
            let words = pointers_of(line).map(|to| if to == 0 { 0 } else { SPACE_BASE + to * 64 });
            let at = object_at(line * 64 + 16, 16);
            pages.load(at.page, at.start, words.map(u64::to_le_bytes).as_flattened(), Time::of_stamp(1));
        }
        let numbers = |lines: Lines| each_line(lines.mask).map(move |nth| lines.page * 64 + nth as u64);
        follow(object_at(64, 8), Scope::ONE_WALK, &pages, within_reach)
            .into_iter()
            .flat_map(numbers)
            .collect()
    }

    #[test]
    fn a_list_is_followed_far_but_not_for_ever_or_round_a_circle() {
        assert_eq!(found(|line| [0, line + 1], |_| true), Vec::from_iter(2..34));
        assert_eq!(found(|line| [0, line % 5 + 1], |_| true), [2, 3, 4, 5]);
    }

    #[test]
    fn a_tree_is_followed_whole_for_three_levels_and_then_only_straight_on() {
        let children = |line| if line < 16 { [2 * line, 2 * line + 1] } else { [0, 0] };
        let straight_on = [16, 19, 20, 23, 24, 27, 28, 31];
        assert_eq!(found(children, |_| true), Vec::from_iter((2..16).chain(straight_on)));
    }

    #[test]
    fn nothing_behind_an_object_that_is_out_of_reach_is_found() {
        assert_eq!(found(|line| [0, line + 1], |lines| lines.mask != 1 << 4), [2, 3]);
    }
}
