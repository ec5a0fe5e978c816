//! A freight solver that lives in a Holdfast space, on the public interface alone.
//!
//! [`load`] puts the [`roads`] and the [`model`] into the space. Each [`worker`] process runs [`dispatch`]
//! sections and [`search`]es while the [`feed`] changes travel times, and [`verify`] checks all of it.
//! With an exact queue, dispatches are [`calls`].
//! [`bench`](mod@bench) measures the two kinds of section, [`cvrp`] is a second solver, and [`demo`] shows the
//! first one riding out crashes.

#![deny(missing_docs)]

pub mod bench;
pub mod calls;
pub mod cvrp;
pub mod demo;
pub mod dimacs;
pub mod dispatch;
pub mod feed;
mod input;
pub mod load;
pub mod model;
pub mod paths;
pub mod roads;
pub mod search;
pub mod verify;
pub mod worker;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, bail};

/// Prints a line. Unlike `println!` it drops one that cannot be written, so that a closed pipe or a full disk stops no work.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($words)*);
    }};
}

/// Runs `work` on `count` threads. One that fails sets `stop`, so that the others end too.
fn in_threads<T: Send>(
    count: usize,
    stop: &AtomicBool,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = |thread| {
        let ended =
            catch_unwind(AssertUnwindSafe(|| work(thread))).unwrap_or_else(|_| bail!("a thread panicked"));
        ended.inspect_err(|_| stop.store(true, Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|thread| scope.spawn(move || work(thread))).collect();
        threads.into_iter().map(|thread| thread.join().expect("panics are caught")).collect()
    })
}
