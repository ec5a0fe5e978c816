//! Reading a process's cluster file again, for a new key.
//!
//! Nothing watches the file. It is read when the operator revokes or rotates, and when a peer refuses our key. A thread of its own
//! does that, since the file may be on a server that is slow or down.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use holdfast_wire::Role;

use crate::credentials::Credentials;
use crate::{ClusterFile, ClusterId, KeyError, Waker, spawn_without_signals};

/// Every node passes the same request on to a program.
const BETWEEN_READINGS: Duration = Duration::from_millis(100);

/// What an endpoint uses its file as.
#[derive(Clone, Copy)]
pub enum Use {
    /// In this role, or in none.
    As(Role),
    /// In the first role that the file has, unless that is a [removed node's](KeySource::next_role).
    AsGranted,
}

impl Use {
    pub fn credentials(self, file: &ClusterFile) -> Result<Credentials, KeyError> {
        file.credentials(match self {
            Use::As(role) => role,
            Use::AsGranted => file.role(),
        })
    }
}

pub struct KeySource {
    /// None if the file was not read from a disk, or is a salvage's.
    path: Option<PathBuf>,
    cluster: ClusterId,
    used: Use,
    waker: Waker,
    reading: Option<Receiver<Credentials>>,
    began_at: Option<Instant>,
}

impl KeySource {
    pub fn new(file: &ClusterFile, used: Use, waker: Waker) -> KeySource {
        let path = file.path.clone().filter(|_| !file.salvage);
        KeySource { path, cluster: file.id, used, waker, reading: None, began_at: None }
    }

    /// A file may be for several nodes, and is good for a client while any of them remains.
    pub fn next_role(&self, refused: &Credentials) -> Option<Credentials> {
        let roles = refused.grant.signed.first()?.keys().map(|(key, _)| key.role);
        let next = roles.skip_while(|&role| role != refused.key.role).nth(1)?;
        matches!(self.used, Use::AsGranted).then(|| Credentials::new((*refused.grant).clone(), next).ok())?
    }

    /// Starts to read the file, unless that has just been done. The end wakes the endpoint.
    pub fn read_again(&mut self) {
        let is_fresh = self.is_reading() || self.began_at.is_some_and(|at| at.elapsed() < BETWEEN_READINGS);
        let Some(path) = self.path.clone().filter(|_| !is_fresh) else { return };
        let (cluster, used, waker) = (self.cluster, self.used, self.waker.clone());
        let (result, reading) = mpsc::channel::<Credentials>();
        let read = move || -> Result<Credentials, Box<dyn std::error::Error>> {
            let file = ClusterFile::load(&path)?;
            if file.id != cluster || file.salvage {
                return Err(format!("{} has become another cluster's file", path.display()).into());
            }
            Ok(used.credentials(&file)?)
        };
        let thread = spawn_without_signals("holdfast-keys", move || {
            match read() {
                Ok(credentials) => drop(result.send(credentials)),
                Err(error) => tracing::warn!(%error, "keeping the key in use"),
            }
            drop(result);
            waker.wake();
        });
        self.began_at = Some(Instant::now());
        self.reading = thread.is_ok().then_some(reading);
    }

    #[inline]
    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// What the file holds, if a reading has just found it fit for use.
    pub fn collect(&mut self) -> Option<Credentials> {
        let result = self.reading.as_ref()?.try_recv();
        if !matches!(result, Err(TryRecvError::Empty)) {
            self.reading = None;
        }
        result.ok()
    }
}
