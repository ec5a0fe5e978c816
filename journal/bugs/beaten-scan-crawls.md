---
status: fixed
---
# beaten-scan-crawls: a scan that had to claim read a line at a time

**Found by.** A model, in its check of the commit protocol and the client at release 0.4.0.

**How it showed.** A writing section summed 16 MiB beside sixteen threads that wrote there. It took 7 to 67 s and up to 57,000 round trips, and held up the writers for as long.

**Cause.** From its eighth loss a section guessed nothing ahead, and claimed ahead only what its earlier tries had read. A try that lost early left it no such ground.

**The fix.** From its second loss, when it may use no line without a claim, it claims the scan's whole window ahead. The rule of the eighth loss is gone.
The first form of this fix asked for those lines as a prefetch does. A second model, trying to break it, found that the scan then failed on a dead home beyond its end. So the lines that no try has read are optional, and join the read set only when they are read.
Those claims also took a program that was 700 ms late from 95 s to over 300 s at a busy line, in `so_does_one_whose_round_trips_take_over_half_a_second`. So a process that limps only guesses.

**Test.** `a_scan_is_read_ahead_however_often_its_section_has_lost`. It counted 16,384 round trips for 1 MiB, and allows 30. `a_scan_that_keeps_losing_needs_neither_the_home_nor_the_lines_beyond_its_end` has the rest.

**Cost.** Such a section may claim up to twice what it has scanned, and at most 4 MiB, beyond the scan's end, so a writer there can wait for it. A first or second try still claims nothing there.
