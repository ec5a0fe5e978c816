//! Interrupting a poll.

use std::sync::Arc;

/// Makes [`Endpoint::poll`](crate::Endpoint::poll) return, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(pub(crate) Arc<mio::Waker>);

impl Waker {
    /// Ends the poll that is under way, or else the next one. Several calls may count as one.
    pub fn wake(&self) {
        self.0.wake().expect("an eventfd can always be written");
    }
}
