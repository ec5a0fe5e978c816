//! The program that the audit runs against a cluster: see README.md. It records, and leaves all judging to `judge.py`.

mod load;
mod record;
mod world;

use std::error::Error;
use std::path::Path;

use holdfast::Space;

use crate::record::{Kind, section};
use crate::world::{SLAB, World};

const USAGE: &str =
    "usage: audited CLUSTER_FILE FOLDER NUMBER (create | work SEED SEAT | all | registers | slab TIMES)";

fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let [cluster_file, folder, number, role @ ..] = &words[..] else { return Err(USAGE.into()) };
    record::open(Path::new(folder), number.parse()?);
    let space = Space::attach(cluster_file)?;
    let has_committed = match role {
        ["create"] => section(&space, Kind::Asking, World::create),
        ["work", seed, seat] => return Ok(load::work(space, seed.parse()?, seat.parse()?)?),
        ["all"] => section(&space, Kind::Reading, World::read_all),
        // A salvaged space may hold half a section, so its collections may be broken.
        ["registers"] => section(&space, Kind::Reading, |section, this| {
            World::find(section)?.0.read_registers(section, this)
        }),
        ["slab", "0"] => section(&space, Kind::Asking, |section, this| {
            World::find(section)?.0.write(section, this, SLAB, 0)
        }),
        ["slab", times] => (0..times.parse()?).all(|_| {
            section(&space, Kind::Asking, |section, this| {
                let (world, _) = World::find(section)?;
                let version = world.read(section, this, SLAB)?;
                world.write(section, this, SLAB, version + 1)
            })
        }),
        _ => return Err(USAGE.into()),
    };
    if has_committed { Ok(()) } else { Err("the section failed; its record says why".into()) }
}
