//! The events of a section's way from its stamp to its outcome, and the messages that stand for them.
//!
//! Tests name these events, and not the messages, so a change of the commit protocol changes this file alone. An
//! [`Envelope`] is an event on its way: a test waits for it, holds it back, or delivers it later.

use holdfast_sim::world::Envelope;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::message::{
    Acks, Decision, HomeReply, HomeRequest, Prepare, Read, RequestId, RootReply, RootRequest, Testimony, Vote,
};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::Reading;
use holdfast_wire::voucher::Voucher;
use holdfast_wire::{HomeId, Message, Time};

fn request_in(envelope: &Envelope) -> Option<&HomeRequest> {
    let Message::ToHome(_, request, _) = &envelope.message else { return None };
    Some(request)
}

fn reply_in(envelope: &Envelope) -> Option<&HomeReply> {
    let Message::FromHome(_, reply, _) = &envelope.message else { return None };
    Some(reply)
}

/// Whether it is any request to this home.
pub fn is_to_home(envelope: &Envelope, home: HomeId) -> bool {
    matches!(envelope.message, Message::ToHome(to, ..) if to == home)
}

/// Whether it is any reply from this home.
pub fn is_from_home(envelope: &Envelope, home: HomeId) -> bool {
    matches!(envelope.message, Message::FromHome(from, ..) if from == home)
}

// The stamp.

/// A replica of the root answers a request for a stamp: its leader with the stamp, and the others with their terms.
pub fn is_stamp(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FromRoot(RootReply::Stamp { .. }))
}

/// The stamp that the root's leader grants.
pub fn stamp_in(envelope: &Envelope) -> Option<Time> {
    let Message::FromRoot(RootReply::Stamp { grant, .. }) = &envelope.message else { return None };
    grant.as_ref().map(|grant| grant.stamp.time())
}

// Reads.

pub fn read_in(envelope: &Envelope) -> Option<&Read> {
    let HomeRequest::Read(_, read) = request_in(envelope)? else { return None };
    Some(read)
}

pub fn is_read(envelope: &Envelope) -> bool {
    read_in(envelope).is_some()
}

/// A read asks for some of the page in which this offset lies.
pub fn is_read_of(envelope: &Envelope, offset: u64) -> bool {
    read_in(envelope).is_some_and(|read| read.extents.iter().any(|it| it.page == offset / PAGE_BYTES as u64))
}

/// A home answers a read with its bytes.
pub fn is_data(envelope: &Envelope) -> bool {
    matches!(reply_in(envelope), Some(HomeReply::Data { .. }))
}

/// A home says that a read waits its turn.
pub fn is_queued(envelope: &Envelope) -> bool {
    matches!(reply_in(envelope), Some(HomeReply::Queued(_)))
}

/// A try asks whether what it has read is still current.
pub fn asks_to_confirm(envelope: &Envelope) -> bool {
    matches!(request_in(envelope), Some(HomeRequest::Confirm { .. }))
}

pub fn is_confirmation(envelope: &Envelope) -> bool {
    matches!(reply_in(envelope), Some(HomeReply::Confirmed { .. }))
}

/// Until when a confirmation holds, for the test to change.
pub fn confirmed_until_mut(envelope: &mut Envelope) -> &mut Promised {
    let Message::FromHome(_, HomeReply::Confirmed { until, .. }, _) = &mut envelope.message else {
        panic!("no confirmation")
    };
    until
}

/// A program renews its tries' claims.
pub fn is_renewal(envelope: &Envelope) -> bool {
    matches!(request_in(envelope), Some(HomeRequest::Renew(_)))
}

// Prepares.

pub fn prepare_in(envelope: &Envelope) -> Option<&Prepare> {
    let HomeRequest::Prepare(prepare) = request_in(envelope)? else { return None };
    Some(prepare)
}

/// For the test to change.
pub fn prepare_mut(envelope: &mut Envelope) -> &mut Prepare {
    let Message::ToHome(_, HomeRequest::Prepare(prepare), _) = &mut envelope.message else {
        panic!("no prepare")
    };
    prepare
}

pub fn is_any_prepare(envelope: &Envelope) -> bool {
    prepare_in(envelope).is_some()
}

pub fn is_prepare(envelope: &Envelope, home: HomeId) -> bool {
    is_any_prepare(envelope) && is_to_home(envelope, home)
}

/// A coordinator asks whether its prepare has got through.
pub fn is_barrier(envelope: &Envelope) -> bool {
    matches!(request_in(envelope), Some(HomeRequest::Barrier(_)))
}

/// A leader answers a barrier, with this reading of its clock.
pub fn passed_at(envelope: &Envelope) -> Option<Reading> {
    let HomeReply::Passed(_, reading) = reply_in(envelope)? else { return None };
    Some(*reading)
}

// Votes.

/// A home's vote, as its leader tells it.
pub fn vote_in(envelope: &Envelope) -> Option<Vote> {
    let HomeReply::Vote(_, vote) = reply_in(envelope)? else { return None };
    Some(*vote)
}

/// The vote of this home only.
pub fn vote_of(envelope: &Envelope, home: HomeId) -> Option<Vote> {
    vote_in(envelope).filter(|_| is_from_home(envelope, home))
}

/// One replica reports that it has logged a yes.
pub fn is_logged_yes(envelope: &Envelope) -> bool {
    matches!(reply_in(envelope), Some(HomeReply::Held { .. }))
}

/// Anything from which a coordinator may learn of a yes.
pub fn is_yes(envelope: &Envelope) -> bool {
    matches!(vote_in(envelope), Some(Vote::Yes(_))) || is_logged_yes(envelope)
}

// Decisions and outcomes.

pub fn decision_in(envelope: &Envelope) -> Option<(TryKey, Decision)> {
    let HomeRequest::Decide(key, decision) = request_in(envelope)? else { return None };
    Some((*key, *decision))
}

pub fn is_decision(envelope: &Envelope, home: HomeId) -> bool {
    decision_in(envelope).is_some() && is_to_home(envelope, home)
}

/// A participant asks another what it knows of a try. This is the time that the asker proposed.
pub fn inquirers_proposal(envelope: &Envelope) -> Option<Time> {
    let HomeRequest::Inquire { proposal, .. } = request_in(envelope)? else { return None };
    Some(*proposal)
}

pub fn asker_in(envelope: &Envelope) -> Option<HomeId> {
    let HomeRequest::Inquire { asker, .. } = request_in(envelope)? else { return None };
    Some(*asker)
}

pub fn is_inquiry(envelope: &Envelope) -> bool {
    inquirers_proposal(envelope).is_some()
}

/// A participant answers an inquiry.
pub fn is_testimony(envelope: &Envelope) -> bool {
    matches!(request_in(envelope), Some(HomeRequest::Testimony { .. }))
}

/// A program asks a try's witness for the outcome.
pub fn question_in(envelope: &Envelope) -> Option<(RequestId, TryId)> {
    let HomeRequest::AskOutcome(request, id) = request_in(envelope)? else { return None };
    Some((*request, *id))
}

pub fn asks_witness(envelope: &Envelope) -> bool {
    question_in(envelope).is_some()
}

/// Whether it asks anybody to settle a try.
pub fn is_settling(envelope: &Envelope) -> bool {
    is_inquiry(envelope) || asks_witness(envelope)
}

/// The witness's answer, and to which question.
pub fn outcome_in(envelope: &Envelope) -> Option<(RequestId, Outcome)> {
    let HomeReply::Outcome(request, outcome, ..) = reply_in(envelope)? else { return None };
    Some((*request, *outcome))
}

/// A program tells a witness which outcomes it has learnt.
pub fn acks_in(envelope: &Envelope) -> Option<&Acks> {
    let HomeRequest::Acknowledge(acks) = request_in(envelope)? else { return None };
    Some(acks)
}

pub fn is_acknowledgement(envelope: &Envelope) -> bool {
    acks_in(envelope).is_some()
}

// Events of a test's own making.

/// With a voucher for whatever time the request names.
pub fn vouched(home: HomeId, request: HomeRequest) -> Message {
    let voucher = Voucher::of(request.followed_time());
    Message::ToHome(home, request, voucher)
}

/// Of no epoch.
pub fn forged_ask_for_stamp(above: Time) -> Message {
    Message::ToRoot(RootRequest::AskStamp { ask: 0, epoch: None, above })
}

pub fn forged_prepare(home: HomeId, prepare: Prepare) -> Message {
    vouched(home, HomeRequest::Prepare(prepare))
}

pub fn forged_vote(home: HomeId, key: TryKey, vote: Vote) -> Message {
    Message::from_home(home, HomeReply::Vote(key, vote))
}

pub fn forged_decision(home: HomeId, key: TryKey, decision: Decision) -> Message {
    vouched(home, HomeRequest::Decide(key, decision))
}

pub fn forged_testimony(home: HomeId, key: TryKey, from: HomeId, testimony: Testimony) -> Message {
    vouched(home, HomeRequest::Testimony { key, from, testimony })
}

pub fn forged_acks(home: HomeId, acks: Acks) -> Message {
    vouched(home, HomeRequest::Acknowledge(Box::new(acks)))
}

/// The same answer of a home, in another timeline.
pub fn said_within(timeline: TimelineId, envelope: Envelope) -> Envelope {
    let Message::FromHome(home, reply, _) = envelope.message else { panic!("it is no home's answer") };
    Envelope { message: Message::from_home_within(timeline, home, reply), ..envelope }
}
