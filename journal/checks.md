# Checks of the promises
Later checks are data, in [bench/results/checks](../bench/results/checks). This entry has those from before, and the reviews of changed fault tests.

## With calls and the cache of lines
Made on `8c235c3` by someone who wrote none of the code, on one machine with a load average of 6 to 92. Each run was made once ([the data](../bench/results/checks/2027-01-05-calls.json)).
- **`holdfast chaos --seed 2301 --seconds 300` broke P6.** One section of 896,517 took 2.57 s, in one try, while a leader lost 20% of what it sent. The cause is not known.
  No answer was wrong. With no fault the slowest took 1.84 s. The run had only the seed's first 26 faults, so it does not show that [the calls of 4.6 s](line-cache.md) are cured.
- **The outside check** now has a wide load, with calls and cached lines. Under ten faults, its 261,053 commits and 93,920 calls broke no rule, and the slowest section took 0.82 s.
  Another process saved 64,934 of the calls, and 817,139 lines came from the cache. The older load passed too, with 0.62 s.
- **Chaos with 64 callers** and sixteen faults, seed 2302, kept every promise. The slowest took 1.69 s.

Nothing ran on real machines or with cells, and the known misses of calls were not tried again.

## A limit that was raised, and put back
`2116000` gave a simulated cluster 30 s for each eight homes to be whole after an operator's order, where it had 30 s in all, because
[storms of 24 nodes had failed](oracle.md#where-the-simulator-itself-was-wrong) while homes were still being moved. `5b29a02` made a stall fail again, but slow moves still passed, so the test was not as strict.
`82c0beb` made the moves quicker and put the old limit back. Someone who wrote none of the three read them, and found the limit as it was on `59ff892`.

## Changed tests of calls and fair waiting
Each was read by someone who had not written it.
- **A dead caller's add** (`c5d9df1`) **was not as strict.** It rightly stopped counting on an add that may never have committed, but then let one appear at any time.
  Now all readers that begin after the bound must agree on it.
- **The oracle and resent segments** (`fc9d853`): as strict. It takes each segment once, by its number, and so drops none that it has not heard.
  The older rule was never committed, so the new one was compared with [its description](bugs-calls.md).
- **The larger scopes of the model `view`** (`698f39f`) **are narrower:** three runs for four, fewer ticks, and no scope with two foreign tries. The old test never finished, so
  no result was lost, and the scopes that always run are unchanged.
  The two foreign tries are back, with two runs: 32 million states and no counterexample. Four runs remain unchecked.
- **Four tests of a home's reads that expect `Queued` at once** (`9825c72`): as strict. Each still shows that no data comes early. The wait still ends after exactly 5 s,
  and a read of a slot that has not arrived is still not called queued.
- **The deleted test of `IfStarved`** (`9825c72`) went with its rule. What the rule was for, that adders do not starve a wide read, keeps its test, with the same load and timeout.
- **A young batch whose call has lapsed** (`f70fdc6`) replaces nothing. The other home's yes shows that the batch itself is good. The test fails if calls never lapse.
- **The coordinator's tests after its break-up** (`55b92a4`): as strict. The accessors reach the same state. One test now demands that no request at all is settling, and another ends
  its doubt by the program's own note.

## The check before that
The last of them was made on `59ff892` by someone who wrote none of the code. Each run was made once.
**Every run passed. Nothing was found lost, no answer was wrong, and no section that P6 covers took over 1.7 s.**
All the machines had Linux 6.18 or later, with BBR as the default. No fault test has been weakened since `cd5e502`.

## Chaos
With 12 homes and 4 compute nodes, on 6 nodes, or on 9 in 3 cells. Each run had 10 cores of one busy machine.
76301 had broken P6 before, and the other seeds were fresh. A seed does not fix the timing, so one pass proves little.

| seed | 76301, cells | 98601, cells | 98600 |
|---|---|---|---|
| scenarios | 48 | 48 | 40 |
| committed sections | 1,902,143 | 1,867,477 | 2,957,463 |
| failed tries, whose reads were checked too | 353,853 | 347,623 | 559,613 |
| outcomes asked for | 81,063 | 80,461 | 77,934 |
| wrong answers, lost or doubled writes | 0 | 0 | 0 |
| tries orphaned in commit; slowest to settle | 23; 0.52 s | 20; 0.76 s | 17; 0.50 s |
| tries open across a fence; applied | 22; 0 | 26; 0 | 21; 0 |
| tries on homes with no majority; committed meanwhile | 23; 0 | 14; 0 | 22; 0 |
| the slowest section | 1.08 s, `erratic-disks` | 1.08 s, the same | 1.01 s, the same |

## The simulator
| seeds | simulated hours | failed | slowest section under a single fault |
|---|---|---|---|
| 100,000 from 100,000,000 | 374.7 | 0 | 1.67 s |
| 30,000 from 101,000,000, `--cells` | 114.5 | 0 | 1.39 s |
| 30,000 from 102,000,000, `--upheavals` | 151.0 | 0 | |
| 20,000 from 93,000,000, `--cells --replaced` | 59.0 | 0 | 1.46 s |

The last row repeats the seeds that held the failure on `727e5b0`, and the others were fresh. Seed 93001118 runs as it did then, up to the needless new term, which is gone.

## Real machines
Nine virtual machines of 2 cores in 3 cells, each with a node and a recorder, and `rewrite` on one more. In turn, the root's leader was cut off for 10 s, one machine lost power,
one was paused for 10 s, one lost power and came back with an empty disk, one lost 20% of what it sent for 10 s, and all lost power.

- The records pass `holdfast chaos check --clock-error-ms 100`: 403,598 committed sections, 113,041 failed tries and 46,834 outcomes. 72 tries were in doubt, and 44 were refused as fenced.
- Each of `rewrite`'s 318,177 acknowledged updates was found exactly once. So were the 65,687 of a second run, which the last power loss ended.
- Under the single faults, `rewrite` had a p99 of 64 ms, and at most 0.62 s.
- The slowest on a recorder that was not cut off or paused took 1.60 s, as the pause began. Under the other faults it was 1.02 to 1.28 s, and with no fault up to 1.25 s.

`check` is not told the faults' times, so here it does not judge P3, P5, P6 or P7. The recorders' times are read from their records.

## By hand, through the C interface
Separate C programs recorded transfers, adds, allocations and snapshots, for a separate checker.
Nine nodes in 3 cells were killed, paused, and restarted with empty, old and damaged disks, singly and while all restarted. A majority was lost, and programs were killed and paused.

- **No wrong data** in 196,502 committed sections. Under a single fault the slowest took 1.01 s, and 0.62 s in a `rewrite` beside it. When all nodes restarted, it was 1.69 s.
- Read-only tries of 29.8 s and writing tries of 70 s committed under writers. Quick writers waited the 70 s behind those.
- `HF_UNAVAILABLE` came only while the majority was lost. 2,124 outcomes were true, 305 of them more than 2 minutes after the try.
- Not repeated: short timeouts behind a slow section, killing writers of 16 MiB, wiping a home, and `hf_attach` giving up after 10 s.

## Earlier checks
- **On `727e5b0`:** three runs of chaos with 7.0 million sections, 180,000 seeds, nine real machines, and 207,163 sections in C. No data or outcome was wrong, and P6 held with 1.55 s.
  But **in seed 93001118 with `--cells --replaced`, a reader got a conflict with no fault under way**, as it does on `cd5e502`. A new replica had deposed a healthy leader.
  [Fixed](bugs-simulator.md#a-newcomer-deposed-a-healthy-leader) in `59ff892`.
- **On `cd5e502`:** six runs of chaos with 11.8 million sections, 180,000 seeds, nine real machines, and 200,380 sections in C. No answer was wrong, and P6 held with 1.48 s.
  But **one C read got `HF_UNAVAILABLE` from a healthy cluster**, behind slow writers. So did two on `b23e80a`. [Fixed](bugs-interface.md) in `727e5b0`.
- **On `8ac362a`:** two runs of chaos with 4.1 million sections, 40,000 seeds, and six real machines. No answer was wrong, but **seed 76301 with cells broke P6**: three sections took 2.06 to 2.28 s
  under `outgoing-loss`. The lossy leader was slow to notice. [That is fixed](lost-packets.md).
- **From `0755e90` to `56f2291`:** eleven runs of chaos with over 19 million sections, 372,000 seeds, six and nine real machines, and 1.9 million sections in C. No answer was wrong. These failed:
  - On `0755e90`, 9 C sections on a healthy cluster got `HF_UNAVAILABLE` behind a slow one. `2ccfa0f` made that rarer.
    It also made `hf_wait_for_change` [report a change where there was none](bugs-interface.md), which the check missed and `make test` found. Fixed in `8ac362a`.
  - On `2a4eff6`, P6: 2.69 s in the simulator's seed 51022269, with `--cells`. [Fixed](after-effects.md#added-nodes-had-no-way-round-a-cut-link) in `b23e80a`.
  - On `2a4eff6` and `b23e80a`, P6: 2.32 s in seed 50019445. Two faults overlapped. [The test was wrong](bugs-simulator.md#two-faults-that-passed-for-one-the-test-was-wrong).
- **Two fault tests were replaced** then, and both were reviewed by someone who had not written the change. The simulator now waits for a slow disk's last write before the next single fault, and holds that wait to the same bound
  (`56f2291`); seed 50019445 now ends before any node dies. With cells, `cut-compute-link` now cuts the link that the recorder uses most, instead of one that may be idle. Its first replacement never struck the recorder
  that has no node on its machine, and was turned down. Both keep their limits, loads and seeds. One other test went with its feature (`906a485`).
- **On `3aacf52`, `735cb3f` and `34d4ed8`:** seven runs of chaos with 12.6 million sections, 300,000 seeds, and six real machines. No answer was wrong, but three of the four runs with cells failed.
  Seed 81534 broke P6 under packet loss twice, with 2.006 s and 3.56 s, and the second time two homes never went back to their preferred leader. In seed 91603 a fault struck nothing. [All are fixed](after-effects.md).
- **The simulator,** four runs of 100,000 seeds from `92df382` to `79090b2`: 7, 4, 3 and 4 failed. Four of those failures were wrong answers or diverged replicas, and the
  rest were stalls or a panic after `force`. [All are fixed](bugs-simulator.md).
- **Chaos,** three runs on those commits, with 4.0 million sections and no wrong answer. One failed by a fault of the test, and one by a section of 5.6 s
  under `cut-link` ([both](bugs-chaos.md#from-the-last-check)).
- **Sixteen real machines,** on `746cc9e`, with power losses, a cut and a pause: 239,993 recorded sections and 804,019 of `rewrite`, with nothing lost and no wrong answer.
