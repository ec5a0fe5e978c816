---
status: fixed
---
# named-tries-choke-nodes: sections that took their ids stopped every home

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** With no fault and 192 KiB of data, every home stopped after about 2 million such commits on nodes of 128 MiB. Writers retried for ever, reads failed, no backup ended, and a restart did not help. `status` advised freeing data.

**Cause.** Each such commit leaves 32 bytes at its witness, and nothing refused it. The memory for dirt was whatever the books left, and so came to nothing. A node then took no entry until a fold had made room, which none could. That kept out the entries that shrink the books too.

**Fix.** Pages keep a sixteenth of the memory for data, whatever the books take. A witness refuses a try whose id was taken once a voter [has no room for it](../../crates/core/replication/room.md#the-bounds). That is at three quarters of the memory, so that one program cannot keep all others from new pages for a day. They keep a small reserve of their own, since attached programs must go on where ended epochs have filled a node: three older tests failed without it. A follower says so in a new note, from level 4 on. `status` names the cause, and more memory as the cure. No outcome is forgotten sooner.

**Test.** In the simulator's `shortages`: `sections_that_take_their_ids_are_refused_while_pages_still_have_room`, `a_follower_with_less_memory_than_its_leaders_has_ids_refused` and `the_ids_of_a_live_program_are_taken_again_once_its_outcomes_have_expired`. A real cluster that 0.4.0 had stopped so served again once its nodes ran this build.

**Cost.** Such sections get `HF_NO_SPACE` at three quarters of the point at which the cluster used to stop. A node that is full of outcomes may use a sixteenth more memory for data. At level 3 a leader knows only of its own node.

Four calm seeds of the simulator took 2,425 million instructions before this fix and those that came with it, and 2,447 million after, by callgrind in the test profile. That is 0.9% more, with the same messages.
The others are the fixes of wishes, marks, feeds, spills, readers and settling. None was timed on real nodes.
