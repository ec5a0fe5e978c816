//! The Markdown files: their links lead somewhere, those in `docs/` name no commits, and the lists of bugs are current.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::repository;

fn is_markdown(path: &Path) -> bool {
    has_extension(path, "md")
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

/// Leaves out hidden folders and what Cargo builds.
fn files_under(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type().unwrap().is_dir() && name != "target" && !name.starts_with('.') {
            files.extend(files_under(&entry.path(), extension));
        } else if has_extension(&entry.path(), extension) {
            files.push(entry.path());
        }
    }
    files
}

fn parse(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

/// The anchors that GitHub gives the headings. A repeated heading gets a number.
fn anchors(text: &str) -> BTreeSet<String> {
    let mut anchors = BTreeSet::new();
    let mut heading = String::new();
    for event in parse(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading += &words,
            Event::End(TagEnd::Heading(_)) => {
                let mut plain = heading.to_lowercase().replace(' ', "-");
                plain.retain(|it| it.is_alphanumeric() || it == '-' || it == '_');
                let mut anchor = plain.clone();
                let mut repeats = 0;
                while !anchors.insert(anchor) {
                    repeats += 1;
                    anchor = format!("{plain}-{repeats}");
                }
            }
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(file: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { file.to_owned() } else { file.parent().unwrap().join(path) };
    if anchor.is_empty() || !is_markdown(&target) {
        return target.exists();
    }
    fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor))
}

fn broken_links(file: &Path, text: &str) -> Vec<String> {
    let links = parse(text).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.to_string()),
        _ => None,
    });
    let is_relative = |link: &String| !link.contains(':');
    links.filter(is_relative).filter(|link| !leads_somewhere(file, link)).collect()
}

/// A word of digits alone may be a seed or a size, so it counts only if it is a short hash in backticks of its own.
fn commit_hashes(text: &str) -> Vec<String> {
    let is_hex = |word: &&str| word.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    let is_hash = |word: &&str| {
        let digits = word.bytes().filter(u8::is_ascii_digit).count();
        if digits == word.len() { digits == 7 && text.contains(&format!("`{word}`")) } else { digits > 0 }
    };
    let words = text.split(|it: char| !it.is_alphanumeric()).filter(|word| (7..=40).contains(&word.len()));
    words.filter(is_hex).filter(is_hash).map(str::to_owned).collect()
}

fn assert_none_under(folder: &Path, find: impl Fn(&Path, &str) -> Vec<String>) {
    let files = files_under(&folder.canonicalize().unwrap(), "md");
    assert!(!files.is_empty());
    let mut found = Vec::new();
    for file in files {
        let text = fs::read_to_string(&file).unwrap();
        found.extend(find(&file, &text).iter().map(|it| format!("{}: {it}", file.display())));
    }
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn every_relative_link_leads_somewhere() {
    assert_none_under(&repository(), broken_links);
}

#[test]
fn the_known_issues_are_the_tests_that_are_expected_to_fail() {
    let mut marked = BTreeSet::new();
    // In two pieces, or this file would have a mark.
    let rust = [concat!("known_", "issue("), concat!("known_", "race(")];
    for (extension, marks) in [("rs", rust), ("py", ["\nKNOWN = (", "xfail(strict=True, reason="])] {
        for file in files_under(&repository(), extension) {
            let code = fs::read_to_string(file).unwrap();
            let calls = marks.iter().flat_map(|mark| code.split(mark).skip(1));
            let name =
                |it: &str| Some(it.trim_start().strip_prefix('"')?.split_once(['"', ':'])?.0.to_owned());
            marked.extend(calls.filter_map(name));
        }
    }
    let listed = &rows_of("KNOWN_ISSUES.md") | &rows_of("docs/reference/limits.md");
    assert!(listed == marked, "only listed: {:?}; only marked: {:?}", &listed - &marked, &marked - &listed);
}

/// The names of the bugs in a page's tables.
fn rows_of(page: &str) -> BTreeSet<String> {
    let text = fs::read_to_string(repository().join(page)).unwrap();
    text.lines().filter_map(|line| Some(line.strip_prefix("| [")?.split_once(']')?.0.to_owned())).collect()
}

#[test]
fn the_known_issues_are_as_the_journal_has_them() {
    let check = Command::new(repository().join("scripts/known-issues")).arg("--check").output().unwrap();
    assert!(check.status.success(), "{}", String::from_utf8_lossy(&check.stderr));
}

#[test]
fn the_documents_name_no_commits() {
    assert_none_under(&repository().join("docs"), |_, text| commit_hashes(text));
}

#[test]
fn a_missing_file_or_heading_is_noticed() {
    let text = "[a](docs) [b](gone.md) ![c](gone.png) [d](#holdfast) [e](README.md#gone) `[f](code)`";
    let broken = broken_links(&repository().join("README.md"), text);
    assert_eq!(broken, ["gone.md", "gone.png", "README.md#gone"]);
}

#[test]
fn a_hash_is_told_from_a_number_and_a_word() {
    let text = "At 8a5f903 and `0606474`, `--seed 3106302` defaced 0x200000000000.";
    assert_eq!(commit_hashes(text), ["8a5f903", "0606474"]);
}
