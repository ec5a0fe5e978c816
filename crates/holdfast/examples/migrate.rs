//! Adds a field to a stored struct, safely across a crash. docs/guides/changing-types.md explains it.

use holdfast::collections::Queue;
use holdfast::{Error, Ptr, Result, Section, Space};

mod old {
    use super::{Ptr, Queue};

    holdfast::plain! {
        pub struct Job { pub amount: i64 }
        pub struct Shop { pub jobs: Queue<Ptr<Job>> }
    }
}

holdfast::plain! {
    struct Job { customer: i64, amount: i64 }
    struct Shop { jobs: Queue<Ptr<Job>> }
    struct Migration { from: Ptr<old::Shop>, to: Ptr<Shop> }
}

fn begin(section: &mut Section, from: Ptr<old::Shop>) -> Result<()> {
    let shop = Shop { jobs: Queue::create(section)? };
    let to = section.create(&shop)?;
    let migration = section.create(&Migration { from, to })?;
    section.set_root("shop", migration)
}

/// Does the next part of the migration, and returns whether more is left.
fn step(section: &mut Section) -> Result<bool> {
    if section.root_if::<Shop>("shop")?.is_some() {
        return Ok(false);
    }
    if let Some(from) = section.root_if("shop")? {
        begin(section, from)?;
    }
    let Some(migration) = section.root("shop")? else { return Ok(false) };
    let Migration { from, to } = section.load(migration)?;
    let (old_jobs, jobs) = (section.load(from)?.jobs, section.load(to)?.jobs);
    for _ in 0..20 {
        let Some((priority, old_job)) = old_jobs.pop(section)? else {
            old_jobs.destroy(section)?;
            section.destroy(from)?;
            section.destroy(migration)?;
            section.set_root("shop", to)?;
            return Ok(false);
        };
        let amount = section.load(old_job)?.amount;
        let job = section.create(&Job { customer: 1, amount })?;
        jobs.push(section, priority, &job)?;
        section.destroy(old_job)?;
    }
    Ok(true)
}

/// What the old program did.
fn fill(section: &mut Section) -> Result<()> {
    let shop = section.root_or_create("shop", |section| Ok(old::Shop { jobs: Queue::create(section)? }))?;
    for amount in 1..=1000 {
        let job = section.create(&old::Job { amount })?;
        section.load(shop)?.jobs.push(section, 0, &job)?;
    }
    Ok(())
}

/// What the new program does.
fn report(section: &mut Section) -> Result<String> {
    let Some(shop) = section.root::<Shop>("shop")? else { return Ok("no shop".into()) };
    let (mut count, mut total) = (0, 0);
    for (_, job) in section.load(shop)?.jobs.entries(section)? {
        let job = section.load(job)?;
        count += i64::from(job.customer == 1);
        total += job.amount;
    }
    Ok(format!("{count} jobs of customer 1, total {total}"))
}

fn main() -> Result<()> {
    let space = Space::attach("holdfast-local/program.toml")?;
    match std::env::args().nth(1).as_deref() {
        Some("fill") => space.run(fill)?,
        Some("report") => println!("{}", space.run_read_only(report)?),
        Some("run") => {
            while space.run(step)? {
                println!("moved 20 jobs");
            }
        }
        Some("crash") => {
            for _ in 0..25 {
                space.run(step)?;
            }
            space.run(|section| step(section).map(|_| std::process::exit(1)))?
        }
        _ => return Err(Error::Invalid("usage: migrate fill | run | crash | report".into())),
    }
    Ok(())
}
