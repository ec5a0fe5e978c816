# A program that invents a time makes others read stale data

**This is open.**

**How it shows.** A program names a time that the root has not issued, but that is near enough to be believed. The home's next commits are later than the stamps, so read-only sections miss them until the home's next report, some 0.1 s.
A program that lies about a decision can likewise make half of its section commit.

**Cause.** A home follows the times, and carries out the decisions, that programs bring it.

**Why it is not fixed.** The ways out were weighed on paper only. Signed stamps need a key that programs lack, and [there is only one](bug-one-key-no-roles.md). Waiting for the root's word adds a round trip to nearly
every read, and stops a home that cannot hear the root. Confirming a commit only once the root has issued its time adds one to nearly every commit, since a coordinator cannot tell an invented time from another program's newer stamp. Asking the other participants before each decision doubles a commit's messages. None keeps a holder of the cluster file from overwriting every byte.

**Test.** `a_plausible_time_that_was_never_issued_hides_no_commit` in the simulator, expected to fail.
