//! A cold page's settled [patches](super::patches), merged into one record for each line.
//!
//! A word is replaced, or added to. If it is partly replaced and also added to, the carries depend on the image. Such a word is
//! *tangled*, and alone keeps a list of steps: one for each time that a short write has followed an add.

use std::collections::BTreeMap;

use holdfast_wire::checksum::local_sum;
use holdfast_wire::ops::add_to;
use holdfast_wire::space::{LINE_BYTES, LineMask, PAGE_BYTES, each_line};

use super::patch::{CHANGED, Patch, Stencil, WORD_BYTES, byte_mask};

const WORDS_PER_LINE: usize = LINE_BYTES / WORD_BYTES;
pub(super) const MERGED_LINE_BYTES: usize = size_of::<Line>();
/// About what a word's entry takes in the map.
const TANGLE_BYTES: usize = 64;

/// Copies the bytes that have a bit in the mask.
fn copy_masked(to: &mut [u8], from: &[u8], mask: u64) {
    match mask {
        u64::MAX => to.copy_from_slice(from),
        _ => each_line(mask).for_each(|at| to[at] = from[at]),
    }
}

#[derive(Clone, Debug)]
struct Line {
    bytes: [u8; LINE_BYTES],
    /// A bit for each byte that replaces the image's.
    replaced: u64,
    sum: u32,
    /// A bit for each word that is to be added to the image's. None of its bytes is replaced.
    added: u8,
    number: u8,
}

impl Line {
    fn new(number: usize, bytes: [u8; LINE_BYTES], replaced: u64) -> Line {
        let line = Line { bytes, replaced, sum: 0, added: 0, number: number as u8 };
        Line { sum: line.checksum(), ..line }
    }

    fn checksum(&self) -> u32 {
        let labels = u32::from_le_bytes([self.added, self.number, 0, 0]);
        local_sum(&self.bytes) ^ local_sum(&self.replaced.to_le_bytes()).rotate_left(1) ^ labels
    }

    fn check(&self) {
        assert!(self.sum == self.checksum(), "{CHANGED}");
    }

    /// It must cover all of each word that has been added to, or none of it.
    fn write(&mut self, bytes: &[u8], mask: u64) {
        self.check();
        copy_masked(&mut self.bytes, bytes, mask);
        self.replaced |= mask;
        for word in each_line(self.added.into()).filter(|word| mask & 1 << (word * WORD_BYTES) != 0) {
            self.added &= !(1 << word);
        }
        self.sum = self.checksum();
    }

    /// Returns false if only a part of the word is known.
    fn add(&mut self, start: usize, delta: i64) -> bool {
        self.check();
        let word = byte_mask(start, WORD_BYTES);
        if self.replaced & word == 0 {
            self.added |= 1 << (start / WORD_BYTES);
        } else if self.replaced & word != word {
            return false;
        }
        add_to(&mut self.bytes[start..], delta);
        self.sum = self.checksum();
        true
    }

    fn overlay(&self, image: &mut [u8]) {
        self.check();
        copy_masked(image, &self.bytes, self.replaced);
        for at in each_line(self.added.into()).map(|word| word * WORD_BYTES) {
            let delta = self.bytes[at..].first_chunk().expect("a word lies within its line");
            add_to(&mut image[at..], i64::from_le_bytes(*delta));
        }
    }
}

/// Replaces some bytes of a word, and then adds to it.
#[derive(Clone, Debug)]
struct Step {
    bytes: [u8; WORD_BYTES],
    replaced: u8,
    delta: i64,
    sum: u32,
}

impl Step {
    fn new() -> Step {
        let step = Step { bytes: [0; WORD_BYTES], replaced: 0, delta: 0, sum: 0 };
        Step { sum: step.checksum(), ..step }
    }

    fn checksum(&self) -> u32 {
        local_sum([self.bytes, self.delta.to_le_bytes()].as_flattened()) ^ u32::from(self.replaced)
    }

    fn check(&self) {
        assert!(self.sum == self.checksum(), "{CHANGED}");
    }
}

#[derive(Clone, Debug, Default)]
struct Tangles {
    /// By the word's number in the page. They follow what its line has of it.
    steps: BTreeMap<usize, Vec<Step>>,
    size_bytes: usize,
}

impl Tangles {
    /// Changes the word's last step if it `fits`, and otherwise a new one.
    fn change(&mut self, word: usize, fits: fn(&Step) -> bool, change: impl FnOnce(&mut Step)) {
        let steps = self.steps.entry(word).or_default();
        if !steps.last().is_some_and(fits) {
            let before = Tangles::size_of(steps);
            steps.push(Step::new());
            self.size_bytes += Tangles::size_of(steps) - before;
        }
        let step = steps.last_mut().expect("it has one by now");
        step.check();
        change(step);
        step.sum = step.checksum();
    }

    fn size_of(steps: &Vec<Step>) -> usize {
        if steps.is_empty() { 0 } else { TANGLE_BYTES + steps.capacity() * size_of::<Step>() }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Merged {
    /// Ascending.
    lines: Vec<Line>,
    /// Never empty.
    tangles: Option<Box<Tangles>>,
}

impl Merged {
    pub fn of_lines<'a>(numbers: LineMask, read: impl Fn(usize) -> &'a [u8]) -> Merged {
        let mut lines = Vec::with_capacity(numbers.count_ones() as usize);
        let whole = |line| Line::new(line, read(line).try_into().expect("it is one line"), u64::MAX);
        lines.extend(each_line(numbers).map(whole));
        Merged { lines, tangles: None }
    }

    pub fn size_bytes(&self) -> usize {
        self.lines.capacity() * MERGED_LINE_BYTES + self.tangles.as_ref().map_or(0, |it| it.size_bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn lines(&self) -> LineMask {
        self.lines.iter().fold(0, |mask, line| mask | 1 << line.number)
    }

    pub fn has_adds(&self) -> bool {
        self.tangles.is_some() || self.lines.iter().any(|line| line.added != 0)
    }

    /// The patches touch no other lines than these.
    pub fn merge<'a>(&mut self, lines: LineMask, patches: impl Iterator<Item = Patch<'a>>) {
        let new_lines = lines & !self.lines();
        self.lines.reserve_exact(new_lines.count_ones() as usize);
        self.lines.extend(each_line(new_lines).map(|line| Line::new(line, [0; LINE_BYTES], 0)));
        self.lines.sort_by_key(|line| line.number);
        let (mut page, mut stencil) = ([0; PAGE_BYTES], Stencil::new());
        for patch in patches {
            if let Patch::Add { start, delta } = patch {
                self.add(start.into(), delta);
                continue;
            }
            patch.overlay(&mut page);
            stencil.cover(patch);
            for line in each_line(patch.lines()) {
                self.write(
                    line,
                    &page[line * LINE_BYTES..][..LINE_BYTES],
                    std::mem::take(&mut stencil.0[line]),
                );
            }
        }
    }

    fn line(&mut self, line: usize) -> &mut Line {
        let at = self.lines.binary_search_by_key(&(line as u8), |it| it.number);
        &mut self.lines[at.expect("each line of the patches has a record")]
    }

    fn is_tangled(&self, word: usize) -> bool {
        self.tangles.as_ref().is_some_and(|it| it.steps.contains_key(&word))
    }

    fn untangle(&mut self, word: usize) {
        if let Some(tangles) = &mut self.tangles
            && let Some(steps) = tangles.steps.remove(&word)
        {
            tangles.size_bytes -= Tangles::size_of(&steps);
            self.tangles.take_if(|it| it.steps.is_empty());
        }
    }

    fn write(&mut self, line: usize, bytes: &[u8], mask: u64) {
        let added = self.line(line).added;
        let mut masks = mask.to_le_bytes();
        for (nth, mask) in masks.iter_mut().enumerate().filter(|(_, mask)| **mask != 0) {
            let word = line * WORDS_PER_LINE + nth;
            if *mask == u8::MAX {
                self.untangle(word);
            } else if added & 1 << nth != 0 || self.is_tangled(word) {
                let mask = std::mem::take(mask);
                let write = |step: &mut Step| {
                    copy_masked(&mut step.bytes, &bytes[nth * WORD_BYTES..], mask.into());
                    step.replaced |= mask;
                };
                self.tangles.get_or_insert_default().change(word, |last| last.delta == 0, write);
            }
        }
        self.line(line).write(bytes, u64::from_le_bytes(masks));
    }

    fn add(&mut self, start: usize, delta: i64) {
        let word = start / WORD_BYTES;
        if self.is_tangled(word) || !self.line(start / LINE_BYTES).add(start % LINE_BYTES, delta) {
            let add = |step: &mut Step| step.delta = step.delta.wrapping_add(delta);
            self.tangles.get_or_insert_default().change(word, |_| true, add);
        }
    }

    /// A newer image has the other lines. None of their words is tangled, since a fold makes a page with an add warm.
    pub fn retain(&mut self, lines: LineMask) {
        self.lines.retain(|line| lines & 1 << line.number != 0);
        self.lines.shrink_to_fit();
    }

    pub fn overlay(&self, image: &mut [u8; PAGE_BYTES]) {
        for line in &self.lines {
            line.overlay(&mut image[usize::from(line.number) * LINE_BYTES..][..LINE_BYTES]);
        }
        for (&word, steps) in self.tangles.iter().flat_map(|it| &it.steps) {
            let word = &mut image[word * WORD_BYTES..][..WORD_BYTES];
            for step in steps {
                step.check();
                copy_masked(word, &step.bytes, step.replaced.into());
                add_to(word, step.delta);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(patches: &[Patch<'_>]) -> Merged {
        let mut merged = Merged::default();
        merged.merge(1, patches.iter().copied());
        merged
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_settled_change_that_has_changed_in_memory_is_not_made() {
        let mut merged = merged(&[Patch::Write { start: 0, bytes: &[7; LINE_BYTES] }]);
        merged.lines[0].replaced ^= 2;
        merged.overlay(&mut [0; PAGE_BYTES]);
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_step_that_has_changed_in_memory_is_not_made() {
        let mut merged = merged(&[Patch::Write { start: 0, bytes: &[7] }, Patch::Add { start: 0, delta: 1 }]);
        merged.tangles.as_mut().unwrap().steps.get_mut(&0).unwrap()[0].delta ^= 2;
        merged.overlay(&mut [0; PAGE_BYTES]);
    }
}
