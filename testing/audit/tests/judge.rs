//! The audit's judge passes a true record, and fails each forged one by the rule that it breaks.

use std::process::Command;

#[test]
fn the_judge_catches_forged_records() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/forgeries.py");
    let output = Command::new("python3").args(["-B", script]).output().expect("python3");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
