---
status: open
kind: crashes
summary: A node whose queues of messages, calls and streams all fill at once can pass its memory limit. It then exits with a message, or its cgroup kills it. It starts again.
workaround: Set `--memory-limit` some budgets below the hard limit.
tests: [`the_calls_that_wait_are_within_the_budget`](../../testing/sim/tests/bounds/main.rs)
---
# caps-exceed-budget: a node's queues are not parts of its memory budget

**Fixed for the fixed sizes. Open for the sum.**

**How it showed.** By reading. Each home let 256 MiB of calls wait, and a node 192 MiB of outgoing messages, whatever its limit. With a budget of 1 MiB, a leader held 20 MiB of calls.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H10.

**Cause.** Each queue has a cap of its own, and nothing adds them up.

**Fix, as far as it goes.** Both caps now follow the budget: all homes' calls take one budget, and at least 4 MiB each, and messages take three quarters of it, and at least 24 MiB. A node that the system refuses memory [exits with a message](start-exceeds-memory.md), and starts again.

**Why the rest is open.** Old versions, the log and unflushed batches can already take more than the budget between them. To fit the queues in as well, each would get a few hundredths of it, or all would need one account, which a full queue of calls could then keep from the log. Neither was tried.

**Test.** `a_small_node_lets_few_calls_wait`, in the simulator's `bounds`, and the transport's `peers_that_have_stopped_reading_take_no_more_than_the_budget`. The open part: `the_calls_that_wait_are_within_the_budget`, which is expected to fail.

**Cost.** Calls and messages beyond the smaller caps are dropped, and sent again. With the usual budget and twelve homes on a node, a home lets 20 MiB of calls wait.
