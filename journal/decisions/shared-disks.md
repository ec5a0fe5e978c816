# Several nodes on one small disk

**The problem.** On FUNNEL, three nodes held 4 GiB on one disk of 8 GiB, and threads stopped with `HF_NO_SPACE`. Each node took all the
free room for its own. Their logs grow in step, so their checkpoints fell due together, when the logs had already taken nine tenths of
the room (on paper), and three checkpoints of 1.3 GiB did not fit. Even one would have looked to the other two like a full disk.

| option | verdict |
|---|---|
| Take a checkpoint's room beforehand with `fallocate` | On paper. It gives turns for free, but the logs still overshoot, and a neighbour's turn still looks like a full disk. |
| Divide the disk by the number of nodes on the host | On paper. They may have a disk each, and three reserves do not fit where one does. |
| Tell each other over local sockets | On paper. Any user could lie to them, and network namespaces hide them. |
| **A note in each directory, and a lock on their folder for the turn** | Chosen. The kernel frees both locks at a death, and a missing note only brings back the old behaviour. |

**Sharing the sums was not enough.** A test with 96 MiB a node on 576 MiB kept failing, each time for a reason that a large disk has too:

1. While data is loaded, no checkpoint shows its size yet. The node now tells storage the size of its largest home.
2. Writers can outrun checkpoints for ever. So there is a brake: flushes are spaced so that the room left would last for the checkpoints
   in line. It is off while a base is queued, since that frees room; with it on, a follower's base waited 1.5 s behind its backlog.
3. With a plain lock one node had two turns while another had none. The oldest log now goes first.
4. Room that a log has overshot into was reported as a full disk, a moment before a checkpoint freed it. Writers now wait instead,
   and are refused only if the log has been stuck for a second, or the data leaves no room for a log at all.
5. The first node to start had seen no neighbours, and looked again only after a second, by when the load had filled the disk
   (two runs in 21). It now also looks whenever the free room has fallen by a thirty-second, and 48 runs of 48 passed.

**Measured,** with the incident's sizes: three nodes, one home of 1,365 MiB, a `tmpfs` of 8 GiB, 300 threads for 25 s. One run each on a busy machine.

| | sections/s | p99 ms | slowest ms | least free | |
|---|---|---|---|---|---|
| before | | | | 0 | checkpoints failed, and threads stopped |
| after | 11,879 | 58 | 283 | 703 MiB | verified; logs of 600 MiB each, and one checkpoint always under way |

**The brake was too strict at first** for a node with a disk of its own: it measured the room against the log's limit, which falls while data
is loaded. Loading 4 GiB onto such a disk of 8 GiB, running for 5 s and verifying took 38 s, and 17 s once it measured the real room. On
real machines, leaders that were loading had handed over for a stuck disk, most likely for this reason.

**The test above then failed once,** with a full disk, and passed six times more. Our first guess was the window between the two flushes of a base, and the keeper was made to wait for the second. Fourteen runs on one or two cores
with three or four busy loops beside them all passed, so we staged the keeper's moments one by one instead, on the disk in memory (`moments.rs`). There were four ways to fail, and the log of the failed run does not tell which it was:

| way | cause | now |
|---|---|---|
| The keeper looks between a base's two flushes | A first checkpoint replaces no file, so nothing showed that room was coming. The guess was right, and its fix partial: of 341 entries that fit, it failed from 311 on before, and from 335 on after. | A base that waits for its second flush counts as trimming. |
| A checkpoint is slow | Writers were refused once the log had been stuck for a second (point 4 above), however well the checkpoint was getting on. | They wait for as long as it gets on, and 10 s if it does not. |
| A deleted checkpoint's room comes back late | The scrubber may have it open, or the kernel is still freeing it. The disk then looks smaller by a sixth, and the data seems not to fit. | The capacity moves only as far as a second's measurements agree, unless it moves by more than a checkpoint. |
| The turn lapses | Both waiters went ahead, each found room for its checkpoint, and together they had none. | Each waits 2 s for every neighbour that is ahead of it. |

All four came from one mistake: a passing state of the log was allowed to decide a refusal. [room](room.md) has the design that separates the two.

**Left open.** Nodes in separate containers, or under the systemd unit's dynamic users, cannot see each other's notes.
