use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use holdfast_testbed::Cluster;
use serde_json::Value;

use crate::{Background, assert_contains, attach, count, eventually};

pub const WATCH: &str = "watch --cluster cluster.toml --listen 127.0.0.1:0";

fn request(address: &str, head: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("{head}\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

pub fn get(address: &str, path: &str) -> String {
    let response = request(address, &format!("GET {path} HTTP/1.1\r\nHost: {address}"));
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    response.split_once("\r\n\r\n").unwrap().1.into()
}

pub fn metric(address: &str, name: &str) -> f64 {
    let metrics = get(address, "/metrics");
    let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("holdfast_{name} ")));
    value.unwrap_or_else(|| panic!("no {name} in:\n{metrics}")).parse().unwrap()
}

#[test]
fn the_page_shows_sections_faults_and_recoveries() {
    let mut cluster = Cluster::start(3, 2);
    let (_watch, url) = Background::start(cluster.folder(), WATCH, "http://");
    let address = url.trim_end_matches('/');
    assert_contains(&get(address, "/"), "page.js");
    assert_contains(&request(address, "POST / HTTP/1.1"), "405");
    assert_contains(&request(address, "GET / HTTP/1.1\r\nHost: evil.example"), "403");
    assert_contains(&request(address, "GET /../cluster.toml HTTP/1.1"), "404");
    assert_contains(&request(address, "\0"), "400");

    let space = attach(cluster.folder());
    eventually("sections are counted", || {
        count(&space, 1);
        metric(address, "section_seconds_bucket{le=\"+Inf\"}") >= 10.0
    });
    let state: Value = serde_json::from_str(&get(address, "/state.json")).unwrap();
    assert!(state["samples"].as_array().unwrap().iter().any(|sample| sample["p99_ms"].as_f64() > Some(0.0)));

    cluster.kill(1);
    eventually("the fault shows", || get(address, "/state.json").contains("Down: node 1"));
    assert_eq!((metric(address, "healthy"), metric(address, "node_up{node=\"1\"}")), (0.0, 0.0));
    cluster.start_node(1);
    eventually("the recovery shows", || get(address, "/state.json").contains("Healthy again"));
}

#[test]
fn a_node_serves_metrics_and_logs_json() {
    let mut cluster = Cluster::create(1, 1, |_| {});
    cluster.set_node_args(&["--metrics", "127.0.0.1:0", "--log-format", "json"]);
    cluster.start_all();
    cluster.wait_healthy();
    let lines =
        cluster.log(0).lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<Value>>();
    let url =
        lines.iter().find_map(|line| line["message"].as_str()?.strip_prefix("metrics at http://")).unwrap();
    let address = url.trim_end_matches("/metrics");

    let flushes = metric(address, "log_flushes_total");
    count(&attach(cluster.folder()), 1);
    assert!(metric(address, "log_flushes_total") > flushes);
    assert_eq!(metric(address, "replica_leading{group=\"0\"}"), 1.0);
    eventually("the commit is counted", || metric(address, "replica_commits_total{group=\"0\"}") >= 1.0);
}

#[test]
#[ignore = "needs chromium"]
fn a_browser_draws_the_page() {
    let mut cluster = Cluster::start(3, 2);
    let (_watch, url) = Background::start(cluster.folder(), WATCH, "http://");
    cluster.kill(2);
    eventually("the page shows the fault", || {
        let mut browser = Command::new("chromium");
        browser.args([
            "--headless",
            "--no-sandbox",
            "--disable-background-networking",
            "--disable-component-update",
        ]);
        browser.arg(format!("--user-data-dir={}/browser", cluster.folder().display()));
        browser.args(["--virtual-time-budget=500", "--dump-dom", &format!("http://{url}")]);
        let page = String::from_utf8(browser.output().unwrap().stdout).unwrap();
        [">DEGRADED<", "<b>home 1</b>", "<line class=\"fault\"", "Down: node 2"]
            .iter()
            .all(|it| page.contains(it))
    });
}

#[test]
fn the_metrics_are_not_shown_without_a_key() {
    let cluster = Cluster::start(1, 1);
    let (_watch, url) = Background::start(cluster.folder(), WATCH, "http://");
    let response = request(url.trim_end_matches('/'), "GET /metrics HTTP/1.1");
    holdfast_known::known_issue("open-metrics", "they are shown", || {
        assert!(!response.contains("holdfast_healthy"), "they are shown");
    });
}
