//! Results as C sees them: a status, and words kept for `hf_last_error`.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_uint};
use std::panic::{AssertUnwindSafe, catch_unwind};

use holdfast::{Error, Result};

use crate::cancellation::uncancellable;

/// `hf_status`. Not an enum, since a body may return any number.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct Status(c_uint);

const NAMES: [&CStr; 12] = [
    c"HF_OK",
    c"HF_CONFLICT",
    c"HF_FENCED",
    c"HF_UNAVAILABLE",
    c"HF_UNKNOWN",
    c"HF_INVALID",
    c"HF_NO_SPACE",
    c"HF_DENIED",
    c"HF_FORGOTTEN",
    c"HF_CANCELLED",
    c"HF_EXPIRED",
    c"HF_LAPSED",
];

impl Status {
    pub const OK: Status = Status(0);

    pub fn of(error: &Error) -> Status {
        Status(match error {
            Error::Conflict(_) => 1,
            Error::Fenced => 2,
            Error::Unavailable(_) => 3,
            Error::Unknown => 4,
            Error::Invalid(_) => 5,
            Error::NoSpace(_) => 6,
            Error::Denied(_) => 7,
            Error::Forgotten => 8,
            Error::Cancelled => 9,
            Error::Expired => 10,
            Error::Lapsed => 11,
        })
    }

    /// What a body means by returning this status of its own accord.
    pub fn meaning(self) -> Result<()> {
        let words = || format!("the section's body returned {}", NAMES[self.0 as usize].to_string_lossy());
        Err(match self.0 {
            0 => return Ok(()),
            1 => Error::Conflict(None),
            2 => Error::Fenced,
            3 => Error::Unavailable(words()),
            4 => Error::Unknown,
            5 => Error::Invalid(words()),
            6 => Error::NoSpace(words()),
            7 => Error::Denied(words()),
            8 => Error::Forgotten,
            9 => Error::Cancelled,
            10 => Error::Expired,
            11 => Error::Lapsed,
            other => Error::Invalid(format!("the section's body returned {other}, which is no hf_status")),
        })
    }
}

/// With the final zero. Longer words are cut short.
const MAX_ERROR_BYTES: usize = 1024;

thread_local! {
    /// Owns no memory, and so has no destructor: it is still there for exit handlers and other thread-locals' destructors.
    static LAST_ERROR: Cell<[u8; MAX_ERROR_BYTES]> = const { Cell::new([0; MAX_ERROR_BYTES]) };
}

/// Turns a panic into an error.
pub fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(Error::Invalid(format!("a bug in Holdfast, please report it: {}", words.unwrap_or("a panic"))))
    })
}

pub fn report(work: impl FnOnce() -> Result<()>) -> Status {
    uncancellable(|| report_briefly(work))
}

/// Like [`report`], for `work` that reaches no cancellation point.
#[inline]
pub fn report_briefly(work: impl FnOnce() -> Result<()>) -> Status {
    contain(work).map_or_else(keep_error, |()| Status::OK)
}

#[cold]
fn keep_error(error: Error) -> Status {
    let mut words = error.to_string().replace('\0', " ");
    while words.len() >= MAX_ERROR_BYTES {
        words.pop();
    }
    let mut kept = [0; MAX_ERROR_BYTES];
    kept[..words.len()].copy_from_slice(words.as_bytes());
    LAST_ERROR.set(kept);
    Status::of(&error)
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_last_error() -> *const c_char {
    LAST_ERROR.with(|last| last.as_ptr().cast_const().cast())
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_status_name(status: Status) -> *const c_char {
    NAMES.get(status.0 as usize).unwrap_or(&c"not an hf_status").as_ptr()
}
