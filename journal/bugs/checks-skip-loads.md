---
status: fixed
---
# checks-skip-loads: the checking mode let a load write past a new block's end

**How it showed.** In the checking mode, a load wrote the word after its new block, and committed.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** A write to no block passes if a mark covers it, and a load's whole arena is under marks.

**Fix.** The try notes the runs that its blocks have reached, and refuses at once a write there that is in none of its own blocks.

**Test.** `a_loads_write_past_its_new_block_is_refused`, in [checks.rs](../../crates/holdfast/tests/sections/checks.rs).

**Cost.** None.

**A regression: checks-refuse-hand-data.** The first fix noted whole arenas, and so refused data that a load placed by hand far from any block. A model that tested it found that. `a_loads_block_holds_nothing_that_the_load_wrote_by_hand_before`, in [loads.rs](../../crates/holdfast/tests/sections/loads.rs), makes such a write in the checking mode.
