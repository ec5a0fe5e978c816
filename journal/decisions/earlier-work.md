# What we took from earlier work

The problem: Holdfast joins two lines of research that seldom meet, shared memory across machines and
failure-atomic updates. Before writing code we went through the starting design's reading list and asked of each
idea whether it survives our measured costs: a packet is 11 to 30 us of CPU, a flush 0.15 to 1.5 ms, and 40,000
threads write 5% of the pages. This entry is from that reading and from arithmetic; nothing here was measured.

| from | taken | left, and why |
|---|---|---|
| Home-based lazy release consistency; its replicated forms; Hotpot | Every page has one home, writers send diffs to it, and the home is what is replicated. | Twins and page faults: protection is per process, so it cannot tell 625 threads' sections apart. Write notices to every sharer: they grow with the cluster. |
| Atlas, Mnemosyne, libpmemobj++ | The section as the unit of recovery; named roots; allocation inside the section; a redo buffer, so that an abort costs nothing. | Atomicity that leans on the program's own locks. A dead lock holder would need rolling back through its dependants, so our sections are isolated too. |
| Sinfonia, CockroachDB's parallel commits | A try is committed when all participants have logged yes; the coordinator keeps nothing, and anybody may settle. | The logged refusal; see [commit-by-term.md](commit-by-term.md). |
| RIFL | Exactly-once needs a name for each try, and a client's own word on what may be forgotten. | A record for each try. We keep a bit. |
| FaRM, FaRMv2 | Recover the locks first and re-replicate later. A doomed try must still read a consistent state, or programs that follow pointers crash. | Leases and synchronised clocks: a paused machine must cost time, never an answer. |
| Tardis, Sundial, TiDB's async commit | Reads return a span of logical time; a home raises its clock instead of invalidating; a central stamp gives real-time order. | Waiting for the stamp before the first read of a writing try. |
| JuxMem, SCR, containment domains | Handle a failure at the lowest level that can, and tell the level above only the result: a section retries, a home settles, a group elects, the root only fences and places. | Global checkpoints and roll-back. They lose acknowledged work, and stop everybody for one machine. |
| Lifeguard, Rapid | A node that was itself paused must not blame its peers: our timers run on time spent awake. | Gossip membership. No recovery step of ours needs agreement on who is alive. |
| Copysets | Few distinct replica sets. We chose ring neighbours, which also keeps replication batches full. | |
| Deneva, Doppel, Bamboo | Abort and retry collapses under skew; adds should commute. | |
| Viewstamped Replication's recovery, protocol-aware recovery, the restart-rollback model | A restarted replica is a stranger until a quorum has told it where the group stands. | Trusting a disk because its checksums hold; see [restarts.md](restarts.md). |
| Live migration of virtual machines | Copy while running, and chase the writes; see [checkpoints.md](checkpoints.md). | |
