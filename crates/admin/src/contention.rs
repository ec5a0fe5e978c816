//! Asking the root's leader what sections have conflicted on.

use std::time::{Duration, Instant};

use holdfast_transport::Event;
use holdfast_wire::contention::Recent;
use holdfast_wire::{Message, Peer};

use crate::surveyor::TIMEOUT;
use crate::{Survey, Surveyor};

/// Enough for an election to end meanwhile.
const ASKS: usize = 5;

impl Surveyor {
    /// What programs have reported in the last `period`. None if the root has no leader in reach.
    pub fn contention(&mut self, survey: &Survey, period: Duration) -> Option<Recent> {
        let mut answer = None;
        for _ in 0..ASKS {
            for node in survey.view.root.hosts() {
                self.endpoint.send(Peer::Node(node), &Message::AskContention(period));
            }
            let deadline = Instant::now() + TIMEOUT + self.patience;
            while let Some(left) = deadline.checked_duration_since(Instant::now()) {
                self.endpoint.poll(left, |event| {
                    if let Event::Message(Peer::Node(_), Message::Contention(recent)) = event {
                        answer = Some(*recent);
                    }
                });
                if answer.is_some() {
                    return answer;
                }
            }
        }
        None
    }
}
