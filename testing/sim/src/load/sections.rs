//! Carries out the checker's plans on real tries, and records what was sent and what came back.

use holdfast_checker::{self as checker, Answer, Client, ClientId, Ending, Event, Op, OpenTry, Plan};
use holdfast_client::{Failure, Mode, Try};
use holdfast_wire::ids::TryName;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::Extent;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Load, is_closing, join, note_failure, outcome_of};
use crate::world::{Glimpse, Program, Stroke};
use crate::{Micros, SECOND, Seen, spread};

pub struct Worker {
    program: Program,
    load: Load,
    client: Client,
    rng: SmallRng,
    /// Of the try under way.
    strokes: Vec<Stroke>,
}

/// One thread of load.
pub async fn work(program: Program, load: Load, thread: u16, rng: SmallRng) {
    join(&program).await;
    let mut worker = Worker::new(program, load, thread, rng);
    while !is_closing(&worker.program) {
        for _ in 0..worker.rng.random_range(1..=load.burst) {
            let only_reads = worker.rng.random_bool(load.readers);
            let mut plans = std::iter::repeat_with(|| worker.client.plan());
            let plan = plans.find(|plan| plan.read_only || !only_reads).expect("the plans never end");
            worker.section(&plan).await;
        }
        worker.program.nap(worker.rng.random_range(1..2 * load.think)).await;
    }
}

/// Asks for the outcomes of anybody's tries, mostly recent ones.
pub async fn ask_around(program: Program, load: Load, mut rng: SmallRng) {
    join(&program).await;
    while !is_closing(&program) {
        program.nap(rng.random_range(1..2 * load.think)).await;
        // After a rousing, this is about when the others are in commit.
        program.sleep(spread(&mut rng, 100, 20_000)).await;
        let count = program.books.borrow().ids.len();
        if count > 0 {
            let (name, id) = program.books.borrow().ids[count - spread(&mut rng, 1, count as u64) as usize];
            ask(&program, name, id).await;
        }
    }
}

async fn ask(program: &Program, about: checker::TryId, name: TryName) -> Option<Answer> {
    let answer = outcome_of(program, name).await.map(|outcome| match outcome {
        Outcome::Committed => Answer::Committed,
        Outcome::Aborted => Answer::NotCommitted,
        Outcome::Forgotten => Answer::Forgotten,
    });
    if answer == Some(Answer::Committed) {
        program.note_committed(name.id);
    }
    let (asker, at) = (program.process, program.true_time());
    program.record(answer.map(|answer| Event::Answer { about, asker, at, answer }));
    answer
}

impl Worker {
    pub fn new(program: Program, load: Load, thread: u16, mut rng: SmallRng) -> Worker {
        let client = Client::new(load.shape, ClientId { process: program.process, thread }, rng.random());
        Worker { program, load, client, rng, strokes: Vec::new() }
    }

    /// Retries as `hf_run` does. Returns whether it knows that the section committed.
    pub async fn section(&mut self, plan: &Plan) -> bool {
        let mut dawdling = if self.rng.random_ratio(1, self.load.dawdlers) { self.load.dawdling } else { 0 };
        // A whole burst of dawdlers would outlast the time that threads get to finish.
        if self.load.dawdlers < 20 && is_closing(&self.program) {
            dawdling = 0;
        }
        let mut open = self.client.begin(plan, false, self.program.true_time());
        let mut attempt = self.program.begin(if plan.read_only { Mode::ReadOnly } else { Mode::Writing });
        let mut began = self.program.true_time();
        let brisk_reader_began = (plan.read_only && dawdling == 0).then_some(began);
        let mut begun = Ok(());
        loop {
            let (name, mut id) = (open.id(), None);
            let result = match begun {
                Ok(()) => {
                    self.run_try(plan, &mut open, &mut attempt, &mut id, std::mem::take(&mut dawdling)).await
                }
                failed => failed,
            };
            let ending = match result {
                Ok(()) if plan.drop_at_end => Ending::Failed(checker::Failure::Dropped),
                Ok(()) => Ending::Committed,
                Err(Failure::Unknown) => Ending::Unknown,
                Err(Failure::Conflict(_)) => Ending::Failed(checker::Failure::Conflict),
                Err(Failure::Fenced) => Ending::Failed(checker::Failure::Fenced),
                Err(_) => Ending::Failed(checker::Failure::Unavailable),
            };
            self.program.record(open.end(ending, self.program.true_time()));
            let strokes = std::mem::take(&mut self.strokes);
            if ending == Ending::Committed {
                id.into_iter().for_each(|name: TryName| self.program.note_committed(name.id));
            } else {
                let glimpse = Glimpse { process: self.program.cache_owner, began, strokes };
                self.program.books.borrow_mut().glimpses.push(glimpse);
            }
            result.map_or_else(
                |failure| note_failure(&self.program, failure),
                |()| self.program.note(Seen::Committed),
            );
            if let (Ending::Unknown, Some(id)) = (ending, id) {
                let answer = ask(&self.program, name, id).await;
                // If the id was made known, another thread of this process may have ended the doubt long ago.
                let is_private = self.program.books.borrow().ids.iter().all(|&(_, known)| known != id);
                let has_expired = self.program.books.borrow().days.has_expired(
                    Some(id.id.epoch),
                    began,
                    self.program.true_time(),
                );
                assert!(
                    !is_private || has_expired || answer != Some(Answer::Forgotten),
                    "{id:?} was forgotten while in doubt"
                );
            }
            if !matches!(result, Err(Failure::Conflict(_) | Failure::Fenced)) {
                let took = brisk_reader_began.map_or(0, |began| self.program.true_time() - began);
                let slowest = &mut self.program.books.borrow_mut().slowest_brisk_reader;
                *slowest = took.max(*slowest);
                return ending == Ending::Committed;
            }
            open = self.client.begin(plan, true, self.program.true_time());
            began = self.program.true_time();
            begun = attempt.retry().await;
        }
    }

    /// Sets `id` if the try writes and calls commit.
    async fn run_try(
        &mut self,
        plan: &Plan,
        open: &mut OpenTry,
        attempt: &mut Try<Program>,
        id: &mut Option<TryName>,
        dawdling: Micros,
    ) -> Result<(), Failure> {
        let program = &self.program;
        // An id that is taken early has a witness that the try may not touch otherwise.
        if !plan.read_only && self.rng.random_ratio(1, 8) {
            attempt.id();
        }
        if self.rng.random_bool(self.load.prefetches) {
            attempt.prefetch(&open.reads_ahead().collect::<Vec<_>>()).await?;
        }
        let (mut writes, mut dawdled) = (false, 0);
        while let Some(op) = open.next_op() {
            writes |= !matches!(op, Op::Read { .. });
            match op {
                Op::Read { offset, len } => {
                    let mut bytes = vec![0; len];
                    attempt.read(offset, &mut bytes).await?;
                    self.strokes.extend(Stroke::each_page(offset, &bytes, Stroke::Saw));
                    open.got(&bytes, program.true_time());
                }
                Op::Write { offset, bytes } => {
                    attempt.write(offset, &bytes)?;
                    self.strokes.extend(Stroke::each_page(offset, &bytes, Stroke::Wrote));
                }
                Op::Add { offset, delta } => {
                    attempt.add(offset, delta)?;
                    self.strokes.extend(Extent::split(offset, 8).map(|word| Stroke::Added(word, delta)));
                }
            }
            if dawdled < dawdling {
                let pause = self.rng.random_range(0..=(dawdling - dawdled) / 2);
                program.sleep(pause).await;
                dawdled += pause;
            }
        }
        if plan.drop_at_end {
            return Ok(());
        }
        if plan.read_only && dawdled > SECOND {
            program.note(Seen::LongRead);
        }
        program.record(open.committing(program.true_time()));
        if writes {
            let id = *id.insert(attempt.name());
            if self.rng.random_bool(self.load.questions) {
                program.books.borrow_mut().ids.push((open.id(), id));
            }
        }
        attempt.commit().await
    }
}
