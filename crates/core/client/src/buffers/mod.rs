//! The memory that a try works in, which passes from each try to the next.
//!
//! With hundreds of threads, a thread's memory has left the processor's caches by the time that it wakes, and so has its
//! allocator's. So an ordinary try allocates nothing, keeps to a few flat buffers, and has them fetched ahead of use.

pub mod page_map;
pub mod read_set;
pub mod steps;
pub mod write_buffer;

/// A larger buffer is not kept for the next try.
const MAX_KEPT_BYTES: usize = 32 << 10;

/// Empties the buffer, and frees it if it is large.
pub fn recycle<T>(buffer: &mut Vec<T>) {
    buffer.clear();
    if buffer.capacity() * size_of::<T>() > MAX_KEPT_BYTES {
        *buffer = Vec::new();
    }
}

/// Makes room first, so that a large item is built in its place. `push` would build it aside, and copy all of it.
#[inline(always)]
pub fn push_made<T>(list: &mut Vec<T>, make: impl FnOnce() -> T) {
    list.reserve(1);
    assert!(list.len() < list.capacity());
    list.push(make());
}

/// Takes some items out, in their order. Neither list has to grow again, which would copy the items several times.
pub fn take_where<T>(list: &mut Vec<T>, is_taken: impl FnMut(&mut T) -> bool) -> Vec<T> {
    let mut taken = Vec::with_capacity(list.len());
    taken.extend(list.extract_if(.., is_taken));
    taken
}

/// Has `warm` fetch the memory of each item while the one before it is worked on.
pub fn warming<T>(items: Vec<T>, warm: impl Fn(&T)) -> impl Iterator<Item = T> {
    items.iter().take(1).for_each(&warm);
    let mut items = items.into_iter();
    std::iter::from_fn(move || {
        if let Some(next) = items.as_slice().get(1) {
            warm(next);
        }
        items.next()
    })
}
