//! Waking the sections that a lane's round has answered.
//!
//! On an idle virtual core a wake-up costs the waker as much as all the rest of its work for the section. So a second
//! thread makes them, while the lane gets on with its next round.

use std::sync::mpsc::{Sender, channel};
use std::task::Waker;

/// Handing so few over would cost more than waking them.
const FEW_SLEEPERS: usize = 4;

/// The queue holds at most one waker for each open section. The thread ends with the bell.
pub(crate) struct Bell(Sender<Vec<Waker>>);

impl Bell {
    pub fn new() -> Bell {
        let (sender, receiver) = channel::<Vec<Waker>>();
        let ring = move || receiver.into_iter().flatten().for_each(Waker::wake);
        // Without the thread, sending fails and the lane wakes them.
        let _ = std::thread::Builder::new().name("holdfast-bell".into()).spawn(ring);
        Bell(sender)
    }

    pub fn ring(&self, sleepers: &mut Vec<Waker>) {
        if sleepers.len() > FEW_SLEEPERS
            && let Err(unsent) = self.0.send(std::mem::take(sleepers))
        {
            *sleepers = unsent.0;
        }
        sleepers.drain(..).for_each(Waker::wake);
    }
}
