//! `holdfast conflicts`: the lines that sections fight over, and what lives there.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt::Write;

use holdfast::{Addr, SPACE_BASE, Section, Space};
use holdfast_admin::{Holdup, Surveyor};
use holdfast_wire::GroupId;
use holdfast_wire::message::BEAT_INTERVAL;
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::status::ReplicaStatus;
use holdfast_wire::troubles::Trouble;

use crate::options::ClusterOption;

const ADVICE: &str = "\
Sections conflict when they touch the same 64-byte line and one of them writes it. Give unrelated fields lines of
their own, use adds for counters, and use read-only sections where nothing is written. A line that sections
must read and write serves one of them at a time, across the network, and the others wait for it: there, use a call.";

const USE_A_CALL: &str = "\
It serves one at a time, for as long as that one's round trips and commit take,
so more threads only wait longer. If they must all read and write it, use a call (hf_call, or Space::define in Rust):
calls on a busy line run together in one process, and commit in batches.";

const FIND_THE_THREAD: &str = "\
A retry keeps others from the lines that it has read, for HOLDFAST_CLAIM_MS at first, and twice as long each time that
it loses because that was too short, up to HOLDFAST_MAX_CLAIM_MS. Move slow work out of these threads' sections.";

/// With this many waiting, a section waits several times as long as it runs.
const WAITING_FOR_A_CALL: u64 = 4;

#[derive(Clone, Copy)]
struct Line {
    offset: u64,
    group: GroupId,
    conflicts: u64,
    /// Sections that take turns do not conflict, so the busiest line of all may show only here.
    waiting: u64,
}

/// Show the addresses that sections wait for or conflict on, with their allocations and named roots
#[derive(clap::Args)]
#[command(after_help = ADVICE)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// How many lines to show
    #[arg(long, default_value_t = 10)]
    top: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let border = file.layout.border();
    let survey = Surveyor::new(&file)?.reach()?;
    let replicas = || survey.statuses().flat_map(|status| &status.replicas);
    let mut hottest: Vec<Line> = replicas().flat_map(lines_of).collect();
    hottest.sort_unstable_by_key(|line| (Reverse((line.waiting, line.conflicts)), line.offset));
    hottest.truncate(args.top);
    let (commits, conflicts) = replicas().fold((0, 0), |sum, it| (sum.0 + it.commits, sum.1 + it.conflicts));
    let mut text = format!(
        "Since their elections, the homes' leaders have counted {conflicts} conflicts and {commits} commits.\n"
    );
    let troubles = survey.troubles();
    if !hottest.is_empty() {
        let owners = Space::attach(&args.cluster.path)?.run_read_only(|section| {
            let roots = section.roots()?;
            let owner = |line: &Line| match border.is_of_books(line.offset) {
                true => Ok("the heap's own books, or the table of named roots".into()),
                false => describe(section, line.offset, &roots),
            };
            hottest.iter().map(owner).collect::<Result<Vec<_>, _>>()
        })?;
        writeln!(
            text,
            "\n{:>9}  {:>7}  {:<14}  {:<9}  what is there",
            "conflicts", "waiting", "line", "kept by"
        )?;
        for (&Line { offset, group, conflicts, waiting }, owner) in hottest.iter().zip(owners) {
            let (addr, group) = (SPACE_BASE + offset, group.to_string());
            let names = names_at(offset, &troubles);
            writeln!(text, "{conflicts:>9}  {waiting:>7}  {addr:#x}  {group:<9}  {owner}{names}")?;
        }
    }
    if !troubles.is_empty() {
        writeln!(
            text,
            "\nNamed sections that were held up. A slow one took {} ms or more.",
            BEAT_INTERVAL.as_millis()
        )?;
        writeln!(text, "{:>9}  {:>7}  {:>10}  name", "retries", "slow", "slowest")?;
        for Trouble { name, retries, slow, slowest_ms, .. } in troubles.iter().take(args.top) {
            let slowest = if *slow == 0 { "-".into() } else { format!("{slowest_ms} ms") };
            writeln!(text, "{retries:>9}  {slow:>7}  {slowest:>10}  {name}")?;
        }
    }
    if let Some(line) =
        hottest.iter().find(|it| it.waiting >= WAITING_FOR_A_CALL && !border.is_of_books(it.offset))
    {
        writeln!(text, "\nSections wait in line for {:#x}. {USE_A_CALL}", SPACE_BASE + line.offset)?;
    }
    let holdups = Holdup::all(&survey);
    if !holdups.is_empty() {
        writeln!(text, "\nThreads that others have waited for, latest first")?;
        for holdup in holdups.iter().take(args.top) {
            writeln!(text, "  {:#x}  {holdup}", SPACE_BASE + holdup.seen.offset)?;
        }
        writeln!(text, "{FIND_THE_THREAD}")?;
    }
    crate::print(&text)
}

fn names_at(offset: u64, troubles: &[Trouble]) -> String {
    let names: Vec<String> =
        troubles.iter().filter(|it| it.has_line(offset)).map(|it| it.name.to_string()).collect();
    if names.is_empty() { String::new() } else { format!("; it holds up {}", names.join(", ")) }
}

fn lines_of(replica: &ReplicaStatus) -> Vec<Line> {
    let count = |counts: &[(u64, u64)], offset| counts.iter().find(|it| it.0 == offset).map_or(0, |it| it.1);
    let offsets: BTreeSet<u64> =
        replica.hottest.iter().chain(&replica.longest_lines).map(|it| it.0).collect();
    let line = |offset| Line {
        offset,
        group: replica.group,
        conflicts: count(&replica.hottest, offset),
        waiting: count(&replica.longest_lines, offset),
    };
    offsets.into_iter().map(line).collect()
}

fn describe(section: &mut Section, offset: u64, roots: &[(Vec<u8>, Addr)]) -> holdfast::Result<String> {
    let line = SPACE_BASE + offset;
    let mut blocks = Vec::new();
    // Several small blocks may share the line, which is itself a cause of conflicts.
    for addr in (line..line + LINE_BYTES as u64).step_by(16) {
        blocks.extend(section.allocation_at(Addr(addr))?);
    }
    blocks.dedup();
    let blocks = blocks.iter().map(|block| {
        let inside =
            roots.iter().filter(|(_, addr)| (block.addr.0..block.addr.0 + block.len).contains(&addr.0));
        let names: String = inside.map(|(name, _)| format!(", root \"{}\"", name.escape_ascii())).collect();
        format!("a block of {} bytes at {:#x}{names}", block.len, block.addr.0)
    });
    let blocks: Vec<String> = blocks.collect();
    Ok(if blocks.is_empty() { "no live block".into() } else { blocks.join("; ") })
}
