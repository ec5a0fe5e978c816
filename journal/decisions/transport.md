# The transport

**The problem.** The main job moves about 1.5 GB/s between six nodes, all of it encrypted, so the cost of each
byte and each packet counts. And every recovery shares a budget of 2 s, of which TCP's own back-off can take all.

Figures are from one shared 32-core virtual machine (Xeon with VAES, Linux 7.3), while other builds ran. Each
table is one run unless it says otherwise, so take them as rough. Only `examples/echo.rs` was kept; the other
measurements were throwaway tests on the harness in `src/tests`.

## Who does the TLS records
Sealing a batch and opening it again, in memory, best of five, in microseconds:

| batch | rustls, buffered | rustls, unbuffered | rustls's keys, ring in place |
|---|---|---|---|
| 300 B | 0.51 | 0.48 | 0.31 |
| 4 KiB | 1.63 | 1.40 | 1.10 |
| 32 KiB | 11.9 | 9.9 | 7.9 |
| 256 KiB | 94.8 | 77.1 | 64.5 |
| `read` calls for 256 KiB | 20 | 1 | 1 |

The buffered API reads in small pieces, and on a socket each is a system call, which the times above leave
out. The unbuffered API was the first guess, but in 0.23 it still allocates and copies each record, and then we
copy again to join a frame that spans records. So rustls does the handshake and the key schedule, and hands over
the traffic keys through the interface that it has for kernel TLS. `records.rs` does the rest in about 130 lines;
ring's `open_within` closes the gaps between records while it decrypts.

That is 16 to 35% less than unbuffered, or about 0.05 ns a byte: a modest gain for owning security-relevant
code. To keep it honest, a test has stock rustls read our records and key updates, and others change and replay
records. Kernel TLS was weighed on paper only: it needs a module that containers often lack.

One copy remains on the way out (queue to sealing buffer), since a queue must exist before its connection's
keys do. On the way in, only the part of a frame that is split between reads is copied before decoding.

## The whole path
`examples/echo.rs`, two threads on loopback:

| messages a round | bytes each | round trip | MB/s each way | CPU to send one and receive one |
|---|---|---|---|---|
| 1 | 256 | 68 us | 4 | 24.8 us |
| 16 | 256 | 75 us | 55 | 1.84 us |
| 256 | 256 | 230 us | 285 | 0.39 us |
| 64 | 4,096 | 336 us | 780 | 2.8 us |
| 4 | 1 MiB | 7.8 ms | 538 | 1.42 ms |

A lone message costs 60 times a batched one, nearly all of it the kernel and waking up. So the transport never
writes on `send`, only on `flush`; a round is three system calls (wait, read, write; `strace -c` shows no
read that finds nothing). Messages of a megabyte cost
twice as much a byte as those of 4 KiB: they span reads, and are gathered in a growing buffer. Keep bulk messages
well under the 256 KiB batch where there is a choice. Reserving a frame's whole length at once was tried on the guess
that the regrowth was the cost: 1.70, 1.94 and 2.27 ms of CPU against 2.09, 2.11 and 1.90 on a swamped machine. That
shows nothing, so it was left out.

## Keys, not certificates
The plan was a private certificate authority made by `init`. But clocks jump by hours, so validity would have had
to be ignored, and with one cluster file for everybody a certificate says nothing that the key does not. Raw public
keys make the secret 32 bytes, take X.509 parsing away from strangers, and make a handshake 730 bytes and 325 us of
CPU for both ends together.

## After a cut
Two nodes send every 5 ms, are cut both ways, and are healed. Time from the heal until a fresh message arrives:

| cut lasts | plain TCP | dialling around | and retransmits from 50 ms (chosen) |
|---|---|---|---|
| 0.3 s | 326 ms | 468 ms | 175 ms |
| 0.5 s | 224 ms | 175 ms | 447 ms |
| 0.9 s | 604 ms | 309 ms | 47 ms |
| 1.2 s | 296 ms | 102 ms | 106 ms |
| 1.7 s | 1 s | 7 ms | 7 ms |
| 3.5 s | 3 s | 17 ms | 9 ms |
| 10 s | 3 s | 38 ms | 34 ms |

The aim was 200 ms. It is met for cuts of a second or more, and missed for shorter ones, where the wait is TCP's
next retransmission. Dialling around sooner would fix that, but replacing a link loses what is in flight, and
packet loss alone stalls a link for 400 ms now and then (below). Resuming a stream on the new connection would give
both, at the price of keeping every byte until it is acknowledged; weighed on paper only.

## Under 10% packet loss
Both ways, a message every 10 ms, four pairs for 20 s:

| | p99 | p99.9 | slowest | links replaced | messages that arrived |
|---|---|---|---|---|---|
| plain TCP | 494 ms | 635 ms | 655 ms | 0 | 8,000 |
| dialling around | 410 ms | 635 ms | 675 ms | 1 | 7,846 |
| and retransmits from 50 ms (chosen) | 107 ms | 348 ms | 418 ms | 0 | 7,999 |

(Messages still on their way when a run ended are not counted.) Failover is at 500 ms, so with Linux's usual
200 ms floor, loss alone would cause elections. The socket option that lowers it needs Linux 6.15; on older kernels
the middle row applies, unless the operator sets `rto_min` on the route.

## Paused is not cut off
A timeout on "no progress", or `TCP_USER_TIMEOUT`, cannot tell a cut from a paused or busy process whose window has
closed. Dropping that link is harmful: the process wakes to a reset, and takes it for the death of a healthy peer. So
we ask the kernel (`TCP_INFO`) whether the other *machine* is answering. A paused peer keeps its link and costs only
its bounded queue, and `LinkDown` means that a machine said so. Decided on paper, and pinned by a test.

## One connection a pair
Two one-way connections would need no tie-break, but double the sockets, and acknowledgements could not ride on
replies. With one, the hard case is not two dials that cross but a hello from an abandoned dial that arrives after
the link is made, and looks like a request to replace it. Counting dials, and saying the count in the verdict,
tells them apart. It costs a round trip, since nothing is sent before the verdict; in exchange a lost tie loses no
message. A test runs 100 random interleavings of the two greetings.

## Strangers and crowds
Against a real node: 10,000 connections that say nothing, or most of a handshake record, left it with 2,060 open files
and 12 MB more memory, and `holdfast status` still got through in 10 ms. Refusing newcomers when full would have let the
flood win, so the oldest stranger makes room instead. 2,000 real peers that dialled at once were all answered in 0.7 s,
and the node grew by 53 MB, handshakes and what the allocator kept of them included. Neither caused an election.

The two wire fuzzers ran for 45 s each (1.1 and 1.9 million inputs) and found nothing. That is a short run.
