---
status: fixed
---
# exiting-executor-declines-all: a slow exit held up every call

**How it showed.** The executor's process exited without detaching, and had an exit handler of 8 s. The other programs fell from 34,000 calls a second to 200, and a call took up to 6.1 s.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** No run counts once an exit has begun, so the executor declined each call. But it kept its place, so no other took over.

**Fix.** The executor ends once the exit has begun. It stays only while a call that its own process sent earlier is waiting, since there may be nobody else to answer that. Later calls of that process are not sent.

**Test.** `another_process_takes_over_while_an_executors_exit_handlers_run`.

**Cost.** Calls in exit handlers run at the pace of sections. A call that is sent counts itself in and out.
