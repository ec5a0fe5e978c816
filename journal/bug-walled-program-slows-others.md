# walled-program-slows-others: a port that is closed to one program can cost the others over 2 s (open)

**Found by** chaos's `closed-to-one`, once it no longer excused the programs that can reach every node.

**How it shows.** In one run of three, two other programs' sections began just after the wall, and took 2.03 s. No answer was wrong.

**Cause.** Not traced, and no fix was tried. Both seem to be calls, so the walled program may have been their executor.

**Test.** `programs_go_round_a_closed_port`. It may fail with this anomaly alone.
