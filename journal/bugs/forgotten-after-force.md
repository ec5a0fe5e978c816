---
status: fixed
---
# forgotten-after-force: after `force`, every earlier abort was `HF_FORGOTTEN`

**How it showed.** `hf_outcome` and calls lost their answers, at all homes.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O6.

**Cause.** No witness could tell a no from a yes that had been lost.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md). So its witnesses lose nothing, and a salvage's tell no outcome at all.

**Test.** `an_order_to_force_the_witness_on_makes_it_forget_no_commit`, in `testing/sim/tests/suite/doubts.rs`, and `an_order_to_force_the_witness_on_loses_no_call`, in `calls/traps.rs` beside it.

**Cost.** As for [discarded-serve](discarded-serve.md).
