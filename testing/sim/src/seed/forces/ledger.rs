//! What each word may hold, given what `force` is allowed to give up.
//!
//! A word must hold its last acknowledged write, or a later one whose outcome is unknown. It may fall back to any
//! earlier value only once one of these has happened since that write:
//!
//! - A home is forced on that has had the word's slot since the write.
//! - The root is forced on, and the slot has ever been at a home that was forced on.
//! - The root was forced on, and a home that has had the slot since the write is `LOST`. The former home then serves it.
//!
//! So a write that is acknowledged after the last `force` always stays, and so does one in a slot that only intact homes have had.

use std::collections::BTreeSet;

use holdfast_wire::HomeId;

/// One word for each of the first slots. At most one section at a time uses a word.
pub struct Ledger {
    words: Vec<Word>,
    forced: BTreeSet<HomeId>,
    last_value: u64,
    suspects: Vec<Suspect>,
}

/// A read that is wrong, unless a home was forced on just before it and the ledger has yet to hear of that.
struct Suspect {
    slot: usize,
    value: u64,
    charge: String,
}

#[derive(Default)]
struct Word {
    allowed: BTreeSet<u64>,
    ever_written: BTreeSet<u64>,
    homes_ever: BTreeSet<HomeId>,
    homes_since_write: BTreeSet<HomeId>,
    /// They become `homes_since_write` if the write that began last is acknowledged.
    homes_since_try: BTreeSet<HomeId>,
    is_older_than_root: bool,
    /// How many groups have been forced on since the write.
    forces_since_write: u32,
}

impl Word {
    fn give_up(&mut self) {
        self.allowed.clone_from(&self.ever_written);
    }
}

impl Ledger {
    pub fn new(words: usize) -> Ledger {
        let zero = || Word { allowed: [0].into(), ever_written: [0].into(), ..Word::default() };
        Ledger {
            words: (0..words).map(|_| zero()).collect(),
            forced: BTreeSet::new(),
            last_value: 0,
            suspects: Vec::new(),
        }
    }

    pub fn new_value(&mut self) -> u64 {
        self.last_value += 1;
        self.last_value
    }

    /// The slot is at the home, or on its way there.
    pub fn note_home(&mut self, slot: usize, home: HomeId) {
        let word = &mut self.words[slot];
        word.homes_ever.insert(home);
        word.homes_since_write.insert(home);
        word.homes_since_try.insert(home);
    }

    pub fn note_read(&mut self, slot: usize, value: u64) {
        let Word { allowed, homes_since_write, forces_since_write, .. } = &self.words[slot];
        if !allowed.contains(&value) {
            let charge = format!(
                "wrong answer: read {value} in slot {slot}, not one of {allowed:?}, which was written \
                 {forces_since_write} forces ago and has been at homes {homes_since_write:?}"
            );
            self.suspects.push(Suspect { slot, value, charge });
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
        word.allowed.insert(value);
        word.ever_written.insert(value);
    }

    /// Before the section begins, and before the slot's present homes are noted.
    pub fn begin_section(&mut self, slot: usize) {
        self.words[slot].homes_since_try.clear();
    }

    pub fn acknowledge(&mut self, slot: usize, value: u64) {
        let word = &mut self.words[slot];
        word.allowed = [value].into();
        word.homes_since_write.clone_from(&word.homes_since_try);
        word.is_older_than_root = false;
        word.forces_since_write = 0;
    }

    pub fn note_forced_home(&mut self, home: HomeId) {
        self.forced.insert(home);
        self.words.iter_mut().for_each(|word| word.forces_since_write += 1);
        self.words.iter_mut().filter(|word| word.homes_since_write.contains(&home)).for_each(Word::give_up);
        self.suspects.retain(|suspect| {
            let word = &self.words[suspect.slot];
            !word.homes_since_write.contains(&home) || !word.allowed.contains(&suspect.value)
        });
    }

    pub fn note_forced_root(&mut self) {
        for word in &mut self.words {
            word.is_older_than_root = true;
            word.forces_since_write += 1;
            if !word.homes_ever.is_disjoint(&self.forced) {
                word.give_up();
            }
        }
    }

    pub fn note_lost_home(&mut self, home: HomeId) {
        let is_hidden = |word: &&mut Word| word.is_older_than_root && word.homes_since_write.contains(&home);
        self.words.iter_mut().filter(is_hidden).for_each(Word::give_up);
    }
}
