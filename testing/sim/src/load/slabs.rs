//! A **slab** is a few pages, spread over the homes, to which every section does the same.
//!
//! Only one thread changes a slab, so it knows exactly what the slab holds. Visitors know that all its pages
//! must be alike.

use std::collections::BTreeMap;

use holdfast_client::{Changes, Copied, Copier, Failure, Mode, Try};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::PAGE_BYTES;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Load, is_closing, join, note_failure, outcome_of};
use crate::world::Program;
use crate::{Seen, spread};

/// Far above the checker's workload.
const FIRST_PAGE: u64 = 1 << 16;
/// About half a run, so that some neighbours share a home and some don't.
const STRIDE_PAGES: u64 = 9;
const WATCH: std::time::Duration = std::time::Duration::from_secs(2);
/// Small enough that a backup takes several rounds.
const ROUND_BYTES: usize = 8 * PAGE_BYTES;

type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy)]
struct Slab {
    first: u64,
    pages: u64,
}

impl Slab {
    fn of(process: u16, load: &Load) -> Slab {
        Slab {
            first: FIRST_PAGE + u64::from(process) * load.slab_pages * STRIDE_PAGES,
            pages: load.slab_pages,
        }
    }

    fn offsets(self) -> impl Iterator<Item = u64> {
        (0..self.pages).map(move |page| (self.first + page * STRIDE_PAGES) * PAGE_BYTES as u64)
    }

    /// Reads every page, and makes sure that each is `expected`, or else like the first.
    async fn check(self, attempt: &mut Try<Program>, mut expected: Option<Page>) -> Result<(), Failure> {
        for offset in self.offsets() {
            let mut page = [0; PAGE_BYTES];
            attempt.read(offset, &mut page).await?;
            let expected = expected.get_or_insert(page);
            if page != *expected {
                let at = page.iter().zip(&*expected).position(|(found, wanted)| found != wanted).unwrap_or(0);
                let number = offset / PAGE_BYTES as u64;
                panic!("wrong slab: page {number} has {:#x} at {at}, not {:#x}", page[at], expected[at]);
            }
        }
        Ok(())
    }

    /// Does the same to every page, and to `model`.
    fn change(self, attempt: &mut Try<Program>, model: &mut Page, rng: &mut SmallRng) -> Result<(), Failure> {
        // Few enough words that adds meet each other.
        let word = 8 * rng.random_range(0..4);
        match rng.random_range(0..5) {
            0 => {
                model.fill(0);
                attempt.zero(self.first, self.pages * STRIDE_PAGES)
            }
            1 | 2 => {
                let (delta, bytes) =
                    (rng.random(), model[word..].first_chunk_mut().expect("within the page"));
                *bytes = i64::from_le_bytes(*bytes).wrapping_add(delta).to_le_bytes();
                self.offsets().try_for_each(|offset| attempt.add(offset + word as u64, delta))
            }
            _ => {
                let len = spread(rng, 1, PAGE_BYTES as u64) as usize;
                let start = if rng.random() {
                    word.min(PAGE_BYTES - len)
                } else {
                    rng.random_range(0..=PAGE_BYTES - len)
                };
                let bytes = &mut model[start..start + len];
                bytes.fill(rng.random());
                self.offsets().try_for_each(|offset| attempt.write(offset + start as u64, bytes))
            }
        }
    }
}

/// Changes this compute node's slab, and reads it back.
pub async fn own(program: Program, load: Load, mut rng: SmallRng) {
    join(&program).await;
    let (slab, mut model) = (Slab::of(program.process, &load), [0; PAGE_BYTES]);
    while !is_closing(&program) {
        let (mut attempt, mut changed) = (program.begin(Mode::Writing), model);
        let result = async {
            for _ in 0..rng.random_range(1..=3) {
                slab.change(&mut attempt, &mut changed, &mut rng)?;
                if rng.random_ratio(1, 8) {
                    slab.check(&mut attempt, Some(changed)).await?;
                }
            }
            attempt.commit().await
        };
        let committed = match result.await.inspect_err(|&failure| note_failure(&program, failure)) {
            Err(Failure::Unknown) => match outcome_of(&program, attempt.name()).await {
                None | Some(Outcome::Forgotten) => return,
                Some(outcome) => outcome == Outcome::Committed,
            },
            result => result.is_ok(),
        };
        drop(attempt);
        if committed {
            model = changed;
            if model == [0; PAGE_BYTES] {
                program.note(Seen::Zeroed);
            }
        }
        program.nap(rng.random_range(1..2 * load.think)).await;
        if rng.random() || is_closing(&program) {
            _ = slab.check(&mut program.begin(Mode::ReadOnly), Some(model)).await;
        }
    }
}

/// Reads anybody's slab, and sometimes waits for it to change.
pub async fn visit(program: Program, load: Load, mut rng: SmallRng) {
    join(&program).await;
    while !is_closing(&program) {
        program.nap(rng.random_range(1..4 * load.think)).await;
        let slab = Slab::of(rng.random_range(0..=program.process), &load);
        let mut attempt = program.begin(if rng.random() { Mode::ReadOnly } else { Mode::Writing });
        if slab.check(&mut attempt, None).await.is_ok()
            && rng.random_ratio(1, 4)
            && attempt.wait_for_change(WATCH).await == Ok(true)
        {
            program.note(Seen::WokenByChange);
        }
    }
}

/// Copies the whole space as a backup does, and drops tries at random, as if their old versions were gone. Every slab
/// must be in the copy as the last try's ordinary reads find it.
pub async fn back_up(program: Program, load: Load, mut rng: SmallRng) {
    join(&program).await;
    let (mut copier, mut copy) =
        (Copier::new(ROUND_BYTES, &Default::default()), BTreeMap::<u64, Page>::new());
    while !is_closing(&program) {
        program.nap(rng.random_range(1..8 * load.think)).await;
        let mut attempt = program.begin(Mode::ReadOnly);
        let mut helper = program.begin(Mode::ReadOnly);
        while let Ok(copied) = copier.advance_with(&mut attempt, &mut [&mut helper]).await {
            match copied {
                Copied::Some(changes) => {
                    for (extent, bytes) in changes.iter().flat_map(Changes::extents) {
                        copy.entry(extent.page).or_insert([0; PAGE_BYTES])[extent.bytes()]
                            .copy_from_slice(bytes);
                    }
                }
                Copied::Pass => break,
                Copied::All => {
                    for slab in (0..=program.process).map(|process| Slab::of(process, &load)) {
                        for offset in slab.offsets() {
                            let copied = copy.get(&(offset / PAGE_BYTES as u64));
                            _ = slab.check(&mut attempt, Some(*copied.unwrap_or(&[0; PAGE_BYTES]))).await;
                        }
                    }
                    program.note(if copier.pass() > 0 { Seen::BackedUpInPasses } else { Seen::BackedUp });
                    (copier, copy) = (Copier::new(ROUND_BYTES, &Default::default()), BTreeMap::new());
                    break;
                }
            }
            if rng.random_ratio(1, 4) {
                break;
            }
            // Once the load is closing, the time that is left is the cluster's to use.
            if !is_closing(&program) {
                program.nap(load.think).await;
            }
        }
    }
}
