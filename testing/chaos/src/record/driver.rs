//! Carries out a plan through the public library, in each of the ways that a program might, and records each try.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use holdfast::{Error, Section, SectionId};
use holdfast_checker::{Answer, Client, ClientId, Ending, Failure, Op, OpenTry, Plan};
use rand::Rng;

use super::{Data, Recorder};

/// A plan with more steps than this always prefetches.
const WIDE: usize = 32;
/// Keeps a call that fails at once from filling the record.
pub const AFTER_REFUSAL: Duration = Duration::from_millis(10);

pub struct Driver<'a> {
    recorder: &'a Recorder<'a>,
    client: Client,
    dawdle: Duration,
}

/// When a try takes its id. That decides which home keeps the outcome, so each is a path of its own.
#[derive(Clone, Copy, PartialEq)]
enum TakeId {
    AtOnce,
    BeforeCommit,
    IfNeeded,
}

/// Why a try's body stopped.
enum Stop {
    Library(Error),
    Recording(anyhow::Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Library(error)
    }
}

impl<'a> Driver<'a> {
    pub fn new(recorder: &'a Recorder<'a>, thread: u16) -> Driver<'a> {
        let id = ClientId { process: recorder.args.process, thread };
        Driver {
            recorder,
            client: Client::new(recorder.shape, id, recorder.args.seed),
            dawdle: Duration::ZERO,
        }
    }

    pub fn dawdling(self, dawdle: Duration) -> Driver<'a> {
        Driver { dawdle, ..self }
    }

    pub fn random_section(&mut self) -> Result<()> {
        let plan = self.client.plan();
        self.section(&plan)
    }

    /// Returns when the section has committed or been dropped, however long that takes.
    pub fn section(&mut self, plan: &Plan) -> Result<()> {
        let by_run = rand::random_ratio(1, 4);
        let (mut section, mut retry) = (None, false);
        while !if by_run { self.by_run(plan, retry)? } else { self.by_hand(plan, retry, &mut section)? } {
            retry = true;
        }
        Ok(())
    }

    /// One try, with `begin` or `retry`, and `commit`. Returns whether the section is over.
    fn by_hand(&mut self, plan: &Plan, retry: bool, section: &mut Option<Section>) -> Result<bool> {
        let Recorder { space, clock, .. } = self.recorder;
        let mut open = self.client.begin(plan, retry, clock.now());
        let result = (|| {
            let section = match section {
                Some(section) => section.retry().map(|()| section)?,
                None => {
                    section.insert(if plan.read_only { space.begin_read_only()? } else { space.begin()? })
                }
            };
            // A try on one home must not make another its witness.
            let take_id = match rand::rng().random_range(0..10) {
                0 if plan.only_home.is_none() => TakeId::AtOnce,
                0..7 => TakeId::BeforeCommit,
                _ => TakeId::IfNeeded,
            };
            self.body(plan, &mut open, section, take_id)?;
            Ok(section.commit()?)
        })();
        let id = section
            .as_mut()
            .filter(|_| matches!(result, Err(Stop::Library(Error::Unknown))))
            .map(Section::id);
        self.finish(open, result, id)
    }

    /// Any number of tries, through `run`. It does not say when a try began or why it failed, so a try counts from
    /// the end of the last body, and as a conflict if the body runs again.
    fn by_run(&mut self, plan: &Plan, retry: bool) -> Result<bool> {
        let Recorder { space, clock, history, .. } = self.recorder;
        let mut open = self.client.begin(plan, retry, clock.now());
        let (mut id, mut last_body_ended) = (None, None);
        let body = |section: &mut Section| {
            if let Some(ended) = last_body_ended {
                let failed = std::mem::replace(&mut open, self.client.begin(plan, true, ended));
                let failure = if plan.drop_at_end { Failure::Dropped } else { Failure::Conflict };
                history.append(failed.end(Ending::Failed(failure), clock.now())).map_err(Stop::Recording)?;
            }
            let result = self.body(plan, &mut open, section, TakeId::BeforeCommit);
            last_body_ended = Some(clock.now());
            result.map(|taken| id = taken)
        };
        let result = if plan.read_only { space.run_read_only(body) } else { space.run(body) };
        self.finish(open, result, id)
    }

    /// Everything up to the call of commit. Returns the try's id, if it was taken.
    fn body(
        &self,
        plan: &Plan,
        open: &mut OpenTry,
        section: &mut Section,
        take_id: TakeId,
    ) -> Result<Option<SectionId>, Stop> {
        let Recorder { args, data: Data { base, .. }, clock, history, ids, .. } = self.recorder;
        let early_id = (take_id == TakeId::AtOnce && !plan.read_only).then(|| section.id());
        if plan.steps.len() > WIDE || rand::random() {
            section.prefetch(
                &open.reads_ahead().map(|(offset, len)| (*base + offset, len)).collect::<Vec<_>>(),
            )?;
        }
        let (mut bytes, mut wrote) = (Vec::new(), false);
        // After a read, and before the id is out: a question would close the try, and hide a fence that failed to.
        let mut ops_before_dawdling = rand::random_range(1..=plan.steps.len());
        while let Some(op) = open.next_op() {
            wrote |= !matches!(op, Op::Read { .. });
            match op {
                Op::Read { offset, len } => {
                    bytes.resize(len, 0);
                    section.read(*base + offset, &mut bytes)?;
                    open.got(&bytes, clock.now());
                }
                Op::Write { offset, bytes } => section.write(*base + offset, &bytes)?,
                Op::Add { offset, delta } => section.add(*base + offset, delta)?,
            }
            ops_before_dawdling = ops_before_dawdling.wrapping_sub(1);
            if ops_before_dawdling == 0 {
                sleep(self.dawdle);
            }
        }
        let id = (wrote && take_id != TakeId::IfNeeded).then(|| early_id.unwrap_or_else(|| section.id()));
        if let Some(id) = id {
            ids.publish(open.id(), id).map_err(Stop::Recording)?;
        }
        if plan.drop_at_end {
            return Err(Error::Cancelled.into());
        }
        history.append(open.committing(clock.now())).map_err(Stop::Recording)?;
        if wrote && args.sync {
            history.flush().and_then(|()| ids.flush()).map_err(Stop::Recording)?;
        }
        Ok(id)
    }

    /// Records the try's end, and learns a lost answer. Returns whether the section is over.
    fn finish(&self, open: OpenTry, result: Result<(), Stop>, id: Option<SectionId>) -> Result<bool> {
        let name = open.id();
        let ending = match result {
            Ok(()) => Ending::Committed,
            Err(Stop::Recording(error)) => return Err(error),
            Err(Stop::Library(Error::Unknown)) => Ending::Unknown,
            Err(Stop::Library(Error::Conflict(_))) => Ending::Failed(Failure::Conflict),
            Err(Stop::Library(Error::Fenced)) => Ending::Failed(Failure::Fenced),
            Err(Stop::Library(Error::Unavailable(_))) => Ending::Failed(Failure::Unavailable),
            Err(Stop::Library(Error::NoSpace(_))) => Ending::Failed(Failure::NoSpace),
            Err(Stop::Library(Error::Cancelled)) => Ending::Failed(Failure::Dropped),
            Err(Stop::Library(error)) => {
                eprintln!("{name}: {error}");
                Ending::Failed(Failure::Unexpected)
            }
        };
        self.recorder.history.append(open.end(ending, self.recorder.clock.now()))?;
        Ok(match (ending, id) {
            (Ending::Unknown, Some(id)) => self.recorder.settle(name, id)? != Answer::NotCommitted,
            (Ending::Unknown, None) => anyhow::bail!("{name} wrote nothing, yet its outcome was unknown"),
            (Ending::Failed(Failure::Conflict | Failure::Fenced), _) => false,
            (Ending::Failed(failure @ (Failure::Unavailable | Failure::NoSpace)), _) => {
                sleep(AFTER_REFUSAL);
                failure == Failure::NoSpace
            }
            (Ending::Committed | Ending::Failed(Failure::Dropped | Failure::Unexpected), _) => true,
        })
    }
}
