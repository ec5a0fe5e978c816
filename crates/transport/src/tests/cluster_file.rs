use std::fs;
use std::os::unix::fs::PermissionsExt;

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
        (text.replace("version = 2", "version = 3\nnovelty = true"), "version 3"),
    ] {
        fs::write(&path, broken).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(error.contains(advice) && !error.contains(&secret[..32]), "{error}");
    }
}
