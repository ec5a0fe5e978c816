# small-homes-move-slowly: thirty homes take 40 s to move, however small (open)

**How it shows.** Eight of 420 seeds with `--cells --nodes 30` [were not whole 30 s after a storm](checks.md#fresh-seeds-on-trailing-prepares-and-dormant-groups). In each, the planner was still ordering moves when the time ran out.

**Cause.** In 884210034 the storm's operator replaces all 30 nodes by six. Two homes may copy at a time. Each holds its place until all three newcomers vote, which takes 2.7 s there, since the voters are swapped one by one.
Fifteen such turns are 40 s. No home is short of a voter meanwhile.

**Why it is open.** The allowance counts homes, and not bytes. Letting small homes move together would mend this, but it would also bunch their hand-overs, and changes the order of every repair. No promise bounds the time of a move.

**Test.** `open::thirty_small_homes_move_to_new_nodes_within_30_s`, which is expected to fail. Its links and disks take 16 ms; with 5 and 10 ms, empty homes move in time. It first demands that the move ends.
