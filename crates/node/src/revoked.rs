//! The file `revoked` in a node's directory: the keys that it refuses.
//!
//! A node that has lost it learns them again from its markers, and which nodes are removed from the first peer that it links to.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use holdfast_storage::DirHandle;
use holdfast_transport::Endpoint;
use holdfast_wire::keys::{Cutoffs, Revocations, Withdrawals};
use holdfast_wire::message;
use rustix::fs::OFlags;

use crate::note::{checked_body, read_from, write_in};
use crate::scribe::Scribe;

const NAME: &str = "revoked";
const FORMAT: u8 = 1;

pub struct RevokedFile(Scribe<Withdrawals>);

impl RevokedFile {
    /// Tells the endpoint what the file holds. Call it before the first poll.
    pub fn recall(dir: Arc<DirHandle>, endpoint: &mut Endpoint) -> RevokedFile {
        let found = read_from(dir.open_file(NAME, OFlags::RDONLY), Path::new(NAME), parse);
        if let Ok(Some(Withdrawals { revocations, cutoffs })) = &found {
            endpoint.revoke(revocations);
            endpoint.cut_off(cutoffs);
        }
        let write = move |it: &Withdrawals| write_in(&dir, Path::new(NAME), &(FORMAT, it));
        RevokedFile(Scribe::new(NAME, None, write).sparing(found.is_err()))
    }

    /// See [`Scribe::sparing`].
    pub fn stop_sparing(&mut self) {
        self.0.stop_sparing();
    }

    /// The endpoint refuses a key at once, and says that it has saved that only when the disk holds it.
    #[inline]
    pub fn follow(&mut self, endpoint: &mut Endpoint) {
        if endpoint.unsaved_revocations().is_some_and(|it| self.0.follow(it)) {
            endpoint.note_revocations_saved();
        }
    }

    pub fn finish(&mut self, endpoint: &Endpoint, deadline: Instant) {
        if let Some(revocations) = endpoint.unsaved_revocations() {
            self.0.finish(revocations, deadline);
        }
    }
}

fn parse(bytes: &[u8]) -> Option<Withdrawals> {
    let ((format, revocations), rest) = message::decode::<(u8, Revocations)>(checked_body(bytes)?).ok()?;
    // Release 0.2 neither writes nor reads these.
    let cutoffs = if rest.is_empty() { Cutoffs::new() } else { message::decode(rest).ok()?.0 };
    (format == FORMAT).then_some(Withdrawals { revocations, cutoffs })
}
