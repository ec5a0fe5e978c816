//! How much memory this process may use: the least of what the machine, its cgroups and its own limits allow.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// Left to the kernel and to others.
const MACHINES_SPARE_ONE_IN: u64 = 16;

/// `None` if nothing tells. The machine is taken to be shared evenly by so many processes.
pub fn memory_limit_bytes(sharers: u64) -> Option<u64> {
    let machine = fs::read_to_string("/proc/meminfo").ok().and_then(|text| total_bytes(&text));
    let machine = machine.map(|bytes| (bytes - bytes / MACHINES_SPARE_ONE_IN) / sharers);
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup = cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &cgroups, sharers);
    let own = [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current);
    own.chain(machine).chain(cgroup).min()
}

/// The memory of a machine that gives each of so many processes this limit.
pub fn machine_bytes_for(limit_bytes: u64, sharers: u64) -> u64 {
    (limit_bytes * sharers).div_ceil(MACHINES_SPARE_ONE_IN - 1) * MACHINES_SPARE_ONE_IN
}

fn total_bytes(meminfo: &str) -> Option<u64> {
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    line.trim().strip_suffix("kB")?.trim().parse::<u64>().ok().map(|kib| kib << 10)
}

/// The least over the process's cgroup and those above it, in either version. `cgroups` is as in `/proc/self/cgroup`.
///
/// Each is divided among the `sharers`, except the process's own if nothing else is in it, as under systemd or in a container.
/// The other nodes cannot be counted instead, since they may start later.
fn cgroup_limit_bytes(mount: &Path, cgroups: &str, sharers: u64) -> Option<u64> {
    let mut limits = Vec::new();
    for line in cgroups.lines() {
        let (folder, files, path): (&str, &[&str], &str) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            // Above `memory.high` the kernel throttles a process until it all but stops.
            [_, "", path] => ("", &["memory.max", "memory.high"], path),
            [_, names, path] if names.split(',').any(|name| name == "memory") => {
                ("memory", &["memory.limit_in_bytes"], path)
            }
            _ => continue,
        };
        for group in Path::new(path.trim_start_matches('/')).ancestors() {
            let read = |name: &str| {
                fs::read_to_string(mount.join(folder).join(group).join(name)).unwrap_or_default()
            };
            let is_alone = read("cgroup.procs").trim().parse() == Ok(std::process::id());
            let found = files.iter().filter_map(|name| read(name).trim().parse::<u64>().ok());
            let own = found.min();
            limits.extend(own.map(|bytes| if is_alone { bytes } else { bytes / sharers }));
            // In a container of the first version, only this shows the limits of the groups above, which others may share.
            let stat = read("memory.stat");
            let inherited = stat
                .lines()
                .find_map(|line| line.strip_prefix("hierarchical_memory_limit ")?.parse::<u64>().ok());
            limits.extend(
                inherited.filter(|&bytes| own.is_none_or(|own| bytes < own)).map(|bytes| bytes / sharers),
            );
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_high_counts_and_only_a_shared_cgroup_is_divided() {
        let mount = tempfile::tempdir().unwrap();
        fs::create_dir_all(mount.path().join("slice/unit")).unwrap();
        let me = std::process::id();
        for (name, text, limit) in [
            ("slice/unit/memory.max", "900\n".into(), 300),
            ("slice/unit/memory.high", "600\n".into(), 200),
            ("slice/unit/cgroup.procs", format!("1\n{me}\n"), 200),
            ("slice/unit/cgroup.procs", format!("{me}\n"), 600),
            ("slice/memory.high", "1500\n".into(), 500),
        ] {
            fs::write(mount.path().join(name), text).unwrap();
            assert_eq!(cgroup_limit_bytes(mount.path(), "0::/slice/unit\n", 3), Some(limit), "{name}");
        }
    }

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_counts() {
        let mount = tempfile::tempdir().unwrap();
        let files = [
            ("slice/memory.max", "3000\n"),
            ("slice/unit/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ];
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let limit = |cgroups| cgroup_limit_bytes(mount.path(), cgroups, 1);
        assert_eq!(limit("0::/slice/unit\n"), Some(3000));
        // In a container, the path is the host's, and the mount shows only the container's own group.
        assert_eq!(limit("5:cpu:/other\n4:memory:/docker/abc\n"), Some(2000));
        fs::write(mount.path().join("memory/memory.stat"), "rss 0\nhierarchical_memory_limit 1500\n")
            .unwrap();
        assert_eq!(limit("4:memory:/docker/abc\n"), Some(1500));
        assert_eq!(limit("0::/elsewhere\n"), None);
        assert_eq!(total_bytes("MemTotal:       16 kB\nMemFree: 1 kB\n"), Some(16 << 10));
    }
}
