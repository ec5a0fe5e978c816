---
status: fixed
---
# go-back-attached: a program that stays attached while all nodes go back reads two histories

**Found by.** A model testing the operator's tools.

**How it showed.** Every node was [put back to a snapshot](../../docs/operations/failures.md#going-back-to-snapshots), and a program stayed attached. Its read-only sections then saw half of a section that had been given up, again and again. Release 0.2.0 does the same.

**Cause.** A cache knew a home's feed by its leader's term. Nodes that start twice from the same disks elect leaders of the same terms, and each feed began at 0. So the new leader said that nothing had changed, of pages that it had never served.

**Fix.** A node's feeds begin at the wall clock's microseconds when it starts. No feed grows that fast, so a cursor from an earlier process is too old, which voids its subscriptions as any gap does.
If the clock was set back, or the new term is lower, the cache ignores the notices and goes to the home. No message has changed its form, so programs of 0.2.0 gain that much too.

That was not enough: beside a busy second program, one run in eight was still torn. Stamps recur too, and a cached page may hold for the new stamp with no notice. The root starts above a program's own stamps, but a home may have promised it more, and a read-only key's times are not followed.
No home is ever ahead of the root. So a stamp that is no later than one which a node had vouched for before the ask shows that the nodes have gone back, and the program empties its cache.

**What that left open.** A snapshot or a try that is open throughout mixes what it has read with what the nodes now have. Both are true of its stamp, in different histories.
The nodes cannot tell going back from a power loss, so only the program could. Three prototypes expired every open snapshot at some sign of it. Each ran three times on one node, with the same result each time.

| the sign | a key that may write | a read-only key | after an ordinary restart |
|---|---|---|---|
| none, as today | two histories | two histories | the snapshot goes on |
| a stamp recurs | two histories | expired | it goes on |
| a stamp names an older view than the program has | two histories | two histories | it goes on |
| a node answers after the links to all the root's replicas were down | expired | expired | **expired** |

The first sign misses the usual program, since the root starts above the stamps that it brings. It also comes only with a stamp, and a snapshot's reads wait for none. The second did not show, since the views' versions recur too.
The third is no sign of going back. It ends snapshots at each restart of a single node, and by its rule at each break of the program's own network. They outlast both today, so correct programs would pay for a step that an operator has left out. None was kept.
A sure sign needs a random name for each term of the root, which its log keeps and each answer of a home carries. That changes the log and the messages, and was not built.
A program whose epoch the nodes no longer know may also be refused until it attaches anew. The steps now say to stop every program.

**What fixed it.** [Timelines](../decisions/timelines.md), from level 3. [Snapshots of level 2 have none](go-back-at-level-2.md), so the steps still say to stop every program before going back to those.

**Tests.** `going_back::` on real processes, `timelines::` in the simulator, and the model `timelines`.

**Cost.** Up to 7 more bytes for each place in a feed that a message names: one in an answer that subscribes, and in a notice two and one for each change.
