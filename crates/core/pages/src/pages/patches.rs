//! How a cold page differs from its [image](super::images).
//!
//! Changes are kept as they come, with their times. Those whose past nobody needs are *settled*, and the others become undo records
//! when the page is read in. Once the settled ones take more room than their lines would, they are [merged](super::merged).
//!
//! So patches never take much more than the writes that made them, nor than their lines. And each is merged once.

use holdfast_wire::space::{LineMask, PAGE_BYTES, each_line};
use holdfast_wire::time::Time;

use super::Record;
use super::merged::{MERGED_LINE_BYTES, Merged};
use super::patch::{Patch, Stencil};

/// Less is not worth merging.
const LEAST_MERGED_BYTES: usize = PAGE_BYTES / 2;
/// Fewer lines are never [sparse](Patches::is_sparse).
const LEAST_SPARSE_LINES: usize = 8;
/// More are not searched for a line's time. Such a page is about to be read in.
const MOST_SEARCHED_BYTES: usize = 4 * PAGE_BYTES;

#[derive(Clone, Debug, Default)]
pub struct Patches {
    merged: Merged,
    /// The later changes, in the order in which they were made.
    packed: Vec<u8>,
    /// How much of those is settled.
    settled_bytes: usize,
    /// The lines that they touch.
    packed_lines: LineMask,
    /// The page has had no later change than this, but for the [timed](Patches::timed) ones.
    settled_at: Time,
}

impl Patches {
    /// For a page that has not changed since its image, nor after this time.
    pub fn new(settled_at: Time) -> Patches {
        Patches { settled_at, ..Patches::default() }
    }

    /// These lines of a page that is being evicted.
    pub fn of_lines<'a>(lines: LineMask, read: impl Fn(usize) -> &'a [u8]) -> Patches {
        Patches { merged: Merged::of_lines(lines, read), ..Patches::default() }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Patches>() + self.merged.size_bytes() + self.packed.capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.merged.is_empty() && self.packed.is_empty()
    }

    /// Whether they take far less than their lines would. A warm page keeps such patches, so that reading it pins no memory.
    pub fn is_sparse(&self) -> bool {
        let lines = self.packed_lines.count_ones() as usize;
        self.merged.is_empty()
            && lines >= LEAST_SPARSE_LINES
            && lines * MERGED_LINE_BYTES > 2 * self.size_bytes()
    }

    /// Sparse patches as one settled write, which can be repeated. `page` is what they have made of the image.
    pub fn flatten(&self, page: &[u8; PAGE_BYTES]) -> Patches {
        let (mut stencil, mut packed) = (Stencil::new(), Vec::new());
        Patch::all_in(&self.packed).for_each(|(patch, _)| stencil.cover(patch));
        stencil.pack(page, LineMask::MAX, &mut packed);
        Patches {
            merged: Merged::default(),
            settled_bytes: packed.len(),
            packed,
            packed_lines: self.packed_lines,
            settled_at: self.settled_at,
        }
    }

    /// Whether they can stay as they are once a newer image has them. An add would be made twice, and an undo record from the wrong bytes.
    pub fn can_be_repeated(&self) -> bool {
        self.settled_bytes == self.packed.len()
            && !self.merged.has_adds()
            && !Patch::all_in(&self.packed).any(|(patch, _)| matches!(patch, Patch::Add { .. }))
    }

    /// Adds a change, and keeps its time.
    pub fn push(&mut self, patch: Patch<'_>, time: Time) {
        patch.pack(time, &mut self.packed);
        self.packed_lines |= patch.lines();
    }

    /// Nobody needs the past of any change so far. None was after the page's time, which is given.
    pub fn settle(&mut self, written_at: Time) {
        self.settled_at = written_at;
        self.settled_bytes = self.packed.len();
        let growth_bytes =
            || (self.packed_lines & !self.merged.lines()).count_ones() as usize * MERGED_LINE_BYTES;
        if self.settled_bytes > LEAST_MERGED_BYTES && self.settled_bytes > growth_bytes() {
            self.merge_all();
        }
    }

    fn merge_all(&mut self) {
        let (lines, packed) = (std::mem::take(&mut self.packed_lines), std::mem::take(&mut self.packed));
        self.merged.merge(lines, Patch::all_in(&packed).map(|(patch, _)| patch));
        self.settled_bytes = 0;
    }

    /// A newer image has what is settled of the other lines.
    pub fn retain(&mut self, lines: LineMask) {
        self.merged.retain(lines);
        if self.packed_lines & !lines == 0 {
            return;
        }
        let all = std::mem::take(&mut self.packed);
        let (settled, timed) = all.split_at(self.settled_bytes);
        self.packed_lines = 0;
        for (patch, time) in Patch::all_in(settled).filter(|(patch, _)| patch.lines() & lines != 0) {
            if patch.lines() & !lines == 0 {
                self.push(patch, time);
                continue;
            }
            // What reached into another line would undo the later changes there.
            let (mut page, mut stencil) = ([0; PAGE_BYTES], Stencil::new());
            patch.overlay(&mut page);
            stencil.cover(patch);
            stencil.pack(&page, lines, &mut self.packed);
            self.packed_lines |= patch.lines() & lines;
        }
        self.settled_bytes = self.packed.len();
        Patch::all_in(timed).for_each(|(patch, time)| self.push(patch, time));
    }

    /// Makes the settled changes in the image.
    pub fn overlay_settled(&self, image: &mut [u8; PAGE_BYTES]) {
        self.merged.overlay(image);
        Patch::all_in(&self.packed[..self.settled_bytes]).for_each(|(patch, _)| patch.overlay(image));
    }

    /// The page is being evicted. A try that is still open may ask when its lines changed, if that was after the `horizon`.
    pub fn keep_times(&mut self, page: &Record, horizon: Time) {
        if !page.has_times_after(horizon) {
            return self.settle(page.written_at);
        }
        let mut recent = page.changed_lines(horizon);
        self.settle(page.changed_at(!recent, Time::ZERO));
        let time_of = |line: usize| page.changed_at(1 << line, Time::ZERO);
        while recent != 0 {
            let time = time_of(recent.trailing_zeros() as usize);
            let lines =
                each_line(recent).filter(|&it| time_of(it) == time).fold(0, |lines, it| lines | 1 << it);
            self.push(Patch::Date { lines }, time);
            recent &= !lines;
        }
    }

    pub fn settled_at(&self) -> Time {
        self.settled_at
    }

    /// None of these lines has changed since. None if that would take long to find out.
    pub fn changed_at(&self, lines: LineMask) -> Option<Time> {
        let times = self.timed().filter(|(patch, _)| patch.lines() & lines != 0).map(|(_, time)| time);
        (self.packed.len() - self.settled_bytes <= MOST_SEARCHED_BYTES)
            .then(|| times.fold(self.settled_at, Time::max))
    }

    /// The changes that follow the settled ones.
    pub fn timed(&self) -> impl Iterator<Item = (Patch<'_>, Time)> {
        Patch::all_in(&self.packed[self.settled_bytes..])
    }

    /// Makes all the changes in the image.
    pub fn overlay(&self, image: &mut [u8; PAGE_BYTES]) {
        self.overlay_settled(image);
        self.timed().for_each(|(patch, _)| patch.overlay(image));
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ops::RunsBuilder;
    use holdfast_wire::space::LINE_BYTES;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn settle(patches: &mut Patches, patch: Patch<'_>) {
        patches.push(patch, Time(1));
        patches.settle(Time(1));
    }

    #[test]
    fn settled_changes_take_no_more_however_often_their_lines_are_written() {
        let mut patches = Patches::default();
        for start in (0..1000).map(|nth| nth % 64) {
            patches.push(Patch::Write { start, bytes: &[7] }, Time(1));
            settle(&mut patches, Patch::Add { start: 64, delta: 1 });
            assert!(patches.size_bytes() < LEAST_MERGED_BYTES * 9 / 8 + 4 * MERGED_LINE_BYTES);
        }
        patches.merge_all();
        assert_eq!(patches.size_bytes(), size_of::<Patches>() + 2 * MERGED_LINE_BYTES);
        let mut image = [0; PAGE_BYTES];
        patches.overlay(&mut image);
        assert_eq!((&image[..64], &image[64..72]), (&[7; 64][..], &1000u64.to_le_bytes()[..]));
    }

    /// Most bytes are all ones, so that carries run far.
    #[test]
    fn any_mix_of_short_writes_and_adds_merges_to_the_same_bytes() {
        for seed in 0..300 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let image: [u8; PAGE_BYTES] =
                std::array::from_fn(|_| [255, 255, rng.random()][rng.random_range(0..3)]);
            let (mut patches, mut expected) = (Patches::default(), image);
            for _ in 0..rng.random_range(1..400) {
                let start = rng.random_range(0..3 * LINE_BYTES as u16);
                let bytes = [[255; 12], rng.random()][rng.random_range(0..2)];
                let bytes = &bytes[..rng.random_range(1..=1 + seed as usize % 12)];
                let mut runs = RunsBuilder::default();
                [start, start + 61].into_iter().for_each(|start| runs.push(start.into(), bytes));
                let lines = [start, start + 61].map(|start| Patch::Write { start, bytes }.lines());
                let patch = match rng.random_range(0..6) {
                    0 => Patch::Write { start, bytes },
                    1 => Patch::Scatter { lines: lines[0] | lines[1], runs: runs.runs() },
                    2 => Patch::Add { start: start / 8 * 8, delta: rng.random() },
                    _ => Patch::Add { start: start / 8 * 8, delta: rng.random_range(-2..3) },
                };
                patch.overlay(&mut expected);
                settle(&mut patches, patch);
                if rng.random_bool(0.1) {
                    patches.merge_all();
                }
            }
            let mut got = image;
            patches.overlay(&mut got);
            assert!(got == expected, "seed {seed}");
        }
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_timed_change_that_has_changed_in_memory_is_not_made() {
        let mut patches = Patches::default();
        patches.push(Patch::Write { start: 0, bytes: &[7; 8] }, Time(1));
        patches.packed[8] ^= 1;
        patches.overlay(&mut [0; PAGE_BYTES]);
    }
}
