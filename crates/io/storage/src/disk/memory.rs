//! A seeded disk in memory that is as nasty as the [`Disk`] contract allows.
//!
//! It remembers what each unflushed sector held before, and which changes of name are unflushed. A crash
//! keeps any subset of both, and may fill a sector that was being written with noise. Sectors are smaller
//! than blocks, so even the smallest write can tear.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Disk, File};

const BLOCK_BYTES: usize = 256;
const SECTOR_BYTES: usize = 64;

type Inode = u64;

/// A handle: clones share one disk. [`MemoryDisk::copy`] makes another disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone)]
struct State {
    random: SmallRng,
    contents: BTreeMap<Inode, Content>,
    next_inode: Inode,
    names: BTreeMap<String, Inode>,
    flushed_names: BTreeMap<String, Inode>,
    unflushed_names: Vec<NameChange>,
    capacity_bytes: u64,
    /// How many more changes succeed before the power fails.
    changes_left: Option<u64>,
    /// How many more writes find room, on a file system that needs some even to overwrite a block.
    writes_left: Option<u64>,
    fail_next_flush: bool,
    /// How many reads were asked for, and which ones fail.
    reads: u64,
    failing_reads: Range<u64>,
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    flushed_length: usize,
    /// For each sector written since the last flush, what it held then.
    before: BTreeMap<usize, [u8; SECTOR_BYTES]>,
    /// The blocks that cannot be read until they are written again.
    bad_blocks: BTreeSet<usize>,
}

/// A create, a rename or a removal. Each is atomic.
#[derive(Clone)]
struct NameChange {
    inode: Inode,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(from) = &self.from {
            if names.get(from) != Some(&self.inode) {
                return;
            }
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode);
        }
    }
}

impl MemoryDisk {
    /// An empty disk of 1 TiB. The seed decides what each crash keeps.
    pub fn new(seed: u64) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(State {
            random: SmallRng::seed_from_u64(seed),
            contents: BTreeMap::new(),
            next_inode: 0,
            names: BTreeMap::new(),
            flushed_names: BTreeMap::new(),
            unflushed_names: Vec::new(),
            capacity_bytes: 1 << 40,
            changes_left: None,
            writes_left: None,
            fail_next_flush: false,
            reads: 0,
            failing_reads: 0..0,
        })))
    }

    /// Another disk with what this one holds now, unflushed writes included: tomorrow's old copy.
    pub fn copy(&self) -> MemoryDisk {
        let copy = MemoryDisk(Arc::new(Mutex::new(self.0.lock().clone())));
        copy.mend();
        copy
    }

    /// Loses power: unflushed changes are dropped, kept or torn. Drop the storage first. For `kill -9`,
    /// which loses nothing, drop the storage and call only [`MemoryDisk::mend`].
    pub fn crash(&self) {
        self.mend();
        let state = &mut *self.0.lock();
        // Mostly-kept and mostly-lost crashes find different bugs.
        let keep = [0.0, 0.3, 0.7, 0.95, 1.0][state.random.random_range(0..5)];
        for change in std::mem::take(&mut state.unflushed_names) {
            if state.random.random_bool(keep) {
                change.apply(&mut state.flushed_names);
            }
        }
        state.names = state.flushed_names.clone();
        state.forget_unnamed();
        for content in state.contents.values_mut() {
            content.tear(keep, &mut state.random);
        }
    }

    /// Lets this many more writes, flushes and changes of name succeed, and fails all that follow. This is
    /// how to crash in the middle of a call: it returns an error, and then comes [`MemoryDisk::crash`].
    pub fn fail_after(&self, changes: u64) {
        self.0.lock().changes_left = Some(changes);
    }

    /// Lets this many more writes succeed, and finds no room for the others until [`MemoryDisk::mend`], even if they only overwrite.
    /// So does a full file system that copies on write.
    pub fn fill_up_after(&self, writes: u64) {
        self.0.lock().writes_left = Some(writes);
    }

    /// Makes the next flush of a file fail, and lose part of what it was to save.
    pub fn fail_next_flush(&self) {
        self.0.lock().fail_next_flush = true;
    }

    /// Lets this many more reads succeed, and fails all that follow until [`MemoryDisk::read_well`].
    pub fn fail_reads_after(&self, reads: u64) {
        self.fail_reads(reads..u64::MAX);
    }

    /// Fails these reads, counted from now. So a block may be given once and refused a moment later, or the other way round.
    pub fn fail_reads(&self, reads: Range<u64>) {
        let mut state = self.0.lock();
        state.reads = 0;
        state.failing_reads = reads;
    }

    /// Makes the block with this byte unreadable, until it is written again or [`MemoryDisk::read_well`].
    pub fn refuse_block(&self, name: &str, at: usize) {
        let state = &mut *self.0.lock();
        if let Some(content) = state.names.get(name).and_then(|inode| state.contents.get_mut(inode)) {
            content.bad_blocks.insert(at / BLOCK_BYTES);
        }
    }

    /// Ends all read errors.
    pub fn read_well(&self) {
        let mut state = self.0.lock();
        state.failing_reads = 0..0;
        state.contents.values_mut().for_each(|content| content.bad_blocks.clear());
    }

    /// A file's bytes, whatever a read would say. Empty if there is no such file.
    pub fn peek(&self, name: &str) -> Vec<u8> {
        let state = self.0.lock();
        state.names.get(name).map(|inode| state.contents[inode].bytes.clone()).unwrap_or_default()
    }

    /// Calls off the failures of writes that were asked for.
    pub fn mend(&self) {
        let mut state = self.0.lock();
        state.changes_left = None;
        state.writes_left = None;
        state.fail_next_flush = false;
    }

    /// Files cannot grow once they add up to this. It may be less than they hold already.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// The files' sizes together, which is what the capacity limits.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Changes a file behind storage's back, durably. Does nothing if there is no such file.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.0.lock();
        if let Some(content) = state.names.get(name).and_then(|inode| state.contents.get_mut(inode)) {
            change(&mut content.bytes);
            content.settle();
        }
    }

    /// Changes one byte, drawn evenly from all files. Returns the file's name, if there was any byte.
    pub fn flip_random_byte(&self) -> Option<String> {
        let state = &mut *self.0.lock();
        let used_bytes = state.used_bytes() as usize;
        let mut at = state.random.random_range(0..used_bytes.max(1));
        for (name, inode) in &state.names {
            let bytes = &mut state.contents.get_mut(inode)?.bytes;
            if let Some(byte) = bytes.get_mut(at) {
                *byte ^= state.random.random_range(1..=u8::MAX);
                return Some(name.clone());
            }
            at -= bytes.len();
        }
        None
    }

    /// Begins a change, unless the power has failed.
    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the power failed"))?;
        }
        Ok(state)
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.contents[inode].bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes())
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_name(&mut self, inode: Inode, from: Option<&str>, to: Option<&str>) {
        let change = NameChange { inode, from: from.map(str::to_owned), to: to.map(str::to_owned) };
        change.apply(&mut self.names);
        self.unflushed_names.push(change);
    }

    fn forget_unnamed(&mut self) {
        self.contents.retain(|inode, _| self.names.values().any(|named| named == inode));
    }

    /// The file's content, grown to at least `length`.
    fn content(&mut self, inode: Inode, length: usize) -> io::Result<&mut Content> {
        let old_length = self.contents.get(&inode).ok_or(io::ErrorKind::NotFound)?.bytes.len();
        if length > old_length && (length - old_length) as u64 > self.free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let content = self.contents.entry(inode).or_default();
        content.bytes.resize(length.max(old_length), 0);
        Ok(content)
    }
}

impl Content {
    fn settle(&mut self) {
        self.before.clear();
        self.flushed_length = self.bytes.len();
    }

    fn tear(&mut self, keep: f64, random: &mut SmallRng) {
        for (&start, before) in &self.before {
            let sector = &mut self.bytes[start..start + SECTOR_BYTES];
            if !random.random_bool(keep) {
                if random.random_bool(0.1) { random.fill(sector) } else { sector.copy_from_slice(before) }
            }
        }
        if !random.random_bool(keep) {
            self.bytes.truncate(random.random_range(self.flushed_length..=self.bytes.len()));
        }
        self.settle();
    }
}

impl Disk for MemoryDisk {
    fn block_bytes(&self) -> u64 {
        BLOCK_BYTES as u64
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let state = self.0.lock();
        let length = |inode| state.contents[inode].bytes.len() as u64;
        Ok(state.names.iter().map(|(name, inode)| (name.clone(), length(inode))).collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.change()?;
        let inode = state.next_inode;
        state.next_inode += 1;
        state.contents.insert(inode, Content::default());
        state.change_name(inode, None, Some(name));
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = self.0.lock().inode(name)?;
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let inode = state.inode(from)?;
        state.change_name(inode, Some(from), Some(to));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let inode = state.inode(name)?;
        state.change_name(inode, Some(name), None);
        Ok(())
    }

    fn flush_names(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.flushed_names = state.names.clone();
        state.unflushed_names.clear();
        state.forget_unnamed();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

fn assert_whole_blocks(offset: u64, length: usize) {
    assert!(
        (offset as usize | length).is_multiple_of(BLOCK_BYTES),
        "{length} bytes at {offset} are not whole blocks"
    );
}

impl File for MemoryFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        assert_whole_blocks(offset, buffer.len());
        let mut state = self.disk.0.lock();
        let read = state.reads;
        state.reads += 1;
        if state.failing_reads.contains(&read) {
            return Err(io::Error::other("the disk does not answer"));
        }
        let content = state.content(self.inode, 0)?;
        let blocks = offset as usize / BLOCK_BYTES..(offset as usize + buffer.len()) / BLOCK_BYTES;
        if content.bad_blocks.range(blocks).next().is_some() {
            return Err(io::Error::other("a bad block"));
        }
        let rest = content.bytes.get(offset as usize..).unwrap_or_default();
        let count = rest.len().min(buffer.len());
        buffer[..count].copy_from_slice(&rest[..count]);
        Ok(count)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_whole_blocks(offset, bytes.len());
        let range = offset as usize..offset as usize + bytes.len();
        let mut state = self.disk.change()?;
        if let Some(left) = &mut state.writes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        let content = state.content(self.inode, range.end)?;
        let sectors = content.bytes[range.clone()].as_chunks::<SECTOR_BYTES>().0;
        for (start, sector) in range.clone().step_by(SECTOR_BYTES).zip(sectors) {
            content.before.entry(start).or_insert(*sector);
        }
        content.bad_blocks.retain(|block| !range.contains(&(block * BLOCK_BYTES)));
        content.bytes[range].copy_from_slice(bytes);
        Ok(())
    }

    fn allocate(&mut self, bytes: u64) -> io::Result<()> {
        self.disk.change()?.content(self.inode, bytes as usize).map(drop)
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        assert_whole_blocks(bytes, 0);
        let mut state = self.disk.change()?;
        let content = state.content(self.inode, 0)?;
        content.bytes.truncate(bytes as usize);
        content.flushed_length = content.flushed_length.min(bytes as usize);
        content.before.retain(|&start, _| start < bytes as usize);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let state = &mut *self.disk.change()?;
        let content = state.contents.get_mut(&self.inode).ok_or(io::ErrorKind::NotFound)?;
        if std::mem::take(&mut state.fail_next_flush) {
            content.tear(0.5, &mut state.random);
            return Err(io::Error::other("the flush failed"));
        }
        content.settle();
        Ok(())
    }
}
