---
status: fixed
---
# The injector of latent damage spared too much, and yet could take a last copy

**How it showed.** By reading. The chaos lab's `latent-damage` never flipped a second copy of a page, which the promise covers. And it always let a first copy go, though that may be the only one of use.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row W2.

**Cause.** It counted copies, and did not ask whether a page can be brought up to date.

**Fix.** It knows each replica's base, and which entries some disk can still lend. A page stays only if no other disk has it in a checkpoint from which the log leads on. An entry stays only if it is the last copy, and no checkpoint makes up for it.

**Test.** `a_page_may_go_bad_twice_if_the_third_copy_can_be_brought_up_to_date` and `even_the_first_copy_of_a_page_stays_if_no_other_is_of_use`, in the lab's `rot.rs`.

**Cost.** None: the system is unchanged.
