//! `holdfast conflicts`: the lines that sections fight over, and what lives there.

use std::cmp::Reverse;
use std::fmt::Write;

use holdfast::{Addr, SPACE_BASE, Section, Space};
use holdfast_admin::Surveyor;
use holdfast_wire::space::{LINE_BYTES, MAX_SPACE_BYTES};

use crate::options::ClusterOption;

const ADVICE: &str = "\
Sections conflict when they touch the same 64-byte line and one of them writes it. Give unrelated fields lines of
their own, use adds for counters, and use read-only sections where nothing is written.";

/// Show the addresses that caused most conflicts lately, with their allocations and named roots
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
    let survey = Surveyor::new(&args.cluster.load()?)?.reach()?;
    let replicas = || survey.statuses().flat_map(|status| &status.replicas);
    let hottest =
        replicas().flat_map(|it| it.hottest.iter().map(|&(offset, count)| (count, offset, it.group)));
    let mut hottest: Vec<_> = hottest.collect();
    hottest.sort_unstable_by_key(|&(count, offset, _)| (Reverse(count), offset));
    hottest.truncate(args.top);
    let (commits, conflicts) = replicas().fold((0, 0), |sum, it| (sum.0 + it.commits, sum.1 + it.conflicts));
    let mut text = format!(
        "Since their elections, the homes' leaders have counted {conflicts} conflicts and {commits} commits.\n"
    );
    if !hottest.is_empty() {
        let owners = Space::attach(&args.cluster.path)?.run_read_only(|section| {
            let roots = section.roots()?;
            hottest
                .iter()
                .map(|&(_, offset, _)| describe(section, offset, &roots))
                .collect::<Result<Vec<_>, _>>()
        })?;
        writeln!(text, "\n{:>9}  {:<14}  {:<9}  what is there", "conflicts", "line", "kept by")?;
        for (&(count, offset, group), owner) in hottest.iter().zip(owners) {
            writeln!(text, "{count:>9}  {:#x}  {:<9}  {owner}", SPACE_BASE + offset, group.to_string())?;
        }
    }
    crate::print(&text)
}

fn describe(section: &mut Section, offset: u64, roots: &[(Vec<u8>, Addr)]) -> holdfast::Result<String> {
    if offset >= MAX_SPACE_BYTES {
        return Ok("the heap's own books, or the table of named roots".into());
    }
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
