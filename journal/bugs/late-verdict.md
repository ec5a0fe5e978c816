---
status: open
kind: slow
summary: With cells, `status` can take 7 s, not 5, to say that the root's leader loses its large packets.
workaround: Nothing is needed.
tests: [`a_verdict_is_as_prompt_if_the_suspects_reports_have_gaps`](../../testing/sim/tests/suite/reach.rs)
---
# late-verdict: `status` took over 5 s to say that the root's leader loses its large packets

**Found by** a model [checking ordinary faults](../runs/check-of-ordinary-faults.md#on-real-processes): 5.6 s, with cells.

**How it showed.** In the simulator, with nine nodes in cells, it took 8 to 15 s at six of twelve moments. The root passed back and forth between that node and another about twice a second.

**Cause.** A leader believes failures only of a node that it has heard for 2 s, and none lasted that long.

**Fix.** A new leader also believes them of a suspect that it has inherited, if it has heard that node ever since its election. The twelve now take 2.3 to 4.4 s.

**Cost.** A suspect that wakes from a pause just as the root changes its leader may count as out of reach for 2 s.

**Test.** `the_roots_leader_is_soon_known_to_lose_its_large_packets`.

## What is left
Under other seeds, three moments of twelve took 6.2 to 7.3 s. The root had another leader after 0.8 s at most, and kept it. Two runs were traced. In the first, the testers had reported their failed dials after 2.5 s.
But the leader believes those only of a node that it has heard for 2 s, and in both runs it took the suspect for steady only just before the verdict. Probably the suspect's reports wait behind its large packets.

No fix was tried. Believing failures of an unsteady node would convict those that have just been paused.
`a_verdict_is_as_prompt_if_the_suspects_reports_have_gaps` tries seeds until one misses, and is expected to fail.
