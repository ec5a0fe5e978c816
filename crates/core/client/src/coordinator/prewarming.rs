//! Warming the cache: fetching whole runs in which tries keep missing, while nobody waits for them.
//!
//! The runs go in steps of one [`Window`], so that they fill a quick link and never lengthen the tries' own round trips by much.

use std::collections::VecDeque;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeRequest, LinesAhead, Subscription};
use holdfast_wire::space::{LineMask, Lines, PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use super::clock::Clock;
use super::router::Router;
use crate::{Shared, Window};

/// One that finds no room is asked for again by later misses.
const MAX_WANTED_RUNS: usize = 1 << 12;
const MAX_STEP_BYTES: usize = 2 << 20;
/// After a slow step, the link is left alone for so many times as long.
const RESTS_PER_SLOW_STEP: u32 = 8;

pub struct Warming {
    /// Each run's home and number, oldest first.
    wanted: VecDeque<(HomeId, u64)>,
    /// The runs of the present step that have not come.
    awaited: Vec<u64>,
    window: Window,
    step_bytes: usize,
    /// When the present step began, or the next may.
    step_at: Now,
}

impl Warming {
    pub fn new(timers: &Timers) -> Warming {
        Warming {
            wanted: VecDeque::new(),
            awaited: Vec::new(),
            window: Window::with(MAX_STEP_BYTES, timers).down_to(RUN_BYTES as usize),
            step_bytes: 0,
            step_at: Now::ZERO,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty() && self.step_bytes == 0
    }

    pub fn want(&mut self, home: HomeId, run: u64) {
        if self.wanted.len() < MAX_WANTED_RUNS {
            self.wanted.push_back((home, run));
        }
    }

    pub fn handle_ahead(&mut self, ahead: &LinesAhead) {
        if let Some((lines, _)) = ahead.lines.pieces.first() {
            self.awaited.retain(|&run| run != lines.page / PAGES_PER_RUN);
        }
    }

    /// Ends the present step if it is over, and begins the next.
    #[inline]
    pub fn advance(&mut self, shared: &Shared, clock: &Clock, router: &mut Router) {
        if self.step_bytes > 0 {
            self.end_step(clock);
        }
        if self.step_bytes == 0 && !self.wanted.is_empty() && clock.has_passed(self.step_at) {
            self.begin_step(shared, clock, router);
        }
    }

    /// A home does not answer if it has no line to give, so a step may also end by its time.
    fn end_step(&mut self, clock: &Clock) {
        let (took, slow) = (clock.since(self.step_at), clock.timeouts.for_optional());
        if !self.awaited.is_empty() && took < slow {
            return;
        }
        let bytes = std::mem::take(&mut self.step_bytes);
        if self.awaited.is_empty() {
            return self.window.note_step(bytes, took, clock.timers().outage);
        }
        if self.window.bytes() == RUN_BYTES as usize {
            self.step_at = clock.now() + took * RESTS_PER_SLOW_STEP;
        }
        self.window.halve();
        self.awaited.clear();
    }

    fn begin_step(&mut self, shared: &Shared, clock: &Clock, router: &mut Router) {
        let cache = router.cache.clone();
        let Some(subscriber) = cache.subscriber().filter(|_| cache.has_room_to_warm() && !shared.limps())
        else {
            return self.wanted.clear();
        };
        self.step_at = clock.now();
        while self.step_bytes < self.window.bytes()
            && let Some((home, run)) = self.wanted.pop_front()
        {
            let pages = run * PAGES_PER_RUN..(run + 1) * PAGES_PER_RUN;
            let lacking =
                |page| Lines { page, mask: cache.lines.absent(home, Lines { page, mask: LineMask::MAX }) };
            let lines = Vec::from_iter(pages.map(lacking).filter(|lines| lines.mask != 0));
            if lines.is_empty() || self.awaited.contains(&run) || !shared.is_reachable(home) {
                continue;
            }
            lines.iter().for_each(|lines| cache.lines.policy.expect(lines.page));
            self.step_bytes += lines.iter().map(|lines| lines.len_bytes()).sum::<usize>();
            self.awaited.push(run);
            router.send(home, HomeRequest::FetchAhead(Subscription { subscriber, lines }), clock);
        }
    }
}
