//! Designs that are on trial against the chosen ones. `HOLDFAST_TRIAL` names those to use.

use std::sync::LazyLock;

pub struct Trial {
    /// Nobody queues at the homes, and a try that loses sleeps for a random, doubling time.
    pub back_off: bool,
    /// A first try fetches every page whole.
    pub pages: bool,
    /// No try fetches more than it reads, so nothing is cached.
    pub ranges: bool,
    /// On nodes: a try with one participant keeps its locks until the coordinator's decision comes.
    pub late: bool,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let has = |word| std::env::var("HOLDFAST_TRIAL").is_ok_and(|words| words.contains(word));
    Trial { back_off: has("back-off"), pages: has("pages"), ranges: has("ranges"), late: has("late") }
});
