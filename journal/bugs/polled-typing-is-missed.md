---
status: fixed
---
# polled-typing-is-missed: a successor that only polled its terminal missed what was read

**Found by** the model that fixed [trap-types-enter](trap-types-enter.md).

**How it shows.** Copy 0 reads only what is waiting at its terminal, and is killed. Its successor finds nothing waiting, goes on, and the run exits with 0.
It takes a terminal of another user, a user with no inotify instance left, or that all the copy's reads came within a look of a Ctrl-Z or `fg`, which is 50 ms as a rule. 0.2.0 had it on every terminal.

**Cause.** The run then cannot tell whether the copy has read, and the system does not show a poll.

**Tried.** A line that always waits made a program that had read nothing see an Enter that nobody typed. Refusing the restart failed runs that read nothing, and that worked in 0.2.0.

**Fix.** The run reads the terminal itself, and gives each copy 0 all of it through a pipe, which it fills before the start. See [commands-act-on-facts](../decisions/commands-act-on-facts.md#runs-input).

**Test.** The case `polled-typing-is-missed`.
