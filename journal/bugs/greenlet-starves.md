---
status: open
kind: crashes
summary: A greenlet whose body yields can keep losing to another of its thread, for as long as that one updates the same line.
workaround: Do not yield in a body, or use threads.
tests: [`test_nor_does_one_keep_losing_to_another`](../../bindings/python/tests/test_greenlets.py)
---
# greenlet-starves: one greenlet can lose to another of its thread for ever (open)

**Found by.** A model reading the fix of [greenlets-wait-for-own-claims](greenlets-wait-for-own-claims.md), which made it. Release 0.2.0 refused the second greenlet's section. C++ fibers follow the same rule, but were not run.

**How it shows.** Two greenlets update one line, and their bodies yield. One ran 6,700 tries in 20 s, until the other stopped. The counts are right. One such program held up no other, but [several do](yielding-bodies-hold-others.md).

**Cause.** A thread must not wait for its own claims, so its newest try goes ahead of them. A retry's claim then protects it from all but its thread's other sections.

| tried | result |
|---|---|
| Let them wait for each other, as before that fix | Fair, but eight increments took 44 s and held up other programs. That is worse. |
| Let only retries go ahead | Built. The starved section committed at its second try. But first tries then wait for claims that can only lapse: 40 increments by eight greenlets took 8 s instead of 0.2, and one of them 2.1 s. Not kept. |
| Run the winner's body again until the loser has had its turn | Reasoned. Python cannot tell whether the two share a line, or whether that body yields. It would repeat unrelated sections, and spin in those that do not yield. |

The library cannot yield for the program. So against a section that never yields, one that does cannot win by any rule.

**Test.** `test_nor_does_one_keep_losing_to_another`, expected to fail.
