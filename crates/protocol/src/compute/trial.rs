//! Designs that are on trial against the chosen ones. `HOLDFAST_TRIAL` names those to use.

use std::sync::LazyLock;

pub struct Trial {
    /// Nobody queues at the homes, and a try that loses sleeps for a random, doubling time.
    pub back_off: bool,
    /// A first try fetches every page whole.
    pub pages: bool,
    /// No try fetches more than it reads, so nothing is cached.
    pub ranges: bool,
    /// `HOLDFAST_TRIAL_LOSS`: admission adapts, to keep this percentage of tries lost.
    pub loss: Option<usize>,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let has = |word| std::env::var("HOLDFAST_TRIAL").is_ok_and(|words| words.contains(word));
    let loss = std::env::var("HOLDFAST_TRIAL_LOSS").ok().and_then(|loss| loss.parse().ok());
    Trial { back_off: has("back-off"), pages: has("pages"), ranges: has("ranges"), loss }
});
