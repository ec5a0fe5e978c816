//! Keeping `pthread_cancel` out of the library.
//!
//! A cancelled thread unwinds from its next cancellation point. Waking a lane is one, as are opening a file and sleeping.
//! Unwinding through the library would end the process, so the cancellation waits until the call has returned.

use std::ffi::c_int;

const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
}

/// Runs `work`, in which the thread cannot be cancelled.
pub fn uncancellable<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(c_int);
    impl Drop for Restore {
        fn drop(&mut self) {
            pthread_setcancelstate(self.0, &mut 0);
        }
    }
    let mut restore = Restore(0);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut restore.0);
    work()
}
