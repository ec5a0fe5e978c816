//! The secret that a monitor or a browser must show.

use std::fs;
use std::path::{Path, PathBuf};

use subtle::ConstantTimeEq;

const FILE_NAME: &str = "metrics.token";
const MIN_CHARACTERS: usize = 16;
const MAX_FILE_BYTES: u64 = 1024;

/// Why `metrics.token` lets nobody in.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// It is missing, or is not text.
    #[error("cannot read {path}: {1}", path = .0.display())]
    Unreadable(PathBuf, std::io::Error),
    /// It could be guessed, or could not be sent.
    #[error("{} must hold one word of {MIN_CHARACTERS} to 1,000 ASCII characters", .0.display())]
    Unfit(PathBuf),
}

/// The tokens that count: the one in `metrics.token` beside the cluster file, and perhaps one of this process's own.
pub struct Tokens {
    /// It is read for each request, so it can be written or changed while the process runs.
    file: PathBuf,
    own: Option<String>,
}

impl Tokens {
    /// Only the file's.
    pub fn beside(cluster_file: &Path) -> Tokens {
        Tokens { file: cluster_file.with_file_name(FILE_NAME), own: None }
    }

    /// Draws one more, for a link that a person opens.
    pub fn draw(&mut self) -> String {
        self.own.insert(format!("{:032x}", rand::random::<u128>())).clone()
    }

    /// The file's token, as it is now.
    pub fn read(&self) -> Result<String, TokenError> {
        let unreadable = |error| TokenError::Unreadable(self.file.clone(), error);
        if fs::metadata(&self.file).map_err(unreadable)?.len() > MAX_FILE_BYTES {
            return Err(TokenError::Unfit(self.file.clone()));
        }
        let text = fs::read_to_string(&self.file).map_err(unreadable)?;
        let token = text.trim_start_matches('\u{feff}').trim();
        if token.len() < MIN_CHARACTERS || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(TokenError::Unfit(self.file.clone()));
        }
        Ok(token.into())
    }

    pub(crate) fn admit(&self, shown: &str) -> bool {
        self.own.iter().chain(&self.read().ok()).any(|token| token.as_bytes().ct_eq(shown.as_bytes()).into())
    }
}
