//! What is asked of Slurm, all through its own commands.

use std::collections::BTreeMap;
use std::env;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};

use super::gpus;

/// The job's own settings, which `srun` would apply to a step of one task.
const JOB_SETTINGS: [&str; 10] = [
    gpus::BIND,
    "SLURM_TRES_BIND",
    "SLURM_CPUS_PER_GPU",
    "SLURM_CPU_BIND",
    "SLURM_NTASKS_PER_NODE",
    "SLURM_NTASKS_PER_SOCKET",
    "SLURM_NTASKS_PER_CORE",
    "SLURM_CPUS_PER_TASK",
    "SRUN_CPUS_PER_TASK",
    "SLURM_TRES_PER_TASK",
];

/// The job that this process is in.
pub struct Job {
    pub id: u32,
    /// How many each machine has, unless the job has asked for the same on each, or for none.
    gpus: BTreeMap<String, usize>,
}

/// What a job has just now.
pub struct Allocation {
    /// Slurm takes a failed machine away. A job that is ending has none.
    pub machines: Vec<String>,
    /// From its start to its time limit, if it has one.
    pub term: Option<Range<SystemTime>>,
}

impl Job {
    pub fn around_us() -> anyhow::Result<Option<Job>> {
        let Ok(id) = env::var("SLURM_JOB_ID") else { return Ok(None) };
        let id = id.parse().context("SLURM_JOB_ID is not a job's number")?;
        let has_request = gpus::REQUESTS.iter().any(|name| env::var_os(name).is_some());
        Ok(Some(Job { id, gpus: if has_request { count_gpus(id)? } else { BTreeMap::new() } }))
    }

    /// The machine's part of the copies, against that of the others.
    pub fn weight_of(&self, machine: &str) -> usize {
        self.gpus.get(machine).copied().unwrap_or(1)
    }

    pub fn allocation(&self) -> anyhow::Result<Allocation> {
        // An array's last job has the number of the whole array, so its siblings are listed too.
        let listing = self.list(&["--states=all", "--format=%A|%T|%S|%e|%N"])?;
        let mut rows = listing.lines().map(|line| Vec::from_iter(line.split('|')));
        let ours = rows.find(|row| row[0] == self.id.to_string());
        let Some(&[_, state, start, end, hosts]) = ours.as_deref() else {
            bail!("Slurm does not know job {}", self.id);
        };
        let time = |text: &str| Some(SystemTime::UNIX_EPOCH + Duration::from_secs(text.parse().ok()?));
        let machines = match state {
            "RUNNING" | "CONFIGURING" | "RESIZING" | "SIGNALING" | "SUSPENDED" | "STOPPED" => {
                machines_in(hosts)?
            }
            _ => Vec::new(),
        };
        Ok(Allocation { machines, term: time(start).zip(time(end)).map(|(start, end)| start..end) })
    }

    /// Runs what is added to it as a step of its own, so that its end or its machine's ends nothing else. It shares all that the
    /// job has on that machine.
    pub fn step(&self, machine: &str, name: &str) -> Command {
        let mut command = Command::new("srun");
        command.args(["--nodes=1", "--ntasks=1", "--overlap", "--whole", "--mpi=none"]);
        command.args(self.gpus.get(machine).map(|count| format!("--gpus={count}")));
        command.args(["--export=ALL", "--quiet", "--job-name", name, "--nodelist", machine, "--"]);
        for setting in JOB_SETTINGS.into_iter().chain(gpus::REQUESTS) {
            command.env_remove(setting);
        }
        command.env("HOLDFAST_MACHINE", machine);
        command
    }

    /// The steps whose names begin so: each one's id, and the rest of its name.
    pub fn steps(&self, prefix: &str) -> anyhow::Result<Vec<(String, String)>> {
        let listing = self.list(&["--steps", "--format=%i %j"])?;
        Ok(Vec::from_iter(listing.lines().filter_map(|line| {
            let (id, name) = line.trim().split_once(' ')?;
            Some((format!("{}.{}", self.id, id.rsplit_once('.')?.1), name.strip_prefix(prefix)?.into()))
        })))
    }

    /// The command that sends SIGTERM to those steps, if there are any. `srun` would turn that signal into a SIGKILL.
    pub fn ask_to_stop(&self, prefix: &str) -> anyhow::Result<Option<Command>> {
        let steps = Vec::from_iter(self.steps(prefix)?.into_iter().map(|(id, _)| id));
        let mut command = Command::new("scancel");
        // It complains of a step that obeys at once.
        command.arg("--signal=TERM").args(&steps).stderr(Stdio::null());
        Ok((!steps.is_empty()).then_some(command))
    }

    fn list(&self, args: &[&str]) -> anyhow::Result<String> {
        let mut command = Command::new("squeue");
        // The user's own filters may hide the job.
        for (name, _) in env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"SQUEUE_")) {
            command.env_remove(name);
        }
        command.env("SLURM_TIME_FORMAT", "%s");
        output(command.args(["--noheader", "--jobs", &self.id.to_string()]).args(args))
    }

    /// What `--ntasks` asked for.
    pub fn tasks(&self) -> Option<usize> {
        env::var("SLURM_NTASKS").ok()?.parse().ok()
    }
}

fn machines_in(hosts: &str) -> anyhow::Result<Vec<String>> {
    let names = output(Command::new("scontrol").args(["show", "hostnames", hosts]))?;
    Ok(names.lines().map(String::from).collect())
}

fn count_gpus(job: u32) -> anyhow::Result<BTreeMap<String, usize>> {
    let details = output(Command::new("scontrol").args(["--details", "show", "job", &job.to_string()]))?;
    // An array's last job is shown with its siblings.
    let ours =
        details.split("\nJobId=").find(|it| it.trim_start_matches("JobId=").starts_with(&format!("{job} ")));
    let mut hosts_by_count = BTreeMap::<_, Vec<_>>::new();
    for (hosts, count) in ours.unwrap_or_default().lines().filter_map(gpus::parse_allocation) {
        hosts_by_count.entry(count).or_default().push(hosts);
    }
    let mut counts = BTreeMap::new();
    for (count, hosts) in hosts_by_count {
        counts.extend(machines_in(&hosts.join(","))?.into_iter().map(|machine| (machine, count)));
    }
    Ok(counts)
}

fn output(command: &mut Command) -> anyhow::Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output =
        output.with_context(|| format!("SLURM_JOB_ID is set, but Slurm's `{name}` cannot be run"))?;
    ensure!(output.status.success(), "{name} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
