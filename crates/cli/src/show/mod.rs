//! `holdfast show`: an object in the space, decoded by a stored layout.
//!
//! - [`path`] finds the object that the user named
//! - [`reader`] decodes it, with [`collections`] and [`standard`] for the two kinds of container
//! - [`shown`] prints the result

pub mod collections;
mod path;
pub mod reader;
pub mod shown;
pub mod standard;

use anyhow::{Context, bail, ensure};
use holdfast::layout::{Layout, TypeIndex};
use holdfast::{Addr, Section, Space};

use crate::options::ClusterOption;
use crate::roots::{self, Root};
use reader::{Object, Reader};
use shown::Shown;

const EXAMPLES: &str = "\
Examples:
  holdfast show shop                          a root, and what it leads to
  holdfast show 'world.depots[3].name' --json a field, an element, or a Map's entry
  holdfast show 0x200000010040 --as Job       an address, as a type that some root leads to

Fields whose names are not stored, as in C++17, go by their numbers: `shop.2`.";

/// Print the object at a root or an address, from one snapshot
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A root's name or an address, and then any number of `.field` and `[index]`
    object: String,
    #[command(flatten)]
    cluster: ClusterOption,
    /// The type that lies at the address. Without it, bytes are shown
    #[arg(long = "as", value_name = "TYPE")]
    as_type: Option<String>,
    /// The root whose layout has that type, if several do
    #[arg(long, value_name = "ROOT", requires = "as_type")]
    from: Option<String>,
    /// How many pointers and containers to follow, one behind the other
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(..=100))]
    depth: u32,
    /// How many elements to show of each array or container
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    limit: u64,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let space = Space::attach(&args.cluster.path)?;
    let shown = match &args.as_type {
        Some(name) => roots::with_list(&space, |section, roots| {
            show(section, &args, Some(find_type(roots, name, args.from.as_deref())?))
        }),
        None => space.run_read_only(|section| show(section, &args, None)),
    }?;
    crate::print(&if args.json { format!("{:#}\n", shown.to_json()) } else { shown.to_text() + "\n" })
}

fn show(section: &mut Section, args: &Args, chosen: Option<(Layout, TypeIndex)>) -> anyhow::Result<Shown> {
    let start = path::find_start(section, &args.object)?;
    let typed = match (chosen, start.root) {
        (None, Some(root)) => section.root_layout(root)?.map(|layout| (layout, Layout::ROOT)),
        (chosen, _) => chosen,
    };
    let Some((layout, of)) = typed else {
        ensure!(
            start.steps.is_empty(),
            "no layout says what lies at {}: name its type with --as",
            start.addr
        );
        return show_bytes(section, start.addr, args.limit);
    };
    let mut reader = Reader::new(section, &layout, args.limit);
    let object = path::follow(&mut reader, Object::at(start.addr.0, of), start.steps)?;
    reader.show(&object, args.depth)
}

fn find_type(roots: Vec<Root>, name: &str, from: Option<&str>) -> anyhow::Result<(Layout, TypeIndex)> {
    let mut found: Option<(String, Layout, TypeIndex)> = None;
    for root in roots.into_iter().filter(|root| from.is_none_or(|it| it == root.name)) {
        let Ok(Some(layout)) = root.layout else { continue };
        for index in (0..layout.types().len()).filter(|&index| layout.spell(index) == name) {
            match &found {
                None => found = Some((root.name.clone(), layout.clone(), index)),
                Some((first, known, _)) if *known != layout => {
                    bail!(
                        "the roots {first:?} and {:?} both lead to a {name}: choose one with --from",
                        root.name
                    )
                }
                Some((first, _, known)) => ensure!(
                    layout[*known] == layout[index],
                    "the root {first:?} leads to several types called {name}: reach the object by its fields instead"
                ),
            }
        }
    }
    let (_, layout, index) = found
        .with_context(|| format!("found no type {name:?}: `holdfast roots --json` lists each root's"))?;
    Ok((layout, index))
}

/// From `addr` to the end of its block, in `limit` rows at most.
fn show_bytes(section: &mut Section, addr: Addr, limit: u64) -> anyhow::Result<Shown> {
    const ROW_BYTES: u64 = 16;
    let block = section.allocation_at(addr)?.with_context(|| format!("{addr} is in no live block"))?;
    let len = block.addr.0 + block.len - addr.0;
    let mut bytes = vec![0; len.min(limit * ROW_BYTES) as usize];
    section.read(addr, &mut bytes)?;
    let items = bytes.chunks(ROW_BYTES as usize).map(Shown::bytes).collect();
    let fields = [
        ("block", Shown::Scalar(block.addr.to_string().into())),
        ("size", Shown::Scalar(block.len.into())),
        ("rows", Shown::List { count: Some(len.div_ceil(ROW_BYTES)), items }),
    ];
    Ok(Shown::record("untyped", fields))
}
