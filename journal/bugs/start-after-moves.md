---
status: fixed
---
# start-after-moves: after hot slots had moved, healthy nodes did not fit their memory at a start

**How it showed.** Three nodes held 165 MiB with a limit of 288 MiB, and a wandering hot spot had moved 52 slots. They were stopped, and each exited at its next start, saying that it needed 549 MiB. Nothing was lost.

**Found by.** A model that tested the core, on real processes.

**Cause.** The pages of a slot that has left are emptied by a chore, and a start does no chores. A try's write to a new page first empties one of those, but an arriving slot did not. So a replay held every slot that the home had had since its checkpoint.

**Fix.** Each page that arrives first empties one that is waiting for that. Where a reader still needs its bytes, they go to the old versions, as for a write.

**Test.** `slots_that_come_and_go_do_not_pile_up_while_a_log_is_applied` and `a_slot_that_takes_the_room_of_freed_pages_leaves_readers_their_bytes`, in the home's `state.rs`. At a leader, `a_leader_keeps_the_freed_pages_that_a_slot_displaces_for_their_readers`.

**Cost.** None that shows: a chore is done earlier.
