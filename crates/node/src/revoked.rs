//! The file `revoked` in a node's directory: the keys that it refuses.
//!
//! It has no copy. A node that has lost it learns them again from the first peer that it links to.

use std::io::{ErrorKind, Read};
use std::path::Path;
use std::sync::Arc;

use holdfast_storage::DirHandle;
use holdfast_transport::Endpoint;
use holdfast_wire::keys::Revocations;
use holdfast_wire::{Now, message};
use rustix::fs::OFlags;

use crate::note::{RETRY_AFTER, checked_body, write_in};

const NAME: &str = "revoked";
const FORMAT: u8 = 1;

pub struct RevokedFile {
    dir: Arc<DirHandle>,
    retry_at: Now,
}

impl RevokedFile {
    /// Tells the endpoint what the file holds. Call it before the first poll.
    pub fn recall(dir: Arc<DirHandle>, endpoint: &mut Endpoint) -> RevokedFile {
        let mut bytes: Vec<u8> = Vec::new();
        let read = dir.open_file(NAME, OFlags::RDONLY).and_then(|mut file| file.read_to_end(&mut bytes));
        match read.map(|_| parse(&bytes)) {
            Ok(Some(revocations)) => endpoint.revoke(&revocations),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            _ => tracing::warn!(path = NAME, "damaged or unreadable, and will be learnt from the peers"),
        }
        RevokedFile { dir, retry_at: Now::ZERO }
    }

    /// Waits for the disk, but only when the revocations have changed, which is rare.
    #[inline]
    pub fn follow(&mut self, endpoint: &mut Endpoint, now: Now) {
        let Some(revocations) = endpoint.unsaved_revocations().filter(|_| now >= self.retry_at) else {
            return;
        };
        match write_in(&self.dir, Path::new(NAME), &(FORMAT, revocations)) {
            Ok(()) => endpoint.note_revocations_saved(),
            Err(error) => {
                tracing::warn!(%error, path = NAME, "cannot write, and will keep trying");
                self.retry_at = now + RETRY_AFTER;
            }
        }
    }
}

fn parse(bytes: &[u8]) -> Option<Revocations> {
    let ((format, revocations), _) = message::decode::<(u8, Revocations)>(checked_body(bytes)?).ok()?;
    (format == FORMAT).then_some(revocations)
}
