# A tester's check of voting before the replay

The tester wrote none of [that code](../decisions/vote-before-replay.md). All ran on real processes, in unoptimised builds, on four cores of a machine with a load of 90 to 250. So the times show only that nothing waited for a replay.

## Method
Three nodes with four homes and 320 MiB of data, so that each start deferred its replay by default. A preloaded library held the reader's thread still, for all files or for the log alone, which stood in for a replay of minutes.
Two `holdfast chaos record` processes and a `bench rewrite --whole-pages --ledger` ran throughout. Each run ended with `chaos check` and `--verify-only`.
A *probe* is a new program that commits for one second, just after a fault. The recorders' faults were not declared, so the checker judged saved data, order, fences and outcomes, and no time bound.

## Promises
They are from [failures.md](../../docs/operations/failures.md), [recovery.md](../../crates/core/replication/recovery.md), [upgrades.md](../../docs/operations/upgrades.md) and [paging.md](../../crates/core/pages/paging.md).

| promise | what was done | result |
|---|---|---|
| A restarted node votes within seconds, and a second failure then stops nothing. | While one replayed, another was killed, and each other one paused. | Held. It voted after 0.1 to 0.6 s, and each probe committed. |
| A kill at any time costs no write. | Five kills in a row, 0.1 to 1.5 s after each start. Two minutes of random kills, pauses, stalled replays and damage. | Held. |
| If all restart, they wait for every replay. | All killed, with one replay or all three held. | Held. `status` gave a wrong cause: finding 2. |
| Damage that is found late costs no confirmed write. | The replayer had damaged checkpoints, or a damaged log. It and the leader alone logged the newest writes. The leader then came back empty, with the third node either restarted or only woken. | Held. The node started once more, lent its entries and was repaired. With the third restarted that took `give-up`, as documented. |
| An old disk catches up before it votes. | An old copy beside a kill. An old copy beside a node that was behind, with the leader dead. | Held. The first took copies, and the second blocked until the leader was back. |
| A full disk only delays a node. | Its own log filled the disk during a replay. Another file did, and the node was restarted so. | Held. |
| A node that lacks memory says how much it needs. | A start with a third of it. | Held. |
| `restart` takes the next node only when all have caught up. | The first node's replay was held for 12 s. | Held. |
| `backup` and `remove` work meanwhile. | A backup with one node dead and one replaying. On five nodes, `remove` of another node and of the replayer, and a return after its replicas had been rebuilt. | Held. The backup was not restored. |
| `holdfast run` goes on from the last run's disks. | A run with 400 MiB was killed with all its nodes. | Held. |
| 0.3.0's directories open, and it reads all that is written before `--finish`. | Upgrade under load. Back to 0.3.0, one node from the middle of a replay. A replayer under a leader of 0.3.0. `--finish` during a replay. | Held. |
| A start needs no more memory than the node had. | Data of 2.4 and 3.3 times the memory, with the second kill, late damage, an old copy, all restarted, random faults, and heavy writes during a held replay. | **Broken** by the last: finding 1. |

`holdfast chaos` also passed on six nodes with `--replay-first-bytes 0`, through `kill-leader`, `kill-all`, `old-disk`, `damaged-disk`, `newest-away`, `latent-damage` and `twin`. Its slowest section took 0.66 s.

No run lost a write or gave a wrong answer.

## Findings
1. **A node with cold pages could log so much during its replay that it never started again.** It cannot fold until the replay ends, and entries that are only on its disk counted for no memory.
   With 160 MiB of data, a limit of 80 MiB and 45 s of writes, it logged 700 MB, ran out of memory, and then refused to start with less than 542 MiB.
   Such a node now logs a sixteenth of its memory at most, and then stays behind. `a_replaying_node_logs_no_more_than_its_memory_can_replay` fails without that.
   The price is [cold-replayer-stays-behind](../bugs/cold-replayer-stays-behind.md).
   Taking no entries at all would be simpler, but would take the vote from just the nodes that have most to replay. The bound counts bytes of entries and begins anew at each start, so tiny scattered writes or many kills in mid-replay might still outgrow a node that was nearly full. Neither was tried.
2. **`status` blamed a firewall for a replaying node** that no leader had found, or said to start nodes that ran. That also happened in a cluster that served, if the node's replicas had been moved meanwhile. It now says that the node is replaying.

Left as they are:

- A replaying node that votes is shown as "catching up". Beside a dead node, `status` then says that "commits there may wait", though they do not.
- A copy for a replaying replica goes through its file. The log says "caught up" before that has been read back, and until then the replica does not vote.

## The simulator's guard
"A replay fails on a sound disk" was right to accept `RotWhileDown`, which is noted only where a damaged disk is put in place. But any damage, on any node, switched the guard off for the rest of the run.
It now asks whether that very machine's disk was damaged. `never_seen` may skip the three events of replays: no run without `--replays` can reach them, and `seeds_with_slow_replays_and_late_damage_pass` demands each.

## Not checked
Cells, a real power loss, the made-up next release's `upgrades.rs`, and any directory of over 1.2 GiB.
