---
status: fixed
---
# replay-peak: a follower replayed a peak that it had missed

**How it showed.** While a follower was down, a program touched 500 MiB of pages and freed them. The follower came back and died with 1 MiB of data, at every start.

**Found by.** The review of `b30b8ef7`, as the case `replay-peak`. The project's earlier records had a form of it (H10).

**Cause.** A follower checked only the leader's claim, which is the present size. The entries were small, so the leader still had them, and the follower went through every size in them.

**Fix.** Each replica notes the sizes along the log that it keeps, and an append names the highest that lies ahead. The follower counts that as a peak of its own, which [holds back other homes](start-peak.md). If it cannot fit, the follower says so, and the leader drops those entries and sends a copy.

**Test.** `starts::a_follower_that_has_no_room_for_a_peak_that_it_missed_skips_it` and `starts::a_follower_does_not_pass_through_one_homes_peak_beside_anothers`, in the simulator's `bounds`. Without the fix they hold ten times and twice their memory.

**Cost.** One more number in Raft's messages, and one more kind of message. Any other follower that needs the dropped entries gets a copy too.
