//! The node's backup worker: a child process that reads and writes folders of backups for the operator.
//!
//! A shared folder may hang, and a process of its own keeps that from the node. It starts with the first order, and ends when it is
//! idle or its input closes. Each order and each report is a line of hexadecimal digits.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

use bytes::Bytes;
use holdfast_transport::Waker;
use holdfast_wire::Peer;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Commands repeat their orders, so any may be dropped.
const MOST_WAITING: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Letter = (Peer, Bytes);

pub struct Worker {
    /// The name that it goes by.
    program: PathBuf,
    args: Vec<OsString>,
    waker: Waker,
    /// As the node was started. Its own thread later keeps to fewer.
    cores: Option<CpuSet>,
    /// To and from the thread that talks to the process.
    relay: Option<(SyncSender<Letter>, Receiver<Letter>)>,
}

impl Worker {
    pub fn new(program: PathBuf, args: Vec<OsString>, waker: Waker) -> Worker {
        Worker { program, args, waker, cores: sched_getaffinity(None).ok(), relay: None }
    }

    /// Never waits.
    pub fn pass_on(&mut self, from: Peer, order: Bytes) {
        if self.relay.is_none() {
            self.relay =
                self.start_relay().inspect_err(|error| tracing::warn!(%error, "cannot start a thread")).ok();
        }
        if let Some((orders, _)) = &self.relay {
            _ = orders.try_send((from, order));
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = Letter> {
        self.relay.iter().flat_map(|(_, reports)| reports.try_iter())
    }

    fn start_relay(&self) -> io::Result<(SyncSender<Letter>, Receiver<Letter>)> {
        let ((orders, waiting), (answered, reports)) = (sync_channel(MOST_WAITING), channel());
        let (program, args, waker, cores) =
            (self.program.clone(), self.args.clone(), self.waker.clone(), self.cores);
        std::thread::Builder::new().name("backup-relay".into()).spawn(move || {
            if let Some(cores) = &cores {
                _ = sched_setaffinity(None, cores);
            }
            while let Ok(first) = waiting.recv() {
                if let Err(error) = relay(&program, &args, first, &waiting, &answered, &waker) {
                    tracing::warn!(%error, program = %program.display(), "the backup worker has failed");
                    std::thread::sleep(RETRY_PAUSE);
                }
            }
        })?;
        Ok((orders, reports))
    }
}

/// For the life of one process.
fn relay(
    program: &Path,
    args: &[OsString],
    mut letter: Letter,
    waiting: &Receiver<Letter>,
    answered: &Sender<Letter>,
    waker: &Waker,
) -> io::Result<()> {
    // The file may have been renamed, or replaced by another release.
    let mut command = Command::new("/proc/self/exe");
    let mut child = command.arg0(program).args(args).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut input = child.stdin.take().expect("it is piped");
    let mut output = BufReader::new(child.stdout.take().expect("it is piped"));
    'orders: while let Some(report) = ask(&mut input, &mut output, &letter.1) {
        _ = answered.send((letter.0, report));
        waker.wake();
        letter = loop {
            match waiting.recv_timeout(RETRY_PAUSE) {
                Ok(next) => break next,
                Err(std::sync::mpsc::RecvTimeoutError::Timeout) if child.try_wait()?.is_none() => {}
                Err(_) => break 'orders,
            }
        };
    }
    drop(input);
    let exit = child.wait()?;
    if exit.success() { Ok(()) } else { Err(io::Error::other(exit.to_string())) }
}

fn ask(input: &mut ChildStdin, output: &mut BufReader<ChildStdout>, order: &[u8]) -> Option<Bytes> {
    input.write_all((hex::encode(order) + "\n").as_bytes()).ok()?;
    let report = output.lines().next()?.ok()?;
    hex::decode(report).ok().map(Bytes::from)
}
