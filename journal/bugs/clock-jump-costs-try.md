---
status: open
kind: slow
summary: A writing try can get `HF_CONFLICT` if the clock of a replica of the root jumps or drifts ahead by 4 s, or cannot be compared with the program's. A program that is in mid-commit then gets `HF_FENCED`.
workaround: Retry, as `hf_run` does.
tests: [`a_try_with_no_rival_commits_beside_a_clock_that_jumps`](../../testing/sim/tests/suite/fences.rs)
---
# clock-jump-costs-try: a jump of a root replica's clock costs every program a try (open)

**Found by.** The fix of [unfenced-sleeper](unfenced-sleeper.md), whose price it is.

**How it shows.** A writing try with no rival gets `HF_CONFLICT`. A program that is in mid-commit gets `HF_FENCED`.

**Cause.** A program that sees such a clock gain 4 s on its own cannot tell that from having been paused.

**Why it is open.** Letting the try commit would also let one commit that was open through a pause, which P4 forbids.

**Test.** `a_try_with_no_rival_commits_beside_a_clock_that_jumps` is expected to fail.
