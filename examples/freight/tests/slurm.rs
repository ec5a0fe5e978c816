//! The solver under `holdfast run`, in jobs of a real Slurm. Each test has a cluster of its own, from `scripts/slurm-lab`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use freight::verify::Snapshot;
use freight::worker::Progress;
use holdfast::Space;
use holdfast_admin::local::tie_to_starter;

/// Generous, since it only bounds a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(240);
const LOAD: &str = "freight load --graph ring.gr --trucks 60 --shipments 700 --shards 64";
const WORK: &str = "freight work --threads 1 --report-ms 100";

/// Runs the calling test again inside a lab.
fn in_lab(test: fn(&Lab)) {
    if let Some(folder) = env::var_os("SLURM_LAB") {
        return test(&Lab::new(folder.into()));
    }
    let path = env::var("PATH").unwrap() + ":/usr/sbin:/sbin";
    let probe =
        "slurmctld -V && slurmd -V && munged -V && command -v sbatch && unshare --net --pid --fork true";
    if !Command::new("sh").args(["-c", probe]).env("PATH", &path).output().unwrap().status.success() {
        return holdfast_testbed::skip("root, and Slurm");
    }
    let folders = [holdfast_testbed::binary(), Path::new(env!("CARGO_BIN_EXE_freight"))];
    let [holdfast, freight] = folders.map(|it| it.parent().unwrap().display());
    let mut command = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/slurm-lab"));
    command.arg(env::current_exe().unwrap()).args(["--exact", thread::current().name().unwrap()]);
    let output =
        tie_to_starter(command.env("PATH", format!("{holdfast}:{freight}:{path}"))).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
}

/// Jobs are numbered from 1. Job N prints to `N.out`, and leaves the run's exit status in `N.exit`.
struct Lab {
    folder: PathBuf,
}

impl Lab {
    fn new(folder: PathBuf) -> Lab {
        let arcs = (0..400).flat_map(|from| [1, 20, 399].map(|step| (from + 1, (from + step) % 400 + 1)));
        let arcs =
            String::from_iter(arcs.map(|(from, to)| format!("a {from} {to} {}\n", 50 + from * to % 50)));
        fs::write(folder.join("ring.gr"), format!("p sp 400 1200\n{arcs}")).unwrap();
        Lab { folder }
    }

    fn shell(&self, line: &str) -> String {
        let output = Command::new("sh").args(["-ec", line]).current_dir(&self.folder).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8_lossy(&output.stdout).trim().into()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.join(name)).unwrap_or_default()
    }

    fn submit(&self, machines: &str, options: &str, script: &str) -> u32 {
        let run = format!("holdfast run --dir state --disks /mnt {options} -- sh -ec '{script}'");
        fs::write(
            self.folder.join("job.sh"),
            format!("#!/bin/sh\nPATH=$PWD/bin:$PATH\n{run}\necho $? >$SLURM_JOB_ID.exit\n"),
        )
        .unwrap();
        let count = machines.split(',').count();
        let line = format!("sbatch --parsable --no-kill -t 600 -N {count} -w {machines} -o %j.out job.sh");
        self.shell(&line).parse().unwrap()
    }

    fn wait(&self, what: &str, holds: impl Fn() -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !holds() {
            assert!(Instant::now() < deadline, "gave up waiting until {what}");
            thread::sleep(Duration::from_millis(100));
        }
    }

    #[track_caller]
    fn assert_ends(&self, job: u32, code: u8, words: &str) {
        self.wait("the job ends", || self.read(&format!("{job}.exit")).ends_with('\n'));
        assert_eq!(self.read(&format!("{job}.exit")), format!("{code}\n"));
        assert!(self.read(&format!("{job}.out")).contains(words), "job {job} did not say `{words}`");
    }

    /// The dispatches that were confirmed to each of the job's workers.
    fn confirmed(&self, job: u32) -> BTreeMap<u64, u64> {
        let output = self.read(&format!("{job}.out"));
        let reports = output.lines().filter_map(|line| serde_json::from_str::<Progress>(line).ok());
        reports.map(|it| (it.crew, it.dispatched)).collect()
    }

    /// Waits until this many of the job's workers have got on.
    fn wait_for_workers(&self, job: u32, count: usize) {
        let before = self.confirmed(job);
        let has_got_on = |(crew, now): &(u64, u64)| *now > before.get(crew).unwrap_or(&0) + 50;
        self.wait("the workers get on", || {
            self.confirmed(job).into_iter().filter(has_got_on).count() >= count
        });
    }

    /// Lets it work, and then leaves it no chance of a backup.
    fn kill_at_work(&self, job: u32) {
        self.wait_for_workers(job, 4);
        self.shell(&format!("scancel {job}; flock state/up.pid true"));
        self.wait("the job is gone", || self.shell("squeue --noheader").is_empty());
    }

    /// Reads the space in a run on the login machine.
    fn assert_nothing_lost(&self, jobs: &[u32]) {
        let mut command = Command::new("holdfast");
        command.args(["run", "--dir", "state", "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; cat"]);
        command.current_dir(&self.folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut run = command.spawn().unwrap();
        let file = BufReader::new(run.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let snapshot = Snapshot::take(&Space::attach(file).unwrap()).unwrap();
        assert!(run.wait().unwrap().success());
        assert_eq!(snapshot.problems(), [""; 0]);
        for (crew, confirmed) in jobs.iter().flat_map(|&job| self.confirmed(job)) {
            assert!(snapshot.crews[&crew].iter().sum::<i64>() as u64 >= confirmed);
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.shell("grep -v '^{' *.out || true; tail -n 3 state/*/*.log || true"));
        }
    }
}

#[test]
fn the_solver_loses_one_of_four_machines_and_goes_on_in_a_second_job_on_others() {
    in_lab(|lab| {
        let first =
            lab.submit("m1,m2,m3,m4", "", &format!(r#"trap "echo asked to stop" TERM; {LOAD}; {WORK}"#));
        lab.wait_for_workers(first, 4);
        let secret = lab.shell(r#"sed -n 's/^secret = "\(.*\)"/\1/p' state/cluster.toml"#);
        let seen =
            lab.shell("cat /proc/[0-9]*/cmdline /proc/[0-9]*/environ *.out state/*/*.log m?/*.log || true");
        assert!(seen.contains("HOLDFAST_RANK=3") && !seen.contains(&secret));

        // A process may end by itself between the listing and the signal.
        lab.shell("ip link set m3 down; kill -KILL $(ip netns pids m3) || true; rm -rf m3/disk/*");
        lab.wait_for_workers(first, 3);
        // Slurm would take five minutes to notice.
        lab.shell("scontrol update NodeName=m3 State=DOWN Reason=dead");
        lab.wait("its copy has moved", || lab.confirmed(first).len() == 5);
        lab.wait_for_workers(first, 4);

        lab.shell("holdfast down --dir state");
        lab.assert_ends(first, 76, "asked to stop");

        let second = lab.submit("m5,m6,m7,m8", "", &format!("{WORK} --seconds 2"));
        lab.assert_ends(second, 0, "run-1.backup");
        // All but five seconds of its ten hours.
        let third = lab.submit("m5,m6,m7,m8", "--margin 35995", WORK);
        lab.assert_ends(third, 75, "the job's time limit is near");
        lab.assert_nothing_lost(&[first, second, third]);
    });
}

#[test]
fn after_a_job_that_was_killed_only_its_disks_will_do() {
    in_lab(|lab| {
        lab.assert_ends(lab.submit("m1,m2,m3,m4", "", LOAD), 0, "saved the space");
        // As a site's epilog may.
        lab.shell("rm -rf m?/disk/*");
        let killed = lab.submit("m1,m2,m3,m4", "", &format!("exec {WORK}"));
        lab.kill_at_work(killed);
        lab.assert_ends(lab.submit("m5,m6,m7,m8", "--accept-loss", "true"), 1, "--nodelist=m1,m2,m3,m4");

        let killed_again = lab.submit("m1,m2,m3,m4", "", &format!("exec {WORK}"));
        lab.kill_at_work(killed_again);
        lab.assert_ends(lab.submit("m2,m3,m4,m5", "", "true"), 1, "add --accept-loss");
        lab.assert_ends(lab.submit("m2,m3,m4,m5", "--accept-loss", "true"), 0, "the last run's disks");
        lab.assert_nothing_lost(&[killed, killed_again]);
    });
}

#[test]
fn a_copy_has_finished_only_by_an_exit_of_its_own_that_slurm_did_not_ask_for() {
    in_lab(|lab| {
        let obeys =
            r#"trap "sleep 1 || true; exit 0" TERM; echo >>begun; while :; do sleep 0.2 || true; done"#;
        let stopped = lab.submit("m1,m2,m3", "", obeys);
        lab.wait("the copies run", || lab.read("begun").len() == 3);
        // As at a preemption: the steps get it, and the run does not. `scancel` may wait long for a step that has obeyed.
        lab.shell(&format!("scancel --signal=TERM {stopped} >/dev/null 2>&1 &"));
        lab.assert_ends(stopped, 75, "Slurm has stopped copy");
        assert!(!lab.read(&format!("{stopped}.out")).contains("have ended"), "the nodes obeyed too");

        // As when a machine is shut down in order.
        let shut_down =
            lab.submit("m1,m2,m3", "--copies 1", &obeys.replace("echo >>begun", "echo $PPID $$ >pids"));
        lab.wait("the copy runs", || lab.read("pids").ends_with('\n'));
        lab.shell("kill -TERM $(cat pids); flock -w 240 state/up.pid true; true");
        lab.assert_ends(shut_down, 75, "has stopped copy");

        let ends_its_group = r#"trap "" TERM; kill -TERM $PPID $$"#;
        lab.assert_ends(lab.submit("m1,m2,m3", "", ends_its_group), 0, "saved the space");

        // This `srun` reports success for whatever becomes of a step, as the real one does after a reboot.
        lab.shell(r#"mkdir bin; printf '#!/bin/sh\ncase "$*" in *witness*) %s "$@"; exit 0; esac\nexec %s "$@"\n' $(which srun srun) >bin/srun"#);
        lab.shell("chmod +x bin/srun");
        let vanishes = "if mkdir once; then kill -9 $PPID; exec sleep 600; fi; echo finished";
        lab.assert_ends(lab.submit("m1,m2,m3", "--copies 1", vanishes), 0, "finished");
    });
}
