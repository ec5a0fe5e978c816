//! A load that checks itself: threads move money between accounts on every home, and count their own commits.

use std::sync::atomic::{AtomicBool, Ordering};

use holdfast::{Addr, Error, Section, Space};

const ACCOUNTS: u64 = 256;
/// A run and a line apart, so that they fall on every home.
const STRIDE: u64 = (64 << 10) + 64;
const THREADS: u64 = 4;

fn account(bank: Addr, number: u64) -> Addr {
    Addr(bank.0 + number * STRIDE)
}

fn word(section: &mut Section, addr: Addr) -> Result<i64, Error> {
    let mut bytes = [0; 8];
    section.read(addr, &mut bytes)?;
    Ok(i64::from_le_bytes(bytes))
}

/// How many transfers were made. Panics unless the books balance.
pub fn audit(space: &Space) -> i64 {
    let totals = space.run_read_only(|section| {
        let bank = section.root_get("bank")?;
        let sum = (0..ACCOUNTS).map(|number| word(section, account(bank, number))).sum::<Result<i64, _>>()?;
        Ok::<_, Error>((sum, word(section, account(bank, ACCOUNTS))?))
    });
    let (sum, transfers) = totals.unwrap();
    assert_eq!(sum, 0, "a transfer is half there");
    transfers
}

/// Runs `meanwhile` under the load. No section may fail, and each must be there exactly once.
pub fn under_load<T>(space: &Space, meanwhile: impl FnOnce() -> T) -> (T, i64) {
    let bank = space.run(|section| {
        let bank = section.alloc(((ACCOUNTS + 1) * STRIDE) as usize, Addr(0))?;
        section.root_set("bank", bank).map(|()| bank)
    });
    let (bank, stop) = (bank.unwrap(), AtomicBool::new(false));
    let work = |thread: u64| {
        let mut made = 0;
        while !stop.load(Ordering::Relaxed) {
            let [from, to] = [7, 13].map(|step| account(bank, (thread * 61 + made * step) % ACCOUNTS));
            let transfer = space.run(|section| {
                for (addr, amount) in [(from, -5i64), (to, 5)] {
                    let balance = word(section, addr)?;
                    section.write(addr, &(balance + amount).to_le_bytes())?;
                }
                section.add(account(bank, ACCOUNTS), 1)
            });
            transfer.unwrap();
            made += 1;
        }
        made as i64
    };
    let (result, made) = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|thread| scope.spawn(move || work(thread))).collect();
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
        stop.store(true, Ordering::Relaxed);
        let made: i64 = threads.into_iter().map(|thread| thread.join().unwrap()).sum();
        (result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)), made)
    });
    assert!(made > 0 && audit(space) == made, "{made} transfers were acknowledged");
    (result, made)
}
