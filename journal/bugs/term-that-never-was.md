---
status: fixed
---
# A wrong term in a prepare locked a line for good

**How it showed.** In the simulator one bit flips in the term that a program remembers of a home. The try's other participant kept its lines locked, through restarts too.

**Found by.** The review of `b30b8ef7`, in the simulator.

**Cause.** A leader that is asked about a prepare for a later term must take itself for deposed, and say nothing. If that term never comes, nobody ever answers.

**Fix.** Such a leader logs that the try is ruled out, and says "aborted" once the entry has committed. A deposed leader's entry cannot commit. Merely showing that it still leads would not do, since the term may yet come and the prepare with it. So every later leader takes the entry over, and gives no vote.

**Test.** `a_term_that_never_was_locks_no_line_for_good` and `a_prepare_that_names_a_future_term_gets_no_yes_when_that_term_comes`.

**Cost.** Disk format 18: one more command, and a key in the books until its epoch has ended.
