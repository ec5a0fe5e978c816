# Status, and watching a cluster

**The problem.** An operator needs the truth most when the root is down, and scripts act on `healthy`: a rolling
restart that believes a stale "yes" takes out a second replica. The options here were weighed on paper.

**Ask the root, or ask everyone.** The root hears from every node, so one question would do, but its picture is a
report or a timeout old, and gone with the root. So `status` asks every node at once, and counts a replica as caught up
only if it and its leader both say so now. That costs a connection for each node. Measured: 10 ms for three nodes, and
1.02 s for six with one paused. A view is large, so only the root's replicas and about eight others are asked for
theirs. At 1,000 nodes only the text has been tested, on a made-up survey.

**Whose latency.** A probe section from `watch` would not be read-only, and would measure an idle client. The homes see
only the time from prepare to decision. So each try counts its section, from its beginning to its commit, into its compute
node's histogram, and the counts ride on the beat that goes to the root anyway. The root's leader keeps the sum in memory,
so what it gathered since the last survey goes with it: in a run with the root's leader paused, the page showed a second at
zero where the benchmark had counted 1,489 sections.

**What the page found.** Its first run under faults showed a home changing leader every second with nothing wrong. After a
restart, each hand-over to the preferred node failed, because the old leader kept appending and the successor lost its
election. Rate and verification had hidden it.

## Healthy, and refusing writes
`status` said `HEALTHY` with all three disks full, and "2% used" of a space that one job had allocated and not written.

- `healthy` in the JSON means that every home has a leader and all its replicas are caught up, and `restart` and `remove` wait for it.
  Making it false for every refusal would break that meaning. But a replica on a full disk already counted as failed, so it is no longer
  listed as caught up. The other shortages get the verdict `FULL`, and fields of their own.
  That left a script reading `"healthy": true` while full memory refused every write. So the printed field now follows the verdict, and `whole` has the old meaning, which the commands still wait for.
- A home was full while it had fewer free pages than the last try that it refused. But each of a node's homes sees all of the node's free pages, so a section over six homes was refused again and again under `HEALTHY`.
  A refusal now stands for 20 s, unless the home frees pages or its room becomes plenty.
- For allocations we considered having programs report their refusals. One absurd request would then mark the cluster as full, and a
  job that exits at once might report nothing. Attaching would need the root, and add an epoch for each look. So the command
  peeks at the top of each stripe's tree: one read of 2,304 bytes for each home. The live page does not make these reads.
- Those sums said `HEALTHY` of a heap with every second block of 2 MiB freed, which refused 4 MiB. So the command also runs the allocator's own search, by peeks, for a block of about a hundredth of the space.
  A sound heap has that in its first gap. Otherwise it halves the size until one fits, for a second at most, and names the last that did not. A search that runs out of time proves nothing, and reports nothing.
- `give-up` said "Done" if it knew of no node that a group waited for. A group that waited for a hung disk named none. It now asks whether every group has a leader.
