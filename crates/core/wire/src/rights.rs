//! What each [role](crate::role) may say to a node.

use crate::copies::process_of;
use crate::ids::Peer;
use crate::message::{HomeRequest, Message, RootRequest, When};
use crate::role::Role;
use crate::time::Time;
use crate::view::View;
use crate::view::restores::Purpose;

/// The least that a message's sender must be. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    ReadOnly,
    Program,
    Operator,
    Node,
}

impl Peer {
    /// Whether a node with this `view` acts on the message. Every message passes here, however it has travelled.
    #[inline]
    pub fn may_send(self, message: &Message, view: &View) -> bool {
        match self.role() {
            Role::Node(_) => true,
            Role::Operator => rank_of(message) <= Rank::Operator,
            Role::Program => rank_of(message) <= Rank::Program,
            Role::ReadOnly if matches!(message, Message::ToRoot(RootRequest::Replaying { .. })) => {
                self.has_node_key()
            }
            Role::ReadOnly => {
                rank_of(message) == Rank::ReadOnly && !may_speak_for_another(self, message, view)
            }
        }
    }

    /// Whether its word on a time or a delay is believed. One that may write can do worse than lie about those.
    #[inline]
    pub fn is_trusted(self) -> bool {
        self.role() != Role::ReadOnly
    }

    /// How far the stamps leap if it asks for one `above` this time. Any new stamp is above a true time without a leap.
    #[inline]
    pub fn stamp_floor(self, above: Time) -> Time {
        if self.is_trusted() { above } else { Time::ZERO }
    }
}

/// A beat in another's name would have that fenced.
#[cold]
fn may_speak_for_another(reader: Peer, message: &Message, view: &View) -> bool {
    let epoch = match message {
        Message::ToRoot(RootRequest::Beat(beat)) => beat.epoch,
        _ => return false,
    };
    let Some(holder) = view.computes.get(&epoch) else { return epoch >= view.next_epoch };
    // The names that release 0.2 gave say nothing of the key.
    let has_other_key = epoch > view.last_early_reader
        && matches!(reader, Peer::Compute(name) if process_of(name) != process_of(holder.peer));
    has_other_key || Peer::Compute(holder.peer).role() != Role::ReadOnly
}

// No wildcards in these three, so that a new kind of message does not compile until it has a rank.
#[inline]
#[deny(clippy::wildcard_enum_match_arm)]
fn rank_of(message: &Message) -> Rank {
    use Message::*;
    match message {
        ToHome(_, request, _) => rank_at_home(request),
        ToRoot(request) => rank_at_root(request),
        WhoLeads(_) | AskStatus { .. } | AskContention(_) | TestBytes(_) => Rank::ReadOnly,
        // What these hold is checked once it is unpacked.
        MessageBatch(_) | Piece(_) => Rank::ReadOnly,
        ForceRoot(..) | GiveUp(_) | Keys(_) | AskSearch(..) => Rank::Operator,
        // They have the node read and write files.
        Jobs { .. } => Rank::Operator,
        JobReport(_) => Rank::Node,
        FromHome(..) | FromRoot(_) | Leads(..) | NotLeader(..) | Status(_) | PieceReceipt(_) => Rank::Node,
        Replica(_) | PassOn(..) | Probe(_) | Nodes(_) | ExpectSilence(_) | Search(..) => Rank::Node,
        ColdPages(_) | Stolen(_) | Contention(_) => Rank::Node,
    }
}

#[inline]
#[deny(clippy::wildcard_enum_match_arm)]
fn rank_at_home(request: &HomeRequest) -> Rank {
    use HomeRequest::*;
    match request {
        Read(_, read) => match read.when {
            When::Snapshot(_) | When::Peek => Rank::ReadOnly,
            // It may claim lines, and so hold writers up.
            When::Latest { .. } => Rank::Program,
        },
        Confirm { .. } | Watch { .. } | AskChanges { .. } | FetchAhead(_) => Rank::ReadOnly,
        List(..) | Scan { .. } | ReadAhead(..) => Rank::ReadOnly,
        Prepare(_) | Decide(..) | Release(_) | Renew(_) | Echo(..) | Barrier(_) => Rank::Program,
        Schedule(..) | Unschedule(_) => Rank::Program,
        // Asking for an outcome aborts a try that is still open.
        AskOutcome(..) | Acknowledge(_) | Executor(_) | Caller(_) => Rank::Program,
        Inquire { .. } | Testimony { .. } | AskMark { .. } | Mark(..) | Load(_) | Loaded { .. } => Rank::Node,
        Reclaim(_) => Rank::Node,
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
fn rank_at_root(request: &RootRequest) -> Rank {
    use RootRequest::*;
    match request {
        Join { purpose, .. } => match purpose {
            Purpose::Backup => Rank::ReadOnly,
            Purpose::Program | Purpose::RestoreWorker => Rank::Program,
            Purpose::Restore { .. } => Rank::Operator,
        },
        AskStamp { .. } | Beat(_) | Leave(_) | Prove { .. } | SkipEpochs { .. } => Rank::ReadOnly,
        Contention(_) => Rank::Program,
        Follows { .. } => Rank::ReadOnly,
        // They move leaders.
        Findings(_) => Rank::Program,
        MoveSlot { .. } | Order(_) => Rank::Operator,
        // It puts off repairs. A node's key may send it too, though it dials as a command.
        Replaying { .. } => Rank::Operator,
        Report(_) | Gathered(_) => Rank::Node,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Layout, NodeInfo};
    use crate::levels::Level;
    use crate::message::{Beat, decode, encode};
    use crate::view::{Change, ComputeView};

    #[test]
    fn only_a_reader_that_joined_at_level_2_is_known_by_its_key() {
        let node = NodeInfo { address: "db0:7000".into(), domain: String::new() };
        let mut view = View::initial(&Layout::new(vec![node], 1, 1, 1 << 20));
        let [holder, other] = [1, 2].map(|process| Role::ReadOnly.mark(process));
        let joined = |peer| Change::Joined(ComputeView { peer, name: String::new() }, Purpose::Backup);
        let raised = Change::Raised(Level::SECOND);
        for change in [joined(Role::Program.mark(1)), joined(holder), raised.clone(), joined(holder), raised]
        {
            view.apply(&change);
        }
        let mut stored = Vec::new();
        encode(&view, &mut stored);
        let view: View = decode(&stored).unwrap().0;
        let may_beat = |name, epoch| {
            let beat = RootRequest::Beat(Beat { epoch, ..Beat::default() });
            Peer::Compute(name).may_send(&Message::ToRoot(beat), &view)
        };
        assert_eq!([1, 2, 3].map(|epoch| may_beat(holder, epoch)), [false, true, true]);
        assert_eq!([1, 2, 3].map(|epoch| may_beat(other, epoch)), [false, true, false]);
    }
}
