---
status: fixed
---
# load-loses-pages: the leader reclaimed live pages between the steps of a wide try

**Found by.** A model, in its check of a record of 0.4.0 against the promises. It read the cause first, and then staged it.

**How it showed.** A large load returned success, and 240 to 4,096 pages of its live blocks then read as zero, on every replica and for good. It took no fault. With flushes of 8 ms, about one such load in seven lost pages. The load needed blocks of 64 KiB or more in an arena of at least 16 MiB for each home, and over 2,048 ops at one home to publish them.

**Cause.** A load writes whole pages of the heap's entries. Those of a long block are zero, so the home noted the block's pages as freed, and only the arena's marks protected them. The publication clears those marks and sets the blocks' own, and a wide try is enacted in steps.
The leader read the marks as they were at present, and heeded a lock on them only if its try could commit before the time that it was judging. So between two steps it saw no mark. The model had no steps.

**The fix.** Any write lock on a mark makes the leader wait, as one on the entries always did. No other rule reads the present state past a lock: reads and backups go by versions.
The model now enacts a try in part, and shows that the rule is needed.

**Test.** `a_page_stays_while_a_wide_try_changes_the_marks_above_it` in the simulator, which catches the planted bug `ReclaimTrustsLockedMarks`, and the model's `every_rule_is_needed`.

**Cost.** A freed page waits for a later pass while a large block nearby is being allocated or freed. No format changes, so a home is safe once its leader has this release.
