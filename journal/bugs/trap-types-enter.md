---
status: fixed
---
# trap-types-enter, trap-stops-curses, others-terminal-torn: a restarted copy 0 and the terminal

**Found by** a model testing the operator's tools. The first two were made by the fix of [others-typing-stops-restart](others-typing-stops-restart.md), which gives the successor of a copy that may have read a terminal of its own, the *trap*.

| how it showed | cause | fix | case |
|---|---|---|---|
| After Ctrl-Z, `fg` and a kill, a program that only looks for Enter stopped at once, with status 0. | The trap always had a line waiting. | It has one only if the predecessor read while it had the terminal, if the real terminal has input, or if a read waits for it. | `trap-types-enter` |
| The successor was stopped for good when it set the terminal's modes. | Its process group is in the background. | It ignores `SIGTTOU`. If the terminal stops it all the same, as for a read of `/dev/tty`, the run fails. | `trap-stops-curses`, `trap-stops-prompt` |
| On another user's terminal the successor got only the rest of the input, with status 0. So it did in 0.2.0. | Reads cannot be watched there, which passed for "none". | It counts as "perhaps". | `others-terminal-torn` |
| If the copy gave the terminal to a group of its own, its reads passed for the shell's. | Made by the first fix, which asked at each look who has the terminal. | A run that has had it keeps it, for this purpose, until it is stopped. | `own-group-torn` |
| With no inotify instance left, a copy that read nothing was not restarted. | Made by the third: the trap needed one too. | It then has no bait, and kills a copy that waits in a read, or for which something is typed. | `no-watch-no-restart` |

**Cost.** On another user's terminal, a copy that is killed before its first read can no longer read after its restart. A successor on the trap is not suspended by Ctrl-Z.

**What is left** is [polled-typing-is-missed](polled-typing-is-missed.md), and [trap-refuses-shell](trap-refuses-shell.md).
