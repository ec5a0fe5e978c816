# What the fixes of the known faults cost
Each bug's own file has its cost. This entry has the speed, which was measured for all the fixes together, and the costs that a user meets first.

## Speed
`b30b8ef7` and `bda03cd0` ran in turn, three times each, on a quiet machine of 32 cores with `bench/box`. Every run verified its data. The figures are medians, with the range of the rates.
[box.csv](../../bench/results/box.csv) and [linked.csv](../../bench/results/linked.csv) have the runs, as the sitting `cost-of-fixes`. What the second readings changed came later, and was not timed.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 61,500 (59,900 to 64,200) | 45,300 (40,900 to 45,300) | 0.74 | 9.1 to 12.0 ms | 26 to 41 ms |
| `rewrite`, offered 1,000 a second | | | | 1.8 to 2.8 ms | 2.9 to 6.0 ms |
| `trees` | 13,200 (12,400 to 14,000) | 8,800 (8,500 to 8,900) | 0.66 | 17.7 to 27.1 ms | 49 to 68 ms |
| `queues --calls` | 33,400 (32,300 to 36,200) | 26,700 (24,900 to 28,500) | 0.80 | 20.0 to 21.5 ms | 48 to 69 ms |

The loss was not split among the fixes. Four of them lie on every section's path:
- a second flush for each commit, which records [the log's end](../bugs/last-frame.md);
- a round trip to the root before [a writing try's first read](../bugs/stale-null.md), and two more for a call;
- a [checksum](../bugs/rotten-memory.md) over each KiB that is read or written in memory;
- a second pass over each record on the wire, for [its nonce](../bugs/copy-reuses-nonces.md).

### With the second batch of fixes
`b30b8ef7` and `0356e7de` ran in turn in the same way, as the sitting `cost-of-fixes-2`. The machine was less steady, so the ratios are rough. Again the second readings' changes came later, and were not timed.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 55,500 (49,900 to 67,400) | 43,200 (38,900 to 46,600) | 0.78 | 9.9 to 12.5 ms | 28 to 40 ms |
| `rewrite`, offered 1,000 a second | | | | 2.0 to 3.0 ms | 3.9 to 6.7 ms |
| `rewrite --whole-pages` | 6,200 (6,200 to 6,900) | 4,300 (3,900 to 5,300) | 0.69 | 100 to 131 ms | 153 to 428 ms |
| `trees` | 12,600 (12,200 to 17,100) | 9,500 (8,800 to 10,700) | 0.75 | 17.7 to 25.1 ms | 47 to 55 ms |
| `queues --calls` | 33,000 (31,800 to 37,500) | 19,400 (16,300 to 19,400) | 0.59 | 20.0 to 27.9 ms | 45 to 106 ms |

So `rewrite` and `trees` lost nothing more that these runs can show. Calls did, from 0.80 to 0.59. The likely cause is that a batch's calls must now [share a home, which votes last](../bugs/batched-doubt.md). `--whole-pages` had not been timed before; its prepares now leave [in pieces](../bugs/fenced-by-own-write.md).

### With vouchers and more checksums
`b30b8ef7` and `6d5a761a` ran in the same way, as the sitting `cost-of-fixes-3`. The fixes for [long readers](../bugs/long-readers-stop-counters.md) and [parts in C++](../bugs/ptr-part-retry.md) came later, and were not timed.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 62,600 (59,000 to 64,400) | 40,100 (39,100 to 46,800) | 0.64 | 9.2 to 13.1 ms | 24 to 42 ms |
| `trees` | 16,100 (12,200 to 16,700) | 9,500 (9,400 to 10,000) | 0.59 | 14.0 to 24.1 ms | 43 to 62 ms |
| `queues --calls` | 34,900 (32,600 to 34,900) | 21,300 (18,400 to 22,300) | 0.61 | 18.9 to 25.6 ms | 46 to 89 ms |

The ratios of `rewrite` and `trees` are lower than before, but mostly because `b30b8ef7` ran faster this time. The new code's own rates overlap those of the last sitting, so these runs cannot tell what [vouchers](../bugs/forged-time.md) and the [checksums](../bugs/differing-leader-answers.md) cost.

In C++, a writing section that uses `->` [makes eight more system calls](../bugs/mirror-counts-as-memory.md). On a busy machine that took its processor time from 170 to 315 µs, with 32 threads.

### With the later fixes for disputes, watches and C++
`b30b8ef7` and `5416e15c` ran in the same way, as the sitting `cost-of-fixes-4`. Every run verified its data.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 56,400 (50,900 to 68,100) | 38,800 (38,300 to 45,900) | 0.69 | 9.9 to 14.1 ms | 27 to 39 ms |
| `trees` | 14,000 (12,000 to 14,200) | 9,600 (9,000 to 11,100) | 0.68 | 16.6 to 24.6 ms | 48 to 61 ms |
| `queues --calls` | 33,400 (30,400 to 34,700) | 19,600 (18,800 to 21,500) | 0.59 | 20.0 to 26.9 ms | 47 to 102 ms |

All the fixes together cost about three to four tenths of the rate, and each run of the new code was slower than each run of the old.
The runs are too unsteady to tell what the later fixes alone cost: the new code's rates overlap those of the last sitting. From round to round, the ratio of `rewrite` ranged from 0.56 to 0.81, and that of `trees` from 0.63 to 0.92.
The virtual machine's cores waited for their host for over 25 s in all during the old code's first round and the new code's third, and for under 4 s during each of the others.

### With the fixes for memory, narrow links and clocks
`b30b8ef7` and `1cd50ae0` ran in turn, three times each and with the same options, as the sitting `cost-of-fixes-5`. Every run verified its data. Later changes, such as the fix for [a hung home folder](../bugs/hung-home-blocks-start.md), were not timed.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 54,700 (47,000 to 60,900) | 34,200 (32,900 to 35,800) | 0.63 | 10.4 to 15.4 ms | 28 to 45 ms |
| `trees` | 14,900 (11,000 to 15,300) | 9,200 (9,100 to 11,100) | 0.62 | 15.7 to 26.1 ms | 44 to 56 ms |
| `queues --calls` | 33,500 (27,900 to 34,100) | 20,500 (18,600 to 20,900) | 0.61 | 20.0 to 26.4 ms | 48 to 90 ms |

**What the runs tell.** All the fixes together cost nearly two fifths of each median rate. The new code was the slower one in every round of every workload.
The size is rough: from round to round, the ratio of `rewrite` ranged from 0.59 to 0.70, that of `trees` from 0.60 to 0.82, and that of `queues --calls` from 0.61 to 0.67.
The host was busy in the first round, when the virtual machine's cores waited for it for 157 s in all under the old code and 75 s under the new. In the other rounds they waited for under 5 s. That round flatters the new code: it gave the highest ratio of each workload, and a run of the old `trees` that was slower than the best of the new.

**What they cannot tell.** They do not show what the fixes since `5416e15c` cost, because that version did not run beside these two, and machines differ between sittings.
The new code's rates for `trees` and `queues --calls` overlap those of the last sitting. Those for `rewrite` do not: each run was slower than any in the four sittings before. Its median fell by 12% from the last sitting, and the old code's by 3%.
So `rewrite` may have lost more. But its ratio is within the last sitting's range, and next to the 0.64 of the one before, so three runs neither show that nor rule it out.
Nor do runs of 10 to 12 s on one machine, without faults, say anything of many machines, slow links or recovery.

To repeat a round, run this in a checkout of each version:

    bench/linked/build
    bench/box --seconds 12
    bench/box --workload trees --parts 2 --threads 256 --warmup 5 --seconds 10
    bench/box --workload queues --calls --parts 4 --seconds 10

## New waits
- With one member of three dead, a second one's restart waits for the first, or for `holdfast give-up`. This gives up promise D30 on purpose: keeping it [lost writes](../bugs/two-old-disks.md).
- When most of a group restarts beside [an empty disk](../bugs/old-and-empty.md), or one that has lost the record of its log's end, the group waits for `give-up`.
- After a power loss the root waits while half or more of the nodes that are [not its members](../bugs/former-three.md) are silent.
- A lost group takes a whole [salvage](../bugs/discarded-serve.md) and a restore into a new cluster.
- A home whose replicas are [in dispute](../bugs/disputed-reads.md) serves nobody, and one flipped bit in a page stops its node.
- A home's writers are held back after they have [outrun a copy](../bugs/endless-copy.md).
- A node that has [slept for over 3 s](../bugs/sleeper-vouches.md) does not vouch beside an empty disk, so their group waits for `give-up`.
- Every fence has [2.25 s of notice](../bugs/late-fenced-write.md). A program that leaves stays in `status` for that long, and a `fence_ms` below 3,000 is refused.
- Large sections are [much slower over late links](../bugs/late-link-cold-windows.md), and one that has starved for a minute [may hold up the others](../bugs/limping-program-starves.md).
- A planned change of leader [waits for long readers](../bugs/reader-loses-at-hand-over.md), for up to a minute.
- No program attaches while [past outcomes](../bugs/ended-epochs-grow.md) fill a node, and one that is [fenced very often](../bugs/fenced-too-often.md) stays out.
- A dispute in which a replica was [damaged](../bugs/damage-forgets-dispute.md) blocks its home, unless two others can decide.
- A home in dispute [is not moved or rebuilt](../bugs/rebuild-ends-dispute.md), so `remove` and `replace` wait for it. Its [learners](../bugs/demotion-ends-dispute.md) must answer too, and a [damaged replica](../bugs/bad-bit-costs-right-side.md) takes no copy.
- `restart` [waits for health](../bugs/chaos-restart-race.md) before it refuses, and a command that has seen an [older view](../bugs/cut-off-before-order.md) may have to be run again.
- A move waits until its leaver [has been compared](../bugs/removal-costs-right-side.md) on every page, and a leader that restarts [begins that again](../bugs/move-restarts-with-each-leader.md).
- A writing try whose id was taken [is logged](../bugs/same-value-outcome-denied.md) even if it changes nothing.
- A node with an empty directory and no other marker [waits for its user's home](../bugs/hung-home-blocks-start.md).

## Formats
The wire is version 38, the disk format 19 (a directory of 18 is read, and there is no way back), the cluster file 3, backups 3, and the collections' layout 2. Data from `b30b8ef7` is carried over by a backup with the former version, and a restore into a new cluster.

## Release 0.3.0
The main job, as `bench/box --seconds 12`, in turn on one machine of 32 cores that ran nothing else. Every run verified.

| | sections a second | p99, ms |
|---|---|---|
| `34c91f82` | 40,629; 41,919; 47,520; 47,681 | 46, 42, 42, 44 |
| `1e0375ff` | 57,395; 41,160; 40,745; 39,137 | 45, 39, 47, 48 |

The median is 8% lower and the mean the same. The runs spread too widely to show or rule out a cost of that size. After further fixes, five more pairs had a median that was 5% higher, and the same CPU time:

| | sections a second | p99, ms |
|---|---|---|
| `34c91f82` | 43,934; 41,853; 50,393; 47,675; 31,710 | 46, 39, 38, 43, 151 |
| `a9849572` | 56,704; 48,518; 42,412; 45,992; 44,292 | 44, 36, 42, 51, 48 |

After the last change to the client, five more pairs had the same median, and 1% more CPU time:

| | sections a second | p99, ms |
|---|---|---|
| `34c91f82` | 40,171; 39,967; 45,437; 61,030; 44,630 | 44, 46, 42, 36, 43 |
| `54e0ec30` | 40,077; 56,513; 44,603; 44,397; 52,184 | 48, 37, 39, 40, 39 |

With a kill, a cut and a pause, as `bench/box --faults faulty --seconds 165`, `476bde5d` made 63,167, 65,307 and 66,405 sections a second, in turn with 56,605, 65,452 and 65,437 for `34c91f82`. Every run verified, and its slowest section took 0.6 s.

Other costs, from single runs on a crowded machine: `run` pipes 1.0 GB a second and not 3.4. Python takes about 10 µs more for each struct that it reads from an array or stores whole.
[Read-only sections over many arrays](../bugs/many-arrays-crawl.md) are far slower, and [a search by `Ptr`](../decisions/cost-of-an-access.md) takes 2.4 times the local time, not 1.5.
Backups, restores and loads keep less under way on links below 1 GB a second. Their speed was not measured.
