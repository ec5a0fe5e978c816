//! One thread waits for a word to change, and another changes it only once the first has seen the last change. So a
//! single wake-up that is missed leaves the first asleep for good.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use holdfast_client::{Failure, Mode};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Load, is_closing, join, outcome_of};
use crate::world::Program;
use crate::{MILLI, Seen};

/// Longer than any run, and than any jump of a clock.
const FOR_EVER: Duration = Duration::from_secs(1 << 30);
const LAST: u64 = u64::MAX;

fn page_of(program: &Program) -> PageNo {
    (1 << 14) + u64::from(program.process) * PAGES_PER_RUN
}

pub async fn listen(program: Program, heard: Rc<Cell<u64>>, mut rng: SmallRng) {
    while heard.get() != LAST {
        join(&program).await;
        let mut attempt = program.begin(if rng.random() { Mode::ReadOnly } else { Mode::Writing });
        let mut word = [0; 8];
        if attempt.read(page_of(&program) * PAGE_BYTES as u64, &mut word).await.is_err() {
            program.sleep(10 * MILLI).await;
            continue;
        }
        heard.set(u64::from_le_bytes(word));
        if heard.get() != LAST && attempt.wait_for_change(FOR_EVER).await == Ok(true) {
            program.note(Seen::WokenByChange);
        }
    }
}

pub async fn ring(program: Program, load: Load, heard: Rc<Cell<u64>>, mut rng: SmallRng) {
    let (page, mut word) = (page_of(&program), 0);
    while word != LAST {
        program.nap(if is_closing(&program) { MILLI } else { rng.random_range(1..2 * load.think) }).await;
        if heard.get() != word {
            continue;
        }
        join(&program).await;
        let (mut attempt, at) = (program.begin(Mode::Writing), page * PAGE_BYTES as u64);
        let next = if is_closing(&program) {
            LAST
        } else {
            [word + 1, u64::from(word == 0)][rng.random_range(0..2)]
        };
        let changed = match next {
            0 => attempt.zero(page, 1),
            _ if rng.random() => attempt.add(at, next.wrapping_sub(word) as i64),
            _ => attempt.write(at, &next.to_le_bytes()),
        };
        changed.expect("the try is open");
        word = match attempt.commit().await {
            Ok(()) => next,
            // If nobody can tell, only the last word, written outright, is safe.
            Err(Failure::Unknown) => match outcome_of(&program, attempt.name()).await {
                Some(Outcome::Committed) => next,
                Some(Outcome::Aborted) => word,
                _ => return ring_last(&program, at).await,
            },
            Err(_) => word,
        };
    }
}

async fn ring_last(program: &Program, at: u64) {
    loop {
        program.sleep(10 * MILLI).await;
        let mut attempt = program.begin(Mode::Writing);
        if attempt.write(at, &LAST.to_le_bytes()).is_ok() && attempt.commit().await.is_ok() {
            return;
        }
    }
}
