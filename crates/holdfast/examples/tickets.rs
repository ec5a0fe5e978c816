//! Numbers from one busy counter, by calls. docs/guides/rust.md explains it.

use holdfast::{Ptr, Result, Section, Space};

fn take_ticket(section: &mut Section, &counter: &Ptr<u64>) -> Result<u64> {
    let ticket = section.load(counter)? + 1;
    section.store(counter, &ticket)?;
    Ok(ticket)
}

fn main() -> Result<()> {
    let space = Space::attach("holdfast-local/program.toml")?;
    let counter = space.run(|section| section.root_or_create("tickets", |_| Ok(0)))?;
    let procedure = space.define_shared("take_ticket", (), take_ticket)?;
    let take_tickets = || -> Result<()> {
        for _ in 0..50 {
            println!("{}", procedure.call(counter, &counter)?);
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = [(); 20].map(|()| scope.spawn(take_tickets));
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}
