---
status: fixed
---
# small-homes-move-slowly: thirty homes took 40 s to move, however small

**How it shows.** Eight of 420 seeds with `--cells --nodes 30` [were not whole 30 s after a storm](../runs/checks.md#fresh-seeds-on-trailing-prepares-and-dormant-groups). In each, the planner was still ordering moves when the time ran out.

**Cause.** In 884210034 the storm's operator replaces all 30 nodes by six. Two homes may copy at a time. Each holds its place until all three newcomers vote, which takes 2.7 s there, since the voters are swapped one by one.
Fifteen such turns are 40 s. No home is short of a voter meanwhile.

**Fix.** A home of up to 8 MiB gives its place up while it has several learners. They are full long before their turns come. The staged move now takes 26.7 s.
Giving it up only at the first swap took 30.6 s. A repair has one learner, so its order is unchanged.

**Cost.** The hand-overs of small homes come closer together.

**Test.** `open::thirty_small_homes_move_to_new_nodes_within_30_s`. Its links and disks take 16 ms.
