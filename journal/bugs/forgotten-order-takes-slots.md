---
status: fixed
---
# forgotten-order-takes-slots: discarded replicas took back a slot from an intact home

**How it showed.** In the model of the census, whose test demanded the loss: a write at an intact home that was away was lost.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L27.

**Cause.** A home that was sure of its slots served after two seconds, without waiting for the others. Replicas that a forgotten order had discarded were sure too.

**Fix.** No home serves until every home has answered. The early resumption is removed from the code and the model. A cluster is no longer forced on: see [discarded-serve](discarded-serve.md).

**Test.** `a_forgotten_order_costs_no_slot_that_its_survivor_gave_away`, in the model, and `no_home_serves_while_another_is_away`, in `testing/sim/tests/suite/forced.rs`.

**Cost.** None beyond salvage's own, since a backup needs every home anyway.
