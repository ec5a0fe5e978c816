//! Reading the DIMACS shortest-path formats, gzipped or not: `.gr` for arcs and `.co` for coordinates.

use std::io::BufRead;
use std::path::Path;
use std::str::SplitWhitespace;

use anyhow::{Context, Result, bail, ensure};

use crate::input::{self, end, node, number, open, set_once};
use crate::roads::{Arc, Graph, Point};

/// Ten times the largest graph of the challenge. It keeps a mistyped header from exhausting memory.
const MAX_NODES: u32 = 1 << 28;

/// Reads a `.gr` file. Its nodes are numbered from 1, and the graph's from 0.
pub fn read_graph(path: &Path) -> Result<Graph> {
    parse_graph(open(path)?).with_context(|| format!("{} is not a DIMACS graph", path.display()))
}

/// The positions of `nodes` nodes, with longitudes shrunk so that distances are alike in both directions.
pub fn read_coordinates(path: &Path, nodes: usize) -> Result<Vec<Point>> {
    parse_coordinates(open(path)?, nodes)
        .with_context(|| format!("{} does not hold this graph's DIMACS coordinates", path.display()))
}

fn parse_graph(text: impl BufRead) -> Result<Graph> {
    let mut header: Option<(u32, u32)> = None;
    let mut arcs = Vec::new();
    each_line(text, |kind, words| {
        match (kind, header) {
            ("p", None) => {
                ensure!(words.next() == Some("sp"), "expected `p sp NODES ARCS`");
                let nodes = number(words, "the number of nodes")?;
                ensure!((1..=MAX_NODES).contains(&nodes), "a graph has 1 to {MAX_NODES} nodes, not {nodes}");
                header = Some((nodes, number(words, "the number of arcs")?));
            }
            ("a", Some((nodes, _))) => {
                let (from, to) = (node(words, nodes as usize)?, node(words, nodes as usize)?);
                arcs.push((from, Arc { to, time: number(words, "a weight from 0 to 4294967295")? }));
            }
            (_, None) => bail!("expected `p sp NODES ARCS` before anything but comments"),
            (_, Some(_)) => bail!("expected `a FROM TO WEIGHT`"),
        }
        Ok(())
    })?;
    let (nodes, promised) = header.context("it has no `p sp NODES ARCS` line")?;
    ensure!(
        arcs.len() == promised as usize,
        "its `p` line promises {promised} arcs, but it has {}",
        arcs.len()
    );
    Ok(Graph::new(nodes as usize, arcs))
}

fn parse_coordinates(text: impl BufRead, nodes: usize) -> Result<Vec<Point>> {
    let mut points: Vec<Option<Point>> = vec![None; nodes];
    each_line(text, |kind, words| {
        match kind {
            "p" => words.for_each(drop),
            "v" => {
                let node = node(words, nodes)? as usize;
                let point = Point { x: number(words, "a longitude")?, y: number(words, "a latitude")? };
                set_once(&mut points[node], point)?;
            }
            _ => bail!("expected `v NODE X Y`"),
        }
        Ok(())
    })?;
    if let Some(missing) = points.iter().position(Option::is_none) {
        bail!("node {} has no `v` line", missing + 1);
    }
    let latitude = points.iter().flatten().map(|point| f64::from(point.y)).sum::<f64>() / nodes as f64 / 1e6;
    let shrink = if latitude.abs() < 90.0 { latitude.to_radians().cos() } else { 1.0 };
    Ok(points
        .into_iter()
        .flatten()
        .map(|point| Point { x: (f64::from(point.x) * shrink) as i32, ..point })
        .collect())
}

/// Hands each line that is no comment to `parse`, which must use up its words.
fn each_line(
    text: impl BufRead,
    mut parse: impl FnMut(&str, &mut SplitWhitespace) -> Result<()>,
) -> Result<()> {
    input::each_line(text, |line| {
        let mut words = line.split_whitespace();
        let Some(kind) = words.next().filter(|kind| !kind.starts_with('c')) else { return Ok(()) };
        parse(kind, &mut words)?;
        end(&mut words)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arcs_are_grouped_by_their_start() {
        let graph = parse_graph(&b"c hello\r\np sp 3 3\r\n\r\na 3 1 7\na 1 2 5\na 1 2 0\n"[..]).unwrap();
        let counts: Vec<u32> = graph.junctions.iter().map(|junction| junction.arc_count).collect();
        assert_eq!(counts, [2, 0, 1]);
        assert_eq!(graph.arcs, [Arc { to: 1, time: 5 }, Arc { to: 1, time: 0 }, Arc { to: 0, time: 7 }]);
    }

    #[test]
    fn a_malformed_graph_is_told_what_is_wrong_and_where() {
        for (text, complaint) in [
            ("", "no `p sp NODES ARCS` line"),
            ("a 1 2 3", "line 1 (`a 1 2 3`): expected `p sp"),
            ("p sp 4000000000 1", "a graph has 1 to"),
            ("p sp 2 1\na 1 3 4", "line 2 (`a 1 3 4`): node 3 is outside 1 to 2"),
            ("p sp 2 1\na 0 1 4", "node 0 is outside"),
            ("p sp 2 1\na 1 2 -4", "expected a weight from 0 to 4294967295, not `-4`"),
            ("p sp 2 1\na 1 2", "but the line ends"),
            ("p sp 2 1\na 1 2 3 4", "unexpected `4`"),
            ("p sp 2 1\np sp 2 1", "expected `a FROM TO WEIGHT`"),
            ("p sp 2 2\na 1 2 3", "promises 2 arcs, but it has 1"),
        ] {
            let error = format!("{:#}", parse_graph(text.as_bytes()).err().expect(text));
            assert!(error.contains(complaint), "{text:?} gave {error:?}");
        }
    }

    #[test]
    fn every_node_needs_coordinates() {
        let error = parse_coordinates(&b"p aux sp co 2\nv 1 5 5\n"[..], 2).unwrap_err();
        assert_eq!(error.to_string(), "node 2 has no `v` line");
    }
}
