//! Commands that are paused, repeated, raced, or woken long after they were wanted.

use std::fs;
use std::io::{PipeReader, Read};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use holdfast::SPACE_BASE;
use holdfast_admin::Surveyor;
use holdfast_testbed::{Cluster, Status};
use holdfast_transport::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

/// More than a restore has under way at once.
const MIBS: u64 = 48;
const MIB: u64 = 1 << 20;
const F_SETSIG: i32 = 10;
const DN_CREATE: i32 = 4;
const STEP: Duration = Duration::from_millis(1);

/// A command that is stopped, as by Ctrl-Z.
pub struct Stepped {
    command: Background,
    said: PipeReader,
}

impl Stepped {
    /// The kernel stops it whenever it says something. So it gets no further than that, however late this thread runs.
    fn start(mut command: Command) -> Stepped {
        let (said, stderr) = std::io::pipe().unwrap();
        let pipe = said.as_raw_fd();
        // SAFETY: the closure only makes system calls, on a pipe that is open until the exec.
        unsafe {
            command.stderr(stderr).pre_exec(move || {
                let settings = [
                    (libc::F_SETOWN, libc::getpid()),
                    (F_SETSIG, libc::SIGSTOP),
                    (libc::F_SETFL, libc::O_ASYNC),
                ];
                let is_set = settings.into_iter().all(|(what, value)| libc::fcntl(pipe, what, value) == 0);
                if is_set { Ok(()) } else { Err(std::io::Error::last_os_error()) }
            })
        };
        Stepped { command: Background(command.spawn().unwrap()), said }
    }

    /// Runs it a millisecond at a time, so that it is stopped just after `reached` has come true.
    pub fn until(folder: &Path, words: &str, reached: impl FnMut() -> bool) -> Stepped {
        Stepped::start(command(folder, words)).step_until(words, reached)
    }

    fn step_until(mut self, words: &str, reached: impl FnMut() -> bool) -> Stepped {
        if !self.gets_to(words, reached) {
            panic!("`holdfast {words}` ended too soon: {:?}", std::io::read_to_string(&self.said));
        }
        self
    }

    /// False if it ends first.
    fn gets_to(&mut self, words: &str, mut reached: impl FnMut() -> bool) -> bool {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.signal(Signal::STOP);
            self.await_stop();
            if reached() {
                return true;
            }
            assert!(Instant::now() < deadline, "`holdfast {words}` did not get far enough");
            if self.command.0.try_wait().unwrap().is_some() {
                return false;
            }
            self.step();
        }
    }

    /// The same, by the cluster's status. It keeps its connections, or the command would stand still for a handshake in each step.
    pub fn until_status(cluster: &Cluster, words: &str, reached: impl Fn(Status) -> bool) -> Stepped {
        let mut surveyor = Surveyor::new(&ClusterFile::load(cluster.cluster_file()).unwrap()).unwrap();
        // A look that has missed a slow node would let the command go on too far.
        surveyor.patience = TIMEOUT;
        Stepped::until(cluster.folder(), words, || reached(surveyor.status().unwrap()))
    }

    /// Runs it until just after it has said this.
    pub fn until_it_says(folder: &Path, words: &str, part: &str) -> Stepped {
        let mut stepped = Stepped::start(command(folder, words));
        let mut text = [0; 1 << 16];
        loop {
            let len = stepped.said.read(&mut text).unwrap();
            assert!(len > 0, "`holdfast {words}` ended too soon");
            stepped.await_stop();
            if String::from_utf8_lossy(&text[..len]).contains(part) {
                return stepped;
            }
            stepped.signal(Signal::CONT);
        }
    }

    /// The same, a millisecond at a time, with `meanwhile` after each. None if it succeeds without saying so.
    pub fn slowly_until_it_says(
        folder: &Path,
        words: &str,
        part: &str,
        meanwhile: impl Fn(),
    ) -> Option<Stepped> {
        let mut stepped = Stepped::start(command(folder, words));
        let (said, mut text) = (stepped.said.try_clone().unwrap(), String::new());
        let has_said = stepped.gets_to(words, || {
            meanwhile();
            (&said).take(rustix::io::ioctl_fionread(&said).unwrap()).read_to_string(&mut text).unwrap();
            text.contains(part)
        });
        assert!(has_said || stepped.command.0.wait().unwrap().success(), "`holdfast {words}` failed: {text}");
        has_said.then_some(stepped)
    }

    /// Runs it until just after it has made a file in `folder`, where nobody else may make one.
    fn until_it_makes_a_file(folder: &Path, words: &str) -> Stepped {
        let mut command = command(folder, words);
        // SAFETY: the closure only makes system calls.
        unsafe {
            command.pre_exec(|| {
                let folder = libc::open(c".".as_ptr(), libc::O_RDONLY);
                // A kernel that cannot do this leaves it to the steps.
                if libc::fcntl(folder, F_SETSIG, libc::SIGSTOP) == 0 {
                    libc::fcntl(folder, libc::F_NOTIFY, DN_CREATE);
                }
                Ok(())
            })
        };
        Stepped::start(command).step_until(words, || fs::read_dir(folder).unwrap().next().is_some())
    }

    fn await_stop(&self) {
        let deadline = Instant::now() + TIMEOUT;
        while !self.threads().all(|(state, _)| matches!(state, 'T' | 'Z')) {
            assert!(Instant::now() < deadline, "it has not stopped");
            std::thread::sleep(STEP / 10);
        }
    }

    /// Time in which it only waits for a core does not count, or a busy machine would leave it too little to stay attached.
    /// Each thread gets a turn, since waking them all can take the whole step, and only one of them beats.
    fn step(&self) {
        let enough = self.cpu_time() + STEP;
        let before = Vec::from_iter(self.threads().map(|(_, account)| account));
        self.signal(Signal::CONT);
        std::thread::sleep(STEP);
        while self
            .threads()
            .any(|(state, account)| state == 'R' && (self.cpu_time() < enough || before.contains(&account)))
        {
            std::thread::sleep(STEP);
        }
    }

    fn cpu_time(&self) -> Duration {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: each call writes only to the variable that it is given.
        let failure = unsafe {
            libc::clock_getcpuclockid(self.command.0.id() as libc::pid_t, &mut clock)
                | libc::clock_gettime(clock, &mut time)
        };
        assert_eq!(failure, 0);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// The state of each, as `ps` shows it, and the scheduler's account of it, which changes whenever it has run.
    fn threads(&self) -> impl Iterator<Item = (char, Option<String>)> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.command.0.id())).unwrap().flatten();
        threads.filter_map(|it| {
            let read = |name| fs::read_to_string(it.path().join(name)).ok();
            Some((read("stat")?.rsplit_once(") ")?.1.chars().next()?, read("schedstat")))
        })
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.command.0), signal).unwrap();
    }

    /// Lets it run to its end, and returns whether it succeeded.
    pub fn wake(mut self) -> bool {
        // SAFETY: it only clears the flags of an open pipe.
        assert_eq!(unsafe { libc::fcntl(self.said.as_raw_fd(), libc::F_SETFL, 0) }, 0);
        self.signal(Signal::CONT);
        eventually("the woken command ends", || self.command.0.try_wait().unwrap().is_some());
        eprint!("{}", std::io::read_to_string(&self.said).unwrap());
        self.command.0.wait().unwrap().success()
    }

    pub fn kill(self) {}
}

/// A backup of `MIBS` from `first_mib` on, in which every word is 1.
struct Ones {
    _source: Cluster,
    file: PathBuf,
}

impl Ones {
    fn from(first_mib: u64) -> Ones {
        let source = Cluster::start(1, 1);
        let (space, ones) = (attach(source.folder()), 1u64.to_le_bytes().repeat(MIB as usize / 8));
        for mib in first_mib..first_mib + MIBS {
            space.run(|section| section.write(Addr(SPACE_BASE + mib * MIB), &ones)).unwrap();
        }
        succeeds(source.folder(), "backup --cluster cluster.toml --out ones");
        Ones { file: source.folder().join("ones"), _source: source }
    }

    fn restore(&self) -> String {
        format!("restore --cluster cluster.toml --from {}", self.file.display())
    }
}

/// Sets the first word of each of the first `MIBS`.
fn put(folder: &Path, value: u64) {
    let space = attach(folder);
    let put = space.run(|section| {
        (0..MIBS).try_for_each(|mib| section.write(Addr(SPACE_BASE + mib * MIB), &value.to_le_bytes()))
    });
    put.unwrap();
}

#[track_caller]
fn assert_words(folder: &Path, first_mib: u64, value: u64) {
    let words = attach(folder).run_read_only(|section| {
        let mut words = [[0; 8]; MIBS as usize];
        for (mib, word) in (first_mib..).zip(&mut words) {
            section.read(Addr(SPACE_BASE + mib * MIB), word)?;
        }
        Ok::<_, Error>(words.map(u64::from_le_bytes))
    });
    assert_eq!(words.unwrap(), [value; MIBS as usize]);
}

#[test]
fn a_restore_that_wakes_after_another_has_finished_writes_nothing() {
    let (ones, target) = (Ones::from(0), Cluster::start(3, 3));
    let folder = target.folder();
    let first = Stepped::until_status(&target, &ones.restore(), |status| status.used_bytes >= MIB);
    succeeds(folder, &ones.restore());
    put(folder, 2);
    first.wake();
    assert_words(folder, 0, 2);
}

#[test]
fn a_restore_that_waited_for_another_does_not_write_into_the_open_cluster() {
    let (ones, target) = (Ones::from(0), Cluster::start_with(3, 3, |layout| layout.timing.fence_ms = 20_000));
    let folder = target.folder();
    let first = Stepped::until_status(&target, &ones.restore(), |status| status.used_bytes >= MIB);
    let second = Stepped::until_it_says(folder, &ones.restore(), "Waiting for another restore");
    assert!(first.wake());
    put(folder, 2);
    assert!(!second.wake());
    assert_words(folder, 0, 2);
}

#[test]
fn a_restore_that_gives_up_does_not_open_the_cluster() {
    let (ones, target) = (Ones::from(0), Cluster::start(3, 3));
    let folder = target.folder();
    let first = Stepped::until_status(&target, &ones.restore(), |status| status.restoring);
    Stepped::until_it_says(folder, &ones.restore(), "Opening the cluster").kill();
    assert!(!first.wake());
    assert!(target.status().restoring);
    assert!(matches!(Space::attach(target.cluster_file()), Err(Error::Unavailable(_))));
    succeeds(folder, &ones.restore());
    assert_words(folder, 0, 1);
}

#[test]
fn what_a_restore_read_from_an_overwritten_file_does_not_stay() {
    let (ones, others, target) = (Ones::from(0), Ones::from(MIBS), Cluster::start(3, 3));
    let (folder, right_bytes) = (target.folder(), fs::read(&ones.file).unwrap());
    let other_bytes = fs::read(&others.file).unwrap();
    let first = Stepped::until_it_says(folder, &ones.restore(), "Closing the cluster");
    fs::write(&ones.file, other_bytes).unwrap();
    assert!(!first.wake());
    fs::write(&ones.file, right_bytes).unwrap();
    succeeds(folder, &ones.restore());
    assert_words(folder, 0, 1);
    assert_words(folder, MIBS, 0);
}

/// The restore that `stop` returns has found the cluster empty and has joined, and is fenced before it has closed it.
fn assert_a_used_cluster_is_left_alone(stop: impl Fn(&Cluster, &str) -> Stepped) {
    let (ones, target) = (Ones::from(0), Cluster::start(3, 3));
    let folder = target.folder();
    let space = attach(folder);
    fails(folder, &ones.restore(), "a program is attached");
    drop(space);
    await_vacancy(&target);
    let restore = stop(&target, &ones.restore());
    await_vacancy(&target);
    put(folder, 2);
    assert!(!restore.wake());
    assert_words(folder, 0, 2);
}

#[test]
fn a_restore_leaves_a_cluster_alone_that_a_program_has_used_since_it_looked() {
    assert_a_used_cluster_is_left_alone(|target, words| {
        Stepped::until_it_says(target.folder(), words, "Closing the cluster")
    });
}

#[test]
fn so_does_one_that_had_only_just_joined() {
    assert_a_used_cluster_is_left_alone(|target, words| {
        Stepped::until_status(target, words, |status| !status.computes.is_empty())
    });
}

#[test]
fn a_restore_waits_for_a_cluster_that_is_not_healthy_yet() {
    let (ones, mut target) = (Ones::from(0), Cluster::start(3, 3));
    target.kill(2);
    let restore = Stepped::until_it_says(target.folder(), &ones.restore(), "to be healthy");
    target.start_node(2);
    target.wait_healthy();
    assert!(restore.wake());
    assert_words(target.folder(), 0, 1);
}

fn await_vacancy(target: &Cluster) {
    eventually("nobody is attached", || target.status().computes.is_empty());
}

#[test]
fn a_backup_that_wakes_late_does_not_replace_a_later_one() {
    const BACKUP: &str = "backup --cluster ../cluster.toml --out nightly";
    let source = Cluster::start(1, 1);
    let folder = source.folder();
    let backups = &folder.join("backups");
    fs::create_dir(backups).unwrap();
    let ones = vec![1; MIB as usize];
    let space = attach(folder);
    (0..MIBS).for_each(|mib| space.run(|it| it.write(Addr(SPACE_BASE + mib * MIB), &ones)).unwrap());
    let first = Stepped::until_it_makes_a_file(backups, BACKUP);
    put(folder, 2);
    succeeds(backups, BACKUP);
    let later = fs::read(backups.join("nightly")).unwrap();
    put(folder, 3);
    assert!(!first.wake());
    assert!(fs::read(backups.join("nightly")).unwrap() == later);
    succeeds(backups, BACKUP);
}

#[test]
fn a_removal_that_wakes_after_it_was_undone_is_not_ordered_again() {
    let cluster = Cluster::start(4, 2);
    let folder = cluster.folder();
    let serves = || cluster.status().nodes.iter().any(|node| node.id == 3 && node.duty.is_none());
    let removal = Stepped::until(folder, "remove --cluster cluster.toml --id 3 --timeout 30", || !serves());
    succeeds(folder, &format!("add --cluster cluster.toml --nodes {}", cluster.layout().nodes[3].address));
    assert!(!removal.wake());
    assert!(serves());
}
