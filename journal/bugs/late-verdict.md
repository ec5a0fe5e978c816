---
status: fixed
---
# late-verdict: `status` took over 5 s to say that the root's leader loses its large packets

**Found by** a model [checking ordinary faults](../runs/check-of-ordinary-faults.md#on-real-processes): 5.6 s, with cells.

**How it showed.** In the simulator, with nine nodes in cells, it took 8 to 15 s at six of twelve moments. The root passed back and forth between that node and another about twice a second.

**Cause.** A leader believes failures only of a node that it has heard for 2 s, and none lasted that long.

**Fix.** A new leader also believes them of a suspect that it has inherited, if it has heard that node ever since its election. The twelve now take 2.3 to 4.4 s.

**Cost.** A suspect that wakes from a pause just as the root changes its leader may count as out of reach for 2 s.

**Test.** `the_roots_leader_is_soon_known_to_lose_its_large_packets`.
