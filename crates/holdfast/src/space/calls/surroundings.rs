//! What a procedure takes from its thread and process without naming a variable: the locale, the time zone and the stack.
//!
//! A program may change them at any time, so a call looks when it is sent, and an executor at each run. That misses a change which is
//! undone within a run. The C library counts those of the locale, but not of the zone. So a process whose executor has seen two changes
//! keeps its calls to itself, and runs nobody else's.

use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};

use holdfast_wire::message::ProcedureId;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::cpp_locale;
use super::zone::{Environment, Zone};
use crate::stack::{ThreadStack, address_limit_bytes, limit_bytes};

/// As much as the thread of a C program usually has. Smaller stacks count as this, so that they share an executor.
const LEAST_STACK_BYTES: usize = 8 << 20;
/// What an executor has for a stack with no limit, or for a fiber's, whose size cannot be told.
const MOST_STACK_BYTES: usize = 1 << 30;

/// A process with few addresses needs them for itself.
fn most_stack_bytes() -> usize {
    static KNOWN: AtomicUsize = AtomicUsize::new(0);
    if KNOWN.load(Relaxed) == 0 {
        KNOWN.store(
            (address_limit_bytes() / 64).clamp(LEAST_STACK_BYTES, MOST_STACK_BYTES).next_power_of_two(),
            Relaxed,
        );
    }
    KNOWN.load(Relaxed)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Surroundings {
    pub conventions: Conventions,
    pub stack_bytes: usize,
}

impl Surroundings {
    /// Those of most of this process's threads.
    pub fn usual() -> Surroundings {
        cpp_locale::look_for_library();
        Surroundings::with_stack(limit_bytes())
    }

    /// None if no executor could match them.
    pub fn of_this_thread() -> Option<Surroundings> {
        let stack = ThreadStack::get();
        let limit = stack.map_or_else(limit_bytes, |it| it.limit_then);
        let stack_bytes = stack.filter(|it| it.is_in_use()).map_or(most_stack_bytes(), |it| it.bytes);
        let stands_for_unlimited = limit == usize::MAX && most_stack_bytes() == MOST_STACK_BYTES;
        let can_match = !has_own_locale() && (stack_bytes <= most_stack_bytes() || stands_for_unlimited);
        can_match.then(|| Surroundings::with_stack(stack_bytes.max(limit)))
    }

    /// The id that the cluster knows. To it, one body in other surroundings is another procedure.
    pub fn id_of(self, procedure: ProcedureId) -> ProcedureId {
        ProcedureId(procedure.0 ^ xxh3_128_with_seed(&self.stack_bytes.to_le_bytes(), self.conventions.0))
    }

    fn with_stack(bytes: usize) -> Surroundings {
        let stack_bytes = bytes.clamp(LEAST_STACK_BYTES, most_stack_bytes()).next_power_of_two();
        Surroundings { conventions: Conventions::in_zone(Zone::by_getenv()), stack_bytes }
    }
}

/// A digest of the locales of C and C++, and of the time zone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Conventions(u64);

static KEEP_CHANGING: AtomicBool = AtomicBool::new(false);

/// What an executor has seen of its process's conventions.
#[derive(Default)]
pub(super) struct Sightings {
    environment: Environment,
    last: Option<Conventions>,
    has_changed: bool,
}

impl Sightings {
    /// None if they cannot be told just now, or cannot be relied on.
    pub fn look(&mut self) -> Option<Conventions> {
        let present = Conventions::in_zone(self.environment.zone()?);
        let is_new = self.last.replace(present).is_some_and(|last| last != present);
        if is_new && std::mem::replace(&mut self.has_changed, true) {
            KEEP_CHANGING.store(true, SeqCst);
        }
        (!Conventions::keep_changing()).then_some(present)
    }
}

impl Conventions {
    pub fn keep_changing() -> bool {
        KEEP_CHANGING.load(SeqCst)
    }

    fn in_zone(zone: Zone) -> Conventions {
        /// `LC_IDENTIFICATION`, in the GNU C library.
        const LAST_CATEGORY: c_int = 12;
        // `_NL_LOCALE_NAME` of each category. Two machines may define one name differently.
        let names =
            (0..=LAST_CATEGORY).filter(|&it| it != libc::LC_ALL).map(|category| category << 16 | 0xffff);
        let items = names.chain([libc::CODESET, libc::RADIXCHAR, libc::THOUSEP]);
        // SAFETY: it takes any item, and returns a C string.
        let add_item = |digest, item| unsafe { add_text(digest, libc::nl_langinfo(item)) };
        Conventions(items.fold(zone.0 ^ cpp_locale::digest().rotate_left(1), add_item))
    }
}

/// It grows just after each `setlocale` has taken effect, and with each change of `gettext`'s domains.
pub(super) fn locale_changes() -> i32 {
    unsafe extern "C" {
        safe static _nl_msg_cat_cntr: AtomicI32;
    }
    _nl_msg_cat_cntr.load(SeqCst)
}

/// `text` must be null or a C string.
unsafe fn add_text(digest: u64, text: *const c_char) -> u64 {
    if text.is_null() {
        return digest;
    }
    // SAFETY: the caller's promise.
    xxh3_64_with_seed(unsafe { CStr::from_ptr(text) }.to_bytes(), digest)
}

/// Whether this thread has called `uselocale`. An executor's has the process's locale.
fn has_own_locale() -> bool {
    const LC_GLOBAL_LOCALE: usize = usize::MAX;
    // SAFETY: with a null argument it only asks.
    unsafe { libc::uselocale(std::ptr::null_mut()) }.addr() != LC_GLOBAL_LOCALE
}

/// What differs between machines: the zone of a process that names none, and whether the C library's `sin`, `exp` and `pow` use
/// fused multiplication, which can change their last bit.
pub(super) fn of_machine() -> (Vec<u8>, bool) {
    #[cfg(target_arch = "x86_64")]
    let fuses = is_x86_feature_detected!("fma") && is_x86_feature_detected!("avx2");
    #[cfg(not(target_arch = "x86_64"))]
    let fuses = true;
    (std::fs::read("/etc/localtime").unwrap_or_default(), fuses)
}
