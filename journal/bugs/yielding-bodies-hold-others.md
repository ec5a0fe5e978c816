---
status: open
kind: crashes
summary: If several programs or threads have fibers or greenlets that yield in their bodies, and these update one line, every section on that line can wait for many seconds. That includes other programs' sections: 3 s beside two such programs, and 18 s beside eight. One such fiber is enough to make its own thread's calls on that line take 2 to 4 s.
workaround: Do not yield in a body, or use threads or adds.
tests: [`programs_whose_bodies_yield_hold_up_nobody_for_long`](../../crates/holdfast/tests/sections/contention.rs), [`nor_does_one_hold_up_its_own_threads_calls`](../../crates/holdfast/tests/sections/contention.rs)
---
# yielding-bodies-hold-others: programs whose bodies yield make a busy line crawl (open)

**Found by.** A model testing the clients.

**How it shows.** Several processes have eight greenlets each, which read a counter, sleep for a millisecond and write it. A bystander's sections on that line took up to 3 s beside two such processes, and 18 s beside eight. With threads they took 0.1 s.
The counts are right. C++ fibers do the same, in release 0.2.0 too. That release refused a second greenlet's section.

**Cause.** A section that waits at a home blocks its thread, so the thread's other sections cannot end. `siblings.rs` has those give way that are retries and ahead of it, which leaves two gaps.
A suspended first try keeps its *turn* at the line for a quarter of a second, against readers of any age. And a suspended retry that is behind its waiting sibling keeps its claim against younger sections of other threads.

**Tried.** Prototypes of both rules ran the test's load of eight programs for 10 s, three times each, on three cores of a crowded machine.

| before a section may wait, these siblings stand aside | the bystander's longest section | its sections |
|---|---|---|
| the retries ahead of it, as today | 2.0 to 6.1 s | 6 to 11 |
| all retries | 2.0 to 2.6 s | 9 to 15 |
| the retries ahead of it, and all first tries | 0.9 to 1.3 s | 21 to 28 |
| all retries and all first tries | 0.2 to 0.3 s | 105 to 126 |

**Why it is open.** None was kept, for reasons that come from the code and were not measured. To list first tries adds an allocation to every writing section, and a first try that stands aside also gives up its place among the program's tries in flight.
With the rule for all retries, a body that begins a section of its own loses its claims in every try, whatever lines the two use, so it could starve. A fix should have only those siblings stand aside that hold a turn or a claim, and only once a home has said that this section is queued. The coordinator knows both, but not a first try's thread.

**Calls.** A model reading the fixes for fibers found that one thread is enough if its other fiber makes calls: they took 2 to 4 s, in 0.2.0 too.
By the code, a call that is sent to an executor has no sibling stand aside, so the executor waits until the suspended retry's claim lapses. No fix was tried.

**Tests.** `programs_whose_bodies_yield_hold_up_nobody_for_long` and `nor_does_one_hold_up_its_own_threads_calls`, expected to fail.
