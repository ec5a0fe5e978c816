//! What an operator watches: a live page for the cluster, and Prometheus metrics for it and for each node.
//!
//! [`watch`] surveys the cluster once a second, as `holdfast status` does. `history` turns the surveys into
//! samples and `timeline` into events, and `page` draws them. It only asks: it joins no epoch, and no
//! request to it changes anything. Each request must show a `token`.

#![deny(missing_docs)]

mod history;
mod http;
mod metrics;
mod timeline;
mod token;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use holdfast_admin::{Status, Surveyor};
use holdfast_transport::{ClusterFile, EndpointError};
use holdfast_wire::{Layout, NodeId};
use parking_lot::Mutex;

use crate::history::History;
use crate::http::Response;
pub use crate::token::{TokenError, Tokens};

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A search for gaps in a crowded heap can take a second.
const SURVEYS_PER_LOOK_AT_HEAP: u64 = 5;
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// Why watching could not begin.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The page or the metrics cannot be served at this address.
    #[error("cannot serve on {0}: {1}. Choose another address")]
    Listen(SocketAddr, io::Error),
    /// The connections to the nodes could not be set up.
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
}

/// Serves the live page at `/` and the cluster's metrics at `/metrics`, on threads of its own, for as long as
/// the process lives. Returns the address, whose port is new if 0 was asked for.
///
/// `look_at_heap` fills in the parts of a status that only the library can read.
pub fn watch(
    cluster: &ClusterFile,
    address: SocketAddr,
    tokens: Tokens,
    look_at_heap: fn(&mut Surveyor, &Layout, &mut Status),
) -> Result<SocketAddr, Error> {
    let (listener, address) = listen(address)?;
    let mut surveyor = Surveyor::new(cluster)?;
    let layout = cluster.layout.clone();
    let survey = surveyor.survey();
    let mut status = Status::new(&layout, &survey);
    look_at_heap(&mut surveyor, &layout, &mut status);
    let history = Arc::new(Mutex::new(History::new(status, &survey)));
    let shown = history.clone();
    http::serve(listener, tokens, move |path| match path {
        "/" => Some(Response::new("text/html; charset=utf-8", include_str!("page/index.html"))),
        "/page.css" => Some(Response::new("text/css", include_str!("page/page.css"))),
        "/page.js" => Some(Response::new("text/javascript; charset=utf-8", include_str!("page/page.js"))),
        "/state.json" => Some(Response::new("application/json", shown.lock().to_json())),
        "/metrics" => Some(metrics::of_cluster(&shown.lock())),
        _ => None,
    });
    thread::spawn(move || {
        for surveys in 1u64.. {
            let due = history.lock().surveyed_at + SURVEY_INTERVAL;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let began = Instant::now();
            let survey = surveyor.survey();
            let mut status = Status::new(&layout, &survey);
            if surveys.is_multiple_of(SURVEYS_PER_LOOK_AT_HEAP) {
                look_at_heap(&mut surveyor, &layout, &mut status);
            }
            history.lock().add(status, &survey, began);
        }
    });
    Ok(address)
}

/// Serves one node's metrics at `/metrics`, from inside its process.
pub fn serve_node_metrics(
    cluster: &ClusterFile,
    node: NodeId,
    counters: holdfast_node::Metrics,
    address: SocketAddr,
    tokens: Tokens,
) -> Result<SocketAddr, Error> {
    let (listener, address) = listen(address)?;
    // The replicas belong to the protocol's thread, so we ask about them as any other client would.
    let surveyor = Arc::new(Mutex::new(Surveyor::new(cluster)?));
    let idle = surveyor.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(IDLE_INTERVAL);
            idle.lock().follow_keys();
        }
    });
    http::serve(listener, tokens, move |path| {
        (path == "/metrics").then(|| {
            let survey = surveyor.lock().survey_some(|other| other == node);
            metrics::of_node(&counters.read(), survey.status_of(node))
        })
    });
    Ok(address)
}

fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), Error> {
    let listener = TcpListener::bind(address).and_then(|listener| Ok((listener.local_addr()?, listener)));
    listener.map(|(bound, listener)| (listener, bound)).map_err(|error| Error::Listen(address, error))
}
