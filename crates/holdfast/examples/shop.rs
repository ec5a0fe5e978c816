//! A queue of jobs that survives crashes. docs/guides/rust.md explains it.

use std::time::Duration;

use holdfast::collections::Queue;
use holdfast::{Ptr, Result, Section, Space};

holdfast::plain! {
    struct Job {
        amount: i64,
    }

    struct Shop {
        jobs: Queue<Ptr<Job>>,
        total: i64,
    }
}

fn open(space: &Space) -> Result<Ptr<Shop>> {
    let empty = |section: &mut Section| Ok(Shop { jobs: Queue::create(section)?, total: 0 });
    space.run(|section| section.root_or_create("shop", empty))
}

fn submit(space: &Space, shop: Ptr<Shop>, priority: u64, amount: i64) -> Result<()> {
    space.run(|section| {
        let job = section.create(&Job { amount })?;
        let jobs = section.load(shop.field(|shop| &shop.jobs))?;
        jobs.push(section, priority, &job)
    })
}

/// Returns the job's amount, or `None` if no job came for a second.
fn do_one(space: &Space, shop: Ptr<Shop>, crash: bool) -> Result<Option<i64>> {
    space.run(|section| {
        let jobs = section.load(shop.field(|shop| &shop.jobs))?;
        let Some((_priority, job)) = jobs.pop_wait(section, Duration::from_secs(1))? else {
            return Ok(None);
        };
        let amount = section.load(job)?.amount;
        section.update(shop.field(|shop| &shop.total), |total| *total += amount)?;
        if crash {
            std::process::exit(1);
        }
        section.destroy(job)?;
        Ok(Some(amount))
    })
}

fn report(space: &Space, shop: Ptr<Shop>) -> Result<()> {
    let (waiting, total) = space.run_read_only(|section| -> Result<_> {
        let shop = section.load(shop)?;
        Ok((shop.jobs.entries(section)?.len(), shop.total))
    })?;
    println!("{waiting} waiting, total {total}");
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let space = Space::attach("holdfast-local/program.toml")?;
    let shop = open(&space)?;
    let words: Vec<String> = std::env::args().skip(1).collect();
    match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["submit", priority, amount] => submit(&space, shop, priority.parse()?, amount.parse()?)?,
        [command @ ("work" | "crash")] => {
            while let Some(amount) = do_one(&space, shop, command == "crash")? {
                println!("did {amount}");
            }
        }
        ["report"] => report(&space, shop)?,
        _ => return Err("usage: shop submit PRIORITY AMOUNT | work | crash | report".into()),
    }
    Ok(())
}
