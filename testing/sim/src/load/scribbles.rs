//! Everybody reads, writes, adds to and zeroes the same few pages, in any order and at any alignment.
//!
//! No thread can know what it should see, so each try leaves a [`Scribble`] for the [oracle](crate::world::Oracle).

use holdfast_client::{Failure, Mode, Try};
use holdfast_wire::space::{Extent, PAGE_BYTES};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Load, is_closing, join};
use crate::world::{Program, Scribble, Stroke};
use crate::{Micros, spread};

/// Mostly near a page's start, so that they meet.
pub fn draw_extent(rng: &mut SmallRng) -> Extent {
    let page = Scribble::page(rng.random_range(0..Scribble::PAGES));
    let start = spread(rng, 1, 512) as u16 - 1;
    let most = if rng.random_ratio(1, 8) { PAGE_BYTES as u16 - start } else { 100 };
    Extent { page, start, len: spread(rng, 1, most.into()) as u16 }
}

async fn draw(
    attempt: &mut Try<Program>,
    strokes: &mut Vec<Stroke>,
    dawdling: Micros,
    rng: &mut SmallRng,
) -> Result<(), Failure> {
    let kinds = if attempt.mode() == Mode::ReadOnly { 6 } else { [6, 12, 12, 12][rng.random_range(0..4)] };
    for _ in 0..spread(rng, 1, 16) {
        let extent = draw_extent(rng);
        match rng.random_range(0..kinds) {
            0 => {
                let ranges = [(); 4].map(|()| draw_extent(rng)).map(|it| (it.offset(), it.len.into()));
                attempt.prefetch(&ranges).await?
            }
            1..6 => {
                let mut bytes = vec![0; extent.len.into()];
                attempt.read(extent.offset(), &mut bytes).await?;
                strokes.push(Stroke::Saw(extent, bytes));
            }
            6..8 => {
                let bytes = vec![rng.random(); extent.len.into()];
                attempt.write(extent.offset(), &bytes)?;
                strokes.push(Stroke::Wrote(extent, bytes));
            }
            8..11 => {
                let (word, delta) = (Extent { start: extent.start & !7, len: 8, ..extent }, rng.random());
                attempt.add(word.offset(), delta)?;
                strokes.push(Stroke::Added(word, delta));
            }
            _ => {
                let count = spread(rng, 1, 40);
                attempt.zero(extent.page, count)?;
                strokes.push(Stroke::Zeroed(extent.page..extent.page + count));
            }
        }
        if dawdling > 0 && !is_closing(attempt.port()) {
            attempt.port().nap(spread(rng, 1, dawdling)).await;
        }
    }
    Ok(())
}

pub async fn scribble(program: Program, load: Load, mut rng: SmallRng) {
    join(&program).await;
    while !is_closing(&program) {
        let mut began = program.true_time();
        let mut attempt = program.begin(if rng.random_ratio(1, 3) { Mode::ReadOnly } else { Mode::Writing });
        for _ in 0..4 {
            let (mut strokes, mut id) = (Vec::new(), None);
            let dawdling = if rng.random_ratio(1, load.dawdlers) { load.dawdling / 4 } else { 0 };
            let mut result = draw(&mut attempt, &mut strokes, dawdling, &mut rng).await;
            if result.is_ok() {
                id = strokes.iter().any(|it| !matches!(it, Stroke::Saw(..))).then(|| attempt.id());
                result = attempt.commit().await;
            }
            id.filter(|_| result.is_ok()).into_iter().for_each(|id| program.note_committed(id));
            let ended = program.true_time();
            program.books.borrow_mut().scribbles.push(Scribble {
                process: program.cache_owner,
                strokes,
                id,
                began,
                ended,
                result,
            });
            began = ended;
            if !matches!(result, Err(Failure::Conflict(_))) || attempt.retry().await.is_err() {
                break;
            }
        }
        drop(attempt);
        program.nap(rng.random_range(1..load.think)).await;
    }
}
