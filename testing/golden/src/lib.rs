//! Golden bytes: `levels/N/NAME.txt` has encodings of one type at level N, each with the value that it stands for.
//!
//! `make golden` writes those of the newest level. While that is unreleased it searches for samples of every variant and field.
//! Afterwards it keeps the bytes, and renews only the names in the values.

#![deny(missing_docs)]

mod search;

use std::fmt::Debug;
use std::path::Path;
use std::{env, fs};

use holdfast_wire::levels::LEVELS;
use holdfast_wire::message::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHANGELOG: &str = include_str!("../../../CHANGELOG.md");

/// A value, as `Debug` prints it, and its encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sample(pub String, pub Vec<u8>);

/// Decodes a value from the front of some bytes, and encodes it again.
pub type Recode = fn(&[u8]) -> Option<Sample>;

/// The [`Recode`] of a type in postcard's encoding.
pub fn recode<T: Serialize + DeserializeOwned + Debug>(bytes: &[u8]) -> Option<Sample> {
    let (value, _) = decode::<T>(bytes).ok()?;
    let mut again = Vec::new();
    encode(&value, &mut again);
    Some(Sample(format!("{value:?}"), again))
}

/// Panics unless this build reads and writes the samples of each level as they are. Below the levels that it speaks, only stored types have any.
/// Those of an unreleased level may be out of date, and the test then counts as skipped.
pub fn check(name: &str, recode: Recode) {
    for level in 1..=LEVELS.newest.number() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("levels/{level}/{name}.txt"));
        if level < LEVELS.oldest.number() && !path.exists() {
            continue;
        }
        let is_open = CHANGELOG.contains(&format!("(level {level}), not yet released"))
            && CHANGELOG.matches(&format!("(level {level})")).count() == 1;
        if env::var_os("UPDATE_GOLDEN").is_some() {
            let renew = |Sample(_, bytes)| Sample(recode(&bytes).expect("it decodes").0, bytes);
            write(
                &path,
                if is_open { search::samples(recode) } else { read(&path).into_iter().map(renew).collect() },
            );
        }
        match first_change(&read(&path), recode) {
            None => {}
            Some(_) if is_open => {
                holdfast_known::skip("`make golden`, since the unreleased level has changed")
            }
            Some(change) => panic!("level {level} is released, and {change}. See crates/core/wire/levels.md"),
        }
    }
}

fn first_change(samples: &[Sample], recode: Recode) -> Option<String> {
    assert!(!samples.is_empty());
    let changed = samples.iter().find(|&sample| recode(&sample.1).as_ref() != Some(sample))?;
    Some(format!("{changed:?} has become {:?}", recode(&changed.1)))
}

fn read(path: &Path) -> Vec<Sample> {
    let text = fs::read_to_string(path)
        .unwrap_or_else(|error| panic!("{}: {error}. Run `make golden`", path.display()));
    let lines = text.lines().map(|line| line.split_once(' ').unwrap());
    lines.map(|(bytes, value)| Sample(value.into(), hex::decode(bytes).unwrap())).collect()
}

fn write(path: &Path, samples: Vec<Sample>) {
    let lines = samples.iter().map(|Sample(value, bytes)| format!("{} {value}\n", hex::encode(bytes)));
    fs::create_dir_all(path.parent().unwrap())
        .and_then(|()| fs::write(path, String::from_iter(lines)))
        .unwrap();
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use holdfast_wire::{Message, View, disk, note};

    use super::*;

    #[test]
    fn golden_bytes_of_messages() {
        check("message", |mut bytes| {
            let message = Message::read(&mut bytes, Bytes::copy_from_slice).ok()?;
            let mut again = Vec::new();
            message.write(&mut again);
            Some(Sample(format!("{message:?}"), again))
        });
    }

    #[test]
    fn golden_bytes_of_records_notes_and_views() {
        check("record", recode::<disk::Record>);
        check("note", recode::<note::Note>);
        check("view", recode::<View>);
    }

    /// Declares an enum `Kind` in a module of its own.
    macro_rules! version {
        ($module:ident { $($variants:tt)* }) => {
            mod $module {
                #[derive(Debug, serde::Serialize, serde::Deserialize)]
                pub enum Kind { $($variants)* }
            }
        };
    }
    version!(released { Ping, Put { key: u64, value: u64 }, Many(Vec<Option<u64>>) });
    version!(appended { Ping, Put { key: u64, value: u64 }, Many(Vec<Option<u64>>), New });
    version!(inserted { Ping, New, Put { key: u64, value: u64 }, Many(Vec<Option<u64>>) });
    version!(swapped { Ping, Put { value: u64, key: u64 }, Many(Vec<Option<u64>>) });
    version!(deep { Ping, Put { key: u64, value: u64 }, Many(Vec<Option<(u64, bool)>>) });

    #[test]
    fn only_an_appended_variant_goes_unnoticed() {
        let samples = search::samples(recode::<released::Kind>);
        assert_eq!(first_change(&samples, recode::<appended::Kind>), None);
        for changed in [recode::<inserted::Kind>, recode::<swapped::Kind>, recode::<deep::Kind>] {
            assert!(first_change(&samples, changed).is_some());
        }
    }
}
