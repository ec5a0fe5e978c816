//! The standard input, which copy 0 gets from its beginning at each of its starts.

use std::fs::File;
use std::io::{self, IsTerminal, PipeWriter, Read, Seek, SeekFrom, stdin};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionbio, ioctl_fionread};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice, tee};

use super::terminal;
use crate::folder::TICK;

const MOST_KEPT_MIB: usize = 64;
const PIPE_BYTES: usize = 1 << 20;
/// The longest line that a terminal holds.
const LINE_BYTES: usize = 4096;

pub enum Input {
    /// The terminal itself, for a copy that is never restarted.
    Terminal,
    /// A file or a device, and where it stood if it has a position.
    File(File, Option<u64>),
    /// A pipe, a socket or a terminal, which can be read only once. A thread has it while a copy runs.
    Stream(Option<Stream>, Option<Feeder>),
}

pub struct Stream {
    source: File,
    /// All that was read, unless it `has_forgotten`.
    kept: Vec<u8>,
    has_forgotten: bool,
    /// None unless it is a terminal, which tells of its end only once.
    is_typing_over: Option<bool>,
}

pub struct Feeder {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<io::Result<Stream>>,
}

impl Input {
    pub fn find(hands_over_terminal: bool) -> io::Result<Input> {
        let stream = |source, is_typing_over| {
            Input::Stream(
                Some(Stream { source, kept: Vec::new(), has_forgotten: false, is_typing_over }),
                None,
            )
        };
        let mut source = File::from(stdin().as_fd().try_clone_to_owned()?);
        if source.is_terminal() {
            return Ok(match hands_over_terminal {
                true => Input::Terminal,
                false => stream(terminal::open_without_waits().unwrap_or(source), Some(false)),
            });
        }
        let kind = source.metadata()?.file_type();
        if kind.is_fifo() || kind.is_socket() {
            return Ok(stream(source, None));
        }
        let start = source.stream_position().ok();
        Ok(Input::File(source, start))
    }

    pub fn give_to(&mut self, command: &mut Command) -> io::Result<()> {
        match self {
            // Only our group may read the terminal.
            Input::Terminal => {
                command.stdin(Stdio::inherit()).process_group(rustix::process::getpgrp().as_raw_pid());
            }
            Input::File(file, _) => _ = command.stdin(file.try_clone()?),
            Input::Stream(stream, feeder) => {
                let (reader, pipe) = io::pipe()?;
                ioctl_fionbio(&pipe, true)?;
                let _ = fcntl_setpipe_size(&pipe, PIPE_BYTES);
                command.stdin(reader);
                let mut stream = stream.take().expect("it was rewound after the last copy");
                if stream.is_typing_over.is_some() {
                    terminal::detach(command);
                    while stream.take_typing()? {}
                }
                // Before the start, since a copy may look only once whether any input is waiting.
                let written = rustix::io::write(&pipe, &stream.kept)?;
                let stop = Arc::new(AtomicBool::new(false));
                let sink = Sink { pipe, stop: stop.clone() };
                let thread = thread::spawn(move || match stream.feed(written, &sink) {
                    Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error),
                    _ => Ok(stream),
                });
                *feeder = Some(Feeder { stop, thread });
            }
        }
        Ok(())
    }

    /// Call when the copy has ended. Fails if what it took for the input's end was an error.
    pub fn take_back(&mut self) -> anyhow::Result<()> {
        // A restarted copy has a position of its own, and whoever reads our input next goes on from there.
        if let Input::File(file, Some(_)) = self
            && let Ok(position) = file.stream_position()
        {
            let _ = rustix::fs::seek(stdin(), rustix::fs::SeekFrom::Start(position));
        }
        if let Input::Stream(stream, feeder) = self
            && let Some(Feeder { stop, thread }) = feeder.take()
        {
            stop.store(true, Ordering::Relaxed);
            let fed = thread.join().expect("it does not panic");
            *stream = Some(fed.context("the standard input cannot be read")?);
        }
        Ok(())
    }

    /// Fails if the next copy cannot have all that the last one was given.
    pub fn rewind(&mut self) -> anyhow::Result<()> {
        match self {
            Input::Terminal => unreachable!("a copy that has the terminal is not restarted"),
            Input::File(file, start) => {
                // With a position of its own, which no surviving child of the last copy can move.
                if let Ok(again) = File::open("/proc/self/fd/0") {
                    *file = again;
                }
                file.seek(SeekFrom::Start(start.context("its standard input cannot be read again")?))?;
            }
            Input::Stream(stream, _) => ensure!(
                stream.as_ref().is_some_and(|it| !it.has_forgotten),
                "it was given over {MOST_KEPT_MIB} MiB from a pipe, which cannot be read again. Give it a file instead"
            ),
        }
        Ok(())
    }
}

/// The pipe to one copy.
struct Sink {
    pipe: PipeWriter,
    stop: Arc<AtomicBool>,
}

impl Sink {
    /// Gives up, as with a broken pipe, once the copy has ended.
    fn wait_for(&self, fd: &impl AsFd, event: PollFlags) -> io::Result<()> {
        let tick = Timespec::try_from(TICK).expect("it is short");
        while !self.stop.load(Ordering::Relaxed) {
            match poll(&mut [PollFd::new(fd, event)], Some(&tick)) {
                Ok(0) | Err(Errno::INTR) => {}
                ready => return Ok(ready.map(drop)?),
            }
        }
        Err(io::ErrorKind::BrokenPipe.into())
    }

    /// Repeats a `step` from `source` to the pipe until it need not wait.
    fn transfer(&self, source: &File, step: impl Fn() -> rustix::io::Result<usize>) -> io::Result<usize> {
        loop {
            self.wait_for(source, PollFlags::IN)?;
            match step() {
                Err(Errno::AGAIN | Errno::INTR) => self.wait_for(&self.pipe, PollFlags::OUT)?,
                done => return Ok(done?),
            }
        }
    }

    fn write(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match rustix::io::write(&self.pipe, bytes) {
                Err(Errno::AGAIN | Errno::INTR) => self.wait_for(&self.pipe, PollFlags::OUT)?,
                written => bytes = &bytes[written?..],
            }
        }
        Ok(())
    }
}

impl Stream {
    /// The pipe has the first `written` bytes already.
    fn feed(&mut self, written: usize, sink: &Sink) -> io::Result<()> {
        sink.write(&self.kept[written..])?;
        if self.is_typing_over.is_some() {
            return self.pass_typing_on(sink);
        }
        while self.kept.len() < PIPE_BYTES {
            if self.offer(sink)? == 0 {
                return Ok(());
            }
        }
        // Waiting for the copy after each piece would slow a long input down.
        let _ = fcntl_setpipe_size(&self.source, PIPE_BYTES);
        let mut buffer = vec![0; PIPE_BYTES];
        while self.kept.len() <= MOST_KEPT_MIB << 20 {
            sink.wait_for(&self.source, PollFlags::IN)?;
            let count = self.source.read(&mut buffer)?;
            if count == 0 {
                return Ok(());
            }
            self.kept.extend(&buffer[..count]);
            sink.write(&buffer[..count])?;
        }
        self.kept = Vec::new();
        self.has_forgotten = true;
        let pass_on = || splice(&self.source, None, &sink.pipe, None, PIPE_BYTES, SpliceFlags::NONBLOCK);
        while sink.transfer(&self.source, pass_on)? > 0 {}
        Ok(())
    }

    fn pass_typing_on(&mut self, sink: &Sink) -> io::Result<()> {
        while self.is_typing_over == Some(false) {
            sink.wait_for(&self.source, PollFlags::IN)?;
            let written = self.kept.len();
            match self.take_typing()? {
                true => sink.write(&self.kept[written..])?,
                false => thread::sleep(TICK),
            }
        }
        Ok(())
    }

    /// Keeps the next of what was typed, and returns whether there was any.
    fn take_typing(&mut self) -> io::Result<bool> {
        if self.is_typing_over == Some(true) || !terminal::has_typing(&self.source) {
            return Ok(false);
        }
        let mut line = [0; LINE_BYTES];
        match rustix::io::read(&self.source, &mut line) {
            Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
            Ok(0) | Err(Errno::IO) => self.is_typing_over = Some(true),
            count => self.kept.extend(&line[..count?]),
        }
        Ok(true)
    }

    /// Shows the copy what the source holds, and takes from it only what the copy reads. The rest may be for a loop around the run.
    ///
    /// Returns how much it has shown, which is nothing at the input's end.
    fn offer(&mut self, sink: &Sink) -> io::Result<u64> {
        let shown = self.show(sink)? as u64;
        let mut pause = Duration::from_micros(100);
        while ioctl_fionread(&sink.pipe)? > 0 && !sink.stop.load(Ordering::Relaxed) {
            thread::sleep(pause);
            pause = TICK.min(2 * pause);
        }
        // What is unread may begin with some of what was kept.
        let taken = shown.saturating_sub(ioctl_fionread(&sink.pipe)?);
        (&self.source).take(taken).read_to_end(&mut self.kept)?;
        Ok(shown)
    }

    fn show(&self, sink: &Sink) -> io::Result<usize> {
        if self.source.metadata()?.file_type().is_fifo() {
            return sink
                .transfer(&self.source, || tee(&self.source, &sink.pipe, PIPE_BYTES, SpliceFlags::NONBLOCK));
        }
        sink.wait_for(&self.source, PollFlags::IN)?;
        let mut buffer = vec![0; PIPE_BYTES];
        let (count, _) = recv(&self.source, &mut buffer[..], RecvFlags::PEEK)?;
        sink.write(&buffer[..count])?;
        Ok(count)
    }
}
