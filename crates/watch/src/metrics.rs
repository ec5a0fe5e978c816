//! Prometheus metrics. They are counted elsewhere; each scrape takes a snapshot and only names its parts.

use std::fmt;

use holdfast_admin::{GroupState, NodeState};
use holdfast_node::Counters;
use holdfast_wire::GroupId;
use holdfast_wire::activity::Activity;
use holdfast_wire::status::{NodeStatus, ReplicaStatus, Standing};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::history::History;
use crate::http::Response;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn of_cluster(history: &History) -> Response {
    let status = &history.status;
    let activity = &history.activity;
    let mut all = Snapshot::default();
    all.gauge(
        "healthy",
        "1 if every group has a leader and all its replicas, and no home refuses writes",
        u64::from(status.is_healthy_with_room()),
    );
    all.gauge(
        "machines_may_fail",
        "How many more may fail with everything served",
        status.machines_may_fail as u64,
    );
    all.gauge("root_has_leader", "1 if sections can begin", u64::from(status.root.leader.is_some()));
    all.gauge("compute_nodes", "Attached processes", status.computes.len() as u64);
    all.gauge("space_bytes", "The size of the space", status.space_bytes);
    all.gauge("space_used_bytes", "Pages that have been written", status.used_bytes);
    if let Some(bytes) = status.unallocated_bytes {
        all.gauge("space_unallocated_bytes", "What is left to allocate", bytes);
    }
    if let Some(bytes) = status.room_bytes {
        all.gauge("room_bytes", "What more can be written before some node is full", bytes);
    }
    all.gauge("cold_bytes", "The replicas' data that is on disk alone", status.cold_bytes);
    let up = status.nodes.iter().map(|node| (node.id.to_string(), u64::from(node.state == NodeState::Up)));
    all.labelled("node_up", "1 if the node answers", MetricType::Gauge, "node", up);
    let states = [
        GroupState::Healthy,
        GroupState::Degraded,
        GroupState::Halted,
        GroupState::Leaderless,
        GroupState::Lost,
    ];
    let homes = states.map(|state| {
        (
            format!("{state:?}").to_lowercase(),
            status.homes.iter().filter(|it| it.state == state).count() as u64,
        )
    });
    all.labelled("homes", "Homes in each state", MetricType::Gauge, "state", homes);
    all.counter("section_retries", "Tries that failed and were run again", activity.retries);
    all.latency = Some(activity.clone());
    all.into_response()
}

/// `status` is missing if the node did not answer in time.
pub fn of_node(counters: &Counters, status: Option<&NodeStatus>) -> Response {
    let Counters { disk, network, .. } = counters;
    let mut all = Snapshot::default();
    all.counter("rounds", "Rounds of the protocol's thread", counters.rounds);
    let busy = vec![(None, counters.busy.as_secs_f64())];
    all.add("busy_seconds", "Time that the protocol's thread did not wait", MetricType::Counter, busy);
    all.counter("log_flushes", "Flushes of the log", disk.flushes);
    let flushing = vec![(None, counters.flush_us.mean() * counters.flush_us.len() as f64 / 1e6)];
    all.add("log_flush_seconds", "Time spent writing and flushing the log", MetricType::Counter, flushing);
    all.counter("log_written_bytes", "Written to the log", disk.log_written_bytes);
    all.gauge("log_unflushed_bytes", "Waiting for the disk", counters.unflushed_bytes);
    all.gauge("log_bytes", "The log's size on disk", disk.log_bytes);
    all.counter("checkpoints", "Checkpoints completed", disk.checkpoints_sealed);
    all.counter("checkpoint_written_bytes", "Written to checkpoints", disk.checkpoint_written_bytes);
    all.gauge("checkpoint_bytes", "The checkpoints' size on disk", disk.checkpoint_bytes);
    all.gauge("disk_free_bytes", "Room left on the node's disk", disk.free_bytes);
    all.counter("network_sent_bytes", "Written to sockets", network.bytes_sent);
    all.counter("network_received_bytes", "Read from sockets", network.bytes_received);
    all.counter("network_sent_packets", "Writes to sockets", network.packets_sent);
    all.counter("network_received_packets", "Reads from sockets", network.packets_received);
    all.counter("messages_sent", "Messages queued", network.messages_sent);
    all.counter("messages_received", "Messages received", network.messages_received);
    all.counter("messages_dropped", "Messages for a full queue or an absent peer", network.messages_dropped);
    all.counter("links_made", "Connections that became links", network.links_made);
    all.counter("strangers_refused", "Accepted connections that did not", network.strangers_refused);
    all.gauge("answering", "1 if the protocol's thread answered this scrape", u64::from(status.is_some()));
    if let Some(status) = status {
        all.gauge("disk_low", "1 if the disk is nearly full", u64::from(status.disk_low));
        let fullness = status.fullness;
        all.gauge(
            "memory_percent",
            "The data, in hundredths of what memory can hold",
            u64::from(fullness.memory_percent),
        );
        all.gauge("cold_pages", "Pages that are on the disk alone", status.cold_pages);
        all.gauge(
            "disk_percent",
            "The data, in hundredths of what the disk can hold",
            u64::from(fullness.disk_percent),
        );
        let mut each = |name, help, kind, value: fn(&ReplicaStatus) -> u64| {
            let label =
                |group| if let GroupId::Home(home) = group { home.to_string() } else { "root".into() };
            all.labelled(
                name,
                help,
                kind,
                "group",
                status.replicas.iter().map(|it| (label(it.group), value(it))),
            );
        };
        use MetricType::{Counter, Gauge};
        each("replica_leading", "1 if it leads", Gauge, |it| u64::from(it.standing == Standing::Leading));
        each("replica_confirmed", "1 if it has caught up since it started", Gauge, |it| {
            it.standing.is_confirmed().into()
        });
        each("replica_term", "Its Raft term", Gauge, |it| it.term);
        each("replica_applied_index", "How far it has applied its log", Gauge, |it| it.applied);
        each("replica_pages", "Pages that it holds", Gauge, |it| it.pages);
        each("replica_prepared", "Tries prepared and not decided", Gauge, |it| it.prepared);
        each("replica_commits", "Commits since it was elected", Counter, |it| it.commits);
        each("replica_conflicts", "Conflicts since it was elected", Counter, |it| it.conflicts);
    }
    all.into_response()
}

/// A value, with a label if it is one of several.
type Point = (Option<(&'static str, String)>, f64);

#[derive(Debug, Default)]
struct Snapshot {
    families: Vec<(&'static str, &'static str, MetricType, Vec<Point>)>,
    latency: Option<Activity>,
}

impl Snapshot {
    fn add(&mut self, name: &'static str, help: &'static str, kind: MetricType, points: Vec<Point>) {
        self.families.push((name, help, kind, points));
    }

    fn gauge(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, MetricType::Gauge, vec![(None, value as f64)]);
    }

    fn counter(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, MetricType::Counter, vec![(None, value as f64)]);
    }

    fn labelled(
        &mut self,
        name: &'static str,
        help: &'static str,
        kind: MetricType,
        label: &'static str,
        values: impl IntoIterator<Item = (String, u64)>,
    ) {
        self.add(
            name,
            help,
            kind,
            values.into_iter().map(|(of, value)| (Some((label, of)), value as f64)).collect(),
        );
    }

    fn into_response(self) -> Response {
        let mut registry = Registry::with_prefix("holdfast");
        let mut body = String::new();
        registry.register_collector(Box::new(self));
        text::encode(&mut body, &registry).expect("a string takes any text");
        Response::new(CONTENT_TYPE, body)
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, kind, points) in &self.families {
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            for (label, value) in points {
                let labels = Vec::from_iter(label.clone());
                let mut point = family.encode_family(&labels)?;
                match kind {
                    MetricType::Counter => point.encode_counter::<NoLabelSet, _, f64>(value, None)?,
                    _ if value.fract() == 0.0 => point.encode_gauge(&(*value as i64))?,
                    _ => point.encode_gauge(value)?,
                }
            }
        }
        let Some(activity) = &self.latency else { return Ok(()) };
        let buckets = activity
            .buckets()
            .map(|(limit, count)| (limit.map_or(f64::INFINITY, |it| it.as_secs_f64()), count));
        let help = "Committed sections, by their time from beginning to commit, retries included";
        encoder
            .encode_descriptor("section_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(
                activity.total_us as f64 / 1e6,
                activity.sections(),
                &buckets.collect::<Vec<_>>(),
                None,
            )
    }
}
