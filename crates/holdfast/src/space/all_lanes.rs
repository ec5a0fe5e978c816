//! Using all lanes at once, for a backup, whose few sections would each keep one busy.

use std::time::{Duration, Instant};

use holdfast_client::Mode;

use super::LANE_CHECK_EVERY;
use crate::lane::LanePort;
use crate::{AsyncSection, Space};

/// Lanes that have not joined by then are done without.
const PATIENCE: Duration = Duration::from_secs(2);

impl Space {
    pub(crate) fn start_all_lanes(&self) {
        let began = Instant::now();
        loop {
            let joined = self.0.lanes().filter(|lane| lane.shared.epoch().is_some()).count();
            if joined >= self.0.options.lanes || began.elapsed() > PATIENCE {
                return;
            }
            self.0.grow(joined);
            std::thread::sleep(LANE_CHECK_EVERY);
        }
    }

    /// A read-only section on the first lane, and one on each other that has joined.
    pub(crate) fn begin_on_all_lanes(&self) -> (AsyncSection, Vec<AsyncSection>) {
        let begin = |lane| AsyncSection::new(self.clone(), LanePort::new(lane), Mode::ReadOnly);
        let others = self.0.lanes().skip(1).filter(|lane| lane.shared.epoch().is_some());
        (begin(&self.0.first_lane), others.map(begin).collect())
    }
}
