//! About how many entries a queue has, from a sample of its blocks.
//!
//! A count would be one word at which all pushes and pops meet. The sample is only glanced at, so it conflicts with nobody, and
//! its blocks need not agree with each other.

use rand::seq::index::sample;

use super::block::{Block, HEADER_BYTES, Header};
use super::handle::Handle;
use super::queue::check;
use super::shard::{INDEX_ENTRY_BYTES, MAX_HEIGHT, Shard, link_of};
use crate::{Addr, AsyncSection, Result, chance};

/// How many shards it looks at, and how many blocks of each round trip after that.
const SAMPLE: usize = 256;

/// A block that stands for `weight` blocks like it.
#[derive(Clone, Copy)]
struct Sampled {
    addr: Addr,
    /// A leaf's is 0, and an index block's 1 more than its height.
    level: u32,
    weight: f64,
}

/// It takes one round trip for each level of the index, and one more. It is exact for a small queue that nobody is changing.
pub async fn approximate_len(section: &mut AsyncSection, queue: &Handle) -> Result<u64> {
    check(queue)?;
    let (indexes, weight) = draw(queue.count as usize);
    let shards = Vec::from_iter(indexes.map(|index| Shard::of(queue, index as u64)));
    let block_bytes = shards[0].block_bytes;
    let ranges = shards.iter().flat_map(|shard| [(shard.front, HEADER_BYTES), (shard.root(), block_bytes)]);
    queue.prefetch(section, &Vec::from_iter(ranges)).await?;
    let (mut len, mut next) = (0.0, Vec::new());
    for shard in shards {
        len += weight * f64::from(shard.glance_at_front_len(section).await?);
        next.extend(
            children(section, Sampled { addr: shard.root(), level: MAX_HEIGHT + 1, weight }, block_bytes)
                .await?,
        );
    }
    while !next.is_empty() {
        let (indexes, weight) = draw(next.len());
        let blocks = Vec::from_iter(
            indexes.map(|index| Sampled { weight: weight * next[index].weight, ..next[index] }),
        );
        let bytes_of = |block: &Sampled| if block.level == 0 { HEADER_BYTES } else { block_bytes };
        section.prefetch(&Vec::from_iter(blocks.iter().map(|block| (block.addr, bytes_of(block))))).await?;
        next.clear();
        for block in blocks {
            if block.level == 0 {
                let mut header = [0; HEADER_BYTES];
                section.glance(block.addr, &mut header).await?;
                len += block.weight * f64::from(Header::parse(&header).count);
            } else {
                next.extend(children(section, block, block_bytes).await?);
            }
        }
    }
    Ok(len.round() as u64)
}

/// Some of so many things, and how many each stands for.
fn draw(count: usize) -> (impl Iterator<Item = usize>, f64) {
    let drawn = count.min(SAMPLE);
    (sample(&mut chance::rng(), count, drawn).into_iter(), count as f64 / drawn as f64)
}

/// The block may have been freed since its parent was fetched, and hold anything. Levels only fall, so the descent ends.
async fn children(section: &mut AsyncSection, index: Sampled, block_bytes: usize) -> Result<Vec<Sampled>> {
    let mut stored = vec![0; block_bytes];
    section.glance(index.addr, &mut stored).await?;
    let block = Block::parse(index.addr, stored, INDEX_ENTRY_BYTES).ok().filter(|it| it.height < index.level);
    let Some(mut block) = block else { return Ok(Vec::new()) };
    if index.level <= MAX_HEIGHT {
        block.undo_wrapped_count();
    }
    let links = block
        .entries()
        .map(|link| link_of(link).1)
        .filter(|&addr| section.inside(addr, block_bytes).is_some());
    Ok(links.map(|addr| Sampled { addr, level: block.height, weight: index.weight }).collect())
}
