//! The `freight` command on real clusters.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use freight::cvrp::{Instance, Plan, Route};
use freight::model::Stop;
use freight::verify::Snapshot;
use freight::worker::Progress;
use holdfast::{Result, Section, Space};
use holdfast_admin::local::tie_to_starter;
use holdfast_testbed::Cluster;

fn data(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("data").join(name)
}

/// `line` is split at spaces, and then each `{}` takes the next of `paths`.
fn command(cluster_file: &Path, line: &str, paths: &[&Path]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_freight"));
    let mut paths = paths.iter();
    command.args(
        line.split(' ')
            .map(|word| if word == "{}" { paths.next().unwrap().as_os_str() } else { word.as_ref() }),
    );
    tie_to_starter(&mut command).arg("--cluster").arg(cluster_file);
    command
}

/// What the command printed: `Ok` if it succeeded.
fn freight(cluster: &Cluster, line: &str, paths: &[&Path]) -> Result<String, String> {
    let output = command(cluster.cluster_file(), line, paths).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

/// A grid of one-way and two-way streets with no coordinates, and one node that nothing reaches.
fn load_grid(cluster: &Cluster, shards: u32) -> PathBuf {
    const SIDE: u32 = 30;
    let east = (1..=SIDE * SIDE)
        .filter(|node| node % SIDE != 0)
        .flat_map(|node| [(node, node + 1), (node + 1, node)]);
    let north = (1..=SIDE * (SIDE - 1))
        .map(|node| if node % 2 == 0 { (node, node + SIDE) } else { (node + SIDE, node) });
    let arcs: Vec<String> =
        east.chain(north).map(|(from, to)| format!("a {from} {to} {}\n", 50 + from * to % 50)).collect();
    let path = cluster.folder().join("grid.gr");
    std::fs::write(&path, format!("p sp {} {}\n{}", SIDE * SIDE + 1, arcs.len(), arcs.concat())).unwrap();
    let line = format!("load --graph {{}} --trucks 60 --shipments 700 --shards {shards}");
    freight(cluster, &line, &[&path]).unwrap();
    path
}

#[test]
fn every_known_path_through_new_york_is_right() {
    for (graph, column, other) in [("d", "distance", "time"), ("t", "time", "distance")] {
        let cluster = Cluster::start(1, 3);
        let graph = data(&format!("roads/USA-road-{graph}.NY.gr.gz"));
        freight(&cluster, "load --graph {} --trucks 500 --shipments 10 --shards 1", &[&graph]).unwrap();
        let check = |column| {
            freight(
                &cluster,
                &format!("paths --pairs {{}} --column {column}"),
                &[&data("roads/NY.paths.tsv")],
            )
        };
        assert_eq!(check(column).unwrap(), "all 20 pairs are right\n");
        assert!(check(other).unwrap_err().contains("from 70446 to 33087 the search found"));
    }
}

#[test]
fn the_demo_rides_out_its_faults() {
    let folder = tempfile::tempdir().unwrap();
    let picture = folder.path().join("demo.svg");
    let paths = [holdfast_testbed::binary(), folder.path(), &picture];
    let output =
        command(Path::new("unused"), "demo --seconds 20 --holdfast {} --dir {} --picture {}", &paths)
            .output()
            .unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && printed.contains("no dangling pointer, no leak"), "{printed}");
    assert!(printed.contains("http://127.0.0.1:"), "{printed}");
    assert!(std::fs::read_to_string(picture).unwrap().contains("<polyline"));
}

#[test]
fn both_benchmarks_run_in_two_parts_on_any_graph() {
    let cluster = Cluster::start(3, 4);
    let graph = load_grid(&cluster, 8);
    let error =
        freight(&cluster, "load --graph {} --trucks 61 --shipments 700 --shards 8", &[&graph]).unwrap_err();
    assert!(error.contains("other settings"), "{error}");
    for workload in ["dispatch", "route"] {
        let part = |part| {
            format!(
                "bench {workload} --threads 3 --seconds 2 --feed 300 --json --part {part}/2 --run {workload}"
            )
        };
        let start = |number| {
            command(cluster.cluster_file(), &part(number), &[]).stdout(Stdio::piped()).spawn().unwrap()
        };
        for part in [0, 1].map(start) {
            let report: serde_json::Value =
                serde_json::from_slice(&part.wait_with_output().unwrap().stdout).unwrap();
            assert!(report["verified"] == true && report["threads"] == 6, "{report}");
        }
    }
    assert!(freight(&cluster, "verify", &[]).unwrap().contains("no leak"));
}

#[test]
fn calls_dispatch_in_exact_order_while_workers_and_a_node_are_killed() {
    let mut cluster = Cluster::start(3, 4);
    load_grid(&cluster, 1);
    let start_worker = |cluster: &Cluster| {
        let line = "work --calls --threads 8 --report-ms 20 --seconds 240";
        let mut child = command(cluster.cluster_file(), line, &[]).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        (child, lines.map(|line| serde_json::from_str::<Progress>(&line.unwrap()).unwrap()))
    };
    // Each worker is killed in its turn, so the executor is among them.
    let mut workers = VecDeque::from([(); 3].map(|()| start_worker(&cluster)));
    let mut last_words = Vec::new();
    while let Some((mut child, mut reports)) = workers.pop_front() {
        let enough = 400 * (last_words.len() as u64 + 1);
        let progress = reports.find(|progress| progress.dispatched >= enough).expect("it dispatches");
        child.kill().unwrap();
        child.wait().unwrap();
        last_words.push(reports.last().unwrap_or(progress));
        if last_words.len() == 1 {
            let leader = cluster.leader_of(0);
            cluster.kill(leader);
        }
    }
    let line = "bench dispatch --calls --threads 16 --seconds 2 --feed 300 --json";
    assert!(freight(&cluster, line, &[]).unwrap().contains(r#""verified":true"#));

    let mut snapshot = Snapshot::take(&Space::attach(cluster.cluster_file()).unwrap()).unwrap();
    assert_eq!(snapshot.problems(), [""; 0]);
    for Progress { crew, dispatched, .. } in last_words {
        assert!(snapshot.crews[&crew].iter().sum::<i64>() as u64 >= dispatched);
    }
    snapshot.shipments.iter_mut().max_by_key(|shipment| shipment.due).unwrap().period = 0;
    assert!(snapshot.problems().concat().contains("before its turn"));
}

#[test]
fn a_killed_workers_shipments_go_back_to_the_queue() {
    let cluster = Cluster::start(1, 3);
    load_grid(&cluster, 64);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let queue = Snapshot::take(&space).unwrap().world.due;
    let claimed = || space.run_read_only(|section| queue.claimed(section)).unwrap().len();
    let deadline = Instant::now() + Duration::from_secs(240);
    while claimed() == 0 {
        assert!(Instant::now() < deadline, "no worker died with a claim");
        let line = "work --threads 16 --report-ms 20 --seconds 240";
        let mut child = command(cluster.cluster_file(), line, &[]).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| serde_json::from_str::<Progress>(&line).unwrap().dispatched >= 100));
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert_eq!(Snapshot::take(&space).unwrap().problems(), [""; 0]);
    while claimed() > 0 {
        assert!(Instant::now() < deadline, "its shipments did not come back");
        freight(&cluster, "work --seconds 1", &[]).unwrap();
    }
    assert_eq!(Snapshot::take(&space).unwrap().problems(), [""; 0]);
}

#[test]
fn verify_finds_each_kind_of_damage() {
    let cluster = Cluster::start(1, 3);
    load_grid(&cluster, 8);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    while Snapshot::take(&space).unwrap().stops.is_empty() {
        freight(&cluster, "work --seconds 1", &[]).unwrap();
    }
    let sound = Snapshot::take(&space).unwrap();
    assert_eq!(sound.problems(), [""; 0]);
    let (world, (&stop, &Stop { shipment, truck })) = (sound.world, sound.stops.iter().next().unwrap());

    // Each harm stays, and must add its own complaint.
    let mut known = String::new();
    let mut harm = |complaint: &str, damage: &dyn Fn(&mut Section) -> Result<()>| {
        assert!(!known.contains(complaint), "{known}");
        space.run(damage).unwrap();
        known = freight(&cluster, "verify", &[]).unwrap_err();
        assert!(known.contains(complaint), "no `{complaint}` in {known}");
    };
    harm("has leaked", &|section| section.create(&0u64).map(drop));
    harm("do not add up", &|section| section.update(world.roads.arcs.at(5)?, |arc| arc.time += 1));
    harm("edge 7's bookings", &|section| section.update(world.edges.at(7)?, |edge| edge.bookings += 1));
    harm("workers tallied", &|section| section.update(shipment, |shipment| shipment.dispatches += 1));
    harm("load or length", &|section| section.update(truck, |truck| truck.load += 1));
    harm("in the queue 0 times", &|section| world.due.pop(section).map(drop));
    harm("in the queue 2 times", &|section| {
        let (due, next) = world.due.peek(section)?.unwrap();
        world.due.push(section, due, &next)
    });
    harm("is not allocated", &|section| section.destroy(stop));
    harm("written over", &|section| section.write(world.due.addr(), &[0xff; 4]));
}

/// A `freight cvrp` process, and the costs that it prints: first the one that it found at its start.
fn start_solver(cluster: &Cluster, instance: &Path) -> (Child, impl Iterator<Item = i64> + use<>) {
    let mut command = command(cluster.cluster_file(), "cvrp {} --threads 1 --seconds 240", &[instance]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines.map(|line| line.unwrap().split_whitespace().nth(3).unwrap().parse().unwrap()))
}

#[test]
fn routes_improve_while_workers_and_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    // 5% above the best known cost, and merely better than at the last kill.
    for (name, goal) in [("X-n101-k25", 27_591 * 105 / 100), ("Flanders2", i64::MAX)] {
        let path = data(&format!("cvrp/{name}.vrp"));
        let (mut first, mut costs) = start_solver(&cluster, &path);
        let initial = costs.next().unwrap();
        let (mut second, _unread) = start_solver(&cluster, &path);
        let leader = cluster.leader_of(0);
        cluster.kill(leader);
        let before_kill = costs.find(|&cost| cost < initial).unwrap();
        for solver in [&mut first, &mut second] {
            solver.kill().unwrap();
            solver.wait().unwrap();
        }
        cluster.start_node(leader);

        let (mut third, mut costs) = start_solver(&cluster, &path);
        let resumed = costs.next().unwrap();
        assert!(resumed <= before_kill, "{name} went back from {before_kill} to {resumed}");
        costs.find(|&cost| cost <= goal && (goal < i64::MAX || cost < resumed)).expect("it reaches its goal");
        third.kill().unwrap();
        third.wait().unwrap();

        let out = cluster.folder().join("best.sol");
        freight(&cluster, "cvrp {} --seconds 0 --out {}", &[&path, &out]).unwrap();
        let (instance, text) = (Instance::read(&path).unwrap(), std::fs::read_to_string(out).unwrap());
        let space = Space::attach(cluster.cluster_file()).unwrap();
        let routes: Vec<Route> = Plan::open(&space, &instance).unwrap().routes(&space, &instance).unwrap();
        assert_eq!(text, instance.solution(&routes));
        assert!(text.starts_with("Route #1: ") && instance.cost(&routes) <= goal.min(resumed));
        cluster.wait_healthy();
    }
}

#[test]
fn the_solvers_work_on_when_their_log_cannot_be_written() {
    let cluster = Cluster::start(1, 2);
    load_grid(&cluster, 4);
    let exit_code = |line, paths: &[&Path]| {
        let full = || std::fs::File::options().write(true).open("/dev/full").unwrap();
        command(cluster.cluster_file(), line, paths).stdout(full()).stderr(full()).status().unwrap().code()
    };
    assert_eq!(exit_code("work --seconds 1 --report-ms 10", &[]), Some(0));
    let out = cluster.folder().join("best.sol");
    assert_eq!(exit_code("cvrp {} --seconds 1 --out {}", &[&data("cvrp/X-n101-k25.vrp"), &out]), Some(0));
    assert!(std::fs::read_to_string(out).unwrap().starts_with("Route #1: "));
    assert_eq!(exit_code("cvrp missing.vrp", &[]), Some(1));
}
