# No process waits for its log

**The problem.** The nodes' log collector stopped reading. Within a minute of the pipes filling all nodes froze, since the protocol's thread wrote its own counters.
With its log on a full disk, a replaced node exited with 101 instead of 3, because `eprintln!` panics; a supervisor would have restarted it with its old disk.
In a program, `HOLDFAST_LOG_SLOW_MS` wrote from sections and from the lane, where a closed pipe also raises SIGPIPE.

| option | verdict |
|---|---|
| Make standard error non-blocking | The flag belongs to the open file, which the shell and the program share. It also does nothing for a hung disk. |
| `poll` before each write | Another writer can fill the pipe in between, and files always poll as ready. Kept only for a process that has no thread or memory left. |
| `tracing-appender` | The library needs a thread that takes no signals, a queue that works in a forked child, and a flush at `exit` with no guard to drop. That was most of the code. |
| A bounded queue and one thread, `transport::log` | Chosen. The thread starts with the first line, so a program that logs nothing has none. |

Everything goes through it: `tracing`, the commands' warnings and last error, usage errors, panics, and the slow log. Clippy refuses `eprintln!` in the command.
`up` and `watch` print their one announcement from a thread, since their standard output is usually the same log.

**What it costs.** Nothing on a commit's path. A process that is killed loses the lines still in its queue, which are microseconds' worth while the log works. An exit may wait 2 s.

**Left as it is.** A command's result on standard output still waits for its reader, as `status | less` needs. So do the last words of a program that the plain-pointer runtime is about to abort.

The tests are in `crates/cli/tests/commands/logs.rs`.
