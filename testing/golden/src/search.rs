//! Finds samples of a type without knowing it: it changes each byte of those that it has, and keeps what prints a new pair of words.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use crate::{Recode, Sample};

/// After the changed byte come so many zeros, which end a value soon, or ones, which fill every option and list.
const PADDING: usize = 2048;
/// `u64::MAX`, by which some encodings mark a later form.
const LARGEST: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
/// A cluster's id, after its length.
const HEX_ID: &[u8] = b"\x2000112233445566778899aabbccddeeff";

/// No enum has so many variants, so a byte that may have this value is a number, a length or flags.
const NO_VARIANT: u8 = 63;

pub fn samples(recode: Recode) -> Vec<Sample> {
    let numbers = [vec![0], vec![1], vec![2], vec![NO_VARIANT], LARGEST.to_vec()];
    // From 128 on come the messages with a fixed layout.
    let variants =
        Vec::from_iter((0..NO_VARIANT).chain(128..144).map(|byte| vec![byte]).chain([HEX_ID.to_vec()]));
    let (mut seen, mut found, mut visited) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
    // Each with the first byte that is still to be changed.
    let mut pending = VecDeque::from([(vec![0; 2], 0)]);
    while let Some((bytes, first)) = pending.pop_front() {
        for at in first..bytes.len() {
            let with = |change: &[u8], pad| recode(&[&bytes[..at], change, &[pad; PADDING]].concat());
            if let (Some(zero), Some(one)) = (with(&[0], 0), with(&[1], 0))
                && !visited.insert(place_of_difference(&zero.0, &one.0))
            {
                continue;
            }
            let changes = if with(&[NO_VARIANT], 0).is_some() { &numbers[..] } else { &variants };
            for (change, pad) in changes.iter().flat_map(|change| [(change, 1), (change, 0)]) {
                let Some(sample) = with(change, pad) else { continue };
                let traits = BTreeSet::from_iter(words_of(&sample.0).windows(2).map(|pair| pair.join(" ")));
                if !traits.is_subset(&seen) && recode(&sample.1).as_ref() == Some(&sample) {
                    seen.extend(traits.iter().cloned());
                    pending.push_back((sample.1.clone(), at + change.len()));
                    found.push((sample, traits));
                }
            }
        }
    }
    fewest(&found, seen)
}

/// The words around the first difference. They name a field, whichever value it is a part of.
fn place_of_difference(a: &str, b: &str) -> [Vec<String>; 3] {
    let same = a.chars().zip(b.chars()).take_while(|(a, b)| a == b).map(|(it, _)| it.len_utf8()).sum();
    let after = |text: &str| words_of(&text[same..]).into_iter().take(3).collect();
    [words_of(&a[..same]).into_iter().rev().take(3).collect(), after(a), after(b)]
}

/// An empty word, and then those outside strings. All numbers count as one word.
fn words_of(value: &str) -> Vec<String> {
    let value = value.replace(r"\\", "").replace(r#"\""#, "");
    let mut words = vec![""];
    for unquoted in value.split('"').step_by(2) {
        for word in unquoted
            .split(|it: char| !it.is_ascii_alphanumeric() && it != '_')
            .filter(|word| !word.is_empty())
        {
            words.push(if word.contains(|it: char| it.is_ascii_digit()) { "0" } else { word });
        }
    }
    words.dedup();
    words.into_iter().map(String::from).collect()
}

fn fewest(found: &[(Sample, BTreeSet<String>)], mut lacking: BTreeSet<String>) -> Vec<Sample> {
    let mut chosen = Vec::new();
    while !lacking.is_empty() {
        let worth = |(sample, traits): &&(Sample, BTreeSet<String>)| {
            (traits.intersection(&lacking).count(), Reverse(sample.0.len()))
        };
        let (sample, traits) = found.iter().max_by_key(worth).expect("some sample has each trait");
        lacking.retain(|it| !traits.contains(it));
        chosen.push(sample.clone());
    }
    chosen.sort();
    chosen
}
