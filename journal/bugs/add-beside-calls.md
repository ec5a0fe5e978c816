---
status: fixed
---
# add-beside-calls: a section that added to a line of calls took 10 s

**How it showed.** With no fault, 16 threads took numbers from a counter by calls. A section that wrote 256 KiB and added to that counter lost for 10 s.

**Found by.** The review of `b30b8ef7`, as the case `add-beside-calls`.

**Cause.** A section claimed the lines that it only adds to after 24 losses. A small one has those in a second, but a large one backs off for longer.

**Fix.** It also claims them once it has lost on adds twice, and has been losing for 600 ms.

**Test.** `calls::sharing::a_large_section_that_adds_to_a_line_of_calls_soon_claims_it`.

**Cost.** Adders claim somewhat sooner, and each claim refuses the other adders for a moment.
