# one-wrong-replica-halts: one replica that differs stops its group for good (open)

**Found by** a model reading the journal.

**Cause.** A group [halts](halting.md) when its replicas differ under valid checksums, even if two of three agree. At the root, that ends the cluster. Only a salvage or a restore goes on from there.

**Why it is open.** Letting the majority win could destroy the only right copy, which is why groups halt. No other rule was tried.

**Test.** `two_replicas_that_agree_go_on_beside_one_that_differs`. It is expected to fail.
