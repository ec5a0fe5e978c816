---
status: fixed
---
# word-stops-short: `give-up` ended before the homes had the word

**Found by** a model running the commands' tests on crowded cores.

**How it showed.** `give-up` said that some groups need more, and exited with 0. The root then got a leader, but no home did, until the command was run again. With 60 clusters on four cores, 76 of about 350 did so.

**Cause.** The command stops if the root waits for other nodes too, and after its first 2 s it believed one look. By reading, a slow election shows such a wait for a moment: its candidate is doubted until the voters know its new term. The homes get the word only by an order, once the root has a leader.

**Fix.** The other wait must last for 2 s. None of 240 then failed under the same load.

**Cost.** None: a wait that was there from the start ends the command as soon as before.

**Test.** `a_word_is_not_abandoned_the_moment_that_another_node_is_awaited`.
