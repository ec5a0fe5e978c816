---
status: fixed
---
# large-thread-locals: a program with 2 MiB of thread-local variables crashed

**How it showed.** It died of SIGSEGV at its first commit.

**Found by.** A model testing the clients.

**Cause.** The C library takes those variables out of every thread's stack, and the library's threads had 2 MiB in all.

**Fix.** Each thread gets what the C library takes on top of its own stack.

**Test.** `large_thread_locals_leave_the_librarys_threads_their_stacks`.

**Cost.** None.
