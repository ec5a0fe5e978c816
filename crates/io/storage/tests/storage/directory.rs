//! Identity, the lock, and a real file system.

use holdfast_storage::{Config, Disk, Error, Identity, MemoryDisk, RealDisk, Storage, inspect};
use holdfast_wire::trust::DirectoryId;

use crate::harness::{Collected, Driver, IDENTITY, names};

fn used_disk() -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    Driver::open(disk.clone(), Config::tiny(), 0).unwrap().checkpoint_all().unwrap();
    disk
}

/// Checks that the refusal changes nothing.
fn refusal(disk: &MemoryDisk, identity: Identity) -> Error {
    disk.fail_after(0);
    let error = Storage::open(disk.clone(), identity, Config::tiny(), &mut Collected::default()).err();
    disk.mend();
    error.expect("the directory is refused")
}

#[test]
fn a_directory_keeps_its_id_through_a_power_loss_and_a_mixture_of_two_gets_a_new_one() {
    let disk = used_disk();
    let id_at_start = |fresh| {
        disk.crash();
        let storage = Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Collected::default());
        storage.unwrap().directory_id(DirectoryId(fresh)).0
    };
    assert_eq!([1, 2].map(id_at_start), [1, 1]);
    disk.create("directory-0000000000000009").unwrap();
    disk.flush_names().unwrap();
    assert_eq!([3, 4].map(id_at_start), [3, 3]);
}

#[test]
fn somebody_elses_directory_is_refused() {
    let disk = used_disk();
    assert!(matches!(refusal(&disk, Identity { cluster: 8, ..IDENTITY }), Error::OtherCluster { .. }));
    assert!(matches!(refusal(&disk, Identity { node: 2, ..IDENTITY }), Error::OtherNode { .. }));
    disk.rename(&names(&disk, "holdfast")[0], "holdfast-format-1-anything").unwrap();
    assert!(matches!(refusal(&disk, IDENTITY), Error::OtherFormat(1)));
    let former = format!("holdfast-format-2-cluster-{:032x}-node-{}", IDENTITY.cluster, IDENTITY.node);
    disk.rename(&names(&disk, "holdfast")[0], &former).unwrap();
    assert!(matches!(refusal(&disk, IDENTITY), Error::OtherFormat(2)));
}

#[test]
fn a_directory_of_the_former_format_is_refused_with_the_way_to_carry_its_data_over() {
    let disk = used_disk();
    let name = names(&disk, "holdfast").remove(0);
    disk.rename(&name, &name.replace("format-20", "format-17")).unwrap();
    let message = refusal(&disk, IDENTITY).to_string();
    for part in ["format 17", "holdfast backup", "holdfast init", "holdfast restore"] {
        assert!(message.contains(part), "{message}");
    }
}

#[test]
fn a_directory_of_format_18_or_19_is_read_and_then_marked_so_that_the_former_program_refuses_it() {
    for former in ["format-18", "format-19"] {
        let disk = used_disk();
        let groups = inspect(disk.copy()).unwrap().groups.len();
        let name = names(&disk, "holdfast").remove(0);
        disk.rename(&name, &name.replace("format-20", former)).unwrap();
        assert!(matches!(refusal(&disk, Identity { node: 2, ..IDENTITY }), Error::OtherNode { .. }));
        assert_eq!(inspect(disk.copy()).unwrap().groups.len(), groups);
        Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Collected::default()).unwrap();
        assert_eq!(names(&disk, "holdfast"), [name]);
    }
}

#[test]
fn without_its_identity_file_a_directory_is_known_by_its_log() {
    let disk = used_disk();
    disk.remove(&names(&disk, "holdfast")[0]).unwrap();
    assert!(matches!(refusal(&disk, Identity { node: 2, ..IDENTITY }), Error::NoIdentity));
    assert_eq!(Driver::open(disk.clone(), Config::tiny(), 0).unwrap().contents().len(), 4);
    assert_eq!(inspect(disk).unwrap().identity, IDENTITY);
}

#[test]
fn a_real_directory_is_locked_and_gives_back_what_it_was_given() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path().join("new/node");
    let config = Config { min_segment_bytes: 64 << 10, max_segment_bytes: 128 << 10, ..Config::tiny() };
    let mut driver = Driver::open(RealDisk::open(&path).unwrap(), config, 0).unwrap();
    std::fs::write(path.join("notes.txt"), "not ours").unwrap();
    // Checkpoints larger than a reader's window, and batches larger than a segment.
    driver.entry_bytes = 10_000;
    driver.checkpoint_bytes = 5 << 20;
    driver.wander(200).unwrap();
    assert!(matches!(RealDisk::open(&path), Err(Error::InUse)));

    let expected = driver.contents().clone();
    drop(driver);
    let report = inspect(RealDisk::open_read_only(&path).unwrap()).unwrap();
    assert!(report.is_sound() && report.groups.len() == expected.len());
    assert!(*Driver::open(RealDisk::open(&path).unwrap(), config, 0).unwrap().contents() == expected);
    assert!(path.join("notes.txt").exists());
}

#[test]
fn a_directory_that_takes_the_place_of_the_locked_one_is_not_touched() {
    let folder = tempfile::tempdir().unwrap();
    let [path, moved] = ["node", "moved"].map(|name| folder.path().join(name));
    let disk = RealDisk::open(&path).unwrap();
    std::fs::rename(&path, &moved).unwrap();
    assert!(!disk.is_displaced());
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("one"), "another's").unwrap();

    assert_eq!(disk.list().unwrap(), []);
    assert!(disk.open("one").is_err() && disk.rename("one", "two").is_err() && disk.remove("one").is_err());
    disk.create("one").unwrap();
    let mut storage = Storage::open(disk, IDENTITY, Config::default(), &mut Collected::default()).unwrap();
    assert!(matches!(storage.run(Default::default()), Err(Error::Displaced)));
    assert!(IDENTITY.has_claimed(&moved));
    assert_eq!(std::fs::read_dir(&path).unwrap().count(), 1);
    assert_eq!(std::fs::read(path.join("one")).unwrap(), b"another's");
}
