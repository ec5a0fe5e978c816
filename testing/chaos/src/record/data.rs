//! The one allocation that all recorders share: the checker's range, then the ballast, then a word that says how
//! much of the ballast is loaded.

use anyhow::{Result, ensure};
use holdfast::{Addr, Error, Space};

use super::Load;

const MIB: usize = 1 << 20;

pub struct Data {
    /// Of the checker's range.
    pub base: Addr,
    ballast: Addr,
    ballast_mib: u64,
}

impl Data {
    /// Any number of recorders may do this at once, and any may die in it.
    pub fn set_up(space: &Space, name: &str, load: &Load) -> Result<Data> {
        let root = format!("{name}/{}/{}", load.registers, load.ballast_mib);
        let (checked_bytes, ballast_mib) = (load.shape().bytes(), u64::from(load.ballast_mib));
        let base = until_answered(|| {
            space.run(|section| {
                let mut base = section.root_get(&root)?;
                if base.is_null() {
                    base =
                        section.alloc(checked_bytes as usize + ballast_mib as usize * MIB + 8, Addr::NULL)?;
                    section.root_set(&root, base)?;
                }
                Ok(base)
            })
        })?;
        let data = Data { base, ballast: base + checked_bytes, ballast_mib };
        while until_answered(|| data.load_next(space))? {}
        Ok(data)
    }

    /// Returns whether there was more to load.
    fn load_next(&self, space: &Space) -> Result<bool, Error> {
        space.run(|section| {
            let mut word = [0; 8];
            section.read(self.mib(self.ballast_mib), &mut word)?;
            let loaded = u64::from_le_bytes(word);
            if loaded < self.ballast_mib {
                section.write(self.mib(loaded), &contents(loaded))?;
                section.write(self.mib(self.ballast_mib), &(loaded + 1).to_le_bytes())?;
            }
            Ok(loaded < self.ballast_mib)
        })
    }

    pub fn check_ballast(&self, space: &Space) -> Result<()> {
        let mut bytes = vec![0; MIB];
        for index in 0..self.ballast_mib {
            until_answered(|| space.run_read_only(|section| section.read(self.mib(index), &mut bytes)))?;
            ensure!(
                bytes == contents(index),
                "P1 is broken: the MiB of ballast at {} has changed",
                self.mib(index)
            );
        }
        Ok(())
    }

    fn mib(&self, index: u64) -> Addr {
        self.ballast + index * MIB as u64
    }
}

/// No two words of the ballast are alike, and none is zero.
fn contents(index: u64) -> Vec<u8> {
    let words = (1..=MIB as u64 / 8).map(|word| (index << 32 | word).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    words.flat_map(u64::to_le_bytes).collect()
}

/// A recorder may start in the middle of a fault. Doing any of these sections twice is harmless.
pub fn until_answered<T>(mut call: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match call() {
            Err(error @ (Error::Unavailable(_) | Error::Unknown)) => eprintln!("trying again: {error}"),
            answer => return answer,
        }
    }
}
