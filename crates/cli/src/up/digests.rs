//! Shows whether a copy of a stopped folder has exactly the nodes' files of its original.
//!
//! Nodes write in place, and a tool such as `rsync` skips a file whose name, size and time are as in the destination. So `up` lists
//! the files' digests when it stops, under a random name that no tool skips.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::owner::node_directories;
use crate::seal::{Identity, identity_of};

const PREFIX: &str = "up.digests-";

/// By each file's path in the folder.
type Digests = BTreeMap<String, u64>;

#[derive(Serialize, Deserialize)]
struct List {
    /// Of the list's own file, which no copy of it has. The original is not checked: its nodes repair what has gone bad there.
    identity: Identity,
    digests: Digests,
}

/// Call once the nodes have ended.
pub fn write(dir: &Path) -> io::Result<()> {
    let digests = digests_of(dir)?;
    let mut draft = tempfile::NamedTempFile::new_in(dir)?;
    let list = List { identity: identity_of(draft.as_file())?, digests };
    draft.write_all(&serde_json::to_vec_pretty(&list)?)?;
    draft.as_file().sync_all()?;
    draft.persist(dir.join(format!("{PREFIX}{:016x}", rand::random::<u64>())))?;
    File::open(dir)?.sync_all()
}

/// Fails if a list was copied here, and some file is not as it says.
pub fn check(dir: &Path) -> anyhow::Result<()> {
    for path in lists_in(dir)? {
        let Some(what) = difference(dir, &path).with_context(|| format!("cannot check {}", dir.display()))?
        else {
            continue;
        };
        bail!(
            "this folder is not an exact copy of its original: {what}. It may lack commits. Copy it again, with `rsync -a \
             --delete --checksum` or into a new folder. If you have changed it on purpose, delete {} and run this again",
            path.display()
        );
    }
    Ok(())
}

/// Call before the nodes start.
pub fn delete(dir: &Path) -> io::Result<()> {
    lists_in(dir)?.iter().try_for_each(fs::remove_file)
}

fn difference(dir: &Path, list: &Path) -> io::Result<Option<String>> {
    let Ok(List { identity, digests: listed }) = serde_json::from_slice(&fs::read(list)?) else {
        return Ok(Some(format!("{} is damaged", list.display())));
    };
    if identity == identity_of(&File::open(list)?)? {
        return Ok(None);
    }
    let found = digests_of(dir)?;
    Ok(listed.keys().chain(found.keys()).find_map(|name| {
        let how = match (listed.get(name), found.get(name)) {
            (_, None) => "is missing",
            (None, _) => "is not in the original",
            (then, now) if then != now => "differs",
            _ => return None,
        };
        Some(format!("{} {how}", dir.join(name).display()))
    }))
}

fn lists_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|it| it.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()));
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

fn digests_of(dir: &Path) -> io::Result<Digests> {
    let nodes = node_directories(dir)?;
    thread::scope(|scope| {
        let readers =
            Vec::from_iter(nodes.iter().map(|node| scope.spawn(move || digests_of_node(dir, node))));
        let mut digests = Digests::new();
        for reader in readers {
            digests.extend(reader.join().expect("it does not panic")?);
        }
        Ok(digests)
    })
}

fn digests_of_node(dir: &Path, node: &Path) -> io::Result<Digests> {
    let mut digests = Digests::new();
    for entry in fs::read_dir(node)? {
        let path = entry?.path();
        if path.is_file() && !path.ends_with(super::IN_USE_FILE) {
            let mut hasher = Xxh3::new();
            io::copy(&mut io::BufReader::with_capacity(1 << 20, File::open(&path)?), &mut hasher)?;
            let name = path.strip_prefix(dir).expect("it was joined to that");
            digests.insert(name.display().to_string(), hasher.digest());
        }
    }
    Ok(digests)
}
