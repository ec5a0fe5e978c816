---
status: fixed
---
# trap-refuses-shell: a restarted copy 0 could not be an interactive shell on another user's terminal

**Found by** a model reading the fix of [others-terminal-torn](trap-types-enter.md), which made it.

**How it shows.** Under `su`, copy 0 is `bash -ic PROGRAM`, reads nothing, and is killed. The run fails, and says that the terminal cannot be read again. By reading, so it does after Ctrl-Z and `fg`. 0.2.0 went on.

**Cause.** The copy may have read, so its successor runs in the background, on a terminal of its own. An interactive shell stops itself until it has the real one, which looks like a read of `/dev/tty`.

**Fix.** That of [polled-typing-is-missed](polled-typing-is-missed.md), which deleted the trap. The copy has no controlling terminal, so a shell waits for none.

**Test.** The case `trap-refuses-shell`.
