---
status: fixed
---
# atomic-load-aborts: an atomic load from the space ended the program

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** The reference says that such an operation throws `Invalid`. A load aborted the process instead, with no place. So did `strcasecmp`, `wcscmp` and a gather, if they were given the space.

**Cause.** What only reads needs no undoing, so it ran unchecked, and faulted on the space's reserved addresses.

**Fix.** An atomic load checks its address. For the rest, the runtime remembers whether the last code that it let run without the pass only reads. Such code holds no lock and has no effect, so the handler of the fault ends the try, and the section throws `Invalid` with its place.
Passing each call's pointers to the runtime would have missed those that a gather computes, and those that a function follows. A fault in a `HOLDFAST_PURE` function still stops the program, since that may be half done.

**Test.** `what_cannot_be_undone_throws_with_its_place`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
