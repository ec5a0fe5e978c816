---
status: fixed
---
# revocation-dies-with-machine: a revocation was lost with one machine

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** One of three machines had three of the five nodes. It was cut off while the operator revoked a key from there, and was then replaced. The key worked again, for good.

**Cause.** That of [revoked-key-commits](revoked-key-commits.md): most nodes can be on one machine.

**Fix.** The same, at the same cost. The root has at most one replica on each machine.

**Tests.** `no_key_counts_as_withdrawn_while_most_of_the_root_is_out_of_reach`.
