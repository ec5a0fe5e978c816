//! The part of real-time order that only a cluster without load can break.
//!
//! Under load, reads keep every home's clock near the newest stamp. In the quiet one can lag, and a write there must still be ordered
//! after whatever had returned before it began.

use anyhow::{Result, ensure};
use holdfast::{Addr, Error, PAGE_BYTES, Section, Space};

use super::data::until_answered;

/// How the error begins.
pub const DISORDER: &str = "a reader saw a write without one that had returned before it";
const ROUNDS: u64 = 20;
/// Enough to lie on several homes.
const BLOCK_BYTES: usize = 256 << 10;

/// `other` is a second attachment, which learns nothing from the commits of `space`.
pub fn check(space: &Space, other: &Space) -> Result<()> {
    let block = until_answered(|| space.run(|section| section.alloc(BLOCK_BYTES, Addr::NULL)))?;
    let mut pages = (0..BLOCK_BYTES as u64).step_by(PAGE_BYTES).map(|offset| block + offset);
    if let Some(later) = pages.find(|&page| space.home_of(page) != space.home_of(block)) {
        let judged = (1..=ROUNDS).map(|round| check_round(space, other, block, later, round));
        ensure!(judged.collect::<Result<Vec<_>>>()?.contains(&true), "the check of order got no answer");
    }
    // After a lost answer a second free would be refused, and a block that stays does no harm.
    _ = space.run(|section| section.free(block));
    Ok(())
}

/// Returns whether the reader got its answers.
fn check_round(space: &Space, other: &Space, earlier: Addr, later: Addr, round: u64) -> Result<bool> {
    let beside_it = earlier + PAGE_BYTES as u64 / 2;
    set(other, later, 2 * round)?;
    // The home of `later` hears nothing of these times.
    (0..3).try_for_each(|_| set(space, beside_it, round))?;
    let mut reader = until_answered(|| space.begin_read_only())?;
    let begun = get(&mut reader, beside_it);
    set(space, earlier, round)?;
    set(other, later, 2 * round + 1)?;
    // A busy machine can cost the reader its try.
    if let (Ok(_), Ok(second), Ok(first)) = (begun, get(&mut reader, later), get(&mut reader, earlier)) {
        ensure!(
            first == round || second == 2 * round,
            "{DISORDER}: the one at {later}, without the one at {earlier}"
        );
        return Ok(true);
    }
    Ok(false)
}

fn set(space: &Space, at: Addr, value: u64) -> Result<(), Error> {
    until_answered(|| space.run(|section| section.write(at, &value.to_le_bytes())))
}

fn get(section: &mut Section, at: Addr) -> Result<u64, Error> {
    let mut word = [0; 8];
    section.read(at, &mut word).map(|()| u64::from_le_bytes(word))
}
