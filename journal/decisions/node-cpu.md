# A node's CPU for each section

[Earlier](speed.md), BOX ran at 52,000 to 56,000 sections/s, and the six nodes took about 135 us a section, 95 of them on their own
threads, which were 85 to 95% busy. The aim was 85 us, and half as much on those threads. **It was missed**; the end has the figures.

"Quiet" figures are from virtual machines of 32 cores (AMD EPYC) that ran nothing else, a fresh one for each **sitting**. Their hosts were
shared and unlike, so only runs of one sitting can be compared, and even those differ by a tenth. Runs took 5 s. "Busy" figures are from a Xeon
that others were loading. CPU is in microseconds a section, by thread, from `/proc/PID/task/*/schedstat`; shares are from `perf record`.

## What misled us
- **A node's thread is always busy.** Whatever it saves, it spends on shorter rounds with thinner packets. So flat out, its CPU for each section is
  just six cores divided by the rate. To compare code, fix the rate and the round's length.
- **We expected missing huge pages.** 92% of a node's memory was on them already.
- **We expected a few large items.** After the first changes, no function of ours had much over 4% of the nodes' samples. `memmove` had 11%, from over
  twenty callers.

## Requests in batches: kept (`5a00813`)
The hottest instructions all waited for memory, and not only for pages: a try's record, its locks and its ops' reference count were cold
again a few milliseconds after they were written. A leader now keeps a round's requests in an inbox, fetches what they need step by step for
all of them, and then handles them in order. It also keeps the commands that it logs, instead of decoding its own entries.

| sitting 1, in turn | sections/s | nodes | own threads | helpers |
|---|---|---|---|---|
| before | 61,493; 64,753 | 135; 129 | 94; 89 | 23; 23 |
| after | 63,906; 68,626 | 128; 121 | 90; 85 | 21; 20 |

## A copy that crawled: fixed (`5a00813`)
Copying plain text behind a TLS record's header took 3.2% of the nodes' samples on the EPYC, and 0.3% on the Xeon. We believe that it is glibc's
`rep movsb`, which is slow on AMD when the target lies a few bytes past the source within a page. In pieces of 1 KiB it takes 0.7%.
The cipher was no suspect for long: ring already uses VAES, and takes 3 to 4%. aws-lc was not tried.

## Followers write straight from the log: kept (`3dd2c4b`)
A follower copied each prepare's ops into a record of its state, and freed it a moment later. It now applies 512 KiB of log at a time instead of 64,
and a try that is prepared and decided within that is never copied. The helpers went from 20 or 21 us (sitting 1) to 11.5 to 12.9 (sitting 2), and
from 0.08 wake-ups a section to 0.02.

## One record for each page: kept. Fetching just ahead: lost (`5b39719`)
A page's versions had a hash table of their own, and now lie in the page's record. The same commit fetched each extent's bytes four
extents ahead of the work, to hide the misses behind it. That was no better than asking for a whole batch at once, and more code.

| | | own threads | helpers |
|---|---|---|---|
| sitting 3, flat out | two tables, all at once | 78; 70 | 12.1; 11.3 |
| | one record, just ahead | 75; 79 | 13.9; 13.5 |
| sitting 4, 55,000 a second, rounds of 700 us | one record, just ahead | 74; 82 | 14.0; 15.1 |
| | one record, all at once | 71; 80 | 12.2; 12.9 |

So the single record's own gain is below what these runs can show. It is kept since it is less code. In a loop of its own, the EPYC fetches a random
record of 256 bytes in 30 ns; in a node the same prefetches take about 110.

## Checkpoints off the thread, and slower: kept (`3dd2c4b`, `d51a57a`)
On real machines the slowest sections were those of nodes that were checkpointing. A follower's checkpoint took its state back from the helper for each
chunk, so the node's thread did the copying and all the applying too. Helpers now make every chunk but the last. And a checkpoint ran at
400 MB/s, whatever the need. With a log four times the data, a third of the log's rate would just keep up, so it now runs at one and a half times
the log's rate, and at least 50 MB/s, unless the log is short of room. **Neither was measured alone**: BOX cannot show them, since one disk serves all its
nodes. The checkpoints' own thread went from 1.3 to 2.2 us, as it is woken for each chunk.

## Homes in parallel: lost (`1bdba46`)
Each BOX node leads two homes. In this build a second thread works through one home's inbox and reads while the node's thread does the other's,
each with a context of its own. That is about half of the protocol's work. The node's thread then spins until both are done.

| sitting 5, in turn, 4 s | sections/s | nodes | own threads | second threads |
|---|---|---|---|---|
| one thread | 62,002 | 116 | 87 | |
| the second sleeps between rounds | 46,737; 56,480 | 188; 162 | 120; 102 | 33; 30 |
| it spins | 58,238; 63,404 | 222; 207 | 90; 84 | 103; 94 |

(The figures of a first run with one thread were lost.) A home's share of a round is some 100 us, and waking a thread on a halted virtual core
takes a good part of that. Even spinning gained nothing; our guess is that requests and replies then cross between cores, at about the cost of the work. As a
stand-in for wholly separate threads, twelve nodes with a home each ran at 56,037 (183 us) and, in threes with rounds of 500 us, at 64,326 (138 us), beside
70,555 to 78,405 for six. Their threads were 53 to 74% busy, and packets doubled.

## The disk, once the nodes were quicker
In runs of 15 and 22 s, the rate held at 73,000 to 90,000 for five to seven seconds and then fell to between 9,000 and 67,000. **We suspected the new pace of
checkpoints.** But the code from before all this fell too, from 70,000 to 24,000, after 12 s. And `dd oflag=direct,dsync` there wrote the first 12 GB at 1.4 to
2.0 GB/s, and the rest at 0.45 to 0.66. Short runs never got that far. BOX's files grow to about 16 GB, and at 14 KB a section, 0.45 GB/s is 32,000 sections/s.

## Tried, and not taken
| | sitting | sections/s | nodes | beside | |
|---|---|---|---|---|---|
| rounds of at least 300 us | 1 | 55,970 | 137 | 63,906 at 128 | At full load a round takes about that long anyway. |
| 500 us | 1 | 55,574 | 130 | the same | |
| 500 us, and flushes 1 ms apart | 1 | 58,731 | 127 | the same | So does a flush. |
| nodes in threes | 1; 3 | 63,883; 72,359 | 127; 111 | 63,906; 70,555 to 78,405 | Two Raft peers instead of four. Packets fell by 4 to 20%, and nothing else moved. |
| in threes, 300 us | 1 | 64,756 | 116 | 63,883 at 127 | |
| in threes, 500 us | 1 | 51,112 | 128 | the same | |
| in threes, 800 us | 1 | 57,502 | 114 | the same | |
| in threes, flushes 700 us apart | 1 | 60,556 | 126 | the same | |
| in threes, 700 us | 3 | 60,904 | 102 | 72,359 at 111 | A twelfth of the CPU for a sixth of the rate. |
| in threes, 1,000 us | 3 | 59,563 | 97 | the same | |
| one codegen unit for three crates | 2 | 49,585; 57,115 | 133; 124 | 55,964 at 125 | The build took 87 s instead of 50. |
| followers' entries to the disk before the leaders work, and flushes heard again after | 4 | 74,467; 62,945; 73,573 | 102; 119; 102 | 75,622; 68,878; 78,724 | On paper it saved 0.35 ms of 7. |
| the allocator frees only whole huge pages | 4 | at 55,000 | 111; 113 | 105; 114 | |
| 1,250 threads | 3 | 57,986 | 120 | 70,555 to 78,405 | |
| the directories in memory | 3 | 70,181 | 153 | the same | The log's threads took 46 us. |

So a shortest round is not for BOX: 625 threads that each wait for five rounds lose more rate than the nodes save. Between machines the
pacer has one.

On paper only: our own encoding of the five hot messages (serde is about 5% of the nodes' samples), and shorter headers. Of the 14.9 KB
that a section sends, 11.8 are its data and 0.5 its failed tries; the rest is about 330 bytes for each home, of which we saw how to save 55.

## Where it ended
Sitting 6, in turn: `8303767`, from before all this, and `e1f411b`. The second also has a quicker program.

| | sections/s | p99 ms | nodes | own threads | helpers | log | all processes |
|---|---|---|---|---|---|---|---|
| before | 59,320; 68,049; 50,370 | 28; 21; 32 | 134; 125; 157 | 94; 87; 111 | 22; 23; 25 | 17; 14; 19 | 269; 250; 290 |
| after | 62,806; 86,649; 62,955 | 30; 15; 22 | 121; 93; 117 | 88; 68; 88 | 14; 12; 14 | 15; 11; 13 | 232; 200; 243 |
| before, 30,000 offered | 29,992 | 14 | 211 | 151 | 23 | 37 | 374 |
| after, 30,000 offered | 29,993 | 10 | 190 | 141 | 10 | 38 | 320 |
| after, for 40 s | 51,942 | 35 | 121 | 92 | 14 | 12 | 244 |
| after, for 30 s, with `--log-limit 1GiB` | 60,753 | 27 | 119 | 88 | 14 | 12 | 241 |

The host was short of cores in the last two. The shorter log writes 18.2 KB a section instead of 14.3, but keeps the files under 12 GB, and its slowest second had
48,000 sections against 25,000. That suits this one disk, so the default stays. A lone thread ran at 511 and 535 sections/s before, and 544 and 518 after. A node's
memory peaked at 665 MiB. Idle on the busy Xeon, it took 1.0 to 1.6% of a core.

On the busy Xeon, with rounds of 1.5 ms and 30,000 to 35,000 offered, the nodes took 76 to 92 us and their own threads 48 to 59. That is about what the work
costs without the thin packets. In a quiet run of sitting 3 the nodes' samples were: the protocol and its encoding 38%, the own threads' system calls 22%,
their copies 8%, the cipher 4%, the log's threads 14%, and the helpers 12%.

What we would try next: local sockets between processes of one machine; an encoding of our own;
and a prepare's ops left in the buffer in which they came.
