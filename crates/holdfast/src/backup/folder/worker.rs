//! A node's worker. It answers each order at once, and does each job on a thread of its own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use holdfast_client::{Changes, Copied, Copier, Moment};
use holdfast_wire::Epoch;
use holdfast_wire::message::decode;
use holdfast_wire::space::{Border, PAGE_BYTES, PageNo, distance_of};
use holdfast_wire::time::Time;
use holdfast_wire::view::restores::Purpose;
use rustix::fs::{MemfdFlags, Mode, fchmod, memfd_create};

use super::jobs::{Job, Order, Outcome, Pass, Report, State, Task, to_bytes};
use super::part::{self, Page, Part, naming};
use crate::backup::stage::Stage;
use crate::backup::{BackupError, MAX_ROUNDS_UNWRITTEN, RETRY_PAUSE, TIMEOUT, Trickle, writers};
use crate::heap::books::Books;
use crate::lock::lock;
use crate::{AsyncSection, Error, Options, Space, block_on};

/// A command that is silent for so long has died, or will ask for its jobs again.
const PATIENCE: Duration = Duration::from_secs(10);
/// What a job asks its home for at once. The node's sections wait while it answers.
const ROUND_BYTES: usize = 4 << 20;
/// The versions of a stamp usually outlast a failover, so it is not given up at the first failure.
const TRIES_AT_THE_STAMP: u32 = 3;
/// All of a job's sections go to one home.
const WRITERS_PER_JOB: usize = 6;
const PAGES_PER_SECTION: usize = 256;
/// A window grows only if it is full, and a few large sections would leave up to half of it unused.
const SECTIONS_PER_WINDOW: usize = 8;
const OUT_OF_REACH: [ErrorKind; 3] =
    [ErrorKind::NotFound, ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem];
const PAGE: u64 = PAGE_BYTES as u64;

/// Serves a node until its orders end, or no command has sent any for a while. `report` gets the answer to each.
pub fn work(cluster_file: &Path, orders: &Receiver<Vec<u8>>, mut report: impl FnMut(&[u8])) {
    let mut sessions = BTreeMap::<u64, Session>::new();
    while let Ok(order) = orders.recv_timeout(PATIENCE) {
        sessions.retain(|_, session| session.heard_at.elapsed() < PATIENCE);
        let Ok((Order { session, folder, grant, jobs }, _)) = decode(&order) else {
            report(&[]);
            continue;
        };
        let Some(jobs) = jobs else {
            sessions.remove(&session);
            report(&to_bytes(&Report { session, jobs: None }));
            continue;
        };
        let folder = PathBuf::from(folder);
        let site = || {
            let (cluster_file, folder, grant) = (cluster_file.into(), folder.clone(), grant.clone());
            Arc::new(Site { cluster_file, folder, grant, space: Mutex::default() })
        };
        let new = || Session { site: site(), heard_at: Instant::now(), jobs: BTreeMap::new() };
        let ordered = sessions.entry(session).or_insert_with(new);
        if ordered.site.folder != folder {
            ordered.site = site();
        }
        let jobs = Some(ordered.follow(jobs));
        report(&to_bytes(&Report { session, jobs }));
    }
}

/// One command's jobs.
struct Session {
    site: Arc<Site>,
    heard_at: Instant,
    jobs: BTreeMap<u64, Wanted>,
}

/// Dropping it stops the job.
struct Wanted(Arc<Board>);

impl Drop for Wanted {
    fn drop(&mut self) {
        self.0.is_withdrawn.store(true, Relaxed);
    }
}

/// What a job's thread shares.
struct Board {
    state: Mutex<State>,
    is_withdrawn: AtomicBool,
}

impl Board {
    /// Fails if the job is to stop.
    fn note(&self, done: u64, all: u64) -> Result<(), BackupError> {
        *lock(&self.state) = State::Running { done, all };
        if self.is_withdrawn.load(Relaxed) {
            Err(BackupError::Folder("the job was withdrawn".into()))
        } else {
            Ok(())
        }
    }
}

impl Session {
    fn follow(&mut self, jobs: Vec<(u64, Job)>) -> Vec<(u64, State)> {
        self.heard_at = Instant::now();
        self.jobs.retain(|number, _| jobs.iter().any(|(wanted, _)| wanted == number));
        for (number, job) in jobs {
            self.jobs.entry(number).or_insert_with(|| start(self.site.clone(), job));
        }
        self.jobs.iter().map(|(&number, job)| (number, lock(&job.0.state).clone())).collect()
    }
}

fn start(site: Arc<Site>, job: Job) -> Wanted {
    let board =
        Arc::new(Board { state: Mutex::new(State::Running { done: 0, all: 0 }), is_withdrawn: false.into() });
    let theirs = board.clone();
    let started = thread::Builder::new().spawn(move || {
        let outcome = site.run(&job, &theirs);
        // Whoever hears of the end may count on the session's end to detach.
        drop(site);
        *lock(&theirs.state) = match outcome {
            Ok(outcome) => State::Done(outcome),
            Err(BackupError::File(error)) if OUT_OF_REACH.contains(&error.kind()) => State::Unable(format!(
                "{error}. Each node must see the folder at that path, with the rights to use it"
            )),
            Err(
                error @ (BackupError::File(_)
                | BackupError::Cluster(
                    Error::Denied(_) | Error::Invalid(_) | Error::Unavailable(_) | Error::Unknown,
                )),
            ) => State::Unable(error.to_string()),
            Err(error) => State::Failed(error.to_string()),
        };
    });
    if let Err(error) = started {
        *lock(&board.state) = State::Unable(error.to_string());
    }
    Wanted(board)
}

/// Where a session's jobs work.
struct Site {
    cluster_file: PathBuf,
    folder: PathBuf,
    grant: Option<Vec<u8>>,
    /// With the grant as a file, which a space may read again.
    space: Mutex<Option<(Space, Option<File>)>>,
}

impl Site {
    fn run(&self, job: &Job, board: &Board) -> Result<Outcome, BackupError> {
        match job.task {
            Task::Copy(pass) => return self.copy(job, pass, board),
            Task::Check => {
                let (mut done, all) = (0, job.parts.iter().map(|it| it.len_bytes).sum());
                for part in &job.parts {
                    part.check(&self.folder, |bytes| {
                        done += bytes;
                        board.note(done, all)
                    })?;
                }
            }
            Task::Write { restorer, with_books, has_seam } => {
                self.write(job, restorer, with_books, has_seam, board)?
            }
        }
        Ok(Outcome::Whole)
    }

    fn space(&self) -> Result<Space, BackupError> {
        let (mut space, began) = (lock(&self.space), Instant::now());
        loop {
            if let Some((space, _)) = &*space {
                return Ok(space.clone());
            }
            match self.attach() {
                Err(BackupError::Cluster(Error::Unavailable(_))) if began.elapsed() < TIMEOUT => {
                    thread::sleep(RETRY_PAUSE)
                }
                attached => *space = Some(attached?),
            }
        }
    }

    fn attach(&self) -> Result<(Space, Option<File>), BackupError> {
        let options = |purpose| Options { purpose, lanes: 1, ..Options::default() };
        let Some(grant) = &self.grant else {
            return Ok((Space::attach_with(&self.cluster_file, options(Purpose::Backup))?, None));
        };
        // The key stays off the disk.
        let memory =
            memfd_create("cluster", MemfdFlags::CLOEXEC).and_then(|it| fchmod(&it, Mode::RUSR).map(|()| it));
        let mut file = File::from(memory.map_err(io::Error::from)?);
        file.write_all(grant)?;
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        Ok((Space::attach_with(path, options(Purpose::RestoreWorker))?, Some(file)))
    }

    /// Another thread writes while this one fetches.
    fn copy(&self, job: &Job, pass: Pass, board: &Board) -> Result<Outcome, BackupError> {
        let part = Part::new(pass.shelf, job.stripe);
        let path = part.path(&self.folder);
        let file = super::access::create_part(&self.folder, &part)?;
        let copied = thread::scope(|scope| {
            let space = self.space()?;
            let (fetched, unwritten) = sync_channel::<Round>(MAX_ROUNDS_UNWRITTEN);
            let writer = part::Writer::new(Trickle::new(&file), part, space.0.layout.border());
            let write = || write_part(writer, (&file, &path), unwritten, pass, board);
            let writing = thread::Builder::new().spawn_scoped(scope, write)?;
            let is_exact = self.fetch(&space, job, pass, move |round| fetched.send(round).is_ok());
            let part = writing.join().expect("writing does not panic")?;
            let Some(is_exact) = is_exact? else { return Ok(Outcome::OtherTimeline) };
            if part.len_bytes == 0 {
                return Ok(Outcome::Copied { part: None, is_exact });
            }
            file.sync_all().map_err(naming(&path))?;
            match File::open(pass.shelf.path(&self.folder)) {
                // The command may, and flushes it too.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                shelf => shelf.and_then(|it| it.sync_all()).map_err(naming(&path))?,
            }
            Ok(Outcome::Copied { part: Some(part), is_exact })
        });
        drop(file);
        if !matches!(copied, Ok(Outcome::Copied { part: Some(_), .. })) {
            _ = fs::remove_file(path);
        }
        copied
    }

    /// Returns whether all was read at the pass's stamp. None if the timeline has changed. It stops early if `keep` says no.
    fn fetch(
        &self,
        space: &Space,
        job: &Job,
        pass: Pass,
        keep: impl Fn(Round) -> bool,
    ) -> Result<Option<bool>, BackupError> {
        let mut copier = Copier::new(ROUND_BYTES, &space.0.layout.timing).of_stripe(job.stripe, pass.since);
        if space.0.layout.cells > 0 {
            copier = copier.through_cells(1);
        }
        let (mut is_listed, mut is_exact) = (false, true);
        let (mut failures, mut fetched_at) = (0, Instant::now());
        loop {
            // Its own stamp also shows the homes that the root has issued the earlier one.
            let (mut section, present) = take_moment(space)?;
            if present.timeline != pass.timeline {
                return Ok(None);
            }
            is_exact &= failures < TRIES_AT_THE_STAMP;
            if is_exact {
                section = space.begin_read_only_async();
                section.attempt.read_as_of(Moment { stamp: pass.stamp, ..present });
            }
            let failure = loop {
                let changes = match block_on(copier.advance(&mut section.attempt)) {
                    Ok(Copied::Some(changes)) => changes,
                    Ok(Copied::Pass | Copied::All) => return Ok(Some(is_exact)),
                    Err(failure) => break failure,
                };
                if !is_listed && copier.may_miss_zeroed_pages() {
                    job.parts
                        .iter()
                        .try_for_each(|part| part.list(&self.folder, |pages| copier.revisit(pages)))?;
                }
                is_listed = true;
                let (done, all) = copier.progress();
                if !keep(Round { changes, done: done as u64 * PAGE, all: all as u64 * PAGE }) {
                    return Ok(Some(false));
                }
                (failures, fetched_at) = (0, Instant::now());
            };
            failures += 1;
            pause_after(section.explain(failure), fetched_at)?;
        }
    }

    fn write(
        &self,
        job: &Job,
        restorer: Epoch,
        with_books: bool,
        has_seam: bool,
        board: &Board,
    ) -> Result<(), BackupError> {
        let (space, stage) = (self.space()?, Stage { epoch: restorer, pass: 0 });
        let section_of = |part: &Part| 0..if with_books || has_seam { part.list_at } else { part.books_at };
        let all = job.parts.iter().map(|it| section_of(it).end).sum();
        // If the backup's cluster was itself restored, it has a note of its own.
        let note = Books::of(&space.0.layout).restore_note() / PAGE;
        let put = |pages: Vec<(PageNo, Page)>| {
            stage.run_repeatedly(&space, |section| {
                pages.iter().try_for_each(|(number, page)| section.as_async().write_at(number * PAGE, page))
            })
        };
        writers::run(WRITERS_PER_JOB, space.timeout(), &space.0.layout.timing, put, |writers| {
            let mut pages = Vec::new();
            part::merge(&self.folder, &job.parts, section_of, |number, page, done| {
                if with_books {
                    pages.extend((number != note).then_some((number, *page)));
                } else if !(has_seam && Border::Low.is_of_books(number * PAGE)) {
                    pages.push((space.0.layout.border().offset_at(distance_of(number * PAGE)) / PAGE, *page));
                }
                let bytes = pages.len() * PAGE_BYTES;
                if pages.len() == PAGES_PER_SECTION || bytes >= writers.job_bytes() / SECTIONS_PER_WINDOW {
                    writers
                        .send(std::mem::replace(&mut pages, Vec::with_capacity(PAGES_PER_SECTION)), bytes)?;
                    board.note(done, all)?;
                }
                Ok(())
            })?;
            let bytes = pages.len() * PAGE_BYTES;
            writers.send(pages, bytes)
        })
    }
}

/// What one round trip has fetched, and the job's progress after it.
struct Round {
    changes: Vec<Changes>,
    done: u64,
    all: u64,
}

/// It is this thread that tells the progress, since a slow folder keeps it minutes behind the one that fetches.
fn write_part(
    mut writer: part::Writer<Trickle<'_>>,
    (file, path): (&File, &Path),
    rounds: Receiver<Round>,
    pass: Pass,
    board: &Board,
) -> Result<Part, BackupError> {
    let mut written = 0;
    for Round { changes, done, all } in rounds {
        // The next backup deletes a killed one's parts, and needs their room.
        if file.metadata().is_ok_and(|it| it.nlink() == 0) {
            return Err(naming(path)(io::Error::other("it was deleted while it was written")).into());
        }
        let pages = changes.iter().flat_map(Changes::pages);
        let mut pages =
            Vec::from_iter(pages.filter(|it| pass.since != Time::ZERO || *it.1 != [0; PAGE_BYTES]));
        pages.sort_unstable_by_key(|(lines, _)| lines.page);
        for (lines, bytes) in pages {
            writer.put(lines, bytes).map_err(naming(path))?;
            written = done.min(written + PAGE);
            board.note(written, all)?;
        }
        written = done;
        board.note(written, all)?;
    }
    Ok(writer.end().map_err(naming(path))?)
}

/// A reader with a new stamp. It outlasts a failover of the root.
pub fn take_moment(space: &Space) -> Result<(AsyncSection, Moment), BackupError> {
    let began = Instant::now();
    loop {
        let mut reader = space.begin_read_only_async();
        match block_on(reader.attempt.moment()) {
            Ok(moment) => return Ok((reader, moment)),
            Err(failure) => pause_after(reader.explain(failure), began)?,
        }
    }
}

/// Fails unless another try may do better.
fn pause_after(error: Error, failing_since: Instant) -> Result<(), BackupError> {
    if !matches!(error, Error::Conflict(_) | Error::Fenced | Error::Unavailable(_))
        || failing_since.elapsed() > TIMEOUT
    {
        return Err(error.into());
    }
    thread::sleep(RETRY_PAUSE);
    Ok(())
}
