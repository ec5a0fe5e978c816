# Checks of 0.4: timelines and the upgrade

A model that wrote none of the code tried to break [timelines](../decisions/timelines.md) and [the upgrade](../decisions/third-level.md), and read their changed tests.

## What was tried
The case `go-back-under-load` keeps programs attached while most nodes or all restart, and while all go back to copies. They append by `hf_run`, by hand with `hf_outcome`, and by shared calls. They also hold tries, snapshots and recent sections open.
Its variants had cells, bursts of restarts, and a cluster of 0.3.0 that was upgraded, went back, and was finished amid restarts. No try mixed two states, and no append was lost or made twice.
Not tried: loads, collections, and faults of the network.

## Findings

| finding | what became of it |
|---|---|
| A snapshot read `[2, 1, 1, 1]` after a cluster at level 3 went back to a copy of level 2. | The program refuses such nodes. At level 2 itself it is [a limit](../bugs/go-back-at-level-2.md). |
| A program that attached after going back got `HF_FORGOTTEN` for its calls. Another had held its epoch in the lost past, and still acknowledged calls under it. | Fixed: that one waits until its view has reached the epoch, and stops if that shows another holder. The planted bug is `LostEpochSpokenFor`. It can still happen if the newcomer was fenced before the other saw it. The answer is then `HF_FORGOTTEN`, and never a wrong one. |
| `upgrade --finish` waited for ever for a node that died just after the founding. | [Fixed](../bugs/finish-waits-for-dead-node.md). The case met it by chance. |

## Changed tests
To find the tests that a timeline weakens, the simulator logged each staged message that was delivered in another timeline than its own.

| test | verdict |
|---|---|
| `a_dead_programs_try_is_settled_in_time_though_the_root_was_away` | As strict: it runs at both levels, and its planted bug is caught. |
| `a_call_takes_effect_once_through_a_power_loss_of_all_nodes`, and the power loss in the two sweeps of `last_votes` | Weaker, since the timeline dropped what they had held back. They now run at both levels. |
| `confused::`, where a time is wrong before it has its voucher | That voucher is now dropped as of another timeline. The other half of each test still reaches the check word. |
| `nor_does_a_snapshot`, `nor_does_a_recent_moment` | Stricter at level 3. But all of `going_back::` now rests on timelines, which left level 2's signs with no test. The case `go-back-with-warm-cache` stages them again, and fails with any one of the three switched off. |
| `upgrade-under-load`, `finish-fences-reader`, `founded-beside-older-node`, `samples.rs` | As strict, one release on. |
| `withdrawal-before-upgrade` | It no longer stages its bug, since 0.3.0 records the withdrawal itself, and 0.2.0 cannot run beside this release. Two tests of `trust::` still do. |
| What went with level 1 | No test, only the golden bytes of its messages. Those of level 2 and of level 1's stored types are unchanged. |
| `a_block_that_fits_goes_round_an_allocation_in_doubt` | Its ten attempts could all pause the node before the program had heard from it. Each now commits at that home first. It demands what it did. |
