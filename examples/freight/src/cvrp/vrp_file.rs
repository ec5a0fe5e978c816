//! Reading CVRPLIB's `.vrp` files. The README has the subset that is understood.

use std::io::BufRead;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use super::instance::{Instance, Site};
use crate::input::{self, Words, each_line, end, node, number, set_once, word};
use crate::roads::Point;

const MAX_SITES: usize = 1 << 24;

impl Instance {
    /// Parses a CVRPLIB `.vrp` file.
    pub fn read(path: &Path) -> Result<Instance> {
        parse(input::open(path)?).with_context(|| format!("{} is not a CVRPLIB instance", path.display()))
    }
}

fn parse(text: impl BufRead) -> Result<Instance> {
    let mut draft = Draft::default();
    each_line(text, |line| draft.take(line))?;
    draft.finish()
}

#[derive(Clone, Copy)]
enum Part {
    Coordinates,
    Demands,
    Depots,
}

/// What the lines so far have said.
#[derive(Default)]
struct Draft {
    capacity: Option<u64>,
    dimension: Option<usize>,
    part: Option<Part>,
    sites: Vec<(Option<Point>, Option<u32>)>,
}

impl Draft {
    fn take(&mut self, line: &str) -> Result<()> {
        let (key, value) = line.split_once(':').unwrap_or((line, ""));
        let words = &mut value.split_whitespace();
        match key.trim().to_ascii_uppercase().as_str() {
            "NAME" | "COMMENT" | "DISPLAY_DATA_TYPE" => return Ok(()),
            "TYPE" => only(words, "CVRP")?,
            "EDGE_WEIGHT_TYPE" => only(words, "EUC_2D")?,
            "EDGE_WEIGHT_FORMAT" => only(words, "FUNCTION")?,
            "NODE_COORD_TYPE" => only(words, "TWOD_COORDS")?,
            "CAPACITY" => set_once(&mut self.capacity, number(words, "a capacity")?)?,
            "DIMENSION" => {
                let count = number(words, "the number of nodes")?;
                ensure!((2..=MAX_SITES).contains(&count), "an instance has 2 to {MAX_SITES} nodes");
                set_once(&mut self.dimension, count)?;
                self.sites.resize(count, (None, None));
            }
            "NODE_COORD_SECTION" => self.part = Some(Part::Coordinates),
            "DEMAND_SECTION" => self.part = Some(Part::Demands),
            "DEPOT_SECTION" => self.part = Some(Part::Depots),
            "EOF" => self.part = None,
            _ => return self.take_row(&mut line.split_whitespace()),
        }
        end(words)
    }

    fn take_row<'a>(&mut self, words: &mut impl Words<'a>) -> Result<()> {
        match self.part {
            Some(Part::Coordinates) => {
                let site = node(words, self.sites.len())? as usize;
                set_once(&mut self.sites[site].0, Point { x: coordinate(words)?, y: coordinate(words)? })?;
            }
            Some(Part::Demands) => {
                let site = node(words, self.sites.len())? as usize;
                set_once(&mut self.sites[site].1, number(words, "a demand")?)?;
            }
            Some(Part::Depots) => {
                ensure!(matches!(number(words, "the depot")?, 1_i32 | -1), "the depot must be node 1");
            }
            None => bail!("this keyword is not supported"),
        }
        end(words)
    }

    fn finish(self) -> Result<Instance> {
        let capacity = self.capacity.context("it has no CAPACITY")?;
        ensure!(self.dimension.is_some(), "it has no DIMENSION");
        let site = |((at, demand), id): ((Option<Point>, Option<u32>), usize)| {
            let (at, demand) =
                at.zip(demand).with_context(|| format!("node {id} lacks coordinates or a demand"))?;
            ensure!(u64::from(demand) <= capacity, "node {id} demands more than a vehicle holds");
            Ok(Site { at, demand })
        };
        Ok(Instance { capacity, sites: self.sites.into_iter().zip(1..).map(site).collect::<Result<_>>()? })
    }
}

fn only<'a>(words: &mut impl Words<'a>, supported: &str) -> Result<()> {
    ensure!(word(words, supported)?.eq_ignore_ascii_case(supported), "only {supported} is supported");
    Ok(())
}

/// The format has real numbers here, so a point is always a decimal point.
fn coordinate<'a>(words: &mut impl Words<'a>) -> Result<i32> {
    let word = word(words, "a coordinate")?;
    let whole = word.parse::<f64>().ok().filter(|&real| f64::from(real as i32) == real);
    Ok(whole.with_context(|| format!("expected a whole coordinate of 32 bits, not `{word:.20}`"))? as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FARM: &str = "NAME : farm\nTYPE : CVRP\nDIMENSION : 2\nEDGE_WEIGHT_TYPE : EUC_2D\nCAPACITY : 12000\n\
                        NODE_COORD_SECTION\n1 0 0\n2 30 40\nDEMAND_SECTION\n1 0\n2 9\nDEPOT_SECTION\n1\n-1\nEOF\n";

    fn farm_with(old: &str, new: &str) -> Result<Instance> {
        assert!(FARM.contains(old));
        parse(FARM.replace(old, new).as_bytes())
    }

    #[test]
    fn forms_that_mean_the_same_are_read_alike() {
        let sites = vec![Site::default(), Site { at: Point { x: 30, y: 40 }, demand: 9 }];
        let farm = Instance { capacity: 12_000, sites };
        for (old, new) in [
            ("30 40", "30.00000 40.000"),
            ("30 40", "3.0e+01\t4e1"),
            ("12000", "12000.0"),
            ("CAPACITY :", "NODE_COORD_TYPE : TWOD_COORDS\nEDGE_WEIGHT_FORMAT: FUNCTION\nCapacity:"),
            ("_SECTION", "_SECTION :"),
            ("\n", "\t\t\r\n\r\n"),
            (" ", "\u{a0}"),
        ] {
            assert_eq!(farm_with(old, new).expect(new), farm);
        }
    }

    #[test]
    fn what_would_be_half_understood_is_refused() {
        for (old, new, complaint) in [
            ("12000", "12 000", "line 5 (`CAPACITY : 12 000`): unexpected `000` at the end"),
            ("12000", "12.000", "may mean 12 or 12000"),
            ("12000", "12000\nCAPACITY : 12", "an earlier line gives another value"),
            ("12000", "12000\nDISTANCE : 50", "this keyword is not supported"),
            ("30 40", "1 030 40", "unexpected `40`"),
            ("30 40", "30.5 40", "a whole coordinate of 32 bits, not `30.5`"),
            ("30 40", "3e10 40", "not `3e10`"),
            ("30 40", "30 40\n2 31 40", "an earlier line"),
            ("2 9", "2 9 000", "unexpected `000`"),
            ("2 9", "2 9\n2 8", "an earlier line"),
            ("CVRP", "OVRP", "only CVRP is supported"),
        ] {
            let error = format!("{:#}", farm_with(old, new).expect_err(new));
            assert!(error.contains(complaint), "{new:?} gave {error:?}");
        }
    }

    #[test]
    fn a_malformed_instance_is_told_what_is_wrong() {
        let error = parse(&b"DIMENSION: 2\nCAPACITY: 5\nDEMAND_SECTION\n3 1\n"[..]).unwrap_err();
        assert_eq!(format!("{error:#}"), "line 4 (`3 1`): node 3 is outside 1 to 2");
    }
}
