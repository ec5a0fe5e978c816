---
status: fixed
---
# setw-ends-section: threads that printed with `std::setw` got `length_error`

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** Eight threads printed tables on `std::cout` in their sections, and one threw `std::length_error`, in 15 runs of 15.

**Cause.** The stand-in for printing text read the stream's width twice. Another thread zeroed it in between, so the padding was negative.

**Fix.** It reads the width once. A long number was spelt twice in the same way, once for its length, and is now spelt until the two agree.

**Test.** `threads_may_share_the_width_of_a_standard_stream`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
