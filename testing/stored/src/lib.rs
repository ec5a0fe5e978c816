//! The data in each sample. Earlier releases build this file too, so it uses only what they all have.

pub mod handles;

use std::collections::BTreeMap;

use holdfast::collections::{Array, Map, Queue, ShardedQueue};
use holdfast::{Addr, Ptr, Result, Section, Space};

/// How many threads make transfers.
pub const TELLERS: usize = 8;
const ACCOUNTS: usize = 50_000;
const ENTRIES: u64 = 1_500;
const LINKS: u64 = 300;

holdfast::plain! {
    /// One of a list.
    pub struct Link {
        value: u64,
        next: Ptr<Link>,
    }

    /// Under the root `depot`.
    pub struct Depot {
        list: Ptr<Link>,
        pub array: Array<u64>,
        pub map: Map<u64, u64>,
        queue: Queue<u64>,
        pub sharded: ShardedQueue<u64>,
    }

    /// Under the root `bank`.
    pub struct Bank {
        accounts: Array<i64>,
        /// How many transfers each teller has made.
        counts: Array<u64>,
    }
}

/// Distinct for distinct numbers, and in no order.
fn scrambled(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)
}

/// Writes the data into an empty space.
pub fn fill(space: &Space) -> Result<()> {
    let gaps = space.run(|section| -> Result<_> {
        let values: Vec<u64> = (0..ENTRIES).map(scrambled).collect();
        let mut depot = Depot {
            list: Ptr::NULL,
            array: Array::from_slice(section, &values)?,
            map: Map::create(section, 4)?,
            queue: Queue::create(section)?,
            sharded: ShardedQueue::create(section, 4)?,
        };
        for key in 0..ENTRIES {
            depot.map.insert(section, &key, &scrambled(key))?;
            depot.queue.push(section, scrambled(key), &key)?;
            depot.sharded.push(section, scrambled(key), &key)?;
        }
        let mut gaps = Vec::new();
        for value in (0..LINKS).rev() {
            depot.list = section.create(&Link { value, next: depot.list })?;
            gaps.push(section.create(&Link { value, next: Ptr::NULL })?);
        }
        section.root_or_create("depot", |_| Ok(depot))?;
        let bank =
            Bank { accounts: Array::create(section, ACCOUNTS)?, counts: Array::create(section, TELLERS)? };
        section.root_or_create("bank", |_| Ok(bank))?;
        Ok(gaps)
    })?;
    space.run(|section| gaps.iter().try_for_each(|&gap| section.destroy(gap)))
}

/// The accounts that a teller's transfer of that number changes, and by how much.
fn changes(teller: u64, number: u64) -> [(usize, i64); 2] {
    let drawn = scrambled(number * TELLERS as u64 + teller) as usize;
    [(drawn % ACCOUNTS, -1), ((drawn >> 32) % ACCOUNTS, 1)]
}

fn bank(section: &mut Section) -> Result<Bank> {
    let bank = section.root("bank")?.expect("the bank is there");
    section.load(bank)
}

/// Makes the teller's next transfer, and returns how many it has made.
pub fn transfer(section: &mut Section, &teller: &u64) -> Result<u64> {
    let bank = bank(section)?;
    let made = bank.counts.get(section, teller as usize)?;
    for (account, change) in changes(teller, made) {
        section.update(bank.accounts.at(account)?, |balance| *balance += change)?;
    }
    bank.counts.set(section, teller as usize, &(made + 1))?;
    Ok(made + 1)
}

/// Panics unless all the data is there, and each transfer is whole. Returns how many each teller has made.
pub fn check(space: &Space) -> Result<Vec<u64>> {
    space.run_read_only(|section| {
        let depot = section.root::<Depot>("depot")?.expect("the depot is there");
        let depot = section.load(depot)?;
        let by_key: BTreeMap<u64, u64> = (0..ENTRIES).map(|key| (key, scrambled(key))).collect();
        let sorted = |mut entries: Vec<(u64, u64)>| {
            entries.sort_unstable();
            entries
        };
        assert!(depot.array.to_vec(section)?.iter().eq(by_key.values()));
        assert_eq!(sorted(depot.map.entries(section)?), Vec::from_iter(by_key.clone()));
        for (key, value) in &by_key {
            assert_eq!(depot.map.get(section, key)?, Some(*value));
        }
        let by_priority = sorted(by_key.iter().map(|(&key, &priority)| (priority, key)).collect());
        assert_eq!(sorted(depot.queue.entries(section)?), by_priority);
        assert_eq!(sorted(depot.sharded.entries(section)?), by_priority);
        let mut next = depot.list;
        for value in 0..LINKS {
            let link = section.load(next)?;
            assert_eq!(link.value, value);
            next = link.next;
        }
        assert!(next.is_null());

        let bank = bank(section)?;
        let counts = bank.counts.to_vec(section)?;
        let mut balances = vec![0; ACCOUNTS];
        for (teller, &made) in (0..).zip(&counts) {
            for (account, change) in (0..made).flat_map(|number| changes(teller, number)) {
                balances[account] += change;
            }
        }
        assert!(bank.accounts.to_vec(section)? == balances, "the balances are not those of the transfers");
        Ok(counts)
    })
}

/// Grows the collections, takes everything out again, and frees it. Panics at a wrong entry, or a block that is left.
pub fn use_up(space: &Space) -> Result<()> {
    space.run(|section| -> Result<()> {
        let root = section.root::<Depot>("depot")?.expect("the depot is there");
        let mut depot = section.load(root)?;
        for key in ENTRIES..2 * ENTRIES {
            assert_eq!(depot.map.insert(section, &key, &scrambled(key))?, None);
            depot.queue.push(section, scrambled(key), &key)?;
        }
        let mut keys: Vec<u64> = (0..2 * ENTRIES).collect();
        keys.sort_unstable_by_key(|&key| scrambled(key));
        for key in keys {
            assert_eq!(depot.queue.pop(section)?, Some((scrambled(key), key)));
            assert_eq!(depot.map.remove(section, &key)?, Some(scrambled(key)));
        }
        while !depot.list.is_null() {
            let next = section.load(depot.list)?.next;
            section.destroy(depot.list)?;
            depot.list = next;
        }
        depot.array.destroy(section)?;
        depot.map.destroy(section)?;
        depot.queue.destroy(section)?;
        depot.sharded.destroy(section)?;
        let bank = bank(section)?;
        bank.accounts.destroy(section)?;
        bank.counts.destroy(section)?;
        for (name, root) in section.roots()? {
            section.free(root)?;
            section.root_set(name, Addr::NULL)?;
        }
        Ok(())
    })?;
    assert_eq!(space.run_read_only(|section| section.allocations())?.len(), 0, "blocks have leaked");
    Ok(())
}
