//! The pages that count as zeroed, and still hold their bytes.
//!
//! One free may zero millions of pages, and visiting them would stop the node for seconds. So a zero only notes its range. A page
//! in such a range reads as zero, and is really emptied when it is next written, or when the node has a moment for it.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_wire::space::Place;
use holdfast_wire::time::Time;

use super::Record;

/// A stretch of places, and when it was zeroed.
pub type Stretch = (Range<Place>, Time);

/// By their first places. They are apart, and each lies within one slot.
#[derive(Debug, Default)]
pub struct Zeroing(BTreeMap<Place, Blank>);

#[derive(Debug)]
struct Blank {
    end: Place,
    /// Stands for each page of the stretch that holds bytes.
    page: Record,
}

impl Zeroing {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The stretch that has this place, and what stands for its pages.
    pub fn find(&self, place: Place) -> Option<(Range<Place>, &Record)> {
        let (&start, blank) = self.0.range(..=place).next_back()?;
        (place < blank.end).then_some((start..blank.end, &blank.page))
    }

    pub fn has_any_in_slot(&self, slot: Range<Place>) -> bool {
        self.0.range(slot).next().is_some()
    }

    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().map(|(&start, blank)| (start..blank.end, blank.page.written_at))
    }

    /// What counts as zeroed already keeps its time, since this changes nothing there.
    pub fn add(&mut self, places: Range<Place>, time: Time) {
        let mut start = places.start;
        while start < places.end {
            start = match self.find(start) {
                Some((known, _)) => known.end,
                None => {
                    let end = self.0.range(start..places.end).next().map_or(places.end, |(&next, _)| next);
                    self.insert(start..end, time);
                    end
                }
            };
        }
    }

    /// Takes these places out of the one stretch that they lie in.
    pub fn remove(&mut self, places: Range<Place>) {
        let (stretch, page) = self.find(places.start).expect("they lie in a stretch");
        let time = page.written_at;
        self.0.remove(&stretch.start);
        self.insert(stretch.start..places.start, time);
        self.insert(places.end..stretch.end, time);
    }

    fn insert(&mut self, places: Range<Place>, time: Time) {
        if !places.is_empty() {
            self.0.insert(places.start, Blank { end: places.end, page: Record::untouched_since(time) });
        }
    }
}
