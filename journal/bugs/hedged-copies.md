---
status: fixed
---
# One copy of a program got the other's answer

**How it showed.** In the case `hedged-copies` a program with hedged connections is snapshotted, and the network gives the link to one copy and the hedges to the other. A read returned `HF_OK` with the word that the other copy had asked for.

**Found by.** The review of `b30b8ef7`, as the case `hedged-copies`. The project's earlier records had a form of it (A1).

**Cause.** Requests and asks for stamps were merely counted, so copies gave different ones the same id. Only the connection's name kept the answers apart, and a hedge speaks under its link's. A stranger who repeats the node's records to a copy does the same harm without hedges. An old stamp, taken so, gives a stale snapshot.

**Fix.** The lane gives its coordinator 64 fresh bits whenever it has taken requests or woken up. They are the upper half of each request's id, and are mixed into the token of each ask for a stamp. They come from the kernel and the wall clock, never from memory.

**Test.** `a_copy_takes_no_answer_and_no_stamp_that_was_meant_for_the_other` in the simulator.

**Cost.** Wire version 37. Up to two `getrandom` calls in each round of a lane, and some 14 more bytes in each request and each answer.
