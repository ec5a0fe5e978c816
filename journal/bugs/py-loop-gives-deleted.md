---
status: fixed
---
# py-loop-gives-deleted: a loop over a map gave keys that it had deleted

Found by a model testing the connectors. A loop over 100 riders deleted each one's partner, and committed 96 rides for 50 pairs.

**Cause.** The loop reads 4,096 entries ahead.

**Fix.** Each key is looked up before it is given. That holds whichever variable removed it. It costs a look-up in lines that the try has just read.

**Test.** `test_a_loop_gives_no_key_that_its_body_has_deleted`.
