//! The lines by which a run of a procedure is tied to other runs.

use holdfast_wire::space::{Extent, LINE_BYTES, Lines, PageNo};
use rustc_hash::FxHashMap;

use crate::world::Stroke;

/// Each stroke that counts, with its lines.
///
/// A run that has not succeeded has only read. Once it has written a line whole, it reads only its own bytes there.
pub fn footprint(strokes: &[Stroke], has_succeeded: bool) -> Vec<(Lines, &Stroke)> {
    let mut own = FxHashMap::<PageNo, u64>::default();
    let mut all = Vec::new();
    for stroke in strokes {
        match (stroke, has_succeeded) {
            (Stroke::Saw(at, _), _) | (Stroke::Wrote(at, _) | Stroke::Added(at, _), true) => {
                let mask = at.lines() & !own.get(&at.page).unwrap_or(&0);
                all.push((Lines { page: at.page, mask }, stroke));
            }
            (Stroke::Wrote(at, _), false) => *own.entry(at.page).or_default() |= whole_lines(at),
            (Stroke::Added(..), false) | (Stroke::Zeroed(_), _) => {}
        }
    }
    all
}

fn whole_lines(at: &Extent) -> u64 {
    (at.bytes().start.div_ceil(LINE_BYTES)..at.bytes().end / LINE_BYTES).map(|line| 1 << line).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saw(start: u16, len: u16) -> Stroke {
        Stroke::Saw(Extent { page: 1, start, len }, vec![0; len.into()])
    }

    fn wrote(page: PageNo, start: u16, len: u16) -> Stroke {
        Stroke::Wrote(Extent { page, start, len }, vec![0; len.into()])
    }

    fn masks(strokes: &[Stroke], has_succeeded: bool) -> Vec<u64> {
        footprint(strokes, has_succeeded).iter().map(|(lines, _)| lines.mask).collect()
    }

    #[test]
    fn a_failed_run_does_not_rest_on_a_line_that_it_wrote_whole_before_reading() {
        assert_eq!(masks(&[wrote(1, 0, 64), saw(0, 9)], false), [0]);
        assert_eq!(masks(&[wrote(1, 1, 190), saw(0, 192)], false), [0b101]);
    }

    #[test]
    fn every_other_read_counts() {
        assert_eq!(masks(&[wrote(1, 0, 64), saw(0, 9)], true), [1, 1]);
        assert_eq!(masks(&[saw(0, 9), wrote(1, 0, 64)], false), [1]);
        assert_eq!(masks(&[wrote(1, 0, 63), saw(0, 9)], false), [1]);
        assert_eq!(masks(&[wrote(2, 0, 64), saw(0, 9)], false), [1]);
    }
}
