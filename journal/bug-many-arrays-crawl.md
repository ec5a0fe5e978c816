# many-arrays-crawl: a section's first write to each array waits for a round trip (open)

**Found by.** A model reading the [check for destroyed arrays](bug-destroyed-map-reads-empty.md), which brought it.

**How it shows.** A section that sets one element in each of 40,000 arrays takes 5 s, where it took 0.05 s. With 150,000 it takes 29 s. It still commits.

**Cause.** A write sees none of the array's bytes, so it asks the heap whether the array is live. Unless that line is cached, it waits for a home.
In C and C++ it is `hf_array_locate` that waits, so a prefetch of the elements does not help. In Rust, `section.store(array.at(i)?, ..)` does not ask.

**Why it is open.** No fix was tried. Without the check, a write to a destroyed array would commit with no error.
All written arrays could be checked together before the commit. That would move the error to another call, and must tell a write before the try's own `destroy` from one after it.
It would not serve C and C++, where reads get their addresses by the same call.

**Test.** `cache::writes_to_many_arrays_share_their_round_trips` counts the round trips for 200 arrays, and is expected to fail.
