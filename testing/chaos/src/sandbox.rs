//! Runs the same command again in new process, mount and network namespaces.
//!
//! Whatever the run starts or sets up exists only in there, so runs cannot meet, and the kernel removes it all when
//! the run ends, even by `kill -9`. Only the run's directory is left to clean up.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, geteuid, set_parent_process_death_signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::lab::{self, tool};

/// The run's records and logs are kept if it fails, or if `dir` is given.
pub fn enter(dir: Option<&Path>) -> Result<()> {
    check_tools()?;
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let fresh = || env::temp_dir().join(format!("holdfast-chaos-{:08x}", rand::random::<u32>()));
    let path = std::path::absolute(dir.map_or_else(fresh, PathBuf::from))?;
    fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    ensure!(path.read_dir()?.next().is_none(), "{} is not empty; name a new directory", path.display());

    let mut command = unshare();
    command.arg(env::current_exe()?).args(env::args_os().skip(1)).arg("--sandboxed-in").arg(&path);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let mut run = command.spawn()?;
    let passed = loop {
        if interrupted.load(Ordering::Relaxed) {
            run.kill()?;
        }
        let ended = run.try_wait()?;
        // After the end too: the kernel needs a moment to kill the rest.
        thread::sleep(Duration::from_millis(100));
        if let Some(status) = ended {
            break status.success();
        }
    };

    let keep = dir.is_some() || !(passed || interrupted.load(Ordering::Relaxed));
    let litter = if keep { path.join(lab::DISKS) } else { path.clone() };
    if litter.exists() {
        fs::remove_dir_all(&litter).with_context(|| format!("cannot remove {}", litter.display()))?;
    }
    if keep {
        _ = writeln!(std::io::stdout(), "The records and logs are in {}", path.display());
    }
    ensure!(passed, "the run did not pass");
    Ok(())
}

fn unshare() -> Command {
    let mut command = tool("unshare");
    if !geteuid().is_root() {
        command.args(["--user", "--map-root-user"]);
    }
    command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command
}

fn check_tools() -> Result<()> {
    for (program, package) in [("unshare", "util-linux"), ("ip", "iproute2"), ("nft", "nftables")] {
        if tool(program).arg("-V").output().is_err() {
            bail!("`{program}` is missing; install it with `apt-get install {package}`");
        }
    }
    let trial = unshare().arg("true").output()?;
    ensure!(
        trial.status.success(),
        "cannot make namespaces ({}). Run this as root, or allow unprivileged user namespaces (sysctl \
         user.max_user_namespaces, and on Ubuntu kernel.apparmor_restrict_unprivileged_userns=0). \
         A container must be started with --privileged",
        String::from_utf8_lossy(&trial.stderr).trim()
    );
    Ok(())
}
