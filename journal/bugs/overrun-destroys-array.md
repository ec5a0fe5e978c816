---
status: fixed
---
# overrun-destroys-array: the checking mode let a write past an array's end reach its seal

**How it showed.** In the checking mode, an eleventh record was written to an array of ten, and saved. From then on the array "was destroyed, or written over". Release 0.3.0 had refused that write.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** The seal is part of the array's block, so the check saw no edge.

**Fix.** A try notes where the elements end of each array that it creates, locates or writes to, and refuses a write between there and the seal's end.
A try that only has a pointer from an earlier section does not know that it leads into an array.

**Test.** `a_write_past_an_arrays_elements_is_refused_and_spares_its_seal`, in [checks.rs](../../crates/holdfast/tests/sections/checks.rs).

**Cost.** None outside the checking mode.
