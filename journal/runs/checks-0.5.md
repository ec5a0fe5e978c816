# Attempts to break 0.4.0, and then its fixes

Each tester was a model that wrote none of the code. Each find was shown on the unchanged programs, repeated, and passed without its trigger. The machine was crowded, so nobody judged the 2 s.

## Release 0.4.0
| part | new bugs | what held |
|---|---|---|
| the core, and a record against the promises | [load-loses-pages](../bugs/load-loses-pages.md), [grown-space-shrinks](../bugs/grown-space-shrinks.md) | Four recorded runs under kills, pauses, cuts, moves, growth, replays, cold pages, and old or empty disks. Eight runs of large tries and loads against an exact model. |
| the library, C++ and Python | eight, of which the worst was [go-back-shares-epochs](../bugs/go-back-shares-epochs.md) | 40,000 jobs under faults, each done once. C++ containers against a local mirror, with both compilers. |
| the operator's tools | six, of which the worst was [unsaved-run-takes-old-disks](../bugs/unsaved-run-takes-old-disks.md) | About 500 random steps of an operator under faults, 59 chains of restores, and 147 damaged folders. |

A fifth recorded run, with two replicas, failed on stalls while a majority was missing, which its checker does not allow for. It had no wrong answer.
The record reached nine more promises. Most of those on C++, Python, operations and packages still have none.

## The fixes
| code | part | finds | of those, made by a fix |
|---|---|---|---|
| `cd476a70` | cold pages, reclaiming, the upgrade | 1 | 0 |
| | the library, layouts and Python | 6 | 6 |
| | backups and keys | 4 | 3 |
| `041a57da` | C++ and Python | 7 | 4, and parts of two more |
| | loads, maps and claims | 5 | 3 |
| | runs, backups and the nodes' room | 3 | 2 |
| `f4725f1d` | loads | 3 | 3 |

So the fixes made about as many bugs as the first testers found, and none of those had failed a test. Each is in the file of the fix that made it, or has its own.
**Of what was changed after `041a57da`, only the loads have had a tester.** There, 1,050 loads and 145,000 reads showed no loss and no wrong answer. Full books, ids and spills on small disks were only read, by two testers.

These held: 150,000 commits on cold pages with refused, slow and hung reads; an upgrade from 0.4.0 under load, with the way back; 274 restores beside faults, byte for byte; 277 points beside killed rivals;
26 revocations under cuts; 115 killed and renamed runs; 700 loads of both releases under 104 faults; and 102 killed writers of wide tries.

**Tests that second readers found weaker.** Six real cases had been replaced by quicker tests, and are back. So is the first form of a test of a cold node's small disk.
The tests of old handles start from a restored backup, and no longer from directories. `withdrawal-before-upgrade` starts from 0.4.0, and still does not stage its first bug.
The ceiling of [a slow leader's](../bugs/slow-leader-keeps-homes.md) expected failure was raised. `a_leader_that_returns_is_warm…` has a quicker disk, since one of two reads a second now gets no home back.

## Leads that nobody has traced
- With a slot moving each second, no load of 750 MiB ended in 100 s, and six did without moves. 0.4.0 does the same.
- A nearly full cold cluster took up to 54 s to refuse a wide write with a timeout of 20 s.
- An overwrite of 8 MiB got `HF_NO_SPACE` on disks of 128 MiB that held 50 MiB, though the guarantees say that overwrites go on. So did a write of 1 MiB once in five runs, with 132 MiB on disks of 256; 0.4.0 passed four of four.
- A backup's limit on writers took a program from 1,100 sections a second to 4.
- 20,000 claims of a killed worker took 7.4 s to come back.
- After a 256-fold growth with 128 homes, a large allocation took up to 1.8 s. With 256 homes, `status` showed no allocated size.
- Two calls on a collection outlasted their timeout by over a second while their home had no majority.
- By reading: a replica that has lost more cold pages than a quarter of its memory cannot fold, so beside a dead node writes would wait. Under a crash every few minutes, a backup's pass of hours might never count.

## What the fixes cost
`bench/box --seconds 20`, four times in turn, on a machine of 32 EPYC cores that ran nothing else. Neither build had a profile, and every run verified.

| | thousands a second | p99, ms |
|---|---|---|
| `4d75c084` | 65.4, 69.6, 71.0, 69.3 | 17 to 19 |
| `041a57da` | 65.9, 70.1, 71.3, 43.8 | 17 to 18, and 29 |

During the last run the cores waited 96 s for their host, against under a second in the others. The fixes were timed only together, and not on several machines.

One run of `bench/box --faults faulty` at `f4725f1d`, 300 s on a shared machine, had each of 12,559,658 acknowledged sections exactly once. Its slowest section took 1.1 s.
