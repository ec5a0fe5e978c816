//! The sections that the library runs beside a program's, such as a load's reservations.
//!
//! The program's try waits for them, and may hold claims meanwhile. So they go ahead of it in line, as a thread's newest section goes
//! ahead of its [siblings](super::siblings).

use std::sync::Arc;
use std::time::Duration;

use holdfast_client::Mode;
use holdfast_wire::ids::Age;

use crate::lane::{Deadline, Lane, LanePort};
use crate::{AsyncSection, Space};

/// Begins such sections.
#[derive(Clone)]
pub(crate) struct Sections {
    pub space: Space,
    /// To choose one might start a thread, which the body of a section with plain pointers cannot bear.
    pub lane: Arc<Lane>,
    /// Of the section that waits for them. None if the program has not caused them.
    waiter: Option<Age>,
    deadline: Option<Deadline>,
    /// In place of the space's.
    timeout: Option<Duration>,
}

impl Sections {
    pub fn in_background(space: Space) -> Sections {
        Sections { lane: space.0.first_lane.clone(), space, waiter: None, deadline: None, timeout: None }
    }

    /// Sections that have only so long together. One that loses after that is not retried.
    pub fn within(&self, time: Duration) -> Sections {
        let least_wait = self.space.0.layout.timing.timers().outage;
        let at = self.lane.now().saturating_add(time.max(least_wait));
        Sections { deadline: Some(Deadline { at, least_wait }), ..self.clone() }
    }

    /// Sections that have this long for each wait.
    pub fn with_timeout(&self, timeout: Duration) -> Sections {
        Sections { timeout: Some(timeout), ..self.clone() }
    }

    pub fn begin(&self) -> AsyncSection {
        self.begin_in(Mode::Writing)
    }

    pub fn begin_in(&self, mode: Mode) -> AsyncSection {
        let mut port = LanePort::new(&self.lane);
        port.deadline = self.deadline;
        port.own_timeout = self.timeout;
        let mut section = AsyncSection::new(self.space.clone(), port, mode);
        section.is_librarys = true;
        match self.waiter {
            Some(age) => section.attempt.go_just_ahead_of(age),
            None => section.attempt.leave_uncounted(),
        }
        section
    }
}

impl AsyncSection {
    pub(crate) fn others(&self) -> Sections {
        let lane = self.space().0.lane_of(self.attempt.port().shared());
        Sections {
            space: self.space().clone(),
            lane,
            waiter: Some(self.attempt.age()),
            deadline: None,
            timeout: None,
        }
    }
}
