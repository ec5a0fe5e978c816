---
status: fixed
---
# silent-forced-root: a forced root that nobody had heard of took over later

**How it showed.** The root was forced on from a node that died at once, and the others went on. When it returned, a write that was made after the last `force` was lost, though its disk was whole. This is also the row unheard-forced-root-takes-over.

**Found by.** The review of `b30b8ef7`, as the case `silent-forced-root`. The project's earlier records had a form of it (L28).

**Cause.** Nodes follow any later branch of their history, and this one had forgotten an order to force a home on.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md).

**Test.** `a_node_that_was_told_to_go_on_as_the_root_and_fell_silent_undoes_nothing`, in `testing/sim/tests/suite/salvage.rs`, and `a_root_that_was_told_to_go_on_while_nobody_heard_never_takes_over`, in `identity.rs` beside it.

**Cost.** As for [discarded-serve](discarded-serve.md).
