//! The timestamp oracle: it issues stamps, and the leases that go with them.
//!
//! A stamp must be above every stamp of an earlier round, whichever leader gave it. Logging each would cost a flush, so a leader logs
//! a ceiling far ahead, and issues from memory below the ceiling that is applied. Its successor starts at that ceiling.

use holdfast_replication::Leadership;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::Epoch;
use holdfast_wire::lease::Lease;
use holdfast_wire::message::Grant;
use holdfast_wire::time::Time;
use holdfast_wire::view::Change;
use holdfast_wire::voucher::Voucher;

use super::leases::Leases;
use super::{Command, State};
use crate::host::Host;

/// The root's ceiling rises in steps this many times a home's, so that passing a home's seldom needs one.
const CEILING_STEPS: u64 = 16;

#[derive(Debug)]
pub(super) struct Issuer {
    /// How many stamps have been issued. None until this leader's first ceiling is applied. It never goes down.
    issued: Option<u64>,
    /// All asks of one round share a stamp, since none of its answers leaves before the round ends.
    issued_this_round: bool,
    /// Where this leader's stamps start, or will have to leap. The ceiling is kept above it.
    start: u64,
    /// The highest that this leader has logged.
    logged_ceiling: u64,
    leases: Leases,
    /// How often a home had been forced on in the last view.
    losses: u64,
}

impl Issuer {
    pub fn new(state: &State, cx: &Host) -> Issuer {
        Issuer {
            issued: None,
            issued_this_round: false,
            start: state.ceiling_count(),
            logged_ceiling: 0,
            leases: Leases::new(cx.shared.config.lease_stamps, &state.ceiling, &state.view),
            losses: state.view.forcing.losses,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.issued.is_some()
    }

    pub fn latest(&self) -> Time {
        Time::of_stamp(self.issued.unwrap_or(0))
    }

    pub fn promised(&self, state: &State) -> Promised {
        state.ceiling.cap(self.latest())
    }

    pub fn lease(&mut self, state: &State) -> Lease {
        self.leases.give(self.latest(), &state.ceiling)
    }

    pub fn grant(
        &mut self,
        epoch: Option<Epoch>,
        above: Time,
        at_risk: Vec<Epoch>,
        leadership: &Leadership,
        state: &State,
    ) -> Option<Grant> {
        let next = self.issued? + u64::from(!self.issued_this_round);
        let count = next.max(above.stamp_count() + 1);
        if count > state.ceiling_count() {
            // The asker asks again, and by then the ceiling has been raised past this.
            self.start = self.start.max(count);
            return None;
        }
        self.issued = Some(count);
        self.issued_this_round = true;
        let stamp = self.promised(state);
        assert!(stamp.time() > above, "a stamp is above what its asker has seen");
        Some(Grant {
            stamp,
            voucher: Voucher::of(stamp.time()).within(state.view.timeline),
            lease: self.lease(state),
            voters: leadership.voters.to_vec(),
            view_version: state.view.version,
            map_version: state.view.map_version,
            fenced: epoch.is_some_and(|epoch| state.view.is_fenced(epoch)),
            at_risk,
            readings: Vec::new(),
        })
    }

    /// This leader's first ceiling is what lets it serve.
    pub fn note_ceiling(&mut self) {
        self.issued.get_or_insert(self.start);
    }

    /// Call as soon as the change is applied, before anybody can hear of it.
    pub fn note_change(&mut self, change: &Change, state: &State) {
        self.leases.follow_view(&state.view);
        self.leap_past_leases();
        // The ceiling has [leapt](holdfast_wire::view::forcing::LEAP_OF_A_LOSS), and the stamps go on from it as a successor's would.
        if std::mem::replace(&mut self.losses, state.view.forcing.losses) < self.losses {
            self.start = self.start.max(state.ceiling_count());
            self.issued = self.issued.map(|_| state.ceiling_count());
        }
        if let (Change::Moved { since, .. } | Change::Mapped { since, .. }, Some(issued)) =
            (change, &mut self.issued)
        {
            *issued = since.stamp_count().max(*issued);
        }
    }

    /// A live epoch has heard of the time `known`.
    pub fn hear(&mut self, epoch: Epoch, known: Time) {
        self.leases.hear(epoch, known);
    }

    /// The epoch's fence is slow to commit.
    pub fn doubt(&mut self, epoch: Epoch) {
        self.leases.doubt(epoch);
        self.leap_past_leases();
    }

    fn leap_past_leases(&mut self) {
        self.issued = self.issued.map(|issued| issued.max(self.leases.floor().stamp_count()));
    }

    /// The stamps will leap to `time`, and the ceiling has to be there first. Returns whether it is.
    pub fn prepare_leap(&mut self, time: Time, state: &State) -> bool {
        self.start = self.start.max(time.stamp_count());
        time.stamp_count() <= state.ceiling_count()
    }

    /// Only a false voucher puts a home's clock ahead. New stamps must not miss what commits there.
    pub fn catch_up_with(&mut self, settled_below: Time, state: &State) {
        if settled_below.stamp_count() > self.latest().stamp_count() {
            self.start = self.start.max(settled_below.stamp_count());
            self.issued = self.issued.max(Some(settled_below.stamp_count().min(state.ceiling_count())));
        }
    }

    /// Returns a higher ceiling to log, if the last is half used up.
    pub fn end_round(&mut self, cx: &Host) -> Option<Command> {
        self.issued_this_round = false;
        let needed = self.issued.unwrap_or(0).max(self.start) + cx.shared.config.lease_stamps;
        let step = cx.shared.config.ceiling_step * CEILING_STEPS;
        let last = if cx.shared.is_salvage { u64::MAX } else { Time::LAST_STAMP };
        if last.min(needed + step / 2) > self.logged_ceiling {
            self.logged_ceiling = last.min(needed + step);
            if self.logged_ceiling == last {
                tracing::error!(
                    "the stamps are running out, and the cluster will stop. Salvage it, and restore that into a new one"
                );
            }
            return Some(Command::Ceiling(self.logged_ceiling));
        }
        None
    }
}
