//! What is asked of Slurm, all through its own commands.

use std::env;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};

/// The job's own settings, which `srun` would apply to a step of one task.
const JOB_SETTINGS: [&str; 7] = [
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
        Ok(Some(Job { id: id.parse().context("SLURM_JOB_ID is not a job's number")? }))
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
        let names = match state {
            "RUNNING" | "CONFIGURING" | "RESIZING" | "SIGNALING" | "SUSPENDED" | "STOPPED" => {
                output(Command::new("scontrol").args(["show", "hostnames", hosts]))?
            }
            _ => String::new(),
        };
        Ok(Allocation {
            machines: names.lines().map(String::from).collect(),
            term: time(start).zip(time(end)).map(|(start, end)| start..end),
        })
    }

    /// Runs what is added to it as a step of its own, so that its end or its machine's ends nothing else. It shares all that the
    /// job has on that machine.
    pub fn step(&self, machine: &str, name: &str) -> Command {
        let mut command = Command::new("srun");
        command.args(["--nodes=1", "--ntasks=1", "--overlap", "--whole", "--mpi=none"]);
        command.args(["--export=ALL", "--quiet", "--job-name", name, "--nodelist", machine, "--"]);
        for setting in JOB_SETTINGS {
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

fn output(command: &mut Command) -> anyhow::Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output =
        output.with_context(|| format!("SLURM_JOB_ID is set, but Slurm's `{name}` cannot be run"))?;
    ensure!(output.status.success(), "{name} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
