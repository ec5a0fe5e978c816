---
status: open
kind: slow
summary: On nearly full disks, a section that would take over half of the room that is left can get `HF_NO_SPACE` although it fits.
workaround: Run the section again a few seconds later, or take the room in smaller sections.
tests: [`nor_is_freed_room_refused_to_a_second_try`](../../testing/sim/tests/suite/room.rs)
---
# freed-room-refused: a section that fits is refused (open)

**Found by** running the staged tests under other seeds. `on_disks_that_the_data_has_filled_only_new_pages_are_refused` failed with `HOLDFAST_SIM_RESEED=1`, and after a change of the protocol with 6.

**How it shows.** The data fills three disks, all nodes restart, and half of the pages are freed. Two seconds later the followers report room for 56 pages, and a section that takes 34 gets `NoSpace`. Nothing is lost.

**Cause.** One run was traced. The section's first try was refused as stale at one home. Its second came 1 ms later, and another home refused that for lack of room.
Probably the first try's pages were still reserved or claimed, so that the section was counted twice. That has not been confirmed, and the workaround has not been tried.

**Test.** `room::nor_is_freed_room_refused_to_a_second_try` runs that last seed. None of 18 others showed it at first, and 8 of 48 did later. It is expected to fail, but a change of the protocol may make it miss the race.
