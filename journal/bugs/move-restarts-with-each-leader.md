---
status: fixed
---
# move-restarts-with-each-leader: a move crawls, or never ends while leaders change (fixed)

**How it showed.** `replace` of a node with one idle home of 300 MiB took 23 s, where it had taken 7 s, and longer still with a longer failover time.
With 350 MiB, and the leader paused for 0.6 s every 12 s, it was not done after 100 s. All the while `status` said that the leaver was "not yet in step". No answer was wrong.

**Found by.** A model that tested the fix for [removal-costs-right-side](removal-costs-right-side.md), on real processes. That fix caused it.

**Cause.** A move waits until its leaver has been compared on every page. Each sample of 256 pages waited for a tick and a heartbeat. A replica forgot its pass when it lost the lead,
and also how long a dead leaver had been silent.

**Fix.**
1. In a leaver's pass a sample is judged in the round in which its last digest arrives, and a heartbeat takes the next question at once.
2. A replica that loses the lead keeps its pass, and goes on from there when it is elected again. So each voter makes one pass at most. It takes nobody's word for a page: the leader that removes a leaver has itself agreed with it on all.
   It forgets the pass if it takes a copy, or if the members change under another leader.
3. The samples that a leaver misses, and a majority answers, add up over one replica's terms. It forgets them when the leaver answers, or when it sees another leader's pass advance.
4. `status` says that the replica "is leaving, and is compared first". It shows no percentage, which would need a new format.

**What is left.** The pass is kept in memory, so a leader that restarts begins its own again, as it does a copy. A voter that stalls holds each sample up for as long as a second.

**Test.** In the simulator's `disks::suspects`: `a_leavers_pass_does_not_wait_for_heartbeats`, `a_move_ends_though_no_leader_lasts_for_a_whole_pass_and_no_page_is_left_out`
and `a_move_ends_though_its_leaver_is_dead_and_the_lead_keeps_changing`. In `holdfast-admin`: `a_leaver_is_not_said_to_be_out_of_step`. Each fails without the fix.

On real processes, one run each: the case of 350 MiB is done in 10 s, before the first pause. One of 100 MiB at `--failover-ms 2000` takes 8 s, where it took 60 s.

**Cost.** During a pass the members hash as fast as they can exchange digests, with one heartbeat more for each 256 pages. The 5 s for which a leaver is awaited may now be spread over several terms. No format changes.
