//! A narrow link whose queue overflows, made by `tc` in a network of the test's own.

use std::process::Command;

use holdfast_known::{known_issue, skip};

use super::{Process, cluster, deliver, numbered, run};

const INSIDE: &str = "HOLDFAST_TEST_ON_NARROW_LINK";
/// The queue holds fewer packets than TCP sends at its start.
const NARROW: &str = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up mtu 1500 \
                      && tc qdisc add dev lo root tbf rate 2400kbit burst 3kb limit 6kb";
const PART_BYTES: usize = 32 << 10;
const PARTS: usize = 8;

fn in_own_network(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user", "--net", "sh", "-c", script]);
    command
}

/// Each copy takes the link's time from the answer. It counts what the node gives to its sockets, so TCP's own repeats are left out.
#[test]
fn a_large_answer_is_sent_once_over_a_link_whose_queue_overflows() {
    if std::env::var_os(INSIDE).is_some() {
        let cluster = cluster(1);
        let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
        deliver(&mut compute, &mut node);
        // Which packets are dropped is up to the kernel, so one answer may be lucky.
        return known_issue("narrow-link-repeats-reads", "bytes were sent", || {
            (0..20).for_each(|_| demand_one_crossing(&mut node, &mut compute));
        });
    }
    if !in_own_network(NARROW).output().is_ok_and(|it| it.status.success()) {
        return skip("a network namespace, and `tc` with `tbf`");
    }
    let mut command = in_own_network(&format!(r#"{NARROW} && exec "$0" tests::narrow::"#));
    let run = command.arg(std::env::current_exe().unwrap()).env(INSIDE, "1").output().unwrap();
    let [out, err] = [&run.stdout, &run.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(run.status.success() && out.contains("1 passed"), "{out}{err}");
}

fn demand_one_crossing(node: &mut Process, compute: &mut Process) {
    let before = node.endpoint.counters().bytes_sent;
    let link = compute.name_for(node);
    (0..PARTS).for_each(|part| node.endpoint.send(link, &numbered(part as u64, PART_BYTES)));
    // What a replaced link had under way is lost, and has to be sent again.
    run([node, compute], |[node, compute]| compute.heard.len() >= PARTS || !node.endpoint.is_linked(link));
    let arrived = std::mem::take(&mut compute.heard).len() * PART_BYTES;
    let sent = (node.endpoint.counters().bytes_sent - before) as usize;
    assert!(arrived >= PARTS * PART_BYTES && sent <= arrived * 5 / 4, "{sent} bytes were sent for {arrived}");
}
