//! Reading a few bytes of the space without joining the cluster. They are a hint, and not from one time.

use std::time::Instant;

use holdfast_transport::Event;
use holdfast_wire::message::{HomeReply, HomeRequest, Read, When};
use holdfast_wire::space::Extent;
use holdfast_wire::voucher::Voucher;
use holdfast_wire::{Message, Peer};

use crate::surveyor::TIMEOUT;
use crate::{NodeState, Status, Surveyor};

impl Surveyor {
    /// The bytes of each extent, from the leaders that the last `status` shows. None unless all of those answer.
    pub fn peek(&mut self, extents: &[Extent], status: &Status) -> Option<Vec<Vec<u8>>> {
        let is_up = |node: &_| status.nodes.iter().any(|it| it.id == *node && it.state == NodeState::Up);
        for (request, &extent) in (0..).zip(extents) {
            let home = self.view.home_of(extent.page);
            let leader = status.homes[home as usize].leader.filter(is_up)?;
            let read = HomeRequest::Read(request, Read::new(When::Peek, [extent].into_iter().collect()));
            self.endpoint.send(Peer::Node(leader), &Message::ToHome(home, read, Voucher::NONE));
        }
        let deadline = Instant::now() + TIMEOUT;
        let mut answers = vec![None; extents.len()];
        while answers.contains(&None) {
            self.endpoint.poll(deadline.checked_duration_since(Instant::now())?, |event| {
                if let Event::Message(_, Message::FromHome(_, HomeReply::Data { request, bytes, .. }, _)) =
                    event
                    && let Some(answer) = answers.get_mut(request as usize)
                {
                    *answer = Some(bytes.to_vec());
                }
            });
        }
        answers.into_iter().collect()
    }
}
