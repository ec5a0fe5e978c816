# Misses of real runs, staged again

Real runs left misses of the time bounds that had no test, and mostly no logs. A model staged each, or looked for the open bug whose test has the same conditions.
The simulator's crowded machine makes every process wait for a core after each round. It has no kernel, no shared disk and no process that is slow to start. So a test that passes does not explain the real run.

| what was seen | result | test |
|---|---|---|
| [Single sections and calls of over 2 s](../bugs/unexplained-on-real-machines.md), at or near full load | Not staged by itself. [overload](../bugs/overload.md), [stall-at-full-load](../bugs/stall-at-full-load.md) and [calls-through-slow-cells](../bugs/calls-through-slow-cells.md) have those conditions. | theirs |
| [A program stood still for 10 s](../bugs/program-stood-still-10s.md) | Its likeliest cause is fixed. | `so_is_one_that_crawls_either_way` |
| [A cut-off program's lines stayed unusable](checks.md#the-recorders-five-runs) | Holds, with waits for a core of up to 40 ms. At 80 ms the busy lines miss the bound before any cut. | `on_a_crowded_machine_a_cut_off_programs_lines_are_soon_free` |
| A call passed its timeout in the same runs | Holds for a read. No other call was staged. | `and_its_own_call_passes_its_timeout_only_by_its_waits_for_a_core` |
| [Slow sections while a node took its copies](../bugs/slow-in-full-memory.md) | Holds on wide links. On narrow ones it is [copies-fill-links](../bugs/copies-fill-links.md), and on disks that stall [erratic-disks](../bugs/erratic-disks.md). | `sections_keep_the_bound_while_a_node_takes_its_copies` |
| [Calls of seconds](../decisions/batches-side-by-side.md#each-change-by-itself) on one queue, and [near an executor's limit](../decisions/successors.md#results) | Not staged by themselves. [executor-saturates](../bugs/executor-saturates.md) has the backlog that a pause or a lack of cores leaves. | its own |
| [Walks of small trees took seconds](../decisions/cached-walks.md#convoys-near-the-root) | Holds: 1.3 s with 256 threads, and 1.7 s with 512. With twice the wait for a core they miss the bound, but so do two threads, whose cache stays cold. | `hundreds_of_walks_of_a_small_tree_keep_the_bound` |
| [A thousand nodes elected no root](fleet.md#250-machines-of-one-core) | Holds: 3.2 s on 250 machines that spend 25 µs on a packet. The test has 60 slower ones. | `many_nodes_on_slow_machines_of_one_core_elect_a_root` |
| [A thousand nodes on one disk](../decisions/light-load.md#on-32-cores) | The guess was that slow flushes close a program's window. With flushes of 0.1 to 0.2 s on six nodes, 2,000 threads took 0.8 s at most. What is left is more flushes than the disk makes, which is [overload](../bugs/overload.md). | `many_threads_keep_the_bound_where_every_flush_is_slow` |
| [Hand-overs failed, and a salvage stayed silent](../bugs/unexplained-on-real-machines.md#on-crowded-machines) | Both hold, with waits of up to 400 ms. | `and_a_node_that_restarts_gets_its_homes_back`, `a_salvage_serves_on_a_crowded_machine` |
| [Grey failures that cause no hand-over](../decisions/grey-failures.md#what-it-does-not-catch) | [lossy-program](../bugs/lossy-program.md) and [loss-has-no-way-round](../bugs/loss-has-no-way-round.md). A single lossy link among more nodes was not staged. | theirs |
| [The first half second of a loss, and large batches](../decisions/lost-packets.md#what-is-left) | [outgoing-loss](../bugs/outgoing-loss.md) and [large-batch-unhedged](../bugs/large-batch-unhedged.md). | theirs |
| [Stalls at full load, and elections while loading](fleet.md#the-final-code) | [stall-at-full-load](../bugs/stall-at-full-load.md). The elections were not staged: [load-causes-failover](../bugs/load-causes-failover.md) has a leader that is kept from its core. | theirs |
