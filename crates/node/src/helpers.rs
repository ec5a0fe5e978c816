//! Threads that take the protocol's chores off the node's own thread.

use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};

use holdfast_server::node::Chore;

use crate::Error;

const CORES_PER_HELPER: usize = 4;
/// More would have nothing to do: the node's own thread is the limit by then.
const MOST_HELPERS: usize = 2;
/// For each helper. Beyond this the node's own thread does the chore.
const MAX_WAITING_CHORES: usize = 16;

/// The threads end when this is dropped.
pub(crate) struct Helpers(Vec<SyncSender<Chore>>);

impl Helpers {
    pub fn start() -> Result<Helpers, Error> {
        let start_one = |_| {
            let (sender, chores) = sync_channel(MAX_WAITING_CHORES);
            let thread = std::thread::Builder::new().name("helper".into());
            let spawned = thread.spawn(move || chores.into_iter().for_each(Chore::run));
            spawned.map(|_| sender).map_err(|cause| Error::System("start a thread", cause))
        };
        (0..(crate::cores() / CORES_PER_HELPER).min(MOST_HELPERS))
            .map(start_one)
            .collect::<Result<_, _>>()
            .map(Helpers)
    }

    /// Chores of the same `rank` go to the same helper, whose cache knows them.
    pub fn assign(&self, rank: usize, chore: Chore) {
        let Some(helper) = rank.checked_rem(self.0.len()).map(|at| &self.0[at]) else { return chore.run() };
        match helper.try_send(chore) {
            Ok(()) => {}
            Err(TrySendError::Full(chore)) => chore.run(),
            Err(TrySendError::Disconnected(_)) => panic!("a helper has failed"),
        }
    }
}
