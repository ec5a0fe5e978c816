---
status: open
kind: wrong
summary: On another user's terminal, a restarted copy 0 that reads only what is waiting misses what its predecessor took, and the run exits with 0. So it does if all those reads came just beside a Ctrl-Z or `fg`.
workaround: Give it a file or a pipe.
tests: [`polled-typing-is-missed`](../../testing/cases/cases/polled-typing-is-missed.py)
---
# polled-typing-is-missed: a successor that only polls its terminal misses what was read (open)

**Found by** the model that fixed [trap-types-enter](trap-types-enter.md).

**How it shows.** Copy 0 reads only what is waiting at its terminal, and is killed. Its successor finds nothing waiting, goes on, and the run exits with 0.
It takes a terminal of another user, a user with no inotify instance left, or that all the copy's reads came within a look of a Ctrl-Z or `fg`, which is 50 ms as a rule. 0.2.0 had it on every terminal.

**Cause.** The run then cannot tell whether the copy has read, and the system does not show a poll.

**Tried.** A line that always waits made a program that had read nothing see an Enter that nobody typed. Refusing the restart failed runs that read nothing, and that worked in 0.2.0.

**Test.** The case `polled-typing-is-missed`. It is expected to fail.
