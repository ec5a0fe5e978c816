//! `route`: shortest paths between random nodes, each in one read-only section, while edges change.
//!
//! Some searches are audited in the same section: the travel times must add up to their total, which they would
//! not if the cache mixed old pages with new, and a search of a local copy must find the same length.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast::Section;
use holdfast_bench::runner::{Lap, Report, look};
use rand::Rng;
use serde_json::json;

use super::{Bench, Footprints};
use crate::roads::Roads;
use crate::search::Searcher;

/// One search in this many is audited, and its latency includes that.
const AUDIT_EVERY: u64 = 16;
/// Pairs that one thread searches both in the space and in local memory, in turn.
const COMPARED_PAIRS: usize = 60;

pub(super) fn run(bench: &Bench) -> Result<Report> {
    let &Bench { space, world, ref member, options } = bench;
    let (roads, footprints) = (&world.roads, &Footprints::default());
    let thread = |_| {
        let (mut searcher, mut searches) = (Searcher::new(roads.junctions.len()), 0);
        move |lap: &mut Lap| {
            let (source, target) = random_pair(roads);
            let is_audited = searches % AUDIT_EVERY == 0;
            searches += 1;
            let (footprint, is_right) = look(space, |section| {
                lap.tries += 1;
                let found = search(section, roads, &mut searcher, source, target)?;
                let footprint = section.footprint();
                let is_right = !is_audited
                    || roads.adds_up(section)?
                        && searcher.shortest(&roads.copy(section)?, source, target)? == found;
                Ok((footprint, is_right))
            })?;
            ensure!(is_right, "a search from {} to {} saw roads that never existed", source + 1, target + 1);
            footprints.record(footprint);
            (0..space.home_count()).for_each(|home| lap.touch(Some(home)));
            Ok(())
        }
    };
    let (comparison, edges_per_s) = bench.while_feeding(|| {
        member.measure(space.home_count(), || vec![0; options.pace.threads as usize], thread)?;
        compare(bench)
    })?;
    member.report(|report| {
        report.set("a_section_touches", footprints.means());
        report.set("edges_changed_per_s", edges_per_s);
        report.set("warm_search", &comparison);
        Ok(())
    })
}

fn random_pair(roads: &Roads) -> (u32, u32) {
    let node = || rand::rng().random_range(0..roads.junctions.len() as u32);
    (node(), node())
}

fn search(
    section: &mut Section,
    roads: &Roads,
    searcher: &mut Searcher,
    source: u32,
    target: u32,
) -> holdfast::Result<Option<u64>> {
    roads.prefetch(section)?;
    searcher.shortest(roads.live(section), source, target)
}

/// The whole section, from its beginning to its end, against the same search on a copy in local memory.
fn compare(&Bench { space, world, .. }: &Bench) -> Result<serde_json::Value> {
    let roads = &world.roads;
    let copy = look(space, |section| roads.copy(section))?;
    let mut searcher = Searcher::new(roads.junctions.len());
    let (mut in_space, mut local, mut tries) = (Duration::ZERO, Duration::ZERO, 0);
    for _ in 0..COMPARED_PAIRS {
        let (source, target) = random_pair(roads);
        let started = Instant::now();
        look(space, |section| {
            tries += 1;
            search(section, roads, &mut searcher, source, target)
        })?;
        in_space += started.elapsed();
        let started = Instant::now();
        searcher.shortest(&copy, source, target)?;
        local += started.elapsed();
    }
    Ok(json!({
        "in_space_ms": Report::ms(in_space / COMPARED_PAIRS as u32),
        "local_ms": Report::ms(local / COMPARED_PAIRS as u32),
        "ratio": (in_space.div_duration_f64(local) * 100.0).round() / 100.0,
        "aborted": tries - COMPARED_PAIRS,
    }))
}
