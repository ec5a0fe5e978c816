//! A project outside the workspace depends on the library by a git URL.

use std::fs;
use std::path::Path;
use std::process::Command;

use holdfast_testbed::Cluster;

fn run(folder: &Path, program: &str, args: &[&str]) -> String {
    let output = Command::new(program).args(args).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{program} {args:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_first_program_builds_from_a_git_url_and_commits() {
    let ours = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let scratch = tempfile::tempdir().unwrap();
    let (scratch, cargo) = (scratch.path(), env!("CARGO"));

    // The work tree, and not the last commit, is under test. Cargo looks at every manifest in it.
    run(scratch, "git", &["init", "--bare", "holdfast.git"]);
    let repository = scratch.join("holdfast.git").display().to_string();
    let git = ["--git-dir", &repository, "--work-tree=.", "-c", "user.name=test", "-c", "user.email=test"];
    run(&ours, "git", &[&git[..], &["add", "--", "*Cargo.toml", "*.rs"]].concat());
    run(&ours, "git", &[&git[..], &["commit", "--no-gpg-sign", "--message=sources"]].concat());

    run(scratch, cargo, &["new", "--vcs=none", "shop"]);
    let shop = &scratch.join("shop");
    fs::copy(ours.join("crates/holdfast/examples/first.rs"), shop.join("src/main.rs")).unwrap();
    fs::copy(ours.join("Cargo.lock"), shop.join("Cargo.lock")).unwrap();
    run(shop, cargo, &["add", "holdfast", "--git", &format!("file://{repository}")]);
    let target = concat!(env!("CARGO_TARGET_TMPDIR"), "/from-git");
    run(shop, cargo, &["build", "--config=profile.dev.debug=false", "--target-dir", target]);

    let cluster = Cluster::start(1, 2);
    cluster.grant_program();
    std::os::unix::fs::symlink(cluster.folder(), shop.join("holdfast-local")).unwrap();
    assert_eq!(run(shop, &format!("{target}/debug/shop"), &[]), "Bob has 10\n");
}
