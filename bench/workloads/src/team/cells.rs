//! Plain values and byte strings in the space, for the benchmark's own bookkeeping.

use bytemuck::{Pod, Zeroable};
use holdfast::{Addr, Result, Section};

/// The unit of conflict. Cells that different processes write are a line apart.
pub const LINE: u64 = 64;

/// Reads one value.
pub fn get<T: Pod>(section: &mut Section, addr: Addr) -> Result<T> {
    let mut value = T::zeroed();
    section.read(addr, bytemuck::bytes_of_mut(&mut value))?;
    Ok(value)
}

/// Reads `count` values that lie one after another.
pub fn get_many<T: Pod>(section: &mut Section, addr: Addr, count: u64) -> Result<Vec<T>> {
    let mut values = vec![T::zeroed(); count as usize];
    section.read(addr, bytemuck::cast_slice_mut(&mut values))?;
    Ok(values)
}

/// Writes one value, without reading what was there.
pub fn put<T: Pod>(section: &mut Section, addr: Addr, value: &T) -> Result<()> {
    section.write(addr, bytemuck::bytes_of(value))
}

/// The address of line `index` of a table.
pub fn line(table: Addr, index: u64) -> Addr {
    table + index * LINE
}

/// Owns an allocation of any length, or nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Blob {
    addr: u64,
    len: u64,
}

impl Blob {
    /// Allocates a block for the bytes, unless there are none.
    pub fn store(section: &mut Section, bytes: &[u8]) -> Result<Blob> {
        if bytes.is_empty() {
            return Ok(Blob::default());
        }
        let addr = section.alloc(bytes.len(), Addr::NULL)?;
        section.write(addr, bytes)?;
        Ok(Blob { addr: addr.0, len: bytes.len() as u64 })
    }

    /// Null for an empty one.
    pub fn addr(self) -> Addr {
        Addr(self.addr)
    }

    /// Reads all the bytes, as values of `T`.
    pub fn load<T: Pod>(self, section: &mut Section) -> Result<Vec<T>> {
        if self.len == 0 {
            return Ok(Vec::new());
        }
        get_many(section, self.addr(), self.len / size_of::<T>() as u64)
    }

    /// In one round trip.
    pub fn load_all<T: Pod>(blobs: &[Blob], section: &mut Section) -> Result<Vec<Vec<T>>> {
        let ranges = blobs.iter().filter(|blob| blob.len > 0).map(|blob| (blob.addr(), blob.len as usize));
        section.prefetch(&ranges.collect::<Vec<_>>())?;
        blobs.iter().map(|blob| blob.load(section)).collect()
    }

    /// Gives its block back, if it has one.
    pub fn free(self, section: &mut Section) -> Result<()> {
        if self.len == 0 { Ok(()) } else { section.free(self.addr()) }
    }
}
