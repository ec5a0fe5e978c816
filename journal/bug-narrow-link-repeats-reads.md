# narrow-link-repeats-reads: repeated reads fill a narrow link (open)

**How it shows.** In the simulator, a section writes 768 KiB over a link of 300 KB/s, and loses on one of those lines. Its retry ends in `HF_UNAVAILABLE` after 10 s, with no fault anywhere.

**Found by.** Not recorded. It showed in the simulator.

**Cause.** The retry claims the lines that it writes by reading them, which takes the link 2.6 s. Each node's answers take 0.9 s, and the program asks again before the first has come. The nodes answer each time in full,
the copies queue in front of all else, and the homes seem silent. It is the same without [pieces](bug-fenced-by-own-write.md), which pace only what programs send.

**Why it is open.** No fix was tried yet. A program holds back its repeats while [large answers are arriving](bug-narrow-reader.md), but only if they come less than 400 ms apart. It could wait by the size of what it has asked for, at the cost of a slower
recovery from a lost request. It has not been run on real processes. The simulator delivers all that a node sends in one round at once, which makes it worse.

**Test.** `open::a_large_section_that_has_lost_commits_over_a_narrow_link`. It is expected to fail.
