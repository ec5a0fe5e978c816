# reader-floods: a read-only key can crowd out the writers (open)

**Found by** a model going through what a read-only key may send.

**Cause.** A node counts neither places nor work by key. One key's programs can take every place, or keep it busy with reads. No byte or answer changes, and `revoke` ends it, since commands have places of their own.

**Why it is open.** Keeping places for writers would not help against reads. It takes a fair share of each node's time for each key, through the gateways too. That was not built.

**Test.** `read_only_programs_leave_room_for_one_that_writes`. It is expected to fail.
