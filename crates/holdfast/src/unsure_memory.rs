//! Reading this process's memory where it may have been unmapped.

/// Fills `into` from `address`, as far as that memory can be read. Returns how many bytes it has copied.
pub(crate) fn read(address: usize, into: &mut [u8]) -> usize {
    let local = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    let remote = libc::iovec { iov_base: std::ptr::without_provenance_mut(address), iov_len: into.len() };
    // The process's own id names its first thread, which may have ended.
    // SAFETY: the kernel writes only to `into`, and checks the other range.
    let copied =
        unsafe { libc::process_vm_readv(libc::gettid(), &raw const local, 1, &raw const remote, 1, 0) };
    copied.try_into().unwrap_or(0)
}
