//! Typed access to the space: [`Plain`] values behind [`Ptr`]s.
//!
//! A value is copied out of the section and back in, and a pointer cannot be followed without a section. So
//! no write can escape the section's buffer, and no reference can outlive it.

mod early_records;
mod kept_layouts;
pub mod layout;
mod plain;
mod ptr;
mod roots;
mod spare;
mod specimens;

use holdfast_wire::space::LINE_BYTES;

use crate::{Addr, AsyncSection, Result, Section, block_on};
pub use plain::{Plain, fingerprint, is_gapless};
pub use ptr::Ptr;
pub use roots::RootType;
pub use spare::Spare;

impl Section {
    /// A copy of the value.
    ///
    /// The section cannot be smuggled out of its body, to be used after the commit:
    ///
    /// ```compile_fail,E0521
    /// fn smuggle(space: &holdfast::Space) {
    ///     let mut kept = None;
    ///     let _ = space.run(|section| Ok::<_, holdfast::Error>(kept = Some(section)));
    /// }
    /// ```
    #[inline]
    pub fn load<T: Plain>(&mut self, ptr: Ptr<T>) -> Result<T> {
        let mut value = T::zeroed();
        self.read(ptr.addr(), bytemuck::bytes_of_mut(&mut value))?;
        Ok(value)
    }

    /// Replaces the value without reading it.
    pub fn store<T: Plain>(&mut self, ptr: Ptr<T>, value: &T) -> Result<()> {
        self.as_async().store(ptr, value)
    }

    /// Lets `change` edit the value, and writes only the bytes that it changed.
    ///
    /// The reference ends with the closure:
    ///
    /// ```compile_fail
    /// fn keep(section: &mut holdfast::Section, counter: holdfast::Ptr<u64>) {
    ///     let kept: &mut u64 = section.update(counter, |counter| counter).unwrap();
    ///     *kept = 1;
    /// }
    /// ```
    pub fn update<T: Plain, R>(&mut self, ptr: Ptr<T>, change: impl FnOnce(&mut T) -> R) -> Result<R> {
        block_on(self.as_async().update(ptr, change))
    }

    /// Adds without reading, so that sections that only add never conflict.
    pub fn increase(&mut self, counter: Ptr<i64>, delta: i64) -> Result<()> {
        self.add(counter.addr(), delta)
    }

    /// Allocates room for the value and stores it there. `near` asks for the same home as that address.
    pub fn create_near<T: Plain>(&mut self, value: &T, near: Addr) -> Result<Ptr<T>> {
        block_on(self.as_async().create_near(value, near))
    }

    /// Allocates room for the value and stores it there.
    pub fn create<T: Plain>(&mut self, value: &T) -> Result<Ptr<T>> {
        self.create_near(value, Addr::NULL)
    }

    /// Frees what [`create`](Section::create) returned.
    pub fn destroy<T: Plain>(&mut self, ptr: Ptr<T>) -> Result<()> {
        self.free(ptr.addr())
    }
}

/// Each of these does what [`Section`]'s method of the same name does.
impl AsyncSection {
    /// Copies the value out of the space.
    pub async fn load<T: Plain>(&mut self, ptr: Ptr<T>) -> Result<T> {
        let mut value = T::zeroed();
        self.read(ptr.addr(), bytemuck::bytes_of_mut(&mut value)).await?;
        Ok(value)
    }

    /// Buffers a write of the whole value, without reading what was there.
    pub fn store<T: Plain>(&mut self, ptr: Ptr<T>, value: &T) -> Result<()> {
        self.write(ptr.addr(), bytemuck::bytes_of(value))
    }

    /// Loads the value, lets `change` edit it, and writes back only what changed.
    pub async fn update<T: Plain, R>(&mut self, ptr: Ptr<T>, change: impl FnOnce(&mut T) -> R) -> Result<R> {
        let old = self.load(ptr).await?;
        let mut new = old;
        let result = change(&mut new);
        self.write_changes(ptr.addr(), bytemuck::bytes_of(&old), bytemuck::bytes_of(&new))?;
        Ok(result)
    }

    /// Adds, wrapping, to an aligned `i64` without reading it: adds never conflict with each other.
    pub fn increase(&mut self, counter: Ptr<i64>, delta: i64) -> Result<()> {
        self.add(counter.addr(), delta)
    }

    /// Allocates a block for `value` and stores it there, if possible on the home of `near`.
    pub async fn create_near<T: Plain>(&mut self, value: &T, near: Addr) -> Result<Ptr<T>> {
        let ptr = Ptr::at(self.alloc(size_of::<T>().max(1), near).await?);
        self.store(ptr, value).map(|()| ptr)
    }

    /// Allocates a block for `value` wherever the heap likes, and stores it there.
    pub async fn create<T: Plain>(&mut self, value: &T) -> Result<Ptr<T>> {
        self.create_near(value, Addr::NULL).await
    }

    /// Frees the value's own block, and nothing that it points to.
    pub async fn destroy<T: Plain>(&mut self, ptr: Ptr<T>) -> Result<()> {
        self.free(ptr.addr()).await
    }

    /// Turns `old`, which the section sees at `addr`, into `new`, leaving unchanged lines unwritten.
    pub(crate) fn write_changes(&mut self, addr: Addr, old: &[u8], new: &[u8]) -> Result<()> {
        changes(addr, old, new).into_iter().try_for_each(|run| self.write(addr + run.start as u64, &new[run]))
    }
}

/// Runs that cover every byte that differs, and touch only lines in which one does.
fn changes(addr: Addr, old: &[u8], new: &[u8]) -> Vec<std::ops::Range<usize>> {
    let mut runs: Vec<std::ops::Range<usize>> = Vec::new();
    let mut start = 0;
    let mut end = LINE_BYTES - addr.0 as usize % LINE_BYTES;
    while start < new.len() {
        let line = start..end.min(new.len());
        if old[line.clone()] != new[line.clone()] {
            let mut differing = line.filter(|&index| old[index] != new[index]);
            let first = differing.next().unwrap_or(start);
            let past = differing.next_back().unwrap_or(first) + 1;
            match runs.last_mut() {
                // A short gap costs less to write than another run would.
                Some(run) if first - run.end < 16 => run.end = past,
                _ => runs.push(first..past),
            }
        }
        start = end;
        end += LINE_BYTES;
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_lines_are_written() {
        let (old, mut new) = ([0; 300], [0; 300]);
        assert_eq!(changes(Addr(16), &old, &new), []);
        for index in [3, 47, 48, 200, 299] {
            new[index] = 1;
        }
        assert_eq!(changes(Addr(16), &old, &new), [3..49, 200..201, 299..300]);
    }
}
