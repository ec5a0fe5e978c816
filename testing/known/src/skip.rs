//! Saying that a test could not run. Rust's test harness has no such verdict, and hides what a passing test prints.

use std::fs::File;
use std::io::Write;

/// Names a file that gets a line for each skipped test. `make test` prints it last.
const LIST: &str = "HOLDFAST_SKIPPED";
// Off by default, so that `make test` passes without root. It keeps a skipped test from passing unseen, so set it on a
// machine that should run them all. There is no gain to measure. See journal/decisions/switches.md.
/// If this is set, a test that cannot run fails.
const FORBID: &str = "HOLDFAST_NO_SKIPS";

/// Call it from the test's own thread, just before returning.
pub fn skip(needs: &str) {
    let thread = std::thread::current();
    let line = format!("SKIPPED {}: it needs {needs}\n", thread.name().unwrap_or("a test"));
    assert!(std::env::var_os(FORBID).is_none(), "{line}");
    // Unlike `eprint!`, this is not captured.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
    if let Some(path) = std::env::var_os(LIST) {
        File::options().create(true).append(true).open(path).unwrap().write_all(line.as_bytes()).unwrap();
    }
}
