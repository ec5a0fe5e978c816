---
status: fixed
---
# nested-scopes-crawl: a `Using` at each level of a recursion is slow

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `nested_sections_take_memory_in_proportion` in `fibers.cpp`. What follows tells of 0.3.0.

**No longer cubic. Open, since it is still quadratic.** Release 0.2.0 is linear.

**Found by.** A model reading the fix of [greenlets-reuse-marks](copied-stacks-look-alike.md), as nested-scopes-cubic.

**How it showed.** One plain thread summed a list by recursion, with a `Using` at each level. At a depth of 7,000 that took 62 s and 827 MB, against 5 ms in 0.2.0. The answer was right.

**Cause.** To [tell fibers apart](using-across-await.md), each inner scope walks its whole stack. It keeps the return addresses, and the marks of the older scopes that it has met. For each of those it searched all frames.

**Fix.** That search is binary, with the same answers. It stays linear where the frames' addresses do not ascend.
At a depth of 4,000 the finder's program takes 2.7 s, where it took 11.3. At 7,000 it takes 8.9 s. Those are single runs of a debug build, on a crowded machine.

**What is open.** The walk, and the two lists. A walk could end at the newest scope that it meets, and share that one's lists. That was not built: a mark alone does not show whose scope it is, which is why greenlets are told apart by their first frames.

**Test.** `cpp::scopes_nest_deeply_at_little_cost`. Its first case compares the CPU time of a scope within 4,000 others and within one, at one depth: 1.1 to 1.4 times, and 8.5 before. Its second is expected to fail.
