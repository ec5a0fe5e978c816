//! Stopping the world at a chosen message, and holding messages back: for scripted scenarios, and for faults
//! that strike in the middle of a commit, an election or a copy.

use holdfast_wire::{Message, Peer};

use super::identity::ANY_HISTORY;
use super::trace::Brief;
use super::{Input, World};
use crate::Micros;

const MAX_ECHOES: usize = 128;

/// A message as a script sees it, with the processes at its two ends, however it travels between them.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The process that made the message, and not a gateway on its way.
    pub from: Peer,
    /// The process that it is meant for.
    pub to: Peer,
    /// Decoded, so that a script can match on it or deliver it again.
    pub message: Message,
}

impl World {
    /// Runs until the end of a round that sends a message which is `wanted`, for at most `limit`. The message
    /// is then on its way.
    pub fn run_until_sent(
        &mut self,
        limit: Micros,
        wanted: impl FnMut(&Envelope) -> bool + 'static,
    ) -> Option<Envelope> {
        self.ambush = Some(Box::new(wanted));
        self.run_for(limit);
        self.ambush = None;
        self.ambushed.take()
    }

    /// From now on the messages that are `wanted` don't arrive, and are kept.
    pub fn intercept(&mut self, wanted: impl FnMut(&Envelope) -> bool + 'static) {
        self.interceptor = Some(Box::new(wanted));
    }

    /// What has been kept so far, oldest first.
    pub fn intercepted(&self) -> &[Envelope] {
        &self.intercepted
    }

    /// Returns what was kept.
    pub fn stop_intercepting(&mut self) -> Vec<Envelope> {
        self.interceptor = None;
        std::mem::take(&mut self.intercepted)
    }

    /// Hands a message to its receiver now, whatever the state of the network.
    pub fn deliver(&mut self, Envelope { from, to, message }: &Envelope) {
        self.say(format_args!("*** {} > {} at last: {}", Brief(*from), Brief(*to), Brief(message)));
        let mut packet = vec![ANY_HISTORY];
        message.write(&mut packet);
        self.arrive(*to, Input::Packet(*from, packet));
    }

    /// Shows a message to the ambush and the interceptor. Returns whether it was intercepted.
    pub(super) fn waylay(&mut self, envelope: &Envelope) -> bool {
        self.consider_a_move(envelope);
        if let (Some(echoes), Message::ToHome(..)) = (&mut self.echoes, &envelope.message) {
            echoes.truncate(MAX_ECHOES - 1);
            echoes.push_front(envelope.clone());
        }
        if self.ambushed.is_none() && self.ambush.as_mut().is_some_and(|wanted| wanted(envelope)) {
            self.ambushed = Some(envelope.clone());
        }
        let intercepted = self.interceptor.as_mut().is_some_and(|wanted| wanted(envelope));
        if intercepted {
            self.intercepted.push(envelope.clone());
        }
        intercepted
    }
}
