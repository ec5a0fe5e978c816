//! `bench/fleet`, with loopback addresses for machines and a shell for ssh.

use holdfast_admin::local::free_addresses;

use crate::*;

#[test]
fn one_command_starts_every_machine_runs_a_merged_benchmark_and_stops_them() {
    let folder = tempfile::tempdir().unwrap();
    let nodes = free_addresses(4).unwrap().into_iter().zip([1, 2, 3, 3]);
    let nodes: Vec<_> = nodes.map(|(node, host)| node.address.replace(".1:", &format!(".{host}:"))).collect();
    succeeds(folder.path(), &format!("init --nodes {} --homes 4 --space 1GiB --out c.toml", nodes.join(",")));
    fails(folder.path(), "node --cluster c.toml --dir data", "HOLDFAST_MACHINE");

    let mut fleet = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/fleet"));
    fleet.current_dir(folder.path()).args(["run", "--cluster", "c.toml", "--data", "on-{host}"]);
    fleet.args(["--remote", "env HOLDFAST_MACHINE={host} sh -c", "--binary"]).arg(holdfast_testbed::binary());
    let output = fleet.args("-- rewrite --threads 2 --seconds 1 --data 8MiB".split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["threads"]), (&true.into(), &6.into()), "{report}");
    assert!(folder.path().join("on-127.0.0.3/node3").is_dir());
    eventually("the nodes are gone", || {
        !command(folder.path(), "status --cluster c.toml").output().unwrap().status.success()
    });
}

#[test]
fn another_program_runs_on_every_machine_with_its_number_and_one_start() {
    let folder = tempfile::tempdir().unwrap();
    succeeds(folder.path(), "init --nodes a:7000,b:7000,c:7000 --homes 3 --space 1GiB --out c.toml");
    let beside = |command: &str| {
        let mut fleet = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/fleet"));
        fleet.current_dir(folder.path()).args(["beside", "--cluster", "c.toml", "--data", "on-{host}"]);
        fleet.args(["--remote", "env HOLDFAST_MACHINE={host} sh -c", "--"]).args(command.split(' '));
        fleet.output().unwrap().status.success()
    };
    assert!(!beside("test {index} != 1"));
    assert!(beside("echo {index} {data} {start}"));
    let said = |index| std::fs::read_to_string(folder.path().join(format!("{index}.run"))).unwrap();
    let start: u64 = said(0).strip_prefix("0 on-a ").unwrap().trim().parse().unwrap();
    assert_eq!(said(2), format!("2 on-c {start}\n"));
}
