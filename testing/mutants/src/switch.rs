//! What the mutated code calls. This file is copied into `holdfast-wire`, and is no module of this one.
//!
//! `MUTANT` is the number of the one mutant that is on. With `MUTANTS_MET`, the name of a file, none is on, and each
//! that would have made a difference writes its number there.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::{Add, Sub};
use std::sync::{LazyLock, Mutex};

static CHOSEN: LazyLock<Option<u32>> = LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());
static MET: LazyLock<Option<Mutex<(std::fs::File, BTreeSet<u32>)>>> = LazyLock::new(|| {
    let file = std::fs::File::options().create(true).append(true).open(std::env::var_os("MUTANTS_MET")?);
    Some(Mutex::new((file.unwrap(), BTreeSet::new())))
});

/// To be asked only where the answer makes a difference.
pub fn is_on(mutant: u32) -> bool {
    if let Some(met) = &*MET {
        let (file, known) = &mut *met.lock().unwrap();
        if known.insert(mutant) {
            file.write_all(format!("{mutant}\n").as_bytes()).unwrap();
        }
    }
    *CHOSEN == Some(mutant)
}

fn choose<T: PartialEq>(mutant: u32, right: T, wrong: T) -> T {
    if right != wrong && is_on(mutant) { wrong } else { right }
}

pub fn force(mutant: u32, forced: bool, condition: bool) -> bool {
    choose(mutant, condition, forced)
}

pub fn lt<T: PartialOrd>(mutant: u32, a: &T, b: &T) -> bool {
    choose(mutant, a < b, a <= b)
}

pub fn le<T: PartialOrd>(mutant: u32, a: &T, b: &T) -> bool {
    choose(mutant, a <= b, a < b)
}

pub fn gt<T: PartialOrd>(mutant: u32, a: &T, b: &T) -> bool {
    choose(mutant, a > b, a >= b)
}

pub fn ge<T: PartialOrd>(mutant: u32, a: &T, b: &T) -> bool {
    choose(mutant, a >= b, a > b)
}

pub fn add<A: Add<B, Output = A> + Copy + PartialEq, B>(mutant: u32, a: A, b: B) -> A {
    choose(mutant, a + b, a)
}

pub fn sub<A: Sub<B, Output = A> + Copy + PartialEq, B>(mutant: u32, a: A, b: B) -> A {
    choose(mutant, a - b, a)
}

pub fn min<T: Ord + Copy>(mutant: u32, a: T, b: T) -> T {
    choose(mutant + 1, choose(mutant, a.min(b), a), b)
}

pub fn max<T: Ord + Copy>(mutant: u32, a: T, b: T) -> T {
    choose(mutant + 1, choose(mutant, a.max(b), a), b)
}
