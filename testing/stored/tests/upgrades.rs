//! Upgrades on real processes: from this build to one of the same source with a made-up next level, and back.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use holdfast::Space;
use holdfast_admin::local::tie_to_starter;
use holdfast_stored::{TELLERS, check, fill};
use holdfast_testbed::{Cluster, binary, build_apart};
use holdfast_transport::{ClusterFile, Endpoint, Event};
use holdfast_wire::levels::{LEVELS, Level, Levels};
use holdfast_wire::{Message, NodeId, Peer};
use serde_json::Value;

/// Generous, since it only bounds a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    This,
    Next,
}
use Release::{Next, This};

impl Release {
    fn command(self) -> PathBuf {
        if self == This { binary().into() } else { NEXT.join("holdfast") }
    }

    fn program(self) -> PathBuf {
        if self == This { env!("CARGO_BIN_EXE_write-sample").into() } else { NEXT.join("write-sample") }
    }

    fn level(self) -> Level {
        Level::new(LEVELS.newest.number() as u8 + u8::from(self == Next))
    }
}

static NEXT: LazyLock<PathBuf> = LazyLock::new(|| {
    let packages = ["--package=holdfast-cli", "--package=holdfast-stored", "--no-default-features"];
    build_apart("next", &[&packages[..], &["--features=holdfast-wire/next-level"]].concat())
});

/// A program that makes transfers by sections and calls, and ends at its first error.
struct Job {
    child: Child,
    /// Has a line for each confirmed transfer.
    record: PathBuf,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

/// A cluster in which each node has an installation of its own.
struct Site {
    jobs: Vec<Job>,
    records: Vec<PathBuf>,
    cluster: Cluster,
}

impl Site {
    fn start(release: Release, nodes: u32, cells: u32) -> Site {
        LazyLock::force(&NEXT);
        let mut cluster = Cluster::create(nodes, nodes, |layout| layout.cells = cells);
        cluster.set_node_args(&["--log-limit", "4MiB"]);
        let mut site = Site { jobs: Vec::new(), records: Vec::new(), cluster };
        site.install_everywhere(release);
        site.nodes().for_each(|node| site.start_node(node));
        site.wait_for("the founding", |_| true);
        site
    }

    fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.cluster.layout().nodes.len() as NodeId
    }

    fn installed(&self, node: NodeId) -> PathBuf {
        self.cluster.folder().join(format!("holdfast{node}"))
    }

    fn install(&self, node: NodeId, program: &Path) {
        let new = self.installed(node).with_extension("new");
        symlink(program, &new).and_then(|()| fs::rename(new, self.installed(node))).unwrap();
    }

    fn install_everywhere(&self, release: Release) {
        self.nodes().for_each(|node| self.install(node, &release.command()));
    }

    /// Kills it first, if it runs.
    fn start_node(&mut self, node: NodeId) {
        self.cluster.start_node_as(node, &self.installed(node));
    }

    /// All that the command says, as an error if it fails.
    fn run(&self, release: Release, args: &[&str]) -> Result<String, String> {
        outcome(Command::new(release.command()).args(args).arg("--cluster").arg(self.cluster.cluster_file()))
    }

    fn order(&self, release: Release, args: &[&str]) -> Result<String, String> {
        self.run(release, &[args, &["--timeout", &TIMEOUT.as_secs().to_string()]].concat())
    }

    fn program(&self, release: Release, step: &str) -> Command {
        let mut command = Command::new(release.program());
        command.arg(step).arg(self.cluster.cluster_file());
        command
    }

    fn start_job(&mut self, release: Release) {
        let record = self.cluster.folder().join(format!("record{}", self.records.len()));
        let mut command = self.program(release, "transfer");
        let child = tie_to_starter(&mut command).stdout(File::create(&record).unwrap()).spawn().unwrap();
        self.records.push(record.clone());
        self.jobs.push(Job { child, record });
    }

    /// Returns the first status that is healthy and `holds`. Only the next release can ask at both levels.
    fn wait_for(&mut self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || {
            self.cluster.assert_none_died();
            self.jobs
                .iter_mut()
                .for_each(|job| assert_eq!(job.child.try_wait().unwrap(), None, "a job has failed"));
            let mut command = Command::new(Next.command());
            let output = command
                .args(["status", "--json", "--cluster"])
                .arg(self.cluster.cluster_file())
                .output()
                .unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            if status["healthy"] == true && holds(&status) { Ok(status) } else { Err(status.to_string()) }
        })
    }

    /// Likewise, and then waits until every job has committed more.
    fn settle(&mut self, what: &str, holds: impl Fn(&Value) -> bool) {
        self.wait_for(what, holds);
        let len = |record: &Path| fs::metadata(record).unwrap().len();
        let before = Vec::from_iter(self.jobs.iter().map(|job| (job.record.clone(), len(&job.record))));
        self.wait_for("the jobs' next commits", |_| {
            before.iter().all(|(record, then)| len(record) > then + 1000)
        });
    }

    fn settle_on(&mut self, release: Release, level: Release) {
        let has_restarted =
            |node: &Value| node["newest_level"] == release.level().number() && node["duty"].is_null();
        self.settle("the end of the restart", |status| {
            status["level"] == level.level().number() && each_node(status, has_restarted)
        });
    }

    /// On a busy machine it may first find some other obstacle.
    fn assert_cannot_finish(&self, words: &str) {
        eventually(words, || {
            let refusal = self.run(Next, &["upgrade", "--finish", "--timeout", "0"]).unwrap_err();
            assert!(!refusal.contains("has the order"), "{refusal}");
            if refusal.contains(words) { Ok(()) } else { Err(refusal) }
        });
    }

    /// Ends the jobs. No transfer was confirmed twice, each confirmed one is there, and the balances are those of the transfers.
    fn check_record(&mut self, counts: impl FnOnce(&Site) -> Vec<u64>) {
        self.jobs.clear();
        let counts = counts(self);
        let mut confirmed = vec![BTreeSet::<u64>::new(); TELLERS];
        for text in self.records.iter().map(|record| fs::read_to_string(record).unwrap()) {
            for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
                let (teller, made) = line.split_once(' ').unwrap();
                assert!(
                    confirmed[teller.parse::<usize>().unwrap()].insert(made.parse().unwrap()),
                    "{line} twice"
                );
            }
        }
        assert_eq!(counts.len(), TELLERS);
        for (made, confirmed) in counts.into_iter().zip(confirmed) {
            assert!(*confirmed.last().unwrap() <= made, "a confirmed transfer is lost");
            // Each job was killed with at most one of the teller's under way.
            assert!(made as usize <= confirmed.len() + self.records.len(), "a transfer was made twice");
        }
    }

    /// Whether this build can decode node 0's answer, if it lies its way through the greeting.
    fn is_understood(&self) -> bool {
        let mut endpoint =
            Endpoint::for_command(&ClusterFile::load(self.cluster.cluster_file()).unwrap()).unwrap();
        endpoint.pretend_levels(Levels { newest: Next.level(), ..LEVELS });
        eventually("an answer, or links that end", || {
            let mut is_answered = false;
            endpoint.send(Peer::Node(0), &Message::AskStatus { with_view: false });
            endpoint.poll(Duration::ZERO, |event| {
                is_answered |= matches!(event, Event::Message(_, Message::Status(_)))
            });
            // A message that does not decode ends its link.
            (is_answered || endpoint.counters().links_made > 2).then_some(is_answered).ok_or_else(String::new)
        })
    }
}

#[track_caller]
fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Ok(found) => return found,
            Err(last) => assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}: {last}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn each_node(status: &Value, holds: impl Fn(&Value) -> bool) -> bool {
    status["nodes"].as_array().unwrap().iter().all(holds)
}

fn refuses(node: &Value) -> bool {
    node["problem"].as_str().is_some_and(|problem| problem.contains("will not restart"))
}

fn outcome(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(text) } else { Err(text) }
}

#[track_caller]
fn assert_refused(outcome: Result<String, String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|text| text.contains(words)), "{outcome:?}");
}

fn contents(dir: &Path) -> BTreeSet<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn upgrade_under_faults(nodes: u32, cells: u32) {
    let mut site = Site::start(This, nodes, cells);
    outcome(&mut site.program(This, "fill")).unwrap();
    site.start_job(This);
    site.start_job(Next);

    // Each release takes over from the other, and refills its disk.
    site.install(0, &Next.command());
    site.order(Next, &["restart", "--id", "0"]).unwrap();
    for node in [0, 1] {
        site.cluster.wipe(node);
        site.start_node(node);
        site.settle("a refilled node", |_| true);
    }
    site.assert_cannot_finish("older release: node 1, node 2");

    // A node dies during the restart, and comes back as the new release out of turn.
    site.install_everywhere(Next);
    site.order(Next, &["restart", "--no-wait"]).unwrap();
    site.start_node(2);
    site.settle_on(Next, This);
    assert!(site.is_understood());
    let old_job = format!("write-sample {}", site.jobs[0].child.id());
    site.assert_cannot_finish(&old_job);

    // Back again, on what the new release has logged, while a node hangs for a time.
    site.install_everywhere(This);
    site.order(This, &["restart", "--no-wait"]).unwrap();
    site.cluster.pause(1);
    std::thread::sleep(Duration::from_secs(1));
    site.cluster.resume(1);
    site.settle_on(This, This);

    site.install_everywhere(Next);
    site.order(This, &["restart"]).unwrap();
    site.cluster.kill(1);
    let old_disk = site.cluster.folder().join("old-disk");
    outcome(Command::new("cp").arg("-a").arg(site.cluster.dir(1)).arg(&old_disk)).unwrap();
    site.start_node(1);
    site.settle_on(Next, This);

    // The root's leader dies with the order.
    site.jobs.remove(0);
    let leader = site.wait_for("a leader", |_| true)["root"]["leader"].as_u64().unwrap() as NodeId;
    site.order(Next, &["upgrade", "--finish", "--no-wait"]).unwrap();
    site.start_node(leader);
    site.order(Next, &["upgrade", "--finish"]).unwrap();
    site.settle_on(Next, Next);
    assert!(!site.is_understood(), "the levels do not differ on the wire");

    // The old release is refused as a program, as a command, in a restart, and on a directory.
    let too_old = "the cluster has been upgraded to";
    assert_refused(outcome(&mut site.program(This, "check")), too_old);
    assert_refused(site.run(This, &["status"]), too_old);
    site.install(1, &This.command());
    assert_refused(site.order(Next, &["restart", "--id", "1"]), too_old);
    site.cluster.kill(1);
    let (dir, before) = (site.cluster.dir(1), contents(&site.cluster.dir(1)));
    assert_refused(site.run(This, &["node", "--id", "1", "--dir", dir.to_str().unwrap()]), too_old);
    assert!(contents(&dir) == before);

    // A disk from before the raise catches up, and then all replay logs of both levels.
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(old_disk, dir)).unwrap();
    site.install(1, &Next.command());
    site.start_node(1);
    site.settle_on(Next, Next);
    site.jobs.clear();
    site.cluster.kill_all();
    site.nodes().for_each(|node| site.start_node(node));
    site.settle_on(Next, Next);
    site.check_record(|site| {
        let output = site.program(Next, "check").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().lines().map(|line| line.parse().unwrap()).collect()
    });
}

#[test]
fn an_upgrade_and_its_roll_back_lose_nothing_under_faults() {
    upgrade_under_faults(3, 0);
}

#[test]
fn nor_do_they_where_gateways_pass_messages_on() {
    upgrade_under_faults(4, 2);
}

#[test]
fn a_new_cluster_has_no_upgrade_to_finish() {
    let mut site = Site::start(Next, 1, 0);
    site.settle_on(Next, Next);
    assert!(site.run(Next, &["upgrade"]).unwrap().contains("No upgrade is left to finish"));
}

/// Otherwise the roll-back above would show nothing.
#[test]
fn this_release_cannot_read_a_log_of_the_next_level() {
    let mut site = Site::start(Next, 1, 0);
    site.settle_on(Next, Next);
    outcome(&mut site.program(Next, "fill")).unwrap();
    // A start applies only the entries that later ones show to be committed. Without any, the root's level refuses it first.
    site.start_job(Next);
    site.settle("further commits", |_| true);
    site.jobs.clear();
    site.cluster.kill_all();
    let dir = site.cluster.dir(0);
    ["note", "note.copy"].into_iter().try_for_each(|name| fs::remove_file(dir.join(name))).unwrap();
    let mut unguarded = Command::new("timeout");
    unguarded.arg("60").arg(This.command()).args(["node", "--id", "0", "--dir"]).arg(dir);
    assert_refused(
        outcome(unguarded.arg("--cluster").arg(site.cluster.cluster_file())),
        "a logged entry is well formed",
    );
}

#[test]
fn restart_refuses_a_program_that_cannot_take_over_and_the_node_runs_on() {
    let mut site = Site::start(This, 3, 0);
    let space = Space::attach(site.cluster.cluster_file()).unwrap();
    fill(&space).unwrap();
    site.start_job(This);
    let cut_short = site.cluster.folder().join("cut-short");
    outcome(
        Command::new("dd")
            .arg("count=8")
            .arg(format!("if={}", binary().display()))
            .arg(format!("of={}", cut_short.display())),
    )
    .unwrap();
    fs::set_permissions(&cut_short, fs::Permissions::from_mode(0o755)).unwrap();
    let missing = site.cluster.folder().join("missing");
    let assert_runs_on = |site: &mut Site, why: &str| {
        assert_refused(site.order(This, &["restart", "--id", "1"]), why);
        site.settle("the end of the order", |status| {
            each_node(status, |node| !refuses(node) && node["duty"].is_null())
        });
        assert_eq!(site.cluster.log(1).matches("listening").count(), 1);
    };
    for (program, why) in [
        (&*missing, "No such file"),
        (&cut_short, "cannot take over"),
        (Path::new("/bin/true"), "it said nothing"),
    ] {
        site.install(1, program);
        assert_runs_on(&mut site, why);
    }
    site.install(1, binary());
    site.order(This, &["restart", "--id", "1"]).unwrap();
    assert_eq!(site.cluster.log(1).matches("listening").count(), 2);
    site.check_record(|_| check(&space).unwrap());
}

#[test]
fn a_refused_restart_that_nobody_watches_goes_on_once_the_program_is_mended() {
    let mut site = Site::start(This, 3, 0);
    site.nodes().for_each(|node| site.install(node, Path::new("/bin/false")));
    site.order(This, &["restart", "--no-wait"]).unwrap();
    site.settle("the refusals", |status| each_node(status, refuses));
    site.install_everywhere(This);
    site.settle_on(This, This);
    site.nodes().for_each(|node| assert_eq!(site.cluster.log(node).matches("listening").count(), 2));
}
