---
status: fixed
---
# call-regathers-one-by-one: a call fetched its lost lines one round trip at a time

**Found by** tracing seed 887032068 of `--calls --regime calm`, which a model's search of fresh seeds had listed.

**How it showed.** With no fault, calls took up to 2.4 s. Their timelines had the same two or three lines again and again.

**Cause.** An older section takes lines from a call that is still gathering. The call asked for each again only when a run missed it, and lost others while it waited.

**Fix.** A call remembers the first 32 lines that it has missed. With each further miss it asks for all of those that have gone. That costs a short list for each call that misses.

**Test.** `a_call_asks_at_once_for_all_the_lines_that_an_older_section_has_taken`: 25 stops for 24 lines, where there were 45. [What is left](calls-through-slow-cells.md#what-was-tried) is open.
