//! Going from one [timeline](holdfast_wire::identity::TimelineId) to another.
//!
//! If every node is put back to a snapshot, stamps, terms and versions recur with other meanings. Nobody can tell that from a power
//! loss, so a coordinator treats both alike. It takes nothing from another timeline but a whole view. With that it ends its open
//! tries, settles its commits, and begins with an empty cache. It keeps its epoch if the new view has that as its own.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::Epoch;
use holdfast_wire::message::RootReply;
use holdfast_wire::time::Time;
use holdfast_wire::view::{View, ViewUpdate};
use holdfast_wire::voucher::Voucher;

use super::Coordinator;
use crate::buffers::take_where;
use crate::port::Failure;

/// The root's leader has spoken in another timeline, and had got as far as `time`.
#[derive(Clone, Copy)]
pub struct Rumour {
    time: Time,
    voucher: Voucher,
}

impl<T> Coordinator<T> {
    /// If it is not, the next beat asks for the whole view.
    #[inline]
    pub(super) fn is_of_own_timeline(&mut self, reply: &RootReply) -> bool {
        let (time, voucher) = match reply {
            RootReply::Stamp { grant: Some(grant), .. } => (grant.stamp.time(), grant.voucher),
            RootReply::Beaten { latest, voucher, .. } => (latest.time(), *voucher),
            RootReply::Joined { .. } => (Time::ZERO, Voucher::NONE),
            RootReply::JoinedWithin(timeline, ..) => (Time::ZERO, Voucher::NONE.within(*timeline)),
            RootReply::Stamp { grant: None, .. }
            | RootReply::Hearsay(_)
            | RootReply::Proved(_)
            | RootReply::Pulse(_)
            | RootReply::CellPulse(_) => return true,
        };
        if voucher.timeline() == self.view().timeline {
            self.rumour = None;
            return true;
        }
        if self.rumour.replace(Rumour { time, voucher }).is_none() {
            self.membership.ask_for_whole_view(&self.clock, &mut self.router);
        }
        false
    }

    /// Timelines have no order. To enter one that is over costs only time, but a node whose copy is merely old should not cause that.
    pub(super) fn take_whole_view(&mut self, view: Box<View>) {
        if view.timeline == self.view().timeline {
            return self.update_view(&ViewUpdate::Whole(view));
        }
        let rumour = self.rumour.take_if(|it| it.voucher.timeline() == view.timeline);
        if rumour.is_some() || view.version > self.view().version {
            self.enter_timeline(*view, rumour);
        }
    }

    fn enter_timeline(&mut self, view: View, rumour: Option<Rumour>) {
        let timeline = view.timeline;
        tracing::debug!(?timeline, "the root has begun a timeline");
        let holder = |view: &View| Some(view.computes.get(&self.membership.epoch()?)?.peer);
        let loses_epoch = self.membership.epoch().is_some()
            && holder(&view).is_none_or(|it| Some(it) != holder(self.view()));
        let kept = self.membership.epoch().filter(|_| !loses_epoch);
        let name_in =
            |epoch| self.view().computes.get(&epoch).map_or(self.membership.voice().name, |it| it.peer);
        let lost = self.shared.own_epochs().into_iter().filter(|&it| Some(it) != kept && !view.is_fenced(it));
        self.lost_epochs = lost.map(|epoch| (epoch, name_in(epoch))).collect();
        self.shared.size.enter(&view, rumour.is_some());

        self.router.enter_timeline(view, self.first_cache.for_timeline(timeline), &mut self.clock);
        if let Some(Rumour { time, voucher }) = rumour {
            self.router.cache.keep_voucher(time, voucher);
            self.shared.learn_time(time, &self.router.cache);
        }
        if loses_epoch {
            self.membership.end_epoch(&self.clock);
        }
        self.disown_lost_epochs();
        self.end_all_tries();
        self.tries.forget_horizon();
        for waiter in std::mem::take(&mut self.stamp_waiters) {
            self.completions.push(waiter.ticket, Err(Failure::Fenced));
        }
        self.rounds.sweep(None, &mut self.tries, &self.clock, &mut self.router, &mut self.completions);
        self.voting.forget_votes();
        self.notices.restart(&mut self.completions);
        self.listener.drop_messages();
        self.membership.prove_again();
        self.membership.beat_now(&self.clock);
    }

    /// Once another program has such an epoch, acknowledgements in its name would make the witnesses forget the other's outcomes.
    /// And the other's tries, loads and claims would pass for this one's.
    pub(super) fn disown_lost_epochs(&mut self) {
        let view = self.router.view();
        let is_anothers = |&mut (epoch, name): &mut (Epoch, u64)| {
            view.computes.get(&epoch).is_some_and(|holder| holder.peer != name)
                && !planted(Bug::LostEpochSpokenFor)
        };
        for (epoch, _) in take_where(&mut self.lost_epochs, is_anothers) {
            self.shared.disown(epoch);
            self.outcomes.disown(epoch);
            let (calls, mut around) = self.calling();
            calls.disown(epoch, &mut around);
        }
    }
}
