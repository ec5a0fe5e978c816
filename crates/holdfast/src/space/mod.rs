//! A process's membership of a cluster, and the sections that it runs.
//!
//! It starts with one lane. A section takes the first lane that is not crowded, so that a few lanes with full packets
//! do the work, and another is started when all are.

mod all_lanes;
mod async_section;
mod beside;
mod calls;
mod checks;
mod extent;
mod freeing;
mod heap;
mod key;
mod load;
mod long_reads;
pub(crate) mod patrols;
pub(crate) mod published;
mod section;
pub(crate) mod siblings;
mod snapshot;
pub(crate) mod witnesses;

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use holdfast_client::{
    self as client, Cache, Config, Failure, Mode, Port, SlowLog, SpaceSize, Stats, Totals,
};
use holdfast_transport::{ClusterFile, ClusterId, Counters, Refusal, local_node};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, GroupId, Layout, NodeId};

pub use self::async_section::AsyncSection;
pub(crate) use self::async_section::OneCall;
pub(crate) use self::calls::BuiltIn;
use self::calls::{Calls, refuse_in_body_itself, refuse_in_procedure};
pub use self::calls::{MAX_CALL_BYTES, Procedure, RawProcedure, check_call_input, refuse_in_body};
pub use self::heap::{Allocation, Foresight};
use self::load::sweeper::Sweeper;
pub use self::section::Section;
pub use self::snapshot::Snapshot;
use crate::lane::{FORKED, Lane, LanePort};
use crate::lock::lock;
use crate::{Addr, Error, Options, PAGE_BYTES, Result, SPACE_BASE, SectionId, block_on};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
/// While attaching, how often to look whether the cluster has turned this process away.
const REFUSAL_CHECK_EVERY: Duration = Duration::from_millis(30);
/// With this many times its share of sections on each lane, a new section waits a little for more lanes.
const STAMPEDE: usize = 4;
const LANE_CHECK_EVERY: Duration = Duration::from_millis(40);
const LANE_CHECKS: usize = 8;
/// A lane that could not start, for want of files or threads, is tried again after this long.
const LANE_RETRY_AFTER: Duration = Duration::from_secs(1);

/// A process's membership of a cluster. Clones share it, and dropping the last one detaches.
/// A forked child attaches anew.
#[derive(Clone)]
pub struct Space(pub(crate) Arc<Share>);

/// The program's spaces have one share of the attachment, and its executor another. Only the former keeps it attached.
/// Every section changes its count of references, so it lies on another cache line than that.
#[repr(align(128))]
pub(crate) struct Share {
    attachment: Arc<Attachment>,
    is_programs: bool,
}

impl std::ops::Deref for Share {
    type Target = Attachment;

    #[inline]
    fn deref(&self) -> &Attachment {
        &self.attachment
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if self.is_inherited() {
            // It has handles of the parent's threads, which may by now name threads of this process.
            std::mem::forget(self.attachment.clone());
        } else if self.is_programs {
            self.calls.close(Duration::from_micros(self.timeout_us.load(Relaxed)));
            self.sweeper.stop();
            self.lanes().for_each(|lane| lane.stop());
        }
    }
}

/// What a space's clones and sections share.
pub(crate) struct Attachment {
    pub(crate) layout: Layout,
    pub(crate) size: Arc<SpaceSize>,
    heap: heap::SpaceState,
    calls: Calls,
    pub(crate) lookouts: crate::lookouts::Lookouts,
    pub(crate) sleepers: crate::sleepers::Sleepers,
    pub(crate) patrols: patrols::Patrols,
    pub(crate) hints: crate::hints::Hints,
    published: published::Published,
    pub(crate) cluster: ClusterFile,
    options: Options,
    cache: Arc<Cache>,
    timeout_us: Arc<AtomicU64>,
    pub(crate) sweeper: Sweeper,
    pub(crate) first_lane: Arc<Lane>,
    more_lanes: Box<[OnceLock<Arc<Lane>>]>,
    /// How many of those somebody has set about starting.
    lanes_begun: AtomicUsize,
    /// When the next lane last failed to start.
    lane_failed_at: Mutex<Option<Instant>>,
    earlier_reads: long_reads::EarlierReads,
    /// Its key is read-only.
    only_reads: bool,
}

impl Space {
    /// Waits up to 10 s for the cluster.
    pub fn attach(cluster_file: impl AsRef<Path>) -> Result<Space> {
        Space::attach_with(cluster_file, Options::from_env()?)
    }

    /// As [`Space::attach`], with these options in place of those that the environment gives.
    pub fn attach_with(cluster_file: impl AsRef<Path>, options: Options) -> Result<Space> {
        if options.lanes == 0 || options.tries_in_flight == Some(0) {
            return Err(Error::Invalid("there must be at least one lane, and one try in flight".into()));
        }
        if options.claim_bound.first.min(options.claim_bound.cap.unwrap_or(Duration::MAX)).as_millis() == 0 {
            return Err(Error::Invalid("claims must last for a millisecond at least".into()));
        }
        crate::chance::reseed();
        crate::exits::watch_main_thread();
        key::refuse_file_that_ignores_run(cluster_file.as_ref())?;
        let cluster = ClusterFile::load(cluster_file).map_err(|error| Error::Invalid(error.to_string()))?;
        if cluster.salvage && options.purpose != Purpose::Backup {
            return Err(Error::Denied(
                "this file is a salvage's, which serves only `holdfast backup`. Restore that backup into a new cluster"
                    .into(),
            ));
        }
        let lanes = options.lanes_for(cluster.layout.machine_count());
        let options = Options { purpose: key::purpose_for(&cluster, options.purpose)?, lanes, ..options };
        let cache = Arc::new(Cache::new(
            cluster.layout.homes,
            cluster.layout.border(),
            options.cache_mib.saturating_mul(1 << 20),
        ));
        let timeout_us = Arc::new(AtomicU64::new(DEFAULT_TIMEOUT.as_micros() as u64));
        let size = Arc::new(SpaceSize::new(&cluster.layout, crate::addresses::follow));
        let attachment = Arc::new(Attachment {
            layout: cluster.layout.clone(),
            heap: Default::default(),
            calls: Calls::default(),
            lookouts: Default::default(),
            sleepers: Default::default(),
            patrols: Default::default(),
            hints: Default::default(),
            published: Default::default(),
            sweeper: Sweeper::default(),
            first_lane: Lane::start(
                &cluster,
                config(&cluster, &options, &size),
                cache.clone(),
                timeout_us.clone(),
                options.claim_bound,
            )?,
            more_lanes: (1..options.lanes).map(|_| OnceLock::new()).collect(),
            lanes_begun: AtomicUsize::new(0),
            lane_failed_at: Mutex::default(),
            earlier_reads: Default::default(),
            only_reads: key::only_reads(&cluster),
            size,
            cluster,
            options,
            cache,
            timeout_us,
        });
        let space = Space(Arc::new(Share { attachment, is_programs: true }));
        space.0.await_first_epoch()?;
        if space.0.options.purpose == Purpose::Program {
            space.0.sweeper.start(space.for_library());
        }
        Ok(space)
    }

    /// One that does not keep the process attached.
    fn for_library(&self) -> Space {
        Space(Arc::new(Share { attachment: self.0.attachment.clone(), is_programs: false }))
    }

    /// A fork may have caught the locks held, and the child has none of the threads.
    fn refuse_if_inherited(&self) -> Result<()> {
        if self.0.is_inherited() { Err(self.describe(FORKED)) } else { Ok(()) }
    }

    /// The longest that any one call waits.
    pub fn timeout(&self) -> Duration {
        Duration::from_micros(self.0.timeout_us.load(Relaxed))
    }

    /// Sets the longest that any one call waits: 10 s at first. [`Space::run`], and whatever walks the whole heap or a whole
    /// collection, has that long for each step.
    pub fn set_timeout(&self, timeout: Duration) {
        self.0.timeout_us.store(timeout.as_micros().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    /// The size of the space. `holdfast grow` can raise it while the program runs.
    #[inline]
    pub fn len_bytes(&self) -> u64 {
        self.0.size.bytes()
    }

    /// The offset of a byte of the space.
    pub(crate) fn offset_of(&self, addr: Addr) -> Option<u64> {
        let distance = addr.0.checked_sub(SPACE_BASE).filter(|&distance| distance < self.len_bytes())?;
        Some(self.0.layout.border().offset_at(distance))
    }

    /// How many homes the space is striped over. It is fixed when the cluster is created.
    pub fn home_count(&self) -> u32 {
        self.0.layout.homes
    }

    /// The home of an address by this compute node's own map; none outside the space.
    pub fn home_of(&self, addr: Addr) -> Option<u32> {
        Some(self.home_at(self.offset_of(addr)?))
    }

    pub(crate) fn home_at(&self, offset: u64) -> u32 {
        self.0.first_lane.shared.home_of(offset / PAGE_BYTES as u64)
    }

    /// Counts of this process's sections, round trips, uses of the cache and calls, since it attached.
    pub fn stats(&self) -> Stats {
        Totals::sum(self.0.lanes().map(|lane| &lane.shared.totals))
    }

    /// What each of this process's I/O threads has sent and received.
    pub fn traffic(&self) -> Vec<Counters> {
        self.0.lanes().map(|lane| lane.counters()).collect()
    }

    /// Whether the try with this id committed; if not, it never will. Any compute node may ask, about a try that
    /// wrote, even if it changed no byte. Asking settles a try that is still open, so it may make it fail.
    pub fn outcome(&self, id: SectionId) -> Result<bool> {
        block_on(self.outcome_async(id))
    }

    /// [`Space::outcome`] as a future, for any runtime.
    pub async fn outcome_async(&self, id: SectionId) -> Result<bool> {
        let name = id.name(self.id_seal()).ok_or_else(|| {
            Error::Invalid(
                "this is not the id of a section of this cluster; pass all 32 bytes, unchanged".into(),
            )
        })?;
        self.refuse_if_inherited()?;
        self.0.require_writing_key("ask for an outcome")?;
        let mut port = self.0.lane_with(name.id.epoch).map_or_else(|| self.0.port(), LanePort::new);
        match client::outcome_of(&mut port, name).await.map_err(|failure| self.describe(failure))? {
            Outcome::Committed => Ok(true),
            Outcome::Aborted => Ok(false),
            Outcome::Forgotten => Err(Error::Forgotten),
        }
    }

    /// Begins a section. This waits only while the compute node is rejoining after a fence, or starting I/O threads.
    #[track_caller]
    pub fn begin(&self) -> Result<Section> {
        self.begin_blocking(Mode::Writing)
    }

    /// Begins a section that sees the space as of one moment, and neither blocks writers nor loses to them.
    #[track_caller]
    pub fn begin_read_only(&self) -> Result<Section> {
        self.begin_blocking(Mode::ReadOnly)
    }

    #[track_caller]
    fn begin_blocking(&self, mode: Mode) -> Result<Section> {
        self.refuse_if_inherited()?;
        refuse_in_procedure("begin a section")?;
        let mut port = self.0.port();
        let mut time_left = port.timeout();
        // A section keeps its lane, so thousands that begin at once would all queue on the first.
        for _ in 0..LANE_CHECKS {
            if !self.0.is_outgrown(&port) || time_left < LANE_CHECK_EVERY {
                break;
            }
            drop(port);
            std::thread::sleep(LANE_CHECK_EVERY);
            time_left -= LANE_CHECK_EVERY;
            port = self.0.port();
        }
        if port.shared().epoch().is_none() {
            let shared = port.shared().clone();
            let deadline = port.now().saturating_add(time_left);
            block_on(shared.rejoined(&mut port, deadline)).map_err(|failure| self.describe(failure))?;
        }
        Ok(Section::new(AsyncSection::new(self.clone(), port, mode).begun_here()))
    }

    /// Never waits: while the compute node is rejoining, the first try fails as fenced. Inside a procedure every try
    /// fails as invalid.
    #[track_caller]
    pub fn begin_async(&self) -> AsyncSection {
        self.begin_without_waiting(Mode::Writing)
    }

    /// As [`Space::begin_async`], for a section that reads one snapshot and writes nothing.
    #[track_caller]
    pub fn begin_read_only_async(&self) -> AsyncSection {
        self.begin_without_waiting(Mode::ReadOnly)
    }

    #[track_caller]
    fn begin_without_waiting(&self, mode: Mode) -> AsyncSection {
        let mut section = AsyncSection::new(self.clone(), self.0.port(), mode).begun_here();
        if let Err(refusal) = refuse_in_procedure("begin a section") {
            section.fail(refusal);
        }
        section
    }

    /// Runs `body` and commits, retrying after conflicts and fences, so that `Ok` means exactly once.
    ///
    /// If the body returns an error its writes are dropped, and the error comes back only if what the body read was
    /// current; otherwise the body runs again. The timeout bounds each step, not the whole. A body that commits, retries or
    /// finishes its section fails the try as [`Error::Invalid`].
    #[track_caller]
    pub fn run<T, E: From<Error>>(&self, body: impl FnMut(&mut Section) -> Result<T, E>) -> Result<T, E> {
        refuse_in_body_itself()?;
        self.begin()?.run(body)
    }

    /// As [`Space::run`], for a body that only reads. It sees one snapshot, and makes no writer fail.
    #[track_caller]
    pub fn run_read_only<T, E: From<Error>>(
        &self,
        body: impl FnMut(&mut Section) -> Result<T, E>,
    ) -> Result<T, E> {
        self.begin_read_only()?.run(body)
    }

    /// [`Space::run`] as a future, for any runtime. It is `Send` if the body is an `async move` closure that owns only `Send` values.
    ///
    /// ```
    /// # use holdfast::{Result, Space, collections::Map};
    /// fn spawn(task: impl Future<Output = Result<Option<u64>>> + Send + 'static) {}
    ///
    /// fn insert_later(space: Space, map: Map<u64, u64>, key: u64) {
    ///     spawn(async move { space.run_async(async move |section| map.insert_async(section, &key, &7).await).await });
    /// }
    /// ```
    pub async fn run_async<T, E: From<Error>>(
        &self,
        body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        refuse_in_body_itself()?;
        self.begin_async().begun_for(&body).run(body).await
    }

    /// [`Space::run_read_only`] as a future, for any runtime.
    pub async fn run_read_only_async<T, E: From<Error>>(
        &self,
        body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.begin_read_only_async().begun_for(&body).run(body).await
    }

    fn is_left_behind(&self) -> bool {
        self.0.first_lane.refusals().values().any(|why| *why == Refusal::OtherHistory)
    }

    /// What ties a section's id to this cluster. Emptied nodes found a new history, which counts its epochs from 1 again.
    pub(crate) fn id_seal(&self) -> ClusterId {
        let origin = u128::from(self.0.first_lane.shared.origin());
        ClusterId((u128::from_le_bytes(self.0.cluster.id.0) ^ origin).to_le_bytes())
    }

    /// Stored beside an epoch, to say whose it is.
    pub(crate) fn cluster_hash(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.id_seal().0)
    }

    pub(crate) fn describe(&self, failure: Failure) -> Error {
        if let Some(error) = self.0.blame_key(failure) {
            return error;
        }
        match failure {
            // A line above the space belongs to the heap or the roots, and has no address.
            Failure::Conflict(offset) => {
                Error::Conflict(offset.filter(|&it| !self.0.layout.border().is_of_books(it)).map(Addr::at_offset))
            }
            // Calls and executors act on these themselves. To anybody else they say that another try may do.
            Failure::Busy(offset) => Error::Conflict(Some(Addr::at_offset(offset))),
            Failure::CallerFenced(_) => Error::Conflict(None),
            Failure::Fenced => Error::Fenced,
            Failure::Forgotten => Error::Forgotten,
            Failure::Unavailable(group) if self.is_left_behind() => Error::Unavailable(format!(
                "{group} did not answer within the timeout. Some node has another history than this program attached to: if \
                 the cluster was founded anew, attach again"
            )),
            Failure::Unavailable(group) => self.0.unavailable(group),
            Failure::OtherHistory => Error::Denied(
                "the salvage was forced on since this process attached, so what it has read may no longer exist; attach again"
                    .into(),
            ),
            Failure::Overloaded => Error::Unavailable(
                "overloaded: too many of this process's sections are queued for this one to get its turn within the \
                 timeout. It had no effect; run fewer at once, or raise the timeout"
                    .into(),
            ),
            Failure::Unknown => Error::Unknown,
            Failure::Invalid(why) => Error::Invalid(why.into()),
            Failure::NoSpace => Error::NoSpace("a home's memory or disk is full, of data or of past sections' outcomes; `holdfast status` says which, and what makes room".into()),
        }
    }
}

fn config(cluster: &ClusterFile, options: &Options, size: &Arc<SpaceSize>) -> Config {
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let program = std::env::current_exe().unwrap_or_default();
    let name = format!(
        "{} {} {}",
        host.trim(),
        program.file_name().unwrap_or_default().display(),
        std::process::id()
    );
    let defaults = Config::new(cluster.layout.clone(), name);
    let local_node = (cluster.layout.cells > 0).then(|| local_node(&cluster.nodes())).flatten();
    Config {
        added: cluster.added.clone(),
        removed: cluster.removed.clone(),
        size: size.clone(),
        purpose: options.purpose,
        tries_in_flight: options.tries_in_flight,
        direct: options.direct,
        local_node,
        slow_log: options.log_slow.map(|threshold| SlowLog {
            threshold,
            border: cluster.layout.border(),
            write: write_to_stderr,
        }),
        ..defaults
    }
}

/// In one piece, with the time of day.
fn write_to_stderr(report: &str) {
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    holdfast_transport::log::write(format!("holdfast: {:.3}: {report}\n", now.as_secs_f64()).as_bytes());
}

impl Attachment {
    fn await_first_epoch(&self) -> Result<()> {
        let began = Instant::now();
        let mut port = LanePort::new(&self.first_lane);
        port.own_timeout = Some(REFUSAL_CHECK_EVERY);
        while block_on(client::joined(&mut port)).is_err() {
            let is_late = began.elapsed() >= ATTACH_TIMEOUT;
            if self.is_shut_out() && self.options.purpose.is_restore() {
                return Err(Error::Fenced);
            } else if self.is_shut_out() {
                return Err(Error::Unavailable(
                    "a backup is being restored into this cluster; wait for `holdfast restore` to end, or run it \
                     again if it was cut short"
                        .into(),
                ));
            } else if let Some(refusal) = self.key_refusal().or_else(|| self.refusal(is_late)) {
                return Err(refusal);
            } else if is_late {
                return Err(self.unavailable(GroupId::Root));
            }
        }
        Ok(())
    }

    fn unavailable(&self, group: GroupId) -> Error {
        if self.size.is_in_the_way() {
            return Error::Unavailable(
                "the space has grown while this process was not attached, and plain pointers cannot have its new addresses: \
                 something else is mapped there, or `ulimit -v` is too low"
                    .into(),
            );
        }
        if group == GroupId::Root && self.lanes().any(|lane| lane.shared.is_full_of_records()) {
            return Error::Unavailable(
                "this process has been fenced so often that the records of its tries fill their share of its memory. It \
                 rejoins once the oldest are two days old, or when it is started again"
                    .into(),
            );
        }
        if self.first_lane.lacks_witness.load(Relaxed) {
            return Error::Unavailable(
                "one node has answered, and no second has confirmed that its key still counts. Bring a node of another \
                 machine in reach. If the file's other machines have left the cluster, use a cluster file that was written since"
                    .into(),
            );
        }
        if self.lanes().any(|lane| lane.shared.finds_closed()) {
            return Error::Unavailable(
                "`holdfast run` has closed this cluster to writers, to save the space".into(),
            );
        }
        // No home serves without the root, so one that was waited for may well be sound.
        let has_lost_root = self.lanes().all(|lane| lane.has_lost_root.load(Relaxed));
        let group = if has_lost_root { GroupId::Root } else { group };
        let mut why = format!(
            "{group} did not answer within the timeout; `holdfast status` shows which nodes are down or full"
        );
        if self.lanes().any(|lane| lane.counters().dials_out_of_files > 0) {
            why.push_str(". This process has also run out of files for its connections (ulimit -Hn)");
        }
        if let Some(node) = self.lanes().find_map(|lane| lane.counters().unresolved) {
            why.push_str(&format!(
                ". This machine could not look up the host name of node {node}, or not in time"
            ));
        }
        if let Some((node, back)) = self.first_lane.refusals().iter().find(|it| *it.1 == Refusal::WentBack) {
            why.push_str(&format!(". This program has refused node {node}: {back}"));
        }
        if let Some(level) = self.first_lane.refusals().values().find(|it| matches!(it, Refusal::OwnLevel(_)))
        {
            why = level.to_string();
        }
        Error::Unavailable(why)
    }

    pub(crate) fn is_salvage(&self) -> bool {
        self.cluster.salvage
    }

    pub(crate) fn is_shut_out(&self) -> bool {
        self.first_lane.shared.is_shut_out()
    }

    /// The first lane's.
    pub(crate) fn epoch(&self) -> Option<Epoch> {
        self.first_lane.shared.epoch()
    }

    /// Why the cluster has turned this process away, if it has.
    ///
    /// Any number of the file's addresses may have passed to another cluster. So refusals count only if no node has let
    /// this process in, and only once every address has refused or the time is up.
    fn refusal(&self, is_late: bool) -> Option<Error> {
        let refusals = self.first_lane.refusals();
        let node_count = self.layout.nodes.len() + self.cluster.added.len();
        if !is_late && refusals.len() < node_count {
            return None;
        }
        let describe = |(&node, why): (&NodeId, &Refusal)| {
            let address = self.cluster.nodes().get(node as usize).map(|node| format!(" at {}", node.address));
            format!("node {node}{}: {why}", address.unwrap_or_default())
        };
        if let Some(full) = refusals.iter().find(|(_, why)| **why == Refusal::Full) {
            return is_late.then(|| Error::Unavailable(describe(full)));
        }
        let was_let_in = self.first_lane.counters().links_made > 0;
        refusals.first_key_value().filter(|_| !was_let_in).map(|first| Error::Denied(describe(first)))
    }

    /// Whether this is a forked child's copy.
    pub(crate) fn is_inherited(&self) -> bool {
        !self.first_lane.process.is_current()
    }

    fn lanes(&self) -> impl Iterator<Item = &Arc<Lane>> {
        std::iter::once(&self.first_lane).chain(self.more_lanes.iter().filter_map(OnceLock::get))
    }

    /// The lane that has this epoch, or has had it.
    pub(crate) fn lane_with(&self, epoch: Epoch) -> Option<&Arc<Lane>> {
        self.lanes().find(|lane| lane.shared.has_had_epoch(epoch))
    }

    pub(crate) fn lane_of(&self, shared: &Arc<client::Shared>) -> Arc<Lane> {
        self.lanes().find(|lane| Arc::ptr_eq(&lane.shared, shared)).expect("a port has a lane").clone()
    }

    /// Whether the lanes are far too few for the open sections, and more are on their way.
    fn is_outgrown(&self, port: &LanePort) -> bool {
        let joined = || self.lanes().filter(|lane| lane.shared.epoch().is_some()).count();
        joined() < self.options.lanes
            && self.lane_of(port.shared()).load() > self.options.sections_per_lane.saturating_mul(STAMPEDE)
            && lock(&self.lane_failed_at).is_none()
    }

    fn port(&self) -> LanePort {
        let joined = || self.lanes().filter(|lane| lane.shared.epoch().is_some());
        let most = self.options.sections_per_lane.saturating_add(self.sweeper.open_sections());
        let lane = joined().find(|lane| lane.load() < most).or_else(|| {
            self.grow(joined().count());
            joined().min_by_key(|lane| lane.load())
        });
        LanePort::new(lane.unwrap_or(&self.first_lane))
    }

    /// Starts another lane, unless one is still joining.
    fn grow(&self, joined: usize) {
        let next = joined.wrapping_sub(1);
        if next < self.more_lanes.len()
            && !self.is_inherited()
            && self.lanes_begun.load(Relaxed) == next
            && lock(&self.lane_failed_at).is_none_or(|at| at.elapsed() >= LANE_RETRY_AFTER)
            && self.lanes_begun.compare_exchange(next, next + 1, Relaxed, Relaxed).is_ok()
        {
            let config = config(&self.cluster, &self.options, &self.size);
            let started = Lane::start(
                &self.cluster,
                config,
                self.cache.clone(),
                self.timeout_us.clone(),
                self.options.claim_bound,
            );
            *lock(&self.lane_failed_at) = started.is_err().then(Instant::now);
            match started {
                Ok(lane) => _ = self.more_lanes[next].get_or_init(|| lane),
                // Meanwhile the lanes that there are do the work.
                Err(_) => self.lanes_begun.store(next, Relaxed),
            }
        }
    }
}
