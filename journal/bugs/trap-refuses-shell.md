---
status: open
kind: crashes
summary: On another user's terminal, or after Ctrl-Z, a run fails in place of restarting a copy 0 that is an interactive shell, as in `bash -ic`, although it has read nothing. New in 0.3.0.
workaround: Give the run `</dev/null`, or leave out `-i`.
tests: [`trap-refuses-shell`](../../testing/cases/cases/trap-refuses-shell.py)
---
# trap-refuses-shell: a restarted copy 0 cannot be an interactive shell on another user's terminal (open)

**Found by** a model reading the fix of [others-terminal-torn](trap-types-enter.md), which made it.

**How it shows.** Under `su`, copy 0 is `bash -ic PROGRAM`, reads nothing, and is killed. The run fails, and says that the terminal cannot be read again. By reading, so it does after Ctrl-Z and `fg`. 0.2.0 went on.

**Cause.** The copy may have read, so its successor runs in the background, on a terminal of its own. An interactive shell stops itself until it has the real one, which looks like a read of `/dev/tty`.

**Why it is open.** With the real terminal, a successor can get the rest of a torn input, which is worse. Nothing else was built.

**Test.** The case `trap-refuses-shell`. It is expected to fail.
