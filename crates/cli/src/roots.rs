//! `holdfast roots`: the names by which programs find their data.

use std::fmt::Write;

use holdfast::layout::Layout;
use holdfast::{Addr, Error, Space};
use serde_json::json;

use crate::options::ClusterOption;

/// List the named roots, with their addresses and types
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast roots --json")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Print JSON, which has each root's whole layout
    #[arg(long)]
    json: bool,
}

pub struct Root {
    pub name: String,
    pub addr: Addr,
    /// The error says how it is damaged.
    pub layout: Result<Option<Layout>, String>,
}

/// Each layout is read in a section of its own, so that a damaged one hides no other root.
pub fn list(space: &Space) -> holdfast::Result<Vec<Root>> {
    let describe = |(name, addr): (Vec<u8>, Addr)| {
        let (addr, layout) = match space.run_read_only(|it| Ok((it.root_get(&name)?, it.root_layout(&name)?)))
        {
            Ok((addr, layout)) => (addr, Ok(layout)),
            Err(Error::Invalid(damage)) => (addr, Err(damage)),
            Err(error) => return Err(error),
        };
        Ok(Root { name: String::from_utf8_lossy(&name).into(), addr, layout })
    };
    space.run_read_only(|section| section.roots())?.into_iter().map(describe).collect()
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let roots = list(&Space::attach(&args.cluster.path)?)?;
    if args.json {
        let roots = roots.iter().map(to_json).collect::<Result<Vec<_>, _>>()?;
        return crate::print(&format!("{:#}\n", json!(roots)));
    }
    let names: Vec<String> = roots.iter().map(|root| root.name.escape_debug().to_string()).collect();
    let width = names.iter().map(|name| name.chars().count()).fold("name".len(), usize::max);
    let mut text = format!("{:width$}  {:14}  type\n", "name", "address");
    for (name, root) in names.iter().zip(&roots) {
        let kind = match &root.layout {
            Ok(Some(layout)) => layout.spell(Layout::ROOT).escape_debug().to_string(),
            Ok(None) => "(no layout)".into(),
            Err(_) => "(its layout is damaged)".into(),
        };
        writeln!(text, "{name:width$}  {:<#14x}  {kind}", root.addr.0)?;
    }
    crate::print(&text)
}

fn to_json(root: &Root) -> serde_json::Result<serde_json::Value> {
    let mut entry =
        json!({"name": root.name, "address": root.addr.to_string(), "type": null, "layout": null});
    match &root.layout {
        Ok(Some(layout)) => {
            entry["type"] = layout.spell(Layout::ROOT).into();
            entry["layout"] = serde_json::from_str(&layout.to_json())?;
        }
        Ok(None) => {}
        Err(damage) => entry["error"] = damage.as_str().into(),
    }
    Ok(entry)
}
