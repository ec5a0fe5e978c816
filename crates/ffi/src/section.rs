//! The life of an `hf_section`, and its reads and writes.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr::null_mut;
use std::time::Duration;

use holdfast::{
    Addr, Error, Label, Result, Section, SectionId, as_body, block_on, is_in_body, refuse_in_body,
    run_as_body,
};
use smallvec::SmallVec;

use crate::cancellation::uncancellable;
use crate::debugger::Change;
use crate::handle::{
    Handle, OpenSection, Out, SectionHandle, SpaceHandle, array, beside_section, buffer, cleared, lend, null,
    string, with_recent_lines, with_section, with_section_briefly,
};
use crate::races;
use crate::status::{Status, report};

const READ_ONLY: c_uint = 1;
const LOAD: c_uint = 4;

/// `hf_range`.
#[repr(C)]
pub struct Range {
    addr: Addr,
    len: usize,
}

type Body = unsafe extern "C" fn(*mut SectionHandle, *mut c_void) -> Status;

/// `space` must be null or a live space.
unsafe fn begin(space: *const SpaceHandle, flags: c_uint, place: Option<Label>) -> Result<Section> {
    // SAFETY: the caller's promise.
    let space = unsafe { Handle::open(space, "space") }?;
    let mut section = match flags {
        0 => space.begin(),
        READ_ONLY => space.begin_read_only(),
        LOAD => space.begin_load(),
        _ => Err(Error::Invalid(format!("the flags must be 0, HF_READ_ONLY or HF_LOAD, not {flags:#x}"))),
    }?;
    section.as_async().set_label(place.unwrap_or(Label::Place(b"", 0)));
    Ok(section)
}

/// Like [`with_section`], for what only a section's owner may do.
unsafe fn as_owner(section: *const SectionHandle, work: impl FnOnce(&mut Section) -> Result<()>) -> Status {
    let refusal = || {
        Error::Invalid(
            "hf_run and hf_call commit, retry and end their sections; a body must only return".into(),
        )
    };
    // SAFETY: the caller's promise, as for `with_section`.
    unsafe {
        let lent = Handle::open(section, "section").is_ok_and(OpenSection::is_lent);
        with_section(section, |section| if lent { Err(refusal()) } else { work(section) })
    }
}

/// What a body means by its status. The library's own words say more than a status that the body passed on.
pub fn result_of_body(section: &Section, body_status: Status) -> Result<()> {
    match section.check() {
        Err(error) if Status::of(&error) == body_status => Err(error),
        _ => body_status.meaning(),
    }
}

/// Ends a try by `hf_run`'s rules. Returns false if the next try has begun.
fn finish(section: &mut Section, body_status: Status) -> Result<bool> {
    let result = result_of_body(section, body_status);
    if let Err(error) = &result
        && error.is_retryable()
    {
        section.fail(error.clone());
    }
    if section.finish(result.is_ok())? { result.map(|()| true) } else { Ok(false) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin(
    space: *const SpaceHandle,
    flags: c_uint,
    section: Out<*mut SectionHandle>,
) -> Status {
    // SAFETY: the label goes to this section alone.
    let place = unsafe { crate::place::take() };
    report(|| {
        let section = cleared(section, "section", null_mut())?;
        // SAFETY: see the crate's rule.
        let begun = unsafe { begin(space, flags, place) }?;
        *section = Box::into_raw(Handle::new(OpenSection::owned(begun)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_set_name(section: *const SectionHandle, name: *const c_char) -> Status {
    let set = |section: &mut Section| {
        // SAFETY: see the crate's rule.
        section.set_name(&String::from_utf8_lossy(unsafe { string(name, "name") }?));
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section_briefly(section, set) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_read(
    section: *const SectionHandle,
    addr: Addr,
    into: *mut u8,
    len: usize,
) -> Status {
    let read = |open: &OpenSection, section: &mut Section| {
        // SAFETY: see the crate's rule.
        let into = unsafe { buffer(into, len, "into") }?;
        if !open.lines.borrow_mut().read_at_hand(section, addr, into)? {
            fetch_and_read(section, addr, into)?;
        }
        races::after_read(addr, len);
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_recent_lines(section, read) }
}

#[inline(never)]
fn fetch_and_read(section: &mut Section, addr: Addr, into: &mut [u8]) -> Result<()> {
    uncancellable(|| block_on(section.as_async().read(addr, into)))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_prefetch(
    section: *const SectionHandle,
    ranges: *const Range,
    count: usize,
) -> Status {
    let pairs =
        |ranges: &[Range]| ranges.iter().map(|range| (range.addr, range.len)).collect::<SmallVec<[_; 24]>>();
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, |section| section.prefetch(&pairs(array(ranges, count, "ranges")?))) }
}

/// Like [`with_section_briefly`], for `work` that changes the bytes at `addr`.
#[inline]
unsafe fn change<'a>(
    section: *const SectionHandle,
    addr: Addr,
    work: impl FnOnce(&mut Section) -> Result<Change<'a>>,
) -> Status {
    let noted =
        |open: &OpenSection, section: &mut Section| work(section).map(|change| open.note(addr, change));
    // SAFETY: the caller's promise.
    unsafe { with_recent_lines(section, noted) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_write(
    section: *const SectionHandle,
    addr: Addr,
    from: *const u8,
    len: usize,
) -> Status {
    let write = |section: &mut Section| {
        // SAFETY: see the crate's rule.
        let from = unsafe { array(from, len, "from") }?;
        section.write(addr, from).map(|()| Change::Write(from))
    };
    // SAFETY: see the crate's rule.
    unsafe { change(section, addr, write) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add(section: *const SectionHandle, addr: Addr, delta: i64) -> Status {
    let add = |section: &mut Section| section.add(addr, delta).map(|()| Change::Add(delta));
    // SAFETY: see the crate's rule.
    unsafe { change(section, addr, add) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_wait_for_change(
    section: *const SectionHandle,
    ms: u32,
    changed: Out<c_int>,
) -> Status {
    let wait = |section: &mut Section| {
        let changed = cleared(changed, "changed", 0)?;
        *changed = section.wait_for_change(Duration::from_millis(ms.into()))?.into();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, wait) }
}

/// `section` must be null or live.
unsafe fn before_commit(section: *const SectionHandle) {
    // SAFETY: the caller's promise.
    unsafe { beside_section(section, |open| open.written.before_commit()) }
}

/// Call when the next try has begun. `section` must be live.
unsafe fn begin_next_try(section: *const SectionHandle) -> Status {
    // SAFETY: the caller's promise.
    unsafe { beside_section(section, OpenSection::begin_next_try) };
    Status::OK
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_commit(section: *const SectionHandle) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        before_commit(section);
        as_owner(section, Section::commit)
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_retry(section: *const SectionHandle) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        match as_owner(section, Section::retry) {
            Status::OK => begin_next_try(section),
            failed => failed,
        }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_finish(
    section: *const SectionHandle,
    body_status: Status,
    again: Out<c_int>,
) -> Status {
    if body_status == Status::OK {
        // SAFETY: see the crate's rule.
        unsafe { before_commit(section) };
    }
    let mut result = Ok(());
    let mut has_begun_next = false;
    let turn = |section: &mut Section| {
        let again = cleared(again, "again", 0)?;
        // Kept apart from the try's own failure, which may differ from what the body made of it.
        result = finish(section, body_status).map(|done| has_begun_next = !done);
        *again = has_begun_next.into();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    match unsafe { as_owner(section, turn) } {
        // SAFETY: see the crate's rule.
        Status::OK if has_begun_next => unsafe { begin_next_try(section) },
        Status::OK => report(|| result),
        refused => refused,
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_end(section: *mut SectionHandle) {
    // SAFETY: see the crate's rule.
    unsafe {
        match Handle::open(section, "section") {
            Ok(open) if open.is_lent() => _ = as_owner(section, |_| Ok(())),
            _ => Handle::close(section),
        }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_id(section: *const SectionHandle) -> SectionId {
    let mut id = SectionId::default();
    let take = |section: &mut Section| {
        id = section.id();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, take) };
    id
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_run(
    space: *const SpaceHandle,
    flags: c_uint,
    body: Option<Body>,
    arg: *mut c_void,
) -> Status {
    // SAFETY: the label goes to this section alone.
    let place = unsafe { crate::place::take() };
    report(|| {
        let body = body.ok_or_else(|| null("body"))?;
        if flags != READ_ONLY {
            refuse_in_body()?;
        }
        // SAFETY: see the crate's rule.
        let mut section = unsafe { begin(space, flags, place) }?;
        section.as_async().promise_finish();
        loop {
            // SAFETY: the handle outlives the call, and the body cannot free it.
            let status = lend(&mut section, |handle| run_as_body(|| unsafe { body(handle, arg) }));
            if finish(&mut section, status)? {
                return Ok(());
            }
        }
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_promise_finish(section: *const SectionHandle) -> Status {
    let promise = |section: &mut Section| {
        section.as_async().promise_finish();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section_briefly(section, promise) }
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_is_in_body() -> c_int {
    is_in_body().into()
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_refuse_in_body() -> Status {
    report(refuse_in_body)
}

#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn hf_as_body(
    body: Option<unsafe extern "C-unwind" fn(*mut c_void)>,
    arg: *mut c_void,
) {
    if let Some(body) = body {
        // SAFETY: see the crate's rule.
        as_body(&mut || unsafe { body(arg) });
    }
}
