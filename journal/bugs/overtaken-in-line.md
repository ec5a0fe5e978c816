---
status: fixed
---
# overtaken-in-line: a section that needs several busy lines lost to younger ones until it was the oldest

**How it showed.** With no fault, 200 programs on 12 homes had 2.6% of their sections over 2 s, and up to 5.2 s. Three accesses in five go to 20 of their 400 objects.

**Found by.** The review of `b30b8ef7`, with 200 programs on real processes.

**Cause.** The same load in the simulator, with 1 ms each way and flushes of 3 ms, had sections of 2.3 s. One that needed three busy lines lost 22 times. It had its turn at the first, was queued at the second, and meanwhile a younger section wrote the first.
A try that was queued started no claims, and each of its tries was queued somewhere. So it never claimed, and its age protected nothing until nobody older was left. Each lost try had also used up turns, during which those lines wrote nothing.

**Fix.** A section that has been queued claims from its second loss on. It then also asks for all that its last try read at once, so it stands in all those lines together.

| 200 programs, simulated, one run each | sections a second | tries | p99 ms | slowest ms |
|---|---|---|---|---|
| before | 344 | 4.86 | 2,001 | 2,337 |
| claims from the second loss | 416 | 3.26 | 1,282 | 1,431 |
| **and all lines at once** | 525 | 3.14 | 1,011 | 1,115 |
| and keeping its claims while it is queued | 356 | 2.53 | 1,179 | 1,259 |

On real processes, one run at a load of 46 to 71 on 32 cores had a slowest section of 2.56 s, and 474 of about 88,000 over 2 s. What is left is [the sum of the turns](few-busy-lines.md).

**Test.** `crowd::two_hundred_programs_on_twenty_busy_lines_keep_the_bound`.

**Cost.** Sections that used to overtake now wait: the median rose from 52 to 163 ms. A retry may wait for a line that its last try read and that it no longer needs. One long queue is served as before, at 72 a second against 71.
