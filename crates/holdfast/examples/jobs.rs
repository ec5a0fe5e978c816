//! Workers that share one exact queue, by its own calls. docs/guides/queue-calls.md explains it.

use std::time::Duration;

use holdfast::collections::Queue;
use holdfast::{Result, Space};

fn main() -> Result<()> {
    let space = Space::attach("holdfast-local/program.toml")?;
    let jobs = space.run(|section| {
        let jobs = section.root_or_create("jobs", Queue::<u64>::create)?;
        section.load(jobs)
    })?;
    let work = || -> Result<()> {
        while let Some(job) = jobs.call_claim(&space, Duration::ZERO, None)? {
            space.run(|section| jobs.complete(section, &job))?;
            println!("{}", job.value);
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = [(); 20].map(|()| scope.spawn(work));
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}
