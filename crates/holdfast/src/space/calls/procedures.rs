//! The procedures that a process has defined, and what their runs return.

use std::cell::Cell;
use std::hash::Hash;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use holdfast_client::Label;
use holdfast_wire::message::{MAX_CALL_BYTES, ProcedureId};
use holdfast_wire::troubles::SectionName;
use rand::TryRngCore;
use rand::rngs::OsRng;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::Xxh3;

use super::built_in::BuiltIn;
use super::float_mode::FloatMode;
use super::surroundings::{self, Surroundings};
use crate::bodies::{is_in_body, is_in_pools_job, run_as_body};
use crate::build_id::{identify, identify_alone};
use crate::{Error, Result, Section};

const BUILT_IN_STACK_BYTES: usize = 1 << 20;
const MAX_NAME_BYTES: usize = 1024;
/// Of a failure's words, no more travel back to the caller.
const MAX_MESSAGE_BYTES: usize = 1024;

type Body = dyn Fn(&mut Section, &[u8], &mut [u8]) -> Result<()> + Send + Sync;

/// A procedure over bytes, for [`Space::define_raw`](crate::Space::define_raw).
pub struct RawProcedure {
    /// Gets the input, and room for the output, which is zeroed.
    pub body: Box<Body>,
    /// The length of the output.
    pub output_len: usize,
    /// The address of its code. Only processes with the same code there, and the same builds of the executable and of all libraries,
    /// share it. If it lies in none of those, no other process does.
    pub code: usize,
    /// Its calls run only in their own threads, as sections, even if it is shared.
    pub stays_in_caller: bool,
    /// If set, a second definition with the same code and state is accepted, and changes nothing.
    pub state: Option<usize>,
}

/// Where a procedure's calls may run. The library cannot see which variables of a thread or a process a body reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    /// Its program has not shared it, so each call stays in the thread that makes it.
    OwnThread,
    /// In the executors of processes that have declared the state with this digest.
    SameState(u128),
    /// In any executor, since it is [the library's](super::built_in).
    BuiltIn,
}

impl Sharing {
    pub fn with_state(state: impl Hash) -> Sharing {
        let mut hash = Xxh3::new();
        state.hash(&mut hash);
        Sharing::SameState(hash.digest128())
    }
}

pub(super) struct Defined {
    /// None if its calls stay in their callers.
    pub id: Option<ProcedureId>,
    pub raw: RawProcedure,
    pub label: Label,
    sharing: Sharing,
    /// Another library may come to lie at the address of its code.
    build: Option<u128>,
    /// That of the thread which defined it. It counts in the id.
    float_mode: FloatMode,
}

thread_local! {
    static IS_IN_PROCEDURE: Cell<bool> = const { Cell::new(false) };
}

/// A procedure may run many times and in any process, so it must have no effect but through its own section.
pub(crate) fn refuse_in_procedure(what: &str) -> Result<()> {
    if IS_IN_PROCEDURE.get() && is_in_body() {
        return Err(Error::Invalid(format!(
            "a procedure cannot {what}; it must use only the section that it is given"
        )));
    }
    Ok(())
}

/// This counts a procedure on another of the thread's fibers too. C++'s header keeps one call for each thread, so a second
/// would take the place of the first.
pub(super) fn refuse_second_call() -> Result<()> {
    refuse_in_procedure("make a call")?;
    if IS_IN_PROCEDURE.get() {
        return Err(Error::Invalid(
            "a fiber cannot make a call while another of its thread is in a procedure".into(),
        ));
    }
    Ok(())
}

/// Fails inside a body. Call it before a writing section, a load or a call that the library retries.
pub fn refuse_in_body() -> Result<()> {
    refuse_in_procedure("begin a section")?;
    if is_in_body() {
        return Err(Error::Invalid(
            "a writing section, load or call within a body would commit at each of that body's tries; pass the section on \
             instead, or begin and commit a separate section by hand"
                .into(),
        ));
    }
    Ok(())
}

/// Likewise for Rust's interface, where a job of rayon's can be told from the body that it interrupts.
pub(crate) fn refuse_in_body_itself() -> Result<()> {
    refuse_in_procedure("begin a section")?;
    if is_in_body() && !is_in_pools_job() { refuse_in_body() } else { Ok(()) }
}

/// [`Error::Unknown`] would tell the caller that the call may have happened.
pub(crate) fn in_place_of_unknown() -> Error {
    Error::Invalid("a procedure cannot fail with `unknown`".into())
}

impl Defined {
    /// A call moves only between threads of which this holds, so it computes as its caller would.
    pub fn has_this_threads_float_mode(&self) -> bool {
        self.is_built_in() || self.float_mode == FloatMode::of_this_thread()
    }

    pub fn is_built_in(&self) -> bool {
        self.sharing == Sharing::BuiltIn
    }

    /// One run. It has failed if its section has, whatever it returns.
    pub fn run(&self, section: &mut Section, input: &[u8], output: &mut [u8]) -> Result<()> {
        IS_IN_PROCEDURE.set(true);
        section.0.is_lent = true;
        let result =
            catch_unwind(AssertUnwindSafe(|| run_as_body(|| (self.raw.body)(section, input, output))));
        section.0.is_lent = false;
        IS_IN_PROCEDURE.set(false);
        let result = result.unwrap_or_else(|panic| {
            let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Err(Error::Invalid(format!("the procedure panicked: {}", words.unwrap_or("with no message"))))
        });
        match (result, section.check()) {
            // As in `Section::finish`, the procedure's own error may have come of these, so it is not believed.
            (_, Err(error @ (Error::Conflict(_) | Error::Fenced | Error::Unavailable(_)))) => Err(error),
            (Err(Error::Unknown), _) => Err(in_place_of_unknown()),
            (result, checked) => result.and(checked),
        }
    }
}

#[derive(Default)]
pub(super) struct Registry(RwLock<Definitions>);

#[derive(Default)]
pub(super) struct Definitions {
    by_name: FxHashMap<Box<[u8]>, Arc<Defined>>,
    built_in: Vec<Arc<Defined>>,
    /// Those in which this process has defined a procedure, or sent a call.
    surroundings: Vec<Surroundings>,
    /// Every shared procedure in each of those. It only grows.
    pub offers: Vec<Offer>,
}

/// Calls that this process would execute.
#[derive(Clone)]
pub(super) struct Offer {
    pub procedure: Arc<Defined>,
    /// None if any will do.
    pub surroundings: Option<Surroundings>,
    pub id: ProcedureId,
}

impl Offer {
    fn of(procedure: &Arc<Defined>, surroundings: Surroundings) -> Option<Offer> {
        let id = surroundings.id_of(procedure.id?);
        Some(Offer { id, procedure: procedure.clone(), surroundings: Some(surroundings) })
    }

    /// What a run needs, beyond the executor's own frames.
    pub fn stack_bytes(&self) -> usize {
        self.surroundings.map_or(BUILT_IN_STACK_BYTES, |it| it.stack_bytes)
    }
}

impl Registry {
    pub fn definitions(&self) -> RwLockReadGuard<'_, Definitions> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn offer_in(&self, surroundings: Surroundings) {
        if self.definitions().surroundings.contains(&surroundings) {
            return;
        }
        let definitions = &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        if !definitions.surroundings.contains(&surroundings) {
            definitions.surroundings.push(surroundings);
            let procedures = definitions.by_name.values();
            definitions.offers.extend(procedures.filter_map(|procedure| Offer::of(procedure, surroundings)));
        }
    }

    pub fn define(&self, name: &[u8], raw: RawProcedure, sharing: Sharing) -> Result<Arc<Defined>> {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(Error::Invalid(format!("a procedure's name must have 1 to {MAX_NAME_BYTES} bytes")));
        }
        check_len("output", raw.output_len)?;
        let float_mode = FloatMode::of_this_thread();
        let id = match sharing {
            Sharing::SameState(state) if !raw.stays_in_caller => {
                self.offer_in(Surroundings::usual());
                Some(ProcedureId(shared_id(name, &raw, state, float_mode).map_or_else(unique_id, Ok)?))
            }
            _ => None,
        };
        let defined = Arc::new(Defined {
            id,
            label: Label::Name(SectionName::new(&String::from_utf8_lossy(name))),
            build: identify_alone(raw.code),
            raw,
            sharing,
            float_mode,
        });
        let definitions = &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        let Some(former) = definitions.by_name.get(name) else {
            definitions.by_name.insert(name.into(), defined.clone());
            let offer = |&surroundings| Offer::of(&defined, surroundings);
            definitions.offers.extend(definitions.surroundings.iter().filter_map(offer));
            return Ok(defined);
        };
        let essence = |it: &Defined| {
            it.raw.state.map(|state| (it.raw.output_len, it.raw.code, it.build, it.sharing, state))
        };
        if essence(former).is_some() && essence(former) == essence(&defined) {
            return Ok(former.clone());
        }
        let name = String::from_utf8_lossy(name);
        Err(Error::Invalid(format!("another procedure is already defined as `{name}`")))
    }

    /// Defines it at its first use.
    pub fn built_in(&self, procedure: &BuiltIn) -> Arc<Defined> {
        let id = procedure.id();
        let find =
            |definitions: &Definitions| definitions.built_in.iter().find(|it| it.id == Some(id)).cloned();
        if let Some(defined) = find(&self.definitions()) {
            return defined;
        }
        let definitions = &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        find(definitions).unwrap_or_else(|| {
            let BuiltIn { body, output_len, .. } = *procedure;
            let defined = Arc::new(Defined {
                id: Some(id),
                label: Label::Place(b"a queue's own call", 0),
                raw: RawProcedure {
                    body: Box::new(body),
                    output_len,
                    code: 0,
                    stays_in_caller: false,
                    state: None,
                },
                sharing: Sharing::BuiltIn,
                build: None,
                float_mode: FloatMode::of_this_thread(),
            });
            definitions.built_in.push(defined.clone());
            definitions.offers.push(Offer { procedure: defined.clone(), surroundings: None, id });
            defined
        })
    }

    pub fn find(&self, name: &[u8]) -> Result<Arc<Defined>> {
        self.definitions().by_name.get(name).cloned().ok_or_else(|| {
            let name = String::from_utf8_lossy(name);
            Error::Invalid(format!("this process has not defined a procedure `{name}`; every caller must"))
        })
    }
}

/// The same in all processes that would compute the same, if that can be told.
fn shared_id(name: &[u8], raw: &RawProcedure, state: u128, float_mode: FloatMode) -> Option<u128> {
    let mut hash = Xxh3::new();
    (identify(raw.code)?, raw.output_len, float_mode.0, surroundings::of_machine(), state, name)
        .hash(&mut hash);
    Some(hash.digest128())
}

/// For a shared procedure that cannot be shown to be any other process's.
fn unique_id() -> Result<u128> {
    let mut id = [0; 16];
    let drawn = OsRng.try_fill_bytes(&mut id);
    drawn.map_err(|error| Error::Unavailable(format!("the system gave no random number: {error}")))?;
    Ok(u128::from_le_bytes(id))
}

/// Fails if a call's input cannot be this long.
pub fn check_call_input(len: usize) -> Result<()> {
    check_len("input", len)
}

fn check_len(what: &str, len: usize) -> Result<()> {
    if len > MAX_CALL_BYTES {
        return Err(Error::Invalid(format!(
            "a call's {what} may have {MAX_CALL_BYTES} bytes, and this has {len}; keep the rest in the space"
        )));
    }
    Ok(())
}

/// A failure as it travels from an executor to the caller: its kind, then its words.
pub(super) fn encode_failure(error: &Error) -> Vec<u8> {
    let (kind, words) = match error {
        Error::Unavailable(words) => (b'u', words.as_str()),
        Error::Invalid(words) => (b'i', words.as_str()),
        Error::NoSpace(words) => (b'n', words.as_str()),
        Error::Denied(words) => (b'd', words.as_str()),
        Error::Forgotten => (b'f', ""),
        Error::Cancelled => (b'c', ""),
        Error::Expired => (b'e', ""),
        Error::Lapsed => (b'l', ""),
        Error::Conflict(_) | Error::Fenced | Error::Unknown => {
            unreachable!("a run that ends so is made again")
        }
    };
    std::iter::once(kind).chain(words.bytes().take(MAX_MESSAGE_BYTES)).collect()
}

pub(super) fn decode_failure(bytes: &[u8]) -> Error {
    let words = String::from_utf8_lossy(bytes.get(1..).unwrap_or_default()).into_owned();
    match bytes.first() {
        Some(b'u') => Error::Unavailable(words),
        Some(b'n') => Error::NoSpace(words),
        Some(b'd') => Error::Denied(words),
        Some(b'f') => Error::Forgotten,
        Some(b'c') => Error::Cancelled,
        Some(b'e') => Error::Expired,
        Some(b'l') => Error::Lapsed,
        _ => Error::Invalid(words),
    }
}
