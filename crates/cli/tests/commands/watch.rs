use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use holdfast_testbed::Cluster;
use serde_json::Value;

use crate::{Background, assert_contains, attach, count, eventually};

const WATCH: &str = "watch --cluster cluster.toml --listen 127.0.0.1:0";
const TOKEN: &str = "the-monitors-own-token";

/// Returns its address. It admits [`get`].
pub fn start_watch(folder: &Path) -> (Background, String) {
    fs::write(folder.join("metrics.token"), TOKEN).unwrap();
    let (watch, url) = Background::start(folder, WATCH, "http://");
    (watch, url.split_once('/').unwrap().0.into())
}

fn request(address: &str, head: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("{head}\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

pub fn get(address: &str, path: &str) -> String {
    let response =
        request(address, &format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {TOKEN}"));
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
    let (_watch, address) = start_watch(cluster.folder());
    let address = &address;
    assert_contains(&get(address, "/"), "page.js");
    assert_contains(&request(address, "POST / HTTP/1.1"), "405");
    assert_contains(&request(address, "GET / HTTP/1.1\r\nHost: evil.example"), "403");
    assert_contains(&request(address, &format!("GET /../cluster.toml?token={TOKEN} HTTP/1.1")), "404");
    assert_contains(&request(address, "\0"), "400");

    let space = attach(cluster.folder());
    eventually("sections are counted", || {
        count(&space, 1);
        metric(address, "section_seconds_bucket{le=\"+Inf\"}") >= 10.0
    });
    let state: Value = serde_json::from_str(&get(address, "/state.json")).unwrap();
    assert!(state["samples"].as_array().unwrap().iter().any(|sample| sample["p99_ms"].as_f64() > Some(0.0)));

    cluster.kill(1);
    // On a busy machine another node may miss the same survey, and one event then names both.
    let tells_of_it = |text: &str| text.starts_with("Down: ") && text.contains("node 1");
    eventually("the fault shows", || get(address, "/state.json").split('"').any(tells_of_it));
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

    assert_contains(&cluster.log(0), "nobody can read the metrics yet");
    assert_contains(&request(address, &format!("GET /metrics?token={TOKEN} HTTP/1.1")), "401 Unauthorized");
    fs::write(cluster.folder().join("metrics.token"), TOKEN).unwrap();
    assert_contains(&request(address, "GET /metrics HTTP/1.1"), "401 Unauthorized");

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
    let (address, own) = url.split_once("/?token=").unwrap();
    let is_shown = |path: &str, header: &str| {
        let response = request(address, &format!("GET {path} HTTP/1.1{header}"));
        let is_shown = response.starts_with("HTTP/1.1 200");
        assert!(
            is_shown || response.starts_with("HTTP/1.1 401") && !response.contains("healthy"),
            "{response}"
        );
        is_shown
    };
    let admits = |token: &str| is_shown("/metrics", &format!("\r\nauthorization: bearer {token}"));
    for path in ["/", "/metrics", "/state.json"] {
        assert!(!is_shown(path, ""));
        assert!(!is_shown(&format!("{path}?token="), ""));
        assert!(!is_shown(&format!("{path}?token={}", &own[1..]), ""));
        assert!(is_shown(&format!("{path}?token={own}"), ""));
    }
    let file = cluster.folder().join("metrics.token");
    for unfit in ["", "short"] {
        fs::write(&file, unfit).unwrap();
        assert!(!admits(unfit));
    }
    fs::write(&file, format!("\u{feff}{TOKEN}\r\n")).unwrap();
    assert!(admits(TOKEN) && admits(own));
    fs::remove_file(&file).unwrap();
    assert!(!admits(TOKEN));
}

#[test]
fn the_metrics_token_need_not_cross_the_network_in_the_clear() {
    let cluster = Cluster::start(1, 1);
    let (_watch, url) = Background::start(cluster.folder(), WATCH, "://");
    let (address, token) = url.split_once("/?token=").unwrap();
    let response = request(address, &format!("GET /metrics?token={token} HTTP/1.1"));
    holdfast_known::known_issue("token-in-the-clear", "it speaks plain HTTP", || {
        assert!(!response.starts_with("HTTP/1.1 200"), "it speaks plain HTTP");
    });
}
