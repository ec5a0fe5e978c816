use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

use holdfast_wire::layout::NodeInfo;

use crate::ClusterFile;

use super::{Process, cluster, deliver};

#[test]
fn a_saved_file_is_private_and_admits_its_reader() {
    let (folder, cluster) = (tempfile::tempdir().unwrap(), cluster(2));
    let path = folder.path().join("cluster.toml");
    fs::write(&path, "an older file that anyone could read").unwrap();
    cluster.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let loaded = ClusterFile::load(&path).unwrap();
    assert_eq!(loaded.layout, cluster.layout);
    deliver(&mut Process::compute(&loaded), &mut Process::node(&cluster, 1));
}

#[test]
fn an_updated_file_keeps_its_readers_and_the_links_to_it() {
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), cluster(2));
    let (path, link) = (folder.path().join("cluster.toml"), folder.path().join("link.toml"));
    cluster.save(&path).unwrap();
    symlink("cluster.toml", &link).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can give it away.
    let _ = chown(&path, Some(12345), Some(54321));
    let readers = || fs::metadata(&link).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = readers();
    cluster.removed.push(1);
    cluster.update(&link).unwrap();
    assert_eq!(readers(), before);
    assert!(link.is_symlink());
    assert_eq!(ClusterFile::load(&path).unwrap().removed, [1]);
}

#[test]
fn a_broken_file_says_what_to_do_and_keeps_the_secret() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    assert!(ClusterFile::load(&path).unwrap_err().to_string().contains("holdfast init"));
    cluster(1).save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let secret = &text.split("secret = \"").nth(1).unwrap()[..64];
    for (broken, advice) in [
        (String::new(), "Copy it again"),
        (text[..text.len() / 2].into(), "Copy it again"),
        (text.replace(secret, &secret[..62]), "line 6"),
        (text.replace("homes = 1", "homes = 0"), "homes must be"),
        (text.replace("127.0.0.1:", "127.0.0.1/"), "HOST:PORT"),
        (text.replace("version = 3", "version = 5\nnovelty = true"), "version 5"),
    ] {
        fs::write(&path, broken).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(error.contains(advice) && !error.contains(&secret[..32]), "{error}");
    }
}

/// As an earlier release's `init` wrote it.
const EARLIER_FILE: &str = r#"
version = 2
id = "c8e74248466a8abeb652f2c2f32433d8"
secret = "0000000000000000000000000000000000000000000000000000000000000000"

[layout]
nodes = [{ address = "10.0.0.1:7000", domain = "" }, { address = "10.0.0.2:7000", domain = "" }]
homes = 4
replicas = 2
space_bytes = 1073741824
"#;

#[test]
fn a_file_of_an_earlier_release_says_how_to_carry_the_data_over() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    for version in 1..=2 {
        fs::write(&path, EARLIER_FILE.replace("version = 2", &format!("version = {version}"))).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(
            error.contains(&format!("has version {version}")) && error.contains("take a backup"),
            "{error}"
        );
    }
}

#[test]
fn a_file_with_an_edited_address_is_refused() {
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), cluster(2));
    let path = folder.path().join("cluster.toml");
    cluster.added.push(NodeInfo { address: "10.0.0.9:7000".into(), domain: String::new() });
    cluster.save(&path).unwrap();
    assert_eq!(ClusterFile::load(&path).unwrap().nodes(), cluster.nodes());
    let text = fs::read_to_string(&path).unwrap();
    for (from, to) in [("127.0.0.1:", "127.0.0.2:"), ("10.0.0.9:", "10.0.0.8:"), ("homes = 1", "homes = 2")] {
        fs::write(&path, text.replace(from, to)).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(error.contains("was edited"), "{error}");
    }
}
