---
status: fixed
---
# A prepare in another epoch's name blocked the program that had it

**How it showed.** In the simulator a prepare names an epoch that has not begun, with a high order. The program that later got the epoch could not commit at that home.

**Found by.** The review of `b30b8ef7`, in the simulator.

**Cause.** A leader votes only on orders above the last that it has seen of an epoch. It cannot refuse an epoch that its view lacks, since the view may be behind, and a live epoch can be named wrongly too.

**Fix.** A leader that will not vote says which order it has seen, and the coordinator counts on from there. If that leaves too few numbers, it gives its epoch up and joins again.

**Test.** `a_prepare_of_an_epoch_that_has_not_begun_does_not_harm_the_program_that_gets_it` and `nor_does_one_in_the_name_of_a_live_epoch_whatever_its_order`.

**Cost.** Wire version 37: one more reply. The victim loses one try, or at worst is fenced once.
