//! Threads that take the protocol's tasks off the node's own thread.

use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};

use holdfast_server::node::BackgroundTask;

use crate::Error;

const CORES_PER_HELPER: usize = 4;
/// More would have nothing to do: the node's own thread is the limit by then.
const MOST_HELPERS: usize = 2;
/// For each helper. Beyond this the node's own thread does the task.
const MAX_WAITING_TASKS: usize = 16;

/// The threads end when this is dropped.
pub(crate) struct Helpers(Vec<SyncSender<BackgroundTask>>);

impl Helpers {
    pub fn start() -> Result<Helpers, Error> {
        let start_one = |_| {
            let (sender, tasks) = sync_channel(MAX_WAITING_TASKS);
            let thread = std::thread::Builder::new().name("helper".into());
            let spawned = thread.spawn(move || tasks.into_iter().for_each(BackgroundTask::run));
            spawned.map(|_| sender).map_err(|cause| Error::System("start a thread", cause))
        };
        (0..(crate::cores() / CORES_PER_HELPER).min(MOST_HELPERS))
            .map(start_one)
            .collect::<Result<_, _>>()
            .map(Helpers)
    }

    /// Tasks of the same `rank` go to the same helper, whose cache knows them.
    pub fn assign(&self, rank: usize, task: BackgroundTask) {
        let Some(helper) = rank.checked_rem(self.0.len()).map(|at| &self.0[at]) else { return task.run() };
        match helper.try_send(task) {
            Ok(()) => {}
            Err(TrySendError::Full(task)) => task.run(),
            Err(TrySendError::Disconnected(_)) => panic!("a helper has failed"),
        }
    }
}
