//! What a home remembers of decided tries, and when it may forget.
//!
//! As a witness it keeps one bit for each try, for programs that ask, until some time after the try's coordinator has
//! acknowledged it, or until its epoch [expires](super::expiry). As a participant it keeps each commit's time, for the other participants, until none of them can need it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::OnceLock;

use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::Evidence;
use holdfast_wire::ids::{Epoch, HomeId, Salt, Tag, TryKey};
use holdfast_wire::kept::Kept;
use holdfast_wire::message::{
    Acks, Mark, Participant, Participants, Settled, Witness, decode, encode, hash_of,
};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::prefetch::warm_successors;
use holdfast_wire::serials::Serials;
use holdfast_wire::time::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::expiry::Expiry;

/// A day, and an hour of slack.
pub const STEPS_TO_FORGET: u32 = 150;
/// An acknowledgement that comes later than that is acted on after so many more steps.
const STEPS_OF_GRACE: u32 = 2;
const BLOCK_BITS: u64 = 512;
/// The weight of any packed ledger allows for so much.
const USUAL_PACKED_BYTES: usize = 64;
/// The room for commits that is kept however few there are.
const LEAST_RECORDS: usize = 1 << 14;

/// About what a table takes. `journal/decisions/outcomes-in-doubt.md` has the measurements.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    pub memory_bytes: u64,
    pub encoded_bytes: u64,
}

impl Weight {
    pub fn of(count: usize, memory_bytes: u64, encoded_bytes: u64) -> Weight {
        Weight { memory_bytes: count as u64 * memory_bytes, encoded_bytes: count as u64 * encoded_bytes }
    }
}

impl std::ops::Add for Weight {
    type Output = Weight;

    fn add(self, other: Weight) -> Weight {
        Weight {
            memory_bytes: self.memory_bytes + other.memory_bytes,
            encoded_bytes: self.encoded_bytes + other.encoded_bytes,
        }
    }
}

/// One epoch's tries at one witness.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Ledger {
    /// [`Acks::ended`]. No other try is ever forgotten.
    acknowledged: Serials,
    forgotten: Kept<Serials>,
    /// One bit for each serial that is not forgotten, in blocks. No block is all zeros.
    committed: BTreeMap<u64, Kept<[u64; 8]>>,
    /// Of the commits that are not acknowledged, by serial. A [copy](holdfast_wire::copies) may be in doubt about the same id.
    tags: BTreeMap<u64, Kept<(Tag, Salt)>>,
    /// Somebody has been told that they did not commit, so no try may be prepared under them.
    closed: BTreeSet<u64>,
    steps_since_end: u32,
}

/// A [`Ledger`], encoded.
type Packed = Kept<Box<[u8]>>;

fn bit(serial: u64) -> (u64, usize, u64) {
    (serial / BLOCK_BITS, (serial % BLOCK_BITS / 64) as usize, 1 << (serial % 64))
}

impl Ledger {
    fn has_committed(&self, serial: u64) -> bool {
        let (block, word, mask) = bit(serial);
        self.committed.get(&block).is_some_and(|block| block.get()[word] & mask != 0)
    }

    fn commit(&mut self, serial: u64) {
        if !self.forgotten.peek().contains(serial) {
            let (block, word, mask) = bit(serial);
            self.committed.entry(block).or_default().change(|block| block[word] |= mask);
        }
    }

    fn forget(&mut self, serials: &Serials) {
        self.forgotten.change(|forgotten| forgotten.insert_all(serials));
        let gaps = self.forgotten.peek().gaps().iter().copied();
        let bound = self.forgotten.peek().bound();
        let rest_of_block = bound..bound.saturating_add(BLOCK_BITS - bound % BLOCK_BITS);
        let kept: Vec<u64> = gaps.chain(rest_of_block).filter(|&serial| self.has_committed(serial)).collect();
        self.committed = self.committed.split_off(&(bound / BLOCK_BITS + 1));
        kept.into_iter().for_each(|serial| self.commit(serial));
        self.closed.retain(|&serial| !self.forgotten.peek().contains(serial));
    }

    fn outcome(&self, serial: u64) -> Option<Outcome> {
        if self.forgotten.get().contains(serial) {
            Some(Outcome::Forgotten)
        } else if self.has_committed(serial) {
            Some(Outcome::Committed)
        } else {
            self.closed.contains(&serial).then_some(Outcome::Aborted)
        }
    }

    /// Whether it knows of a try that may be in doubt. If not once its day is over, it is spent.
    fn has_doubts(&self) -> bool {
        !(self.committed.is_empty() && self.closed.is_empty() && self.forgotten.get().gaps().is_empty())
    }

    fn pack(&self) -> Packed {
        let mut packed = Vec::new();
        encode(self, &mut packed);
        Kept::new(packed[..].into())
    }

    fn unpack(packed: &Packed) -> Ledger {
        decode(packed.get()).expect("it was encoded here").0
    }
}

/// All that is left of the ledgers that are spent: each one's bound, below which everything is forgotten.
///
/// None may be dropped before its epoch expires. A program that is cut off may still ask about a try that never got here, and only the bound tells
/// that one from its forgotten commits. So they are packed, in two or three bytes each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bounds(BTreeMap<u64, Kept<Vec<u8>>>);

impl Bounds {
    /// As if every block were full.
    pub fn weight(&self) -> Weight {
        Weight::of(self.0.len(), 1200, 1024)
    }

    /// Its block, and its place there.
    fn locate(epoch: Epoch) -> (u64, u8) {
        (epoch >> u8::BITS, epoch as u8)
    }

    fn unpack(&self, block: u64) -> BTreeMap<u8, u64> {
        self.0
            .get(&block)
            .map(|packed| decode(packed.get()).expect("it was encoded here").0)
            .unwrap_or_default()
    }

    pub fn get(&self, epoch: Epoch) -> u64 {
        let (block, place) = Bounds::locate(epoch);
        self.unpack(block).get(&place).copied().unwrap_or(0)
    }

    pub fn set(&mut self, epoch: Epoch, bound: u64) {
        let (block, place) = Bounds::locate(epoch);
        let mut bounds = self.unpack(block);
        bounds.insert(place, bound);
        self.pack(block, &bounds);
    }

    pub fn expire(&mut self, expiry: &Expiry) {
        for block in Vec::from_iter(self.0.keys().copied()) {
            let mut bounds = self.unpack(block);
            bounds.retain(|&place, _| !expiry.covers(block << u8::BITS | Epoch::from(place)));
            if bounds.is_empty() {
                self.0.remove(&block);
            } else {
                self.pack(block, &bounds);
            }
        }
    }

    fn pack(&mut self, block: u64, bounds: &BTreeMap<u8, u64>) {
        let mut packed = Vec::new();
        encode(bounds, &mut packed);
        packed.shrink_to_fit();
        self.0.insert(block, Kept::new(packed));
    }
}

type PlacedSalt = Kept<(u16, Salt)>;

/// The salts of the commits that a program may have a name for. Only they tell those from a [copy](holdfast_wire::copies)'s tries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Salts {
    /// By epoch and block, each with its place in the block, in order. None is empty.
    blocks: BTreeMap<(Epoch, u64), Vec<PlacedSalt>>,
    count: usize,
}

impl Salts {
    /// A list has up to twice the room that it needs.
    fn weight(&self) -> Weight {
        Weight::of(self.blocks.len(), 100, 12) + Weight::of(self.count, 32, 10)
    }

    fn locate(epoch: Epoch, serial: u64) -> ((Epoch, u64), u16) {
        ((epoch, serial / BLOCK_BITS), (serial % BLOCK_BITS) as u16)
    }

    fn get(&self, epoch: Epoch, serial: u64) -> Option<Salt> {
        let (block, place) = Salts::locate(epoch, serial);
        let block = self.blocks.get(&block)?;
        block.binary_search_by_key(&place, |it| it.get().0).ok().map(|at| block[at].get().1)
    }

    fn insert(&mut self, epoch: Epoch, serial: u64, salt: Salt) {
        let (block, place) = Salts::locate(epoch, serial);
        let block = self.blocks.entry(block).or_default();
        if let Err(at) = block.binary_search_by_key(&place, |it| it.peek().0) {
            block.insert(at, Kept::new((place, salt)));
            self.count += 1;
        }
    }

    fn forget(&mut self, epoch: Epoch, forgotten: &Serials) {
        let mut emptied = Vec::new();
        for (&key, block) in self.blocks.range_mut((epoch, 0)..=(epoch, forgotten.bound() / BLOCK_BITS)) {
            self.count -= block.len();
            block.retain(|it| !forgotten.contains(key.1 * BLOCK_BITS + u64::from(it.get().0)));
            block.shrink_to_fit();
            self.count += block.len();
            emptied.extend(block.is_empty().then_some(key));
        }
        for key in emptied {
            self.blocks.remove(&key);
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledgers {
    by_epoch: BTreeMap<Epoch, Ledger>,
    /// Those of ended epochs whose day is not over, each with its steps. They are seldom asked about, and a tenth as large encoded.
    resting: BTreeMap<Epoch, (u32, Packed)>,
    /// Those whose day is over, but which have tries in doubt. A crash leaves one until its epoch expires, so they are kept encoded.
    dormant: BTreeMap<Epoch, Packed>,
    spent: Bounds,
    /// Apart from the ledgers, since there may be too many to unpack for each question.
    salts: Salts,
    /// What the packed ledgers take beyond the usual, mostly for the bits of a busy program's last minutes. Unset once they have changed.
    #[serde(skip)]
    excess_bytes: OnceLock<usize>,
}

/// Only what is stored, since the golden bytes pin this text.
impl fmt::Debug for Ledgers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ledgers { by_epoch, resting, dormant, spent, salts, excess_bytes: _ } = self;
        f.debug_struct("Ledgers")
            .field("by_epoch", by_epoch)
            .field("resting", resting)
            .field("dormant", dormant)
            .field("spent", spent)
            .field("salts", salts)
            .finish()
    }
}

impl Ledgers {
    pub fn weight(&self) -> Weight {
        let excess_bytes = *self.excess_bytes.get_or_init(|| {
            let packed = self.resting.values().map(|(_, packed)| packed).chain(self.dormant.values());
            packed.map(|it| it.peek().len().saturating_sub(USUAL_PACKED_BYTES)).sum()
        });
        Weight::of(self.by_epoch.len(), 1300, 64)
            + Weight::of(self.resting.len() + self.dormant.len(), 100, 32)
            + Weight::of(excess_bytes, 1, 1)
            + self.spent.weight()
            + self.salts.weight()
    }

    /// The part of that which is kept for tries whose ids were taken.
    pub fn names_weight(&self) -> Weight {
        self.salts.weight()
    }

    /// An epoch that has certainly begun, and a late one. Any may be named in a prepare, but acknowledgements are logged, and ledgers
    /// packed, only for those that a view has shown.
    pub fn late_epoch(&self) -> Epoch {
        let open = self.by_epoch.iter().rfind(|(_, ledger)| ledger.acknowledged.bound() > 0).map(|it| it.0);
        let epochs = [open, self.resting.keys().next_back(), self.dormant.keys().next_back()];
        epochs.into_iter().flatten().copied().max().unwrap_or_default()
    }

    /// Equal at replicas that have applied the same entries. The salts may be too many to encode.
    pub fn digest(&self) -> u64 {
        let salts = self
            .salts
            .blocks
            .values()
            .flatten()
            .map(Kept::peek)
            .map(|&(place, salt)| u64::from_le_bytes(salt.0) ^ u64::from(place));
        hash_of(&(
            &self.by_epoch,
            &self.resting,
            &self.dormant,
            &self.spent,
            salts.fold(0, u64::wrapping_add),
        ))
    }

    /// None: the try has neither committed nor been closed.
    pub fn outcome(&self, epoch: Epoch, serial: u64) -> Option<Outcome> {
        match self.find(epoch) {
            Some(ledger) => ledger.outcome(serial),
            None => (serial < self.spent.get(epoch)).then_some(Outcome::Forgotten),
        }
    }

    fn find(&self, epoch: Epoch) -> Option<Cow<'_, Ledger>> {
        let packed = || self.resting.get(&epoch).map(|(_, packed)| packed).or(self.dormant.get(&epoch));
        self.by_epoch
            .get(&epoch)
            .map(Cow::Borrowed)
            .or_else(|| packed().map(|it| Cow::Owned(Ledger::unpack(it))))
    }

    /// One that is packed or spent is opened again as it was, or it would deny the epoch's commits.
    fn ledger(&mut self, epoch: Epoch) -> &mut Ledger {
        self.by_epoch.entry(epoch).or_insert_with(|| {
            if let Some((steps_since_end, packed)) = self.resting.remove(&epoch) {
                self.excess_bytes.take();
                return Ledger { steps_since_end, ..Ledger::unpack(&packed) };
            }
            if let Some(packed) = self.dormant.remove(&epoch) {
                self.excess_bytes.take();
                return Ledger::unpack(&packed);
            }
            let forgotten = Serials::below(self.spent.get(epoch));
            Ledger { acknowledged: forgotten.clone(), forgotten: Kept::new(forgotten), ..Ledger::default() }
        })
    }

    pub fn commit(&mut self, epoch: Epoch, serial: u64) {
        self.ledger(epoch).commit(serial);
    }

    pub fn keep_evidence(&mut self, key: TryKey, Witness { serial, salt, is_named }: Witness) {
        let ledger = self.ledger(key.epoch);
        if !ledger.acknowledged.contains(serial) {
            ledger.tags.insert(serial, Kept::new((key.tag, salt)));
        }
        if is_named && !ledger.forgotten.peek().contains(serial) {
            self.salts.insert(key.epoch, serial, salt);
        }
    }

    pub fn evidence(&self, epoch: Epoch, serial: u64) -> Evidence {
        let (tag, salt) =
            self.find(epoch).and_then(|ledger| ledger.tags.get(&serial).map(|it| *it.get())).unzip();
        Evidence { tag, salt: salt.or_else(|| self.salts.get(epoch, serial)) }
    }

    pub fn close(&mut self, epoch: Epoch, serial: u64) {
        self.ledger(epoch).closed.insert(serial);
    }

    pub fn acknowledge(&mut self, acks: &Acks) {
        let ledger = self.ledger(acks.epoch);
        let before = ledger.acknowledged.clone();
        let doubted =
            acks.doubted.iter().filter_map(|&serial| Some((serial, ledger.tags.get(&serial)?.get().1)));
        let doubted: Vec<(u64, Salt)> = doubted.collect();
        ledger.acknowledged.insert_all(&acks.ended);
        if ledger.acknowledged != before {
            ledger.tags.retain(|&serial, _| !ledger.acknowledged.contains(serial));
            ledger.steps_since_end = ledger.steps_since_end.min(STEPS_TO_FORGET - STEPS_OF_GRACE);
        }
        let forgets = acks.expired != *ledger.forgotten.get();
        if forgets {
            ledger.forget(&acks.expired);
        }
        doubted.into_iter().for_each(|(serial, salt)| self.salts.insert(acks.epoch, serial, salt));
        if forgets {
            self.salts.forget(acks.epoch, &acks.expired);
        }
    }

    pub fn expire(&mut self, expiry: &Expiry) {
        self.excess_bytes.take();
        self.by_epoch.retain(|&epoch, _| !expiry.covers(epoch));
        self.resting.retain(|&epoch, _| !expiry.covers(epoch));
        self.dormant.retain(|&epoch, _| !expiry.covers(epoch));
        self.spent.expire(expiry);
        self.salts.blocks.retain(|&(epoch, _), _| !expiry.covers(epoch));
        self.salts.count = self.salts.blocks.values().map(Vec::len).sum();
    }

    /// Every epoch below `next_epoch` that is not `live` has ended.
    pub fn age(&mut self, live: &[Epoch], next_epoch: Epoch) {
        let has_ended = |epoch| epoch < next_epoch && !live.contains(&epoch);
        self.excess_bytes.take();
        self.resting.retain(|&epoch, (steps, packed)| {
            let is_due = *steps == STEPS_TO_FORGET;
            if is_due {
                self.by_epoch.insert(epoch, Ledger { steps_since_end: *steps, ..Ledger::unpack(packed) });
            }
            *steps += u32::from(has_ended(epoch));
            !is_due
        });
        self.by_epoch.retain(|&epoch, ledger| {
            if !has_ended(epoch) {
                return true;
            }
            ledger.steps_since_end = ledger.steps_since_end.saturating_add(1);
            if ledger.steps_since_end == STEPS_TO_FORGET + 1 {
                ledger.forget(&ledger.acknowledged.clone());
                self.salts.forget(epoch, ledger.forgotten.get());
            }
            if ledger.steps_since_end <= STEPS_TO_FORGET {
                self.resting.insert(epoch, (ledger.steps_since_end, ledger.pack()));
            } else if ledger.has_doubts() {
                self.dormant.insert(epoch, ledger.pack());
            } else {
                self.spent.set(epoch, ledger.forgotten.get().bound());
            }
            false
        });
    }
}

type CommitRecord = Kept<(TryKey, Time, Participants)>;

/// The commits that another participant may still ask about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commits {
    recent: Vec<CommitRecord>,
    /// The first so many of `recent`, by key. Built only when somebody asks, as thousands do after a failover.
    #[serde(skip)]
    index: (usize, FxHashMap<TryKey, Time>),
    /// Indexed by home: it has durably decided every try that it proposed below this time.
    settled_below: Vec<Time>,
    /// The exceptions to that, each with the home's proposal.
    undecided: BTreeMap<(HomeId, TryKey), Time>,
    /// Marks have come for the first so many of `recent`, which are yet to be looked through. It is 0 between entries.
    #[serde(skip)]
    marked: usize,
}

impl Commits {
    pub const RECORD_BYTES: usize = size_of::<CommitRecord>();

    pub fn weight(&self) -> Weight {
        Weight::of(self.recent.len() + self.undecided.len(), Commits::RECORD_BYTES as u64, 40)
    }

    /// Equal at replicas that have applied the same entries.
    pub fn digest(&self) -> u64 {
        hash_of(self)
    }

    pub fn record(&mut self, key: TryKey, time: Time, participants: Participants) {
        let is_shared = participants.iter().nth(1).is_some();
        if is_shared && !planted(Bug::CommitForgottenEarly) {
            self.recent.push(Kept::new((key, time, participants)));
            warm_successors(self.recent.last());
        }
    }

    pub fn time_of(&mut self, key: TryKey) -> Option<Time> {
        let (indexed, index) = &mut self.index;
        index.extend(self.recent[*indexed..].iter().map(Kept::get).map(|&(key, time, _)| (key, time)));
        *indexed = self.recent.len();
        index.get(&key).copied()
    }

    fn settled_below(&self, home: HomeId) -> Time {
        self.settled_below.get(home as usize).copied().unwrap_or_default()
    }

    /// Whether the home has said that it decided this try, which it proposed no later than `time`. The commit may be forgotten then.
    pub fn is_settled_at(&self, home: HomeId, key: TryKey, time: Time) -> bool {
        time < self.settled_below(home) && !self.undecided.contains_key(&(home, key))
    }

    /// For each home, how many of the commits before `time` wait for its mark. One that it has named as undecided does not count.
    pub fn held_back(&self, time: Time, homes: usize) -> Vec<usize> {
        let mut counts = vec![0; homes];
        for (_, committed_at, homes) in self.recent.iter().map(Kept::peek).filter(|record| record.1 < time) {
            for to in homes.iter().filter(|to| *committed_at >= self.settled_below(to.home)) {
                counts.get_mut(to.home as usize).into_iter().for_each(|count| *count += 1);
            }
        }
        counts
    }

    pub fn count(&self) -> usize {
        self.recent.len()
    }

    /// Of every commit, so most come many times.
    pub fn participants(&self) -> impl Iterator<Item = Participant> {
        self.recent.iter().map(Kept::peek).flat_map(|(.., homes)| homes.iter())
    }

    pub fn would_forget(&self, settled: &Settled) -> bool {
        let stragglers = FxHashMap::from_iter(settled.stragglers.iter().copied());
        let is_past = |time: Time, homes: &Participants| {
            time < settled.below
                && homes.iter().all(|to| stragglers.get(&to.home).is_none_or(|&it| time < it))
        };
        self.recent.iter().map(Kept::peek).any(|(_, time, homes)| is_past(*time, homes))
    }

    pub fn forget(&mut self, settled: &Settled, homes: u32) {
        let mut marks = vec![settled.below; self.settled_below.len().max(homes as usize)];
        for &(home, below) in &settled.stragglers {
            if let Some(mark) = marks.get_mut(home as usize) {
                *mark = below;
            }
        }
        self.undecided
            .retain(|&(home, _), proposal| marks.get(home as usize).is_none_or(|mark| *proposal >= *mark));
        for (mark, known) in marks.iter_mut().zip(&self.settled_below) {
            *mark = (*known).max(*mark);
        }
        let least_mark = marks.iter().copied().min().filter(|_| self.undecided.is_empty());
        self.settled_below = marks;
        self.drop_settled(least_mark.unwrap_or_default());
    }

    /// Each of a home's marks stays true, whichever came first. So a try is undecided only if none of them covers it.
    pub fn forget_with(&mut self, Mark { home, below, undecided }: &Mark) {
        let known = self.settled_below(*home);
        let named: BTreeSet<TryKey> = undecided.iter().map(|&(key, _)| key).collect();
        self.undecided
            .retain(|(of, key), proposal| of != home || *proposal >= below.time() || named.contains(key));
        let new = undecided.iter().filter(|&&(_, proposal)| proposal >= known);
        self.undecided.extend(new.map(|&(key, proposal)| ((*home, key), proposal)));
        self.settled_below.resize(self.settled_below.len().max(*home as usize + 1), Time::ZERO);
        self.settled_below[*home as usize] = known.max(below.time());
        self.marked = self.recent.len();
    }

    /// Call at the end of each entry. One may have the marks of all homes, and each would take a pass over the records.
    #[inline]
    pub fn drop_marked(&mut self) {
        if self.marked > 0 {
            let later = self.recent.split_off(self.marked);
            self.drop_settled(Time::ZERO);
            self.recent.extend(later);
        }
    }

    /// Every home has settled every commit before `all_below`.
    fn drop_settled(&mut self, all_below: Time) {
        let mut recent = std::mem::take(&mut self.recent);
        let excepted = FxHashSet::from_iter(self.undecided.keys().map(|&(_, key)| key));
        let is_needed = |(key, time, homes): &(TryKey, Time, Participants)| {
            *time >= all_below
                && (homes.iter().any(|to| *time >= self.settled_below(to.home))
                    || excepted.contains(key)
                        && homes.iter().any(|to| !self.is_settled_at(to.home, *key, *time)))
        };
        recent.retain(|record| {
            let stays = is_needed(record.peek());
            if !stays {
                // Only one that is about to go is checked.
                record.get();
            }
            stays
        });
        recent.shrink_to(4 * recent.len() + LEAST_RECORDS);
        self.recent = recent;
        self.index = Default::default();
        self.marked = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::AGE_STEP;

    #[test]
    fn an_ended_epoch_is_remembered_for_a_day_and_then_forgotten_not_denied() {
        let mut ledgers = Ledgers::default();
        ledgers.commit(2, 7);
        ledgers.acknowledge(&Acks {
            epoch: 2,
            ended: (0..=7).collect(),
            expired: Serials::default(),
            doubted: [].into(),
        });
        let steps_in_a_day = 24 * 3600 / AGE_STEP.as_secs();
        (0..steps_in_a_day).for_each(|_| ledgers.age(&[1], 3));
        assert_eq!(ledgers.outcome(2, 7), Some(Outcome::Committed));
        (0..10).for_each(|_| ledgers.age(&[1], 3));
        ledgers.close(2, 7);
        assert_eq!(ledgers.outcome(2, 7), Some(Outcome::Forgotten));
        assert_eq!(ledgers.outcome(1, 0), None, "the older epoch is still live");
    }

    #[test]
    fn the_bits_of_a_busy_program_count_until_they_are_forgotten() {
        const TRIES: u64 = 800_000;
        let mut ledgers = Ledgers::default();
        (0..TRIES).for_each(|serial| ledgers.commit(1, serial));
        let ended = Serials::below(TRIES);
        ledgers.acknowledge(&Acks { epoch: 1, ended, expired: Serials::default(), doubted: [].into() });
        ledgers.weight();
        ledgers.age(&[], 2);
        assert!(ledgers.weight().memory_bytes > TRIES / 8, "{:?}", ledgers.weight());
        pass_a_day(&mut ledgers, 2);
        assert!(ledgers.weight().memory_bytes < 2000, "{:?}", ledgers.weight());
    }

    #[test]
    fn an_outcome_that_has_changed_in_memory_is_not_told() {
        let flip = |packed: &mut Packed| packed.spoil(|bytes| bytes[6] ^= 1);
        // How many steps after its epoch has ended, and what goes wrong then.
        type Spoiler<'a> = &'a dyn Fn(&mut Ledgers);
        let cases: [(u32, Spoiler); 6] = [
            (0, &|it| it.ledger(1).committed.values_mut().for_each(|it| it.spoil(|block| block[0] ^= 2))),
            (0, &|it| it.ledger(1).forgotten.spoil(|it| *it = Serials::default())),
            (0, &|it| it.ledger(1).tags.values_mut().for_each(|it| it.spoil(|(tag, _)| *tag ^= 1))),
            (0, &|it| it.salts.blocks.values_mut().flatten().for_each(|it| it.spoil(|it| it.1.0[0] ^= 1))),
            (1, &|it| flip(&mut it.resting.get_mut(&1).unwrap().1)),
            (STEPS_TO_FORGET + 1, &|it| flip(it.dormant.get_mut(&1).unwrap())),
        ];
        for (steps, spoil) in cases {
            let mut ledgers = Ledgers::default();
            for serial in [0, 1] {
                ledgers.commit(1, serial);
                ledgers.keep_evidence(TryKey { epoch: 1, order: serial, tag: 7 }, witness(serial, true));
            }
            acknowledge_first(&mut ledgers, 1);
            (0..steps).for_each(|_| ledgers.age(&[], 2));
            let ask = |it: &Ledgers| _ = [0, 1].map(|serial| (it.outcome(1, serial), it.evidence(1, serial)));
            ask(&ledgers);
            spoil(&mut ledgers);
            let message = std::panic::catch_unwind(|| ask(&ledgers)).expect_err("it was told");
            assert!(message.downcast_ref::<&str>().is_some_and(|it| it.contains("has changed in memory")));
        }
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn nor_is_the_bound_of_a_spent_ledger() {
        let mut bounds = Bounds::default();
        bounds.set(1, 5);
        bounds.0.values_mut().for_each(|packed| packed.spoil(|bytes| bytes[2] ^= 1));
        bounds.get(1);
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn nor_is_a_commit_denied_to_another_participant() {
        let (mut commits, key) = (Commits::default(), TryKey { epoch: 1, order: 1, tag: 7 });
        commits.record(key, Time(50), [0, 1].map(|home| Participant { home, term: 1 }).into_iter().collect());
        commits.recent[0].spoil(|(key, ..)| key.order ^= 2);
        commits.time_of(key);
    }

    fn witness(serial: u64, is_named: bool) -> Witness {
        Witness { serial, salt: Salt(serial.to_le_bytes()), is_named }
    }

    #[test]
    fn a_salt_lasts_as_long_as_its_outcome_if_its_try_was_named_or_in_doubt() {
        let mut ledgers = Ledgers::default();
        for serial in (0..2000).rev() {
            ledgers.commit(1, serial);
            ledgers
                .keep_evidence(TryKey { epoch: 1, order: serial, tag: 0 }, witness(serial, serial % 2 == 0));
        }
        let is_kept =
            |ledgers: &Ledgers, serial| ledgers.evidence(1, serial).salt == Some(witness(serial, true).salt);
        let kept = |ledgers: &Ledgers| Vec::from_iter((0..2000).filter(|&serial| is_kept(ledgers, serial)));
        assert_eq!(kept(&ledgers).len(), 2000);
        let (ended, expired) = (Serials::below(2000), Serials::below(1994));
        ledgers.acknowledge(&Acks { epoch: 1, ended, expired, doubted: [5, 1997].into() });
        assert_eq!((kept(&ledgers), ledgers.salts.count), (vec![1994, 1996, 1997, 1998], 4));
        pass_a_day(&mut ledgers, 2);
        assert_eq!((kept(&ledgers), ledgers.salts.count, ledgers.salts.blocks.len()), (vec![], 0, 0));
    }

    fn pass_a_day(ledgers: &mut Ledgers, next_epoch: Epoch) {
        (0..=STEPS_TO_FORGET).for_each(|_| ledgers.age(&[], next_epoch));
    }

    #[test]
    fn tries_in_doubt_are_kept_and_hold_back_no_others() {
        let committed = 5;
        let closed = 6;
        let unseen = 7;
        let count = 100_000;
        let mut ledgers = Ledgers::default();
        (0..=count)
            .filter(|&serial| serial != closed && serial != unseen)
            .for_each(|serial| ledgers.commit(1, serial));
        ledgers.close(1, closed);
        let ended: Serials = (0..count).filter(|serial| !(committed..=unseen).contains(serial)).collect();
        ledgers.acknowledge(&Acks { epoch: 1, expired: ended.clone(), ended, doubted: [].into() });
        pass_a_day(&mut ledgers, 2);
        let outcomes =
            [4, committed, closed, unseen, count - 1, count].map(|serial| ledgers.outcome(1, serial));
        let [yes, no, forgotten] = [Outcome::Committed, Outcome::Aborted, Outcome::Forgotten].map(Some);
        assert_eq!(outcomes, [forgotten, yes, no, None, forgotten, yes]);
        assert_eq!(ledgers.find(1).unwrap().committed.len(), 2);

        ledgers.acknowledge(&Acks {
            epoch: 1,
            ended: (0..=count).collect(),
            expired: Serials::default(),
            doubted: [].into(),
        });
        ledgers.age(&[], 2);
        assert_eq!(ledgers.outcome(1, committed), yes);
        (0..STEPS_OF_GRACE).for_each(|_| ledgers.age(&[], 2));
        assert!(ledgers.by_epoch.is_empty() && ledgers.resting.is_empty() && ledgers.dormant.is_empty());
        assert_eq!(ledgers.outcome(1, committed), forgotten);
    }

    #[test]
    fn of_the_ended_epochs_only_those_with_a_try_in_doubt_take_more_than_a_few_bytes() {
        let mut ledgers = Ledgers::default();
        let next_epoch = 20_000;
        (1..next_epoch).for_each(|epoch| ledgers.commit(epoch, 0));
        for epoch in 2..next_epoch {
            ledgers.acknowledge(&Acks {
                epoch,
                ended: (0..1).collect(),
                expired: Serials::default(),
                doubted: [].into(),
            });
        }
        pass_a_day(&mut ledgers, next_epoch);
        assert_eq!(ledgers.by_epoch.len() + ledgers.resting.len() + ledgers.dormant.len(), 1);
        let mut bytes = Vec::new();
        encode(&ledgers, &mut bytes);
        assert!(bytes.len() < 3 * next_epoch as usize);
        assert_eq!(ledgers.outcome(1, 0), Some(Outcome::Committed));
        assert_eq!(ledgers.outcome(2, 0), Some(Outcome::Forgotten));
    }

    #[test]
    fn a_crashed_epoch_is_packed_after_its_day_and_answers_as_before() {
        let mut ledgers = Ledgers::default();
        (0..5).for_each(|serial| ledgers.commit(1, serial));
        ledgers.keep_evidence(TryKey { epoch: 1, order: 5, tag: Tag::MAX }, witness(4, false));
        ledgers.acknowledge(&Acks {
            epoch: 1,
            ended: (0..4).collect(),
            expired: Serials::default(),
            doubted: [].into(),
        });
        pass_a_day(&mut ledgers, 2);
        assert!(ledgers.by_epoch.is_empty() && ledgers.dormant[&1].get().len() < 32 + 13);
        let answers =
            |ledgers: &Ledgers| ([3, 4, 5].map(|it| ledgers.outcome(1, it)), ledgers.evidence(1, 4).tag);
        let [yes, no, forgotten] = [Outcome::Committed, Outcome::Aborted, Outcome::Forgotten].map(Some);
        assert_eq!(answers(&ledgers), ([forgotten, yes, None], Some(Tag::MAX)));
        ledgers.close(1, 5);
        assert_eq!(answers(&ledgers), ([forgotten, yes, no], Some(Tag::MAX)));
        ledgers.age(&[], 2);
        assert!(ledgers.by_epoch.is_empty() && ledgers.resting.is_empty());
        assert_eq!(answers(&ledgers), ([forgotten, yes, no], Some(Tag::MAX)));
    }

    #[test]
    fn a_lagging_home_holds_back_only_its_own_commits() {
        let mut commits = Commits::default();
        let homes =
            |homes: [HomeId; 2]| Participants::from_iter(homes.map(|home| Participant { home, term: 1 }));
        let with = TryKey { epoch: 1, order: 1, tag: 0 };
        let without = TryKey { epoch: 1, order: 2, tag: 0 };
        commits.record(with, Time(50), homes([0, 2]));
        commits.record(without, Time(50), homes([0, 1]));
        commits.forget(&Settled { below: Time(99), stragglers: vec![(2, Time(50))] }, 3);
        assert_eq!((commits.time_of(with), commits.time_of(without)), (Some(Time(50)), None));
    }

    #[test]
    fn a_commit_is_forgotten_exactly_when_it_is_below_every_participants_mark() {
        let key = TryKey { epoch: 1, order: 1, tag: 0 };
        let homes = Participants::from_iter([0, 1].map(|home| Participant { home, term: 1 }));
        // Home 2 takes no part.
        for (below, straggler, mark, is_forgotten) in
            [(51, 2, 9, true), (50, 2, 9, false), (99, 1, 51, true), (99, 1, 50, false)]
        {
            let mut commits = Commits::default();
            commits.record(key, Time(50), homes.clone());
            let settled = Settled { below: Time(below), stragglers: vec![(straggler, Time(mark))] };
            assert_eq!(commits.would_forget(&settled), is_forgotten);
            commits.forget(&settled, 3);
            assert_eq!(commits.time_of(key).is_none(), is_forgotten);
        }
    }

    /// A mark is what keeps a forgotten commit from being denied.
    #[test]
    fn a_mark_rises_and_never_falls() {
        let mut commits = Commits::default();
        let marks = [50, 9, 60].map(|below| {
            commits.forget(&Settled { below: Time(below), stragglers: Vec::new() }, 1);
            commits.settled_below(0)
        });
        assert_eq!(marks, [50, 50, 60].map(Time));
    }

    #[test]
    fn a_try_that_a_mark_excepts_is_kept_until_some_mark_covers_it_in_whatever_order_they_come() {
        let key = |order| TryKey { epoch: 1, order, tag: 0 };
        let mark = |below, undecided: &[u64]| {
            let mut ceiling = holdfast_wire::ceiling::Ceiling::default();
            ceiling.raise(Time::MAX);
            let undecided = undecided.iter().map(|&order| (key(order), Time(order))).collect();
            Mark { home: 1, below: ceiling.cap(Time(below)), undecided }
        };
        // Each try is proposed and committed at its order. Home 1 decides 10 between its two marks, and never 20 or 40.
        let marks = [mark(35, &[10, 20]), mark(55, &[20, 40])];
        for (first, second) in [(0, 1), (1, 0)] {
            let mut commits = Commits::default();
            let homes = Participants::from_iter([0, 1].map(|home| Participant { home, term: 1 }));
            (1..=6).for_each(|nth| commits.record(key(10 * nth), Time(10 * nth), homes.clone()));
            let kept =
                |commits: &Commits| Vec::from_iter(commits.recent.iter().map(|record| record.get().0.order));
            commits.forget(&Settled { below: Time(99), stragglers: vec![(1, Time(10))] }, 2);
            commits.forget_with(&marks[first]);
            commits.forget_with(&marks[second]);
            commits.drop_marked();
            assert_eq!(kept(&commits), [20, 40, 60]);
            assert!(
                commits.is_settled_at(1, key(10), Time(10)) && !commits.is_settled_at(1, key(20), Time(20))
            );
            commits.forget(&Settled { below: Time(99), stragglers: vec![(1, Time(40))] }, 2);
            assert_eq!((kept(&commits), commits.undecided.len()), (vec![40, 60], 1));
        }
    }

    /// Earlier releases dropped after each mark, and their checkpoints must agree with a replay of their logs.
    #[test]
    fn marks_leave_the_same_records_whether_those_are_dropped_after_each_or_after_all() {
        let digests = [true, false].map(|drops_after_each| {
            let mut commits = Commits::default();
            let mut ceiling = holdfast_wire::ceiling::Ceiling::default();
            ceiling.raise(Time::MAX);
            let homes = Participants::from_iter([0, 1].map(|home| Participant { home, term: 1 }));
            for (order, home) in [(1, 0), (2, 1)] {
                commits.forget_with(&Mark { home, below: ceiling.cap(Time(50)), undecided: Vec::new() });
                if drops_after_each {
                    commits.drop_marked();
                }
                commits.record(TryKey { epoch: 1, order, tag: 0 }, Time(order), homes.clone());
            }
            commits.drop_marked();
            assert_eq!(commits.count(), 1);
            commits.digest()
        });
        assert_eq!(digests[0], digests[1]);
    }

    fn acknowledge_first(ledgers: &mut Ledgers, epoch: Epoch) {
        ledgers.commit(epoch, 0);
        ledgers.acknowledge(&Acks {
            epoch,
            ended: (0..1).collect(),
            expired: (0..1).collect(),
            doubted: [].into(),
        });
    }

    #[test]
    fn ledgers_shrink_only_after_their_day_and_stay_forgotten() {
        let mut ledgers = Ledgers::default();
        let with_gap = 1;
        let long_lived = 2;
        let next_epoch = 20_000;
        (long_lived..next_epoch).for_each(|epoch| acknowledge_first(&mut ledgers, epoch));
        ledgers.acknowledge(&Acks {
            epoch: with_gap,
            ended: (1..2).collect(),
            expired: (1..2).collect(),
            doubted: [].into(),
        });
        ledgers.age(&[long_lived], next_epoch);
        assert_eq!(
            (ledgers.by_epoch.len() + ledgers.resting.len()) as Epoch,
            next_epoch - 1,
            "none has had its day"
        );
        assert!(
            ledgers.weight().memory_bytes < 128 * next_epoch,
            "those that have ended are packed meanwhile"
        );
        pass_a_day(&mut ledgers, next_epoch);
        assert_eq!(ledgers.outcome(with_gap, 0), None, "a try in doubt can still be told no");
        assert!((long_lived..next_epoch).all(|epoch| ledgers.outcome(epoch, 1).is_none()));

        let mut ledgers = Ledgers::default();
        let live = 1;
        let ended = 2..next_epoch;
        ended.clone().for_each(|epoch| acknowledge_first(&mut ledgers, epoch));
        (0..=STEPS_TO_FORGET).for_each(|_| ledgers.age(&[live], next_epoch));
        assert_eq!(ledgers.outcome(live, 0), None);
        for epoch in ended {
            // This must not begin a new, empty ledger.
            ledgers.close(epoch, 1);
            assert_eq!(ledgers.outcome(epoch, 0), Some(Outcome::Forgotten));
        }
    }

    #[test]
    fn a_try_that_never_arrived_is_denied_however_many_epochs_have_ended_since() {
        let mut ledgers = Ledgers::default();
        let never_seen = 1;
        let next_epoch = 20_000;
        (2..next_epoch).for_each(|epoch| acknowledge_first(&mut ledgers, epoch));
        pass_a_day(&mut ledgers, next_epoch);
        for (epoch, serial) in [(never_seen, 0), (2, 1)] {
            assert_eq!(ledgers.outcome(epoch, serial), None);
            ledgers.close(epoch, serial);
            pass_a_day(&mut ledgers, next_epoch);
            assert_eq!(ledgers.outcome(epoch, serial), Some(Outcome::Aborted));
        }
        assert_eq!(ledgers.outcome(2, 0), Some(Outcome::Forgotten));
    }

    #[test]
    fn nothing_is_kept_of_a_forgotten_try() {
        let mut ledgers = Ledgers::default();
        ledgers.close(1, 0);
        acknowledge_first(&mut ledgers, 1);
        ledgers.commit(1, 0);
        ledgers.keep_evidence(TryKey { epoch: 1, order: 1, tag: 1 }, witness(0, true));
        let Ledger { closed, committed, tags, .. } = &ledgers.by_epoch[&1];
        assert!(closed.is_empty() && committed.is_empty() && tags.is_empty());
        assert!(ledgers.salts.blocks.is_empty());
    }
}
