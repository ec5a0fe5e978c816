//! What `bindings/cpp/gdb/holdfast.py` reads from a stopped program. It runs none of the program's code, so all of it is plain memory.

use std::cell::{Cell, RefCell};
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};

use holdfast::Addr;

const MAX_PATH_BYTES: usize = 4096;
const SCRATCH_BYTES: usize = 256 << 10;

/// Set by the script.
#[unsafe(export_name = "holdfast_is_debugged")]
static IS_DEBUGGED: AtomicBool = AtomicBool::new(false);

/// The file of the last attachment, as a C string.
#[unsafe(export_name = "holdfast_cluster_file")]
static CLUSTER_FILE: [AtomicU8; MAX_PATH_BYTES] = [const { AtomicU8::new(0) }; MAX_PATH_BYTES];

/// Where the script puts its copies of the objects behind a `holdfast::Ptr`.
#[unsafe(export_name = "holdfast_debugger_scratch")]
static mut SCRATCH: [u8; SCRATCH_BYTES] = [0; SCRATCH_BYTES];

pub fn note_cluster_file(file: &Path) {
    let file = path::absolute(file).unwrap_or_default();
    for (kept, &byte) in CLUSTER_FILE.iter().zip(file.as_os_str().as_bytes().iter().chain(&[0])) {
        kept.store(byte, Relaxed);
    }
}

/// What a try has done to a range.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    Write(&'a [u8]),
    Add(i64),
    Zero(usize),
}

/// A try's changes while a debugger watches. Each is three words (kind, address, and length or delta), and then any bytes written.
#[derive(Default)]
#[repr(C)]
pub struct Changes {
    /// The address and the length of `bytes`.
    extent: Cell<[usize; 2]>,
    bytes: RefCell<Vec<u8>>,
}

impl Changes {
    #[inline]
    pub fn note(&self, addr: Addr, change: Change) {
        if IS_DEBUGGED.load(Relaxed) {
            self.push(addr, change);
        }
    }

    #[cold]
    fn push(&self, addr: Addr, change: Change) {
        let (kind, number, written) = match change {
            Change::Write(written) => (0, written.len() as u64, written),
            Change::Add(delta) => (1, delta as u64, &[][..]),
            Change::Zero(len) => (2, len as u64, &[][..]),
        };
        let mut bytes = self.bytes.borrow_mut();
        bytes.extend([kind, addr.0, number].into_iter().flat_map(u64::to_le_bytes));
        bytes.extend_from_slice(written);
        self.extent.set([bytes.as_ptr().expose_provenance(), bytes.len()]);
    }

    pub fn clear(&self) {
        self.extent.take();
        self.bytes.borrow_mut().clear();
    }
}
