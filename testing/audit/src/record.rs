//! What this process sent and got back, as one JSON object a line. `judge.py` describes the lines.

use std::fs::File;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

use holdfast::{Error, Result, Section, SectionId, Space};
use serde_json::{Value, json};

static FILE: OnceLock<File> = OnceLock::new();
static NEXT_TAG: AtomicU64 = AtomicU64::new(0);

holdfast::plain! {
    /// Every stored value begins with this, so a read tells whose write it saw.
    pub struct Mark {
        pub key: u64,
        pub version: u64,
        pub writer: u64,
    }
}

/// What a body panics with on purpose.
pub struct PlannedPanic;

pub fn open(folder: &Path, program: u64) {
    let file = File::options().append(true).create_new(true).open(folder.join(format!("{program}.record")));
    FILE.set(file.expect("a new record")).unwrap();
    NEXT_TAG.store(program << 32, Ordering::Relaxed);
}

/// Unbuffered, so that a line outlives a `kill -9`.
pub fn note(line: Value) {
    FILE.get().unwrap().write_all(format!("{line}\n").as_bytes()).expect("room for the record");
}

/// Names a try, a call or a sleep. The upper half is the program's number.
pub fn new_tag() -> u64 {
    NEXT_TAG.fetch_add(1, Ordering::Relaxed)
}

/// Nanoseconds, by a clock that all processes of this machine share.
pub fn now() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

pub fn describe(error: &Error) -> String {
    format!("{error:?}")
}

/// One run of a body. It is recorded when the body ends, however it ends, and so before its commit.
pub struct Try {
    pub tag: u64,
    reads: Vec<Value>,
    writes: Vec<Value>,
    line: Value,
}

impl Try {
    pub fn new(line: Value) -> Try {
        Try { tag: new_tag(), reads: Vec::new(), writes: Vec::new(), line }
    }

    pub fn saw(&mut self, mark: Mark, place: &str) {
        self.reads.push(json!([mark.key, mark.version, mark.writer, place]));
    }

    /// The mark to store for that version of the key.
    pub fn puts(&mut self, key: u64, version: u64, place: &str, priority: u64) -> Mark {
        self.writes.push(json!([key, version, place, priority]));
        Mark { key, version, writer: self.tag }
    }

    pub fn set(&mut self, field: &str, value: Value) {
        self.line[field] = value;
    }
}

impl Drop for Try {
    fn drop(&mut self) {
        let mut line = self.line.take();
        line["is"] = "try".into();
        line["tag"] = self.tag.into();
        line["reads"] = std::mem::take(&mut self.reads).into();
        line["writes"] = std::mem::take(&mut self.writes).into();
        note(line);
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Reading,
    Writing,
    /// It writes, and takes its id, to ask for the outcome if the answer is lost.
    Asking,
    /// It may wait for a change, so it is not timed.
    Sleeping,
}

/// Asks until the cluster answers.
fn outcome(space: &Space, id: SectionId) -> Result<bool> {
    loop {
        match space.outcome(id) {
            Err(Error::Unavailable(_)) => sleep(Duration::from_millis(100)),
            answer => return answer,
        }
    }
}

/// Runs a section, and records each try and its fate. Says whether it committed.
pub fn section(
    space: &Space,
    kind: Kind,
    mut body: impl FnMut(&mut Section, &mut Try) -> Result<()>,
) -> bool {
    let since = now();
    let mut began = since;
    let mut last = None;
    let mut id = None;
    let mut wrote = false;
    let recorded = |section: &mut Section| {
        let mut this = Try::new(json!({"began": began}));
        if let Some(tag) = last.replace(this.tag) {
            note(json!({"is": "end", "tag": tag, "fate": "dropped"}));
        }
        id = (kind == Kind::Asking).then(|| section.id());
        let result = body(section, &mut this);
        wrote = !this.writes.is_empty();
        // The next try begins inside the library, at some time after this.
        began = now();
        result
    };
    let result = catch_unwind(AssertUnwindSafe(|| match kind {
        Kind::Reading => space.run_read_only(recorded),
        _ => space.run(recorded),
    }));
    let (fate, error) = match result {
        Ok(Ok(())) => (if wrote { "saved" } else { "read" }, None),
        Ok(Err(Error::Unknown)) => match id.map(|id| outcome(space, id)) {
            Some(Ok(is_saved)) => {
                (if is_saved { "saved" } else { "dropped" }, Some(describe(&Error::Unknown)))
            }
            Some(Err(error)) => ("unknown", Some(describe(&error))),
            None => ("unknown", Some(describe(&Error::Unknown))),
        },
        Ok(Err(error)) => ("dropped", Some(describe(&error))),
        Err(panic) if panic.is::<PlannedPanic>() => ("dropped", Some("PlannedPanic".to_owned())),
        Err(_) => ("unknown", Some("a panic that the body did not make".to_owned())),
    };
    let since = (kind != Kind::Sleeping).then_some(since);
    note(json!({"is": "end", "tag": last, "fate": fate, "error": error, "since": since, "ended": now()}));
    matches!(fate, "saved" | "read")
}

/// Records a wait for something to arrive at `place`.
pub fn sleeping<T>(place: &str, wait: impl FnOnce() -> T) -> T {
    let tag = new_tag();
    note(json!({"is": "sleep", "tag": tag, "place": place, "began": now()}));
    let result = wait();
    note(json!({"is": "wake", "tag": tag, "ended": now()}));
    result
}
