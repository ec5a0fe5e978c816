//! Shows whether a copy's files were put back into the folder of `holdfast up` or `holdfast run`.
//!
//! The *seal* is a file that holds its own inode and time of birth, which no copy of it has. It is made anew while nodes run, and
//! once they have stopped. So a copy from that time breaks it, even if it is written over the files in place.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use crate::folder::OpenFolder;

/// With no dot in front, so that a `*` deletes and copies it with the rest.
const NAME: &str = "holdfast.seal";
const DRAFT_NAME: &str = ".seal.new";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub type Identity = (u64, Option<SystemTime>);

pub fn identity_of(file: &File) -> io::Result<Identity> {
    let found = file.metadata()?;
    Ok((found.ino(), found.created().ok()))
}

/// One that is missing or cut short says nothing: earlier releases made none, and it is never flushed.
pub fn is_broken(dir: &Path) -> bool {
    is_original(dir) == Some(false)
}

/// Whether `dir` has the very file that was made there. After `cp -al` two folders have that, so neither counts.
pub fn is_intact(dir: &Path) -> bool {
    is_original(dir) == Some(true) && fs::metadata(dir.join(NAME)).is_ok_and(|it| it.nlink() == 1)
}

fn is_original(dir: &Path) -> Option<bool> {
    let file = File::open(dir.join(NAME)).ok()?;
    let stated = serde_json::from_reader::<_, Identity>(&file).ok()?;
    Some(stated == identity_of(&file).ok()?)
}

/// Drop it after the nodes have stopped.
pub struct Seal {
    folder: OpenFolder,
    renewed_at: Instant,
}

impl Seal {
    /// Vouches for the files that `dir` holds now.
    pub fn new(dir: &Path) -> io::Result<Seal> {
        if is_broken(dir) {
            fs::remove_file(dir.join(NAME))?;
        }
        let mut seal = Seal { folder: OpenFolder::open(dir)?, renewed_at: Instant::now() };
        seal.renew();
        Ok(seal)
    }

    pub fn tend(&mut self) {
        if self.renewed_at.elapsed() >= RENEWAL_INTERVAL {
            self.renew();
        }
    }

    /// On a full disk the last one stays.
    fn renew(&mut self) {
        self.renewed_at = Instant::now();
        if let Some(dir) = self.folder.path() {
            let _ = write(&dir);
        }
    }
}

impl Drop for Seal {
    fn drop(&mut self) {
        self.renew();
    }
}

fn write(dir: &Path) -> io::Result<()> {
    let draft = dir.join(DRAFT_NAME);
    let _ = fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    file.write_all(&serde_json::to_vec(&identity_of(&file)?)?)?;
    fs::rename(draft, dir.join(NAME))
}
