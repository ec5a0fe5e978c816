---
status: fixed
---
# loads-hold-room: `NoSpace` or a hang, while unpublished loads held the room

**How it showed.** After a loader died, the next program's allocation got `NoSpace` in an empty space (`dead-load-no-space`). Twelve programs in `root_or_load` all got it (`rival-loads`).
Two loads that did not both fit waited for each other for ever (`loads-wait-for-each-other`).

**Found by.** Models testing the library and loads.

**Cause.** Only loads swept before they gave up. Nothing decided between rivals, and a reservation's wait began again at each change to the heap.

**Fix.** Any section that finds the space or a home full sweeps first. If another process has a load open, it waits once, until that is known to live or is fenced.
Records now carry a rank. The oldest load waits, and any other gives its memory back, waits for its elders, and retries. That holds for every step, and for addresses as for the homes' memory.

A rival that computes cannot be told from one that was left open. Waiting for ever would hang a load that can never fit, and one wait would fail the rivals of a slow winner.
So a load gives up after five waits in which larger rivals have neither reserved nor saved anything, or after one if they are smaller.

A load whose publication found a home full started afresh at once, and three such starts could pass before its rivals had let go. It now frees its memory and waits for them first.

Reading the code showed one more leak: a record whose opening was in doubt could land after its sweep, and stayed until its process ended. The sweeper now knows the process's live loads, and takes its other records for over.

**Tests.** Those in `crates/holdfast/tests/sections/room.rs`, and `a_record_that_opens_after_its_load_was_dropped_is_swept`.

**Cost.** A true `NoSpace` takes a round trip more, and [1 s while another process loads](no-space-waits-for-live-load.md). Each chunk adds to a counter in the record.
