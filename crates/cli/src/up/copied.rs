//! Keeps a copy of the folder of `holdfast up` apart from its original.

use std::fs::{self, File};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::ensure;
use holdfast_admin::local::{cluster_file_in, loopback};
use holdfast_transport::{ClusterFile, split_address};

use super::{IN_USE_FILE, digests};
use crate::folder::{TICK, write_json};
use crate::owner::{Owner, Relation, node_directories};
use crate::seal;

const OWNER_FILE: &str = "up.json";
/// An `up` that has just let go of its folder may have yet to let go of the name.
const TRIES_FOR_NAME: u32 = 20;

/// Of all folders with this cluster at these addresses, only one on the machine gets this at a time.
pub fn take_turn(file: &ClusterFile) -> io::Result<Option<UnixDatagram>> {
    let port = split_address(&file.nodes()[0].address).map_or(0, |(_, port)| port);
    let name = SocketAddr::from_abstract_name(format!("holdfast-up-{}-{port}", file.id))?;
    for _ in 0..TRIES_FOR_NAME {
        match UnixDatagram::bind_addr(&name) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => thread::sleep(TICK),
            bound => return bound.map(Some),
        }
    }
    Ok(None)
}

/// Refuses a copy that may be torn, and gives a whole one a secret of its own, and ports, from `port` on if that is given.
pub fn take_over(dir: &Path, file: &mut ClusterFile, port: Option<u16>) -> anyhow::Result<()> {
    digests::check(dir)?;
    let path = dir.join(OWNER_FILE);
    let owner: Option<Owner> = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
    if let Some(owner) = &owner {
        let has_it =
            |other: &Path| ClusterFile::load(cluster_file_in(other)).is_ok_and(|it| it.id == file.id);
        let relation = owner.relation(dir, has_it)?;
        let original = owner.present_path(dir);
        ensure!(
            relation == Relation::Same && !seal::is_broken(dir) || !in_use_files(dir).any(|it| it.exists()),
            "this folder's files were copied from {}, or moved from another file system, before its cluster had been stopped. If nodes \
             ran meanwhile, it lacks commits and holds parts of sections. Copy it again after `holdfast down`. If no node ran \
             meanwhile, delete {}/node*/{IN_USE_FILE} and run this again",
            original.display(),
            dir.display()
        );
        if relation == Relation::Copy || owner.was_not_moved_to(dir)? {
            tracing::warn!("this is a copy of {}, whose keys do not open it", original.display());
            let nodes = file.nodes();
            let may_move = nodes.iter().all(|it| it.machine() == loopback(0).machine());
            match may_move && port.is_none_or(|it| loopback(it) != nodes[0]) {
                true => file.set_apart_at(super::addresses(port, nodes.len())?),
                false => file.draw_own_secret(),
            }
            file.save(cluster_file_in(dir))?;
        }
    }
    let here = Owner::of(dir)?;
    // A cluster starts on a full disk too.
    if owner.as_ref() != Some(&here)
        && let Err(error) = write_json(&path, &here)
    {
        tracing::warn!("{error:#}");
    }
    Ok(())
}

fn in_use_files(dir: &Path) -> impl Iterator<Item = PathBuf> {
    node_directories(dir).unwrap_or_default().into_iter().map(|it| it.join(IN_USE_FILE))
}

pub fn note_in_use(dir: &Path) {
    in_use_files(dir).for_each(|path| _ = File::create(path));
}

/// Call once the nodes have ended. A folder that cannot have its digests stays in use, so its copies are refused.
pub fn note_stopped(dir: &Path) {
    match digests::write(dir) {
        Ok(()) => in_use_files(dir).for_each(|path| _ = fs::remove_file(path)),
        Err(error) => {
            tracing::warn!("cannot list the nodes' files, so a copy of this folder will be refused: {error}")
        }
    }
}
