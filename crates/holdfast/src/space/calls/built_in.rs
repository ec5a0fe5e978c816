//! The library's own procedures.
//!
//! They read no variable, locale or clock, so they need no declaration, and every build of every program may run them for every other.

use std::sync::Arc;

use holdfast_wire::message::ProcedureId;
use xxhash_rust::xxh3::xxh3_128;

use super::procedures::{Defined, refuse_second_call};
use super::{Calling, refuse_in_body_itself};
use crate::{Addr, Result, Section, Space};

/// One such procedure.
pub(crate) struct BuiltIn {
    /// It stands for the format and the meaning of the input and the output, in all releases.
    pub name: &'static str,
    pub body: fn(&mut Section, &[u8], &mut [u8]) -> Result<()>,
    /// The zeros at the end of an output do not travel.
    pub output_len: usize,
}

impl BuiltIn {
    pub(super) fn id(&self) -> ProcedureId {
        ProcedureId(xxh3_128(self.name.as_bytes()))
    }
}

impl Space {
    /// Without an address that it is about, the call stays in this thread.
    pub(crate) fn call_built_in(
        &self,
        procedure: &BuiltIn,
        about: Option<Addr>,
        input: &[u8],
        output: &mut [u8],
    ) -> Result<()> {
        self.refuse_if_inherited()?;
        refuse_second_call()?;
        refuse_in_body_itself()?;
        let defined: Arc<Defined> = self.0.calls.registry.built_in(procedure);
        match about {
            Some(about) => self.call(Calling::of(&defined), None, about, input, output),
            None => self
                .0
                .require_writing_key("make a call")
                .and_then(|()| self.run_here_to_the_end(Calling::of(&defined), None, input, output)),
        }
    }
}
