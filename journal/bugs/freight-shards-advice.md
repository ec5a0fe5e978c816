---
status: fixed
---
# freight-shards-advice: the advice on shards could not be followed at 40,000 threads

**How it showed.** The freight solver's README advised 16 shards a thread, and the guide eight for each section. For 40,000 threads, `freight load` refused that: a queue has at most 65,536 shards.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** Neither document named the limit.

**Fix.** Both do now, and so does the C++ header. The code is unchanged, so there is no new test and no cost.
