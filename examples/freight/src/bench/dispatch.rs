//! `dispatch`: the worker's writing section, with the offers that the shipment's last search left in it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use holdfast_bench::runner::{Lap, Report, commit_once};

use super::{Bench, Footprints};
use crate::calls::Dispatcher;
use crate::dispatch::{dispatch, sign_on};
use crate::verify::Snapshot;

pub(super) fn run(bench: &Bench) -> Result<Report> {
    let &Bench { space, world, ref member, options } = bench;
    let crew_of = |seat: u64| member.run.generation << 32 | seat;
    let tallies = sign_on(space, world, crew_of(member.seat), options.pace.threads as usize)?;
    let acknowledged: Vec<AtomicU64> = (0..options.pace.threads).map(|_| 0.into()).collect();
    let footprints = &Footprints::default();
    let dispatcher = &options.calls.then(|| Dispatcher::new(space, *world)).transpose()?;

    let progress = || acknowledged.iter().map(|count| count.load(Relaxed)).collect();
    let thread = |thread: u32| {
        let count = &acknowledged[thread as usize];
        move |lap: &mut Lap| {
            let tally = tallies.at(thread as usize)?;
            let shipment = if let Some(dispatcher) = dispatcher {
                dispatcher.dispatch(lap, tally, None)?.shipment
            } else {
                let (shipment, footprint) = commit_once(space, lap, |section| {
                    let shipment = dispatch(section, world, tally, |shipment| Ok(shipment.offers))?;
                    Ok((shipment, section.footprint()))
                })?;
                footprints.record(footprint);
                shipment
            };
            count.fetch_add(1, Relaxed);
            lap.touch(space.home_of(shipment.addr()));
            Ok(())
        }
    };
    let ((), edges_per_s) = bench.while_feeding(|| member.measure(space.home_count(), progress, thread))?;

    member.report(|report| {
        if !options.calls {
            report.set("a_section_touches", footprints.means());
        }
        report.set("shards", world.due.shard_count() as u64);
        report.set("edges_changed_per_s", edges_per_s);
        // Read before the snapshot, so that even a part that still runs cannot be ahead of its tallies.
        let (seats, progress) = (member.run.seats()?, member.run.progress()?);
        let snapshot = Snapshot::take(space)?;
        report.problems.extend(snapshot.problems());
        for ((seat, acknowledged), number) in seats.iter().zip(progress).zip(0..) {
            let tallies = snapshot.crews.get(&crew_of(number));
            for (thread, acknowledged) in acknowledged.into_iter().enumerate() {
                let committed = tallies.map_or(0, |tallies| tallies[thread] as u64);
                // A part that was killed had more acknowledged than it last published.
                if committed < acknowledged || (committed > acknowledged && seat.has_finished()) {
                    let who = format!("thread {thread} of part {}", seat.part);
                    report
                        .problems
                        .push(format!("{who} was told of {acknowledged} commits, but has {committed}"));
                    break;
                }
            }
        }
        Ok(())
    })
}
