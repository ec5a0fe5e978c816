//! Lines that a home sends before they are asked for.
//!
//! A reader that follows pointers waits a round trip for each, although what they lead to often lies on the same home. So
//! the home follows them itself. It knows nothing of the program's types: any word that looks like an address is a pointer,
//! and all objects are as long as the one that was asked for. A wrong guess costs only its bytes.
//!
//! Only *idle* lines are sent: nobody is writing them, in line for them or holding them. So a guess never makes anybody wait.

use std::collections::VecDeque;

use holdfast_wire::message::{Extras, IdleLines};
use holdfast_wire::space::{Extent, LINE_BYTES, Lines, PAGE_BYTES, pointee};

use super::answers::Source;
use crate::home::state::State;
use crate::host::Host;

const WORD_BYTES: usize = 8;
const MAX_OBJECT_BYTES: usize = 4 * LINE_BYTES;
const MAX_OBJECTS: usize = 32;
/// Up to here every pointer is followed, as a walk down a tree needs. Beyond, only the word that has led there, as in a list.
const BRANCHING_DEPTH: u8 = 3;

#[derive(Clone, Copy)]
struct Lead {
    object: Extent,
    depth: u8,
    /// The place of the word that has led to it, within that word's own object.
    word: usize,
}

/// An object that crosses a page is cut short.
fn object_at(offset: u64, len: usize) -> Extent {
    let start = offset as usize % PAGE_BYTES / WORD_BYTES * WORD_BYTES;
    Extent { page: offset / PAGE_BYTES as u64, start: start as u16, len: len.min(PAGE_BYTES - start) as u16 }
}

fn add(all: &mut Vec<Lines>, lines: Lines) {
    match all.iter_mut().find(|known| known.page == lines.page) {
        Some(known) => known.mask |= lines.mask,
        None => all.push(lines),
    }
}

impl Source<'_> {
    /// What to send along with the answer to a read of `asked`.
    pub fn extras(&self, extras: &Extras, asked: &[Extent], state: &State, cx: &Host) -> Option<IdleLines> {
        let mut wanted = Vec::new();
        if extras.object.is_valid() {
            self.follow_pointers(extras.object, &mut wanted, state, cx);
        }
        extras.lines.iter().for_each(|&lines| add(&mut wanted, lines));
        for lines in &mut wanted {
            asked.iter().filter(|it| it.page == lines.page).for_each(|it| lines.mask &= !it.lines());
        }
        self.idle_lines(&wanted, state, cx)
    }

    fn follow_pointers(&self, first: Extent, found: &mut Vec<Lines>, state: &State, cx: &Host) {
        let len = usize::from(first.len).clamp(LINE_BYTES, MAX_OBJECT_BYTES);
        let mut leads = VecDeque::from([Lead { object: object_at(first.offset(), len), depth: 0, word: 0 }]);
        let mut seen = vec![leads[0].object];
        while let Some(lead) = leads.pop_front() {
            let words = state.pages.read(lead.object).as_chunks::<WORD_BYTES>().0;
            for (word, &bytes) in words.iter().enumerate() {
                let is_followed =
                    seen.len() <= MAX_OBJECTS && (lead.depth < BRANCHING_DEPTH || word == lead.word);
                let Some(offset) = pointee(u64::from_le_bytes(bytes)).filter(|_| is_followed) else {
                    continue;
                };
                let object = object_at(offset, len);
                let is_idle = self.answers_for(object.page, true, state, cx).is_ok()
                    && self.lines_in_use(object.page, None) & object.lines() == 0;
                if is_idle && !seen.contains(&object) {
                    seen.push(object);
                    add(found, object.into());
                    leads.push_back(Lead { object, depth: lead.depth + 1, word });
                }
            }
        }
    }
}
