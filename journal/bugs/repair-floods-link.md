---
status: fixed
---
# A repair flooded its lender's link

**Found by** a model that checked a record of clients against the promises.

**How it showed.** Two disks of three had 8 MiB of damaged pages, on links of 10 Mbit/s. After 80 s the home had no leader, although the intact node had sent 93 MiB.

**Cause.** A part was asked for again every 100 ms, and each question was answered with all 256 KiB.

**Fix.** The next question waits twice as long as this part or the last has taken, up to 2 s.

**Cost.** A part that is lost is asked for again later.

**Tests.** `a_lent_part_that_is_slow_to_come_is_asked_for_ever_more_seldom`, in the simulator.
