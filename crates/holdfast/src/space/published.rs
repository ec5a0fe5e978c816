//! Whether the load that made a collection has committed, in the state that a try reads.
//!
//! A load saves its blocks, serials and all, before it commits. Nothing in an earlier state leads there, but a program can carry a
//! handle from a later section to an earlier one. So a serial says whether a load drew it, and such a collection counts only if it
//! lies in no load's arena. The process notes when that was so, and later tries need not read the list of loads again.

use std::sync::{PoisonError, RwLock};

use holdfast_client::SeenAt;
use rustc_hash::FxHashMap;

use super::load::record;
use super::witnesses::{Proof, Witness};
use crate::{Addr, AsyncSection, Error, Result};

/// So threads that use different collections seldom meet at a lock.
const PARTS: usize = 32;
/// Beyond it, the part's are all forgotten.
const MAX_COLLECTIONS_PER_PART: usize = 1 << 14;

/// The top four of a serial's 40 bits. All are set in one that a load draws, and in no other since release 0.5.0.
pub(crate) const BY_LOAD: u64 = 0xf << 36;

#[inline]
pub(crate) fn is_drawn_by_load(serial: u64) -> bool {
    serial & BY_LOAD == BY_LOAD
}

/// The earliest time at which the process has seen each collection published.
#[derive(Default)]
pub(crate) struct Published([Part; PARTS]);

/// By address and serial.
#[derive(Default)]
#[repr(align(64))]
struct Part(RwLock<FxHashMap<(Addr, u64), SeenAt>>);

impl Published {
    fn get(&self, addr: Addr, serial: u64) -> Option<SeenAt> {
        let part = self.0[serial as usize % PARTS].0.read().unwrap_or_else(PoisonError::into_inner);
        part.get(&(addr, serial)).copied()
    }

    fn note(&self, addr: Addr, serial: u64, seen: SeenAt) {
        let mut part = self.0[serial as usize % PARTS].0.write().unwrap_or_else(PoisonError::into_inner);
        if part.len() == MAX_COLLECTIONS_PER_PART {
            part.clear();
        }
        if part.get(&(addr, serial)).is_none_or(|&known| !seen.is_no_earlier_than(known)) {
            part.insert((addr, serial), seen);
        }
    }
}

impl AsyncSection {
    /// False says nothing.
    #[inline]
    pub(super) fn knows_published(&mut self, addr: Addr, serial: u64) -> bool {
        !is_drawn_by_load(serial) || self.remembers_published(addr, serial)
    }

    fn remembers_published(&mut self, addr: Addr, serial: u64) -> bool {
        // A load would lose to its own reservations if it read the list. It is validated when it commits, as an executor's runs are.
        if self.load.is_some() || self.is_in_executor() {
            return true;
        }
        // A forked child's try has failed, and must take no lock.
        let seen = self.check().ok().and_then(|()| self.space().0.published.get(addr, serial));
        seen.is_some_and(|seen| self.attempt.stay_after(seen))
    }

    /// Call once the try has found this serial in the collection's blocks.
    pub(crate) async fn expect_published(&mut self, addr: Addr, serial: u64) -> Result<()> {
        // It stands among the try's recent witnesses, so that further operations take no lock. No seal has this address.
        let witness = Witness { collection: addr, proof: Proof::Seal { addr: Addr::NULL, serial } };
        if !is_drawn_by_load(serial) || self.heap.witnesses.is_recent(witness) {
            return Ok(());
        }
        if !self.remembers_published(addr, serial) {
            // Boxed, so that the rare path does not make every operation's future larger.
            Box::pin(self.look_among_arenas(addr, serial)).await?;
        }
        self.heap.witnesses.note(witness);
        Ok(())
    }

    async fn look_among_arenas(&mut self, addr: Addr, serial: u64) -> Result<()> {
        self.check()?;
        let offset = self.books().offset_of(addr);
        if record::unpublished(self).await?.iter().any(|arena| arena.contains(&offset)) {
            let why = format!(
                "the load that made the collection at {addr} had not committed in the state that this section reads: \
                 read the handle from the space in the section that uses it"
            );
            return Err(self.refuse_by_reads(Error::Invalid(why)).await);
        }
        self.space().0.published.note(addr, serial, self.seen_at());
        Ok(())
    }
}
