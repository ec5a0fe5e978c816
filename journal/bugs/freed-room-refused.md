---
status: fixed
---
# freed-room-refused: a section that fitted was refused

**Found by.** A model, which ran the staged tests under other seeds.

**How it showed.** The data filled three disks, and half of it was freed. The followers reported room for 56 pages, and a section that took 34 got `NoSpace`.

**Cause.** The section's first try had lost at one home. Its second came a millisecond later, while another home still held 13 pages for the first. So it was counted twice.

**Fix.** A try that would fit without the home's undecided tries is told to try again. Those in doubt still count, since they may stay for long.

**Test.** `room::freed_room_is_not_refused_to_a_second_try`, in the simulator. Before the fix 5 seeds of 24 showed it, and after it none of 48.

**Cost.** At the limit a refusal may come one try later.
