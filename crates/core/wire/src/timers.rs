//! The one place that says how long things take.
//!
//! A duration that has to do with waiting for another process is one of the [`Timers`], all of which follow from the cluster's
//! failover time. So they keep their order when the operator changes that. A constant is for what must *not* change with it: the
//! bounds of the promises, what two ends have agreed on, and the pace of chores. Each says which of those it is, and a test
//! in `testing/structure` allows no more than 40.
//!
//! No answer's correctness depends on any of them.

use std::time::Duration;

/// How often compute nodes send a beat, and nodes a report. The time to a fence counts on it.
pub const BEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Among more, quiet nodes beat half as often. All must agree on that, so it goes by the machines at the founding.
const MANY_MACHINES: usize = 128;

/// The pace of chores that nothing waits for, such as forgetting, sampling and greeting. It is slow enough to cost nothing.
pub const CHORE_INTERVAL: Duration = Duration::from_secs(1);

/// The waits, shortest first. The comments give their defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timers {
    /// 25 ms. How often timers are looked at, so the least wait that means anything.
    pub tick: Duration,
    /// 50 ms. Between two signs of life.
    pub heartbeat: Duration,
    /// 100 ms. A question that costs little is asked again.
    pub retry: Duration,
    /// 100 ms, or twice that among very many machines. Between the probes of a node that has little to do.
    pub quiet_beat: Duration,
    /// 200 ms. A silence means that the peer is gone, where everybody has been on time. Bulk data is sent again.
    pub failover: Duration,
    /// 500 ms. A sound machine is not held up for this long, not even by its disk.
    pub stall: Duration,
    /// 1 s. A silence means that the peer is gone, however late everybody has been.
    pub outage: Duration,
    /// 2 s. What has been well for this long is trusted again.
    pub probation: Duration,
    /// 5 s. Work that has got nowhere for this long is dropped or begun afresh.
    pub give_up: Duration,
    /// 20 s. How long trouble is remembered.
    pub memory: Duration,
}

impl Timers {
    /// All the waits that go with this failover time.
    pub fn new(failover: Duration) -> Timers {
        Timers {
            tick: failover / 8,
            heartbeat: failover / 4,
            retry: failover / 2,
            quiet_beat: BEAT_INTERVAL,
            failover,
            stall: failover * 5 / 2,
            outage: failover * 5,
            probation: failover * 10,
            give_up: failover * 25,
            memory: failover * 100,
        }
    }

    /// The waits of nodes on so many machines.
    pub(crate) fn among(self, machines: usize) -> Timers {
        let beats = if machines > MANY_MACHINES { 2 } else { 1 };
        Timers { quiet_beat: BEAT_INTERVAL * beats, ..self }
    }

    /// How much longer than usual a quiet node may be silent.
    #[inline]
    pub fn quiet_delay(&self) -> Duration {
        self.quiet_beat - BEAT_INTERVAL
    }

    /// 10 ms. A longer round trip is felt in a section.
    #[inline]
    pub fn harmless(&self) -> Duration {
        self.failover / 20
    }

    /// 60 ms. A peer that has been silent for longer is late, if only by a little.
    #[inline]
    pub fn late_heartbeat(&self) -> Duration {
        self.heartbeat * 6 / 5
    }

    /// A link between cells counts as down after this: a little less than it takes for a lost request to be sent again.
    #[inline]
    pub fn link_silence(&self) -> Duration {
        self.failover * 7 / 4
    }
}
