---
status: fixed
---
# call-loses-its-place: a call went to the back of the line when it was handed out again

**How it showed.** About one run in 1,000 of `holdfast-sim --calls --regime one-at-a-time` had a call of just over 2 s. We traced four (91001295, 91300924, 91400378, 91400566).
In each, a process's first call had waited for about 0.7 s among plain sections when its executor's sessions ended. Then it needed up to 0.7 s more.
All four have cells whose nodes can afford few packets, so a round trip takes 5 to 40 ms. There a change of the executor's gateway is enough to end its sessions.

**Found by.** A sweep of the simulator.

**Cause.** A call got its age when it reached an executor. So each time that it was handed out again it was younger than all the sections that had come meanwhile, and waited for them. A plain section keeps its age through any fault.

**Fix.** A caller that sends a call again says what time it knew at first (`Call::born`), and the executor gives the call that age. A call that is sent only once is treated as before.
Three of the four runs now keep the bound. The fourth takes 2.24 s, and is among [the misses that remain](plain-beside-callers.md).
Those are no rarer for it, as far as a small sweep can tell: of 500 fresh seeds with `--cells`, two missed the bound before, and three after.

**Test.** `calls::places::a_call_keeps_its_place_in_line_when_its_executor_dies` (2.2 s, now 1.2 s like the sections beside it).

**Cost.** One more byte in a call, and a time in one that is sent again. Nothing that is stored changes. After a fault, plain sections wait for the calls that are older than they are.
A call still gets a new age if its executor hands over in good order, or its caller is fenced.
