//! A file of events: a header with the load's shape, then events in postcard, each framed by COBS.
//!
//! Every event is written at once, so a killed process loses none. A frame ends with the only zero byte in it, so
//! the half-written or zero-filled tail that a crash leaves is told from damage elsewhere.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use holdfast_checker::{Event, Shape};

pub const EXTENSION: &str = "history";
const MAGIC: &[u8] = b"holdfast history 1\n";

pub struct Writer {
    file: File,
    /// Keeps a write that was cut short at the end of the file.
    turn: Mutex<()>,
}

impl Writer {
    pub fn create(path: &Path, shape: Shape) -> Result<Writer> {
        // Under another name until it has its header, as the process may be killed here too.
        let unfinished = path.with_extension("new");
        let mut file =
            File::create(&unfinished).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(&[MAGIC, &postcard::to_stdvec_cobs(&shape)?].concat())?;
        file.sync_all()?;
        fs::rename(unfinished, path)?;
        File::open(path.parent().context("a history needs a directory")?)?.sync_all()?;
        Ok(Writer { file, turn: Mutex::new(()) })
    }

    pub fn append(&self, events: impl IntoIterator<Item = Event>) -> Result<()> {
        let mut bytes = Vec::new();
        for event in events {
            bytes.extend(postcard::to_stdvec_cobs(&event)?);
        }
        let _turn = self.turn.lock().expect("no writer panics");
        (&self.file).write_all(&bytes).context("cannot write the history")
    }

    pub fn flush(&self) -> Result<()> {
        self.file.sync_data().context("cannot flush the history")
    }
}

/// Adds the file's events to `events`.
pub fn read(path: &Path, events: &mut Vec<Event>) -> Result<Shape> {
    let mut bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.starts_with(MAGIC), "{} is not a history of this version", path.display());
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    let mut frames = bytes[MAGIC.len()..used].split_mut(|&byte| byte == 0).peekable();
    let damaged = || format!("{} is damaged", path.display());
    let shape = postcard::from_bytes_cobs(frames.next().with_context(damaged)?).with_context(damaged)?;
    while let Some(frame) = frames.next() {
        match postcard::from_bytes_cobs(frame) {
            Ok(event) => events.push(event),
            Err(_) if frames.peek().is_none() => {}
            Err(error) => return Err(error).with_context(damaged),
        }
    }
    Ok(shape)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_tail_is_dropped_and_a_hole_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let (path, shape) = (dir.path().join("p1.history"), Shape::new(8, 1, 2));
        let events: Vec<_> =
            (1..4).map(|n| Event::Blocked { homes: vec![n; 9], from: 300, to: 400 }).collect();
        Writer::create(&path, shape).unwrap().append(events.clone()).unwrap();
        let whole = fs::read(&path).unwrap();
        let reread = |bytes: &[u8]| {
            let mut events = Vec::new();
            fs::write(&path, bytes).unwrap();
            read(&path, &mut events).map(|shape| (shape, events))
        };
        assert_eq!(reread(&whole).unwrap(), (shape, events.clone()));
        assert_eq!(reread(&[&whole[..whole.len() - 4], &[0; 99]].concat()).unwrap().1, events[..2]);
        let mut holed = whole.clone();
        holed[whole.len() - 25] = 0;
        assert!(reread(&holed).is_err());
    }
}
