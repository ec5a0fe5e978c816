//! Checking searches on the graph in the space against a table of known answers.

use std::io::BufRead;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use holdfast::Space;
use holdfast_bench::runner::look;

use crate::input::{self, each_line, node, number};
use crate::model::World;
use crate::search::Searcher;

/// Fails unless every row of `table` has the shortest path's length in `column`. Returns the number of rows.
pub fn check(space: &Space, table: &Path, column: &str) -> Result<usize> {
    let roads = World::open(space)?.roads;
    let answers = parse(input::open(table)?, column, roads.junctions.len())
        .with_context(|| format!("{} is not a table of paths", table.display()))?;
    let mut searcher = Searcher::new(roads.junctions.len());
    for &Answer { source, target, length } in &answers {
        let found = look(space, |section| {
            roads.prefetch(section)?;
            searcher.shortest(roads.live(section), source, target)
        })?;
        ensure!(
            found == Some(length),
            "from {} to {} the search found {found:?}, not {length} (has a feed changed the roads?)",
            source + 1,
            target + 1
        );
    }
    Ok(answers.len())
}

#[derive(Debug, PartialEq)]
struct Answer {
    source: u32,
    target: u32,
    length: u64,
}

fn parse(text: impl BufRead, column: &str, nodes: usize) -> Result<Vec<Answer>> {
    let mut header = None;
    let mut answers = Vec::new();
    each_line(text, |line| {
        match &header {
            None => header = Header::parse(line, column)?,
            Some(header) => answers.extend(header.answer(line, nodes)?),
        }
        Ok(())
    })?;
    ensure!(header.is_some(), "it has no column `{column}` after source and target");
    ensure!(!answers.is_empty(), "it has no rows");
    Ok(answers)
}

struct Header {
    /// None if runs of blanks part the cells.
    delimiter: Option<u8>,
    width: usize,
    /// Of the source, the target and the length.
    places: [usize; 3],
}

impl Header {
    /// None for a line above the header, such as a title.
    fn parse(line: &str, column: &str) -> Result<Option<Header>> {
        let delimiter = [b'\t', b';', b','].into_iter().find(|it| line.as_bytes().contains(it));
        let names = cells(line, delimiter)?;
        let place = |wanted: &str| {
            let mut places = (0..names.len()).filter(|&it| names[it].eq_ignore_ascii_case(wanted));
            let first = places.next();
            ensure!(places.next().is_none(), "two columns are called `{wanted}`");
            Ok(first)
        };
        let named = names.iter().filter(|name| !name.is_empty()).count();
        let Some(length) = place(column)?.filter(|_| named >= 3) else { return Ok(None) };
        let (source, target) = place("source")?.zip(place("target")?).unwrap_or((0, 1));
        ensure!(length != source && length != target, "`{column}` is the column of sources or targets");
        Ok(Some(Header { delimiter, width: names.len(), places: [source, target, length] }))
    }

    /// None for a row of empty cells.
    fn answer(&self, line: &str, nodes: usize) -> Result<Option<Answer>> {
        let cells = cells(line, self.delimiter)?;
        let Some(last) = cells.iter().rposition(|cell| !cell.is_empty()) else { return Ok(None) };
        ensure!(
            (last + 1..=cells.len()).contains(&self.width),
            "it has {} cells, and the header has {}",
            cells.len(),
            self.width
        );
        let words = &mut self.places.iter().map(|&place| cells[place].as_str());
        let (source, target) = (node(words, nodes)?, node(words, nodes)?);
        Ok(Some(Answer { source, target, length: number(words, "a path's length")? }))
    }
}

fn cells(line: &str, delimiter: Option<u8>) -> Result<Vec<String>> {
    let Some(delimiter) = delimiter else { return Ok(line.split_whitespace().map(str::to_owned).collect()) };
    let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(line.as_bytes());
    Ok(reader.headers()?.iter().map(|cell| cell.trim().to_owned()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_reads_the_same_however_it_was_saved() {
        for text in [
            "source\ttarget\tplace\thops\ttime\n1\t3\tOld Mill\t2\t30\n",
            "source\ttarget\tplace\thops\ttime\n1\t3\t\t2\t30\t\n",
            "from  to  time\n   1   3    30",
            "Paths by time;;;\r\nSource;Target;Place;Time\r\n1;3;\"Mill; old\";30.0\r\n;;;\r\n",
            "\"time\",target, source\n30,3, 1\n",
        ] {
            let answers = parse(text.as_bytes(), "time", 3).expect(text);
            assert_eq!(answers, [Answer { source: 0, target: 2, length: 30 }], "{text:?}");
        }
    }

    #[test]
    fn a_table_that_may_be_misread_is_refused() {
        for (text, complaint) in [
            ("source target place hops time\n1 3 Old Mill 2 30", "it has 6 cells, and the header has 5"),
            ("source,target,time\n1,3,1,030", "line 2 (`1,3,1,030`): it has 4 cells"),
            ("source\ttarget\ttime\n1\t3\t1 030", "expected a path's length, not `1 030`"),
            ("source\ttarget\ttime\n1\t3", "it has 2 cells"),
            ("source\ttarget\ttime\ttime\n1\t3\t30\t31", "two columns are called `time`"),
            ("source\ttarget\thops\n1\t3\t2", "no column `time`"),
            ("source\ttarget\ttime\n", "no rows"),
        ] {
            let error = format!("{:#}", parse(text.as_bytes(), "time", 3).expect_err(text));
            assert!(error.contains(complaint), "{text:?} gave {error:?}");
        }
    }
}
