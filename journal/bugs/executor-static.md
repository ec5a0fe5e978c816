---
status: fixed
---
# executor-static: one program's call aborted another's process

**How it showed.** A caller had initialised a static before its sections, as the guide says. The executor's process had never used it, met the initialiser in the caller's body, and stopped with the runtime's message.

**Found by.** The review of `b30b8ef7`, as the case `executor-static`.

**Cause.** Only some of the runtime's refusals knew of executors. The others called `stop`. And within an initialiser, which runs for good, even those could not leave.

**Fix.** An executor runs no static's initialiser for another's call: it declines before it takes the guard. All refusals that a body can reach go through `refuse`, which declines in an executor. That includes a pure function that touches the space or begins a section. Such a function is left by a jump, so a lock that it held stays held. Two stops remain, since neither can be left: a thread that exits, and a lack of memory while an exception is being caught. `abort` and a failed `assert` are crashes, as before.

**Test.** `no_refusal_of_a_block_harms_the_executor`, with seven kinds of refusal.

**Cost.** A call that reaches a function's static with an initialiser runs in its caller.
