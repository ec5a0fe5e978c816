# Bugs that the freight solver found

It was the first program that follows pointers, allocates and searches, all at once. None of these gave a wrong answer.

**A retry shut everybody out of lines that they only read.** `dispatch` ran at 2,300 sections/s with 1.76 tries each,
while the commit call took 4 ms. A count of the conflicts' addresses put nearly all of them outside the program's data,
in the heap's books. A retry claimed exclusively every line that its last try had not read, guessing that it would write
there. `rewrite` retries the same picks, so it never showed. A retry of `dispatch` pops another shipment and allocates on
another home, so it claimed that home's marks, which every allocation reads. Those failed, retried elsewhere and did the
same. Now a claim is exclusive only on a line that an earlier try wrote or lost on. The next runs gave 16,100 and 11,800
sections/s with 1.06 tries, on a busier machine. `rewrite --zipf 0.5` took 1.37 tries after the change and 1.42 before.
Test: `a_retry_that_reads_elsewhere_does_not_shut_others_out`.

**The heap's peeks queued behind its own counters.** `dispatch` had sections of over a second with no fault, and of 3 s
late in a faulty run, away from any fault. An allocator that needs a new patch peeks at the counts, to which every
allocation adds. A peek was an ordinary read, so it waited for a moment with no prepared add, and took a turn that held
the next one up. `When::Peek` answers at once. Run in turn on BOX, the slowest section was 346 and 201 ms with it and
1,249 ms without, and the rate 24,700 and 26,700 against 17,600.

**Killing a worker stalled all the others for 460 ms.** The demo's chart showed a gap at the worker's death that was wider
than the one at the leader's. The dead worker's prepared tries were settled when its connections closed, but its claims
stood until they lapsed. Now they go too. The demo's longest stall was then 146 ms, and no longer at the kill.

**A read-only try overflowed at its 32nd round trip.** The cache's read-ahead limit was 4 to the power of the round trips,
plus the pages held. A cold search under the feed panicked in a debug build; a release build would have wrapped to a small
limit. It saturates now.
