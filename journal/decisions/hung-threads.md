# Hung threads, starved sections and timeouts

One thread that slept in a retry took the main job from 14,900 sections a second to 96. [The protocol](../../crates/core/protocol.md#threads-that-hang) says what happens now.
The runs are in [hung-threads.csv](../../bench/results/hung-threads.csv).

| | before | after |
|---|---|---|
| simulator: four threads, beside one that hangs in a retry for a minute | 140 sections of 20,100 | over 97%, and none over 0.65 s |
| `holdfast chaos`, `hung-thread`: the slowest section | 10.3 s | 0.89 and 0.98 s |
| `rewrite --data 16MiB` for a minute, with a thread hung in a retry; in a first try | | 3,227 and 3,840 a second, against 3,104 with none. The slowest took 541 and 89 ms. |
| a section of 50 ms, beside a thread whose sections overlap | 388 tries, and none won | commits |
| a call with a timeout of 0.4 s, just after a pause | 2.0 s | 0.42 s |

The machine had a load of 67 to 97 from other work, so the rates show only that there is no collapse.

## The bound on claims
- **The coordinator keeps it, and not the homes.** It knows when the try got its first claim, at whichever home, and releases all together. A home still drops what is not renewed.
- **It is wall time, with round trips.** Counting only the time in the program's hands would spare sections on a swamped cluster an extra try. But a thread that loops over new lines spends 20 us of each 300 there, and
  would hold everybody for 7 s.
- **500 ms, and not 1 s.** Two hung threads in a row, or one and a failover, must still fit into P6.
- **It doubles on any lost line after a lapse,** and not only at the commit. A slow section that reads on finds out in mid-body, and never gets to its commit.
- **It does not jump to the time that the body took.** That would save a slow section some tries, but a thread that has hung for a minute could then hold the others for two.
- **It is a constant,** since it follows from P6 and not from the failover time.

A home notes a holdup when a renewal finds others waiting behind a claim that is older than any turn. It keeps the last eight, since a hung thread's claims are gone before anybody can run `status`.

## Two ways to starve
**Overlapping sections.** A new section went ahead of its thread's oldest open one, whose place might itself be borrowed, and which might have committed long ago. Now it goes ahead only of retries whose claims
may still last, and by when they were really born.

**Forgotten pages.** A page without a record counts as written when the last record was swept. So a section of 25 minutes lost on a page that nobody ever wrote.

| option | why not |
|---|---|
| hold the sweep for the oldest claim | the bound would need twelve doublings to last that long: five hours |
| keep times for ranges of pages, or for their hashes | only makes it rarer |
| validate such a line by its content | the home does not know what the try saw, and a confirmed span would no longer be true |
| **pause the sweep when such a try turns up, for twice as long as it took** | chosen: no new message, and any width. The section loses once. |

## Timeouts
An allocation, a root or an operation on a collection now has one deadline. Walks over a whole heap or collection still have one for each step: they would otherwise fail for ever once the data had grown.

After a pause, every deadline had 2 s of grace, so that a program which had slept would not blame the cluster. That also covered the calls made after it woke. We weighed counting only the time awake,
but a call could then return up to a whole timeout after waking. It now ends at once, as a conflict, which `hf_run` retries.
