//! Slowing programs' writes down, for a backup into a file that they would outrun.

use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

use holdfast_admin::Surveyor;
use holdfast_transport::ClusterFile;
use holdfast_wire::Role;

/// The nodes forget a limit that is not renewed.
const RENEW_INTERVAL: Duration = Duration::from_millis(100);

/// A backup that has copied nothing for so long gains nothing by the limit, as when its file hangs.
const PATIENCE: Duration = Duration::from_secs(10);

/// Each message is a sign of life, and may bring a new limit.
pub struct Brake(Sender<Option<u64>>);

impl Brake {
    /// Holds each home's writes to this rate, for as long as the backup advances.
    pub fn limit(&self, bytes_per_s: u64) {
        _ = self.0.send(Some(bytes_per_s));
    }

    pub fn note_progress(&self) {
        _ = self.0.send(None);
    }
}

/// Gives `work` a brake until it returns, if the file is the operator's.
pub fn with_brake<T>(file: &ClusterFile, work: impl FnOnce(Option<&Brake>) -> T) -> T {
    if file.require(Role::Operator).is_err() {
        return work(None);
    }
    std::thread::scope(|scope| {
        let (sender, news) = channel();
        scope.spawn(move || {
            if let Err(error) = apply(file, &news) {
                holdfast_cli::say!("Programs' writes cannot be slowed down: {error}");
            }
        });
        work(Some(&Brake(sender)))
    })
}

fn apply(file: &ClusterFile, news: &Receiver<Option<u64>>) -> anyhow::Result<()> {
    let Some(first) = news.iter().flatten().next() else { return Ok(()) };
    holdfast_cli::say!("Slowing programs' writes down until the backup has ended.");
    let mut surveyor = Surveyor::new(file)?;
    let view = surveyor.reach()?.view;
    renew(first, news, PATIENCE, |rate| surveyor.limit_writes(view.node_ids(), rate, RENEW_INTERVAL));
    Ok(())
}

/// `send` sets the pace.
fn renew(mut bytes_per_s: u64, news: &Receiver<Option<u64>>, patience: Duration, mut send: impl FnMut(u64)) {
    let mut heard_at = Instant::now();
    loop {
        match news.try_recv() {
            Ok(lower) => (bytes_per_s, heard_at) = (lower.unwrap_or(bytes_per_s), Instant::now()),
            Err(TryRecvError::Empty) => {
                send(if heard_at.elapsed() < patience { bytes_per_s } else { u64::MAX })
            }
            Err(TryRecvError::Disconnected) => return send(u64::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_that_stands_still_holds_no_writer_until_it_goes_on() {
        let (sender, news) = channel();
        let (mut brake, mut sent) = (Some(Brake(sender)), Vec::new());
        renew(1000, &news, Duration::from_secs(2), |rate| {
            if sent.last() == Some(&rate) {
                return std::thread::sleep(RENEW_INTERVAL);
            }
            sent.push(rate);
            match sent.len() {
                2 => brake.as_ref().unwrap().note_progress(),
                3 => brake.as_ref().unwrap().limit(500),
                4 => brake = None,
                _ => {}
            }
        });
        assert_eq!(sent, [1000, u64::MAX, 1000, 500, u64::MAX]);
    }
}
