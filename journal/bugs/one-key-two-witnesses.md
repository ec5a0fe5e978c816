---
status: fixed
---
# one-key-two-witnesses: a withdrawn key vouches for itself

**Found by** a model reading the fix that let old cluster files attach again.

**Cause.** A program waits for two witnesses ([attach-to-withdrawn-node](attach-to-withdrawn-node.md)). At first they needed different keys, which shut out an old file where all nodes share one.
Then a node that was added later counted whatever its key, and the program could not tell such a node from one that the impostor has made up. Release 0.3.0 believed the first node alone.

**Fix.** Two nodes with one key are two witnesses only if the program's own file puts them on different machines. A link proves one role of its key, so the program cannot tell a key that all nodes share from one machine's.

**Cost.** If all nodes share one granted key, and only one machine of a program's file is still there, that program is refused until it gets a new file. The changelog has the step.
