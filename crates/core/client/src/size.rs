//! The size of the space, as one process [follows](holdfast_wire::view::size) it.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, PoisonError};

use holdfast_wire::identity::TimelineId;
use holdfast_wire::view::size::Stage;
use holdfast_wire::{Layout, View};

/// Takes the addresses up to the range's start for the space's, keeps those of the range clear, and gives up any beyond.
/// They count from the space's first byte.
pub type Reserve = fn(Range<u64>) -> Reserved;

/// How far the process could do that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reserved {
    /// It has done all.
    All,
    /// It has something of its own in the range.
    NotTheRange,
    /// It has something of its own in the space, and so must not take part.
    NotTheSpace,
}

/// All of a process's coordinators share one.
#[derive(Debug)]
pub struct SpaceSize {
    bytes: AtomicU64,
    heap_bytes: AtomicU64,
    layout: Layout,
    reserve: Reserve,
    followed: Mutex<Followed>,
}

#[derive(Debug)]
struct Followed {
    view: (TimelineId, u64),
    range: Range<u64>,
    reserved: Reserved,
}

impl SpaceSize {
    /// As the cluster was founded.
    pub fn new(layout: &Layout, reserve: Reserve) -> SpaceSize {
        let bytes = layout.space_bytes;
        let followed = Followed { view: (TimelineId::NONE, 0), range: bytes..bytes, reserved: Reserved::All };
        SpaceSize {
            bytes: bytes.into(),
            heap_bytes: bytes.into(),
            layout: layout.clone(),
            reserve,
            followed: followed.into(),
        }
    }

    /// No data that this process can meet lies beyond.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Acquire)
    }

    /// How much of that every other process knows of, so that blocks may go there.
    #[inline]
    pub fn heap_bytes(&self) -> u64 {
        self.heap_bytes.load(Acquire)
    }

    /// Whether the space has grown over something of the process's own, while that had no epoch. It then takes none.
    pub fn is_in_the_way(&self) -> bool {
        self.followed.lock().unwrap_or_else(PoisonError::into_inner).reserved == Reserved::NotTheSpace
    }

    /// A coordinator has taken the view of another timeline. Timelines have no order, and a node's copy may be of one that is
    /// over. So an older version counts only if the root `is_in_it`.
    pub(crate) fn enter(&self, view: &View, is_in_it: bool) {
        let mut followed = self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        if view.timeline != followed.view.0 && (is_in_it || view.version > followed.view.1) {
            followed.view = (view.timeline, view.version);
        }
        drop(followed);
        self.follow(view);
    }

    /// None if the view is older than another coordinator's, or of another timeline, and has another size.
    pub(crate) fn follow(&self, view: &View) -> Option<Reserved> {
        let bytes_to = |stage| view.size.bytes_to(stage, &self.layout);
        let range = bytes_to(Stage::Address)..bytes_to(Stage::Reserve);
        let mut followed = self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        if !view.history.is_founded() || view.timeline != followed.view.0 || view.version < followed.view.1 {
            return (range == followed.range).then_some(followed.reserved);
        }
        if range != followed.range || followed.reserved != Reserved::All {
            followed.reserved = (self.reserve)(range.clone());
        }
        (followed.view, followed.range) = ((view.timeline, view.version), range.clone());
        if followed.reserved != Reserved::NotTheSpace {
            self.bytes.store(range.start, Release);
            self.heap_bytes.store(bytes_to(Stage::Allocate), Release);
        }
        Some(followed.reserved)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::layout::NodeInfo;

    use super::*;

    const FOUNDED: u64 = 1 << 30;
    const GROWN: u64 = 4 << 30;

    fn stage() -> (SpaceSize, impl Fn(u32, u64, u64) -> View) {
        let node = NodeInfo { address: "m:7000".into(), domain: "m".into() };
        let layout = Layout::new(vec![node], 1, 1, FOUNDED);
        let size = SpaceSize::new(&layout, |_| Reserved::All);
        let view = move |timeline, version, grown_bytes| {
            let mut view = View::initial(&layout);
            view.history = view.history.branch(1);
            (view.timeline, view.version, view.size.grown_bytes) =
                (TimelineId(timeline), version, grown_bytes);
            view
        };
        (size, view)
    }

    #[test]
    fn a_lane_that_has_missed_a_restart_and_a_growth_does_not_shrink_the_space() {
        let (size, view) = stage();
        size.enter(&view(1, 10, 0), false);
        size.enter(&view(3, 30, GROWN), true);
        assert_eq!(size.follow(&view(1, 10, 0)), None);
        size.enter(&view(2, 20, 0), false);
        assert_eq!((size.bytes(), size.heap_bytes()), (GROWN, GROWN));
    }

    #[test]
    fn a_lane_that_has_missed_the_going_back_does_not_grow_the_space_again() {
        let (size, view) = stage();
        size.enter(&view(1, 30, GROWN), false);
        size.enter(&view(2, 11, 0), true);
        assert_eq!(size.follow(&view(1, 30, GROWN)), None);
        assert_eq!((size.bytes(), size.heap_bytes()), (FOUNDED, FOUNDED));
    }
}
