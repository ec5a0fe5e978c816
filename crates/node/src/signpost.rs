//! The file `signpost` in a node's directory: where the root was when this node last saw it elsewhere.
//!
//! It is one line of numbers: the view's version, and then the root's members. It stops the root's former members from
//! going on by themselves with old disks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use holdfast_protocol::message::Signpost;

pub struct SignpostFile {
    path: PathBuf,
    /// Of the last one that was read, or that a write was tried for.
    view_version: u64,
}

impl SignpostFile {
    pub fn recall(dir: &Path) -> (SignpostFile, Option<Signpost>) {
        let path = dir.join("signpost");
        let signpost = fs::read_to_string(&path).ok().as_deref().and_then(parse);
        (SignpostFile { path, view_version: signpost.as_ref().map_or(0, |it| it.view_version) }, signpost)
    }

    /// Waits for the disk, but only when the root's members have changed.
    pub fn follow(&mut self, signpost: Option<&Signpost>) {
        if let Some(signpost) = signpost.filter(|it| it.view_version != self.view_version) {
            self.view_version = signpost.view_version;
            if let Err(error) = self.write(signpost) {
                tracing::warn!(%error, path = %self.path.display(), "cannot write the signpost");
            }
        }
    }

    fn write(&self, Signpost { view_version, members }: &Signpost) -> io::Result<()> {
        let members: Vec<String> = members.iter().map(ToString::to_string).collect();
        let new = self.path.with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(format!("{view_version} {}\n", members.join(" ")).as_bytes())?;
        file.sync_all()?;
        fs::rename(new, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

fn parse(text: &str) -> Option<Signpost> {
    let (view_version, members) = text.strip_suffix('\n')?.split_once(' ')?;
    let members = members.split(' ').map(|node| node.parse().ok()).collect::<Option<_>>()?;
    Some(Signpost { view_version: view_version.parse().ok()?, members })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_signpost_is_recalled_and_a_torn_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, none) = SignpostFile::recall(dir.path());
        assert_eq!(none, None);
        for signpost in [(7, vec![3, 14, 15]), (9, vec![2])] {
            let signpost = Signpost { view_version: signpost.0, members: signpost.1 };
            file.follow(Some(&signpost));
            assert_eq!(SignpostFile::recall(dir.path()).1, Some(signpost));
        }
        assert_eq!(parse("7 3 1"), None);
    }
}
