//! Builds what a test needs beyond its own crate, so that it never runs a stale binary. Under `scripts/test` it is all
//! built already.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

/// The `holdfast` command: `$HOLDFAST_BIN` if that is set, and otherwise freshly built.
pub fn binary() -> &'static Path {
    static BINARY: OnceLock<PathBuf> = OnceLock::new();
    BINARY.get_or_init(|| match env::var_os("HOLDFAST_BIN") {
        Some(path) => path.into(),
        None => build(&["--package", "holdfast-cli"]).join("holdfast"),
    })
}

/// Whether `scripts/test` has built the workspace, its `next-level` variant and the installation for C and C++.
pub fn is_prebuilt() -> bool {
    env::var_os("HOLDFAST_BUILT").is_some()
}

/// Runs `cargo build` in the running test's profile, and returns the folder that holds the results.
pub fn build(args: &[&str]) -> PathBuf {
    build_apart("", args)
}

/// Likewise, but the results go to `target/PLACE`, and replace none that other tests run. Compiled dependencies are shared.
pub fn build_apart(place: &str, args: &[&str]) -> PathBuf {
    let test = env::current_exe().unwrap();
    let folder = test.ancestors().nth(2).expect("a test runs from target/PROFILE/deps");
    let target = folder.parent().unwrap();
    let results = target.join(place).join(folder.file_name().unwrap());
    if is_prebuilt() {
        assert!(results.exists(), "add the build of {} to scripts/test", results.display());
        return results;
    }
    let profile = folder.file_name().and_then(|name| name.to_str()).filter(|&name| name != "debug");
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(env!("CARGO_MANIFEST_DIR")).args(["build", "--quiet"]).args(args);
    cargo.args(["--profile", profile.unwrap_or("dev")]).arg("--target-dir").arg(target.join(place));
    cargo.env("CARGO_BUILD_BUILD_DIR", target);
    // Cargo sets these for the test. Some build scripts watch them, and would run again.
    for (name, _) in env::vars_os() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"]
            .iter()
            .any(|it| name.to_string_lossy().starts_with(it))
        {
            cargo.env_remove(name);
        }
    }
    let output = cargo.output().expect("cargo runs");
    assert!(output.status.success(), "cargo build failed:\n{}", String::from_utf8_lossy(&output.stderr));
    results
}
