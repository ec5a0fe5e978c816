---
status: fixed
---
# doubled-timeout-overflows: an allocation was `HF_INVALID` beside a fault

**Found by** the recorder, with seed 1710004, cells and a crowded machine. It showed once, just after a partition.

**How it showed.** A valid allocation failed with "a bug in Holdfast: overflow when multiplying duration by scalar". Nothing was saved.

**Cause.** The heap's peek doubles its timeout at each failure. By reading, about 65 that come at once, while the home still counts as reachable, overflow it.

**Fix.** The doubling and the deadline saturate. No other timeout of a try is doubled in place. There is no cost.

**Test.** `a_hundred_quick_refusals_do_not_overflow_the_timeout`, on the arithmetic alone. The quick failures were not staged.
