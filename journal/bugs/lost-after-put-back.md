---
status: fixed
---
# lost-after-put-back: a healthy pair was `LOST` at its next restart

**How it showed.** Both directories of a pair are put back on purpose, and the cluster serves. Later one node restarts, and the root is `LOST` although both are there with good disks.

**Found by.** A second reader of the fix for twin-beside-lost-directory.

**Cause.** A start adds what the marker knows to the note, and with it the last start of the future that was given up. If the note was written just then, the directory kept that number. Only the marker's went back, and the next start took the higher of the two as the sign of a twin.

**Fix.** A directory's own number is not read. Its log says as much.

**Test.** On real processes, the node's `a_pair_that_was_put_back_on_purpose_bears_the_next_restart`.

**Cost.** None. A marker that can be read but not written still keeps its number, so delete it if every directory is put back.
