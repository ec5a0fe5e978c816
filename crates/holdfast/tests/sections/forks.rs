//! What a forked child can do with its copy of a space.

use holdfast::block_on;

use super::*;

#[test]
fn a_forked_child_is_refused_and_does_not_hang() {
    let (_cluster, space) = start();
    let mut open = space.begin().unwrap();
    put(&mut open, at(0), 1).unwrap();
    // SAFETY: the child ends with `_exit`, and the C library keeps its allocator usable across a fork.
    let child = unsafe { libc::fork() };
    if child == 0 {
        // SAFETY: no conditions. It ends a child that hangs.
        unsafe { libc::alarm(20) };
        let results = [space.begin().map(drop), block_on(space.begin_async().commit()), open.commit()];
        let are_refused = results.iter().all(|result| matches!(result, Err(Error::Invalid(_))));
        drop(open);
        drop(space);
        // SAFETY: no conditions.
        unsafe { libc::_exit(i32::from(!are_refused)) };
    }
    let mut status = -1;
    // SAFETY: the pointer is to a live number.
    unsafe { libc::waitpid(child, &mut status, 0) };
    assert_eq!(status, 0);
    open.commit().unwrap();
    assert_eq!(current(&space, at(0)), 1);
}
