//! A queue's single operations as calls. They all are one procedure of the library's, so programs in any language share an executor.
//!
//! Only an exact queue's calls travel. A sharded one chooses its shards at random, so each run in an executor would miss other lines.

use std::future::pending;
use std::time::{Duration, Instant};

use bytemuck::{Zeroable, bytes_of, cast, pod_read_unaligned};

use super::claims::{self, Ticket};
use super::handle::{Handle, MAX_ITEM_BYTES, invalid, whole};
use super::queue::{self, await_entry, check_value};
use super::shard::Shard;
use super::slots;
use crate::lookouts::Finding;
use crate::space::BuiltIn;
use crate::space::patrols::Visit;
use crate::{AsyncSection, Error, Result, Section, Space, block_on, chance};

/// Other releases run these calls too, so a change to [`Request`], to [`Answer`] or to what they mean needs another name.
static PROCEDURE: BuiltIn =
    BuiltIn { name: "queue 1", body: run, output_len: size_of::<Answer>() + MAX_ITEM_BYTES };

const PUSH: u64 = 1;
const POP: u64 = 2;
const CLAIM: u64 = 3;

/// The queue was empty, or the call was a push.
const NOTHING: u64 = 0;
const ENTRY: u64 = 1;
/// An executor has found no free slot for the claim, and cannot allocate a table.
const NO_SLOT: u64 = 2;

crate::plain! {
    /// A call's input. A push's value follows it.
    struct Request {
        queue: Handle,
        operation: u64,
        /// A push's priority, or when a claim is due.
        number: u64,
        /// A claim's.
        token: u64,
    }
}

crate::plain! {
    /// A call's output. An entry's value follows it.
    struct Answer {
        found: u64,
        /// The entry's priority or, with [`NO_SLOT`], how many tables there are.
        number: u64,
        /// A claim's.
        slot: u64,
    }
}

/// [`push`](queue::push), as a call of its own.
pub fn call_push(space: &Space, queue: &Handle, priority: u64, value: &[u8]) -> Result<()> {
    check_value(queue, value)?;
    call(space, Request { queue: *queue, operation: PUSH, number: priority, token: 0 }, value, &mut [])
        .map(drop)
}

/// [`pop`](queue::pop), as a call of its own.
pub fn call_pop(space: &Space, queue: &Handle, value: &mut [u8]) -> Result<Option<u64>> {
    check_value(queue, value)?;
    let answer = call(space, Request { queue: *queue, operation: POP, number: 0, token: 0 }, &[], value)?;
    Ok((answer.found == ENTRY).then_some(answer.number))
}

/// [`claim`](claims::claim), as a call of its own that does not wait.
pub fn call_claim(
    space: &Space,
    queue: &Handle,
    value: &mut [u8],
    time_limit: Option<Duration>,
) -> Result<Option<(u64, Ticket)>> {
    check_value(queue, value)?;
    claims::check_limit(time_limit)?;
    space.begin_async().check()?;
    let mut visit = Visit::begin(space, cast(*queue), claims::SEARCH);
    loop {
        let (due, token) = (claims::due(&visit, time_limit), chance::unshared().max(1));
        visit.is_in_doubt = true;
        let answer =
            call(space, Request { queue: *queue, operation: CLAIM, number: due, token }, &[], value)?;
        visit.is_in_doubt = false;
        match answer.found {
            ENTRY => return Ok(Some((answer.number, Ticket::new(answer.slot, token)))),
            NO_SLOT if answer.number < slots::MAX_TABLES as u64 => {
                add_table(space, queue, answer.number as usize)?
            }
            NOTHING if visit.follows_search() => return Ok(None),
            // Only a section looks at every slot, or waits for dead workers' claims to come back.
            _ => {
                let claim = async |section: &mut AsyncSection| {
                    claims::claim(section, queue, value, Duration::ZERO, time_limit).await
                };
                return run_settled(space, claim);
            }
        }
    }
}

/// Repeats `take` until it has found an entry, or `wait` has passed. In between it sleeps while the queue is empty.
pub fn call_until_found<T>(
    space: &Space,
    queue: &Handle,
    wait: Duration,
    mut take: impl FnMut() -> Result<Option<T>>,
) -> Result<Option<T>> {
    let began = Instant::now();
    let left = || wait.saturating_sub(began.elapsed());
    let sleep = async |section: &mut AsyncSection| await_any(section, queue, left()).await;
    loop {
        let taken = take()?;
        if taken.is_some() || left().is_zero() || !run_settled(space, sleep)? {
            return Ok(taken);
        }
    }
}

/// Sleeps as [`pop_wait`](queue::pop_wait) does, and says whether the queue has an entry. Lapsed claims come back meanwhile.
pub async fn await_any(section: &mut AsyncSection, queue: &Handle, timeout: Duration) -> Result<bool> {
    queue::check(queue)?;
    section.check()?;
    claims::patrol(section, queue);
    Ok(await_entry(section, queue, timeout).await?.is_some())
}

fn call(space: &Space, request: Request, pushed: &[u8], taken: &mut [u8]) -> Result<Answer> {
    let mut output = [0; size_of::<Answer>() + MAX_ITEM_BYTES];
    let about = (request.queue.count == 1).then(|| request.queue.addr());
    space.call_built_in(&PROCEDURE, about, &[bytes_of(&request), pushed].concat(), &mut output)?;
    let (answer, value) = output.split_at(size_of::<Answer>());
    taken.copy_from_slice(&value[..taken.len()]);
    Ok(pod_read_unaligned(answer))
}

/// As a section that takes the queue's first lines from the executor, so one thread does it for its process.
fn add_table(space: &Space, queue: &Handle, tables: usize) -> Result<()> {
    let mut result = Ok(());
    let add = async {
        result = run_settled(space, async |section| slots::add_table_after(section, queue, tables).await);
        Finding::Failure
    };
    block_on(space.0.lookouts.take_turn(queue.addr(), pending::<()>(), add));
    result
}

/// Like a call, it never ends with [`Error::Unknown`].
fn run_settled<T>(space: &Space, mut body: impl AsyncFnMut(&mut AsyncSection) -> Result<T>) -> Result<T> {
    space.run(|section| {
        section.as_async().settle_commit();
        block_on(whole(section.as_async(), &mut body))
    })
}

fn run(section: &mut Section, input: &[u8], output: &mut [u8]) -> Result<()> {
    let (request, pushed) = input.split_at_checked(size_of::<Request>()).ok_or_else(malformed)?;
    let request: Request = pod_read_unaligned(request);
    queue::check(&request.queue)?;
    let (answer, value) = output.split_at_mut(size_of::<Answer>());
    let value = &mut value[..request.queue.value_bytes as usize];
    let operate = async |section: &mut AsyncSection| match request.operation {
        PUSH => queue::push(section, &request.queue, request.number, pushed).await.map(|()| Answer::zeroed()),
        POP => pop(section, &request.queue, value).await,
        CLAIM => claim(section, &request, value).await,
        _ => Err(malformed()),
    };
    answer.copy_from_slice(bytes_of(&block_on(whole(section.as_async(), operate))?));
    Ok(())
}

fn malformed() -> Error {
    invalid("this is no call of a queue")
}

fn entry(priority: Option<u64>, slot: u64) -> Answer {
    Answer { found: if priority.is_some() { ENTRY } else { NOTHING }, number: priority.unwrap_or(0), slot }
}

async fn pop(section: &mut AsyncSection, queue: &Handle, value: &mut [u8]) -> Result<Answer> {
    let priority = match queue.count {
        1 => Shard::of(queue, 0).pop(section, value).await?,
        _ => queue::pop(section, queue, value).await?,
    };
    Ok(entry(priority, 0))
}

async fn claim(section: &mut AsyncSection, request: &Request, value: &mut [u8]) -> Result<Answer> {
    let Request { queue, number: due, token, .. } = request;
    let Some(index) = queue::choose(section, queue).await? else { return Ok(Answer::zeroed()) };
    let shard = Shard::of(queue, index);
    let slot = if section.is_in_executor() {
        match slots::probe(section, queue, shard, *token).await? {
            Ok(slot) => slot,
            Err(tables) => return Ok(Answer { found: NO_SLOT, number: tables as u64, slot: 0 }),
        }
    } else {
        slots::find_free(section, queue, shard).await?
    };
    Ok(entry(claims::fill(section, queue, shard, Ticket::new(slot.0, *token), *due, value).await?, slot.0))
}
