---
status: fixed
---
# shut-window: a follower got nothing for seconds after a short cut

**How it showed.** A follower was cut off for 2.5 s. Two seconds after that had healed the other follower died, and a section took 11 s.

**Found by.** The review of `b30b8ef7`, as the case `shut-window`.

**Cause.** The leader had sent its whole window of 256 appends into the cut. It then found the follower far behind, and shrank the window to 4. Each answer to a heartbeat frees one place, so it took 252 heartbeats to send anything again. After longer cuts, the readmission that followed a dismissal reset the window, and hid this.

**Fix.** For the answer to a heartbeat, the window is never smaller than what is in flight. So the place that it frees is used, the follower rejects that append, and the leader starts again from what it has.

**Test.** `absentees::a_follower_that_lost_every_append_in_flight_is_sent_more_at_once`.

**Cost.** None.
