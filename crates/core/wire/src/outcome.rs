//! What became of a try.

use serde::{Deserialize, Serialize};

/// The witness's answer. It is final, except that any answer may later become `Forgotten`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    /// It did not commit and never will.
    Aborted,
    Forgotten,
}
