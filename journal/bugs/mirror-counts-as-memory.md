---
status: fixed
---
# mirror-counts-as-memory: idle mirrors took the program's memory

**How it showed.** In a space of 1 GiB, after all sections had ended. Under a `ulimit -d` of 8 GiB, the program's own `malloc` of 2 GiB failed. And `mlockall` made 2,079 MiB resident, against 31.
It came with [the mirrors](ptr-part-retry.md).

**Found by.** A model that tested the C++ interface, on real processes.

**Cause.** A mirror is writable from end to end, and up to 64 were kept for later sections. Their allowance heeded only `ulimit -v`.

**Fix.** No mirror is kept: each is unmapped when its section ends. Those of open sections get a quarter of `ulimit -d` at most. [They still count in full](open-mirror-counts-as-memory.md).

**Test.** `no_mirror_outlasts_its_section` and `mirrors_leave_the_program_most_of_its_data_limit`.

**Cost.** Every writing section that uses `->` makes eight more system calls, and has a page fault for each page that `->` touches. In a few runs on a very busy machine, a section with one `->` took
771 to 860 µs of processor time against 657 to 725 on one thread, and 315 against 170 on 32 threads. Under `ulimit -d`, [a whole may be refused](ptr-whole-refused.md) as under `ulimit -v`.
