---
status: fixed
---
# fenced-by-own-write: a large section on a narrow link got its program fenced

**How it showed.** A section that took over 3 s to send, such as 16 MiB at 20 Mbit/s, got its own program fenced, in every try. It never committed, and nothing of it appeared.

**Found by.** The review of `b30b8ef7`, as the case `fenced-by-own-write`. The project's earlier records had a form of it (H14).

**Cause.** The coordinator handed all its prepares to the transport at once. Its beats queued behind them: in the outbox, the socket's buffer and the network.

**Fix.** Bulk stays in the coordinator (`backlog.rs`), and leaves in pieces that the node acknowledges. A window keeps the queue on the way at about 100 ms. Messages to one node keep their order, except that
beats, stamps, echoes and the question who leads go ahead. To the protocol that is a slow message, so the rules for echoes and fences are as they were. The simulator runs the same code.

Two other cures were turned down on paper. A connection for beats, or small socket buffers, would not get past a long queue in the network, which narrow-link-in-cells has. And to count arriving bytes as beats
would put off a dead program's fence for as long as its kernel had something to send.

A first window was what had been acknowledged in the last 100 ms. Receipts that came in bursts made it grow without end, so it now goes by the round trips.

Stamps no longer show that a program's small sections wait behind its bulk. So that wait now counts towards the verdict that it limps, and the queue of its own pieces does not.

**Test.** In the simulator's `starved.rs`: `a_large_section_does_not_get_its_own_program_fenced`, `an_upload_fills_its_link_and_keeps_the_queue_short`, `a_large_section_commits_over_a_wide_link_that_is_late`,
`a_large_section_commits_though_a_whole_window_of_it_is_lost` and `a_program_whose_small_sections_wait_behind_its_bulk_yields_to_the_others`. The tests in `pieces.rs` are of the receiver.

**Cost.** Two new messages, in wire version 38. Bulk is copied twice more. A window starts at 16 KiB, after half a second without bulk and every 5 s, so 128 KiB take three more round trips and 16 MiB ten.
[Late links](late-link-cold-windows.md) keep their windows for longer, and pay the most. On one crowded machine, `rewrite --whole-pages` cost its program 13% more CPU for a section, by the medians of six runs each way. Its rate varied far more between runs than with the pacing.
A node keeps up to 64 MiB of unfinished messages for each program, for 5 s. What waits for a node that sends no receipt for 5 s is dropped.

**What is not paced.** Prepares and calls under 4 KiB, the first 128 KiB of larger ones in each second, and what nodes send. The answers to a program's beats can still wait behind large reads. That delays its commits, and does not stop its beats.
