# erratic-disks: disks that all stall make a busy line wait for over 2 s (open)

**How it shows.** When every disk stalls for half of the time, sections that share a line take 2 to 3 s.

**Cause.** They commit in turn, and each may meet another stall.

**Why it is open.** [Several cures were tried](stalling-disks.md), and none helped.

**Test.** `open::sections_on_one_line_keep_the_bound_while_all_disks_stall_at_random`. It is expected to fail.
