# One try, written once, and a few lanes

All figures here are single runs of 4 s on 512 MiB, 6 nodes and 12 homes, on a 32-core machine whose load average was
40 to 100 from other work. They show directions, not rates: the same command gave 32,000 sections/s and, minutes later, 11,400.

**The problem.** The logic of a try is the subtlest code on the program's side, and it has three callers: blocking
threads, futures, and the simulator. The main job has 625 threads in one process, so waking threads is a large cost.

**Where a try lives** (weighed on paper).

1. *All of it in the I/O thread's state machine.* Every read of a prefetched record would be two thread switches.
2. *An explicit state machine on the program's thread.* Reading has nested loops that wait (fetch, confirm, fetch again).
3. *Async code that awaits only a small port.* The compiler writes the state machine; a blocking call is a parked thread.

We chose 3. The coordinator sees only questions to put side by side, and packed commits. A section of the main job sleeps
twice, and the simulator runs the code that programs run.

**No timer for each request.** A section is about 35 messages. Instead of a timer for each, one sweep every 15 ms looks at
everything outstanding, and a route has a generation: whatever was sent on an older one may be lost. Failover, timeouts,
fencing and resending are all that one sweep.

**Lanes.** A lane is an I/O thread with its own epoch and connections. More lanes mean thinner packets.

| lanes | sections/s | packets a section | CPU us a section, this process |
|---|---|---|---|
| 4, then 1 | 32,000; 18,800 | 4.0; 0.9 | 140; 137 |
| 4 and 2 in turn, twice | 14,300, 11,400; 12,400, 12,200 | 3.6; 1.9 | 148, 132; 113, 125 |

One lane lost, and two against four is within the noise. So there is at most one for every 8 cores, up to 4, and
sections fill them in order. The aim was under 80 us a section, and on this busy machine we missed it. A profile put 40% in
the kernel, mostly waking and switching threads, 10% in the allocator and 8% in copying; no function of ours had over 2%.

**Admission.** With 4,096 threads and no limit: 18,100 sections/s, 1.49 tries each, p99 1,057 ms. With 256 tries in flight
on each lane: 27,500, 1.15 tries, p99 264 ms. With 16,000 threads: 31,500, 1.17 tries, against 32,000 with 625. A turn
must lapse, or idle sections would block the rest. Our first lapse was a fixed 100 ms. That lets in 10,000 tries a second
whatever happens, so it is no limit for a cluster that is slower than that, as one run was (5,700/s, 1.37 tries). The lapse
is now eight mean commit times, from 100 to 500 ms. We did not measure that change alone.

**A wrong guess about memory.** The benchmark peaked at 1.2 GiB, and the page cache was the suspect. It was the allocator's
memory for each thread, made resident by huge pages: 6.1 GiB with 4,096 threads, and 0.8 GiB without huge pages.

**Large tries take turns.** 24 threads that each committed 16 MiB overflowed the connections' queues: 44 messages were
dropped and 15 sections ran twice, in 5.7 s. With 32 MiB in flight on a lane: none dropped, none twice, 5.0 s.

**Followers that report directly.** On loopback with 2 threads we could not tell the difference: the commit's p50 was 1.36
and 1.30 ms without, 2.32 and 1.36 ms with. The half round trip that it saves is about 0.05 ms there. It is on while a lane
has under four commits in flight, and `HOLDFAST_DIRECT` forces it either way.

**The write buffer** (on paper). A 4 KiB image for each page makes 16 MiB of scattered words cost 8 GiB. A map of lines
costs a hash for each 64 bytes. We keep, for each page, only its written lines, packed in order, with a bit for each byte.
An add and a write to part of the same word do not commute. Turning such a word into a read would have made adds conflict,
so it keeps a short ordered list instead.
