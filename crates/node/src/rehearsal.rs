//! Before an ordered restart, a node has the installed program try its start line, and stays as it is if that fails.
//!
//! The two sides are different releases, so [`REHEARSE`] and [`READY`] never change.

use std::ffi::OsString;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use holdfast_server::node::{Node, Readiness};
use holdfast_storage::Identity;
use holdfast_transport::{ClusterFile, Endpoint, EndpointError};
use holdfast_wire::Role;
use holdfast_wire::levels::{LEVELS, Mismatch};
use holdfast_wire::view::orders::Duty;

use crate::note::NoteFile;
use crate::{Error, Options};

/// Added to the start line.
const REHEARSE: &str = "--rehearse";
/// The line that a program prints if it could take over.
pub const READY: &str = "holdfast is ready to take over";

const TIMEOUT: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// The operator may mend the file while the order stands.
const RETRY_AFTER: Duration = Duration::from_secs(2);
const MAX_REASON_CHARS: usize = 400;

/// The installed program's side: whether it could start in place of the node that runs. It changes nothing.
pub fn rehearse(options: &Options) -> Result<(), Error> {
    let mut cluster = ClusterFile::load(&options.cluster_file)?;
    cluster.require(Role::Node(options.id)).map_err(EndpointError::from)?;
    let note = NoteFile::peek(&options.dir);
    LEVELS.check_required(note.level).map_err(Error::Level)?;
    // Its peers run on, and it must read what they write.
    if note.level.written < LEVELS.oldest {
        return Err(Error::Level(Mismatch::TooNew(LEVELS, note.level.written)));
    }
    if !(Identity { cluster: u128::from_be_bytes(cluster.id.0), node: options.id }).has_claimed(&options.dir)
    {
        return Err(Error::OtherDirectory(options.dir.clone()));
    }
    cluster.added.extend(note.added.into_iter().skip(cluster.added.len()));
    Endpoint::refusal_by(&cluster, options.id).map_or(Ok(()), |why| Err(Error::Refused(why)))
}

/// The running node's side.
pub(crate) struct Rehearsals {
    program: PathBuf,
    args: Vec<OsString>,
    /// The file may change at any time, so each duty of a restart gets a verdict of its own.
    duty: Duty,
    running: Option<Receiver<Readiness>>,
    retry_at: Option<Instant>,
    /// When the last rehearsal of a turn passed. If it was slow, the root decides again, and another would be as slow.
    passed_at: Option<Instant>,
}

impl Rehearsals {
    pub fn new(program: PathBuf, args: Vec<OsString>) -> Rehearsals {
        Rehearsals { program, args, duty: Duty::Serving, running: None, retry_at: None, passed_at: None }
    }

    /// Call after each round, and before the node is asked whether it wants a restart.
    pub fn advance(&mut self, node: &mut Node) {
        let has_its_turn = matches!(node.duty(), Duty::Resting | Duty::Restarting { .. });
        self.passed_at.take_if(|at| !has_its_turn || at.elapsed() > TIMEOUT);
        if node.duty() != self.duty && self.passed_at.is_none() {
            self.duty = node.duty();
            (self.running, self.retry_at) = (None, self.duty.restarts().then(Instant::now));
            // A refusal stands until a rehearsal passes.
            if !self.duty.restarts() || *node.readiness() == Readiness::Ready {
                node.set_readiness(Readiness::Unknown);
            }
        }
        if self.retry_at.take_if(|at| Instant::now() >= *at).is_some() {
            self.running = Some(self.begin());
        }
        if let Some(verdict) = self.running.as_ref().and_then(|running| running.try_recv().ok()) {
            self.running = None;
            if let Readiness::Refused(why) = &verdict {
                self.retry_at = Some(Instant::now() + RETRY_AFTER);
                if verdict != *node.readiness() {
                    tracing::warn!(why, "will not restart");
                }
            }
            let is_last = verdict == Readiness::Ready && matches!(self.duty, Duty::Restarting { .. });
            self.passed_at = is_last.then(Instant::now);
            node.set_readiness(verdict);
        }
    }

    fn begin(&self) -> Receiver<Readiness> {
        let (sender, receiver) = mpsc::channel();
        let mut command = Command::new(&self.program);
        command.args(&self.args).arg(REHEARSE);
        let name = self.program.display().to_string();
        let report = move |result: io::Result<()>| {
            let refused = |error| Readiness::Refused(format!("{name} cannot take over: {error}"));
            sender.send(result.map_or_else(refused, |()| Readiness::Ready)).ok();
        };
        let report_later = report.clone();
        if let Err(error) =
            thread::Builder::new().name("rehearsal".into()).spawn(move || report_later(run(command)))
        {
            report(Err(error));
        }
        receiver
    }
}

fn run(mut command: Command) -> io::Result<()> {
    let (mut reader, writer) = io::pipe()?;
    let mut child = command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer).spawn()?;
    let began = Instant::now();
    while child.try_wait()?.is_none() {
        if began.elapsed() > TIMEOUT {
            child.kill().and_then(|()| child.wait())?;
            return Err(io::Error::other(format!("it has not answered within {TIMEOUT:?}")));
        }
        thread::sleep(LOOK_INTERVAL);
    }
    // Others still hold the pipe, so this takes what is there, and then fails.
    rustix::io::ioctl_fionbio(&reader, true)?;
    let mut said = Vec::new();
    reader.read_to_end(&mut said).ok();
    let (status, said) = (child.wait()?, String::from_utf8_lossy(&said));
    if status.success() && said.lines().any(|line| line == READY) {
        return Ok(());
    }
    let reason = said.lines().find(|line| line.starts_with("error")).or(said.lines().last());
    let reason = reason
        .unwrap_or("it said nothing")
        .trim_start_matches("error: ")
        .chars()
        .filter(|it| !it.is_control());
    Err(io::Error::other(format!("{} ({status})", String::from_iter(reason.take(MAX_REASON_CHARS)))))
}
