---
status: fixed
---
# down-wrong-pid: `down` killed a bystander

**How it showed.** `holdfast up` ran in a container whose folder was shared with the host. `holdfast down` on the host killed another process, and then hung.

**Found by.** The review of `b30b8ef7`, as the case `down-wrong-pid`.

**Cause.** It signalled the number in `up.pid`, which means something only in the container.

**Fix.** `down` sends no signal. It empties the file, which `up` looks at twenty times a second, and waits for the lock for a minute at most.

**Test.** `down_signals_no_process_by_the_number_in_the_file`, in `crates/cli/tests/commands/up.rs`.

**Cost.** An `up` that is suspended from its terminal is no longer woken. It stops once it is resumed, and `down` says so.
