//! Marks the test of an open bug as expected to fail, and a test that cannot run as skipped.
//!
//! The test of an open bug demands what is promised, and runs like any other. It is green only while it fails, and for the stated reason. So a fix
//! turns it red, until the mark and the row in KNOWN_ISSUES.md are taken away.

#![deny(missing_docs)]

mod skip;

use std::any::Any;
use std::cell::Cell;
use std::env;
use std::fs::OpenOptions;
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};

pub use skip::skip;

thread_local! {
    static SECOND_FAILURE: Cell<Option<String>> = const { Cell::new(None) };
}

/// Runs a check in a destructor. If the test is failing already, a failure of the check keeps that from passing as a known issue.
pub fn check_at_drop(check: impl FnOnce()) {
    if !std::thread::panicking() {
        check();
    } else if let Some(message) = failure_of(check) {
        SECOND_FAILURE.set(Some(message));
    }
}

/// The message with which `test` panics, if it does.
pub fn failure_of(test: impl FnOnce()) -> Option<String> {
    panic::catch_unwind(AssertUnwindSafe(test)).err().map(|failure| message_of(&*failure).to_owned())
}

/// Runs `test`, which must panic with a message that contains `reason`. `name` is the bug's, as KNOWN_ISSUES.md has it.
///
/// The name is added to the file `$HOLDFAST_KNOWN_ISSUES`, which `make test` prints at its end.
pub fn known_issue(name: &str, reason: &str, test: impl FnOnce()) {
    expect_failure(name, reason, test);
    list(name, reason);
}

/// As [`known_issue`], for a bug that takes a race. The test may also pass, if it missed the race.
pub fn known_race(name: &str, reason: &str, test: impl FnOnce()) {
    if let Err(failure) = panic::catch_unwind(AssertUnwindSafe(test)) {
        known_issue(name, reason, || panic::resume_unwind(failure));
    }
}

fn list(name: &str, reason: &str) {
    if let Some(path) = env::var_os("HOLDFAST_KNOWN_ISSUES") {
        let mut list = OpenOptions::new().create(true).append(true).open(path).unwrap();
        // One write, since tests run side by side.
        list.write_all(format!("{name}: {reason}\n").as_bytes()).unwrap();
    }
}

fn expect_failure(name: &str, reason: &str, test: impl FnOnce()) {
    assert!(!reason.is_empty(), "the known issue `{name}` needs a reason");
    let Some(message) = failure_of(test) else {
        panic!(
            "the known issue `{name}` no longer shows: if it is fixed, unmark its test and update KNOWN_ISSUES.md"
        );
    };
    assert_eq!(SECOND_FAILURE.take(), None, "the known issue `{name}` hides another failure");
    assert!(message.contains(reason), "the known issue `{name}` should fail with {reason:?}, not: {message}");
}

fn message_of(failure: &(dyn Any + Send)) -> &str {
    let formatted = failure.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| failure.downcast_ref::<&str>().copied()).unwrap_or("a panic without a message")
}

#[cfg(test)]
mod tests {
    use super::expect_failure;

    #[test]
    fn a_failure_for_the_stated_reason_is_green() {
        expect_failure("literal", "was lost", || panic!("a write was lost"));
        expect_failure("formatted", "was lost", || panic!("write {} was lost", std::process::id()));
    }

    #[test]
    #[should_panic(expected = "no longer shows")]
    fn a_pass_is_an_error() {
        expect_failure("fixed", "was lost", || {});
    }

    #[test]
    #[should_panic(expected = "hides another failure")]
    fn so_is_a_second_failure_on_the_way_out() {
        struct Judged;
        impl Drop for Judged {
            fn drop(&mut self) {
                super::check_at_drop(|| panic!("a write was lost"));
            }
        }
        expect_failure("slow", "too slow", || {
            let _world = Judged;
            panic!("too slow");
        });
    }

    #[test]
    #[should_panic(expected = "should fail with")]
    fn so_is_another_failure() {
        expect_failure("unstaged", "was lost", || panic!("the port is taken"));
    }
}
