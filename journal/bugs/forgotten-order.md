---
status: fixed
---
# forgotten-order: a forced root went back to the replicas that an order had discarded

**How it showed.** A home was forced on and acknowledged a write. Then the root was forced on from a copy that had missed that, and the write was lost.

**Found by.** The review of `b30b8ef7`, as the case `forgotten-order`. The project's earlier records had a form of it (L26).

**Cause.** Both sides of the order were left, and whichever answered the census first became the home.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md).

**Test.** `no_order_is_there_for_the_root_to_forget`, in `testing/sim/tests/suite/salvage.rs`.

**Cost.** As for [discarded-serve](discarded-serve.md).
