//! How a process attaches. The defaults suit most programs, and the environment can change them without a rebuild.

use std::env;
use std::str::FromStr;
use std::time::Duration;

pub use holdfast_client::{ClaimBound, Direct};
use holdfast_wire::view::restores::Purpose;

use crate::{Error, Result};

const CORES_PER_LANE: usize = 4;
const MOST_LANES_BY_DEFAULT: usize = 4;

/// Settings for [`Space::attach_with`](crate::Space::attach_with). Start from [`Options::from_env`], and
/// change what you need.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    /// The most I/O threads to run. Each is a compute node of its own. `HOLDFAST_LANES`.
    pub lanes: usize,
    /// Another lane is started once each has this many open sections. `HOLDFAST_SECTIONS_PER_LANE`.
    pub sections_per_lane: usize,
    // No fixed limit by default. One can shorten the tail of a steady load: with 4,096 threads, 128 gave 33,100 sections a
    // second and a slowest of 279 ms, against 35,200 and 374 ms for a limit that adapts. It is off because no number suits
    // every load: on very hot data 256 gave 6,500 a second, against over 10,000. Set it only after measuring your own load.
    // See journal/decisions/contention.md.
    /// For each lane: writing sections beyond this many wait their turn. With None, the limit follows how often tries
    /// conflict. `HOLDFAST_TRIES_IN_FLIGHT`.
    pub tries_in_flight: Option<usize>,
    /// The bound on the cache of pages and lines. `HOLDFAST_CACHE_MIB`.
    pub cache_mib: usize,
    // `always` is off by default. Reports from followers took the median commit call from 4.6-5.0 ms to 3.8-4.3 ms between
    // machines, at 300 sections a second, and the default already asks for them under such a light load. They cost three
    // more messages for each home, and under heavy load no gain was measured. Turn it on where round trips are long and
    // packets are cheap. `never` saves those messages; that gain was not measured either. See journal/decisions/follower-reports.md.
    /// `HOLDFAST_DIRECT`: `never`, `light` or `always`.
    pub direct: Direct,
    // Off by default. It tells where a slow section waited: its first run showed the cause of calls of 12 s. It is off
    // because every section must then record its waits; that cost was not measured. Turn it on to trace slow sections or
    // calls. See journal/decisions/executor.md.
    /// A section or a call that takes this long is described on standard error, wait by wait. `HOLDFAST_LOG_SLOW_MS`.
    pub log_slow: Option<Duration>,
    // The cap is off by default: see `ClaimBound::cap` for why, and journal/bugs/slow-body-holds-others.md.
    /// How long a retry may keep other sections waiting: at first (`HOLDFAST_CLAIM_MS`), and at most, when it has doubled
    /// after each loss (`HOLDFAST_MAX_CLAIM_MS`).
    pub claim_bound: ClaimBound,
    // Off by default in release builds. It finds writes past a block's end or to a freed one, before they commit. It costs a round trip
    // for each commit that writes to an older block. Turn it on to hunt for corrupt data. See journal/decisions/checking-mode.md.
    /// Whether a try is refused if it writes past a block's end, or to a freed one. With None, it is in debug builds.
    /// `HOLDFAST_CHECK`: 0 or 1.
    pub check_writes: Option<bool>,
    /// Only a backup may attach to a salvage.
    pub(crate) purpose: Purpose,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            lanes: default_lanes(1),
            sections_per_lane: 224,
            tries_in_flight: None,
            cache_mib: default_cache_mib(),
            direct: Direct::WhenLight,
            log_slow: None,
            claim_bound: ClaimBound::DEFAULT,
            check_writes: None,
            purpose: Purpose::Program,
        }
    }
}

impl Options {
    /// The defaults, changed by whichever variables are set.
    pub fn from_env() -> Result<Options> {
        let defaults = Options::default();
        let direct = match setting::<String>("HOLDFAST_DIRECT")?.as_deref() {
            None => defaults.direct,
            Some("never") => Direct::Never,
            Some("light") => Direct::WhenLight,
            Some("always") => Direct::Always,
            Some(other) => {
                return Err(Error::Invalid(format!(
                    "HOLDFAST_DIRECT is `{other}`; set it to never, light or always"
                )));
            }
        };
        let check_writes = match setting::<String>("HOLDFAST_CHECK")?.as_deref() {
            None => None,
            Some(digit @ ("0" | "1")) => Some(digit == "1"),
            Some(other) => {
                return Err(Error::Invalid(format!("HOLDFAST_CHECK is `{other}`; set it to 0 or 1")));
            }
        };
        Ok(Options {
            lanes: setting("HOLDFAST_LANES")?.unwrap_or(defaults.lanes),
            sections_per_lane: setting("HOLDFAST_SECTIONS_PER_LANE")?.unwrap_or(defaults.sections_per_lane),
            tries_in_flight: setting("HOLDFAST_TRIES_IN_FLIGHT")?,
            cache_mib: setting("HOLDFAST_CACHE_MIB")?.unwrap_or(defaults.cache_mib),
            direct,
            check_writes,
            log_slow: setting("HOLDFAST_LOG_SLOW_MS")?.map(Duration::from_millis),
            claim_bound: ClaimBound {
                first: setting("HOLDFAST_CLAIM_MS")?
                    .map_or(defaults.claim_bound.first, Duration::from_millis),
                cap: setting("HOLDFAST_MAX_CLAIM_MS")?.map(Duration::from_millis),
            },
            purpose: Purpose::Program,
        })
    }

    /// The most lanes for a cluster on so many machines. The default was chosen before that was known.
    pub(crate) fn lanes_for(&self, machines: usize) -> usize {
        let is_default = self.lanes == default_lanes(1) && env::var_os("HOLDFAST_LANES").is_none();
        if is_default { default_lanes(machines) } else { self.lanes }
    }
}

/// Beside a whole cluster, a lone lane gets too small a share of the cores. Between machines a second would double the packets.
/// See journal/decisions/program-counts.md.
fn default_lanes(machines: usize) -> usize {
    match cores() / CORES_PER_LANE {
        1 if machines == 1 => 2,
        lanes => lanes.clamp(1, MOST_LANES_BY_DEFAULT),
    }
}

/// A machine may run a program on each of its cores, and a cache takes memory only as it fills.
fn default_cache_mib() -> usize {
    const PART_OF_MEMORY: u64 = 128;
    let part_mib = (holdfast_transport::memory_limit_bytes(1).unwrap_or(0) / PART_OF_MEMORY) >> 20;
    part_mib.clamp(256, 1024) as usize
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn setting<T: FromStr>(name: &str) -> Result<Option<T>> {
    let parse = |value: String| {
        value.parse().map_err(|_| {
            Error::Invalid(format!("{name} is `{value}`; set it to a whole number, or unset it"))
        })
    };
    env::var_os(name).map(|value| parse(value.to_string_lossy().trim().into())).transpose()
}
