//! Whatever becomes of its log, a process goes on, and ends with the status that it would have had.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, PipeReader, Write};
use std::os::fd::OwnedFd;

use holdfast_testbed::Cluster;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

const NODE: &str = "node --cluster cluster.toml --id 0 --dir data";

struct BadLog {
    file: OwnedFd,
    reader: Option<PipeReader>,
}

impl BadLog {
    /// A full pipe that nobody reads.
    fn stalled() -> BadLog {
        let (reader, mut writer) = std::io::pipe().unwrap();
        fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
        while writer.write(&[b'\n'; 4096]).is_ok() {}
        fcntl_setfl(&writer, OFlags::empty()).unwrap();
        BadLog { file: writer.into(), reader: Some(reader) }
    }

    fn each_kind() -> [BadLog; 3] {
        let closed = BadLog { reader: None, file: std::io::pipe().unwrap().1.into() };
        let full =
            BadLog { reader: None, file: File::options().write(true).open("/dev/full").unwrap().into() };
        [BadLog::stalled(), closed, full]
    }

    fn stdio(&self) -> Stdio {
        self.file.try_clone().unwrap().into()
    }

    fn start(&self, command: &mut Command) -> Background {
        Background(command.stderr(self.stdio()).spawn().unwrap())
    }
}

#[test]
fn a_node_serves_restarts_and_stops() {
    for log in BadLog::each_kind() {
        let mut cluster = Cluster::create(1, 1, |_| {});
        let mut node = log.start(&mut command(cluster.folder(), NODE));
        cluster.wait_healthy();
        count(&attach(cluster.folder()), 7);
        succeeds(cluster.folder(), "restart --cluster cluster.toml --timeout 60");
        assert_eq!(count(&attach(cluster.folder()), 0), 7);
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        assert_eq!(node.exit_code(), Some(0));
    }
}

#[test]
fn commands_do_their_work_and_keep_their_exit_status() {
    for log in BadLog::each_kind() {
        let folder = tempfile::tempdir().unwrap();
        let run = |words| log.start(command(folder.path(), words).stdout(Stdio::null())).exit_code();
        assert_eq!(run("status --cluster cluster.toml"), Some(1));
        assert_eq!(run("status --nonsense"), Some(2));
        assert_eq!(
            run("init --nodes a:7000 --replicas 1 --homes 1 --space 1GiB --out cluster.toml"),
            Some(0)
        );
    }
}

#[test]
fn up_supervises_although_it_cannot_say_that_it_is_up() {
    for log in BadLog::each_kind() {
        let mut cluster = Cluster::create(1, 1, |_| {});
        let folder = &cluster.folder().to_owned();
        let mut up = log.start(command(folder, "up --dir .").stdout(log.stdio()));
        cluster.wait_healthy();
        let has_said = |words: &str| fs::read_to_string(folder.join("node0.log")).unwrap().contains(words);
        succeeds(folder, "restart --cluster cluster.toml --timeout 60");
        assert!(has_said("restarting"), "the last lines before the exec are lost");
        assert_eq!(count(&attach(folder), 7), 7);
        assert_contains(&succeeds(folder, "down --dir ."), "Stopped");
        assert!(up.exit_code().is_some());
    }
}

#[test]
fn a_program_that_logs_its_slow_sections_goes_on() {
    let cluster = Cluster::start(1, 1);
    for log in BadLog::each_kind() {
        let mut program =
            command(cluster.folder(), "bench counter --cluster cluster.toml --threads 2 --seconds 1");
        assert_eq!(
            log.start(program.env("HOLDFAST_LOG_SLOW_MS", "0").stdout(Stdio::null())).exit_code(),
            Some(0)
        );
    }
}

/// Run by [`flood`] as a C program would be: with the default action for SIGPIPE.
fn flood_if_asked() {
    if std::env::var_os("HOLDFAST_TEST_FLOOD").is_some() {
        // SAFETY: the default action is always valid.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) };
        (0..3000).for_each(|nth| holdfast_transport::log::write(format!("line {nth:1000}\n").as_bytes()));
        println!("flooded");
        std::io::read_to_string(std::io::stdin()).unwrap();
        std::process::exit(0);
    }
}

/// Runs the calling test again, as a process that logs 3,000 long lines, and exits once its input is closed.
fn flood(log: &BadLog) -> Background {
    let mut again = Command::new(std::env::current_exe().unwrap());
    again
        .args(["--exact", std::thread::current().name().unwrap(), "--nocapture"])
        .env("HOLDFAST_TEST_FLOOD", "1");
    let mut child = log.start(again.stdin(Stdio::piped()).stdout(Stdio::piped()));
    assert!(
        BufReader::new(child.0.stdout.as_mut().unwrap()).lines().any(|it| it.unwrap().contains("flooded"))
    );
    child
}

#[test]
fn a_closed_pipe_kills_no_program() {
    flood_if_asked();
    for log in BadLog::each_kind() {
        let mut program = flood(&log);
        program.0.stdin = None;
        assert_eq!(program.exit_code(), Some(0));
    }
}

#[test]
fn every_line_is_written_or_counted() {
    flood_if_asked();
    let log = BadLog::stalled();
    let _program = flood(&log);
    let mut written = 0;
    let mut lines = BufReader::new(log.reader.unwrap()).lines().map(Result::unwrap);
    let report = lines.find(|line| {
        written += usize::from(line.starts_with("line"));
        line.contains("dropped")
    });
    assert_eq!(report.unwrap(), format!("holdfast: {} lines dropped from the log so far", 3000 - written));
}
