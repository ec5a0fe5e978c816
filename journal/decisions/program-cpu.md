# What a section costs the program

**The problem.** The program's process took about 130 us of CPU for each section of the main job, half of all. The aim was 75.
On a busy machine it now takes 50 to 60. On BOX with idle cores it takes 101 to 132, so **we missed**. Over 50 of that is the price of
waking halted virtual cores, and we found no way round it that a library may take.

Figures are microseconds of the program's CPU a section, and thousands of sections a second. They come from two machines. *Busy* is 16
cores of an Intel machine that others were compiling on: its CPU figures are useful, and its rates are not. *Quiet* is a 32-core AMD
machine that ran nothing else, but whose host did. There the variants took turns **within** each run, in shuffled slices of 250 ms, since whole runs
differ by more than any of them. The nodes got quicker between one table and the next.

## Cold memory: kept
We expected the kernel to lead the threads' profile. It had a fifth. The rest was spread over the allocator, a B-tree, and copies:
about 45 allocations a section, by our count, each in memory that had left the caches while 624 other threads ran. Now an ordinary try allocates next to nothing.

- Pages lie in a short list, indexed only beyond 32. All written lines lie in one buffer.
- The lane moves small answers into a buffer that the try lent it, so no thread frees another's memory. The ops are packed into the same buffer, and it comes back with the commit.
- The buffers pass to the thread's next section, and whoever is about to use one prefetches it whole.

| busy | the program | its lanes | its threads |
|---|---|---|---|
| before | 101; 111 | 37; 40 | 64; 72 |
| flat buffers | 95; 85 | 40; 39 | 56; 46 |
| before, in C | 116; 146 | 38; 48 | 78; 98 |
| flat buffers, in C | 80 | 37 | 43 |
| with the next two headings too | 60 | 33 | 27 |
| the same, in C | 54 | 25 | 29 |

C is [`bench/rewrite.c`](../../bench/rewrite.c), with glibc's allocator. **The workload's own share** of the gain is small. Its mask and
checksum took 3.4% of the profile with flat buffers, about 3 us. The mask now has one multiplication for each word, and the checksum stays within
xxh3's short way; we did not measure that change alone. The C program's workload never changed.

Prefetching 3.5 KiB of the stack after each sleep gave 134, 123, 131, 138, 127, 130 against 135, 125, 132, 140, 125, 133 (quiet). That is too little for such a trick.

## The table of sleepers: kept
Since Linux 6.17 a process has its own futex table, of four lists for each core. A wake-up walks one list, through other threads' kernel stacks.
A lane that has over 64 sections now asks for 4,096 lists. With 16,000 threads on 128 lists: 187 before and 129 after. With 5,000, which crowds them as 625
do on four cores: 103 and 100. One busy run each. With 640 threads a microbenchmark saw nothing.

## Waking
A section sleeps twice. A microbenchmark (640 threads that each work for 10 us; busy) put each sleep at about 20 us, however it ends:

| the waker's + the sleeper's us | batches of 16 or 32 | of 64 or 128 |
|---|---|---|
| a futex for each | 14 + 11; 8 + 17; 11 + 11 | 11 + 11; 12 + 13; 10 + 11 |
| one `FUTEX_WAKE` for the batch | 12 + 13; 7 + 16; 11 + 12 | 8 + 10; 12 + 15; 7 + 9 |
| a pipe for each | 16 + 16 | 11 + 11 |
| each wakes two more | 2 + 19; 1 + 18; 1 + 18 | 1 + 16; 0 + 13; 0 + 15 |
| each wakes the next as it goes to sleep, by pipe | 2 + 23; 2 + 19 | 1 + 17; 1 + 23 |
| the same, by futex | 2 + 22; 2 + 23 | 1 + 21; 1 + 21 |

We had hoped that one call for many sleepers would pay, or that a pipe's hint would keep the next thread on the same core. But the cost is not the
call. The scheduler puts each thread on an idle core, and interrupting a halted virtual core takes the host. On the quiet machine a thread that did
nothing but wake managed about 50,000 a second. A profile there, at 129 us: waking others 34, going to sleep and coming back about 20, the threads' own
code 37, the lanes' 19, and their sockets 15.

So waking is most of a lane's work, and we tried to take it off the lanes. Means of six quiet runs, with the range of the rate:

| | lanes | shortest round | rate | the program |
|---|---|---|---|---|
| **the lane wakes all** | 4 | | 48.7 (42 to 55) | 130 |
| | 2 | | 38.9 (37 to 41) | 112 |
| | 4 | 500 us | 47.0 (41 to 52) | 126 |
| | 6 | 500 us | 46.4 (41 to 50) | 140 |
| a second thread wakes (`35bfeee`) | 4 | | 46.1 (40 to 58) | 153 |
| | 4 | 500 us | 44.4 (40 to 49) | 138 |
| | 3 | 800 us | 44.1 (38 to 48) | 128 |
| | 2 | | 47.1 (41 to 56) | 126 |
| | 2 | 300 us | 47.6 (43 to 52) | 122 |

A relieved lane sends thinner packets and has to be woken itself, and the second thread is as serial as the first. Next the woken sections helped, from a
queue that the lane works on for 40 us (`bell.rs`). That cut the program's own delays from 1.6 to 1.1 ms a section, and the nodes' queues took it all back.
Nor did a lane gain by spinning instead of sleeping.

| | lanes | rate | the program |
|---|---|---|---|
| **the lane wakes all** | 4 | 64.1 (56 to 74) | 115 |
| and spins for up to 150 us | 4 | 63.8 (54 to 71) | 118 |
| sections always help (`460399b`) | 3 | 61.2 (48 to 70) | 124 |
| and the lane spins | 3 | 62.8 (56 to 73) | 126 |
| and spins for answers alone | 3 | 63.5 (54 to 77) | 126 |
| help, and waking before the round's sending | 3 | 58.6 (45 to 67) | 124 |
| that, and spinning | 2 | 55.5 (48 to 62) | 117 |

Two earlier runs agreed: 63.8 and 71.8 with four lanes that wake all; with help 58.9 and 66.6 on two lanes, 65.2 and 71.6 on three, 57.6 and 60.0 on four, and less with
a shortest round. One more sitting was lost to a mistake in its control.

But a C program that **reads record by record** sleeps 12 times a section, and its lanes do nothing but wake: 19.2 without help, and 25.0 to 29.9 with it.

So sections now help only after a large round, which is when a lane is falling behind. To see past the disk, four of these runs had the nodes' directories in memory:

| helping after a round of | lanes | rate, in memory | on disk | the program | record by record |
|---|---|---|---|---|---|
| never | 4 | 72.8; 74.4; 73.5; 85.9 | 57.7 | 101 to 118 | 21.1 |
| never | 6 | 72.8; 76.0; 75.1; 87.4 | 57.3 | 119 to 137 | 27.2 |
| over 12 | 4 | 71.2; 78.8; 75.8; 86.3 | 58.9 | 117 to 130 | 31.1 |
| over 24 | 4 | 76.1; 77.0; 76.0; 87.5 | 53.5 | 114 to 131 | 26.8 |
| **over 24** | **3** | 76.4; 82.1; 76.9; 87.7 | 57.2 | 109 to 121 | 25.1 |

That is 5% quicker in memory for about 6 us more, and level on disk. A lane now takes 224 sections before the next starts, so BOX has three.

With everything on four saturated cores, help made a lane's packets seven times as many and the nodes 8 us dearer (24.1 without, 22.3 to 24.0 with). So there the lane wakes all.

## What a program can do, and a library must not
Confining the program to 8 of the 32 cores keeps them awake. With two lanes and help it then took 87, 97, 103, 107, 104 and 124 us, beside 117, 124, 143,
140, 138 and 162, at the same rate. Every other run had one replica. So `taskset` is worth a try on a large virtual machine. The benchmarks do not use it.

## Before and after
Quiet, in turn, 3 or 4 s each, all verified. The nodes changed too, so the rates are not this page's alone. The host was slow in this sitting.

| | `8303767` | the program | `30a406d` | the program |
|---|---|---|---|---|
| `rewrite` | 44.5; 50.0; 51.5 | 158; 160; 152 | 58.4; 61.6; 69.3 | 132; 126; 117 |
| in C | 31.9; 51.3; 37.2 | 186; 170; 154 | 52.4; 57.6; 48.9 | 136; 130; 142 |
| 16,000 threads | 33.6; 39.8; 39.0 | 266; 202; 208 | 57.2; 55.4; 71.4 | 175; 187; 149 |
| their p99, ms | 922; 594; 541 | | 403; 369; 1,696 | |
| one thread's p50, ms | 2.14; 2.02; 1.66 | 751; 724; 610 | 2.02; 2.06; 1.67 | 698; 679; 567 |

On the busy machine, while sections still always helped, `dispatch` went from 30.7 and 27.9 to 43.4 and 42.4. `route` with 8 threads found 276 and 158 paths a second
before, and 202 and 255 after.

## Weighed on paper only
- **Smaller messages.** The five messages for each home carry about 200 bytes besides the data. Varints and differences for times and ids
  might save 45, which is 2% of a section's bytes, and would cost the nodes' threads CPU.
- **Keeping what it wrote in the cache** would spare a lone compute node its reads, and no cluster with two.
