# First reads beside the stamp

[The protocol](../../crates/core/protocol.md#pins) has the rules.

## The problem
On FLEET a writing try waited [13 ms for its stamp and then 21 for its reads](../runs/fleet.md#where-the-time-goes), of 70 in all. The reads need the stamp only to raise their homes' clocks.

## Options
| option | result |
|---|---|
| Read at once, and confirm when the stamp has come | Not built. The confirmation is the round trip that was saved. |
| Read at once, and only check that the leader is current | Wrong. The model finds a slow write that lands before a commit which had returned when the try began. |
| Promise up to a guessed stamp | Not built. Commits would have to wait until their times are issued, so a long guess delays them and a short one misses. |
| One pin for each line, which refuses other writers | The first sketch. A try that only looks would cost a writer a try, and a second reader of the line a round trip. |
| **Any number of pins, behind which a writer waits for one stamp** | Chosen. Pins decide no conflict, so claims, turns and the scheduler need not know of them. |

## Choices
- **A pin has a random name,** which the try's prepares carry too. We first meant to use the connection and the section's age. But a late prepare of a section's earlier try has both, and an older stamp.
  Each repair of that needed another rule, for epochs or for dropped futures. Copies of a program need nothing more either.
- **Sweeps are on demand:** for a writer that waits, a slot that is leaving, or a pin that is 200 to 400 ms old. Nearly all pins end with their own prepares, so the root hears little of them.
- **A leader that cannot hear the root** ends its sweep by an echo, which already shows that a stamp was asked for after a reading of its clock. That costs the writer 100 ms and one try, and no new message.
- **Fences needed no rule.** A try already confirms a line whose span ends before the last leap.
- **Only with cells.** Without them a stamp is two hops, and on one machine [a wait that is removed gives back a third](timeline.md#removing-a-wait-gives-back-a-third-of-it), while each page would cost three more look-ups. We did not time that.
- **Only while few commits lose.** A prepare that waits for a pin holds up its program's later ones at that home. The bound of one in 16 is a guess.

## The gain
### Simulated
64 simulated machines, 128 homes and 60,000 sections a second, by [the method for hops](hops.md#method). One run each.

| | median, ms | p99 | stamp and reads | retried | confirmed once more | packets a second, median machine |
|---|---|---|---|---|---|---|
| stamp first | 44.3 | 79.5 | 23.1 | 1.52% | 0.82% | 7,270 |
| pins | 35.5 | 68.2 | 14.3 | 1.47% | 1.26% | 7,260 |

More tries confirm, since an early read's span ends sooner, and so more often fails to meet that of a line which has just been written.

### On real processes
Nine namespaces in three cells, 2 to 4 ms apart, on four crowded cores, with 12 threads that pause for 50 ms. Release builds in turn, all verified. This load is too light for the timetable.

    bench/distant --nodes 9 --homes 18 --parts 3 --threads 12 --think-ms 50 --data 16MiB --init-flags='--cells 3'

| two runs of 4 s, and one of 25 | median, ms | p99 | the commit's median | tries a section |
|---|---|---|---|---|
| `3d4daf35` | 44.8, 45.6, 49.2 | 92, 93, 89 | 23.3, 23.8, 25.7 | 1.026, 1.027, 1.023 |
| pins | 37.1, 38.4, 42.2 | 91, 93, 95 | 24.4, 25.5, 27.6 | 1.031, 1.043, 1.022 |

The p99 there is of the sections that retried, and did not improve. A debug build had first shown commits 20 ms slower, but also without cells, and so without pins.

## The model
[It](../../testing/model/src/pins.rs) has one line, two copies of a program, a blind writer and a crowd, under a failover, a slot's move, a leader that is deaf to the root, or nodes that go back. It fails without any one of ten rules.
It held in 47 million states: under each fault with both copies, and with one copy, two sweeps and two tries of the writer. The tests keep those larger bounds only for the deaf leader.
