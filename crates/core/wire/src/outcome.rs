//! What became of a try.

use serde::{Deserialize, Serialize};

/// The witness's answer. It is final, except that any answer may later become `Forgotten`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// All of its writes took effect.
    Committed,
    /// It did not commit and never will.
    Aborted,
    /// The witness can no longer tell. It may have committed, or not.
    Forgotten,
}
