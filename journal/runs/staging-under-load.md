# Tests of commands that failed on a crowded machine

**The problem.** Several tests in `cli/commands` failed now and then at a load of over 100. No logs were kept, so they were read, and run on three cores beside 24 to 45 spinning processes.
Only the test of a full node failed there. The other causes come from reading, or from [an earlier record](../../bench/results/checks/2027-01-06-repeats.json).

| test | at fault | cause | change |
|---|---|---|---|
| `mistakes::`, restores | the product | `restore` gave up if its first look did not show a healthy cluster. A change of leader was enough, or its own stall. | It waits for 10 s, as `restart` does. |
| | the staging | A step was a millisecond of the clock, in which the command might get no core. Each look between steps made new connections. So a restore could be fenced before its pause. | A step lasts until it has had a millisecond of CPU, or sleeps. The looks keep their connections. |
| | the staging | One restore was caught in a wait of 0.3 s, and another after 1,500 steps. | The kernel stops the command as it writes a line: its pipe's `F_SETSIG` is `SIGSTOP`. |
| `calls::calls_allocate_and_free_*` | the test | A fifth of its calls run in their callers, one after another. With flushes of 6 to 10 ms it went on steadily, but passed the 120 s that were meant to catch a hang. | Each 2,000 calls have that long. |
| `attaching::programs_are_refused_*` | the staging | Its 84 programs were attachments of one process. Test dials are sampled by process, so all made them. The profile was full of handshakes, and the last attach timed out before it was told why. | Each program is a process. A second test [keeps the old workload](checks.md#the-tests-that-changed-for-020-by-a-second-reader). |
| `status::conflicts_advises_*` | the staging | Each burst of sections could end before the command had started. | The load lasts until the advice comes. |
| `resize::*_its_note_*` | the staging | A second `restart`, meant to watch the first, could begin after that had ended, and order another. | It begins before the nodes can go on. |
| `identity::a_root_that_is_forced_on_*` | the staging | It made up to forty clusters, until one had the placement that it needs. | Node 0 is removed and added again, beside two added nodes of its machine. That leaves only one even placement. |
| a port in use | the staging | The transport's tests took ports from the clusters' range without reserving them. | They have a range of their own. |

**A wrong guess.** We first took the handshakes for hedged connections that a full node kept refusing. But hedges need lost packets, and this was the loopback.

**Afterwards.** Beside 45 spinners the test of a full node took 47 to 50 s and passed three times of three. Before, it took 205 and 214 s, and failed once of two.
The tests of restores, the note and the forced root passed four times of four beside 30.

## A second pass
These causes come from reading.

| test | cause | change |
|---|---|---|
| `a_restore_that_gives_up_*` | It took one more MiB in the space for the second restore's work. But the first's last section could land after the count, and the second was then killed while it still waited. If the stepping thread ran late, the first had written everything, and no MiB could be added. | It waits for the second's epoch, and for any change at the homes. |
| all that step by the status | A look that missed a slow node let the command go on. A look could also begin before the command had stopped. | Looks wait for both. |
| `a_backup_that_wakes_late_*` | A backup says nothing, so it could end within one late step. | The kernel stops it as it makes its draft. |
| `attaching::*` with few files | An attach that got no answer in its 10 s was taken for the refusal. | It is tried again, and the refusal must still name the files. |
| the case `force-outruns-repair` | It slept for its checkpoints, and for the salvage's nodes. | It waits for them. |

## A third pass
This time the messages were kept, from runs of 32 tests on four cores. In one, five tests failed, and their nodes' logs said that the tests' own process had been fenced, or had been too slow.

**Cause.** The tests share one process, which was seen at 600 MB and 200 threads, and it forked for each command. A fork holds the lock of the address space, so a thread that lost its core there stopped every thread that touched a new page.
In 106 of 200 samples more than five threads were blocked, nearly all on that lock. Commands now start through `setpriv`, as the nodes did already. That left 18 of 200, and a run took 85 s in place of 210 s.

| test | cause | change |
|---|---|---|
| `mistakes::`, `backup::`, `identity::` | The forks. A commit was `Unknown`, or an attach timed out. The earlier failures whose messages were lost are likely the same: those tests passed 24 of 24 runs in a process of their own. | No forks. |
| `force::a_lost_home_*` | Its 200 commits took over 120 s, so the dead node's replica was rebuilt elsewhere. | Its cluster rebuilds nothing. |
| `resize::a_restart_that_overlaps_*` | It made its obstacle under the name of a note's draft, while the node was writing one. | It waits for the draft to go, as its neighbour did. |
| `status::*_name_the_thread_*` | From reading: a claim lapses if its process stalls for 0.6 s, and then nobody waits. | It claims again if the other section has ended. |
| `what_a_restore_read_*` | From reading: the restore could end within one late step. | The kernel stops it before it closes the cluster. |
| `backup::a_bad_file_*` | Its one look fell into a handover of the root, two seconds after a restart. | It looks again if the root has no leader. |
| `a_restore_that_gives_up_*` | A stepped restore was fenced. From reading: waking its 50 threads can take a step's whole millisecond, so the one that beats may never run. | A step lasts until each thread has had a turn. That was not enough beside 16 more tests and a build, so the second restore now runs freely, until the kernel stops it before its last step. |
| a port in use, in `up::` | From reading: once most ports have been used, all who choose at one time have the same order. A slow one then took the port of a cluster that had come and gone since it read the book. | It reads that port's entry again once it has reserved it. |
| `force::a_lost_home_*`, again | The product: [`force` refused in a handover of the root](../bugs/force-meets-handover.md). | It waits for the root. |
