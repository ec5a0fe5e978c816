//! Interrupting a poll.

use std::sync::Arc;

/// Makes [`Endpoint::poll`](crate::Endpoint::poll) return, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(pub(crate) Arc<mio::Waker>);

impl Waker {
    pub fn wake(&self) {
        self.0.wake().expect("an eventfd can always be written");
    }
}
