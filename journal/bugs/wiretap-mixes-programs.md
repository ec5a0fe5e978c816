---
status: fixed
---
# wiretap-mixes-programs: the simulator failed a sound run

**How it showed.** Once, `limping::a_machine_that_comes_back_does_not_fill_the_links_with_its_backlog` panicked in the wiretap, on a yes whose prepare it had not seen arrive. It passed again when the timing shifted.

**Found by.** A run of the simulator's tests.

**Cause.** The simulator's, not the product's. A program labels its envelopes with its gateway's address, and the gateway puts the program's name in. The wiretap went by the label as it came. So where the gateway was also the home's leader,
it took the pieces of all that gateway's programs for one sender's, and mixed up those whose messages had the same name. We did not get the first run back, but this gives the same panic at once.

**Fix.** The wiretap takes an envelope that comes straight from a program for that program's, as the node does.

**Test.** `large::large_prepares_of_several_programs_are_kept_apart_at_their_gateway` in the simulator.

**Cost.** None.
