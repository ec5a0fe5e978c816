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
    /// `HOLDFAST_TRIAL_CLAIM`: a section claims only after this many losses.
    pub claim_after: u32,
    /// Until then, a fetch of several ranges takes no turns.
    pub wide: bool,
    /// Until then, a try that loses backs off.
    pub pause: bool,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let has = |word| std::env::var("HOLDFAST_TRIAL").is_ok_and(|words| words.contains(word));
    Trial {
        back_off: has("back-off"),
        pages: has("pages"),
        ranges: has("ranges"),
        late: has("late"),
        wide: has("wide"),
        pause: has("pause"),
        claim_after: std::env::var("HOLDFAST_TRIAL_CLAIM").ok().and_then(|n| n.parse().ok()).unwrap_or(3),
    }
});
