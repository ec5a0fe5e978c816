---
status: fixed
---
# block-in-run: a block inside `Space::run` committed once for each outer try

**How it showed.** A transfer withdrew 10 in `Space::run`, and deposited by a function with `plain::atomically`. The outer try lost once, and 20 were deposited.

**Found by.** The review of `b30b8ef7`, as the case `block-in-run`.

**Cause.** A block knew only of other blocks, so inside any other body it was a section of its own.

**Fix.** It throws `Invalid` before its body runs, inside `Space::run`, `Space::call`, `hf_run`, a procedure or a `Using`. The new `hf_is_in_body` tells the runtime of C's bodies. Joining was not chosen: the outer section's restart could not undo what the block had done to the process, which a block promises. A section that is merely open, by `hf_begin` or as a `Section`, encloses nothing, since a thread may hold several.

**Test.** `a_block_in_another_kind_of_section_is_refused`.

**Cost.** A new refusal, and one more function in the C header.
