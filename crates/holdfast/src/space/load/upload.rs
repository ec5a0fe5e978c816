//! Saving a load's arenas in chunks, each a section, with as many under way as the link has been seen to carry.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use holdfast_client::Window;

use super::Sections;
use super::record::Record;
use crate::lock::lock;
use crate::{AsyncSection, Error, PAGE_BYTES, Result};

const MAX_CHUNK_BYTES: usize = 1 << 20;
const MAX_BYTES_UNDER_WAY: usize = 8 << 20;

type Pieces<'a> = &'a [(u64, &'a [u8])];

/// Leaves `unsaved` at the first piece that may not have been saved.
pub(super) async fn save(sections: &Sections, records: &[Record], unsaved: &mut Pieces<'_>) -> Result<()> {
    let pieces = *unsaved;
    let mut unsent = pieces;
    let mut window = Window::new(MAX_BYTES_UNDER_WAY, &sections.space.0.layout.timing);
    let last_saved_at = Mutex::new(Instant::now());
    let mut under_way = FuturesUnordered::new();
    let mut starts_under_way = BTreeSet::new();
    let mut bytes_under_way = 0;
    loop {
        while !unsent.is_empty() && bytes_under_way < window.bytes() {
            let start = pieces.len() - unsent.len();
            let count = window.bytes().min(MAX_CHUNK_BYTES) / PAGE_BYTES;
            let (chunk, rest) = unsent.split_at(count.min(unsent.len()));
            unsent = rest;
            bytes_under_way += bytes_in(chunk);
            starts_under_way.insert(start);
            under_way.push(
                save_and_time(sections, records, chunk, bytes_under_way, &last_saved_at)
                    .map_ok(move |saved| (start, saved)),
            );
        }
        *unsaved = &pieces[starts_under_way.first().copied().unwrap_or(pieces.len())..];
        let Some((start, saved)) = under_way.next().await.transpose()? else { return Ok(()) };
        *lock(&last_saved_at) = Instant::now();
        starts_under_way.remove(&start);
        bytes_under_way -= saved.own_bytes;
        window.note_step(saved.all_bytes, saved.took, sections.space.timeout());
    }
}

fn bytes_in(chunk: Pieces) -> usize {
    chunk.iter().map(|(_, bytes)| bytes.len()).sum()
}

struct Saved {
    own_bytes: usize,
    /// With those of the chunks that shared the link with it.
    all_bytes: usize,
    took: Duration,
}

/// A run that is left in doubt does no harm. If it commits, that is before the publication, and with the same bytes.
async fn save_and_time(
    sections: &Sections,
    records: &[Record],
    chunk: Pieces<'_>,
    all_bytes: usize,
    last_saved_at: &Mutex<Instant>,
) -> Result<Saved> {
    let began = Instant::now();
    let mut result = save_chunk(sections, records, chunk).await;
    // The timeout is for getting on at all.
    let time_left = sections.space.timeout().saturating_sub(lock(last_saved_at).elapsed());
    if matches!(result, Err(Error::Unknown | Error::Unavailable(_))) && !time_left.is_zero() {
        result = save_chunk(&sections.within(time_left), records, chunk).await;
    }
    result.map(|()| Saved { own_bytes: bytes_in(chunk), all_bytes, took: began.elapsed() })
}

pub(super) async fn save_chunk(sections: &Sections, records: &[Record], chunk: Pieces<'_>) -> Result<()> {
    let mut section = sections.begin();
    loop {
        let result = write(&mut section, records, chunk).await;
        if section.finish(result.is_ok()).await? {
            return result;
        }
    }
}

async fn write(section: &mut AsyncSection, records: &[Record], chunk: Pieces<'_>) -> Result<()> {
    for record in records {
        record.validate(section).await?;
    }
    records[0].count_chunk(section)?;
    chunk.iter().try_for_each(|&(offset, bytes)| section.write_at(offset, bytes))
}
