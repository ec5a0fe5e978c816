//! Checking searches on the graph in the space against a table of known answers.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use holdfast::Space;
use holdfast_bench::runner::look;

use crate::dimacs::{node, number};
use crate::model::World;
use crate::search::Searcher;

/// Fails unless every row of `table` has the shortest path's length in `column`. Returns the number of rows.
pub fn check(space: &Space, table: &Path, column: &str) -> Result<usize> {
    let roads = World::open(space)?.roads;
    let text = std::fs::read_to_string(table).with_context(|| format!("cannot read {}", table.display()))?;
    let mut lines = text.lines();
    let mut names = lines.next().unwrap_or_default().split_ascii_whitespace().skip(2);
    let place = names.position(|name| name == column);
    let place = place
        .with_context(|| format!("{} has no column `{column}` after source and target", table.display()))?;
    let mut searcher = Searcher::new(roads.junctions.len());
    let mut rows = 0;
    for line in lines {
        let words = &mut line.split_ascii_whitespace();
        let (source, target) = (node(words, roads.junctions.len())?, node(words, roads.junctions.len())?);
        words.take(place).for_each(drop);
        let expected: u64 = number(words, "a path's length")?;
        let found = look(space, |section| {
            roads.prefetch(section)?;
            searcher.shortest(roads.live(section), source, target)
        })?;
        ensure!(
            found == Some(expected),
            "from {} to {} the search found {found:?}, not {expected} (has a feed changed the roads?)",
            source + 1,
            target + 1
        );
        rows += 1;
    }
    Ok(rows)
}
