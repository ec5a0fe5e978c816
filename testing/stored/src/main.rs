//! Writes a sample's data: `fill` once, and then `transfer` until it is killed, printing each confirmed transfer.
//! `check` reads it all, and prints how many transfers each teller has made. `leave-handles` fills a space with [`handles`].

use holdfast::{Addr, Result, Space};
use holdfast_stored::{TELLERS, check, fill, handles, transfer};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [step, file] if step == "fill" => Ok(fill(&Space::attach(file)?)?),
        [step, file] if step == "leave-handles" => Ok(handles::leave(&Space::attach(file)?)?),
        [step, file] if step == "transfer" => Ok(transfer_for_ever(&Space::attach(file)?)?),
        [step, file] if step == "check" => {
            check(&Space::attach(file)?)?.iter().for_each(|made| println!("{made}"));
            Ok(())
        }
        _ => Err("usage: write-sample fill|transfer|check|leave-handles CLUSTER_FILE".into()),
    }
}

/// Half of the tellers use sections, and half use calls.
fn transfer_for_ever(space: &Space) -> Result<()> {
    // Any error ends the program, so it outwaits the faults of a test on a busy machine.
    space.set_timeout(std::time::Duration::from_secs(120));
    let procedure = space.define_shared("transfer", (), transfer)?;
    let bank: Addr = space.run_read_only(|section| section.root_get("bank"))?;
    let work = |teller: u64| -> Result<()> {
        loop {
            let made = match teller % 2 {
                0 => space.run(|section| transfer(section, &teller))?,
                _ => procedure.call(bank, &teller)?,
            };
            println!("{teller} {made}");
        }
    };
    std::thread::scope(|scope| {
        let tellers: Vec<_> = (0..TELLERS as u64).map(|teller| scope.spawn(move || work(teller))).collect();
        tellers.into_iter().try_for_each(|teller| teller.join().expect("a teller panicked"))
    })
}
