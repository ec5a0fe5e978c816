---
status: fixed
---
# discarded-serve: disks that `force` had discarded acknowledged a write that was then lost

**How it showed.** Two of three disks were missing, and the cluster was forced on from the third. That node went down, the two disks turned up, and they acknowledged a write. When the third returned, the write was gone. This is also the row former-root-returns.

**Found by.** The review of `b30b8ef7`, as the case `discarded-serve`. The project's earlier records had a form of it (L25).

**Cause.** `force` forked the real cluster's logs, and both sides could take writes. Neither side can know of the other while they are apart, so one side's writes had to go. Each of a dozen readings of `force` found another way to the same end.

**Fix.** The real cluster is never forced on.

- `force --out` writes a salvage's file, with a new secret and a mark. The mark is part of the key, so editing it in or out connects to nothing.
- A node that starts with that file copies its directory to `--copy-to`, and runs on the copy. Blocks that cannot be read are copied as damage. The copy is refused under the real file, and is void once the original has changed.
- Nodes and the root's leader ignore an order to force unless they are such copies. Copies refuse every prepare and tell no outcome, and the library lets only a backup attach.
- The backup is marked as salvaged, replaces no file, and is restored only with `--accept-loss`.

What only served writes after a `force` is gone: homes that served before the census ended, "forgotten" outcomes after a `force`, and a restore's doubts and its note in every slot.

**Test.** `a_write_that_disks_acknowledge_after_a_salvage_without_them_stays`, in `testing/sim/tests/suite/salvage.rs`. `crates/cli/tests/commands/force.rs` runs the guide's own lines on real processes, for a lost root and a lost home: the directories stay byte for byte the same, and the cluster returns in full with its disks. `--forces` and `--histories` give the orders to the real cluster first, then salvage, and then hold the real cluster to every write with no excuse.

**Cost.** A lost group now means a stop of the whole cluster, a copy of each directory, a backup, and a restore into a new cluster. A salvage needs every home to answer or be forced on, and its nodes need their usual addresses. Backups have format 3, which earlier releases cannot read; format 2 is still restored. A cluster file may have `salvage = true`, and the wire has a refusal and a field of status more.
