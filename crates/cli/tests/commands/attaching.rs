//! Attaching to a cluster that has a long past, or as many programs as it can take.

use std::io::{BufRead, BufReader};
use std::{env, thread};

use holdfast::Space;
use holdfast_admin::local::{LocalNodes, free_addresses};
use holdfast_testbed::Cluster;

use crate::*;

/// Replaces the three first nodes, along with `ghosts` that were added and never started.
fn replace_every_node(cluster: &mut Cluster, ghosts: u32) {
    let folder = cluster.folder().to_owned();
    let join = |words: Vec<String>| words.join(",");
    if ghosts > 0 {
        let nodes = join((1..=ghosts).map(|nth| format!("127.0.0.1:{}", 400 + nth)).collect());
        succeeds(&folder, &format!("add --cluster cluster.toml --nodes {nodes} --no-wait"));
    }
    let first_heir = 3 + ghosts;
    let old = join((0..first_heir).map(|node| node.to_string()).collect());
    let heirs = join(free_addresses(3).unwrap().into_iter().map(|node| node.address).collect());
    let replace = format!("replace --cluster cluster.toml --id {old} --with {heirs}");
    succeeds(&folder, &format!("{replace} --no-wait"));
    cluster.reload();
    (first_heir..first_heir + 3).for_each(|node| cluster.start_node(node));
    succeeds(&folder, &format!("{replace} --timeout 120"));
    (0..3).for_each(|node| cluster.kill(node));
    let listed: Vec<_> = cluster.wait_healthy().nodes.iter().map(|node| node.id).collect();
    assert_eq!(listed, Vec::from_iter(first_heir..first_heir + 3));
}

#[test]
fn the_first_addresses_may_have_passed_to_another_cluster() {
    let mut cluster = Cluster::start(3, 3);
    assert_eq!(count(&attach(cluster.folder()), 7), 7);
    replace_every_node(&mut cluster, 0);
    let _other = Cluster::start_with(3, 1, |layout| layout.nodes = cluster.layout().nodes.clone());
    assert_eq!(count(&attach(cluster.folder()), 1), 8);
}

#[test]
fn a_file_whose_nodes_have_all_been_replaced_finds_the_cluster() {
    let mut cluster = Cluster::start(3, 1);
    succeeds(cluster.folder(), "grant program --cluster cluster.toml --out first.toml");
    replace_every_node(&mut cluster, 0);
    let attached = Space::attach(cluster.folder().join("first.toml"));
    holdfast_known::known_issue("all-known-nodes-gone", "Unavailable", || _ = attached.unwrap());
}

fn attach_after_many_removals(cells: u32) {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.cells = cells);
    assert_eq!(count(&attach(cluster.folder()), 7), 7);
    replace_every_node(&mut cluster, 600);
    assert_eq!(count(&attach(cluster.folder()), 1), 8);
}

#[test]
fn hundreds_of_nodes_may_have_been_removed() {
    attach_after_many_removals(0);
}

#[test]
fn every_gateway_may_have_been_removed() {
    attach_after_many_removals(2);
}

/// Names a cluster file, and makes the test below a program that attaches with it and does nothing.
const IDLER: &str = "HOLDFAST_TEST_IDLER";

/// Each is a process. Only a few processes test a node that seems slow, but all attachments of such a one do.
fn start_idler(cluster_file: &Path) -> Result<Background, String> {
    let mut command = tied(env::current_exe().unwrap());
    command.args([
        "--exact",
        "--nocapture",
        "attaching::programs_are_refused_before_a_node_runs_out_of_files",
    ]);
    command.env(IDLER, cluster_file).stdout(Stdio::piped());
    let mut idler = Background(command.spawn().unwrap());
    let mut lines = BufReader::new(idler.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let outcome = lines.find_map(|line| Some(line.split_once("attached: ")?.1.to_owned())).unwrap();
    if outcome == "Ok(())" { Ok(idler) } else { Err(outcome) }
}

#[test]
fn programs_are_refused_before_a_node_runs_out_of_files() {
    if let Some(cluster_file) = env::var_os(IDLER) {
        let space = Space::attach(cluster_file);
        println!("attached: {:?}", space.as_ref().map(|_| ()));
        loop {
            thread::park();
        }
    }
    assert_refused_before_files_run_out(start_idler);
}

#[test]
fn so_are_the_attachments_of_one_process() {
    assert_refused_before_files_run_out(|file| Space::attach(file).map_err(|why| format!("Err({why:?})")));
}

fn assert_refused_before_files_run_out<T>(attach_one: impl Fn(&Path) -> Result<T, String>) {
    const FILES: usize = 256;
    let mut cluster = Cluster::create(3, 3, |_| {});
    let folder = cluster.folder().to_owned();
    let real = holdfast_testbed::binary().display();
    // Made by another process, since a file that this one had open for writing might not be run yet.
    let script =
        format!(r#"printf '#!/bin/sh\nulimit -n {FILES}\nexec "{real}" "$@"\n' >limited; chmod +x limited"#);
    assert!(Command::new("sh").args(["-c", &script]).current_dir(&folder).status().unwrap().success());
    let mut nodes = LocalNodes::new(&folder.join("limited"), &folder);
    nodes.extra_args = vec!["--log-limit".into(), "32MiB".into()];
    (0..3).for_each(|node| nodes.start(node).unwrap());
    cluster.wait_healthy();

    let first = attach(&folder);
    first.set_timeout(TIMEOUT);
    let fill = |mebibytes: u64| {
        for nth in 0..mebibytes {
            let addr = Addr(holdfast::SPACE_BASE + ((1 + nth % 8) << 20));
            first.run(|section| section.write(addr, &vec![nth as u8; 1 << 20])).unwrap();
        }
    };
    fill(1);
    let (mut others, mut attached_at) = (Vec::new(), Instant::now());
    let refusal = loop {
        assert!(others.len() < FILES);
        match attach_one(cluster.cluster_file()) {
            Ok(idler) => {
                others.push(idler);
                attached_at = Instant::now();
            }
            // A program that got no answer was neither let in nor refused.
            Err(why)
                if why.contains("did not answer within the timeout") && attached_at.elapsed() < TIMEOUT => {}
            Err(refusal) => break refusal,
        }
    };
    let addresses = cluster.layout().nodes.iter().cycle().take(3 * FILES);
    let _strangers: Vec<_> = addresses.map(|node| std::net::TcpStream::connect(&node.address)).collect();
    // Enough for new log files and a checkpoint.
    fill(96);
    assert_eq!(nodes.reap(), []);
    assert!(refusal.starts_with("Err(Unavailable(") && refusal.contains("open files"), "{refusal}");

    others.clear();
    assert_eq!(count(&attach(&folder), 1), 1);
}
