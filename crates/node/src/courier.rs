//! The node's endpoint, and a thread that does its writing while the node is busy.
//!
//! With many peers, sealing and writing a round's packets is much of the round. So such a node, when busy, first reads
//! what has arrived, and works on that while the courier sends the last round's messages. Any other node sends them
//! itself, at once: a light load never waits for a second thread, and a few packets cost less than waking it.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use holdfast_transport::{Endpoint, Event};

use crate::Error;

/// A round that takes in less is over before the courier is awake.
const BUSY_BYTES: u64 = 16 << 10;
const LEAST_CORES: usize = 3;

pub(crate) struct Courier {
    endpoint: Arc<Mutex<Endpoint>>,
    /// None on a machine that has no core to spare. The thread ends when this is dropped.
    bell: Option<SyncSender<()>>,
    is_busy: bool,
}

fn lock(endpoint: &Mutex<Endpoint>) -> MutexGuard<'_, Endpoint> {
    endpoint.lock().expect("the courier has not failed")
}

impl Courier {
    pub fn start(endpoint: Endpoint) -> Result<Courier, Error> {
        let mut courier = Courier { endpoint: Arc::new(Mutex::new(endpoint)), bell: None, is_busy: false };
        if crate::cores() >= LEAST_CORES {
            let ((bell, rings), endpoint) = (sync_channel(1), Arc::downgrade(&courier.endpoint));
            let work =
                move || rings.iter().map_while(|()| endpoint.upgrade()).for_each(|it| lock(&it).flush());
            let spawned = std::thread::Builder::new().name("courier".into()).spawn(work);
            spawned.map_err(|cause| Error::System("start a thread", cause))?;
            courier.bell = Some(bell);
        }
        Ok(courier)
    }

    /// The endpoint, with all earlier rounds' messages sent: by the caller, if the courier has not got to them.
    pub fn endpoint(&self) -> MutexGuard<'_, Endpoint> {
        let mut endpoint = lock(&self.endpoint);
        endpoint.flush();
        endpoint
    }

    pub fn flush(&self) {
        lock(&self.endpoint).flush();
    }

    /// Ends a round: sends its messages now, unless they are to be left for the courier.
    pub fn dispatch(&self, endpoint: &mut Endpoint) {
        if !self.is_busy || self.bell.is_none() {
            endpoint.flush();
        }
    }

    /// The endpoint, with the last round's messages perhaps still queued.
    pub fn unflushed(&self) -> MutexGuard<'_, Endpoint> {
        lock(&self.endpoint)
    }

    /// Has what is queued sent, and waits up to `timeout` for events.
    pub fn exchange(&mut self, timeout: Duration, events: &mut Vec<Event>) {
        let mut endpoint = lock(&self.endpoint);
        let before = endpoint.counters().bytes_received;
        let bell = self.bell.as_ref().filter(|_| self.is_busy && endpoint.has_unflushed());
        match bell {
            Some(_) => endpoint.receive(Duration::ZERO, |event| events.push(event)),
            None => endpoint.poll(timeout, |event| events.push(event)),
        }
        self.is_busy = endpoint.has_many_peers() && endpoint.counters().bytes_received - before >= BUSY_BYTES;
        match bell {
            Some(bell) if self.is_busy => {
                drop(endpoint);
                // If the channel is full, the bell has rung already.
                let _ = bell.try_send(());
            }
            Some(_) => endpoint.flush(),
            None => {}
        }
    }
}
