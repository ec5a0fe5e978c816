---
status: fixed
---
# bare-start-spoils-trust: one start without its volume cost a disk its trust

**Found by** a model testing the operator's tools.

**How it showed.** Under `trust-disks`, one machine died. At once another node started without its volume, and later with it. A home with two whole, current disks stayed without a leader.

**Cause.** The leader logged the admission of the bare directory, which nobody was left to commit. A disk is trusted only if every pending change names it too, and [the model needs that](../decisions/trusted-disks.md#what-else-the-model-demanded).

**Fix.** Where disks are trusted, a leader admits another directory only once a quorum has answered it since that one appeared.

**Cost.** Such an admission waits for a heartbeat. If the third member dies within that round trip, the group waits for it, as it does if it dies a moment later and the bare directory has taken over.

**Test.** `trust::a_start_without_the_volume_beside_a_dead_machine_costs_no_trust`.
