//! `holdfast grow`: makes the space larger.

use anyhow::bail;
use bytesize::ByteSize;
use holdfast_admin::Operator;
use holdfast_wire::levels::Level;
use holdfast_wire::shelves::Shelves;
use holdfast_wire::space::{PAGE_BYTES, SPACE_BASE};
use holdfast_wire::view::orders::Step;
use holdfast_wire::{Layout, View};

use crate::options::{ClusterOption, parse_size};
use crate::progress::Watching;

/// Make the space larger, while programs run
///
/// It changes nothing if an attached program has something of its own mapped at the new addresses, and names that program.
/// The cluster files stay as they are. The space never shrinks, and the number of homes stays.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast grow --space 4TiB --cluster cluster.toml")]
pub struct Args {
    /// The new size of the space, up to 16TiB
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    space: u64,
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    watching: Watching,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let (layout, bytes) = (&file.layout, args.space);
    let most_bytes = Shelves::of(layout).most_bytes();
    if !bytes.is_multiple_of(PAGE_BYTES as u64) {
        bail!("the space must be a whole number of 4 KiB pages, not {bytes} bytes");
    } else if bytes > most_bytes {
        bail!(
            "this space can grow to {} at most. For more, restore a backup into a new cluster",
            ByteSize(most_bytes)
        );
    }
    let mut operator = Operator::new(&file)?;
    // A cluster that was founded a moment ago has yet to write at its level.
    let may_help = |view: &View| view.level.written < view.level.required;
    let ordered_at =
        args.watching.order_once_ready(&mut operator, may_help, |view, _| wish(bytes, view, layout))?.version;
    let done = format!("Done: the space has {}.", ByteSize(bytes));
    args.watching.watch(&mut operator, &done, |_, survey, _| {
        let size = &survey.view.size;
        match size.growth.filter(|it| it.bytes == bytes) {
            _ if survey.view.version < ordered_at => Ok(Some("waiting for the root".into())),
            Some(_) => Ok(Some(format!("waiting for {} attached programs", survey.view.computes.len()))),
            None if size.bytes(layout) >= bytes => Ok(None),
            None => {
                let Some(name) = &size.refused_by else { bail!("it was refused, and another has been ordered since") };
                bail!(
                    "the space stays at {}, since this program has something of its own mapped between {:#x} and {:#x}, or \
                     its `ulimit -v` is too low for plain pointers: {name}. End it, or choose a smaller size",
                    ByteSize(size.bytes(layout)),
                    SPACE_BASE + size.bytes(layout),
                    SPACE_BASE + bytes
                )
            }
        }
    })
}

fn wish(bytes: u64, view: &View, layout: &Layout) -> Result<Vec<Step>, String> {
    let present_bytes = view.size.bytes(layout);
    match view.size.growth {
        Some(growth) if growth.bytes == bytes => Ok(Vec::new()),
        Some(growth) => Err(format!("the space is growing to {}. Wait for that", ByteSize(growth.bytes))),
        None if bytes == present_bytes => Ok(Vec::new()),
        None if bytes < present_bytes => {
            Err(format!("the space has {}, and cannot shrink", ByteSize(present_bytes)))
        }
        None if view.level.written < Level::THIRD => {
            Err("a new or upgraded cluster can grow once every node has been up, or is removed. See `holdfast status`".into())
        }
        None => Ok(vec![Step::Grow(bytes)]),
    }
}
