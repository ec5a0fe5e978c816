---
status: fixed
---
# acquire-gives-up-early: the guide promised a wait without end

**Found by.** A model, in its check of the library at release 0.4.0.

**How it showed.** 40 threads of one program took a lock in turn. Over a hundred calls of `acquire` gave nothing after their second, though the lock had changed hands five times meanwhile. The guide said that nothing meant a lock that "stays held for all of `wait`".

**Cause.** Threads in their process's line kept one deadline, while those that watched the lock began their wait anew at each release. The second is [the bug](wait-never-times-out.md), and only it made the sentence true.

**The fix.** Every wait now has one deadline, and the sentence says so. A wait that went on for as long as others take turns would have no time limit at all. To notice a stuck holder, give `acquire` a time limit for the holding.

**Test.** `every_wait_gives_up_beside_a_line_that_changes_in_each_try`.

**Cost.** A contended `acquire` gives nothing in cases where it used to wait on.
