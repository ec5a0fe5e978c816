---
status: fixed
---
# reader-among-adders: readers of a counter took 10 s, and failed

**How it showed.** With no fault, 144 threads added to a counter. Of eight that read it at the same moment, in sections that may write, most waited until their timeout.

**Found by.** The review of `b30b8ef7`, as the case `reader-among-adders`.

**Cause.** When the first reader's turn went unused, the others were let through, and so lost their places. Adds overlap, so the line was locked again at once, and adders give way only to a read that has a place.

**Fix.** Such a read takes a place again if only adds are in its way.

**Test.** `starved::readers_that_come_together_get_past_those_who_add`.

**Cost.** The adders stand aside once more for each such group of readers.
