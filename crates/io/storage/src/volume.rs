//! What tells a volume from its clone, which has the same inodes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{fstatfs, fstatvfs, major, minor};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const BTRFS_MAGIC: u32 = 0x9123_683e;
const ZFS_MAGIC: u32 = 0x2fc1_2fc1;

/// Where sysfs has a name that outlasts a reboot, as a device's number may not: for LVM and its kin, RAID, NVMe, SCSI, virtio and images.
const NAMES: [&str; 6] = ["dm/uuid", "md/uuid", "wwid", "device/wwid", "serial", "loop/backing_file"];

/// A hash of the name of the volume that holds `file`. 0 if the kernel shows none.
pub(crate) fn fingerprint(file: &File) -> u64 {
    let name = dataset_name(file).or_else(|| {
        let device = file.metadata().ok()?.dev();
        device_name(Path::new(&format!("/sys/dev/block/{}:{}", major(device), minor(device))))
    });
    name.map_or(0, |name| xxh3_64(&name))
}

/// These file systems give each snapshot an id of its own.
fn dataset_name(file: &File) -> Option<Vec<u8>> {
    fstatfs(file).ok().filter(|system| [BTRFS_MAGIC, ZFS_MAGIC].contains(&(system.f_type as u32)))?;
    Some(fstatvfs(file).ok()?.f_fsid.to_le_bytes().into())
}

/// `folder` is the device's in sysfs. A partition's lies within its disk's.
fn device_name(folder: &Path) -> Option<Vec<u8>> {
    let read = |name| fs::read(folder.join(name)).ok().filter(|it| !it.trim_ascii().is_empty());
    match read("partition") {
        Some(number) => Some([device_name(&folder.join(".."))?, number].concat()),
        None => NAMES.into_iter().find_map(read),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_is_named_after_its_disk() {
        let disk = tempfile::tempdir().unwrap();
        let partition = disk.path().join("vda2");
        fs::create_dir(&partition).unwrap();
        fs::write(partition.join("partition"), "2").unwrap();
        fs::write(disk.path().join("serial"), "\n").unwrap();
        assert_eq!(device_name(&partition), None);
        fs::write(disk.path().join("serial"), "abc").unwrap();
        assert_eq!(device_name(&partition).unwrap(), b"abc2");
    }
}
