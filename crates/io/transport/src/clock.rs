//! The clock that nodes and programs go by.

use std::time::Duration;

/// The time since the machine started. Unlike [`std::time::Instant`] it runs on while the machine is suspended, so a process
/// that wakes up takes no old message for young.
#[inline]
pub fn uptime() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is valid for the write.
    let result = unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut now) };
    assert_eq!(result, 0, "every Linux has this clock");
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// Names the boot that [`uptime`] counts from. Where the kernel does not tell, each start of a process passes for a boot.
pub fn boot() -> u32 {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    id.get(..8)
        .and_then(|it| u32::from_str_radix(it, 16).ok())
        .unwrap_or_else(|| crate::unique_number() as u32)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const CENTURY_S: u64 = 100 * 365 * 24 * 3_600;
    const IN_NAMESPACE: &str = "HOLDFAST_TEST_WAS_SUSPENDED";

    #[test]
    fn the_boot_has_one_name_while_it_lasts() {
        assert_eq!(boot(), boot());
    }

    /// It runs itself again in a time namespace whose clocks are those of a machine that was suspended for a century.
    #[test]
    fn the_time_that_a_machine_was_suspended_counts() {
        if std::env::var_os(IN_NAMESPACE).is_some() {
            return assert!(uptime().as_secs() >= CENTURY_S);
        }
        let suspended = || {
            let mut command = Command::new("unshare");
            command.args(["--user", "--map-root-user", "--time", "--boottime", &CENTURY_S.to_string()]);
            command
        };
        if !suspended().arg("true").status().is_ok_and(|status| status.success()) {
            return holdfast_known::skip("time namespaces");
        }
        let name = "clock::tests::the_time_that_a_machine_was_suspended_counts";
        let mut again = suspended();
        let output =
            again.arg(std::env::current_exe().unwrap()).arg(name).env(IN_NAMESPACE, "1").output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        assert!(printed.contains("1 passed"), "{printed}");
    }
}
