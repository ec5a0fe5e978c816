---
status: fixed
---
# wait-blind-past-4096-homes: a wait at over 4,096 homes missed changes

**How it showed.** A try read a word at each of 4,100 homes, and waited for 12 s. One word was changed after 3 s, but the wait slept to its end and said that nothing had changed.

**Found by.** A model that tested the fix for [wait-blind-at-answered-home](wait-blind-at-answered-home.md), on real processes. By reading, that fix brought it.

**Cause.** A round holds 4,096 questions, and a try asks its rounds one after another. A round of watches now renews itself, so the first took the whole wait.

**Fix.** Such a wait is refused as `HF_INVALID`, like one for over 256 MiB.

**Test.** `starved::a_wait_at_more_homes_than_one_round_can_ask_is_refused`, in the simulator.

**Cost.** A try that has read at over 4,096 homes cannot wait for a change.
