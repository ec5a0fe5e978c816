//! What a container brings: a first process that gets no signal by default, and secrets that are mounted read-only.

use std::fs;

use holdfast_admin::local::free_addresses;
use holdfast_testbed::Cluster;
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

fn start_as_first_process(folder: &Path, words: &str) -> Option<Background> {
    let mut command = unshared(&["--pid", "--fork", "--kill-child"])?;
    command.arg(holdfast_testbed::binary()).args(words.split(' ')).current_dir(folder);
    let log = fs::File::create(folder.join("log")).unwrap();
    Some(Background(command.stdout(Stdio::null()).stderr(log).spawn().unwrap()))
}

fn terminate_first_process(outside: &Background) {
    let id = outside.0.id();
    let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap_or_default();
    if let Some(first) = children.trim().parse().ok().and_then(Pid::from_raw) {
        let _ = kill_process(first, Signal::TERM);
    }
}

#[test]
fn sigterm_stops_a_machines_nodes_in_good_order() {
    let mut cluster = Cluster::create(3, 1, |_| {});
    let words = "node --cluster cluster.toml --dir all";
    let Some(mut outside) = start_as_first_process(cluster.folder(), words) else { return };
    cluster.wait_healthy();
    terminate_first_process(&outside);
    assert_eq!(outside.exit_code(), Some(0));
    let log = fs::read_to_string(cluster.folder().join("log")).unwrap();
    assert_eq!(log.matches("INFO stopped\n").count(), 3, "{log}");
}

#[test]
fn sigterm_ends_any_command_that_is_the_first_process() {
    let (absent, running) = (Cluster::create(1, 1, |_| {}), Cluster::start(1, 1));
    for (cluster, words) in [
        (&absent, "status --wait 1000"),
        (&absent, "watch --listen 127.0.0.1:0"),
        (&running, "bench counter --threads 1 --seconds 1000"),
    ] {
        let words = format!("{words} --cluster cluster.toml");
        let Some(mut outside) = start_as_first_process(cluster.folder(), &words) else { return };
        eventually(&words, || {
            terminate_first_process(&outside);
            outside.0.try_wait().unwrap().is_some()
        });
        assert_eq!(outside.exit_code(), Some(143), "{words}");
    }
}

#[test]
fn add_with_a_file_that_it_cannot_replace_orders_nothing() {
    let cluster = Cluster::start(1, 1);
    let folder = cluster.folder();
    fs::create_dir(folder.join("secret")).unwrap();
    fs::copy(cluster.cluster_file(), folder.join("secret/file")).unwrap();
    let address = &free_addresses(1).unwrap()[0].address;
    for (mount, words) in
        [("-o ro secret secret", "add --nodes"), ("secret/file secret/file", "replace --id 0 --with")]
    {
        let Some(mut command) = unshared(&["--mount"]) else { return };
        let script =
            format!(r#"mount --bind {mount} && exec "$0" {words} {address} --cluster secret/file --no-wait"#);
        let output =
            command.args(["sh", "-c", &script]).arg(holdfast_testbed::binary()).current_dir(folder).output();
        assert_contains(&String::from_utf8_lossy(&output.unwrap().stderr), "nothing was ordered");
        assert_eq!(cluster.status().nodes.len(), 1);
    }
}
