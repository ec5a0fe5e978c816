---
status: fixed
---
# gdb-misses-far-element: `print` could not reach an element of a far vector

Found by a model testing the clients. `print roads[150000][1]` said only "Error while executing Python code".

**Cause.** `print` fetches the page that gdb's error names. libstdc++'s `operator[]` for gdb is Python code, whose error goes to the command's output, and gdb drops the captured output of a command that fails.

**Fix.** An inner command catches the failure, so the output is kept. It costs nothing.

**Test.** `gdb_follows_plain_pointers`.
