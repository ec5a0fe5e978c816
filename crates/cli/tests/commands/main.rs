//! The `holdfast` command as an operator meets it: real processes, exit codes and messages.

mod attaching;
mod backup;
mod backup_folders;
mod backup_pasts;
mod bad_input;
mod cold;
mod conflicts;
mod containers;
mod fleet;
mod force;
mod former_directories;
mod founding;
mod give_up;
mod grow;
mod halts;
mod identity;
mod init;
mod keys;
mod links;
mod load;
mod logs;
mod memory;
mod mistakes;
mod moved;
mod names;
mod resize;
mod run;
mod section_names;
mod show;
mod status;
mod trust_disks;
mod up;
mod watch;

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use holdfast::{Addr, Error, Space};
// These tests share one large process. While it forks, each thread that touches a new page stands still, and programs are fenced.
use holdfast_admin::local::tied_without_fork as tied;
use serde_json::Value;

/// Generous, since it only bounds a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(60);

/// `holdfast` with these words, run in `folder`, where a testbed keeps `cluster.toml`.
fn command(folder: &Path, words: &str) -> Command {
    let mut command = tied(holdfast_testbed::binary());
    command.current_dir(folder).args(words.split_whitespace()).env_remove("HOLDFAST_CLUSTER");
    command
}

/// Runs what is added to it as root of new namespaces of these kinds. None, and the test is skipped, if there can be none.
fn unshared(kinds: &[&str]) -> Option<Command> {
    let make = || {
        let mut command = tied("env");
        command.arg(format!("PATH={}:/usr/sbin:/sbin", std::env::var("PATH").unwrap())).arg("unshare");
        command.args(["--user", "--map-root-user"]).args(kinds).env_remove("HOLDFAST_MACHINE");
        // Some systems have the resolver take only a name's first line in the hosts file.
        command.env("RESOLV_MULTI", "on");
        command
    };
    if !make().arg("true").status().is_ok_and(|status| status.success()) {
        holdfast_testbed::skip("namespaces");
        return None;
    }
    Some(make())
}

/// Returns standard output and standard error.
fn exits(code: i32, folder: &Path, words: &str) -> (String, String) {
    let Output { status, stdout, stderr } = command(folder, words).output().unwrap();
    let (stdout, stderr) = (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap());
    assert_eq!(status.code(), Some(code), "holdfast {words}\n{stdout}{stderr}");
    (stdout, stderr)
}

fn succeeds(folder: &Path, words: &str) -> String {
    exits(0, folder, words).0
}

#[track_caller]
fn fails(folder: &Path, words: &str, advice: &str) {
    assert_contains(&exits(1, folder, words).1, advice);
}

#[track_caller]
fn assert_contains(text: &str, part: &str) {
    assert!(text.contains(part), "no `{part}` in:\n{text}");
}

fn status_json(folder: &Path) -> Value {
    serde_json::from_str(&succeeds(folder, "status --cluster cluster.toml --json")).unwrap()
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Those that its first thread has started.
fn children_of(parent: rustix::process::Pid) -> Vec<rustix::process::Pid> {
    let list = std::fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|it| rustix::process::Pid::from_raw(it.parse().ok()?)).collect()
}

/// A command that runs until it is dropped.
struct Background(Child);

impl Background {
    /// Returns once it has printed a line that contains `part`, with the rest of that line.
    fn start(folder: &Path, words: &str, part: &str) -> (Background, String) {
        let mut child = Background(command(folder, words).stdout(Stdio::piped()).spawn().unwrap());
        let lines = std::io::BufRead::lines(std::io::BufReader::new(child.0.stdout.as_mut().unwrap()));
        let rest = lines.map(Result::unwrap).find_map(|line| Some(line.split_once(part)?.1.to_owned()));
        (child, rest.expect("it ended first"))
    }

    /// Waits for its end. None if that came by a signal.
    fn exit_code(&mut self) -> Option<i32> {
        eventually("the command ends", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Adds to a counter under a named root, which it makes if need be, and returns the new count.
fn count(space: &Space, more: u64) -> u64 {
    let counted = space.run(|section| {
        let (mut addr, mut bytes) = (section.root_get("counter")?, [0; 8]);
        if addr == Addr(0) {
            addr = section.alloc(8, Addr(0))?;
            section.root_set("counter", addr)?;
        }
        section.read(addr, &mut bytes)?;
        let count = u64::from_le_bytes(bytes) + more;
        section.write(addr, &count.to_le_bytes())?;
        Ok::<_, Error>(count)
    });
    counted.unwrap()
}

fn attach(folder: &Path) -> Space {
    Space::attach(folder.join("cluster.toml")).unwrap()
}

#[test]
fn every_command_has_help_and_completes() {
    let here = Path::new(".");
    let script = succeeds(here, "completions bash");
    for name in [
        "init",
        "node",
        "up",
        "down",
        "run",
        "status",
        "watch",
        "force",
        "add",
        "remove",
        "replace",
        "restart",
        "backup",
        "restore",
        "give-up",
        "trust-disks",
        "grant",
        "keys",
        "revoke",
        "rotate",
    ] {
        assert_contains(&succeeds(here, &format!("{name} --help")), "Example");
        assert_contains(&script, &format!("holdfast,{name})"));
    }
}
