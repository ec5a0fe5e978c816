---
status: fixed
---
# retry-outlasts-timeout: a retry had a timeout for each of its steps

**Found by.** A model, in its check of the commit protocol and the client at release 0.4.0.

**How it showed.** While no node answered, `hf_retry` of a recent section took 4.5 s with a timeout of 3 s.

**Cause.** The program took itself to limp, and waited half its timeout for the right to claim, which a read-only try does not need. The new moment then had a whole timeout of its own.

**The fix.** A retry and the choice of its moment share one deadline, and a read-only try waits for no such right.

**Test.** The case `retry-outlasts-timeout`.

**Cost.** None.
