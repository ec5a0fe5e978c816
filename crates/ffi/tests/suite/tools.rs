//! Installing Holdfast, compiling against it, and talking to a running program.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::OnceLock;
use std::{env, fs};

use holdfast_testbed::Cluster;

/// Bounds a test that is failing.
const PROGRAM_LIMIT: &str = "300";

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn program(name: &str) -> PathBuf {
    in_repository("crates/ffi/tests/programs").join(name)
}

/// Returns what it printed.
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{out}{err}", output.status);
    eprint!("{err}");
    out.into()
}

/// Where `make install` has put this build.
pub fn prefix() -> &'static Path {
    static PREFIX: OnceLock<PathBuf> = OnceLock::new();
    PREFIX.get_or_init(|| {
        let built = holdfast_testbed::build(&["--package", "holdfast-cli", "--package", "holdfast-ffi"]);
        let prefix = built.join("installed");
        if holdfast_testbed::is_prebuilt() {
            return prefix;
        }
        assert!(env::var_os("NEXTEST").is_none(), "each test would install anew; run scripts/test instead");
        let _ = fs::remove_dir_all(&prefix);
        let mut make = Command::new("make");
        make.args(["-j4", "install-library", "install-gcc", "install-clang", "-C"])
            .arg(in_repository("bindings/cpp"))
            .env_remove("MAKEFLAGS");
        succeed(make.env("BUILT", &built).env("PREFIX", &prefix).env_remove("DESTDIR"));
        prefix
    })
}

/// A command that finds Holdfast as its users' commands would, and runs in the cluster's folder.
pub fn as_user(cluster: &Cluster, command: impl AsRef<Path>) -> Command {
    let mut command = Command::new(command.as_ref());
    command.current_dir(cluster.folder()).env_remove("LD_LIBRARY_PATH").env_remove("MAKEFLAGS");
    command.env_remove("HOLDFAST_CHECK");
    command.env("PATH", format!("{}/bin:{}", prefix().display(), env::var("PATH").unwrap_or_default()));
    command.env("PKG_CONFIG_PATH", prefix().join("lib/pkgconfig")).env("CMAKE_PREFIX_PATH", prefix());
    command
}

pub fn shell(cluster: &Cluster, line: &str) -> String {
    succeed(as_user(cluster, "timeout").args([PROGRAM_LIMIT, "sh", "-c", line]))
}

/// `compiler` includes its options, and `package` is one of pkg-config's.
pub fn compile(cluster: &Cluster, compiler: &str, source: &Path, package: &str) -> PathBuf {
    let binary = cluster.folder().join(source.file_stem().unwrap());
    let (source, flags) = (source.display(), format!("$(pkg-config --cflags --libs {package})"));
    shell(
        cluster,
        &format!("{compiler} -Wall -Werror -pthread '{source}' {flags} -o '{}'", binary.display()),
    );
    binary
}

/// Runs all of a program's cases, or those named.
pub fn run(cluster: &Cluster, binary: &Path, case: &[&str]) -> String {
    succeed(as_user(cluster, "timeout").arg(PROGRAM_LIMIT).arg(binary).arg(cluster.cluster_file()).args(case))
}

/// A program that is running one case. Dropping it is `kill -9`.
pub struct Running {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Running {
    pub fn start(cluster: &Cluster, binary: &Path, case: &str) -> Running {
        let mut command = as_user(cluster, binary);
        command.arg(cluster.cluster_file()).arg(case).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        Running { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// Waits for it to print this line, does `fault`, and lets it go on.
    pub fn on(&mut self, line: &str, fault: impl FnOnce(&Running)) {
        assert_eq!(self.lines.next().expect("the program ended early").unwrap(), line);
        fault(self);
        writeln!(self.child.stdin.as_ref().unwrap()).unwrap();
    }

    pub fn signal(&self, name: &str) {
        succeed(Command::new("sh").arg("-c").arg(format!("kill -{name} {}", self.child.id())));
    }

    pub fn finish(mut self) {
        let status = self.child.wait().unwrap();
        assert!(status.success(), "{status}");
    }

    /// For a case that asks for the only replica of home 1 to be paused, and then resumed.
    pub fn finish_through_an_outage(mut self, cluster: &mut Cluster) {
        let node = cluster.leader_of(1);
        self.on("pause home 1", |_| cluster.pause(node));
        self.on("resume home 1", |_| cluster.resume(node));
        self.finish();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
