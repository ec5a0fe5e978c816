//! `holdfast roots`: the names by which programs find their data.

use std::collections::HashMap;
use std::fmt::Write;

use holdfast::layout::Layout;
use holdfast::{Addr, Error, Section, Space};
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

/// Calls `body` with the roots, in the read-only section that listed them.
///
/// A damaged layout fails its section. So that it hides no other root, the next section does not read it.
pub fn with_list<T>(
    space: &Space,
    mut body: impl FnMut(&mut Section, Vec<Root>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut damaged = HashMap::<(Vec<u8>, Addr), String>::new();
    loop {
        let known = damaged.len();
        let result = space.run_read_only(|section| {
            let mut roots = Vec::new();
            for (name, addr) in section.roots()? {
                let layout = match damaged.get(&(name.clone(), addr)) {
                    Some(damage) => Err(damage.clone()),
                    None => Ok(section.root_layout(&name).inspect_err(|error| {
                        if let Error::Invalid(damage) = error {
                            damaged.insert((name.clone(), addr), damage.clone());
                        }
                    })?),
                };
                let name =
                    String::from_utf8(name).unwrap_or_else(|it| it.as_bytes().escape_ascii().to_string());
                roots.push(Root { name, addr, layout });
            }
            body(section, roots)
        });
        if result.is_ok() || damaged.len() == known {
            return result;
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let roots = with_list(&Space::attach(&args.cluster.path)?, |_, roots| Ok(roots))?;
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
