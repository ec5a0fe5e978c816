---
status: fixed
---
# woken-remove-says-run-again: an overtaken command advised running it again

**How it showed.** In `holdfast chaos --seed 1361153`, a `remove` was paused, an `add` undid it, and it woke after 20 s. It ordered nothing, but said "Run this again", which would have removed the node. It showed once, and four more runs did not repeat it.

**Found by.** The check of the promises, on real processes.

**Cause.** By reading: a command looked for another's order only once the root had led for a while, and its time could run out before that.

**Fix.** It looks once more when its time is up, and says that it was overtaken.

**Test.** `an_overtaken_command_that_times_out_does_not_say_to_run_it_again`, among the tests of the commands. It fails without the fix.

**Cost.** None.
