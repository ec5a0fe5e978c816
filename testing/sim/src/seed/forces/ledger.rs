//! What each word may hold, in the real cluster and in a salvage of it.
//!
//! A word must hold its last acknowledged write, or a later one whose outcome is unknown. The real cluster has no excuse.
//! In a salvage it may fall back to an earlier value, but only once one of these has happened since that write:
//!
//! - The home that has the word's slot is forced on.
//! - The root is forced on, and so is a home that has had the slot since the write, in either order.
//!
//! A section that wrote two words may also be undone in one, if the other's home is forced on while this one's has it in doubt.
//!
//! So forcing the root alone loses none.

use std::collections::BTreeSet;

use holdfast_wire::HomeId;

/// One word for each of the first slots. At most one section at a time uses a word.
#[derive(Clone)]
pub struct Ledger {
    words: Vec<Word>,
    last_value: u64,
    suspects: Vec<Suspect>,
}

/// A read that is wrong, unless a home was forced on just before it and the ledger has yet to hear of that.
#[derive(Clone)]
struct Suspect {
    slot: usize,
    value: u64,
    /// The homes whose forcing could have brought this value back. The reader may overwrite the word before the ledger hears.
    voters: BTreeSet<HomeId>,
    charge: String,
}

#[derive(Clone, Default)]
struct Word {
    allowed: BTreeSet<u64>,
    /// What the open section writes. It excuses no read of that section: a zero would hide that the page is lost.
    being_written: Option<u64>,
    ever_written: BTreeSet<u64>,
    /// Where the map had the slot at the last two looks. A force that is news took effect between them.
    last_homes: [Option<HomeId>; 2],
    homes_since_write: BTreeSet<HomeId>,
    /// They become `homes_since_write` if the write that began last is acknowledged.
    homes_since_try: BTreeSet<HomeId>,
    /// The homes that may have voted for another word of the write's section. And what the word may have held before.
    voters: BTreeSet<HomeId>,
    overwritten: BTreeSet<u64>,
    /// The homes that may still have the write in doubt. Once there are none, no voter can undo it.
    doubters: BTreeSet<HomeId>,
    is_older_than_root: bool,
    /// One of `homes_since_write` has been forced on since the write.
    is_older_than_a_home: bool,
    /// How many groups have been forced on since the write.
    forces_since_write: u32,
}

impl Word {
    fn give_up(&mut self) {
        self.allowed.clone_from(&self.ever_written);
    }

    /// A root that has forgotten no move keeps a slot safe from the homes that it has left, or has yet to reach.
    fn depends_on(&self, home: HomeId) -> bool {
        self.homes_since_write.contains(&home)
            && (self.is_older_than_root || self.last_homes.contains(&Some(home)))
    }
}

impl Ledger {
    pub fn new(words: usize) -> Ledger {
        let zero = || Word { allowed: [0].into(), ever_written: [0].into(), ..Word::default() };
        Ledger { words: (0..words).map(|_| zero()).collect(), last_value: 0, suspects: Vec::new() }
    }

    pub fn new_value(&mut self) -> u64 {
        self.last_value += 1;
        self.last_value
    }

    /// The slot is at the home, or on its way there.
    pub fn note_home(&mut self, slot: usize, home: HomeId) {
        let word = &mut self.words[slot];
        word.homes_since_write.insert(home);
        word.homes_since_try.insert(home);
    }

    /// Once for each look at the map.
    pub fn note_mapped(&mut self, slot: usize, home: HomeId) {
        self.note_home(slot, home);
        let word = &mut self.words[slot];
        word.last_homes = [word.last_homes[1], Some(home)];
    }

    pub fn note_read(&mut self, slot: usize, value: u64) {
        let Word { allowed, homes_since_write, forces_since_write, voters, overwritten, .. } =
            &self.words[slot];
        if !allowed.contains(&value) {
            let charge = format!(
                "wrong answer: read {value} in slot {slot}, not one of {allowed:?}, which was written \
                 {forces_since_write} forces ago and has been at homes {homes_since_write:?}"
            );
            let voters = if overwritten.contains(&value) { voters.clone() } else { BTreeSet::new() };
            self.suspects.push(Suspect { slot, value, voters, charge });
        }
    }

    /// Fails on any wrong read. Call it once the ledger knows of every force that has taken effect.
    pub fn judge(&self) {
        if let Some(Suspect { charge, .. }) = self.suspects.first() {
            panic!("{charge}");
        }
    }

    pub fn begin_write(&mut self, slot: usize, value: u64) {
        let word = &mut self.words[slot];
        word.being_written = Some(value);
        word.ever_written.insert(value);
    }

    /// Before the section begins, and before the slot's present homes are noted.
    pub fn begin_section(&mut self, slot: usize) {
        let word = &mut self.words[slot];
        word.homes_since_try.clear();
        // The last section's outcome is unknown.
        word.allowed.extend(word.being_written.take());
    }

    pub fn acknowledge(&mut self, slot: usize, value: u64) {
        let word = &mut self.words[slot];
        word.overwritten = std::mem::replace(&mut word.allowed, [value].into());
        word.voters.clear();
        word.being_written = None;
        word.homes_since_write.clone_from(&word.homes_since_try);
    }

    /// The write that was just acknowledged was of one section with the word of `partner`.
    pub fn note_partner(&mut self, slot: usize, partner: usize) {
        self.words[slot].voters = self.words[partner].homes_since_try.clone();
        self.words[slot].doubters = self.words[slot].homes_since_try.clone();
    }

    /// The home has decided every write that was acknowledged so far.
    pub fn note_decided(&mut self, home: HomeId) {
        for word in &mut self.words {
            if word.doubters.remove(&home) && word.doubters.is_empty() {
                word.voters.clear();
            }
        }
    }

    pub fn note_forced_home(&mut self, home: HomeId) {
        for word in &mut self.words {
            if word.voters.contains(&home) {
                word.allowed.extend(&word.overwritten);
            }
            word.forces_since_write += 1;
            word.is_older_than_a_home |= word.homes_since_write.contains(&home);
        }
        self.words.iter_mut().filter(|word| word.depends_on(home)).for_each(Word::give_up);
        self.suspects.retain(|suspect| {
            let word = &self.words[suspect.slot];
            let is_given_up = word.depends_on(home) && word.allowed.contains(&suspect.value);
            !is_given_up && !suspect.voters.contains(&home)
        });
    }

    pub fn note_forced_root(&mut self) {
        for word in &mut self.words {
            word.is_older_than_root = true;
            word.forces_since_write += 1;
            if word.is_older_than_a_home {
                word.give_up();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The word is 7, at home 0.
    fn after_a_write() -> Ledger {
        let mut ledger = Ledger::new(1);
        ledger.begin_section(0);
        ledger.note_mapped(0, 0);
        ledger.begin_write(0, 7);
        ledger.acknowledge(0, 7);
        ledger
    }

    fn allows_zero(mut ledger: Ledger) -> bool {
        ledger.note_read(0, 0);
        ledger.suspects.is_empty()
    }

    #[test]
    fn a_zero_excuses_only_the_reads_of_later_sections() {
        for is_later in [false, true] {
            let mut ledger = after_a_write();
            ledger.begin_section(0);
            ledger.begin_write(0, 0);
            if is_later {
                ledger.begin_section(0);
            }
            assert_eq!(allows_zero(ledger), is_later);
        }
    }

    #[test]
    fn a_forced_home_excuses_the_loss_of_a_slot_only_while_it_has_it() {
        for (mapped, is_excused) in [(0, false), (1, true)] {
            let mut ledger = after_a_write();
            ledger.note_home(0, 1);
            (0..2).for_each(|_| ledger.note_mapped(0, mapped));
            ledger.note_forced_home(1);
            assert_eq!(allows_zero(ledger), is_excused);
        }
    }

    #[test]
    fn a_forced_voter_excuses_the_loss_of_a_write_only_while_that_is_in_doubt() {
        for is_decided in [false, true] {
            let mut ledger = Ledger::new(2);
            (0..2).for_each(|slot| ledger.note_mapped(slot, slot as HomeId));
            ledger.acknowledge(0, 7);
            ledger.note_partner(0, 1);
            if is_decided {
                ledger.note_decided(0);
            }
            ledger.note_forced_home(1);
            assert_eq!(allows_zero(ledger), !is_decided);
        }
    }
}
