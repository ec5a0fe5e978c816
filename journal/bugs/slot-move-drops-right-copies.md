---
status: fixed
---
# A slot's move replaced two right copies by a wrong one

**Found by** a model that checked a record of clients against the promises.

**How it showed.** A page went wrong under a good checksum in its leader's memory. The root moved that busy slot to another home, and the wrong bytes were served for good, with no halt.

**Cause.** The leader ships its own pages, and all the old home's copies are then dropped. A replica that leaves waited for a comparison, but a slot did not.

**Fix.** Once the stream has caught up, the old home compares the slot's pages without a pause. The slot is frozen only when a quorum has agreed.

**Cost.** A move takes one more round trip for each 256 pages. Sections go on meanwhile.

**Tests.** `a_slot_does_not_leave_with_the_bytes_of_a_leader_that_differs`, in the simulator.
