---
status: fixed
---
# catch-up-floods-link: a node that needed a copy never caught up over a narrow link

**How it showed.** Three nodes with the default timings and no program. One needs copies, and its incoming link carries 10 to 50 Mbit/s. After 80 s no home had caught up, though the link had carried
five to nine times the data. The cluster served, but stayed `DEGRADED`, and `replace` did not end. Nothing was lost or wrong.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** There were two.

1. After 0.5 s without an acknowledgement a leader sent its whole window again, 2 MiB, though the first parts still queued for the link. New parts then waited behind the repeats, which caused more repeats. After 5 s the copy was given up.
2. A node takes one large copy at a time, and refuses the others when their first parts have arrived. Each waiting home offered its 256 KiB again 0.2 s later.

**Fix.** In place of the repeat the leader sends a probe: an empty part of a copy that does not exist. A follower has always refused such a part by its id. The window is sent again only if that refusal comes
with no acknowledgement before it, since the parts are then no longer on their way. And a copy's first part is a sixteenth of a chunk, 16 KiB. No format changed, and only the leader's side.

**Test.** In the simulator's `outrun.rs`, `parts_that_queue_for_a_narrow_link_are_not_sent_again` and `homes_that_wait_for_their_turn_leave_a_narrow_link_to_the_copy`. Both fail without the fix.
`parts_that_are_lost_are_sent_again_within_the_same_copy` guards the repeat.

On real processes, with `tc tbf` and a queue of 50 ms on the node's incoming link. The machine was crowded, and each cell under "now" is one run.

| node | Mbit/s | homes | MiB | the link needs | before, in 80 or 90 s | now | the link now carries |
|---|---|---|---|---|---|---|---|
| empty | 10 | 3 | 24 | 20 s | no home done | 43 s | 52 MiB |
| empty | 20 | 3 | 24 | 10 s | no home done | 18 s | 43 MiB |
| newcomer of `replace` | 20 | 3 | 24 | 10 s | one at most | 31 s | 58 MiB |
| intact, but far behind | 50 | 12 | 96 | 16 s | no home done | 32 s | 181 MiB |
| empty | 100 | 48 | 96 | 8 s | two done | 27 s | 297 MiB |

**Cost.** A part that was really lost is repeated one round trip later than before, or 0.5 s more for each probe or refusal that is lost too. A home of 16 to 256 KiB takes one more round trip to copy.

**What is left.** A real link whose queue overflows still carries two to three times the data. That was not traced. The waiting homes' offers are a part of it, and the transport's
[hedged connections](narrow-link-repeats-reads.md#what-is-left) are the likely rest. A copy is still given up if 5 s pass without a word of it, so a link must carry a part of 256 KiB, and all that queues before it, in that time.
