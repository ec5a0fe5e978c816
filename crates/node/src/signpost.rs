//! The file `signpost` in a node's directory: where the root was when this node last saw it elsewhere.
//!
//! It is one line of numbers: the view's version, and then the root's members. It stops the root's former members from
//! going on by themselves with old disks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use holdfast_protocol::Now;
use holdfast_protocol::message::Signpost;

use crate::retry::{Retry, flush_name};

pub struct SignpostFile {
    path: PathBuf,
    /// Of the one that is known to be durable.
    view_version: Option<u64>,
    pub retry: Retry,
}

impl SignpostFile {
    pub fn recall(dir: &Path) -> (SignpostFile, Option<Signpost>) {
        let path = dir.join("signpost");
        let signpost = fs::read_to_string(&path).ok().as_deref().and_then(parse);
        // The last life may have got no further than the rename.
        let durable = signpost.as_ref().filter(|_| flush_name(&path).is_ok());
        let view_version = durable.map(|it| it.view_version);
        (SignpostFile { path, view_version, retry: Retry::default() }, signpost)
    }

    /// Waits for the disk, but only when the root's members have changed.
    pub fn follow(&mut self, signpost: Option<&Signpost>, now: Now) {
        if let Some(signpost) = signpost.filter(|it| Some(it.view_version) != self.view_version)
            && self.retry.attempt(&self.path, now, || write(&self.path, signpost))
        {
            self.view_version = Some(signpost.view_version);
        }
    }
}

fn write(path: &Path, Signpost { view_version, members }: &Signpost) -> io::Result<()> {
    let members: Vec<String> = members.iter().map(ToString::to_string).collect();
    let new = path.with_extension("new");
    let mut file = File::create(&new)?;
    file.write_all(format!("{view_version} {}\n", members.join(" ")).as_bytes())?;
    file.sync_all()?;
    fs::rename(new, path)?;
    flush_name(path)
}

fn parse(text: &str) -> Option<Signpost> {
    let (view_version, members) = text.strip_suffix('\n')?.split_once(' ')?;
    let members = members.split(' ').map(|node| node.parse().ok()).collect::<Option<_>>()?;
    Some(Signpost { view_version: view_version.parse().ok()?, members })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::retry::RETRY_AFTER;

    #[test]
    fn the_last_signpost_is_recalled_and_a_torn_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, none) = SignpostFile::recall(dir.path());
        assert_eq!(none, None);
        for signpost in [(7, vec![3, 14, 15]), (9, vec![2])] {
            let signpost = Signpost { view_version: signpost.0, members: signpost.1 };
            file.follow(Some(&signpost), Now::ZERO);
            assert_eq!(SignpostFile::recall(dir.path()).1, Some(signpost));
        }
        assert_eq!(parse("7 3 1"), None);
    }

    #[test]
    fn a_write_that_fails_is_tried_again_until_it_succeeds() {
        let dir = tempfile::tempdir().unwrap();
        let (obstacle, signpost) =
            (dir.path().join("signpost.new"), Signpost { view_version: 7, members: vec![3] });
        let (mut file, _) = SignpostFile::recall(dir.path());
        let mut follow = |now| {
            file.follow(Some(&signpost), now);
            (SignpostFile::recall(dir.path()).1, file.retry.is_pending())
        };
        fs::create_dir(&obstacle).unwrap();
        (0..3).for_each(|nth| assert_eq!(follow(RETRY_AFTER * nth), (None, true)));
        fs::remove_dir(&obstacle).unwrap();
        assert_eq!(follow(RETRY_AFTER * 5 / 2), (None, true), "every round would wait for the disk");
        assert_eq!(follow(RETRY_AFTER * 3), (Some(signpost.clone()), false));
    }
}
