---
status: fixed
---
# commit-chases-clocks: a commit waited for ever newer stamps

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it showed.** One simulated commit waited 5 s while 90 asks for a stamp were answered. In a slow cell of real machines, commits took up to 3.8 s.

**Cause.** A commit waits for a stamp that vouches for each home's newest clock reading, if that is over a second newer than the last. With trips of over 250 ms every reading is, and the commit worked out anew each time which stamp to wait for.

**The fix.** It chooses the stamp once, when it has heard from all its homes. It still echoes only readings that are vouched for, so the fence's rule is unchanged.

**Test.** `a_commit_does_not_chase_its_homes_clocks`.

**Cost.** A prepare may carry an older echo, which its home then asks about. With trips of 700 ms, some tries at two homes were aborted with no conflict, probably for that reason. That was not traced.
