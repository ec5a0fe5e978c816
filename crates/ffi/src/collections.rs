//! The functions of `include/holdfast/collections.h`. They only forward to the code that Rust's collections
//! use, so there is one layout.

use std::mem::MaybeUninit;
use std::time::Duration;

use holdfast::bytemuck::Zeroable;
use holdfast::collections::Cursor;
use holdfast::collections::raw::queue::Ticket;
use holdfast::collections::raw::{self, Contents, Handle, MAX_ITEM_BYTES, whole};
use holdfast::{Addr, AsyncSection, Error, Result, block_on};
use smallvec::SmallVec;

use crate::handle::{Out, SectionHandle, array, beside_section, buffer, cleared, null, with_section};
use crate::heap::after_alloc;
use crate::status::Status;

/// Receives a walk's entries. They are valid until it returns.
pub(crate) type Visitor = Option<unsafe extern "C" fn(entries: *const u8, count: usize, arg: *mut u8)>;
/// Receives one of a scan's entries, likewise.
type EntryVisitor =
    Option<unsafe extern "C" fn(key: *const u8, key_len: usize, value: *const u8, arg: *mut u8)>;

/// `hf_map_entry`.
#[repr(C)]
pub struct Entry {
    key: *const u8,
    key_len: usize,
    value: *const u8,
}

/// Runs one operation. `section` must be as for [`with_section`].
pub(crate) unsafe fn operate(
    section: *const SectionHandle,
    operation: impl AsyncFnOnce(&mut AsyncSection) -> Result<()>,
) -> Status {
    // SAFETY: the caller's promise.
    unsafe { with_section(section, |section| block_on(whole(section.as_async(), operation))) }
}

pub(crate) fn given(collection: Option<&Handle>) -> Result<&Handle> {
    collection.ok_or_else(|| null("collection"))
}

fn check_item_len(len: usize, name: &str) -> Result<()> {
    let too_long =
        || Error::Invalid(format!("`{name}` has {len} bytes, and may have {MAX_ITEM_BYTES} at most"));
    if len <= MAX_ITEM_BYTES { Ok(()) } else { Err(too_long()) }
}

/// A copy of a key or a value, since an output may lie in the same place. `start` must be as for [`array`].
pub(crate) unsafe fn item(start: *const u8, len: usize, name: &str) -> Result<SmallVec<[u8; 64]>> {
    check_item_len(len, name)?;
    // SAFETY: the caller's promise.
    unsafe { array(start, len, name) }.map(SmallVec::from_slice)
}

/// Room for a value that may not be found. Left alone, it would still hold what an earlier try found.
/// `start` must be as for [`buffer`].
pub(crate) unsafe fn zeroed<'a>(start: *mut u8, len: usize, name: &str) -> Result<&'a mut [u8]> {
    check_item_len(len, name)?;
    // SAFETY: the caller's promise.
    let room = unsafe { buffer(start, len, name) }?;
    room.fill(0);
    Ok(room)
}

/// Checks the caller's idea of an entry before showing it any. `visit` must be safe to call with `arg`.
pub(crate) unsafe fn show(
    collection: &Handle,
    contents: Contents,
    sizes: (usize, usize),
    visit: Visitor,
    arg: *mut u8,
) -> Result<()> {
    collection.expect_sizes(sizes.0, sizes.1)?;
    let visit = visit.ok_or_else(|| null("visit"))?;
    let count = contents.entries.len() / (sizes.0 + sizes.1);
    // SAFETY: the caller's promise.
    unsafe { visit(contents.entries.as_ptr(), count, arg) };
    Ok(())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_create(
    section: *const SectionHandle,
    element_len: usize,
    count: u64,
    created: Out<Handle>,
) -> Status {
    let mut block = Addr::NULL;
    let create = async |section: &mut AsyncSection| {
        let created = cleared(created, "array", Handle::zeroed())?;
        *created = raw::array::create(section, element_len, count).await?;
        block = created.addr();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe {
        after_alloc(operate(section, create), section, block, element_len.saturating_mul(count as usize))
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_locate(
    section: *const SectionHandle,
    collection: Option<&Handle>,
    element_len: usize,
    start: u64,
    count: u64,
    addr: Out<u64>,
) -> Status {
    let locate = async |section: &mut AsyncSection| {
        let addr = cleared(addr, "addr", 0)?;
        let array = given(collection)?;
        let found = raw::array::locate(array, element_len, start, count)?;
        // A try that is over can read nothing, and can use no element either.
        if section.check().is_ok() {
            raw::array::expect_live(
                section,
                array,
                Some((found, element_len.saturating_mul(count as usize))),
            )
            .await?;
        }
        *addr = found.0;
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { operate(section, locate) }
}

/// Defines functions that take a section, run a body with it, and return a status.
macro_rules! export {
    ($(fn $name:ident($section:ident $(, $arg:ident: $type:ty)*) $body:block)*) => {$(
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name(section: *const SectionHandle $(, $arg: $type)*) -> Status {
            // SAFETY: the caller's promise covers the section, and every pointer that the body follows.
            unsafe {
                let status = operate(section, async move |$section| $body);
                beside_section(section, |open| open.written.after_collection());
                status
            }
        }
    )*};
}

pub(crate) use export;

export! {
    fn hf_array_destroy(section, collection: Option<&Handle>) {
        raw::array::destroy(section, given(collection)?).await.map(drop)
    }

    fn hf_map_create(section, key_len: usize, value_len: usize, expected: u64, created: Out<Handle>) {
        let created = cleared(created, "map", Handle::zeroed())?;
        raw::map::create(section, key_len, value_len, expected).await.map(|handle| *created = handle)
    }

    fn hf_map_get(
        section, map: Option<&Handle>, key: *const u8, key_len: usize, value: *mut u8, value_len: usize,
        found: Out<bool>
    ) {
        let map = *given(map)?;
        let key = item(key, key_len, "key")?;
        let found = cleared(found, "found", false)?;
        raw::map::get(section, &map, &key, zeroed(value, value_len, "value")?).await.map(|was| *found = was)
    }

    fn hf_map_insert(
        section, map: Option<&Handle>, key: *const u8, key_len: usize, value: *const u8, value_len: usize,
        found: Out<bool>
    ) {
        let map = *given(map)?;
        let key = item(key, key_len, "key")?;
        let mut value = item(value, value_len, "value")?;
        let found = cleared(found, "found", false)?;
        raw::map::swap(section, &map, &key, &mut value).await.map(|was| *found = was)
    }

    fn hf_map_insert_many(section, map: Option<&Handle>, entries: *const Entry, count: usize, value_len: usize) {
        let bytes = |it: &Entry| Ok((array(it.key, it.key_len, "key")?, array(it.value, value_len, "value")?));
        let entries: Vec<_> = array(entries, count, "entries")?.iter().map(bytes).collect::<Result<_>>()?;
        raw::map::insert_many(section, given(map)?, &entries).await
    }

    fn hf_map_exchange(
        section, map: Option<&Handle>, key: *const u8, key_len: usize, value: *const u8, value_len: usize,
        old: *mut u8, found: Out<bool>
    ) {
        if value_len > 0 && value.addr().abs_diff(old.addr()) < value_len {
            return Err(Error::Invalid("`old` overlaps `value`, so a second try would store the old value".into()));
        }
        let map = *given(map)?;
        let key = item(key, key_len, "key")?;
        let mut value = item(value, value_len, "value")?;
        let found = cleared(found, "found", false)?;
        let old = zeroed(old, value_len, "old")?;
        *found = raw::map::swap(section, &map, &key, &mut value).await?;
        if *found {
            old.copy_from_slice(&value);
        }
        Ok(())
    }

    fn hf_map_remove(
        section, map: Option<&Handle>, key: *const u8, key_len: usize, value: *mut u8, value_len: usize,
        found: Out<bool>
    ) {
        let map = *given(map)?;
        let key = item(key, key_len, "key")?;
        let found = cleared(found, "found", false)?;
        raw::map::remove(section, &map, &key, zeroed(value, value_len, "value")?).await.map(|was| *found = was)
    }

    fn hf_map_walk(
        section, map: Option<&Handle>, key_len: usize, value_len: usize, visit: Visitor, arg: *mut u8
    ) {
        if key_len == raw::STRING_KEYS {
            return Err(Error::Invalid("hf_map_walk cannot show string keys: use hf_map_scan".into()));
        }
        given(map)?.expect_entries(key_len, value_len)?;
        show(given(map)?, raw::map::walk(section, given(map)?).await?, (key_len, value_len), visit, arg)
    }

    fn hf_map_scan(
        section, map: Option<&Handle>, key_len: usize, value_len: usize, from: *const Cursor, count: usize,
        visit: EntryVisitor, arg: *mut u8, next: *mut Cursor
    ) {
        if from == next {
            return Err(Error::Invalid("`next` is `from`, so a second try would skip entries".into()));
        }
        let map = *given(map)?;
        let from = *from.as_ref().ok_or_else(|| null("from"))?;
        let next = cleared(next.cast::<MaybeUninit<Cursor>>().as_mut(), "next", from)?;
        let visit = visit.ok_or_else(|| null("visit"))?;
        map.expect_entries(key_len, value_len)?;
        let (entries, after) = raw::map::scan(section, &map, &from, count).await?;
        let show = |key: &[u8], value: &[u8]| {
            visit(key.as_ptr(), key.len(), value.as_ptr(), arg);
            Ok(())
        };
        raw::map::each_entry(section, &map, &entries, show).await.map(|()| *next = after)
    }

    fn hf_map_destroy(section, map: Option<&Handle>) {
        raw::map::destroy(section, given(map)?).await
    }

    fn hf_queue_create(section, value_len: usize, shards: u64, created: Out<Handle>) {
        let created = cleared(created, "queue", Handle::zeroed())?;
        raw::queue::create(section, value_len, shards).await.map(|handle| *created = handle)
    }

    fn hf_queue_push(section, queue: Option<&Handle>, priority: u64, value: *const u8, value_len: usize) {
        raw::queue::push(section, given(queue)?, priority, array(value, value_len, "value")?).await
    }

    fn hf_queue_pop(
        section, queue: Option<&Handle>, wait_ms: u32, priority: Out<u64>, value: *mut u8, value_len: usize,
        found: Out<bool>
    ) {
        let found = cleared(found, "found", false)?;
        let priority = cleared(priority, "priority", 0)?;
        let value = zeroed(value, value_len, "value")?;
        let wait = Duration::from_millis(wait_ms.into());
        let popped = raw::queue::pop_wait(section, given(queue)?, value, wait).await?;
        *found = popped.is_some();
        *priority = popped.unwrap_or(0);
        Ok(())
    }

    fn hf_queue_pop_many(
        section, queue: Option<&Handle>, wait_ms: u32, count: usize, value_len: usize, visit: Visitor, arg: *mut u8
    ) {
        let queue = *given(queue)?;
        queue.expect_sizes(size_of::<u64>(), value_len)?;
        let entries = raw::queue::pop_many(section, &queue, count, Duration::from_millis(wait_ms.into())).await?;
        show(&queue, Contents { entries, ..Contents::default() }, (size_of::<u64>(), value_len), visit, arg)
    }

    fn hf_queue_claim(
        section, queue: Option<&Handle>, wait_ms: u32, time_limit_ms: u32, claim: Out<Ticket>, priority: Out<u64>,
        value: *mut u8, value_len: usize, found: Out<bool>
    ) {
        let queue = *given(queue)?;
        let found = cleared(found, "found", false)?;
        let claim = cleared(claim, "claim", Ticket::zeroed())?;
        let priority = cleared(priority, "priority", 0)?;
        let value = zeroed(value, value_len, "value")?;
        let wait = Duration::from_millis(wait_ms.into());
        let time_limit = (time_limit_ms > 0).then(|| Duration::from_millis(time_limit_ms.into()));
        if let Some(claimed) = raw::queue::claim(section, &queue, value, wait, time_limit).await? {
            (*priority, *claim) = claimed;
            *found = true;
        }
        Ok(())
    }

    fn hf_queue_complete(section, queue: Option<&Handle>, claim: Option<&Ticket>) {
        raw::queue::complete(section, given(queue)?, *claim.ok_or_else(|| null("claim"))?).await.map(drop)
    }

    fn hf_queue_release(section, queue: Option<&Handle>, claim: Option<&Ticket>) {
        raw::queue::release(section, given(queue)?, *claim.ok_or_else(|| null("claim"))?).await
    }

    fn hf_queue_validate(section, queue: Option<&Handle>, claim: Option<&Ticket>) {
        raw::queue::validate(section, given(queue)?, *claim.ok_or_else(|| null("claim"))?).await
    }

    fn hf_queue_claimed(section, queue: Option<&Handle>, value_len: usize, visit: Visitor, arg: *mut u8) {
        let contents = raw::queue::claimed(section, given(queue)?).await?;
        show(given(queue)?, contents, (size_of::<u64>(), value_len), visit, arg)
    }

    fn hf_queue_approximate_len(section, queue: Option<&Handle>, len: Out<u64>) {
        let queue = *given(queue)?;
        let len = cleared(len, "len", 0)?;
        raw::queue::approximate_len(section, &queue).await.map(|found| *len = found)
    }

    fn hf_queue_peek(
        section, queue: Option<&Handle>, priority: Out<u64>, value: *mut u8, value_len: usize,
        found: Out<bool>
    ) {
        let found = cleared(found, "found", false)?;
        let priority = cleared(priority, "priority", 0)?;
        let seen = raw::queue::peek(section, given(queue)?, zeroed(value, value_len, "value")?).await?;
        *found = seen.is_some();
        *priority = seen.unwrap_or(0);
        Ok(())
    }

    fn hf_queue_remove(
        section, queue: Option<&Handle>, priority: u64, value: *const u8, value_len: usize, found: Out<bool>
    ) {
        let value = item(value, value_len, "value")?;
        let found = cleared(found, "found", false)?;
        raw::queue::remove(section, given(queue)?, priority, &value).await.map(|was| *found = was)
    }

    fn hf_queue_reprioritize(
        section, queue: Option<&Handle>, priority: u64, value: *const u8, value_len: usize, new: u64,
        found: Out<bool>
    ) {
        let value = item(value, value_len, "value")?;
        let found = cleared(found, "found", false)?;
        raw::queue::reprioritize(section, given(queue)?, priority, &value, new).await.map(|was| *found = was)
    }

    fn hf_queue_walk(section, queue: Option<&Handle>, value_len: usize, visit: Visitor, arg: *mut u8) {
        let contents = raw::queue::walk(section, given(queue)?).await?;
        show(given(queue)?, contents, (size_of::<u64>(), value_len), visit, arg)
    }

    fn hf_queue_destroy(section, queue: Option<&Handle>) {
        raw::queue::destroy(section, given(queue)?).await
    }
}
