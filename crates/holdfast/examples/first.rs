use holdfast::{Result, Space};

holdfast::plain! {
    struct Accounts {
        alice: i64,
        bob: i64,
    }
}

fn main() -> Result<()> {
    let space = Space::attach("holdfast-local/program.toml")?;
    // A section: it commits exactly once, and is run again if it meets a conflict or a failure.
    let bob = space.run(|section| {
        let accounts = section.root_or_create("accounts", |_| Ok(Accounts { alice: 100, bob: 0 }))?;
        section.update(accounts, |accounts| {
            accounts.alice -= 10;
            accounts.bob += 10;
            accounts.bob
        })
    })?;
    println!("Bob has {bob}");
    Ok(())
}
