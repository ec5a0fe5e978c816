//! Slowing programs' writes down, for a backup into a file that they would outrun.

use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;

use holdfast_admin::Surveyor;
use holdfast_transport::ClusterFile;
use holdfast_wire::Role;

/// The nodes forget a limit that is not renewed.
const RENEW_INTERVAL: Duration = Duration::from_millis(100);

/// Gives `work` a way to limit each home's writes until it returns, if the file is the operator's.
pub fn with_brake<T>(file: &ClusterFile, work: impl FnOnce(Option<&dyn Fn(u64)>) -> T) -> T {
    if file.require(Role::Operator).is_err() {
        return work(None);
    }
    std::thread::scope(|scope| {
        let (sender, limits) = channel();
        scope.spawn(move || {
            if let Err(error) = renew(file, &limits) {
                holdfast_cli::say!("Programs' writes cannot be slowed down: {error}");
            }
        });
        work(Some(&move |bytes_per_s| _ = sender.send(bytes_per_s)))
    })
}

fn renew(file: &ClusterFile, limits: &Receiver<u64>) -> anyhow::Result<()> {
    let Ok(mut bytes_per_s) = limits.recv() else { return Ok(()) };
    holdfast_cli::say!("Slowing programs' writes down until the backup has ended.");
    let mut surveyor = Surveyor::new(file)?;
    let view = surveyor.reach()?.view;
    loop {
        surveyor.limit_writes(view.node_ids(), bytes_per_s, RENEW_INTERVAL);
        match limits.try_recv() {
            Ok(lower) => bytes_per_s = lower,
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => break,
        }
    }
    surveyor.limit_writes(view.node_ids(), u64::MAX, RENEW_INTERVAL);
    Ok(())
}
