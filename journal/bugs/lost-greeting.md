---
status: fixed
---
# A dial waited ten seconds for a machine that had been reset

**How it showed.** In the case `lost-greeting` a leader hangs, and its machine is reset. Once the cluster was healthy again, a program's section took 6.6 s.

**Found by.** The review of `b30b8ef7`, as the case `lost-greeting`.

**Cause.** The program had dialled around its mute link, and the hung machine's kernel had taken the connection and the hello. With nothing in flight, nothing showed that the reset had wiped that connection out. So the dial waited out its 10 s, and no other was made.

**Fix.** A dialled socket has keepalive probes each second until it is a link. The first one after the reset is refused, and the dial begins anew.

**Test.** `a_dial_that_waits_for_a_greeting_finds_that_the_machine_was_reset` in the transport.

**Cost.** One probe a second for each idle hedge, and for each dial to a paused node.
