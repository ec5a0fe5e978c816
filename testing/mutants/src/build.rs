//! One build that holds every mutant, made in a copy of the tree.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::sites::{self, Mutant, Site};

/// Every crate that the simulator runs depends on this one, so the switch goes there.
const WIRE_ROOT: &str = "crates/core/wire/src/lib.rs";

pub struct Build {
    pub tree: PathBuf,
    pub mutants: Vec<Mutant>,
    pub test_programs: Vec<PathBuf>,
    pub simulator: PathBuf,
}

struct Mutated {
    source: String,
    sites: Vec<Site>,
    /// Where each site lies in what was last written.
    ranges: Vec<Range<usize>>,
}

/// A file that is not touched is not compiled again.
fn write_if_changed(path: &Path, bytes: &[u8]) -> Result<()> {
    if std::fs::read(path).is_ok_and(|old| old == bytes) {
        return Ok(());
    }
    std::fs::create_dir_all(path.parent().context("a file lies in a directory")?)?;
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Removes what an earlier run copied and has since been deleted or moved.
fn remove_others(directory: &Path, kept: &BTreeSet<PathBuf>) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            remove_others(&path, kept)?;
        } else if !kept.contains(&path) {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn copy_tree(tree: &Path, except: &[String]) -> Result<()> {
    let listing =
        Command::new("git").args(["ls-files", "--cached", "--others", "--exclude-standard"]).output()?;
    ensure!(listing.status.success(), "git cannot list the files");
    let switch = tree.join(WIRE_ROOT).with_file_name("switch.rs");
    write_if_changed(&switch, include_bytes!("switch.rs"))?;
    let mut kept = BTreeSet::from([switch]);
    for file in String::from_utf8(listing.stdout)?.lines().filter(|file| Path::new(file).is_file()) {
        kept.insert(tree.join(file));
        let mut bytes = std::fs::read(file)?;
        if file == WIRE_ROOT {
            bytes.extend(b"extern crate self as holdfast_wire;\npub mod switch;\n");
        }
        if !except.iter().any(|other| other == file) {
            write_if_changed(&tree.join(file), &bytes)?;
        }
    }
    remove_others(tree, &kept)
}

/// `files` are given from the repository's root, which is the current directory.
pub fn build(files: &[String], work: &Path, jobs: usize) -> Result<Build> {
    let tree = work.join("tree");
    copy_tree(&tree, files)?;
    let mut packages = BTreeSet::from(["holdfast-sim".to_owned()]);
    let mut mutated = BTreeMap::new();
    let mut next_number = 0;
    for file in files {
        let (folder, path) =
            file.split_once("/src/").with_context(|| format!("{file} is in no crate's src"))?;
        let package = folder.rsplit_once('/').map_or(folder, |(_, last)| last);
        packages.insert(format!("holdfast-{package}"));
        let source = std::fs::read_to_string(file).with_context(|| format!("cannot read {file}"))?;
        let sites = sites::find(&format!("{package}/{path}"), &source, &mut next_number)
            .with_context(|| file.clone())?;
        mutated.insert(file.as_str(), Mutated { source, sites, ranges: Vec::new() });
    }
    // Types are not known when the sites are chosen, so the compiler has to say which ones make no sense.
    let messages = loop {
        for (file, it) in &mut mutated {
            let (woven, ranges) = sites::weave(&it.source, &it.sites);
            it.ranges = ranges;
            write_if_changed(&tree.join(file), woven.as_bytes())?;
        }
        let (succeeded, messages) = compile(&tree, &packages, jobs)?;
        if succeeded {
            break messages;
        }
        drop_rejected(&mut mutated, &messages)?;
    };
    let programs = |is_test: bool| {
        let artifacts = messages.iter().filter(move |it| it["profile"]["test"] == is_test);
        artifacts.filter_map(|it| it["executable"].as_str()).map(PathBuf::from)
    };
    Ok(Build {
        tree,
        mutants: mutated.into_values().flat_map(|it| it.sites).flat_map(|site| site.mutants).collect(),
        test_programs: programs(true).collect(),
        simulator: programs(false)
            .find(|it| it.ends_with("holdfast-sim"))
            .context("no simulator was built")?,
    })
}

fn compile(tree: &Path, packages: &BTreeSet<String>, jobs: usize) -> Result<(bool, Vec<Value>)> {
    let output = Command::new("cargo")
        .args(["test", "--no-run", "--quiet", "--profile=sim", "--message-format=json"])
        .arg(format!("--jobs={jobs}"))
        .args(packages.iter().map(|package| format!("--package={package}")))
        .env("CARGO_TARGET_DIR", tree.with_file_name("target"))
        .env("CARGO_PROFILE_SIM_DEBUG", "false")
        .current_dir(tree)
        .stderr(Stdio::inherit())
        .output()?;
    let lines = String::from_utf8(output.stdout)?;
    Ok((output.status.success(), lines.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()))
}

/// Drops the innermost site around each error.
fn drop_rejected(mutated: &mut BTreeMap<&str, Mutated>, messages: &[Value]) -> Result<()> {
    let errors: Vec<_> =
        messages.iter().map(|it| &it["message"]).filter(|it| it["level"] == "error").collect();
    let site_at = |span: &Value| {
        let (&file, it) = mutated.get_key_value(span["file_name"].as_str()?)?;
        let at = span["byte_start"].as_u64()? as usize;
        let around = it.ranges.iter().enumerate().filter(|(_, range)| range.contains(&at));
        around.min_by_key(|(_, range)| range.len()).map(|(index, _)| (file, index))
    };
    let rejected: BTreeSet<_> =
        errors.iter().filter_map(|error| error["spans"].as_array()?.iter().find_map(site_at)).collect();
    if rejected.is_empty() {
        let words: String = errors.iter().filter_map(|error| error["rendered"].as_str()).collect();
        bail!("the build failed, and no mutant is to blame\n{words}");
    }
    for (file, index) in rejected.into_iter().rev() {
        let site = mutated.get_mut(file).expect("it was found there").sites.remove(index);
        site.mutants.iter().for_each(|mutant| println!("does not compile  {}", mutant.name));
    }
    Ok(())
}
