---
status: fixed
---
# second-observer: a program's `hf_observe` made C++ lose a write

**How it showed.** A C++ section keeps a reference that it got by `->`, calls `hf_observe` on its own handle, and then writes through the reference. It commits with `HF_OK`, and the write is not saved.
In the other order, the program's observer was dropped without a word.

**Found by.** A reader of the code. The test then showed it on real processes.

**Cause.** A section has one observer, and a second call replaced it. `holdfast.hpp` [writes kept references back](ptr-arrow-writeback.md) only when its own observer is told to.

**Fix.** A second call is `HF_INVALID`, and fails the try. So `->` throws `Invalid` in each try of a section that the program observes itself.

**Test.** In `typed_beside_c.cpp`: `a_second_observer_loses_no_write` and `an_arrow_is_refused_in_each_try_of_a_section_that_the_program_observes`.

**Cost.** An observer cannot be replaced.
