//! The data. *Registers* stay at one address. *Tokens* move among the collections, and each move replaces the token's
//! block in the heap. Both are a [`Mark`] and bytes that follow from it.

use std::collections::BTreeSet;
use std::ops::Range;

use holdfast::bytemuck::{Zeroable, bytes_of, pod_read_unaligned};
use holdfast::collections::{Array, Map, Queue, ShardedQueue};
use holdfast::{Addr, Error, PAGE_BYTES, Result, Section};
use serde_json::json;

use crate::record::{Mark, Try};

/// Programs sit in a ring, and each plays two games with either neighbour.
pub const SEATS: u64 = 5;

pub const ACCOUNTS: Range<u64> = 0..400;
/// Registers that only calls write.
pub const COUNTERS: Range<u64> = 400..402;
/// A register for each game of `wait_for_change`. Its version says whose turn it is.
pub const BELLS: Range<u64> = 402..402 + SEATS;
const REGISTERS: Range<u64> = 0..BELLS.end;
/// A register as large as a try may write, which only one scenario uses. `judge.py` knows this number.
pub const SLAB: u64 = 450;
/// A token for each game of `pop_wait`.
const BALLS: Range<u64> = 500..500 + SEATS;
pub const TOKENS: Range<u64> = 1000..1800;

const REGISTER_BYTES: usize = 600;
const SLAB_BYTES: usize = 16 << 20;
const STRIDE: u64 = 4 * PAGE_BYTES as u64;
/// `stranger.py` looks for this on the wire.
const PLAIN_TEXT: &[u8] = b"audited plain text";

holdfast::plain! {
    pub struct Token {
        pub mark: Mark,
        pub block: u64,
    }

    pub struct World {
        registers: u64,
        slab: u64,
        pub exact: Queue<Token>,
        pub sharded: ShardedQueue<Token>,
        pub map: Map<u64, Token>,
        pub array: Array<Token>,
        pub mailboxes: Array<Queue<Token>>,
    }
}

fn bytes_for(mark: Mark, len: usize) -> Vec<u8> {
    let mut bytes = [bytes_of(&mark), PLAIN_TEXT].concat();
    let mut state = mark.key ^ mark.version.rotate_left(20) ^ mark.writer.rotate_left(30);
    bytes.resize_with(len, || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    });
    bytes
}

/// Bytes that no single write explains get the writer 0, which no try is.
fn read_marked(section: &mut Section, key: u64, (addr, len): (Addr, usize)) -> Result<Mark> {
    let mut bytes = vec![0; len];
    section.read(addr, &mut bytes)?;
    let mark: Mark = pod_read_unaligned(&bytes[..size_of::<Mark>()]);
    let is_whole = mark.key == key && bytes == bytes_for(mark, len);
    Ok(Mark { key, writer: if is_whole { mark.writer } else { 0 }, ..mark })
}

/// Where a register's version puts it, as far as sleepers are concerned.
pub fn place_of_register(key: u64, version: u64) -> String {
    if BELLS.contains(&key) { format!("bell {key} side {}", version % 2) } else { String::new() }
}

pub fn mailbox_name(index: usize) -> String {
    format!("mailbox {index}")
}

impl Token {
    pub fn create(section: &mut Section, mark: Mark) -> Result<Token> {
        let len = Token { mark, block: 0 }.range().1;
        let addr = section.alloc(len, Addr::NULL)?;
        section.write(addr, &bytes_for(mark, len))?;
        Ok(Token { mark, block: addr.0 })
    }

    /// Most blocks are small, and one in fifty takes pages of its own.
    fn range(&self) -> (Addr, usize) {
        let draw = self.mark.key.wrapping_add(self.mark.version) as usize % 50;
        (Addr(self.block), if draw == 0 { PAGE_BYTES + 100 } else { 48 + 8 * draw })
    }

    /// Records that the token was found at `place`, provided that its block agrees with it.
    pub fn found(&self, section: &mut Section, this: &mut Try, place: &str) -> Result<()> {
        let in_block = read_marked(section, self.mark.key, self.range())?;
        let agrees = bytes_of(&in_block) == bytes_of(&self.mark);
        this.saw(Mark { writer: if agrees { self.mark.writer } else { 0 }, ..self.mark }, place);
        Ok(())
    }

    /// The token's next version, with a new block.
    pub fn renew(self, section: &mut Section, this: &mut Try, place: &str, priority: u64) -> Result<Token> {
        section.free(Addr(self.block))?;
        Token::create(section, this.puts(self.mark.key, self.mark.version + 1, place, priority))
    }
}

impl World {
    pub fn create(section: &mut Section, this: &mut Try) -> Result<()> {
        let world = World {
            registers: section.alloc(((REGISTERS.end + 1) * STRIDE) as usize, Addr::NULL)?.0,
            slab: section.alloc(SLAB_BYTES, Addr::NULL)?.0,
            exact: Queue::create(section)?,
            sharded: ShardedQueue::create(section, 8)?,
            // Too small, so that it grows under load.
            map: Map::create(section, 16)?,
            array: Array::create(section, TOKENS.count())?,
            mailboxes: Array::create(section, 2 * SEATS as usize)?,
        };
        for key in REGISTERS {
            world.write(section, this, key, 0)?;
        }
        for key in TOKENS {
            let token = Token::create(section, this.puts(key, 0, "exact", key))?;
            world.exact.push(section, key, &token)?;
        }
        for index in 0..world.mailboxes.len() {
            let mailbox = Queue::create(section)?;
            world.mailboxes.set(section, index, &mailbox)?;
            if index % 2 == 0 {
                let mark = this.puts(BALLS.start + index as u64 / 2, 0, &mailbox_name(index), 0);
                let ball = Token::create(section, mark)?;
                mailbox.push(section, 0, &ball)?;
            }
        }
        let root = section.create(&world)?;
        section.set_root("audit", root)
    }

    /// With the address of the root itself.
    pub fn find(section: &mut Section) -> Result<(World, Addr)> {
        let root = section.root("audit")?.ok_or(Error::Invalid("the audit's root is gone".to_owned()))?;
        Ok((section.load(root)?, root.addr()))
    }

    /// Registers are unaligned and cross a page boundary, so some are on two homes. A counter is one line.
    pub fn range(&self, key: u64) -> (Addr, usize) {
        let boundary = self.registers + (key + 1) * STRIDE;
        match key {
            SLAB => (Addr(self.slab), SLAB_BYTES),
            _ if COUNTERS.contains(&key) => (Addr(boundary), 64),
            _ => (Addr(boundary - 251), REGISTER_BYTES),
        }
    }

    /// Returns the version.
    pub fn read(&self, section: &mut Section, this: &mut Try, key: u64) -> Result<u64> {
        let mark = read_marked(section, key, self.range(key))?;
        this.saw(mark, &place_of_register(key, mark.version));
        Ok(mark.version)
    }

    pub fn write(&self, section: &mut Section, this: &mut Try, key: u64, version: u64) -> Result<()> {
        let (addr, len) = self.range(key);
        section.write(addr, &bytes_for(this.puts(key, version, &place_of_register(key, version), 0), len))
    }

    pub fn read_registers(&self, section: &mut Section, this: &mut Try) -> Result<()> {
        section.prefetch(&Vec::from_iter(REGISTERS.map(|key| self.range(key))))?;
        REGISTERS.into_iter().try_for_each(|key| self.read(section, this, key).map(drop))
    }

    /// Reads everything, and holds the heap's blocks against those that can be reached.
    pub fn read_all(section: &mut Section, this: &mut Try) -> Result<()> {
        let (world, root) = World::find(section)?;
        world.read_registers(section, this)?;
        let mut reached =
            vec![root, Addr(world.registers), Addr(world.slab), world.array.addr(), world.mailboxes.addr()];
        reached.extend(world.exact.allocations(section)?);
        reached.extend(world.sharded.allocations(section)?);
        reached.extend(world.map.allocations(section)?);
        let in_array = world.array.to_vec(section)?.into_iter().filter(|token| token.block != 0);
        let mut places = vec![
            ("exact".to_owned(), world.exact.entries(section)?),
            ("sharded".to_owned(), world.sharded.entries(section)?),
            ("map".to_owned(), world.map.entries(section)?),
            ("array".to_owned(), in_array.map(|token| (0, token)).collect()),
        ];
        for (index, mailbox) in world.mailboxes.to_vec(section)?.into_iter().enumerate() {
            reached.extend(mailbox.allocations(section)?);
            places.push((mailbox_name(index), mailbox.entries(section)?));
        }
        for (place, entries) in places {
            section.prefetch(&Vec::from_iter(entries.iter().map(|(_, token)| token.range())))?;
            for (_, token) in entries {
                token.found(section, this, &place)?;
                reached.push(Addr(token.block));
            }
        }
        let reached = BTreeSet::from_iter(reached.into_iter().map(|addr| addr.0));
        let live = BTreeSet::from_iter(section.allocations()?.into_iter().map(|block| block.addr.0));
        this.set("whole", json!({"leaked": &live - &reached, "dangling": &reached - &live}));
        Ok(())
    }

    /// Takes the token out of the map or the array, if it is in either.
    pub fn take(&self, section: &mut Section, key: u64) -> Result<Option<(&'static str, Token)>> {
        if let Some(token) = self.map.remove(section, &key)? {
            return Ok(Some(("map", token)));
        }
        let index = (key - TOKENS.start) as usize;
        let token = self.array.get(section, index)?;
        if token.block == 0 {
            return Ok(None);
        }
        self.array.set(section, index, &Token::zeroed())?;
        Ok(Some(("array", token)))
    }
}
