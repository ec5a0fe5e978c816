---
status: fixed
---
# unwritable-disk-stops-recovery: one hung disk holds up a recovery, although disks are trusted

Found by [staging more faults](../runs/check-of-ordinary-faults.md) in the simulator.

**How it showed.** Six nodes with `trust-disks` lost power and came back. One disk hung a second after its node had started. After 15 s the root still did not serve, although four of its five disks were sound.

A disk with no room for a vote does the same. There the cluster went on once that node was stopped, or room was made, and had lost nothing.
We first took that for the effect of any full disk. But it needs the simulator's segments of 4 KiB: with the real sizes, all of 16 stagings recovered.

**Cause.** The election waited for the vote of every trusted disk whose node answered. And if the hung disk had the best log, the others waited for it to stand.

**Fix.** An account says whether a flush has been 2 s overdue within the last 20 s. The election is held without such disks, if the other trusted ones are a quorum.
That is the same as if their answers had been lost, which the model already allows, so it has no new state.

Letting such a node fall silent would have needed no field. We turned that down on paper: where all disks are that slow, each candidate would vanish while it flushed its vote, and another would stand.

**Tests.** `trusted_disks_recover_beside_one_that_cannot_be_written` and `so_they_do_beside_one_that_hangs_once_its_node_has_started`, in the simulator's `downtime.rs`.
