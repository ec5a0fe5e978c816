//! `hf_define`, `hf_define_shared`, `hf_call` and `hf_call_keyed`.

use std::ffi::{c_char, c_void};

use holdfast::{Addr, RawProcedure, Section};

use crate::exits::hf_hears_of_exit;
use crate::handle::{Handle, SectionHandle, SpaceHandle, array, buffer, lend, null, string};
use crate::races::{meeting_executor, running_procedure};
use crate::section::result_of_body;
use crate::status::{Status, report};

/// `hf_procedure`.
type Procedure = unsafe extern "C" fn(*mut SectionHandle, *const u8, usize, *mut u8, *mut c_void) -> Status;

/// Inputs and outputs are aligned as `malloc` would have them, since procedures cast them to structs.
type Aligned = smallvec::SmallVec<[u128; 16]>;

fn aligned_copy(bytes: &[u8]) -> Aligned {
    let mut copy = smallvec::smallvec![0; bytes.len().div_ceil(size_of::<u128>())];
    holdfast::bytemuck::cast_slice_mut(&mut copy[..])[..bytes.len()].copy_from_slice(bytes);
    copy
}

fn raw_procedure(
    procedure: Option<Procedure>,
    output_len: usize,
    arg: *mut c_void,
) -> holdfast::Result<RawProcedure> {
    let procedure = procedure.ok_or_else(|| null("procedure"))?;
    let arg = arg.expose_provenance();
    let body = move |section: &mut Section, input: &[u8], output: &mut [u8]| {
        let its_input = aligned_copy(input);
        let mut its_output = aligned_copy(output);
        let (from, into) = (its_input.as_ptr().cast(), its_output.as_mut_ptr().cast());
        let arg = std::ptr::with_exposed_provenance_mut(arg);
        // SAFETY: the header allows a procedure to be called on any thread until its space is detached.
        let run = |handle| unsafe { procedure(handle, from, input.len(), into, arg) };
        let status = running_procedure(|| lend(section, run));
        output.copy_from_slice(&holdfast::bytemuck::cast_slice(&its_output)[..output.len()]);
        result_of_body(section, status)
    };
    let code = procedure as usize;
    // An executor's thread would go on running it while exit handlers destroy what it uses.
    let stays_in_caller = hf_hears_of_exit() == 0;
    Ok(RawProcedure { body: Box::new(body), output_len, code, stays_in_caller, state: Some(arg) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_define(
    space: *const SpaceHandle,
    name: *const c_char,
    procedure: Option<Procedure>,
    output_len: usize,
    arg: *mut c_void,
) -> Status {
    report(|| {
        // SAFETY: see the crate's rule.
        let (space, name) = unsafe { (Handle::open(space, "space")?, string(name, "name")?) };
        meeting_executor(|| space.define_raw(name, raw_procedure(procedure, output_len, arg)?))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_define_shared(
    space: *const SpaceHandle,
    name: *const c_char,
    procedure: Option<Procedure>,
    output_len: usize,
    arg: *mut c_void,
    state: *const u8,
    state_len: usize,
) -> Status {
    report(|| {
        // SAFETY: see the crate's rule.
        let (space, name, state) = unsafe {
            (Handle::open(space, "space")?, string(name, "name")?, array(state, state_len, "state")?)
        };
        meeting_executor(|| space.define_raw_shared(name, state, raw_procedure(procedure, output_len, arg)?))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_call(
    space: *const SpaceHandle,
    name: *const c_char,
    about: Addr,
    input: *const u8,
    input_len: usize,
    output: *mut u8,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { call(space, name, None, about, input, input_len, output) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_call_keyed(
    space: *const SpaceHandle,
    name: *const c_char,
    key: u64,
    about: Addr,
    input: *const u8,
    input_len: usize,
    output: *mut u8,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { call(space, name, Some(key), about, input, input_len, output) }
}

unsafe fn call(
    space: *const SpaceHandle,
    name: *const c_char,
    key: Option<u64>,
    about: Addr,
    input: *const u8,
    input_len: usize,
    output: *mut u8,
) -> Status {
    // SAFETY: the label goes to this call alone.
    let place = unsafe { crate::place::take() };
    report(|| {
        // SAFETY: see the crate's rule.
        let (space, name) = unsafe { (Handle::open(space, "space")?, string(name, "name")?) };
        holdfast::check_call_input(input_len)?;
        // A copy, since the caller may want the output in the same place.
        // SAFETY: see the crate's rule.
        let input = smallvec::SmallVec::<[u8; 128]>::from_slice(unsafe { array(input, input_len, "input") }?);
        // SAFETY: see the crate's rule.
        let room = |len| unsafe { buffer(output, len, "output") };
        meeting_executor(|| space.call_raw_as(place, name, key, about, &input, room))
    })
}
