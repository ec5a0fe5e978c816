//! Collections that have no serials, and stale handles of such. Release 0.3.0 builds this file, and is the last to make them.

use std::collections::BTreeMap;

use holdfast::collections::{Array, Map, ShardedQueue};
use holdfast::{Result, Section, Space};

/// Few sizes, so that one kind often fits where another was. They lie on both sides of each limit in the layout.
pub const WORDS: [usize; 6] = [1, 8, 120, 128, 512, 20_000];
pub const EXPECTED_ENTRIES: [usize; 3] = [0, 440, 4000];
pub const SHARDS: [usize; 4] = [1, 3, 4, 40];
/// Of each kind.
pub const LIVE: usize = 18;
pub const PAGE: usize = 4096;

holdfast::plain! {
    /// One collection of each kind.
    pub struct Trio {
        pub array: Array<u64>,
        pub map: Map<u64, u64>,
        pub queue: ShardedQueue<u64>,
    }

    /// Under the root `handles`.
    pub struct Handles {
        /// Each holds its [`contents`], an array as far as they fit.
        pub live: [Trio; LIVE],
        /// Destroyed. A block of one page has taken the start of each, and the rest is free.
        pub under_a_page: Trio,
        /// Destroyed. A block of the same size has taken its place.
        pub under_its_like: Array<u64>,
        /// Destroyed. A block of twice the size has taken its place.
        pub under_a_larger: Array<u64>,
    }
}

/// By index, key or priority. Small numbers look most like a block's header.
pub fn contents(nth: usize) -> BTreeMap<u64, u64> {
    (0..[0, 3, 150][nth / 6]).map(|key| (key * 7 % 400, key % 4 + 1)).collect()
}

fn create(section: &mut Section, words: usize, expected: usize, shards: usize) -> Result<Trio> {
    Ok(Trio {
        array: Array::create(section, words)?,
        map: Map::create(section, expected)?,
        queue: ShardedQueue::create(section, shards)?,
    })
}

fn create_live(section: &mut Section, nth: usize) -> Result<Trio> {
    let trio = create(section, WORDS[nth % 6], EXPECTED_ENTRIES[nth % 3], SHARDS[nth % 4])?;
    for (key, value) in contents(nth) {
        if (key as usize) < trio.array.len() {
            trio.array.set(section, key as usize, &value)?;
        }
        trio.map.insert(section, &key, &value)?;
        trio.queue.push(section, key, &value)?;
    }
    Ok(trio)
}

/// Fills an empty space.
pub fn leave(space: &Space) -> Result<()> {
    let mut live = Vec::new();
    for nth in 0..LIVE {
        // Loads have an allocator of their own.
        let create = |section: &mut Section| create_live(section, nth);
        live.push(if nth % 5 == 4 { space.load(create) } else { space.run(create) }?);
    }
    let array = |section: &mut Section| Array::from_slice(section, &[7_u64; PAGE / 8]);
    let under_its_like = space.run(array)?;
    let under_a_larger = space.run(|section| -> Result<_> {
        loop {
            let array = array(section)?;
            if section.allocation_at(array.addr() + PAGE as u64)?.is_none() {
                array.destroy(section)?;
                return section.alloc_at(array.addr(), 2 * PAGE).map(|()| array);
            }
        }
    })?;
    let under_a_page = space.run(|section| create(section, PAGE, 4000, 8))?;
    let handles =
        Handles { live: std::array::from_fn(|nth| live[nth]), under_a_page, under_its_like, under_a_larger };
    space.run(|section| section.root_or_create("handles", |_| Ok(handles)))?;
    space.run(|section| {
        let Trio { array, map, queue } = under_a_page;
        array.destroy(section)?;
        map.destroy(section)?;
        queue.destroy(section)?;
        under_its_like.destroy(section)?;
        let starts = [array.addr(), map.addr(), queue.addr(), under_its_like.addr()];
        starts.into_iter().try_for_each(|start| section.alloc_at(start, PAGE))
    })
}
