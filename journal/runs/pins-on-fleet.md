# Pins and quicker hops on FLEET

## The question
[Pins](../decisions/pins.md) and the changes to the timetable have won only in simulation, where rounds take no time and packets cost nothing. Does each win between real machines, against `3d4daf35` and the yardstick?
Both act only with cells, which begin at 48 nodes, so FLEET is the smallest set-up that answers it.

## The runs
64 shared virtual machines of four cores, 64 GiB and 40,000 threads, on 2027-01-10. No build had a profile, and all had `--log-limit 4GiB`, so that two clusters fitted the disks and could take turns.
Runs lasted 15 s after 4 s of warming, and each verified its data. The hosts took 2 to 7% of the median machine's time, and 29 to 59% of the worst one's. That one sets the tail, and changed from minute to minute.

*Pins* is `96638219`. *Hops* is `d33873c6`, with the new steps of the timetable. *All* is `b78a4475`, which adds the shorter period and [one verdict](../decisions/one-verdict.md). Its runs came after the others, and not among them.

| pauses of 400 ms | sections a second | median, ms | p99, ms | slowest, s |
|---|---|---|---|---|
| the yardstick, first | 84,200 | 66 | 211 | 0.6 |
| `3d4daf35` | 83,400; 82,800; 81,500 | 61; 60; 68 | 289; 352; 352 | 1.3; 1.7; **2.7** |
| pins | 84,000; 83,800; 79,700 | 52; 54; 69 | 371; 301; 442 | 1.8; 1.1; **5.9** |
| hops | 87,400; 87,500; 82,600 | 49; 49; 68 | 152; 148; 264 | 0.7; 0.6; 1.1 |
| all | 87,100; 88,400 | 51; 44 | 195; 156 | 1.0; 0.6 |
| all, for 100 s, with two nodes killed and one paused for 10 s | 89,100 | 42 | 152 | 0.9 |
| *pauses of 800 ms:* `3d4daf35` | 46,700 | 51 | 136 | 0.4 |
| *pauses of 800 ms:* all | 47,500 | 36 | 140 | 0.8 |

| flat out | thousands a second | slowest, s |
|---|---|---|
| `3d4daf35` | 174; 307; 352; 232; 248 | **17.5**; 1.3; 1.1; **8.2**; **16.5** |
| hops | 221 | **4.2** |
| all | 251; 276; 322; 286 | **9.4**; **3.0**; 1.4; 2.0 |

The last three of the first row and of the third were made in turn.

## What follows
- **Pins take 7 to 9 ms off the median,** as the simulation said, in two rounds of three. They do nothing for the tail.
- **With the timetable's changes the p99 was a quarter to a half lower in each round,** where the simulation gave them 2%. We suspect the packets that they save on machines that are short of cores, but the hosts' spells can do as much. Both stay.
- **No run passed the p99 gate,** the yardstick's included, and at half the load the p99 is no better than before. So this draw cannot show the rate within the gates.
- **Flat out the two are level,** within a spread of a factor of two, and both can miss the 2 s by far.
- A killed node with 3 GiB voted again 0.85 s after its start, and [had replayed](../decisions/vote-before-replay.md) after 12 s.
