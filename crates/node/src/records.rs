//! Keeps the note and the markers in step with the node, and tells the node what they hold.

use std::path::Path;
use std::time::Instant;

use holdfast_server::node::Node;
use holdfast_wire::Now;
use holdfast_wire::keys::Withdrawals;
use holdfast_wire::tenure::{ByGroup, Tenancy};

use crate::marker::{Markers, Progress};
use crate::note::NoteFile;
use crate::scribe::PATIENCE;
use crate::tenure::{Tenant, Tenures};

pub struct Records {
    note: NoteFile,
    /// None in a salvage.
    markers: Option<Markers>,
    tenant: Tenant,
    /// The groups for which the markers' files named another directory at the start, be it the one of which this is a copy.
    named_another: ByGroup<bool>,
    path: String,
    takeover: Option<Takeover>,
    is_noted: bool,
}

/// One that the markers are being told of.
struct Takeover {
    tenures: Tenures,
    began: Now,
    /// The markers named another directory, which would still count if none of them were written.
    needs_a_marker: bool,
}

impl Records {
    /// Call it before the node's first round.
    pub fn new(
        note: NoteFile,
        markers: Option<Markers>,
        tenant: Tenant,
        dir: &Path,
        node: &mut Node,
    ) -> Records {
        let path = dir.canonicalize().as_deref().unwrap_or(dir).display().to_string();
        let marked = markers.as_ref().map(|it| it.tenures().clone()).unwrap_or_default();
        let named_another = marked.zip(&marked, |it, _| it.is_some_and(|it| it.tenant != tenant));
        let mut records =
            Records { note, markers, tenant, named_another, path, takeover: None, is_noted: false };
        if let Some(markers) = &mut records.markers {
            if records.note.note_path(&records.path) {
                records.note.record(&tenant.presumed_tenures(markers.tenures(), node.newest_view_version()));
            }
            // They may be lost, or old.
            markers.record(records.note.tenures(), &records.path);
            node.handle_tenancies(tenancies(tenant, &records.note, markers));
            if node.tenancies().values().any(|it| it == Tenancy::Former) {
                tracing::warn!(
                    other = markers.last_path(),
                    "this node last served from another directory, which a mount may hide. This one counts as empty until it has caught up"
                );
            }
        }
        records
    }

    /// Whether a write of the note was due when it was last followed.
    pub fn owes_note(&self) -> bool {
        !self.is_noted && !self.note.is_spared()
    }

    /// For the markers. The directory has a [file of its own](crate::revoked) for them.
    pub fn note_revoked(&mut self, withdrawals: &Withdrawals) {
        if let Some(markers) = &mut self.markers {
            markers.withdraw(withdrawals);
        }
    }

    pub fn follow(&mut self, node: &mut Node, now: Now) {
        if node.registered_at().is_some() {
            self.note.stop_sparing();
            if let Some(markers) = &mut self.markers {
                markers.stop_sparing();
            }
        }
        self.follow_markers(node, now);
        self.is_noted = self.note.follow(node.note());
        if self.is_noted {
            node.handle_noted();
        }
    }

    fn follow_markers(&mut self, node: &mut Node, now: Now) {
        let Some(markers) = self.markers.as_mut().filter(|_| node.note().history.is_founded()) else {
            return;
        };
        if self.takeover.is_none() && node.tenancies().values().any(|it| it != Tenancy::Current) {
            self.takeover = Takeover::begin(self.tenant, markers.tenures(), &self.named_another, node, now);
            if let Some(takeover) = &self.takeover {
                markers.record(&takeover.tenures, &self.path);
            }
        }
        let progress = markers.follow(node.note());
        if let Some(takeover) = self.takeover.take_if(|it| it.is_done(progress, now)) {
            self.note.record(&takeover.tenures);
            node.handle_tenancies(tenancies(self.tenant, &self.note, markers));
        }
    }

    /// Before the node stops.
    pub fn finish(&mut self, deadline: Instant) {
        self.note.finish(deadline);
        if let Some(markers) = &mut self.markers {
            markers.finish(deadline);
        }
    }
}

fn tenancies(tenant: Tenant, note: &NoteFile, markers: &Markers) -> ByGroup<Tenancy> {
    note.tenures().zip(markers.tenures(), |own, marked| tenant.tenancy(own, marked))
}

impl Takeover {
    /// Once all of the node's replicas have caught up it takes every group, so that a new replica need not wait for the markers.
    fn begin(
        tenant: Tenant,
        known: &Tenures,
        named_another: &ByGroup<bool>,
        node: &Node,
        now: Now,
    ) -> Option<Takeover> {
        let due = Vec::from_iter(node.groups_awaiting_marker());
        let needs_a_marker = due.iter().any(|&group| named_another.of(group));
        let groups = (!node.has_caught_up_everywhere()).then_some(due);
        if groups.as_ref().is_some_and(Vec::is_empty) {
            return None;
        }
        let needs_a_marker = needs_a_marker || groups.is_none() && named_another.rest;
        Some(Takeover {
            tenures: tenant.take_over(groups, known, node.newest_view_version()),
            began: now,
            needs_a_marker,
        })
    }

    fn is_done(&self, progress: Progress, now: Now) -> bool {
        (progress.is_any_written || !self.needs_a_marker)
            && (!progress.is_any_pending || now >= self.began + PATIENCE)
    }
}
