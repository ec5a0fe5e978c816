---
status: open
kind: slow
summary: One try with 16 MiB or 200,000 pages at one home silences its leader's node for half a second or so. Its peers wait for up to a second, even if it has died, and its lines stay locked until they are enacted. On a crowded machine it can take longer, and then costs elections, and the try may run many times.
workaround: Split it, or raise `--failover-ms`.
tests: [`no_round_sends_a_large_try_whole`](../../testing/sim/tests/suite/wide.rs)
---
# large-entry-stalls-node: a leader takes in a large try in one round (open)

**How it shows.** Before its leader announced the round, a try of 16 MiB over 262,144 pages of one home still gave its leader one round of 0.4 to 1.1 s, and cost elections. That was at a load of 120 to 165 on 32 cores. At loads of 46 and 22 the round took 0.36 and 0.45 s, and each try still cost an election. So did a contended section that had read 200,000 pages, with 0.26 s. Each section committed, in two to six tries. Another thread's slowest section took about 0.5 s beside the writer.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T1.

**Cause.** The try's share is one message and one log entry, of 19 MB here. In one round the leader decodes, validates, encodes and seals it, and copies it for each follower. In a profile, validating and locking took about 60 ms. The rest was copying, mostly the kernel's clearing of fresh memory. For the section that had only read them, it was checking and releasing its 200,000 claims.

**What was tried.** [Enacting in steps, and a list for the locks](wide-try-stalls-node.md), removed the stalls of seconds. A cure for this one would validate in steps, log the yes in parts, and vote after the last. That needs a prepared try that is not whole yet, which a successor drops and no inquiry takes for a yes. It changes how a vote is made, and was not built.
The leader now [announces the round](large-entry-election.md), so one of up to a second costs no election. The round itself remains, and a longer one still does: at a load of 200 one took 2 s. On that crowded machine its lines stayed locked for up to 6 s, until its steps had reached them.
A follower's round for the entry took up to 0.5 s there. It announces nothing, so it may lose other homes that it leads.
A lower limit on a try would break the promise of 16 MiB.

**Test.** `wide::no_round_sends_a_large_try_whole`. It is expected to fail. The simulator counts no processor time, so it looks at the entry's size.
