//! C's pointers: the handles that we give out, and the arguments that we take in.
//!
//! A forked child has copies of its parent's handles but none of the threads behind them, so using one would
//! hang. Each handle records the process that made it, and is refused anywhere else.

use std::cell::{RefCell, UnsafeCell};
use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;

use holdfast::{Addr, Error, PinnedPage, Process, Result, Section, Space};

use crate::cancellation::uncancellable;
use crate::debugger::{Change, Changes};
use crate::lines::RecentLines;
use crate::races::Written;
use crate::status::{Status, contain, report_briefly};

#[repr(C)]
pub struct Handle<T> {
    pub value: T,
    process: Process,
}

/// `hf_space`.
pub type SpaceHandle = Handle<Space>;
/// `hf_section`.
pub type SectionHandle = Handle<OpenSection>;

#[repr(C)]
pub struct OpenSection {
    /// A debugger finds these at the handle's own address.
    changes: Changes,
    held: Held,
    pub written: Written,
    /// From `hf_borrow_page`.
    pub lent_pages: RefCell<Vec<PinnedPage>>,
    pub lines: RefCell<RecentLines>,
}

enum Held {
    /// From `hf_begin`. A cell because `hf_id` takes a const pointer, and may have to pick the id.
    Owned(Box<UnsafeCell<Section>>),
    /// To a body or a procedure, which may not commit, retry or end it.
    Lent(*mut Section),
}

impl OpenSection {
    fn new(held: Held) -> OpenSection {
        OpenSection {
            changes: Changes::default(),
            held,
            written: Written::default(),
            lent_pages: RefCell::default(),
            lines: RefCell::default(),
        }
    }

    pub fn owned(section: Section) -> OpenSection {
        OpenSection::new(Held::Owned(Box::new(section.into())))
    }

    /// For the recent lines, a debugger and a sanitizer.
    #[inline]
    pub fn note(&self, addr: Addr, change: Change) {
        match change {
            Change::Write(bytes) => self.lines.borrow_mut().after_write(addr, bytes),
            Change::Add(_) | Change::Zero(_) => self.lines.borrow_mut().forget(),
        }
        self.changes.note(addr, change);
        match change {
            Change::Write(bytes) => self.written.note(addr, bytes.len()),
            Change::Add(_) => self.written.note(addr, size_of::<i64>()),
            Change::Zero(_) => {}
        }
    }

    pub fn begin_next_try(&self) {
        self.changes.clear();
        self.lent_pages.borrow_mut().clear();
    }

    pub fn is_lent(&self) -> bool {
        matches!(self.held, Held::Lent(_))
    }

    #[inline]
    fn get(&self) -> *mut Section {
        match &self.held {
            Held::Owned(section) => section.get(),
            Held::Lent(section) => *section,
        }
    }
}

/// Gives `work` a handle to the section, which is good until it returns.
pub fn lend<T>(section: &mut Section, work: impl FnOnce(*mut SectionHandle) -> T) -> T {
    let value = OpenSection::new(Held::Lent(section));
    let mut handle = Handle { process: Process::current(), value };
    let result = work(&raw mut handle);
    handle.value.written.before_commit();
    result
}

impl<T> Handle<T> {
    pub fn new(value: T) -> Box<Handle<T>> {
        Box::new(Handle { process: Process::current(), value })
    }

    /// `pointer` must be null or a live handle.
    pub unsafe fn open<'a>(pointer: *const Handle<T>, name: &str) -> Result<&'a T> {
        // SAFETY: the caller's promise.
        let handle = unsafe { pointer.as_ref() }.ok_or_else(|| null(name))?;
        if !handle.process.is_current() {
            return Err(Error::Invalid(format!(
                "`{name}` is from before a fork; call hf_attach in the child"
            )));
        }
        Ok(&handle.value)
    }

    /// Frees a handle, unless it is null or a parent process's. `pointer` must be null or a live handle.
    pub unsafe fn close(pointer: *mut Handle<T>) {
        // SAFETY: a handle that opens came from `new`, and the caller is giving it up.
        let free = || unsafe { Handle::open(pointer, "").map(|_| drop(Box::from_raw(pointer))) };
        let _ = uncancellable(|| contain(free));
    }
}

/// Runs `work` on a section, whose try fails if `work` does. `pointer` must be null or a live section that no
/// other thread is using.
pub unsafe fn with_section(
    pointer: *const SectionHandle,
    work: impl FnOnce(&mut Section) -> Result<()>,
) -> Status {
    // SAFETY: the caller's promise.
    uncancellable(|| unsafe { with_section_briefly(pointer, work) })
}

/// Like [`with_section`], for the calls that take nanoseconds. `work` must reach no cancellation point.
pub unsafe fn with_section_briefly(
    pointer: *const SectionHandle,
    work: impl FnOnce(&mut Section) -> Result<()>,
) -> Status {
    // SAFETY: the caller's promise.
    unsafe { with_open_section(pointer, |_, section| work(section)) }
}

/// Like [`with_section_briefly`], for `work` that also needs what the handle keeps.
#[inline]
pub unsafe fn with_open_section(
    pointer: *const SectionHandle,
    work: impl FnOnce(&OpenSection, &mut Section) -> Result<()>,
) -> Status {
    let afresh = |open: &OpenSection, section: &mut Section| {
        open.lines.borrow_mut().forget();
        work(open, section)?;
        // A callback may have read meanwhile.
        open.lines.borrow_mut().forget();
        Ok(())
    };
    // SAFETY: the caller's promise.
    unsafe { with_recent_lines(pointer, afresh) }
}

/// Like [`with_open_section`], for `work` that keeps the handle's lines up to date.
#[inline]
pub unsafe fn with_recent_lines(
    pointer: *const SectionHandle,
    work: impl FnOnce(&OpenSection, &mut Section) -> Result<()>,
) -> Status {
    report_briefly(|| {
        // SAFETY: the caller's promise.
        let open = unsafe { Handle::open(pointer, "section") }?;
        // SAFETY: the caller's promise makes this the only reference.
        let section = unsafe { &mut *open.get() };
        contain(|| work(open, section)).map_err(|error| {
            open.lines.borrow_mut().forget();
            section.fail(error)
        })
    })
}

/// Visits what a handle keeps beside its section. `pointer` must be null or a live section.
#[inline]
pub unsafe fn beside_section(pointer: *const SectionHandle, visit: impl FnOnce(&OpenSection)) {
    // SAFETY: the caller's promise.
    if let Some(handle) = unsafe { pointer.as_ref() } {
        visit(&handle.value);
    }
}

pub fn null(name: &str) -> Error {
    Error::Invalid(format!("`{name}` is a null pointer"))
}

/// An argument through which a function returns something. Null becomes `None`.
pub type Out<'a, T> = Option<&'a mut MaybeUninit<T>>;

/// Checks such an argument and gives it a harmless value, in case the call fails.
pub fn cleared<'a, T>(out: Out<'a, T>, name: &str, nothing: T) -> Result<&'a mut T> {
    Ok(out.ok_or_else(|| null(name))?.write(nothing))
}

fn check_array<T>(start: *const T, count: usize, name: &str) -> Result<()> {
    match count.checked_mul(size_of::<T>()).and_then(|bytes| isize::try_from(bytes).ok()) {
        None => Err(Error::Invalid(format!("`{name}` cannot be {count} long"))),
        Some(_) if start.is_null() => Err(null(name)),
        Some(_) => Ok(()),
    }
}

/// `start` must be null or point to `count` items.
pub unsafe fn array<'a, T>(start: *const T, count: usize, name: &str) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    // SAFETY: the caller's promise, and the checks.
    check_array(start, count, name).map(|()| unsafe { std::slice::from_raw_parts(start, count) })
}

/// `start` must be null or point to room for `len` bytes.
pub unsafe fn buffer<'a>(start: *mut u8, len: usize, name: &str) -> Result<&'a mut [u8]> {
    if len == 0 {
        return Ok(&mut []);
    }
    // SAFETY: the caller's promise, and the checks.
    check_array(start, len, name).map(|()| unsafe { std::slice::from_raw_parts_mut(start, len) })
}

/// `start` must be null or a C string.
pub unsafe fn string<'a>(start: *const c_char, name: &str) -> Result<&'a [u8]> {
    // SAFETY: the caller's promise, and the check.
    check_array(start, 1, name).map(|()| unsafe { CStr::from_ptr(start) }.to_bytes())
}
